//! A map that holds one entry without an allocation. Most sessions have one reference, and at most one stream.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use crate::lazy_box::LazyBox;

#[derive(smart_default::SmartDefault)]
pub(crate) struct SmallMap<K, V> {
    inline: Option<(K, V)>,
    others: LazyBox<BTreeMap<K, V>>,
}

impl<K: Copy + Ord + 'static, V: 'static> SmallMap<K, V> {
    pub fn len(&self) -> usize {
        usize::from(self.inline.is_some()) + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        match &self.inline {
            Some((inline_key, value)) if inline_key == key => Some(value),
            _ => self.others.get(key),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match &mut self.inline {
            Some((inline_key, value)) if inline_key == key => Some(value),
            _ if self.others.is_empty() => None,
            _ => self.others.get_mut(key),
        }
    }

    /// The order is deterministic, but not that of the keys.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.inline.iter().map(|(key, value)| (key, value)).chain(self.others.iter())
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    /// Returns the lowest key in `range`.
    pub fn find_key(&self, range: impl RangeBounds<K>) -> Option<K> {
        let inline_key = self.inline.as_ref().map(|entry| entry.0).filter(|key| range.contains(key));
        inline_key.into_iter().chain(self.others.range(range).next().map(|(&key, _)| key)).min()
    }

    /// `key` must be absent.
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        debug_assert!(self.get(&key).is_none());
        match self.inline {
            None => &mut self.inline.insert((key, value)).1,
            Some(_) => self.others.entry(key).or_insert(value),
        }
    }

    /// Keeps the allocation while an entry remains, since a giver's session often gains and loses a second one.
    pub fn remove(&mut self, key: &K) -> Option<V> {
        let value = match self.inline.take_if(|entry| entry.0 == *key) {
            Some((_, value)) => Some(value),
            None if self.others.is_empty() => None,
            None => self.others.remove(key),
        };
        if self.inline.is_none() {
            self.others.free_if_empty();
        }
        value
    }
}
