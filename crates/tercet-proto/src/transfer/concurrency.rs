//! How many transfers of a partition run at once (`journal/decisions/streams/cpu-limit.md`).
//!
//! The link's rate does not limit a node whose CPU is the bottleneck. Each further transfer would then only add a connection,
//! buffers and acknowledgements.

use std::time::Duration;

/// These keep a core busy while some of them wait for a dial, a source or credit. A transfer takes no CPU time while it waits
/// for the network, so each millisecond of the round trip adds as many.
const MIN_LIMIT: usize = 8;
/// If transfers move fewer bytes in a period, other work has saturated the threads, and fewer transfers would not relieve them.
const MIN_PERIOD_BYTES: usize = 512 << 10;
/// The CPU still counts as the bottleneck for this many periods after a saturated one, since the limit oscillates around it.
const CPU_BOUND_PERIODS: u8 = 5;

#[derive(smart_default::SmartDefault)]
pub(super) struct ConcurrencyLimit {
    pub running_count: usize,
    pub period_bytes: usize,
    #[default(usize::MAX)]
    limit: usize,
    cpu_bound_periods: u8,
}

impl ConcurrencyLimit {
    pub fn is_reached(&self) -> bool {
        self.running_count >= self.limit
    }

    /// Whether transfers have recently had no CPU time to spare.
    pub fn is_cpu_bound(&self) -> bool {
        self.cpu_bound_periods > 0
    }

    /// Takes the result of one period of about 10 ms.
    pub fn record_cpu_usage(&mut self, is_saturated: bool, base_round_trip: Duration) {
        let is_cpu_bound = std::mem::take(&mut self.period_bytes) >= MIN_PERIOD_BYTES && is_saturated;
        self.cpu_bound_periods =
            if is_cpu_bound { CPU_BOUND_PERIODS } else { self.cpu_bound_periods.saturating_sub(1) };
        let limit = match is_cpu_bound {
            true => self.limit.min(self.running_count) * 3 / 4,
            false => self.limit.saturating_add(self.limit / 4 + 1),
        };
        self.limit = limit.max(MIN_LIMIT * (1 + base_round_trip.as_millis() as usize));
    }
}
