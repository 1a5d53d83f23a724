//! What a stream's reader can use: the size of its receive window, and of its next chunk.

use std::time::Duration;

use super::{MIN_WINDOW_BYTES, StreamContext};
use crate::Time;
use crate::config::MIB;

/// A window is at most this many times what its reader has consumed, or the minimum window.
const GROWTH_FACTOR: usize = 16;
/// Enough for full records on a short path. A window grows further only while round trips limit it.
pub(super) const BULK_WINDOW_BYTES: usize = 2 * MIB;
/// What the tasks of two busy nodes add to the round trip of credit.
const CREDIT_DELAY: Duration = Duration::from_millis(1);
/// Only reads count as progress, so a reader that pauses for this long gets small chunks again.
const SLOW_READ_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Window {
    pub size: usize,
    pub resized_at: Time,
    /// The latest read found the buffer empty.
    pub is_reader_waiting: bool,
    pub max_chunk_bytes: usize,
    read_at: Time,
    /// The bytes that were read since `resized_at`.
    read_bytes: usize,
    /// The reader has caught up since `resized_at`, so a larger window may help.
    was_drained: bool,
}

impl Window {
    pub fn new(now: Time) -> Self {
        Self { size: MIN_WINDOW_BYTES, resized_at: now, max_chunk_bytes: MIN_WINDOW_BYTES, ..Self::default() }
    }

    /// Returns the most bytes that the read may return.
    pub fn start_read(&mut self, now: Time) -> usize {
        if now - std::mem::replace(&mut self.read_at, now) >= SLOW_READ_INTERVAL && !self.is_reader_waiting {
            self.max_chunk_bytes = MIN_WINDOW_BYTES;
        }
        self.max_chunk_bytes
    }

    pub fn finish_read(&mut self, byte_count: usize) {
        self.max_chunk_bytes = self.max_chunk_bytes.max(4 * byte_count);
        self.read_bytes += byte_count;
        self.is_reader_waiting = byte_count == 0;
        self.was_drained |= self.is_reader_waiting;
    }

    /// Returns the size that the reader can use within the lifetime of credit.
    #[inline]
    pub fn compute_demand(&self, context: &StreamContext, consumed_bytes: u64) -> usize {
        let (elapsed, lifetime) = (context.link.now() - self.resized_at, context.compute_credit_lifetime());
        let is_window_limited = self.was_drained && elapsed < 2 * context.link.min_round_trip() + CREDIT_DELAY;
        let earned = consumed_bytes.clamp(MIN_WINDOW_BYTES as u64, (BULK_WINDOW_BYTES / GROWTH_FACTOR) as u64) as usize;
        let demand = (GROWTH_FACTOR * earned).max(self.size * if is_window_limited { 2 } else { 1 });
        // A reader that has only just started has no rate yet.
        let has_rate = self.read_bytes > 0 || elapsed >= lifetime;
        if has_rate {
            demand.min((self.read_bytes as f64 * lifetime.div_duration_f64(elapsed)) as usize)
        } else {
            demand
        }
    }

    pub fn resize(&mut self, now: Time, size: usize) {
        (self.size, self.resized_at, self.read_bytes, self.was_drained) = (size, now, 0, false);
    }
}
