//! The pipelined calls that a handler has dropped, on which its later calls on the same references depend.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use rustc_hash::FxHashMap;
use tercet_proto::{Prerequisite, ReferenceError, ReferenceId};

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
    calls: Vec<DroppedCall>,
}

struct DroppedCall {
    /// That of the table before this insertion.
    insertion_count: u64,
    prerequisite: Prerequisite,
    failure: PipelineFailure,
}

impl DroppedCall {
    fn is_required(&self) -> bool {
        !self.prerequisite.is_satisfied() && !self.failure.0.load(Relaxed)
    }
}

/// Whether the program has learnt from a pipelined reference that its call has failed. Later calls then proceed without it.
#[derive(Clone, Default)]
pub(crate) struct PipelineFailure(Arc<AtomicBool>);

impl PipelineFailure {
    /// Records an `error` of the pipelined reference that is returned to the program.
    pub fn record_error(&self, error: &ReferenceError) {
        self.0.fetch_or(*error == ReferenceError::PipelineFailed, Relaxed);
    }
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
        entry.calls.retain(DroppedCall::is_required);
        (scope, entry.calls.iter().map(|call| call.prerequisite.clone()).collect())
    }

    /// Adds the `prerequisite` of the call with `scope`. It replaces those on which that call depends itself.
    pub fn insert(
        &mut self,
        partition: &Arc<Shared>,
        scope: CallScope,
        prerequisite: Prerequisite,
        failure: PipelineFailure,
    ) {
        // A handler can use any number of references.
        if self.entries.len() == self.entries.capacity() {
            self.entries.retain(|_, entry| entry.calls.iter().any(DroppedCall::is_required));
        }
        let create_entry = || Entry { _partition: Arc::downgrade(partition), calls: Vec::new() };
        let entry = self.entries.entry((Arc::as_ptr(partition).addr(), scope.reference)).or_insert_with(create_entry);
        let implied_count = entry.calls.partition_point(|call| call.insertion_count < scope.insertion_count);
        entry.calls.drain(..implied_count);
        entry.calls.push(DroppedCall { insertion_count: self.insertion_count, prerequisite, failure });
        self.insertion_count += 1;
    }
}
