//! Sessions: encrypted, reliable relationships between two incarnations that hold no socket.
//!
//! [`Transport`] routes packets, connection events and timeouts to the handshakes, the pool and each session's link. A
//! session's packets travel in datagrams or on a pooled connection. Both carry byte ranges of the same channels, and the
//! receiver discards bytes that it already has, so a session can move between paths at any time without affecting order.

mod handle;
mod loopback;
mod pending;
mod table;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

pub(crate) use self::handle::LinkHandle;
pub(crate) use crate::handshake::{Authorization, Credential, SessionInfo};
pub(crate) use crate::io::SessionKey;
pub(crate) use crate::link::TransportEvent;
pub(crate) use crate::packet::ChannelId;

use self::loopback::Loopback;
use self::table::{EstablishedLink, SessionTable, State};
use crate::address::canonicalize;
use crate::handshake::{Agreement, HandshakeAction, Handshakes, Initiation};
use crate::identity::Incarnation;
use crate::link::{
    Context, DatagramWriter, Input, Link, PROBE_INTERVAL, PacketReader, PathController, RecordWriter, Sender,
    compute_max_backoff, create_connection_limit_error,
};
use crate::packet::{Header, SealedHeader, Source};
use crate::pool::PoolEvent;
use crate::record::{ReceivedPacket, Record, RecordPacket, RecordReader};
use crate::transfer::{Direction, TransferScheduler, Transfers};
use crate::wire::{Malformed, Wire};
use crate::{
    Address, Config, ConnectionId, Counters, DatagramError, Entropy, HandshakeJob, HandshakeOutput, IoEvent, NodeId,
    NodeKey, Paths, PeerFilter, PeerStatistics, SessionError, SessionId, Statistics, Time, Transmit,
};

/// Further stateless answers are dropped until the driver has sent these.
const MAX_QUEUED_DATAGRAMS: usize = 4096;

/// If more handshakes or bulk tasks wait, the CPU is the bottleneck.
const MAX_CPU_BACKLOG: usize = 8;

pub(crate) struct Transport {
    node_key: NodeKey,
    addresses: Vec<Address>,
    context: Context,
    partition_index: usize,
    sessions: SessionTable,
    handshakes: Handshakes,
    loopback: Loopback,
    /// Datagrams that do not come from a link.
    datagrams: VecDeque<(Transmit, Bytes)>,
    resolutions: VecDeque<IoEvent>,
}

impl Transport {
    pub fn new(key: NodeKey, addresses: Vec<Address>, config: Arc<Config>, entropy: Entropy, now: Time) -> Self {
        let handshakes = Handshakes::new(key.clone(), addresses.clone(), config.clone(), entropy);
        let mut transport = Self::from_handshakes(key, addresses, handshakes, config, now);
        transport.context.transfers = Transfers::new(&transport.addresses);
        transport
    }

    /// Creates another partition of the same incarnation.
    pub fn create_partition(&mut self, index: u8) -> Self {
        let handshakes = self.handshakes.create_partition(index);
        self.context.partition_count.fetch_max(usize::from(index) + 1, Relaxed);
        let mut partition = Self {
            partition_index: index.into(),
            ..Self::from_handshakes(
                self.node_key.clone(),
                self.addresses.clone(),
                handshakes,
                self.context.config.clone(),
                self.now(),
            )
        };
        partition.context.transfers = self.context.transfers.create_partition(index);
        partition.context.probe_budget = self.context.probe_budget.clone();
        partition.context.partition_count = self.context.partition_count.clone();
        partition.context.mapped_addresses = self.context.mapped_addresses.clone();
        partition
    }

    fn from_handshakes(
        node_key: NodeKey,
        addresses: Vec<Address>,
        mut handshakes: Handshakes,
        config: Arc<Config>,
        now: Time,
    ) -> Self {
        Self {
            node_key,
            addresses,
            context: Context::new(config, rand::SeedableRng::from_seed(handshakes.generate_secret()), now),
            partition_index: 0,
            sessions: SessionTable::new(),
            handshakes,
            loopback: Loopback::default(),
            datagrams: VecDeque::new(),
            resolutions: VecDeque::new(),
        }
    }

    pub fn node_key(&self) -> &NodeKey {
        &self.node_key
    }

    pub fn addresses(&self) -> &[Address] {
        &self.addresses
    }

    pub fn now(&self) -> Time {
        self.context.now
    }

    pub fn incarnation(&self) -> Incarnation {
        self.handshakes.incarnation()
    }

    #[inline]
    pub fn link(&mut self, key: SessionKey) -> LinkHandle<'_> {
        let Self { context, sessions, handshakes, loopback, .. } = self;
        LinkHandle { key, sessions, context, handshakes, loopback }
    }

    /// Frees the key of a session that has ended or is closing.
    pub fn release_session(&mut self, key: SessionKey) {
        self.sessions.release(key);
    }

    /// Returns the transport's part of the statistics. The RPC layer's fields are zero.
    pub fn statistics(&self) -> Statistics {
        let mut counters =
            Counters { connections_evicted: self.context.pool.eviction_count(), ..self.context.counters.clone() };
        self.handshakes.add_counters(&mut counters);
        Statistics {
            session_count: self.sessions.live_count(),
            connection_count: self.context.pool.connection_count(),
            queued_connection_count: self.context.pool.queued_count(),
            queued_transfer_count: self.context.transfers.count_queued(),
            outgoing_transfer_bytes: self.context.transfers[Direction::Outgoing].in_flight_bytes(),
            incoming_transfer_bytes: self.context.transfers[Direction::Incoming].in_flight_bytes(),
            queued_handshake_count: self.handshakes.queued_count(),
            buffered_bytes: self.context.reassembly_bytes(),
            counters,
            ..Statistics::default()
        }
    }

    pub fn peer_statistics(&self, key: SessionKey) -> Option<PeerStatistics> {
        let has_queued_transfer = self.context.transfers.is_queued(key);
        Some(PeerStatistics { has_queued_transfer, ..self.sessions.link(key)?.statistics() })
    }

    /// Whether no session remains and every last packet was handed to the driver.
    pub fn is_empty(&self) -> bool {
        self.sessions.live_count() == 0 && self.datagrams.is_empty() && self.context.pool.is_flushed()
    }

    pub fn has_work(&self) -> bool {
        self.has_inputs()
            || self.sessions.has_scheduled()
            || !self.datagrams.is_empty()
            || self.context.pool.has_events()
    }

    #[inline]
    pub fn has_inputs(&self) -> bool {
        !(self.context.inputs.is_empty() && self.loopback.is_empty())
            || self.context.transfers.is_grant_due(self.context.now)
    }

    #[inline(never)]
    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        while let Some(input) = self.context.inputs.pop_front() {
            match input {
                Input::Event(event) => return Some(event),
                Input::Close(key, reason) => self.end_session(key, reason),
                Input::Segment(key, segment) => {
                    if self.sessions.link_mut(key).is_some_and(|link| link.receive_segment(&mut self.context, segment))
                    {
                        self.sessions.schedule(key);
                    }
                }
            }
        }
        let granted_session = self.context.transfers.poll_grant(self.context.now);
        granted_session.map(TransportEvent::StatusChanged).or_else(|| self.loopback.take_messages())
    }

    pub fn set_time(&mut self, now: Time) {
        let elapsed = now - self.context.now;
        self.context.now = self.context.now.max(now);
        // A timer that is this late shows that the node itself was stalled.
        let min_stall = PROBE_INTERVAL.min(compute_max_backoff(self.context.config.lease_duration));
        if elapsed > min_stall && self.sessions.next_deadline().is_some_and(|deadline| now - deadline > min_stall) {
            self.context.resumed_at = now;
            for key in self.sessions.keys().collect::<Vec<_>>() {
                self.sessions.schedule(key).into_iter().for_each(|link| link.handle_stall(now, elapsed));
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        [
            self.sessions.next_deadline(),
            self.handshakes.next_deadline(),
            self.context.pool.next_deadline(),
            self.context.transfers.next_deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Leaves the timers of links beyond `step_size` due.
    pub fn handle_timeout(&mut self, step_size: usize) {
        // Timers must not schedule links faster than the driver sends, or replies would wait behind them.
        for _ in 0..step_size.saturating_sub(self.sessions.count_scheduled()).max(step_size / 8) {
            let Some(key) = self.sessions.pop_expired(self.now()) else { break };
            if let Some(Err(error)) = self.sessions.schedule(key).map(|link| link.handle_timeout(&mut self.context)) {
                self.end_session(key, error);
            }
        }
        self.update_handshakes(Handshakes::handle_timeout);
        self.context.pool.handle_timeout(self.context.now);
        self.context.transfers.handle_timeout(self.context.now);
        self.handle_pool_events();
    }

    fn end_session(&mut self, key: SessionKey, error: SessionError) {
        let last_arrival = self.sessions.link(key).map_or(self.now(), Link::last_arrival);
        self.remove_session(key, TransportEvent::Ended { session: key, error, last_arrival });
    }

    /// Emits `event` unless the session had ended or was released.
    fn remove_session(&mut self, key: SessionKey, event: TransportEvent) {
        if !self.sessions.state(key).is_live() {
            return;
        }
        let id = self.sessions.id(key);
        match self.sessions.replace(key, State::Ended) {
            State::Established(mut established) => {
                established.link.release(&mut self.context);
                self.handshakes.remove(id, established.fingerprint);
            }
            State::Connecting(mut pending) => pending.cancel_dials(&mut self.context.pool),
            State::Loopback | State::Ended => {}
        }
        if self.sessions.contains(key) {
            self.context.emit(event);
        }
    }
}

/// Handshakes.
impl Transport {
    /// Starts a session with `host`. Message bytes can be written to it at once.
    pub fn start_session(&mut self, host: NodeId, addresses: &[Address], credential: Credential) -> SessionKey {
        let (id, timeout) = (self.handshakes.generate_session_id(), self.context.compute_initial_timeout());
        let key = self.sessions.reserve(id);
        self.sessions.replace(key, State::Connecting(Box::default()));
        let addresses = &self.context.mapped_addresses.extend_addresses(host, addresses);
        self.update_handshakes(|handshakes, now| handshakes.connect(now, id, host, addresses, credential, timeout));
        key
    }

    pub fn create_loopback_info(&mut self) -> SessionInfo {
        self.handshakes.create_loopback_info()
    }

    pub fn set_peer_filter(&mut self, filter: PeerFilter) {
        self.handshakes.set_peer_filter(filter);
    }

    pub fn needs_spare_keys(&self) -> bool {
        self.handshakes.needs_spare_keys()
    }

    pub fn compute_spare_key(&mut self) {
        self.handshakes.compute_spare_key();
    }

    pub fn admit_initiation(&mut self, initiation: Initiation, authorization: Option<Authorization>) {
        self.update_handshakes(|handshakes, now| handshakes.admit_initiation(now, initiation, authorization));
    }

    pub fn handle_resolved(&mut self, id: SessionId, addresses: Vec<SocketAddr>) {
        self.update_handshakes(|handshakes, now| handshakes.handle_resolved(now, id, addresses));
    }

    pub fn poll_handshake(&mut self) -> Option<HandshakeJob> {
        let job = self.handshakes.poll_job(self.context.now, |id, max_length, output| {
            let pending = self.sessions.find(id).and_then(|key| self.sessions.pending_mut(key));
            let bytes = pending.map_or(&[][..], |pending| pending.sender.messages().read(0, max_length));
            output.extend_from_slice(bytes);
            bytes.len()
        });
        self.update_handshakes(|_, _| job)
    }

    pub fn outgoing_scheduler(&mut self) -> &mut TransferScheduler {
        &mut self.context.transfers[Direction::Outgoing]
    }

    pub fn report_cpu_backlog(&mut self, bulk_task_count: usize) {
        self.context.transfers.set_cpu_busy(bulk_task_count.max(self.handshakes.queued_count()) > MAX_CPU_BACKLOG);
    }

    pub fn finish_handshake(&mut self, output: HandshakeOutput) {
        self.update_handshakes(|handshakes, now| handshakes.finish_job(now, output));
    }

    /// Applies `change`, and performs the actions that result.
    fn update_handshakes<T>(&mut self, change: impl FnOnce(&mut Handshakes, Time) -> T) -> T {
        let output = change(&mut self.handshakes, self.context.now);
        while self.handshakes.has_actions()
            && let Some(action) = self.handshakes.poll_action()
        {
            self.perform_action(action);
        }
        output
    }

    fn perform_action(&mut self, action: HandshakeAction) -> Option<()> {
        match action {
            HandshakeAction::Authorize(initiation) => self.context.emit(TransportEvent::Initiation(initiation)),
            HandshakeAction::Established(agreement) => self.add_link(agreement),
            HandshakeAction::Refused(id, incarnation, host_time) => {
                let key = self.sessions.find(id)?;
                self.remove_session(key, TransportEvent::Refused(key, incarnation, host_time));
            }
            HandshakeAction::Failed(id, error) => {
                let key = self.sessions.find(id)?;
                let lacks_slot =
                    self.context.config.paths == Paths::TcpOnly && self.sessions.pending_mut(key)?.is_queued();
                self.end_session(
                    key,
                    if lacks_slot { create_connection_limit_error(self.context.pool.limit()).into() } else { error },
                );
            }
            HandshakeAction::Resolve { session, host, port } => {
                self.resolutions.push_back(IoEvent::Resolve { session, host, port })
            }
            HandshakeAction::Datagram { destination, packet } => {
                self.datagrams.push_back((Transmit::unanswered(destination, packet.len()), packet))
            }
            HandshakeAction::Dial { session, address } => {
                let key = self.sessions.find(session)?;
                self.sessions.pending_mut(key)?.add_dial(&mut self.context, key, address);
            }
            HandshakeAction::Send { destination, packet } => self.send_final_packet(destination, packet),
            HandshakeAction::Duplicate { session, source, length } => {
                self.control_paths(self.sessions.find(session)?, None)?.repeat_response(source, length);
            }
            HandshakeAction::Authorized(id) => self.context.pool.mark_authorized(self.context.now, id),
            HandshakeAction::Abort(id) => self.context.pool.reject(id),
            HandshakeAction::Replay(source, mut datagram) => {
                self.context.counters.packets_dropped += u64::from(self.handle_packet(source, &mut datagram).is_err());
            }
        }
        Some(())
    }

    fn add_link(&mut self, agreement: Agreement) {
        let Agreement { id, source, remote_reset_token: reset_token, fingerprint, .. } = agreement;
        let key = self.sessions.reserve(id);
        let sender = self.sessions.pending_mut(key).map_or_else(Sender::default, |pending| {
            source.connection.and_then(|connection| pending.remove_dial(connection));
            pending.cancel_dials(&mut self.context.pool);
            std::mem::take(&mut pending.sender)
        });
        let link = Link::new(&mut self.context, key, agreement, sender);
        self.sessions.replace(key, State::Established(Box::new(EstablishedLink { link, reset_token, fingerprint })));
        self.sessions.schedule(key);
    }
}

/// Datagrams, and the packets of both paths.
impl Transport {
    pub fn handle_datagram(&mut self, address: SocketAddr, local_ip: Option<IpAddr>, datagram: &mut [u8]) {
        self.context.counters.bytes_received += datagram.len() as u64;
        let source = Source { local_ip, ..Source::datagram(canonicalize(address)) };
        if self.context.config.paths == Paths::Auto && self.handle_packet(source, datagram).is_ok() {
            self.handshakes.record_datagram();
        } else {
            self.context.counters.packets_dropped += 1;
        }
    }

    pub fn handle_datagram_error(&mut self, destination: SocketAddr, error: DatagramError) {
        let destination = canonicalize(destination);
        self.context.record_datagram_error(destination, error);
        if error == DatagramError::PortClosed {
            self.update_handshakes(|handshakes, now| handshakes.handle_closed_port(now, destination));
        }
    }

    pub fn poll_datagram(&mut self, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        let transmit = loop {
            if let Some((transmit, packet)) = self.datagrams.pop_front() {
                buffer.extend_from_slice(&packet);
                break transmit;
            }
            let key = self.sessions.pop_scheduled()?;
            if let Some(transmit) = self.poll_link(key, buffer, max_segments.max(1)) {
                break transmit;
            }
        };
        self.context.counters.bytes_sent += transmit.length as u64;
        Some(transmit)
    }

    /// Queues an authentic datagram of session `id` with any packet `number` and `plaintext`, as no correct node does.
    #[cfg(feature = "fuzzing")]
    pub fn inject_packet(&mut self, id: SessionId, remote_id: SessionId, number: u64, plaintext: &[u8]) {
        let header = SealedHeader { session: remote_id, path: crate::packet::PathKind::Datagram, number };
        if let Some(link) = self.sessions.find(id).and_then(|key| self.sessions.link_mut(key))
            && let Address::Ip(address) = link.statistics().address
        {
            let packet = link.forge_packet(header, plaintext);
            self.send_final_packet(Source::datagram(address), packet.into());
        }
    }

    /// Returns the link's next datagrams. Once there are none, sets its timer or completes its close.
    fn poll_link(&mut self, key: SessionKey, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        let link = self.sessions.link_mut(key)?;
        let transmit = DatagramWriter::new(link, &mut self.context).poll_datagrams(buffer, max_segments);
        if transmit.is_some() {
            self.sessions.schedule_first(key);
        } else if let Some(reason) = link.poll_closed(self.context.now) {
            if let Some((destination, packet)) = link.create_close_packet(self.context.now, reason.clone()) {
                self.send_final_packet(destination, packet);
            }
            self.end_session(key, reason);
        } else {
            let deadline = link.finish_poll(&mut self.context);
            self.sessions.set_deadline(key, deadline);
        }
        transmit
    }

    /// Sends a packet that expects no answer. On a connection, it is the last one.
    fn send_final_packet(&mut self, destination: Source, packet: Bytes) {
        if let Some(id) = destination.connection {
            self.context.pool.push_packet(id, packet);
            self.context.pool.reclaim(self.context.now, id);
        } else if self.datagrams.len() < MAX_QUEUED_DATAGRAMS {
            let transmit =
                Transmit { source_ip: destination.local_ip, ..Transmit::new(destination.address, packet.len()) };
            self.datagrams.push_back((transmit, packet));
        }
    }

    fn handle_packet(&mut self, source: Source, mut packet: &mut [u8]) -> Result<(), Malformed> {
        if Header::is_handshake(packet) {
            self.check_partition(packet)?;
            let length = self.update_handshakes(|handshakes, now| handshakes.handle_packet(now, source, packet))?;
            packet = &mut packet[length..];
            if packet.is_empty() {
                return Ok(());
            }
        }
        let mut body = &*packet;
        match Header::decode(&mut body)? {
            Header::Sealed(header) => self.handle_sealed(source, header, packet.len() - body.len(), packet),
            Header::Reset { token } => self
                .sessions
                .find_by_reset_token(&token)
                .map(|key| self.end_session(key, SessionError::Reset))
                .ok_or(Malformed),
        }
    }

    /// Another partition may have the session that `packet` names, or may have answered a copy of it.
    fn check_partition(&self, packet: &[u8]) -> Result<(), Malformed> {
        let index = crate::select_partition(packet, self.context.partition_count.load(Relaxed));
        if index == Some(self.partition_index) { Ok(()) } else { Err(Malformed) }
    }

    fn handle_sealed(
        &mut self,
        source: Source,
        header: SealedHeader,
        header_length: usize,
        packet: &mut [u8],
    ) -> Result<(), Malformed> {
        // The reset token of a session in its handshake must stay secret too.
        if let Some(key) = self.sessions.find(header.session).filter(|&key| self.sessions.state(key).is_live()) {
            let plaintext =
                self.sessions.link_mut(key).and_then(|link| link.open_packet(header.number, packet, header_length));
            return self.handle_plaintext(source, key, header, plaintext.ok_or(Malformed)?, None);
        }
        self.check_partition(packet)?;
        // A reset must not amplify.
        if packet.len() < SealedHeader::MIN_OVERHEAD_BYTES {
            return Err(Malformed);
        }
        self.context.counters.packets_dropped += 1;
        let token = self.handshakes.compute_reset_token(header.session);
        self.send_final_packet(source, Header::Reset { token }.encode_to_vec().into());
        Ok(())
    }

    fn handle_plaintext(
        &mut self,
        source: Source,
        key: SessionKey,
        header: SealedHeader,
        plaintext: &[u8],
        buffer: Option<&Bytes>,
    ) -> Result<(), Malformed> {
        if self.sessions.link(key).is_some_and(|link| !link.is_confirmed()) {
            self.handshakes.confirm_session(self.sessions.id(key));
        }
        // A reader opens packets with the key of its connection's session, so no other session may use it.
        let owner = source.connection.and_then(|id| self.context.pool.find_session(id));
        if header.path != source.path() || owner.is_some_and(|owner| owner != key) {
            return Err(Malformed);
        }
        let link = self.sessions.schedule(key).ok_or(Malformed)?;
        if PacketReader::new(link, &mut self.context).handle_packet(source, header, plaintext, buffer).is_err() {
            self.end_session(key, SessionError::ProtocolViolation("malformed packet".into()));
        }
        Ok(())
    }
}

/// Connections.
impl Transport {
    pub fn poll_io_event(&mut self) -> Option<IoEvent> {
        self.handle_pool_events();
        self.context.pool.poll_io_event().or_else(|| self.resolutions.pop_front())
    }

    pub fn accept_connection(&mut self, address: SocketAddr) -> Option<ConnectionId> {
        self.context.pool.close_surplus_connections(self.context.now, self.context.partition_count.load(Relaxed));
        self.context.pool.accept(self.context.now, canonicalize(address))
    }

    pub fn handle_descriptor_shortage(&mut self) {
        self.context.pool.handle_descriptor_shortage(self.context.now);
    }

    pub fn handle_connected(&mut self, id: ConnectionId) {
        let Some(key) = self.context.pool.find_session(id) else { return };
        self.context.pool.mark_connected(self.context.now, id);
        if let Some(mut paths) = self.control_paths(key, Some(id)) {
            paths.handle_connected();
            self.context.pool.signal_writable(id);
        } else if self.sessions.pending_mut(key).is_some()
            && let Some(packet) = self.handshakes.first_message(self.sessions.id(key))
        {
            self.context.pool.push_packet(id, packet);
        }
    }

    pub fn handle_disconnected(&mut self, id: ConnectionId) {
        if let Some(key) = self.context.pool.remove(id) {
            self.detach_connection(key, id, false);
        }
    }

    pub fn handle_dial_refused(&mut self, id: ConnectionId) {
        if let Some(key) = self.context.pool.remove(id) {
            self.detach_connection(key, id, true);
        }
    }

    /// Handles the next packet in `reader`, and returns whether there may be another.
    pub fn handle_record(&mut self, id: ConnectionId, reader: &mut RecordReader) -> bool {
        if let Some(key) = self.context.pool.find_session(id).and_then(|key| self.sessions.link(key)?.receive_key()) {
            reader.set_key(key);
        }
        let Some(packet) = reader.pop_packet().transpose() else {
            self.context.pool.mark_answered(self.context.now, id);
            if let length @ 1.. = reader.count_partial_bytes()
                && let Some(key) = self.context.pool.find_session(id)
                && let Some(link) = self.sessions.link_mut(key).filter(|link| link.connection_id() == Some(id))
                && PathController::new(link, &mut self.context).record_partial_packet(length)
            {
                self.sessions.schedule(key);
            }
            return false;
        };
        let length = packet.as_ref().map_or(0, ReceivedPacket::len);
        let Some(address) = self.context.pool.record_traffic(self.context.now, id, length) else { return false };
        let source = Source::connection(address, id);
        self.context.counters.bytes_received += length as u64;
        let result = packet.and_then(|packet| match packet {
            ReceivedPacket::Encoded(mut packet) => self.handle_packet(source, &mut packet),
            ReceivedPacket::Plaintext(header, plaintext) => {
                let key = self.sessions.find(header.session).ok_or(Malformed)?;
                self.handle_plaintext(source, key, header, &plaintext, Some(&plaintext))
            }
        });
        if result.is_err() {
            self.context.counters.packets_dropped += 1;
            self.context.pool.reject(id);
        }
        result.is_ok()
    }

    pub fn poll_record(&mut self, id: ConnectionId) -> Option<Record> {
        let record =
            self.context.pool.pop_packet(id).map(|packet| RecordPacket::Encoded(packet).into()).or_else(|| {
                let key = self.context.pool.find_session(id)?;
                let link = self.sessions.link_mut(key).filter(|link| link.connection_id() == Some(id))?;
                RecordWriter::new(link, &mut self.context).poll_record().inspect(|_| _ = self.sessions.schedule(key))
            });
        match &record {
            Some(record) => {
                self.context.counters.bytes_sent += record.len() as u64;
                self.context.pool.record_traffic(self.context.now, id, record.len());
            }
            None => self.context.pool.clear_writable(id),
        }
        record
    }

    fn handle_pool_events(&mut self) {
        while let Some(event) = self.context.pool.poll_event(self.context.now) {
            match event {
                PoolEvent::Closed(key, id) => self.detach_connection(key, id, false),
                PoolEvent::Granted(key, ticket, slot) => match self.sessions.pending_mut(key) {
                    Some(pending) => pending.handle_slot(&mut self.context, key, ticket, slot),
                    None => self
                        .control_paths(key, None)
                        .expect("a session cancels its requests when it ends")
                        .handle_slot(slot),
                },
            }
        }
    }

    /// Schedules the link of session `key`. Returns `None` if there is none, or if it does not use `connection`.
    fn control_paths(&mut self, key: SessionKey, connection: Option<ConnectionId>) -> Option<PathController<'_>> {
        let link = self.sessions.schedule(key)?;
        (connection.is_none() || link.connection_id() == connection)
            .then(|| PathController::new(link, &mut self.context))
    }

    fn detach_connection(&mut self, key: SessionKey, id: ConnectionId, is_refused: bool) {
        if let Some(mut paths) = self.control_paths(key, Some(id)) {
            paths.detach_connection();
            if is_refused {
                paths.handle_refused_dial();
            }
        } else if let Some(address) = self.sessions.pending_mut(key).and_then(|pending| pending.remove_dial(id)) {
            let id = self.sessions.id(key);
            self.update_handshakes(|handshakes, now| handshakes.handle_dial_failure(now, id, address, is_refused));
        }
    }
}
