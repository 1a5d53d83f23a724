//! The bytes of streams and message backlogs that a link may send in datagrams. Short and slow ones need no connection.

use crate::Time;

pub(crate) const MAX_SHORT_STREAM_BYTES: u32 = 256 << 10;
/// A stream of up to this length takes less CPU time in datagrams than on a connection.
pub(super) const MAX_CHEAP_STREAM_BYTES: u64 = 32 << 10;
const BYTES_PER_MICROSECOND: u128 = 1;

#[derive(smart_default::SmartDefault)]
pub(super) struct TokenBucket {
    #[default(MAX_SHORT_STREAM_BYTES)]
    byte_count: u32,
    /// `None` while refilling is paused.
    refilled_at: Option<Time>,
    is_overdrawn: bool,
}

impl TokenBucket {
    pub fn covers(&self, byte_count: usize) -> bool {
        byte_count <= self.byte_count as usize
    }

    pub fn consume(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_sub(byte_count as u32);
    }

    /// Charges stream bytes that have arrived in datagrams at a node whose CPU is the bottleneck.
    pub fn charge_received(&mut self, now: Time, byte_count: usize) {
        self.refill(now);
        self.is_overdrawn |= !self.covers(byte_count);
        self.consume(byte_count);
    }

    /// Whether received bytes have recently exceeded the tokens.
    pub fn is_overdrawn(&self) -> bool {
        self.is_overdrawn
    }

    pub fn refill(&mut self, now: Time) {
        if let Some(previous) = self.refilled_at.replace(now) {
            let total = u128::from(self.byte_count) + (now - previous).as_micros() * BYTES_PER_MICROSECOND;
            self.byte_count = total.min(MAX_SHORT_STREAM_BYTES.into()) as u32;
            self.is_overdrawn &= self.byte_count < MAX_SHORT_STREAM_BYTES / 4;
        }
    }

    pub fn clear(&mut self) {
        (self.byte_count, self.refilled_at) = (0, None);
    }

    /// The time until the next `refill` adds no tokens.
    pub fn pause(&mut self) {
        self.refilled_at = None;
    }
}
