//! The link's capacity: the throughput that a periodic probe above the last estimate achieves.

/// In bytes per second, as are all rates here.
pub(super) const MIN_RATE: f64 = 250e3;
const INITIAL_ESTIMATE: f64 = 12.5e6;
/// Replaces it if unscheduled transfers have built a queue before the first sample.
const CONGESTED_INITIAL_ESTIMATE: f64 = 4e6;
/// A sample averages this many rounds, and a probe lasts as long.
const SAMPLE_ROUNDS: usize = 3;
/// A cycle starts with a probe, whose result is the highest sample of this many rounds.
const RESULT_ROUNDS: usize = SAMPLE_ROUNDS + 2;
const CYCLE_ROUNDS: usize = 160;
/// A throttled round counts as this many, because the estimate is then too high or the delay is foreign.
const THROTTLED_ROUND_WEIGHT: usize = 4;
pub(super) const PROBE_GAIN: f64 = 1.15;
/// A probe that raises the estimate by this factor is repeated at once.
const MIN_GROWTH: f64 = 1.04;
/// A stall can spoil a probe, so it lowers the estimate by at most this factor, unless the previous cycle confirms it.
const MAX_DECLINE: f64 = 0.9;
/// An overloaded link that delivers less of the estimate disproves it. The lowest gain alone never causes that.
const MIN_DELIVERED_SHARE: f64 = 0.7;

#[derive(Clone, Copy, Default)]
pub(super) struct Round {
    pub seconds: f64,
    pub admitted_bytes: f64,
    pub delivered_bytes: f64,
    /// Transfers used the rate. Other rounds show what the program or the CPU allowed, so they never lower the estimate.
    pub is_limited: bool,
    pub has_queue: bool,
    pub has_backlog: bool,
    /// Admitted bytes accumulate behind a long queue. TCP hides their losses, and its full buffers stop the admission.
    pub is_overloaded: bool,
    /// Delay or loss kept the rate far below the estimate.
    pub is_throttled: bool,
}

pub(super) struct CapacityEstimator {
    estimate: f64,
    /// The oldest is first. Bytes are delivered one round after their admission.
    rounds: [Round; SAMPLE_ROUNDS + 1],
    cycle: Cycle,
}

#[derive(Default)]
struct Cycle {
    round_count: usize,
    first_estimate: f64,
    min_estimate: f64,
    peak_sample: f64,
}

impl Default for CapacityEstimator {
    fn default() -> Self {
        // The first sample replaces the initial estimate.
        let cycle = Cycle { round_count: RESULT_ROUNDS - 1, ..Cycle::default() };
        Self { estimate: INITIAL_ESTIMATE, rounds: Default::default(), cycle }
    }
}

impl CapacityEstimator {
    pub fn estimate(&self) -> f64 {
        self.estimate
    }

    pub fn is_probing(&self) -> bool {
        self.cycle.round_count < SAMPLE_ROUNDS
    }

    /// Returns the latest throughput, if transfers have used the rate throughout.
    pub fn add_round(&mut self, round: Round) -> Option<f64> {
        let Self { estimate, rounds, cycle } = self;
        rounds.rotate_left(1);
        rounds[SAMPLE_ROUNDS] = round;
        let throughput = compute_rate(&rounds[1..], |round| round.delivered_bytes);
        // Behind a queue or after a stall, acknowledgements can arrive faster than the link has carried their bytes.
        let sample = throughput.min(compute_rate(&rounds[..SAMPLE_ROUNDS], |round| round.admitted_bytes));
        cycle.peak_sample = cycle.peak_sample.max(sample);
        if !round.has_queue {
            *estimate = estimate.max(sample);
        } else if round.has_backlog && cycle.first_estimate == 0.0 {
            *estimate = estimate.min(CONGESTED_INITIAL_ESTIMATE);
        } else if round.is_overloaded && throughput < MIN_DELIVERED_SHARE * *estimate {
            *estimate = (MAX_DECLINE * *estimate).max(MIN_RATE);
            cycle.min_estimate *= MAX_DECLINE;
        }
        if !rounds.iter().all(|round| round.is_limited) {
            return None;
        }
        let is_throttled = round.is_throttled && cycle.round_count >= RESULT_ROUNDS;
        cycle.round_count += if is_throttled { THROTTLED_ROUND_WEIGHT } else { 1 };
        let has_result = cycle.round_count == RESULT_ROUNDS;
        // Without a queue, a low throughput shows slow or paused peers.
        if has_result && rounds.iter().any(|round| round.has_queue) {
            *estimate = cycle.peak_sample.max(cycle.min_estimate);
        }
        if cycle.round_count >= CYCLE_ROUNDS || (has_result && *estimate > MIN_GROWTH * cycle.first_estimate) {
            let min_estimate = (MAX_DECLINE * *estimate).min(PROBE_GAIN * cycle.peak_sample);
            *cycle = Cycle { first_estimate: *estimate, min_estimate, ..Cycle::default() };
        }
        Some(throughput)
    }
}

fn compute_rate(rounds: &[Round], get_bytes: impl Fn(&Round) -> f64) -> f64 {
    rounds.iter().map(get_bytes).sum::<f64>() / rounds.iter().map(|round| round.seconds).sum::<f64>()
}
