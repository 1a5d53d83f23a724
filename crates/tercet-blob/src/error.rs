//! The public errors.

use std::io;
use std::path::Path;

use tercet::{CallError, Limit, ReferenceError, RejectReason, StreamError};

use crate::BlobHash;

/// Why a blob could not be hosted or fetched. The destination of a failed [`save`](crate::Fetch::save) is unchanged,
/// unless the message says that only the synchronization of its directory has failed.
#[non_exhaustive]
#[derive(Debug, thiserror::Error)]
pub enum BlobError {
    /// A local file or [`Storage`](crate::Storage) failed, for example because the disk is full.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The blob's reference failed or broke. A fetch through a new reference continues where this one stopped.
    #[error("the blob's reference is not usable: {0}")]
    Reference(#[from] ReferenceError),
    /// A call to the blob's host failed. Another fetch continues where this one stopped.
    #[error("a call to the blob's host failed: {0}")]
    Call(#[from] CallError),
    /// A stream from the blob's host failed. Another fetch continues where this one stopped.
    #[error("a stream from the blob's host failed: {0}")]
    Stream(io::Error),
    /// The blob's host has returned an error, for example because its file has changed.
    #[error("the blob's host returned an error: {0:?}")]
    Refused(String),
    /// The host's data contradicts the hash or the length that it has announced, or the protocol.
    #[error("the blob's source sent invalid data: {0}")]
    InvalidData(String),
    /// The blob's hash is not the one given to [`expect_hash`](crate::Fetch::expect_hash).
    #[error("expected a blob with hash {expected}, but its hash is {actual}")]
    UnexpectedHash {
        /// The hash that the program has asked for.
        expected: BlobHash,
        /// The hash that the host has announced.
        actual: BlobHash,
    },
    /// The blob is longer than [`max_length`](crate::Fetch::max_length), or than any blob can be.
    #[error("the blob has {length} bytes, which exceeds max_length = {max_length}")]
    TooLong {
        /// The blob's length in bytes.
        length: u64,
        /// The limit in bytes.
        max_length: u64,
    },
    /// The fetch was making no progress, and has left its partial file to a later fetch with the same destination.
    #[error("the fetch made no progress, and another fetch to the same path has replaced it")]
    Superseded,
}

impl BlobError {
    /// Returns whether another fetch may succeed once the host is reachable, possibly through a new reference.
    pub fn is_transient(&self) -> bool {
        use RejectReason::{Cancelled, InvalidArguments, NotGranted, Refused, UnknownMethod};
        match self {
            Self::Call(CallError::NotExecuted(
                Cancelled | InvalidArguments(_) | NotGranted { .. } | Refused(_) | UnknownMethod { .. },
            )) => false,
            Self::Call(CallError::NotExecuted(RejectReason::Limit(error))) => error.limit != Limit::MetadataBytes,
            Self::Stream(cause) => find_abort_message(cause).is_none(),
            error => matches!(error, Self::Reference(_) | Self::Call(_)),
        }
    }

    /// Turns the failure of the source of the host's stream into [`Self::Refused`].
    pub(crate) fn expose_host_error(self) -> Self {
        match &self {
            Self::Stream(cause) if let Some(message) = find_abort_message(cause) => Self::Refused(message.clone()),
            _ => self,
        }
    }

    /// Names the file of a local error.
    pub(crate) fn add_path(self, path: &Path) -> Self {
        match self {
            Self::Io(error) => Self::Io(add_path(error, path)),
            error => error,
        }
    }
}

/// A text is not a valid [`BlobHash`] or [`Location`](crate::Location).
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ParseError(pub(crate) String);

pub(crate) fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) fn flatten_result<T>(result: Result<Result<T, String>, CallError>) -> Result<T, BlobError> {
    result?.map_err(BlobError::Refused)
}

/// Returns the message of a stream that has failed because its source has.
fn find_abort_message(error: &io::Error) -> Option<&String> {
    match error.get_ref()?.downcast_ref()? {
        StreamError::Aborted(message) => Some(message),
        _ => None,
    }
}
