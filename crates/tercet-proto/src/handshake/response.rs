//! The job that authenticates a first message and computes the response.

use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::context::LocalNode;
use super::continuation::open_continuations;
use super::ephemeral::EphemeralKey;
use super::noise::{self, Ephemeral, Noise, SessionSecrets};
use super::packet::{Fingerprint, FirstMessage, Header};
use super::parameters::{Answer, Parameters, Refusal};
use super::{Authorization, HandshakeJob, PeerFilter};
use crate::crypto::{self, Secret, Tag};
use crate::packet::Source;
use crate::wire::Wire;
use crate::{NodeId, SessionId, Time};

/// A first message whose credential was checked.
pub(super) struct Attempt {
    pub message: FirstMessage,
    /// The ciphertexts by index. A missing one is empty.
    pub continuations: Vec<Vec<u8>>,
    pub source: Source,
    pub fingerprint: Fingerprint,
    pub credential: CredentialStatus,
}

pub(super) enum CredentialStatus {
    Valid(Authorization),
    /// The host knows the credential, but the packet's tag is wrong. A payload with this proof shows that only the tag
    /// was altered.
    WrongTag(Tag),
    Unknown,
}

/// The payload of an authentic first message.
pub(super) struct OpenedMessage {
    noise: Noise,
    remote: Parameters,
    early_bytes: Bytes,
    continuation_count: u8,
}

impl Attempt {
    pub fn is_authorized(&self) -> bool {
        self.authorization().is_some()
    }

    pub fn authorization(&self) -> Option<Authorization> {
        if let CredentialStatus::Valid(authorization) = self.credential { Some(authorization) } else { None }
    }

    /// Returns `None` for a message that is forged, altered or malformed.
    pub fn open(&self, responder: NodeId, pre_shared_key: &Secret) -> Option<OpenedMessage> {
        let (noise, mut payload) = self.message.open(responder, pre_shared_key)?;
        let mut input = payload.as_slice();
        let (remote, proof) = (Parameters::decode(&mut input).ok()?, Tag::decode(&mut input).ok()?);
        if matches!(self.credential, CredentialStatus::WrongTag(expected) if crypto::is_equal(&expected, &proof)) {
            return None;
        }
        let early_start = payload.len() - input.len();
        let continuation_count = open_continuations(&noise, &self.continuations, &mut payload);
        let mut early_bytes = Bytes::from(payload);
        early_bytes.advance(early_start);
        Some(OpenedMessage { noise, remote, early_bytes, continuation_count })
    }
}

pub(super) enum ResponseInput {
    Full(EphemeralKey),
    /// The responder has opened the message and consumed its ticket.
    Resumed {
        message: OpenedMessage,
        nonce: Ephemeral,
        ticket_expiry: Time,
    },
}

pub(super) struct ResponseJob {
    pub node: Arc<LocalNode>,
    pub filter: Option<PeerFilter>,
    pub now: Time,
    pub id: SessionId,
    pub attempt: Attempt,
}

pub(super) enum ResponseOutcome {
    Accepted(Acceptance),
    Refused(Refusal, Bytes),
    /// The sender does not have the initiator's key. Holds the pre-shared key that showed it.
    Forged(Secret),
    /// A public key in the message is a low-order point.
    InvalidKey,
}

pub(super) struct Acceptance {
    pub id: SessionId,
    pub remote: Parameters,
    pub early_bytes: Bytes,
    pub response: Bytes,
    pub secrets: SessionSecrets,
    pub ticket_expiry: Option<Time>,
}

impl ResponseJob {
    pub fn run(self, input: ResponseInput) -> (Attempt, ResponseOutcome) {
        let outcome = self.respond(input).unwrap_or(ResponseOutcome::InvalidKey);
        (self.attempt, outcome)
    }

    pub fn into_job(self, input: ResponseInput) -> HandshakeJob {
        let work = || self.run(input);
        HandshakeJob::new(true, work, |handshakes, (attempt, outcome)| {
            handshakes.responder.finish_job(&mut handshakes.context, attempt, outcome);
        })
    }

    fn respond(&self, input: ResponseInput) -> Option<ResponseOutcome> {
        let FirstMessage { session, initiator, mode, .. } = self.attempt.message;
        let (message, ephemeral, agreement, ticket_expiry) = match input {
            ResponseInput::Resumed { message, nonce, ticket_expiry } => (message, nonce, None, Some(ticket_expiry)),
            ResponseInput::Full(key) => {
                let pre_shared_key = self.node.key.derive_pre_shared_key(initiator)?;
                let Some(message) = self.attempt.open(self.node.key.id(), &pre_shared_key) else {
                    return Some(ResponseOutcome::Forged(pre_shared_key));
                };
                let key = key.into_key_pair();
                (message, key.public_key, Some(key.agree(self.attempt.message.ephemeral())?), None)
            }
        };

        let OpenedMessage { mut noise, remote, early_bytes, continuation_count } = message;
        let refusal = self.find_refusal(&remote);
        let answer = match refusal {
            Some(refusal) => Answer::Refused(refusal),
            None => Answer::Accepted { continuation_count, parameters: self.node.create_parameters(self.now, self.id) },
        };
        let mut buffer = Vec::with_capacity(256);
        answer.encode(&mut buffer);
        let mut noise_message = Vec::with_capacity(buffer.len() + noise::OVERHEAD_BYTES);
        noise.write_message(&ephemeral, agreement.as_ref(), &buffer, &mut noise_message);
        buffer.clear();
        Header::Response { session, mode, noise_message: &noise_message }.encode(&mut buffer);
        let response = Bytes::copy_from_slice(&buffer);
        Some(match refusal {
            Some(refusal) => ResponseOutcome::Refused(refusal, response),
            None => {
                let (id, secrets) = (self.id, noise.split());
                ResponseOutcome::Accepted(Acceptance { id, remote, early_bytes, response, secrets, ticket_expiry })
            }
        })
    }

    fn find_refusal(&self, remote: &Parameters) -> Option<Refusal> {
        if self.filter.as_ref().is_some_and(|filter| !filter.allows(self.attempt.message.initiator)) {
            Some(Refusal::PeerFilter)
        } else if self.node.versions.negotiate(remote.versions).is_none() {
            Some(Refusal::NoCommonVersion(self.node.versions.latest))
        } else {
            (!self.attempt.is_authorized())
                .then_some(Refusal::InvalidCredential { incarnation: self.node.incarnation, clock: self.now })
        }
    }
}
