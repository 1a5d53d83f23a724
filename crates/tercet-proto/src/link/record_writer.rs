//! Chooses the frames of the packets on a link's connections.

use std::mem::take;
use std::time::Duration;

use bytes::Bytes;

use super::send_channel::MIN_SHARED_BYTES;
use super::sender::Carrier;
use super::{Link, LinkEvent, Transport};
use crate::config::KIB;
use crate::packet::{ChannelId, Frame, MAX_FRAME_HEADER_BYTES, PathKind};
use crate::record::{MAX_CONTROL_BYTES, MAX_RECORD_DATA_BYTES, Record, RecordPacket};
use crate::wire::Wire;
use crate::{ConnectionId, Time};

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
    /// Returns the connection that carries `channel`, if that has enough unsent bytes for a large record.
    pub fn find_bulk_connection(&self, channel: ChannelId) -> Option<ConnectionId> {
        let is_bulk = self.sender.channel_backlog(channel).unsent >= MAX_RECORD_DATA_BYTES / 2;
        let primary = self.connection.id().filter(|_| is_bulk && self.sends_bulk_on_connection())?;
        Some(self.sender.find_carrier(channel).unwrap_or(primary))
    }

    /// Returns the next packets of connection `id`, if that belongs to the link.
    pub(super) fn poll_record(&mut self, transport: &mut Transport, id: ConnectionId) -> Option<Record> {
        let carrier = self.connection.secondaries().contains(id).then_some(id);
        (carrier.is_some() || self.connection.id() == Some(id)).then_some(())?;
        self.balance_streams();
        let mut record = Record::default();
        let max_bytes = self.connection.get_activity(carrier).record_sizer.finish_write(transport.now);
        while record.len() + MIN_BODY_BYTES < max_bytes {
            match carrier {
                None if self.has_record(transport.now) => self.push_primary_packet(transport, &mut record, max_bytes),
                Some(id)
                    if self.connection.get_activity(carrier).has_secondary_frame()
                        || self.sender.has_secondary_data(id) =>
                {
                    record.push(self.create_record_packet(transport, carrier, max_bytes))
                }
                _ => break,
            }
        }
        if record.len() == 0 {
            return None;
        }
        if self.sender.has_streams() {
            transport.emit(LinkEvent::BacklogReduced);
        }
        if carrier.is_some() {
            self.record_secondary_traffic(transport);
        }
        let pacing = *self.connection.pacing_mut();
        record.pacing_rate = pacing.find_rate(transport.now);
        record.is_scheduled = record.pacing_rate.is_some() || (pacing.was_used() && self.is_paced(transport));
        let activity = self.connection.get_activity(carrier);
        activity.record_sizer.write = Some((transport.now, record.len()));
        activity.written_bytes += record.len() as u64;
        self.bytes_sent += record.len() as u64;
        Some(record)
    }

    fn push_primary_packet(&mut self, transport: &Transport, record: &mut Record, max_bytes: usize) {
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
        record.push(self.create_record_packet(transport, None, if is_control_packet { 0 } else { max_bytes }));
    }

    fn create_record_packet(&mut self, transport: &Transport, carrier: Carrier, mut capacity: usize) -> RecordPacket {
        let (mut head, mut body) = (Vec::with_capacity(256), Bytes::new());
        let path = if carrier.is_some() { PathKind::Secondary } else { PathKind::Connection };
        let packet = self.begin_packet(transport.now, path, &mut head);
        let activity = self.connection.get_activity(carrier);
        if let Some(signal) = activity.secondary_signal.take() {
            Frame::Secondary(signal).encode(&mut head);
        }
        if take(&mut activity.is_ping_due) {
            activity.is_ping_unanswered = true;
            Frame::Ping(0).encode(&mut head);
        }
        if let byte_count @ 1.. = take(&mut self.connection.pacing_mut().retransmitted_bytes) {
            Frame::Retransmitted(byte_count).encode(&mut head);
        }
        self.write_ack_request(carrier, &mut head);
        if carrier.is_none() {
            self.write_acks(transport, &mut head, MAX_CONTROL_BYTES / 2);
        }
        while capacity > 0
            && let Some(segment) = match carrier {
                None => self.take_connection_segment(capacity),
                Some(id) => self.sender.take_secondary_segment(id, capacity),
            }
        {
            self.connection.get_activity(carrier).has_new_stream_bytes |= segment.channel != ChannelId::MESSAGES;
            self.write_ack_request(carrier, &mut head);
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
    fn write_ack_request(&mut self, carrier: Carrier, head: &mut Vec<u8>) {
        let has_stream_data = match carrier {
            None => self.sender.has_stream_data() && !self.avoids_connection(),
            Some(id) => self.sender.has_secondary_data(id),
        };
        let activity = self.connection.get_activity(carrier);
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
