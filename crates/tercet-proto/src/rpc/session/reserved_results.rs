//! The memory that handlers have reserved for results that do not exist yet.
//!
//! Reservations and unacknowledged replies share the session's limit, and the pool of outgoing bytes admits each one.

use std::collections::{BTreeMap, VecDeque};

use super::Context;
use crate::memory::{Pool, Waiter};
use crate::rpc::ids::CallName;
use crate::{Event, Limit, LimitError, Time};

pub(super) struct ReservedResults {
    reservations: BTreeMap<CallName, Reservation>,
    queue: VecDeque<CallName>,
    byte_count: usize,
    /// Why the first call of `queue` waits.
    pub limit: Option<LimitError>,
}

#[derive(Clone, Copy)]
enum Reservation {
    Requested(usize, Time),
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

    pub fn find_request_time(&self, name: CallName) -> Option<Time> {
        if let &Reservation::Requested(_, time) = self.reservations.get(&name)? { Some(time) } else { None }
    }

    /// A smaller reservation of the same call is released, since two calls that each hold one could wait for each other.
    pub fn request(&mut self, name: CallName, byte_count: usize, now: Time) {
        match self.reservations.get_mut(&name) {
            Some(Reservation::Requested(requested, _)) => *requested = byte_count.max(*requested),
            Some(Reservation::Granted(granted)) if *granted >= byte_count => {}
            _ => {
                self.release(name);
                self.reservations.insert(name, Reservation::Requested(byte_count, now));
                self.queue.push_back(name);
            }
        }
    }

    /// Returns the bytes that were granted to the call.
    pub fn release(&mut self, name: CallName) -> Option<usize> {
        match self.reservations.remove(&name)? {
            Reservation::Requested(..) => {
                self.queue.remove(self.queue.iter().position(|&queued| queued == name)?);
                None
            }
            Reservation::Granted(byte_count) => {
                self.byte_count -= byte_count;
                Some(byte_count)
            }
        }
    }

    /// Moves the first request for which `is_urgent` holds to the front, and returns whether there is one.
    pub fn prioritize(&mut self, is_urgent: impl Fn(&CallName) -> bool) -> bool {
        let name = self.queue.iter().position(is_urgent).and_then(|index| self.queue.remove(index));
        name.inspect(|&name| self.queue.push_front(name)).is_some()
    }

    /// Grants the first request if it has room beside `reply_bytes` within `maximum`, and returns its call and its time.
    /// With `is_deferrable`, it takes only memory that an unresponsive peer may keep, and does not join the pool's queue.
    pub fn grant_next(
        &mut self,
        context: &mut Context,
        (reply_bytes, maximum): (usize, usize),
        is_deferrable: bool,
        waiter: &mut Option<Waiter>,
    ) -> Option<(CallName, Time)> {
        let name = *self.queue.front()?;
        let Reservation::Requested(byte_count, since) = *self.reservations.get(&name)? else { return None };
        // As for other replies, the last one may exceed the peer's limit.
        let admission = Limit::BufferedBytesPerPeer
            .check(reply_bytes + self.byte_count + 1, maximum)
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
        Some((name, since))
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
