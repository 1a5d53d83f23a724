//! The steps of handshakes that a driver runs without the endpoint: public-key work, and the peer filter.

use super::Agreement;
use super::attempt::{Attempt, Rejection};
use super::request::Step;
use crate::{SessionId, crypto};

/// One step of a handshake. It needs no access to the endpoint, and can run on any thread.
pub struct HandshakeJob {
    is_incoming: bool,
    is_short: bool,
    work: Box<dyn FnOnce() -> JobOutput + Send + Sync>,
}

/// The result of a [`HandshakeJob`].
pub struct HandshakeOutput(pub(crate) Box<JobOutput>);

#[expect(clippy::large_enum_variant, reason = "the whole value is boxed")]
pub(crate) enum JobOutput {
    Outgoing(SessionId, Step),
    Incoming(Attempt, Result<Agreement, Rejection>),
}

impl HandshakeJob {
    pub(super) fn new(is_incoming: bool, work: impl FnOnce() -> JobOutput + Send + Sync + 'static) -> Self {
        Self { is_incoming, is_short: false, work: Box::new(work) }
    }

    pub(super) fn mark_short(self) -> Self {
        Self { is_short: true, ..self }
    }

    /// Whether the job resumes a session, and so takes less time than passing it to another thread.
    pub fn is_short(&self) -> bool {
        self.is_short
    }

    /// Whether the job answers another node's first message.
    pub fn is_incoming(&self) -> bool {
        self.is_incoming
    }

    /// Performs the step. It may call the [`PeerFilter`](crate::PeerFilter), so hold no lock.
    pub fn run(self) -> HandshakeOutput {
        crypto::run_and_erase_stack(|| HandshakeOutput(Box::new((self.work)())))
    }
}
