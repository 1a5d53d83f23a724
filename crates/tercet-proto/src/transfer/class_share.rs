//! How one direction of the node's link is shared among traffic classes (`journal/decisions/scheduling/traffic-classes.md`).
//!
//! Each partition has a virtual time for each class, on a clock that all partitions share. A class's weight is divided among
//! the partitions in which it waits.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use crate::Time;
use crate::timers::TIMER_GRANULARITY;
use crate::traffic_class::{ClassId, ClassSet, ClassTable, MAX_CLASSES, WeightedShares};

/// A class keeps the share that it has left unused while the lightest one has had the link for this long, in each partition.
/// Whenever its flow is between two requests, each of those can take a long grant.
const MAX_CREDIT: Duration = Duration::from_millis(8);
/// The same for the lightest class itself, and for how far a partition may get ahead of another.
const MAX_LEAD: Duration = Duration::from_millis(1);
/// A partition that has not asked for the link in this time waits for something else.
const DEMAND_LIFETIME: Duration = Duration::from_millis(5);
/// The interval at which the transfers of a class are reported to the node.
const REPORT_INTERVAL: Duration = Duration::from_millis(10);

pub(super) struct ClassShare {
    shares: WeightedShares,
    node: Arc<Mutex<NodeDemand>>,
    partition_index: usize,
    /// For each class, the partitions in which it has last waited.
    partition_counts: [u8; MAX_CLASSES],
    /// The lowest virtual time of the other classes that have last waited, in any partition.
    rival_time: Option<f64>,
    /// Until then, the link belongs to the classes of other partitions.
    pub deferred_until: Time,
    reported_at: [Option<Time>; MAX_CLASSES],
    /// The heaviest class that has recently had a grant, and the end of that grant.
    heaviest_grant: (ClassId, Time),
}

#[derive(Default)]
struct NodeDemand {
    partitions: Vec<Demand>,
    clock: f64,
    /// Several classes have recently waited.
    mixed_until: Time,
    /// The classes that have ever waited.
    classes: ClassSet,
}

#[derive(Clone, Copy, Default)]
struct Demand {
    classes: ClassSet,
    /// The class that it serves next, and that one's virtual time.
    class: ClassId,
    virtual_time: f64,
    expiry: Time,
}

impl ClassShare {
    pub fn new(table: &ClassTable) -> Self {
        Self::from_parts(WeightedShares::new(table), Arc::default(), 0)
    }

    pub fn create_partition(&self, index: u8) -> Self {
        Self::from_parts(self.shares.clone(), self.node.clone(), index.into())
    }

    pub fn select_class(&self, candidates: ClassSet) -> Option<ClassId> {
        self.shares.select_class(candidates)
    }

    /// Returns whether a transfer of `class` must be reported to the node.
    pub fn poll_report(&mut self, now: Time, class: ClassId) -> bool {
        let reported_at = &mut self.reported_at[class.get_index()];
        let is_due = reported_at.is_none_or(|time| now >= time + REPORT_INTERVAL);
        *reported_at = if is_due { Some(now) } else { *reported_at };
        is_due
    }

    /// Announces the classes that wait in this partition. Returns false if another partition's are further behind.
    pub fn request_turn(&mut self, now: Time, classes: ClassSet, rate: f64) -> bool {
        let node = &mut *self.node.lock().unwrap_or_else(PoisonError::into_inner);
        let partition_count = node.partitions.len().max(self.partition_index + 1);
        node.partitions.resize(partition_count, Demand::default());
        node.partitions[self.partition_index].expiry = Time::ZERO;
        node.classes |= classes;
        let others = node.partitions.iter().filter(|demand| now < demand.expiry);
        let contenders = others.clone().fold(classes, |all, demand| all | demand.classes);
        if contenders.is_mixed() {
            node.mixed_until = now + 4 * REPORT_INTERVAL;
        }
        let virtual_rate = rate / self.shares.find_min_weight(contenders);
        self.shares.advance_clock(node.clock);
        for class in classes.iter() {
            let is_lightest = self.shares.get_weight(class) == self.shares.find_min_weight(node.classes);
            let credit = if is_lightest { MAX_LEAD } else { MAX_CREDIT * partition_count as u32 };
            self.shares
                .limit_credit(class.into(), rate / self.shares.find_min_weight(node.classes) * credit.as_secs_f64());
        }
        let Some(class) = self.shares.select_class(classes) else { return true };
        for class in classes.iter() {
            let other_count = others.clone().filter(|demand| demand.classes.contains(class)).count();
            self.partition_counts[class.get_index()] = 1 + other_count as u8;
        }
        let virtual_time = self.shares.get_virtual_time(class);
        // The partitions of a single class take equal turns.
        let rivals = others.filter(|_| now < node.mixed_until);
        let min_time = rivals.clone().map(|demand| demand.virtual_time).fold(virtual_time, f64::min);
        let local_times = classes.exclude(class).iter().map(|other| self.shares.get_virtual_time(other));
        let remote_times = rivals.filter(|demand| demand.class != class).map(|demand| demand.virtual_time);
        self.rival_time = local_times.chain(remote_times).reduce(f64::min);
        let mut demand = Demand { classes, class, virtual_time, expiry: now + DEMAND_LIFETIME };
        // While a heavier class is between two requests, this partition alone uses the link in its place.
        let (heavier, end) = self.heaviest_grant;
        if now < end + DEMAND_LIFETIME && self.shares.get_virtual_time(heavier) < virtual_time {
            (demand.class, demand.virtual_time) = (heavier, self.shares.get_virtual_time(heavier));
            demand.classes.insert(heavier);
        }
        node.clock = node.clock.max(min_time.min(demand.virtual_time));
        node.partitions[self.partition_index] = demand;
        let has_turn = virtual_time <= min_time + virtual_rate * MAX_LEAD.as_secs_f64();
        self.deferred_until = if has_turn { Time::ZERO } else { now + TIMER_GRANULARITY };
        has_turn
    }

    /// Returns how many bytes `class` is behind the next one. A class with one flow can ask for only one grant at a time.
    pub fn count_owed_bytes(&self, class: ClassId) -> usize {
        let lag = self.rival_time.map_or(0.0, |time| time - self.shares.get_virtual_time(class));
        (lag * self.shares.get_weight(class) / self.count_partitions(class)) as usize
    }

    /// A negative `byte_count` is a refund.
    pub fn charge_bytes(&mut self, class: ClassId, byte_count: isize) {
        self.shares.charge_class(class, byte_count as f64 * self.count_partitions(class));
    }

    /// Returns the partition's part of the weights of the `waiting` classes, and of those that have recently had transfers.
    pub fn compute_weight(&self, now: Time, waiting: ClassSet) -> f64 {
        let is_recent =
            |class: &ClassId| self.reported_at[class.get_index()].is_some_and(|time| now < time + 4 * REPORT_INTERVAL);
        let known = self.node.lock().unwrap_or_else(PoisonError::into_inner).classes;
        let classes = (known | waiting).iter().filter(|class| waiting.contains(*class) || is_recent(class));
        classes.map(|class| self.shares.get_weight(class) / self.count_partitions(class)).sum()
    }

    /// Keeps the partition's demand until its latest grant has passed the link at `end`, and longer if `is_waiting`.
    pub fn extend_demand(&mut self, class: ClassId, end: Time, is_waiting: bool) {
        let (heaviest, previous_end) = self.heaviest_grant;
        if self.shares.get_weight(class) >= self.shares.get_weight(heaviest) || end > previous_end + 4 * REPORT_INTERVAL
        {
            self.heaviest_grant = (class, end);
        }
        let end = if is_waiting { end + DEMAND_LIFETIME } else { end };
        let mut node = self.node.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(demand) = node.partitions.get_mut(self.partition_index) {
            (demand.virtual_time, demand.expiry) = (self.shares.get_virtual_time(demand.class), end);
        }
    }

    fn from_parts(shares: WeightedShares, node: Arc<Mutex<NodeDemand>>, partition_index: usize) -> Self {
        let (partition_counts, rival_time, deferred_until, reported_at, heaviest_grant) = Default::default();
        Self {
            shares,
            node,
            partition_index,
            partition_counts,
            rival_time,
            deferred_until,
            reported_at,
            heaviest_grant,
        }
    }

    fn count_partitions(&self, class: ClassId) -> f64 {
        self.partition_counts[class.get_index()].max(1).into()
    }
}
