//! What handshakes share within a node and within a partition.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use rand::Rng;
use rand::rngs::StdRng;

use super::candidates::AddressTable;
use super::ephemeral::SpareKeys;
use super::parameters::{AddressList, HostLimits, Parameters, Versions};
use super::tickets::{Side, Ticket, TicketEntry, TicketStore};
use super::{Credential, Introduction, PeerFilter};
use crate::crypto::{self, Entropy, KeyPair, Secret, Tag};
use crate::features::Release;
use crate::identity::Incarnation;
use crate::input_lag::InputLag;
use crate::packet::Source;
use crate::pool::Pool;
use crate::{Address, Config, Counters, Features, IoEvent, NodeId, NodeKey, SessionId, Time, Transmit};

/// Further stateless answers are dropped until the driver has sent these.
const MAX_QUEUED_DATAGRAMS: usize = 4096;

/// One incarnation of this node. All partitions and jobs share it.
pub(crate) struct LocalNode {
    pub key: NodeKey,
    pub incarnation: Incarnation,
    pub addresses: Vec<Address>,
    pub config: Arc<Config>,
    pub(super) versions: Versions,
    reset_key: Secret,
    filter: Mutex<Option<PeerFilter>>,
    /// By `Side`.
    tickets: [Mutex<TicketStore>; 2],
    /// The IDs and the encoded values that replace this node's parameters.
    #[cfg(feature = "fuzzing")]
    pub parameter_overrides: std::sync::OnceLock<Vec<(u8, Vec<u8>)>>,
}

impl LocalNode {
    pub fn new(key: NodeKey, addresses: Vec<Address>, config: Arc<Config>, entropy: &mut Entropy) -> Self {
        let (incarnation, reset_key) = (Incarnation(entropy.generate_bytes()), key.derive_secret("reset", &[]));
        let (filter, tickets) = (Mutex::default(), [(); 2].map(|()| Mutex::new(TicketStore::new(config.max_tickets))));
        Self {
            key,
            incarnation,
            addresses,
            config,
            versions: Versions::SUPPORTED,
            reset_key,
            filter,
            tickets,
            #[cfg(feature = "fuzzing")]
            parameter_overrides: Default::default(),
        }
    }

    /// The token is the same in every incarnation, so a restarted node can end its old sessions.
    pub fn compute_reset_token(&self, session: SessionId) -> Tag {
        crypto::compute_tag(&self.reset_key, "token", &session.0.to_be_bytes())
    }

    pub fn lock_filter(&self) -> MutexGuard<'_, Option<PeerFilter>> {
        self.filter.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs the application's peer filter, if there is one.
    pub(super) fn allows_peer(&self, peer: NodeId, giver: Option<NodeId>) -> bool {
        let filter = self.lock_filter().clone();
        filter.is_none_or(|filter| filter.allows(Introduction { peer, giver }))
    }

    pub(super) fn create_parameters(&self, now: Time, session: SessionId) -> Parameters {
        let parameters = Parameters {
            versions: self.versions,
            session,
            incarnation: self.incarnation,
            reset_token: self.compute_reset_token(session),
            clock: now,
            lease_duration: self.config.lease_duration,
            ticket_lifetime: self.config.ticket_lifetime,
            limits: HostLimits::new(&self.config),
            addresses: AddressList(self.addresses.clone()),
            features: self.config.get_features(),
            release: Release::CURRENT,
        };
        #[cfg(feature = "fuzzing")]
        let parameters = self.override_parameters(parameters);
        parameters
    }

    /// Moves the tickets to a handover record.
    pub fn take_tickets(&self, now: Time) -> Vec<TicketEntry> {
        let mut entries = Vec::new();
        for (side, is_initiator) in [(Side::Initiator, true), (Side::Responder, false)] {
            let create_entry =
                |(peer, Ticket { secret, expiry, .. })| TicketEntry { is_initiator, peer, secret, expiry };
            entries.extend(self.lock_tickets(side).take_all(now).map(create_entry));
        }
        entries
    }

    pub(super) fn lock_tickets(&self, side: Side) -> MutexGuard<'_, TicketStore> {
        self.tickets[side as usize].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The resources and the outputs of one partition's handshakes.
pub(crate) struct Handshakes {
    pub node: Arc<LocalNode>,
    pub partition_index: u8,
    pub entropy: Entropy,
    pub addresses: AddressTable,
    /// Datagrams that do not come from a link.
    pub datagrams: VecDeque<(Transmit, Bytes)>,
    pub resolutions: VecDeque<IoEvent>,
    /// The sessions whose initiators wait for a job.
    pub due_initiators: VecDeque<SessionId>,
    pub ticket_purge_at: Option<Time>,
    spare_keys: SpareKeys,
}

impl Handshakes {
    pub fn new(node: Arc<LocalNode>, partition_index: u8, entropy: Entropy) -> Self {
        let (addresses, datagrams, resolutions, due_initiators, ticket_purge_at, spare_keys) = Default::default();
        Self {
            node,
            partition_index,
            entropy,
            addresses,
            datagrams,
            resolutions,
            due_initiators,
            ticket_purge_at,
            spare_keys,
        }
    }

    pub fn needs_spare_keys(&self, counters: &Counters) -> bool {
        // A client of a single host is unlikely to need another key.
        let full_count = counters.handshakes_completed - counters.handshakes_resumed;
        self.spare_keys.len() < self.node.config.spare_key_count && (full_count > 1 || !self.node.addresses.is_empty())
    }

    pub fn compute_spare_key(&mut self) {
        crypto::run_and_erase_stack(|| self.spare_keys.compute_key(&mut self.entropy));
    }

    pub(super) fn take_ephemeral_key(&mut self) -> impl FnOnce() -> KeyPair + use<> {
        self.spare_keys.take_key(&mut self.entropy)
    }

    pub fn store_ticket(&mut self, side: Side, peer: NodeId, ticket: Ticket) {
        self.ticket_purge_at = Some(self.ticket_purge_at.unwrap_or(Time::MAX).min(ticket.purge_at()));
        self.node.lock_tickets(side).insert(peer, ticket);
    }

    pub fn insert_tickets(&mut self, entries: Vec<TicketEntry>) {
        for TicketEntry { is_initiator, peer, secret, expiry } in entries {
            let side = if is_initiator { Side::Initiator } else { Side::Responder };
            self.store_ticket(side, peer, Ticket { secret, expiry, session: None, peer: None });
        }
    }

    /// For a responder's session that has ended unconfirmed. Peers that only send first messages would otherwise fill the
    /// store for `ticket_lifetime`.
    pub fn erase_ticket(&mut self, peer: NodeId, session: SessionId) {
        self.node.lock_tickets(Side::Responder).erase(peer, session);
    }

    pub fn purge_tickets(&mut self, now: Time) {
        if self.ticket_purge_at.is_some_and(|deadline| deadline <= now) {
            let deadlines = [Side::Initiator, Side::Responder].map(|side| self.node.lock_tickets(side).purge(now));
            self.ticket_purge_at = deadlines.into_iter().flatten().min();
        }
    }
}

/// What a step of a handshake borrows from its partition.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub input_lag: InputLag,
    pub config: &'a Config,
    pub shared: &'a mut Handshakes,
    pub pool: &'a mut Pool,
    pub counters: &'a mut Counters,
    /// Only for values that are public once they are used.
    pub rng: &'a mut StdRng,
}

impl Context<'_> {
    /// The first byte is the partition index. The others are unpredictable, because anyone can obtain the reset token
    /// of an unused ID.
    pub fn generate_session_id(&mut self) -> SessionId {
        let mut bytes: [u8; 8] = self.rng.random();
        bytes[0] = self.shared.partition_index;
        SessionId(u64::from_be_bytes(bytes).max(1))
    }

    /// Returns the common features that `host` is known to have if it accepts `credential`.
    ///
    /// A ticket alone proves nothing: the host may have restarted with an earlier release, and would then get the same
    /// payload in a full handshake. But only one incarnation accepts a certificate.
    pub fn recall_features(&self, host: NodeId, credential: &Credential) -> Features {
        match self.shared.node.lock_tickets(Side::Initiator).get(self.now, host).and_then(|ticket| ticket.peer) {
            Some((incarnation, features)) if Some(incarnation) == credential.host_incarnation => {
                features & self.config.get_features()
            }
            _ => Features::empty(),
        }
    }

    /// Sends a packet that expects no answer. On a connection, it is the last one.
    pub fn send_final_packet(&mut self, destination: Source, packet: Vec<u8>) {
        if let Some(id) = destination.connection {
            self.pool.push_packet(id, packet.into());
            self.pool.close(self.now, id);
        } else if self.shared.datagrams.len() < MAX_QUEUED_DATAGRAMS {
            let transmit = Transmit::new(destination.address, packet.len());
            self.shared.datagrams.push_back((Transmit { source_ip: destination.local_ip, ..transmit }, packet.into()));
        }
    }
}
