//! Which node gets a new blob, record or job.
//!
//! A blob or record has a home shard, chosen by its digest. It is on another shard if it was stored before its home
//! joined, or while that was down or full. Nothing is moved.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tercet::{NodeId, Remote, Replica, ReplicaSet};

use crate::{Digest, Result, member::get_member};

/// A node is avoided for this long after its disk or another local resource has failed.
const FAILURE_PERIOD: Duration = Duration::from_secs(30);
/// A new shard is avoided for this long, so that every gateway lists it before it stores anything.
pub const SHARD_JOIN_DELAY: Duration = Duration::from_secs(2);
const UPDATE_INTERVAL: Duration = Duration::from_millis(250);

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

    /// Returns `shard_ids` in the order in which each would become the home if those before it left.
    pub(crate) fn rank_shards(self, mut shard_ids: Vec<NodeId>) -> impl Iterator<Item = NodeId> {
        std::iter::from_fn(move || self.find_home(&shard_ids).inspect(|home_id| shard_ids.retain(|id| id != home_id)))
    }
}

/// Chooses among the healthy members of a set, and avoids those that have just failed or joined unless no other is left.
#[derive(Clone)]
pub struct MemberChooser<R> {
    pub members: ReplicaSet<R>,
    /// For every node that has ever been a member, the time until which it is avoided.
    avoidance_ends: Arc<Mutex<HashMap<NodeId, Instant>>>,
}

impl<R: Remote> MemberChooser<R> {
    /// Creates a chooser that avoids each later member for `join_delay`.
    pub fn new(members: ReplicaSet<R>, join_delay: Duration) -> Self {
        let avoidance_ends = members.list_ids().into_iter().map(|id| (id, Instant::now()));
        let avoidance_ends = Arc::new(Mutex::new(avoidance_ends.collect()));
        tokio::spawn(record_joins(Arc::downgrade(&avoidance_ends), members.clone(), join_delay));
        Self { members, avoidance_ends }
    }

    /// Avoids `id` for [`FAILURE_PERIOD`].
    pub fn record_failure(&self, id: NodeId) {
        self.avoidance_ends.lock().insert(id, Instant::now() + FAILURE_PERIOD);
    }

    /// Returns whether `id` was a member, and no longer is.
    pub fn has_left(&self, id: NodeId) -> bool {
        self.members.get_handle(id).is_none() && self.avoidance_ends.lock().contains_key(&id)
    }

    /// Returns the member `id` if it is healthy and not avoided.
    pub fn get_preferred_member(&self, id: NodeId) -> Option<R> {
        let is_preferred = self.avoidance_ends.lock().get(&id).is_some_and(|end| *end <= Instant::now());
        get_member(&self.members, id).ok().filter(|_| is_preferred)
    }

    /// Returns the member that should store the blob `digest`.
    pub async fn choose_by_digest(&self, digest: Digest) -> Result<(NodeId, R)> {
        let mut ids = Key::Blob(digest).rank_shards(self.members.list_ids());
        match ids.find_map(|id| Some((id, self.get_preferred_member(id)?))) {
            Some(choice) => Ok(choice),
            None => Ok(self.members.choose_by_load().await.map(|replica| (replica.id, replica.reference))?),
        }
    }

    /// Returns a member with a low load. It also avoids `avoided_ids`.
    pub async fn choose_by_load(&self, avoided_ids: &[NodeId]) -> Result<Replica<R>> {
        let is_preferred = |id| !avoided_ids.contains(&id) && self.get_preferred_member(id).is_some();
        // Each rejected choice counts as load, so another member soon has less.
        let mut rejected_replicas = Vec::new();
        loop {
            let replica = self.members.choose_by_load().await?;
            if is_preferred(replica.id) || !self.members.list_ids().into_iter().any(is_preferred) {
                return Ok(replica);
            }
            rejected_replicas.push(replica);
        }
    }
}

async fn record_joins<R: Remote>(
    avoidance_ends: Weak<Mutex<HashMap<NodeId, Instant>>>,
    members: ReplicaSet<R>,
    join_delay: Duration,
) {
    while let Some(avoidance_ends) = avoidance_ends.upgrade() {
        for id in members.list_ids() {
            avoidance_ends.lock().entry(id).or_insert_with(|| Instant::now() + join_delay);
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
