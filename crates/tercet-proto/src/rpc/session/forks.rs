//! Gift order. Every gift forks a new export from its giver's, behind a fence.
//!
//! The fork is *confirmed* once the parent is confirmed and the calls before the fence have arrived. It *opens* once the
//! parent is open and has run them. Parent and fork then forget each other, so a chain of gifts takes no more memory
//! than its live references.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::lazy_box::LazyBox;
use crate::rpc::ids::{ExportAddress, Fence, Position, Waiver};
use crate::rpc::node::{Object, Rights};
use crate::{MethodName, NodeId};

/// The export that a gift creates.
#[derive(Clone, Copy)]
pub(in crate::rpc) struct Fork {
    pub address: ExportAddress,
    pub holder: NodeId,
}

pub(in crate::rpc) struct ForkRequest {
    pub fork: Fork,
    pub fence: Fence,
    /// Restrictions beyond the parent's.
    pub rights: Rights,
}

/// What a fork learns when it is confirmed.
pub(in crate::rpc) struct Confirmation {
    pub object: Arc<Object>,
    pub rights: Rights,
    /// Absent if the fork is also open.
    pub parent: Option<Box<Parent>>,
}

/// The export that a fork waits for.
pub(in crate::rpc) struct Parent {
    pub address: ExportAddress,
    pub fence: Position,
    /// The method of the parent's current call.
    pub blocking_method: Option<MethodName>,
}

/// The forks that wait for one export, by fence.
#[derive(Default)]
pub(super) struct Forks {
    unconfirmed: LazyBox<BTreeMap<(Position, ExportAddress), ForkRequest>>,
    unopened: LazyBox<BTreeMap<(Position, ExportAddress), Fence>>,
}

impl Forks {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty() && self.unopened.is_empty()
    }

    #[inline]
    pub fn has_confirmed(&self) -> bool {
        !self.unopened.is_empty()
    }

    /// Whether a fork waits for the call at `position`.
    #[inline]
    pub fn waits_for(&self, position: Position) -> bool {
        !self.is_empty()
            && self
                .unconfirmed
                .keys()
                .next_back()
                .max(self.unopened.keys().next_back())
                .is_some_and(|fork| position < fork.0)
    }

    pub fn insert_unconfirmed(&mut self, request: ForkRequest) {
        self.unconfirmed.insert((request.fence.end, request.fork.address), request);
    }

    pub fn insert_unopened(&mut self, fence: Fence, fork: ExportAddress) {
        self.unopened.insert((fence.end, fork), fence);
    }

    pub fn find_last_confirmed_fence(&self) -> Option<Position> {
        self.unopened.keys().next_back().map(|fork| fork.0)
    }

    pub fn remove(&mut self, fence: Position, fork: ExportAddress) -> Option<ForkRequest> {
        let key = (fence, fork);
        if self.unopened.contains_key(&key) {
            self.unopened.remove(&key);
            self.unopened.free_if_empty();
            return None;
        }
        let request = self.unconfirmed.remove(&key);
        self.unconfirmed.free_if_empty();
        request
    }

    /// Removes an unconfirmed fork whose fence is at most `end`.
    pub fn pop_unconfirmed(&mut self, end: Position) -> Option<ForkRequest> {
        let &(fence, fork) = self.unconfirmed.keys().next().filter(|fork| fork.0 <= end)?;
        self.remove(fence, fork)
    }

    /// Removes a confirmed fork whose fence is at most `end`.
    pub fn pop_unopened(&mut self, end: Position) -> Option<ExportAddress> {
        let &(fence, fork) = self.unopened.keys().next().filter(|fork| fork.0 <= end)?;
        self.remove(fence, fork);
        Some(fork)
    }

    /// Removes any fork whose fence is at least `start`.
    pub fn pop_from(&mut self, start: Position) -> Option<ExportAddress> {
        let last_forks = [self.unconfirmed.keys().next_back(), self.unopened.keys().next_back()];
        let &(fence, fork) = last_forks.into_iter().flatten().find(|fork| fork.0 >= start)?;
        self.remove(fence, fork);
        Some(fork)
    }

    /// Removes the confirmed forks that must not run without the call at `position`.
    pub fn remove_dependents(&mut self, position: Position, waiver: Waiver) -> Vec<ExportAddress> {
        let later_forks = self.unopened.iter().rev().take_while(|(_, fence)| position < fence.end);
        let keys: Vec<_> =
            later_forks.filter(|(_, fence)| fence.requires_call(position, waiver)).map(|(&key, _)| key).collect();
        for &(fence, fork) in &keys {
            self.remove(fence, fork);
        }
        keys.into_iter().map(|(_, fork)| fork).collect()
    }
}
