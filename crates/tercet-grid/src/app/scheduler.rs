//! The scheduler: the giver of the references that are handed off.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tercet::Grant;
use tercet_check::NodeName;

use super::{Digest, GridError, Job, RecordedShard, WorkerRef, history::RecordedRevoker, worker::Assignment};

const MAX_ATTEMPTS: u32 = 4;

/// The result of a job.
#[derive(Debug, Serialize, Deserialize)]
pub struct Build {
    pub output: Digest,
    /// The number of workers to which the job was assigned.
    pub attempt_count: u32,
}

/// Assigns jobs to workers.
#[tercet::interface]
pub trait Scheduler {
    /// Runs `job`, on another worker if one fails or exceeds the job's timeout.
    #[concurrent]
    async fn build(&self, job: Job) -> Result<Build, GridError>;
}

/// A scheduler that uses its workers in turn.
pub struct RoundRobinScheduler {
    shards: Vec<RecordedShard>,
    workers: Vec<(NodeName, WorkerRef)>,
    job_count: AtomicUsize,
}

impl Scheduler for RoundRobinScheduler {
    async fn build(&self, job: Job) -> Result<Build, GridError> {
        let job_index = self.job_count.fetch_add(1, Ordering::Relaxed);
        let mut attempt_count = 0;
        loop {
            let (worker_name, worker) = &self.workers[(job_index + attempt_count as usize) % self.workers.len()];
            let (assignment, revokers) = self.create_assignment(&job, *worker_name)?;
            attempt_count += 1;
            // Passing the references in a call is the handoff.
            let error = match worker.run(assignment).timeout(job.timeout).await {
                Ok(Ok(output)) => return Ok(Build { output, attempt_count }),
                Ok(Err(error)) => error.to_string(),
                Err(error) => error.to_string(),
            };
            // After an unknown outcome the worker may still be running. It must not write once another has the job.
            try_join_all(revokers.iter().map(RecordedRevoker::revoke)).await.context("cannot revoke a reference")?;
            if attempt_count == MAX_ATTEMPTS {
                return Err(GridError(format!("the job failed on {MAX_ATTEMPTS} workers; last error: {error}")));
            }
        }
    }
}

impl RoundRobinScheduler {
    pub fn new(shards: Vec<RecordedShard>, workers: Vec<(NodeName, WorkerRef)>) -> Result<Self> {
        ensure!(!workers.is_empty(), "`workers` is empty");
        Ok(Self { shards, workers, job_count: AtomicUsize::new(0) })
    }

    fn create_assignment(&self, job: &Job, worker: NodeName) -> Result<(Assignment, Vec<RecordedRevoker>)> {
        let get_shard = |index: usize| self.shards.get(index).with_context(|| format!("there is no shard {index}"));
        let mut revokers = Vec::new();
        let mut give_shard = |index, method| {
            let (gift, revoker) = get_shard(index)?.give(worker, Grant::new().methods([method]).no_onward_gifts());
            revokers.push(revoker);
            anyhow::Ok(gift)
        };
        // Not awaited: a call made before a gift runs before any call through that gift.
        drop(get_shard(job.output_shard_index)?.reserve(job.output_name.clone()));
        let output = give_shard(job.output_shard_index, "put")?;
        let inputs = job.inputs.iter().map(|input| Ok((give_shard(input.shard_index, "get")?, input.digest)));
        let inputs = inputs.collect::<Result<_>>()?;
        Ok((Assignment { inputs, output, output_name: job.output_name.clone(), build_time: job.build_time }, revokers))
    }
}
