//! Access to a link's state, for the tests of the layers above it.

use bytes::Bytes;

use super::Link;
use crate::Time;
use crate::packet::{Ack, ChannelId, PathKind};

impl Link {
    pub fn set_peer_state(&mut self, now: Time, is_suspect: bool, is_congested: bool) {
        self.is_peer_congested = is_congested;
        self.liveness.record_arrival(now);
        if is_suspect {
            self.liveness.record_closed_port(now);
        }
    }

    pub fn lose_stream_output(&mut self) {
        while self.sender.take_stream_segment(PathKind::Connection, usize::MAX).is_some() {}
    }

    /// Returns the next bytes to send, and treats them as acknowledged.
    pub fn take_output(&mut self) -> Option<(ChannelId, Bytes)> {
        let sender = &mut self.sender;
        let segment = sender.take_message_segment(PathKind::Connection, usize::MAX);
        let segment = segment.or_else(|| sender.take_stream_segment(PathKind::Connection, usize::MAX))?;
        let bytes = sender.read_shared(segment);
        sender.acknowledge(&Ack { channel: segment.channel, offset: segment.offset + bytes.len() as u64, gap: 0 });
        Some((segment.channel, bytes))
    }
}
