//! The estimate of a path's round-trip time (RFC 9002, section 5).

use std::time::Duration;

use crate::time::Nanos;

/// A sample may measure a pause of the peer, so it is limited to this or to twice the estimate, whichever is greater.
const MIN_SAMPLE_LIMIT_MICROS: u32 = 1_000_000;
/// A sample this many times lower than the estimate shows that the earlier ones measured a busy peer.
const RESTART_RATIO: u32 = 8;

/// All values are in microseconds.
#[derive(Default)]
pub(crate) struct RoundTripEstimator {
    /// Zero before the first sample.
    smoothed: u32,
    minimum: u32,
    variation: u32,
}

impl RoundTripEstimator {
    pub fn add_sample(&mut self, sample: impl Into<Nanos>) {
        let limit = MIN_SAMPLE_LIMIT_MICROS.max(self.smoothed.saturating_mul(2));
        let sample = sample.into().as_micros().clamp(1, limit.into()) as u32;
        let minimum = if self.smoothed == 0 { sample } else { self.minimum.min(sample) };
        *self = if self.smoothed == 0 || sample < self.smoothed / RESTART_RATIO {
            Self { smoothed: sample, minimum, variation: sample / 2 }
        } else {
            Self {
                smoothed: self.smoothed - self.smoothed / 8 + sample / 8,
                minimum,
                variation: self.variation - self.variation / 4 + self.smoothed.abs_diff(sample) / 4,
            }
        };
    }

    pub fn smoothed(&self) -> Duration {
        Duration::from_micros(self.smoothed.into())
    }

    /// Returns the lowest sample, which excludes queueing delays.
    pub fn minimum(&self) -> Duration {
        Duration::from_micros(self.minimum.into())
    }

    /// Returns a time that few round trips exceed, or `None` before the first sample.
    pub fn upper_bound(&self) -> Option<Duration> {
        (self.smoothed > 0).then(|| Duration::from_micros(u64::from(self.smoothed) + 4 * u64::from(self.variation)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_millis(samples_ms: &[u64]) -> u128 {
        let mut estimator = RoundTripEstimator::default();
        samples_ms.iter().for_each(|&sample| estimator.add_sample(Duration::from_millis(sample)));
        estimator.smoothed().as_millis()
    }

    #[test]
    fn forget_round_trips_that_measured_a_busy_peer() {
        assert_eq!((estimate_millis(&[320, 160]), estimate_millis(&[320, 160, 2])), (300, 2));
    }

    #[test]
    fn converge_on_a_round_trip_of_several_seconds() {
        assert_eq!(estimate_millis(&[3000; 200]), 3000);
    }

    #[test]
    fn limit_the_effect_of_one_pause() {
        assert_eq!(estimate_millis(&[8, 50_000]), 132);
    }
}
