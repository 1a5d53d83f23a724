//! Which node gets a new blob, record or job.
//!
//! A blob or record goes to one of its candidates: the first shards that rendezvous hashing selects for its digest. The
//! first of them is its home. A shard whose disk refuses it is skipped. Nothing is moved when shards join.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tercet::{NodeId, Remote, Replica, ReplicaSet};
use tokio::sync::watch;

use crate::{BuildError, Digest, Result, lease::Lease, member::get_member};

/// The number of candidates of a key.
pub const CANDIDATE_COUNT: usize = 3;
/// A node is avoided for this long after its disk or another local resource has failed.
const FAILURE_PERIOD: Duration = Duration::from_secs(30);
/// A gateway relies on a reading of its list for this long.
pub const LIST_LEASE_DURATION: Duration = Duration::from_secs(2);
/// The time that an operator has for making one change to every list.
const MAX_LIST_SKEW: Duration = Duration::from_secs(2);
/// A new shard confirms nothing for this long, so that every gateway lists it by then.
pub const SHARD_JOIN_DELAY: Duration = MAX_LIST_SKEW.saturating_add(LIST_LEASE_DURATION);
/// The interval at which a list is checked for changes.
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

/// The name of a file on a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Key {
    /// A blob.
    Blob(Digest),
    /// A record.
    Record(Digest),
}

impl Key {
    /// Returns the one of `shard_ids` that is the home of this key.
    pub fn find_home(self, shard_ids: &[NodeId]) -> Option<NodeId> {
        let (Self::Blob(digest) | Self::Record(digest)) = self;
        tercet::choose_id_by_key(shard_ids.iter().copied(), &digest.hash)
    }
}

/// Returns `shard_ids` in the order in which each would become the home of `key` if those before it left.
pub fn rank_shards(key: &[u8], shard_ids: &[NodeId]) -> impl Iterator<Item = NodeId> {
    let mut shard_ids = shard_ids.to_vec();
    std::iter::from_fn(move || {
        let home_id = tercet::choose_id_by_key(shard_ids.iter().copied(), key)?;
        shard_ids.retain(|id| *id != home_id);
        Some(home_id)
    })
}

/// Returns the candidates of `hash` among `shard_ids`, starting with its home.
pub fn list_candidates(hash: &[u8; 32], shard_ids: &[NodeId]) -> Vec<NodeId> {
    rank_shards(hash, shard_ids).take(CANDIDATE_COUNT).collect()
}

/// Returns whether `id` is a candidate of `hash` among `shard_ids`.
pub fn is_candidate(id: NodeId, hash: &[u8; 32], shard_ids: &[NodeId]) -> bool {
    rank_shards(hash, shard_ids).take(CANDIDATE_COUNT).any(|candidate_id| candidate_id == id)
}

/// Chooses among the healthy members of a set, and avoids those that have just failed or joined.
#[derive(Clone)]
pub struct MemberChooser<R> {
    pub members: ReplicaSet<R>,
    /// While it is not valid, as after a pause, `members` can lack a shard on which others have confirmed files.
    pub list_lease: Option<watch::Receiver<Lease>>,
    /// Has an entry for every node that has ever been a member.
    avoidances: Arc<Mutex<HashMap<NodeId, Avoidance>>>,
}

/// The times until which a node is avoided.
#[derive(Clone, Copy, Default)]
struct Avoidance {
    /// `None` while the node is no member, so that the delay also applies when it returns.
    join_end: Option<Instant>,
    failure_end: Option<Instant>,
}

impl<R: Remote> MemberChooser<R> {
    /// Creates a chooser that avoids each member for `join_delay`. The initial ones can be new to other nodes too.
    pub fn new(members: ReplicaSet<R>, join_delay: Duration) -> Self {
        let avoidance = Avoidance { join_end: Some(Instant::now() + join_delay), failure_end: None };
        let avoidances = Arc::new(Mutex::new(members.list_ids().into_iter().map(|id| (id, avoidance)).collect()));
        tokio::spawn(record_joins(Arc::downgrade(&avoidances), members.clone(), join_delay));
        Self { members, list_lease: None, avoidances }
    }

    /// Fails while the list may be out of date.
    pub fn check_list(&self) -> Result<()> {
        match self.list_lease.as_ref().is_none_or(|lease| lease.borrow().is_valid()) {
            true => Ok(()),
            false => {
                Err(BuildError::Unavailable(format!("the URI files were not read within {LIST_LEASE_DURATION:?}")))
            }
        }
    }

    /// Avoids `id` for [`FAILURE_PERIOD`].
    pub fn record_failure(&self, id: NodeId) {
        self.avoidances.lock().entry(id).or_default().failure_end = Some(Instant::now() + FAILURE_PERIOD);
    }

    /// Returns whether `id` was a member, and no longer is.
    pub fn has_left(&self, id: NodeId) -> bool {
        self.members.get_handle(id).is_none() && self.avoidances.lock().contains_key(&id)
    }

    /// Returns whether `id` has been a member for the join delay.
    pub fn has_joined(&self, id: NodeId) -> bool {
        self.avoidances
            .lock()
            .get(&id)
            .and_then(|avoidance| avoidance.join_end)
            .is_some_and(|end| end <= Instant::now())
    }

    /// Returns the time until which `id` is avoided after a failure, unless that has passed.
    fn find_failure_end(&self, id: NodeId) -> Option<Instant> {
        self.avoidances.lock().get(&id)?.failure_end.filter(|end| *end > Instant::now())
    }

    /// Returns the shards that may confirm `digest`: its candidates, and one more for each whose disk has just refused a write.
    pub fn list_destinations(&self, digest: Digest) -> Vec<NodeId> {
        let (shard_ids, mut ids, mut candidate_count) = (self.members.list_ids(), Vec::new(), 0);
        let mut ranked_ids = rank_shards(&digest.hash, &shard_ids);
        while candidate_count < CANDIDATE_COUNT
            && let Some(id) = ranked_ids.next()
        {
            candidate_count += usize::from(!self.has_failed(id));
            ids.push(id);
        }
        ids
    }

    /// Returns whether a file of `digest` on the shard `id` may be confirmed.
    pub fn can_confirm(&self, id: NodeId, digest: Digest) -> bool {
        self.check_list().is_ok() && self.has_joined(id) && self.list_destinations(digest).contains(&id)
    }

    /// Returns whether `id` has failed within [`FAILURE_PERIOD`].
    pub fn has_failed(&self, id: NodeId) -> bool {
        self.find_failure_end(id).is_some()
    }

    /// Returns the shard that should store the blob `digest`. If all have failed, it is the one that failed first.
    ///
    /// `refusing_ids` come last. Any other can have failed for a larger blob.
    pub fn choose_by_digest(&self, digest: Digest, refusing_ids: &HashSet<NodeId>) -> Result<(NodeId, R)> {
        self.check_list()?;
        let ids = self.list_destinations(digest).into_iter().filter(|&id| self.has_joined(id));
        let shards = ids.filter_map(|id| Some((id, get_member(&self.members, id).ok()?)));
        let describe_error = || BuildError::Unavailable(format!("no shard that can store {digest} is healthy"));
        shards.min_by_key(|(id, _)| (refusing_ids.contains(id), self.find_failure_end(*id))).ok_or_else(describe_error)
    }

    /// Returns a member with a low load that is not in `avoided_ids`, or else the one whose last entry there is the earliest.
    pub async fn choose_by_load(&self, avoided_ids: &[NodeId]) -> Result<Replica<R>> {
        let compute_rank = |id| {
            (avoided_ids.iter().rposition(|&avoided_id| avoided_id == id), !self.has_joined(id) || self.has_failed(id))
        };
        // Each rejected choice counts as load, so another member soon has less.
        let (mut rejected_replicas, mut better_id) = (Vec::new(), None);
        loop {
            let replica = self.members.choose_by_load().await?;
            let rank = compute_rank(replica.id);
            let is_better = |&id: &NodeId| compute_rank(id) < rank && get_member(&self.members, id).is_ok();
            if rank == (None, false) {
                return Ok(replica);
            }
            better_id = better_id.filter(is_better).or_else(|| self.members.list_ids().into_iter().find(is_better));
            if better_id.is_none() {
                return Ok(replica);
            }
            rejected_replicas.push(replica);
        }
    }
}

/// Moves `id` to the end of `avoided_ids`, so that [`MemberChooser::choose_by_load`] tries every other member first.
pub fn avoid_member(avoided_ids: &mut Vec<NodeId>, id: NodeId) {
    avoided_ids.retain(|&avoided_id| avoided_id != id);
    avoided_ids.push(id);
}

async fn record_joins<R: Remote>(
    avoidances: Weak<Mutex<HashMap<NodeId, Avoidance>>>,
    members: ReplicaSet<R>,
    join_delay: Duration,
) {
    while let Some(avoidances) = avoidances.upgrade() {
        let ids = members.list_ids();
        for (_, avoidance) in avoidances.lock().iter_mut().filter(|(id, _)| ids.binary_search(id).is_err()) {
            avoidance.join_end = None;
        }
        for id in ids {
            avoidances.lock().entry(id).or_default().join_end.get_or_insert_with(|| Instant::now() + join_delay);
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
