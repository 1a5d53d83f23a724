//! The job that authenticates a first message and computes the response.

use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::PeerFilter;
use super::agreement::Keying;
use super::context::LocalNode;
use super::continuation::open_continuations;
use super::ephemeral::EphemeralKey;
use super::noise::{self, Ephemeral, Noise, SessionSecrets};
use super::packet::{Fingerprint, FirstMessage, Header, ResponseMode};
use super::parameters::{Answer, Parameters, Refusal};
use super::rekey::InitiatorKey;
use crate::crypto::{self, BoxedSecret, Secret, Tag};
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
    /// Present if the credential is valid and has an introduction.
    pub introduction_key: Option<BoxedSecret>,
}

#[derive(PartialEq, Eq)]
pub(super) enum CredentialStatus {
    Valid,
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
        self.credential == CredentialStatus::Valid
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
    Introduced {
        introduction_key: BoxedSecret,
        nonce: Ephemeral,
    },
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

#[expect(clippy::large_enum_variant, reason = "a whole output is boxed")]
pub(super) enum ResponseOutcome {
    Accepted(Acceptance),
    Refused(Refusal, Bytes),
    Failed(AuthenticationError),
}

pub(super) enum AuthenticationError {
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
    pub keying: Keying,
}

impl ResponseJob {
    pub fn run(self, input: ResponseInput) -> (Attempt, ResponseOutcome) {
        let outcome = self.respond(input).unwrap_or_else(ResponseOutcome::Failed);
        (self.attempt, outcome)
    }

    fn respond(&self, input: ResponseInput) -> Result<ResponseOutcome, AuthenticationError> {
        let (session, initiator_key) = (self.attempt.message.session, self.attempt.message.ephemeral());
        let (message, ephemeral, agreement, mode, keying) = match input {
            ResponseInput::Resumed { message, nonce, ticket_expiry } => {
                (message, nonce, None, ResponseMode::Resumed, Keying::Resumed { ticket_expiry })
            }
            ResponseInput::Introduced { introduction_key, nonce } => {
                let keying = Keying::Introduced(InitiatorKey::Public(*initiator_key));
                (self.open_full_message()?, nonce, Some(**introduction_key), ResponseMode::Introduced, keying)
            }
            ResponseInput::Full(key) => {
                let (message, key) = (self.open_full_message()?, key.into_key_pair());
                let agreement = key.agree(initiator_key).ok_or(AuthenticationError::InvalidKey)?;
                (message, key.public_key, Some(agreement), ResponseMode::Full, Keying::Full)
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
        Ok(match refusal {
            Some(refusal) => ResponseOutcome::Refused(refusal, response),
            None => {
                let (id, secrets) = (self.id, noise.split());
                ResponseOutcome::Accepted(Acceptance { id, remote, early_bytes, response, secrets, keying })
            }
        })
    }

    fn open_full_message(&self) -> Result<OpenedMessage, AuthenticationError> {
        let pre_shared_key = self
            .node
            .key
            .derive_pre_shared_key(self.attempt.message.initiator)
            .ok_or(AuthenticationError::InvalidKey)?;
        self.attempt.open(self.node.key.id(), &pre_shared_key).ok_or(AuthenticationError::Forged(pre_shared_key))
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
