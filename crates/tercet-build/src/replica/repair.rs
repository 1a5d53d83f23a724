//! Copies a shard's files to other shards: one after a write, and all that lack a copy in a repair.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use tercet::NodeId;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
};

use super::{BlobCopy, Replica};
use crate::{
    BuildError, CONCURRENT_TRANSFERS, Digest, Key, Record, RecordCopy, Result,
    error::{is_unsupported, retry_operation},
    placement::{COPY_COUNT, rank_shards},
    shard::ShardRef,
    shard_map::{MapVersion, ShardMap},
};

/// The number of files for which a repair asks the candidates at once.
const BATCH_SIZE: usize = 10_000;
/// After a repair that has left a single copy, the next starts this much later, plus [`IDLE_FACTOR`] times its duration.
const MIN_RESCAN_DELAY: Duration = Duration::from_secs(1);
const MIN_FAILURE_DELAY: Duration = Duration::from_millis(100);
const IDLE_FACTOR: u32 = 4;
/// With this many in [`RepairQueue::substituted_hashes`], the next repair scans all files.
const MAX_SUBSTITUTED_HASHES: usize = 1 << 20;

/// The repairs that shards wait for. One scan of the directory serves all that are queued.
#[derive(Default)]
pub struct RepairQueue {
    requests: Mutex<Vec<Request>>,
    new_request: Notify,
    /// Whether a write has left a single copy since the latest scan of all files began.
    has_single_copy: AtomicBool,
    /// The files of this shard whose other copy can be on any shard, as when the candidates have refused it.
    substituted_hashes: Mutex<HashSet<[u8; 32]>>,
}

struct Request {
    version: MapVersion,
    /// A shard that can have lost files since the latest repair.
    shard_id: Option<NodeId>,
    /// Receives whether the repair has succeeded.
    sender: oneshot::Sender<Result<(), String>>,
}

impl RepairQueue {
    pub fn schedule_scan(&self) {
        self.has_single_copy.store(true, Relaxed);
    }
}

impl Replica {
    /// See [`Shard::repair`](crate::shard::Shard::repair).
    pub async fn repair_files(&self, version: MapVersion, shard_id: Option<NodeId>) -> Result<bool> {
        self.check_map(version)?;
        let (had_all_copies, damage_count) = (self.has_all_copies(), self.store.count_damage());
        let wait_for_repair = async {
            // Until the connection to its new process works, its copies would go to the third candidate.
            if let Some(id) = shard_id.filter(|&id| id != self.own_id()) {
                _ = retry_operation(|| {
                    self.shards.call_shard(id, |shard| shard.check_map(self.shards.map().version(), None))
                })
                .await;
            }
            let (sender, receiver) = oneshot::channel();
            self.repairs.requests.lock().push(Request { version, shard_id, sender });
            self.repairs.new_request.notify_one();
            receiver.await
        };
        let mut is_draining = self.is_draining.subscribe();
        let result = tokio::select! {
            result = wait_for_repair => result.unwrap_or_else(|_| Err("it was interrupted".into())),
            _ = is_draining.wait_for(|&is_draining| is_draining) => Err("the shard is stopping".into()),
        };
        self.check_map(version)?;
        result.map_err(|cause| BuildError::Unavailable(format!("the repair has failed: {cause}")))?;
        Ok(had_all_copies && self.store.count_damage() == damage_count)
    }

    /// See [`Shard::mark_substitute`](crate::shard::Shard::mark_substitute).
    pub fn mark_substitute(&self, version: MapVersion, digest: Digest) -> Result<()> {
        let mut hashes = self.repairs.substituted_hashes.lock();
        if hashes.len() < MAX_SUBSTITUTED_HASHES {
            hashes.insert(digest.hash);
        }
        self.check_map(version).map(drop)
    }

    pub(super) async fn serve_repairs(&self) -> Infallible {
        let (mut scanned_state, mut rescan_time) = (None, Instant::now());
        loop {
            _ = timeout(MIN_RESCAN_DELAY, self.repairs.new_request.notified()).await;
            let mut requests = std::mem::take(&mut *self.repairs.requests.lock());
            let (map, start) = (self.shards.map(), Instant::now());
            requests.retain(|request| request.version == map.version() && !request.sender.is_closed());
            // A scan passes over a damaged file, so it is outdated once that has been replaced.
            let state = Some((map.version(), self.store.count_damage(), self.store.has_damaged_file()));
            let is_rescan_due = start >= rescan_time && self.repairs.has_single_copy.swap(false, Relaxed);
            let is_complete_scan = is_rescan_due || !requests.is_empty() && scanned_state != state;
            let shard_ids = HashSet::<_>::from_iter(requests.iter().filter_map(|request| request.shard_id));
            let mut result = Ok(());
            if is_complete_scan || !shard_ids.is_empty() {
                let (hashes, scanned_map) = (std::mem::take(&mut *self.repairs.substituted_hashes.lock()), map.clone());
                let is_selected = move |digest: Digest| {
                    is_complete_scan
                        || hashes.len() >= MAX_SUBSTITUTED_HASHES
                        || hashes.contains(&digest.hash)
                        || scanned_map.list_candidates(digest).iter().any(|id| shard_ids.contains(id))
                };
                scanned_state = None;
                result = tokio::select! {
                    result = self.scan_files(map.clone(), is_selected) => result.map_err(|error| error.to_string()),
                    _ = self.shards.wait_for_map(|new_map| new_map.version() != map.version()) => continue,
                };
                rescan_time = Instant::now() + MIN_RESCAN_DELAY + IDLE_FACTOR * start.elapsed();
                scanned_state = state.filter(|_| result.is_ok());
            }
            if let Err(error) = &result {
                tracing::debug!(error, "a repair has failed");
                self.repairs.schedule_scan();
                sleep(MIN_FAILURE_DELAY + start.elapsed()).await;
            }
            requests.into_iter().for_each(|request| _ = request.sender.send(result.clone()));
        }
    }

    /// Replicates each file whose digest satisfies `is_selected`. A failure does not stop the others.
    async fn scan_files(
        &self,
        map: Arc<ShardMap>,
        is_selected: impl Fn(Digest) -> bool + Send + 'static,
    ) -> Result<()> {
        if map.active_ids() == [self.own_id()] && map.count_required_copies() < COPY_COUNT {
            return Ok(());
        }
        let (keys, mut result) = (self.store.list_files(is_selected).await?, Ok(()));
        for keys in keys.chunks(BATCH_SIZE) {
            let copies = self.find_copies(&map, keys).await;
            let repair_file = |key| {
                let (map, copies) = (&map, &copies);
                async move {
                    match key {
                        Key::Blob(digest) => match self.replicate_blob(map, digest, copies).await {
                            // The shard with the other copy repairs a corrupt or deleted one.
                            Err(BuildError::Missing(_)) => Ok(()),
                            result => result.map(|()| _ = self.state.lock().unconfirmed_digests.remove(&digest)),
                        },
                        Key::Record(key) => self.repair_record(map, key).await,
                    }
                }
            };
            let mut results = stream::iter(keys.to_vec()).map(repair_file).buffer_unordered(CONCURRENT_TRANSFERS);
            while let Some(file_result) = results.next().await {
                result = result.and(file_result);
            }
        }
        result
    }

    /// Returns which other candidates have the blobs among `keys`.
    async fn find_copies(&self, map: &ShardMap, keys: &[Key]) -> HashSet<(NodeId, Digest)> {
        let mut requests = HashMap::<_, Vec<_>>::new();
        for key in keys {
            let Key::Blob(digest) = *key else { continue };
            for id in map.list_candidates(digest).into_iter().filter(|&id| id != self.own_id()) {
                requests.entry(id).or_default().push(digest);
            }
        }
        let ask_shard = |(id, digests): (NodeId, Vec<Digest>)| async move {
            let copies = self.shards.call_shard(id, |shard| shard.look_up_blobs(map.version(), digests.clone())).await;
            let copies = digests.into_iter().zip(copies.unwrap_or_default());
            copies.filter(|(_, copy)| !matches!(copy, BlobCopy::Absent(_))).map(move |(digest, _)| (id, digest))
        };
        join_all(requests.into_iter().map(ask_shard)).await.into_iter().flatten().collect()
    }

    /// Copies the blob `digest` to as many shards as it needs besides those in `copies`.
    pub(super) async fn replicate_blob(
        &self,
        map: &ShardMap,
        digest: Digest,
        copies: &HashSet<(NodeId, Digest)>,
    ) -> Result<()> {
        let mut placement = Placement::new(map, digest);
        let has_copy = |id| id == self.own_id() || copies.contains(&(id, digest));
        let (holder_ids, other_ids): (Vec<_>, Vec<_>) = placement.candidate_ids.iter().partition(|&&id| has_copy(id));
        holder_ids.into_iter().for_each(|id| placement.record_result(id, Ok(())));
        let mut other_ids = &other_ids[..];
        while let count @ 1.. = placement.count_missing_copies().min(other_ids.len()) {
            let (ids, remaining_ids) = other_ids.split_at(count);
            for (&id, result) in ids.iter().zip(join_all(ids.iter().map(|&id| self.send_blob(map, id, digest))).await) {
                match result {
                    Err(error @ BuildError::Missing(_)) => return Err(error),
                    result => placement.record_result(id, result),
                }
            }
            other_ids = remaining_ids;
        }
        self.complete_placement(map, digest, placement, |id| self.send_blob(map, id, digest)).await
    }

    async fn send_blob(&self, map: &ShardMap, id: NodeId, digest: Digest) -> Result<()> {
        let send_content = |shard: ShardRef| async move {
            // An error of this disk is no refusal by the other.
            let data = self.store.open_unverified_blob(digest).await.map_err(BuildError::into_remote)?;
            Ok::<_, BuildError>(shard.put_copy(map.version(), digest, data).await?)
        };
        let result = self.shards.call_shard(id, send_content).await;
        if let Err(BuildError::InvalidArgument(_) | BuildError::Unavailable(_)) = result
            && self.shards.connect_shard(id).await.is_ok()
            && let Err(error @ BuildError::Missing(_)) = self.store.read_blob(digest, 0).await
        {
            return Err(error);
        }
        result
    }

    /// Sends `record` to every candidate. Unless `is_repair`, it also replaces copies that have no version.
    pub(super) async fn replicate_record(
        &self,
        map: &ShardMap,
        key: Digest,
        record: &Record,
        is_repair: bool,
    ) -> Result<()> {
        let mut placement = Placement::new(map, key);
        let send_record = |id| async move {
            if id == self.own_id() {
                return Ok(());
            }
            self.shards
                .call_shard(id, |shard| shard.write_record_copy(map.version(), key, record.clone(), is_repair))
                .await
        };
        let ids = placement.candidate_ids.clone();
        for (&id, result) in ids.iter().zip(join_all(ids.iter().copied().map(send_record)).await) {
            placement.record_result(id, result);
        }
        self.complete_placement(map, key, placement, send_record).await
    }

    /// Replicates this shard's record of `key`. If its copy can be out of date, lookups are made to ask this shard.
    pub(super) async fn repair_record(&self, map: &ShardMap, key: Digest) -> Result<()> {
        let record_version = match self.store.read_record(key).await.map_err(BuildError::into_remote)? {
            RecordCopy::Absent => return Ok(()),
            RecordCopy::Intact(record) => return self.replicate_record(map, key, &record, true).await,
            RecordCopy::Restored(record) => record.version,
            RecordCopy::Damaged => u64::MAX,
        };
        let mut placement = Placement::new(map, key);
        for id in placement.candidate_ids.clone() {
            let result = match id == self.own_id() {
                true => Ok(()),
                false => {
                    self.shards.call_shard(id, |shard| shard.mark_record(map.version(), key, record_version)).await
                }
            };
            placement.record_result(id, result);
        }
        placement.check_candidates()
    }

    /// Lets other shards take the place of candidates whose disks have refused `digest`.
    async fn complete_placement<F: Future<Output = Result<()>>>(
        &self,
        map: &ShardMap,
        digest: Digest,
        mut placement: Placement,
        send_copy: impl Fn(NodeId) -> F,
    ) -> Result<()> {
        placement.check_candidates()?;
        if placement.count_missing_copies() > 0 {
            let candidate_count = placement.candidate_ids.len();
            let is_holder =
                map.active_ids().contains(&self.own_id()) && !placement.candidate_ids.contains(&self.own_id());
            placement.holder_ids.extend(is_holder.then(|| self.own_id()));
            let mut ids =
                rank_shards(&digest.hash, map.active_ids()).skip(candidate_count).filter(|&id| id != self.own_id());
            while placement.count_missing_copies() > 0
                && let Some(id) = ids.next()
            {
                placement.record_result(id, send_copy(id).await);
            }
            // Whichever of them loses its copy, another must send it again.
            for &id in &placement.holder_ids {
                self.report_substitute(map, id, digest).await?;
            }
        }
        if placement.count_missing_copies() > 0 {
            self.repairs.schedule_scan();
        }
        match placement.error {
            Some(error) if placement.holder_ids.len() < placement.required_count => Err(error),
            _ => Ok(()),
        }
    }

    async fn report_substitute(&self, map: &ShardMap, id: NodeId, digest: Digest) -> Result<()> {
        if id == self.own_id() {
            return self.mark_substitute(map.version(), digest);
        }
        let mark_substitute = |shard: ShardRef| async move {
            match shard.mark_substitute(map.version(), digest).await {
                // A shard of release 0.4.0 scans all its files after its upgrade.
                Err(error) if is_unsupported(&error) => Ok(Ok(())),
                result => result,
            }
        };
        self.shards.call_shard(id, mark_substitute).await
    }
}

/// The results of sending one file to other shards.
struct Placement {
    candidate_ids: Vec<NodeId>,
    required_count: usize,
    holder_ids: Vec<NodeId>,
    /// The number of candidates that have a copy, or have marked the key as incomplete.
    informed_count: usize,
    /// The latest error. A refusal by a disk does not replace another error, which can end sooner.
    error: Option<BuildError>,
}

impl Placement {
    fn new(map: &ShardMap, digest: Digest) -> Self {
        let (candidate_ids, required_count) = (map.list_candidates(digest), map.count_required_copies());
        Self { candidate_ids, required_count, holder_ids: Vec::new(), informed_count: 0, error: None }
    }

    fn record_result(&mut self, id: NodeId, result: Result<()>) {
        let is_informed = matches!(result, Ok(()) | Err(BuildError::Io(_))) && self.candidate_ids.contains(&id);
        self.informed_count += usize::from(is_informed);
        match result {
            Ok(()) => self.holder_ids.push(id),
            Err(BuildError::Io(_)) if self.error.is_some() => {}
            Err(error) => self.error = Some(error),
        }
    }

    fn count_missing_copies(&self) -> usize {
        COPY_COUNT.min(self.candidate_ids.len()).saturating_sub(self.holder_ids.len())
    }

    /// Fails unless every quorum of a lookup includes a candidate that knows of the file.
    fn check_candidates(&mut self) -> Result<()> {
        match self.informed_count >= self.required_count {
            true => Ok(()),
            false => Err(self
                .error
                .take()
                .unwrap_or_else(|| BuildError::Unavailable("the map has too few active shards".into()))),
        }
    }
}
