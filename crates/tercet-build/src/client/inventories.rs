//! Which shards can hold a key: its candidates, and those that have reported a misplaced file with its fingerprint.
//!
//! `journal/bug-search-asks-every-shard.md` shows that these include every shard with a confirmed file.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet::{NodeId, ReferenceState, Remote, ReplicaSet};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    BuildError, Digest, Result,
    inventory::{FINGERPRINT_COUNT, REFUSAL_MARK, compute_fingerprint},
    member::{get_member, wait_for_member},
    placement::{UPDATE_INTERVAL, is_candidate, list_candidates},
    shard::ShardRef,
};

/// A subscription without a new file ends after this long, and its shard scans again.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_hours(24);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A client that has not checked its list for this long can have missed one, and forgets all inventories.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// What a client knows about the files of each shard.
pub struct Inventories {
    members: ReplicaSet<ShardRef>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The list of the current subscriptions.
    shard_ids: Arc<[NodeId]>,
    /// The time of the last check of the list. Unlike an `Instant`, it advances while the machine is suspended.
    check_time: Option<SystemTime>,
    inventories: HashMap<NodeId, Inventory>,
    /// The shards whose disks have ever refused a write, which a client may then have sent to a later shard.
    refusing_ids: HashSet<NodeId>,
}

/// A shard holds only the files for which it is a candidate among those of `shard_ids` that have refused no write,
/// and the files in `bitmap`.
struct Inventory {
    /// A subset of each list since the shard's last report.
    shard_ids: Arc<[NodeId]>,
    /// Has one bit for each fingerprint, or is empty if none is set.
    bitmap: Vec<u8>,
    status: Status,
}

enum Status {
    /// The shard reports each new misplaced file for as long as this reference is healthy.
    Subscribed(ShardRef),
    /// The shard is asked for every key as soon as it answers, until it has scanned its files.
    Unsubscribed,
    /// The shard answers, but cannot scan its files. It counts as unreachable.
    Unreadable,
}

impl Inventories {
    /// Follows the files of `members` until `stop_token` is cancelled. After that, any shard can hold any key.
    pub fn start(members: ReplicaSet<ShardRef>, stop_token: CancellationToken) -> Arc<Self> {
        let inventories = Arc::new(Self { members, state: Mutex::default() });
        let follower = inventories.clone();
        tokio::spawn(async move {
            stop_token.run_until_cancelled(follower.follow_shards()).await;
            *follower.state.lock() = State::default();
        });
        inventories
    }

    /// Returns, for each listed shard that can hold any of the blobs or records `digests`, those digests.
    pub fn group_by_holder(&self, digests: &[Digest]) -> HashMap<NodeId, Vec<Digest>> {
        let shard_ids = self.members.list_ids();
        let keys = Vec::from_iter(digests.iter().map(|digest| (digest, list_candidates(&digest.hash, &shard_ids))));
        let state = self.state.lock();
        let is_list_current = *shard_ids == *state.shard_ids && !state.was_paused();
        let is_subscribed = |inventory: &Inventory| matches!(&inventory.status, Status::Subscribed(shard) if shard.state() == ReferenceState::Healthy);
        let subscribed_ids = HashSet::<_>::from_iter(
            state.inventories.iter().filter(|(_, entry)| is_subscribed(entry)).map(|(id, _)| *id),
        );
        let select_digests = |id| {
            let inventory = state.inventories.get(&id).filter(|inventory| {
                let is_readable = !matches!(inventory.status, Status::Unreadable);
                let is_scanning = !subscribed_ids.contains(&id) && is_readable && get_member(&self.members, id).is_ok();
                is_list_current && !is_scanning
            });
            // A shard without a subscription can have taken any write that the shards ahead of it may have refused.
            let rival_ids = inventory.filter(|_| !subscribed_ids.contains(&id)).map(|inventory| {
                let is_rival =
                    |other_id: &NodeId| subscribed_ids.contains(other_id) && !state.refusing_ids.contains(other_id);
                Vec::from_iter(inventory.shard_ids.iter().copied().filter(is_rival).chain([id]))
            });
            let selected_keys = keys.iter().filter(|(digest, candidate_ids)| {
                candidate_ids.contains(&id)
                    || inventory.is_none_or(|inventory| inventory.has_fingerprint(compute_fingerprint(&digest.hash)))
                    || rival_ids.as_ref().is_some_and(|ids| is_candidate(id, &digest.hash, ids))
            });
            (id, Vec::from_iter(selected_keys.map(|(digest, _)| **digest)))
        };
        shard_ids.iter().copied().map(select_digests).filter(|(_, digests)| !digests.is_empty()).collect()
    }

    /// Returns the listed shards that can hold the blob or record `digest`.
    pub fn list_holders(&self, digest: Digest) -> Vec<NodeId> {
        self.group_by_holder(&[digest]).into_keys().collect()
    }

    /// Keeps a subscription at each shard, and replaces them all when the list changes.
    async fn follow_shards(&self) -> Infallible {
        loop {
            let shard_ids = Arc::<[NodeId]>::from(self.members.list_ids());
            self.state.lock().replace_list(shard_ids.clone());
            let wait_for_change = async {
                while *self.members.list_ids() == *shard_ids && self.state.lock().record_check() {
                    sleep(UPDATE_INTERVAL).await;
                }
            };
            let follow_shards = async {
                join_all(shard_ids.iter().map(|&id| self.follow_shard(id, &shard_ids))).await;
                std::future::pending().await
            };
            tokio::select! {
                () = wait_for_change => {}
                never = follow_shards => return never,
            }
        }
    }

    async fn follow_shard(&self, id: NodeId, shard_ids: &Arc<[NodeId]>) -> Infallible {
        loop {
            let earliest_retry = sleep(RETRY_INTERVAL);
            if let Ok(shard) = wait_for_member(&self.members, id).await {
                let Err(error) = self.read_reports(id, shard, shard_ids).await;
                tracing::debug!(%id, %error, "the subscription to a shard's misplaced files has ended");
                if let Some(inventory) = self.state.lock().inventories.get_mut(&id) {
                    let is_unreadable = matches!(error, BuildError::Io(_));
                    inventory.status = if is_unreadable { Status::Unreadable } else { Status::Unsubscribed };
                }
            }
            earliest_retry.await;
        }
    }

    /// Applies the reports of one subscription until it fails, or `shard` is no longer the member's reference.
    async fn read_reports(&self, id: NodeId, shard: ShardRef, shard_ids: &Arc<[NodeId]>) -> Result<Infallible> {
        let apply_reports = async {
            let subscription = shard.subscribe(shard_ids.to_vec()).await?.with_timeout(SUBSCRIPTION_TIMEOUT);
            let status = Status::Subscribed(shard.clone());
            let mut new_inventory = Some(Inventory { shard_ids: shard_ids.clone(), bitmap: Vec::new(), status });
            loop {
                let fingerprints = subscription.read_fingerprints().cancel_on_drop().await??;
                let mut state = self.state.lock();
                state.inventories.extend(new_inventory.take().map(|inventory| (id, inventory)));
                state.inventories.entry(id).and_modify(|inventory| inventory.add_fingerprints(&fingerprints));
                state.refusing_ids.extend(fingerprints.contains(&REFUSAL_MARK).then_some(id));
            }
        };
        // A suspect shard keeps its subscription, since a scan is expensive.
        let wait_for_replacement = async {
            while shard.wait_for_state(|state| *state != ReferenceState::Healthy).await == ReferenceState::Suspect {
                if get_member(&self.members, id).is_ok() && shard.state() != ReferenceState::Healthy {
                    break;
                }
                tokio::select! {
                    () = sleep(UPDATE_INTERVAL) => {}
                    _ = shard.wait_for_state(|state| *state != ReferenceState::Suspect) => {}
                }
            }
        };
        tokio::select! {
            result = apply_reports => result,
            () = wait_for_replacement => Err(BuildError::Unavailable(format!("node {id} has stopped or moved"))),
        }
    }
}

impl State {
    fn was_paused(&self) -> bool {
        !self.check_time.is_some_and(|time| time.elapsed().is_ok_and(|elapsed| elapsed < MAX_PAUSE))
    }

    /// Records a check of the list. Returns false if it follows a pause.
    fn record_check(&mut self) -> bool {
        let was_paused = self.was_paused();
        if was_paused {
            self.inventories.clear();
        }
        self.check_time = Some(SystemTime::now());
        !was_paused
    }

    fn replace_list(&mut self, shard_ids: Arc<[NodeId]>) {
        self.record_check();
        self.inventories.retain(|id, _| shard_ids.binary_search(id).is_ok());
        for inventory in self.inventories.values_mut() {
            inventory.shard_ids =
                inventory.shard_ids.iter().copied().filter(|id| shard_ids.binary_search(id).is_ok()).collect();
            inventory.status = Status::Unsubscribed;
        }
        self.shard_ids = shard_ids;
    }
}

impl Inventory {
    fn add_fingerprints(&mut self, fingerprints: &BTreeSet<u32>) {
        for fingerprint in fingerprints.range(..FINGERPRINT_COUNT) {
            self.bitmap.resize(FINGERPRINT_COUNT as usize / 8, 0);
            self.bitmap[*fingerprint as usize / 8] |= 1 << (fingerprint % 8);
        }
    }

    fn has_fingerprint(&self, fingerprint: u32) -> bool {
        self.bitmap.get(fingerprint as usize / 8).is_some_and(|byte| byte & (1 << (fingerprint % 8)) != 0)
    }
}
