//! Byte streams and large payloads, each on a channel of its own.
//!
//! A sender may send a small amount without asking, so that a small transfer costs no round trip. Beyond that it needs
//! the receiver's credit, which follows the reader's rate and the session's share of the node's memory.

mod buffer;
mod channels;
mod context;
mod frame;
mod lengths;
mod progress;
mod recv;
mod send;
mod session;
mod table;
#[cfg(test)]
mod tests;
mod uploads;
mod usage;
mod window;

use std::time::Duration;

pub(crate) use self::context::StreamContext;
pub(crate) use self::frame::StreamFrame;
pub(crate) use self::session::Streams;
pub(crate) use self::table::StreamTable;
use crate::config::KIB;
use crate::link::ChannelKey;
use crate::{ClassId, StreamError, Time, Timings};

/// An estimate of the table entries and the task behind one end of a stream.
pub(crate) const STREAM_OVERHEAD_BYTES: usize = KIB;
pub(crate) const MAX_MESSAGE_STREAMS: usize = 4096;
/// What a session's channels may send before their first credit. A stream takes at most half of what the others leave.
const INITIAL_CREDIT_BYTES: usize = 256 * KIB;
/// The window of a stream that is read but moves almost nothing.
const MIN_WINDOW_BYTES: usize = 16 * KIB;
/// Later calls and gifts wait behind a payload, so it has the priority of a stream that is this many times shorter.
pub(crate) const PAYLOAD_WEIGHT: u64 = 64;

slotmap::new_key_type! {
    /// One end of a byte stream.
    pub struct StreamId;
}

/// What a stream or a payload inherits from its call.
#[derive(Clone, Copy)]
pub(crate) struct StreamTerms {
    /// The time without progress after which it fails.
    pub timeout: Duration,
    /// Twice the number of the called reference, plus one at the host.
    pub queue: u64,
    /// At the host, that of the called reference.
    pub class: ClassId,
}

pub(crate) enum ChannelKind {
    SendStream(StreamId),
    SendPayload(bytes::Bytes, PayloadKind),
    RecvStream,
    RecvPayload(usize),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PayloadKind {
    Arguments,
    Result,
    /// An outgoing result that is never discarded.
    ReservedResult,
}

/// The end of a channel, which returns its `owner`.
pub(crate) struct StreamEvent<T> {
    pub id: StreamId,
    pub owner: T,
    /// Present if the channel has delivered a complete payload.
    pub payload: Option<Vec<u8>>,
    pub progress_at: Time,
    pub is_payload: bool,
    pub timings: Timings,
    /// After a complete transfer, it is [`StreamError::Stopped`].
    pub error: StreamError,
}

/// Returns the remainder by which a transfer scheduler ranks a payload.
fn rank_payload(remaining_bytes: usize) -> Option<u64> {
    Some(remaining_bytes as u64 / PAYLOAD_WEIGHT)
}
