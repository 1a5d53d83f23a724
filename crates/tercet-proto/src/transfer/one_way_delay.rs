//! Attributes a session's queueing delay to the two directions, so that a queue in one does not slow the other.

use std::time::Duration;

use crate::Time;
use crate::time::Nanos;

pub(super) const UNIT_MICROS: u64 = 16;
/// The minimums rise by one unit in this many, which covers the drift of the clocks.
const UNITS_PER_DRIFT_STEP: u64 = 4096;

/// All values wrap.
#[derive(Default)]
pub(crate) struct OneWayDelays {
    /// In units, by `Direction`. Each includes the unknown offset between the clocks.
    minimums: [u16; 2],
    /// Zero before the first sample.
    drift_step: u16,
}

impl OneWayDelays {
    /// Takes the times at which a round trip started, passed the peer (on its clock) and ended. Returns the most that each
    /// `Direction` can have added to `delay`, which is the queueing delay of that round trip.
    pub(super) fn split_delay(&mut self, times: [Time; 3], delay: Duration) -> [Duration; 2] {
        let (times, is_first) = (times.map(|time| time.as_micros() / UNIT_MICROS), self.drift_step == 0);
        let delay = Nanos::from(delay);
        let drift_step = (times[2] / UNITS_PER_DRIFT_STEP + 1) as u16;
        let drift = drift_step.wrapping_sub(std::mem::replace(&mut self.drift_step, drift_step));
        let mut limit_delay = |opposite: usize| {
            let sample = times[opposite + 1].wrapping_sub(times[opposite]) as u16;
            let excess = sample.wrapping_sub(self.minimums[opposite]).wrapping_sub(drift) as i16;
            let excess = if is_first { 0 } else { (excess.max(0) as u64).min(delay.as_micros() / UNIT_MICROS) };
            self.minimums[opposite] = sample.wrapping_sub(excess as u16);
            (delay - Nanos::from_micros(excess * UNIT_MICROS)).into()
        };
        [limit_delay(1), limit_delay(0)]
    }
}
