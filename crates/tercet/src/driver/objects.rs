//! The objects that a node hosts, which all its partitions share.

use std::sync::{Arc, Weak};

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tercet_proto::LocalObjectId;

use crate::object::HostedObject;

/// One partition's handle to the table. Callers drop the objects that it returns without the partition's lock.
#[derive(Clone, Default)]
pub(crate) struct ObjectTable {
    objects: Arc<RwLock<FxHashMap<LocalObjectId, Arc<HostedObject>>>>,
    /// Keeps partitions that call one object from contending for `objects`.
    last_used: Option<(LocalObjectId, Weak<HostedObject>)>,
}

impl ObjectTable {
    pub(crate) fn insert(&mut self, key: LocalObjectId, object: Arc<HostedObject>) {
        self.objects.write().insert(key, object);
    }

    #[inline]
    pub(crate) fn find(&mut self, key: LocalObjectId) -> Option<Arc<HostedObject>> {
        if let Some((_, object)) = self.last_used.as_ref().filter(|(last_key, _)| *last_key == key) {
            return object.upgrade();
        }
        let object = self.objects.read().get(&key)?.clone();
        self.last_used = Some((key, Arc::downgrade(&object)));
        Some(object)
    }

    pub(super) fn remove(&mut self, key: LocalObjectId) -> Option<Arc<HostedObject>> {
        self.objects.write().remove(&key)
    }

    pub(super) fn remove_all(&mut self) -> Vec<Arc<HostedObject>> {
        self.objects.write().drain().map(|(_, object)| object).collect()
    }
}
