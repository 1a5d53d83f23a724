//! A period during which a node may rely on what it has read.

use std::time::{Duration, Instant, SystemTime};

/// It starts before the read, so that a pause at any later point counts against it.
#[derive(Clone, Copy)]
pub struct Lease {
    start: Instant,
    /// Unlike `start`, its clock advances while the machine is suspended.
    system_start: SystemTime,
    pub duration: Duration,
}

impl Lease {
    pub fn start(duration: Duration) -> Self {
        Self { start: Instant::now(), system_start: SystemTime::now(), duration }
    }

    pub fn is_valid(&self) -> bool {
        self.start.elapsed().max(self.system_start.elapsed().unwrap_or_default()) < self.duration
    }
}
