//! The responder's cryptography, which runs in jobs: opening a first message, and sealing its response.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, Bytes};

use super::continuation::open_continuations;
use super::noise::{self, Ephemeral, Noise};
use super::packet::{Fingerprint, FirstMessage, Header};
use super::parameters::{Answer, Parameters, Refusal};
use super::{Agreement, LocalNode, Role, Ticket};
use crate::crypto::{self, KeyPair, Secret, Tag};
use crate::packet::Source;
use crate::wire::Wire;
use crate::{NodeId, Time};

/// What the RPC layer knows about a credential.
#[derive(Clone, Copy)]
pub(crate) struct Authorization {
    /// The key of the first message's tag.
    pub key: Secret,
    /// Names the giver's session or the published object. Classes are served round-robin.
    pub class: u64,
    /// The silence that the initiator expects, as in its `Credential`.
    pub expected_delay: Duration,
    /// For the peer filter.
    pub giver: Option<NodeId>,
    /// The credential is a certificate past its expiry, so its giver no longer vouches for the initiator.
    pub is_expired: bool,
    /// Present if the message should reach this node's successor instead, after this delay.
    pub restart_delay: Option<Duration>,
}

/// A first message whose credential was checked.
pub(crate) struct Attempt {
    pub(super) message: FirstMessage,
    /// The ciphertexts by index. A missing one is empty.
    pub(super) continuations: Vec<Vec<u8>>,
    pub(super) source: Source,
    pub(super) fingerprint: Fingerprint,
    /// Present if the host knows the credential, and the packet's tag is valid.
    pub(super) authorization: Option<Authorization>,
    /// Present if only the tag is wrong. A payload with this proof shows that the tag was altered in transit.
    pub(super) alteration_proof: Option<Tag>,
}

/// The payload of an authentic first message.
pub(super) struct OpenedMessage {
    noise: Noise,
    remote: Parameters,
    early_bytes: Bytes,
    continuation_count: u8,
    /// That of the ticket which opened it, or else `Time::MAX`.
    ticket_expiry: Time,
}

pub(crate) enum Rejection {
    /// Holds the response.
    Refused(Refusal, Vec<u8>),
    /// The sender does not have the initiator's key. Holds the pre-shared key that showed it.
    Forged(Secret),
    /// A public key in the message is a low-order point.
    InvalidKey,
}

impl Attempt {
    /// Returns `None` for a message that is forged, altered or malformed.
    pub(super) fn open(&self, node: &LocalNode, pre_shared_key: &Secret, ticket_expiry: Time) -> Option<OpenedMessage> {
        let (noise, mut payload) = self.message.open(node.key.id(), pre_shared_key)?;
        let mut input = payload.as_slice();
        let (remote, proof) = (Parameters::decode(&mut input).ok()?, Tag::decode(&mut input).ok()?);
        let is_altered = self.alteration_proof.is_some_and(|expected| crypto::is_equal(&expected, &proof));
        // The responder records a handshake under the ID in its header, and forgets it by the ID in its parameters.
        if is_altered || remote.session != self.message.session {
            return None;
        }
        let early_start = payload.len() - input.len();
        let continuation_count = open_continuations(&noise, &self.continuations, &mut payload);
        let mut early_bytes = Bytes::from(payload);
        early_bytes.advance(early_start);
        Some(OpenedMessage { noise, remote, early_bytes, continuation_count, ticket_expiry })
    }

    /// Authenticates and answers the first message of a full handshake.
    pub(super) fn answer_full(
        &self,
        node: &LocalNode,
        local: Parameters,
        compute_key: impl FnOnce() -> KeyPair,
    ) -> Result<Agreement, Rejection> {
        let pre_shared_key = node.key.derive_pre_shared_key(self.message.initiator).ok_or(Rejection::InvalidKey)?;
        let message = self.open(node, &pre_shared_key, Time::MAX).ok_or(Rejection::Forged(pre_shared_key))?;
        let key = compute_key();
        let shared_secret = key.agree(self.message.ephemeral()).ok_or(Rejection::InvalidKey)?;
        self.answer_message(node, local, message, &key.public_key, Some(&shared_secret))
    }

    /// `shared_secret` is the agreement of the ephemeral keys of a full handshake.
    pub(super) fn answer_message(
        &self,
        node: &LocalNode,
        local: Parameters,
        OpenedMessage { mut noise, remote, early_bytes, continuation_count, ticket_expiry }: OpenedMessage,
        ephemeral: &Ephemeral,
        shared_secret: Option<&Secret>,
    ) -> Result<Agreement, Rejection> {
        let (FirstMessage { session, initiator: node_id, mode, .. }, id) = (&self.message, local.session);
        let refusal = self.find_refusal(node, &local, &remote);
        let answer = refusal.map_or(Answer::Accepted { continuation_count, host: local }, Answer::Refused);
        let mut buffer = Vec::with_capacity(256);
        answer.encode(&mut buffer);
        let mut noise_message = Vec::with_capacity(buffer.len() + noise::OVERHEAD_BYTES);
        noise.write_message(ephemeral, shared_secret, &buffer, &mut noise_message);
        buffer.clear();
        Header::Response { session: *session, mode: *mode, noise_message: &noise_message }.encode(&mut buffer);
        if let Some(refusal) = refusal {
            return Err(Rejection::Refused(refusal, buffer));
        }
        // The responder dials only the IP address from which the session came.
        let (source, (secrets, secret)) = (self.source, noise.split());
        let address = remote.addresses.0.first().map(|address| SocketAddr::new(source.address.ip(), address.port()));
        let dial_address = address.filter(|&address| node.config.allows_dialing(address));
        let packet_length = self.message.len() + self.continuations.iter().map(Vec::len).sum::<usize>();
        let role = Role::Responder { response: buffer[..].into(), early_bytes, packet_length };
        let ticket = Some(Ticket { secret, expiry: ticket_expiry, session: Some(id), peer: None });
        let giver = self.authorization.and_then(|authorization| authorization.giver);
        Ok(Agreement { id, node_id: *node_id, giver, source, dial_address, role, remote, secrets, ticket })
    }

    fn find_refusal(&self, node: &LocalNode, local: &Parameters, remote: &Parameters) -> Option<Refusal> {
        if local.versions.negotiate(remote.versions).is_none() {
            return Some(Refusal::NoCommonVersion(local.versions.latest));
        }
        // Another certificate may admit the initiator, so a refusal of this one must not fail those.
        let invalid = Refusal::InvalidCredential { incarnation: local.incarnation, clock: local.clock };
        let Some(Authorization { giver, is_expired, .. }) = self.authorization else { return Some(invalid) };
        let refusal = if is_expired { invalid } else { Refusal::PeerFilter };
        (!node.allows_peer(self.message.initiator, giver)).then_some(refusal)
    }
}
