//! Detects that unscheduled transfers fill the node's own link (`journal/decisions/streams/few-transfers.md`).
//!
//! The round trip of a transfer includes the queue of its peer's link. That of a session without transfers does not.

use std::time::Duration;

use super::capacity::MIN_RATE;
use crate::Time;

/// A call is delayed if it waits this long, and as long as its path takes. Less may be jitter, and a distant path has little to gain.
const MIN_DELAY: Duration = Duration::from_millis(1);
/// The queue stands once this many consecutive samples were delayed, over this time.
const MIN_SAMPLE_COUNT: u32 = 4;
const MIN_DURATION: Duration = Duration::from_millis(20);
/// If transfers have moved less meanwhile, the delay has another cause.
const MIN_BYTES: u64 = 128 << 10;

#[derive(Default)]
pub(super) struct CallDelay {
    /// The consecutive delayed samples.
    sample_count: u32,
    /// The time of the first one, and the node's unscheduled bytes until then.
    started_at: Time,
    initial_bytes: u64,
}

impl CallDelay {
    /// Returns the transfers' bytes per second if they keep a queue. `count_bytes` returns the total of their bytes.
    #[inline]
    pub fn add_sample(
        &mut self,
        now: Time,
        (delay, round_trip): (Duration, Duration),
        count_bytes: impl Fn() -> u64,
    ) -> Option<f64> {
        let is_delayed = delay >= MIN_DELAY && delay >= round_trip / 2;
        self.sample_count = if is_delayed { self.sample_count.saturating_add(1) } else { 0 };
        if self.sample_count == 1 {
            (self.started_at, self.initial_bytes) = (now, count_bytes());
        }
        if self.sample_count < MIN_SAMPLE_COUNT || now - self.started_at < MIN_DURATION {
            return None;
        }
        self.sample_count = 0;
        let byte_count = count_bytes().wrapping_sub(self.initial_bytes);
        let rate = byte_count as f64 / (now - self.started_at).as_secs_f64();
        (byte_count >= MIN_BYTES && rate >= MIN_RATE).then_some(rate)
    }
}
