//! Which node gets a new blob, record or job.
//!
//! A blob or record goes to its candidates: the first shards that rendezvous hashing selects for its digest. The first
//! of them is its home.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tercet::{NodeId, Remote, Replica, ReplicaSet};

use crate::{Digest, Result, member::get_member};

/// The number of candidates of a key.
pub const CANDIDATE_COUNT: usize = 3;
/// The number of copies of a confirmed file.
pub const COPY_COUNT: usize = 2;
/// A node is avoided for this long after its disk or another local resource has failed.
const FAILURE_PERIOD: Duration = Duration::from_secs(30);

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
        tercet::choose_id_by_key(shard_ids.iter().copied(), &self.digest().hash)
    }

    pub(crate) fn digest(self) -> Digest {
        let (Self::Blob(digest) | Self::Record(digest)) = self;
        digest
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

/// Chooses among the healthy members of a set, and avoids those that have just failed.
#[derive(Clone)]
pub struct MemberChooser<R> {
    pub members: ReplicaSet<R>,
    /// The time until which each node that has ever failed is avoided.
    failure_ends: Arc<Mutex<HashMap<NodeId, Instant>>>,
}

impl<R: Remote> MemberChooser<R> {
    pub fn new(members: ReplicaSet<R>) -> Self {
        Self { members, failure_ends: Arc::default() }
    }

    /// Avoids `id` for [`FAILURE_PERIOD`].
    pub fn record_failure(&self, id: NodeId) {
        self.failure_ends.lock().insert(id, Instant::now() + FAILURE_PERIOD);
    }

    /// Returns the time until which `id` is avoided after a failure, unless that has passed.
    pub fn find_failure_end(&self, id: NodeId) -> Option<Instant> {
        self.failure_ends.lock().get(&id).copied().filter(|end| *end > Instant::now())
    }

    /// Returns a member with a low load that is not in `avoided_ids`, or else the one whose last entry there is the earliest.
    pub async fn choose_by_load(&self, avoided_ids: &[NodeId]) -> Result<Replica<R>> {
        let compute_rank =
            |id| (avoided_ids.iter().rposition(|&avoided_id| avoided_id == id), self.find_failure_end(id).is_some());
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
