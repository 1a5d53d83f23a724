//! Which queued flow gets the next grant: traffic classes by weight, and within each by priority, with a share for the oldest.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use super::age_share::AgeShare;
use super::class_share::ClassShare;
use super::flow::{Flow, MAX_SATURATION, Priority};
use super::pacer::PacerStatus;
use crate::Time;
use crate::io::SessionKey;
use crate::traffic_class::{ClassId, ClassSet};

pub(super) type Flows = FxHashMap<SessionKey, Flow>;

/// A flow is queued once for each class in which it has a request.
#[derive(Default)]
pub(super) struct FlowOrder {
    /// Indexed by class.
    queues: Vec<ClassQueue>,
    /// The classes with queued flows.
    classes: ClassSet,
    length: usize,
    /// The queued flows whose sources hold a chunk.
    holder_count: u32,
    /// Present if the node has traffic classes.
    pub class_share: Option<Box<ClassShare>>,
}

#[derive(Default)]
struct ClassQueue {
    by_priority: BTreeSet<(Priority, SessionKey)>,
    age_share: AgeShare,
}

impl FlowOrder {
    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub fn iter_class(&self, class: ClassId) -> impl DoubleEndedIterator<Item = &(Priority, SessionKey)> {
        self.queues.get(class.get_index()).into_iter().flat_map(|queue| &queue.by_priority)
    }

    /// Returns the flows of each class in turn.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(Priority, SessionKey)> + Clone {
        self.queues.iter().flat_map(|queue| &queue.by_priority)
    }

    pub fn count_flows(&self, class: ClassId) -> usize {
        self.queues.get(class.get_index()).map_or(0, |queue| queue.by_priority.len())
    }

    /// Returns the first flow of the class that is served next.
    pub fn find_first(&self, flows: &Flows) -> Option<(Priority, SessionKey)> {
        self.iter_class(self.select_class(self.list_contenders(flows))?).next().copied()
    }

    /// Returns the class among `candidates` that is furthest behind its share.
    #[inline]
    pub fn select_class(&self, candidates: ClassSet) -> Option<ClassId> {
        self.class_share.as_ref().map_or(candidates.first(), |share| share.select_class(candidates))
    }

    /// Precedes each grant. Returns false if the link is due to a class that does not wait here.
    pub fn request_turn(&mut self, now: Time, flows: &Flows, status: &PacerStatus) -> bool {
        let contenders = self.list_contenders(flows);
        self.class_share.as_mut().is_none_or(|share| share.request_turn(now, contenders, status))
    }

    /// Returns when to request a turn again.
    pub fn find_turn_time(&self) -> Time {
        self.class_share.as_ref().map_or(Time::ZERO, |share| share.deferred_until)
    }

    /// Returns the flow for the next grant of `class`, if that belongs to the share of the oldest.
    pub fn select_oldest_flow(&mut self, now: Time, class: ClassId) -> Option<SessionKey> {
        self.queues[class.get_index()].age_share.select_flow(now)
    }

    /// Returns the weight by which the partition's paced grants share the rate with those of others.
    pub fn compute_weight(&self, now: Time) -> f64 {
        self.class_share.as_ref().map_or(1.0, |share| share.compute_weight(now, self.classes))
    }

    /// Returns the bytes that `class` must get to reach its share.
    pub fn count_owed_bytes(&self, class: ClassId) -> usize {
        self.class_share.as_ref().map_or(0, |share| share.count_owed_bytes(class))
    }

    /// Records a grant that occupies the link until `end`.
    pub fn record_grant(&mut self, class: ClassId, byte_count: usize, is_by_age: bool, end: Time) {
        self.queues[class.get_index()].age_share.record_grant(byte_count, is_by_age);
        if let Some(share) = &mut self.class_share {
            share.charge_bytes(class, byte_count as isize);
            share.extend_demand(class, end, self.length > 0);
        }
    }

    pub fn record_refund(&mut self, class: ClassId, byte_count: usize, is_by_age: bool) {
        let Some(queue) = self.queues.get_mut(class.get_index()) else { return };
        queue.age_share.record_refund(byte_count, is_by_age);
        self.class_share.iter_mut().for_each(|share| share.charge_bytes(class, -(byte_count as isize)));
    }

    /// Moves the entries of a flow that has changed. `previous_age` is its earlier `passed_over_at`.
    pub fn update_entries(&mut self, key: SessionKey, flow: &mut Flow, previous_age: Time, status: &PacerStatus) {
        let was_holder = flow.priority.iter().chain(&flow.other_priorities).any(|previous| previous.holds_chunk);
        let holder_count = self.holder_count - u32::from(was_holder);
        let priority = flow.request.map(|request| flow.compute_priority(request, status, holder_count));
        if priority == flow.priority && flow.other_requests.is_empty() && flow.other_priorities.is_empty() {
            return;
        }
        for previous in flow.priority.iter().chain(&flow.other_priorities) {
            let queue = &mut self.queues[previous.class.get_index()];
            queue.by_priority.remove(&(*previous, key));
            queue.age_share.queue.remove(&(previous_age, key));
            self.classes =
                if queue.by_priority.is_empty() { self.classes.exclude(previous.class) } else { self.classes };
            self.length -= 1;
            self.holder_count -= u32::from(previous.holds_chunk);
        }
        flow.other_requests.retain(|_| priority.is_some());
        flow.other_priorities =
            flow.other_requests.iter().map(|&other| flow.compute_priority(other, status, holder_count)).collect();
        flow.priority = priority;
        for &new in flow.priority.iter().chain(&flow.other_priorities) {
            self.queues.resize_with(self.queues.len().max(new.class.get_index() + 1), ClassQueue::default);
            let queue = &mut self.queues[new.class.get_index()];
            queue.by_priority.insert((new, key));
            queue.age_share.queue.extend((new.saturation < MAX_SATURATION).then_some((flow.passed_over_at, key)));
            self.classes.insert(new.class);
            self.length += 1;
            self.holder_count += u32::from(new.holds_chunk);
        }
    }

    /// Leaves out the classes whose first flow waits for its own path, since their bytes would only queue there.
    fn list_contenders(&self, flows: &Flows) -> ClassSet {
        if !self.classes.is_mixed() {
            return self.classes;
        }
        let is_ready = |&class: &ClassId| self.iter_class(class).next().is_some_and(|(_, key)| !flows[key].is_late());
        Some(self.classes.iter().filter(is_ready).collect::<ClassSet>())
            .filter(|set| !set.is_empty())
            .unwrap_or(self.classes)
    }
}
