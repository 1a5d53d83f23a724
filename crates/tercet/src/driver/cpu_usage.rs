//! Whether the runtime's threads have time left for further transfers.

use std::time::Duration;

use tercet_proto::Time;

use super::Executor;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Tokio counts its polls of sockets as idle time, so a saturated thread stays below 100%.
const MIN_SATURATED_SHARE: f64 = 0.9;

#[derive(Default)]
pub(super) struct CpuUsage {
    sampled_at: Time,
    busy_duration: Duration,
}

impl CpuUsage {
    /// Once in each `SAMPLE_INTERVAL`, returns whether the threads were saturated.
    #[inline]
    pub fn poll_saturation(&mut self, runtime: &Executor, now: Time) -> Option<bool> {
        let elapsed = now - self.sampled_at;
        if elapsed < SAMPLE_INTERVAL || runtime.is_simulated {
            return None;
        }
        let metrics = runtime.handle.metrics();
        let total: Duration = (0..runtime.thread_count).map(|index| metrics.worker_total_busy_duration(index)).sum();
        let busy_duration = total.saturating_sub(self.busy_duration);
        *self = Self { sampled_at: now, busy_duration: total };
        Some(busy_duration.div_duration_f64(elapsed) > MIN_SATURATED_SHARE * runtime.thread_count as f64)
    }
}
