//! The files that a store's directory should have, so that a deleted one is damage and no proof of absence.

use std::{
    collections::HashSet,
    ffi::OsStr,
    hash::{BuildHasher, RandomState},
    path::Path,
};

use parking_lot::Mutex;
use tokio::sync::watch;

/// A hash of a file's name. A collision only causes a needless repair.
pub type NameHash = u64;

#[derive(Default)]
pub struct Inventory {
    hasher: RandomState,
    files: Mutex<Files>,
    /// The number of times that files were found to be damaged.
    pub damage: watch::Sender<u64>,
}

#[derive(Default)]
struct Files {
    /// The blobs and records that this process has written or seen, and has not found to be gone.
    stored: HashSet<NameHash>,
    /// Those that it has found to be deleted, unreadable, corrupt or out of date, and has not stored since.
    damaged: HashSet<NameHash>,
}

impl Inventory {
    pub fn hash_name(&self, name: &OsStr) -> NameHash {
        self.hasher.hash_one(name)
    }

    pub fn hash_path(&self, path: &Path) -> NameHash {
        self.hash_name(path.file_name().unwrap_or_default())
    }

    /// Records that `name` is there and intact.
    pub fn add_file(&self, name: NameHash) {
        let mut files = self.files.lock();
        files.stored.insert(name);
        files.damaged.remove(&name);
    }

    /// Records that the store itself removes `name`.
    pub fn remove_file(&self, name: NameHash) {
        self.files.lock().stored.remove(&name);
    }

    pub fn is_stored(&self, name: NameHash) -> bool {
        self.files.lock().stored.contains(&name)
    }

    pub fn list_stored(&self) -> HashSet<NameHash> {
        self.files.lock().stored.clone()
    }

    pub fn is_damaged(&self, name: NameHash) -> bool {
        self.files.lock().damaged.contains(&name)
    }

    pub fn has_damage(&self) -> bool {
        !self.files.lock().damaged.is_empty()
    }

    /// Returns whether the damage of `name` is new.
    pub fn record_damage(&self, name: NameHash) -> bool {
        let mut files = self.files.lock();
        self.damage.send_if_modified(|count| files.damaged.insert(name).then(|| *count += 1).is_some())
    }

    /// Records that `names`, which were stored before a search for them, have been deleted.
    pub fn record_deletions(&self, names: impl IntoIterator<Item = NameHash>) {
        let mut files = self.files.lock();
        let names = Vec::from_iter(names.into_iter().filter(|name| files.stored.remove(name)));
        if !names.is_empty() {
            tracing::warn!(file_count = names.len(), "files have been deleted; the other shards send them again");
            files.damaged.extend(names);
            self.damage.send_modify(|count| *count += 1);
        }
    }
}
