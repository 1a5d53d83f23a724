//! The order in which sessions start calls: round-robin by time, with priority for new ones, as in FQ-CoDel (RFC 8290).

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::io::SessionKey;

/// A session is served for this long, so that its replies share a packet and a costly handler counts by its cost.
const QUANTUM: Duration = Duration::from_micros(100);
/// After this many sessions that were idle, one that is continuously busy is served.
const MAX_NEW_STREAK: u8 = 8;

#[derive(Default)]
pub(super) struct RunQueue {
    /// The session that is being served, and the end of its quantum.
    current: Option<(SessionKey, Time)>,
    /// The new sessions with a single call. They alternate with the others, each of which can take a whole quantum.
    lone: VecDeque<SessionKey>,
    new: VecDeque<SessionKey>,
    old: VecDeque<SessionKey>,
    new_streak: u8,
    was_lone_served: bool,
}

impl RunQueue {
    /// `key` must not be queued.
    #[inline]
    pub fn push(&mut self, key: SessionKey, is_busy: bool, call_count: u32) {
        match (is_busy, call_count) {
            (true, _) => self.old.push_back(key),
            (false, 1) => self.lone.push_back(key),
            (false, _) => self.new.push_back(key),
        }
    }

    /// Returns the session to serve. Removes those for which `is_runnable` returns false.
    #[inline]
    pub fn select(&mut self, now: Time, mut is_runnable: impl FnMut(SessionKey) -> bool) -> Option<SessionKey> {
        match self.current.filter(|&(key, _)| is_runnable(key)) {
            Some((key, end)) if now < end => return Some(key),
            Some((key, _)) => self.old.push_back(key),
            None => {}
        }
        self.current = None;
        loop {
            let is_lone = self.new.is_empty() || !(self.lone.is_empty() || self.was_lone_served);
            let queue = if is_lone { &mut self.lone } else { &mut self.new };
            let new = queue.pop_front_if(|_| self.new_streak < MAX_NEW_STREAK || self.old.is_empty());
            let key = new.or_else(|| self.old.pop_front())?;
            if is_runnable(key) {
                self.was_lone_served = new.map_or(self.was_lone_served, |_| is_lone);
                self.new_streak = if new.is_some() { self.new_streak.saturating_add(1) } else { 0 };
                return Some(self.current.insert((key, now + QUANTUM)).0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use slotmap::SlotMap;

    use super::*;

    #[test]
    fn serve_new_sessions_first_without_starving_a_busy_one() {
        let (mut keys, mut queue, mut now) = (SlotMap::<SessionKey, _>::default(), RunQueue::default(), Time::ZERO);
        let busy = keys.insert(true);
        queue.push(busy, false, 1);
        assert_eq!(queue.select(now, |key| keys[key]), Some(busy));
        (0..20).for_each(|_| queue.push(keys.insert(true), false, 1));
        assert_eq!(queue.select(now + QUANTUM / 2, |key| keys[key]), Some(busy));
        now = now + QUANTUM;
        for _ in 1..MAX_NEW_STREAK {
            let selected = queue.select(now, |key| keys[key]).unwrap();
            assert_ne!(selected, busy);
            keys[selected] = false;
        }
        assert_eq!(queue.select(now, |key| keys[key]), Some(busy));
    }

    /// A host that discards datagrams receives the backlogs of hundreds of sessions at once, and each counts as new.
    #[test]
    fn serve_a_lone_call_before_the_backlogs_of_other_new_sessions() {
        const CALL_DURATION: Duration = Duration::from_micros(5);
        let (mut call_counts, mut queue, mut now) =
            (SlotMap::<SessionKey, _>::default(), RunQueue::default(), Time::ZERO);
        (0..200).for_each(|_| queue.push(call_counts.insert(20), false, 20));
        let light = call_counts.insert(1);
        queue.push(light, false, 1);
        while let Some(key) = queue.select(now, |key| call_counts[key] > 0).filter(|&key| key != light) {
            (call_counts[key], now) = (call_counts[key] - 1, now + CALL_DURATION);
        }
        assert!(
            now - Time::ZERO <= 400 * CALL_DURATION,
            "a lone call has waited for more than two calls of each session"
        );
    }

    #[test]
    fn serve_a_backlog_between_the_lone_calls_of_other_new_sessions() {
        let (mut keys, mut queue) = (SlotMap::<SessionKey, _>::default(), RunQueue::default());
        let pushed = [1, 1, 1, 2, 2].map(|call_count| (keys.insert(true), call_count));
        pushed.iter().for_each(|&(key, call_count)| queue.push(key, false, call_count));
        let served = pushed.map(|_| queue.select(Time::ZERO, |key| keys[key]).inspect(|&key| keys[key] = false));
        assert_eq!(served, [0, 3, 1, 4, 2].map(|index| Some(pushed[index].0)));
    }
}
