//! How many unsent bytes the kernel may hold for a connection.
//!
//! Calls can overtake the bytes that wait in the endpoint, but not those in the kernel, so the limit is low. On a fast connection
//! it would make most writes partial, and a higher one delays nothing by more than 2 ms.

use std::time::Duration;

use tercet_proto::Time;

pub(super) const MIN_UNSENT_BYTES: usize = 64 * 1024;
/// Two full records.
const MAX_UNSENT_BYTES: usize = 512 * 1024;
/// A connection is fast while it takes this many bytes within `SAMPLE_INTERVAL`.
const SAMPLE_BYTES: usize = 2 * MAX_UNSENT_BYTES;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct UnsentLimit {
    is_fast: bool,
    sample_start: Time,
    written_bytes: usize,
}

impl UnsentLimit {
    /// Call it before each write. Returns the limit if that has changed.
    pub fn record_write(&mut self, now: Time, byte_count: usize) -> Option<usize> {
        let (was_fast, is_late) = (self.is_fast, now - self.sample_start > SAMPLE_INTERVAL);
        if is_late || self.written_bytes >= SAMPLE_BYTES {
            *self = Self { is_fast: !is_late, sample_start: now, written_bytes: 0 };
        }
        self.written_bytes += byte_count;
        (self.is_fast != was_fast).then_some(if self.is_fast { MAX_UNSENT_BYTES } else { MIN_UNSENT_BYTES })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raise_the_limit_only_while_the_connection_is_fast() {
        let (mut limit, mut now) = (UnsentLimit::default(), Time::ZERO);
        let changes = [2000, 500, 100, 2000].map(|interval_us| {
            Vec::from_iter((0..20).filter_map(|_| {
                now = now + Duration::from_micros(interval_us);
                limit.record_write(now, 256 * 1024)
            }))
        });
        assert_eq!(changes, [vec![], vec![MAX_UNSENT_BYTES], vec![], vec![MIN_UNSENT_BYTES]]);
    }
}
