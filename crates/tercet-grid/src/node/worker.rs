//! Runs the jobs that schedulers assign.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use tercet::{ReferenceError, ReferenceState, Remote};
use tokio::sync::oneshot;

use super::{
    behavior::Misbehavior,
    driver::Driver,
    interface::Gift,
    regift,
    schedule::{Activity, CallShape, Job, Operation, WorkRates},
    traffic::{OperationGroup, ScoredReference},
};
use crate::measure::JobTiming;

/// The jobs of a worker process.
pub struct Worker {
    driver: &'static Driver,
    rates: WorkRates,
    misbehavior: Option<&'static Misbehavior>,
    jobs: Mutex<HashMap<u64, Arc<OperationGroup>>>,
}

impl Worker {
    pub fn start(driver: &'static Driver) -> Result<&'static Self> {
        let (rates, misbehavior) = (WorkRates::load(&driver.process.directory)?, Misbehavior::start(driver));
        Ok(Box::leak(Box::new(Self { driver, rates, misbehavior, jobs: Mutex::default() })))
    }

    /// Starts `job`, and waits for its first calls. Returns `None` if one failed.
    ///
    /// A well-behaved worker makes these calls before it yields, so they travel with the redemptions.
    pub async fn accept_job(&'static self, job: Job, mut gifts: Vec<Gift>) -> Option<JobTiming> {
        self.driver.wait_for_start().await;
        if let Some(misbehavior) = &self.misbehavior {
            gifts = Box::pin(misbehavior.intercept_job(job, gifts)).await?;
        }
        let mut running_job = RunningJob::new(self, job);
        self.jobs.lock().insert(job.id, running_job.group.clone());
        let first_calls = running_job.receive_gifts(gifts);
        self.driver.spawn(running_job.run(self.driver.now()));
        summarize_first_calls(first_calls.await.ok()?, self.driver.now())
    }

    /// Returns the operations of a job that is running or has recently ended.
    pub fn find_job(&self, id: u64) -> Option<Arc<OperationGroup>> {
        self.jobs.lock().get(&id).cloned()
    }
}

pub fn summarize_first_calls(result_times: Vec<Option<Duration>>, replied: Duration) -> Option<JobTiming> {
    let times: Vec<Duration> = result_times.into_iter().collect::<Option<_>>()?;
    // A job that uses no reference is ready on arrival.
    let [first_result, all_ready] = [times.iter().min(), times.iter().max()].map(|time| *time.unwrap_or(&replied));
    Some(JobTiming { first_result, all_ready, replied })
}

struct RunningJob {
    worker: &'static Worker,
    job: Job,
    group: Arc<OperationGroup>,
    used_references: Vec<Arc<ScoredReference>>,
    unused_references: Vec<Arc<ScoredReference>>,
    rng: SmallRng,
}

impl RunningJob {
    fn new(worker: &'static Worker, job: Job) -> Self {
        Self {
            worker,
            job,
            group: OperationGroup::new(worker.driver, job.class),
            used_references: Vec::new(),
            unused_references: Vec::new(),
            rng: job.create_rng("worker"),
        }
    }

    /// Takes `gifts`, and returns a future of the times of their first results.
    fn receive_gifts(&mut self, gifts: Vec<Gift>) -> oneshot::Receiver<Vec<Option<Duration>>> {
        let (mut handoffs, mut first_calls) = (Vec::with_capacity(gifts.len()), Vec::with_capacity(gifts.len()));
        for gift in gifts {
            let (reference, handoff) = ScoredReference::receive(&self.group, &gift);
            handoffs.push(handoff);
            first_calls.extend(gift.is_used.then(|| self.make_first_call(&reference)));
            regift::start_chain(reference.clone(), gift.hops);
            if gift.is_used { &mut self.used_references } else { &mut self.unused_references }.push(reference);
        }
        self.group.spawn_all(handoffs);
        let (sender, receiver) = oneshot::channel();
        self.group.spawn(join_all(first_calls).map(|times| {
            let is_success = !times.contains(&None);
            sender.send(times).is_ok() && is_success
        }));
        receiver
    }

    /// Returns a future of the time of the result.
    fn make_first_call(&mut self, reference: &Arc<ScoredReference>) -> impl Future<Output = Option<Duration>> + use<> {
        let driver = self.worker.driver;
        let shape = CallShape::draw(&driver.workload().calls, &mut self.rng);
        let transfers: Vec<_> =
            self.job.activity.list_transfers().map(|transfer| (reference.clone(), transfer)).collect();
        reference.recorded.query_unscored(shape).map(move |is_success| {
            let now = driver.now();
            for (reference, transfer) in transfers {
                reference.start_transfer(now, transfer);
            }
            is_success.then(|| now.saturating_sub(shape.service_time))
        })
    }

    /// The job's schedule counts from `arrival_time`, because the scheduler's clock can be another machine's.
    async fn run(mut self, arrival_time: Duration) {
        let Worker { driver, misbehavior, .. } = self.worker;
        if let Some(misbehavior) = misbehavior {
            misbehavior.retain_references(self.used_references.iter().chain(&self.unused_references));
        }
        let end = (arrival_time + self.job.duration()).min(driver.load_end());
        self.send_scheduled_work(arrival_time, end).await;
        driver.sleep_until(end).await;
        for reference in &self.used_references {
            if self.is_superseded(reference) {
                // The checker verifies that this call does not run if the revocation came first.
                self.group.spawn(reference.recorded.query_unscored(CallShape::default()));
            } else if self.job.activity == Activity::Idle {
                reference.start_burst(end, 1, &mut self.rng);
            }
        }
        self.finish().await;
    }

    /// Releases the references, and waits for the operations in progress.
    async fn finish(self) {
        let Worker { driver, jobs, .. } = self.worker;
        drop((self.used_references, self.unused_references));
        self.group.close();
        self.group.wait().await;
        // The scheduler's `wait_for_job` can arrive after a short job has ended.
        tokio::spawn(tokio::time::sleep(driver.call_timeout()).map(move |()| drop(jobs.lock().remove(&self.job.id))));
    }

    async fn send_scheduled_work(&mut self, arrival_time: Duration, end: Duration) {
        let (Worker { driver, rates, .. }, job) = (self.worker, self.job);
        for work in rates.draw_work(driver.workload(), job, self.used_references.len()) {
            let scheduled = arrival_time + work.offset;
            if scheduled >= end {
                break;
            }
            driver.sleep_until(scheduled).await;
            let reference = &self.used_references[work.reference_index];
            match work.operation {
                _ if self.is_superseded(reference) => {}
                Operation::Burst { call_count } => reference.start_burst(scheduled, call_count, &mut self.rng),
                Operation::Transfer(transfer) => drop(reference.start_transfer(scheduled, transfer)),
            }
        }
    }

    /// Returns whether a reissued job takes over the work on `reference`. Work on a reference that has broken or had a
    /// failure of its own, other than the revocation for that reissue, stays and is scored.
    fn is_superseded(&self, reference: &ScoredReference) -> bool {
        self.worker.driver.workload().reissue.is_some()
            && match reference.recorded.remote.state() {
                ReferenceState::Failed(error) | ReferenceState::Broken(error) => error == ReferenceError::Revoked,
                _ => self.group.has_failed() && !reference.recorded.history.has_failed(),
            }
    }
}
