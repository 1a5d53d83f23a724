//! What the initiators and the responder of a node share.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::Rng;
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;

use super::candidates::AddressTable;
use super::ephemeral::{EphemeralKey, SpareKeys};
use super::parameters::{AddressList, HostLimits, Parameters, Versions};
use super::tickets::{Ticket, TicketStore};
use super::{HandshakeAction, PeerFilter};
use crate::crypto::{self, Entropy, Secret, Tag};
use crate::identity::Incarnation;
use crate::{Address, Config, Counters, NodeId, NodeKey, SessionId, Time};

#[derive(Clone, Copy)]
pub(super) enum Side {
    Initiator,
    Responder,
}

/// One incarnation of this node. All partitions and jobs share it.
pub(super) struct LocalNode {
    pub key: NodeKey,
    pub incarnation: Incarnation,
    pub addresses: Vec<Address>,
    pub config: Arc<Config>,
    pub versions: Versions,
    reset_key: Secret,
    /// By `Side`.
    tickets: [Mutex<TicketStore>; 2],
}

impl LocalNode {
    pub fn new(key: NodeKey, incarnation: Incarnation, addresses: Vec<Address>, config: Arc<Config>) -> Self {
        let reset_key = key.derive_secret("reset", &[]);
        let tickets = [(); 2].map(|()| Mutex::new(TicketStore::new(config.max_tickets)));
        Self { key, incarnation, addresses, config, versions: Versions::SUPPORTED, reset_key, tickets }
    }

    /// The token is the same in every incarnation, so a restarted node can end its old sessions.
    pub fn compute_reset_token(&self, session: SessionId) -> Tag {
        crypto::compute_tag(&self.reset_key, "token", &session.0.to_be_bytes())
    }

    pub fn create_parameters(&self, now: Time, session: SessionId) -> Parameters {
        Parameters {
            versions: self.versions,
            session,
            incarnation: self.incarnation,
            reset_token: self.compute_reset_token(session),
            clock: now,
            lease_duration: self.config.lease_duration,
            ticket_lifetime: self.config.ticket_lifetime,
            limits: HostLimits::new(&self.config),
            addresses: AddressList(self.addresses.clone()),
        }
    }

    pub fn lock_tickets(&self, side: Side) -> MutexGuard<'_, TicketStore> {
        self.tickets[side as usize].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The resources and the output of one partition's handshakes.
pub(super) struct Context {
    pub now: Time,
    pub node: Arc<LocalNode>,
    pub addresses: AddressTable,
    pub filter: Option<PeerFilter>,
    pub entropy: Entropy,
    pub spare_keys: SpareKeys,
    /// Each replaces its peer's stored ticket once its session is confirmed, which a replayed handshake never is.
    pub unconfirmed_tickets: FxHashMap<SessionId, (NodeId, Ticket)>,
    pub counters: Counters,
    pub actions: VecDeque<HandshakeAction>,
    partition_index: u8,
    /// Only for values that are public once they are used.
    pub rng: StdRng,
    pub ticket_purge_at: Option<Time>,
}

impl Context {
    pub fn new(node: Arc<LocalNode>, partition_index: u8, mut entropy: Entropy) -> Self {
        Self {
            now: Time::ZERO,
            node,
            addresses: AddressTable::default(),
            filter: None,
            rng: entropy.create_rng(),
            entropy,
            spare_keys: SpareKeys::default(),
            unconfirmed_tickets: FxHashMap::default(),
            counters: Counters::default(),
            actions: VecDeque::new(),
            partition_index,
            ticket_purge_at: None,
        }
    }

    pub fn config(&self) -> &Config {
        &self.node.config
    }

    pub fn emit(&mut self, action: HandshakeAction) {
        self.actions.push_back(action);
    }

    /// The first byte is the partition index. The others are unpredictable, because anyone can obtain the reset token
    /// of an unused ID.
    pub fn generate_session_id(&mut self) -> SessionId {
        let mut bytes: [u8; 8] = self.rng.random();
        bytes[0] = self.partition_index;
        SessionId(u64::from_be_bytes(bytes).max(1))
    }

    pub fn take_ephemeral_key(&mut self) -> EphemeralKey {
        self.spare_keys.take_key(&mut self.entropy)
    }

    pub fn store_ticket(&mut self, side: Side, peer: NodeId, ticket: Ticket) {
        let purge_at = self.node.lock_tickets(side).insert(peer, ticket);
        self.ticket_purge_at = Some(self.ticket_purge_at.unwrap_or(Time::MAX).min(purge_at));
    }

    pub fn purge_tickets(&mut self, now: Time) {
        if self.ticket_purge_at.is_some_and(|deadline| deadline <= now) {
            let deadlines = [Side::Initiator, Side::Responder].map(|side| self.node.lock_tickets(side).purge(now));
            self.ticket_purge_at = deadlines.into_iter().flatten().min();
        }
    }
}
