//! The shard: the host of the references that are handed off.

use std::{
    collections::HashMap,
    io,
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tercet::{ByteStream, Context, Node, NodeId, Remote};
use tercet_blob::BlobRef;
use tokio::sync::{Semaphore, SetOnce};

pub use crate::inventory::{Report, Subscription, SubscriptionRef};
use crate::{
    Blob, BuildError, Digest, JobId, JobResult, Record, RecordCopy, Result, inventory::Subscribers,
    large_blobs::LargeBlobs, persistence::ObjectName, store::Store,
};

/// A result is kept for this long, for a client that has yet to notice the failure of its scheduler.
const RESULT_RETENTION: Duration = Duration::from_secs(60);
/// A result that does not fit is not kept. If a client still needs it, the job runs again.
const MAX_RETAINED_BYTES: usize = 32 << 20;
/// A worker without a scheduler counts as running its job for this long after its last call of `has_waiter`.
const WORKER_TIMEOUT: Duration = Duration::from_secs(20);
/// After a start, the workers of earlier jobs call `has_waiter` again within this time.
const WORKER_RETURN_TIMEOUT: Duration = Duration::from_secs(6);
/// The timeout of a call that verifies a whole blob is this, plus the time for that at [`MIN_VERIFIED_BYTES_PER_SECOND`].
const MIN_GET_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_VERIFIED_BYTES_PER_SECOND: u64 = 10 << 20;

/// Stores blobs by digest, and small records by key.
#[tercet::interface(concurrent)]
pub trait Shard {
    /// Returns those of `digests` that this shard stores.
    async fn find(&self, digests: Vec<Digest>) -> Result<Vec<Digest>, BuildError>;
    /// Returns the content of a blob, from `offset` on. A corrupt blob is removed, and reported as missing.
    async fn get(&self, digest: Digest, #[serde(default)] offset: u64) -> Result<ByteStream, BuildError>;
    /// Stores `data` durably, if it matches `digest`.
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob, BuildError>;
    /// Like [`Self::get`] for a large blob, whose recipients then serve one another.
    async fn share(&self, context: Context, digest: Digest) -> Result<BlobRef, BuildError>;
    /// Like [`Self::put`] for a large blob. It continues the transfer of an earlier call that was interrupted.
    async fn pull(&self, context: Context, digest: Digest, source: BlobRef) -> Result<Blob, BuildError>;
    /// Fails unless this shard can store a blob of `size` bytes now.
    async fn check_space(&self, size: u64) -> Result<(), BuildError>;
    /// Returns this shard's copy of the record of `key`.
    async fn read_record(&self, key: Digest) -> Result<RecordCopy, BuildError>;
    /// Stores `record` durably, unless this shard has a later version.
    async fn write_record(&self, key: Digest, record: Record) -> Result<(), BuildError>;
    /// Discards a copy that this shard could not replace, once another has confirmed `version`.
    async fn discard_record(&self, key: Digest, version: u64) -> Result<(), BuildError>;
    /// Subscribes to the files for which this shard is no candidate among `shard_ids`.
    async fn subscribe(&self, context: Context, shard_ids: Vec<NodeId>) -> SubscriptionRef;
    /// Creates the object through which a worker stores the outputs of a job.
    async fn open_output(&self, context: Context, job_id: JobId) -> OutputRef;
    /// Waits until a worker has committed the result of a job here. It serves a client whose scheduler has died.
    async fn wait_for_result(&self, context: Context, job_id: JobId) -> Result<JobResult, BuildError>;
    /// Returns whether a worker that has lost its scheduler still runs a job, or has committed its result.
    async fn has_worker(&self, job_id: JobId) -> Result<bool, BuildError>;
}

/// A worker's write access to a shard, for one job.
#[tercet::interface(concurrent)]
pub trait Output {
    /// Stores `data` durably, if it matches `digest`.
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob, BuildError>;
    /// Like [`Shard::pull`].
    async fn pull(&self, context: Context, digest: Digest, source: BlobRef) -> Result<Blob, BuildError>;
    /// Publishes the job's result.
    async fn commit(&self, result: JobResult);
    /// Returns whether a client waits for the job's result at this shard.
    async fn has_waiter(&self) -> Result<bool, BuildError>;
}

/// Calls [`Shard::get`] with a timeout that allows for the size of `digest`.
pub(crate) async fn open_blob(shard: &ShardRef, digest: Digest, offset: u64) -> Result<ByteStream> {
    allow_verification(shard, digest).get(digest, offset).await?.map_err(BuildError::into_remote)
}

/// Returns `shard` with a timeout in which it can verify the blob `digest`.
pub(crate) fn allow_verification<R: Remote>(shard: &R, digest: Digest) -> R {
    shard.with_timeout(MIN_GET_TIMEOUT + Duration::from_secs(digest.size / MIN_VERIFIED_BYTES_PER_SECOND))
}

/// A shard that keeps its data in a directory.
pub struct DiskShard {
    pub(crate) store: Store,
    pub(crate) large_blobs: Arc<LargeBlobs>,
    opened_at: Instant,
    subscribers: Subscribers,
    jobs: Mutex<HashMap<JobId, Weak<JobState>>>,
    /// Has one permit for each byte of [`MAX_RETAINED_BYTES`].
    retention_budget: Arc<Semaphore>,
}

/// Connects the workers of a job with its clients.
#[derive(Default)]
struct JobState {
    result: SetOnce<JobResult>,
    /// Each waiting client holds a clone.
    waiters: Arc<()>,
    last_worker_call: Mutex<Option<Instant>>,
}

impl DiskShard {
    /// Opens or creates the shard in `directory`. It confirms no write until the leases of a previous process have ended.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let (store, retention_budget) = (Store::open(directory)?, Arc::new(Semaphore::new(MAX_RETAINED_BYTES)));
        Ok(Self {
            subscribers: Subscribers::new(&store),
            store,
            large_blobs: Arc::default(),
            opened_at: Instant::now(),
            jobs: Mutex::default(),
            retention_budget,
        })
    }

    /// Returns once each client finds the files that were copied into the directory before [`Self::open`].
    pub async fn wait_for_previous_leases(&self) {
        self.subscribers.wait_for_previous_leases().await
    }

    /// Starts a task that fails the health check of `node` while the disk cannot store blobs.
    pub fn spawn_disk_monitor(&self, node: Node) {
        tokio::spawn(self.store.clone().report_health(node));
    }

    pub(crate) fn create_output(&self, job_id: JobId) -> JobOutput {
        let (store, subscribers) = (self.store.clone(), self.subscribers.clone());
        JobOutput {
            store,
            subscribers,
            large_blobs: self.large_blobs.clone(),
            job: self.open_job(job_id),
            retention_budget: self.retention_budget.clone(),
        }
    }

    fn open_job(&self, job_id: JobId) -> Arc<JobState> {
        let mut jobs = self.jobs.lock();
        jobs.get(&job_id).and_then(Weak::upgrade).unwrap_or_else(|| {
            if jobs.len() == jobs.capacity() {
                jobs.retain(|_, job| job.strong_count() > 0);
                let job_count = jobs.len();
                jobs.reserve(job_count);
            }
            let job = Arc::default();
            jobs.insert(job_id, Arc::downgrade(&job));
            job
        })
    }
}

impl Shard for DiskShard {
    async fn find(&self, digests: Vec<Digest>) -> Result<Vec<Digest>> {
        self.store.find_blobs(digests).await
    }

    async fn get(&self, digest: Digest, offset: u64) -> Result<ByteStream> {
        self.store.read_blob(digest, offset).await
    }

    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob> {
        self.store.write_blob(digest, data).await?;
        confirm_blob(&self.subscribers, &context, digest).await
    }

    async fn share(&self, context: Context, digest: Digest) -> Result<BlobRef> {
        self.large_blobs.share_blob(context.node(), &self.store, digest).await
    }

    async fn pull(&self, context: Context, digest: Digest, source: BlobRef) -> Result<Blob> {
        self.large_blobs.pull_blob(context.node(), &self.store, digest, source).await?;
        confirm_blob(&self.subscribers, &context, digest).await
    }

    async fn check_space(&self, size: u64) -> Result<()> {
        self.store.check_space(size).await
    }

    async fn read_record(&self, key: Digest) -> Result<RecordCopy> {
        self.store.read_record(key).await
    }

    async fn write_record(&self, key: Digest, record: Record) -> Result<()> {
        self.store.write_record(key, record).await?;
        self.subscribers.announce_write(&key.hash).await;
        Ok(())
    }

    async fn discard_record(&self, key: Digest, version: u64) -> Result<()> {
        self.store.discard_record(key, version).await
    }

    async fn subscribe(&self, context: Context, shard_ids: Vec<NodeId>) -> SubscriptionRef {
        self.subscribers.add_subscriber(context.node(), self.store.clone(), shard_ids)
    }

    async fn open_output(&self, context: Context, job_id: JobId) -> OutputRef {
        ObjectName::Output(job_id)
            .host_object(context.node(), OutputRef::new(context.node(), self.create_output(job_id)))
    }

    async fn wait_for_result(&self, context: Context, job_id: JobId) -> Result<JobResult> {
        let job = self.open_job(job_id);
        let _waiter = job.waiters.clone();
        tokio::select! {
            result = job.result.wait() => Ok(result.clone()),
            () = context.cancelled() => Err(BuildError::Cancelled),
        }
    }

    async fn has_worker(&self, job_id: JobId) -> Result<bool> {
        tokio::time::sleep(WORKER_RETURN_TIMEOUT.saturating_sub(self.opened_at.elapsed())).await;
        let job = self.open_job(job_id);
        let last_worker_call = *job.last_worker_call.lock();
        Ok(job.result.initialized() || last_worker_call.is_some_and(|time| time.elapsed() < WORKER_TIMEOUT))
    }
}

/// It lives until the last reference to it is released. After a restart of the shard, its worker restores it.
pub(crate) struct JobOutput {
    store: Store,
    large_blobs: Arc<LargeBlobs>,
    subscribers: Subscribers,
    job: Arc<JobState>,
    retention_budget: Arc<Semaphore>,
}

impl Output for JobOutput {
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob> {
        self.store.write_blob(digest, data).await?;
        confirm_blob(&self.subscribers, &context, digest).await
    }

    async fn pull(&self, context: Context, digest: Digest, source: BlobRef) -> Result<Blob> {
        self.large_blobs.pull_blob(context.node(), &self.store, digest, source).await?;
        confirm_blob(&self.subscribers, &context, digest).await
    }

    async fn commit(&self, result: JobResult) {
        let size = (size_of::<JobState>() + result.estimate_heap_bytes()).try_into().unwrap_or(u32::MAX);
        // If two attempts finish, either result is valid.
        if self.job.result.set(result).is_ok()
            && let Ok(permit) = self.retention_budget.clone().try_acquire_many_owned(size)
        {
            let job = self.job.clone();
            tokio::spawn(async move {
                tokio::time::sleep(RESULT_RETENTION).await;
                drop((job, permit));
            });
        }
    }

    async fn has_waiter(&self) -> Result<bool> {
        *self.job.last_worker_call.lock() = Some(Instant::now());
        Ok(Arc::strong_count(&self.job.waiters) > 1)
    }
}

async fn confirm_blob(subscribers: &Subscribers, context: &Context, digest: Digest) -> Result<Blob> {
    subscribers.announce_write(&digest.hash).await;
    Ok(Blob { digest, shard: Some(context.node().id()) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, EntryKind, HashFunction, JobPath};

    #[tokio::test(start_paused = true)]
    async fn shard_keeps_a_bounded_size_of_results() {
        let directory = tempfile::tempdir().unwrap();
        let shard = DiskShard::open(directory.path()).unwrap();
        let log = Blob { digest: Digest::hash_bytes(HashFunction::Sha256, &[]), shard: None };
        let result = JobResult {
            exit_code: 0,
            has_timed_out: false,
            has_resource_failure: false,
            outputs: vec![Entry { path: JobPath::new("a".repeat(4000)).unwrap(), kind: EntryKind::Directory }; 1000],
            is_directory_link: HashMap::new(),
            stdout: log,
            stderr: log,
        };
        for job_id in 0..12 {
            shard.create_output(job_id).commit(result.clone()).await;
        }
        let count_outputs = |job_id| shard.open_job(job_id).result.get().map(|result| result.outputs.len());
        tokio::time::sleep(RESULT_RETENTION / 2).await;
        assert_eq!([0, 11].map(count_outputs), [Some(1000), None]);
        tokio::time::sleep(RESULT_RETENTION).await;
        assert_eq!(count_outputs(0), None);
    }
}
