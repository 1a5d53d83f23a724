//! Chooses a path for each byte and builds packets.
//!
//! Small messages use datagrams even beside a connection, so that they pass bulk transfers.

use bytes::Bytes;

use super::{BULK_BYTES, Session};
use crate::config::KIB;
use crate::crypto::TAG_BYTES;
use crate::transport::Context;
use crate::transport::packet::{Frame, Header, MAX_FRAME_BYTES, PathKind, SealedHeader, SegmentHeader};
use crate::transport::record::{MAX_CONTROL_BYTES, MAX_RECORD_DATA_BYTES, Record, RecordPacket};
use crate::wire::Wire;
use crate::{SessionError, Time, Transmit};

/// Room for the header, the timestamp, the control frames, one more frame and the tag.
pub(super) const MIN_PACKET_BYTES: usize = 160;
/// Room for an `Ack` and a `DeferAck` frame.
const DEFERRAL_BYTES: usize = MAX_FRAME_BYTES + 1;
/// The kernel's limit for one batch of datagrams.
const MAX_BATCH_BYTES: usize = 65_000;
/// A message backlog of this size uses a connection that is already open.
const MESSAGE_BACKLOG_BYTES: usize = 32 * KIB;
/// A smaller segment is copied into its record packet; a larger one is encrypted from its buffer.
const MIN_BODY_BYTES: usize = 4 * KIB;

/// A packet under construction at the end of a buffer.
struct OpenPacket {
    number: u64,
    start: usize,
    header_length: usize,
}

impl Session {
    /// Appends up to `max_segments` datagrams to `buffer`.
    pub fn poll_datagrams(
        &mut self,
        context: &mut Context,
        buffer: &mut Vec<u8>,
        max_segments: usize,
    ) -> Option<Transmit> {
        let (destination, mut segment_size) = (self.datagram.address?, self.datagram.size.get_bytes(&context.config));
        let batch_start = buffer.len();
        for _ in 0..max_segments.min(MAX_BATCH_BYTES / segment_size) {
            let capacity = self.datagram.allowance.map_or(segment_size, |allowance| allowance.min(segment_size));
            let min_capacity = MIN_PACKET_BYTES + self.get_response().len();
            if capacity < min_capacity || !self.has_datagram(context.now) {
                break;
            }
            let start = buffer.len();
            self.write_datagram(context, buffer, start + capacity);
            let length = buffer.len() - start;
            self.datagram.allowance = self.datagram.allowance.map(|allowance| allowance - length);
            if length < segment_size {
                break;
            }
            self.datagram.size.record_full_datagram();
        }
        let is_proven = self.datagram.allowance.is_none() && self.datagram.is_working();
        if buffer.len() == batch_start && is_proven && self.datagram.size.poll_probe(&context.config) {
            segment_size = context.config.max_datagram_bytes;
            self.write_size_probe(context.now, buffer, batch_start + segment_size);
        }
        let length = buffer.len() - batch_start;
        self.bytes_sent += length as u64;
        (length > 0).then_some(Transmit { destination, source_ip: None, length, segment_size: segment_size.min(length) })
    }

    pub fn has_record(&self, now: Time) -> bool {
        let path = &self.connection;
        path.is_connected()
            && (path.is_packet_due
                || path.is_ping_due
                || self.has_connection_messages()
                || (path.is_validated() && self.sender.has_stream_data())
                || self.is_reply_due(now, PathKind::Connection))
    }

    pub fn poll_record(&mut self, now: Time) -> Option<Record> {
        let mut record = Record::default();
        while self.has_record(now) && record.len() + MIN_BODY_BYTES < MAX_RECORD_DATA_BYTES {
            let capacity = if self.connection.is_packet_due {
                // The first packet of a connection must be small enough to pass unauthenticated.
                record.packets.extend(self.response.as_deref().cloned().map(RecordPacket::Encoded));
                0
            } else {
                MAX_RECORD_DATA_BYTES
            };
            record.packets.push(self.create_record_packet(now, capacity));
        }
        self.bytes_sent += record.len() as u64;
        (!record.packets.is_empty()).then_some(record)
    }

    pub fn create_close_packet(&mut self, now: Time, path: PathKind, reason: SessionError) -> Vec<u8> {
        let mut buffer = self.get_response().to_vec();
        let packet = self.begin_packet(now, path, &mut buffer);
        Frame::Close(reason).encode(&mut buffer);
        self.seal_packet(&packet, &mut buffer);
        buffer
    }

    pub(super) fn sends_streams_in_datagrams(&self) -> bool {
        !self.connection.is_validated()
            && (self.sender.stream_backlog.unacknowledged < BULK_BYTES
                || self.stream_quota > 0
                || self.connection.is_unavailable)
    }

    /// Whether the datagram path must prove itself with a ping.
    pub(super) fn needs_challenge(&self) -> bool {
        let is_unproven = self.datagram.allowance.is_some() || !self.uses_datagrams();
        is_unproven && self.datagram.address.is_some() && self.response.is_none()
    }

    pub(super) fn get_response(&self) -> &[u8] {
        self.response.as_ref().map_or(&[], |response| response)
    }

    fn is_challenge_due(&self, now: Time) -> bool {
        self.needs_challenge() && self.datagram.next_challenge_at <= now
    }

    /// Acknowledgements return on the path of their data, which is known to work.
    fn is_reply_due(&self, now: Time, path: PathKind) -> bool {
        let uses_connection =
            !self.uses_datagrams() || (self.control.replies_on_connection && self.connection.is_validated());
        (self.control.is_reply_requested || self.control.ack_at.is_some_and(|deadline| deadline <= now))
            && uses_connection == (path == PathKind::Connection)
    }

    fn has_datagram(&self, now: Time) -> bool {
        let control = &self.control;
        // The initiator's dial probably waits in the accept queue by now, so further requests join other packets.
        let is_dial_frame_urgent =
            control.is_dial_frame_due && (self.is_initiator || !self.connection.has_failed_repeatedly());
        let is_control_due = control.is_ping_due || is_dial_frame_urgent || self.is_reply_due(now, PathKind::Datagram);
        is_control_due || self.has_datagram_data() || self.is_challenge_due(now)
    }

    fn has_datagram_data(&self) -> bool {
        let has_data = if self.sender.messages.has_data() {
            !self.sends_messages_on_connection()
        } else {
            self.sender.has_stream_data() && self.sends_streams_in_datagrams()
        };
        has_data
            && self.uses_datagrams()
            && (self.sender.backlog().in_datagrams < self.recovery.window || self.control.is_repair_due)
    }

    fn sends_messages_on_connection(&self) -> bool {
        let messages = &self.sender.messages;
        let is_backlog =
            messages.backlog().unsent >= MESSAGE_BACKLOG_BYTES || messages.reliable < self.message_backlog_end;
        !self.uses_datagrams() || (is_backlog && self.connection.is_validated())
    }

    /// A stream's announcement is repeated on the connection, so that its bytes cannot overtake it.
    fn has_connection_messages(&self) -> bool {
        let Session { sender, connection, .. } = self;
        let is_announcement_due =
            connection.is_validated() && sender.has_stream_data() && sender.messages.reliable < sender.announcement_end;
        is_announcement_due || (sender.messages.reliable < sender.messages.end && self.sends_messages_on_connection())
    }

    fn write_datagram(&mut self, context: &mut Context, buffer: &mut Vec<u8>, end: usize) {
        let (now, frames_end) = (context.now, end - TAG_BYTES);
        let defers_ack = self.can_defer_ack(end - buffer.len()) && self.has_datagram_data();
        buffer.extend_from_slice(self.get_response());
        let packet = self.begin_packet(now, PathKind::Datagram, buffer);

        let is_challenge = self.is_challenge_due(now);
        if is_challenge {
            self.datagram.record_challenge(context);
        }
        // The answer to a ping lifts the amplification limit without the acknowledgement delay.
        let exceeds_datagram = buffer.len() + self.sender.backlog().unsent + MIN_PACKET_BYTES > end;
        let is_limited = self.datagram.allowance.is_some() && exceeds_datagram;
        if std::mem::take(&mut self.control.is_ping_due) || is_challenge || is_limited {
            Frame::Ping(self.datagram.challenge).encode(buffer);
        }
        if std::mem::take(&mut self.control.is_dial_frame_due) {
            (if self.is_initiator { Frame::DialFailed } else { Frame::DialRequest }).encode(buffer);
        }
        if self.uses_datagrams() && !defers_ack {
            self.write_replies(now, buffer, frames_end);
        }
        let data_end = if defers_ack { frames_end - DEFERRAL_BYTES } else { frames_end };
        while buffer.len() + MAX_FRAME_BYTES < data_end
            && let Some(segment) = self.take_datagram_segment(data_end - buffer.len() - MAX_FRAME_BYTES)
        {
            Frame::Data(segment).encode(buffer);
            buffer.extend_from_slice(self.sender.read(segment));
        }
        if defers_ack && !self.sender.messages.has_data() {
            self.write_replies(now, buffer, frames_end - 1);
            if self.control.ack_at.is_none() {
                Frame::DeferAck.encode(buffer);
                self.recovery.set_ack_deferred(true);
            }
        }
        self.control.is_repair_due = false;
        // A batch needs equal sizes, and a blocked path must prove that it carries a full datagram.
        if self.has_datagram_data() || (is_challenge && self.datagram.is_blocked) {
            buffer.resize(frames_end, 0);
        }
        self.seal_packet(&packet, buffer);
    }

    fn write_size_probe(&mut self, now: Time, buffer: &mut Vec<u8>, end: usize) {
        let packet = self.begin_packet(now, PathKind::Datagram, buffer);
        Frame::Ping(self.datagram.get_size_token()).encode(buffer);
        buffer.resize(end - TAG_BYTES, 0);
        self.seal_packet(&packet, buffer);
    }

    fn take_datagram_segment(&mut self, max_length: usize) -> Option<SegmentHeader> {
        if !self.has_datagram_data() {
            return None;
        }
        self.sender.take_message_segment(PathKind::Datagram, max_length).or_else(|| {
            let segment = self.sender.take_stream_segment(PathKind::Datagram, max_length)?;
            self.stream_quota = self.stream_quota.saturating_sub(segment.length as u32);
            Some(segment)
        })
    }

    fn create_record_packet(&mut self, now: Time, mut capacity: usize) -> RecordPacket {
        let (mut head, mut body) = (Vec::with_capacity(256), Bytes::new());
        let OpenPacket { number, header_length, .. } = self.begin_packet(now, PathKind::Connection, &mut head);
        if std::mem::take(&mut self.connection.is_packet_due) {
            self.receiver.repeat_acks();
            self.control.is_reply_requested = true;
        }
        if std::mem::take(&mut self.connection.is_ping_due) {
            self.connection.is_ping_unanswered = true;
            Frame::Ping(0).encode(&mut head);
        }
        self.write_replies(now, &mut head, MAX_CONTROL_BYTES / 2);
        while capacity > 0
            && let Some(segment) = self.take_connection_segment(capacity)
        {
            Frame::Data(segment).encode(&mut head);
            if segment.length >= MIN_BODY_BYTES {
                body = self.sender.read_shared(segment);
                break;
            }
            head.extend_from_slice(self.sender.read(segment));
            capacity = capacity.saturating_sub(segment.length + MAX_FRAME_BYTES);
        }
        RecordPacket::Plaintext { key: self.send_keys.rotate_to(number).clone(), number, head, header_length, body }
    }

    fn take_connection_segment(&mut self, max_length: usize) -> Option<SegmentHeader> {
        if self.has_connection_messages() {
            if self.sender.messages.backlog().unsent >= MESSAGE_BACKLOG_BYTES {
                self.message_backlog_end = self.sender.messages.end;
            }
            return self.sender.take_message_segment(PathKind::Connection, max_length);
        }
        self.connection.is_validated().then(|| self.sender.take_stream_segment(PathKind::Connection, max_length))?
    }

    /// Writes the pong and as many acknowledgements as fit before `end`.
    fn write_replies(&mut self, now: Time, buffer: &mut Vec<u8>, end: usize) {
        if let Some(token) = self.control.pong.take() {
            Frame::Pong(token).encode(buffer);
        }
        while buffer.len() + MAX_FRAME_BYTES <= end
            && let Some(ack) = self.receiver.pop_ack()
        {
            Frame::Ack(ack).encode(buffer);
        }
        let control = &mut self.control;
        control.is_peer_timer_running = false;
        if !self.receiver.has_pending_acks() {
            (control.ack_at, control.is_reply_requested, control.unacknowledged_bytes) = (None, false, 0);
            self.repeat_gap_report(now);
        }
    }

    fn begin_packet(&mut self, now: Time, path: PathKind, buffer: &mut Vec<u8>) -> OpenPacket {
        let (number, start) = (self.next_packet_number, buffer.len());
        self.next_packet_number += 1;
        self.recovery.set_ack_deferred(false);
        Header::Sealed(SealedHeader { session: self.remote_id, path, number }).encode(buffer);
        let header_length = buffer.len() - start;
        self.clock.create_timestamp(now).encode(buffer);
        OpenPacket { number, start, header_length }
    }

    fn seal_packet(&mut self, packet: &OpenPacket, buffer: &mut Vec<u8>) {
        let mut tag = [0; TAG_BYTES];
        let key = self.send_keys.rotate_to(packet.number);
        key.seal(packet.number, &mut buffer[packet.start..], packet.header_length, &[], &mut tag);
        buffer.extend(tag);
    }
}
