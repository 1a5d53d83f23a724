//! A FIFO queue that an entry can leave at any time.

use std::collections::BTreeMap;

use crate::lazy_box::LazyBox;

/// The position under which its owner is registered in a [`WaitQueue`].
#[derive(Default)]
pub(super) struct WaitPosition(Option<u64>);

#[derive(Default)]
pub(super) struct WaitQueue<K> {
    entries: LazyBox<BTreeMap<u64, K>>,
}

impl<K: Copy + 'static> WaitQueue<K> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn free_if_empty(&mut self) {
        self.entries.free_if_empty();
    }

    pub fn first(&self) -> Option<K> {
        self.entries.values().next().copied()
    }

    /// Appends `key`, unless it is already waiting.
    pub fn push(&mut self, position: &mut WaitPosition, key: K) {
        let end = self.entries.last_key_value().map_or(0, |(last, _)| last + 1);
        self.entries.insert(*position.0.get_or_insert(end), key);
    }

    /// Returns whether the owner of `position` was waiting.
    pub fn remove(&mut self, position: &mut WaitPosition) -> bool {
        position.0.take().and_then(|position| self.entries.remove(&position)).is_some()
    }
}
