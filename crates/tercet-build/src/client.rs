//! The user's side of the cluster.

mod inventories;
mod jobs;
pub(crate) mod records;

use std::{
    collections::{HashMap, HashSet},
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use lru::LruCache;
use parking_lot::Mutex;
use tercet::{ByteStream, Bytes, Node, NodeId, ReplicaSet, Uri};
use tokio::io::AsyncReadExt;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::inventories::Inventories;
use crate::{
    Blob, BuildError, Digest, Key, Result,
    error::{Backoff, retry_operation},
    member::{abandon_if_suspect, get_member, wait_for_member},
    placement::{MemberChooser, SHARD_JOIN_DELAY},
    scheduler::SchedulerRef,
    shard::{ShardRef, open_blob},
    uri_files::{watch_list, watch_members},
};

const MAX_CACHED_LOCATIONS: NonZeroUsize = NonZeroUsize::new(1 << 20).unwrap();
const MAX_CACHED_VERSIONS: NonZeroUsize = NonZeroUsize::new(1 << 18).unwrap();
const MAX_CACHED_CONTENTS: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
const MAX_CACHED_CONTENT_BYTES: usize = 4096;
/// Keeps a call of `find` far below `max_message_bytes`.
const MAX_DIGESTS_PER_CALL: usize = 10_000;

/// Stores blobs and records, and runs jobs.
///
/// It reports a blob as missing only after every shard that can hold it has said so. While one of those is down, it
/// waits, and then fails.
///
/// Drop it before its node shuts down, because it keeps a call in progress at each shard.
pub struct Client {
    shards: MemberChooser<ShardRef>,
    inventories: Arc<Inventories>,
    /// Ends the subscriptions of `inventories`.
    #[cfg_attr(not(feature = "gateway"), expect(dead_code, reason = "it acts when it is dropped"))]
    subscription_guard: DropGuard,
    schedulers: MemberChooser<SchedulerRef>,
    /// The shards that stayed down for all attempts of a call.
    unreachable_shard_ids: Mutex<HashSet<NodeId>>,
    /// The shard on which each blob was last seen.
    locations: Mutex<LruCache<Digest, NodeId>>,
    /// The highest version that was seen of each record. A lower one shows that shards were rolled back or removed.
    record_versions: Mutex<LruCache<Digest, u64>>,
    /// Small blobs that were recently uploaded or downloaded.
    contents: Mutex<LruCache<Digest, Bytes>>,
}

/// The answers that one search has had in all its attempts, so that shards which restart in turn do not fail it.
#[derive(Default)]
struct Search {
    blobs: HashMap<Digest, Blob>,
    /// Each shard that has answered for a digest.
    answers: HashSet<(NodeId, Digest)>,
}

impl Client {
    /// Connects to a cluster. It waits for each shard's first connection attempt, so that its blobs are found.
    ///
    /// Writes wait until 4 s later, since other clients may have yet to list one of the shards.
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

    /// Like [`Self::connect`], for the URI files or directories in these paths, which are read again every second.
    pub async fn watch_lists(
        node: &Node,
        shard_paths: Vec<PathBuf>,
        scheduler_paths: Vec<PathBuf>,
    ) -> anyhow::Result<Self> {
        let (shards, list_lease) = watch_list(node, shard_paths)?;
        let mut client = Self::from_members(shards, watch_members(node, scheduler_paths)?).await;
        client.shards.list_lease = Some(list_lease);
        Ok(client)
    }

    /// Like [`Self::connect`], for a cluster whose members can change.
    pub async fn from_members(shards: ReplicaSet<ShardRef>, schedulers: ReplicaSet<SchedulerRef>) -> Self {
        join_all(shards.list_ids().into_iter().map(|id| wait_for_member(&shards, id))).await;
        let (locations, contents) = (LruCache::sparse(MAX_CACHED_LOCATIONS), LruCache::sparse(MAX_CACHED_CONTENTS));
        let stop_token = CancellationToken::new();
        Self {
            inventories: Inventories::start(shards.clone(), stop_token.clone()),
            subscription_guard: stop_token.drop_guard(),
            shards: MemberChooser::new(shards, SHARD_JOIN_DELAY),
            schedulers: MemberChooser::new(schedulers, Duration::ZERO),
            unreachable_shard_ids: Mutex::default(),
            locations: locations.into(),
            record_versions: LruCache::sparse(MAX_CACHED_VERSIONS).into(),
            contents: contents.into(),
        }
    }

    /// Returns a guard that ends this client's calls at the shards when it is dropped. Each later search asks every shard.
    #[cfg(feature = "gateway")]
    pub(crate) fn create_subscription_guard(&self) -> DropGuard {
        self.subscription_guard.token().clone().drop_guard()
    }

    /// Asks the shards for `digests`, and returns the blobs that exist.
    pub async fn find_blobs(&self, digests: &[Digest]) -> Result<HashMap<Digest, Blob>> {
        let (mut search, mut backoff) = (Search::default(), Backoff::default());
        while let Err(error) = self.search_cluster(digests, &mut search).await {
            backoff.wait_after(error).await.inspect_err(|_| {
                // A shard that has not joined by now is no part of the cluster.
                self.locations.lock().retain(|_, id| self.shards.members.get_handle(*id).is_some())
            })?;
        }
        Ok(search.blobs)
    }

    /// Returns the last known location of each of `digests`, or [`BuildError::Missing`].
    pub async fn locate_blobs(&self, digests: &[Digest]) -> Result<Vec<Blob>> {
        let is_reachable = |blob: &Blob| blob.shard.is_none_or(|id| get_member(&self.shards.members, id).is_ok());
        match digests.iter().map(|&digest| self.find_cached_blob(digest).filter(is_reachable)).collect() {
            Some(blobs) => Ok(blobs),
            None => self.confirm_blobs(digests).await,
        }
    }

    /// Returns the current location of each of `digests`, or [`BuildError::Missing`].
    pub async fn confirm_blobs(&self, digests: &[Digest]) -> Result<Vec<Blob>> {
        let blobs = self.find_blobs(digests).await?;
        match Vec::from_iter(digests.iter().copied().filter(|digest| !blobs.contains_key(digest))) {
            missing if missing.is_empty() => Ok(digests.iter().map(|digest| blobs[digest]).collect()),
            missing => Err(BuildError::Missing(missing)),
        }
    }

    /// Stores `data`, which must match `digest`. A stream allows only one attempt, so its shard is checked first.
    pub async fn upload_stream(&self, digest: Digest, data: ByteStream) -> Result<Blob> {
        let check_shard = |(id, shard): (NodeId, ShardRef)| async move {
            self.record_disk_failure(id, abandon_if_suspect(&shard, shard.check_space(digest.size)).await)?;
            Ok((id, shard))
        };
        let blob = self.put_blob(self.try_destinations(digest, check_shard).await?, digest, data).await?;
        self.place_blob(blob).await
    }

    /// Stores `content`, which must match `digest`.
    pub async fn upload_bytes(&self, digest: Digest, content: Bytes) -> Result<Blob> {
        let put_content = |shard| self.put_blob(shard, digest, content.clone().into());
        let blob = self.place_blob(self.try_destinations(digest, put_content).await?).await?;
        self.cache_content(digest, &content);
        Ok(blob)
    }

    /// Returns the content of the blob `digest`, from `offset` on. It is verified if `offset` is 0.
    pub async fn download_stream(&self, digest: Digest, offset: u64) -> Result<ByteStream> {
        self.read_blob(digest, |blob| self.open_blob(blob, offset)).await
    }

    /// Returns the verified content of the blob `digest`.
    pub async fn download_bytes(&self, digest: Digest) -> Result<Bytes> {
        let read_content = |blob| async move {
            let mut content = Vec::new();
            self.open_blob(blob, 0).await?.read_to_end(&mut content).await?;
            self.cache_content(digest, &content);
            Ok(content.into())
        };
        self.read_blob(digest, read_content).await
    }

    /// Like [`Self::download_bytes`], but may answer from memory, without checking that a shard still has the blob.
    pub async fn read_cached_bytes(&self, digest: Digest) -> Result<Bytes> {
        if let Some(content) = self.contents.lock().get(&digest) {
            return Ok(content.clone());
        }
        self.download_bytes(digest).await
    }

    /// Adds those of `digests` that exist to `search`. It fails if a shard that can hold another has not answered.
    async fn search_cluster(&self, digests: &[Digest], search: &mut Search) -> Result<()> {
        let (shard_ids, mut expected_digests) = (self.shards.members.list_ids(), HashMap::<_, Vec<_>>::new());
        let mut expected_ids = HashMap::new();
        for digest in
            HashSet::<_>::from_iter(digests.iter().copied().filter(|digest| !search.blobs.contains_key(digest)))
        {
            match self
                .find_cached_blob(digest)
                .map_or_else(|| Key::Blob(digest).find_home(&shard_ids), |blob| blob.shard)
            {
                Some(shard_id) => {
                    expected_digests.entry(shard_id).or_default().push(digest);
                    expected_ids.insert(digest, shard_id);
                }
                None if shard_ids.is_empty() => return Err(BuildError::Unavailable("the cluster has no shard".into())),
                None => _ = search.blobs.insert(digest, Blob { digest, shard: None }),
            }
        }
        let mut failures = self.search_shards(expected_digests, search).await;
        expected_ids.retain(|digest, _| !search.blobs.contains_key(digest));
        if !expected_ids.is_empty() {
            self.shards.check_list()?;
            let mut other_digests = self.inventories.group_by_holder(&Vec::from_iter(expected_ids.keys().copied()));
            other_digests.iter_mut().for_each(|(id, digests)| digests.retain(|digest| expected_ids[digest] != *id));
            failures.extend(self.search_shards(other_digests, search).await);
        }
        // A shard's failure does not matter if others have all that it was asked for.
        failures.retain(|(digests, _)| digests.iter().any(|digest| !search.blobs.contains_key(digest)));
        failures.pop().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Adds each shard's answer for its digests to `search`, and returns the digests and error of each that fails.
    async fn search_shards(
        &self,
        requests: HashMap<NodeId, Vec<Digest>>,
        search: &mut Search,
    ) -> Vec<(Vec<Digest>, BuildError)> {
        let mut requests = Vec::from_iter(requests);
        for (id, digests) in &mut requests {
            digests.retain(|&digest| !search.answers.contains(&(*id, digest)));
        }
        let search_shard = async |index: usize| {
            let ((id, digests), mut found_digests) = (&requests[index], Vec::new());
            for digests in digests.chunks(MAX_DIGESTS_PER_CALL) {
                let shard = get_member(&self.shards.members, *id)?;
                found_digests.extend(abandon_if_suspect(&shard, shard.find(digests.to_vec())).await?);
            }
            Ok(found_digests)
        };
        let (results, mut failures) = (join_all((0..requests.len()).map(&search_shard)).await, Vec::new());
        for ((id, digests), result) in requests.into_iter().zip(results) {
            match result {
                Ok(found_digests) => {
                    search.answers.extend(digests.into_iter().map(|digest| (id, digest)));
                    for blob in found_digests.into_iter().map(|digest| Blob { digest, shard: Some(id) }) {
                        self.cache_location(blob);
                        search.blobs.insert(blob.digest, blob);
                    }
                }
                Err(error) => failures.push((digests, error)),
            }
        }
        failures
    }

    /// Runs `read` on a location of the blob `digest`, and after each failure searches for the blob again.
    async fn read_blob<T, F: Future<Output = Result<T>>>(&self, digest: Digest, read: impl Fn(Blob) -> F) -> Result<T> {
        let (mut blob, mut backoff) = (self.locate_blobs(&[digest]).await?[0], Backoff::default());
        loop {
            let error = match read(blob).await {
                Ok(value) => return Ok(value),
                // Another shard can have an intact copy.
                Err(error @ (BuildError::Missing(_) | BuildError::Corrupt(_))) => {
                    BuildError::Unavailable(error.to_string())
                }
                Err(error) => error,
            };
            backoff.wait_after(error).await?;
            blob = self.confirm_blobs(&[digest]).await?[0];
        }
    }

    async fn open_blob(&self, Blob { digest, shard }: Blob, offset: u64) -> Result<ByteStream> {
        let Some(shard_id) = shard else { return Ok(Bytes::new().into()) };
        let data = open_blob(&get_member(&self.shards.members, shard_id)?, digest, offset).await?;
        Ok(if offset == 0 { digest.verify_stream(data) } else { data })
    }

    async fn put_blob(&self, (id, shard): (NodeId, ShardRef), digest: Digest, data: ByteStream) -> Result<Blob> {
        let result = abandon_if_suspect(&shard, shard.put(digest, data)).await;
        self.record_disk_failure(id, result)
    }

    /// Repeats `write` with the shard that should store `digest`. After a disk's first refusal, the next follows at once.
    async fn try_destinations<T, F: Future<Output = Result<T>>>(
        &self,
        digest: Digest,
        write: impl Fn((NodeId, ShardRef)) -> F,
    ) -> Result<T> {
        let refusing_ids = Mutex::new(HashSet::new());
        let try_shards = || async {
            loop {
                let (id, shard) = self.shards.choose_by_digest(digest, &refusing_ids.lock())?;
                match write((id, shard)).await {
                    Err(BuildError::Io(_)) if refusing_ids.lock().insert(id) => {}
                    result => return result,
                }
            }
        };
        retry_operation(try_shards).await
    }

    /// Returns a copy of `blob` on a shard that may confirm it. It is on another after a worker's fallback, or a join.
    async fn place_blob(&self, mut blob: Blob) -> Result<Blob> {
        if blob.shard.is_some_and(|id| !self.shards.can_confirm(id, blob.digest)) {
            let copy_blob =
                |shard| async move { self.put_blob(shard, blob.digest, self.open_blob(blob, 0).await?).await };
            // If it has been lost, it is still no missing input.
            let describe_error = |error| BuildError::Unavailable(format!("cannot copy {blob:?}: {error}"));
            blob = self.try_destinations(blob.digest, copy_blob).await.map_err(describe_error)?;
        }
        self.cache_location(blob);
        Ok(blob)
    }

    /// Returns `result`. If it is a failure of the disk of the shard `id`, later uploads avoid that shard.
    fn record_disk_failure<T>(&self, id: NodeId, result: Result<T>) -> Result<T> {
        if let Err(BuildError::Io(_)) = result {
            self.shards.record_failure(id);
        }
        result
    }

    fn find_cached_blob(&self, digest: Digest) -> Option<Blob> {
        if digest.size == 0 && digest == Digest::hash_bytes(digest.function, &[]) {
            return Some(Blob { digest, shard: None });
        }
        // A job's output can be on a shard that is about to join.
        let shard_id = self.locations.lock().get(&digest).copied().filter(|&id| !self.shards.has_left(id))?;
        Some(Blob { digest, shard: Some(shard_id) })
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
