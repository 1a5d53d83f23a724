//! A shard's part in the shard map: it stores the map, catches up after each start and change, and reports a failure.

use std::{collections::HashMap, convert::Infallible, io, sync::Arc, time::Duration};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use tercet::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::Replica;
use crate::{
    BuildError, Digest, HashFunction, Result,
    placement::COPY_COUNT,
    shard::{REPAIR_TIMEOUT, ShardRef},
    shard_map::{MapRequirement, ShardMap, ShardStatus},
    shard_set::CONTACT_TIMEOUT,
    store::Store,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A shard that can have lost files is asked for another repair after this time, since it may have caught up.
const RESCAN_DELAY: Duration = Duration::from_secs(3);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The results of asking the holders of a map.
#[derive(Default)]
struct Answers {
    /// The argument of [`ShardMap::is_covered`].
    has_all_copies: HashMap<NodeId, bool>,
    failures: HashMap<NodeId, BuildError>,
    is_each_tried: bool,
}

impl Answers {
    fn cover_map(&self, map: &ShardMap) -> bool {
        map.is_covered(|id| self.has_all_copies.get(&id).copied())
    }
}

/// Returns the stored map. The shard gets it from others if the file is absent or damaged.
pub fn load_map(store: &Store) -> io::Result<ShardMap> {
    Ok(store.load_map_file()?.and_then(|content| serde_json::from_slice(&content).ok()).unwrap_or_default())
}

impl Replica {
    /// Stores each change of the map.
    pub(super) async fn persist_map(&self) -> Infallible {
        loop {
            let map = self.shards.wait_for_map(|map| map.version().number > 0).await;
            let content = serde_json::to_string(&*map).expect("a map has only strings and numbers");
            match self.store.write_map_file(content + "\n").await {
                Ok(()) => {
                    self.stored_version.send_replace(map.version());
                    self.shards.wait_for_map(|new_map| *new_map != *map).await;
                }
                Err(_) => sleep(MAX_RETRY_DELAY).await,
            }
        }
    }

    /// Catches up after the start, after each change of the map, and after the store has found a damaged blob.
    pub(super) async fn follow_map(&self) -> Infallible {
        let mut damage = self.store.subscribe_to_damage();
        loop {
            let map = self.shards.wait_for_map(|map| map.version().number > 0).await;
            let damage_count = *damage.borrow_and_update();
            let follow_version = async {
                self.catch_up(&map, damage_count).await;
                std::future::pending().await
            };
            tokio::select! {
                _ = self.shards.wait_for_map(|new_map| new_map.version() != map.version()) => {}
                _ = damage.changed() => {}
                never = follow_version => return never,
            }
        }
    }

    /// Fences `map`, and has the holders repair their files. Only both together prove that each file is on its candidates.
    async fn catch_up(&self, map: &Arc<ShardMap>, damage_count: u64) {
        let start = Instant::now();
        let needs_scan = {
            let state = self.state.lock();
            state.caught_up_map.is_none() || state.repaired_damage_count != Some(damage_count)
        };
        let fence_map = async {
            if !*self.has_current_map.borrow() {
                self.send_map(map, None).await;
                self.has_current_map.send_replace(true);
            }
            self.send_map(map, Some(MapRequirement::Stored)).await;
            self.fenced_version.send_replace(map.version());
        };
        tokio::join!(fence_map, self.request_repairs(map, needs_scan));
        tracing::debug!(map = map.version().number, elapsed = ?start.elapsed(), "caught up");
        let replicated_map = map.mark_replicated();
        self.shards.update_map(|map| map.merge_changes(&replicated_map));
        let mut state = self.state.lock();
        (state.caught_up_map, state.repaired_damage_count) = (Some(map.clone()), Some(damage_count));
    }

    /// Sends `map` to the holders. Once all but one have it, no two shards answer a client with an earlier map.
    async fn send_map(&self, map: &ShardMap, requirement: Option<MapRequirement>) {
        let version = map.version();
        let send_map = |id| async move {
            if id == self.own_id() {
                return self.acknowledge_map(version, requirement).await.map(|_| true);
            }
            let check_map = |shard: ShardRef| shard.check_map(version, requirement).timeout(CONTACT_TIMEOUT);
            self.shards.call_shard(id, check_map).await.map(|_| true)
        };
        let is_finished = |answers: &Answers| {
            let current_map = self.shards.map();
            let is_fenced = current_map.version() == version && answers.cover_map(&current_map);
            if is_fenced || !answers.failures.is_empty() {
                self.state.lock().fence_failure =
                    current_map.describe_failures(&answers.failures).filter(|_| !is_fenced);
            }
            is_fenced
        };
        self.ask_holders(map, send_map, is_finished).await
    }

    /// Has the holders copy their files to their candidates in `map`. If `needs_scan`, an earlier repair does not suffice.
    async fn request_repairs(&self, map: &Arc<ShardMap>, needs_scan: bool) {
        let (version, shard_id) = (map.version(), needs_scan.then(|| self.own_id()));
        let request_repair = |id| async move {
            if id == self.own_id() {
                return self.repair_files(version, shard_id).await;
            }
            self.shards
                .call_shard(id, |shard| shard.repair(version, shard_id).timeout(REPAIR_TIMEOUT).cancel_on_drop())
                .await
        };
        // What the map says of a silent shard must precede the answers, which can otherwise predate its copies.
        let (mut map, mut is_covered) = (map.clone(), false);
        while !is_covered {
            let find_later_map = || Some(self.shards.map()).filter(|later| later.version() == version && *later != map);
            let is_finished = |answers: &Answers| {
                is_covered = answers.cover_map(&map);
                answers.is_each_tried && (is_covered || find_later_map().is_some())
            };
            self.ask_holders(&map, request_repair, is_finished).await;
            map = find_later_map().unwrap_or(map);
        }
    }

    /// Repeats `ask` for each holder until it returns true. It returns once `is_finished` does.
    async fn ask_holders<F: Future<Output = Result<bool>>>(
        &self,
        map: &ShardMap,
        ask: impl Fn(NodeId) -> F,
        mut is_finished: impl FnMut(&Answers) -> bool,
    ) {
        let ask = &ask;
        let try_shard = |id, delay: Duration| async move {
            if !delay.is_zero() {
                sleep(delay).await;
            } else if id != self.own_id() && map.find_status(id) != Some(ShardStatus::Down) {
                self.shards.wait_for_shard(id).await;
            }
            (id, delay, ask(id).await)
        };
        let mut attempts = FuturesUnordered::from_iter(map.list_holders().map(|id| try_shard(id, Duration::ZERO)));
        let (mut untried_count, mut answers) = (attempts.len(), Answers::default());
        while let Some((id, delay, result)) = attempts.next().await {
            untried_count -= usize::from(delay.is_zero());
            answers.is_each_tried = untried_count == 0;
            match result {
                Ok(has_all_copies) => {
                    answers.failures.remove(&id);
                    answers.has_all_copies.insert(id, has_all_copies);
                    attempts.extend((!has_all_copies).then(|| try_shard(id, RESCAN_DELAY)));
                }
                Err(error) => {
                    answers.failures.insert(id, error);
                    attempts.push(try_shard(id, (2 * delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)));
                }
            }
            if is_finished(&answers) {
                return;
            }
        }
        // The map has no active shard, or has changed.
        std::future::pending().await
    }

    /// Probes the next active shard, and marks it as down after `repair_delay`. The probes also spread the map.
    pub(super) async fn monitor_successor(&self, repair_delay: Duration) -> Infallible {
        let own_id = self.own_id();
        let mut outage: Option<(NodeId, Duration)> = None;
        loop {
            let start = Instant::now();
            sleep((repair_delay / 4).clamp(MIN_RETRY_DELAY, MAX_PROBE_INTERVAL)).await;
            let map = self.shards.map();
            if map.find_status(own_id) == Some(ShardStatus::Down) && self.probe_shard(&map, own_id).await.is_ok() {
                self.shards.update_map(|map| map.change_status(own_id, ShardStatus::Active));
                continue;
            }
            let other_ids = map.active_ids().iter().copied().filter(|&id| id != own_id);
            let Some(id) = other_ids.min_by_key(|&id| (id < own_id, id)) else { continue };
            if let Ok(()) | Err(BuildError::StaleMap { .. }) = self.probe_shard(&map, id).await {
                outage = None;
                continue;
            }
            // A pause of this process is no outage of the other.
            let elapsed = start.elapsed().min(MAX_PROBE_INTERVAL + CONTACT_TIMEOUT);
            let duration = elapsed + outage.filter(|outage| outage.0 == id).map_or(Duration::ZERO, |outage| outage.1);
            outage = Some((id, duration));
            if duration >= repair_delay && self.can_replace_shard(&map, id).await {
                tracing::warn!(%id, ?duration, "a shard does not answer; the others copy its files");
                let new_map = map.change_status(id, ShardStatus::Down);
                self.shards.update_map(|map| map.merge_changes(&new_map));
                outage = None;
            }
        }
    }

    /// Returns whether the other shards can restore two copies of each file of the shard `id`.
    async fn can_replace_shard(&self, map: &ShardMap, id: NodeId) -> bool {
        let probe_shard = |id| async move { self.probe_shard(map, id).await.is_ok().then_some((id, true)) };
        map.active_ids().len() > COPY_COUNT
            && map.find_status(self.own_id()) == Some(ShardStatus::Active)
            && map.is_redundant(id)
            && {
                let results = join_all(map.list_holders().filter(|&other_id| other_id != id).map(probe_shard)).await;
                Answers { has_all_copies: results.into_iter().flatten().collect(), ..Answers::default() }.cover_map(map)
            }
    }

    /// Fails unless the shard `id` has `map`, and its disk can be searched and can store the next map.
    async fn probe_shard(&self, map: &ShardMap, id: NodeId) -> Result<()> {
        let (version, digest) = (map.version(), Digest::hash_bytes(HashFunction::Blake3, &[]));
        let probe = async {
            if id == self.own_id() {
                return self.store.find_blobs(vec![digest]).await.and(self.store.check_disk_state());
            }
            let probe_disk = |shard: ShardRef| async move {
                let check = shard.check_map(version, Some(MapRequirement::Writable));
                let (copies, check) = tokio::join!(shard.look_up_blobs(version, vec![digest]), check);
                Ok::<_, BuildError>(copies?.and(check?).map(drop))
            };
            self.shards.call_shard(id, probe_disk).await
        };
        let describe_timeout = |_| Err(BuildError::Unavailable(format!("no answer within {CONTACT_TIMEOUT:?}")));
        timeout(CONTACT_TIMEOUT, probe).await.unwrap_or_else(describe_timeout)
    }
}
