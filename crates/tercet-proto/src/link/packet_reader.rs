//! Applies an authentic packet to the components of its link.

use bytes::Bytes;

use super::cipher::Freshness;
use super::datagram_writer::DATA_OVERHEAD_BYTES;
use super::fallback::compute_spread;
use super::recovery::Retransmission;
use super::send_channel::MIN_SHARED_BYTES;
use super::timers::{MAX_ACK_DELAY, PROBE_INTERVAL};
use super::{Context, Link, LinkEvent, PathController};
use crate::Time;
use crate::packet::{Ack, ChannelId, Frame, PathKind, SealedHeader, Segment, SegmentHeader, Source, Timestamp};
use crate::transfer::{Direction, MIN_BULK_BYTES};
use crate::wire::{Malformed, Wire};

pub(crate) struct PacketReader<'a> {
    link: &'a mut Link,
    context: &'a mut Context,
}

impl<'a> PacketReader<'a> {
    pub fn new(link: &'a mut Link, context: &'a mut Context) -> Self {
        Self { link, context }
    }

    /// Handles an authentic packet. Data and acknowledgements are idempotent, but only a
    /// fresh packet renews the lease or changes a path. `buffer`, if present, holds `plaintext`.
    pub fn handle_packet(
        &mut self,
        source: Source,
        header: SealedHeader,
        mut plaintext: &[u8],
        buffer: Option<&Bytes>,
    ) -> Result<(), Malformed> {
        let length = plaintext.len() + SealedHeader::MIN_OVERHEAD_BYTES;
        let (timestamp, freshness) = (Timestamp::decode(&mut plaintext)?, self.link.cipher.record_number(header));
        let is_fresh = freshness != Freshness::Stale;
        self.link.bytes_received += length as u64;
        if freshness == Freshness::FreshAfterLoss && self.link.paths.connection.is_absent() {
            self.context.record_loss();
        }
        if is_fresh {
            self.record_source(source, length);
            self.record_timestamp(&timestamp, length);
            if header.path == PathKind::Datagram {
                self.link.paths.datagram.record_arrival_size(self.context, length);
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
                    self.handle_data(header.path, is_fresh, Segment { channel, offset, bytes });
                }
                Some(Frame::Ack(ack)) => self.handle_ack(header.path, &ack),
                Some(Frame::Close(reason)) => self.context.emit(LinkEvent::Closed(reason)),
                Some(frame) if is_fresh => self.handle_control_frame(header.path, &frame),
                _ => {}
            }
        }
        Ok(())
    }

    fn record_source(&mut self, source: Source, length: usize) {
        let is_first = !self.link.is_confirmed();
        if is_first {
            self.link.response = Box::default();
            self.context.emit(LinkEvent::Confirmed);
        }
        if self.link.liveness.is_probing() {
            self.link.recovery.expire_backoff(self.context.now);
        }
        if source.connection.is_none() {
            (self.context.last_datagram_at, self.context.is_udp_blocked) = (self.context.now, false);
            self.link.paths.connection.set_peer_signal(None);
            self.link.liveness.set_keep_alive_interval(None);
            (self.link.is_peer_congested, self.link.paths.datagram.peer_link_count_log2) = (false, 0);
        }
        PathController::new(self.link, self.context).record_arrival(source, length, is_first);
    }

    fn record_timestamp(&mut self, timestamp: &Timestamp, length: usize) {
        let now = self.context.now;
        if self.link.liveness.is_idle(now) {
            self.link.recent_message_count = 0;
            self.link.paths.datagram.record_idleness();
        }
        self.link.liveness.record_arrival(now);
        self.link.liveness.align_renewals(self.context, timestamp.sent_at);
        self.link.clock.add_sample(now, timestamp.sent_at);
        if let Some(echo) = timestamp.echo {
            self.link.clock.limit_estimate(now - echo);
            // An earlier echo measures this node's stall, and a socket buffer can hold many of them.
            if echo >= self.context.resumed_at {
                self.record_round_trip([echo, timestamp.sent_at, now], length);
            }
        } else if self.link.clock.estimate_time(now) - timestamp.sent_at > PROBE_INTERVAL {
            // Only a round trip tells a delayed packet from a clock that has stopped.
            self.link.liveness.start_probe(now);
        }
        // Only the latest packet can defer acknowledgements.
        self.link.acks.end_deferral(now);
    }

    fn record_round_trip(&mut self, times: [Time; 3], packet_length: usize) {
        let (sample, previous_minimum) = (times[2] - times[0], self.link.min_round_trip());
        self.link.recovery.add_round_trip(sample);
        let (peer, is_minimum) =
            (self.link.paths.datagram.peer_address().ip(), self.link.min_round_trip() != previous_minimum);
        let is_bulk = packet_length.max(self.link.sender.backlog().unacknowledged) >= MIN_BULK_BYTES;
        self.context.transfers.add_round_trip(peer, &mut self.link.recovery.one_way_delays, times, is_minimum, is_bulk);
        self.context.add_round_trip(sample);
    }

    fn handle_data(&mut self, path: PathKind, is_fresh: bool, segment: Segment) {
        let is_message = segment.channel == ChannelId::MESSAGES;
        if is_fresh {
            self.link.recovery.limit_backoff(self.context.now);
        }
        self.link.acks.record_data(
            self.context.now,
            path,
            segment.bytes.len(),
            is_fresh && is_message && path == PathKind::Datagram,
        );
        if is_message {
            self.link.recent_message_count = self.link.recent_message_count.saturating_add(1);
            self.link.receive_segment(self.context, segment);
        } else {
            self.context.emit(LinkEvent::Segment(segment));
        }
    }

    fn handle_ack(&mut self, path: PathKind, ack: &Ack) {
        let before = self.link.sender.backlog();
        let is_loss = self.link.sender.acknowledge(ack);
        let after = self.link.sender.backlog();
        if after.in_datagrams < before.in_datagrams {
            self.link.recovery.handle_ack(self.context.now, before.in_datagrams - after.in_datagrams);
            // The same bytes may have arrived on a connection, so its acknowledgement proves nothing about datagrams.
            let is_ambiguous = self.link.paths.connection.has_ambiguous_bytes && !self.link.paths.datagram.is_working();
            if path == PathKind::Datagram && !is_ambiguous {
                PathController::new(self.link, self.context).restore_datagrams(path);
            }
            self.continue_repairs();
        }
        self.link.paths.connection.has_ambiguous_bytes &= after.unacknowledged > 0;
        if is_loss {
            self.link.recovery.loss_rate.record_loss();
            self.link.recovery.handle_loss(self.context.now);
            self.context.transfers[Direction::Outgoing].record_loss(self.context.now, self.link.key, ack.gap);
        }
        if after.on_connection() < before.on_connection() {
            self.link.paths.connection.activity_mut().record_progress(after.unacknowledged == 0);
        }
        if after.unacknowledged < before.unacknowledged {
            self.link.recovery.reset_backoff();
            self.link.liveness.set_probe_interval(PROBE_INTERVAL);
            let scheduler = &mut self.context.transfers[Direction::Outgoing];
            if ack.channel == ChannelId::MESSAGES {
                scheduler.record_burst(self.context.now, self.link.key, before.unacknowledged);
                self.link.liveness.record_message_ack();
            } else {
                scheduler.record_delivery(
                    self.context.now,
                    self.link.key,
                    before.unacknowledged - after.unacknowledged,
                );
            }
            self.context.emit(LinkEvent::BacklogReduced);
        }
    }

    /// Each acknowledgement of datagrams lets one more repair follow.
    fn continue_repairs(&mut self) {
        let Link { sender, recovery, paths, .. } = self.link;
        if sender.has_streams() {
            let interval = 2 * self.context.compute_probe_timeout(recovery.round_trip()).max(MAX_ACK_DELAY);
            let tail_length = paths.datagram.datagram_bytes() - DATA_OVERHEAD_BYTES;
            let retransmission = sender.repair_stalled_channels(self.context.now, interval, tail_length);
            self.context.counters.retransmissions += u64::from(retransmission.is_some());
            if retransmission == Some(Retransmission::All) {
                paths.datagram.reduce_datagram_size();
            }
        }
        if sender.has_repair() {
            recovery.allow_repair();
        }
    }

    fn handle_control_frame(&mut self, path: PathKind, frame: &Frame) {
        match *frame {
            Frame::Ping(_) if path == PathKind::Connection => {
                self.link.paths.connection.activity_mut().is_packet_due = true
            }
            Frame::Ping(token) => self.link.acks.record_ping(token),
            Frame::Pong(token) => PathController::new(self.link, self.context).handle_pong(path, token),
            Frame::DeferAck => {
                let deferral = self.link.compute_ack_deferral() * 7 / 8;
                self.link.acks.defer_until(self.context.now + deferral);
            }
            Frame::SizeProbe(token) => self.link.acks.record_size_probe(token),
            Frame::Progress => self.link.paths.connection.activity_mut().record_slow_progress(),
            Frame::LinkCount(log2) => self.link.paths.datagram.peer_link_count_log2 = log2,
            Frame::Congested => self.link.is_peer_congested = true,
            Frame::ImmediateAck => self.link.acks.mark_urgent(),
            Frame::Connection(signal) => self.link.paths.connection.set_peer_signal(Some(signal)),
            Frame::KeepAlive => {
                let spread = compute_spread(self.context, self.link.paths.datagram.peer_link_count_log2);
                self.link.liveness.set_keep_alive_interval(Some(4 * spread));
            }
            Frame::Padding | Frame::Data(_) | Frame::Ack(_) | Frame::Close(_) => {}
        }
    }
}
