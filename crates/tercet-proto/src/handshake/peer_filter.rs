//! The application's choice of peers.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use crate::NodeId;

/// A peer that is about to have a session with this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Introduction {
    /// The peer's node ID.
    pub peer: NodeId,
    /// The node whose gift has led to the handshake: it gave the peer a reference to this node's object, or gave this node
    /// one to the peer's. In a chain of gifts, it is the last giver. A restoration names the giver of the session that it
    /// continues, and after a refusal the other givers of its references. It is `None` for a URI, and for a certificate that has expired.
    pub giver: Option<NodeId>,
}

/// Decides whether a node may have a session with a peer, whichever of them dials.
///
/// It runs only in [`HandshakeJob::run`](crate::HandshakeJob::run). For an incoming handshake, that is after the peer's
/// first message and credential were authenticated, and before a session or a ticket exists.
#[derive(Clone, derive_more::Debug)]
pub struct PeerFilter(#[debug(skip)] Arc<dyn Fn(Introduction) -> bool + Send + Sync>);

impl PeerFilter {
    /// Accepts the peers for which `is_allowed` returns true. A panic refuses the peer.
    pub fn new(is_allowed: impl Fn(Introduction) -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(is_allowed))
    }

    pub(super) fn allows(&self, introduction: Introduction) -> bool {
        catch_unwind(AssertUnwindSafe(|| self.0(introduction))).unwrap_or(false)
    }
}
