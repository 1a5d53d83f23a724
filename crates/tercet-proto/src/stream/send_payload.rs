//! The outgoing large payloads of a session. One that does not fit the window waits for credit.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::context::{HeldBytes, StreamLink};
use super::{INITIAL_PAYLOAD_WINDOW_BYTES, PayloadKind, StreamContext, StreamFrame, compare_counts};
use crate::transfer::Direction::Outgoing;
use crate::transport::ChannelId;
use crate::{Limit, LimitError};

#[derive(Default)]
pub(super) struct SendPayloads {
    payloads: BTreeMap<ChannelId, SendPayload>,
    /// The payloads with unused credit.
    writable: BTreeSet<ChannelId>,
    /// A payload is one allocation, so it counts in full until the receiver has all of it.
    byte_count: usize,
    /// The part of `byte_count` that uses the window.
    window_bytes: usize,
    /// What the receiver has added to the initial window.
    extra_window: usize,
    /// Why the receiver lets blocked payloads wait.
    queue_limit: Option<LimitError>,
}

struct SendPayload {
    kind: PayloadKind,
    length: usize,
    uses_window: bool,
    /// The bytes that the link does not have yet.
    unwritten: Bytes,
    /// How many of `unwritten` the receiver accepts.
    credit: usize,
}

impl SendPayloads {
    pub fn insert(&mut self, context: &mut StreamContext, channel: ChannelId, bytes: Bytes, kind: PayloadKind) {
        let length = bytes.len();
        self.byte_count += length;
        let uses_window = self.window_bytes + length <= INITIAL_PAYLOAD_WINDOW_BYTES + self.extra_window
            && !context.link.is_peer_congested();
        let credit = if uses_window { length } else { 0 };
        self.payloads.insert(channel, SendPayload { kind, length, uses_window, unwritten: bytes, credit });
        if uses_window {
            self.window_bytes += length;
            self.writable.insert(channel);
            self.write_admitted(context);
        } else {
            context.send_frame(StreamFrame::Blocked { channel, offset: 0, expected_length: None });
        }
    }

    pub fn remove(&mut self, channel: ChannelId) {
        let Some(payload) = self.payloads.remove(&channel) else { return };
        self.writable.remove(&channel);
        self.byte_count -= payload.length;
        if payload.uses_window {
            self.window_bytes -= payload.length;
        }
    }

    /// Writes the bytes that have credit, as far as the session's allowance covers them.
    pub fn write_admitted(&mut self, context: &mut StreamContext) {
        while let Some(&channel) = self.writable.first()
            && let Some(payload) = self.payloads.get_mut(&channel)
            && let length @ 1.. = context.take_allowance(Outgoing, payload.credit, Some(payload.unwritten.len() as u64))
        {
            context.write_channel(channel, payload.unwritten.split_to(length), payload.length as u64);
            payload.credit -= length;
            if payload.credit == 0 {
                self.writable.remove(&channel);
            }
        }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn has_extra_window(&self) -> bool {
        self.extra_window > 0
    }

    /// Returns what the link holds for the session's streams, without its payloads.
    pub fn count_stream_bytes(&self, link: &dyn StreamLink) -> HeldBytes {
        self.payloads.keys().fold(link.count_stream_bytes(), |total, &channel| {
            let HeldBytes { unacknowledged, unsent } = link.count_channel_bytes(channel);
            HeldBytes { unacknowledged: total.unacknowledged - unacknowledged, unsent: total.unsent - unsent }
        })
    }

    /// Returns the newest result if a suspect peer holds too much. One payload may exceed the peer's limit by itself.
    pub fn find_excess_result(&self, context: &StreamContext) -> Option<(ChannelId, LimitError)> {
        let maximum = context.link.config().max_buffered_bytes_per_peer;
        let error =
            Limit::BufferedBytesPerPeer.check(self.byte_count, maximum).err().filter(|_| self.payloads.len() > 1);
        let error = error.or_else(|| context.account.check_retention().err())?;
        self.payloads
            .iter()
            .rfind(|(_, payload)| payload.kind == PayloadKind::Result)
            .map(|(&channel, _)| (channel, error))
    }

    pub fn find_queue_limit(&self, channel: ChannelId) -> Option<LimitError> {
        let payload = self.payloads.get(&channel)?;
        self.queue_limit.filter(|_| payload.credit == 0 && payload.unwritten.len() == payload.length)
    }

    pub fn handle_credit(&mut self, channel: ChannelId, limit: u64) {
        let Some(payload) = self.payloads.get_mut(&channel) else { return };
        let offset = payload.length - payload.unwritten.len();
        let credit = (limit.min(payload.length as u64) as usize).saturating_sub(offset);
        if credit > payload.credit {
            if offset + payload.credit == 0 {
                self.queue_limit = None;
            }
            payload.credit = credit;
            self.writable.insert(channel);
        }
    }

    pub fn handle_window(&mut self, byte_count: usize) {
        self.extra_window = byte_count.saturating_sub(INITIAL_PAYLOAD_WINDOW_BYTES);
    }

    pub fn handle_queued(&mut self, limit: LimitError) {
        self.queue_limit = Some(limit);
    }

    pub fn audit(&self) -> Result<(), String> {
        compare_counts("outgoing payloads", self.byte_count, self.payloads.values().map(|payload| payload.length).sum())
    }
}
