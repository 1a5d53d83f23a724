//! The rate for as long as the signs of congestion do not respond to it
//! (`journal/bugs/transfer-scheduler/short-pauses.md`).
//!
//! If delay, loss or pauses last, the node first sends well below its throughput. If they remain, they are not due to its own
//! queue, and only the throughput is evidence. As in BBR, the lowest rate then cycles around the highest recent throughput,
//! and each cycle repeats the test.

use std::time::Duration;

/// An interval is long enough for its throughput to average over pauses and changes of the delay.
const INTERVAL_ROUNDS: u32 = 6;
const MIN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_INTERVAL: Duration = Duration::from_millis(600);
const HISTORY_INTERVALS: usize = 12;
const CRUISING_INTERVALS: u8 = 4;
/// The intervals without another test, after the first one has shown that the congestion is the node's own.
const COOLDOWN_INTERVALS: u8 = 20;
/// Congestion lasts if it covers this share of an interval's time, or if this share of its bytes is late.
const MIN_CONGESTED_SHARE: f64 = 0.25;
const MIN_LATE_SHARE: f64 = 0.75;
/// It also lasts at this loss, whose penalty is about to outweigh any growth. A moving average would carry the loss before a
/// test into it, and swing with each lost datagram at a low rate.
const MIN_LOST_SHARE: f64 = 0.02;
/// The share of time before and in the first test.
const MIN_FOREIGN_SHARE: f64 = 0.6;
/// One throughput exceeds another from this ratio on.
const MIN_EXCESS_RATIO: f64 = 1.1;

/// Sums over a period.
#[derive(Clone, Copy, Default, derive_more::AddAssign)]
pub(super) struct Totals {
    pub seconds: f64,
    pub congested_seconds: f64,
    pub admitted_bytes: f64,
    pub delivered_bytes: f64,
    pub late_bytes: f64,
    pub lost_bytes: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Phase {
    #[default]
    Inactive,
    /// The controller has one more interval to follow a capacity that has fallen.
    Waiting,
    /// It lasts while the link delivers more than is admitted.
    Draining,
    /// It precedes the first test, at the same rate. The node's own queue still drains, and the losses of its overflow are still
    /// reported, so this interval can only show that the congestion has ended.
    Settling,
    /// The node has no queue of its own, and makes none.
    Testing,
    Probing,
    /// The previous interval has raised the throughput.
    Growing,
    /// It has this many intervals left.
    Cruising(u8),
}

#[derive(smart_default::SmartDefault)]
pub(super) struct Fallback {
    phase: Phase,
    /// The congestion has outlasted a lower rate.
    is_foreign: bool,
    cooldown_count: u8,
    /// The throughput of the latest intervals, or 0 for those without lasting congestion.
    history: [f64; HISTORY_INTERVALS],
    previous_throughput: f64,
    pub min_rate: f64,
    /// Most bytes wait in their sessions' send buffers, where priorities have no effect.
    pub is_late: bool,
    interval: Totals,
    /// Those of the previous and the current interval.
    #[default([Duration::ZERO, Duration::MAX])]
    min_round_trips: [Duration; 2],
}

impl Fallback {
    /// Whether transfers are left to the congestion control of their paths, within wide limits.
    pub fn is_active(&self) -> bool {
        self.is_foreign && self.phase != Phase::Testing
    }

    pub fn find_max_rate(&self) -> Option<f64> {
        ((self.is_late || self.is_testing()) && self.min_rate > 0.0).then_some(self.min_rate)
    }

    fn is_testing(&self) -> bool {
        matches!(self.phase, Phase::Settling | Phase::Testing)
    }

    pub fn find_peak_throughput(&self) -> f64 {
        self.history.into_iter().fold(0.0, f64::max)
    }

    pub fn min_round_trip(&self) -> Duration {
        self.min_round_trips[0]
    }

    pub fn add_pause(&mut self, duration: Duration) {
        let seconds = duration.as_secs_f64();
        self.interval += Totals { seconds, congested_seconds: seconds, ..Totals::default() };
    }

    pub fn add_period(&mut self, period: Totals, round_trip: Duration, peak_round_trip: Duration) {
        self.interval += period;
        self.min_round_trips[1] = self.min_round_trips[1].min(round_trip);
        let length = (INTERVAL_ROUNDS * peak_round_trip).clamp(MIN_INTERVAL, MAX_INTERVAL);
        if self.interval.seconds >= length.as_secs_f64() {
            self.min_round_trips = [self.min_round_trips[1], Duration::MAX];
            self.finish_interval();
        }
    }

    fn finish_interval(&mut self) {
        let Totals { seconds, congested_seconds, admitted_bytes, delivered_bytes, late_bytes, lost_bytes } =
            std::mem::take(&mut self.interval);
        // Acknowledgements arrive in bursts, so a throughput above the admitted rate must last for two intervals.
        let previous_throughput = std::mem::replace(&mut self.previous_throughput, delivered_bytes / seconds);
        let throughput = (delivered_bytes / seconds).min(previous_throughput.max(admitted_bytes / seconds));
        let peak_throughput = self.find_peak_throughput();
        self.is_late = late_bytes > MIN_LATE_SHARE * delivered_bytes;
        let is_first_test = self.is_testing() && !self.is_foreign;
        let (is_late, is_lossy) = (self.is_late, lost_bytes > MIN_LOST_SHARE * delivered_bytes);
        let lasts_for =
            |share: f64| is_late || (delivered_bytes > 0.0 && (is_lossy || congested_seconds > share * seconds));
        let is_congested = lasts_for(if is_first_test { MIN_FOREIGN_SHARE } else { MIN_CONGESTED_SHARE });
        let is_drained = delivered_bytes <= MIN_EXCESS_RATIO * admitted_bytes;
        let is_own = is_first_test && !is_congested;
        self.cooldown_count = if is_own { COOLDOWN_INTERVALS } else { self.cooldown_count.saturating_sub(1) };
        // Full send buffers take seconds to drain, and payloads cannot wait for a test behind them.
        self.is_foreign |= is_late && self.phase == Phase::Draining;
        let may_be_foreign = self.is_foreign || (self.cooldown_count == 0 && lasts_for(MIN_FOREIGN_SHARE));
        self.phase = match self.phase {
            _ if !is_congested => Phase::Inactive,
            Phase::Inactive if peak_throughput == 0.0 => Phase::Waiting,
            Phase::Draining if is_drained && self.is_foreign => Phase::Testing,
            Phase::Draining if is_drained && may_be_foreign => Phase::Settling,
            Phase::Settling => Phase::Testing,
            Phase::Testing => Phase::Probing,
            Phase::Probing | Phase::Growing if throughput > MIN_EXCESS_RATIO * peak_throughput => Phase::Growing,
            Phase::Probing | Phase::Growing => Phase::Cruising(CRUISING_INTERVALS),
            Phase::Cruising(count @ 2..) => Phase::Cruising(count - 1),
            Phase::Inactive | Phase::Waiting | Phase::Draining | Phase::Cruising(_) => Phase::Draining,
        };
        self.is_foreign = is_congested && (self.is_foreign || self.phase == Phase::Probing);
        let gain = match self.phase {
            Phase::Inactive | Phase::Waiting => 0.0,
            Phase::Draining | Phase::Settling | Phase::Testing => 0.7,
            Phase::Cruising(_) => 0.9,
            // A smaller step would drown in the noise of a lossy link, but late bytes show that there is no room for it.
            Phase::Probing | Phase::Growing if !is_late => 2.0,
            Phase::Probing => 1.25,
            Phase::Growing => 1.5,
        };
        // The link's capacity has fallen.
        if 2.0 * delivered_bytes < admitted_bytes {
            self.history.fill(0.0);
        }
        self.history.rotate_right(1);
        self.history[0] = if gain > 0.0 { throughput } else { 0.0 };
        self.min_rate = gain * self.find_peak_throughput();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds an interval in which the link delivers what is admitted.
    fn add_interval(fallback: &mut Fallback, congested_share: f64, lost_share: f64) {
        let seconds = MIN_INTERVAL.as_secs_f64();
        let bytes = seconds * fallback.find_max_rate().unwrap_or(11e6);
        let period = Totals {
            seconds,
            congested_seconds: congested_share * seconds,
            admitted_bytes: bytes,
            delivered_bytes: bytes,
            late_bytes: 0.0,
            lost_bytes: lost_share * bytes,
        };
        fallback.add_period(period, Duration::ZERO, Duration::ZERO);
    }

    /// Returns whether the fallback starts if the signs of an overflow outlast it by `interval_count` at the lower rate.
    fn is_active_after(interval_count: usize, congested_share: f64, lost_share: f64) -> bool {
        let mut fallback = Fallback::default();
        (0..2).for_each(|_| add_interval(&mut fallback, 1.0, 0.0));
        add_interval(&mut fallback, 1.0, 0.1);
        assert!(fallback.find_max_rate().is_some(), "the rate is not lowered");
        (0..interval_count).for_each(|_| add_interval(&mut fallback, congested_share, lost_share));
        fallback.is_active()
    }

    #[test]
    fn take_only_signs_that_outlast_the_nodes_own_overflow_for_foreign() {
        for (congested_share, lost_share) in [(0.0, 0.08), (0.65, 0.0)] {
            assert_eq!([1, 2].map(|count| is_active_after(count, congested_share, lost_share)), [false, true]);
        }
    }
}
