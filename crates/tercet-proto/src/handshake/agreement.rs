//! The result of a successful handshake.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::HandshakeAction;
use super::context::{Context, Side};
use super::noise::SessionSecrets;
use super::packet::Fingerprint;
use super::parameters::{HostLimits, Parameters};
use super::tickets::Ticket;
use crate::address::{self, Observation};
use crate::crypto::keys::KeySchedule;
use crate::crypto::{self, Secret, Tag};
use crate::identity::Incarnation;
use crate::packet::Source;
use crate::timers::INITIAL_TIMEOUT;
use crate::{Address, NodeId, SessionId, Time};

/// What the link of a new session needs.
pub(crate) struct Agreement {
    pub id: SessionId,
    pub node_id: NodeId,
    /// Where the peer's handshake message came from.
    pub source: Source,
    /// Where this node can dial the peer. An initiator also sends its datagrams there.
    pub dial_address: Option<SocketAddr>,
    pub remote_id: SessionId,
    pub remote_reset_token: Tag,
    pub remote_clock: Time,
    pub send_keys: KeySchedule,
    pub receive_keys: KeySchedule,
    /// A responder passes it to `Handshakes::remove` when the session ends.
    pub fingerprint: Option<Fingerprint>,
    pub role: Role,
    pub info: Box<SessionInfo>,
}

pub(crate) enum Role {
    /// The first message has delivered this many bytes of the message channel. The response's source is not
    /// authenticated, so the host may be at any of `alternatives`.
    Initiator { early_byte_count: usize, alternatives: Box<[SocketAddr]> },
    /// `response` precedes the session's packets until one is answered. The other fields describe the first message.
    Responder { response: Bytes, early_bytes: Bytes, packet_length: usize },
}

/// What the RPC layer learns about the peer of a new session.
pub(crate) struct SessionInfo {
    pub incarnation: Incarnation,
    /// The peer's name for the session.
    pub remote_session: SessionId,
    /// The addresses in certificates for the peer's objects, the best one first.
    pub addresses: Vec<Address>,
    pub limits: HostLimits,
    pub lease_duration: Duration,
    /// Authenticates the certificates that this node issues for the peer's objects.
    pub issuing_key: Secret,
    /// Authenticates the certificates that the peer issues for this node's objects.
    pub verifying_key: Secret,
}

/// A handshake whose two messages are authentic, on either side.
pub(super) struct Completion {
    pub id: SessionId,
    pub node_id: NodeId,
    pub source: Source,
    pub dial_address: Option<SocketAddr>,
    pub fingerprint: Option<Fingerprint>,
    pub role: Role,
    pub remote: Parameters,
    pub secrets: SessionSecrets,
    /// The expiry of the ticket that a resumed handshake used.
    pub ticket_expiry: Option<Time>,
}

impl Completion {
    /// Stores the next ticket, and emits the session.
    pub fn establish(self, context: &mut Context) {
        let Self { id, node_id, source, dial_address, fingerprint, role, remote, secrets, ticket_expiry } = self;
        let (side, send_secret, receive_secret, observation) = match role {
            Role::Initiator { .. } => {
                (Side::Initiator, secrets.initiator, secrets.responder, dial_address.map(Observation::Dialed))
            }
            // A datagram comes from the peer's listening socket, but a connection does not.
            Role::Responder { .. } => {
                let address = if source.connection.is_some() { dial_address } else { Some(source.address) };
                (Side::Responder, secrets.responder, secrets.initiator, address.map(Observation::Source))
            }
        };

        let now = context.now;
        let expiry = ticket_expiry.unwrap_or(now + remote.ticket_lifetime.min(context.config().ticket_lifetime));
        if now < expiry {
            let ticket = Ticket { secret: secrets.ticket, expiry };
            let may_be_replayed = matches!(side, Side::Responder) && ticket_expiry.is_none();
            if may_be_replayed && context.node.lock_tickets(side).get(now, node_id).is_some() {
                context.unconfirmed_tickets.insert(id, (node_id, ticket));
            } else {
                context.store_ticket(side, node_id, ticket);
            }
        }
        context.counters.handshakes_completed += 1;
        context.counters.handshakes_resumed += u64::from(ticket_expiry.is_some());

        let lease_duration = remote.lease_duration.min(context.config().lease_duration).max(INITIAL_TIMEOUT);
        let info = SessionInfo {
            incarnation: remote.incarnation,
            remote_session: remote.session,
            addresses: address::rank_addresses(remote.addresses.0, source.address.ip(), observation),
            limits: remote.limits,
            lease_duration,
            issuing_key: crypto::derive_secret(&send_secret, "certificate", &[]),
            verifying_key: crypto::derive_secret(&receive_secret, "certificate", &[]),
        };
        context.emit(HandshakeAction::Established(Agreement {
            id,
            node_id,
            source,
            dial_address,
            remote_id: remote.session,
            remote_reset_token: remote.reset_token,
            remote_clock: remote.clock,
            send_keys: KeySchedule::new(send_secret, now, lease_duration),
            receive_keys: KeySchedule::new(receive_secret, now, lease_duration),
            fingerprint,
            role,
            info: Box::new(info),
        }));
    }
}
