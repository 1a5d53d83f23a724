//! Which shards to ask for a blob or record.
//!
//! Each has a home shard, chosen by its digest. A misplaced one is on another shard, because it was stored before its
//! home joined or while that was down. Nothing is moved: each client keeps an index of the misplaced ones.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Weak,
    time::Duration,
};

use futures_util::TryStreamExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tercet::{NodeId, ReplicaSet};

use crate::{
    BuildError, Digest, Result,
    member::{abandon_if_suspect, get_member},
    shard::ShardRef,
};

/// A shard whose misplaced keys do not fit is asked in every search.
pub const MAX_MISPLACED_KEYS: usize = 1 << 20;
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// The name of a file on a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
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

/// The misplaced keys of a cluster, for one list of shards.
#[derive(Default)]
pub struct PlacementIndex {
    shard_ids: Vec<NodeId>,
    /// The shards that may have misplaced keys which `misplaced_keys` lacks.
    unindexed_ids: BTreeSet<NodeId>,
    misplaced_keys: HashMap<Key, NodeId>,
}

impl PlacementIndex {
    /// Returns, for each of `shard_ids` that may store some of `digests`, those digests.
    pub fn group_blobs(&self, shard_ids: &[NodeId], digests: &[Digest]) -> HashMap<NodeId, Vec<Digest>> {
        let mut groups = HashMap::<_, Vec<_>>::new();
        for &digest in digests {
            for shard_id in self.list_candidates(shard_ids, Key::Blob(digest)) {
                groups.entry(shard_id).or_default().push(digest);
            }
        }
        groups
    }

    /// Returns those of `shard_ids` that may store `key`.
    pub fn list_candidates(&self, shard_ids: &[NodeId], key: Key) -> BTreeSet<NodeId> {
        if shard_ids != self.shard_ids {
            return shard_ids.iter().copied().collect();
        }
        let other_ids = self.unindexed_ids.iter().chain(self.misplaced_keys.get(&key));
        other_ids.copied().chain(key.find_home(shard_ids)).collect()
    }

    /// Adds the keys that `shard_id` has listed, if they fit.
    fn add_shard(&mut self, shard_id: NodeId, keys: Vec<Key>) {
        if self.misplaced_keys.len() + keys.len() < MAX_MISPLACED_KEYS {
            self.misplaced_keys.extend(keys.into_iter().map(|key| (key, shard_id)));
            self.unindexed_ids.remove(&shard_id);
        }
    }
}

/// Builds `index` anew whenever the list of `shards` changes, until it is dropped.
pub async fn maintain_index(index: Weak<Mutex<PlacementIndex>>, shards: ReplicaSet<ShardRef>) {
    let mut pending_ids = Vec::new();
    while let Some(index) = index.upgrade() {
        let shard_ids = shards.list_ids();
        if shard_ids != index.lock().shard_ids {
            pending_ids.clone_from(&shard_ids);
            let (shard_ids, unindexed_ids) = (shard_ids.clone(), shard_ids.iter().copied().collect());
            *index.lock() = PlacementIndex { shard_ids, unindexed_ids, misplaced_keys: HashMap::new() };
        }
        for shard_id in std::mem::take(&mut pending_ids) {
            match download_misplaced_keys(&shards, shard_id, &shard_ids).await {
                Ok(keys) => index.lock().add_shard(shard_id, keys),
                Err(_) => pending_ids.push(shard_id),
            }
        }
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}

async fn download_misplaced_keys(shards: &ReplicaSet<ShardRef>, id: NodeId, shard_ids: &[NodeId]) -> Result<Vec<Key>> {
    let shard = get_member(shards, id)?;
    let keys = abandon_if_suspect(&shard, shard.list_misplaced_keys(shard_ids.to_vec())).await?;
    keys.try_collect().await.map_err(|error| BuildError::Unavailable(error.to_string()))
}
