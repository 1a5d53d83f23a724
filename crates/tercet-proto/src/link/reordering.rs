//! How long a gap may wait for a reordered datagram before it counts as a loss (RFC 8985, section 6.2).
//!
//! The receiver measures it, since only an original arrives with a lower packet number than its successors. The links of a
//! partition share it, because most transfers end before they could learn it.

use std::time::Duration;

use crate::Time;
use crate::timers::MAX_ACK_DELAY;

/// The window closes this long after the last sample that needed half of it.
const LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ReorderingWindow {
    window: Duration,
    expiry: Time,
}

impl ReorderingWindow {
    /// Ignores a `lateness` that no window would cover, such as that of a replay.
    pub fn add_sample(&mut self, now: Time, lateness: Duration, round_trip: Duration) {
        let previous = if now < self.expiry { self.window } else { Duration::ZERO };
        if (previous / 2..=compute_limit(round_trip)).contains(&lateness) {
            *self = Self { window: previous.max(lateness * 5 / 4), expiry: now + LIFETIME };
        }
    }

    /// Returns the window of a link with this `round_trip`.
    #[inline]
    pub fn get(&self, now: Time, round_trip: Duration) -> Duration {
        if now < self.expiry { self.window.min(compute_limit(round_trip)) } else { Duration::ZERO }
    }
}

fn compute_limit(round_trip: Duration) -> Duration {
    round_trip.max(MAX_ACK_DELAY)
}
