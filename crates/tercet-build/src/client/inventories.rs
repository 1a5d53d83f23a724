//! Which shards can hold a key: its candidates, and those that have reported a misplaced file with its fingerprint.
//!
//! `journal/bug-search-asks-every-shard.md` shows that these include every shard with a confirmed file.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    convert::Infallible,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet::{NodeId, ReferenceState, Remote, ReplicaSet};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    BuildError, Digest, Record, RecordCopy, Result,
    inventory::{FINGERPRINT_COUNT, REFUSAL_MARK, compute_fingerprint},
    member::{abandon_if_suspect, get_member, wait_for_member},
    placement::{CANDIDATE_COUNT, UPDATE_INTERVAL, is_candidate, list_candidates, rank_shards},
    record::read_clock_version,
    shard::{ShardRef, SubscriptionRef},
};

/// A subscription without a new file ends after this long, and its shard scans again.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_hours(24);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The longest delay of a shard's write while other shards store its inventory. The attempts then continue.
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
/// A larger inventory is too expensive to store again for each new file. It is replaced with one that includes any key.
const MAX_UPDATED_FINGERPRINTS: usize = 20_000;

/// What a client knows about the files of each shard.
pub struct Inventories {
    members: ReplicaSet<ShardRef>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The list of the current subscriptions.
    shard_ids: Arc<[NodeId]>,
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

/// The copy of an inventory that other shards keep, for a client that starts while its shard is down.
#[derive(Serialize, Deserialize)]
struct StoredInventory {
    shard_ids: Vec<NodeId>,
    fingerprints: BTreeSet<u32>,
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
        let is_list_current = *shard_ids == *state.shard_ids;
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
                while *self.members.list_ids() == *shard_ids {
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
        let mut connection =
            timeout(RETRY_INTERVAL, wait_for_member(&self.members, id)).await.ok().and_then(Result::ok);
        loop {
            let earliest_retry = sleep(RETRY_INTERVAL);
            if let Some(shard) = connection {
                let Err(error) = self.read_reports(id, shard, shard_ids).await;
                tracing::debug!(%id, %error, "the subscription to a shard's misplaced files has ended");
                if let Some(inventory) = self.state.lock().inventories.get_mut(&id) {
                    let is_unreadable = matches!(error, BuildError::Io(_));
                    inventory.status = if is_unreadable { Status::Unreadable } else { Status::Unsubscribed };
                }
            }
            if !self.state.lock().inventories.contains_key(&id) {
                self.load_inventory(id, shard_ids).await;
            }
            earliest_retry.await;
            connection = wait_for_member(&self.members, id).await.ok();
        }
    }

    /// Applies the reports of one subscription until it fails, or `shard` is no longer the member's reference.
    async fn read_reports(&self, id: NodeId, shard: ShardRef, shard_ids: &Arc<[NodeId]>) -> Result<Infallible> {
        let apply_reports = async {
            let version = read_clock_version();
            let subscription = shard.subscribe(shard_ids.to_vec()).await?.with_timeout(SUBSCRIPTION_TIMEOUT);
            let fingerprints = subscription.read_fingerprints().cancel_on_drop().await??;
            let inventory = Inventory::new(shard_ids.clone(), &BTreeSet::new(), Status::Subscribed(shard.clone()));
            let fingerprints = {
                let mut state = self.state.lock();
                state.inventories.insert(id, inventory);
                state.apply_report(id, fingerprints)
            };
            let inventory = StoredInventory { shard_ids: shard_ids.to_vec(), fingerprints };
            self.apply_later_reports(id, subscription, version, inventory).await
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

    /// Stores `inventory` on other shards, and again before it acknowledges each report of a new file.
    async fn apply_later_reports(
        &self,
        id: NodeId,
        subscription: SubscriptionRef,
        mut version: u64,
        mut inventory: StoredInventory,
    ) -> Result<Infallible> {
        let mut is_stored = false;
        loop {
            is_stored =
                is_stored || timeout(STORE_TIMEOUT, self.store_inventory(id, version, &inventory)).await == Ok(true);
            let mut report = pin!(subscription.read_fingerprints().cancel_on_drop());
            let fingerprints = loop {
                let store_again = async {
                    sleep(RETRY_INTERVAL).await;
                    self.store_inventory(id, version, &inventory).await
                };
                tokio::select! {
                    fingerprints = &mut report => break fingerprints??,
                    result = store_again, if !is_stored => is_stored = result,
                }
            };
            let fingerprints = self.state.lock().apply_report(id, fingerprints);
            if inventory.add_fingerprints(fingerprints) {
                (version, is_stored) = (read_clock_version().max(version + 1), false);
            }
        }
    }

    /// Stores `inventory` on [`CANDIDATE_COUNT`] shards other than `id`. Returns false if none has taken it.
    async fn store_inventory(&self, id: NodeId, version: u64, inventory: &StoredInventory) -> bool {
        let record =
            Record { version, content: serde_json::to_vec(inventory).expect("IDs and numbers are JSON").into() };
        let write_copy = async |other_id| {
            let shard = get_member(&self.members, other_id)?;
            abandon_if_suspect(&shard, shard.write_inventory(id, record.clone())).await
        };
        let (mut shard_ids, refusing_ids) = (self.members.list_ids(), self.state.lock().refusing_ids.clone());
        shard_ids.retain(|other_id| *other_id != id);
        let groups: (Vec<_>, Vec<_>) = shard_ids.iter().partition(|other_id| !refusing_ids.contains(other_id));
        let mut ranked_ids = rank_shards(id.as_bytes(), &groups.0).chain(rank_shards(id.as_bytes(), &groups.1));
        let mut copy_count = 0;
        while let other_ids @ [_, ..] = &Vec::from_iter(ranked_ids.by_ref().take(CANDIDATE_COUNT - copy_count))[..] {
            copy_count += join_all(other_ids.iter().copied().map(&write_copy)).await.iter().flatten().count();
        }
        copy_count > 0 || shard_ids.is_empty()
    }

    /// Adopts the latest copy of the inventory of `id` that any healthy shard has.
    async fn load_inventory(&self, id: NodeId, shard_ids: &[NodeId]) {
        let read_copy = async |&other_id| {
            let shard = get_member(&self.members, other_id)?;
            abandon_if_suspect(&shard, shard.read_inventory(id)).await
        };
        let copies: Vec<Result<RecordCopy>> = join_all(shard_ids.iter().map(read_copy)).await;
        let latest = copies.iter().flatten().filter_map(RecordCopy::as_record).max_by_key(|record| record.version);
        if let Some(Ok(stored)) = latest.map(|record| serde_json::from_slice::<StoredInventory>(&record.content)) {
            let common_ids = intersect_lists(&stored.shard_ids, shard_ids);
            let inventory = Inventory::new(common_ids, &stored.fingerprints, Status::Unsubscribed);
            self.state.lock().inventories.insert(id, inventory);
        }
    }
}

impl StoredInventory {
    /// Returns whether the inventory has changed.
    fn add_fingerprints(&mut self, mut fingerprints: BTreeSet<u32>) -> bool {
        // Every shard is a candidate among no others, so an empty list already includes any key.
        if self.shard_ids.is_empty() || fingerprints.is_subset(&self.fingerprints) {
            return false;
        }
        self.fingerprints.append(&mut fingerprints);
        if self.fingerprints.len() > MAX_UPDATED_FINGERPRINTS {
            (self.shard_ids, self.fingerprints) = Default::default();
        }
        true
    }
}

impl State {
    /// Records what the shard `id` has reported, and returns the fingerprints of its files.
    fn apply_report(&mut self, id: NodeId, mut fingerprints: BTreeSet<u32>) -> BTreeSet<u32> {
        self.refusing_ids.extend(fingerprints.remove(&REFUSAL_MARK).then_some(id));
        self.inventories.entry(id).and_modify(|inventory| inventory.add_fingerprints(&fingerprints));
        fingerprints
    }

    fn replace_list(&mut self, shard_ids: Arc<[NodeId]>) {
        self.inventories.retain(|id, _| shard_ids.binary_search(id).is_ok());
        for inventory in self.inventories.values_mut() {
            inventory.shard_ids = intersect_lists(&inventory.shard_ids, &shard_ids);
            inventory.status = Status::Unsubscribed;
        }
        self.shard_ids = shard_ids;
    }
}

impl Inventory {
    fn new(shard_ids: Arc<[NodeId]>, fingerprints: &BTreeSet<u32>, status: Status) -> Self {
        let mut inventory = Self { shard_ids, bitmap: Vec::new(), status };
        inventory.add_fingerprints(fingerprints);
        inventory
    }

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

/// Returns those of `ids` that are also in `sorted_ids`.
fn intersect_lists(ids: &[NodeId], sorted_ids: &[NodeId]) -> Arc<[NodeId]> {
    ids.iter().copied().filter(|id| sorted_ids.binary_search(id).is_ok()).collect()
}
