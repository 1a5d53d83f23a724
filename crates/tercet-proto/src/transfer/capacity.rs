//! The capacity that the link has for this node, in bytes per second.
//!
//! It follows the throughput: upward always, and downward only behind a standing queue. Weights of averages are for one round.

use std::time::Duration;

pub(super) const MIN_RATE: f64 = 250e3;
const INITIAL_ESTIMATE: f64 = 12.5e6;
/// The estimate of an unknown path keeps at most this many bytes in flight.
const INITIAL_WINDOW_BYTES: f64 = 256e3;
const INITIAL_GROWTH: f64 = 1.0;
pub(super) const INITIAL_RATE: f64 = INITIAL_ESTIMATE * (1.0 + VELOCITY_PER_GROWTH * INITIAL_GROWTH);
const RISE_WEIGHT: f64 = 0.15;
const RISE_WEIGHT_PER_VELOCITY: f64 = 4.0;
/// For each withheld round.
const FALL_WEIGHT: f64 = 0.3;
const MAX_FALL_WEIGHT: f64 = 0.75;
const PAST_WEIGHT: f64 = 0.1;
/// The share of `past_estimate` that is lost in each round with an empty queue.
const EMPTY_QUEUE_DECAY: f64 = 0.035;
const VELOCITY_PER_GROWTH: f64 = 0.25;
const MAX_GROWTH: f64 = 4.0;

#[derive(smart_default::SmartDefault)]
pub(super) struct Capacity {
    #[default(INITIAL_ESTIMATE)]
    pub estimate: f64,
    /// A slow average of `estimate`.
    #[default(INITIAL_ESTIMATE / (1.0 + INITIAL_GROWTH))]
    past_estimate: f64,
}

impl Capacity {
    pub fn new(estimate: f64) -> Self {
        Self { estimate, past_estimate: estimate / (1.0 + INITIAL_GROWTH) }
    }

    /// Keeps the bytes in flight from growing with the round trip. A long one would otherwise overflow the link's queue for
    /// as long as the first feedback takes.
    pub fn restart(&mut self, previous_round_trip: Duration, round_trip: Duration) {
        let window = (2.0 * self.estimate * previous_round_trip.as_secs_f64()).max(INITIAL_WINDOW_BYTES);
        let estimate = (window / round_trip.as_secs_f64()).max(MIN_RATE);
        if estimate < self.estimate {
            *self = Self::new(estimate);
        }
    }

    pub fn compute_growth(&self) -> f64 {
        self.estimate / self.past_estimate - 1.0
    }

    /// Returns what recent growth adds to the gain, so that growth accelerates until it meets the link's limit.
    pub fn compute_velocity(&self) -> f64 {
        VELOCITY_PER_GROWTH * self.compute_growth().clamp(0.0, MAX_GROWTH)
    }

    pub fn raise_estimate(&mut self, throughput: f64, rounds: f64, velocity: f64) {
        let sample = throughput.max(self.estimate);
        update_average(
            &mut self.estimate,
            sample,
            rounds * (RISE_WEIGHT + RISE_WEIGHT_PER_VELOCITY * velocity).min(1.0),
        );
    }

    pub fn record_empty_queue(&mut self, rounds: f64) {
        let decayed = self.past_estimate.min(self.estimate) * (1.0 - EMPTY_QUEUE_DECAY * rounds);
        self.past_estimate = decayed.max(self.estimate / (1.0 + MAX_GROWTH));
    }

    /// The longer the queue has stood, the more `throughput` is the link's limit.
    pub fn record_queue(&mut self, throughput: f64, rounds: f64, withheld_rounds: f64) {
        let (sample, weight) =
            (throughput.max(MIN_RATE).min(self.estimate), (FALL_WEIGHT * withheld_rounds).min(MAX_FALL_WEIGHT));
        let past_weight = PAST_WEIGHT + if self.past_estimate < self.estimate { weight } else { 0.0 };
        update_average(&mut self.past_estimate, self.estimate, rounds * past_weight);
        update_average(&mut self.estimate, sample, rounds * weight);
    }
}

pub(super) fn update_average(average: &mut f64, sample: f64, weight: f64) {
    *average += weight * (sample - *average);
}
