//! The user's side of the cluster.

use std::{
    collections::HashMap,
    num::NonZeroUsize,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::{join_all, select_ok};
use lru::LruCache;
use parking_lot::Mutex;
use tercet::{ByteStream, Bytes, Node, NodeId, Remote, ReplicaSet, Uri};
use tokio::io::AsyncReadExt;

use crate::{
    Blob, BuildError, Digest, Job, JobId, JobResult, Result,
    error::retry_operation,
    member::{abandon_if_suspect, get_member, wait_for_member},
    placement::{Key, PlacementIndex, maintain_index},
    scheduler::{Execution, SchedulerRef},
    shard::{ShardRef, open_blob},
};

/// Limits the queueing and all attempts of a job. Failed nodes are noticed without it.
const EXECUTION_TIMEOUT: Duration = Duration::from_hours(24);
const MAX_CACHED_LOCATIONS: NonZeroUsize = NonZeroUsize::new(1 << 20).unwrap();
const MAX_CACHED_CONTENTS: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
const MAX_CACHED_CONTENT_BYTES: usize = 4096;
/// Uploads avoid a shard for this long after it has failed to write to its disk.
const DISK_FAILURE_PERIOD: Duration = Duration::from_secs(30);

/// Stores blobs and records, and runs jobs.
///
/// A blob goes to the healthy shard that its digest selects, so the calls of a search do not grow with the cluster.
pub struct Client {
    shards: ReplicaSet<ShardRef>,
    schedulers: ReplicaSet<SchedulerRef>,
    index: Arc<Mutex<PlacementIndex>>,
    disk_failures: Mutex<HashMap<NodeId, Instant>>,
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
        let (index, disk_failures) = (Arc::default(), Mutex::default());
        tokio::spawn(maintain_index(Arc::downgrade(&index), shards.clone()));
        Self { shards, schedulers, index, disk_failures, locations: locations.into(), contents: contents.into() }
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
        blobs.extend(self.search_shards(expected_digests.iter().map(|(&id, digests)| (id, &digests[..])), true).await);

        let other_digests = Vec::from_iter(digests.iter().copied().filter(|digest| !blobs.contains_key(digest)));
        let groups = self.index.lock().group_blobs(&self.shards.list_ids(), &other_digests);
        blobs.extend(self.search_shards(groups.iter().map(|(&id, digests)| (id, &digests[..])), false).await);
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
        let mut blobs = self.find_blobs(digests).await;
        let other_digests = Vec::from_iter(digests.iter().copied().filter(|digest| !blobs.contains_key(digest)));
        if !other_digests.is_empty() {
            // The index lacks what another client has stored while a home shard was down.
            let searches = self.shards.list_ids().into_iter().map(|id| (id, &other_digests[..]));
            blobs.extend(self.search_shards(searches, false).await);
        }
        match Vec::from_iter(digests.iter().copied().filter(|digest| !blobs.contains_key(digest))) {
            missing if missing.is_empty() => Ok(digests.iter().map(|digest| blobs[digest]).collect()),
            missing => Err(BuildError::Missing(missing)),
        }
    }

    /// Stores `data`, which must match `digest`. A stream allows only one attempt.
    pub async fn upload_stream(&self, digest: Digest, data: ByteStream) -> Result<Blob> {
        let has_failed =
            |id| self.disk_failures.lock().get(&id).is_some_and(|time| time.elapsed() < DISK_FAILURE_PERIOD);
        let mut shard = self.shards.choose_by_key(&digest.hash).await?;
        if has_failed(shard.id) {
            // The second choice is made while the first counts as load, so it is another shard.
            shard = self.shards.choose_by_load().await?;
        }
        match abandon_if_suspect(&shard.reference, shard.reference.put(digest, data)).await {
            Err(BuildError::Io(cause)) => {
                self.disk_failures.lock().insert(shard.id, Instant::now());
                Err(BuildError::Unavailable(format!("shard {} cannot store {digest}: {cause}", shard.id)))
            }
            result => result.inspect(|&blob| self.cache_location(blob)),
        }
    }

    /// Stores `content`, which must match `digest`.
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

    /// Returns the record of `key`. It fails at once while the key's home shard is not healthy.
    pub async fn read_record(&self, key: Digest) -> Result<Option<Bytes>> {
        let read_from = async |id| {
            let shard = get_member(&self.shards, id)?;
            abandon_if_suspect(&shard, shard.get_record(key)).await
        };
        let home_id = self.find_record_home(key)?;
        if let record @ Some(_) = read_from(home_id).await? {
            return Ok(record);
        }
        let other_ids = self.index.lock().list_candidates(&self.shards.list_ids(), Key::Record(key));
        let reads = other_ids.into_iter().filter(|&id| id != home_id).map(&read_from);
        Ok(join_all(reads).await.into_iter().find_map(|record| record.ok()?))
    }

    /// Replaces the record of `key`. It fails at once while the key's home shard is not healthy.
    pub async fn write_record(&self, key: Digest, record: Bytes) -> Result<()> {
        let shard = get_member(&self.shards, self.find_record_home(key)?)?;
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

    async fn search_shards<'a>(
        &self,
        searches: impl Iterator<Item = (NodeId, &'a [Digest])>,
        is_expected: bool,
    ) -> impl Iterator<Item = (Digest, Blob)> {
        let blobs = join_all(searches.map(|(id, digests)| self.search_shard(id, digests, is_expected))).await;
        blobs.into_iter().flatten().inspect(|&blob| self.cache_location(blob)).map(|blob| (blob.digest, blob))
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

    fn find_record_home(&self, key: Digest) -> Result<NodeId> {
        let home_id = Key::Record(key).find_home(&self.shards.list_ids());
        home_id.ok_or_else(|| BuildError::Unavailable("the cluster has no shard".into()))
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
