//! The order in which a holder presents its tokens to a host's successor.
//!
//! Only a window of them awaits an answer, so that the frames of both nodes stay within their limits, and a reference
//! that a call or a gift waits for need not follow all idle ones.

use std::collections::VecDeque;

use crate::ReferenceId;

/// The unanswered tokens from which an idle reference waits. Four times the default of `max_concurrent_loads`.
const IDLE_WINDOW: usize = 256;
const URGENT_WINDOW: usize = 1024;

/// An entry may be outdated: its reference can be released, or be in both lists.
#[derive(Default)]
pub(super) struct RestorationQueue {
    urgent: VecDeque<ReferenceId>,
    idle: VecDeque<ReferenceId>,
    pub presented: Vec<ReferenceId>,
}

impl RestorationQueue {
    pub fn push(&mut self, id: ReferenceId, is_urgent: bool) {
        if is_urgent { &mut self.urgent } else { &mut self.idle }.push_back(id);
    }

    /// Returns the next reference for which the window has room.
    pub fn pop(&mut self) -> Option<ReferenceId> {
        let urgent = self.urgent.pop_front_if(|_| self.presented.len() < URGENT_WINDOW);
        urgent.or_else(|| self.idle.pop_front_if(|_| self.presented.len() < IDLE_WINDOW))
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.idle.is_empty() && self.presented.is_empty()
    }

    pub fn into_waiting(self) -> impl Iterator<Item = ReferenceId> {
        self.urgent.into_iter().chain(self.idle)
    }
}
