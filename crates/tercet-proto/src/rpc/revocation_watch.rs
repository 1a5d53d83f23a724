//! Lets the application delay the confirmation of a revocation, until it has ended the access that it derived from a gift.

use std::sync::{Arc, Mutex, Weak};

use super::lock::lock;
use super::rights::{Revocation, RevocationGroup};

/// The revokers of one incoming call's reference.
#[derive(Clone)]
pub struct RevocationScope(pub(super) Vec<Arc<RevocationGroup>>);

/// Collects the revocations of a [`RevocationScope`], none of which is confirmed before it is closed.
pub struct RevocationWatch {
    /// `None` once it is closed.
    revocations: Mutex<Option<Vec<Arc<Revocation>>>>,
    notify: Box<dyn Fn() + Send + Sync>,
}

/// The watches of one revoker.
#[derive(Default)]
pub(super) struct Watches(Vec<Weak<RevocationWatch>>);

impl RevocationScope {
    /// Returns false if a revocation has already begun. The watch must be closed in either case.
    pub fn add_watch(&self, watch: &Arc<RevocationWatch>) -> bool {
        self.0.iter().all(|group| group.add_watch(watch))
    }
}

impl RevocationWatch {
    /// `notify` is called at each revocation, under the lock of any partition.
    pub fn new(notify: impl Fn() + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self { revocations: Mutex::new(Some(Vec::new())), notify: Box::new(notify) })
    }

    pub(super) fn close(&self) -> Vec<Arc<Revocation>> {
        lock(&self.revocations).take().unwrap_or_default()
    }
}

impl Watches {
    pub fn insert(&mut self, watch: &Arc<RevocationWatch>) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|watch| watch.strong_count() > 0);
            self.0.reserve(self.0.len());
        }
        self.0.push(Arc::downgrade(watch));
    }

    pub fn deliver(self, revocation: &Arc<Revocation>) {
        for watch in self.0.iter().filter_map(Weak::upgrade) {
            if let Some(revocations) = &mut *lock(&watch.revocations) {
                revocations.push(revocation.clone());
            }
            (watch.notify)();
        }
    }
}
