//! The public-key work of handshakes, which a driver can run on any thread.

use std::net::SocketAddr;

use bytes::Bytes;

use super::completion::{CompletionJob, CompletionOutput};
use super::initiation::{InitiationJob, InitiationOutput};
use super::responder::{ResponseJob, ResponseOutput};
use crate::transport::Transport;

/// One step of a handshake. It needs no access to the endpoint.
pub struct HandshakeJob(Job);

/// The result of a [`HandshakeJob`].
pub struct HandshakeOutput(Output);

enum Job {
    Initiation(Box<InitiationJob>),
    Response(Box<ResponseJob>),
    Completion(Box<CompletionJob>),
}

enum Output {
    Initiation(Box<InitiationOutput>),
    Response(Box<ResponseOutput>),
    Completion(Box<CompletionOutput>),
}

impl HandshakeJob {
    /// Whether the job answers another node's first message.
    pub fn is_incoming(&self) -> bool {
        matches!(self.0, Job::Response(_))
    }

    /// Performs the step.
    pub fn run(self) -> HandshakeOutput {
        HandshakeOutput(match self.0 {
            Job::Initiation(job) => Output::Initiation(job.run().into()),
            Job::Response(job) => Output::Response(job.run().into()),
            Job::Completion(job) => Output::Completion(job.run().into()),
        })
    }
}

impl HandshakeOutput {
    /// Takes a first message and its destinations, so that the thread which computed it can send it. The output must
    /// then reach the endpoint before any datagram that is received later. Without this call, the endpoint sends it.
    pub fn take_datagram(&mut self) -> Option<(Bytes, Vec<SocketAddr>)> {
        if let Output::Initiation(output) = &mut self.0 { output.take_datagram() } else { None }
    }
}

impl Transport {
    /// This node's own handshakes come first, so that a stampede on it does not delay its calls.
    pub fn poll_handshake(&mut self) -> Option<HandshakeJob> {
        let job = (self.poll_initiation().map(|job| Job::Initiation(job.into())))
            .or_else(|| self.poll_completion().map(|job| Job::Completion(job.into())))
            .or_else(|| self.poll_response().map(|job| Job::Response(job.into())));
        job.map(HandshakeJob)
    }

    pub fn finish_handshake(&mut self, output: HandshakeOutput) {
        match output.0 {
            Output::Initiation(output) => self.finish_initiation(*output),
            Output::Response(output) => self.finish_response(*output),
            Output::Completion(output) => self.finish_completion(*output),
        }
    }
}
