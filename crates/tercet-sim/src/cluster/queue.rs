//! One direction of a link with a rate: a first-in, first-out queue that drops at its tail.

use std::time::Duration;

use tokio::time::Instant;

use crate::random::Random;
use crate::workload::Bottleneck;

/// The foreign delay keeps its value for this long, or for its upper bound if that is longer.
const FOREIGN_DELAY_PERIOD: Duration = Duration::from_millis(10);

pub struct Queue {
    bottleneck: Bottleneck,
    /// The time at which the last packet in the queue has been sent.
    idle_at: Instant,
    foreign_delay: Duration,
    foreign_delay_end: Instant,
    /// When the last packet leaves the foreign delay. No packet overtakes it.
    departure_time: Instant,
    pub sent_bytes: u64,
    pub dropped_bytes: u64,
}

impl Queue {
    pub fn new(bottleneck: Bottleneck) -> Self {
        let now = Instant::now();
        Self {
            bottleneck,
            idle_at: now,
            foreign_delay: Duration::ZERO,
            foreign_delay_end: now,
            departure_time: now,
            sent_bytes: 0,
            dropped_bytes: 0,
        }
    }

    /// Returns how long a packet that arrives now waits and takes to send, or `None` if it is dropped.
    pub fn transmit_packet(&mut self, byte_count: usize, random: &mut Random) -> Option<Duration> {
        let now = Instant::now();
        if self.idle_at > now + self.bottleneck.max_wait {
            self.dropped_bytes += byte_count as u64;
            return None;
        }
        self.sent_bytes += byte_count as u64;
        self.idle_at = self.idle_at.max(now) + self.bottleneck.compute_duration(byte_count);
        let [min_delay, max_delay] = self.bottleneck.foreign_delay;
        if now >= self.foreign_delay_end && !max_delay.is_zero() {
            (self.foreign_delay, self.foreign_delay_end) =
                (random.draw_duration(min_delay..=max_delay), now + FOREIGN_DELAY_PERIOD.max(max_delay));
        }
        self.departure_time = self.departure_time.max(self.idle_at + self.foreign_delay);
        Some(self.departure_time - now)
    }
}
