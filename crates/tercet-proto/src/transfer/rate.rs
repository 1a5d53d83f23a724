//! The rate at which a node admits transfers in one direction (`journal/decisions/streams/transfer-rounds.md`).
//!
//! Once in each round, a proportional-integral controller steers the link's queue toward a target. The node's own queue shrinks
//! without a loss of throughput. Delay and loss that remain after such a loss are therefore foreign, and are tolerated for a while.

use std::time::Duration;

use crate::Time;
use crate::config::{KIB, MIB};

/// In bytes per second.
pub(super) const INITIAL_RATE: f64 = 12.5e6;
const MIN_RATE: f64 = 250e3;
/// The share of an Ethernet link that carries a connection's bytes, at an MTU of 1,500.
const PAYLOAD_SHARE: f64 = 0.94;
pub(super) const EFFICIENT_GRANT_BYTES: usize = 32 * KIB;
const MAX_GROWTH: f64 = 0.5;
const FLIGHT_FACTOR: f64 = 1.25;
const PEAK_DELAY_WEIGHT: f64 = 1.0;
const FLIGHT_SLACK_SECONDS: f64 = 0.012;
const MIN_FLIGHT_BYTES: f64 = 65536.0;
const BUSY_SLACK_SECONDS: f64 = 0.002;
const MIN_BUSY_BYTES: f64 = 2e6;
const BURST_SECONDS: f64 = 0.002;
const BURST_DELAY_WEIGHT: f64 = 1.0;
const PING_COUNT: f64 = 4.0;
const FOREIGN_GRANT_SHARE: f64 = 0.25;
const SKIPPED_PING_SHARE: f64 = 0.5;
const ROUND_FLIGHTS: f64 = 2.0;
const MIN_ROUND_SECONDS: f64 = 0.008;
const TARGET_GRANT_BYTES: f64 = 32768.0;
const GRANT_SECONDS: f64 = 0.001;
const MAX_GRANT_SECONDS: f64 = 0.003;
const LOSS_GRANT_FACTOR: f64 = 200.0;
const MAX_GRANT_DIVISOR: f64 = 4.0;
const TARGET_GRANT_SHARE: f64 = 0.9;
const MIN_TARGET_SECONDS: f64 = 0.0005;
const TARGET_ROUND_TRIP_SHARE: f64 = 0.25;
const MAX_TARGET_ROUND_TRIP_SECONDS: f64 = 0.005;
const FOREIGN_GAIN: f64 = 1.5;
const SLOW_LOSS_WEIGHT: f64 = 0.03;
const EMPTY_SHARE: f64 = 0.5;
const PEAK_DELAY_DECAY: f64 = 0.9;
const MIN_USAGE: f64 = 0.5;
const RISE_WEIGHT: f64 = 0.25;
const FALL_WEIGHT: f64 = 0.25;
const MAX_THROUGHPUT_RATIO: f64 = 1.5;
const RATIO_PER_GROWTH: f64 = 2.0;
const BUSY_THROUGHPUT_RATIO: f64 = 1.25;
const MIN_BUSY_RATE: f64 = 100e6;
const BUSY_DECAY: f64 = 0.9;
const UNUSED_DECAY: f64 = 0.75;
const PEAK_DECAY: f64 = 0.98;
const FOREIGN_SHARE: f64 = 0.7;
const MAX_FOREIGN_RATIO: f64 = 1.2;
const FOREIGN_GROWTH: f64 = 0.1;
const INTEGRAL_GAIN: f64 = 0.1;
const OVERSHOOT_ERROR: f64 = 0.1;
const MAX_LOSS_PENALTY: f64 = 0.1;
const MIN_FALL_FACTOR: f64 = 0.5;
const RECOVERY_WEIGHT: f64 = 0.5;
const MIN_DELIVERED_SHARE: f64 = 0.75;
const GROWTH_FACTOR: f64 = 1.5;
const MIN_GROWTH: f64 = 0.004;
const CONGESTED_GROWTH_DECAY: f64 = 0.25;
const GROWTH_DECAY: f64 = 0.75;
const PROPORTIONAL_GAIN: f64 = 0.5;

/// What sessions have observed during a period.
#[derive(Clone, Copy, Default, derive_more::AddAssign)]
pub(super) struct Observations {
    /// Refunds can make it negative.
    pub admitted_bytes: isize,
    pub delivered_bytes: usize,
    pub lost_bytes: usize,
    /// How often a transfer has waited for the limit on bytes in flight.
    pub blocked_count: usize,
    /// How often one has waited for its own path.
    pub slow_path_count: usize,
}

/// The answer to a ping. The lowest of a round counts, which ignores a delay that only some peers have.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sample {
    /// The peer is on the node's own machine, so it would hide the link's queue.
    pub is_local: bool,
    pub queue_delay: Duration,
    pub round_trip: Duration,
}

#[derive(smart_default::SmartDefault)]
pub(super) struct RateController {
    #[default(INITIAL_RATE)]
    pub rate: f64,
    #[default(f64::MAX)]
    max_rate: f64,
    /// The integral term: the rate at which the queue stays as it is.
    #[default(INITIAL_RATE)]
    capacity: f64,
    /// The relative growth of `capacity` in the next round with an empty queue.
    #[default(MAX_GROWTH)]
    growth: f64,
    throughput: f64,
    /// What the link has delivered while it had a queue.
    full_throughput: f64,
    peak_delay: f64,
    loss_rate: f64,
    slow_loss: f64,
    peak_capacity: f64,
    peak_throughput: f64,
    foreign_seconds: f64,
    tolerated_loss: f64,
    /// The sample of the latest round.
    sample: Sample,
    /// The base round trip of the latest grant's session.
    pub flow_round_trip: Duration,
    pub is_cpu_saturated: bool,

    round_start: Time,
    round_sample: Option<Sample>,
    observations: Observations,
}

impl RateController {
    /// `link_mbit_per_s` is 0 if the rate is unknown.
    pub fn new(link_mbit_per_s: u32) -> Self {
        let rate = PAYLOAD_SHARE * f64::from(link_mbit_per_s) * 1e6 / 8.0;
        if rate > 0.0 { Self { rate, max_rate: rate, capacity: rate, ..Self::default() } } else { Self::default() }
    }

    /// Returns the time that a byte stays in flight, with the delay that the node tolerates.
    pub fn compute_flight_time(&self) -> Duration {
        let Sample { queue_delay, round_trip, .. } = self.sample;
        let delay = queue_delay.max(Duration::from_secs_f64(self.compute_target()));
        round_trip.saturating_sub(queue_delay).max(self.flow_round_trip) + delay
    }

    /// The rate alone would let bytes accumulate behind a busy CPU, and leave as one burst.
    pub fn compute_max_in_flight(&self) -> usize {
        let seconds = FLIGHT_FACTOR * (self.compute_flight_time().as_secs_f64() + PEAK_DELAY_WEIGHT * self.peak_delay);
        let max_bytes = (self.rate * (seconds + FLIGHT_SLACK_SECONDS)).max(MIN_FLIGHT_BYTES);
        let busy_bytes = (self.throughput * (seconds + BUSY_SLACK_SECONDS)).max(MIN_BUSY_BYTES);
        (if self.is_cpu_saturated { max_bytes.min(busy_bytes) } else { max_bytes }) as usize
    }

    /// Returns how much of the link's unused time may still be granted. It covers the lateness of timers, and pauses.
    pub fn compute_max_burst(&self, has_waiters: bool) -> Duration {
        Duration::from_secs_f64(BURST_SECONDS + if has_waiters { self.peak_delay * BURST_DELAY_WEIGHT } else { 0.0 })
    }

    pub fn compute_ping_interval(&self) -> Duration {
        self.compute_round_duration() / PING_COUNT as u32
    }

    pub fn compute_grant_bytes(&self) -> usize {
        ((self.capacity * (self.compute_grant_seconds() + self.foreign_seconds * FOREIGN_GRANT_SHARE)) as usize)
            .clamp(4 * KIB, MIB)
    }

    pub fn add_observations(&mut self, now: Time, observations: Observations) {
        self.observations += observations;
        if now - self.round_start >= self.compute_round_duration()
            && let Some(sample) = self.round_sample
        {
            self.sample = sample;
            let gain = self.finish_round((now - self.round_start).as_secs_f64());
            self.capacity = self.capacity.min(self.max_rate).max(MIN_RATE);
            self.rate = (gain * self.capacity).min(self.max_rate);
            self.start_round(now);
        }
    }

    /// Ignores a ping that left before the latest change of the rate had taken effect.
    pub fn add_sample(&mut self, now: Time, sample: Sample) {
        if now.saturating_sub(sample.round_trip)
            >= self.round_start + self.compute_ping_interval().mul_f64(SKIPPED_PING_SHARE)
        {
            self.round_sample = self.round_sample.into_iter().chain([sample]).min();
        }
    }

    /// Discards the observations of the current round.
    pub fn start_round(&mut self, now: Time) {
        (self.round_start, self.round_sample, self.observations) = (now, None, Observations::default());
    }

    fn compute_round_duration(&self) -> Duration {
        self.compute_flight_time().mul_f64(ROUND_FLIGHTS).max(Duration::from_secs_f64(MIN_ROUND_SECONDS))
    }

    fn compute_grant_seconds(&self) -> f64 {
        (TARGET_GRANT_BYTES / self.capacity).clamp(GRANT_SECONDS, MAX_GRANT_SECONDS)
            / (1.0 + LOSS_GRANT_FACTOR * self.slow_loss).min(MAX_GRANT_DIVISOR)
    }

    /// Returns the delay that should remain in the link's queue just before a grant.
    fn compute_target(&self) -> f64 {
        (TARGET_GRANT_SHARE * self.compute_grant_seconds())
            .max(MIN_TARGET_SECONDS)
            .max(TARGET_ROUND_TRIP_SHARE * self.flow_round_trip.as_secs_f64().min(MAX_TARGET_ROUND_TRIP_SECONDS))
            + FOREIGN_GAIN * self.foreign_seconds
    }

    /// Adjusts `capacity` after a round of `seconds`, and returns the factor that yields the rate.
    fn finish_round(&mut self, seconds: f64) -> f64 {
        let Observations { admitted_bytes, delivered_bytes, lost_bytes, blocked_count, slow_path_count } =
            self.observations;
        let (delay, throughput) = (self.sample.queue_delay.as_secs_f64(), delivered_bytes as f64 / seconds);
        let error = ((self.compute_target() - delay) / self.compute_round_duration().as_secs_f64()).max(-1.0);
        let usage = admitted_bytes as f64 / seconds / self.rate;
        self.throughput += (throughput - self.throughput) / 2.0;
        let lost_share = lost_bytes as f64 / (lost_bytes + delivered_bytes).max(1) as f64;
        self.loss_rate += (lost_share - self.loss_rate) / 4.0;
        self.slow_loss += (lost_share - self.slow_loss) * SLOW_LOSS_WEIGHT;
        let is_lossy = lost_share.min(self.loss_rate) > self.tolerated_loss;
        let is_congested = error < 0.0 || is_lossy;
        let is_empty = !is_congested && delay < (self.compute_target() + self.foreign_seconds) * EMPTY_SHARE;
        self.peak_delay = delay.max(PEAK_DELAY_DECAY * self.peak_delay);
        let is_used = usage >= MIN_USAGE || blocked_count > 0 || (slow_path_count > 0 && is_congested);
        if self.throughput > self.full_throughput {
            self.full_throughput += (self.throughput - self.full_throughput) * RISE_WEIGHT;
        } else if is_used && !is_empty {
            self.full_throughput += (self.throughput - self.full_throughput) * FALL_WEIGHT;
        }
        let max_capacity =
            self.full_throughput.max(self.throughput) * (MAX_THROUGHPUT_RATIO + RATIO_PER_GROWTH * self.growth);
        if self.is_cpu_saturated
            && blocked_count > 0
            && self.capacity > BUSY_THROUGHPUT_RATIO * self.throughput.max(MIN_BUSY_RATE)
        {
            (self.capacity, self.growth) = (BUSY_DECAY * self.capacity, 0.0);
            return 1.0;
        }
        // Such a round shows what the program has offered.
        if !is_used {
            if is_congested && self.capacity > (2.0 * self.throughput).max(INITIAL_RATE) {
                (self.capacity, self.growth) = (self.capacity * UNUSED_DECAY, MAX_GROWTH);
            }
            return 1.0;
        }
        let decay = PEAK_DECAY;
        self.peak_capacity = self.capacity.max(decay * self.peak_capacity);
        self.peak_throughput = self.throughput.max(decay * self.peak_throughput);
        (self.foreign_seconds, self.tolerated_loss) = (decay * self.foreign_seconds, decay * self.tolerated_loss);

        let share = FOREIGN_SHARE;
        let is_reduced = self.capacity < share * self.peak_capacity
            && self.capacity < MAX_FOREIGN_RATIO * self.peak_throughput
            && self.throughput.max(throughput) < share * self.peak_throughput;
        if is_congested && (is_reduced || self.capacity <= MIN_RATE) {
            self.foreign_seconds = self.foreign_seconds.max(delay);
            self.tolerated_loss = self.tolerated_loss.max(2.0 * self.loss_rate);
            self.capacity = (self.capacity / share).min(max_capacity.max(self.capacity));
            (self.peak_capacity, self.peak_throughput, self.growth) = (self.capacity, self.throughput, FOREIGN_GROWTH);
            return 1.0;
        }
        let full_throughput = self.full_throughput.max(self.throughput);
        let mut capacity = self.capacity * (1.0 + INTEGRAL_GAIN * error);
        // The growth has overshot, or the link has become slower.
        if error < -OVERSHOOT_ERROR || is_lossy {
            let share = if is_lossy { 1.0 - lost_share.min(MAX_LOSS_PENALTY) } else { 1.0 };
            capacity = capacity.min((share * full_throughput).max(MIN_FALL_FACTOR * capacity));
        }
        if is_empty {
            capacity += self.growth * capacity + (self.full_throughput - capacity).max(0.0) * RECOVERY_WEIGHT;
        }
        self.growth =
            match is_empty && self.throughput.max(throughput) > MIN_DELIVERED_SHARE * usage.min(1.0) * self.rate {
                true => (GROWTH_FACTOR * self.growth + MIN_GROWTH).min(MAX_GROWTH),
                false => self.growth * if is_congested { CONGESTED_GROWTH_DECAY } else { GROWTH_DECAY },
            };
        self.capacity = capacity.min(max_capacity.max(self.capacity));
        1.0 + PROPORTIONAL_GAIN * error
    }
}
