//! The bounded, fair queue of first messages that wait for the CPU, and the reservations of those that it has no room for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::reservations::{ReservationKey, Reservations};
use super::service_time::ServiceTime;
use crate::timers::{INITIAL_TIMEOUT, RateLimiter};
use crate::{NodeId, Time};

/// Distinct first messages that one node may have queued in one class.
pub(super) const MAX_QUEUED_PER_INITIATOR: usize = 4;
const REFUSAL_BURST: u32 = 32;
/// A conservative estimate of one handshake.
pub(super) const HANDSHAKE_COST: Duration = Duration::from_micros(200);

/// Whether the queue takes a first message.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Admit {
        has_reservation: bool,
    },
    /// The initiator is to repeat it after this delay.
    Defer(Duration),
}

/// Serves classes round-robin, and items with an invalid credential last.
#[derive(smart_default::SmartDefault)]
pub(super) struct Admission<T> {
    capacity: usize,
    classes: BTreeMap<u64, VecDeque<(NodeId, T)>>,
    last_served_class: u64,
    queued_count: usize,
    counts_by_initiator: BTreeMap<(u64, NodeId), usize>,
    refusals: VecDeque<T>,
    refusal_budget: RateLimiter,
    pub reservations: Reservations,
    service_time: ServiceTime,
}

impl<T> Admission<T> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.queued_count + self.refusals.len()
    }

    pub fn estimate_delay(&self) -> Duration {
        self.service_time.estimate().saturating_mul(self.queued_count as u32)
    }

    /// Decides on a first message with a valid credential. `timeout` is the time for which an initiator probably waits.
    pub fn decide(&mut self, now: Time, class: u64, initiator: NodeId, timeout: Duration) -> Decision {
        let key = ReservationKey::new(class, initiator);
        let has_reservation = self.reservations.is_due(now, key);
        // New initiators must not take the room of those that have waited.
        let is_limited = !has_reservation && self.reservations.has_pending(now);
        let limit = if is_limited { self.capacity - self.capacity / 4 } else { self.capacity };
        if self.queued_count < limit || self.is_below_share(class, limit) {
            return Decision::Admit { has_reservation };
        }
        self.service_time.record_deferral();
        // The first reservation is due while half of the queue remains, and the last must pass a full queue in time.
        let queue_delay = self.estimate_delay();
        let delays = [(queue_delay / 2).max(INITIAL_TIMEOUT), (timeout - timeout / 8).saturating_sub(queue_delay)];
        Decision::Defer(
            self.reservations.reserve(now, key, self.service_time.estimate(), delays).unwrap_or(timeout / 4),
        )
    }

    fn is_below_share(&self, class: u64, limit: usize) -> bool {
        self.classes.get(&class).is_none_or(|queue| queue.len() < limit / self.classes.len())
    }

    /// Records a handshake that has bypassed the queue.
    pub fn record_bypass(&mut self, now: Time) {
        self.service_time.record_handshake(now, self.queued_count > 0);
    }

    /// Returns the item that was dropped: `item` itself, or the newest one of the longest class of a full queue.
    pub fn push(&mut self, class: u64, initiator: NodeId, item: T) -> Option<T> {
        if self.counts_by_initiator.get(&(class, initiator)) == Some(&MAX_QUEUED_PER_INITIATOR) {
            return Some(item);
        }
        let mut dropped = None;
        if self.queued_count >= self.capacity {
            let own_length = self.classes.get(&class).map_or(0, VecDeque::len);
            dropped = match self.classes.iter().max_by_key(|(_, queue)| queue.len()) {
                Some((&longest, queue)) if queue.len() > own_length + 1 => self.remove(longest, VecDeque::pop_back),
                _ => return Some(item),
            };
        }
        *self.counts_by_initiator.entry((class, initiator)).or_default() += 1;
        self.queued_count += 1;
        self.classes.entry(class).or_default().push_back((initiator, item));
        dropped
    }

    /// Queues an item with an invalid credential, or returns it if refusals would take over a tenth of a core.
    pub fn push_refusal(&mut self, now: Time, item: T) -> Option<T> {
        let is_full = self.refusals.len() >= REFUSAL_BURST as usize;
        if is_full || !self.refusal_budget.take_token(now, 10 * HANDSHAKE_COST, REFUSAL_BURST) {
            return Some(item);
        }
        self.refusals.push_back(item);
        None
    }

    #[inline]
    pub fn pop(&mut self, now: Time) -> Option<T> {
        let later_classes = self.classes.range(self.last_served_class.wrapping_add(1)..);
        let Some((&class, _)) = later_classes.chain(&self.classes).next() else { return self.refusals.pop_front() };
        self.last_served_class = class;
        self.service_time.record_handshake(now, self.queued_count > 1);
        self.remove(class, VecDeque::pop_front)
    }

    fn remove(&mut self, class: u64, pop: impl FnOnce(&mut VecDeque<(NodeId, T)>) -> Option<(NodeId, T)>) -> Option<T> {
        let queue = self.classes.get_mut(&class)?;
        let (initiator, item) = pop(queue)?;
        if queue.is_empty() {
            self.classes.remove(&class);
        }
        self.queued_count -= 1;
        if let Some(count @ 2..) = self.counts_by_initiator.remove(&(class, initiator)) {
            self.counts_by_initiator.insert((class, initiator), count - 1);
        }
        debug_assert_eq!(self.queued_count == 0, self.classes.is_empty() && self.counts_by_initiator.is_empty());
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the item, which is its class, was queued.
    fn push_item(admission: &mut Admission<u64>, class: u64, index: u8) -> bool {
        admission.push(class, NodeId::from_bytes([index; 32]), class) != Some(class)
    }

    #[test]
    fn serve_another_class_while_one_fills_the_queue() {
        let mut admission = Admission::new(10);
        assert_eq!((0..100).filter(|&index| push_item(&mut admission, 1, index)).count(), 10);
        assert!(push_item(&mut admission, 2, 200));
        assert_eq!(admission.len(), 10);
        assert_eq!([(); 3].map(|()| admission.pop(Time::ZERO).unwrap()), [1, 2, 1]);
    }

    #[test]
    fn limit_the_items_of_one_initiator() {
        let mut admission = Admission::new(10);
        assert_eq!((0..100).filter(|_| push_item(&mut admission, 1, 1)).count(), MAX_QUEUED_PER_INITIATOR);
    }

    #[test]
    fn limit_refusals_and_serve_them_last() {
        let mut admission = Admission::new(10);
        let queued_count = (0..100).filter(|_| admission.push_refusal(Time::ZERO, 0).is_none()).count();
        assert_eq!(queued_count, REFUSAL_BURST as usize);
        assert!(push_item(&mut admission, 1, 200));
        assert_eq!(admission.pop(Time::ZERO), Some(1));
    }
}
