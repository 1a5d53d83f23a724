//! The packets of a handshake. `docs/protocol.md` describes the layout.

use std::ops::Range;
use std::time::Duration;

use super::noise::{self, Ephemeral, Mode, Noise};
use crate::config::MAX_DATAGRAM_BYTES;
use crate::crypto::{self, Secret, TAG_BYTES, Tag};
use crate::identity::Incarnation;
use crate::wire::{Malformed, Wire, define_wire_enum, wire_struct};
use crate::{NodeId, SessionId, Time};

/// The version of the packets in this module. The version of everything else is a negotiated parameter.
pub(super) const HANDSHAKE_VERSION: u8 = 3;

define_wire_enum! {
    /// The start of a packet. `Initiation` and `VersionMismatch` keep their layout in every version.
    pub(super) enum Header<'a> {
        /// The start of a [`FirstMessage`], or of one of its continuations.
        1 => Initiation { version: u8, session: SessionId },
        /// May be followed by a sealed packet.
        2 => Response { session: SessionId, mode: Mode, noise_message: &'a [u8] },
        3 => Retry(retry: Retry),
        4 => VersionMismatch { version: u8, session: SessionId },
        /// It is not authenticated, because a host that has restarted shares no key with the initiator.
        7 => TicketRejected { session: SessionId },
        /// Starts a connection that the host has dialled on request. It is not authenticated, but the response will be.
        8 => DialBack { session: SessionId, host: NodeId },
    }
}

/// Returns the initiator's session and the length of a host's answer, or `None` if `packet` is for the responder.
pub(crate) fn parse_answer(packet: &[u8]) -> Result<Option<(SessionId, usize)>, Malformed> {
    let mut rest = packet;
    match Header::decode(&mut rest)? {
        Header::Initiation { .. } => Ok(None),
        Header::Response { session, .. }
        | Header::Retry(Retry { session, .. })
        | Header::VersionMismatch { session, .. }
        | Header::DialBack { session, .. }
        | Header::TicketRejected { session } => Ok(Some((session, packet.len() - rest.len()))),
    }
}

/// Whether `packet` asks for a new session.
pub fn is_first_message(packet: &[u8]) -> bool {
    matches!(parse_answer(packet), Ok(None))
}

/// Proof, cheap to check, that the initiator holds a certificate or a URI of the host.
#[derive(Clone)]
pub(crate) struct Credential {
    /// Sent in clear. The host computes `key` from it.
    pub identifier: Vec<u8>,
    pub key: Secret,
    /// Silence for this long means that the host is busy, not that datagrams are blocked. Dialling or
    /// retransmitting early would add to a stampede.
    pub expected_delay: Duration,
    /// The only incarnation of the host that accepts it, if there is one.
    pub host_incarnation: Option<Incarnation>,
    /// For the initiator's peer filter.
    pub giver: Option<NodeId>,
}

/// Inside the Noise payload, it tells a packet that was altered in transit from an invalid credential.
pub(super) fn compute_credential_proof(credential_key: &Secret) -> Tag {
    crypto::compute_tag(credential_key, "credential proof", &[])
}

/// Identifies the first messages of one handshake: its copies, and the full one that replaces a resumed one.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Fingerprint(Tag);

impl Fingerprint {
    pub fn new(initiator: NodeId, session: SessionId) -> Self {
        Self(crypto::compute_tag(initiator.as_bytes(), "fingerprint", &session.0.to_be_bytes()))
    }
}

/// A header, the initiator's node ID, the mode, the number of continuations, the credential, a Noise message and a tag
/// under the credential's key.
pub(super) struct FirstMessage {
    bytes: Vec<u8>,
    /// The Noise message follows it.
    credential: Range<usize>,
    pub session: SessionId,
    pub initiator: NodeId,
    pub mode: Mode,
    pub continuation_count: u8,
}

impl FirstMessage {
    /// All bytes but those of the credential and the payload.
    pub const OVERHEAD_BYTES: usize = 10 + 32 + 2 + 2 + noise::OVERHEAD_BYTES + TAG_BYTES;

    /// `body` is `packet` without its header.
    pub fn parse(session: SessionId, packet: &[u8], mut body: &[u8]) -> Result<Self, Malformed> {
        let (initiator, mode) = (NodeId::decode(&mut body)?, Mode::decode(&mut body)?);
        let continuation_count = u8::decode(&mut body)?;
        let credential_length = <&[u8]>::decode(&mut body)?.len();
        if packet.len() > MAX_DATAGRAM_BYTES || body.len() < noise::OVERHEAD_BYTES + TAG_BYTES {
            return Err(Malformed);
        }
        let end = packet.len() - body.len();
        let credential = end - credential_length..end;
        Ok(Self { bytes: packet.to_vec(), credential, session, initiator, mode, continuation_count })
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn credential(&self) -> &[u8] {
        &self.bytes[self.credential.clone()]
    }

    pub fn ephemeral(&self) -> &[u8] {
        &self.bytes[self.credential.end..][..size_of::<Ephemeral>()]
    }

    pub fn has_valid_tag(&self, credential_key: &Secret) -> bool {
        let (tagged_bytes, tag) = self.bytes.split_at(self.len() - TAG_BYTES);
        crypto::is_equal(tag, &compute_initiation_tag(credential_key, tagged_bytes))
    }

    /// Returns the state that writes the response, and the payload.
    pub fn open(&self, responder: NodeId, pre_shared_key: &Secret) -> Option<(Noise, Vec<u8>)> {
        let (cleartext, noise_message) = self.bytes[..self.len() - TAG_BYTES].split_at(self.credential.end);
        start_noise(self.mode, responder, cleartext, pre_shared_key).read_message(noise_message, None)
    }
}

pub(super) fn start_noise(mode: Mode, responder: NodeId, cleartext: &[u8], pre_shared_key: &Secret) -> Noise {
    Noise::new(mode, &[b"tercet", responder.as_bytes(), cleartext], pre_shared_key)
}

pub(super) fn compute_initiation_tag(credential_key: &Secret, packet: &[u8]) -> Tag {
    crypto::compute_tag(credential_key, "initiation", packet)
}

/// A busy host's request to wait.
#[derive(Clone, Copy)]
pub(super) struct Retry {
    pub session: SessionId,
    /// The host's clock, by which the initiator recognizes a replay.
    pub sent_at: Time,
    pub delay: Duration,
    tag: Tag,
}

wire_struct!(Retry { session, sent_at, delay, tag });

impl Retry {
    pub fn new(credential_key: &Secret, session: SessionId, sent_at: Time, delay: Duration) -> Self {
        let untagged = Self { session, sent_at, delay, tag: Tag::default() };
        Self { tag: crypto::compute_tag(credential_key, "retry", &untagged.encode_to_vec()), ..untagged }
    }

    pub fn has_valid_tag(&self, credential_key: &Secret) -> bool {
        crypto::is_equal(&self.tag, &Self::new(credential_key, self.session, self.sent_at, self.delay).tag)
    }
}
