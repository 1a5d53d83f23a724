//! A job on a worker: its first calls, and the work that the schedule draws for it.

use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, future::join_all};
use rand::rngs::SmallRng;
use tokio::sync::oneshot;

use super::{
    driver::Driver,
    message::CallOutcome,
    schedule::{Activity, CallShape, Job, Operation, WorkRates},
    system::ObjectReference,
    traffic::{OperationGroup, ScoredReference},
};
use crate::{
    measure::{JobTimes, JobTiming, Phase, PhaseRecorder, Phases},
    plan::NodeIndex,
};

/// A first call that has succeeded.
pub struct FirstCall {
    /// The time of the result, less the service time.
    result_time: Duration,
    host: NodeIndex,
    phases: Phases,
}

pub struct RunningJob<R> {
    pub group: Arc<OperationGroup>,
    job: Job,
    arrival_time: Duration,
    used_references: Vec<Arc<ScoredReference<R>>>,
    unused_references: Vec<Arc<ScoredReference<R>>>,
    rng: SmallRng,
}

impl<R: ObjectReference> RunningJob<R> {
    pub fn new(driver: &'static Driver, job: Job) -> Self {
        let (group, rng) = (OperationGroup::new(driver, job.class), job.create_rng("worker"));
        Self { group, job, arrival_time: driver.now(), used_references: Vec::new(), unused_references: Vec::new(), rng }
    }

    /// Keeps `reference`. If it `is_used`, makes its first call, and returns a future of the result.
    pub fn add_reference(
        &mut self,
        reference: Arc<ScoredReference<R>>,
        is_used: bool,
    ) -> Option<impl Future<Output = Result<FirstCall, CallOutcome>> + Send + use<R>> {
        let first_call = is_used.then(|| self.make_first_call(&reference));
        if is_used { &mut self.used_references } else { &mut self.unused_references }.push(reference);
        first_call
    }

    /// Runs `first_calls` in the background. The result ends with them, and is `None` if one has no result.
    pub fn spawn_first_calls<F: Future<Output = Result<FirstCall, CallOutcome>> + Send + 'static>(
        &self,
        first_calls: Vec<F>,
    ) -> impl Future<Output = Option<JobTiming>> + use<R, F> {
        let (driver, (sender, receiver)) = (self.group.driver, oneshot::channel());
        self.group.spawn(join_all(first_calls).map(|calls| {
            let has_failure = calls.iter().any(|call| matches!(call, Err(CallOutcome::Failure)));
            let calls: Result<Vec<_>, _> = calls.into_iter().collect();
            calls.map_or(!has_failure, |calls| sender.send(calls).is_ok())
        }));
        let arrival_time = self.arrival_time;
        receiver.map(move |calls| Some(summarize_first_calls(calls.ok()?, arrival_time, driver.now())))
    }

    pub fn list_references(&self) -> impl Iterator<Item = &Arc<ScoredReference<R>>> {
        self.used_references.iter().chain(&self.unused_references)
    }

    /// Returns when the job's time is over. Its last operations may still be in progress.
    ///
    /// The job's schedule counts from `arrival_time`, because the scheduler's clock can be another machine's.
    pub async fn run_schedule(&mut self, rates: &WorkRates, arrival_time: Duration) {
        let (driver, job) = (self.group.driver, self.job);
        let end = (arrival_time + job.duration()).min(driver.load_end());
        for work in rates.draw_work(driver.workload(), job, self.used_references.len()) {
            let scheduled = arrival_time + work.offset;
            if scheduled >= end {
                break;
            }
            driver.sleep_until(scheduled).await;
            let reference = &self.used_references[work.reference_index];
            match work.operation {
                _ if reference.recorded.is_superseded(self.group.has_failed()) => {}
                Operation::Burst { call_count } if driver.is_overdue(job.start() + work.offset) => {
                    reference.fail_burst(job.start() + work.offset, call_count)
                }
                Operation::Burst { call_count } => reference.start_burst(scheduled, call_count, &mut self.rng),
                Operation::Transfer(transfer) => drop(reference.start_transfer(scheduled, transfer)),
            }
        }
        driver.sleep_until(end).await;
        for reference in &self.used_references {
            if reference.recorded.is_superseded(self.group.has_failed()) {
                // The checker verifies that this call does not run if the revocation came first.
                self.group.spawn(reference.recorded.query_unscored(CallShape::default()));
            } else if job.activity == Activity::Idle {
                reference.start_burst(end, 1, &mut self.rng);
            }
        }
        self.group.close();
    }

    fn make_first_call(
        &mut self,
        reference: &Arc<ScoredReference<R>>,
    ) -> impl Future<Output = Result<FirstCall, CallOutcome>> + Send + use<R> {
        let driver = self.group.driver;
        let shape = CallShape::draw(&driver.workload().calls, &mut self.rng);
        let transfers: Vec<_> =
            self.job.activity.list_transfers().map(|transfer| (reference.clone(), transfer)).collect();
        let host = reference.recorded.history().object.host;
        let (recorder, call) = PhaseRecorder::record_operation(|| reference.recorded.query_unscored(shape));
        call.map(move |outcome| {
            let now = driver.now();
            for (reference, transfer) in transfers {
                reference.start_transfer(now, transfer);
            }
            let mut phases = recorder.take_recording().phases;
            // The service time is in `Unknown` if the host does not report its handler's time.
            let unreported_service_time = phases.subtract_duration(Phase::Handler, shape.service_time);
            phases.subtract_duration(Phase::Unknown, unreported_service_time);
            let call = FirstCall { result_time: now.saturating_sub(shape.service_time), host, phases };
            if outcome.is_success() { Ok(call) } else { Err(outcome) }
        })
    }
}

fn summarize_first_calls(calls: Vec<FirstCall>, arrival_time: Duration, replied: Duration) -> JobTiming {
    let slowest = calls.iter().max_by_key(|call| call.result_time);
    // A job that uses no reference is ready on arrival.
    let first_result = calls.iter().map(|call| call.result_time).min().unwrap_or(replied);
    let all_ready = slowest.map_or(replied, |call| call.result_time);
    let mut phases = Box::new(slowest.map(|call| call.phases).unwrap_or_default());
    phases.add_remainder(Phase::Worker, all_ready.saturating_sub(arrival_time));
    JobTiming {
        times: JobTimes { first_result, all_ready, replied },
        slowest_host: slowest.map(|call| call.host),
        phases,
    }
}
