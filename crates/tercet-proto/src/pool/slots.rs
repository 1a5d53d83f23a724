//! The division of `max_connections` into budgets, each with a queue of sessions.

use std::collections::{BTreeMap, VecDeque};

use super::TIME_SLICE;
use crate::Time;
use crate::io::SessionKey;

/// Each kind of slot is guaranteed this fraction of the limit, and at least one, so that no kind blocks another.
const GUARANTEED_SHARE_DIVISOR: usize = 16;
/// More dials for bulk data would only divide the node's bandwidth further.
const MAX_BULK_DIALS: usize = 256;
/// Grants wait while this many recent ones are unused, so that dials arrive no faster than a busy node accepts them.
const MAX_RECENT_GRANTS: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SlotKind {
    Accept,
    /// A dial to a peer that has just answered.
    BulkDial,
    /// A dial to a peer that datagrams do not reach, and that may have failed.
    FallbackDial,
}

impl SlotKind {
    pub(super) const ALL: [Self; 3] = [Self::Accept, Self::BulkDial, Self::FallbackDial];
}

/// The right to one connection. Its holder must use or release it.
#[must_use]
#[derive(Debug)]
pub(crate) struct Slot(SlotKind);

impl Slot {
    pub fn kind(&self) -> SlotKind {
        self.0
    }
}

/// A position in the queue for a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ticket(SlotKind, u64);

impl Ticket {
    pub fn kind(self) -> SlotKind {
        self.0
    }
}

#[derive(Default)]
struct Budget {
    open_count: usize,
    /// Slots that have no connection yet.
    reserved_count: usize,
    queue: BTreeMap<u64, SessionKey>,
}

pub(super) struct SlotAllocator {
    limit: usize,
    budgets: [Budget; 3],
    ticket_count: u64,
    /// When each unused grant stops delaying others, since its peer may have failed.
    recent_grants: VecDeque<Time>,
}

impl SlotAllocator {
    pub fn new(limit: usize) -> Self {
        Self { limit, budgets: Default::default(), ticket_count: 0, recent_grants: VecDeque::new() }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn set_limit(&mut self, limit: usize) {
        self.limit = limit;
    }

    pub fn queue_length(&self, kind: SlotKind) -> usize {
        self.budgets[kind as usize].queue.len()
    }

    /// Returns how many slots of `kind` can exist beside those that the other kinds use or are guaranteed.
    pub fn capacity(&self, kind: SlotKind) -> usize {
        let guaranteed = (self.limit / GUARANTEED_SHARE_DIVISOR).clamp(1, MAX_BULK_DIALS);
        let other_kinds = SlotKind::ALL.into_iter().filter(|&other| other != kind);
        let unavailable: usize = other_kinds.map(|other| self.count_used(other).max(guaranteed)).sum();
        let capacity = self.limit.saturating_sub(unavailable).max(guaranteed);
        if kind == SlotKind::BulkDial { capacity.min(MAX_BULK_DIALS) } else { capacity }
    }

    pub fn count_free(&self, kind: SlotKind) -> usize {
        self.capacity(kind).saturating_sub(self.count_used(kind))
    }

    /// Returns a slot at once, or a position at the end of the queue.
    pub fn request(&mut self, now: Time, kind: SlotKind, session: SessionKey) -> Result<Slot, Ticket> {
        if self.queue_length(kind) == 0 && self.can_reserve(now, kind) {
            return Ok(self.reserve(now, kind));
        }
        self.ticket_count += 1;
        self.budgets[kind as usize].queue.insert(self.ticket_count, session);
        Err(Ticket(kind, self.ticket_count))
    }

    pub fn cancel(&mut self, Ticket(kind, number): Ticket) {
        self.budgets[kind as usize].queue.remove(&number);
    }

    /// Gives a free slot to the first session in its queue.
    pub fn poll_grant(&mut self, now: Time) -> Option<(SessionKey, Ticket, Slot)> {
        let kind =
            SlotKind::ALL.into_iter().find(|&kind| self.queue_length(kind) > 0 && self.can_reserve(now, kind))?;
        let (number, session) = self.budgets[kind as usize].queue.pop_first()?;
        Some((session, Ticket(kind, number), self.reserve(now, kind)))
    }

    pub fn release(&mut self, Slot(kind): Slot) {
        self.budgets[kind as usize].reserved_count -= 1;
        if kind == SlotKind::Accept {
            self.recent_grants.pop_front();
        }
    }

    /// An incoming connection is anonymous, so it may use a slot that is reserved for any session.
    pub fn can_accept(&self) -> bool {
        self.budgets[SlotKind::Accept as usize].open_count < self.capacity(SlotKind::Accept)
    }

    pub fn add_connection(&mut self, kind: SlotKind) {
        self.budgets[kind as usize].open_count += 1;
    }

    pub fn remove_connection(&mut self, kind: SlotKind) {
        self.budgets[kind as usize].open_count -= 1;
    }

    fn can_reserve(&self, now: Time, kind: SlotKind) -> bool {
        let is_paced =
            kind == SlotKind::Accept && self.recent_grants.len() == MAX_RECENT_GRANTS && now < self.recent_grants[0];
        self.count_free(kind) > 0 && !is_paced
    }

    fn reserve(&mut self, now: Time, kind: SlotKind) -> Slot {
        if kind == SlotKind::Accept {
            if self.recent_grants.len() == MAX_RECENT_GRANTS {
                self.recent_grants.pop_front();
            }
            self.recent_grants.push_back(now + TIME_SLICE);
        }
        self.budgets[kind as usize].reserved_count += 1;
        Slot(kind)
    }

    fn count_used(&self, kind: SlotKind) -> usize {
        self.budgets[kind as usize].open_count + self.budgets[kind as usize].reserved_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_slots(allocator: &mut SlotAllocator, kind: SlotKind) -> Vec<Slot> {
        std::iter::from_fn(|| allocator.request(Time::ZERO, kind, SessionKey::LOOPBACK).ok()).collect()
    }

    #[test]
    fn keep_a_share_for_each_kind() {
        for (limit, expected) in [(1, [1, 1, 1]), (64, [56, 4, 4]), (16_384, [15_872, MAX_RECENT_GRANTS, 256])] {
            let mut allocator = SlotAllocator::new(limit);
            let kinds = [SlotKind::FallbackDial, SlotKind::Accept, SlotKind::BulkDial];
            assert_eq!(kinds.map(|kind| take_slots(&mut allocator, kind).len()), expected);
        }
    }

    #[test]
    fn grant_released_slots_in_the_order_of_the_requests() {
        let mut allocator = SlotAllocator::new(4);
        let slots = take_slots(&mut allocator, SlotKind::Accept);
        let cancelled = allocator.request(Time::ZERO, SlotKind::Accept, SessionKey::LOOPBACK).unwrap_err();
        allocator.cancel(cancelled);
        for slot in slots {
            allocator.release(slot);
            allocator.request(Time::ZERO, SlotKind::Accept, SessionKey::LOOPBACK).unwrap_err();
        }
        let granted: Vec<_> =
            std::iter::from_fn(|| allocator.poll_grant(Time::ZERO)).map(|(_, ticket, _)| ticket.1).collect();
        assert_eq!(granted, [1, 3]);
    }
}
