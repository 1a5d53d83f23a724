//! The clock of the kernel's arrival timestamps. A step of it must not make a datagram look older than it is.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The wall clock and the monotonic clock at one moment.
#[derive(Clone, Copy)]
pub(super) struct WallClockReading {
    since_epoch: Duration,
    instant: Instant,
}

impl WallClockReading {
    /// Asks the kernel, whose clock a preloaded library cannot replace.
    pub fn now() -> Self {
        Self { since_epoch: clock_gettime(ClockId::Realtime).try_into().unwrap_or_default(), instant: Instant::now() }
    }

    /// Returns the wall clock's time without any forward step since `earlier`.
    pub fn remove_steps_since(self, earlier: Self) -> Duration {
        self.since_epoch.min(earlier.since_epoch + (self.instant - earlier.instant))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_a_pause_but_no_forward_step() {
        let (earlier, pause) = (WallClockReading::now(), Duration::from_secs(20));
        for step in [Duration::ZERO, Duration::from_hours(1)] {
            let later =
                WallClockReading { since_epoch: earlier.since_epoch + pause + step, instant: earlier.instant + pause };
            assert_eq!(later.remove_steps_since(earlier), earlier.since_epoch + pause);
        }
    }
}
