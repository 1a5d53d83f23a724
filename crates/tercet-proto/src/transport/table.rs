//! The sessions of one partition, with their indexes and timers.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use slotmap::SlotMap;

use super::pending::PendingLink;
use crate::crypto::Tag;
use crate::handshake::Fingerprint;
use crate::io::SessionKey;
use crate::link::{INITIAL_TIMEOUT, Link};
use crate::time::{Timer, TimerSet};
use crate::{SessionId, Time};

/// A timer that is earlier than necessary by more than this is replaced, which saves an idle node a wake-up.
const MAX_TIMER_LEAD: Duration = INITIAL_TIMEOUT;

pub(super) enum State {
    Loopback,
    Connecting(Box<PendingLink>),
    Established(Box<EstablishedLink>),
    Ended,
}

pub(super) struct EstablishedLink {
    pub link: Link,
    pub reset_token: Tag,
    pub fingerprint: Option<Fingerprint>,
}

struct Entry {
    id: SessionId,
    state: State,
    timer: Timer,
    is_scheduled: bool,
    /// The RPC layer no longer uses the key, so the entry is removed when the session ends.
    is_released: bool,
}

pub(super) struct SessionTable {
    entries: SlotMap<SessionKey, Entry>,
    keys_by_id: FxHashMap<SessionId, SessionKey>,
    /// Peers choose the tokens, so this map has a keyed hash function.
    keys_by_reset_token: HashMap<Tag, SessionKey>,
    /// Sessions that are connecting or established.
    live_count: usize,
    /// Sessions that have changed since they were last polled.
    scheduled: VecDeque<SessionKey>,
    timers: TimerSet<SessionKey>,
}

impl SessionTable {
    pub fn new() -> Self {
        let mut table = Self {
            entries: SlotMap::default(),
            keys_by_id: FxHashMap::default(),
            keys_by_reset_token: HashMap::new(),
            live_count: 0,
            scheduled: VecDeque::new(),
            timers: TimerSet::new(),
        };
        assert_eq!(table.reserve(SessionId::LOOPBACK), SessionKey::LOOPBACK);
        table.replace(SessionKey::LOOPBACK, State::Loopback);
        table
    }

    pub fn live_count(&self) -> usize {
        self.live_count
    }

    pub fn keys(&self) -> impl Iterator<Item = SessionKey> {
        self.entries.keys()
    }

    #[inline]
    pub fn find(&self, id: SessionId) -> Option<SessionKey> {
        self.keys_by_id.get(&id).copied()
    }

    pub fn find_by_reset_token(&self, token: &Tag) -> Option<SessionKey> {
        self.keys_by_reset_token.get(token).copied()
    }

    pub fn contains(&self, key: SessionKey) -> bool {
        self.entries.contains_key(key)
    }

    pub fn id(&self, key: SessionKey) -> SessionId {
        self.entries[key].id
    }

    #[inline]
    pub fn state(&self, key: SessionKey) -> &State {
        self.entries.get(key).map_or(&State::Ended, |entry| &entry.state)
    }

    #[inline]
    pub fn link(&self, key: SessionKey) -> Option<&Link> {
        if let State::Established(established) = self.state(key) { Some(&established.link) } else { None }
    }

    #[inline]
    pub fn link_mut(&mut self, key: SessionKey) -> Option<&mut Link> {
        if let State::Established(established) = &mut self.entries.get_mut(key)?.state {
            Some(&mut established.link)
        } else {
            None
        }
    }

    pub fn pending_mut(&mut self, key: SessionKey) -> Option<&mut PendingLink> {
        if let State::Connecting(pending) = &mut self.entries.get_mut(key)?.state { Some(pending) } else { None }
    }

    /// Returns a link for a change, after which it is polled.
    #[inline]
    pub fn schedule(&mut self, key: SessionKey) -> Option<&mut Link> {
        let Entry { state: State::Established(established), is_scheduled, .. } = self.entries.get_mut(key)? else {
            return None;
        };
        if !std::mem::replace(is_scheduled, true) {
            self.scheduled.push_back(key);
        }
        Some(&mut established.link)
    }

    /// Polls a session before all others. A second poll at its earlier position is harmless.
    pub fn schedule_first(&mut self, key: SessionKey) {
        if self.scheduled.front() != Some(&key) {
            self.scheduled.push_front(key);
        }
    }

    pub fn count_scheduled(&self) -> usize {
        self.scheduled.len()
    }

    pub fn has_scheduled(&self) -> bool {
        !self.scheduled.is_empty()
    }

    pub fn pop_scheduled(&mut self) -> Option<SessionKey> {
        let key = self.scheduled.pop_front()?;
        self.entries.get_mut(key).into_iter().for_each(|entry| entry.is_scheduled = false);
        Some(key)
    }

    /// Returns the key of session `id`, which is new unless its handshake has one.
    pub fn reserve(&mut self, id: SessionId) -> SessionKey {
        let entry = Entry { id, state: State::Ended, timer: Timer::default(), is_scheduled: false, is_released: false };
        *self.keys_by_id.entry(id).or_insert_with(|| self.entries.insert(entry))
    }

    /// Returns the previous state.
    pub fn replace(&mut self, key: SessionKey, state: State) -> State {
        let Some(entry) = self.entries.get_mut(key) else { return State::Ended };
        let previous = std::mem::replace(&mut entry.state, state);
        self.live_count = self.live_count + usize::from(entry.state.is_live()) - usize::from(previous.is_live());
        if let State::Established(established) = &previous {
            self.keys_by_reset_token.remove(&established.reset_token);
            self.timers.disarm(&mut entry.timer, key);
        }
        if let State::Established(established) = &entry.state {
            self.keys_by_reset_token.insert(established.reset_token, key);
        }
        if entry.is_released {
            self.release(key);
        }
        previous
    }

    /// Frees a key once its session has ended.
    pub fn release(&mut self, key: SessionKey) {
        if self.state(key).is_live() {
            self.entries[key].is_released = true;
        } else if let Some(entry) = self.entries.remove(key) {
            self.keys_by_id.remove(&entry.id);
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline()
    }

    pub fn set_deadline(&mut self, key: SessionKey, deadline: Time) {
        let timer = &mut self.entries[key].timer;
        if timer.deadline().is_some_and(|armed| deadline > armed + MAX_TIMER_LEAD) {
            self.timers.disarm(timer, key);
        }
        self.timers.arm(timer, key, deadline);
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<SessionKey> {
        self.timers.pop_expired(now).inspect(|&key| self.entries[key].timer = Timer::default())
    }
}

impl State {
    pub fn is_live(&self) -> bool {
        matches!(self, Self::Connecting(_) | Self::Established(_))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn keep_an_established_link_in_a_small_allocation_class() {
        assert!(size_of::<super::EstablishedLink>() <= 768, "{}", size_of::<super::EstablishedLink>());
    }
}
