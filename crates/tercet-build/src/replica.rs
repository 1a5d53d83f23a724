//! A shard as one of the replicas of each file: what its answers prove, and how it catches up.

mod membership;
mod repair;

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    io,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet::{Health, Node, NodeId};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::repair::RepairQueue;
use crate::{
    BuildError, Digest, Key, Record, RecordCopy, Result,
    error::retry_operation,
    placement::COPY_COUNT,
    shard_map::{Authority, MapRequirement, MapVersion, ShardMap},
    shard_set::{CONTACT_TIMEOUT, ShardSet},
    store::Store,
};

/// With more keys in [`State::incomplete_keys`], the shard's answers prove nothing until it restarts.
const MAX_INCOMPLETE_KEYS: usize = 1 << 20;
/// A write waits this long for the map of its caller, and for the other shards to have this shard's map.
const MAP_TIMEOUT: Duration = CONTACT_TIMEOUT.saturating_mul(3);
/// An acknowledgement waits this long for the map's file. Its caller then asks again.
const STORAGE_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(10);
/// The listings take at most 1% of the time, unless one exceeds [`MAX_LISTING_DURATION`], as during a pause.
const LISTING_IDLE_FACTOR: u32 = 100;
const MAX_LISTING_DURATION: Duration = Duration::from_secs(10);
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// What one shard has for a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlobCopy {
    /// A file.
    Present,
    /// A file whose second copy has yet to be stored. It counts as no answer.
    Unconfirmed,
    /// No file.
    Absent(Authority),
}

/// The settings of a shard's replication.
#[derive(Clone, Copy, Debug)]
pub struct ShardOptions {
    /// The time for which another shard must be down before its files get a new copy.
    pub repair_delay: Duration,
    /// Whether the directory certainly has each file that the shard has confirmed: its key is new, or it is handed over.
    pub has_all_copies: bool,
}

impl Default for ShardOptions {
    fn default() -> Self {
        Self { repair_delay: Duration::from_secs(30), has_all_copies: false }
    }
}

/// The replication state of one shard process.
pub(crate) struct Replica {
    node: Node,
    pub store: Store,
    pub shards: ShardSet,
    state: Mutex<State>,
    /// The version in the store's file.
    stored_version: watch::Sender<MapVersion>,
    /// Whether enough shards have had this process's map, so that no write has been confirmed with one that it lacks.
    has_current_map: watch::Sender<bool>,
    /// The latest version that enough shards have stored, so that no client with an earlier map can decide a lookup.
    fenced_version: watch::Sender<MapVersion>,
    repairs: RepairQueue,
    is_draining: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    /// [`Store::count_damage`] when the directory last had each file that this shard had confirmed.
    ///
    /// It is `None` before that is known, since any start can follow a restore.
    repaired_damage_count: Option<u64>,
    /// The map of the latest catch-up.
    caught_up_map: Option<Arc<ShardMap>>,
    /// The latest map for which this shard has started an epoch as the only one.
    single_copy_version: MapVersion,
    /// Why the latest fence has not passed yet.
    fence_failure: Option<String>,
    /// The keys of which this shard has refused a copy, or of which another has one that cannot be copied. Each value
    /// limits the authority of an answer.
    incomplete_keys: HashMap<Key, Authority>,
    unconfirmed_digests: HashSet<Digest>,
}

impl Replica {
    /// Loads the map of `store`, and starts the background tasks. They end when the guard is dropped.
    pub fn start(node: &Node, store: Store, options: ShardOptions) -> io::Result<(Arc<Self>, DropGuard)> {
        let map = membership::load_map(&store)?;
        let replica = Arc::new(Self {
            node: node.clone(),
            store,
            stored_version: watch::Sender::new(map.version()),
            shards: ShardSet::connect_on_demand(node, map),
            state: State { repaired_damage_count: options.has_all_copies.then_some(0), ..State::default() }.into(),
            has_current_map: watch::Sender::default(),
            fenced_version: watch::Sender::default(),
            repairs: RepairQueue::default(),
            is_draining: watch::Sender::default(),
        });
        let stop_token = CancellationToken::new();
        tokio::spawn(stop_token.clone().run_until_cancelled_owned(replica.clone().run_tasks(options.repair_delay)));
        Ok((replica, stop_token.drop_guard()))
    }

    async fn run_tasks(self: Arc<Self>, repair_delay: Duration) {
        loop {
            // A call in progress would delay the shutdown.
            tokio::select! {
                never = self.follow_map() => match never {},
                never = self.persist_map() => match never {},
                never = self.monitor_successor(repair_delay) => match never {},
                never = self.shards.close_idle_connections() => match never {},
                never = self.detect_deletions() => match never {},
                never = self.serve_repairs() => match never {},
                () = self.wait_for_drain_state(true) => {}
            }
            self.wait_for_drain_state(false).await;
        }
    }

    /// Lists the directory periodically, so that deleted files are repaired although no request asks for them.
    async fn detect_deletions(&self) -> Infallible {
        let mut duration = Duration::ZERO;
        loop {
            sleep(MIN_LISTING_INTERVAL.max(LISTING_IDLE_FACTOR * duration.min(MAX_LISTING_DURATION))).await;
            let start = Instant::now();
            _ = self.store.list_files(|_| false).await;
            duration = start.elapsed();
        }
    }

    /// Polls for the whole process, since each other shard can have a call that waits for the drain.
    async fn wait_for_drain_state(&self, is_draining: bool) {
        while (self.node.check_health() == Health::ShuttingDown) != is_draining {
            sleep(DRAIN_CHECK_INTERVAL).await;
        }
        self.is_draining.send_replace(is_draining);
    }

    /// Returns whether the directory certainly has each file that this shard has confirmed.
    pub fn has_all_copies(&self) -> bool {
        let repaired_count = self.state.lock().repaired_damage_count;
        repaired_count.is_some_and(|count| count == self.store.count_damage() || !self.store.has_damaged_file())
    }

    /// Returns this shard's map if it has `version`.
    pub fn check_map(&self, version: MapVersion) -> Result<Arc<ShardMap>> {
        let map = self.shards.map();
        match map.version() == version {
            true => Ok(map),
            false => Err(BuildError::StaleMap { expected: map.version().number, actual: version.number }),
        }
    }

    /// Returns this shard's map if it has `version` and meets `requirement`.
    pub async fn acknowledge_map(
        &self,
        version: MapVersion,
        requirement: Option<MapRequirement>,
    ) -> Result<Arc<ShardMap>> {
        let map = self.check_map(version)?;
        match requirement {
            Some(MapRequirement::Content(checksum)) if checksum != map.content_checksum() => {
                return Err(BuildError::StaleMap { expected: version.number, actual: version.number });
            }
            Some(MapRequirement::Stored) => {
                self.allow_single_copies();
                self.check_map(version)?;
                let mut stored_version = self.stored_version.subscribe();
                if timeout(STORAGE_TIMEOUT, stored_version.wait_for(|stored| *stored == version)).await.is_err() {
                    self.check_map(version)?;
                    return Err(BuildError::Io("its disk has not stored the shard map; free some space there".into()));
                }
            }
            Some(MapRequirement::Writable) => self.store.check_disk_state()?,
            _ => {}
        }
        self.check_map(version)
    }

    /// Merges `other_map` into this shard's map, and returns the result.
    pub fn merge_map(&self, other_map: &ShardMap) -> ShardMap {
        // A provisional map is one client's own.
        if other_map.version().number > 0 {
            self.shards.update_map(|map| map.merge_changes(other_map));
        }
        ShardMap::clone(&self.shards.map())
    }

    pub async fn look_up_blobs(&self, version: MapVersion, digests: Vec<Digest>) -> Result<Vec<BlobCopy>> {
        // A catch-up that ends during the search says nothing about it.
        let authorities = self.list_authorities(version, digests.iter().copied().map(Key::Blob))?;
        let found_digests = HashSet::<_>::from_iter(self.store.find_blobs(digests.clone()).await?);
        self.check_map(version)?;
        let state = self.state.lock();
        let describe_copy = |(digest, authority)| match found_digests.contains(&digest) {
            true if state.unconfirmed_digests.contains(&digest) => BlobCopy::Unconfirmed,
            true => BlobCopy::Present,
            false if self.store.is_damaged(Key::Blob(digest)) => BlobCopy::Absent(Authority::None),
            false => BlobCopy::Absent(authority),
        };
        Ok(digests.into_iter().zip(authorities).map(describe_copy).collect())
    }

    pub async fn look_up_record(&self, version: MapVersion, key: Digest) -> Result<(RecordCopy, Authority)> {
        let authority = self.list_authorities(version, [Key::Record(key)])?[0];
        let copy = self.store.read_record(key).await?;
        let is_damaged = self.store.is_damaged(Key::Record(key));
        self.check_map(version).map(|_| (copy, if is_damaged { Authority::None } else { authority }))
    }

    fn list_authorities(&self, version: MapVersion, keys: impl IntoIterator<Item = Key>) -> Result<Vec<Authority>> {
        let map = self.check_map(version)?;
        let caught_up_map = self.state.lock().caught_up_map.clone();
        let has_same_candidates = caught_up_map.map(|caught_up_map| map.compare_candidates(&caught_up_map));
        let compute_authority = |key: Key| {
            let has_caught_up = has_same_candidates.as_ref().is_some_and(|is_same| is_same(key.digest()));
            let state = self.state.lock();
            let authority = match state.repaired_damage_count {
                _ if state.incomplete_keys.len() >= MAX_INCOMPLETE_KEYS => Authority::None,
                _ if has_caught_up => Authority::Candidate,
                Some(_) => Authority::Local,
                None => Authority::None,
            };
            state.incomplete_keys.get(&key).map_or(authority, |&limit| authority.min(limit))
        };
        Ok(keys.into_iter().map(compute_authority).collect())
    }

    /// Makes lookups of `key` ask other shards: this one's answers have at most `authority`.
    pub fn mark_incomplete(&self, key: Key, authority: Authority) {
        let keys = &mut self.state.lock().incomplete_keys;
        if keys.len() < MAX_INCOMPLETE_KEYS {
            keys.entry(key).and_modify(|limit| *limit = authority.min(*limit)).or_insert(authority);
        }
    }

    /// Awaits `write`, which stores a copy for another shard. After [`BuildError::Io`], `key` is marked as incomplete.
    pub async fn store_copy(
        &self,
        version: MapVersion,
        key: Key,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        self.check_map(version)?;
        // After a start with an outdated map, this shard and one that the fence has left out could confirm a write.
        if version.number > 0 {
            self.wait_for_fence(async {
                _ = self.has_current_map.subscribe().wait_for(|&is_current| is_current).await
            })
            .await?;
            self.check_map(version)?;
        }
        let mut result = write.await;
        if let Err(BuildError::Io(_)) = result {
            match key {
                Key::Blob(digest) if self.store.find_blobs(vec![digest]).await.is_ok_and(|found| !found.is_empty()) => {
                    result = Ok(())
                }
                _ => self.mark_incomplete(key, Authority::Local),
            }
        }
        if self.state.lock().caught_up_map.as_ref().is_none_or(|map| map.version() != version) {
            // The sender can lose its disk before its repair has placed the other copy.
            self.mark_substitute(version, key.digest())?;
        }
        // The repair for a later map can have scanned the directory before the write.
        self.check_map(version).and(result)
    }

    /// Awaits `write`, which stores the blob `digest` on this shard, and returns once that has its second copy.
    pub async fn confirm_blob(
        self: &Arc<Self>,
        map_number: u64,
        digest: Digest,
        write: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let is_new = !self.store.has_blob(digest).await;
        write.await?;
        // A repeated upload that fails does not withdraw the confirmation of the first.
        self.state.lock().unconfirmed_digests.extend(is_new.then_some(digest));
        self.confirm_write(map_number, Key::Blob(digest), None).await
    }

    /// Returns once the record of `key` has its second copy. A new `record` also replaces damaged copies.
    pub async fn confirm_record(self: &Arc<Self>, map_number: u64, key: Digest, record: Option<Record>) -> Result<()> {
        self.confirm_write(map_number, Key::Record(key), record).await
    }

    /// It has a task of its own, so that a cancelled call leaves no single copy.
    async fn confirm_write(self: &Arc<Self>, map_number: u64, key: Key, record: Option<Record>) -> Result<()> {
        let replica = self.clone();
        let confirm = async move {
            // After a refusal for lack of space, the caller decides whether to wait.
            let attempt = || async {
                match replica.replicate_write(map_number, key, record.as_ref()).await {
                    Err(error @ BuildError::Io(_)) => Ok(Err(error)),
                    result => result.map(Ok),
                }
            };
            let result = retry_operation(attempt).await.flatten();
            result.inspect_err(|_| replica.repairs.schedule_scan()).map_err(|error| match error {
                BuildError::Io(_) => error,
                error => BuildError::Unavailable(format!("cannot store a second copy of {key:?}: {error}")),
            })
        };
        tokio::spawn(confirm).await.map_err(io::Error::from)?
    }

    async fn replicate_write(&self, map_number: u64, key: Key, record: Option<&Record>) -> Result<()> {
        self.wait_for_fence(async {
            self.shards.wait_for_map(|map| map.version().number >= map_number).await;
            _ = self.fenced_version.subscribe().wait_for(|version| *version == self.shards.map().version()).await;
        })
        .await?;
        let version = *self.fenced_version.borrow();
        let map = self.check_map(version)?;
        match (key, record) {
            // No client or scheduler with a map has called yet, as during an upgrade. The first repair copies the file.
            _ if version.number == 0 => {}
            (Key::Blob(digest), _) => self.replicate_blob(&map, digest, &HashSet::new()).await?,
            (Key::Record(key), Some(record)) => self.replicate_record(&map, key, record, false).await?,
            (Key::Record(key), None) => self.repair_record(&map, key).await?,
        }
        self.check_map(version)?;
        if let Key::Blob(digest) = key {
            self.state.lock().unconfirmed_digests.remove(&digest);
        }
        Ok(())
    }

    async fn wait_for_fence(&self, wait: impl Future<Output = ()>) -> Result<()> {
        timeout(MAP_TIMEOUT, wait).await.map_err(|_| {
            let cause = self.state.lock().fence_failure.as_ref().map(|cause| format!(": {cause}")).unwrap_or_default();
            BuildError::Unavailable(format!("too few shards have the shard map after {MAP_TIMEOUT:?}{cause}"))
        })
    }

    /// Starts an epoch if this is the only shard left, since an earlier repair can have marked it as redundant.
    fn allow_single_copies(&self) {
        let (mut state, map) = (self.state.lock(), self.shards.map());
        let is_last = map.count_required_copies() < COPY_COUNT && map.active_ids() == [self.own_id()];
        if is_last && map.count_entries() > 1 && map.version() != state.single_copy_version {
            self.shards.update_map(|map| {
                let new_map = map.start_epoch(self.own_id());
                state.single_copy_version = new_map.version();
                new_map
            });
        }
    }

    fn own_id(&self) -> NodeId {
        self.node.id()
    }
}
