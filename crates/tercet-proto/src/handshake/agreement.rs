//! The result of a successful handshake.

use std::net::SocketAddr;

use bytes::Bytes;

use super::noise::{Mode, SessionSecrets};
use super::parameters::{HostLimits, Parameters};
use super::{Context, Handshakes, Side, Ticket};
use crate::address::{self};
use crate::crypto::Secret;
use crate::features::{Features, Release};
use crate::identity::Incarnation;
use crate::packet::Source;
use crate::{Address, NodeId, SessionId};

/// A handshake whose two messages are authentic, on either side.
pub(crate) struct Agreement {
    pub id: SessionId,
    pub node_id: NodeId,
    /// What the peer filter has seen.
    pub giver: Option<NodeId>,
    /// Where the peer's handshake message came from.
    pub source: Source,
    /// Where this node can dial the peer. An initiator also sends its datagrams there.
    pub dial_address: Option<SocketAddr>,
    pub role: Role,
    pub remote: Parameters,
    pub secrets: SessionSecrets,
    /// The next ticket, unless it is stored. It replaces the peer's earlier one once the session is confirmed, which a
    /// replayed handshake never is.
    pub ticket: Option<Ticket>,
}

pub(crate) enum Role {
    /// The first message has delivered this many bytes of the message channel. The response's source is not
    /// authenticated, so the host may be at any of `alternatives`.
    Initiator { early_byte_count: usize, alternatives: Vec<SocketAddr> },
    /// `response` precedes the session's packets until one is answered. The other fields describe the first message.
    Responder { response: Box<[u8]>, early_bytes: Bytes, packet_length: usize },
}

impl Agreement {
    pub fn side(&self) -> Side {
        if let Role::Initiator { .. } = self.role { Side::Initiator } else { Side::Responder }
    }

    /// Counts the handshake, and stores its ticket unless that must wait for the confirmation.
    pub(super) fn record_completion(&mut self, context: &mut Context, mode: Mode) {
        context.counters.handshakes_completed += 1;
        context.counters.handshakes_resumed += u64::from(mode == Mode::Resumed);
        let (now, side) = (context.now, self.side());
        let max_expiry = now + self.remote.ticket_lifetime.min(context.config.ticket_lifetime);
        let peer = Some((self.remote.incarnation, self.remote.features));
        let ticket = self.ticket.take().map(|ticket| Ticket { expiry: ticket.expiry.min(max_expiry), peer, ..ticket });
        let Some(ticket) = ticket.filter(|ticket| now < ticket.expiry) else { return };
        let may_be_replayed = matches!((side, mode), (Side::Responder, Mode::Full));
        if may_be_replayed && context.shared.node.lock_tickets(side).get(now, self.node_id).is_some() {
            self.ticket = Some(ticket);
        } else {
            context.shared.store_ticket(side, self.node_id, ticket);
        }
    }

    /// Moves the peer's addresses to the result.
    pub fn take_info(&mut self) -> SessionInfo {
        let (side, Self { source, dial_address, remote, secrets, .. }) = (self.side(), self);
        let is_dialed = matches!(side, Side::Initiator);
        // A datagram comes from the peer's listening socket, but a connection does not.
        let observed = if is_dialed || source.connection.is_some() { *dial_address } else { Some(source.address) };
        let addresses = std::mem::take(&mut remote.addresses.0);
        SessionInfo {
            incarnation: remote.incarnation,
            remote_session: remote.session,
            addresses: address::rank_addresses(addresses, source.address.ip(), observed, is_dialed),
            limits: remote.limits,
            offered_features: remote.features,
            release: remote.release,
            issuing_key: secrets.certificates[side as usize],
            verifying_key: secrets.certificates[1 - side as usize],
        }
    }
}

/// What the RPC layer learns about the peer of a new session.
pub(crate) struct SessionInfo {
    pub incarnation: Incarnation,
    /// The peer's name for the session.
    pub remote_session: SessionId,
    /// The addresses in certificates for the peer's objects, the best one first.
    pub addresses: Vec<Address>,
    pub limits: HostLimits,
    /// These two are only reported. A sender consults `LinkHandle::get_features`.
    pub offered_features: Features,
    pub release: Release,
    /// Authenticates the certificates that this node issues for the peer's objects.
    pub issuing_key: Secret,
    /// Authenticates the certificates that the peer issues for this node's objects.
    pub verifying_key: Secret,
}

impl SessionInfo {
    /// Certificates for local objects name the loopback session, so each partition's has another name.
    pub fn create_loopback(handshakes: &mut Handshakes) -> Self {
        let (certificate_key, node) = (handshakes.entropy.generate_bytes(), &handshakes.node);
        Self {
            incarnation: node.incarnation,
            remote_session: SessionId(handshakes.partition_index.into()),
            addresses: node.addresses.clone(),
            limits: HostLimits::new(&node.config),
            offered_features: node.config.get_features(),
            release: Release::CURRENT,
            issuing_key: certificate_key,
            verifying_key: certificate_key,
        }
    }
}
