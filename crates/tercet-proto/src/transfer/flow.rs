//! The transfers of one session in one direction, and their priority.

use std::time::Duration;

use crate::Time;
use crate::config::KIB;
use crate::time::Timer;

/// A flow of unknown length is assumed to end at the next of these. They avoid powers of two, where transfers often end.
const ASSUMED_LENGTHS: [u64; 3] = [12 * KIB as u64, 320 * KIB as u64, 20_480 * KIB as u64];
/// A flow that is slower than this keeps the priority of a new one.
const TRICKLE_BYTES_PER_MILLISECOND: u64 = 64;
/// A flow that was unused for this long starts anew.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Flow {
    started_at: Time,
    active_at: Time,
    transferred_bytes: u64,
    /// The granted bytes that the session has not taken yet.
    pub allowance: usize,
    /// The bytes that it has taken and not transferred yet.
    pub prepaid_bytes: usize,
    pub in_flight_bytes: usize,
    /// The part of `in_flight_bytes` that is recent enough to occupy the node's link.
    pub charged_bytes: usize,
    /// What was charged since `timer` was armed.
    pub recent_bytes: usize,
    /// Its path has not sent all of its bytes.
    pub is_backlogged: bool,
    /// The expected remainder of its shortest transfer, while it waits for a grant.
    pub request: Option<u64>,
    /// Its entry in the queue.
    pub priority: Option<Priority>,
    pub round_trip: Duration,
    pub timer: Timer,
}

/// The lowest is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Priority {
    /// More bytes would only wait for the flow's path, so it gets only the grants that no other flow can use.
    pub is_saturated: bool,
    remaining_bytes: u64,
    pub started_at: Time,
}

impl Flow {
    pub fn record_activity(&mut self, now: Time) {
        let elapsed = now - self.active_at;
        if self.request.is_some() {
            self.active_at = now;
        } else if elapsed >= IDLE_TIMEOUT && self.charged_bytes == 0 {
            (self.started_at, self.active_at, self.transferred_bytes) = (now, now, 0);
        } else if let milliseconds @ 1.. = elapsed.as_millis() as u64 {
            self.transferred_bytes =
                self.transferred_bytes.saturating_sub(milliseconds * TRICKLE_BYTES_PER_MILLISECOND);
            self.active_at = now;
        }
    }

    /// Returns how many of `byte_count` bytes were not prepaid.
    pub fn record_transfer(&mut self, byte_count: usize) -> usize {
        let prepaid_bytes = byte_count.min(self.prepaid_bytes);
        self.prepaid_bytes -= prepaid_bytes;
        self.transferred_bytes += byte_count as u64;
        byte_count - prepaid_bytes
    }

    pub fn request_grant(&mut self, remaining_bytes: Option<u64>) {
        let remaining_bytes = remaining_bytes.unwrap_or_else(|| {
            let offset = self.transferred_bytes + self.prepaid_bytes as u64;
            ASSUMED_LENGTHS.into_iter().find(|&length| length > offset).unwrap_or(u64::MAX) - offset
        });
        self.request = Some(self.request.map_or(remaining_bytes, |earlier| earlier.min(remaining_bytes)));
    }

    pub fn compute_priority(&self, max_charged_bytes: usize) -> Option<Priority> {
        let is_saturated = self.is_backlogged || self.charged_bytes >= max_charged_bytes;
        Some(Priority { is_saturated, remaining_bytes: self.request?, started_at: self.started_at })
    }

    pub fn set_in_flight(&mut self, byte_count: usize) {
        let previous = std::mem::replace(&mut self.in_flight_bytes, byte_count);
        self.charged_bytes = (self.charged_bytes + byte_count).saturating_sub(previous);
        self.recent_bytes = (self.recent_bytes + byte_count.saturating_sub(previous)).min(self.charged_bytes);
    }
}
