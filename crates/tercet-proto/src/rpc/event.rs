//! The values that the RPC layer exchanges with its driver.

use std::time::Duration;

use super::ids::{CallId, ObjectKey, ReferenceId, RequestId, RevokerId, StreamId};
use crate::{CallError, Grant, NodeId, ReferenceError, Time};

/// The name of a method, at most 255 bytes.
pub type MethodName = compact_str::CompactString;

/// A W3C trace context: 16 bytes of trace ID, 8 of span ID, and the flags.
pub type TraceContext = [u8; 25];

/// A reference to pass, with its restrictions. The sender keeps its own handle.
#[derive(Clone, Debug)]
pub struct Gift {
    /// The sender's reference.
    pub reference: ReferenceId,
    /// Restrictions beyond those of the sender's reference.
    pub grant: Grant,
    /// The revokers that can end the gift.
    pub revokers: Vec<RevokerId>,
}

impl From<ReferenceId> for Gift {
    fn from(reference: ReferenceId) -> Self {
        Self { reference, grant: Grant::new(), revokers: Vec::new() }
    }
}

/// Arguments or a result to send. The payload refers to the tables by index.
#[derive(Clone, Debug, Default)]
pub struct OutgoingMessage {
    /// The encoded value.
    pub payload: Vec<u8>,
    /// The references to pass.
    pub references: Vec<Gift>,
    /// Streams from [`Endpoint::create_stream`](crate::Endpoint::create_stream), each sent once.
    pub streams: Vec<StreamId>,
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
    /// The time without progress after which the call fails; `None` means `call_timeout`.
    pub timeout: Option<Duration>,
    /// Whether to create a pipelined reference for the first reference of the result.
    pub returns_reference: bool,
    /// The caller's trace context.
    pub trace: Option<Box<TraceContext>>,
}

/// A call whose handler must start now.
#[derive(Debug)]
pub struct Request {
    /// The ID to pass to [`Endpoint::finish_request`](crate::Endpoint::finish_request).
    pub id: RequestId,
    /// The called object.
    pub object: ObjectKey,
    /// The caller's authenticated identity.
    pub caller: NodeId,
    /// The called method.
    pub method: MethodName,
    /// The arguments.
    pub message: IncomingMessage,
    /// When the caller stops waiting. A call with streams has no fixed deadline.
    pub deadline: Option<Time>,
    /// Whether the caller has already stopped waiting.
    pub is_cancelled: bool,
    /// The caller's trace context.
    pub trace: Option<Box<TraceContext>>,
}

/// Why a request has no result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RequestError {
    /// The object has no such method. No handler ran.
    UnknownMethod,
    /// The arguments could not be decoded. No handler ran.
    InvalidArguments(String),
    /// The handler panicked.
    HandlerPanicked(String),
    /// The result could not be encoded.
    InvalidResult(String),
}

/// Something that the application must act on.
#[derive(Debug)]
pub enum Event {
    /// Start a handler. Handlers must start in the order of their events.
    Request(Request),
    /// The caller of a running handler has stopped waiting.
    RequestCancelled(RequestId),
    /// A call has its outcome.
    CallEnded {
        /// The call.
        call: CallId,
        /// The result, or why there is none.
        result: Result<IncomingMessage, CallError>,
    },
    /// A reference was confirmed, broke, or has capacity again.
    ReferenceChanged(ReferenceId),
    /// An object has no references and no running calls.
    ObjectReleased(ObjectKey),
    /// A stream has data or capacity, has ended, or has failed.
    StreamReady(StreamId),
    /// The host confirmed a revocation, or can no longer do so.
    Revoked {
        /// The revoker.
        revoker: RevokerId,
        /// Whether the host confirmed.
        result: Result<(), ReferenceError>,
    },
}
