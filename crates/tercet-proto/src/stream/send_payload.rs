//! The outgoing large payloads of a session. One that does not fit the window waits for credit.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{INITIAL_PAYLOAD_WINDOW_BYTES, PayloadKind, StreamContext, StreamFrame, compare_counts, rank_payload};
use crate::link::Backlog;
use crate::memory::Category;
use crate::packet::ChannelId;
use crate::transfer::Direction::Outgoing;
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
    pub extra_window: usize,
    /// Why the receiver lets blocked payloads wait.
    pub queue_limit: Option<LimitError>,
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
        _ = context.link.update_sender().map(|sender| sender.mark_payload(channel));
        context.account.add(Category::SendStreams, length);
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

    pub fn remove(&mut self, context: &mut StreamContext, channel: ChannelId) {
        let Some(payload) = self.payloads.remove(&channel) else { return };
        self.writable.remove(&channel);
        self.byte_count -= payload.length;
        context.account.subtract(Category::SendStreams, payload.length);
        if payload.uses_window {
            self.window_bytes -= payload.length;
        }
    }

    /// Writes the bytes that have credit, as far as the session's allowance covers them.
    pub fn write_admitted(&mut self, context: &mut StreamContext) {
        while let Some(&channel) = self.writable.first()
            && let Some(payload) = self.payloads.get_mut(&channel)
            && let length @ 1.. =
                context.take_allowance(Outgoing, payload.credit, rank_payload(payload.unwritten.len()))
        {
            context.write_channel(channel, payload.unwritten.split_to(length), payload.length as u64);
            payload.credit -= length;
            if payload.credit == 0 {
                self.writable.remove(&channel);
            }
        }
    }

    /// Whether a payload waits for an allowance.
    pub fn is_waiting(&self) -> bool {
        !self.writable.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns what the link holds for the session's streams, without its payloads.
    pub fn count_stream_bytes(&self, context: &StreamContext) -> Backlog {
        let Some(sender) = context.link.sender() else { return Backlog::default() };
        let mut total = sender.stream_backlog();
        self.payloads.keys().for_each(|&id| total.replace(sender.channel_backlog(id), Backlog::default()));
        total
    }

    /// Returns the newest result if a suspect peer holds too much. One payload may exceed the peer's limit by itself.
    pub fn find_excess_result(&self, context: &StreamContext) -> Option<(ChannelId, LimitError)> {
        context.link.is_suspect().then_some(())?;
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

    /// Returns whether `limit` adds credit to a payload.
    pub fn handle_credit(&mut self, channel: ChannelId, limit: u64) -> bool {
        let Some(payload) = self.payloads.get_mut(&channel) else { return false };
        let previous_limit = payload.length - payload.unwritten.len() + payload.credit;
        let byte_count @ 1.. = (limit.min(payload.length as u64) as usize).saturating_sub(previous_limit) else {
            return false;
        };
        payload.credit += byte_count;
        self.queue_limit.take_if(|_| previous_limit == 0);
        self.writable.insert(channel);
        true
    }

    pub fn audit(&self) -> Result<(), String> {
        compare_counts("outgoing payloads", self.byte_count, self.payloads.values().map(|payload| payload.length).sum())
    }
}
