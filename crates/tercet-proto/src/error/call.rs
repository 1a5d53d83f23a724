//! Errors of calls.

use std::time::Duration;

use super::{Escaped, LimitError, QueueTimeout, ReferenceError, wire_error};
use crate::wire::wire_enum;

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
    NotExecuted(#[source] RejectReason),
    /// The method ran at most once, and may still run. The library never calls it again.
    #[error("call outcome is unknown: {0}")]
    OutcomeUnknown(#[source] UnknownReason),
}

/// Why a call was not executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RejectReason {
    /// The reference broke before the call started.
    #[error("the reference is broken: {0}")]
    BrokenReference(#[source] ReferenceError),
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
    Limit(#[from] LimitError),
    /// The host is shutting down.
    #[error("the host is shutting down")]
    ShuttingDown,
    /// An interceptor of the caller or the host refused the call.
    #[error("an interceptor refused the call: {}", Escaped(.0))]
    Refused(String),
    /// The call, or the handler on whose behalf it was made, was cancelled before it started.
    #[error("the call was cancelled before it started")]
    Cancelled,
    /// The call was dropped because it had not started at its deadline.
    #[error("the call did not start within its timeout of {timeout:?}{}", describe_blocking_call(blocked_by.as_deref()))]
    Expired {
        /// The call's timeout.
        timeout: Duration,
        /// The method of the earlier call that it waited for.
        blocked_by: Option<String>,
    },
    /// The host has more calls than CPU time, and this node is among its heaviest callers.
    #[error("the host is overloaded: calls wait {delay:?} for its CPU")]
    Overloaded {
        /// The time for which calls were waiting at the host.
        delay: Duration,
    },
    /// The peer sent an error that only a later release defines.
    #[error("the peer sent error code {0}, which only a later release of Tercet defines")]
    Unrecognized(u8),
}

wire_error!(RejectReason {
    0 => BrokenReference(error),
    1 => UnknownMethod { method },
    2 => InvalidArguments(cause),
    3 => NotGranted { method, granted },
    4 => Limit(error),
    5 => ShuttingDown,
    6 => Refused(cause),
    7 => Cancelled,
    8 => Expired { timeout, blocked_by },
    9 => Overloaded { delay },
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
    BrokenReference(#[source] ReferenceError),
    /// The call timed out behind an earlier call on the same reference.
    #[error(
        "no progress within the call timeout of {timeout:?}: \
         the call waited for an earlier call of {method:?}, and may still run"
    )]
    Blocked {
        /// The call's timeout.
        timeout: Duration,
        /// The method of the earlier call.
        method: String,
    },
    /// The call's data was queued for too long.
    #[error("the call's data was {0}")]
    Queued(#[source] QueueTimeout),
    /// The peer sent an error that only a later release defines.
    #[error("the peer sent error code {0}, which only a later release of Tercet defines")]
    Unrecognized(u8),
    /// The host's port stayed closed while the call waited. The reference is suspect, and works again if the host answers.
    #[error(
        "the port of {0} is closed: its process has stopped, or a firewall rejects packets; the call may still run"
    )]
    PortClosed(Box<crate::PeerDescription>),
}

wire_error!(UnknownReason {
    0 => Timeout { timeout },
    1 => Cancelled,
    2 => HandlerPanicked(message),
    3 => InvalidResult(cause),
    4 => BrokenReference(error),
    5 => Blocked { timeout, method },
    6 => Queued(error),
    7 => PortClosed(peer),
});
wire_enum!(CallError { 0 => NotExecuted(reason), 1 => OutcomeUnknown(reason) });

fn describe_blocking_call(method: Option<&str>) -> String {
    method.map(|method| format!(", because it waited for an earlier call of {method:?}")).unwrap_or_default()
}
