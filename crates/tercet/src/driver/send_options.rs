//! The rate at which the kernel sends a connection's bytes, and how many unsent ones it may hold.
//!
//! Calls can overtake the bytes that wait in the endpoint, but not those in the kernel, so the limit is low. On a fast connection
//! it would make most writes partial, and a higher one delays nothing by more than 2 ms.

use std::time::Duration;

use tercet_proto::{Record, Time};

use super::platform::StreamSocket;

pub(super) const MIN_UNSENT_BYTES: usize = 64 * 1024;
/// Two full records.
const MAX_UNSENT_BYTES: usize = 512 * 1024;
/// A connection is fast while it takes this many bytes within `SAMPLE_INTERVAL`.
const SAMPLE_BYTES: usize = 2 * MAX_UNSENT_BYTES;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(4);

/// A paced socket holds about one grant, so that its task writes that at once.
const PACED_UNSENT_SECONDS: f64 = 0.008;

/// The options that a socket has.
#[derive(Default)]
pub(super) struct SendOptions {
    pacing_rate: Option<u64>,
    /// `None` for the initial `MIN_UNSENT_BYTES`.
    unsent_bytes: Option<usize>,
    unpaced_limit: UnsentLimit,
    /// The socket's count at the previous write, if that was scheduled.
    retransmission_count: Option<u32>,
}

impl SendOptions {
    /// Call it before writing `record`. Returns the retransmitted bytes that the endpoint must learn of.
    pub fn update_socket(&mut self, socket: &dyn StreamSocket, now: Time, record: &Record) -> Option<u64> {
        let pacing_rate = record.pacing_rate;
        if std::mem::replace(&mut self.pacing_rate, pacing_rate) != pacing_rate {
            socket.set_pacing_rate(pacing_rate);
        }
        let paced_bytes = (pacing_rate.unwrap_or(0) as f64 * PACED_UNSENT_SECONDS).min(MAX_UNSENT_BYTES as f64);
        let limit = self.unpaced_limit.record_write(now, record.len()).max((paced_bytes as usize).next_power_of_two());
        if self.unsent_bytes.replace(limit).unwrap_or(MIN_UNSENT_BYTES) != limit {
            socket.set_unsent_limit(limit);
        }
        let previous_count = self.retransmission_count.take();
        let (count, segment_bytes) = record.is_scheduled.then(|| socket.count_retransmissions())??;
        self.retransmission_count = Some(count);
        Some(u64::from(count.wrapping_sub(previous_count?)) * u64::from(segment_bytes))
    }
}

#[derive(Default)]
struct UnsentLimit {
    is_fast: bool,
    sample_start: Time,
    written_bytes: usize,
}

impl UnsentLimit {
    /// Returns the limit for a write of `byte_count` bytes.
    fn record_write(&mut self, now: Time, byte_count: usize) -> usize {
        let is_late = now - self.sample_start > SAMPLE_INTERVAL;
        if is_late || self.written_bytes >= SAMPLE_BYTES {
            *self = Self { is_fast: !is_late, sample_start: now, written_bytes: 0 };
        }
        self.written_bytes += byte_count;
        if self.is_fast { MAX_UNSENT_BYTES } else { MIN_UNSENT_BYTES }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raise_the_limit_only_while_the_connection_is_fast() {
        let (mut limit, mut now) = (UnsentLimit::default(), Time::ZERO);
        let mut previous = MIN_UNSENT_BYTES;
        let changes = [2000, 500, 100, 2000].map(|interval_us| {
            Vec::from_iter((0..20).filter_map(|_| {
                now = now + Duration::from_micros(interval_us);
                Some(limit.record_write(now, 256 * 1024)).filter(|&new| std::mem::replace(&mut previous, new) != new)
            }))
        });
        assert_eq!(changes, [vec![], vec![MAX_UNSENT_BYTES], vec![], vec![MIN_UNSENT_BYTES]]);
    }
}
