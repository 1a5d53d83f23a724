//! The outgoing large payloads of a session. One is sent whole: at once if it fits the window, or else after credit.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::context::{HeldBytes, StreamLink};
use super::{INITIAL_PAYLOAD_WINDOW_BYTES, PayloadKind, StreamContext, StreamFrame, compare_counts};
use crate::transport::ChannelId;
use crate::{Limit, LimitError};

#[derive(Default)]
pub(super) struct SendPayloads {
    payloads: BTreeMap<ChannelId, SendPayload>,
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
    state: State,
}

#[derive(PartialEq)]
enum State {
    InWindow,
    Blocked(Bytes),
    Credited,
}

impl SendPayloads {
    pub fn insert(&mut self, context: &mut StreamContext, channel: ChannelId, bytes: Bytes, kind: PayloadKind) {
        let length = bytes.len();
        self.byte_count += length;
        let state = if self.window_bytes + length <= INITIAL_PAYLOAD_WINDOW_BYTES + self.extra_window {
            self.window_bytes += length;
            context.link.write_channel(channel, bytes);
            context.link.finish_channel(channel);
            State::InWindow
        } else {
            context.send_frame(StreamFrame::Blocked { channel, offset: 0 });
            State::Blocked(bytes)
        };
        self.payloads.insert(channel, SendPayload { kind, length, state });
    }

    pub fn remove(&mut self, channel: ChannelId) {
        let Some(payload) = self.payloads.remove(&channel) else { return };
        self.byte_count -= payload.length;
        if payload.state == State::InWindow {
            self.window_bytes -= payload.length;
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
        self.queue_limit
            .filter(|_| matches!(self.payloads.get(&channel), Some(SendPayload { state: State::Blocked(_), .. })))
    }

    pub fn handle_credit(&mut self, context: &mut StreamContext, channel: ChannelId) {
        if let Some(payload) = self.payloads.get_mut(&channel)
            && let State::Blocked(bytes) = &mut payload.state
        {
            context.link.write_channel(channel, std::mem::take(bytes));
            context.link.finish_channel(channel);
            (payload.state, self.queue_limit) = (State::Credited, None);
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
