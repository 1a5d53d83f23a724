//! The pace of a handshake with the successor of a host that has announced its restart.

use std::time::Duration;

use crate::Time;
use crate::timers::{INITIAL_TIMEOUT, PROBE_INTERVAL, scale};

/// While the port is closed, the wait between two first messages is this part of the outage.
const OUTAGE_DIVISOR: u32 = 32;
const MIN_RETRANSMISSION_DELAY: Duration = scale(INITIAL_TIMEOUT, 1, 5);
/// A dial or the resolution of a name costs far more than a datagram.
pub(super) const SLOW_STEP_INTERVAL: Duration = scale(PROBE_INTERVAL, 1, 2);

pub(super) struct PlannedOutage {
    pub started_at: Time,
    /// An open port keeps the first message for the successor, so a copy would gain nothing.
    pub is_port_closed: bool,
    /// The successor may have another address, while the old one is silent.
    pub resolve_at: Time,
}

impl PlannedOutage {
    pub fn compute_retransmission_time(&self, transmitted_at: Time) -> Time {
        let delay = ((transmitted_at - self.started_at) / OUTAGE_DIVISOR).max(MIN_RETRANSMISSION_DELAY);
        if self.is_port_closed { transmitted_at + delay } else { Time::MAX }
    }
}
