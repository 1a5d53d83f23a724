//! The measured time that a partition needs for a handshake while others wait.
//!
//! It includes the calls of the new sessions, and depends on the machine, its other load and the threads that share the jobs.

use std::time::Duration;

use super::admission::HANDSHAKE_COST;
use crate::Time;

/// A sample covers at least this many handshakes, since they run in batches.
const MIN_SAMPLE_COUNT: u32 = 64;
/// A handshake takes as long as this many first messages that only get a `Retry`. The true number is higher, so the estimate
/// errs on the low side: an initiator that returns early costs a datagram, and one that returns late leaves the host idle.
const DEFERRALS_PER_HANDSHAKE: u32 = 8;
/// Limits the effect of a pause.
const MAX_SAMPLE_RATIO: u32 = 4;
const MIN_ESTIMATE: Duration = Duration::from_micros(10);

#[derive(smart_default::SmartDefault)]
pub(super) struct ServiceTime {
    #[default(HANDSHAKE_COST)]
    estimate: Duration,
    /// Present while handshakes wait.
    sample: Option<Sample>,
}

struct Sample {
    start: Time,
    handshake_count: u32,
    deferral_count: u32,
}

impl ServiceTime {
    pub fn estimate(&self) -> Duration {
        self.estimate
    }

    pub fn record_deferral(&mut self) {
        if let Some(sample) = &mut self.sample {
            sample.deferral_count = sample.deferral_count.saturating_add(1);
        }
    }

    /// Records the start of a handshake.
    pub fn record_handshake(&mut self, now: Time, has_backlog: bool) {
        let is_complete = |sample: &mut Sample| sample.handshake_count >= MIN_SAMPLE_COUNT && sample.start < now;
        if let Some(Sample { start, handshake_count, deferral_count }) = self.sample.take_if(is_complete) {
            let duration = (now - start) / (handshake_count + deferral_count / DEFERRALS_PER_HANDSHAKE);
            self.estimate = (3 * self.estimate + duration.clamp(MIN_ESTIMATE, MAX_SAMPLE_RATIO * self.estimate)) / 4;
        }
        if has_backlog {
            self.sample.get_or_insert(Sample { start: now, handshake_count: 0, deferral_count: 0 }).handshake_count +=
                1;
        } else {
            self.sample = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs batches of 32 handshakes and `deferral_count` deferrals, each of which takes `batch_duration`.
    fn estimate_micros(batch_duration: Duration, deferral_count: usize, has_backlog: bool) -> u128 {
        let mut service_time = ServiceTime::default();
        for now in (0..200).map(|index| Time::ZERO + index * batch_duration) {
            (0..32).for_each(|index| service_time.record_handshake(now, has_backlog || index < 31));
            (0..deferral_count).for_each(|_| service_time.record_deferral());
        }
        service_time.estimate().as_nanos().div_ceil(100) / 10
    }

    #[test]
    fn measure_neither_deferrals_nor_idle_time() {
        let batch_duration = Duration::from_millis(64);
        assert_eq!(estimate_micros(batch_duration, 0, true), 2000);
        assert_eq!(estimate_micros(batch_duration, 256, true), 1000);
        assert_eq!(estimate_micros(batch_duration, 0, false), HANDSHAKE_COST.as_micros());
    }
}
