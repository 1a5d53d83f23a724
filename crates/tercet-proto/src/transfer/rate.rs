//! The rate at which a node admits transfers in one direction: the link's [`Capacity`] times a gain.
//!
//! The gain steers the queueing delay toward a target above the [`ForeignDelay`]. The [`Fallback`] bounds the result.

use std::time::Duration;

use super::capacity::{Capacity, INITIAL_RATE, MIN_RATE, update_average};
use super::fallback::{Fallback, Totals};
use super::foreign_delay::ForeignDelay;
use crate::Time;

/// A round lasts a round trip, and at least a few ticks of the runtime's timer.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(4);
const UPDATES_PER_ROUND: u32 = 4;
/// The gain would reach the target delay in this many rounds.
const CORRECTION_ROUNDS: f64 = 2.5;
/// A longer delay of the node's own lengthens the rounds. Only a part of it counts in the correction, which would otherwise
/// need longer to drain a longer queue.
const LONG_DELAY_SECONDS: f64 = 0.004;
const LONG_DELAY_DISCOUNT: f64 = 0.6;
const MIN_GAIN: f64 = 0.25;
/// The target adds this share of the foreign delay. With the depth of a drain, it leaves other flows about half of the link.
const FOREIGN_SHARE: f64 = 0.5;
/// Below this share of the target, the queue is empty.
const EMPTY_SHARE: f64 = 0.4;
const MAX_QUEUED_VELOCITY: f64 = 0.15;
/// This loss rate halves the target, the velocity and `MAX_ACK_EXCESS`.
const REFERENCE_LOSS_RATE: f64 = 0.01;
/// As in NADA, the penalty for loss is quadratic, so that a low random loss costs little.
const LOSS_PENALTY: f64 = 35.0;
const MAX_LOSS_PENALTY: f64 = 0.3;
/// Acknowledgements that exceed the admitted rate by more than this share were compressed by a stall.
const MAX_ACK_EXCESS: f64 = 0.6;
/// A queue may be foreign if it outlasts this many withheld rounds, and this decline of the capacity.
const DRAIN_WITHHELD_ROUNDS: f64 = 0.8;
const DRAIN_DECLINE: f64 = 0.05;
/// If the link delivers less of the estimate, a drain would not empty the node's own queue.
const MIN_DELIVERED_SHARE: f64 = 0.8;
const MIN_QUEUE_DEPTH: Duration = Duration::from_millis(1);
/// Transfers use no more of a deeper queue than this.
pub(super) const MAX_QUEUE_DEPTH: Duration = Duration::from_millis(8);
/// The relative changes of `queue_depth` and of the peaks in each round.
const DEPTH_GROWTH: f64 = 0.008;
const PEAK_DECAY: f64 = 0.1;
/// After this time without a sample, transfers may use other paths.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);
/// The share of an Ethernet link that carries a connection's bytes, at an MTU of 1,500.
const PAYLOAD_SHARE: f64 = 0.94;

/// What sessions have observed during a period.
#[derive(Clone, Copy, Default)]
pub(super) struct Observations {
    /// The lowest queueing delay, which ignores a delay that only some peers have.
    pub min_delay: Option<Duration>,
    /// The minimum and the sum of the samples' round trips without their queueing delays, and their number.
    pub min_base: Option<Duration>,
    pub base_sum: Duration,
    pub sample_count: u32,
    pub max_delay: Duration,
    pub has_datagram_sample: bool,
    /// Refunds can make it negative.
    pub admitted_bytes: isize,
    pub delivered_bytes: usize,
    /// The further delivered bytes of paced grants.
    pub paced_bytes: usize,
    /// The delivered bytes that have waited in their own paths.
    pub late_bytes: usize,
    pub lost_bytes: u64,
    /// Otherwise only connections have lost them.
    pub has_lost_datagram: bool,
    /// A session holds far more admitted bytes than its limit.
    pub has_backlog: bool,
}

impl Observations {
    pub fn from_sample(delay: Duration, round_trip: Duration) -> Self {
        let base_sum = round_trip.saturating_sub(delay);
        Self {
            min_delay: Some(delay),
            min_base: Some(base_sum),
            base_sum,
            sample_count: 1,
            max_delay: delay,
            ..Self::default()
        }
    }

    /// Returns the lowest delay, and the mean round trip with that delay.
    fn find_delays(&self) -> Option<(Duration, Duration)> {
        self.min_delay.map(|delay| (delay, self.base_sum / self.sample_count + delay))
    }

    pub fn merge(&mut self, other: Self) {
        self.min_delay = self.min_delay.into_iter().chain(other.min_delay).min();
        self.min_base = self.min_base.into_iter().chain(other.min_base).min();
        self.base_sum += other.base_sum;
        self.sample_count += other.sample_count;
        self.late_bytes += other.late_bytes;
        self.max_delay = self.max_delay.max(other.max_delay);
        self.has_datagram_sample |= other.has_datagram_sample;
        self.admitted_bytes += other.admitted_bytes;
        self.delivered_bytes += other.delivered_bytes;
        self.paced_bytes += other.paced_bytes;
        self.lost_bytes += other.lost_bytes;
        self.has_lost_datagram |= other.has_lost_datagram;
        self.has_backlog |= other.has_backlog;
    }
}

#[derive(smart_default::SmartDefault)]
pub(super) struct RateController {
    #[default(INITIAL_RATE)]
    pub rate: f64,
    #[default(f64::MAX)]
    max_rate: f64,
    capacity: Capacity,
    /// Averages of the delivered bytes per second, of the admitted share of the rate, and of the lost share.
    throughput: f64,
    usage: f64,
    loss_rate: f64,
    /// The sum of the gain's reductions, in rounds, since the delay was last below its target.
    withheld_rounds: f64,
    foreign_delay: ForeignDelay,
    pub fallback: Fallback,
    updated_at: Time,
    sampled_at: Option<Time>,
    pub observations: Observations,
    /// The delay and the round trip of the latest period that had a sample.
    delays: (Duration, Duration),
    /// The highest of the recent periods' round trips.
    pub peak_round_trip: Duration,
    /// The highest of the recent delays. A loss is reported a round trip after its queue has started to drain.
    peak_delay: Duration,
    /// The delay at which the link's queue overflows.
    #[default(MAX_QUEUE_DEPTH)]
    pub queue_depth: Duration,
    /// An average of the delay, which one late sample does not raise much.
    pub standing_delay_seconds: f64,
    /// How long a new rate takes to reach the link, since paced grants keep theirs.
    pub lag: Duration,
}

impl RateController {
    /// `link_mbit_per_s` is 0 if the rate is unknown.
    pub fn new(link_mbit_per_s: u32) -> Self {
        let mut controller = Self::default();
        if link_mbit_per_s > 0 {
            controller.max_rate = PAYLOAD_SHARE * f64::from(link_mbit_per_s) * 1e6 / 8.0;
            controller.raise_rate(controller.max_rate);
        }
        controller
    }

    /// Only the fallback can make up for a pause, so only it counts that time.
    pub fn skip_pause(&mut self, duration: Duration) {
        self.fallback.add_pause(duration);
        self.updated_at = self.updated_at + duration;
    }

    pub fn get_estimate(&self) -> f64 {
        self.capacity.estimate
    }

    /// Whether the latest samples show a queue on the node's link.
    pub fn has_queue(&self) -> bool {
        self.delays.0 >= MIN_QUEUE_DEPTH.mul_f64(EMPTY_SHARE)
    }

    /// Whether the link's queue stays above its target, whoever's bytes it holds.
    pub fn has_long_queue(&self) -> bool {
        self.standing_delay_seconds > self.compute_base_target()
    }

    pub fn find_base_round_trip(&self) -> Duration {
        self.delays.1.saturating_sub(self.delays.0)
    }

    pub fn find_round_duration(&self) -> Duration {
        (self.delays.1 + self.lag).max(MIN_ROUND_DURATION)
    }

    /// Discards what was learned about a bottleneck that a transfer of `rate` has not shared.
    pub fn raise_rate(&mut self, rate: f64) {
        let Self { updated_at, sampled_at, max_rate, .. } = *self;
        let rate = rate.min(max_rate);
        let capacity = Capacity::new(rate);
        *self = Self { rate, max_rate, capacity, throughput: rate, updated_at, sampled_at, ..Self::default() };
    }

    /// Adjusts the rate if a period has ended.
    pub fn update_rate(&mut self, now: Time) {
        let (delay, round_trip) = self.observations.find_delays().unwrap_or(self.delays);
        let (duration, round_duration) = (now - self.updated_at, (round_trip + self.lag).max(MIN_ROUND_DURATION));
        if duration < round_duration / UPDATES_PER_ROUND {
            return;
        }
        let observations = self.observations;
        if observations.min_delay.is_some()
            && self.sampled_at.replace(now).is_none_or(|time| now - time > RESTART_TIMEOUT)
        {
            self.capacity.restart(self.find_base_round_trip(), round_trip - delay);
        }
        (self.updated_at, self.delays) = (now, (delay, round_trip));
        let (rounds, round_seconds) =
            (duration.div_duration_f64(round_duration).min(1.0), round_duration.as_secs_f64());
        // Admitted bytes accumulate behind a long queue. TCP hides their losses, and its full buffers stop the admission.
        let is_overloaded = self.observations.has_backlog && delay > 2 * MAX_QUEUE_DEPTH;
        self.update_averages(duration.as_secs_f64(), rounds, is_overloaded);
        if is_overloaded {
            // TCP's buffers refill the queue during a drain, which then measures the node's own delay.
            self.foreign_delay = ForeignDelay::default();
        }
        self.foreign_delay.add_sample(delay.as_secs_f64(), rounds, round_seconds);
        // Other periods show what the program or the CPU allowed, or that the peers have stopped.
        let is_answered = self.sampled_at.is_some_and(|time| now - time < 2 * round_duration);
        let used_rounds = if self.usage > 0.5 && is_answered { rounds } else { 0.0 };
        let loss_factor = REFERENCE_LOSS_RATE / (REFERENCE_LOSS_RATE + self.loss_rate);

        let base_target = self.compute_base_target();
        let target = loss_factor * (base_target + FOREIGN_SHARE * self.foreign_delay.seconds);
        let own_delay = delay.as_secs_f64() - self.foreign_delay.seconds;
        let loss_penalty = (LOSS_PENALTY * self.loss_rate.powi(2)).min(MAX_LOSS_PENALTY);
        let long_delay = (own_delay - LONG_DELAY_SECONDS).max(0.0);
        let correction_seconds = CORRECTION_ROUNDS * (round_seconds - LONG_DELAY_DISCOUNT * long_delay);
        let correction = (target - own_delay) / correction_seconds - loss_penalty;
        let is_queue_standing = correction < 0.0 && !self.foreign_delay.is_draining();
        self.withheld_rounds = if is_queue_standing { self.withheld_rounds - correction * used_rounds } else { 0.0 };

        let full_throughput = self.throughput / self.usage.clamp(0.5, 1.0);
        let mut velocity = loss_factor * self.capacity.compute_velocity();
        if own_delay < EMPTY_SHARE * target && correction > 0.0 {
            self.capacity.record_empty_queue(used_rounds);
        } else {
            velocity = velocity.min(loss_factor * MAX_QUEUED_VELOCITY);
            self.capacity.record_queue(full_throughput, used_rounds, self.withheld_rounds);
        }
        // Behind a standing queue, a throughput above the estimate is a burst of acknowledgements.
        if own_delay <= target + LONG_DELAY_SECONDS / 2.0 {
            let max_throughput = (1.0 + loss_factor * MAX_ACK_EXCESS) * self.usage * self.rate;
            self.capacity.raise_estimate(self.throughput.min(max_throughput), rounds, velocity);
        }

        // The node's own queue shrinks without a decline of the throughput.
        let is_unresponsive =
            self.withheld_rounds > DRAIN_WITHHELD_ROUNDS && self.capacity.compute_growth() < -DRAIN_DECLINE;
        let can_drain = !is_overloaded && full_throughput > MIN_DELIVERED_SHARE * self.capacity.estimate;
        if can_drain && (is_unresponsive || self.foreign_delay.is_expired()) {
            self.foreign_delay.start_drain();
        }
        let gain = self.foreign_delay.limit_gain((1.0 + correction + velocity).max(MIN_GAIN));
        // A rate that is hardly used limits nothing. Without any queue, late bytes wait for their sources.
        let has_signs = own_delay > 3.0 * target + LONG_DELAY_SECONDS;
        let period = Totals {
            seconds: duration.as_secs_f64(),
            congested_seconds: if has_signs && self.usage > 0.25 { duration.as_secs_f64() } else { 0.0 },
            admitted_bytes: observations.admitted_bytes as f64,
            delivered_bytes: observations.delivered_bytes as f64,
            lost_bytes: if self.usage > 0.25 { observations.lost_bytes as f64 } else { 0.0 },
            late_bytes: if observations.max_delay >= MIN_QUEUE_DEPTH { observations.late_bytes as f64 } else { 0.0 },
        };
        self.fallback.add_period(period, round_trip, self.peak_round_trip);
        self.set_gain(gain);
    }

    /// Returns the seconds of queueing delay to keep on a link without losses or other traffic.
    fn compute_base_target(&self) -> f64 {
        (self.queue_depth / 9 + self.find_base_round_trip() / 10).as_secs_f64()
    }

    /// Keeps the rate within the fallback's bounds, and within the configured rate.
    fn set_gain(&mut self, gain: f64) {
        let max_rate = self.fallback.find_max_rate().unwrap_or(f64::MAX).max(MIN_RATE);
        // TCP hides the losses of late bytes, so nothing else lowers the estimate.
        if self.fallback.is_late {
            self.capacity.estimate = self.capacity.estimate.min(max_rate);
        }
        self.rate =
            (gain * self.capacity.estimate).max(self.fallback.min_rate).clamp(MIN_RATE, max_rate).min(self.max_rate);
    }

    /// Consumes the observations of a period of `seconds`, which are `rounds` rounds.
    fn update_averages(&mut self, seconds: f64, rounds: f64, is_overloaded: bool) {
        let Observations { admitted_bytes, delivered_bytes, max_delay, lost_bytes, has_lost_datagram, .. } =
            std::mem::take(&mut self.observations);
        let (round_trip, usage) = (self.delays.1, admitted_bytes as f64 / (self.rate * seconds));
        // Lost bytes fill the limit on bytes in flight, which then admits much less than the rate.
        let is_blocked = is_overloaded || (lost_bytes > 0 && usage > 0.125);
        update_average(&mut self.usage, if is_blocked { 1.0 } else { usage }, rounds);
        update_average(&mut self.throughput, delivered_bytes as f64 / seconds, rounds);
        // The lag must not prolong the memory of a loss.
        let rounds = (seconds / round_trip.max(MIN_ROUND_DURATION).as_secs_f64()).min(1.0);
        update_average(&mut self.standing_delay_seconds, self.delays.0.min(MIN_ROUND_DURATION).as_secs_f64(), rounds);
        let lost_share = (lost_bytes as f64 / (self.capacity.estimate * seconds)).min(1.0);
        update_average(&mut self.loss_rate, lost_share, rounds / 8.0);
        let decay = 1.0 - PEAK_DECAY * rounds;
        self.peak_round_trip = round_trip.max(self.peak_round_trip.mul_f64(decay));
        let grown_depth = self.queue_depth.mul_f64(1.0 + DEPTH_GROWTH * rounds);
        // TCP causes some loss at the link of each slower peer.
        let has_overflowed = has_lost_datagram || (lost_bytes > 0 && self.loss_rate > REFERENCE_LOSS_RATE);
        // Pings leave some periods without a sample.
        let max_delay = if self.lag.is_zero() { max_delay } else { max_delay.max(self.delays.0) };
        self.peak_delay = max_delay.max(self.peak_delay.mul_f64(decay));
        let overflow_depth = max_delay.max(self.peak_delay.max(self.queue_depth) / 2);
        let queue_depth = if has_overflowed { overflow_depth } else { grown_depth };
        self.queue_depth = queue_depth.clamp(MIN_QUEUE_DEPTH, MAX_QUEUE_DEPTH);
    }
}
