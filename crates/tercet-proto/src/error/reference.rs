//! Errors of handoffs and references.

use std::time::Duration;

use super::{LimitError, PeerDescription, SessionError, wire_error};

/// Why a handoff failed or a reference broke. A broken reference never recovers.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ReferenceError {
    /// The session with the host, or with the giver of a placeholder, ended.
    #[error("{0}")]
    Session(#[source] SessionError),
    /// The host neither confirmed nor refused the reference in time.
    #[error(
        "{peer} did not confirm the reference within handoff_timeout = {timeout:?}: \
         it has stopped or is unreachable, or its `advertise` address is wrong"
    )]
    HandoffTimeout {
        /// The holder's `handoff_timeout`.
        timeout: Duration,
        /// The host, or the giver if it had not named the host yet.
        peer: Box<PeerDescription>,
    },
    /// Calls that the giver made before the gift did not reach the host.
    #[error("the giver's earlier calls did not reach the host")]
    FenceNotReached,
    /// The certificate was altered, or the host has forgotten the reference that issued it.
    #[error("the host does not recognize the certificate: it was altered, or its giver's reference has ended")]
    InvalidCertificate,
    /// The certificate names another node.
    #[error("the certificate names another recipient")]
    WrongRecipient,
    /// The certificate was presented after its expiry.
    #[error("the certificate was presented after its certificate_ttl")]
    CertificateExpired,
    /// The certificate was presented before.
    #[error("the certificate was already redeemed")]
    AlreadyRedeemed,
    /// The object belonged to an earlier process of the host.
    #[error("the host restarted after the certificate was issued")]
    HostRestarted,
    /// The host publishes no object under the URI's secret.
    #[error("the host publishes no object under this URI")]
    NotPublished,
    /// Only the host of an object can publish it.
    #[error("only a reference to a local object can be published")]
    NotLocal,
    /// A giver revoked this gift or one that it descends from.
    #[error("the gift was revoked")]
    Revoked,
    /// The lifetime of the gift has ended.
    #[error("the gift's lifetime (its grant, or gift_lifetime) has ended")]
    GiftExpired,
    /// The giver's grant forbids onward gifts.
    #[error("the giver's grant forbids onward gifts")]
    OnwardGiftForbidden,
    /// The call behind a pipelined reference failed or returned no reference.
    #[error("the pipelined call failed or returned no reference")]
    PipelineFailed,
    /// The handoff exceeds a limit of the giver, the recipient or the host.
    #[error("{0}")]
    Limit(#[from] LimitError),
    /// The object has none of the methods of the expected interface.
    #[error("expected interface {expected:?}, but the object implements {actual:?}, which has none of its methods")]
    InterfaceMismatch {
        /// The interface of the reference type.
        expected: String,
        /// The interface of the object.
        actual: String,
    },
    /// A grant names a method that the reference's interface lacks.
    #[error("the grant names method {method:?}, which interface {interface:?} does not have")]
    UnknownGrantMethod {
        /// The interface of the reference.
        interface: String,
        /// The name in the grant.
        method: String,
    },
    /// A detached call, or a call before the gift, was dropped at its deadline.
    #[error("an earlier call, detached or made before the gift, was dropped because it did not start in time")]
    CallDropped,
    /// The host did not confirm a revocation in time.
    #[error("the host did not confirm the revocation within handoff_timeout = {timeout:?}; it is still under way")]
    RevocationTimeout {
        /// The giver's `handoff_timeout`.
        timeout: Duration,
    },
    /// The large payload of an earlier call did not reach the host.
    #[error("the large payload of an earlier call was not completed")]
    IncompleteCall,
    /// The peer sent an error that only a later release defines.
    #[error("the peer sent error code {0}, which only a later release of Tercet defines")]
    Unrecognized(u8),
}

wire_error!(ReferenceError {
    0 => Session(error),
    1 => HandoffTimeout { timeout, peer },
    2 => FenceNotReached,
    3 => InvalidCertificate,
    4 => WrongRecipient,
    5 => CertificateExpired,
    6 => AlreadyRedeemed,
    7 => HostRestarted,
    8 => NotPublished,
    9 => NotLocal,
    10 => Revoked,
    11 => GiftExpired,
    12 => OnwardGiftForbidden,
    13 => PipelineFailed,
    14 => Limit(error),
    15 => InterfaceMismatch { expected, actual },
    16 => UnknownGrantMethod { interface, method },
    17 => CallDropped,
    18 => RevocationTimeout { timeout },
    19 => IncompleteCall,
});

impl ReferenceError {
    #[doc(hidden)]
    pub fn handoff_timeout(timeout: Duration, peer: PeerDescription) -> Self {
        Self::HandoffTimeout { timeout, peer: peer.into() }
    }

    /// Estimates the memory that the error owns beyond its own size.
    pub(crate) fn heap_bytes(&self) -> usize {
        crate::wire::Wire::encode_to_vec(self).len()
    }
}
