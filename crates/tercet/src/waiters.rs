//! The tasks that wait for calls.

use std::task::Waker;

use rustc_hash::FxHashMap;
use slab::Slab;
use slotmap::SecondaryMap;
use tercet_proto::{CallError, CallId, IncomingMessage, Timings};

use crate::attempt::AttemptShare;
use crate::context::NestedCall;

type Outcome = Result<IncomingMessage, CallError>;

/// Holds the waker, and then the outcome, of each call that has a [`Call`](crate::Call).
///
/// An outcome can outlive its `CallId`, which the endpoint reuses, so slots have indexes of their own.
#[derive(Default)]
pub(crate) struct CallTable {
    slots: Slab<Slot>,
    slot_indexes: SecondaryMap<CallId, usize>,
    /// What follows a call until its end, even if its `Call` is dropped. Most calls have neither part.
    observers: FxHashMap<CallId, (Option<NestedCall>, Option<AttemptShare>)>,
}

enum Slot {
    Pending { id: CallId, waker: Waker },
    Ended(Outcome, Timings),
}

impl CallTable {
    /// Returns the call's waker, or the reply if its `Call` was dropped.
    #[inline]
    pub(crate) fn complete(
        &mut self,
        id: CallId,
        outcome: Outcome,
        timings: Timings,
    ) -> Result<Waker, Option<IncomingMessage>> {
        self.remove_observers(id, outcome.as_ref().err());
        let Some(slot_index) = self.slot_indexes.remove(id) else { return Err(outcome.ok()) };
        match std::mem::replace(&mut self.slots[slot_index], Slot::Ended(outcome, timings)) {
            Slot::Pending { waker, .. } => Ok(waker),
            Slot::Ended(..) => unreachable!("`slot_indexes` contains only pending calls"),
        }
    }

    #[inline]
    pub(crate) fn insert(&mut self, id: CallId, nested: Option<NestedCall>, share: Option<AttemptShare>) -> usize {
        if nested.is_some() || share.is_some() {
            self.observers.insert(id, (nested.inspect(|nested| nested.set_id(id)), share));
        }
        let slot_index = self.slots.insert(Slot::Pending { id, waker: Waker::noop().clone() });
        self.slot_indexes.insert(id, slot_index);
        slot_index
    }

    pub(crate) fn find_nested(&mut self, id: CallId) -> Option<&mut NestedCall> {
        self.observers.get_mut(&id)?.0.as_mut()
    }

    #[inline]
    pub(crate) fn remove_observers(&mut self, id: CallId, error: Option<&CallError>) {
        if !self.observers.is_empty()
            && let (Some((_, Some(share))), Some(error)) = (self.observers.remove(&id), error)
        {
            share.record_error(error);
        }
    }

    /// The caller must wake them, so that each call registers its waker again.
    pub(crate) fn take_wakers(&mut self) -> Vec<Waker> {
        let take_waker = |(_, slot): (_, &mut Slot)| match slot {
            Slot::Pending { waker, .. } => Some(std::mem::replace(waker, Waker::noop().clone())),
            Slot::Ended(..) => None,
        };
        self.slots.iter_mut().filter_map(take_waker).collect()
    }

    /// Frees the slot if the call has ended. Otherwise registers `new_waker` and returns the previous one, which must
    /// be dropped without the node's lock.
    pub(crate) fn take_outcome(&mut self, slot_index: usize, new_waker: &Waker) -> Result<(Outcome, Timings), Waker> {
        match &mut self.slots[slot_index] {
            Slot::Pending { waker, .. } => Err(std::mem::replace(waker, new_waker.clone())),
            Slot::Ended(..) => self.remove(slot_index),
        }
    }

    /// Frees the slot, and returns the outcome, or else the waker.
    pub(crate) fn remove(&mut self, slot_index: usize) -> Result<(Outcome, Timings), Waker> {
        match self.slots.remove(slot_index) {
            Slot::Ended(outcome, timings) => Ok((outcome, timings)),
            Slot::Pending { id, waker } => {
                self.slot_indexes.remove(id);
                Err(waker)
            }
        }
    }
}
