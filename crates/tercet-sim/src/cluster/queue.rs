//! One direction of a link with a rate: a first-in, first-out queue that drops at its tail.

use std::time::Duration;

use tokio::time::Instant;

use crate::workload::Bottleneck;

pub struct Queue {
    bottleneck: Bottleneck,
    /// The time at which the last packet in the queue has been sent.
    idle_at: Instant,
    pub sent_bytes: u64,
    pub dropped_bytes: u64,
}

impl Queue {
    pub fn new(bottleneck: Bottleneck) -> Self {
        Self { bottleneck, idle_at: Instant::now(), sent_bytes: 0, dropped_bytes: 0 }
    }

    /// Returns how long a packet that arrives now waits and takes to send, or `None` if it is dropped.
    pub fn transmit_packet(&mut self, byte_count: usize) -> Option<Duration> {
        let now = Instant::now();
        if self.idle_at > now + self.bottleneck.max_wait {
            self.dropped_bytes += byte_count as u64;
            return None;
        }
        self.sent_bytes += byte_count as u64;
        self.idle_at = self.idle_at.max(now) + self.bottleneck.compute_duration(byte_count);
        Some(self.idle_at - now)
    }
}
