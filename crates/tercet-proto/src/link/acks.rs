//! When acknowledgements and pongs need a packet of their own, and on which path.
//!
//! A caller can acknowledge a reply with its next call (`journal/decisions/transport/deferred-acks.md`). The last
//! datagram of a reply carries the acknowledgement of the call and a `DeferAck` frame. If that datagram is lost, the
//! caller retransmits, and the duplicate makes the host retransmit. If an earlier one is lost, the caller reports a
//! gap. The host therefore needs no short timer, and no prompt acknowledgement.

use std::time::Duration;

use super::receiver::Receiver;
use super::timers::MAX_ACK_DELAY;
use crate::Time;
use crate::packet::{Frame, MAX_FRAME_HEADER_BYTES, PathKind};
use crate::wire::Wire;

/// Unacknowledged bytes that end the delay. A sender with a smaller window asks with `ImmediateAck`.
pub(super) const DATAGRAM_ACK_BYTES: u32 = 32 << 10;
/// Twice the usual interval of stream credits, so that those carry the acknowledgements.
const CONNECTION_ACK_BYTES: u32 = 2 << 20;
const MAX_GAP_REPEATS: u8 = 8;

#[derive(Default)]
pub(super) struct AckScheduler {
    pub deadline: Option<Time>,
    /// A ping, a gap or a duplicate needs an answer at once.
    pub is_urgent: bool,
    /// The path of the latest data, which is known to work.
    pub path: PathKind,
    /// The peer will soon retransmit message bytes unless the pending acknowledgement arrives.
    pub is_peer_timer_running: bool,
    /// The current wait for replies began after a silence, so no call is likely to follow it soon.
    is_exchange_isolated: bool,
    /// How often to repeat the report of a gap, to a peer that may have no short timer.
    gap_repeat_count: u8,
    unacknowledged_bytes: u32,
    pong_token: u64,
    is_pong_due: bool,
    is_progress_due: bool,
}

impl AckScheduler {
    pub fn new(is_peer_timer_running: bool) -> Self {
        Self { is_peer_timer_running, ..Self::default() }
    }

    pub fn unacknowledged_bytes(&self) -> usize {
        self.unacknowledged_bytes as usize
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.is_urgent || self.deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Whether the peer will retransmit unless a packet leaves soon.
    pub fn is_awaited(&self, now: Time) -> bool {
        self.is_peer_timer_running || self.is_due(now)
    }

    pub fn record_ping(&mut self, token: u64) {
        (self.pong_token, self.is_pong_due, self.is_urgent, self.path) = (token, true, true, PathKind::Datagram);
    }

    pub fn report_progress(&mut self) {
        (self.is_progress_due, self.is_urgent, self.path) = (true, true, PathKind::Connection);
    }

    pub fn record_size_probe(&mut self, token: u64) {
        if !std::mem::replace(&mut self.is_pong_due, true) {
            self.pong_token = token;
        }
    }

    pub fn record_data(&mut self, now: Time, path: PathKind, length: usize, is_peer_timer_running: bool) {
        (self.path, self.is_peer_timer_running) = (path, is_peer_timer_running);
        self.unacknowledged_bytes = self.unacknowledged_bytes.saturating_add(length as u32);
        let threshold = if path == PathKind::Connection { CONNECTION_ACK_BYTES } else { DATAGRAM_ACK_BYTES };
        let deadline = if self.unacknowledged_bytes >= threshold { now } else { now + MAX_ACK_DELAY };
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Records the start or the end of a wait for replies. After an isolated one, a delay would only cost a wake-up.
    pub fn record_awaiting(&mut self, now: Time, last_arrival: Time, is_awaiting: bool) {
        if is_awaiting {
            self.is_exchange_isolated = now - last_arrival > MAX_ACK_DELAY;
        } else if self.is_exchange_isolated && self.is_peer_timer_running {
            self.deadline = self.deadline.and(Some(now));
        }
    }

    pub fn defer_until(&mut self, deadline: Time) {
        self.deadline = self.deadline.and(Some(deadline));
        (self.is_peer_timer_running, self.gap_repeat_count) = (false, MAX_GAP_REPEATS);
    }

    pub fn end_deferral(&mut self, now: Time) {
        self.deadline = self.deadline.map(|deadline| deadline.min(now + MAX_ACK_DELAY));
    }

    /// Writes the pong and as many acknowledgements as fit before `end`. A gap is reported once it has lasted for
    /// `reordering_window`, and again after a `round_trip`.
    pub fn write_frames(
        &mut self,
        receiver: &mut Receiver,
        buffer: &mut Vec<u8>,
        end: usize,
        now: Time,
        reordering_window: Duration,
        round_trip: Duration,
    ) {
        if std::mem::take(&mut self.is_pong_due) {
            Frame::Pong(self.pong_token).encode(buffer);
        } else if std::mem::take(&mut self.is_progress_due) {
            Frame::Progress.encode(buffer);
        }
        while buffer.len() + MAX_FRAME_HEADER_BYTES <= end
            && let Some(ack) = receiver.pop_ack(now, reordering_window)
        {
            Frame::Ack(ack).encode(buffer);
        }
        self.is_peer_timer_running = false;
        if receiver.has_pending_acks() {
            return;
        }
        (self.deadline, self.is_urgent, self.unacknowledged_bytes) = (None, false, 0);
        if let Some(start) = receiver.repeat_withheld_acks() {
            self.deadline = Some(start + reordering_window);
        } else if self.gap_repeat_count > 0 && receiver.has_message_gap() {
            let repeat_at = now + (round_trip + MAX_ACK_DELAY);
            (self.gap_repeat_count, self.deadline) = (self.gap_repeat_count - 1, Some(repeat_at));
            receiver.repeat_acks();
        }
    }
}
