//! The order in which objects are loaded for returning holders: one for each holder in turn, and its urgent ones first.
//!
//! A request waits as an entry, not as a task, since a successor can have one for each of its references.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use crate::{NodeId, ObjectKey};

/// Holders may influence the keys, so the hash functions are keyed.
pub(super) struct LoadQueue<R> {
    loads: HashMap<ObjectKey, PendingLoad<R>>,
    holders: HashMap<NodeId, HolderKeys>,
    /// Has each of `holders` once.
    turns: VecDeque<NodeId>,
}

struct PendingLoad<R> {
    requests: Vec<R>,
    is_started: bool,
}

/// The load of a key may have started in the turn of another holder.
#[derive(Default)]
struct HolderKeys {
    urgent: VecDeque<ObjectKey>,
    idle: VecDeque<ObjectKey>,
}

impl<R> Default for LoadQueue<R> {
    fn default() -> Self {
        Self { loads: HashMap::new(), holders: HashMap::new(), turns: VecDeque::new() }
    }
}

impl<R> LoadQueue<R> {
    /// `create_request` gets the queue's copy of `key`, which all requests for the object can share.
    pub fn push(
        &mut self,
        holder: NodeId,
        key: ObjectKey,
        is_urgent: bool,
        create_request: impl FnOnce(ObjectKey) -> R,
    ) {
        let entry = self.loads.entry(key);
        let key = entry.key().clone();
        let load = entry.or_insert_with(|| PendingLoad { requests: Vec::with_capacity(1), is_started: false });
        load.requests.push(create_request(key.clone()));
        self.request_turn(holder, key, is_urgent);
    }

    /// Does nothing unless the load of `key` is waiting.
    pub fn request_turn(&mut self, holder: NodeId, key: ObjectKey, is_urgent: bool) {
        if self.loads.get(&key).is_some_and(|load| !load.is_started) {
            let keys = self.holders.entry(holder).or_insert_with(|| {
                self.turns.push_back(holder);
                HolderKeys::default()
            });
            if is_urgent { &mut keys.urgent } else { &mut keys.idle }.push_back(key);
        }
    }

    /// Returns the next key to load. [`Self::take_requests`] must follow.
    pub fn start_load(&mut self) -> Option<ObjectKey> {
        while let Some(holder) = self.turns.pop_front() {
            let Entry::Occupied(mut entry) = self.holders.entry(holder) else { continue };
            let HolderKeys { urgent, idle } = entry.get_mut();
            let try_start = |key: &ObjectKey| {
                self.loads.get_mut(key).is_some_and(|load| !std::mem::replace(&mut load.is_started, true))
            };
            if let Some(key) = std::iter::from_fn(|| urgent.pop_front().or_else(|| idle.pop_front())).find(try_start) {
                self.turns.push_back(holder);
                return Some(key);
            }
            entry.remove();
        }
        None
    }

    /// Ends the load of `key`.
    pub fn take_requests(&mut self, key: &ObjectKey) -> Vec<R> {
        let requests = self.loads.remove(key).map(|load| load.requests).unwrap_or_default();
        if self.loads.is_empty() {
            *self = Self::default();
        }
        requests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue(requests: impl IntoIterator<Item = (u8, u64)>) -> LoadQueue<u8> {
        let mut queue = LoadQueue::default();
        for (holder, key) in requests {
            queue.push(NodeId::from_bytes([holder; 32]), key.into(), false, |_| holder);
        }
        queue
    }

    #[test]
    fn serve_a_late_holder_before_the_backlog_of_another_and_load_each_key_once() {
        let mut queue = create_queue((0..4).map(|key| (0, key)).chain([(1, 9), (1, 3)]));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.start_load())), [0, 9, 1, 3, 2].map(ObjectKey::from));
        assert_eq!(queue.take_requests(&3.into()), [0, 1]);
        assert!(queue.holders.is_empty() && queue.turns.is_empty());
    }

    #[test]
    fn load_a_holders_urgent_object_in_its_next_turn() {
        let mut queue = create_queue([(1, 9), (0, 0), (0, 1), (0, 2)]);
        [2, 7].into_iter().for_each(|key| queue.request_turn(NodeId::from_bytes([0; 32]), key.into(), true));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.start_load())), [9, 2, 0, 1].map(ObjectKey::from));
    }
}
