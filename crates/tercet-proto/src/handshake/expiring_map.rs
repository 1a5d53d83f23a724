//! A map whose entries have deadlines.

use std::collections::{BTreeMap, BTreeSet};

use crate::Time;

pub(super) struct ExpiringMap<K, V> {
    entries: BTreeMap<K, (Time, Box<V>)>,
    deadlines: BTreeSet<(Time, K)>,
}

impl<K: Ord + Copy, V> ExpiringMap<K, V> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), deadlines: BTreeSet::new() }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn insert(&mut self, key: K, value: V, deadline: Time) {
        self.deadlines.insert((deadline, key));
        let replaced = self.entries.insert(key, (deadline, Box::new(value)));
        debug_assert!(replaced.is_none());
    }

    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.entries.get_mut(&key).map(|entry| &mut *entry.1)
    }

    pub fn remove(&mut self, key: K) -> Option<V> {
        let (deadline, value) = self.entries.remove(&key)?;
        self.deadlines.remove(&(deadline, key));
        Some(*value)
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<V> {
        self.remove(self.deadlines.first().filter(|entry| entry.0 <= now)?.1)
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.deadlines.first().map(|entry| entry.0)
    }
}
