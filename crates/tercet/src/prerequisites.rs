//! The pipelined calls that a handler has dropped, on which its later calls on the same references depend.

use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use tercet_proto::{Prerequisite, ReferenceId};

use crate::shared::Shared;

/// The prerequisites of one handler's nested calls.
#[derive(Default)]
pub(crate) struct PrerequisiteTable {
    /// By the address of a partition and a reference of that partition.
    entries: FxHashMap<(usize, ReferenceId), Entry>,
    insertion_count: u64,
}

struct Entry {
    /// Keeps the address in the key from being reused.
    _partition: Weak<Shared>,
    /// Each with the `insertion_count` before its insertion.
    prerequisites: Vec<(u64, Prerequisite)>,
}

/// What a nested call needs to become a prerequisite.
#[derive(Clone, Copy)]
pub(crate) struct CallScope {
    reference: ReferenceId,
    /// The call depends on the prerequisites that were inserted before this count.
    insertion_count: u64,
}

impl PrerequisiteTable {
    /// Returns the scope and the prerequisites of a call that is made now on `reference`.
    pub fn start_call(&mut self, partition: &Arc<Shared>, reference: ReferenceId) -> (CallScope, Vec<Prerequisite>) {
        let scope = CallScope { reference, insertion_count: self.insertion_count };
        let Some(entry) = self.entries.get_mut(&(Arc::as_ptr(partition).addr(), reference)) else {
            return (scope, Vec::new());
        };
        entry.prerequisites.retain(|(_, prerequisite)| !prerequisite.is_satisfied());
        (scope, entry.prerequisites.iter().map(|(_, prerequisite)| prerequisite.clone()).collect())
    }

    /// Adds the `prerequisite` of the call with `scope`. It replaces those on which that call depends itself.
    pub fn insert(&mut self, partition: &Arc<Shared>, scope: CallScope, prerequisite: Prerequisite) {
        // A handler can use any number of references.
        if self.entries.len() == self.entries.capacity() {
            self.entries.retain(|_, entry| entry.prerequisites.iter().any(|(_, earlier)| !earlier.is_satisfied()));
        }
        let create_entry = || Entry { _partition: Arc::downgrade(partition), prerequisites: Vec::new() };
        let entry = self.entries.entry((Arc::as_ptr(partition).addr(), scope.reference)).or_insert_with(create_entry);
        let implied_count = entry.prerequisites.partition_point(|&(count, _)| count < scope.insertion_count);
        entry.prerequisites.drain(..implied_count);
        entry.prerequisites.push((self.insertion_count, prerequisite));
        self.insertion_count += 1;
    }
}
