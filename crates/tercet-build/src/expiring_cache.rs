//! Values that are expensive to create, and that hold a descriptor while they are kept.

use std::{
    hash::Hash,
    num::NonZeroUsize,
    sync::{Arc, Weak},
    time::Duration,
};

use lru::LruCache;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

/// The most values of one cache.
pub const MAX_ENTRY_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();
/// A value is dropped this long after its last use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Keeps the most recently used values. Concurrent users of a key wait for one of them to create its value.
pub struct ExpiringCache<K, V>(Arc<Mutex<Entries<K, V>>>);

struct Entries<K, V> {
    /// Each value has the time of its last use.
    values: LruCache<K, (Arc<OnceCell<V>>, Instant)>,
    has_expiry_task: bool,
}

impl<K: Hash + Eq, V> Default for ExpiringCache<K, V> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Entries { values: LruCache::new(MAX_ENTRY_COUNT), has_expiry_task: false })))
    }
}

impl<K: Hash + Eq + Send + 'static, V: Send + Sync + 'static> ExpiringCache<K, V> {
    /// Returns the cell of `key`, which is empty if it is new.
    pub fn get_cell(&self, key: K) -> Arc<OnceCell<V>> {
        let mut entries = self.0.lock();
        if !std::mem::replace(&mut entries.has_expiry_task, true) {
            tokio::spawn(expire_entries(Arc::downgrade(&self.0)));
        }
        let (cell, last_use) = entries.values.get_or_insert_mut(key, || (Arc::default(), Instant::now()));
        *last_use = Instant::now();
        cell.clone()
    }

    /// Removes the entry of `key`, unless another cell has replaced `cell`.
    pub fn remove_cell(&self, key: &K, cell: &Arc<OnceCell<V>>) {
        let values = &mut self.0.lock().values;
        if values.peek(key).is_some_and(|(current_cell, _)| Arc::ptr_eq(current_cell, cell)) {
            values.pop(key);
        }
    }

    pub fn clear(&self) {
        self.0.lock().values.clear();
    }
}

async fn expire_entries<K: Hash + Eq, V>(entries: Weak<Mutex<Entries<K, V>>>) {
    while let Some(entries) = entries.upgrade() {
        let next_expiry = {
            let values = &mut entries.lock().values;
            while values.peek_lru().is_some_and(|(_, (_, last_use))| last_use.elapsed() >= IDLE_TIMEOUT) {
                values.pop_lru();
            }
            values.peek_lru().map_or_else(Instant::now, |(_, (_, last_use))| *last_use) + IDLE_TIMEOUT
        };
        drop(entries);
        tokio::time::sleep_until(next_expiry).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn value_is_dropped_after_its_last_use() {
        let (cache, token) = (ExpiringCache::default(), Arc::new(()));
        cache.get_cell(1).set(token.clone()).unwrap();
        for _ in 0..3 {
            tokio::time::sleep(IDLE_TIMEOUT * 3 / 4).await;
            assert!(cache.get_cell(1).initialized());
        }
        tokio::time::sleep(IDLE_TIMEOUT + Duration::from_secs(1)).await;
        assert_eq!(Arc::strong_count(&token), 1);
    }
}
