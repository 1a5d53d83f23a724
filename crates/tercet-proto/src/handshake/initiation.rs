//! The initiator's two jobs: sealing the first message, and opening the response.

use std::sync::Arc;

use bytes::Bytes;

use super::PeerFilter;
use super::context::LocalNode;
use super::continuation::{CONTINUATION_DATA_BYTES, seal_continuations};
use super::ephemeral::EphemeralKey;
use super::noise::{Ephemeral, Mode, Noise, SessionSecrets};
use super::packet::{Credential, FirstMessage, Header};
use super::parameters::Answer;
use super::tickets::Ticket;
use crate::crypto::{KeyPair, Secret};
use crate::wire::{Malformed, Wire};
use crate::{NodeId, SessionId, Time};

pub(super) struct InitiationJob {
    pub node: Arc<LocalNode>,
    pub filter: Option<PeerFilter>,
    pub id: SessionId,
    pub host: NodeId,
    pub credential: Arc<Credential>,
    pub keys: InitiationKeys,
    pub payload: Payload,
}

/// The parameters, the credential proof and the first bytes of the message channel.
#[derive(Clone)]
pub(super) struct Payload {
    pub bytes: Bytes,
    /// The offset of the message channel's first byte.
    pub early_start: usize,
    /// The offset of the first byte that does not fit in the first message.
    pub continuation_start: usize,
}

impl Payload {
    /// Counts the message channel's bytes in the first message and its first `continuation_count` continuations.
    pub fn count_early_bytes(&self, continuation_count: u8) -> usize {
        let end = self.continuation_start + usize::from(continuation_count) * CONTINUATION_DATA_BYTES;
        end.min(self.bytes.len()) - self.early_start
    }
}

pub(super) enum InitiationKeys {
    Full(EphemeralKey),
    Resumed { ticket: Ticket, nonce: Ephemeral },
}

pub(super) struct SealedMessage {
    pub mode: Mode,
    pub packet: Bytes,
    pub continuations: Vec<Bytes>,
    pub exchange: Arc<Exchange>,
}

pub(super) enum SealError {
    PeerNotAllowed,
    /// The host's node ID is a low-order point.
    InvalidKey,
}

impl InitiationJob {
    pub fn run(self) -> Result<SealedMessage, SealError> {
        let Self { node, filter, id, host, credential, keys, payload } = self;
        if filter.is_some_and(|filter| !filter.allows(host)) {
            return Err(SealError::PeerNotAllowed);
        }
        let (initiator, (first_bytes, later_bytes)) =
            (node.key.id(), payload.bytes.split_at(payload.continuation_start));
        let count = later_bytes.len().div_ceil(CONTINUATION_DATA_BYTES) as u8;
        let seal_message = |key: (Mode, &Secret), ephemeral: &Ephemeral| {
            FirstMessage::seal(id, [initiator, host], &credential, key, ephemeral, first_bytes, count)
        };
        let ((packet, noise), key) = match keys {
            InitiationKeys::Full(key) => {
                let pre_shared_key = node.key.derive_pre_shared_key(host).ok_or(SealError::InvalidKey)?;
                let key = key.into_key_pair();
                (seal_message((Mode::Full, &pre_shared_key), &key.public_key), ExchangeKey::Ephemeral(key))
            }
            InitiationKeys::Resumed { ticket, nonce } => {
                (seal_message((Mode::Resumed, &ticket.secret), &nonce), ExchangeKey::Ticket { expiry: ticket.expiry })
            }
        };
        let continuations = seal_continuations(&noise, id, initiator, later_bytes);
        let mode = if matches!(key, ExchangeKey::Ephemeral(_)) { Mode::Full } else { Mode::Resumed };
        let exchange = Arc::new(Exchange { noise, key });
        Ok(SealedMessage { mode, packet: packet.into(), continuations, exchange })
    }
}

/// The state that opens the response to one first message.
pub(super) struct Exchange {
    noise: Noise,
    key: ExchangeKey,
}

enum ExchangeKey {
    Ephemeral(KeyPair),
    /// The ticket itself is already erased.
    Ticket {
        expiry: Time,
    },
}

/// An authentic response.
pub(super) struct Response {
    pub answer: Result<Answer, Malformed>,
    pub secrets: SessionSecrets,
    pub ticket_expiry: Option<Time>,
}

impl Exchange {
    pub fn open_response(&self, mut packet: &[u8]) -> Option<Response> {
        let Ok(Header::Response { noise_message, .. }) = Header::decode(&mut packet) else { return None };
        let ephemeral: &Ephemeral = noise_message.first_chunk()?;
        let (agreement, ticket_expiry) = match &self.key {
            ExchangeKey::Ephemeral(key) => (Some(key.agree(ephemeral)?), None),
            ExchangeKey::Ticket { expiry } => (None, Some(*expiry)),
        };
        let (noise, payload) = self.noise.clone().read_message(noise_message, agreement.as_ref())?;
        Some(Response { answer: Answer::decode(&mut payload.as_slice()), secrets: noise.split(), ticket_expiry })
    }
}
