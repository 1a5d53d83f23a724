//! The transport state of one established session.
//!
//! A [`Link`] converts between packets and its components, each of which owns one mechanism. Its channels hold all
//! unacknowledged bytes. Losing a path therefore loses nothing.

mod acks;
mod cipher;
mod clock;
mod connection_path;
mod context;
mod datagram_path;
mod event;
mod fallback;
mod liveness;
mod mapped_addresses;
mod mtu;
mod path_set;
mod receiver;
mod recovery;
mod round_trip;
mod send_channel;
mod sender;
mod token_bucket;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

pub(crate) use self::cipher::PacketCipher;
pub(crate) use self::context::Context;
pub(crate) use self::event::{Input, TransportEvent};
pub(crate) use self::liveness::PROBE_INTERVAL;
pub(crate) use self::send_channel::Backlog;
pub(crate) use self::sender::Sender;

use self::acks::{AckScheduler, DATAGRAM_ACK_BYTES, MAX_ACK_DEFERRAL, MAX_ACK_DELAY};
use self::cipher::{Freshness, UnsealedPacket};
use self::clock::PeerClock;
use self::connection_path::{ConnectionPath, Demand};
use self::datagram_path::DatagramPath;
use self::fallback::DEFAULT_LINK_COUNT_LOG2;
use self::liveness::{Liveness, align_deadline};
use self::path_set::PathSet;
use self::receiver::Receiver;
use self::recovery::{Recovery, Retransmission};
use self::round_trip::RoundTripEstimator;
use self::send_channel::MIN_SHARED_BYTES;
use crate::config::KIB;
use crate::crypto::TAG_BYTES;
use crate::crypto::keys::PacketKey;
use crate::handshake::{Agreement, Role};
use crate::io::SessionKey;
use crate::packet::{
    Ack, ChannelId, Frame, MAX_CONTROL_PACKET_BYTES, MAX_FRAME_HEADER_BYTES, PathKind, SealedHeader, Segment,
    SegmentHeader, Source, Timestamp,
};
use crate::pool::Slot;
use crate::prefetch::prefetch_value;
use crate::record::{MAX_CONTROL_BYTES, MAX_RECORD_DATA_BYTES, Record, RecordPacket};
use crate::transfer::{Direction, MIN_BULK_BYTES};
use crate::wire::{Malformed, Wire};
use crate::{
    Address, ConnectionId, DatagramError, Limit, LimitError, NodeId, Paths, PeerDescription, PeerStatistics,
    SessionError, Time, Transmit, log_limited,
};

/// Room for the control frames, an `Ack` and the header of a `Data` frame.
const DATA_OVERHEAD_BYTES: usize = MAX_CONTROL_PACKET_BYTES + 2 * MAX_FRAME_HEADER_BYTES + 1;
/// The kernel's limit for one batch of datagrams.
const MAX_BATCH_BYTES: usize = 65_000;
/// A smaller segment is copied into its record packet; a larger one is encrypted from its buffer.
const MIN_BODY_BYTES: usize = 4 * KIB;
/// The time without an answer after which a link starts to probe over TCP.
const FALLBACK_TIMEOUT: Duration = Duration::from_millis(750);
/// The keep-alive interval grows by this for each link, which limits the pings of all peers together.
const KEEP_ALIVE_INTERVAL_PER_LINK: Duration = Duration::from_millis(5);

pub(crate) struct Link {
    key: SessionKey,
    node_id: NodeId,
    is_initiator: bool,
    /// The peer listens at its datagram address, so no NAT mapping can expire on the way.
    is_directly_reachable: bool,
    /// A responder's handshake message, which precedes its packets until one is answered. Then it is empty.
    response: Box<[u8]>,
    cipher: PacketCipher,
    clock: PeerClock,
    sender: Sender,
    receiver: Receiver,
    acks: AckScheduler,
    recovery: Recovery,
    liveness: Liveness,
    paths: PathSet,
    /// This node holds references to the peer's objects.
    may_give: bool,
    /// The peer's latest datagram had a `Congested` frame.
    is_peer_congested: bool,
    /// The messages received since the link was last silent for a renewal interval.
    recent_message_count: u8,
    /// Why the session is closing, and when it stops waiting for acknowledgements.
    closing: Option<Box<(SessionError, Time)>>,
    /// The flags of the `Status` that was last reported.
    reported_status: [bool; 2],
    bytes_sent: u64,
    bytes_received: u64,
}

/// The properties whose changes the RPC layer is told of.
#[derive(Clone, Copy, Default)]
pub(crate) struct Status {
    pub is_suspect: bool,
    pub slot_wait_start: Option<Time>,
}

impl Link {
    /// Also emits `Established`. `sender` holds what was written during the handshake.
    pub fn new(context: &mut Context, key: SessionKey, agreement: Agreement, sender: Sender) -> Self {
        let Agreement { node_id, source, dial_address, role, info, .. } = agreement;
        let (is_initiator, has_connection) = (matches!(role, Role::Initiator { .. }), source.connection.is_some());
        let is_source_advertised = info.addresses.first().is_some_and(|address| match *address {
            Address::Ip(address) => address == source.address,
            Address::Name { port, .. } => port == source.address.port(),
        });
        let is_mapping_dialled = || {
            !is_source_advertised
                && context.mapped_addresses.extend_addresses(node_id, &[]).contains(&source.address.into())
        };
        let is_directly_reachable = if is_initiator { !is_mapping_dialled() } else { is_source_advertised };
        let datagram_address = dial_address.filter(|_| is_initiator && context.config.paths == Paths::Auto);
        let mut link = Self {
            key,
            node_id,
            is_initiator,
            is_directly_reachable,
            response: Box::default(),
            cipher: PacketCipher::new(agreement.remote_id, agreement.send_keys, agreement.receive_keys),
            clock: PeerClock::new(context.now, agreement.remote_clock),
            sender,
            receiver: Receiver::default(),
            // An initiator retransmits its first message until the response arrives.
            acks: AckScheduler::new(!is_initiator),
            recovery: Recovery::new(),
            liveness: Liveness::new(context, info.lease_duration, is_initiator),
            paths: PathSet::new(
                DatagramPath::new(
                    context,
                    datagram_address.unwrap_or(source.address),
                    datagram_address.is_some(),
                    has_connection,
                ),
                ConnectionPath::new(is_initiator, dial_address, is_initiator && has_connection),
            ),
            may_give: false,
            is_peer_congested: false,
            recent_message_count: 0,
            closing: None,
            reported_status: [false; 2],
            bytes_sent: 0,
            bytes_received: 0,
        };
        context.link_count += 1;
        link.liveness.align_renewals(context, agreement.remote_clock);
        context.emit(TransportEvent::Established(key, node_id, info));
        link.apply_role(context, source, role);
        source.connection.inspect(|&id| link.attach_connection(context, id, source.address));
        link
    }

    fn apply_role(&mut self, context: &mut Context, source: Source, role: Role) {
        match role {
            Role::Initiator { early_byte_count } => {
                self.sender.acknowledge(&Ack { channel: ChannelId::MESSAGES, offset: early_byte_count as u64, gap: 0 });
                // A responder at its amplification limit cannot retransmit, so only a ping recovers from a loss.
                if self.paths.datagram.is_working() {
                    self.liveness.set_probe_interval(context.compute_initial_timeout());
                }
            }
            Role::Responder { response, early_bytes, packet_length } => {
                self.response = Vec::from(response).into();
                if source.connection.is_none() {
                    self.paths.datagram.record_arrival(context, source, packet_length);
                    self.acks.mark_urgent();
                    self.share_address(context);
                }
                self.receive_segment(context, Segment { channel: ChannelId::MESSAGES, offset: 0, bytes: early_bytes });
            }
        }
    }

    /// Returns what the link holds of its partition's resources.
    pub fn release(&mut self, context: &mut Context) {
        self.paths.connection.release_slot(&mut context.pool);
        self.paths.connection.id().inspect(|&id| context.pool.close(context.now, id));
        context.reassembly_bytes -= self.receiver.reassembly_bytes();
        context.link_count -= 1;
        if self.has_mapped_address() {
            context.mapped_addresses.remove_address(self.node_id, self.key);
        }
        context.transfers.remove_session(context.now, self.key);
    }

    pub fn status(&self) -> Status {
        let is_suspect = self.liveness.is_suspect();
        // A slot would not help a link whose peer has failed, or is behind a one-way partition.
        let slot_wait_start =
            self.paths.connection.wait_start().filter(|_| !is_suspect && !self.paths.have_both_failed());
        Status { is_suspect, slot_wait_start }
    }

    pub fn statistics(&self) -> PeerStatistics {
        PeerStatistics {
            is_suspect: self.liveness.is_suspect(),
            uses_datagrams: self.paths.uses_datagrams(),
            datagram_bytes: self.paths.datagram.datagram_bytes(),
            has_connection: self.paths.connection.is_connected(),
            round_trip_us: self.round_trip().as_micros() as u64,
            loss_per_mille: self.recovery.loss_rate.compute_per_mille(),
            has_queued_connection: self.status().slot_wait_start.is_some(),
            bytes_sent: self.bytes_sent,
            bytes_received: self.bytes_received,
            ..PeerStatistics::new(self.node_id, self.paths.datagram.peer_address().into())
        }
    }

    /// Whether the peer is known to have completed the handshake.
    pub fn is_confirmed(&self) -> bool {
        self.response.is_empty()
    }

    pub fn is_peer_congested(&self) -> bool {
        self.is_peer_congested
    }

    pub fn last_arrival(&self) -> Time {
        self.liveness.last_arrival()
    }

    pub fn round_trip(&self) -> Duration {
        self.recovery.round_trip().smoothed()
    }

    pub fn estimate_peer_time(&self, now: Time) -> Time {
        self.clock.estimate_time(now)
    }

    pub fn connection_id(&self) -> Option<ConnectionId> {
        self.paths.connection.id()
    }

    /// Returns the peer's `max_connections` if the link waits for one of its slots.
    pub fn peer_connection_limit(&self) -> Option<usize> {
        self.paths.connection.peer_limit()
    }

    pub fn receive_key(&self) -> Option<&Arc<PacketKey>> {
        self.cipher.receive_key()
    }

    pub fn cipher_mut(&mut self) -> &mut PacketCipher {
        &mut self.cipher
    }

    pub fn sender(&self) -> &Sender {
        &self.sender
    }

    /// Returns `None` once the session is closing.
    pub fn sender_mut(&mut self) -> Option<&mut Sender> {
        self.closing.is_none().then_some(&mut self.sender)
    }

    pub fn open_receive_channel(&mut self, channel: ChannelId) {
        self.receiver.open(channel);
    }

    pub fn close_receive_channel(&mut self, context: &mut Context, channel: ChannelId) {
        context.reassembly_bytes -= self.receiver.close(channel);
    }

    /// Returns whether the value has changed.
    pub fn set_awaiting(&mut self, now: Time, is_awaiting: bool) -> bool {
        self.liveness.set_awaiting(now, is_awaiting)
    }

    pub fn set_may_give(&mut self, may_give: bool) {
        self.may_give = may_give;
    }

    pub fn set_unused(&mut self, is_unused: bool) {
        self.liveness.set_unused(is_unused && self.is_initiator);
    }

    pub fn extend_allowance(&mut self) {
        if !self.is_confirmed() {
            self.paths.datagram.extend_allowance();
        }
    }

    pub fn start_probe(&mut self, now: Time) {
        self.liveness.start_probe(now);
    }

    pub fn request_ack(&mut self) {
        self.paths.connection.request_ack(self.sender.has_stream_data());
    }

    /// Starts to wait for the last acknowledgement.
    pub fn start_closing(&mut self, now: Time, reason: SessionError) {
        self.closing.get_or_insert(Box::new((reason, now + PROBE_INTERVAL)));
        if self.recovery.is_ack_deferred() && self.sender.messages().backlog().in_datagrams > 0 {
            self.paths.datagram.request_ping();
        }
    }

    pub fn prefetch_buffers(&self) {
        self.cipher.cached_keys().for_each(prefetch_value);
        self.sender.messages().prefetch_tail();
    }

    /// Seals the unacknowledged message bytes before `end`, if there are between 1 and `max_length`.
    pub fn seal_wormhole(&self, serial: u64, end: u64, max_length: usize) -> Option<Vec<u8>> {
        let mut offset = self.sender.messages().acknowledged();
        if end <= offset || end - offset > max_length as u64 {
            return None;
        }
        let mut plaintext = offset.encode_to_vec();
        while offset < end {
            let bytes = self.sender.messages().read(offset, (end - offset) as usize);
            plaintext.extend_from_slice(bytes);
            offset += bytes.len() as u64;
        }
        Some(self.cipher.seal_wormhole(serial, &plaintext))
    }

    /// Receives only bytes that have not arrived yet, since a duplicate would cost an acknowledgement packet. Returns
    /// whether a packet is due.
    pub fn receive_wormhole(&mut self, context: &mut Context, serial: u64, sealed: &mut [u8]) -> Option<bool> {
        let mut plaintext = self.cipher.open_wormhole(serial, sealed)?;
        let offset = u64::decode(&mut plaintext).ok()?;
        let duplicate_count = self.receiver.count_message_bytes().saturating_sub(offset);
        let new_bytes = plaintext.get(usize::try_from(duplicate_count).ok()?..).filter(|bytes| !bytes.is_empty())?;
        let (offset, bytes) = (offset + duplicate_count, Bytes::copy_from_slice(new_bytes));
        Some(self.receive_segment(context, Segment { channel: ChannelId::MESSAGES, offset, bytes }))
    }

    #[cfg(any(test, feature = "fuzzing"))]
    pub fn forge_packet(&mut self, header: SealedHeader, plaintext: &[u8]) -> Vec<u8> {
        self.cipher.forge_packet(header, plaintext)
    }
}

/// Incoming packets.
impl Link {
    pub fn open_packet<'a>(&mut self, number: u64, packet: &'a mut [u8], header_length: usize) -> Option<&'a [u8]> {
        self.cipher.open_packet(number, packet, header_length)
    }

    /// Handles an authentic packet. Data and acknowledgements are idempotent, but only a
    /// fresh packet renews the lease or changes a path. `buffer`, if present, holds `plaintext`.
    pub fn handle_packet(
        &mut self,
        context: &mut Context,
        source: Source,
        header: SealedHeader,
        mut plaintext: &[u8],
        buffer: Option<&Bytes>,
    ) -> Result<(), Malformed> {
        let length = plaintext.len() + SealedHeader::MIN_OVERHEAD_BYTES;
        let (timestamp, freshness) = (Timestamp::decode(&mut plaintext)?, self.cipher.record_number(header));
        let is_fresh = freshness != Freshness::Stale;
        self.bytes_received += length as u64;
        if freshness == Freshness::FreshAfterLoss && self.paths.connection.is_absent() {
            context.record_loss();
        }
        if is_fresh {
            self.record_source(context, source, length);
            self.record_timestamp(context, &timestamp, length);
            if header.path == PathKind::Datagram {
                self.paths.datagram.record_arrival_size(context, length);
            }
        }
        while !plaintext.is_empty() {
            match Frame::decode_or_skip(&mut plaintext)? {
                Some(Frame::Padding) => break,
                Some(Frame::Data(SegmentHeader { channel, offset, length })) => {
                    let data = plaintext.split_off(..length).ok_or(Malformed)?;
                    // A small segment is copied, so that it does not keep a whole read buffer alive.
                    let shared = buffer.filter(|_| length >= MIN_SHARED_BYTES).map(|buffer| buffer.slice_ref(data));
                    let bytes = shared.unwrap_or_else(|| Bytes::copy_from_slice(data));
                    self.handle_data(context, header.path, is_fresh, Segment { channel, offset, bytes });
                }
                Some(Frame::Ack(ack)) => self.handle_ack(context, header.path, &ack),
                Some(Frame::Close(reason)) => context.inputs.push_back(Input::Close(self.key, reason)),
                Some(frame) if is_fresh => self.handle_control_frame(context, header.path, &frame),
                _ => {}
            }
        }
        Ok(())
    }

    /// Delivers the bytes that `segment` completes. Returns whether a packet is due.
    pub fn receive_segment(&mut self, context: &mut Context, segment: Segment) -> bool {
        let (session, channel) = (self.key, segment.channel);
        let may_buffer = context.reassembly_bytes < context.config.max_buffered_bytes / 16;
        if channel != ChannelId::MESSAGES || segment.bytes.len() >= MIN_BULK_BYTES {
            let scheduler = &mut context.transfers[Direction::Incoming];
            scheduler.record_loss(context.now, session, self.receiver.count_skipped_bytes(&segment));
            scheduler.record_transfer(context.now, session, segment.bytes.len());
            scheduler.record_delivery(context.now, session, segment.bytes.len());
        }
        // A stream's segment has already waited at the front of the queue.
        let mut index = if channel == ChannelId::MESSAGES { context.inputs.len() } else { 0 };
        context.reassembly_bytes -= self.receiver.reassembly_bytes();
        let is_urgent = self.receiver.receive(segment, may_buffer, |bytes| {
            context.inputs.insert(index, Input::Event(TransportEvent::Data { session, channel, bytes }));
            index += 1;
        });
        context.reassembly_bytes += self.receiver.reassembly_bytes();
        if is_urgent {
            self.request_packet(context.now);
        }
        is_urgent
    }

    /// Answers a copy of the first handshake message. A copy may be a replay, so it never gains a path.
    pub fn repeat_response(&mut self, context: &mut Context, source: Source, length: usize) {
        match source.connection {
            Some(id) if self.is_confirmed() => context.pool.reject(id),
            Some(id) => {
                // Having the response no longer proves that the initiator receives at the datagram address.
                self.paths.datagram.forget_address();
                context.pool.mark_authorized(context.now, id);
                context.pool.push_packet(id, self.response.clone().into());
            }
            None if !self.is_confirmed() && self.paths.datagram.address() == Some(source.address) => {
                self.paths.datagram.record_arrival(context, source, length);
                self.request_packet(context.now);
            }
            None => {}
        }
    }

    fn request_packet(&mut self, now: Time) {
        self.acks.mark_urgent();
        self.recovery.expire_deferral(now);
    }

    fn record_source(&mut self, context: &mut Context, source: Source, length: usize) {
        let is_first = !self.is_confirmed();
        if is_first {
            self.response = Box::default();
            context.emit(TransportEvent::Confirmed(self.key));
        }
        if self.liveness.is_probing() {
            self.recovery.expire_backoff(context.now);
        }
        if source.connection.is_none() {
            self.paths.connection.set_peer_signal(None);
            self.liveness.set_keep_alive_interval(None);
            (self.is_peer_congested, self.paths.datagram.peer_link_count_log2) = (false, 0);
        }
        let previous_address = self.paths.datagram.address();
        match (source.connection, previous_address) {
            (Some(id), _) => {
                self.attach_connection(context, id, source.address);
                if self.paths.connection.is_validated() && self.paths.silence.is_some() {
                    self.paths.compare_paths(context, self.min_round_trip(), self.is_port_closed(context));
                }
            }
            _ if self.is_initiator && self.is_directly_reachable => {}
            // The initiator can seal a packet only if the response reached this address.
            (_, Some(address)) if address == source.address && is_first => self.paths.datagram.validate_address(),
            (_, previous) => {
                self.is_directly_reachable &= previous.is_none_or(|previous| previous == source.address);
                // A new port alone is a NAT rebinding on the same path (RFC 9000, section 9.4).
                if previous.is_some_and(|previous| previous.ip() != source.address.ip()) {
                    self.recovery = Recovery::new();
                }
                self.paths.datagram.record_arrival(context, source, length);
            }
        }
        if self.paths.datagram.address() != previous_address {
            self.share_address(context);
        }
    }

    fn share_address(&self, context: &Context) {
        if let Some(address) = self.paths.datagram.address().filter(|_| self.has_mapped_address()) {
            context.mapped_addresses.insert_address(self.node_id, self.key, address);
        }
    }

    fn has_mapped_address(&self) -> bool {
        !self.is_initiator && !self.is_directly_reachable
    }

    fn record_timestamp(&mut self, context: &mut Context, timestamp: &Timestamp, length: usize) {
        let now = context.now;
        if self.liveness.is_idle(now) {
            self.recent_message_count = 0;
            self.paths.datagram.record_idleness();
        }
        self.liveness.record_arrival(now);
        self.liveness.align_renewals(context, timestamp.sent_at);
        self.clock.add_sample(now, timestamp.sent_at);
        if let Some(echo) = timestamp.echo {
            let previous_minimum = self.min_round_trip();
            self.clock.limit_estimate(now - echo);
            self.recovery.add_round_trip(now - echo);
            let (peer, is_minimum) =
                (self.paths.datagram.peer_address().ip(), self.min_round_trip() != previous_minimum);
            let is_bulk = length.max(self.sender.backlog().unacknowledged) >= MIN_BULK_BYTES;
            context.transfers.add_round_trip(now, peer, now - echo, is_minimum, is_bulk);
            context.add_round_trip(now - echo);
        } else if self.clock.estimate_time(now) - timestamp.sent_at > PROBE_INTERVAL {
            // Only a round trip tells a delayed packet from a clock that has stopped.
            self.liveness.start_probe(now);
        }
        // Only the latest packet can defer acknowledgements.
        self.acks.end_deferral(now);
    }

    fn handle_data(&mut self, context: &mut Context, path: PathKind, is_fresh: bool, segment: Segment) {
        let is_message = segment.channel == ChannelId::MESSAGES;
        self.acks.record_data(
            context.now,
            path,
            segment.bytes.len(),
            is_fresh && is_message && path == PathKind::Datagram,
        );
        if is_message {
            self.recent_message_count = self.recent_message_count.saturating_add(1);
            self.receive_segment(context, segment);
        } else {
            context.inputs.push_back(Input::Segment(self.key, segment));
        }
    }

    fn handle_ack(&mut self, context: &mut Context, path: PathKind, ack: &Ack) {
        let before = self.sender.backlog();
        let is_loss = self.sender.acknowledge(ack);
        let after = self.sender.backlog();
        if after.in_datagrams < before.in_datagrams {
            self.recovery.handle_ack(context.now, before.in_datagrams - after.in_datagrams);
            // The same bytes may have arrived on a connection, so its acknowledgement proves nothing about datagrams.
            if path == PathKind::Datagram {
                self.restore_datagrams(context);
            }
        }
        if is_loss {
            self.recovery.loss_rate.record_loss();
            self.recovery.handle_loss(context.now);
            context.transfers[Direction::Outgoing].record_loss(context.now, self.key, ack.gap);
        }
        if after.on_connection() < before.on_connection() {
            self.paths.connection.record_progress(after.unacknowledged == 0);
        }
        if after.unacknowledged < before.unacknowledged {
            let byte_count = before.unacknowledged - after.unacknowledged;
            context.transfers[Direction::Outgoing].record_delivery(context.now, self.key, byte_count);
            self.recovery.reset_backoff();
            self.liveness.set_probe_interval(PROBE_INTERVAL);
            if ack.channel == ChannelId::MESSAGES {
                self.liveness.record_message_ack();
            }
            context.emit(TransportEvent::BacklogReduced(self.key));
        }
    }

    fn handle_control_frame(&mut self, context: &mut Context, path: PathKind, frame: &Frame) {
        match *frame {
            Frame::Ping(_) if path == PathKind::Connection => self.paths.connection.request_packet(),
            Frame::Ping(token) => self.acks.record_ping(token),
            Frame::Pong(token) => {
                let was_proven = self.paths.datagram.is_proven() && self.paths.silence.is_none();
                if self.paths.datagram.handle_pong(context, token) && !was_proven {
                    self.recovery.expire_backoff(context.now);
                    if self.paths.is_pong_proof(self.recovery.has_overdue_data()) {
                        self.restore_datagrams(context);
                    }
                }
                self.liveness.set_probe_interval(PROBE_INTERVAL);
            }
            Frame::DeferAck => {
                let deferral = self.compute_ack_deferral() * 7 / 8;
                self.acks.defer_until(align_deadline(context.now + deferral, deferral / 2, 0));
            }
            Frame::SizeProbe(token) => self.acks.record_size_probe(token),
            Frame::Progress => self.paths.connection.record_slow_progress(),
            Frame::LinkCount(log2) => self.paths.datagram.peer_link_count_log2 = log2,
            Frame::Congested => self.is_peer_congested = true,
            Frame::ImmediateAck => self.acks.mark_urgent(),
            Frame::Connection(signal) => self.paths.connection.set_peer_signal(Some(signal)),
            Frame::KeepAlive(interval) => self.liveness.set_keep_alive_interval(Some(interval)),
            Frame::Padding | Frame::Data(_) | Frame::Ack(_) | Frame::Close(_) => {}
        }
    }
}

/// The connection.
impl Link {
    pub fn handle_slot(&mut self, context: &mut Context, slot: Slot) {
        self.paths.connection.use_slot(context, self.key, slot, self.min_round_trip());
    }

    pub fn handle_connected(&mut self) {
        self.paths.connection.handle_connected();
    }

    /// Records a read on connection `id` that ended inside a packet. Returns whether a packet is due.
    pub fn record_partial_packet(&mut self, now: Time, id: ConnectionId, length: usize) -> bool {
        let is_slow = self.connection_id() == Some(id) && self.paths.connection.record_partial_packet(now, length);
        if is_slow {
            self.acks.report_progress();
        }
        is_slow
    }

    /// Records that datagrams reach the peer, and closes a connection that only replaced them.
    fn restore_datagrams(&mut self, context: &mut Context) {
        if self.paths.restore_datagrams()
            && let Some(id) = self.paths.connection.end_fallback()
        {
            context.pool.close(context.now, id);
            self.detach_connection(context);
        }
    }

    /// Forgets the link's connection. Its unacknowledged bytes are sent again on the next path.
    pub fn detach_connection(&mut self, context: &mut Context) {
        self.paths.connection.detach(context, self.min_round_trip());
        self.sender.rewind(PathKind::Connection);
    }

    /// A port that is closed on each path that has worked suggests that the peer's process has ended. A firewall reports the
    /// same for a live process, and nothing authenticates the report, so the session continues.
    pub fn handle_refused_dial(&mut self, context: &mut Context) {
        let was_only_path = self.paths.connection.is_address_proven() && self.paths.is_datagram_path_failing();
        let is_udp_closed = self.is_directly_reachable && self.is_port_closed(context);
        if !(was_only_path || is_udp_closed) {
            return;
        }
        if !self.liveness.is_suspect() {
            context.counters.peers_suspected += 1;
            log_limited!(INFO, peer = %self.node_id, address = %self.paths.datagram.peer_address(), "the peer's port is closed");
        }
        let deadline = self.liveness.record_closed_port(context.now);
        if context.now < deadline {
            self.paths.connection.limit_dial_backoff(deadline);
        } else {
            let peer = PeerDescription::new(self.node_id, self.paths.connection.address());
            context.emit(TransportEvent::PortClosed(self.key, Box::new(peer)));
        }
    }

    /// Makes a connection that has carried a fresh packet the link's connection.
    fn attach_connection(&mut self, context: &mut Context, id: ConnectionId, source: SocketAddr) {
        let current = self.paths.connection.id();
        if current != Some(id) || !self.paths.connection.is_validated() {
            if !context.pool.validate(context.now, id, self.key) {
                return;
            }
            if let Some(replaced) = current.filter(|&current| current != id) {
                context.pool.close(context.now, replaced);
                self.detach_connection(context);
            }
            // The source of the first message, which a responder dials, may have been false.
            if let Some(address) =
                self.paths.connection.address().filter(|_| !self.is_initiator && context.config.allows_dialing(source))
            {
                self.paths.connection.set_address(SocketAddr::new(source.ip(), address.port()));
            }
            if self.paths.datagram.address().is_none() {
                self.paths.datagram.set_blocked(true);
            }
        }
        self.paths.connection.validate(&mut context.pool, id);
    }

    fn compute_demand(&self) -> Demand {
        let awaits_answer = || self.sender.backlog().unacknowledged > 0 || self.liveness.is_probing();
        let needs_fallback = || !self.paths.datagram.is_working() || self.paths.is_probing_tcp();
        // An initiator whose dial failed keeps trying, because the responder then stops granting.
        let repeats_dial = self.is_initiator && self.paths.connection.has_dial_failed() && self.receiver.has_streams();
        if !self.is_confirmed() {
            // A replayed first message must not obtain a slot.
            if needs_fallback() { Demand::PeerDial } else { Demand::None }
        } else if self.paths.is_probing_tcp() || (needs_fallback() && awaits_answer()) {
            Demand::Fallback
        } else if self.paths.silence.is_some() {
            Demand::None
        } else if self.paths.has_bulk_data(&self.sender) || repeats_dial {
            Demand::Bulk
        } else if self.is_idle() {
            Demand::None
        } else {
            Demand::Streams
        }
    }

    /// Whether evicting the connection would interrupt nothing.
    fn is_idle(&self) -> bool {
        !(self.sender.has_streams() || self.receiver.has_streams() || self.sender.messages().has_data())
    }

    pub fn min_round_trip(&self) -> Duration {
        self.recovery.round_trip().minimum()
    }
}

/// Timers.
impl Link {
    /// Returns an error if the lease has expired.
    pub fn handle_timeout(&mut self, context: &mut Context) -> Result<(), SessionError> {
        let (now, round_trip, peer, address) =
            (context.now, self.min_round_trip(), self.node_id, self.paths.datagram.peer_address());
        if self.liveness.lease_expiry() <= now {
            let error = self.create_expiry_error(context);
            context.counters.leases_expired += 1;
            log_limited!(WARN, %peer, %address, %error, "lease expired");
            return Err(error);
        }
        if self.liveness.poll_suspicion(now, round_trip) {
            context.counters.peers_suspected += 1;
            log_limited!(INFO, %peer, %address, "the peer is suspect: it does not answer pings");
        }
        if let Some(retransmission) = self.recovery.poll_timeout(now) {
            self.retransmit(context, &retransmission);
        }
        let is_port_closed = self.is_port_closed(context);
        let was_working = self.paths.datagram.is_working();
        if !self.paths.is_datagram_path_failing() && (self.compute_fallback_time() <= now || is_port_closed) {
            self.paths.start_silence(context);
        }
        self.paths.advance_silence(context, round_trip, is_port_closed);
        if was_working && !self.paths.datagram.is_working() {
            context.counters.path_fallbacks += 1;
            log_limited!(INFO, %peer, %address, "datagrams do not reach the peer; falling back to TCP");
        }
        if self.liveness.poll_ping(context, round_trip) {
            if self.paths.uses_datagrams() {
                self.paths.datagram.request_ping()
            } else {
                self.paths.connection.request_ping()
            }
        }
        if let Some(id) = self.paths.connection.poll_stall(now) {
            context.pool.abort(id);
            self.detach_connection(context);
        }
        Ok(())
    }

    /// Returns the reason once a closing session has nothing left to wait for.
    pub fn poll_closed(&mut self, now: Time) -> Option<SessionError> {
        let is_flushed = self.sender.messages().backlog().unacknowledged == 0;
        self.closing.take_if(|closing| is_flushed || closing.1 <= now).map(|closing| closing.0)
    }

    /// Reports changes and starts timers after the last datagram of a poll. Returns the earliest deadline.
    pub fn finish_poll(&mut self, context: &mut Context) -> Time {
        let (now, backlog, round_trip) = (context.now, self.sender.backlog(), self.min_round_trip());
        if let Some(id) = self.paths.connection.id() {
            context.pool.set_bulk_only(id, self.paths.datagram.is_proven() && self.paths.silence.is_none());
            context.pool.record_session_state(id, self.is_idle() && self.is_confirmed(), round_trip);
            self.paths.connection.update_stall_timer(context, backlog.on_connection(), round_trip);
            if self.has_record(now) {
                context.pool.signal_writable(id);
            }
        }
        let Status { is_suspect, slot_wait_start } = self.status();
        let flags = [is_suspect, slot_wait_start.is_some()];
        if std::mem::replace(&mut self.reported_status, flags) != flags {
            context.emit(TransportEvent::StatusChanged(self.key));
        }
        if backlog.unacknowledged == 0 {
            self.recovery.reset_backoff();
        }
        self.recovery.update_timer(context, backlog.in_datagrams, self.compute_ack_deferral());
        if self.sender.messages().backlog().unacknowledged > 0 {
            self.liveness.record_unacknowledged_message(now);
        }
        self.compact();

        // These take effect in a poll. One that is already due waits for a path, not for a timer.
        let poll_deadlines = [self.acks.deadline(), self.paths.next_challenge_at()];
        let poll_deadlines = poll_deadlines.into_iter().flatten().filter(|&deadline| deadline > now);
        let deadlines = self.recovery.deadline().into_iter().chain(self.closing.as_ref().map(|closing| closing.1));
        let path_deadline =
            self.paths.connection.deadline(now, self.compute_demand()).min(self.compute_fallback_time());
        deadlines.chain(poll_deadlines).fold(self.liveness.deadline(round_trip).min(path_deadline), Time::min)
    }

    pub fn handle_stall(&mut self, now: Time, stall: Duration) {
        self.liveness.handle_stall(now, stall);
        self.recovery.handle_stall(now);
    }

    fn retransmit(&mut self, context: &mut Context, retransmission: &Retransmission) {
        context.counters.retransmissions += 1;
        self.recovery.loss_rate.record_loss();
        // Pings to a silent peer continue when retransmissions have backed off.
        if self
            .recovery
            .unacknowledged_since()
            .is_some_and(|since| context.now - since.max(self.last_arrival()) >= PROBE_INTERVAL / 2)
        {
            self.liveness.start_probe(context.now);
        }
        let datagram_bytes = self.paths.datagram.datagram_bytes();
        let error = self.find_datagram_error(context);
        let is_too_big = matches!(error, Some(DatagramError::TooBig { max_bytes }) if max_bytes < datagram_bytes);
        if *retransmission == Retransmission::Tail && !is_too_big {
            return self.sender.repeat_tails(datagram_bytes - DATA_OVERHEAD_BYTES);
        }
        self.paths.datagram.reduce_datagram_size();
        self.sender.rewind(PathKind::Datagram);
    }

    /// Returns when a silence starts, or takes its next step.
    fn compute_fallback_time(&self) -> Time {
        if let Some(deadline) = self.paths.silence_deadline() {
            return deadline;
        }
        let failing_since = self.recovery.unacknowledged_since().into_iter().chain(self.liveness.failing_since()).min();
        failing_since.filter(|_| self.paths.datagram.is_working()).map_or(Time::MAX, |since| {
            since + FALLBACK_TIMEOUT.max(3 * self.min_round_trip()).min(self.liveness.lease_duration() / 8)
        })
    }

    /// Returns the longest time for which either side defers an acknowledgement.
    fn compute_ack_deferral(&self) -> Duration {
        MAX_ACK_DEFERRAL.min(self.liveness.lease_duration() / 16)
    }

    fn find_datagram_error(&self, context: &Context) -> Option<DatagramError> {
        context.find_datagram_error(self.paths.datagram.address()?, self.last_arrival())
    }

    fn is_port_closed(&self, context: &Context) -> bool {
        self.find_datagram_error(context) == Some(DatagramError::PortClosed)
    }

    /// A link without datagrams that still waits for a slot has expired because of the limit.
    fn create_expiry_error(&self, context: &Context) -> SessionError {
        if self.paths.datagram.address().is_none()
            && (self.paths.connection.wait_start().is_some() || context.pool.is_accept_waiting())
        {
            return create_connection_limit_error(context.pool.limit()).into();
        }
        SessionError::lease_expired(
            self.liveness.lease_duration(),
            PeerDescription::new(self.node_id, [self.paths.datagram.peer_address()]),
        )
    }

    /// Frees what a link can recreate, unless it is in regular use. In a stampede, thousands of links make one exchange each.
    fn compact(&mut self) {
        let is_in_use = self.recent_message_count > 2 || self.paths.connection.id().is_some() || !self.is_idle();
        self.sender.shrink(is_in_use);
        let awaits_packet = self.sender.backlog().unacknowledged > 0 && self.is_confirmed();
        if !is_in_use && !awaits_packet && self.acks.deadline().is_none() {
            self.cipher.drop_cached_keys();
            self.receiver.shrink_to_fit();
        }
    }
}

/// Outgoing datagrams.
impl Link {
    /// Appends up to `max_segments` datagrams to `buffer`.
    pub fn poll_datagrams(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_segments: usize,
    ) -> Option<Transmit> {
        self.paths.refill_tokens(context.now, &self.sender);
        self.paths.connection.update(context, self.key, self.compute_demand(), self.min_round_trip());
        let (destination, batch_start) = (self.paths.datagram.address()?, buffer.len());
        let has_large_backlog =
            self.sender.backlog().unsent > self.paths.datagram.datagram_bytes() && self.has_datagram_data();
        let probe_size = has_large_backlog.then(|| self.write_size_probe(context, buffer)).flatten();
        let segment_size = probe_size.or_else(|| self.write_batch(context, buffer, max_segments))?;
        let length = buffer.len() - batch_start;
        self.bytes_sent += length as u64;
        self.recovery.loss_rate.record_datagrams(if length <= segment_size {
            1
        } else {
            length.div_ceil(segment_size)
        });
        Some(Transmit {
            destination,
            source_ip: self.paths.datagram.local_ip(),
            length,
            segment_size: segment_size.min(length),
            is_peer_silent: self.paths.is_datagram_path_failing()
                && context.now - self.last_arrival() >= FALLBACK_TIMEOUT,
        })
    }

    /// Returns the last packet and its destination, unless the link has no path.
    pub fn create_close_packet(&mut self, now: Time, reason: SessionError) -> Option<(Source, Bytes)> {
        let destination = match self.paths.datagram.address().filter(|_| self.paths.uses_datagrams()) {
            Some(address) => Source { local_ip: self.paths.datagram.local_ip(), ..Source::datagram(address) },
            None => Source::connection(self.paths.datagram.peer_address(), self.paths.connection.id()?),
        };
        let mut buffer = self.response.to_vec();
        let packet = self.begin_packet(now, destination.path(), &mut buffer);
        Frame::Close(reason).encode(&mut buffer);
        self.cipher.seal_packet(packet, &mut buffer);
        Some((destination, buffer.into()))
    }

    fn is_challenge_due(&self, now: Time) -> bool {
        self.is_confirmed() && self.paths.next_challenge_at().is_some_and(|deadline| deadline <= now)
    }

    fn has_datagram(&self, now: Time, capacity: usize) -> bool {
        let capacity = capacity.saturating_sub(self.response.len());
        let has_control_frame = || {
            self.paths.datagram.is_ping_due()
                || self.paths.connection.is_signal_due(now)
                || self.paths.is_ack_due(&self.acks, now, PathKind::Datagram)
                || self.is_challenge_due(now)
        };
        (capacity > DATA_OVERHEAD_BYTES && self.has_datagram_data())
            || (capacity >= MAX_CONTROL_PACKET_BYTES && has_control_frame())
    }

    fn has_datagram_data(&self) -> bool {
        self.paths.has_datagram_data(&self.sender, self.recovery.is_repair_due())
            && (self.sender.backlog().in_datagrams < self.recovery.window() || self.recovery.is_repair_due())
    }

    /// Whether the unsent bytes are a small reply whose loss the peer would notice.
    fn can_defer_ack(&self, datagram_bytes: usize) -> bool {
        let backlog = self.sender.messages().backlog();
        let fits_path = match self.paths.datagram.allowance() {
            None => !self.acks.is_urgent(),
            // Any copy of the response stops the initiator's timer, so the reply must be in the only datagram.
            Some(allowance) => {
                let overhead = DATA_OVERHEAD_BYTES + self.response.len();
                self.bytes_sent == 0
                    && backlog.unsent + overhead <= datagram_bytes
                    && allowance >= backlog.unsent + 2 * overhead
            }
        };
        self.acks.is_peer_timer_running()
            && fits_path
            && backlog.unsent > 0
            && backlog.on_connection() == 0
            && backlog.unacknowledged < self.recovery.window().min(DATAGRAM_ACK_BYTES as usize)
            && self.recovery.allows_deferral()
            && self.paths.datagram.is_working()
            // A giver's unacknowledged bytes count against the limit of a wormhole.
            && !(self.may_give || self.sender.has_streams() || self.closing.is_some())
    }

    /// Returns the size of each datagram but the last, or `None` if there is nothing to send.
    fn write_batch(&mut self, context: &mut Context, buffer: &mut Vec<u8>, max_segments: usize) -> Option<usize> {
        let (batch_start, size) = (buffer.len(), self.paths.datagram.datagram_bytes());
        let unsent_stream_bytes = self.sender.stream_backlog().unsent;
        for _ in 0..max_segments {
            let (start, capacity) = (buffer.len(), self.paths.datagram.allowance().unwrap_or(size).min(size));
            if start - batch_start + size > MAX_BATCH_BYTES || !self.has_datagram(context.now, capacity) {
                break;
            }
            self.write_datagram(context, buffer, start + capacity);
            self.paths.datagram.record_departure(buffer.len() - start);
            if buffer.len() - start < size {
                break;
            }
        }
        if self.sender.stream_backlog().unsent < unsent_stream_bytes {
            context.emit(TransportEvent::BacklogReduced(self.key));
        }
        (buffer.len() > batch_start).then_some(size)
    }

    fn write_datagram(&mut self, context: &mut Context, buffer: &mut Vec<u8>, end: usize) {
        let (now, frames_end, bytes_in_flight) = (context.now, end - TAG_BYTES, self.sender.backlog().in_datagrams);
        let defers_ack = self.can_defer_ack(end - buffer.len()) && self.has_datagram_data();
        let had_stream_data = self.sender.has_stream_data();
        let packet = self.begin_datagram(context, buffer);
        let is_challenge = self.is_challenge_due(now);
        if is_challenge {
            self.paths.datagram.record_challenge(context);
        }
        // The answer to a ping lifts the amplification limit without the acknowledgement delay.
        let is_limited = self.paths.datagram.allowance().is_some()
            && buffer.len() + self.sender.backlog().unsent + DATA_OVERHEAD_BYTES > end;
        let has_ping = self.paths.datagram.poll_ping() || is_challenge || is_limited;
        if has_ping {
            Frame::Ping(self.paths.datagram.challenge()).encode(buffer);
        }
        if self.paths.uses_datagrams() && !defers_ack {
            self.write_acks(now, buffer, frames_end);
        }
        // The datagram may end with `ImmediateAck`, or with an `Ack` and `DeferAck`.
        let data_end = frames_end - 1 - if defers_ack { MAX_FRAME_HEADER_BYTES } else { 0 };
        while buffer.len() + MAX_FRAME_HEADER_BYTES < data_end
            && self.has_datagram_data()
            && let Some(segment) =
                self.paths.take_datagram_segment(&mut self.sender, data_end - buffer.len() - MAX_FRAME_HEADER_BYTES)
        {
            Frame::Data(segment).encode(buffer);
            buffer.extend_from_slice(self.sender.read(segment));
        }
        if defers_ack && !self.sender.messages().has_data() {
            self.write_acks(now, buffer, frames_end - 1);
            if self.acks.deadline().is_none() {
                Frame::DeferAck.encode(buffer);
                self.recovery.set_ack_deferred(true);
            }
        }
        // Other sessions wait for the acknowledgement of an allowance's last bytes.
        let ends_allowance = had_stream_data
            && !self.sender.has_stream_data()
            && context.transfers[Direction::Outgoing].is_contended(now);
        if self.recovery.record_datagram(bytes_in_flight, self.sender.backlog().in_datagrams) || ends_allowance {
            Frame::ImmediateAck.encode(buffer);
        }
        // A batch needs equal sizes, and a blocked path must prove that it carries a full datagram.
        if self.has_datagram_data() || (has_ping && self.paths.needs_padded_ping(is_challenge)) {
            buffer.resize(frames_end, 0);
        }
        self.cipher.seal_packet(packet, buffer);
    }

    /// Returns the size of the probe, if one is due. It precedes data, whose answer then carries its `Pong`.
    fn write_size_probe(&mut self, context: &mut Context, buffer: &mut Vec<u8>) -> Option<usize> {
        // A scheduler's few large calls to each of thousands of workers would never repay an early probe.
        let (size, token) =
            self.paths.datagram.poll_size_probe(context, (!self.may_give).then(|| self.sender.backlog().unsent))?;
        let frames_end = buffer.len() + size - TAG_BYTES;
        self.cipher.skip_numbers();
        let packet = self.begin_datagram(context, buffer);
        Frame::SizeProbe(token).encode(buffer);
        buffer.resize(frames_end, 0);
        self.cipher.seal_packet(packet, buffer);
        Some(size)
    }

    /// Writes the frames that every datagram repeats while they apply.
    fn begin_datagram(&mut self, context: &mut Context, buffer: &mut Vec<u8>) -> UnsealedPacket {
        buffer.extend_from_slice(&self.response);
        let packet = self.begin_packet(context.now, PathKind::Datagram, buffer);
        let (signal, needs_answer) = self.paths.connection.poll_signal(context, self.min_round_trip());
        if let Some(signal) = signal {
            Frame::Connection(signal).encode(buffer);
        }
        if needs_answer {
            self.paths.datagram.request_ping();
        }
        if context.transfers[Direction::Incoming].is_congested(context.now) {
            Frame::Congested.encode(buffer);
        }
        let link_count_log2 = context.count_node_links().ilog2() as u8;
        if link_count_log2 > DEFAULT_LINK_COUNT_LOG2 {
            Frame::LinkCount(link_count_log2).encode(buffer);
        }
        // After a NAT rebinding, a call to the peer's objects waits for the peer's next datagram.
        if self.may_give && !self.is_directly_reachable {
            Frame::KeepAlive(KEEP_ALIVE_INTERVAL_PER_LINK * context.link_count).encode(buffer);
        }
        packet
    }

    fn write_acks(&mut self, now: Time, buffer: &mut Vec<u8>, end: usize) {
        let repeat_at = now + (self.round_trip() + MAX_ACK_DELAY);
        self.acks.write_frames(&mut self.receiver, buffer, end, repeat_at);
    }

    fn begin_packet(&mut self, now: Time, path: PathKind, buffer: &mut Vec<u8>) -> UnsealedPacket {
        self.recovery.set_ack_deferred(false);
        let packet = self.cipher.begin_packet(now, path, buffer);
        self.clock.create_timestamp(now).encode(buffer);
        packet
    }
}

/// Outgoing records.
impl Link {
    pub fn poll_record(&mut self, context: &mut Context) -> Option<Record> {
        let mut record = Record::default();
        while self.has_record(context.now) && record.len() + MIN_BODY_BYTES < MAX_RECORD_DATA_BYTES {
            // The first packet of a connection must be small enough to pass unauthenticated.
            let is_control_packet = self.paths.connection.poll_packet();
            if is_control_packet {
                // The previous path may have lost acknowledgements.
                self.receiver.repeat_acks();
                self.acks.mark_urgent();
                if !self.is_confirmed() {
                    record.push(RecordPacket::Encoded(self.response.clone().into()));
                }
            }
            record.push(
                self.create_record_packet(context.now, if is_control_packet { 0 } else { MAX_RECORD_DATA_BYTES }),
            );
        }
        if record.len() == 0 {
            return None;
        }
        if self.sender.has_streams() {
            context.emit(TransportEvent::BacklogReduced(self.key));
        }
        self.bytes_sent += record.len() as u64;
        Some(record)
    }

    fn has_record(&self, now: Time) -> bool {
        self.paths.connection.is_connected()
            && (self.paths.connection.has_control_frame()
                || self.paths.has_connection_data(&self.sender)
                || self.paths.is_ack_due(&self.acks, now, PathKind::Connection))
    }

    fn create_record_packet(&mut self, now: Time, mut capacity: usize) -> RecordPacket {
        let (mut head, mut body) = (Vec::with_capacity(256), Bytes::new());
        let packet = self.begin_packet(now, PathKind::Connection, &mut head);
        if self.paths.connection.poll_ping() {
            Frame::Ping(0).encode(&mut head);
        }
        if !self.sender.has_stream_data() && self.paths.connection.poll_ack_request() {
            Frame::ImmediateAck.encode(&mut head);
        }
        self.write_acks(now, &mut head, MAX_CONTROL_BYTES / 2);
        while capacity > 0
            && let Some(segment) = self.paths.take_connection_segment(&mut self.sender, capacity)
        {
            if !self.sender.has_stream_data() && self.paths.connection.poll_ack_request() {
                Frame::ImmediateAck.encode(&mut head);
            }
            Frame::Data(segment).encode(&mut head);
            if segment.length >= MIN_BODY_BYTES {
                body = self.sender.read_shared(segment);
                break;
            }
            head.extend_from_slice(self.sender.read(segment));
            capacity = capacity.saturating_sub(segment.length + MAX_FRAME_HEADER_BYTES);
        }
        self.cipher.attach_key(packet, head, body)
    }
}

pub(crate) fn create_connection_limit_error(maximum: usize) -> LimitError {
    LimitError { limit: Limit::Connections, requested: maximum + 1, maximum }
}
