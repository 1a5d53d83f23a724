//! The partitions that share a link (`journal/bugs/transfer-scheduler/standing-queue.md`).
//!
//! Each holds one grant in advance, so a new rate applies only after the sum of those grants.

use std::time::Duration;

use crate::Time;

/// A partition is active for this long after it last had a queued flow.
const ACTIVE_PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ActivePartitions {
    /// By partition index.
    active_until: Vec<Time>,
}

impl ActivePartitions {
    pub fn record_queued_flow(&mut self, now: Time, partition_index: usize) {
        self.active_until.resize(self.active_until.len().max(partition_index + 1), Time::ZERO);
        self.active_until[partition_index] = now + ACTIVE_PERIOD;
    }

    /// Returns at least 1.
    pub fn count_partitions(&self, now: Time) -> usize {
        self.active_until.iter().filter(|&&time| now < time).count().max(1)
    }
}
