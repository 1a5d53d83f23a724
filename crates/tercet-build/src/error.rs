//! The errors of the cluster's methods, and the policy for repeating an operation.

use std::{io, time::Duration};

use serde::{Deserialize, Serialize};
use tercet::{CallError, Limit, NestedCallError, ReferenceState, RejectReason, Remote, ReplicaError, UnknownReason};
use tercet_blob::BlobError;
use tokio::time::Instant;

use crate::Digest;

/// An operation is repeated for at least this long after its first failure, which allows for a restart.
const RETRY_PERIOD: Duration = Duration::from_secs(30);
/// It is also repeated at least this often, since one attempt can outlast [`RETRY_PERIOD`].
const MIN_RETRY_COUNT: u32 = 3;
/// A job that a node has had for this long has got past the previous outage. Noticing a dead node takes less.
const MIN_UPTIME: Duration = Duration::from_secs(5);
/// Limits the outages that each get a [`RETRY_PERIOD`], since the job itself can be their cause.
const MAX_RESET_COUNT: u32 = 5;
const RETRY_DELAY_STEP: Duration = Duration::from_millis(50);
const MAX_BUFFER_DELAY: Duration = Duration::from_secs(2);

/// The result of a method.
pub type Result<T, E = BuildError> = std::result::Result<T, E>;

/// Why an operation failed. A command that exits with an error status is a [`JobResult`](crate::JobResult) instead.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum BuildError {
    /// The request can never succeed.
    #[error("{0}")]
    InvalidArgument(String),
    /// These blobs must be uploaded again.
    #[error("{} of the blobs are on no shard, starting with {:?}", .0.len(), .0.first())]
    Missing(Vec<Digest>),
    /// Content does not match its digest.
    #[error("{0}")]
    Corrupt(String),
    /// The job was cancelled, or given to another worker.
    #[error("the job was cancelled or reassigned")]
    Cancelled,
    /// A call to another node failed.
    #[error(transparent)]
    Call(#[from] NestedCallError),
    /// Another node is not healthy, or a stream from it broke.
    #[error("{0}")]
    Unavailable(String),
    /// A node's disk, descriptors or another of its resources failed.
    #[error("{0}")]
    Io(String),
    /// A call was not made, because earlier calls fill the session's buffer. It fits once they have ended.
    #[error("{0}")]
    BufferFull(String),
    /// A worker or its resources failed after the job had started. Its inputs or its command can be the cause.
    #[error("the worker failed while the job ran: {cause}")]
    Interrupted {
        /// The worker's error.
        cause: String,
        /// The disk space that the job's files took by then, or that its inputs need.
        used_bytes: u64,
    },
    /// A worker has less free space than the job's files took when they filled another's disk.
    #[error("the job needs more space than a worker has: {0}")]
    InsufficientSpace(String),
    /// The disk of each shard that a worker tried has refused an output. Running the command again would not help.
    #[error("no shard can store an output: {0}")]
    OutputRefused(String),
    /// The command produced an output of another type than the action declares.
    #[error("{0}")]
    OutputType(String),
    /// Like [`Self::InsufficientSpace`], but the job fits once the worker's other jobs have ended.
    #[error("other jobs use the space that the job needs")]
    SpaceInUse,
    /// The caller and the shard have different shard maps. The caller merges them, and repeats the call.
    #[error("the request has shard map {actual}; expected {expected}, or a concurrent change of it")]
    StaleMap {
        /// The number of the shard's map.
        expected: u64,
        /// The number in the request.
        actual: u64,
    },
}

impl BuildError {
    /// Returns whether the operation can succeed later or on another node.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Call(_) | Self::Unavailable(_) | Self::Io(_) | Self::BufferFull(_) | Self::StaleMap { .. })
    }

    /// Converts a shard's error from reading the blob `digest`. After a failure of its disk, the client searches for another copy.
    pub(crate) fn into_remote_read(self, digest: Digest) -> Self {
        match self {
            Self::Io(_) => Self::Missing(vec![digest]),
            error => error,
        }
    }

    /// Marks an error that another node has returned, so that it is not taken for a failure of this node's resources.
    pub(crate) fn into_remote(self) -> Self {
        match self {
            Self::Io(message) => Self::Unavailable(message),
            error => error,
        }
    }
}

impl From<CallError> for BuildError {
    fn from(error: CallError) -> Self {
        if let CallError::NotExecuted(RejectReason::Limit(cause)) = &error
            && cause.limit == Limit::BufferedBytesPerPeer
        {
            return Self::BufferFull(error.to_string());
        }
        // A message that is too large, or cannot be encoded, fails in the same way on every attempt.
        let is_permanent = match &error {
            CallError::NotExecuted(RejectReason::Limit(error)) => error.limit == Limit::MessageBytes,
            CallError::NotExecuted(RejectReason::InvalidArguments(_))
            | CallError::OutcomeUnknown(UnknownReason::InvalidResult(_)) => true,
            _ => false,
        };
        if is_permanent { Self::InvalidArgument(error.to_string()) } else { Self::Call(error.into()) }
    }
}

impl From<ReplicaError> for BuildError {
    fn from(error: ReplicaError) -> Self {
        match error {
            ReplicaError::Call(error) => error.into(),
            ReplicaError::Unavailable => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<BlobError> for BuildError {
    fn from(error: BlobError) -> Self {
        match error {
            BlobError::Io(_) => Self::Io(error.to_string()),
            BlobError::TooLong { .. } => Self::InvalidArgument(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

/// Returns whether the host, or the giver of the reference, is of a release without the called method.
pub(crate) fn is_unsupported(error: &CallError) -> bool {
    matches!(error, CallError::NotExecuted(RejectReason::UnknownMethod { .. } | RejectReason::NotGranted { .. }))
}

impl From<io::Error> for BuildError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Corrupt(error.to_string()),
            io::ErrorKind::ConnectionAborted => Self::Unavailable(error.to_string()),
            _ => Self::Io(error.to_string()),
        }
    }
}

/// Paces the attempts of one operation.
///
/// Tercet never repeats a call. This application can, even after an unknown outcome, because content addressing makes
/// every one of its operations idempotent.
#[derive(Default)]
pub(crate) struct Backoff {
    retry_count: u32,
    first_failure: Option<Instant>,
    reset_count: u32,
}

impl Backoff {
    /// Starts a new [`RETRY_PERIOD`] if the host of `reference` has failed long after it took a job at `start`.
    pub fn reset_after_outage(&mut self, reference: &impl Remote, start: Instant) {
        let is_new_outage = reference.state() != ReferenceState::Healthy && start.elapsed() >= MIN_UPTIME;
        if is_new_outage && self.reset_count < MAX_RESET_COUNT {
            *self = Self { reset_count: self.reset_count + 1, ..Self::default() };
        }
    }

    /// Waits until the next attempt is due, or returns `error` if there is none.
    pub async fn wait_after(&mut self, error: BuildError) -> Result<()> {
        if let BuildError::BufferFull(_) = error {
            // This is queueing, not a failure, so it has no limit.
            tokio::time::sleep(rand::random_range(Duration::ZERO..MAX_BUFFER_DELAY)).await;
            return Ok(());
        }
        if error.is_transient() { self.wait_after_any(error).await } else { Err(error) }
    }

    /// Like [`Self::wait_after`], but also for an error after which no caller should repeat the operation.
    pub async fn wait_after_any(&mut self, error: BuildError) -> Result<()> {
        let elapsed = self.first_failure.get_or_insert_with(Instant::now).elapsed();
        if elapsed > RETRY_PERIOD && self.retry_count >= MIN_RETRY_COUNT {
            return Err(error);
        }
        tracing::debug!(%error, "repeating an operation");
        tokio::time::sleep(RETRY_DELAY_STEP * self.retry_count).await;
        self.retry_count += 1;
        Ok(())
    }
}

/// Runs `attempt` until it succeeds or its [`Backoff`] ends.
pub(crate) async fn retry_operation<T, F: Future<Output = Result<T>>>(mut attempt: impl FnMut() -> F) -> Result<T> {
    let mut backoff = Backoff::default();
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(error) => backoff.wait_after(error).await?,
        }
    }
}

#[cfg(test)]
mod tests {
    use tercet::LimitError;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn full_buffer_is_awaited_beyond_the_retry_period() {
        let limit = LimitError { limit: Limit::BufferedBytesPerPeer, requested: 2, maximum: 1 };
        let (error, start) = (CallError::NotExecuted(limit.into()), Instant::now());
        let attempt = || async { if start.elapsed() < 10 * RETRY_PERIOD { Err(error.clone().into()) } else { Ok(()) } };
        retry_operation(attempt).await.unwrap();
    }
}
