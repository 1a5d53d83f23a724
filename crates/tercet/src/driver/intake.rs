//! Decides which datagrams a partition discards while its socket has a standing queue.
//!
//! That queue is not fair, and on a host without CPU time it outgrows every timeout. Discarding a datagram costs a small
//! part of handling it, so the sources that send most lose their old ones, as in FQ-CoDel (RFC 8290).

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use tercet_proto::Time;

/// An older first message yields to the datagrams of established sessions.
const MAX_FIRST_MESSAGE_AGE: Duration = Duration::from_millis(400);
/// An older datagram needs a token of its source.
const MAX_AGE: Duration = Duration::from_millis(1000);
/// A source with a datagram in this first part of the queue has helped to build it.
const INITIAL_PERIOD: Duration = Duration::from_millis(400);
/// First messages get their share once the socket has not been drained for this long.
const ONSET_DELAY: Duration = Duration::from_millis(2100);
/// Old first messages may be one of this many datagrams.
const FIRST_MESSAGE_INTERVAL: usize = 16;
/// A source earns one token in this time, which keeps its lease.
const TOKEN_INTERVAL: Duration = Duration::from_secs(4);
/// Enough for a handoff and its first calls, with the pings and retransmissions that the queue causes.
const MAX_TOKENS: u32 = 32;
/// The tokens of a source that has helped to build the queue.
const INITIAL_TOKENS: u32 = 4;
const MAX_SOURCES: usize = 65_536;

#[derive(Default)]
pub(super) struct Intake {
    /// When each source has all its tokens again. Peers choose the keys, so the hash is keyed.
    refill_times: HashMap<SocketAddr, Time>,
    /// The datagrams that were read, less those that admitted first messages have used.
    datagram_count: usize,
}

impl Intake {
    #[inline]
    pub fn clear(&mut self) {
        if !self.refill_times.is_empty() {
            *self = Self::default();
        }
    }

    /// Returns whether to handle a datagram of this `age`, from a socket that has not been drained for `lag`.
    #[inline]
    pub fn admit_datagram(
        &mut self,
        source: SocketAddr,
        is_first_message: bool,
        (age, lag): (Duration, Duration),
        now: Time,
    ) -> bool {
        if age <= MAX_FIRST_MESSAGE_AGE {
            return true;
        }
        self.datagram_count = (self.datagram_count + 1).min(FIRST_MESSAGE_INTERVAL * FIRST_MESSAGE_INTERVAL);
        if is_first_message {
            let has_share = lag >= ONSET_DELAY && self.datagram_count >= FIRST_MESSAGE_INTERVAL;
            self.datagram_count -= usize::from(has_share) * FIRST_MESSAGE_INTERVAL;
            return has_share;
        }
        self.take_token(source, if lag < age + INITIAL_PERIOD { INITIAL_TOKENS } else { MAX_TOKENS }, now)
            || age <= MAX_AGE
            || lag < MAX_AGE
    }

    fn take_token(&mut self, source: SocketAddr, initial_count: u32, now: Time) -> bool {
        if self.refill_times.len() == MAX_SOURCES {
            self.refill_times.clear();
        }
        let refill_time =
            self.refill_times.entry(source).or_insert(now + TOKEN_INTERVAL * (MAX_TOKENS - initial_count));
        let has_token = *refill_time - now <= TOKEN_INTERVAL * (MAX_TOKENS - 1);
        if has_token {
            *refill_time = now.max(*refill_time) + TOKEN_INTERVAL;
        }
        has_token
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn light_source_keeps_its_datagrams_beside_busy_ones() {
        let (mut intake, mut admitted_counts) = (Intake::default(), [0; 2]);
        for lag in (0..200).map(|index| Duration::from_millis(100 * index)) {
            let has_light_source = (Duration::from_secs(10)..Duration::from_secs(12)).contains(&lag);
            for port in u16::from(!has_light_source)..100 {
                let is_admitted = intake.admit_datagram(
                    ([127, 0, 0, 1], port).into(),
                    false,
                    (2 * MAX_AGE, lag + 2 * MAX_AGE),
                    Time::ZERO + lag,
                );
                admitted_counts[usize::from(port > 0)] += usize::from(is_admitted && lag >= ONSET_DELAY);
            }
        }
        assert_eq!(admitted_counts, [20, 99 * 4]);
    }

    #[test]
    #[should_panic(expected = "a light source has lost a datagram")]
    fn light_source_at_the_onset_keeps_its_datagrams() {
        let mut intake = Intake::default();
        for lag in (0..8).map(|index| 2 * MAX_AGE + Duration::from_millis(300 * index)) {
            let is_admitted =
                intake.admit_datagram(([127, 0, 0, 1], 1).into(), false, (2 * MAX_AGE, lag), Time::ZERO + lag);
            assert!(is_admitted, "a light source has lost a datagram");
        }
    }
}
