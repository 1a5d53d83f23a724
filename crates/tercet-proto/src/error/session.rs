//! Errors of sessions.

use std::time::Duration;

use super::{Escaped, LimitError, PeerDescription, define_error};

define_error! {
    /// Why a session ended or could not be established.
    #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
    pub enum SessionError {
        /// The host advertises no address.
        #[error("the host has no address, because it was started without `listen`")]
        0 => NoUsableAddress,
        /// The handshake got no answer.
        #[error(
            "{peer} did not answer within handoff_timeout = {timeout:?}: \
             it has stopped or is unreachable, its `advertise` address is wrong, or a node with another key has it"
        )]
        1 => HandshakeTimeout {
            /// The initiator's `handoff_timeout`.
            timeout: Duration,
            /// The host.
            peer: Box<PeerDescription>,
        },
        /// The peers speak different protocol versions.
        #[error("protocol version mismatch: this node speaks version {local}, the peer version {remote}")]
        2 => VersionMismatch {
            /// This node's version.
            local: u8,
            /// The peer's version.
            remote: u8,
        },
        /// The peer no longer knows the session.
        #[error("the peer reset the session: it restarted, or ended the session earlier")]
        3 => Reset,
        /// The peer was silent, or acknowledged nothing, for the lease.
        #[error("{peer} did not respond within lease_duration = {lease_duration:?}")]
        4 => LeaseExpired {
            /// The session's lease.
            lease_duration: Duration,
            /// The silent peer.
            peer: Box<PeerDescription>,
        },
        /// The session had no references and no calls.
        #[error("the session was closed as idle")]
        5 => Idle,
        /// The peer shut down.
        #[error("the peer shut down")]
        6 => Shutdown,
        /// An operator evicted the peer.
        #[error("the session was evicted")]
        7 => Evicted,
        /// One of the two nodes sent an invalid frame.
        #[error("protocol violation: {}", Escaped(.0))]
        8 => ProtocolViolation(String),
        /// The session exceeds a limit of one of the two nodes.
        #[error("{0}")]
        9 => Limit(#[from] LimitError),
        /// This node shut down.
        #[error("this node has shut down")]
        10 => LocalShutdown,
        /// The peer is shutting down, and grants no new references.
        #[error("the peer is shutting down, and grants no new references")]
        11 => Draining,
        /// The peer's machine reported that nothing listens on the peer's port.
        #[error("nothing listens on the port of {0}: its process has stopped, or its `advertise` address is wrong")]
        12 => PortClosed(Box<PeerDescription>),
        /// None of the host's addresses resolves and is allowed by the dialling policy.
        #[error("no address of {0} resolves and is within allowed_networks")]
        13 => UnusableAddresses(Box<PeerDescription>),
        /// The peer's filter refused this node.
        #[error("the peer_filter of {0} refused this node")]
        14 => PeerRefused(Box<PeerDescription>),
        /// This node's filter refused the peer.
        #[error("this node's peer_filter refused {0}")]
        15 => PeerNotAllowed(Box<PeerDescription>),
        /// The peer stopped for a planned restart. Its successor may still run a call of a first message.
        #[error("the peer restarted")]
        16 => Restarted,
    }
}

/// These matches have no default arm, so that a new variant needs a decision in each.
impl SessionError {
    /// Whether the host of an established session that has ended so may have a successor, which restores its references.
    pub(crate) fn allows_restoration(&self) -> bool {
        use SessionError::*;
        match self {
            Reset | Restarted | LeaseExpired { .. } | Shutdown | Idle | Limit(_) | Unrecognized(_) => true,
            Evicted | ProtocolViolation(_) | LocalShutdown => false,
            // These end no established session.
            NoUsableAddress | HandshakeTimeout { .. } | VersionMismatch { .. } | Draining | PortClosed(_) => false,
            UnusableAddresses(_) | PeerRefused(_) | PeerNotAllowed(_) => false,
        }
    }

    /// Whether a handshake that has failed so may succeed later, because neither node has refused the other.
    pub(crate) fn allows_another_handshake(&self) -> bool {
        use SessionError::*;
        match self {
            HandshakeTimeout { .. } | PortClosed(_) | UnusableAddresses(_) | Limit(_) => true,
            NoUsableAddress | VersionMismatch { .. } | PeerRefused(_) | PeerNotAllowed(_) => false,
            Evicted | ProtocolViolation(_) | LocalShutdown => false,
            // These end only an established session, and are no refusal of its successor.
            Reset | Restarted | LeaseExpired { .. } | Shutdown | Idle | Draining | Unrecognized(_) => true,
        }
    }
}
