//! When a link can do without small grants (`journal/decisions/streams/kernel-pacing.md`).
//!
//! Those cost more CPU time than paced ones, but let the rate change at once, and are the shorter bursts.

use std::time::Duration;

use super::paced_grants::MIN_GRANT_BYTES;
use super::rate::RateController;
use crate::Time;

/// In bytes per second. On a slower link, the smallest paced grant would outlast many rounds of the controller.
pub(super) const MIN_PACED_RATE: f64 = 5e6;
/// The controller still searches for the link's rate until its estimate has not changed by this factor for `SETTLING_PERIOD`.
const SEARCH_RATIO: f64 = 1.5;
const SETTLING_PERIOD: Duration = Duration::from_millis(100);
/// A shorter queue does not hold the kernel's bursts, and the overlap of two paced grants.
const MIN_QUEUE_DEPTH: Duration = Duration::from_micros(2500);
/// The same on a slow link, where the smallest grants outlast that time.
const MIN_QUEUE_BYTES: usize = 2 * MIN_GRANT_BYTES;
/// A delay of that length outweighs the losses of this period, since bursts of datagrams also overflow a deeper queue.
const DEPTH_LIFETIME: Duration = Duration::from_secs(4);
/// Two stalled connections within `STALL_PERIOD` stop paced grants for at least this long. Busy peers can make a
/// short queue look deep, and each further attempt then stalls transfers.
const PAUSE: Duration = Duration::from_secs(10);
const STALL_PERIOD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct PacingGate {
    settled_estimate: f64,
    stalled_at: Option<Time>,
    closed_until: Time,
    /// Whether the link's queue is known to reach `MIN_QUEUE_DEPTH`, and when it last did.
    pub is_queue_deep: bool,
    deep_at: Option<Time>,
    pub is_open: bool,
}

impl PacingGate {
    /// Call it while transfers need grants.
    pub fn update(&mut self, now: Time, controller: &RateController) {
        let estimate = controller.get_estimate();
        if !(self.settled_estimate / SEARCH_RATIO..self.settled_estimate * SEARCH_RATIO).contains(&estimate) {
            (self.settled_estimate, self.closed_until) = (estimate, self.closed_until.max(now + SETTLING_PERIOD));
        }
        // The bursts of a new connection's slow start grow with the round trip.
        let min_depth = MIN_QUEUE_DEPTH.max(controller.find_base_round_trip() / 2);
        let min_delay_seconds = min_depth.as_secs_f64().max(MIN_QUEUE_BYTES as f64 / estimate);
        if controller.standing_delay_seconds > min_delay_seconds {
            (self.is_queue_deep, self.deep_at) = (true, Some(now));
        } else if controller.queue_depth < MIN_QUEUE_DEPTH {
            self.is_queue_deep &= self.deep_at.is_some_and(|time| now - time < DEPTH_LIFETIME);
        }
        self.is_open = self.is_queue_deep
            && now >= self.closed_until
            && estimate >= MIN_PACED_RATE
            && !controller.fallback.is_active();
    }

    /// Records a connection that has stalled on a paced grant. Such a grant is too long for a slow peer, and a short queue on the
    /// sender's own interface drops its bursts without any retransmission.
    pub fn record_stall(&mut self, now: Time) {
        if self.stalled_at.replace(now).is_some_and(|time| now - time < STALL_PERIOD) {
            (self.closed_until, self.is_queue_deep, self.is_open) = (now + PAUSE, false, false);
        }
    }
}
