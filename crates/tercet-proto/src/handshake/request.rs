//! The initiator's cryptography, which runs in jobs: sealing a first message, and opening its response.

use std::sync::Arc;

use bytes::Bytes;

use super::continuation::{CONTINUATION_DATA_BYTES, MAX_CONTINUATIONS, seal_continuations};
use super::noise::{Ephemeral, Mode, Noise, SessionSecrets};
use super::packet::{self, FirstMessage, HANDSHAKE_VERSION, Header};
use super::parameters::Answer;
use super::{Credential, LocalNode, Ticket};
use crate::crypto::{KeyPair, Secret};
use crate::packet::BASE_DATAGRAM_BYTES;
use crate::packet::Source;
use crate::wire::Wire;
use crate::{NodeId, SessionId, Time};

/// The content of a handshake's first messages. The full one that replaces a resumed one has the same payload.
#[derive(Clone)]
pub(super) struct Request {
    node: Arc<LocalNode>,
    pub id: SessionId,
    pub host: NodeId,
    pub credential: Credential,
    /// The parameters, the credential proof and the first bytes of the message channel. Empty until `write_payload`.
    pub payload: Vec<u8>,
    /// The offset of the message channel's first byte.
    early_start: usize,
    /// A first message has passed the peer filter. It may have run calls, which a later refusal would deny.
    pub is_allowed: bool,
}

/// The result of an initiator's job.
pub(crate) enum Step {
    /// Holds the first message and its continuations.
    Sealed(Exchange, Bytes, Vec<Bytes>),
    /// The response is authentic.
    Opened(Source, Mode, Answer, SessionSecrets, Ticket),
    ForgedResponse,
    PeerNotAllowed,
    Violation(&'static str),
}

impl Request {
    pub fn new(node: Arc<LocalNode>, id: SessionId, host: NodeId, credential: Credential) -> Self {
        Self { node, id, host, credential, payload: Vec::new(), early_start: 0, is_allowed: false }
    }

    /// Includes as many of `early_bytes` as the first message and its continuations can carry.
    pub fn write_payload(&mut self, now: Time, early_bytes: &[u8]) {
        let capacity = self.compute_capacity();
        let (mut parameters, mut payload) = (self.node.create_parameters(now, self.id), Vec::with_capacity(capacity));
        // The largest credential leaves no room for the longest list of addresses.
        loop {
            parameters.encode(&mut payload);
            payload.extend(packet::compute_credential_proof(&self.credential.key));
            if payload.len() <= capacity || parameters.addresses.0.pop().is_none() {
                break;
            }
            payload.clear();
        }
        self.early_start = payload.len();
        self.payload = payload;
        let length = self.count_early_capacity(MAX_CONTINUATIONS).min(early_bytes.len());
        self.payload.extend_from_slice(&early_bytes[..length]);
    }

    /// Counts the message channel's bytes in the first message and its first `continuation_count` continuations.
    pub fn count_early_bytes(&self, continuation_count: u8) -> usize {
        self.count_early_capacity(continuation_count).min(self.payload.len() - self.early_start)
    }

    fn count_early_capacity(&self, continuation_count: u8) -> usize {
        self.compute_capacity() - self.early_start + usize::from(continuation_count) * CONTINUATION_DATA_BYTES
    }

    /// Returns how many bytes of the payload the first message carries.
    fn compute_capacity(&self) -> usize {
        let overhead = FirstMessage::OVERHEAD_BYTES + self.credential.identifier.len();
        BASE_DATAGRAM_BYTES.saturating_sub(overhead).max(self.early_start)
    }

    pub fn seal_full(&self, key: KeyPair) -> Step {
        match self.node.key.derive_pre_shared_key(self.host) {
            Some(pre_shared_key) => self.seal_message(&pre_shared_key, key.public_key, Some(key), Time::MAX),
            None => Step::Violation("the host's node ID is not a valid key"),
        }
    }

    pub fn seal_resumed(&self, ticket: Ticket, nonce: Ephemeral) -> Step {
        self.seal_message(&ticket.secret, nonce, None, ticket.expiry)
    }

    fn seal_message(&self, secret: &Secret, ephemeral: Ephemeral, key: Option<KeyPair>, ticket_expiry: Time) -> Step {
        if !self.is_allowed && !self.node.allows_peer(self.host, self.credential.giver) {
            return Step::PeerNotAllowed;
        }
        let (initiator, mode) = (self.node.key.id(), if key.is_some() { Mode::Full } else { Mode::Resumed });
        let (first_bytes, later_bytes) = self.payload.split_at(self.compute_capacity().min(self.payload.len()));
        let mut packet = Vec::with_capacity(BASE_DATAGRAM_BYTES);
        Header::Initiation { version: HANDSHAKE_VERSION, session: self.id }.encode(&mut packet);
        initiator.encode(&mut packet);
        packet.extend([mode as u8, later_bytes.len().div_ceil(CONTINUATION_DATA_BYTES) as u8]);
        self.credential.identifier.as_slice().encode(&mut packet);
        let mut noise = packet::start_noise(mode, self.host, &packet, secret);
        noise.write_message(&ephemeral, None, first_bytes, &mut packet);
        packet.extend(packet::compute_initiation_tag(&self.credential.key, &packet));
        let continuations = seal_continuations(&noise, self.id, initiator, later_bytes);
        Step::Sealed(Exchange { mode, noise, key, ticket_expiry }, packet.into(), continuations)
    }
}

/// The state that opens the response to one first message.
pub(crate) struct Exchange {
    pub mode: Mode,
    noise: Noise,
    /// The ephemeral key of a full handshake.
    key: Option<KeyPair>,
    /// That of the resumed ticket, which is itself already erased, or else `Time::MAX`.
    ticket_expiry: Time,
}

impl Exchange {
    pub fn open_response(&self, source: Source, noise_message: &[u8]) -> Step {
        let Some((noise, payload)) = self.read_message(noise_message) else { return Step::ForgedResponse };
        let (secrets, secret) = noise.split();
        match Answer::decode(&mut payload.as_slice()) {
            Ok(answer) => Step::Opened(
                source,
                self.mode,
                answer,
                secrets,
                Ticket { secret, expiry: self.ticket_expiry, session: None, peer: None },
            ),
            Err(_) => Step::Violation("malformed handshake response"),
        }
    }

    fn read_message(&self, message: &[u8]) -> Option<(Noise, Vec<u8>)> {
        let ephemeral: &Ephemeral = message.first_chunk()?;
        let agreement = if let Some(key) = &self.key { Some(key.agree(ephemeral)?) } else { None };
        self.noise.clone().read_message(message, agreement.as_ref())
    }
}
