//! The objects that a node hosts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use crate::rpc::ids::LocalObjectId;
use crate::{ObjectKey, ObjectOptions};

/// Each export of an object has a handle, which it must pass to `Tables::release_object`.
pub(in crate::rpc) struct Object {
    pub key: LocalObjectId,
    pub options: ObjectOptions,
    /// The number and the key of a persistent object.
    persistence: Option<Box<(u64, ObjectKey)>>,
}

impl Object {
    /// Returns its number on the wire.
    pub fn get_number(&self) -> u64 {
        self.persistence.as_ref().map_or(self.key.0, |persistence| persistence.0)
    }

    pub fn get_object_key(&self) -> Option<&ObjectKey> {
        self.persistence.as_ref().map(|persistence| &persistence.1)
    }
}

#[derive(Default)]
pub(in crate::rpc) struct Objects {
    last_number: AtomicU64,
    count: AtomicUsize,
}

impl Objects {
    pub fn insert(&self, options: ObjectOptions, persistence: Option<(u64, ObjectKey)>) -> Arc<Object> {
        self.count.fetch_add(1, Ordering::Relaxed);
        let key = LocalObjectId(self.last_number.fetch_add(1, Ordering::Relaxed) + 1);
        Arc::new(Object { key, options, persistence: persistence.map(Box::new) })
    }

    pub fn record_release(&self) {
        self.count.fetch_sub(1, Ordering::Relaxed);
    }

    pub fn len(&self) -> usize {
        self.count.load(Ordering::Relaxed)
    }
}
