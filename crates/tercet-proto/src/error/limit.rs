//! Errors that name a limit.

use std::time::Duration;

use super::wire_error;
use crate::wire::wire_struct;

/// A request that exceeds a limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the required total of {requested} exceeds {limit} = {maximum}")]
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
        #[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
        #[non_exhaustive]
        pub enum Limit {
            $(#[doc = concat!("`", $name, "`")] #[display($name)] $variant,)*
            /// A limit of the peer that only a later release defines.
            #[display("a limit of a later release")]
            Unrecognized(u8),
        }

        wire_error!(Limit { $($tag => $variant {}),* });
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
    11 => Connections: "max_connections",
    12 => MetadataBytes: "the limit of bytes in a call's metadata",
    13 => FrameBytes: "the limit of bytes in an RPC frame",
}

impl Limit {
    #[inline]
    pub(crate) fn check(self, requested: usize, maximum: usize) -> Result<(), LimitError> {
        if requested <= maximum { Ok(()) } else { Err(LimitError { limit: self, requested, maximum }) }
    }
}

/// A transfer that was still queued after `stream_queue_timeout`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("still queued after stream_queue_timeout = {timeout:?}: {}", describe_queue(limit))]
pub struct QueueTimeout {
    /// The `stream_queue_timeout`.
    pub timeout: Duration,
    /// The limit that delayed it; `None` if it waited behind other streams of its reference.
    #[source]
    pub limit: Option<LimitError>,
}

wire_struct!(QueueTimeout { timeout, limit });

fn describe_queue(limit: &Option<LimitError>) -> String {
    limit.map_or_else(|| "earlier streams of the reference are in progress".to_owned(), |limit| limit.to_string())
}
