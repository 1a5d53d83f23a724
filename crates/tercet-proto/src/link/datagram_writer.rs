//! Chooses the frames of outgoing datagrams.

use std::time::Duration;

use super::acks::DATAGRAM_ACK_BYTES;
use super::cipher::UnsealedPacket;
use super::fallback::DEFAULT_LINK_COUNT_LOG2;
use super::timers::FALLBACK_TIMEOUT;
use super::{Link, LinkEvent, MAX_SHORT_STREAM_BYTES, Reachability, Transport};
use crate::crypto::TAG_BYTES;
use crate::packet::{Frame, MAX_CONTROL_PACKET_BYTES, MAX_FRAME_HEADER_BYTES, PathKind};
use crate::transfer::Direction;
use crate::wire::Wire;
use crate::{Time, Transmit};

/// Room for the control frames, an `Ack` and the header of a `Data` frame.
pub(super) const DATA_OVERHEAD_BYTES: usize = MAX_CONTROL_PACKET_BYTES + 2 * MAX_FRAME_HEADER_BYTES + 1;
/// The kernel's limit for one batch of datagrams.
const MAX_BATCH_BYTES: usize = 65_000;

const MAX_REPEATED_MESSAGE_BYTES: usize = 512;
const MAX_LOSSY_PAYLOAD_DURATION: Duration = Duration::from_millis(100);

impl Link {
    /// Returns false only if `poll_datagrams` would do nothing, as after most packets of small calls. With debug assertions,
    /// it polls to check that.
    #[inline]
    pub(super) fn needs_poll(&mut self, transport: &mut Transport) -> bool {
        let is_quiescent = self.is_confirmed()
            && self.datagram.is_proven()
            && self.connection.is_unused()
            && self.silence.is_none()
            && self.closing.is_none()
            && self.is_idle()
            && !self.sender.has_message_backlog()
            && !(self.datagram.has_due_ping() || self.acks.is_due(transport.now));
        debug_assert!(
            !is_quiescent
                || (self.poll_datagrams(transport, &mut Vec::new(), 1).is_none() && self.connection.is_unused()),
            "a quiescent link has work"
        );
        !is_quiescent
    }

    /// Appends up to `max_segments` datagrams to `buffer`.
    pub(super) fn poll_datagrams(
        &mut self,
        transport: &mut Transport,
        buffer: &mut Vec<u8>,
        max_segments: usize,
    ) -> Option<Transmit> {
        self.refill_tokens(transport.now);
        self.connection.update(transport, self.key, self.compute_demand(), self.min_round_trip());
        let (destination, batch_start) = (self.datagram.address()?, buffer.len());
        if let Some((alternative, token)) = self.datagram.poll_alternative_ping() {
            let packet = self.begin_datagram(transport, buffer);
            Frame::Ping(token).encode(buffer);
            self.cipher.seal_packet(packet, buffer);
            return Some(Transmit::unanswered(alternative, buffer.len() - batch_start));
        }
        let has_large_backlog = self.sender.backlog().unsent > self.datagram.mtu.datagram_bytes()
            && self.has_datagram_data()
            && self.datagram.is_proven();
        let probe_size = has_large_backlog.then(|| self.write_size_probe(transport, buffer)).flatten();
        let max_segments = if self.datagram.segmentation.is_suspended() { 1 } else { max_segments };
        let segment_size = probe_size.or_else(|| self.write_batch(transport, buffer, max_segments))?;
        let length = buffer.len() - batch_start;
        self.bytes_sent += length as u64;
        let datagram_count = if length <= segment_size { 1 } else { length.div_ceil(segment_size) };
        self.recovery.loss_rate.record_datagrams(datagram_count);
        self.datagram.segmentation.record_send(datagram_count, self.sender.backlog().in_datagrams);
        let is_peer_silent = self.is_datagram_path_failing() && transport.now - self.last_arrival() >= FALLBACK_TIMEOUT;
        let source_ip = self.datagram.local_ip;
        Some(Transmit { destination, source_ip, length, segment_size: segment_size.min(length), is_peer_silent })
    }

    /// Call it before writing bytes that a transfer scheduler may have admitted. Its rate replaces slow start, unless earlier
    /// bytes wait, or the answer to a probe may enlarge the later datagrams.
    pub fn prepare_write(&mut self, transport: &mut Transport, is_bulk: bool) {
        // Bulk data arrives in grants, whose backlog would never be worth a connection.
        if is_bulk && self.is_paced(transport) {
            self.tokens.clear();
        }
        if self.is_paced(transport) && self.datagram.is_proven() && !self.sender.has_stream_data() {
            self.datagram.mtu.assume_size(&mut transport.sizes);
            if !self.datagram.mtu.may_try_maximum(transport) {
                self.recovery.skip_slow_start();
            }
        }
    }

    /// Asks for a connection if losses have made datagrams slow for the `remaining_bytes` of a paced payload. Those arrive in
    /// grants, so they form no backlog.
    pub fn prepare_payload(&mut self, transport: &Transport, remaining_bytes: usize) {
        let round_count = remaining_bytes as f64 / self.recovery.window as f64;
        let is_slow = self.min_round_trip().mul_f64(round_count) > MAX_LOSSY_PAYLOAD_DURATION;
        if is_slow && self.recovery.has_lost_datagram() && self.is_paced(transport) {
            self.tokens.clear();
        }
    }

    /// Measures the round trip of the datagram path, if that works.
    pub fn request_ping(&mut self) {
        self.datagram.is_ping_due |= self.datagram.is_proven();
    }

    /// Whether the transfer scheduler of either node paces stream bytes.
    pub(super) fn is_paced(&self, transport: &Transport) -> bool {
        self.is_peer_congested || transport.transfers[Direction::Outgoing].is_congested(transport.now)
    }

    fn is_challenge_due(&self, now: Time) -> bool {
        self.is_confirmed() && self.next_challenge_at().is_some_and(|deadline| deadline <= now)
    }

    fn has_datagram(&self, now: Time, capacity: usize) -> bool {
        let capacity = capacity.saturating_sub(self.response().len());
        let has_control_frame = || {
            self.datagram.is_ping_due
                || self.connection.is_signal_due(now)
                || self.is_ack_due(now, PathKind::Datagram)
                || self.is_challenge_due(now)
        };
        (capacity > DATA_OVERHEAD_BYTES && self.has_datagram_data())
            || (capacity >= MAX_CONTROL_PACKET_BYTES && has_control_frame())
    }

    /// Whether a few messages wait for the retransmission timer of streams. They accompany each ping and each answer to one, since
    /// they may tell the peer why those streams make no progress.
    fn has_blocked_messages(&self) -> bool {
        self.recovery.has_overdue_data()
            && self.sender.has_streams()
            && (1..=MAX_REPEATED_MESSAGE_BYTES).contains(&self.sender.messages.backlog().unacknowledged)
            && self.datagram.is_proven()
            && !self.has_datagram_data()
    }

    /// Whether the unsent bytes are a small reply whose loss the peer would notice.
    fn can_defer_ack(&self, datagram_bytes: usize) -> bool {
        let backlog = self.sender.messages.backlog();
        let fits_path = match self.datagram.allowance() {
            None => !self.acks.is_urgent,
            // Any copy of the response stops the initiator's timer, so the reply must be in the only datagram.
            Some(allowance) => {
                let overhead = DATA_OVERHEAD_BYTES + self.response().len();
                self.bytes_sent == 0
                    && backlog.unsent + overhead <= datagram_bytes
                    && allowance >= backlog.unsent + 2 * overhead
            }
        };
        self.acks.is_peer_timer_running
            && fits_path
            && backlog.unsent > 0
            && backlog.on_connection() == 0
            && backlog.unacknowledged < self.recovery.window.min(DATAGRAM_ACK_BYTES as usize)
            && self.recovery.allows_deferral()
            && self.datagram.is_working()
            // A giver's unacknowledged bytes count against the limit of a wormhole.
            && !(self.may_give || self.sender.has_streams() || self.closing.is_some())
    }

    /// Returns the size of each datagram but the last, or `None` if there is nothing to send.
    fn write_batch(&mut self, transport: &mut Transport, buffer: &mut Vec<u8>, max_segments: usize) -> Option<usize> {
        let (batch_start, size) = (buffer.len(), self.datagram.mtu.datagram_bytes());
        let unsent_stream_bytes = self.sender.stream_backlog().unsent;
        let batch_end = batch_start + (max_segments * size).min(MAX_BATCH_BYTES);
        loop {
            if buffer.len() > batch_start {
                self.write_stream_run(transport, buffer, batch_end);
            }
            let (start, capacity) = (buffer.len(), self.datagram.allowance().unwrap_or(size).min(size));
            if start + size > batch_end || !self.has_datagram(transport.now, capacity) {
                break;
            }
            self.write_datagram(transport, buffer, start + capacity);
            self.datagram.record_departure(buffer.len() - start);
            if buffer.len() - start < size {
                break;
            }
        }
        if self.sender.stream_backlog().unsent < unsent_stream_bytes {
            transport.emit(LinkEvent::BacklogReduced);
        }
        (buffer.len() > batch_start).then_some(size)
    }

    /// Appends the datagrams that `write_datagram` would fill with nothing but the next bytes of one stream, with one
    /// decision for all of them. It leaves out the last one of the stream or the window, and must follow another datagram.
    fn write_stream_run(&mut self, transport: &mut Transport, buffer: &mut Vec<u8>, batch_end: usize) {
        let (size, bytes_in_flight) = (self.datagram.mtu.datagram_bytes(), self.sender.backlog().in_datagrams);
        let max_count = (batch_end - buffer.len()).min(self.recovery.window.saturating_sub(bytes_in_flight)) / size;
        let has_only_stream_data = self.datagram.is_proven()
            && self.response().is_empty()
            && !(self.datagram.is_ping_due || self.receiver.has_pending_acks() || self.sender.messages.has_data())
            && self.has_datagram_data();
        if max_count < 2 || !has_only_stream_data {
            return;
        }
        let mut prefix = Vec::with_capacity(MAX_CONTROL_PACKET_BYTES);
        self.clock.create_timestamp(transport.now).encode(&mut prefix);
        self.write_repeated_frames(transport, &mut prefix);
        let Link { sender, cipher, datagram, liveness, .. } = self;
        let byte_count = sender.take_from_only_stream(|id, channel| {
            for _ in 0..max_count {
                if channel.count_contiguous_bytes() < size {
                    break;
                }
                let frames_end = buffer.len() + size - TAG_BYTES;
                let packet = cipher.begin_packet(transport.now, liveness.lease_duration(), PathKind::Datagram, buffer);
                buffer.extend_from_slice(&prefix);
                let segment =
                    channel.take(id, PathKind::Datagram, frames_end - 1 - buffer.len()).expect("it has bytes");
                Frame::Data(segment).encode(buffer);
                buffer.extend_from_slice(channel.read(segment.offset, segment.length));
                buffer.resize(frames_end, 0);
                cipher.seal_packet(packet, buffer);
                datagram.record_departure(size);
            }
        });
        if !self.is_paced(transport) {
            self.tokens.consume(byte_count);
        }
        self.recovery.record_datagram(bytes_in_flight, bytes_in_flight + byte_count);
    }

    fn write_datagram(&mut self, transport: &mut Transport, buffer: &mut Vec<u8>, end: usize) {
        let (now, frames_end, bytes_in_flight) = (transport.now, end - TAG_BYTES, self.sender.backlog().in_datagrams);
        let defers_ack = self.can_defer_ack(end - buffer.len()) && self.has_datagram_data();
        let had_stream_data = self.sender.has_stream_data();
        let free_bytes = if had_stream_data { self.count_free_bytes(transport) } else { 0 };
        let packet = self.begin_datagram(transport, buffer);
        let is_challenge = self.is_challenge_due(now);
        if is_challenge {
            self.datagram.record_challenge(transport, self.liveness.lease_duration());
        }
        // The answer to a ping lifts the amplification limit without the acknowledgement delay.
        let is_limited = self.datagram.allowance().is_some()
            && buffer.len() + self.sender.backlog().unsent + DATA_OVERHEAD_BYTES > end;
        let has_ping = std::mem::take(&mut self.datagram.is_ping_due) || is_challenge || is_limited;
        if has_ping {
            Frame::Ping(self.datagram.challenge).encode(buffer);
        }
        if self.uses_datagrams() && !defers_ack {
            self.write_acks(transport, buffer, frames_end);
        }
        // The datagram may end with `ImmediateAck`, or with an `Ack` and `DeferAck`.
        let data_end = frames_end - 1 - if defers_ack { MAX_FRAME_HEADER_BYTES } else { 0 };
        let repeats_messages = self.has_blocked_messages();
        if repeats_messages {
            self.sender.messages.rewind(PathKind::Datagram);
        }
        while buffer.len() + MAX_FRAME_HEADER_BYTES < data_end
            && let Some(segment) = match data_end - buffer.len() {
                length if repeats_messages => self.sender.take_message_segment(PathKind::Datagram, length),
                length if self.has_datagram_data() => self.take_datagram_segment(length, free_bytes),
                _ => None,
            }
        {
            Frame::Data(segment).encode(buffer);
            buffer.extend_from_slice(self.sender.read(segment));
        }
        if defers_ack && !self.sender.messages.has_data() {
            self.write_acks(transport, buffer, frames_end - 1);
            if self.acks.deadline.is_none() {
                Frame::DeferAck.encode(buffer);
                self.recovery.set_ack_deferred(true);
            }
        }
        // Other sessions wait for the acknowledgement of an allowance's last bytes.
        let ends_allowance = had_stream_data
            && !self.sender.has_stream_data()
            && transport.transfers[Direction::Outgoing].is_contended(now);
        if self.recovery.record_datagram(bytes_in_flight, self.sender.backlog().in_datagrams) || ends_allowance {
            Frame::ImmediateAck.encode(buffer);
        }
        // A batch needs equal sizes, and a blocked path must prove that it carries a full datagram.
        if self.has_datagram_data() || (has_ping && self.needs_padded_ping(is_challenge)) {
            buffer.resize(frames_end, 0);
        }
        self.cipher.seal_packet(packet, buffer);
    }

    /// Returns the size of the probe, if one is due. It precedes data, whose answer then carries its `Pong`.
    fn write_size_probe(&mut self, transport: &mut Transport, buffer: &mut Vec<u8>) -> Option<usize> {
        // On a full link, the probes of a short transfer cost more bytes than they save.
        let may_search = !self.is_paced(transport) || self.bytes_sent > MAX_SHORT_STREAM_BYTES.into();
        // A scheduler's few large calls to each of thousands of workers would never repay an early probe.
        let backlog = if self.may_give { self.sender.stream_backlog() } else { self.sender.backlog() };
        let size = self.datagram.mtu.poll_probe(transport, backlog.unsent, may_search)?;
        let frames_end = buffer.len() + size - TAG_BYTES;
        self.cipher.skip_numbers();
        let packet = self.begin_datagram(transport, buffer);
        Frame::SizeProbe(self.datagram.challenge ^ size as u64).encode(buffer);
        buffer.resize(frames_end, 0);
        self.cipher.seal_packet(packet, buffer);
        Some(size)
    }

    fn begin_datagram(&mut self, transport: &mut Transport, buffer: &mut Vec<u8>) -> UnsealedPacket {
        buffer.extend_from_slice(self.response());
        let packet = self.begin_packet(transport.now, PathKind::Datagram, buffer);
        self.write_repeated_frames(transport, buffer);
        packet
    }

    /// Writes the frames that every datagram repeats while they apply.
    fn write_repeated_frames(&mut self, transport: &mut Transport, buffer: &mut Vec<u8>) {
        let (signal, needs_answer) = self.connection.poll_signal(transport, self.min_round_trip());
        if let Some(signal) = signal {
            Frame::Connection(signal).encode(buffer);
        }
        self.datagram.is_ping_due |= needs_answer;
        if transport.transfers[Direction::Incoming].is_congested(transport.now) {
            Frame::Congested.encode(buffer);
        }
        let link_count_log2 = transport.count_node_links().ilog2() as u8;
        if link_count_log2 > DEFAULT_LINK_COUNT_LOG2 {
            Frame::LinkCount(link_count_log2).encode(buffer);
        }
        // After a NAT rebinding, a call to the peer's objects waits for the peer's next datagram.
        if self.may_give && self.reachability != Reachability::Direct {
            Frame::KeepAlive.encode(buffer);
        }
    }
}
