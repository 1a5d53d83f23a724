//! The values that the RPC layer exchanges with its driver.

use std::borrow::Cow;
use std::time::Duration;

use super::fork::Fork;
use super::gift::Gift;
use super::ids::{CallId, LocalObjectId, MethodName, ReferenceId, RequestId, RevokerId};
use super::message::MAX_ATTACHMENTS;
use super::prerequisite::Prerequisite;
use super::rights::Rights;
use crate::{
    CallError, ClassId, Config, Limit, LimitError, NodeId, ObjectKey, ReferenceError, StreamId, Time, Timings,
};

/// The condition of a reference, as far as its holder knows.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum ReferenceState {
    /// The host has not confirmed the reference yet.
    Pending,
    /// The host has confirmed the reference, and no answer of it is overdue.
    Healthy,
    /// An answer of the host is overdue. The reference recovers if the host answers within the lease.
    Suspect,
    /// The host still serves calls, but is about to shut down. Do not pass the reference to new jobs.
    Draining,
    /// The host of a persistent object has stopped. Calls and gifts wait, and continue when it has restarted.
    Restoring,
    /// The handoff failed, so the reference was never confirmed. No call starts through it from now on.
    Failed(ReferenceError),
    /// The reference broke after calls could start through it, and those may still run. It was confirmed, or is the
    /// pipelined result of a call with an unknown outcome, or its handoff ended while calls were under way.
    Broken(ReferenceError),
}

/// The properties of a hosted object.
#[derive(Clone, Debug, Default)]
pub struct ObjectOptions {
    /// Text of at most 512 bytes that a node receives when it obtains the object through a URI.
    pub interface: Cow<'static, str>,
    /// Whether the object accepts lookups and calls while its node drains or shuts down.
    pub serves_during_drain: bool,
    /// Whether its requests wait for an executor, which calls [`check_start`](crate::RequestHandle::check_start).
    pub defers_start: bool,
}

/// Arguments or a result to send. The payload refers to the tables by index.
#[derive(Clone, Debug, Default)]
pub struct OutgoingMessage {
    /// The encoded value.
    pub payload: Vec<u8>,
    /// The references to pass.
    pub references: Vec<Gift>,
    /// Further gifts, each with its index among all of the message, in ascending order.
    pub lent_gifts: Vec<(usize, crate::ForeignGift)>,
    /// Streams from [`Endpoint::create_stream`](crate::Endpoint::create_stream), each sent once.
    pub streams: Vec<StreamId>,
}

impl OutgoingMessage {
    /// Counts `references` and `lent_gifts`.
    #[inline]
    pub fn count_gifts(&self) -> usize {
        self.references.len() + self.lent_gifts.len()
    }
}

/// Received arguments or a result. The receiver releases each reference and closes each stream.
#[derive(Debug, Default)]
pub struct IncomingMessage {
    /// The encoded value.
    pub payload: Vec<u8>,
    /// The received references, whose handoffs have begun.
    pub references: Vec<ReferenceId>,
    /// The received streams.
    pub streams: Vec<StreamId>,
}

/// A call to make.
#[derive(Clone, Debug, Default)]
pub struct OutgoingCall {
    /// The method to call.
    pub method: MethodName,
    /// The arguments.
    pub message: OutgoingMessage,
    /// The time after which the call fails, which restarts with the progress of its streams. `None` means `call_timeout`,
    /// which also restarts with the progress of a large payload.
    pub timeout: Option<Duration>,
    /// Whether to create a pipelined reference for the first reference of the result.
    pub returns_reference: bool,
    /// At most 8 KiB that the host receives beside the arguments.
    pub metadata: Box<[u8]>,
    /// Earlier calls on the same reference, without which this one is not executed. A host of release 0.3.0 ignores them.
    pub prerequisites: Vec<Prerequisite>,
}

/// A call whose handler must start now.
#[derive(Debug)]
pub struct Request {
    /// The ID to pass to [`RequestHandle::finish`](crate::RequestHandle::finish).
    pub id: RequestId,
    /// The called object.
    pub object: LocalObjectId,
    /// The caller's authenticated identity.
    pub caller: NodeId,
    /// The traffic class in which the call runs.
    pub class: ClassId,
    /// The called method.
    pub method: MethodName,
    /// The arguments.
    pub message: IncomingMessage,
    /// When the caller stops waiting. A call with streams has no fixed deadline.
    pub deadline: Option<Time>,
    /// Whether the caller has already stopped waiting.
    pub is_cancelled: bool,
    /// The metadata of [`OutgoingCall`].
    pub metadata: Box<[u8]>,
    /// When the packet with the call arrived, or when a handoff or an earlier payload stopped blocking it.
    pub arrived_at: Time,
    /// The number of other calls of the caller's session that have not started.
    pub later_call_count: usize,
    /// Whether the driver may answer with [`RequestError::Overloaded`].
    pub is_refusable: bool,
    /// Whether the call is another node's detached one. In place of refusing it, the driver can
    /// [`report_overload`](crate::RequestHandle::report_overload).
    pub is_detached: bool,
}

/// Why a request has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RequestError {
    /// The object has no such method. No handler ran.
    #[error("the object has no such method")]
    UnknownMethod,
    /// The arguments could not be decoded. No handler ran.
    #[error("invalid arguments: {0}")]
    InvalidArguments(String),
    /// An interceptor refused the call. No handler ran.
    #[error("the call was refused: {0}")]
    Refused(String),
    /// The node has more calls than it can run in time. No handler ran.
    #[error("the node is overloaded: the call waited for {delay:?}")]
    Overloaded {
        /// The time for which the call waited on this node.
        delay: Duration,
    },
    /// The handler panicked.
    #[error("the handler panicked: {0}")]
    HandlerPanicked(String),
    /// The result could not be encoded.
    #[error("invalid result: {0}")]
    InvalidResult(String),
}

/// Something that the application must act on.
#[derive(Debug)]
pub enum Event {
    /// The caller of a running handler has stopped waiting.
    RequestCancelled(RequestId),
    /// The caller of a running handler has changed its timeout. This replaces [`Request::deadline`].
    RequestDeadlineChanged(RequestId, Option<Time>),
    /// [`RequestHandle::poll_reply_capacity`](crate::RequestHandle::poll_reply_capacity) may be ready.
    RequestResumed(RequestId),
    /// [`RequestHandle::poll_result_reservation`](crate::RequestHandle::poll_result_reservation) may be ready.
    ReservationChanged(RequestId),
    /// This node dropped or refused an incoming call. Enabled by `Endpoint::report_dropped_calls`.
    #[doc(hidden)]
    CallDropped {
        /// The arguments, which are empty if they are large and have not arrived.
        payload: Vec<u8>,
        /// Their full length.
        length: usize,
        /// Why it does not run.
        reason: crate::RejectReason,
    },
    /// A call has its outcome. After an error, the driver owes its [`CallHandle`](crate::CallHandle) a `mark_error_read`
    /// or a `detach`.
    CallEnded {
        /// The call.
        call: CallId,
        /// The result, or why there is none.
        result: Result<IncomingMessage, CallError>,
        /// Where its time went.
        timings: Timings,
    },
    /// A reference has changed its state, or has capacity again.
    ReferenceChanged(ReferenceId),
    /// An object has no references and no running calls.
    ObjectReleased(LocalObjectId),
    /// A stream has data or capacity, has ended, or has failed.
    StreamReady(StreamId),
    /// The handoff of a reference has ended. Enabled by [`watch_timings`](crate::ReferenceHandle::watch_timings).
    HandoffEnded {
        /// The reference.
        reference: ReferenceId,
        /// Where the handoff's time went.
        timings: Timings,
    },
    /// A stream has ended. Enabled by [`watch_timings`](crate::StreamHandle::watch_timings).
    StreamEnded {
        /// The stream, which may be closed.
        stream: StreamId,
        /// Where its time went.
        timings: Timings,
    },
    /// A holder has presented a valid restore token.
    RestoreRequested(Box<RestoreRequest>),
    /// This holder's earlier request for this object has become urgent.
    LoadExpedited(Box<(NodeId, ObjectKey)>),
    /// [`StoredState::poll_write`](crate::StoredState::poll_write) has something to write.
    StateChanged,
    /// The host confirmed a revocation, or can no longer do so.
    Revoked {
        /// The revoker.
        revoker: RevokerId,
        /// Whether the host confirmed.
        result: Result<(), ReferenceError>,
    },
}

pub(super) fn check_message(message: &OutgoingMessage, config: &Config) -> Result<(), LimitError> {
    Limit::MessageBytes.check(message.payload.len(), config.max_message_bytes)?;
    Limit::Attachments.check(message.count_gifts() + message.streams.len(), MAX_ATTACHMENTS)
}

/// A valid token or inherited certificate whose object the driver must provide, through
/// [`Endpoint::finish_restoration`](crate::Endpoint::finish_restoration).
#[derive(derive_more::Debug)]
#[debug("RestoreRequest {{ object_key: {object_key:?}, .. }}")]
pub struct RestoreRequest {
    /// The object to load.
    pub object_key: ObjectKey,
    /// Whether it should be loaded before the holder's other objects.
    pub is_urgent: bool,
    pub(super) fork: Fork,
    pub(super) rights: Rights,
}

impl RestoreRequest {
    /// Returns the node that has presented it.
    pub fn get_holder(&self) -> NodeId {
        self.fork.holder
    }

    /// Returns the index of the partition that has made it.
    pub fn get_partition(&self) -> usize {
        self.fork.address.session.partition.into()
    }
}
