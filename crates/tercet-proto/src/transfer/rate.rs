//! The rate at which a node admits transfers in one direction: the link's capacity times a gain.
//!
//! As in BBR, only measured throughput sets the capacity. Queueing delay and loss choose the gain, which has a lower bound.
//! If jitter, other traffic or a slow peer causes them, they therefore cost at most `1 - MIN_GAIN`, however long they last.

use std::time::Duration;

use smart_default::SmartDefault;

use super::capacity::{CapacityEstimator, MIN_RATE, PROBE_GAIN, Round};
use crate::Time;

/// A round lasts a round trip, and at least a few ticks of the runtime's timer.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(4);
const MIN_GAIN: f64 = 0.75;
/// A round below this gain hastens the next probe.
const THROTTLED_GAIN: f64 = 0.8;
/// The gain after `STARTUP_ROUNDS` rounds without a queue.
const STARTUP_GAIN: f64 = 2.0;
const STARTUP_ROUNDS: u32 = 8;
/// A round with a loss lowers the highest gain by this. The n-th round after it adds n times `LOSS_RECOVERY`.
const LOSS_DECREASE: f64 = 0.02;
const LOSS_RECOVERY: f64 = 0.0005;
/// Behind a queue, the rate is at most this multiple of the latest throughput, since the capacity may have fallen.
const MAX_OVERLOAD: f64 = 2.0;
const MIN_QUEUE_DEPTH: Duration = Duration::from_millis(1);
/// Transfers use no more of a deeper queue than this.
const MAX_QUEUE_DEPTH: Duration = Duration::from_millis(8);
/// The factors of `queue_depth` and `peak_round_trip` in each round.
const DEPTH_GROWTH: f64 = 1.003;
const ROUND_TRIP_DECAY: f64 = 0.9;

/// What sessions have observed during a period.
#[derive(Clone, Copy, Default)]
pub(super) struct Observations {
    /// The lowest queueing delay and the lowest round trip. Minimums ignore a delay that only some peers have.
    pub minimums: Option<(Duration, Duration)>,
    pub max_delay: Duration,
    /// Refunds can make it negative.
    pub admitted_bytes: isize,
    pub delivered_bytes: usize,
    pub has_loss: bool,
    /// A session holds far more admitted bytes than its limit.
    pub has_backlog: bool,
}

impl Observations {
    pub fn merge(&mut self, other: Self) {
        self.minimums = self.minimums.into_iter().chain(other.minimums).reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
        self.max_delay = self.max_delay.max(other.max_delay);
        self.admitted_bytes += other.admitted_bytes;
        self.delivered_bytes += other.delivered_bytes;
        self.has_loss |= other.has_loss;
        self.has_backlog |= other.has_backlog;
    }
}

#[derive(SmartDefault)]
pub(super) struct RateController {
    #[default(STARTUP_GAIN * CapacityEstimator::default().estimate())]
    rate: f64,
    capacity: CapacityEstimator,
    round_start: Time,
    pub round: Observations,
    /// Those of the latest round that had a sample.
    minimums: (Duration, Duration),
    /// The highest of the recent rounds' lowest round trips.
    peak_round_trip: Duration,
    /// The delay at which the link's queue overflows.
    #[default(MAX_QUEUE_DEPTH)]
    queue_depth: Duration,
    /// The rounds without a queue that remain until `STARTUP_GAIN` applies.
    startup_countdown: u32,
    /// The limit that losses have set.
    #[default(STARTUP_GAIN)]
    max_gain: f64,
    lossless_round_count: u8,
}

impl RateController {
    pub fn rate(&self) -> f64 {
        self.rate
    }

    pub fn peak_round_trip(&self) -> Duration {
        self.peak_round_trip
    }

    pub fn queue_depth(&self) -> Duration {
        self.queue_depth
    }

    /// Adjusts the rate if a round has ended.
    pub fn update_rate(&mut self, now: Time) {
        let (delay, round_trip) = self.round.minimums.unwrap_or(self.minimums);
        let (duration, min_duration) = (now - self.round_start, round_trip.max(MIN_ROUND_DURATION));
        if duration < min_duration {
            return;
        }
        let Observations { admitted_bytes, delivered_bytes, max_delay, has_loss, has_backlog, .. } =
            std::mem::take(&mut self.round);
        (self.round_start, self.minimums) = (now, (delay, round_trip));
        self.peak_round_trip = round_trip.max(self.peak_round_trip.mul_f64(ROUND_TRIP_DECAY));
        self.update_loss_limits(has_loss, max_delay);

        let target_delay = self.queue_depth / 6 + (round_trip - delay) / 8;
        let (seconds, admitted_bytes) = (duration.as_secs_f64(), admitted_bytes as f64);
        let is_overloaded = has_backlog && delay > 2 * MAX_QUEUE_DEPTH;
        let round = Round {
            seconds,
            admitted_bytes,
            delivered_bytes: delivered_bytes as f64,
            // Lost bytes fill the limit on bytes in flight, which then admits much less than the rate.
            is_limited: is_overloaded || admitted_bytes >= self.rate * seconds / if has_loss { 8.0 } else { 2.0 },
            has_backlog,
            is_overloaded,
            has_queue: has_loss || delay > target_delay,
            is_throttled: self.rate < THROTTLED_GAIN * self.capacity.estimate(),
        };
        let overloaded_throughput = self.capacity.add_round(round).filter(|_| round.has_queue);
        let max_rate =
            overloaded_throughput.map_or(f64::MAX, |throughput| (MAX_OVERLOAD * throughput).max(self.rate / 2.0));
        let remaining_rounds = self.startup_countdown.saturating_sub(round.is_limited.into());
        self.startup_countdown = if delay > target_delay / 2 { STARTUP_ROUNDS } else { remaining_rounds };

        // This gain reaches the target delay in four rounds.
        let delay_gain = 1.0 + (target_delay.as_secs_f64() - delay.as_secs_f64()) / (4 * min_duration).as_secs_f64();
        let gain = if self.startup_countdown == 0 { STARTUP_GAIN } else { delay_gain };
        let gain = gain.min(self.max_gain).max(if self.capacity.is_probing() { PROBE_GAIN } else { MIN_GAIN });
        self.rate = (gain * self.capacity.estimate()).min(max_rate).max(MIN_RATE);
    }

    fn update_loss_limits(&mut self, has_loss: bool, max_delay: Duration) {
        self.lossless_round_count = if has_loss { 0 } else { self.lossless_round_count.saturating_add(1) };
        let (max_gain, queue_depth) = if has_loss {
            (self.max_gain.min(1.0) - LOSS_DECREASE, max_delay.max(self.queue_depth / 2))
        } else {
            (
                self.max_gain + LOSS_RECOVERY * f64::from(self.lossless_round_count),
                self.queue_depth.mul_f64(DEPTH_GROWTH),
            )
        };
        self.max_gain = max_gain.clamp(MIN_GAIN, STARTUP_GAIN);
        self.queue_depth = queue_depth.clamp(MIN_QUEUE_DEPTH, MAX_QUEUE_DEPTH);
    }
}
