//! The limit on a node's bytes in flight in one direction, which follows the queueing delay and the loss rate.

use std::time::Duration;

use crate::Time;
use crate::config::{KIB, MIB};

pub(super) const INITIAL_LIMIT_BYTES: usize = 512 * KIB;
const MIN_LIMIT_BYTES: usize = 32 * KIB;
/// The limit grows beyond this only if the throughput needs it.
const MIN_CEILING_BYTES: usize = 2 * MIB;
const MIN_GRANT_BYTES: usize = 8 * KIB;
const TARGET_DELAY: Duration = Duration::from_millis(2);
/// A higher loss rate indicates a queue that overflows before it reaches `TARGET_DELAY`.
const MAX_LOSS_RATE: f64 = 0.03;
/// The throughput is measured over this many adjustments, which averages out bursts.
const ROUNDS_PER_RATE_SAMPLE: u32 = 8;

pub(super) struct InFlightLimit {
    byte_count: usize,
    round: Round,
    /// The highest throughput, in bytes per second.
    peak_rate: Option<f64>,
    rate_sample: RateSample,
}

/// The observations between two adjustments. Minimums over all sessions ignore a delay that only some peers have.
struct Round {
    start: Time,
    min_round_trip: Duration,
    min_delay: Duration,
    was_limited: bool,
    transferred_bytes: usize,
    lost_bytes: usize,
}

#[derive(Default)]
struct RateSample {
    byte_count: usize,
    duration: Duration,
    round_count: u32,
}

impl Round {
    fn new(start: Time) -> Self {
        Self {
            start,
            min_round_trip: Duration::MAX,
            min_delay: Duration::MAX,
            was_limited: false,
            transferred_bytes: 0,
            lost_bytes: 0,
        }
    }
}

impl Default for InFlightLimit {
    fn default() -> Self {
        Self::new(Time::ZERO)
    }
}

impl InFlightLimit {
    pub fn new(now: Time) -> Self {
        Self {
            byte_count: INITIAL_LIMIT_BYTES,
            round: Round::new(now),
            peak_rate: None,
            rate_sample: RateSample::default(),
        }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// A grant leaves as one burst, so it is a small part of a partition's `share`, unless small grants would cost too
    /// much CPU time at the link's rate.
    pub fn compute_grant_size(&self, share: usize) -> usize {
        let efficient_size = (self.peak_rate.unwrap_or(0.0) * TARGET_DELAY.as_secs_f64() / 8.0) as usize;
        efficient_size.clamp(share / 16, share).max(MIN_GRANT_BYTES)
    }

    pub fn record_transfer(&mut self, byte_count: usize) {
        self.rate_sample.byte_count += byte_count;
        self.round.transferred_bytes += byte_count;
    }

    pub fn record_loss(&mut self, byte_count: usize) {
        self.round.lost_bytes += byte_count;
    }

    /// `base` is the round trip without queueing. `is_limited` tells whether sessions wait for the limit.
    pub fn add_round_trip(&mut self, now: Time, sample: Duration, base: Duration, is_limited: bool) {
        let round = &mut self.round;
        round.min_round_trip = round.min_round_trip.min(sample);
        round.min_delay = round.min_delay.min(sample.saturating_sub(base));
        round.was_limited |= is_limited;
        if now >= round.start + round.min_round_trip + TARGET_DELAY {
            let round = std::mem::replace(round, Round::new(now));
            self.update_peak_rate(now - round.start);
            self.adjust_limit(&round);
        }
    }

    fn update_peak_rate(&mut self, elapsed: Duration) {
        self.rate_sample.duration += elapsed;
        self.rate_sample.round_count += 1;
        if self.rate_sample.round_count == ROUNDS_PER_RATE_SAMPLE {
            let RateSample { byte_count, duration, .. } = std::mem::take(&mut self.rate_sample);
            self.peak_rate = Some((byte_count as f64 / duration.as_secs_f64()).max(self.peak_rate.unwrap_or(0.0)));
        }
    }

    fn adjust_limit(&mut self, round: &Round) {
        let [round_trip, delay, target] =
            [round.min_round_trip, round.min_delay, TARGET_DELAY].map(|time| time.as_secs_f64());
        let current = self.byte_count as f64;
        // An adjustment shows only in the round after the next, so each corrects a quarter of the error.
        let mut limit = current * (1.0 + (target - delay) / (round_trip + target) / 4.0);
        let loss_rate = round.lost_bytes as f64 / round.transferred_bytes.max(1) as f64;
        if loss_rate > MAX_LOSS_RATE {
            // Loss that remains near the bandwidth-delay product is not caused by the limit.
            let floor = 1.5 * self.peak_rate.unwrap_or(0.0) * round_trip;
            limit = limit.min(floor.max(current * (1.0 - loss_rate.min(0.25))));
        }
        if let Some(rate) = self.peak_rate {
            // Delay or loss that remains at three quarters of the peak rate has another cause than these transfers.
            limit = limit.max(0.75 * rate * round_trip);
            // If the CPU is the bottleneck, no delay stops the growth.
            limit = limit.min((4.0 * rate * (round_trip + target)).max(MIN_CEILING_BYTES as f64));
        }
        if limit < current || round.was_limited {
            self.byte_count = (limit as usize).max(MIN_LIMIT_BYTES);
        }
    }
}
