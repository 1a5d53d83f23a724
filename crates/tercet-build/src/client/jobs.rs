//! Submits jobs, and follows them across failures of their schedulers.

use std::time::Duration;

use futures_util::{StreamExt, future::select_all, stream::FuturesUnordered};
use tercet::{NodeId, Remote};
use tokio::time::Instant;

use super::Client;
use crate::{
    BuildError, Entry, Job, JobId, JobResult, Result,
    error::{Backoff, retry_operation},
    input_list::pack_inputs,
    member::{abandon_if_suspect, get_member, wait_for_member},
    placement::avoid_member,
    scheduler::Execution,
};

/// Limits the queueing and all attempts of a job. Failed nodes are noticed without it.
const EXECUTION_TIMEOUT: Duration = Duration::from_hours(24);
/// The delay between attempts that continue for as long as a job runs.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What the earlier submissions of a job have shown.
#[derive(Default)]
struct Attempts {
    backoff: Backoff,
    /// The schedulers that have failed the job. One can reach this client, but no shard or worker.
    avoided_ids: Vec<NodeId>,
}

impl Client {
    /// Runs `job`. Dropping the future cancels it.
    pub async fn execute_job(&self, job: &Job) -> Result<Execution> {
        let (job_id, mut attempts) = (rand::random(), Attempts::default());
        let execution = match self.submit_job(job_id, job, &mut attempts).await {
            // A worker does not need its scheduler to finish, so the first submission races with a new one.
            Err(error) if error.is_transient() => tokio::select! {
                biased;
                result = self.wait_for_result(job_id) => Execution { result, attempt_count: None },
                execution = self.resubmit_job(job_id, job.clone(), error, attempts) => execution?,
            },
            execution => execution?,
        };
        let JobResult { outputs, stdout, stderr, .. } = &execution.result;
        outputs.iter().filter_map(Entry::blob).chain([*stdout, *stderr]).for_each(|blob| _ = self.cache_location(blob));
        Ok(execution)
    }

    async fn submit_job(&self, job_id: JobId, job: &Job, attempts: &mut Attempts) -> Result<Execution> {
        let (job, mut backoff) = (pack_inputs(self, job.clone()).await?, Backoff::default());
        loop {
            let (scheduler, start) = (self.schedulers.choose_by_load(&attempts.avoided_ids).await?, Instant::now());
            let call = scheduler.reference.with_timeout(EXECUTION_TIMEOUT).execute(job_id, job.clone());
            match abandon_if_suspect(&scheduler.reference, call.cancel_on_drop()).await {
                Err(error @ BuildError::BufferFull(_)) => backoff.wait_after(error).await?,
                // The worker has asked only one shard.
                Err(error @ BuildError::Missing(_)) => return Err(BuildError::Unavailable(error.to_string())),
                Err(error) if error.is_transient() => {
                    attempts.backoff.reset_after_outage(&scheduler.reference, start);
                    avoid_member(&mut attempts.avoided_ids, scheduler.id);
                    self.schedulers.record_failure(scheduler.id);
                    return Err(error);
                }
                result => return result,
            }
        }
    }

    /// Submits `job` again after `error`. It does not give up while a worker still runs an earlier submission.
    async fn resubmit_job(
        &self,
        job_id: JobId,
        mut job: Job,
        mut error: BuildError,
        mut attempts: Attempts,
    ) -> Result<Execution> {
        loop {
            let prepare_attempt = async {
                attempts.backoff.wait_after(error).await?;
                self.relocate_inputs(&mut job).await
            };
            match prepare_attempt.await {
                Err(error) if error.is_transient() && self.is_job_running(job_id).await => {
                    tokio::time::sleep(RETRY_INTERVAL).await
                }
                result => result?,
            }
            error = match self.submit_job(job_id, &job, &mut attempts).await {
                Ok(execution) => return Ok(execution),
                Err(error) => error,
            };
        }
    }

    async fn relocate_inputs(&self, job: &mut Job) -> Result<()> {
        let blobs = Vec::from_iter(job.inputs.iter_mut().filter_map(Entry::blob_mut));
        let current_blobs = self.confirm_blobs(&Vec::from_iter(blobs.iter().map(|blob| blob.digest))).await?;
        blobs.into_iter().zip(current_blobs).for_each(|(blob, current_blob)| *blob = current_blob);
        Ok(())
    }

    /// Waits at every shard. That also tells a worker without a scheduler that its job is still needed.
    async fn wait_for_result(&self, job_id: JobId) -> JobResult {
        let call_shard = async |id| {
            let shard = get_member(self.shards.members(), id)?.with_timeout(EXECUTION_TIMEOUT);
            shard.wait_for_result(job_id).cancel_on_drop().await?
        };
        let wait_on_shard = async |id| loop {
            match call_shard(id).await {
                Ok(result) => return result,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        };
        match Vec::from_iter(self.shards.members().list_ids().into_iter().map(|id| Box::pin(wait_on_shard(id)))) {
            waits if waits.is_empty() => std::future::pending().await,
            waits => select_all(waits).await.0,
        }
    }

    /// A shard that is briefly suspect is asked again, since it can be the one that the worker uses.
    async fn is_job_running(&self, job_id: JobId) -> bool {
        let ask_shard = |id| {
            retry_operation(move || async move {
                wait_for_member(self.shards.members(), id).await?.has_worker(job_id).await?
            })
        };
        let answers = FuturesUnordered::from_iter(self.shards.members().list_ids().into_iter().map(ask_shard));
        answers.any(async |answer| matches!(answer, Ok(true))).await
    }
}
