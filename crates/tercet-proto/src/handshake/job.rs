//! The steps of handshakes that a driver runs without the endpoint: public-key work, and the peer filter.

use super::initiation::{CompletionJob, InitiationJob, Response, SealError, SealedMessage};
use super::response::{Attempt, ResponseInput, ResponseJob, ResponseOutcome};
use crate::{SessionId, crypto};

/// One step of a handshake. It needs no access to the endpoint, and can run on any thread.
pub struct HandshakeJob(pub(super) Box<Job>);

/// The result of a [`HandshakeJob`].
pub struct HandshakeOutput(pub(super) Box<Output>);

#[expect(clippy::large_enum_variant, reason = "a whole job is boxed")]
pub(super) enum Job {
    Initiation(InitiationJob),
    Response(ResponseJob, ResponseInput),
    Completion(CompletionJob),
}

#[expect(clippy::large_enum_variant, reason = "a whole output is boxed")]
pub(super) enum Output {
    Initiation(SessionId, Result<SealedMessage, SealError>),
    Response((Attempt, ResponseOutcome)),
    /// The response is `None` if the datagram was not authentic.
    Completion(CompletionJob, Option<Response>),
}

impl Job {
    pub fn run(self) -> Output {
        crypto::run_and_erase_stack(|| match self {
            Self::Initiation(job) => Output::Initiation(job.id, job.run()),
            Self::Response(job, input) => Output::Response(job.run(input)),
            Self::Completion(job) => {
                let response = job.exchange.open_response(&job.datagram);
                Output::Completion(job, response)
            }
        })
    }
}

impl HandshakeJob {
    /// Whether the job answers another node's first message.
    pub fn is_incoming(&self) -> bool {
        matches!(*self.0, Job::Response(..))
    }

    /// Performs the step. It may call the [`PeerFilter`](crate::PeerFilter), so hold no lock.
    pub fn run(self) -> HandshakeOutput {
        HandshakeOutput(Box::new(self.0.run()))
    }
}
