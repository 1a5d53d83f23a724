//! A node's `allowed_peers` and `trusted_givers`.

use std::collections::HashSet;

use parking_lot::RwLock;
use tercet::{Introduction, NodeId};

/// The peer filter runs on Rust threads, so it consults sets instead of a Python function.
pub struct PeerSets {
    pub allowed_peers: RwLock<HashSet<NodeId>>,
    pub trusted_givers: RwLock<HashSet<NodeId>>,
}

impl PeerSets {
    /// Returns `None` if the node accepts every peer.
    pub fn new(allowed_peers: Option<HashSet<NodeId>>, trusted_givers: Option<HashSet<NodeId>>) -> Option<Self> {
        (allowed_peers.is_some() || trusted_givers.is_some()).then(|| Self {
            allowed_peers: allowed_peers.unwrap_or_default().into(),
            trusted_givers: trusted_givers.unwrap_or_default().into(),
        })
    }

    /// A trusted giver is itself allowed, since it could otherwise make no gift.
    pub fn allows(&self, Introduction { peer, giver, .. }: Introduction) -> bool {
        let givers = self.trusted_givers.read();
        self.allowed_peers.read().contains(&peer)
            || givers.contains(&peer)
            || giver.is_some_and(|id| givers.contains(&id))
    }
}
