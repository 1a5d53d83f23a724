//! The clock that all processes of a machine share.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Measures run time: the monotonic time since the start of the warmup. A step of the wall clock does not move it.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    /// The value of `CLOCK_MONOTONIC` at run time 0. It is negative on a machine that booted during the run.
    pub origin_ns: i64,
    origin: Instant,
}

impl RunClock {
    /// Creates the clock whose run time is 0 when `CLOCK_MONOTONIC` reads `origin_ns`.
    pub fn new(origin_ns: i64) -> Self {
        // `Instant` hides its reading. Of three attempts to pair it with one, take the one least disturbed by preemption.
        let attempts = [(); 3].map(|()| {
            let (instant, now_ns) = (Instant::now(), read_monotonic_ns());
            (instant.elapsed(), instant, now_ns)
        });
        let (_, instant, now_ns) = attempts[0].min(attempts[1]).min(attempts[2]);
        let distance = Duration::from_nanos(origin_ns.abs_diff(now_ns));
        Self { origin_ns, origin: if origin_ns >= now_ns { instant + distance } else { instant - distance } }
    }

    /// Returns the run time, which is 0 before the start.
    pub fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Returns the instant at which the clock reads `run_time`.
    pub fn to_instant(self, run_time: Duration) -> Instant {
        self.origin + run_time
    }
}

pub(super) fn read_monotonic_ns() -> i64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}
