//! The user's side of the cluster.

mod jobs;
pub(crate) mod records;
mod search;

use std::{collections::HashSet, io, num::NonZeroUsize, path::PathBuf, sync::Arc};

use futures_util::{TryFutureExt, stream};
use lru::LruCache;
use parking_lot::Mutex;
use tercet::{ByteStream, Bytes, Node, NodeId, ReplicaSet, Uri};
use tokio::{io::AsyncReadExt, sync::watch};

use crate::{
    Blob, BuildError, Digest, Result, ShardMap, ShardSet,
    error::{Backoff, retry_operation},
    member::{abandon_if_suspect, get_member},
    placement::MemberChooser,
    scheduler::SchedulerRef,
    shard::{ShardRef, allow_verification, attach_map_number, open_blob},
    shard_list::watch_shard_list,
    uri_files::watch_members,
};

const MAX_CACHED_LOCATIONS: NonZeroUsize = NonZeroUsize::new(1 << 20).unwrap();
const MAX_CACHED_VERSIONS: NonZeroUsize = NonZeroUsize::new(1 << 18).unwrap();
const MAX_CACHED_CONTENTS: NonZeroUsize = NonZeroUsize::new(1 << 14).unwrap();
const MAX_CACHED_CONTENT_BYTES: usize = 4096;

/// Stores blobs and records, and runs jobs.
///
/// It reports a blob as missing only if the shards that answer would have a confirmed one. While too few answer, it
/// waits, and then fails.
pub struct Client {
    shards: ShardSet,
    schedulers: MemberChooser<SchedulerRef>,
    /// The shard on which each blob was last seen.
    locations: Mutex<LruCache<Digest, NodeId>>,
    /// The highest version that was seen of each record. A lower one shows that shards were rolled back or removed.
    record_versions: Mutex<LruCache<Digest, u64>>,
    /// Small blobs that were recently uploaded or downloaded.
    contents: Mutex<LruCache<Digest, Bytes>>,
}

impl Client {
    /// Connects to the cluster that has any of the shards of `shard_uris`, and adds the others to it.
    pub async fn connect(node: &Node, shard_uris: &[Uri], scheduler_uris: &[Uri]) -> Result<Self> {
        if shard_uris.is_empty() || scheduler_uris.is_empty() {
            return Err(BuildError::InvalidArgument("shard_uris or scheduler_uris is empty".into()));
        }
        let schedulers = ReplicaSet::new(node, scheduler_uris.to_vec());
        Ok(Self::from_members(ShardSet::connect(node, watch::channel(shard_uris.to_vec()).1).await, schedulers))
    }

    /// Like [`Self::connect`], for the URI files or directories in these paths, which are read again every second.
    pub async fn watch_lists(
        node: &Node,
        shard_paths: Vec<PathBuf>,
        scheduler_paths: Vec<PathBuf>,
    ) -> anyhow::Result<Self> {
        let (shard_list, schedulers) = (watch_shard_list(shard_paths).await?, watch_members(node, scheduler_paths)?);
        Ok(Self::from_members(ShardSet::connect(node, shard_list).await, schedulers))
    }

    /// Creates a client of these shards and schedulers.
    pub fn from_members(shards: ShardSet, schedulers: ReplicaSet<SchedulerRef>) -> Self {
        Self {
            shards,
            schedulers: MemberChooser::new(schedulers),
            locations: LruCache::sparse(MAX_CACHED_LOCATIONS).into(),
            record_versions: LruCache::sparse(MAX_CACHED_VERSIONS).into(),
            contents: LruCache::sparse(MAX_CACHED_CONTENTS).into(),
        }
    }

    /// Returns the latest shard map that this client has seen.
    pub fn shard_map(&self) -> Arc<ShardMap> {
        self.shards.map()
    }

    /// Returns the last known location of each of `digests`, or [`BuildError::Missing`].
    pub async fn locate_blobs(&self, digests: &[Digest]) -> Result<Vec<Blob>> {
        let is_reachable = |blob: &Blob| blob.shard.is_none_or(|id| get_member(self.shards.members(), id).is_ok());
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
        self.put_blob(self.try_destinations(digest, check_shard).await?, digest, data).await
    }

    /// Stores `content`, which must match `digest`.
    pub async fn upload_bytes(&self, digest: Digest, content: Bytes) -> Result<Blob> {
        let put_content = |shard| self.put_blob(shard, digest, content.clone().into());
        let blob = self.try_destinations(digest, put_content).await?;
        self.cache_content(digest, &content);
        Ok(blob)
    }

    /// Returns the content of the blob `digest`, from `offset` on. It is verified if `offset` is 0.
    pub async fn download_stream(&self, digest: Digest, offset: u64) -> Result<ByteStream> {
        let data = self.read_blob(digest, |blob| self.open_blob(blob, offset)).await?;
        Ok(if offset == 0 { digest.verify_stream(data) } else { data })
    }

    /// Like [`Self::download_stream`] from offset 0, but continues with any copy after a shard has restarted or failed.
    pub async fn download_resumable_stream(self: Arc<Self>, digest: Digest) -> Result<ByteStream> {
        let data = self.read_blob(digest, |blob| self.open_blob(blob, 0)).await?;
        let chunks = stream::try_unfold((self, data, 0), move |(client, mut data, offset)| async move {
            let mut backoff = Backoff::default();
            loop {
                let error = match data.chunk().await {
                    Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => error,
                    chunk => {
                        let end = |chunk: &Bytes| offset + chunk.len() as u64;
                        return io::Result::Ok(chunk?.map(|chunk| (chunk.clone(), (client, data, end(&chunk)))));
                    }
                };
                let reopen_blob = async {
                    backoff.wait_after(error.into()).await?;
                    client.read_blob(digest, |blob| client.open_blob(blob, offset)).await
                };
                data = reopen_blob.await.map_err(|error| io::Error::new(io::ErrorKind::ConnectionAborted, error))?;
            }
        });
        Ok(digest.verify_stream(ByteStream::from_stream(chunks)))
    }

    /// Returns the verified content of the blob `digest`.
    pub async fn download_bytes(&self, digest: Digest) -> Result<Bytes> {
        let read_content = |blob| async move {
            let mut content = Vec::new();
            digest.verify_stream(self.open_blob(blob, 0).await?).read_to_end(&mut content).await?;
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

    /// The caller must verify the content if `offset` is 0.
    async fn open_blob(&self, Blob { digest, shard }: Blob, offset: u64) -> Result<ByteStream> {
        let Some(shard_id) = shard else { return Ok(Bytes::new().into()) };
        open_blob(&get_member(self.shards.members(), shard_id)?, digest, offset).await
    }

    async fn put_blob(&self, (id, shard): (NodeId, ShardRef), digest: Digest, data: ByteStream) -> Result<Blob> {
        let shard = attach_map_number(&allow_verification(&shard, digest), self.shards.map().version().number);
        let result = abandon_if_suspect(&shard, shard.put(digest, data)).await;
        self.record_disk_failure(id, result).map(|blob| self.cache_location(blob))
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
                match self.shards.check_destination(id, &shard).and_then(|()| write((id, shard.clone()))).await {
                    Err(BuildError::Io(_)) if refusing_ids.lock().insert(id) => {}
                    result => return result,
                }
            }
        };
        retry_operation(try_shards).await
    }

    /// Returns `result`. If it is a failure of the disk of the shard `id`, later uploads avoid that shard.
    fn record_disk_failure<T>(&self, id: NodeId, result: Result<T>) -> Result<T> {
        if let Err(BuildError::Io(_)) = result {
            self.shards.chooser.record_failure(id);
        }
        result
    }

    fn find_cached_blob(&self, digest: Digest) -> Option<Blob> {
        if digest.size == 0 && digest == Digest::hash_bytes(digest.function, &[]) {
            return Some(Blob { digest, shard: None });
        }
        Some(Blob { digest, shard: Some(*self.locations.lock().get(&digest)?) })
    }

    fn cache_content(&self, digest: Digest, content: &[u8]) {
        if content.len() <= MAX_CACHED_CONTENT_BYTES {
            self.contents.lock().put(digest, Bytes::copy_from_slice(content));
        }
    }

    fn cache_location(&self, blob: Blob) -> Blob {
        if let Some(shard_id) = blob.shard {
            self.locations.lock().put(blob.digest, shard_id);
        }
        blob
    }
}
