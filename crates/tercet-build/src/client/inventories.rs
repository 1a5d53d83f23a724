//! Which shards can hold a key: its candidates, and those that have reported a misplaced file with its fingerprint.
//!
//! `journal/bugs/tercet-build/search-asks-every-shard.md` shows that these include every shard with a confirmed file.

use std::{
    collections::{BTreeSet, HashMap},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tercet::{NodeId, ReferenceState, Remote, ReplicaSet};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    BuildError, Digest, Result,
    inventory::{FINGERPRINT_COUNT, compute_fingerprint},
    lease::Lease,
    member::{get_member, wait_for_member},
    placement::{UPDATE_INTERVAL, list_candidates},
    shard::ShardRef,
};

/// Limits the wait for a report, of which the first needs a scan.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_hours(24);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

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
}

/// While `lease` lasts, a shard has confirmed only the files for which it is a candidate, and those in `bitmap`.
struct Inventory {
    shard: ShardRef,
    /// Has one bit for each fingerprint, or is empty if none is set.
    bitmap: Vec<u8>,
    lease: Lease,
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
        let select_digests = |id| {
            // Any other shard can have taken any file, from a client that still reaches it.
            let inventory = state.inventories.get(&id).filter(|inventory| is_list_current && inventory.is_current());
            let selected_keys = keys.iter().filter(|(digest, candidate_ids)| {
                candidate_ids.contains(&id)
                    || inventory.is_none_or(|inventory| inventory.has_fingerprint(compute_fingerprint(&digest.hash)))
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
            *self.state.lock() = State { shard_ids: shard_ids.clone(), inventories: HashMap::new() };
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
        loop {
            let earliest_retry = sleep(RETRY_INTERVAL);
            if let Ok(shard) = wait_for_member(&self.members, id).await {
                let Err(error) = self.read_reports(id, shard, shard_ids).await;
                tracing::debug!(%id, %error, "the subscription to a shard's misplaced files has ended");
                self.state.lock().inventories.remove(&id);
            }
            earliest_retry.await;
        }
    }

    /// Applies the reports of one subscription until it fails, or `shard` is no longer the member's reference.
    async fn read_reports(&self, id: NodeId, shard: ShardRef, shard_ids: &Arc<[NodeId]>) -> Result<Infallible> {
        let apply_reports = async {
            let subscription = shard.subscribe(shard_ids.to_vec()).await?.with_timeout(SUBSCRIPTION_TIMEOUT);
            loop {
                let mut lease = Lease::start(Duration::ZERO);
                let report = subscription.read_fingerprints().cancel_on_drop().await??;
                lease.duration = report.lease_duration;
                let mut state = self.state.lock();
                let create_inventory = || Inventory { shard: shard.clone(), bitmap: Vec::new(), lease };
                let inventory = state.inventories.entry(id).or_insert_with(create_inventory);
                inventory.add_fingerprints(&report.fingerprints);
                inventory.lease = lease;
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

impl Inventory {
    fn is_current(&self) -> bool {
        self.lease.is_valid() && self.shard.state() == ReferenceState::Healthy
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
