//! A shard as one of the replicas of each file: what its answers prove, and how it catches up.

mod membership;
mod repair;

use std::{collections::HashSet, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet::{Health, Node, NodeId};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::repair::RepairQueue;
use crate::{
    BuildError, Digest, Key, Record, RecordCopy, Result,
    error::retry_operation,
    shard_map::{Authority, MapVersion, ShardMap},
    shard_set::{CONTACT_TIMEOUT, ShardSet},
    store::Store,
};

/// With more keys in [`State::incomplete_keys`], the shard's answers prove nothing until it restarts.
const MAX_INCOMPLETE_KEYS: usize = 1 << 20;
/// After this many changes of the map without a catch-up, no answer of the shard counts as a candidate's.
const MAX_RECENT_MAPS: usize = 8;
/// A write waits this long for the map of its caller, and for the other shards to have this shard's map.
const MAP_TIMEOUT: Duration = CONTACT_TIMEOUT.saturating_mul(3);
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
    /// The latest version that enough shards have, so that no client with an earlier map can decide a lookup.
    fenced_version: watch::Sender<MapVersion>,
    repairs: RepairQueue,
    is_draining: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    /// False while the directory can lack files that this shard has confirmed, since any start can follow a restore.
    has_all_copies: bool,
    /// The map of the latest catch-up, and each that this process has acknowledged since. It is empty before the first.
    recent_maps: Vec<Arc<ShardMap>>,
    /// The keys of which this shard has refused or lost a copy, or of which another has one that cannot be copied.
    incomplete_keys: HashSet<Key>,
    unconfirmed_digests: HashSet<Digest>,
}

impl Replica {
    /// Loads the map of `store`, and starts the background tasks. They end when the guard is dropped.
    pub fn start(node: &Node, store: Store, options: ShardOptions) -> io::Result<(Arc<Self>, DropGuard)> {
        let map = membership::load_map(&store)?;
        let replica = Arc::new(Self {
            node: node.clone(),
            store,
            shards: ShardSet::connect_on_demand(node, map),
            state: State { has_all_copies: options.has_all_copies, ..State::default() }.into(),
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
                never = self.serve_repairs() => match never {},
                () = self.wait_for_drain_state(true) => {}
            }
            self.wait_for_drain_state(false).await;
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
        self.state.lock().has_all_copies && !self.store.has_damaged_file()
    }

    /// Returns this shard's map if it has `version`.
    pub fn check_map(&self, version: MapVersion) -> Result<Arc<ShardMap>> {
        let mut state = self.state.lock();
        let map = self.shards.map();
        if map.version() != version {
            return Err(BuildError::StaleMap { expected: map.version().number, actual: version.number });
        }
        if state.recent_maps.last().is_some_and(|last_map| last_map.version() != version) {
            state.recent_maps.push(map.clone());
            if state.recent_maps.len() > MAX_RECENT_MAPS {
                state.recent_maps.clear();
            }
        }
        Ok(map)
    }

    /// Merges `other_map` into this shard's map, and returns the result.
    pub fn merge_map(&self, other_map: &ShardMap) -> ShardMap {
        self.shards.update_map(|map| map.merge_changes(other_map));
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
            false if self.store.has_damaged_blob(digest) => BlobCopy::Absent(Authority::None),
            false => BlobCopy::Absent(authority),
        };
        Ok(digests.into_iter().zip(authorities).map(describe_copy).collect())
    }

    pub async fn look_up_record(&self, version: MapVersion, key: Digest) -> Result<(RecordCopy, Authority)> {
        let authority = self.list_authorities(version, [Key::Record(key)])?[0];
        let copy = self.store.read_record(key).await?;
        self.check_map(version).map(|_| (copy, authority))
    }

    fn list_authorities(&self, version: MapVersion, keys: impl IntoIterator<Item = Key>) -> Result<Vec<Authority>> {
        self.check_map(version)?;
        let recent_maps = self.state.lock().recent_maps.clone();
        let compute_authority = |key: Key| {
            let mut candidate_lists = recent_maps.iter().map(|map| map.list_candidates(key.digest()));
            // A change of the map does not affect a key whose candidates stay the same.
            let has_caught_up =
                candidate_lists.next().is_some_and(|ids| candidate_lists.all(|other_ids| other_ids == ids));
            let state = self.state.lock();
            if state.incomplete_keys.len() >= MAX_INCOMPLETE_KEYS || state.incomplete_keys.contains(&key) {
                Authority::None
            } else if has_caught_up {
                Authority::Candidate
            } else if state.has_all_copies {
                Authority::Local
            } else {
                Authority::None
            }
        };
        Ok(keys.into_iter().map(compute_authority).collect())
    }

    /// Makes lookups of `key` ask other shards.
    pub fn mark_incomplete(&self, key: Key) {
        let keys = &mut self.state.lock().incomplete_keys;
        if keys.len() < MAX_INCOMPLETE_KEYS {
            keys.insert(key);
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
        let mut result = write.await;
        if let Err(BuildError::Io(_)) = result {
            match key {
                Key::Blob(digest) if self.store.find_blobs(vec![digest]).await.is_ok_and(|found| !found.is_empty()) => {
                    result = Ok(())
                }
                _ => self.mark_incomplete(key),
            }
        }
        // The repair for a later map can have scanned the directory before the write.
        self.check_map(version).and(result)
    }

    /// Returns once the blob `digest`, which this shard has just stored, has its second copy.
    pub async fn confirm_blob(self: &Arc<Self>, map_number: u64, digest: Digest) -> Result<()> {
        self.state.lock().unconfirmed_digests.insert(digest);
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
        let wait_for_fence = async {
            self.shards.wait_for_map(|map| map.version().number >= map_number).await;
            _ = self.fenced_version.subscribe().wait_for(|version| *version == self.shards.map().version()).await;
        };
        timeout(MAP_TIMEOUT, wait_for_fence).await.map_err(|_| {
            BuildError::Unavailable(format!("too few shards have acknowledged the shard map within {MAP_TIMEOUT:?}"))
        })?;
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

    fn own_id(&self) -> NodeId {
        self.node.id()
    }
}
