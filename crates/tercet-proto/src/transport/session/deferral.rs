//! Lets a caller acknowledge a reply with its next call instead of a packet of its own (`journal/deferred-acks.md`).
//!
//! The last datagram of a reply carries the acknowledgement of the call and a `DeferAck` frame. If that datagram is
//! lost, the caller retransmits, and the duplicate makes the host retransmit. If an earlier one is lost, the caller
//! reports a gap. The host therefore needs no short timer, and no prompt acknowledgement.

use std::time::Duration;

use super::Session;
use super::transmit::MIN_PACKET_BYTES;
use crate::Time;
use crate::transport::Context;
use crate::transport::recovery::{INITIAL_WINDOW_BYTES, MAX_ACK_DELAY};

const MAX_ACK_DEFERRAL: Duration = Duration::from_millis(750);
const MAX_GAP_REPEATS: u8 = 8;

impl Session {
    /// Returns the longest time for which either side defers an acknowledgement.
    pub(super) fn compute_ack_deferral(&self) -> Duration {
        MAX_ACK_DEFERRAL.min(self.lease.duration / 16)
    }

    /// Whether the unsent bytes are a small reply whose loss the peer would notice.
    pub(super) fn can_defer_ack(&self, datagram_bytes: usize) -> bool {
        let (control, backlog) = (&self.control, self.sender.messages.backlog());
        let fits_path = match (&self.response, self.datagram.allowance) {
            (None, None) => !control.is_reply_requested,
            // Any copy of the response stops the initiator's timer, so the reply must be in the only datagram.
            (_, allowance) => {
                let overhead = MIN_PACKET_BYTES + self.get_response().len();
                self.next_packet_number == 0
                    && backlog.unsent + overhead <= datagram_bytes
                    && allowance >= Some(backlog.unsent + 2 * overhead)
            }
        };
        control.is_peer_timer_running
            && fits_path
            && !self.may_give
            && backlog.unsent > 0
            && backlog.on_connection() == 0
            && backlog.unacknowledged < self.recovery.window.min(INITIAL_WINDOW_BYTES)
            && self.recovery.allows_deferral()
            && !(control.is_repair_due
                || self.sender.has_streams()
                || self.datagram.is_blocked
                || self.closing.is_some())
    }

    pub(super) fn handle_defer_ack(&mut self, context: &mut Context) {
        // The jitter spreads the acknowledgements of a job's many hosts.
        let deadline = context.now + context.add_jitter(self.compute_ack_deferral() * 3 / 4);
        self.control.ack_at = self.control.ack_at.and(Some(deadline));
        self.control.is_peer_timer_running = false;
        self.control.gap_repeat_count = MAX_GAP_REPEATS;
    }

    /// Schedules another report of a gap in the message channel, in case this one is lost.
    pub(super) fn repeat_gap_report(&mut self, now: Time) {
        if self.control.gap_repeat_count > 0 && self.receiver.has_message_gap() {
            self.control.gap_repeat_count -= 1;
            self.control.ack_at.get_or_insert(now + self.recovery.round_trip.get_smoothed() + MAX_ACK_DELAY);
            self.receiver.repeat_acks();
        }
    }
}
