//! Applies an authentic packet to the components of its link.

use std::time::Duration;

use bytes::{Bytes, BytesMut};

use super::cipher::Freshness;
use super::datagram_writer::DATA_OVERHEAD_BYTES;
use super::fallback::compute_spread;
use super::recovery::Retransmission;
use super::send_channel::MIN_SHARED_BYTES;
use super::timers::{MAX_ACK_DELAY, PROBE_INTERVAL};
use super::{Link, LinkEvent, Transport};
use crate::Time;
use crate::packet::{Ack, ChannelId, Frame, PathKind, SealedHeader, Segment, SegmentHeader, Source, Timestamp};
use crate::transfer::{Direction, MIN_BULK_BYTES, Traffic};
use crate::wire::{Malformed, Wire};

/// A longer handshake gives no sample of the round trip.
const MAX_HANDSHAKE_SAMPLE: std::time::Duration = crate::timers::scale(PROBE_INTERVAL, 1, 4);

impl Link {
    /// Handles an authentic packet. Data and acknowledgements are idempotent, but only a
    /// fresh packet renews the lease or changes a path. `buffer`, if present, holds `plaintext`.
    pub(super) fn read_packet(
        &mut self,
        transport: &mut Transport,
        source: Source,
        header: SealedHeader,
        mut plaintext: &[u8],
        buffer: Option<&Bytes>,
    ) -> Result<(), Malformed> {
        let length = plaintext.len() + SealedHeader::MIN_OVERHEAD_BYTES;
        let timestamp = Timestamp::decode(&mut plaintext)?;
        let freshness = match header.path {
            PathKind::Secondary => self.connection.secondaries_mut().record_number(source.connection, header.number),
            _ => self.cipher.record_number(header),
        };
        let header = SealedHeader { path: source.path(), ..header };
        let is_fresh = freshness != Freshness::Stale;
        self.bytes_received += length as u64;
        if freshness == Freshness::FreshAfterLoss && self.connection.is_absent() {
            transport.record_loss();
        }
        if is_fresh {
            self.record_source(transport, source, length);
            let traffic = match header.path == PathKind::Datagram && transport.transfers.is_probing(transport.now) {
                true if has_pong(plaintext) => Traffic::Pong,
                _ => self.classify_traffic(length),
            };
            self.record_timestamp(transport, &timestamp, traffic);
            if header.path == PathKind::Datagram {
                self.datagram.mtu.record_arrival(transport, length);
            }
        } else if header.path == PathKind::Datagram {
            let lateness = self.clock.compute_lateness(transport.now, timestamp.sent_at);
            transport.reordering.add_sample(transport.now, lateness, self.round_trip());
        }
        while !plaintext.is_empty() {
            match Frame::decode(&mut plaintext)? {
                Frame::Padding => break,
                Frame::Data(SegmentHeader { channel, offset, length }) => {
                    let data = plaintext.split_off(..length).ok_or(Malformed)?;
                    // A small segment is copied, so that it does not keep a whole read buffer alive.
                    let shared = buffer.filter(|_| length >= MIN_SHARED_BYTES).map(|buffer| buffer.slice_ref(data));
                    self.record_data(transport.now, header.path, is_fresh, channel, length);
                    if shared.is_none()
                        && header.path == PathKind::Datagram
                        && extend_segment(transport, channel, offset, data)
                    {
                        continue;
                    }
                    let bytes = shared.unwrap_or_else(|| Bytes::copy_from_slice(data));
                    self.handle_segment(transport, Segment { channel, offset, bytes });
                }
                Frame::Ack(ack) => self.handle_ack(transport, header.path, &ack),
                Frame::Close(reason) => transport.emit(LinkEvent::Closed(reason)),
                frame if is_fresh => self.handle_control_frame(transport, header.path, &frame),
                _ => {}
            }
        }
        Ok(())
    }

    fn record_source(&mut self, transport: &mut Transport, source: Source, length: usize) {
        let is_first = self.unconfirmed.take().is_some();
        if is_first {
            transport.emit(LinkEvent::Confirmed);
        }
        if self.liveness.is_probing() {
            self.recovery.expire_backoff(transport.now);
        }
        if self.liveness.is_suspect() {
            self.recovery.restart_backoff();
        }
        if source.connection.is_none() {
            (transport.last_datagram_at, transport.is_udp_blocked) = (transport.now, false);
            self.connection.set_peer_signal(None);
            self.liveness.set_keep_alive_interval(None);
            (self.is_peer_congested, self.datagram.peer_link_count_log2) = (false, 0);
        }
        self.update_paths(transport, source, length, is_first);
    }

    fn record_timestamp(&mut self, transport: &mut Transport, timestamp: &Timestamp, traffic: Traffic) {
        let now = transport.now;
        if self.liveness.is_idle(now) {
            self.recent_message_count = 0;
            self.datagram.mtu.record_idleness();
        }
        self.liveness.record_arrival(now);
        self.liveness.align_renewals(transport, timestamp.sent_at);
        self.clock.add_sample(now, timestamp.sent_at);
        transport.sampled_link = Some(self.key);
        if let Some(echo) = timestamp.echo {
            self.clock.limit_estimate(now.nanos_since(echo));
            // A first message may have waited for a `Retry` or a restart. The first loss would then cost three times as long.
            let is_handshake_delay = self.bytes_sent == 0 && self.is_initiator && now - echo > MAX_HANDSHAKE_SAMPLE;
            // An earlier echo measures this node's stall, and a socket buffer can hold many of them.
            if echo >= transport.resumed_at && !is_handshake_delay {
                self.record_round_trip(transport, [echo, timestamp.sent_at, now], traffic);
            }
        } else if self.clock.estimate_time(now) - timestamp.sent_at > PROBE_INTERVAL {
            // Only a round trip tells a delayed packet from a clock that has stopped.
            self.liveness.start_probe(now);
        }
        // Only the latest packet can defer acknowledgements.
        self.acks.end_deferral(now);
    }

    fn classify_traffic(&self, packet_length: usize) -> Traffic {
        match packet_length.max(self.sender.backlog().unacknowledged) {
            ..MIN_BULK_BYTES => Traffic::Messages,
            _ if self.connection.carries_bulk() => Traffic::Connection,
            _ => Traffic::Datagrams,
        }
    }

    fn record_round_trip(&mut self, transport: &mut Transport, times: [Time; 3], traffic: Traffic) {
        let (sample, peer) = (times[2].nanos_since(times[0]), self.datagram.peer_address.ip());
        self.recovery.round_trip.add_sample(sample);
        self.liveness.set_round_trip(sample);
        // The wait in this node's socket shows a busy CPU, and no queue of the link.
        let age = if traffic == Traffic::Pong { transport.datagram_age } else { Duration::ZERO };
        let times = [times[0], times[1], times[2].saturating_sub(age).max(times[0])];
        transport.transfers.add_round_trip(
            transport.now,
            self.key,
            peer,
            &mut self.recovery.path_delays,
            times,
            traffic,
        );
        transport.round_trip.add_sample(sample);
    }

    fn record_data(&mut self, now: Time, path: PathKind, is_fresh: bool, channel: ChannelId, length: usize) {
        if is_fresh {
            self.recovery.limit_backoff(now);
        }
        let is_peer_timer_running = is_fresh && channel == ChannelId::MESSAGES && path == PathKind::Datagram;
        self.acks.record_data(now, path, length, is_peer_timer_running);
    }

    fn handle_segment(&mut self, transport: &mut Transport, segment: Segment) {
        if segment.channel == ChannelId::MESSAGES {
            self.recent_message_count = self.recent_message_count.saturating_add(1);
            self.receive_segment(transport, segment);
        } else {
            transport.emit(LinkEvent::Segment(segment));
        }
    }

    fn handle_ack(&mut self, transport: &mut Transport, path: PathKind, ack: &Ack) {
        let (before, carrier) = (self.sender.backlog(), self.sender.find_carrier(ack.channel));
        let is_loss = self.sender.acknowledge(ack);
        let after = self.sender.backlog();
        if is_loss {
            self.datagram.segmentation.record_loss();
        }
        if after.in_datagrams < before.in_datagrams {
            self.datagram.segmentation.record_ack(before.in_datagrams - after.in_datagrams);
            self.recovery.handle_ack(transport.now, before.in_datagrams - after.in_datagrams);
            // The same bytes may have arrived on a connection, so its acknowledgement proves nothing about datagrams.
            let is_ambiguous = self.connection.has_ambiguous_bytes && !self.datagram.is_working();
            if path == PathKind::Datagram && !is_ambiguous {
                self.restore_datagrams(transport, path);
            }
            self.continue_repairs(transport);
        }
        self.connection.has_ambiguous_bytes &= after.unacknowledged > 0;
        if is_loss {
            self.recovery.loss_rate.record_loss();
            self.recovery.handle_loss(transport.now);
            transport.transfers[Direction::Outgoing].record_loss(transport.now, self.key, ack.gap);
        }
        if after.on_connection() < before.on_connection() {
            self.connection.get_activity(carrier).record_progress(after.unacknowledged == 0);
        }
        if after.unacknowledged < before.unacknowledged {
            self.recovery.reset_backoff();
            self.liveness.reset_probe_interval(self.min_round_trip());
            let scheduler = &mut transport.transfers[Direction::Outgoing];
            if ack.channel == ChannelId::MESSAGES {
                scheduler.record_burst(transport.now, self.key, before.unacknowledged);
                self.liveness.unacknowledged_since = None;
            } else {
                scheduler.record_delivery(transport.now, self.key, before.unacknowledged - after.unacknowledged);
            }
            transport.emit(LinkEvent::BacklogReduced);
        }
    }

    /// Each acknowledgement of datagrams lets one more repair follow.
    fn continue_repairs(&mut self, transport: &mut Transport) {
        let Link { sender, recovery, datagram, .. } = self;
        if sender.has_streams() {
            let interval = 2 * transport.compute_probe_timeout(&recovery.round_trip).max(MAX_ACK_DELAY);
            let tail_length = datagram.mtu.datagram_bytes() - DATA_OVERHEAD_BYTES;
            let retransmission = sender.repair_stalled_channels(transport.now, interval, tail_length);
            transport.counters.retransmissions += u64::from(retransmission.is_some());
            if retransmission == Some(Retransmission::All) {
                datagram.mtu.record_failure(&mut transport.sizes);
                datagram.segmentation.record_loss();
            }
        }
        recovery.is_repair_due |= sender.messages.has_repair() || sender.is_stream_repair_next();
    }

    fn handle_control_frame(&mut self, transport: &mut Transport, path: PathKind, frame: &Frame) {
        match *frame {
            Frame::Ping(_) if path == PathKind::Connection => self.connection.activity_mut().is_packet_due = true,
            Frame::Ping(token) => self.acks.record_ping(token),
            Frame::Pong(token) => self.handle_pong(transport, path, token),
            Frame::DeferAck => {
                let deferral = self.compute_ack_deferral() * 7 / 8;
                self.acks.defer_until(transport.now.add_nanos(deferral));
            }
            Frame::SizeProbe(token) => self.acks.record_size_probe(token),
            Frame::Progress => self.connection.activity_mut().record_slow_progress(),
            Frame::LinkCount(log2) => {
                self.datagram.peer_link_count_log2 = log2;
                self.liveness.spread_renewals(log2);
            }
            Frame::Congested => self.is_peer_congested = true,
            Frame::ImmediateAck => self.acks.is_urgent = true,
            Frame::Connection(signal) => self.connection.set_peer_signal(Some(signal)),
            Frame::Secondary(signal) => self.handle_secondary_signal(transport, signal),
            Frame::Retransmitted(byte_count) => {
                transport.transfers[Direction::Incoming].record_retransmissions(transport.now, self.key, byte_count)
            }
            Frame::KeepAlive => {
                let spread = compute_spread(self.liveness.lease_duration(), self.datagram.peer_link_count_log2);
                self.liveness.set_keep_alive_interval(Some(4 * spread));
            }
            Frame::Padding | Frame::Unknown | Frame::Data(_) | Frame::Ack(_) | Frame::Close(_) => {}
        }
    }
}

/// A `Pong` precedes the acknowledgements and the data of its packet.
fn has_pong(mut frames: &[u8]) -> bool {
    std::iter::from_fn(|| Frame::decode(&mut frames).ok())
        .take_while(|frame| !matches!(frame, Frame::Padding | Frame::Ack(_) | Frame::Data(_)))
        .any(|frame| matches!(frame, Frame::Pong(_)))
}

/// Appends `data` to the segment of the last event if it continues that, so that a batch of datagrams reaches its stream
/// in one step. Returns whether it did.
fn extend_segment(transport: &mut Transport, channel: ChannelId, offset: u64, data: &[u8]) -> bool {
    let Some(LinkEvent::Segment(last)) = transport.events.back_mut() else { return false };
    if last.channel != channel || offset.checked_sub(last.offset) != Some(last.bytes.len() as u64) {
        return false;
    }
    let mut bytes = BytesMut::from(std::mem::take(&mut last.bytes));
    bytes.extend_from_slice(data);
    last.bytes = bytes.freeze();
    true
}
