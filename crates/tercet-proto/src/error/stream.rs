//! Errors of byte streams.

use std::time::Duration;

use super::{Escaped, QueueTimeout, ReferenceError, wire_error};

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
    Broken(#[source] ReferenceError),
    /// The stream was queued for too long.
    #[error("the stream was {0}")]
    Queued(#[source] QueueTimeout),
    /// The peer sent an error that only a later release defines.
    #[error("the peer sent error code {0}, which only a later release of Tercet defines")]
    Unrecognized(u8),
}

wire_error!(StreamError { 0 => Aborted(cause), 1 => Stopped, 2 => Timeout { timeout }, 3 => Broken(error),
    4 => Queued(error),
});
