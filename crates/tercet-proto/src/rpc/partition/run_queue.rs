//! The order in which sessions start calls: round-robin by time, with priority for new ones, as in FQ-CoDel (RFC 8290).

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::transport::SessionKey;

/// A session is served for this long, so that its replies share a packet and a costly handler counts by its cost.
const QUANTUM: Duration = Duration::from_micros(100);
/// A session also gets the quanta of the gifts that wait for its calls, up to this many in all.
const MAX_WEIGHT: usize = 16;
/// After this many sessions that were idle, one that is continuously busy is served.
const MAX_NEW_STREAK: u8 = 8;

#[derive(Default)]
pub(super) struct RunQueue {
    /// The session that is being served, and the end of its quantum.
    current: Option<(SessionKey, Time)>,
    new: VecDeque<SessionKey>,
    old: VecDeque<SessionKey>,
    new_streak: u8,
}

impl RunQueue {
    pub fn is_empty(&self) -> bool {
        self.current.is_none() && self.new.is_empty() && self.old.is_empty()
    }

    /// `key` must not be queued.
    #[inline]
    pub fn push(&mut self, key: SessionKey) {
        self.new.push_back(key);
    }

    /// Returns the session to serve. It stays queued until [`Self::remove_current`].
    #[inline]
    pub fn select(&mut self, now: Time, count_waiting_gifts: impl FnOnce(SessionKey) -> usize) -> Option<SessionKey> {
        match self.current {
            Some((key, end)) if now < end => return Some(key),
            _ => self.old.extend(self.current.take().map(|(key, _)| key)),
        }
        let is_new = !self.new.is_empty() && (self.new_streak < MAX_NEW_STREAK || self.old.is_empty());
        self.new_streak = if is_new { self.new_streak.saturating_add(1) } else { 0 };
        let key = if is_new { self.new.pop_front() } else { self.old.pop_front() }?;
        self.current = Some((key, now + QUANTUM * MAX_WEIGHT.min(1 + count_waiting_gifts(key)) as u32));
        Some(key)
    }

    pub fn current(&self) -> Option<SessionKey> {
        self.current.map(|(key, _)| key)
    }

    pub fn remove_current(&mut self) {
        self.current = None;
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn serve_new_sessions_first_without_starving_a_busy_one() {
        let (mut keys, mut queue, mut now) = (SlotMap::<SessionKey, ()>::default(), RunQueue::default(), Time::ZERO);
        let busy = keys.insert(());
        queue.push(busy);
        assert_eq!(queue.select(now, |_| 0), Some(busy));
        (0..20).for_each(|_| queue.push(keys.insert(())));
        assert_eq!(queue.select(now + QUANTUM / 2, |_| 0), Some(busy));
        now = now + QUANTUM;
        for _ in 1..MAX_NEW_STREAK {
            assert_ne!(queue.select(now, |_| 0), Some(busy));
            queue.remove_current();
        }
        assert_eq!(queue.select(now, |_| 0), Some(busy));
    }

    #[test]
    fn serve_a_giver_for_the_gifts_that_wait_for_it() {
        for (gift_count, expected_weight) in [(0, 1), (3, 4), (1000, MAX_WEIGHT)] {
            let (mut keys, mut queue) = (SlotMap::<SessionKey, ()>::default(), RunQueue::default());
            let [giver, other] = [(); 2].map(|()| keys.insert(()));
            [giver, other].into_iter().for_each(|key| queue.push(key));
            let is_served = |&index: &u32| queue.select(Time::ZERO + index * QUANTUM, |_| gift_count) == Some(giver);
            assert_eq!((0..).take_while(is_served).count(), expected_weight);
        }
    }
}
