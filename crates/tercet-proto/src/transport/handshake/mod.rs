//! The Noise `NNpsk0` handshake, whose first message carries a credential and the first calls.

pub(super) mod admission;
mod completion;
mod initiation;
pub(super) mod initiator;
pub(super) mod job;
pub(super) mod key_store;
pub(super) mod responder;

use std::time::Duration;

use super::packet::Source;
use super::session::Session;
use super::{Context, Transport, TransportEvent};
use crate::crypto::{self, Secret, Tag};
use crate::identity::Incarnation;
use crate::wire::{Wire, wire_enum, wire_struct};
use crate::{Address, NodeId, SessionId, Time};

/// Proof, cheap to check, that the host invited the initiator.
#[derive(Clone)]
pub(crate) struct Credential {
    /// Sent in clear. The host computes `key` from it.
    pub identifier: Vec<u8>,
    pub key: Secret,
    /// Silence for this long means that the host is busy, not that datagrams are blocked. Dialling or
    /// retransmitting early would add to a stampede.
    pub backlog: Duration,
}

/// What the RPC layer learns about the peer of a new session.
pub(crate) struct SessionInfo {
    pub incarnation: Incarnation,
    /// The peer's name for the session.
    pub remote_session: SessionId,
    pub addresses: Vec<Address>,
    pub limits: HostLimits,
    pub lease_duration: Duration,
    /// Authenticates the certificates that this node issues for the peer's objects.
    pub issuing_key: Secret,
    /// Authenticates the certificates that the peer issues for this node's objects.
    pub verifying_key: Secret,
}

/// The settings of a host that its callers and givers must respect.
#[derive(Clone, Copy)]
pub(crate) struct HostLimits {
    pub certificate_ttl: Duration,
    pub max_buffered_bytes_per_peer: usize,
}

impl HostLimits {
    pub fn new(config: &crate::Config) -> Self {
        let &crate::Config { certificate_ttl, max_buffered_bytes_per_peer, .. } = config;
        Self { certificate_ttl, max_buffered_bytes_per_peer }
    }
}

wire_struct!(HostLimits { certificate_ttl, max_buffered_bytes_per_peer });

/// The encrypted self-description in each handshake message.
pub(super) struct Parameters {
    pub session: SessionId,
    pub incarnation: Incarnation,
    pub reset_token: Tag,
    pub clock: Time,
    pub lease_duration: Duration,
    pub limits: HostLimits,
    /// The sender's other sessions, up to 255.
    pub session_count: u8,
    pub addresses: Vec<Address>,
}

impl Parameters {
    fn new(context: &Context, session: SessionId, session_count: u8) -> Self {
        Self {
            session,
            incarnation: context.incarnation,
            reset_token: context.compute_reset_token(session),
            clock: context.now,
            session_count,
            lease_duration: context.config.lease_duration,
            limits: HostLimits::new(&context.config),
            addresses: context.addresses.clone(),
        }
    }
}

wire_struct!(Parameters { session, incarnation, reset_token, clock, lease_duration, limits, session_count, addresses });

/// Follows `Header::Initiation`. The Noise payload holds `Parameters`, a credential proof and the first
/// message bytes.
struct InitiationBody<'a> {
    initiator: NodeId,
    credential: &'a [u8],
    noise_message: &'a [u8],
}

wire_struct!(InitiationBody<'a> { initiator, credential, noise_message });

/// The Noise payload of `Header::Response`.
enum Verdict {
    Accepted(Parameters),
    /// The credential is invalid. The incarnation tells whether the host has restarted.
    Refused(Incarnation),
}

wire_enum!(Verdict { 0 => Accepted(parameters), 1 => Refused(incarnation) });

/// The result of a successful handshake on either side.
pub(super) struct Agreement {
    pub id: SessionId,
    pub is_initiator: bool,
    pub node_id: NodeId,
    /// This node's other sessions, up to 255.
    pub session_count: u8,
    pub remote: Parameters,
    pub source: Source,
    pub send_secret: Secret,
    pub receive_secret: Secret,
}

impl Transport {
    pub fn create_loopback_info(&mut self) -> SessionInfo {
        let context = &mut self.context;
        let certificate_key = context.generate_secret();
        SessionInfo {
            incarnation: context.incarnation,
            remote_session: SessionId::LOOPBACK,
            addresses: context.addresses.clone(),
            limits: HostLimits::new(&context.config),
            lease_duration: context.config.lease_duration,
            issuing_key: certificate_key,
            verifying_key: certificate_key,
        }
    }

    fn add_session(&mut self, agreement: Agreement, session: Session) {
        let Agreement { id, node_id, remote, source, .. } = agreement;
        let mut addresses = remote.addresses;
        for address in &mut addresses {
            if let Address::Ip(address) = address
                && address.ip().is_unspecified()
            {
                address.set_ip(source.address.ip());
            }
        }
        if !crate::address::is_within_limits(&addresses) {
            addresses = Vec::new();
        }
        addresses.shrink_to_fit();
        let info = SessionInfo {
            incarnation: remote.incarnation,
            remote_session: remote.session,
            addresses,
            limits: remote.limits,
            lease_duration: session.lease.duration,
            issuing_key: session.send_keys.derive_certificate_key(),
            verifying_key: session.receive_keys.derive_certificate_key(),
        };
        self.context.counters.handshakes_completed += 1;
        self.context.emit(TransportEvent::Established(id, node_id, Box::new(info)));
        self.reset_tokens.insert(remote.reset_token, id);
        self.sessions.insert(id, Box::new(session));
        if let Some(connection) = source.connection {
            self.attach_connection(connection, id);
        }
        self.schedule(id);
    }
}

fn compute_initiation_tag(credential_key: &Secret, packet: &[u8]) -> Tag {
    crypto::compute_tag(credential_key, "initiation", packet)
}

/// Inside the Noise payload, it tells a packet that was altered in transit from an invalid credential.
fn compute_credential_proof(credential_key: &Secret) -> Tag {
    crypto::compute_tag(credential_key, "credential proof", &[])
}

fn compute_retry_tag(credential_key: &Secret, session: SessionId, delay: Duration) -> Tag {
    let mut input = session.encode_to_vec();
    delay.encode(&mut input);
    crypto::compute_tag(credential_key, "retry", &input)
}
