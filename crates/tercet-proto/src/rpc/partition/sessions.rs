//! The sessions of a partition, with the totals and indexes that derive from them.

use std::collections::BTreeSet;

use slotmap::{KeyData, SlotMap};

use super::Tables;
use super::run_queue::RunQueue;
use crate::rpc::session::{ActiveSession, Session, Summary};
use crate::transport::{SessionKey, Transport};
use crate::{NodeId, Time};

/// A session changes only through [`Self::update`].
#[derive(Default)]
pub(in crate::rpc) struct Sessions {
    entries: SlotMap<SessionKey, Box<Entry>>,
    indexes: Indexes,
    run_queue: RunQueue,
}

struct Entry {
    session: Session,
    summary: Summary,
    is_in_run_queue: bool,
}

#[derive(Default)]
struct Indexes {
    live: BTreeSet<(NodeId, SessionKey)>,
    /// By the time at which they became idle.
    idle: BTreeSet<(Time, SessionKey)>,
    totals: Totals,
}

#[derive(Clone, Copy, Default)]
pub(in crate::rpc) struct Totals {
    pub queued_call_count: usize,
    /// The gifts that other nodes hold, and the givers whose certificates are awaited.
    pub gift_count: usize,
    pub busy_count: usize,
    pub congested_count: usize,
}

impl Sessions {
    #[inline]
    pub fn get(&self, key: SessionKey) -> Option<&Session> {
        self.entries.get(key).map(|entry| &entry.session)
    }

    #[cfg(test)]
    pub fn get_mut(&mut self, key: SessionKey) -> &mut Session {
        &mut self.entries[key].session
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionKey, &Session)> {
        let entries = self.entries.iter().filter(|(_, entry)| !entry.summary.is_finished);
        entries.map(|(key, entry)| (key, &entry.session))
    }

    /// Includes the finished sessions whose links are closing.
    pub fn list_keys(&self) -> Vec<SessionKey> {
        self.entries.keys().collect()
    }

    pub fn totals(&self) -> Totals {
        self.indexes.totals
    }

    /// Returns the sessions with another node that have not ended.
    pub fn find_live(&self, node_id: NodeId) -> impl Iterator<Item = (SessionKey, &Session)> {
        let entries = self.indexes.live.range((node_id, KeyData::from_ffi(0).into())..);
        entries.take_while(move |entry| entry.0 == node_id).map(|&(_, key)| (key, &self.entries[key].session))
    }

    pub fn has_runnable(&self) -> bool {
        !self.run_queue.is_empty()
    }

    pub(super) fn count_live(&self) -> usize {
        self.indexes.live.len()
    }

    pub(super) fn find_longest_idle(&self) -> Option<SessionKey> {
        self.indexes.idle.first().map(|entry| entry.1)
    }

    pub(super) fn insert(&mut self, session: Session) -> SessionKey {
        let node_id = session.peer().node_id();
        let key = self.entries.insert(Box::new(Entry { session, summary: Summary::default(), is_in_run_queue: false }));
        if key != SessionKey::LOOPBACK {
            self.indexes.live.insert((node_id, key));
        }
        key
    }

    /// Applies `change` to a session if it exists. Only what the next call depends on is updated before
    /// [`Self::advance`].
    #[inline]
    pub fn update<T>(
        &mut self,
        transport: &mut Transport,
        tables: &mut Tables,
        key: SessionKey,
        change: impl FnOnce(&mut ActiveSession<'_>) -> T,
    ) -> Option<T> {
        let Entry { session, summary, is_in_run_queue } = &mut **self.entries.get_mut(key)?;
        let mut active = session.activate(key, transport, tables);
        let output = change(&mut active);
        if active.context.link.has_events() {
            active.handle_link_events();
        }
        if !*is_in_run_queue && session.exports().is_runnable() {
            *is_in_run_queue = true;
            self.run_queue.push(key);
        }
        let (queued_count, totals) = (session.exports().usage().queued_count, &mut self.indexes.totals);
        totals.queued_call_count += queued_count;
        totals.queued_call_count -= std::mem::replace(&mut summary.queued_call_count, queued_count);
        if (summary.is_congested, summary.is_ended) != (session.exports().is_congested(), session.peer().is_ended()) {
            self.indexes.update(key, session, summary);
        }
        Some(output)
    }

    /// Does a session's bookkeeping, and removes the session once it and its link are finished.
    pub(super) fn advance(&mut self, transport: &mut Transport, tables: &mut Tables, key: SessionKey) {
        self.update(transport, tables, key, |session| session.advance());
        let Some(entry) = self.entries.get_mut(key) else { return };
        self.indexes.update(key, &entry.session, &mut entry.summary);
        if entry.summary.is_finished && entry.session.link().is_absent() {
            self.indexes.totals.replace(key, entry.summary, Summary::default());
            self.entries.remove(key);
        }
    }

    /// Returns the session that is to start the next call.
    #[inline]
    pub(super) fn select_runnable(&mut self, now: Time) -> Option<SessionKey> {
        loop {
            // A session without calls leaves the queue even if its quantum has ended, so that it stays new.
            let is_idle = |&key: &_| self.entries.get(key).is_none_or(|entry| !entry.session.exports().is_runnable());
            let key = self.run_queue.current().filter(is_idle).or_else(|| self.run_queue.select(now))?;
            match self.entries.get_mut(key) {
                Some(entry) if entry.session.exports().is_runnable() => return Some(key),
                Some(entry) => entry.is_in_run_queue = false,
                None => {}
            }
            self.run_queue.remove_current();
        }
    }
}

impl Indexes {
    fn update(&mut self, key: SessionKey, session: &Session, summary: &mut Summary) {
        let after = session.summarize();
        let before = std::mem::replace(summary, after);
        self.totals.replace(key, before, after);
        if (before.idle_since, before.is_ended) != (after.idle_since, after.is_ended) {
            before.idle_since.map(|time| self.idle.remove(&(time, key)));
            self.idle.extend(after.idle_since.map(|time| (time, key)));
            if after.is_ended {
                self.live.remove(&(session.peer().node_id(), key));
            }
        }
    }
}

impl Totals {
    #[inline]
    fn replace(&mut self, key: SessionKey, before: Summary, after: Summary) {
        self.queued_call_count = self.queued_call_count + after.queued_call_count - before.queued_call_count;
        self.busy_count = self.busy_count + usize::from(after.is_busy) - usize::from(before.is_busy);
        self.congested_count =
            self.congested_count + usize::from(after.is_congested) - usize::from(before.is_congested);
        let count_gifts = |summary: Summary| {
            usize::from(summary.awaits_certificates) + if key == SessionKey::LOOPBACK { 0 } else { summary.gift_count }
        };
        self.gift_count = self.gift_count + count_gifts(after) - count_gifts(before);
    }
}
