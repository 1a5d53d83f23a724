//! Decides which datagrams a partition discards while its socket has a standing queue.
//!
//! That queue is not fair, and on a host without CPU time it outgrows every timeout. Discarding a datagram costs a small
//! part of handling it, so the driver then empties its socket in every iteration, and the sources that send most lose
//! their datagrams, as in FQ-CoDel (RFC 8290).

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use tercet_proto::{Time, Transmit, is_first_message};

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
/// A source earns one token in this time, which keeps its lease. It also ends a round that gets no answer.
const TOKEN_INTERVAL: Duration = Duration::from_secs(4);
/// Enough for a handoff and its first calls, with the pings and retransmissions that the queue causes.
const MAX_TOKENS: u32 = 32;
/// The tokens of a source that has helped to build the queue.
const INITIAL_TOKENS: u32 = 4;
/// An iteration that discards admits this much without a token, so that it stays short.
const MAX_EXTRA_BYTES: usize = 16 * 1024;
/// The bytes of small calls that take as long as one datagram and its answer.
const DATAGRAM_COST_BYTES: usize = 128;
/// A source's last token pays only for this much. A larger datagram, which carries its backlog of calls, borrows another.
const MAX_SMALL_DATAGRAM_BYTES: usize = 512;
const MAX_SOURCES: usize = 65_536;

#[derive(Default)]
pub(super) struct Intake {
    /// Peers choose the keys, so the hash is keyed.
    buckets: HashMap<SocketAddr, Bucket>,
    /// The datagrams that were read, less those that admitted first messages have used.
    datagram_count: usize,
    /// Whether the current and the previous iteration have discarded a datagram for lack of a token.
    has_discarded: [bool; 2],
    /// What the current iteration has admitted without a token.
    extra_bytes: usize,
}

/// The tokens of one source. A round lasts until the source is answered, and can use half of them. Retransmissions would
/// otherwise take them all.
struct Bucket {
    /// When the source has all its tokens again.
    refill_time: Time,
    /// A datagram that arrives later starts a round.
    round_end: Time,
    round_token_count: u32,
    has_paid_round: bool,
}

impl Intake {
    #[inline]
    pub fn is_discarding(&self) -> bool {
        self.has_discarded != [false; 2]
    }

    /// Returns whether the socket lags, or would do so without the discards.
    #[inline]
    pub fn finish_read(&mut self, has_datagrams: bool) -> bool {
        (self.has_discarded, self.extra_bytes) = ([false, self.has_discarded[0]], 0);
        let is_lagging = has_datagrams || self.is_discarding();
        if !is_lagging && !self.buckets.is_empty() {
            *self = Self::default();
        }
        is_lagging
    }

    #[inline]
    pub fn record_transmits(&mut self, transmits: &[Transmit], now: Time) {
        for transmit in if self.buckets.is_empty() { &[] } else { transmits } {
            if let Some(bucket) = self.buckets.get_mut(&transmit.destination) {
                bucket.round_end = bucket.round_end.min(now);
            }
        }
    }

    /// Returns whether to handle a datagram of this `age`, from a socket that has not been drained for `lag`.
    #[inline]
    pub fn admit_datagram(
        &mut self,
        source: SocketAddr,
        contents: &[u8],
        (age, lag): (Duration, Duration),
        now: Time,
    ) -> bool {
        let is_first_message = is_first_message(contents);
        if age <= MAX_FIRST_MESSAGE_AGE && (is_first_message || !self.is_discarding()) {
            return true;
        }
        self.datagram_count = (self.datagram_count + 1).min(FIRST_MESSAGE_INTERVAL * FIRST_MESSAGE_INTERVAL);
        if is_first_message {
            let has_share = lag >= ONSET_DELAY && self.datagram_count >= FIRST_MESSAGE_INTERVAL;
            self.datagram_count -= usize::from(has_share) * FIRST_MESSAGE_INTERVAL;
            return has_share;
        }
        if self.buckets.len() == MAX_SOURCES {
            self.buckets.clear();
        }
        // The sources that have built the queue must not all earn their tokens at once.
        let phase = TOKEN_INTERVAL / 16 * (self.buckets.len() % 16) as u32;
        let bucket = self.buckets.entry(SocketAddr::new(source.ip().to_canonical(), source.port()));
        let token_count = if lag < age + INITIAL_PERIOD { INITIAL_TOKENS } else { MAX_TOKENS };
        if bucket.or_insert_with(|| Bucket::new(token_count, now.saturating_sub(phase))).take_token(
            contents.len(),
            age,
            now,
        ) || lag < MAX_AGE
        {
            return true;
        }
        let is_admitted = age <= MAX_AGE && (!self.is_discarding() || self.extra_bytes < MAX_EXTRA_BYTES);
        self.extra_bytes += usize::from(is_admitted) * (contents.len() + DATAGRAM_COST_BYTES);
        self.has_discarded[0] |= !is_admitted;
        is_admitted
    }
}

impl Bucket {
    fn new(token_count: u32, now: Time) -> Self {
        let refill_time = now + TOKEN_INTERVAL * (MAX_TOKENS - token_count);
        Self { refill_time, round_end: Time::ZERO, round_token_count: 0, has_paid_round: false }
    }

    fn take_token(&mut self, length: usize, age: Duration, now: Time) -> bool {
        if self.round_end <= now.saturating_sub(age) {
            let missing_count = (self.refill_time - now).as_nanos().div_ceil(TOKEN_INTERVAL.as_nanos()) as u32;
            self.round_token_count = MAX_TOKENS.saturating_sub(missing_count).div_ceil(2);
            if self.round_token_count == 0 {
                // The last token may have gone to a ping, whose answer makes the source retransmit its data. That
                // datagram borrows one.
                self.round_token_count = std::mem::take(&mut self.has_paid_round).into();
            } else {
                (self.round_end, self.has_paid_round) = (now + TOKEN_INTERVAL, true);
            }
        }
        let has_token = self.round_token_count > 0;
        if has_token {
            self.round_token_count -= 1;
            let is_last = self.refill_time - now > TOKEN_INTERVAL * (MAX_TOKENS - 2);
            let cost = if is_last && length > MAX_SMALL_DATAGRAM_BYTES { 2 } else { 1 };
            self.refill_time = now.max(self.refill_time) + TOKEN_INTERVAL * cost;
        }
        has_token
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEALED_PACKET: [u8; 64] = [6; 64];

    fn create_address(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    fn admit_old_datagram(intake: &mut Intake, port: u16, elapsed: Duration) -> bool {
        let lag = 2 * MAX_AGE + elapsed;
        intake.admit_datagram(
            create_address(port),
            &SEALED_PACKET,
            (2 * MAX_AGE, lag),
            Time::ZERO + TOKEN_INTERVAL + lag,
        )
    }

    fn answer_source(intake: &mut Intake, port: u16, elapsed: Duration) {
        intake.record_transmits(&[Transmit::new(create_address(port), 1)], Time::ZERO + TOKEN_INTERVAL + elapsed);
    }

    #[test]
    fn light_source_keeps_its_datagrams_beside_busy_ones() {
        let (mut intake, mut admitted_counts) = (Intake::default(), [0; 100]);
        for elapsed in (0..200).map(|index| Duration::from_millis(100 * index)) {
            let has_light_source = (Duration::from_secs(10)..Duration::from_secs(12)).contains(&elapsed);
            for port in u16::from(!has_light_source)..100 {
                admitted_counts[usize::from(port)] += usize::from(admit_old_datagram(&mut intake, port, elapsed));
                answer_source(&mut intake, port, elapsed);
            }
        }
        assert_eq!(admitted_counts[0], 20);
        // The initial tokens, those of 20 s, and one that is borrowed.
        assert!(admitted_counts[1..].iter().all(|count| (8..=10).contains(count)), "{admitted_counts:?}");
    }

    #[test]
    fn light_source_at_the_onset_keeps_the_first_datagram_after_each_answer() {
        let mut intake = Intake::default();
        for index in 0..24 {
            let (elapsed, is_retransmission) = (Duration::from_millis(100 * index), index % 8 > 0);
            if !is_retransmission {
                answer_source(&mut intake, 1, elapsed);
            }
            assert!(admit_old_datagram(&mut intake, 1, elapsed) || is_retransmission, "datagram {index} was lost");
        }
    }

    #[test]
    #[should_panic(expected = "a light source has lost a datagram")]
    fn light_source_at_the_onset_keeps_its_datagrams() {
        let mut intake = Intake::default();
        for elapsed in (0..8).map(|index| Duration::from_millis(300 * index)) {
            assert!(admit_old_datagram(&mut intake, 1, elapsed), "a light source has lost a datagram");
        }
    }

    #[test]
    fn iteration_after_a_discard_admits_few_young_datagrams_of_busy_sources() {
        let mut intake = Intake::default();
        while admit_old_datagram(&mut intake, 1, Duration::ZERO) {}
        let now = Time::ZERO + TOKEN_INTERVAL + 2 * MAX_AGE;
        let counts = [1000, 10, 1000].map(|offered_count| {
            intake.finish_read(false);
            let admit =
                |_: &_| intake.admit_datagram(create_address(1), &SEALED_PACKET, (Duration::ZERO, MAX_AGE), now);
            (0..offered_count).filter(admit).count()
        });
        assert_eq!(counts, [MAX_EXTRA_BYTES.div_ceil(SEALED_PACKET.len() + DATAGRAM_COST_BYTES), 10, 1000]);
    }
}
