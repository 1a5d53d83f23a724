//! The queueing delay that the node's transfers do not cause: that of jitter, a busy CPU, or other traffic on the link.
//!
//! As in Copa, a queue is foreign if it does not respond to the node's own reduction. A drain lowers the rate for one round,
//! and the delay that remains is the measurement.

/// The factor of the rate in the first round of a drain.
const DRAIN_GAIN: f64 = 0.4;
/// The rounds since the start of a drain in which packets report its effect.
const MEASURED_ROUNDS: std::ops::Range<f64> = 1.9..2.6;
/// A measurement expires once transfers have run for this many rounds, times the round trip over the foreign delay.
const LIFETIME_ROUNDS: f64 = 32.0;

#[derive(Default)]
pub(super) struct ForeignDelay {
    pub seconds: f64,
    weighted_age: f64,
    drain: Option<Drain>,
}

struct Drain {
    elapsed_rounds: f64,
    min_delay: f64,
}

impl ForeignDelay {
    pub fn is_expired(&self) -> bool {
        self.weighted_age > LIFETIME_ROUNDS
    }

    pub fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    pub fn start_drain(&mut self) {
        self.drain.get_or_insert(Drain { elapsed_rounds: 0.0, min_delay: f64::MAX });
    }

    pub fn limit_gain(&self, gain: f64) -> f64 {
        match self.drain {
            Some(Drain { elapsed_rounds: ..1.0, .. }) => gain * DRAIN_GAIN,
            Some(_) => gain.min(1.0),
            None => gain,
        }
    }

    /// Records the `delay` of a period of `rounds`, each of which lasts `round_seconds`.
    pub fn add_sample(&mut self, delay: f64, rounds: f64, round_seconds: f64) {
        // A delay far below the measurement shows that its cause has ended.
        self.seconds = self.seconds.min(delay + round_seconds / 2.0);
        self.weighted_age += rounds * self.seconds / round_seconds;
        let Some(drain) = &mut self.drain else { return };
        drain.elapsed_rounds += rounds;
        if drain.elapsed_rounds > MEASURED_ROUNDS.start {
            drain.min_delay = drain.min_delay.min(delay);
        }
        if drain.elapsed_rounds > MEASURED_ROUNDS.end {
            *self = Self { seconds: drain.min_delay, ..Self::default() };
        }
    }
}
