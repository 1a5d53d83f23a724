//! Errors of handoffs and references.

use std::time::Duration;

use super::{Escaped, LimitError, PeerDescription, SessionError, define_error};

define_error! {
    /// Why a handoff failed or a reference broke. A broken reference never recovers.
    #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
    pub enum ReferenceError {
        /// The session with the host, or with the giver of a placeholder, ended.
        #[error("{0}")]
        0 => Session(#[source] SessionError),
        /// The host neither confirmed nor refused the reference in time.
        #[error(
            "{peer} did not confirm the reference within handoff_timeout = {timeout:?}: \
             it has stopped or is unreachable, or its `advertise` address is wrong"
        )]
        1 => HandoffTimeout {
            /// The holder's `handoff_timeout`.
            timeout: Duration,
            /// The host, or the giver if it had not named the host yet.
            peer: Box<PeerDescription>,
        },
        /// Calls that the giver made before the gift did not reach the host.
        #[error("the giver's earlier calls did not reach the host")]
        2 => FenceNotReached,
        /// The certificate was altered, or the host has forgotten the reference that issued it.
        #[error("the host does not recognize the certificate: it was altered, or its giver's reference has ended")]
        3 => InvalidCertificate,
        /// The certificate names another node.
        #[error("the certificate names another recipient")]
        4 => WrongRecipient,
        /// The certificate was presented after its expiry.
        #[error("the certificate was presented after its certificate_ttl")]
        5 => CertificateExpired,
        /// The certificate was presented before.
        #[error("the certificate was already redeemed")]
        6 => AlreadyRedeemed,
        /// The object belonged to an earlier process of the host.
        #[error("the host restarted after the certificate was issued")]
        7 => HostRestarted,
        /// The host publishes no object under the URI's secret.
        #[error("the host publishes no object under this URI")]
        8 => NotPublished,
        /// Only the host of an object can publish it.
        #[error("only a reference to a local object can be published")]
        9 => NotLocal,
        /// A giver revoked this gift or one that it descends from.
        #[error("the gift was revoked")]
        10 => Revoked,
        /// The lifetime of the gift has ended.
        #[error("the gift's lifetime (its grant, or gift_lifetime) has ended")]
        11 => GiftExpired,
        /// The giver's grant forbids onward gifts.
        #[error("the giver's grant forbids onward gifts")]
        12 => OnwardGiftForbidden,
        /// The call behind a pipelined reference failed or returned no reference.
        #[error("the pipelined call failed or returned no reference")]
        13 => PipelineFailed,
        /// The handoff exceeds a limit of the giver, the recipient or the host.
        #[error("{0}")]
        14 => Limit(#[from] LimitError),
        /// The object has none of the methods of the expected interface.
        #[error("expected interface {expected:?}, but the object implements {actual:?}, which has none of its methods")]
        15 => InterfaceMismatch {
            /// The interface of the reference type.
            expected: String,
            /// The interface of the object.
            actual: String,
        },
        /// A grant names a method that the reference's interface lacks.
        #[error("the grant names method {method:?}, which interface {interface:?} does not have")]
        16 => UnknownGrantMethod {
            /// The interface of the reference.
            interface: String,
            /// The name in the grant.
            method: String,
        },
        /// A detached call, or a call before the gift, was dropped at its deadline.
        #[error("an earlier call, detached or made before the gift, was dropped because it did not start in time")]
        17 => CallDropped,
        /// The host did not confirm a revocation in time.
        #[error("the host did not confirm the revocation within handoff_timeout = {timeout:?}; it is still under way")]
        18 => RevocationTimeout {
            /// The giver's `handoff_timeout`.
            timeout: Duration,
        },
        /// The large payload of an earlier call did not reach the host.
        #[error("the large payload of an earlier call was not completed")]
        19 => IncompleteCall,
        /// The host has restarted, and cannot honor the reference's restore token.
        #[error(
            "the host restarted and refused to restore the reference: its state directory was lost, copied or damaged, \
             or the token is older than restore_token_lifetime or than the entries within max_logged_revocations"
        )]
        32 => RestoreRefused,
        /// The host of a persistent object did not return in time.
        #[error("{peer} has stopped, and was not reached again in time: the limit of {timeout:?} has expired")]
        33 => RestoreTimeout {
            /// The token's `restore_token_lifetime`, or for a gift its giver's `handoff_timeout`.
            timeout: Duration,
            /// The host.
            peer: Box<PeerDescription>,
        },
        /// The host's object loader has no object with the key.
        #[error("the persistent object no longer exists")]
        34 => ObjectNotFound,
        /// The host's object loader returned an error, panicked or exceeded `call_timeout`.
        #[error("the host could not load the persistent object: {}", Escaped(.0))]
        35 => LoadFailed(String),
        /// Only a node with a state directory can host a persistent object.
        #[error("the node was started without `state_directory`")]
        36 => NoStateDirectory,
        /// An object can become persistent only through a reference without restrictions.
        #[error(
            "the reference has a grant, a revoker or a traffic class, which its key cannot keep; \
             restrict the result of `host_persistent` or `load_persistent` instead"
        )]
        37 => Restricted,
        /// The host lacks the traffic class, or the giver's publication does not list it.
        #[error(
            "cannot select traffic class {class:?}: the host's `traffic_classes` and the giver's publication allow \
             only {selectable:?}"
        )]
        48 => ClassNotSelectable {
            /// The class that the giver has named.
            class: String,
            /// The classes that the giver may select.
            selectable: Vec<String>,
        },
        /// The host runs a release without traffic classes.
        #[error("cannot select traffic class {0:?}: the host runs a release of Tercet without traffic classes")]
        49 => ClassesUnsupported(String),
    }
}

impl ReferenceError {
    #[doc(hidden)]
    pub fn handoff_timeout(timeout: Duration, peer: PeerDescription) -> Self {
        Self::HandoffTimeout { timeout, peer: peer.into() }
    }
}
