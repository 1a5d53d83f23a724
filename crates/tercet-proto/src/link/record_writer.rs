//! Chooses the frames of the packets on a link's connection.

use std::mem::take;
use std::time::Duration;

use bytes::Bytes;

use super::send_channel::MIN_SHARED_BYTES;
use super::{Link, LinkEvent, Transport};
use crate::Time;
use crate::config::KIB;
use crate::packet::{Frame, MAX_FRAME_HEADER_BYTES, PathKind};
use crate::record::{MAX_CONTROL_BYTES, MAX_RECORD_DATA_BYTES, Record, RecordPacket};
use crate::wire::Wire;

/// A smaller segment is copied into its record packet; a larger one is encrypted from its buffer.
const MIN_BODY_BYTES: usize = 4 * KIB;

/// The longest that a record should occupy its connection.
const MAX_WRITE_DURATION: Duration = Duration::from_millis(50);

/// The size of a connection's records. Nothing overtakes a record, and its bytes count only once all have arrived, so a
/// slow connection gets small ones.
pub(super) struct RecordSizer {
    max_bytes: usize,
    /// When the driver took the record that it is writing, and that record's length.
    write: Option<(Time, usize)>,
}

impl RecordSizer {
    pub const INITIAL: Self = Self { max_bytes: MAX_RECORD_DATA_BYTES / 4, write: None };

    /// Returns the most bytes of the next record. The driver polls for it as soon as the socket has accepted the last one.
    fn finish_write(&mut self, now: Time) -> usize {
        self.max_bytes = match self.write.take() {
            Some((start, _)) if now - start > MAX_WRITE_DURATION => MIN_SHARED_BYTES,
            Some((_, length)) => MAX_RECORD_DATA_BYTES.min(self.max_bytes + length / 2),
            None => self.max_bytes,
        };
        self.max_bytes
    }
}

impl Link {
    pub(super) fn poll_record(&mut self, transport: &mut Transport) -> Option<Record> {
        let mut record = Record::default();
        let max_bytes = self.connection.activity_mut().record_sizer.finish_write(transport.now);
        while self.has_record(transport.now) && record.len() + MIN_BODY_BYTES < max_bytes {
            // The first packet of a connection must be small enough to pass unauthenticated.
            let is_control_packet = take(&mut self.connection.activity_mut().is_packet_due);
            if is_control_packet {
                // The previous path may have lost acknowledgements.
                self.receiver.repeat_acks();
                self.acks.is_urgent = true;
                if !self.is_confirmed() {
                    record.push(RecordPacket::Encoded(self.response().to_vec().into()));
                }
            }
            record.push(self.create_record_packet(transport, if is_control_packet { 0 } else { max_bytes }));
        }
        if record.len() == 0 {
            return None;
        }
        if self.sender.has_streams() {
            transport.emit(LinkEvent::BacklogReduced);
        }
        self.connection.activity_mut().record_sizer.write = Some((transport.now, record.len()));
        self.connection.activity_mut().written_bytes += record.len() as u64;
        self.bytes_sent += record.len() as u64;
        Some(record)
    }

    fn create_record_packet(&mut self, transport: &Transport, mut capacity: usize) -> RecordPacket {
        let (mut head, mut body) = (Vec::with_capacity(256), Bytes::new());
        let packet = self.begin_packet(transport.now, PathKind::Connection, &mut head);
        let activity = self.connection.activity_mut();
        if take(&mut activity.is_ping_due) {
            activity.is_ping_unanswered = true;
            Frame::Ping(0).encode(&mut head);
        }
        self.write_ack_request(&mut head);
        self.write_acks(transport, &mut head, MAX_CONTROL_BYTES / 2);
        while capacity > 0
            && let Some(segment) = self.take_connection_segment(capacity)
        {
            self.write_ack_request(&mut head);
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

    /// The request accompanies the last stream bytes.
    fn write_ack_request(&mut self, head: &mut Vec<u8>) {
        let has_stream_data = self.sender.has_stream_data() && !self.avoids_connection();
        let activity = self.connection.activity_mut();
        if !has_stream_data && take(&mut activity.is_ack_request_due) {
            activity.has_new_stream_bytes = false;
            Frame::ImmediateAck.encode(head);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::Sender;
    use crate::packet::ChannelId;

    #[test]
    fn size_records_by_the_rate_of_their_connection() {
        for (bytes_per_millisecond, expected) in
            [(100, 16 * KIB..=16 * KIB), (1000, 16 * KIB..=75_000), (10_000, 256 * KIB..=256 * KIB)]
        {
            let (mut sizer, mut now) = (RecordSizer::INITIAL, Time::ZERO);
            for index in 0..20 {
                let length = sizer.finish_write(now);
                assert!(index < 4 || expected.contains(&length), "index={index}, length={length}");
                sizer.write = Some((now, length));
                now = now + Duration::from_millis(length as u64 / bytes_per_millisecond);
            }
        }
    }

    #[test]
    fn prefer_the_oldest_payload_without_starving_other_channels() {
        let mut sender = Sender::default();
        (1..=5).for_each(|index| sender.open(ChannelId(index)));
        (4..=5).for_each(|index| sender.mark_payload(ChannelId(index)));
        (1..=5).for_each(|index| sender.write(ChannelId(index), vec![0; 10_000].into()));
        let segments = std::iter::from_fn(|| sender.take_stream_segment(PathKind::Connection, 1000));
        assert_eq!(
            Vec::from_iter(segments.take(16).map(|segment| segment.channel.0)),
            [4, 4, 4, 4, 4, 4, 4, 1, 4, 4, 4, 5, 5, 5, 5, 2]
        );
    }
}
