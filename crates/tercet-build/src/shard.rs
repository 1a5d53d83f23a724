//! The shard: the host of the references that are handed off.

use std::{io, num::NonZeroUsize, path::Path, sync::Arc, time::Duration};

use lru::LruCache;
use parking_lot::Mutex;
use tercet::{ByteStream, Bytes, Context, MessageStream, NodeId, Remote};
use tokio::sync::SetOnce;

use crate::{Blob, BuildError, Digest, JobId, JobResult, Key, Result, store::Store};

/// The number of recent jobs whose results a shard keeps in memory.
const MAX_RESULTS: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// The timeout of `get` is this, plus the time to verify the blob at [`MIN_VERIFIED_BYTES_PER_SECOND`].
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
    /// Returns the record of `key`.
    async fn get_record(&self, key: Digest) -> Result<Option<Bytes>, BuildError>;
    /// Replaces the record of `key` durably.
    async fn put_record(&self, key: Digest, record: Bytes) -> Result<(), BuildError>;
    /// Lists the keys here whose home among `shard_ids` is another shard.
    async fn list_misplaced_keys(
        &self,
        context: Context,
        shard_ids: Vec<NodeId>,
    ) -> Result<MessageStream<Key>, BuildError>;
    /// Creates the object through which a worker stores the outputs of a job.
    async fn open_output(&self, context: Context, job_id: JobId) -> OutputRef;
    /// Waits until a worker has committed the result of a job here. It serves a client whose scheduler has died.
    async fn wait_for_result(&self, context: Context, job_id: JobId) -> Result<JobResult, BuildError>;
}

/// A worker's write access to a shard, for one job.
#[tercet::interface(concurrent)]
pub trait Output {
    /// Stores `data` durably, if it matches `digest`.
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob, BuildError>;
    /// Publishes the job's result.
    async fn commit(&self, result: JobResult);
}

/// Calls [`Shard::get`] with a timeout that allows for the size of `digest`.
pub(crate) async fn open_blob(shard: &ShardRef, digest: Digest, offset: u64) -> Result<ByteStream> {
    let timeout = MIN_GET_TIMEOUT + Duration::from_secs(digest.size / MIN_VERIFIED_BYTES_PER_SECOND);
    shard.with_timeout(timeout).get(digest, offset).await?
}

/// A shard that keeps its data in a directory.
pub struct DiskShard {
    store: Store,
    results: Mutex<LruCache<JobId, Arc<SetOnce<JobResult>>>>,
}

impl DiskShard {
    /// Opens or creates the shard in `directory`.
    pub fn open(directory: &Path) -> io::Result<Self> {
        Ok(Self { store: Store::open(directory)?, results: Mutex::new(LruCache::new(MAX_RESULTS)) })
    }

    fn open_result(&self, job_id: JobId) -> Arc<SetOnce<JobResult>> {
        self.results.lock().get_or_insert(job_id, Arc::default).clone()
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
        store_blob(&self.store, &context, digest, data).await
    }

    async fn get_record(&self, key: Digest) -> Result<Option<Bytes>> {
        self.store.read_record(key).await
    }

    async fn put_record(&self, key: Digest, record: Bytes) -> Result<()> {
        self.store.write_record(key, record).await
    }

    async fn list_misplaced_keys(&self, context: Context, shard_ids: Vec<NodeId>) -> Result<MessageStream<Key>> {
        let id = context.node().id();
        let keys = self.store.list_keys(move |key| key.find_home(&shard_ids) != Some(id)).await?;
        Ok(MessageStream::from_stream(futures_util::stream::iter(keys.into_iter().map(Ok))))
    }

    async fn open_output(&self, context: Context, job_id: JobId) -> OutputRef {
        OutputRef::new(context.node(), JobOutput { store: self.store.clone(), result: self.open_result(job_id) })
    }

    async fn wait_for_result(&self, context: Context, job_id: JobId) -> Result<JobResult> {
        let result = self.open_result(job_id);
        tokio::select! {
            result = result.wait() => Ok(result.clone()),
            () = context.cancelled() => Err(BuildError::Cancelled),
        }
    }
}

/// It lives until the last reference to it is released.
struct JobOutput {
    store: Store,
    result: Arc<SetOnce<JobResult>>,
}

impl Output for JobOutput {
    async fn put(&self, context: Context, digest: Digest, data: ByteStream) -> Result<Blob> {
        store_blob(&self.store, &context, digest, data).await
    }

    async fn commit(&self, result: JobResult) {
        // If two attempts finish, either result is valid.
        _ = self.result.set(result);
    }
}

async fn store_blob(store: &Store, context: &Context, digest: Digest, data: ByteStream) -> Result<Blob> {
    store.write_blob(digest, data).await?;
    Ok(Blob { digest, shard: Some(context.node().id()) })
}
