//! Chooses the frames of the packets on a link's connection.

use bytes::Bytes;

use super::{Context, Link, LinkEvent};
use crate::Time;
use crate::config::KIB;
use crate::packet::{Frame, MAX_FRAME_HEADER_BYTES, PathKind};
use crate::record::{MAX_CONTROL_BYTES, MAX_RECORD_DATA_BYTES, Record, RecordPacket};
use crate::wire::Wire;

/// A smaller segment is copied into its record packet; a larger one is encrypted from its buffer.
const MIN_BODY_BYTES: usize = 4 * KIB;

pub(crate) struct RecordWriter<'a> {
    link: &'a mut Link,
    context: &'a mut Context,
}

impl<'a> RecordWriter<'a> {
    pub fn new(link: &'a mut Link, context: &'a mut Context) -> Self {
        Self { link, context }
    }

    pub fn poll_record(&mut self) -> Option<Record> {
        let mut record = Record::default();
        while self.link.has_record(self.context.now) && record.len() + MIN_BODY_BYTES < MAX_RECORD_DATA_BYTES {
            // The first packet of a connection must be small enough to pass unauthenticated.
            let is_control_packet = self.link.paths.connection.poll_packet();
            if is_control_packet {
                // The previous path may have lost acknowledgements.
                self.link.receiver.repeat_acks();
                self.link.acks.mark_urgent();
                if !self.link.is_confirmed() {
                    record.push(RecordPacket::Encoded(self.link.response.clone().into()));
                }
            }
            record.push(
                self.create_record_packet(self.context.now, if is_control_packet { 0 } else { MAX_RECORD_DATA_BYTES }),
            );
        }
        if record.len() == 0 {
            return None;
        }
        if self.link.sender.has_streams() {
            self.context.emit(LinkEvent::BacklogReduced);
        }
        self.link.bytes_sent += record.len() as u64;
        Some(record)
    }

    fn create_record_packet(&mut self, now: Time, mut capacity: usize) -> RecordPacket {
        let (mut head, mut body) = (Vec::with_capacity(256), Bytes::new());
        let packet = self.link.begin_packet(now, PathKind::Connection, &mut head);
        if self.link.paths.connection.poll_ping() {
            Frame::Ping(0).encode(&mut head);
        }
        if !self.link.sender.has_stream_data() && self.link.paths.connection.poll_ack_request() {
            Frame::ImmediateAck.encode(&mut head);
        }
        self.link.write_acks(now, &mut head, MAX_CONTROL_BYTES / 2);
        while capacity > 0
            && let Some(segment) = self.link.paths.take_connection_segment(&mut self.link.sender, capacity)
        {
            if !self.link.sender.has_stream_data() && self.link.paths.connection.poll_ack_request() {
                Frame::ImmediateAck.encode(&mut head);
            }
            Frame::Data(segment).encode(&mut head);
            if segment.length >= MIN_BODY_BYTES {
                body = self.link.sender.read_shared(segment);
                break;
            }
            head.extend_from_slice(self.link.sender.read(segment));
            capacity = capacity.saturating_sub(segment.length + MAX_FRAME_HEADER_BYTES);
        }
        self.link.cipher.attach_key(packet, head, body)
    }
}
