//! The worker: the recipient of the references that are handed off.

use std::{
    fs, io,
    num::NonZeroU16,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures_util::{FutureExt, future::try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet::{Node, NodeId, ReferenceError, ReferenceState, Remote};
use tokio::{
    sync::{Semaphore, watch},
    time::Instant,
};

use crate::{
    BuildError, Entry, Gift, Job, JobResult, Result,
    command::{adopt_orphans, run_command},
    disk::{check_reserve, check_worker_disk},
    error::{Backoff, retry_operation},
    input_cache::InputCache,
    input_list::unpack_inputs,
    job_directory::{JobDirectory, measure_tree, remove_tree},
    member::abandon_if_suspect,
    resources::{has_uncounted_limit, read_failure_counts},
    scheduler::GiverRef,
    shard::{OutputRef, ShardRef},
    transfers::{download_inputs, has_ended, upload_outputs},
};

/// The interval at which a worker asks whether a job is still needed.
const JOB_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A job ends after this long without a scheduler or a waiting client. That lets a client notice the failure.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(16);
const DISK_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const SPACE_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The inputs of finished jobs are kept only while the disk has this much space beyond its reserve.
const MIN_CACHE_FREE_BYTES: u64 = 1 << 30;
/// Limits the wait for finished jobs to upload and remove their files, since another worker can have room meanwhile.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);
const CLEANUP_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Limits the measurement of a job's files, which blocks on a stalled disk.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// Limits the search for a shard with space, in which each disk that has just stalled takes 15 s.
const SPACE_SEARCH_TIMEOUT: Duration = Duration::from_mins(5);

/// Runs jobs.
#[tercet::interface(concurrent)]
pub trait Worker {
    /// Downloads the inputs of a job, runs its command, and uploads its outputs.
    async fn run(&self, assignment: Assignment) -> Result<JobResult, BuildError>;
}

/// A job as its worker sees it. The references are the worker's only access to the cluster.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    /// What to run.
    pub job: Job,
    /// A read-only reference to each shard that stores an input.
    pub inputs: Vec<(NodeId, Gift<ShardRef>)>,
    /// Takes the result, and the outputs that cannot go to their home shards. Its revocation cancels the job.
    pub output: Gift<OutputRef>,
    /// Gives the outputs' home shards, and replaces references that have broken.
    pub giver: GiverRef,
    /// The disk space that the job's files took in an attempt that was interrupted. A worker with less refuses the job.
    #[serde(default)]
    pub required_bytes: u64,
    /// Whether the job takes all of the worker's slots.
    #[serde(default)]
    pub is_exclusive: bool,
}

/// A worker that runs each command in a directory of its own, without a sandbox.
///
/// Its program must have been started with the subcommand `worker` of [`Role`](crate::role::Role).
pub struct CommandWorker {
    directory: PathBuf,
    input_cache: InputCache,
    slots: Semaphore,
    slot_count: u32,
    /// Each job's directory and each cached input holds a clone.
    directory_token: Arc<()>,
    /// Each job that has a directory and a slot holds a clone.
    running_token: Arc<()>,
    /// The latest failed check of the disk. It ends every job, since removing one frees space before the others check.
    disk_failures: watch::Sender<String>,
}

impl CommandWorker {
    /// Creates a worker that runs up to `slot_count` jobs at once in `directory`, which it empties.
    pub fn open(node: &Node, directory: &Path, slot_count: NonZeroU16) -> io::Result<Self> {
        // This fails if a command of a killed predecessor is still writing. The next start removes the rest.
        _ = remove_tree(directory);
        fs::create_dir_all(directory)?;
        adopt_orphans()?;
        if has_uncounted_limit() {
            tracing::warn!(
                "no result of this worker is cached, and each job runs twice, since a command can hide a failure at \
                 ulimit -v, -d, -f or -t, at ulimit -Hs or ulimit -Hn below 16384, or with vm.overcommit_memory = 2; \
                 use a control group instead"
            );
        }
        Ok(Self {
            directory: directory.canonicalize()?,
            input_cache: InputCache::new(node),
            slots: Semaphore::new(slot_count.get().into()),
            slot_count: slot_count.get().into(),
            directory_token: Arc::default(),
            running_token: Arc::default(),
            disk_failures: watch::Sender::default(),
        })
    }

    async fn produce_outputs(
        &self,
        job: Job,
        inputs: Vec<(NodeId, ShardRef)>,
        giver: &GiverRef,
        required_bytes: u64,
        is_exclusive: bool,
    ) -> Result<(JobResult, Arc<JobDirectory>)> {
        // The job's directory, while its files or its command can be the cause of a failure.
        let started_directory = Mutex::new(None);
        let produce_result = async {
            let start = Instant::now();
            let job = Arc::new(unpack_inputs(job, &inputs).await?);
            let directory = JobDirectory::create(&self.directory, job.clone(), self.directory_token.clone()).await?;
            let download = |input| download_inputs(&job, &directory, input, giver, &self.input_cache);
            // The job does not need its scheduler.
            let report_start = abandon_if_suspect(giver, giver.report_start()).map(|_| Ok(()));
            *started_directory.lock() = Some(directory.clone());
            tokio::try_join!(biased; report_start, try_join_all(inputs.into_iter().map(download))).inspect_err(
                |error| {
                    if !matches!(error, BuildError::Io(_)) {
                        *started_directory.lock() = None;
                    }
                },
            )?;
            let downloaded_after = start.elapsed();
            let (failure_counts, has_limit) = (read_failure_counts(), has_uncounted_limit());
            let exit = run_command(&job, &directory).await.inspect_err(|error| {
                if let BuildError::Io(_) = error {
                    *started_directory.lock() = None;
                }
            })?;
            let exited_after = start.elapsed();
            let has_counted_failure = read_failure_counts() != failure_counts;
            self.check_disk().await?;
            let mut result = directory.describe_result(exit.code).await?;
            result.has_resource_failure |= has_counted_failure || has_limit || exit.was_near_process_limit;
            tracing::debug!(?downloaded_after, ?exited_after, hashed_after = ?start.elapsed(), "a command has ended");
            Ok((result, directory))
        };
        let run_job = async {
            let _slots = self.slots.acquire_many(if is_exclusive { self.slot_count } else { 1 }).await;
            self.check_disk().await?;
            if required_bytes > 0 {
                self.wait_for_space(required_bytes).await?;
            }
            let _running_token = self.running_token.clone();
            tokio::select! {
                outputs = produce_result => outputs,
                error = repeat_check(DISK_CHECK_INTERVAL, || self.check_disk()) => Err(error),
                error = repeat_check(SPACE_SAMPLE_INTERVAL, || self.check_space()) => Err(error),
            }
        };
        match (self.abandon_if_disk_fails(run_job).await, started_directory.into_inner()) {
            (Err(error), Some(directory)) if error.is_transient() => {
                let size = tokio::time::timeout(MEASUREMENT_TIMEOUT, directory.measure_size()).await;
                let used_bytes = size.unwrap_or(Ok(0))?.max(directory.count_input_bytes());
                Err(BuildError::Interrupted { cause: error.to_string(), used_bytes })
            }
            (outputs, _) => outputs,
        }
    }

    /// Like [`Self::check_required_space`], but waits for the files of finished jobs, such as the one that had the slot.
    async fn wait_for_space(&self, required_bytes: u64) -> Result<()> {
        let start = Instant::now();
        loop {
            self.input_cache.release_files();
            let has_finished_jobs = Arc::strong_count(&self.directory_token) > Arc::strong_count(&self.running_token);
            match self.check_required_space(required_bytes).await {
                // A file that is being removed has left its directory before its space is free.
                Err(BuildError::SpaceInUse | BuildError::InsufficientSpace(_))
                    if has_finished_jobs && start.elapsed() < CLEANUP_TIMEOUT =>
                {
                    tokio::time::sleep(CLEANUP_CHECK_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Fails unless `required_bytes` are free. The error tells whether the end of the other jobs would free enough.
    async fn check_required_space(&self, required_bytes: u64) -> Result<()> {
        let has_neighbors = Arc::strong_count(&self.directory_token) > 1;
        if check_reserve(self.directory.clone(), required_bytes).await.is_ok() {
            return Ok(());
        }
        let neighbor_bytes = if has_neighbors { measure_tree(self.directory.clone()).await? } else { 0 };
        let check = check_reserve(self.directory.clone(), required_bytes.saturating_sub(neighbor_bytes)).await;
        Err(check.map_or_else(|error| BuildError::InsufficientSpace(error.to_string()), |()| BuildError::SpaceInUse))
    }

    /// What a command does on a full or stalled disk is not the job's result, even if its exit code is 0.
    async fn abandon_if_disk_fails<T>(&self, job: impl Future<Output = Result<T>>) -> Result<T> {
        let mut failures = self.disk_failures.subscribe();
        tokio::select! {
            biased;
            _ = failures.changed() => Err(BuildError::Io(self.disk_failures.borrow().clone())),
            result = job => result,
        }
    }

    async fn check_disk(&self) -> Result<()> {
        self.publish_failure(check_worker_disk(self.directory.clone()).await)?;
        self.check_space().await
    }

    async fn check_space(&self) -> Result<()> {
        if check_reserve(self.directory.clone(), MIN_CACHE_FREE_BYTES).await.is_ok() {
            return Ok(());
        }
        self.input_cache.release_files();
        self.publish_failure(check_reserve(self.directory.clone(), 0).await)
    }

    fn publish_failure(&self, check: Result<()>) -> Result<()> {
        check.inspect_err(|error| _ = self.disk_failures.send_replace(error.to_string()))
    }
}

/// Runs `check` after each `interval`, and returns its first error.
async fn repeat_check<F: Future<Output = Result<()>>>(interval: Duration, check: impl Fn() -> F) -> BuildError {
    loop {
        tokio::time::sleep(interval).await;
        if let Err(error) = check().await {
            return error;
        }
    }
}

impl Worker for CommandWorker {
    async fn run(&self, assignment: Assignment) -> Result<JobResult> {
        let Assignment { job, inputs, output, giver, required_bytes, is_exclusive } = assignment;
        let inputs = Vec::from_iter(inputs.into_iter().map(|(shard_id, gift)| (shard_id, gift.accept())));
        let first_output = output.accept();
        let output = Mutex::new(first_output.clone());
        let run_job = async {
            let (mut result, directory) =
                self.produce_outputs(job, inputs, &giver, required_bytes, is_exclusive).await?;
            let (mut current_output, mut backoff) = (first_output.clone(), Backoff::default());
            let (blobs, start) = (&self.input_cache.blobs, Instant::now());
            while let Err(error) = upload_outputs(&mut result, &directory, &current_output, &giver, blobs).await {
                let gift = if let BuildError::OutputRefused(_) = error {
                    backoff.wait_after_any(error).await?;
                    let blobs = result.outputs.iter().filter_map(Entry::blob).chain([result.stdout, result.stderr]);
                    let size = blobs.filter(|blob| blob.shard.is_none()).map(|blob| blob.digest.size).max();
                    giver.give_output_with_space(size.unwrap_or(0)).timeout(SPACE_SEARCH_TIMEOUT).await??
                } else {
                    if let BuildError::Io(_) = error {
                        self.check_disk().await?;
                    }
                    backoff.wait_after(error).await?;
                    match abandon_if_suspect(&giver, giver.give_output()).await {
                        Err(error) if error.is_transient() && !has_ended(&current_output) => continue,
                        gift => gift?,
                    }
                };
                current_output = gift.accept();
                *output.lock() = current_output.clone();
            }
            tracing::debug!(duration = ?start.elapsed(), "the outputs are stored");
            // Only a scheduler can decide that such a result is the command's own.
            if result.has_timed_out || !result.has_resource_failure {
                tokio::spawn(commit_result(current_output, result.clone()));
            }
            Ok(result)
        };
        // The end of the scheduler's call is no reason to stop: the client can get the result from the shard.
        tokio::select! {
            result = run_job => result,
            ReferenceError::Revoked = first_output.closed() => Err(BuildError::Cancelled),
            error = wait_for_abandonment(&giver, &output) => Err(error),
        }
    }
}

/// Publishes `result` for a client that has lost the scheduler, again if a restart of the shard interrupts that.
async fn commit_result(output: OutputRef, result: JobResult) {
    let try_commit = || async {
        if !has_ended(&output) {
            output.commit(result.clone()).await?;
        }
        Ok(())
    };
    _ = retry_operation(try_commit).await;
}

/// Returns once nobody needs the job. A revocation does not arrive if a shard, the scheduler or the network has failed.
async fn wait_for_abandonment(giver: &GiverRef, output: &Mutex<OutputRef>) -> BuildError {
    let mut unconfirmed_since = None;
    loop {
        tokio::time::sleep(JOB_CHECK_INTERVAL).await;
        let is_needed = match abandon_if_suspect(giver, giver.is_revoked()).await {
            Ok(true) => return BuildError::Cancelled,
            Ok(false) => true,
            Err(_) if giver.state() == ReferenceState::Healthy => true,
            Err(_) => {
                let elapsed = unconfirmed_since.get_or_insert_with(Instant::now).elapsed();
                // A suspect shard is awaited, since no other node can answer.
                let timeout = ABANDONMENT_TIMEOUT.saturating_sub(elapsed).max(JOB_CHECK_INTERVAL);
                let call = output.lock().with_timeout(timeout).has_waiter();
                match call.await {
                    Ok(Ok(true)) => true,
                    // The shard is asked once after the timeout, during which this process may have been paused.
                    _ if elapsed > ABANDONMENT_TIMEOUT => break,
                    _ => false,
                }
            }
        };
        unconfirmed_since = unconfirmed_since.filter(|_| !is_needed);
    }
    BuildError::Unavailable("the worker has lost the job's scheduler, and no client waits at its shard".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn failed_check_of_one_job_ends_the_others() {
        let (slots, disk_failures) = (Semaphore::new(0), watch::Sender::default());
        let worker = CommandWorker {
            directory: "/proc".into(),
            input_cache: InputCache::new(&Node::builder().start().await.unwrap()),
            slots,
            slot_count: 0,
            directory_token: Arc::default(),
            running_token: Arc::default(),
            disk_failures,
        };
        let other_job = worker.abandon_if_disk_fails(std::future::pending::<Result<()>>());
        let (result, _) =
            tokio::join!(biased; tokio::time::timeout(Duration::from_secs(30), other_job), worker.check_disk());
        assert!(matches!(result, Ok(Err(BuildError::Io(_)))), "{result:?}");
    }
}
