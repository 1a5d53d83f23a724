//! The rate at which a node admits transfers in one direction. It follows the queueing delay and the loss rate.

use std::time::Duration;

use super::capacity::CapacityEstimator;
use crate::Time;
use crate::io::SessionKey;

/// In bytes per second, as are all rates here.
pub(super) const INITIAL_RATE: f64 = 25e6;
const MIN_RATE: f64 = 250e3;
/// The queueing delay to keep, beyond an eighth of the round trip.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(2);
/// Below this rate the target delay grows, as in Swift: a node that sends little is not the cause of a short delay.
const FULL_SENSITIVITY_RATE: f64 = 10e6;
const MAX_TARGET_FACTOR: f64 = 25.0;
/// The exponents of a proportional-integral controller whose feedback takes two rounds.
const PROPORTIONAL_GAIN: f64 = 0.5;
const INTEGRAL_GAIN: f64 = 0.07;
/// What remains of the peak throughput after each round.
const PEAK_DECAY: f64 = 0.95;
/// After this many rounds without a queue, the increase doubles with each round.
const PROBE_ROUNDS: i32 = 8;
/// The link counts as lossy for this many rounds after a loss.
const LOSSY_ROUNDS: u32 = 128;
/// The increase in each of those rounds grows by this fraction of the rate.
const LOSSY_INCREASE: f64 = 0.001;
/// A steady delay that outlasts this many decreases belongs to other traffic.
const MAX_DELAYED_ROUNDS: u32 = 8;
/// Beside other traffic, the node's transfers react to loss as this many TCP flows would.
const EMULATED_FLOW_COUNT: f64 = 10.0;
const SEGMENT_BYTES: f64 = 1460.0;
/// Beside other traffic, one of this many rounds is a pause, which shows whether that traffic has ended.
const ROUNDS_PER_PAUSE: u32 = 48;

/// What sessions have observed during a period.
#[derive(Clone, Copy, Default)]
pub(super) struct Observations {
    /// The lowest queueing delay and the lowest round trip. Minimums ignore a delay that only some peers have.
    pub minimums: Option<(Duration, Duration)>,
    pub delivered_bytes: usize,
    pub losses: Losses,
    /// A transfer had to wait for the rate.
    pub was_limited: bool,
    pub was_cpu_busy: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Losses {
    pub gap_count: u32,
    pub session: Option<SessionKey>,
    /// The losses of a single session indicate its own path, and not the node's link.
    pub is_shared: bool,
}

impl Observations {
    pub fn merge(&mut self, other: Self) {
        self.minimums = self.minimums.into_iter().chain(other.minimums).reduce(|a, b| (a.0.min(b.0), a.1.min(b.1)));
        self.delivered_bytes += other.delivered_bytes;
        self.was_limited |= other.was_limited;
        self.was_cpu_busy |= other.was_cpu_busy;
        let (losses, other) = (&mut self.losses, other.losses);
        losses.gap_count += other.gap_count;
        losses.is_shared |=
            other.is_shared || other.session.is_some_and(|key| *losses.session.get_or_insert(key) != key);
    }
}

pub(super) struct RateController {
    /// The rate at the target delay. Only a lasting delay changes it, and not a short stall of a process.
    base_rate: f64,
    rate: f64,
    /// The highest throughput of a recent round.
    peak_throughput: f64,
    round_start: Time,
    round: Observations,
    /// The minimums of the latest round that had a sample.
    delay: Duration,
    round_trip: Duration,
    /// The consecutive rounds in which the rate could have been higher, and those with a long queue.
    idle_round_count: i32,
    delayed_round_count: u32,
    /// The rounds for which the link still counts as lossy.
    lossy_round_count: u32,
    capacity: CapacityEstimator,
}

impl Default for RateController {
    fn default() -> Self {
        Self {
            rate: INITIAL_RATE,
            base_rate: INITIAL_RATE,
            peak_throughput: 0.0,
            round_start: Time::ZERO,
            round: Observations::default(),
            delay: Duration::ZERO,
            round_trip: Duration::ZERO,
            idle_round_count: PROBE_ROUNDS + 4,
            delayed_round_count: 0,
            lossy_round_count: 0,
            capacity: CapacityEstimator::default(),
        }
    }
}

impl RateController {
    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Returns the bytes that the rate admits in a round trip with the expected delay, which includes that of repairs.
    pub fn compute_round_trip_bytes(&self) -> usize {
        let delay = if self.is_competing() { self.delay } else { TARGET_DELAY * if self.is_lossy() { 2 } else { 1 } };
        (self.rate * (self.round_trip.saturating_sub(self.delay) + delay).as_secs_f64()) as usize
    }

    /// Adjusts the rate once in each round trip. Returns for how long to admit nothing.
    pub fn add_observations(&mut self, now: Time, observations: Observations) -> Duration {
        self.round.merge(observations);
        let (delay, round_trip) = self.round.minimums.unwrap_or((self.delay, self.round_trip));
        let elapsed = now - self.round_start;
        if elapsed < round_trip.max(TARGET_DELAY) {
            return Duration::ZERO;
        }
        let (round, previous_delay) = (std::mem::take(&mut self.round), self.delay);
        (self.round_start, self.delay, self.round_trip) = (now, delay, round_trip);
        let throughput = round.delivered_bytes as f64 / elapsed.as_secs_f64();
        self.peak_throughput = throughput.max(PEAK_DECAY * self.peak_throughput);
        if round.was_limited && !round.was_cpu_busy {
            self.capacity.add_round(round.delivered_bytes, elapsed);
        }
        self.lossy_round_count =
            if round.losses.is_shared { LOSSY_ROUNDS } else { self.lossy_round_count.saturating_sub(1) };

        let base_delay = round_trip.saturating_sub(delay);
        let target_factor = (FULL_SENSITIVITY_RATE / self.base_rate).powi(2).clamp(1.0, MAX_TARGET_FACTOR);
        let target = TARGET_DELAY.mul_f64(target_factor) + base_delay / 8;
        self.delayed_round_count = match self.delayed_round_count {
            _ if delay <= target => 0,
            count => count.saturating_add(u32::from(delay > 2 * target && delay.abs_diff(previous_delay) < delay / 4)),
        };
        // The ratio by which the round trip is below its target.
        let headroom = (base_delay + target).div_duration_f64(round_trip.max(base_delay + target / 4));
        let base_rate = if self.is_competing() {
            self.compete_for_link(&round)
        } else {
            self.follow_delay(&round, target, previous_delay, headroom)
        };
        // A round in which no transfer waited shows what the program sent, and not what the link supports.
        if round.was_limited {
            let max_rate =
                if round.was_cpu_busy { self.peak_throughput } else { self.base_rate.max(2.0 * self.peak_throughput) };
            self.base_rate = base_rate.min(max_rate).max(MIN_RATE);
        }
        let is_proportional = !self.is_competing() && (headroom < 1.0 || !self.is_lossy());
        self.rate = self.base_rate * if is_proportional { headroom.powf(PROPORTIONAL_GAIN) } else { 1.0 };
        if (self.delayed_round_count + 1).is_multiple_of(ROUNDS_PER_PAUSE) { delay } else { Duration::ZERO }
    }

    pub fn is_lossy(&self) -> bool {
        self.lossy_round_count > 0
    }

    fn is_competing(&self) -> bool {
        self.delayed_round_count > MAX_DELAYED_ROUNDS
    }

    fn follow_delay(&mut self, round: &Observations, target: Duration, previous_delay: Duration, headroom: f64) -> f64 {
        let mut factor = headroom.max(0.5).powf(INTEGRAL_GAIN);
        if self.delay > target / 2 {
            self.idle_round_count = 0;
            // The throughput of a link with a queue is its capacity.
            let is_queue_lasting = self.delay.min(previous_delay) > 2 * target || round.losses.is_shared;
            return (factor * self.base_rate).min(if is_queue_lasting { self.peak_throughput } else { f64::MAX });
        } else if round.losses.is_shared {
            // The queue overflows before it reaches the target, or the loss is random.
            self.idle_round_count = 0;
            let capacity = self.capacity.compute_rate().unwrap_or(self.base_rate.min(self.peak_throughput));
            // Its average lags behind a rate that has just been doubling.
            return capacity.max(self.base_rate.min(0.75 * self.peak_throughput));
        } else if self.is_lossy() {
            factor = 1.0 + LOSSY_INCREASE * f64::from(LOSSY_ROUNDS - self.lossy_round_count);
        } else if round.was_limited {
            self.idle_round_count = (self.idle_round_count + 1).min(PROBE_ROUNDS + 5);
            factor += 2f64.powi(self.idle_round_count - PROBE_ROUNDS - 5);
        }
        factor * self.base_rate
    }

    fn compete_for_link(&self, round: &Observations) -> f64 {
        let decrease =
            (1.0 - 0.5 / EMULATED_FLOW_COUNT).powf(f64::from(round.losses.gap_count).min(EMULATED_FLOW_COUNT));
        self.base_rate * decrease + EMULATED_FLOW_COUNT * SEGMENT_BYTES / self.round_trip.as_secs_f64()
    }
}
