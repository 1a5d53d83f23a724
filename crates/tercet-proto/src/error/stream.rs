//! Errors of byte streams.

use std::time::Duration;

use super::{Escaped, QueueTimeout, ReferenceError, define_error};

define_error! {
    /// Why a byte stream ended before its last byte.
    #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
    pub enum StreamError {
        /// The sender's source failed or was dropped.
        #[error("the sender aborted the stream: {}", Escaped(.0))]
        0 => Aborted(String),
        /// The receiver dropped the stream, or its call was not delivered.
        #[error("the receiver stopped reading the stream")]
        1 => Stopped,
        /// No byte was written or read for the timeout.
        #[error("the stream made no progress within its timeout of {timeout:?}")]
        2 => Timeout {
            /// The timeout of the stream's call.
            timeout: Duration,
        },
        /// The session ended, a limit was reached, or the gift was revoked or has expired.
        #[error("the stream is broken: {0}")]
        3 => Broken(#[source] ReferenceError),
        /// The stream was queued for too long.
        #[error("the stream was {0}")]
        4 => Queued(#[source] QueueTimeout),
    }
}
