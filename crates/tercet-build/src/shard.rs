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
use tokio_util::sync::DropGuard;

use crate::{
    Authority, Blob, BlobCopy, BuildError, Digest, JobId, JobResult, Key, MapRequirement, MapVersion, Record,
    RecordCopy, Result, ShardMap, ShardOptions, large_blobs::LargeBlobs, persistence::ObjectName, replica::Replica,
    store::Store,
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
/// Limits the wait for one shard's repair, which can copy all its files.
pub(crate) const REPAIR_TIMEOUT: Duration = Duration::from_hours(24);
/// The metadata of a write that names the number of the caller's shard map.
const MAP_NUMBER_KEY: &str = "shard-map";

/// Stores blobs by digest, and small records by key.
///
/// A method with a `version` fails with [`BuildError::StaleMap`] unless the shard has that map.
#[tercet::interface(concurrent)]
pub trait Shard {
    /// Returns those of `digests` that this shard stores. It serves an upgrade from release 0.3.0.
    async fn find(&self, digests: Vec<Digest>) -> Result<Vec<Digest>, BuildError>;
    /// Returns the content of a blob, from `offset` on. A corrupt blob is removed, and reported as missing.
    async fn get(&self, digest: Digest, #[serde(default)] offset: u64) -> Result<ByteStream, BuildError>;
    /// Stores `data` durably, here and on another shard, if it matches `digest`.
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob, BuildError>;
    /// Like [`Self::get`] for a large blob, whose recipients then serve one another.
    async fn share(&self, context: Context, digest: Digest) -> Result<BlobRef, BuildError>;
    /// Like [`Self::put`] for a large blob. It continues the transfer of an earlier call that was interrupted.
    async fn pull(&self, context: Context, digest: Digest, source: BlobRef) -> Result<Blob, BuildError>;
    /// Fails unless this shard can store a blob of `size` bytes now.
    async fn check_space(&self, size: u64) -> Result<(), BuildError>;
    /// Returns this shard's copy of the record of `key`. It serves an upgrade from release 0.3.0.
    async fn read_record(&self, key: Digest) -> Result<RecordCopy, BuildError>;
    /// Stores `record` durably on this shard and its candidates, except on one that has a later version.
    async fn write_record(&self, context: Context, key: Digest, record: Record) -> Result<(), BuildError>;
    /// Discards a copy that this shard could not replace, once another has confirmed `version`.
    async fn discard_record(&self, key: Digest, version: u64) -> Result<(), BuildError>;
    /// Returns what this shard has for each of `digests`.
    async fn look_up_blobs(&self, version: MapVersion, digests: Vec<Digest>) -> Result<Vec<BlobCopy>, BuildError>;
    /// Returns this shard's copy of the record of `key`.
    async fn look_up_record(&self, version: MapVersion, key: Digest) -> Result<(RecordCopy, Authority), BuildError>;
    /// Returns once this shard's record of `key` has its second copy.
    async fn confirm_record(&self, key: Digest) -> Result<(), BuildError>;
    /// Like [`Self::put`], but on this shard only. After [`BuildError::Io`], it no longer denies the blob.
    async fn put_copy(&self, version: MapVersion, digest: Digest, data: ByteStream) -> Result<(), BuildError>;
    /// Like [`Self::put_copy`], for a record. If `is_repair`, it replaces no copy that can be a later one.
    async fn write_record_copy(
        &self,
        version: MapVersion,
        key: Digest,
        record: Record,
        is_repair: bool,
    ) -> Result<(), BuildError>;
    /// Makes lookups of `key` ask every shard, unless this one has at least `record_version`. It discards an earlier record.
    async fn mark_record(&self, version: MapVersion, key: Digest, record_version: u64) -> Result<(), BuildError>;
    /// Makes this shard include `digest` in its next repair for any shard, since a copy of it is on no candidate.
    async fn mark_substitute(&self, version: MapVersion, digest: Digest) -> Result<(), BuildError>;
    /// Returns [`ShardMap::count_replicated_shards`] of this shard's map, if that meets `requirement`.
    async fn check_map(&self, version: MapVersion, requirement: Option<MapRequirement>) -> Result<usize, BuildError>;
    /// Returns whether this shard has no blob and no record.
    async fn is_empty(&self) -> Result<bool, BuildError>;
    /// Merges `map` into this shard's, and returns the result.
    async fn exchange_map(&self, map: ShardMap) -> Result<ShardMap, BuildError>;
    /// Returns once each file of this shard is on its candidates, even if the shard `shard_id` has just lost any.
    ///
    /// The result is false if this shard can have lost files itself.
    async fn repair(&self, context: Context, version: MapVersion, shard_id: Option<NodeId>)
    -> Result<bool, BuildError>;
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
    /// Stores `data` durably, here and on another shard, if it matches `digest`.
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
    allow_verification(shard, digest).get(digest, offset).await?.map_err(|error| error.into_remote_read(digest))
}

/// Returns `shard` with a timeout in which it can verify the blob `digest`.
pub(crate) fn allow_verification<R: Remote>(shard: &R, digest: Digest) -> R {
    shard.with_timeout(MIN_GET_TIMEOUT + Duration::from_secs(digest.size / MIN_VERIFIED_BYTES_PER_SECOND))
}

/// Returns `shard` for writes that it confirms only with a map of at least `map_number`.
pub(crate) fn attach_map_number<R: Remote>(shard: &R, map_number: u64) -> R {
    shard.with_metadata(MAP_NUMBER_KEY, map_number.to_string())
}

fn read_map_number(context: &Context) -> u64 {
    context.metadata().get(MAP_NUMBER_KEY).and_then(|text| text.parse().ok()).unwrap_or(0)
}

/// A shard that keeps its data in a directory.
pub struct DiskShard {
    pub(crate) store: Store,
    pub(crate) large_blobs: Arc<LargeBlobs>,
    opened_at: Instant,
    replica: Arc<Replica>,
    /// Ends the tasks of `replica`.
    _task_guard: DropGuard,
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
    /// Opens or creates the shard in `directory`.
    pub fn open(node: &Node, directory: &Path, options: ShardOptions) -> io::Result<Self> {
        let (store, retention_budget) = (Store::open(directory)?, Arc::new(Semaphore::new(MAX_RETAINED_BYTES)));
        let (replica, _task_guard) = Replica::start(node, store.clone(), options)?;
        Ok(Self {
            replica,
            _task_guard,
            store,
            large_blobs: Arc::default(),
            opened_at: Instant::now(),
            jobs: Mutex::default(),
            retention_budget,
        })
    }

    /// Returns whether the directory certainly has each file that this shard has confirmed.
    pub(crate) fn has_all_copies(&self) -> bool {
        self.replica.has_all_copies()
    }

    /// Starts a task that fails the health check of `node` while the disk cannot store blobs.
    pub fn spawn_disk_monitor(&self, node: Node) {
        tokio::spawn(self.store.clone().report_health(node));
    }

    pub(crate) fn create_output(&self, job_id: JobId) -> JobOutput {
        let (store, replica) = (self.store.clone(), self.replica.clone());
        JobOutput {
            store,
            replica,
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
        confirm_blob(&self.replica, &context, digest, self.store.write_blob(digest, data)).await
    }

    async fn share(&self, context: Context, digest: Digest) -> Result<BlobRef> {
        self.large_blobs.share_blob(context.node(), &self.store, digest).await
    }

    async fn pull(&self, context: Context, digest: Digest, source: BlobRef) -> Result<Blob> {
        let write = self.large_blobs.pull_blob(context.node(), &self.store, digest, source);
        confirm_blob(&self.replica, &context, digest, write).await
    }

    async fn check_space(&self, size: u64) -> Result<()> {
        self.store.check_space(size).await
    }

    async fn read_record(&self, key: Digest) -> Result<RecordCopy> {
        self.store.read_record(key).await
    }

    async fn write_record(&self, context: Context, key: Digest, record: Record) -> Result<()> {
        self.store.write_record(key, record.clone()).await?;
        self.replica.confirm_record(read_map_number(&context), key, Some(record)).await
    }

    async fn discard_record(&self, key: Digest, version: u64) -> Result<()> {
        self.store.discard_record(key, version).await
    }

    async fn look_up_blobs(&self, version: MapVersion, digests: Vec<Digest>) -> Result<Vec<BlobCopy>> {
        self.replica.look_up_blobs(version, digests).await
    }

    async fn look_up_record(&self, version: MapVersion, key: Digest) -> Result<(RecordCopy, Authority)> {
        self.replica.look_up_record(version, key).await
    }

    async fn confirm_record(&self, key: Digest) -> Result<()> {
        self.replica.confirm_record(1, key, None).await
    }

    async fn put_copy(&self, version: MapVersion, digest: Digest, data: ByteStream) -> Result<()> {
        self.replica.store_copy(version, Key::Blob(digest), self.store.write_blob(digest, data)).await
    }

    async fn write_record_copy(&self, version: MapVersion, key: Digest, record: Record, is_repair: bool) -> Result<()> {
        let write = async {
            if !is_repair {
                self.store.write_record(key, record).await?;
            } else if !self.store.repair_record(key, record).await? {
                self.replica.mark_incomplete(Key::Record(key), Authority::None);
            }
            Ok(())
        };
        self.replica.store_copy(version, Key::Record(key), write).await
    }

    async fn mark_record(&self, version: MapVersion, key: Digest, record_version: u64) -> Result<()> {
        let mark = async {
            let copy = self.store.read_record(key).await?;
            if copy.as_record().is_none_or(|record| record.version < record_version) {
                self.replica.mark_incomplete(Key::Record(key), Authority::None);
                // The mark ends with this process, and the shard with the later record can leave the map.
                if copy.has_version() && record_version < u64::MAX {
                    self.store.discard_record(key, record_version).await?;
                }
            }
            Ok(())
        };
        self.replica.store_copy(version, Key::Record(key), mark).await
    }

    async fn mark_substitute(&self, version: MapVersion, digest: Digest) -> Result<()> {
        self.replica.mark_substitute(version, digest)
    }

    async fn check_map(&self, version: MapVersion, requirement: Option<MapRequirement>) -> Result<usize> {
        Ok(self.replica.acknowledge_map(version, requirement).await?.count_replicated_shards())
    }

    async fn is_empty(&self) -> Result<bool> {
        Ok(self.store.list_files(|_| true).await?.is_empty())
    }

    async fn exchange_map(&self, map: ShardMap) -> Result<ShardMap> {
        Ok(self.replica.merge_map(&map))
    }

    async fn repair(&self, context: Context, version: MapVersion, shard_id: Option<NodeId>) -> Result<bool> {
        tokio::select! {
            result = self.replica.repair_files(version, shard_id) => result,
            () = context.cancelled() => Err(BuildError::Cancelled),
        }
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
    replica: Arc<Replica>,
    job: Arc<JobState>,
    retention_budget: Arc<Semaphore>,
}

impl Output for JobOutput {
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob> {
        confirm_blob(&self.replica, &context, digest, self.store.write_blob(digest, data)).await
    }

    async fn pull(&self, context: Context, digest: Digest, source: BlobRef) -> Result<Blob> {
        let write = self.large_blobs.pull_blob(context.node(), &self.store, digest, source);
        confirm_blob(&self.replica, &context, digest, write).await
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

async fn confirm_blob(
    replica: &Arc<Replica>,
    context: &Context,
    digest: Digest,
    write: impl Future<Output = Result<()>>,
) -> Result<Blob> {
    replica.confirm_blob(read_map_number(context), digest, write).await?;
    Ok(Blob { digest, shard: Some(context.node().id()) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Entry, EntryKind, HashFunction, JobPath};

    #[tokio::test(start_paused = true)]
    async fn shard_keeps_a_bounded_size_of_results() {
        let directory = tempfile::tempdir().unwrap();
        let shard = DiskShard::open(&Node::builder().start().await.unwrap(), directory.path(), ShardOptions::default())
            .unwrap();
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
