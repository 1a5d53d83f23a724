//! The memory that handlers have reserved for results that do not exist yet.
//!
//! Reservations and unacknowledged replies share the session's limit, and the pool of outgoing bytes admits each one.

use std::collections::{BTreeMap, VecDeque};

use super::Context;
use crate::memory::{Pool, Waiter};
use crate::rpc::ids::CallName;
use crate::{Event, Limit, LimitError};

pub(super) struct ReservedResults {
    reservations: BTreeMap<CallName, Reservation>,
    queue: VecDeque<CallName>,
    byte_count: usize,
    /// Why the first call of `queue` waits.
    pub limit: Option<LimitError>,
}

#[derive(Clone, Copy)]
enum Reservation {
    Requested(usize),
    Granted(usize),
}

impl ReservedResults {
    pub const fn new() -> Self {
        Self { reservations: BTreeMap::new(), queue: VecDeque::new(), byte_count: 0, limit: None }
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn has_requests(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn list_requests(&self) -> Vec<CallName> {
        self.queue.iter().copied().collect()
    }

    pub fn is_granted(&self, name: CallName) -> bool {
        matches!(self.reservations.get(&name), Some(Reservation::Granted(_)))
    }

    /// A smaller reservation of the same call is released, since two calls that each hold one could wait for each other.
    pub fn request(&mut self, name: CallName, byte_count: usize) {
        match self.reservations.get_mut(&name) {
            Some(Reservation::Requested(requested)) => *requested = byte_count.max(*requested),
            Some(Reservation::Granted(granted)) if *granted >= byte_count => {}
            _ => {
                self.release(name);
                self.reservations.insert(name, Reservation::Requested(byte_count));
                self.queue.push_back(name);
            }
        }
    }

    /// Returns the bytes that were granted to the call.
    pub fn release(&mut self, name: CallName) -> Option<usize> {
        match self.reservations.remove(&name)? {
            Reservation::Requested(_) => {
                self.queue.remove(self.queue.iter().position(|&queued| queued == name)?);
                None
            }
            Reservation::Granted(byte_count) => {
                self.byte_count -= byte_count;
                Some(byte_count)
            }
        }
    }

    /// Moves the first request for which `is_urgent` holds to the front.
    pub fn prioritize(&mut self, is_urgent: impl Fn(&CallName) -> bool) {
        if let Some(name) = self.queue.iter().position(is_urgent).and_then(|index| self.queue.remove(index)) {
            self.queue.push_front(name);
        }
    }

    /// Grants the first request if it has room beside `reply_bytes`, and returns its call. With `is_deferrable`, it takes only
    /// memory that an unresponsive peer may keep, and does not join the pool's queue.
    pub fn grant_next(
        &mut self,
        context: &mut Context,
        reply_bytes: usize,
        is_deferrable: bool,
        waiter: &mut Option<Waiter>,
    ) -> Option<CallName> {
        let name = *self.queue.front()?;
        let (Reservation::Requested(byte_count) | Reservation::Granted(byte_count)) = *self.reservations.get(&name)?;
        // As for other replies, the last one may exceed the peer's limit.
        let (held_bytes, maximum) = (reply_bytes + self.byte_count, context.config().max_buffered_bytes_per_peer);
        let admission = Limit::BufferedBytesPerPeer
            .check(held_bytes + 1, maximum)
            .and_then(|()| if is_deferrable { context.peer.account.check_silent_growth(byte_count) } else { Ok(()) })
            .inspect_err(|_| *waiter = None);
        self.limit = admission.and_then(|()| acquire_outgoing_bytes(context, byte_count, waiter)).err();
        if self.limit.is_some() {
            waiter.take_if(|_| is_deferrable);
            return None;
        }
        self.queue.pop_front();
        self.reservations.insert(name, Reservation::Granted(byte_count));
        self.byte_count += byte_count;
        context.tables.outbox.emit(Event::ReservationChanged(context.create_request_id(name)));
        Some(name)
    }
}

impl Default for ReservedResults {
    fn default() -> Self {
        Self::new()
    }
}

pub(super) fn acquire_outgoing_bytes(
    context: &mut Context,
    byte_count: usize,
    waiter: &mut Option<Waiter>,
) -> Result<(), LimitError> {
    let (now, session) = (context.now(), (context.tables.outbox.partition, context.link.key()));
    context.peer.account.acquire(now, (Pool::Outgoing, byte_count), session, waiter)
}
