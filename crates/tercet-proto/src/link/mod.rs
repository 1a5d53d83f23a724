//! Carries a session's reliable, ordered channels.
//!
//! Each session owns a [`SessionLink`], which holds a [`Link`] once its handshake is complete, and [`Transport`] is what
//! those of one partition share. Packets travel in datagrams or on a pooled connection. Both carry byte ranges of the same
//! channels, and the receiver discards bytes that it already has, so a change of path does not affect order.
//!
//! Each field of a [`Link`] owns one mechanism. `packet_reader` applies a packet to them, `datagram_writer` and
//! `record_writer` create packets from them, and `path_selection`, `path_changes` and `fallback` choose the path. Fast streams
//! spread over `secondary` connections. The channels hold all unacknowledged bytes, so losing a path loses nothing.

mod acks;
mod cipher;
mod clock;
mod connection_activity;
mod connection_path;
mod datagram_path;
mod datagram_writer;
mod fallback;
mod handle;
mod handle_io;
mod liveness;
mod mapped_addresses;
mod mtu;
mod packet_reader;
mod path_changes;
mod path_selection;
mod poll_queue;
mod receiver;
mod record_writer;
mod recovery;
mod reordering;
mod round_trip;
mod secondary;
mod segmentation;
mod send_channel;
mod sender;
mod socket_pacing;
#[cfg(test)]
mod tests;
mod token_bucket;
mod transport;

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use self::handle::{ChannelKey, LinkHandle, SessionLink};
pub(crate) use self::send_channel::Backlog;
pub(crate) use self::sender::Sender;
pub(crate) use self::token_bucket::MAX_SHORT_STREAM_BYTES;
pub(crate) use self::transport::{LinkEvent, Transport};

use self::acks::AckScheduler;
use self::cipher::{PacketCipher, UnsealedPacket};
use self::clock::PeerClock;
use self::connection_path::ConnectionPath;
use self::datagram_path::DatagramPath;
use self::datagram_writer::DATA_OVERHEAD_BYTES;
use self::fallback::Silence;
use self::liveness::{Liveness, MAX_SILENCE, PeerStatus};
use self::receiver::Receiver;
use self::recovery::{Recovery, Retransmission};
use self::round_trip::RoundTripEstimator;
use self::token_bucket::TokenBucket;
use crate::crypto::Tag;
use crate::crypto::keys::{KeySchedule, PacketKey};
use crate::handshake::{Agreement, Role, Ticket};
use crate::io::SessionKey;
use crate::packet::{Ack, ChannelId, Frame, PathKind, Segment, Source};
use crate::prefetch::prefetch_value;
use crate::time::Nanos;
use crate::timers::{INITIAL_TIMEOUT, MIN_ACKNOWLEDGEMENT_WAIT, PROBE_INTERVAL};
use crate::transfer::{Direction, MIN_BULK_BYTES};
use crate::wire::Wire;
use crate::{
    Address, DatagramError, Features, Limit, LimitError, NodeId, Paths, PeerDescription, PeerStatistics, SessionError,
    Time, log_limited, timers,
};

pub(crate) struct Link {
    key: SessionKey,
    node_id: NodeId,
    remote_reset_token: Tag,
    is_initiator: bool,
    reachability: Reachability,
    unconfirmed: Option<Box<Unconfirmed>>,
    cipher: PacketCipher,
    clock: PeerClock,
    sender: Sender,
    receiver: Receiver,
    acks: AckScheduler,
    recovery: Recovery,
    liveness: Liveness,
    datagram: DatagramPath,
    connection: ConnectionPath,
    silence: Option<Box<Silence>>,
    tokens: TokenBucket,
    /// This node holds references to the peer's objects.
    may_give: bool,
    /// The peer's latest datagram had a `Congested` frame.
    is_peer_congested: bool,
    /// The messages received since the link was last silent for a renewal interval.
    recent_message_count: u8,
    /// Why the session is closing, and when it stops waiting for acknowledgements.
    closing: Option<Box<(SessionError, Time)>>,
    reported_status: PeerStatus,
    /// An awaited host has acknowledged no datagram for `MAX_SILENCE`, although its own packets may arrive.
    is_unanswered: bool,
    bytes_sent: u64,
    bytes_received: u64,
}

/// Whether the peer listens at its datagram address.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reachability {
    /// It does, so no NAT mapping can expire on the way, and a closed port is the peer's own.
    Direct,
    /// It advertises a name with that port, which a NAT may have preserved. The name is resolved once this node holds a reference
    /// to the peer's objects, so that the callers of a host cause no DNS queries.
    Named,
    /// The name has not resolved. In this state and the next, it is resolved again while the port is closed.
    Unverified,
    /// The address may be a NAT's mapping, and the link has a route in `MappedAddresses`.
    Mapped,
}

/// What a responder keeps until a sealed packet proves that the first message was not a replay.
struct Unconfirmed {
    /// The handshake message, which precedes each packet.
    response: Box<[u8]>,
    ticket: Option<Ticket>,
}

impl Link {
    /// Also emits `Established`. `sender` holds what was written during the handshake. `mapping` is where an ended session
    /// has reached the peer behind NAT.
    pub fn new(
        transport: &mut Transport,
        key: SessionKey,
        mut agreement: Agreement,
        sender: Sender,
        mapping: Option<SocketAddr>,
    ) -> Self {
        // `take_info` adds the dialled address to the advertised ones.
        let is_source_listed = agreement.remote.addresses.0.contains(&agreement.source.address.into());
        let (info, side) = (agreement.take_info(), agreement.side());
        let Agreement { node_id, source, dial_address, role, remote, mut secrets, ticket, .. } = agreement;
        let lease_duration = remote.lease_duration.min(transport.config.lease_duration).max(INITIAL_TIMEOUT);
        secrets.packets.swap(0, side as usize);
        let [send_keys, receive_keys] =
            secrets.packets.map(|secret| KeySchedule::new(secret, transport.now, lease_duration));
        let (is_initiator, has_connection) = (matches!(role, Role::Initiator { .. }), source.connection.is_some());
        let is_mapping_dialled = || {
            !is_source_listed
                && (mapping == Some(source.address)
                    || transport
                        .shared
                        .mapped_addresses
                        .extend_addresses(node_id, &[])
                        .contains(&source.address.into()))
        };
        // The responder has dialled on request, so it must also renew the lease: nothing else restores a lost connection.
        let is_dialed_back =
            source.connection.is_some_and(|id| transport.pool.find_dialed_address(id).is_some() != is_initiator);
        let reachability = match info.addresses.first() {
            _ if is_initiator && (is_dialed_back || is_mapping_dialled()) => Reachability::Mapped,
            _ if is_initiator => Reachability::Direct,
            Some(&Address::Ip(address)) if address == source.address => Reachability::Direct,
            Some(&Address::Name { port, .. }) if port == source.address.port() => Reachability::Named,
            _ => Reachability::Mapped,
        };
        let datagram_address = dial_address.filter(|_| is_initiator && transport.config.paths == Paths::Auto);
        let peer_address = datagram_address.unwrap_or(source.address);
        let mut link = Self {
            key,
            node_id,
            remote_reset_token: remote.reset_token,
            is_initiator,
            reachability,
            unconfirmed: None,
            cipher: PacketCipher::new(remote.session, send_keys, receive_keys),
            clock: PeerClock::new(transport.now, remote.clock),
            sender,
            receiver: Receiver::default(),
            // An initiator retransmits its first message until the response arrives.
            acks: AckScheduler::new(!is_initiator),
            recovery: Recovery::default(),
            liveness: Liveness::new(transport, lease_duration, is_initiator || is_dialed_back),
            datagram: DatagramPath::new(transport, peer_address, datagram_address.is_some(), has_connection),
            connection: ConnectionPath::new(
                is_initiator,
                dial_address,
                is_initiator && has_connection && !is_dialed_back,
            ),
            silence: None,
            tokens: TokenBucket::default(),
            may_give: false,
            is_peer_congested: false,
            recent_message_count: 0,
            closing: None,
            reported_status: PeerStatus::Responsive,
            is_unanswered: false,
            bytes_sent: 0,
            bytes_received: 0,
        };
        transport.link_count += 1;
        link.liveness.align_renewals(transport, remote.clock);
        transport.emit(LinkEvent::Established(Box::new(info)));
        link.apply_role(transport, source, role, ticket);
        source.connection.inspect(|&id| link.attach_connection(transport, id, source.address));
        link
    }

    #[inline]
    pub fn prefetch_records(&self) {
        prefetch_value(self);
        for keys in [&self.cipher.send_keys, &self.cipher.receive_keys] {
            keys.cached_key().map(Arc::as_ref).map(prefetch_value);
        }
    }

    fn apply_role(&mut self, transport: &mut Transport, source: Source, role: Role, ticket: Option<Ticket>) {
        match role {
            Role::Initiator { early_byte_count, alternatives } => {
                alternatives.into_iter().for_each(|address| self.datagram.alternatives.push(address));
                self.sender.acknowledge(&Ack { channel: ChannelId::MESSAGES, offset: early_byte_count as u64, gap: 0 });
                // A responder at its amplification limit cannot retransmit, so only a ping recovers from a loss.
                if self.datagram.is_working() {
                    self.liveness.set_probe_interval(transport.compute_initial_timeout());
                    self.share_address(transport);
                }
            }
            Role::Responder { response, early_bytes, packet_length } => {
                self.unconfirmed = Some(Box::new(Unconfirmed { response, ticket }));
                transport.transfers.record_new_session(transport.now);
                if source.connection.is_none() {
                    self.datagram.record_arrival(transport, source, packet_length);
                    self.acks.is_urgent = true;
                    self.share_address(transport);
                }
                let segment = Segment { channel: ChannelId::MESSAGES, offset: 0, bytes: early_bytes };
                self.receive_segment(transport, segment);
            }
        }
    }

    pub fn statistics(&self, transport: &Transport) -> PeerStatistics {
        PeerStatistics {
            is_suspect: self.liveness.is_suspect() || self.is_unanswered,
            uses_datagrams: self.uses_datagrams(),
            datagram_bytes: self.datagram.mtu.datagram_bytes(),
            has_connection: self.connection.is_connected(),
            has_queued_connection: self.connection.is_queued(transport),
            has_queued_transfer: transport.transfers.is_queued(self.key),
            round_trip_us: self.round_trip().as_micros() as u64,
            loss_per_mille: self.recovery.loss_rate.compute_per_mille(),
            bytes_sent: self.bytes_sent,
            bytes_received: self.bytes_received,
            ..PeerStatistics::new(self.node_id, self.datagram.peer_address.into())
        }
    }

    /// Whether the peer is known to have completed the handshake.
    pub fn is_confirmed(&self) -> bool {
        self.unconfirmed.is_none()
    }

    fn response(&self) -> &[u8] {
        self.unconfirmed.as_ref().map_or(&[], |unconfirmed| &unconfirmed.response)
    }

    pub fn last_arrival(&self) -> Time {
        self.liveness.last_arrival
    }

    /// Returns since when the peer has acknowledged none of the message channel's bytes, if it lacks any.
    pub fn unacknowledged_since(&self) -> Option<Time> {
        self.liveness.unacknowledged_since
    }

    fn compute_status(&self, now: Time) -> PeerStatus {
        match self.liveness.unacknowledged_since {
            _ if self.liveness.is_suspect() => PeerStatus::Suspect,
            // On a slow connection, messages wait behind bulk data. One that carries nothing is closed.
            Some(since) if since + MIN_ACKNOWLEDGEMENT_WAIT <= now && !self.connection.is_validated() => {
                PeerStatus::Unreachable
            }
            _ => PeerStatus::Responsive,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.recovery.round_trip.smoothed()
    }

    pub fn receive_key(&self) -> Option<&Arc<PacketKey>> {
        self.cipher.receive_keys.cached_key()
    }

    pub fn has_due_ack(&self, now: Time) -> bool {
        self.acks.is_due(now)
    }

    /// Whether it has incoming channels, and the latest bytes have arrived on a connection.
    pub fn is_receiving_bulk(&self) -> bool {
        self.acks.path == PathKind::Connection && self.receiver.has_streams()
    }

    pub fn request_ack(&mut self) {
        let has_stream_data = self.sender.has_stream_data() && !self.avoids_connection();
        let activity = self.connection.activity_mut();
        activity.is_ack_request_due |= activity.has_new_stream_bytes || has_stream_data;
        self.request_secondary_acks();
    }

    /// Seals a packet with any `header` and `plaintext`, as no correct node does.
    #[cfg(any(test, feature = "fuzzing"))]
    pub fn forge_packet(&mut self, header: crate::packet::SealedHeader, plaintext: &[u8]) -> Vec<u8> {
        let mut buffer = crate::packet::Header::Sealed(header).encode_to_vec();
        let packet = UnsealedPacket { number: header.number, start: 0, header_length: buffer.len() };
        buffer.extend(plaintext);
        self.cipher.seal_packet(packet, &mut buffer);
        buffer
    }

    /// Delivers the bytes that `segment` completes. Returns whether a packet is due.
    pub fn receive_segment(&mut self, transport: &mut Transport, segment: Segment) -> bool {
        let (session, channel) = (self.key, segment.channel);
        let may_buffer = transport.reassembly_bytes < transport.config.max_buffered_bytes / 16;
        if channel != ChannelId::MESSAGES || segment.bytes.len() >= MIN_BULK_BYTES {
            let window = transport.reordering.get(transport.now, self.round_trip());
            let scheduler = &mut transport.transfers[Direction::Incoming];
            scheduler.record_burst(transport.now, self.key, self.acks.unacknowledged_bytes());
            scheduler.record_loss(
                transport.now,
                session,
                self.receiver.count_lost_bytes(transport.now, &segment, window),
            );
            scheduler.record_transfer(transport.now, session, segment.bytes.len());
            scheduler.record_delivery(transport.now, session, segment.bytes.len());
            let is_costly = channel != ChannelId::MESSAGES && segment.offset >= token_bucket::MAX_CHEAP_STREAM_BYTES;
            if is_costly && scheduler.is_cpu_bound() && !self.connection.is_connected() {
                self.tokens.charge_received(transport.now, segment.bytes.len());
            }
        }
        // A stream's segment has already waited at the front of the queue.
        let mut index = if channel == ChannelId::MESSAGES { transport.events.len() } else { 0 };
        transport.reassembly_bytes -= self.receiver.reassembly_bytes();
        let is_urgent = self.receiver.receive(transport.now, segment, may_buffer, |bytes| {
            transport.events.insert(index, LinkEvent::Data(channel, bytes));
            index += 1;
        });
        transport.reassembly_bytes += self.receiver.reassembly_bytes();
        if is_urgent {
            self.request_packet(transport.now);
        }
        is_urgent
    }

    fn request_packet(&mut self, now: Time) {
        self.acks.is_urgent = true;
        self.recovery.expire_deferral(now);
    }

    pub fn min_round_trip(&self) -> Duration {
        self.recovery.round_trip.minimum()
    }
}

/// Timers.
impl Link {
    pub fn handle_timeout(&mut self, transport: &mut Transport) {
        let (now, round_trip, peer, address) =
            (transport.now, self.min_round_trip(), self.node_id, self.datagram.peer_address);
        if self.liveness.lease_expiry() <= now {
            let error = self.create_expiry_error(transport);
            transport.counters.leases_expired += 1;
            log_limited!(WARN, %peer, %address, %error, "lease expired");
            return transport.emit(LinkEvent::Closed(error));
        }
        if self.liveness.poll_suspicion(transport.read_time(), &self.recovery.round_trip) {
            transport.counters.peers_suspected += 1;
            log_limited!(INFO, %peer, %address, "the peer is suspect: it does not answer pings");
        }
        if let Some(retransmission) = self.recovery.poll_timeout(transport.read_time()) {
            self.retransmit(transport, &retransmission);
        }
        self.update_silence(transport);
        if self.liveness.poll_ping(transport, round_trip, self.is_initiator || self.may_give) {
            if self.liveness.has_unanswered_ping() {
                self.datagram.request_alternative_pings();
            }
            if self.uses_datagrams() {
                self.datagram.is_ping_due = true
            } else {
                self.connection.activity_mut().is_ping_due = true
            }
        }
        if let Some(id) = self.connection.poll_stall(now) {
            transport.pool.abort(id);
            self.detach_connection(transport);
        }
        self.abort_stalled_secondaries(transport);
    }

    /// Reports changes and starts timers after the last datagram of a poll. Returns the earliest deadline.
    pub fn finish_poll(&mut self, transport: &mut Transport, features: Features) -> Time {
        let (now, backlog, round_trip) = (transport.now, self.sender.backlog(), self.min_round_trip());
        if let Some(id) = self.connection.id() {
            let is_idle = self.is_idle() && backlog.unacknowledged == 0 && self.is_confirmed();
            let has_datagrams = self.datagram.is_proven() && self.silence.is_none();
            let lease = self.liveness.lease_duration();
            transport.pool.record_session_state(id, is_idle, has_datagrams, round_trip, lease);
            self.request_secondary(transport, features);
            self.update_secondaries(transport);
            self.connection.update_stall_timer(now, self.sender.count_primary_bytes(), round_trip, lease);
            if self.has_record(now) {
                transport.pool.signal_writable(id);
            }
        }
        let status = self.compute_status(now);
        if std::mem::replace(&mut self.reported_status, status) != status {
            transport.emit(LinkEvent::StatusChanged);
        }
        if backlog.unacknowledged == 0 {
            self.recovery.reset_backoff();
        }
        let (deferral, link_count_log2) = (self.compute_ack_deferral(), self.datagram.peer_link_count_log2);
        self.recovery.update_timer(transport, backlog.in_datagrams, deferral, link_count_log2, self.liveness.lease);
        if self.sender.messages.backlog().unacknowledged > 0 {
            self.liveness.unacknowledged_since.get_or_insert(now);
        }
        self.compact();
        let answer_deadline = if self.recovery.has_overdue_data() || self.is_unanswered {
            self.check_answers(transport)
        } else {
            Time::MAX
        };

        // These take effect in a poll. One that is already due waits for a path, not for a timer.
        let poll_deadlines = [self.acks.deadline, self.next_challenge_at()];
        let poll_deadlines = poll_deadlines.into_iter().flatten().filter(|&deadline| deadline > now);
        let probe_deadline = self.liveness.deadline(transport, &self.recovery.round_trip);
        let silence_deadline = self.recovery.timeout_at.unwrap_or(Time::MAX).min(self.compute_fallback_time());
        let deadline =
            transport.input_lag.postpone_deadline(now, silence_deadline.min(probe_deadline).min(answer_deadline));
        let connection_deadline =
            if self.connection.is_unused() { Time::MAX } else { self.connection.deadline(now, self.compute_demand()) };
        let deadline = deadline.min(self.liveness.lease_expiry()).min(connection_deadline);
        poll_deadlines.chain(self.closing.as_ref().map(|closing| closing.1)).fold(deadline, Time::min)
    }

    /// Updates `is_unanswered`, and returns when it becomes true. The retransmissions are its probes, so it sends nothing.
    #[cold]
    fn check_answers(&mut self, transport: &mut Transport) -> Time {
        let has_messages = self.may_give && self.uses_datagrams() && self.sender.messages.backlog().in_datagrams > 0;
        let deadline = match (self.recovery.unacknowledged_since(), self.liveness.awaiting_since()) {
            (Some(sent_at), Some(awaiting_since)) if has_messages => {
                let start = if self.is_unanswered { sent_at } else { sent_at.max(awaiting_since) };
                start + MAX_SILENCE.max(3 * self.min_round_trip())
            }
            // The peer does not recover because the calls to it time out.
            (Some(sent_at), None) if has_messages && self.is_unanswered => sent_at + MAX_SILENCE,
            _ => Time::MAX,
        };
        let is_unanswered = deadline <= transport.read_time();
        if std::mem::replace(&mut self.is_unanswered, is_unanswered) != is_unanswered && !self.liveness.is_suspect() {
            transport.emit(LinkEvent::StatusChanged);
            if is_unanswered {
                transport.counters.peers_suspected += 1;
                let (peer, address) = (self.node_id, self.datagram.peer_address);
                log_limited!(INFO, %peer, %address, "the peer is suspect: it acknowledges no message");
            }
        }
        if is_unanswered { Time::MAX } else { deadline }
    }

    /// The length of the `stall` is a range, since the node may have been idle until its first timer was due.
    pub fn handle_stall(&mut self, now: Time, stall: &RangeInclusive<Duration>) {
        self.liveness.handle_stall(now, stall);
        self.clock.handle_stall(*stall.end());
        self.recovery.handle_stall(now);
    }

    fn retransmit(&mut self, transport: &mut Transport, retransmission: &Retransmission) {
        transport.counters.retransmissions += 1;
        self.recovery.loss_rate.record_loss();
        self.datagram.segmentation.record_loss();
        // Pings to a silent peer continue when retransmissions have backed off.
        let silent_since = self.recovery.unacknowledged_since().map(|since| since.max(self.last_arrival()));
        if silent_since.is_some_and(|since| transport.read_time() - since >= PROBE_INTERVAL / 2) {
            self.liveness.start_probe(transport.now);
        }
        let datagram_bytes = self.datagram.mtu.datagram_bytes();
        let error = self.find_datagram_error(transport);
        let is_too_big = matches!(error, Some(DatagramError::TooBig { max_bytes }) if max_bytes < datagram_bytes);
        if *retransmission == Retransmission::Tail && !is_too_big {
            return self.sender.repeat_tails(datagram_bytes - DATA_OVERHEAD_BYTES);
        }
        self.datagram.mtu.record_failure(&mut transport.sizes);
        self.sender.rewind(PathKind::Datagram);
    }

    /// Returns the longest time for which either side defers an acknowledgement.
    fn compute_ack_deferral(&self) -> Nanos {
        Nanos::from(3 * PROBE_INTERVAL).min(self.liveness.lease / 16)
    }

    fn find_datagram_error(&self, transport: &Transport) -> Option<DatagramError> {
        transport.find_datagram_error(self.datagram.address()?, self.last_arrival())
    }

    fn is_port_closed(&self, transport: &Transport) -> bool {
        self.find_datagram_error(transport) == Some(DatagramError::PortClosed)
    }

    /// A link without datagrams that still waits for a slot has expired because of the limit.
    #[cold]
    fn create_expiry_error(&self, transport: &Transport) -> SessionError {
        if self.datagram.address().is_none()
            && (self.connection.is_queued(transport) || transport.pool.is_accept_waiting())
        {
            return create_connection_limit_error(transport.pool.limit()).into();
        }
        let peer = PeerDescription::new(self.node_id, [self.datagram.peer_address]).into();
        SessionError::LeaseExpired { lease_duration: self.liveness.lease_duration(), peer }
    }

    /// Frees what a link can recreate, unless it is in regular use. In a stampede, thousands of links make one exchange each.
    fn compact(&mut self) {
        let is_in_use = self.recent_message_count > 2 || self.connection.id().is_some() || !self.is_idle();
        self.sender.shrink(is_in_use);
        let awaits_packet = self.sender.backlog().unacknowledged > 0 && self.is_confirmed();
        if !is_in_use && !awaits_packet && self.acks.deadline.is_none() {
            self.cipher.send_keys.drop_cached_key();
            self.cipher.receive_keys.drop_cached_key();
            self.receiver.shrink_to_fit();
        }
    }
}

/// The parts that datagrams and records share.
impl Link {
    /// Returns the last packet and its destination, unless the link has no path.
    #[cold]
    pub fn create_close_packet(&mut self, now: Time, reason: SessionError) -> Option<(Source, Vec<u8>)> {
        let destination = match self.datagram.address().filter(|_| self.uses_datagrams()) {
            Some(address) => Source { local_ip: self.datagram.local_ip, ..Source::datagram(address) },
            None => Source::connection(self.datagram.peer_address, self.connection.id()?),
        };
        let mut buffer = self.response().to_vec();
        let packet = self.begin_packet(now, destination.path(), &mut buffer);
        Frame::Close(reason).encode(&mut buffer);
        self.cipher.seal_packet(packet, &mut buffer);
        Some((destination, buffer))
    }

    #[inline]
    fn write_acks(&mut self, transport: &Transport, buffer: &mut Vec<u8>, end: usize) {
        let (now, round_trip) = (transport.now, self.round_trip());
        let window = transport.reordering.get(now, round_trip);
        self.acks.write_frames(&mut self.receiver, buffer, end, now, window, round_trip);
    }

    #[inline]
    fn begin_packet(&mut self, now: Time, path: PathKind, buffer: &mut Vec<u8>) -> UnsealedPacket {
        self.recovery.set_ack_deferred(false);
        let packet = self.cipher.begin_packet(now, self.liveness.lease_duration(), path, buffer);
        self.clock.create_timestamp(now).encode(buffer);
        packet
    }
}

fn create_connection_limit_error(maximum: usize) -> LimitError {
    LimitError { limit: Limit::Connections, requested: maximum + 1, maximum }
}
