//! Keeps bulk data off connections that open but do not carry it, as behind an MTU black hole or a middlebox.

use crate::Time;
use crate::link::connection_activity::Activity;
use crate::link::{MAX_SHORT_STREAM_BYTES, Transport};
use crate::pool::CONNECTION_TIMEOUT;
use crate::timers::{DIAL_INTERVAL, Jitter};

/// The first backoff is this many times what the failure has cost.
const BACKOFF_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct BulkBackoff {
    /// The connections in a row that were lost before they had delivered more than a short stream.
    failure_count: u8,
    end: Option<Time>,
}

impl BulkBackoff {
    pub const INITIAL: Self = Self { failure_count: 0, end: None };

    pub fn is_active(&self) -> bool {
        self.end.is_some()
    }

    pub fn update(&mut self, now: Time) {
        self.end.take_if(|end| *end <= now);
    }

    /// Records the end of a connection on which `lost_bytes` were unacknowledged. Returns whether it has failed.
    pub fn record_close(&mut self, transport: &mut Transport, activity: &Activity, lost_bytes: usize) -> bool {
        if activity.written_bytes.saturating_sub(lost_bytes as u64) >= MAX_SHORT_STREAM_BYTES.into() {
            self.failure_count = 0;
        } else if lost_bytes > 0 {
            let cost = if activity.stall_at <= transport.now { CONNECTION_TIMEOUT } else { DIAL_INTERVAL };
            let limit = transport.config.lease_duration;
            self.end =
                Some(transport.now + transport.rng.compute_backoff(BACKOFF_FACTOR * cost, self.failure_count, limit));
            self.failure_count = self.failure_count.saturating_add(1);
            return true;
        }
        false
    }
}
