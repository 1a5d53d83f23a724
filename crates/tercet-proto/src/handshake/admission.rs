//! The bounded, fair queue of first messages that wait for the CPU, and the order of those that it has no room for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Context;
use super::retry::Receipt;
use super::waitlist::Waitlist;
use crate::timers::{CONTROL_RETRY_INTERVAL, PROBE_INTERVAL, RateLimiter};
use crate::{NodeId, Time};

/// Distinct first messages that one node may have queued in one class.
pub(super) const MAX_QUEUED_PER_INITIATOR: usize = 4;
const REFUSAL_BURST: u32 = 32;
/// A conservative estimate of one handshake.
pub(super) const HANDSHAKE_COST: Duration = Duration::from_micros(200);
/// Keeps the first moments of a queue, in which little was served, from making the host look slow.
const MIN_SAMPLE_COUNT: u32 = 32;
/// A longer time without a handshake is a pause of the host, which says nothing about its speed.
const MAX_SERVICE_GAP: Duration = Duration::from_millis(250);
/// The deferred initiators that are listed for each slot of the queue, at about 170 bytes each.
const WAITLIST_RATIO: usize = 16;
/// A queue of this length outlasts a round trip, and is served before its initiators retransmit.
pub(super) const MAX_INVITED_COUNT: usize = 256;
/// An eighth of the default `handoff_timeout`. A host that has a longer one must not assume that its initiators do.
const MAX_SHORT_WAIT: Duration = Duration::from_millis(1250);
const REFILL_INTERVAL: Duration = Duration::from_millis(10);

/// Whether the queue takes a first message.
pub(super) enum Decision {
    Admit {
        is_invited: bool,
    },
    /// The initiator is to repeat it after this delay.
    Defer(Duration),
}

/// Serves classes round-robin, and items with an invalid credential last.
#[derive(smart_default::SmartDefault)]
pub(super) struct Admission<T> {
    capacity: usize,
    classes: BTreeMap<u64, VecDeque<Entry<T>>>,
    last_served_class: u64,
    queued_count: usize,
    counts_by_initiator: BTreeMap<(u64, NodeId), usize>,
    refusals: VecDeque<T>,
    refusal_budget: RateLimiter,
    waitlist: Waitlist,
    /// Present until `waitlist` is empty.
    refill_at: Option<Time>,
    /// The time from when `classes` was last empty until `served_at`, without pauses, and the items served in it.
    busy_duration: Duration,
    served_count: u32,
    served_at: Time,
}

struct Entry<T> {
    initiator: NodeId,
    queued_at: Time,
    item: T,
}

impl<T> Admission<T> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.queued_count + self.refusals.len()
    }

    fn compute_busy_duration(&self, now: Time) -> Duration {
        match self.queued_count {
            0 => Duration::ZERO,
            _ => self.busy_duration + MAX_SERVICE_GAP.min(now - self.served_at),
        }
    }

    /// Returns the time for one handshake, which includes the host's other work while it has a queue.
    fn estimate_cost(&self, now: Time) -> Duration {
        HANDSHAKE_COST.max(self.compute_busy_duration(now) / self.served_count.saturating_add(MIN_SAMPLE_COUNT))
    }

    /// A class that waits longer than the others shows in the age of its first item.
    pub fn estimate_delay(&self, now: Time, class: u64) -> Duration {
        let first = self.classes.get(&class).and_then(VecDeque::front);
        self.estimate_cost(now)
            .saturating_mul(self.queued_count as u32)
            .max(first.map_or(Duration::ZERO, |entry| self.compute_busy_duration(now).min(now - entry.queued_at)))
    }

    /// Decides on a first message with a valid credential, and lists its initiator if it must wait.
    pub fn decide(&mut self, context: &Context, class: u64, initiator: NodeId, receipt: Receipt) -> Decision {
        let (is_invited, own_count) = (self.waitlist.take_invitation(class, initiator), self.count_queued(class));
        let (now, timeout) = (context.now, context.config.handoff_timeout);
        let short_wait = (timeout / 8).min(MAX_SHORT_WAIT);
        // A deferral costs three datagrams, so new initiators take free slots until others have waited long.
        let is_list_overdue = self.waitlist.find_oldest_time(class).is_some_and(|time| time + short_wait <= now);
        let has_room = if !is_invited && is_list_overdue {
            // It then passes them only if they leave the host idle.
            own_count < self.compute_target_count().div_ceil(2)
        } else {
            self.queued_count < self.capacity || own_count < self.capacity.div_ceil(self.classes.len() + 1)
        };
        if has_room {
            self.waitlist.remove(class, initiator);
            return Decision::Admit { is_invited };
        }
        let capacity = self.capacity.saturating_mul(WAITLIST_RATIO);
        let Some(position) = self.waitlist.insert(now, class, initiator, receipt, capacity) else {
            return Decision::Defer(2 * short_wait);
        };
        self.refill_at = Some(self.refill_at.unwrap_or(Time::MAX).min(now + REFILL_INTERVAL));
        // The delay matters only if no invitation arrives before. So it may err high, and grows with each copy.
        let earlier_count = position.earlier_count.saturating_mul(self.waitlist.class_count() as u64);
        let delay = self.estimate_cost(now).saturating_mul(earlier_count.try_into().unwrap_or(u32::MAX))
            + self.estimate_delay(now, class);
        Decision::Defer((delay + delay / 4).max(3 * (now - position.listed_at)).max(short_wait))
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.refill_at
    }

    /// Replaces the invitations that had no effect, and those whose answers are under way on a long round trip.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        if self.refill_at.is_none_or(|deadline| context.now < deadline) {
            return;
        }
        self.waitlist.relist_unanswered(context.now.saturating_sub(CONTROL_RETRY_INTERVAL));
        let target_count = self.compute_target_count();
        for class in self.waitlist.list_classes() {
            if self.count_queued(class) <= target_count / 4 {
                (0..target_count.div_ceil(4)).for_each(|_| self.invite_next(context, class));
            }
        }
        self.waitlist.expire_invitations(context.now);
        let interval = match self.waitlist.class_count() {
            1.. => REFILL_INTERVAL,
            0 if self.waitlist.has_unanswered() => CONTROL_RETRY_INTERVAL,
            0 => PROBE_INTERVAL,
        };
        self.refill_at = (!self.waitlist.is_empty()).then(|| context.now + interval);
    }

    /// Like `pop`, and invites a deferred initiator to take the item's slot.
    #[inline]
    pub fn poll(&mut self, context: &mut Context) -> Option<T> {
        (self.busy_duration, self.served_at) = (self.compute_busy_duration(context.now), context.now);
        self.pop().inspect(|_| self.replace_item(context, self.last_served_class))
    }

    /// Records a handshake that has needed no slot.
    pub fn record_bypass(&mut self, context: &mut Context, class: u64, initiator: NodeId) {
        match self.waitlist.take_invitation(class, initiator) {
            true => self.replace_item(context, class),
            false => self.waitlist.remove(class, initiator),
        }
    }

    fn replace_item(&mut self, context: &mut Context, class: u64) {
        if self.waitlist.has_class(class) && self.count_queued(class) < self.compute_target_count() {
            self.invite_next(context, class);
        }
    }

    fn invite_next(&mut self, context: &mut Context, class: u64) {
        if let Some(receipt) = self.waitlist.invite_next(context.now, class, context.config.handoff_timeout) {
            receipt.send_invitation(context);
        }
    }

    fn count_queued(&self, class: u64) -> usize {
        self.classes.get(&class).map_or(0, VecDeque::len)
    }

    /// Returns the length that invitations keep up for each class that has deferred initiators.
    fn compute_target_count(&self) -> usize {
        MAX_INVITED_COUNT.min(self.capacity).div_ceil(self.waitlist.class_count().max(1))
    }

    /// Returns the item that was dropped: `item` itself, or the newest one of the longest class of a full queue.
    pub fn push(&mut self, now: Time, class: u64, initiator: NodeId, item: T) -> Option<T> {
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
        if self.queued_count == 0 {
            (self.busy_duration, self.served_count, self.served_at) = (Duration::ZERO, 0, now);
        }
        self.queued_count += 1;
        self.classes.entry(class).or_default().push_back(Entry { initiator, queued_at: now, item });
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
    fn pop(&mut self) -> Option<T> {
        if self.classes.is_empty() {
            return self.refusals.pop_front();
        }
        let later_classes = self.classes.range(self.last_served_class.wrapping_add(1)..);
        let (&class, _) = later_classes.chain(&self.classes).next()?;
        (self.last_served_class, self.served_count) = (class, self.served_count.saturating_add(1));
        self.remove(class, VecDeque::pop_front)
    }

    fn remove(&mut self, class: u64, pop: impl FnOnce(&mut VecDeque<Entry<T>>) -> Option<Entry<T>>) -> Option<T> {
        let queue = self.classes.get_mut(&class)?;
        let Entry { initiator, item, .. } = pop(queue)?;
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
        admission.push(Time::ZERO, class, NodeId::from_bytes([index; 32]), class) != Some(class)
    }

    #[test]
    fn serve_another_class_while_one_fills_the_queue() {
        let mut admission = Admission::new(10);
        assert_eq!((0..100).filter(|&index| push_item(&mut admission, 1, index)).count(), 10);
        assert!(push_item(&mut admission, 2, 200));
        assert_eq!(admission.len(), 10);
        assert_eq!([(); 3].map(|()| admission.pop().unwrap()), [1, 2, 1]);
    }

    #[test]
    fn estimate_the_delay_of_a_slow_host_from_its_progress() {
        let mut admission = Admission::new(200);
        (0..200).for_each(|index| _ = push_item(&mut admission, 1, index));
        assert_eq!(admission.estimate_delay(Time::ZERO, 1), 200 * HANDSHAKE_COST);
        (0..18).for_each(|_| _ = admission.pop());
        assert_eq!(admission.estimate_delay(Time::ZERO + Duration::from_millis(100), 1), Duration::from_millis(364));
        // A pause counts as `MAX_SERVICE_GAP`.
        assert_eq!(admission.estimate_delay(Time::ZERO + Duration::from_secs(5), 1), Duration::from_millis(910));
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
        assert_eq!(admission.pop(), Some(1));
    }
}
