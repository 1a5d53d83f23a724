//! The user's side of the cluster.

use std::{collections::HashMap, num::NonZeroUsize, time::Duration};

use futures_util::future::{join_all, select_ok};
use lru::LruCache;
use parking_lot::Mutex;
use tercet::{ByteStream, Bytes, Node, NodeId, Remote, ReplicaSet, Uri};
use tokio::io::AsyncReadExt;

use crate::{
    Blob, BuildError, Digest, Job, JobId, JobResult, Result,
    error::retry_operation,
    member::{abandon_if_suspect, get_member, wait_for_member},
    scheduler::{Execution, SchedulerRef},
    shard::{ShardRef, open_blob},
};

/// Limits the queueing and all attempts of a job. Failed nodes are noticed without it.
const EXECUTION_TIMEOUT: Duration = Duration::from_hours(24);
const MAX_CACHED_LOCATIONS: NonZeroUsize = NonZeroUsize::new(1 << 20).unwrap();
const MAX_CACHED_CONTENTS: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
const MAX_CACHED_CONTENT_BYTES: usize = 4096;

/// Stores blobs and records, and runs jobs.
///
/// A blob can be on any shard, so uploads need only one healthy shard. A search asks all of them only for
/// a blob that is not at its last known location.
pub struct Client {
    shards: ReplicaSet<ShardRef>,
    schedulers: ReplicaSet<SchedulerRef>,
    /// The shard on which each blob was last seen.
    locations: Mutex<LruCache<Digest, NodeId>>,
    /// Small blobs that were recently uploaded or downloaded.
    contents: Mutex<LruCache<Digest, Bytes>>,
}

impl Client {
    /// Connects to a cluster. It waits for each shard's first connection attempt, so that its blobs are found.
    pub async fn connect(node: &Node, shard_uris: &[Uri], scheduler_uris: &[Uri]) -> Result<Self> {
        if shard_uris.is_empty() || scheduler_uris.is_empty() {
            return Err(BuildError::InvalidArgument("shard_uris or scheduler_uris is empty".into()));
        }
        Ok(Self::from_members(
            ReplicaSet::new(node, shard_uris.to_vec()),
            ReplicaSet::new(node, scheduler_uris.to_vec()),
        )
        .await)
    }

    /// Like [`Self::connect`], for a cluster whose members can change.
    pub async fn from_members(shards: ReplicaSet<ShardRef>, schedulers: ReplicaSet<SchedulerRef>) -> Self {
        join_all(shards.list_ids().into_iter().map(|id| wait_for_member(&shards, id))).await;
        let (locations, contents) = (LruCache::sparse(MAX_CACHED_LOCATIONS), LruCache::sparse(MAX_CACHED_CONTENTS));
        Self { shards, schedulers, locations: locations.into(), contents: contents.into() }
    }

    /// Runs `job`. Dropping the future cancels it.
    pub async fn execute_job(&self, job: &Job) -> Result<Execution> {
        let job_id = rand::random();
        let execution = match self.submit_job(job_id, job).await {
            // A worker does not need its scheduler to finish, so the first submission races with a new one.
            Err(error) if error.is_transient() => tokio::select! {
                Ok(result) = self.wait_for_result(job_id) => Execution { result, attempt_count: None },
                execution = retry_operation(|| self.submit_job(job_id, job)) => execution?,
            },
            execution => execution?,
        };
        let JobResult { outputs, stdout, stderr, .. } = &execution.result;
        outputs
            .iter()
            .filter_map(|output| output.blob())
            .chain([*stdout, *stderr])
            .for_each(|blob| self.cache_location(blob));
        Ok(execution)
    }

    /// Asks the shards for `digests`, and returns the blobs that exist.
    pub async fn find_blobs(&self, digests: &[Digest]) -> HashMap<Digest, Blob> {
        let (mut blobs, mut expected_digests) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for blob in digests.iter().filter_map(|&digest| self.find_cached_blob(digest)) {
            match blob.shard {
                Some(shard_id) => expected_digests.entry(shard_id).or_default().push(blob.digest),
                None => _ = blobs.insert(blob.digest, blob),
            }
        }
        let searches = expected_digests.iter().map(|(&id, digests)| self.search_shard(id, digests, true));
        blobs.extend(join_all(searches).await.into_iter().flatten().map(|blob| (blob.digest, blob)));

        let other_digests = Vec::from_iter(digests.iter().copied().filter(|digest| !blobs.contains_key(digest)));
        if !other_digests.is_empty() {
            let searches = self.shards.list_ids().into_iter().map(|id| self.search_shard(id, &other_digests, false));
            for blob in join_all(searches).await.into_iter().flatten() {
                self.cache_location(blob);
                blobs.insert(blob.digest, blob);
            }
        }
        blobs
    }

    /// Returns the last known location of each of `digests`, or [`BuildError::Missing`].
    pub async fn locate_blobs(&self, digests: &[Digest]) -> Result<Vec<Blob>> {
        match digests.iter().map(|&digest| self.find_cached_blob(digest)).collect() {
            Some(blobs) => Ok(blobs),
            None => self.confirm_blobs(digests).await,
        }
    }

    /// Returns the current location of each of `digests`, or [`BuildError::Missing`].
    pub async fn confirm_blobs(&self, digests: &[Digest]) -> Result<Vec<Blob>> {
        let blobs = self.find_blobs(digests).await;
        match Vec::from_iter(digests.iter().copied().filter(|digest| !blobs.contains_key(digest))) {
            missing if missing.is_empty() => Ok(digests.iter().map(|digest| blobs[digest]).collect()),
            missing => Err(BuildError::Missing(missing)),
        }
    }

    /// Stores `data`, which must match `digest`, on any healthy shard. A stream allows only one attempt.
    pub async fn upload_stream(&self, digest: Digest, data: ByteStream) -> Result<Blob> {
        let shard = self.shards.choose_by_load().await?.reference;
        abandon_if_suspect(&shard, shard.put(digest, data)).await.inspect(|&blob| self.cache_location(blob))
    }

    /// Stores `content`, which must match `digest`, on any healthy shard.
    pub async fn upload_bytes(&self, digest: Digest, content: Bytes) -> Result<Blob> {
        let blob = retry_operation(|| self.upload_stream(digest, content.clone().into())).await?;
        self.cache_content(digest, &content);
        Ok(blob)
    }

    /// Returns the content of the blob `digest`, from `offset` on. It is verified if `offset` is 0.
    pub async fn download_stream(&self, digest: Digest, offset: u64) -> Result<ByteStream> {
        let data = match self.open_blob(self.locate_blobs(&[digest]).await?[0], offset).await {
            Err(_) => self.open_blob(self.confirm_blobs(&[digest]).await?[0], offset).await?,
            Ok(data) => data,
        };
        Ok(if offset == 0 { digest.verify_stream(data) } else { data })
    }

    /// Returns the verified content of the blob `digest`.
    pub async fn download_bytes(&self, digest: Digest) -> Result<Bytes> {
        retry_operation(|| async {
            let mut content = Vec::new();
            self.download_stream(digest, 0).await?.read_to_end(&mut content).await?;
            self.cache_content(digest, &content);
            Ok(content.into())
        })
        .await
    }

    /// Like [`Self::download_bytes`], but may answer from memory, without checking that a shard still has the blob.
    pub async fn read_cached_bytes(&self, digest: Digest) -> Result<Bytes> {
        if let Some(content) = self.contents.lock().get(&digest) {
            return Ok(content.clone());
        }
        self.download_bytes(digest).await
    }

    /// Returns the record of `key`. It fails at once while the key's shard is not healthy.
    pub async fn read_record(&self, key: Digest) -> Result<Option<Bytes>> {
        let shard = self.find_record_shard(key)?;
        abandon_if_suspect(&shard, shard.get_record(key)).await
    }

    /// Replaces the record of `key`. It fails at once while the key's shard is not healthy.
    pub async fn write_record(&self, key: Digest, record: Bytes) -> Result<()> {
        let shard = self.find_record_shard(key)?;
        abandon_if_suspect(&shard, shard.put_record(key, record)).await
    }

    async fn submit_job(&self, job_id: JobId, job: &Job) -> Result<Execution> {
        let scheduler = self.schedulers.choose_by_load().await?;
        let call = scheduler.reference.with_timeout(EXECUTION_TIMEOUT).execute(job_id, job.clone()).cancel_on_drop();
        abandon_if_suspect(&scheduler.reference, call).await
    }

    async fn wait_for_result(&self, job_id: JobId) -> Result<JobResult> {
        let wait_on_shard = |id| async move {
            let shard = get_member(&self.shards, id)?.with_timeout(EXECUTION_TIMEOUT);
            shard.wait_for_result(job_id).cancel_on_drop().await?
        };
        Ok(select_ok(self.shards.list_ids().into_iter().map(|id| Box::pin(wait_on_shard(id)))).await?.0)
    }

    /// Returns those of `digests` that a shard stores. If it `is_expected` to store one, waits for it to restart.
    async fn search_shard(&self, shard_id: NodeId, digests: &[Digest], is_expected: bool) -> Vec<Blob> {
        let search = |shard: Result<ShardRef>| async {
            let shard = shard?;
            abandon_if_suspect(&shard, shard.find(digests.to_vec())).await
        };
        let found = match is_expected {
            true => retry_operation(|| async { search(wait_for_member(&self.shards, shard_id).await).await }).await,
            false => search(get_member(&self.shards, shard_id)).await,
        };
        if is_expected && found.is_err() {
            // Its blobs count as missing from now on, so that clients upload them again.
            self.locations.lock().retain(|_, id| *id != shard_id);
        }
        found.into_iter().flatten().map(|digest| Blob { digest, shard: Some(shard_id) }).collect()
    }

    async fn open_blob(&self, blob: Blob, offset: u64) -> Result<ByteStream> {
        let Some(shard_id) = blob.shard else { return Ok(Bytes::new().into()) };
        open_blob(&get_member(&self.shards, shard_id)?, blob.digest, offset).await
    }

    fn find_record_shard(&self, key: Digest) -> Result<ShardRef> {
        let ids = self.shards.list_ids();
        let index = usize::from(u16::from_le_bytes([key.hash[0], key.hash[1]])).checked_rem(ids.len());
        get_member(&self.shards, ids[index.ok_or_else(|| BuildError::Unavailable("the cluster has no shard".into()))?])
    }

    fn find_cached_blob(&self, digest: Digest) -> Option<Blob> {
        if digest.size == 0 && digest == Digest::hash_bytes(digest.function, &[]) {
            return Some(Blob { digest, shard: None });
        }
        self.locations.lock().get(&digest).map(|&id| Blob { digest, shard: Some(id) })
    }

    fn cache_content(&self, digest: Digest, content: &[u8]) {
        if content.len() <= MAX_CACHED_CONTENT_BYTES {
            self.contents.lock().put(digest, Bytes::copy_from_slice(content));
        }
    }

    fn cache_location(&self, blob: Blob) {
        if let Some(shard_id) = blob.shard {
            self.locations.lock().put(blob.digest, shard_id);
        }
    }
}
