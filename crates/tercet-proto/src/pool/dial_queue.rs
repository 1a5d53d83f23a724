//! The dials that wait for a slot.
//!
//! A few silent peers would hold every slot of a small pool until their dials time out. So a dial to an address that was
//! silent last time is a retry. Retries keep their turn for half of the slots, and get the others only if nothing else waits.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use crate::ConnectionId;

const MAX_SILENT_ADDRESSES: usize = 4096;

#[derive(Default)]
pub(super) struct DialQueue {
    /// IDs increase, so the first has waited longest.
    first_attempts: BTreeSet<ConnectionId>,
    retries: BTreeSet<ConnectionId>,
    /// The unanswered retries that have their full timeout.
    protected_retries: BTreeSet<ConnectionId>,
    silent_addresses: BTreeSet<SocketAddr>,
    /// A decaying maximum of the time that answers have taken.
    pub answer_delay: Option<Duration>,
}

impl DialQueue {
    pub fn len(&self) -> usize {
        self.first_attempts.len() + self.retries.len()
    }

    pub fn contains(&self, id: ConnectionId) -> bool {
        self.first_attempts.contains(&id) || self.retries.contains(&id)
    }

    pub fn is_protected(&self, id: ConnectionId) -> bool {
        self.protected_retries.contains(&id)
    }

    pub fn push(&mut self, id: ConnectionId, address: SocketAddr) {
        if self.silent_addresses.contains(&address) { &mut self.retries } else { &mut self.first_attempts }.insert(id);
    }

    /// Returns the dial that gets the next of `slot_count` slots.
    pub fn pop(&mut self, slot_count: usize) -> Option<ConnectionId> {
        let is_first_attempt_older = self.first_attempts.first().is_some_and(|id| Some(id) < self.retries.first());
        if self.protected_retries.len() < slot_count.div_ceil(2)
            && !is_first_attempt_older
            && let Some(id) = self.retries.pop_first()
        {
            self.protected_retries.insert(id);
            return Some(id);
        }
        self.first_attempts.pop_first().or_else(|| self.retries.pop_first())
    }

    /// Returns whether the dial was still waiting.
    pub fn remove(&mut self, id: ConnectionId) -> bool {
        self.protected_retries.remove(&id);
        self.first_attempts.remove(&id) || self.retries.remove(&id)
    }

    pub fn record_answer(&mut self, id: ConnectionId, address: SocketAddr, delay: Duration) {
        self.protected_retries.remove(&id);
        self.silent_addresses.remove(&address);
        self.answer_delay = Some(delay.max(self.answer_delay.unwrap_or_default() * 7 / 8));
    }

    pub fn record_silence(&mut self, address: SocketAddr) {
        if self.silent_addresses.len() == MAX_SILENT_ADDRESSES {
            self.silent_addresses.pop_first();
        }
        self.silent_addresses.insert(address);
    }
}
