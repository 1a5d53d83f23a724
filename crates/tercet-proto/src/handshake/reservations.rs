//! The times at which the initiators that a busy host has deferred are to return
//! (`journal/decisions/handoffs/overloaded-host.md`).
//!
//! The host drops their first messages. It keeps only the times, because a copy or an early return must not take a second one.

use std::collections::HashMap;
use std::time::Duration;

use crate::timers::{INITIAL_TIMEOUT, PROBE_INTERVAL, scale};
use crate::{NodeId, Time};

/// At 25 bytes each.
const MAX_RESERVATIONS: usize = 1 << 17;
/// Allows for a difference of the clock rates.
const EARLY_TOLERANCE: Duration = INITIAL_TIMEOUT;
/// Allows for lost datagrams, and for the jitter that release 0.3.0 adds.
const LATE_TOLERANCE: Duration = scale(PROBE_INTERVAL, 2, 1);

/// A node has one reservation in a class, however many handshakes it starts.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ReservationKey(u64, u64);

impl ReservationKey {
    pub fn new(class: u64, initiator: NodeId) -> Self {
        Self(class, initiator.prefix())
    }
}

#[derive(Default)]
pub(super) struct Reservations {
    /// Peers choose the keys, so the hash is keyed.
    times: HashMap<ReservationKey, Time>,
    /// The end of the latest reservation.
    end: Time,
    purge_at: Option<Time>,
}

impl Reservations {
    /// Whether some initiator's time is still to come.
    pub fn has_pending(&self, now: Time) -> bool {
        now < self.end
    }

    pub fn is_due(&self, now: Time, key: ReservationKey) -> bool {
        self.times.get(&key).is_some_and(|&time| time <= now + EARLY_TOLERANCE)
    }

    /// Returns the delay until the pending reservation of `key`, or else reserves `duration` behind all others. Returns `None`
    /// if that would take longer than `max_delay`.
    pub fn reserve(
        &mut self,
        now: Time,
        key: ReservationKey,
        duration: Duration,
        [min_delay, max_delay]: [Duration; 2],
    ) -> Option<Duration> {
        if let Some(&time) = self.times.get(&key).filter(|&&time| time > now + EARLY_TOLERANCE) {
            return Some(time - now);
        }
        let time = self.end.max(now + min_delay);
        if time > now + max_delay || self.times.len() >= MAX_RESERVATIONS {
            return None;
        }
        self.end = time + duration;
        self.times.insert(key, time);
        self.purge_at.get_or_insert(time + LATE_TOLERANCE);
        Some(time - now)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.purge_at
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if self.purge_at.is_some_and(|deadline| deadline <= now) {
            self.times.retain(|_, &mut time| now < time + LATE_TOLERANCE);
            self.times.shrink_to_fit();
            self.purge_at = (!self.times.is_empty()).then_some(now + LATE_TOLERANCE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn reserve_second(reservations: &mut Reservations, elapsed_s: u32, index: u64) -> Option<u64> {
        let (now, key) = (Time::ZERO + elapsed_s * SECOND, ReservationKey(0, index));
        reservations.reserve(now, key, SECOND, [2 * SECOND, 4 * SECOND]).map(|delay| delay.as_secs())
    }

    #[test]
    fn reserve_consecutive_times_once_for_each_key_and_up_to_the_limit() {
        let mut reservations = Reservations::default();
        let delays = [0, 1, 0, 2, 3].map(|index| reserve_second(&mut reservations, 0, index));
        assert_eq!(delays, [Some(2), Some(3), Some(2), Some(4), None]);
        // The first one is due, and so gets a new time.
        assert_eq!([2, 0].map(|index| reserve_second(&mut reservations, 2, index)), [Some(2), Some(3)]);
    }

    #[test]
    fn free_the_memory_of_past_reservations() {
        let mut reservations = Reservations::default();
        (0..3).for_each(|index| _ = reserve_second(&mut reservations, 0, index));
        while let Some(deadline) = reservations.next_deadline() {
            assert!(deadline <= Time::ZERO + 8 * SECOND);
            reservations.handle_timeout(deadline);
        }
        assert_eq!(reservations.times.capacity(), 0);
    }
}
