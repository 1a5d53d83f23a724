//! Transfers that do not share the bottleneck of the others.
//!
//! The node's rate converges on a remote link if all current peers are behind it. A transfer that joins a lasting schedule
//! therefore gets a slow start of its own. That ends once its path shows a queue, and raises the rate if it was much faster.

use std::time::Duration;

use crate::Time;
use crate::config::KIB;
use crate::timers::TIMER_GRANULARITY;

/// An exemption that fails has briefly lengthened the link's queue, so a node risks one in this time, and a few at once.
pub(super) const EXEMPTION_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const MAX_EXEMPTION_BURST: u32 = 4;
/// A flow is new for this long, and a schedule lasts from this age on. The flows of a stampede are thus not exempt.
pub(super) const EXEMPTION_AGE: Duration = Duration::from_secs(1);
/// A shorter transfer needs only a few grants.
pub(super) const MIN_EXEMPT_BYTES: u64 = 4 * INITIAL_ALLOWANCE_BYTES as u64;
const INITIAL_ALLOWANCE_BYTES: usize = 16 * KIB;
/// An exemption that has delivered this much has not failed.
const SUCCESS_BYTES: usize = 16 * INITIAL_ALLOWANCE_BYTES;
const MIN_SPEED_RATIO: f64 = 2.0;

pub(super) struct Exemption {
    started_at: Time,
    delivered_bytes: usize,
    pub allowance: usize,
}

impl Exemption {
    pub fn new(now: Time) -> Self {
        Self { started_at: now, delivered_bytes: 0, allowance: INITIAL_ALLOWANCE_BYTES }
    }

    /// Returns whether these bytes make the exemption a success.
    pub fn record_delivery(&mut self, byte_count: usize) -> bool {
        self.allowance = self.allowance.saturating_add(2 * byte_count);
        let previous = self.delivered_bytes;
        self.delivered_bytes = previous.saturating_add(byte_count);
        previous < SUCCESS_BYTES && self.delivered_bytes >= SUCCESS_BYTES
    }

    /// Returns its throughput, if that far exceeds the `rate` of the whole schedule.
    pub fn find_higher_rate(&self, now: Time, rate: f64) -> Option<f64> {
        let throughput = self.delivered_bytes as f64 / (now - self.started_at).max(TIMER_GRANULARITY).as_secs_f64();
        (throughput > MIN_SPEED_RATIO * rate).then_some(throughput)
    }
}
