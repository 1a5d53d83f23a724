//! What is in progress on one connection: the control frames that are due, and the detection of a stall.

use std::time::Duration;

use super::record_writer::RecordSizer;
use crate::Time;
use crate::packet::{BASE_DATAGRAM_BYTES, SecondarySignal};
use crate::pool::CONNECTION_TIMEOUT;
use crate::timers::{CONTROL_RETRY_INTERVAL, compute_max_backoff};

pub(super) struct Activity {
    /// A packet must open the connection or answer a ping, even if there is nothing to send.
    pub is_packet_due: bool,
    pub is_ping_due: bool,
    pub is_ping_unanswered: bool,
    pub is_ack_request_due: bool,
    pub secondary_signal: Option<SecondarySignal>,
    /// Stream bytes were written after the latest `ImmediateAck`.
    pub has_new_stream_bytes: bool,
    pub record_sizer: RecordSizer,
    pub written_bytes: u64,
    /// The peer has dialled without a grant, and no datagram of it has arrived since.
    pub is_peer_fallback: bool,
    /// When the connection is abandoned unless it makes progress.
    pub stall_at: Time,
    /// Bytes were seen to move, although too slowly for acknowledgements.
    pub is_slow: bool,
    /// The time and the received length of an incomplete packet, at its start or at the last report of its progress.
    partial_packet: Option<(Time, usize)>,
}

impl Activity {
    pub const INITIAL: Self = Self {
        is_packet_due: false,
        is_ping_due: false,
        is_ping_unanswered: false,
        is_ack_request_due: false,
        secondary_signal: None,
        has_new_stream_bytes: false,
        record_sizer: RecordSizer::INITIAL,
        written_bytes: 0,
        is_peer_fallback: false,
        stall_at: Time::MAX,
        is_slow: false,
        partial_packet: None,
    };

    /// Whether a secondary connection has a control frame to send.
    pub fn has_secondary_frame(&self) -> bool {
        self.secondary_signal.is_some() || self.is_ack_request_due
    }

    pub fn update_stall_timer(&mut self, now: Time, awaits_answer: bool, round_trip: Duration, lease: Duration) {
        let max_backoff = compute_max_backoff(lease);
        let timeout = if self.is_slow { 2 * max_backoff } else { CONNECTION_TIMEOUT.min(max_backoff) };
        self.stall_at = if awaits_answer { self.stall_at.min(now + timeout + 2 * round_trip) } else { Time::MAX };
    }

    pub fn record_packet(&mut self) {
        (self.is_ping_unanswered, self.partial_packet) = (false, None);
    }

    pub fn record_progress(&mut self, is_all_acknowledged: bool) {
        self.stall_at = Time::MAX;
        self.is_slow &= !is_all_acknowledged;
    }

    /// A slow connection is left to the kernel, whose retransmissions can take seconds.
    pub fn record_slow_progress(&mut self) {
        (self.stall_at, self.is_slow) = (Time::MAX, true);
    }

    /// Records that `length` bytes of an incomplete packet have arrived. Returns whether to tell the peer. A few bytes are
    /// no progress, since they may be the pings that follow a corrupt length prefix.
    pub fn record_partial_packet(&mut self, now: Time, length: usize) -> bool {
        let (reported_at, reported_length) = *self.partial_packet.get_or_insert((now, length));
        let is_slow = now - reported_at >= CONTROL_RETRY_INTERVAL && length >= reported_length + BASE_DATAGRAM_BYTES;
        if is_slow {
            self.partial_packet = Some((now, length));
            self.record_slow_progress();
        }
        is_slow
    }
}
