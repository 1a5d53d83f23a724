//! Loss recovery and congestion control of the datagram path (RFC 6298 and RFC 8085).

use std::time::Duration;

use super::Context;
use crate::Time;
use crate::config::KIB;

/// The longest that a receiver waits for data to carry an acknowledgement.
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(15);
/// Bulk data belongs on a connection, so the window stays small.
pub(super) const MAX_WINDOW_BYTES: usize = 96 * KIB;
pub(super) const INITIAL_TIMEOUT: Duration = Duration::from_millis(100);

pub(super) const INITIAL_WINDOW_BYTES: usize = 14_000;
const MIN_WINDOW_BYTES: usize = 2_400;
const TIMER_SLACK: Duration = Duration::from_millis(5);
/// A longer sample measures a pause of the peer, not the path.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
const RESTART_RATIO: u32 = 8;

/// All values are in microseconds.
#[derive(Default)]
pub(super) struct RoundTripEstimator {
    /// Zero before the first sample.
    smoothed: u32,
    minimum: u32,
    variation: u32,
}

impl RoundTripEstimator {
    pub fn add_sample(&mut self, sample: Duration) {
        if sample > MAX_ROUND_TRIP {
            return;
        }
        let sample = (sample.as_micros() as u32).max(1);
        let minimum = if self.smoothed == 0 { sample } else { self.minimum.min(sample) };
        // A far lower sample shows that the earlier ones measured a busy peer. A sparse session would keep them for minutes.
        *self = if self.smoothed == 0 || sample < self.smoothed / RESTART_RATIO {
            Self { smoothed: sample, minimum, variation: sample / 2 }
        } else {
            Self {
                smoothed: (self.smoothed * 7 + sample) / 8,
                minimum,
                variation: (self.variation * 3 + self.smoothed.abs_diff(sample)) / 4,
            }
        };
    }

    pub fn get_smoothed(&self) -> Duration {
        Duration::from_micros(self.smoothed.into())
    }

    /// Returns the lowest sample, which excludes delayed datagrams and time in accept queues.
    pub fn get_minimum(&self) -> Duration {
        Duration::from_micros(self.minimum.into())
    }

    fn compute_timeout(&self) -> Option<Duration> {
        let round_trip = Duration::from_micros((self.smoothed + 4 * self.variation).into());
        (self.smoothed > 0).then(|| round_trip + MAX_ACK_DELAY + TIMER_SLACK)
    }
}

impl Context {
    /// The retransmission timeout for a peer without a sample, which is assumed to be as close as the others.
    pub(super) fn compute_initial_timeout(&self) -> Duration {
        self.round_trip.compute_timeout().map_or(INITIAL_TIMEOUT, |timeout| timeout.min(INITIAL_TIMEOUT))
    }
}

pub(super) struct Recovery {
    pub round_trip: RoundTripEstimator,
    pub window: usize,
    slow_start_threshold: u32,
    /// Losses until this time belong to the congestion event that was already handled.
    recovery_end: Time,
    pub retransmit_at: Option<Time>,
    /// The latest packet allowed the peer to defer its acknowledgement.
    is_ack_deferred: bool,
    /// Consecutive timeouts.
    timeout_count: u32,
    unacknowledged_since: Time,
}

impl Recovery {
    pub fn new() -> Self {
        Self {
            round_trip: RoundTripEstimator::default(),
            window: INITIAL_WINDOW_BYTES,
            slow_start_threshold: MAX_WINDOW_BYTES as u32,
            recovery_end: Time::ZERO,
            retransmit_at: None,
            is_ack_deferred: false,
            timeout_count: 0,
            unacknowledged_since: Time::ZERO,
        }
    }

    pub fn start_timer(&mut self, context: &mut Context, deferral: Duration) {
        if self.retransmit_at.is_none() {
            let timeout = self.round_trip.compute_timeout().unwrap_or_else(|| context.compute_initial_timeout());
            let deferral = if self.is_ack_deferred { deferral } else { Duration::ZERO };
            if self.timeout_count == 0 {
                self.unacknowledged_since = context.now + deferral;
            }
            self.retransmit_at = Some(context.compute_backoff(timeout, self.timeout_count) + deferral);
        }
    }

    pub fn is_ack_deferred(&self) -> bool {
        self.is_ack_deferred
    }

    /// Whether no data in flight depends on a short timer.
    pub fn allows_deferral(&self) -> bool {
        self.timeout_count == 0 && (self.is_ack_deferred || self.retransmit_at.is_none())
    }

    /// Records whether a new packet defers its acknowledgement. The timer restarts unless it stays short.
    pub fn set_ack_deferred(&mut self, is_deferred: bool) {
        if std::mem::replace(&mut self.is_ack_deferred, is_deferred) || is_deferred {
            self.retransmit_at = None;
        }
    }

    /// Treats the data whose acknowledgement is deferred as lost.
    pub fn expire_deferral(&mut self, now: Time) {
        if std::mem::take(&mut self.is_ack_deferred) && self.retransmit_at.is_some() {
            (self.retransmit_at, self.unacknowledged_since) = (Some(now), now);
        }
    }

    pub fn handle_ack(&mut self, byte_count: usize) {
        let is_slow_start = self.window < self.slow_start_threshold as usize;
        let increase =
            if is_slow_start { byte_count } else { (byte_count * MIN_WINDOW_BYTES / 2).div_ceil(self.window) };
        self.window = (self.window + increase).min(MAX_WINDOW_BYTES);
        self.timeout_count = 0;
        self.retransmit_at = None;
    }

    pub fn handle_loss(&mut self, now: Time) {
        if now >= self.recovery_end {
            self.recovery_end = now + self.round_trip.get_smoothed();
            self.window = (self.window / 2).max(MIN_WINDOW_BYTES);
            self.slow_start_threshold = self.window.max(INITIAL_WINDOW_BYTES) as u32;
        }
    }

    /// Returns the time without an acknowledgement, or zero for a single timeout, which any loss can cause.
    pub fn handle_timeout(&mut self, now: Time) -> Duration {
        if self.timeout_count == 0 {
            self.handle_loss(now);
        }
        self.window = MIN_WINDOW_BYTES;
        self.timeout_count += 1;
        self.retransmit_at = None;
        if self.timeout_count > 1 { now - self.unacknowledged_since } else { Duration::ZERO }
    }
}
