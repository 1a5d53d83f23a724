//! The result of a successful handshake.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::HandshakeAction;
use super::context::{Context, Side};
use super::noise::SessionSecrets;
use super::packet::Fingerprint;
use super::parameters::{HostLimits, Parameters};
use super::rekey::{InitiatorKey, Rekey};
use super::tickets::Ticket;
use crate::address::{self, Observation};
use crate::crypto::keys::{IntroductionSource, KeySchedule};
use crate::crypto::{self, Secret, Tag};
use crate::identity::Incarnation;
use crate::packet::Source;
use crate::{Address, NodeId, SessionId, Time};

const MIN_LEASE: Duration = Duration::from_millis(100);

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
    /// The first message has delivered this many bytes of the message channel.
    Initiator { early_byte_count: usize },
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
    /// Derives the introductions of those certificates.
    pub introductions: IntroductionSource,
    /// This node's packets and certificates are not forward secret yet, so it neither creates nor sends introductions.
    pub is_provisional: bool,
    pub rekeyed: Option<Box<RekeyedIssuer>>,
}

/// How the certificates of a peer are verified after a rekey.
pub(crate) struct RekeyedIssuer {
    /// Authenticates those whose issuer is the session's ID after [`SessionId::to_rekeyed`].
    pub verifying_key: Secret,
    /// The latest expiry of one under the provisional key.
    pub max_provisional_expiry: Time,
}

pub(crate) fn derive_certificate_key(direction_secret: &Secret) -> Secret {
    crypto::derive_secret(direction_secret, "certificate", &[])
}

impl SessionId {
    /// Returns the name of a session in the certificates that are issued after its rekey.
    pub(crate) fn to_rekeyed(self) -> Self {
        Self(!self.0)
    }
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
    pub keying: Keying,
}

/// What a handshake's secrets derive from.
pub(super) enum Keying {
    Full,
    Resumed {
        ticket_expiry: Time,
    },
    /// The secrets are provisional until a rekey.
    Introduced(InitiatorKey),
}

impl Completion {
    /// Stores the next ticket, and emits the session.
    pub fn establish(self, now: Time, context: &mut Context) {
        let Self { id, node_id, source, dial_address, fingerprint, role, remote, secrets, keying } = self;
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

        let expiry = now + remote.ticket_lifetime.min(context.config().ticket_lifetime);
        let is_provisional = matches!(keying, Keying::Introduced(_));
        context.counters.handshakes_completed += 1;
        match keying {
            Keying::Resumed { ticket_expiry } => {
                context.counters.handshakes_resumed += 1;
                context.store_ticket(side, node_id, Ticket { secret: secrets.ticket, expiry: ticket_expiry });
            }
            Keying::Introduced(initiator_key) => {
                context.counters.handshakes_introduced += 1;
                let rekey = Rekey { chaining_key: secrets.ticket, initiator_key };
                context.rekeys.insert(now, &context.node.config, (id, node_id), expiry, rekey);
            }
            Keying::Full if expiry <= now => {}
            Keying::Full => {
                let (ticket, may_be_replayed) =
                    (Ticket { secret: secrets.ticket, expiry }, matches!(side, Side::Responder));
                if may_be_replayed && context.node.lock_tickets(side).get(now, node_id).is_some() {
                    context.unconfirmed_tickets.insert(id, (node_id, ticket));
                } else {
                    context.store_ticket(side, node_id, ticket);
                }
            }
        }

        let lease_duration = remote.lease_duration.min(context.config().lease_duration).max(MIN_LEASE);
        let (issuing_key, verifying_key) =
            (derive_certificate_key(&send_secret), derive_certificate_key(&receive_secret));
        let receive_keys = KeySchedule::new(&receive_secret, now, lease_duration);
        let info = SessionInfo {
            incarnation: remote.incarnation,
            remote_session: remote.session,
            addresses: address::rank_addresses(remote.addresses.0, source.address.ip(), observation),
            limits: remote.limits,
            lease_duration,
            issuing_key,
            verifying_key,
            introductions: receive_keys.create_introduction_source(),
            is_provisional,
            rekeyed: None,
        };
        context.emit(HandshakeAction::Established(Agreement {
            id,
            node_id,
            source,
            dial_address,
            remote_id: remote.session,
            remote_reset_token: remote.reset_token,
            remote_clock: remote.clock,
            send_keys: KeySchedule::new(&send_secret, now, lease_duration),
            receive_keys,
            fingerprint,
            role,
            info: Box::new(info),
        }));
    }
}
