//! Runs the jobs that schedulers assign.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures_util::FutureExt;
use parking_lot::Mutex;

use super::{
    behavior::Misbehavior,
    interface::Gift,
    reference::{RecordedReference, ScoredReference},
    regift,
};
use crate::{
    harness::{
        driver::Driver,
        job::RunningJob,
        schedule::{Job, WorkRates},
        traffic::OperationGroup,
    },
    measure::JobTiming,
};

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
        let mut running_job = RunningJob::new(self.driver, job);
        self.jobs.lock().insert(job.id, running_job.group.clone());
        let (mut handoffs, mut first_calls) = (Vec::with_capacity(gifts.len()), Vec::with_capacity(gifts.len()));
        for gift in gifts {
            let (reference, handoff) = ScoredReference::receive(&running_job.group, &gift);
            handoffs.push(handoff);
            first_calls.extend(running_job.add_reference(reference.clone(), gift.is_used));
            regift::start_chain(reference, gift.hops);
        }
        running_job.group.spawn_all(handoffs);
        let timing = running_job.spawn_first_calls(first_calls);
        self.driver.spawn(self.run_job(job.id, running_job, self.driver.now()));
        timing.await
    }

    /// Returns the operations of a job that is running or has recently ended.
    pub fn find_job(&self, id: u64) -> Option<Arc<OperationGroup>> {
        self.jobs.lock().get(&id).cloned()
    }

    async fn run_job(&'static self, id: u64, mut job: RunningJob<RecordedReference>, arrival_time: Duration) {
        if let Some(misbehavior) = self.misbehavior {
            misbehavior.retain_references(job.list_references());
        }
        job.run_schedule(&self.rates, arrival_time).await;
        let group = job.group.clone();
        // The references are released while the last operations are in progress.
        drop(job);
        group.wait().await;
        // The scheduler's `wait_for_job` can arrive after a short job has ended.
        tokio::spawn(tokio::time::sleep(self.driver.call_timeout()).map(move |()| drop(self.jobs.lock().remove(&id))));
    }
}
