//! The tasks that wait for a call, a reference or a revocation.

use std::sync::Arc;
use std::task::Waker;

use rustc_hash::FxHashMap;
use slab::Slab;
use slotmap::SecondaryMap;
use tercet_proto::{CallId, Event, IncomingMessage, ReferenceId, RevokerId};
use tokio::sync::{Notify, oneshot};

use crate::node::WeakNode;
use crate::payload::Received;
use crate::{CallError, ReferenceError};

type Outcome = Result<IncomingMessage, CallError>;
type RevocationResult = Result<(), ReferenceError>;

/// The part of a node's locked state that connects the endpoint's events to tasks.
#[derive(Default)]
pub(crate) struct Waiters {
    pub calls: CallTable,
    pub references: FxHashMap<ReferenceId, Arc<Notify>>,
    pub revocations: FxHashMap<RevokerId, Vec<oneshot::Sender<RevocationResult>>>,
}

impl Waiters {
    /// Records `event`, and returns what remains to be done without the node's lock.
    #[inline]
    pub(crate) fn handle_event(&mut self, event: Event) -> Option<Notification> {
        match event {
            Event::CallEnded { call, result } => self.calls.complete(call, result),
            Event::ReferenceChanged(id) => self.references.remove(&id).map(Notification::ReferenceChanged),
            Event::Revoked { revoker, result } => {
                Some(Notification::Revoked(self.revocations.remove(&revoker)?, result))
            }
            _ => None,
        }
    }
}

pub(crate) enum Notification {
    CallEnded(Waker),
    /// The reply to a call whose [`Call`](crate::Call) was dropped.
    UnclaimedReply(IncomingMessage),
    ReferenceChanged(Arc<Notify>),
    Revoked(Vec<oneshot::Sender<RevocationResult>>, RevocationResult),
}

impl Notification {
    /// Must be called without the node's lock.
    #[inline]
    pub(crate) fn deliver(self, node: &WeakNode) {
        match self {
            Self::CallEnded(waker) => waker.wake(),
            Self::UnclaimedReply(message) => drop(Received::new(&node.upgrade(), message)),
            Self::ReferenceChanged(waiters) => waiters.notify_waiters(),
            Self::Revoked(senders, result) => senders.into_iter().for_each(|sender| _ = sender.send(result.clone())),
        }
    }
}

/// Holds the waker, and then the outcome, of each call that has a [`Call`](crate::Call).
///
/// An outcome can outlive its `CallId`, which the endpoint reuses, so slots have indexes of their own.
#[derive(Default)]
pub(crate) struct CallTable {
    slots: Slab<Slot>,
    slot_indexes: SecondaryMap<CallId, usize>,
}

enum Slot {
    Pending { id: CallId, waker: Waker },
    Ended(Outcome),
}

impl CallTable {
    fn complete(&mut self, id: CallId, outcome: Outcome) -> Option<Notification> {
        let Some(slot_index) = self.slot_indexes.remove(id) else {
            return outcome.ok().map(Notification::UnclaimedReply);
        };
        match std::mem::replace(&mut self.slots[slot_index], Slot::Ended(outcome)) {
            Slot::Pending { waker, .. } => Some(Notification::CallEnded(waker)),
            Slot::Ended(_) => unreachable!("`slot_indexes` contains only pending calls"),
        }
    }

    pub(crate) fn insert(&mut self, id: CallId) -> usize {
        let slot_index = self.slots.insert(Slot::Pending { id, waker: Waker::noop().clone() });
        self.slot_indexes.insert(id, slot_index);
        slot_index
    }

    /// Frees the slot if the call has ended. Otherwise registers `new_waker` and returns the previous one, which must
    /// be dropped without the node's lock.
    pub(crate) fn take_outcome(&mut self, slot_index: usize, new_waker: &Waker) -> Result<Outcome, Waker> {
        match &mut self.slots[slot_index] {
            Slot::Pending { waker, .. } => Err(std::mem::replace(waker, new_waker.clone())),
            Slot::Ended(_) => self.remove(slot_index),
        }
    }

    /// Frees the slot, and returns the outcome, or else the waker.
    pub(crate) fn remove(&mut self, slot_index: usize) -> Result<Outcome, Waker> {
        match self.slots.remove(slot_index) {
            Slot::Ended(outcome) => Ok(outcome),
            Slot::Pending { id, waker } => {
                self.slot_indexes.remove(id);
                Err(waker)
            }
        }
    }
}
