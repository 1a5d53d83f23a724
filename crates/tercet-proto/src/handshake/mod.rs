//! Handshakes, whose first message carries a credential and the first calls.
//!
//! [`Handshakes`] routes packets, timeouts and jobs to one `Initiator` for each outgoing handshake, and to the
//! `Responder`. It knows nothing of sessions or connections: its owner performs the [`HandshakeAction`]s that it emits.

mod admission;
mod agreement;
mod candidates;
mod context;
mod continuation;
mod ephemeral;
mod expiring_map;
mod initiation;
mod initiator;
mod job;
mod noise;
mod packet;
mod parameters;
mod peer_filter;
mod responder;
mod response;
#[cfg(test)]
mod tests;
mod tickets;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub(crate) use self::agreement::{Agreement, Role, SessionInfo};
pub use self::job::{HandshakeJob, HandshakeOutput};
pub(crate) use self::packet::{Credential, Fingerprint};
pub use self::peer_filter::PeerFilter;
pub(crate) use self::responder::{Authorization, Initiation};

use self::admission::HANDSHAKE_COST;
use self::context::{Context, LocalNode, Side};
use self::continuation::Continuation;
use self::initiator::Initiator;
use self::packet::{FirstMessage, HANDSHAKE_VERSION, Header};
use self::parameters::HostLimits;
use self::responder::Responder;
use crate::crypto::{self, Entropy, Secret, Tag};
use crate::identity::Incarnation;
use crate::packet::{SealedHeader, Source};
use crate::time::{Timer, TimerSet};
use crate::wire::{Malformed, Wire};
use crate::{Address, Config, ConnectionId, Counters, NodeId, NodeKey, SessionError, SessionId, Time};

/// What the owner of [`Handshakes`] must do.
#[expect(clippy::large_enum_variant, reason = "actions are consumed at once, and a box would cost an allocation")]
pub(crate) enum HandshakeAction {
    /// Look up the credential, and call `admit_initiation`.
    Authorize(Box<Initiation>),
    Established(Agreement),
    /// The host, in this incarnation and at this reading of its clock, did not accept the credential.
    Refused(SessionId, Incarnation, Time),
    Failed(SessionId, SessionError),
    /// Resolve a host name, and call `handle_resolved`.
    Resolve {
        session: SessionId,
        host: String,
        port: u16,
    },
    /// Send a first message.
    Datagram {
        destination: SocketAddr,
        packet: Bytes,
    },
    /// Open a connection and write `first_message` on it, or call `handle_dial_failure`. Several dials may race.
    Dial {
        session: SessionId,
        address: SocketAddr,
    },
    /// Answer a packet. On a connection, `packet` is the last one.
    Send {
        destination: Source,
        packet: Bytes,
    },
    /// Repeat the response of `session`. The copy of its first message may be a replay.
    Duplicate {
        session: SessionId,
        source: Source,
        length: usize,
    },
    /// Keep the connection open while its handshake waits, and write the response if there is one.
    Authorized(ConnectionId, Option<Bytes>),
    Abort(ConnectionId),
    /// Handle a datagram again, now that its session exists.
    Replay(Source, Vec<u8>),
}

/// The handshakes of one partition.
pub(crate) struct Handshakes {
    context: Context,
    responder: Responder,
    initiators: FxHashMap<SessionId, (Box<Initiator>, Timer)>,
    /// Initiators that wait for a job.
    due_initiators: VecDeque<SessionId>,
    timers: TimerSet<SessionId>,
}

impl Handshakes {
    pub fn new(key: NodeKey, addresses: Vec<Address>, config: Arc<Config>, mut entropy: Entropy) -> Self {
        let node = LocalNode::new(key, Incarnation(entropy.generate_bytes()), addresses, config);
        Self::from_context(Context::new(Arc::new(node), 0, entropy))
    }

    /// Creates another partition of the same incarnation, with the same tickets and peer filter.
    pub fn create_partition(&mut self, index: u8) -> Self {
        let mut context = Context::new(self.context.node.clone(), index, self.context.entropy.split());
        context.filter.clone_from(&self.context.filter);
        Self::from_context(context)
    }

    fn from_context(context: Context) -> Self {
        Self {
            responder: Responder::new(context.config()),
            context,
            initiators: FxHashMap::default(),
            due_initiators: VecDeque::new(),
            timers: TimerSet::new(),
        }
    }

    #[inline]
    pub fn set_time(&mut self, now: Time) {
        self.context.now = now;
    }

    pub fn set_peer_filter(&mut self, filter: PeerFilter) {
        self.context.filter = Some(filter);
    }

    pub fn incarnation(&self) -> Incarnation {
        self.context.node.incarnation
    }

    pub fn generate_session_id(&mut self) -> SessionId {
        self.context.generate_session_id()
    }

    pub fn generate_secret(&mut self) -> Secret {
        self.context.entropy.generate_bytes()
    }

    pub fn compute_reset_token(&self, session: SessionId) -> Tag {
        self.context.node.compute_reset_token(session)
    }

    pub fn create_loopback_info(&mut self) -> SessionInfo {
        let (certificate_key, node) = (self.generate_secret(), &self.context.node);
        SessionInfo {
            incarnation: node.incarnation,
            remote_session: SessionId::LOOPBACK,
            addresses: node.addresses.clone(),
            limits: HostLimits::new(&node.config),
            lease_duration: node.config.lease_duration,
            issuing_key: certificate_key,
            verifying_key: certificate_key,
        }
    }

    pub fn needs_spare_keys(&self) -> bool {
        let Context { node, counters, spare_keys, .. } = &self.context;
        // A client of a single host is unlikely to need another key.
        let full_count = counters.handshakes_completed - counters.handshakes_resumed;
        spare_keys.len() < node.config.spare_key_count && (full_count > 1 || !node.addresses.is_empty())
    }

    pub fn compute_spare_key(&mut self) {
        crypto::run_and_erase_stack(|| self.context.spare_keys.compute_key(&mut self.context.entropy));
    }

    /// Starts a handshake. `initial_timeout` is the time before the first retransmission.
    pub fn connect(
        &mut self,
        id: SessionId,
        host: NodeId,
        addresses: &[Address],
        credential: Credential,
        initial_timeout: Duration,
    ) {
        let queue_delay = HANDSHAKE_COST * self.initiators.len() as u32;
        let initiator =
            Initiator::new(&mut self.context, id, (host, addresses), credential, initial_timeout, queue_delay);
        self.initiators.insert(id, (Box::new(initiator), Timer::default()));
        self.update_initiator(id, |_, _| ());
    }

    /// Whether another handoff may join the handshake. One that never ended would buffer every handoff's frames, and
    /// would never resolve its host names again.
    pub fn can_join(&self, id: SessionId) -> bool {
        let timeout = self.context.config().handoff_timeout;
        self.initiators.get(&id).is_some_and(|(initiator, _)| self.context.now < initiator.started_at + timeout)
    }

    /// Lets a handshake run for another `handoff_timeout`, for a handoff that has joined it.
    pub fn extend(&mut self, id: SessionId) {
        if let Some((initiator, _)) = self.initiators.get_mut(&id) {
            initiator.deadline = self.context.now + self.context.config().handoff_timeout;
        }
    }

    /// Whether bytes written now may travel in the first message, which can be replayed.
    pub fn is_before_first_message(&self, id: SessionId) -> bool {
        self.initiators.get(&id).is_some_and(|(initiator, _)| initiator.is_before_first_message())
    }

    pub fn first_message(&self, id: SessionId) -> Option<Bytes> {
        self.initiators.get(&id)?.0.packet.clone()
    }

    /// Reports an authentic packet of session `id`, which proves that its first message was not a replay.
    pub fn confirm_session(&mut self, id: SessionId) {
        if let Some((peer, ticket)) = self.context.unconfirmed_tickets.remove(&id) {
            self.context.store_ticket(Side::Responder, peer, ticket);
        }
    }

    /// Sends the response of an incoming handshake, and keeps its session and early bytes for `take_half_open`.
    pub fn insert_half_open(&mut self, agreement: Agreement) {
        self.responder.insert_half_open(&mut self.context, agreement);
    }

    pub fn is_half_open(&mut self, id: SessionId) -> bool {
        self.responder.half_open.get_mut(id).is_some()
    }

    /// Returns the half-open session of a sealed `packet`, if the packet is authentic.
    pub fn take_half_open(&mut self, header: SealedHeader, header_length: usize, packet: &[u8]) -> Option<Agreement> {
        let keys = &mut self.responder.half_open.get_mut(header.session)?.receive_keys;
        keys.open(header.number, &mut packet.to_vec(), header_length)?;
        self.responder.half_open.remove(header.session)
    }

    /// Forgets a handshake or a session that has ended.
    pub fn remove(&mut self, id: SessionId, fingerprint: Option<Fingerprint>) {
        if let Some(fingerprint) = fingerprint {
            self.responder.forget(fingerprint);
            self.context.unconfirmed_tickets.remove(&id);
        } else if let Some((initiator, mut timer)) = self.initiators.remove(&id) {
            initiator.candidates.unregister(&mut self.context.addresses);
            self.timers.disarm(&mut timer, id);
        }
    }

    /// Returns the number of bytes consumed. The rest is a sealed packet, to be handled after the actions.
    pub fn handle_packet(&mut self, source: Source, packet: &[u8]) -> Result<usize, Malformed> {
        let mut body = packet;
        let result = match Header::decode(&mut body)? {
            Header::Initiation { version: HANDSHAKE_VERSION, session } => {
                if let Some(continuation) = Continuation::parse(session, body) {
                    self.responder.handle_continuation(&mut self.context, &continuation);
                } else {
                    let message = FirstMessage::parse(session, packet, body)?;
                    self.responder.handle_first_message(&mut self.context, source, message);
                }
                None
            }
            Header::Initiation { session, .. } => {
                self.context.counters.packets_dropped += 1;
                let mismatch = Header::VersionMismatch { version: HANDSHAKE_VERSION, session };
                responder::send_header(&mut self.context, source, &mismatch);
                None
            }
            Header::Response { session, mode, .. } => {
                let is_queued = self.update_initiator(session, |initiator, context| {
                    crypto::run_and_erase_stack(|| initiator.handle_response(context, source, mode, packet))
                });
                return Ok(if is_queued.transpose()? == Some(true) { packet.len() } else { packet.len() - body.len() });
            }
            Header::Retry(retry) => {
                self.update_initiator(retry.session, |initiator, context| initiator.handle_retry(context, retry))
            }
            Header::VersionMismatch { version, session } => self
                .update_initiator(session, |initiator, context| initiator.handle_version_mismatch(context, version))
                .or(Some(Err(Malformed))),
            Header::TicketRejected { session } => {
                self.update_initiator(session, |initiator, _| initiator.handle_rejected_ticket()).map(Ok)
            }
        };
        result.transpose().map(|_| packet.len())
    }

    pub fn admit_initiation(&mut self, initiation: Initiation, authorization: Option<Authorization>) {
        self.responder.admit(&mut self.context, initiation, authorization);
    }

    /// Records that a valid datagram has arrived from any peer.
    #[inline]
    pub fn record_datagram(&mut self) {
        self.context.addresses.has_received_datagram = true;
    }

    pub fn handle_resolved(&mut self, id: SessionId, addresses: Vec<SocketAddr>) {
        self.update_initiator(id, |initiator, context| initiator.candidates.handle_resolved(context, &addresses));
    }

    /// Reports that a dial failed, or that its connection closed before the response.
    pub fn handle_dial_failure(&mut self, id: SessionId, address: SocketAddr, is_refused: bool) {
        self.update_initiator(id, |initiator, context| initiator.handle_dial_failure(context, address, is_refused));
    }

    /// Reports that no process receives datagrams at `address`, or that a firewall rejects them.
    pub fn handle_closed_port(&mut self, address: SocketAddr) {
        for id in self.context.addresses.list_users(address) {
            self.update_initiator(id, |initiator, context| {
                initiator.candidates.handle_closed_udp_port(context.now, address)
            });
        }
    }

    #[inline]
    pub fn next_deadline(&self) -> Option<Time> {
        [self.timers.next_deadline(), self.responder.next_deadline(), self.context.ticket_purge_at]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn handle_timeout(&mut self) {
        while let Some(id) = self.timers.pop_expired(self.context.now) {
            if let Some((_, timer)) = self.initiators.get_mut(&id) {
                self.timers.disarm(timer, id);
            }
            self.update_initiator(id, |_, _| ());
        }
        self.responder.handle_timeout(&mut self.context);
        self.context.purge_tickets(self.context.now);
    }

    /// Returns the next step that the driver must run, after performing the cheap ones before it.
    ///
    /// `write_early_bytes` appends at most the given number of bytes from the start of a session's message channel, and
    /// returns their count.
    #[inline]
    pub fn poll_job(
        &mut self,
        mut write_early_bytes: impl FnMut(SessionId, usize, &mut Vec<u8>) -> usize,
    ) -> Option<HandshakeJob> {
        // This node's own handshakes come first, so that a stampede on it does not delay its calls.
        while let Some(id) = self.due_initiators.pop_front() {
            let write_bytes = |limit, output: &mut _| write_early_bytes(id, limit, output);
            if let Some(Some(job)) =
                self.update_initiator(id, |initiator, context| initiator.poll_job(context, write_bytes))
            {
                return Some(job);
            }
        }
        self.responder.poll_job(&mut self.context)
    }

    pub fn finish_job(&mut self, output: HandshakeOutput) {
        crypto::run_and_erase_stack(|| output.0(self));
    }

    #[inline]
    pub fn has_actions(&self) -> bool {
        !self.context.actions.is_empty()
    }

    #[inline]
    pub fn poll_action(&mut self) -> Option<HandshakeAction> {
        self.context.actions.pop_front()
    }

    /// Returns the number of incoming handshakes that wait for a job.
    pub fn queued_count(&self) -> usize {
        self.responder.queued_count()
    }

    pub fn add_counters(&self, total: &mut Counters) {
        let counters = &self.context.counters;
        total.packets_dropped += counters.packets_dropped;
        total.handshakes_completed += counters.handshakes_completed;
        total.handshakes_resumed += counters.handshakes_resumed;
        total.handshakes_deferred += counters.handshakes_deferred;
        total.tickets_rejected += counters.tickets_rejected;
        total.peers_refused += counters.peers_refused;
    }

    /// Applies `change` to an initiator, if it exists, and then lets it advance.
    fn update_initiator<T>(
        &mut self,
        id: SessionId,
        change: impl FnOnce(&mut Initiator, &mut Context) -> T,
    ) -> Option<T> {
        let (initiator, timer) = self.initiators.get_mut(&id)?;
        let was_due = initiator.needs_job();
        let result = change(initiator, &mut self.context);
        let Some(deadline) = initiator.advance(&mut self.context) else {
            self.remove(id, None);
            return Some(result);
        };
        self.timers.arm(timer, id, deadline);
        if initiator.needs_job() && !was_due {
            self.due_initiators.push_back(id);
        }
        Some(result)
    }
}
