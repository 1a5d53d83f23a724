//! Errors of calls.

use std::time::Duration;

use super::{Escaped, LimitError, QueueTimeout, ReferenceError, define_error};
use crate::wire::define_wire_enum;

define_wire_enum! {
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
        0 => NotExecuted(#[source] reason: RejectReason),
        /// The method ran at most once, and may still run. Only `ReplicaSet::call_idempotent` calls it again.
        #[error("call outcome is unknown: {0}")]
        1 => OutcomeUnknown(#[source] reason: UnknownReason),
    }
}

define_error! {
    /// Why a call was not executed.
    #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
    pub enum RejectReason {
        /// The reference broke before the call started.
        #[error("the reference is broken: {0}")]
        0 => BrokenReference(#[source] ReferenceError),
        /// The object has no method of this name.
        #[error("the object has no method {method:?}")]
        1 => UnknownMethod {
            /// The called method.
            method: String,
        },
        /// The arguments could not be encoded or decoded.
        #[error("invalid arguments: {}", Escaped(.0))]
        2 => InvalidArguments(String),
        /// The reference's grant does not include the method.
        #[error("method {method:?} is outside the grant, which allows {granted:?}")]
        3 => NotGranted {
            /// The called method.
            method: String,
            /// The methods that the grant allows.
            granted: Vec<String>,
        },
        /// The call exceeds a limit of the caller or the host.
        #[error("{0}")]
        4 => Limit(#[from] LimitError),
        /// The host is shutting down.
        #[error("the host is shutting down")]
        5 => ShuttingDown,
        /// An interceptor of the caller or the host refused the call.
        #[error("an interceptor refused the call: {}", Escaped(.0))]
        6 => Refused(String),
        /// The call, or the handler on whose behalf it was made, was cancelled before it started.
        #[error("the call was cancelled before it started")]
        7 => Cancelled,
        /// The call was dropped because it had not started at its deadline.
        #[error("the call did not start within its timeout of {timeout:?}{}", describe_blocking_call(blocked_by.as_deref()))]
        8 => Expired {
            /// The call's timeout.
            timeout: Duration,
            /// The method of the earlier call that it waited for.
            blocked_by: Option<String>,
        },
        /// The host has more calls than CPU time, and this node is among its heaviest callers.
        #[error("the host is overloaded: calls wait {delay:?} for its CPU")]
        9 => Overloaded {
            /// The time for which calls were waiting at the host.
            delay: Duration,
        },
        /// This node did not send the call, because the host has just refused others as [`Overloaded`](Self::Overloaded),
        /// or has more of its detached calls than it can serve.
        #[error("the host is overloaded, so the call was not sent: calls wait {delay:?} for its CPU")]
        10 => Throttled {
            /// The time for which calls were waiting at the host.
            delay: Duration,
        },
        /// The same handler has pipelined and dropped an earlier call of `with_context` on this reference, which was not executed.
        #[error("an earlier pipelined call of the same handler on this reference was not executed")]
        11 => PrerequisiteDropped,
    }
}

define_error! {
    /// Why the outcome of a call is unknown.
    #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
    pub enum UnknownReason {
        /// The call made no progress for its timeout.
        #[error(
            "no progress within the call timeout of {timeout:?}; the call may still run, \
             for example after a slow earlier call on the same reference"
        )]
        0 => Timeout {
            /// The call's timeout.
            timeout: Duration,
        },
        /// The caller cancelled the call.
        #[error("the caller cancelled the call; it may still run")]
        1 => Cancelled,
        /// The handler panicked.
        #[error("the handler panicked: {}", Escaped(.0))]
        2 => HandlerPanicked(String),
        /// The result could not be encoded, delivered or decoded.
        #[error("invalid result: {}", Escaped(.0))]
        3 => InvalidResult(String),
        /// The reference broke after the call was transmitted.
        #[error("the reference broke after the call was sent: {0}")]
        4 => BrokenReference(#[source] ReferenceError),
        /// The call timed out behind an earlier call on the same reference.
        #[error(
            "no progress within the call timeout of {timeout:?}: \
             the call waited for an earlier call of {method:?}, and may still run"
        )]
        5 => Blocked {
            /// The call's timeout.
            timeout: Duration,
            /// The method of the earlier call.
            method: String,
        },
        /// The call's data was queued for too long.
        #[error("the call's data was {0}")]
        6 => Queued(#[source] QueueTimeout),
        /// The host's port stayed closed while the call waited. The reference is suspect, and works again if the host answers.
        #[error(
            "the port of {0} is closed: its process has stopped, or a firewall rejects packets; the call may still run"
        )]
        7 => PortClosed(Box<crate::PeerDescription>),
        /// A gift waited for a call of a silent giver. This is that call, or one from the host to that giver.
        #[error("the call held up a gift whose giver was silent for {silence:?}; it may still run")]
        8 => SilentGiver {
            /// Half of the host's `handoff_timeout`.
            silence: Duration,
        },
        /// The session with the host of a persistent object ended after the call was transmitted. The reference is restored.
        #[error("the session ended after the call was sent, and the reference is being restored: {0}")]
        9 => SessionEnded(#[source] crate::SessionError),
        /// The closure of a `ReplicaSet` ended with a call that was not executed, but another of its calls can have run.
        #[error("one call was not executed, but another call of the same attempt can have run: {0}")]
        20 => PartlyExecuted(#[source] Box<RejectReason>),
    }
}

fn describe_blocking_call(method: Option<&str>) -> String {
    method.map(|method| format!(", because it waited for an earlier call of {method:?}")).unwrap_or_default()
}
