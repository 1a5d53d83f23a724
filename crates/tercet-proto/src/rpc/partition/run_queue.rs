//! The order in which sessions start calls: round-robin by time, with priority for new ones, as in FQ-CoDel (RFC 8290).

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::io::SessionKey;

/// A session is served for this long, so that its replies share a packet and a costly handler counts by its cost.
const QUANTUM: Duration = Duration::from_micros(100);
/// In each round a busy session also gets a quantum for each gift that waits for its calls, up to this many.
const MAX_INHERITED_QUANTA: usize = 64;
/// After this many sessions that were idle, one that is continuously busy is served.
const MAX_NEW_STREAK: u8 = 8;

#[derive(Default)]
pub(super) struct RunQueue {
    /// The session that is being served, the end of its quantum, and its count as in `old`.
    current: Option<(SessionKey, Time, usize)>,
    new: VecDeque<SessionKey>,
    /// Each with the number of quanta that it has inherited in this round.
    old: VecDeque<(SessionKey, usize)>,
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

    /// Like [`Self::push`], without the priority of a new session.
    pub fn push_busy(&mut self, key: SessionKey) {
        self.old.push_back((key, 0));
    }

    /// Returns the session to serve. It stays queued until [`Self::remove_current`].
    #[inline]
    pub fn select(&mut self, now: Time, count_waiting_gifts: impl FnOnce(SessionKey) -> usize) -> Option<SessionKey> {
        match self.current {
            Some((key, end, _)) if now < end => return Some(key),
            Some((key, _, count)) if count < MAX_INHERITED_QUANTA.min(count_waiting_gifts(key)) => {
                self.old.push_front((key, count + 1));
            }
            Some((key, ..)) => self.old.push_back((key, 0)),
            None => {}
        }
        let is_new = !self.new.is_empty() && (self.new_streak < MAX_NEW_STREAK || self.old.is_empty());
        self.new_streak = if is_new { self.new_streak.saturating_add(1) } else { 0 };
        // A new session inherits nothing, or it could pass the busy ones again and again.
        let (key, inherited_count) =
            if is_new { (self.new.pop_front()?, MAX_INHERITED_QUANTA) } else { self.old.pop_front()? };
        self.current = Some((key, now + QUANTUM, inherited_count));
        Some(key)
    }

    pub fn current(&self) -> Option<SessionKey> {
        self.current.map(|(key, ..)| key)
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
        for (gift_count, expected_weight) in [(0, 1), (3, 4), (1000, 1 + MAX_INHERITED_QUANTA)] {
            let (mut keys, mut queue) = (SlotMap::<SessionKey, ()>::default(), RunQueue::default());
            let [giver, other] = [(); 2].map(|()| keys.insert(()));
            [giver, other].into_iter().for_each(|key| queue.push(key));
            let mut is_served =
                |&index: &u32| queue.select(Time::ZERO + index * QUANTUM, |_| gift_count) == Some(giver);
            assert_eq!([0, 1].map(|index| is_served(&index)), [true, false]);
            assert_eq!((2..).take_while(is_served).count(), expected_weight);
        }
    }
}
