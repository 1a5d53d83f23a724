//! The sessions of a partition, with the totals and indexes that derive from them.

use std::collections::BTreeSet;

use slotmap::{KeyData, SlotMap};

use super::run_queue::RunQueue;
use crate::io::SessionKey;
use crate::link::Transport;
use crate::rpc::session::{ActiveSession, Load, Session, SessionState};
use crate::rpc::tables::Tables;
use crate::{ClassId, ClassSet, MAX_CLASSES, NodeId, Time};

/// A session changes only through [`Self::update`].
#[derive(Default)]
pub(in crate::rpc) struct Sessions {
    entries: SlotMap<SessionKey, Box<Session>>,
    /// The sessions with other nodes that have not ended, by the prefix of the node ID.
    pub(super) live: BTreeSet<(u64, SessionKey)>,
    /// By the time at which they became idle.
    pub(super) idle: BTreeSet<(Time, SessionKey)>,
    pub total_load: Load,
    run_queues: [RunQueue; MAX_CLASSES],
    /// The traffic classes whose run queues are not empty.
    pub runnable_classes: ClassSet,
    /// The session of the latest update, which is in the CPU's cache.
    latest: SessionKey,
}

impl Sessions {
    pub fn get(&self, key: SessionKey) -> Option<&Session> {
        self.entries.get(key).map(Box::as_ref)
    }

    #[cfg(test)]
    pub fn get_mut(&mut self, key: SessionKey) -> &mut Session {
        &mut self.entries[key]
    }

    pub fn iter(&self) -> impl Iterator<Item = (SessionKey, &Session)> {
        self.entries.iter().map(|(key, session)| (key, &**session))
    }

    pub fn list_keys(&self) -> Vec<SessionKey> {
        self.entries.keys().collect()
    }

    pub fn find_live(&self, node_id: NodeId) -> impl Iterator<Item = (SessionKey, &Session)> {
        let prefix = node_id.prefix();
        let entries = self.live.range((prefix, KeyData::from_ffi(0).into())..);
        let sessions = entries.take_while(move |entry| entry.0 == prefix).map(|&(_, key)| (key, &*self.entries[key]));
        sessions.filter(move |(_, session)| session.peer.node_id == node_id)
    }

    pub fn has_runnable(&self) -> bool {
        !self.runnable_classes.is_empty()
    }

    pub fn insert(&mut self, tables: &mut Tables, session: Session) -> SessionKey {
        let prefix = session.peer.node_id.prefix();
        session.peer.extras.giver.inspect(|&giver| tables.node.givers.insert(session.peer.node_id, giver));
        let key = self.entries.insert(Box::new(session));
        tables.budgets.insert(key);
        if key != SessionKey::LOOPBACK {
            self.live.insert((prefix, key));
            tables.node.record_session_start();
        }
        key
    }

    /// Applies `change` to a session if it exists, and lets it handle its link's events. Removes it if it is finished.
    #[inline]
    pub fn update<T>(
        &mut self,
        transport: &mut Transport,
        tables: &mut Tables,
        key: SessionKey,
        change: impl FnOnce(&mut ActiveSession) -> T,
    ) -> Option<T> {
        let session = &mut **self.entries.get_mut(key)?;
        if std::mem::replace(&mut self.latest, key) != key {
            session.prefetch_records();
        }
        let previous_state = session.peer.state;
        let mut active = session.activate(key, transport, tables);
        let output = change(&mut active);
        if active.context.link.has_events() {
            active.handle_link_events();
        }
        let load = active.compute_load();
        self.total_load = self.total_load + load - std::mem::replace(&mut session.load, load);
        for class in session.list_runnable_classes().iter() {
            if session.exports.run_queue_classes.insert(class) {
                self.runnable_classes.insert(class);
                // A caller that backs off keeps its backlog, so its session only appears to have been idle.
                let is_busy = tables.now < session.peer.backoff_end;
                self.run_queues[class.get_index()].push(key, is_busy, load.queued_call_count);
            }
        }
        if previous_state != session.peer.state {
            self.update_indexes(tables, key, previous_state);
        }
        Some(output)
    }

    /// Returns the session that is to start the next call of `class`.
    #[inline]
    pub fn select_runnable(&mut self, now: Time, class: ClassId) -> Option<SessionKey> {
        let key = self.run_queues[class.get_index()].select(now, |key| {
            let Some(session) = self.entries.get_mut(key) else { return false };
            let is_runnable = session.list_runnable_classes().contains(class);
            if !is_runnable {
                session.exports.run_queue_classes = session.exports.run_queue_classes.exclude(class);
            }
            is_runnable
        });
        if key.is_none() {
            self.runnable_classes = self.runnable_classes.exclude(class);
        }
        key
    }

    #[cold]
    fn update_indexes(&mut self, tables: &Tables, key: SessionKey, previous_state: SessionState) {
        let Session { peer, load, .. } = &*self.entries[key];
        if let SessionState::Idle { since } = previous_state {
            self.idle.remove(&(since, key));
        }
        if let SessionState::Idle { since } = peer.state {
            self.idle.insert((since, key));
        }
        if peer.is_ended() && self.live.remove(&(peer.node_id.prefix(), key)) {
            tables.node.record_session_end();
            peer.extras.giver.inspect(|&giver| tables.node.givers.remove(peer.node_id, giver));
        }
        if peer.state == SessionState::Finished {
            self.total_load = self.total_load - *load;
            self.entries.remove(key);
        }
    }
}
