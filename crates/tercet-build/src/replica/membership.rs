//! A shard's part in the shard map: it stores the map, catches up after each start and change, and reports a failure.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    io,
    time::Duration,
};

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use tercet::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::Replica;
use crate::{
    BuildError, Digest, HashFunction, Result,
    placement::COPY_COUNT,
    shard::ShardRef,
    shard_map::{ShardMap, ShardStatus},
    shard_set::CONTACT_TIMEOUT,
    store::Store,
};

/// Limits the wait for one shard's repair, which can copy all its files.
const REPAIR_TIMEOUT: Duration = Duration::from_hours(24);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the stored map. The shard gets it from others if the file is absent or damaged.
pub fn load_map(store: &Store) -> io::Result<ShardMap> {
    Ok(store.load_map_file()?.and_then(|content| serde_json::from_slice(&content).ok()).unwrap_or_default())
}

impl Replica {
    /// Stores each change of the map. Other shards also have it, so a disk that takes no writes costs nothing.
    pub(super) async fn persist_map(&self) -> Infallible {
        loop {
            let map = self.shards.wait_for_map(|map| map.version().number > 0).await;
            let content = serde_json::to_string(&*map).expect("a map has only strings and numbers");
            match self.store.write_map_file(content + "\n").await {
                Ok(()) => _ = self.shards.wait_for_map(|new_map| *new_map != *map).await,
                Err(_) => sleep(MAX_RETRY_DELAY).await,
            }
        }
    }

    /// Catches up after the start, after each change of the map, and after the store has found a damaged blob.
    pub(super) async fn follow_map(&self) -> Infallible {
        let (mut damage, mut has_lost_copy) = (self.store.subscribe_to_damage(), false);
        loop {
            let map = self.shards.wait_for_map(|map| map.version().number > 0).await;
            let needs_scan = has_lost_copy || self.state.lock().recent_maps.is_empty();
            let follow_version = async {
                tokio::join!(self.fence_map(&map), self.catch_up(&map, needs_scan));
                std::future::pending().await
            };
            has_lost_copy = tokio::select! {
                _ = self.shards.wait_for_map(|new_map| new_map.version() != map.version()) => false,
                _ = damage.changed() => true,
                never = follow_version => return never,
            };
        }
    }

    /// Sends `map` to every holder. Once all but one have it, no two candidates answer a client with an earlier map.
    async fn fence_map(&self, map: &ShardMap) {
        let version = map.version();
        let send_map = |id| async move {
            if id == self.own_id() {
                return self.check_map(version).map(|_| true);
            }
            self.shards.call_shard(id, |shard| shard.check_map(version).timeout(CONTACT_TIMEOUT)).await.map(|_| true)
        };
        let check_answers = |answers: &HashMap<NodeId, bool>| {
            // With one copy, a lookup needs every shard, including this one.
            if map.count_required_copies() < COPY_COUNT || self.shards.map().is_covered(|id| answers.get(&id).copied())
            {
                self.fenced_version.send_replace(version);
            }
        };
        self.ask_holders(map, send_map, check_answers).await
    }

    /// Has every holder copy its files to their candidates in `map`. If `needs_scan`, an earlier repair does not suffice.
    async fn catch_up(&self, map: &ShardMap, needs_scan: bool) {
        let (version, start) = (map.version(), Instant::now());
        let shard_id = needs_scan.then(|| self.own_id());
        let request_repair = |id| async move {
            if id == self.own_id() {
                return self.repair_files(version, shard_id).await;
            }
            self.shards
                .call_shard(id, |shard| shard.repair(version, shard_id).timeout(REPAIR_TIMEOUT).cancel_on_drop())
                .await
        };
        let check_answers = |answers: &HashMap<NodeId, bool>| {
            let mut state = self.state.lock();
            let current_map = self.shards.map();
            if current_map.version() == version && current_map.is_covered(|id| answers.get(&id).copied()) {
                tracing::debug!(map = version.number, elapsed = ?start.elapsed(), "caught up");
                (state.recent_maps, state.has_all_copies) = (vec![current_map.clone()], true);
                let replicated_map = current_map.mark_replicated();
                self.shards.update_map(|map| map.merge_changes(&replicated_map));
            }
        };
        self.ask_holders(map, request_repair, check_answers).await
    }

    /// Repeats `ask` for each holder until it succeeds. Once each has been tried, it reports the answers after each attempt.
    async fn ask_holders<F: Future<Output = Result<bool>>>(
        &self,
        map: &ShardMap,
        ask: impl Fn(NodeId) -> F,
        report_answers: impl Fn(&HashMap<NodeId, bool>),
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
        let (mut untried_count, mut answers) = (attempts.len(), HashMap::new());
        while let Some((id, delay, result)) = attempts.next().await {
            untried_count -= usize::from(delay.is_zero());
            match result {
                Ok(answer) => _ = answers.insert(id, answer),
                Err(_) if !self.shards.map().list_holders().any(|holder_id| holder_id == id) => {}
                Err(_) => attempts.push(try_shard(id, (2 * delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY))),
            }
            if untried_count == 0 {
                report_answers(&answers);
            }
        }
    }

    /// Probes the next active shard, and marks it as down after `repair_delay`. The probes also spread the map.
    pub(super) async fn monitor_successor(&self, repair_delay: Duration) -> Infallible {
        let (own_id, probe_digest) = (self.own_id(), Digest::hash_bytes(HashFunction::Blake3, &[]));
        let mut outage: Option<(NodeId, Duration)> = None;
        loop {
            let start = Instant::now();
            sleep((repair_delay / 4).clamp(MIN_RETRY_DELAY, MAX_PROBE_INTERVAL)).await;
            let map = self.shards.map();
            if map.find_status(own_id) == Some(ShardStatus::Down)
                && let Ok(Ok(_)) = timeout(CONTACT_TIMEOUT, self.store.find_blobs(vec![probe_digest])).await
            {
                self.shards.update_map(|map| map.change_status(own_id, ShardStatus::Active));
                continue;
            }
            let other_ids = map.active_ids().iter().copied().filter(|&id| id != own_id);
            let Some(id) = other_ids.min_by_key(|&id| (id < own_id, id)) else { continue };
            let probe =
                |shard: ShardRef| shard.look_up_blobs(map.version(), vec![probe_digest]).timeout(CONTACT_TIMEOUT);
            if let Ok(_) | Err(BuildError::StaleMap { .. }) = self.shards.call_shard(id, probe).await {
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
        let probe_shard = |id| async move {
            let check_map = |shard: ShardRef| shard.check_map(map.version()).timeout(CONTACT_TIMEOUT);
            (id == self.own_id() || self.shards.call_shard(id, check_map).await.is_ok()).then_some(id)
        };
        let probes = map.list_holders().filter(|&other_id| other_id != id).map(probe_shard);
        map.active_ids().len() > COPY_COUNT
            && map.find_status(self.own_id()) == Some(ShardStatus::Active)
            && map.is_replicated(id)
            && {
                let healthy_ids = HashSet::<_>::from_iter(join_all(probes).await.into_iter().flatten());
                map.is_covered(|other_id| healthy_ids.contains(&other_id).then_some(true))
            }
    }
}
