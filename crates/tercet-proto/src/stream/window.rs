//! The size of one stream's receive window. It starts small, grows with use, and shrinks when it is not used.

use std::time::Duration;

use super::MIN_WINDOW_BYTES;
use crate::Time;
use crate::config::{KIB, MIB};

/// A window is at most this many times what the stream has sent so far, or the minimum window.
const GROWTH_FACTOR: u64 = 16;
/// What a connection carries in one packet.
const RECORD_BYTES: usize = 256 * KIB;
/// Enough for full records on a short path. A window grows further only while round trips limit it.
const BULK_WINDOW_BYTES: usize = 2 * MIB;

#[derive(Default)]
pub(super) struct Window {
    /// `None` until the first credit.
    size: Option<usize>,
    /// The memory does not suffice for two records in transfer.
    is_constrained: bool,
    resized_at: Time,
    /// The bytes that were read since `resized_at`.
    read_bytes: u64,
    /// The reader has caught up since `resized_at`, so a larger window may help.
    was_drained: bool,
}

/// What a window's size depends on, apart from its reader.
pub(super) struct WindowInputs {
    pub now: Time,
    /// Other transfers wait, so the window must not exceed the sender's congestion window.
    pub is_congested: bool,
    /// The smoothed one includes the queue that the window itself fills.
    pub min_round_trip: Duration,
    pub credit_lifetime: Duration,
    pub sent_bytes: u64,
}

impl Window {
    pub fn new(now: Time) -> Self {
        Self { resized_at: now, ..Self::default() }
    }

    /// Whether to grant more credit while `remaining_bytes` are unread. A constrained window is granted whole, which
    /// halves its frames.
    pub fn needs_credit(&self, remaining_bytes: u64, is_reader_waiting: bool) -> bool {
        match self.size {
            Some(0) => is_reader_waiting,
            Some(size) if !self.is_constrained => remaining_bytes <= size as u64 / 2,
            _ => remaining_bytes == 0,
        }
    }

    pub fn resized_at(&self) -> Time {
        self.resized_at
    }

    /// Returns the size if the path needed more than a short one does.
    pub fn enlarged_size(&self) -> Option<usize> {
        self.size.filter(|&size| size > BULK_WINDOW_BYTES)
    }

    /// A read of no bytes found the buffer empty.
    pub fn record_read(&mut self, byte_count: usize) {
        self.read_bytes += byte_count as u64;
        self.was_drained |= byte_count == 0;
    }

    /// Returns the size that the stream can use.
    pub fn compute_demand(&self, inputs: &WindowInputs) -> usize {
        let elapsed = inputs.now - self.resized_at;
        let is_window_limited = self.was_drained && elapsed < 2 * inputs.min_round_trip;
        let factor = if inputs.is_congested { 1 } else { GROWTH_FACTOR };
        let earned = inputs.sent_bytes.max(MIN_WINDOW_BYTES as u64).saturating_mul(factor);
        let earned = earned.min(BULK_WINDOW_BYTES as u64) as usize;
        let demand = earned.max(self.size.unwrap_or(0) * if is_window_limited { 2 } else { 1 });
        // A reader that has only just started has no rate yet.
        let has_rate = self.read_bytes > 0 || elapsed >= inputs.credit_lifetime;
        let usable =
            (u128::from(self.read_bytes) * inputs.credit_lifetime.as_micros()).checked_div(elapsed.as_micros());
        let usable = usable.filter(|_| has_rate).and_then(|usable| usable.try_into().ok());
        demand.min(usable.unwrap_or(usize::MAX))
    }

    pub fn resize(&mut self, now: Time, size: usize, demand: usize) {
        *self = Self { size: Some(size), is_constrained: size < demand.min(2 * RECORD_BYTES), ..Self::new(now) };
    }
}
