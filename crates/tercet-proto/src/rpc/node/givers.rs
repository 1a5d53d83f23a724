//! The givers that have introduced the peers of live sessions, in any partition.
//!
//! A holder's gift to itself can need a session in another of its partitions. The giver of its first session introduces that too.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::NodeId;
use crate::rpc::lock::lock;

/// For each peer, one entry for each session that has a giver.
#[derive(Default)]
pub(in crate::rpc) struct Givers(Mutex<BTreeMap<NodeId, Vec<NodeId>>>);

impl Givers {
    pub fn insert(&self, peer: NodeId, giver: NodeId) {
        lock(&self.0).entry(peer).or_default().push(giver);
    }

    pub fn remove(&self, peer: NodeId, giver: NodeId) {
        let mut entries = lock(&self.0);
        let Some(givers) = entries.get_mut(&peer) else { return };
        givers.iter().position(|&own| own == giver).map(|index| givers.remove(index));
        if givers.is_empty() {
            entries.remove(&peer);
        }
    }

    /// Returns the node that introduces `peer` in a handshake for `giver`'s gift to `recipient`.
    pub fn find_introducer(&self, peer: NodeId, giver: NodeId, recipient: NodeId) -> NodeId {
        let original = (giver == recipient).then(|| lock(&self.0).get(&peer)?.first().copied());
        original.flatten().unwrap_or(giver)
    }
}
