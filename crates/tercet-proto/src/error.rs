//! Errors of calls, references, streams and sessions. Text from a peer is escaped when displayed.

use std::fmt;
use std::time::Duration;

use crate::wire::{wire_enum, wire_struct};

/// Failure of a call, classified by whether the method executed.
///
/// ```
/// # use tercet_proto::CallError;
/// fn can_repeat(error: &CallError, is_idempotent: bool) -> bool {
///     match error {
///         CallError::NotExecuted(_) => true,
///         CallError::OutcomeUnknown(_) => is_idempotent,
///     }
/// }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The method has not run and never will. Calling again is safe.
    #[error("call was not executed: {0}")]
    NotExecuted(RejectReason),
    /// The method ran at most once, and may still run. The library never calls it again.
    #[error("call outcome is unknown: {0}")]
    OutcomeUnknown(UnknownReason),
}

/// Why a call was not executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RejectReason {
    /// The reference broke before the call started.
    #[error("the reference is broken: {0}")]
    BrokenReference(ReferenceError),
    /// The object has no method of this name.
    #[error("the object has no method {method:?}")]
    UnknownMethod {
        /// The called method.
        method: String,
    },
    /// The arguments could not be encoded or decoded.
    #[error("invalid arguments: {}", Escaped(.0))]
    InvalidArguments(String),
    /// The reference's grant does not include the method.
    #[error("method {method:?} is outside the grant, which allows {granted:?}")]
    NotGranted {
        /// The called method.
        method: String,
        /// The methods that the grant allows.
        granted: Vec<String>,
    },
    /// The call exceeds a limit of the caller or the host.
    #[error("{0}")]
    Limit(LimitError),
    /// The host is shutting down.
    #[error("the host is shutting down")]
    ShuttingDown,
}

wire_enum!(RejectReason {
    0 => BrokenReference(error),
    1 => UnknownMethod { method },
    2 => InvalidArguments(cause),
    3 => NotGranted { method, granted },
    4 => Limit(error),
    5 => ShuttingDown,
});

/// Why the outcome of a call is unknown.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum UnknownReason {
    /// The call made no progress for its timeout.
    #[error(
        "no progress within the call timeout of {timeout:?}; the call may still run, \
         for example after a slow earlier call on the same reference"
    )]
    Timeout {
        /// The call's timeout.
        timeout: Duration,
    },
    /// The caller cancelled the call.
    #[error("the caller cancelled the call; it may still run")]
    Cancelled,
    /// The handler panicked.
    #[error("the handler panicked: {}", Escaped(.0))]
    HandlerPanicked(String),
    /// The result could not be encoded, delivered or decoded.
    #[error("invalid result: {}", Escaped(.0))]
    InvalidResult(String),
    /// The reference broke after the call was transmitted.
    #[error("the reference broke after the call was sent: {0}")]
    BrokenReference(ReferenceError),
}

wire_enum!(UnknownReason {
    0 => Timeout { timeout },
    1 => Cancelled,
    2 => HandlerPanicked(message),
    3 => InvalidResult(cause),
    4 => BrokenReference(error),
});
wire_enum!(CallError { 0 => NotExecuted(reason), 1 => OutcomeUnknown(reason) });

/// Why a handoff failed or a reference broke. A broken reference never recovers.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ReferenceError {
    /// The session with the host, or with the giver of a placeholder, ended.
    #[error("{0}")]
    Session(SessionError),
    /// The host neither confirmed nor refused the reference in time.
    #[error(
        "the host did not confirm the reference within handoff_timeout = {timeout:?}: \
         it is unreachable, another node has its address, or the giver's earlier calls are missing"
    )]
    HandoffTimeout {
        /// The holder's `handoff_timeout`.
        timeout: Duration,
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
    Limit(LimitError),
}

wire_enum!(ReferenceError {
    0 => Session(error),
    1 => HandoffTimeout { timeout },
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
});

/// Why a session ended or could not be established.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum SessionError {
    /// The host has no address that resolves and that the dialling policy allows.
    #[error("the host has no address that resolves and is within allowed_networks")]
    NoUsableAddress,
    /// The handshake got no answer.
    #[error(
        "the host did not answer within handoff_timeout = {timeout:?}: \
         it is unreachable, or another node has its address"
    )]
    HandshakeTimeout {
        /// The initiator's `handoff_timeout`.
        timeout: Duration,
    },
    /// The peers speak different protocol versions.
    #[error("protocol version mismatch: this node speaks version {local}, the peer version {remote}")]
    VersionMismatch {
        /// This node's version.
        local: u8,
        /// The peer's version.
        remote: u8,
    },
    /// The peer no longer knows the session.
    #[error("the peer reset the session: it restarted, or ended the session earlier")]
    Reset,
    /// The peer was silent, or acknowledged nothing, for the lease.
    #[error("the peer did not respond within lease_duration = {lease_duration:?}")]
    LeaseExpired {
        /// The session's lease.
        lease_duration: Duration,
    },
    /// The session had no references and no calls.
    #[error("the session was closed as idle")]
    Idle,
    /// One of the two nodes shut down.
    #[error("the node shut down")]
    Shutdown,
    /// An operator evicted the peer.
    #[error("the session was evicted")]
    Evicted,
    /// One of the two nodes sent an invalid frame.
    #[error("protocol violation: {}", Escaped(.0))]
    ProtocolViolation(String),
    /// The session exceeds a limit of one of the two nodes.
    #[error("{0}")]
    Limit(LimitError),
}

wire_enum!(SessionError {
    0 => NoUsableAddress,
    1 => HandshakeTimeout { timeout },
    2 => VersionMismatch { local, remote },
    3 => Reset,
    4 => LeaseExpired { lease_duration },
    5 => Idle,
    6 => Shutdown,
    7 => Evicted,
    8 => ProtocolViolation(cause),
    9 => Limit(error),
});

/// Why a byte stream ended before its last byte.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum StreamError {
    /// The sender's source failed or was dropped.
    #[error("the sender aborted the stream: {}", Escaped(.0))]
    Aborted(String),
    /// The receiver dropped the stream, or its call was not delivered.
    #[error("the receiver stopped reading the stream")]
    Stopped,
    /// No byte was written or read for the timeout.
    #[error("the stream made no progress within its timeout of {timeout:?}")]
    Timeout {
        /// The timeout of the stream's call.
        timeout: Duration,
    },
    /// The session ended, a limit was reached, or the gift was revoked or has expired.
    #[error("the stream is broken: {0}")]
    Broken(ReferenceError),
}

wire_enum!(StreamError { 0 => Aborted(cause), 1 => Stopped, 2 => Timeout { timeout }, 3 => Broken(error) });

/// A request that exceeds a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{requested} exceeds {limit} = {maximum}")]
pub struct LimitError {
    /// The limit that was reached.
    pub limit: Limit,
    /// The amount that the request needs, including what is already in use.
    pub requested: usize,
    /// The value of the limit.
    pub maximum: usize,
}

wire_struct!(LimitError { limit, requested, maximum });

macro_rules! define_limits {
    ($($tag:literal => $variant:ident: $name:literal,)*) => {
        /// A setting of [`Config`](crate::Config), or a fixed limit of the protocol.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        #[non_exhaustive]
        pub enum Limit {
            $(#[doc = concat!("`", $name, "`")] $variant,)*
        }

        impl fmt::Display for Limit {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(match self { $(Self::$variant => $name,)* })
            }
        }

        wire_enum!(Limit { $($tag => $variant),* });
    };
}

define_limits! {
    0 => MessageBytes: "max_message_bytes",
    1 => ReferencesPerPeer: "max_references_per_peer",
    2 => References: "max_references",
    3 => BufferedBytesPerPeer: "max_buffered_bytes_per_peer",
    4 => BufferedBytes: "max_buffered_bytes",
    5 => SessionsPerPeer: "max_sessions_per_peer",
    6 => Sessions: "max_sessions",
    7 => Attachments: "the limit of references and streams in a message",
    8 => MethodNameBytes: "the limit of bytes in a method name",
    9 => GrantBytes: "the limit of bytes in a grant's method names",
    10 => RevocationDepth: "the limit of nested revocable gifts",
}

impl Limit {
    #[inline]
    pub(crate) fn check(self, requested: usize, maximum: usize) -> Result<(), LimitError> {
        if requested <= maximum { Ok(()) } else { Err(LimitError { limit: self, requested, maximum }) }
    }
}

impl From<LimitError> for ReferenceError {
    fn from(error: LimitError) -> Self {
        Self::Limit(error)
    }
}

impl From<LimitError> for RejectReason {
    fn from(error: LimitError) -> Self {
        Self::Limit(error)
    }
}

/// Shortens application text to the size that an error frame may carry.
pub(crate) fn truncate_text(mut text: String) -> String {
    text.truncate(text.floor_char_boundary(1024));
    text
}

/// Displays text with its unprintable characters escaped.
struct Escaped<'a>(&'a str);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            '"' | '\'' | '\\' => write!(formatter, "{character}"),
            _ => write!(formatter, "{}", character.escape_debug()),
        })
    }
}
