//! How one direction of the node's link is shared among traffic classes (`journal/decisions/scheduling/traffic-classes.md`).
//!
//! Each partition has a virtual time for each class, on a clock that all partitions share. A class's weight is divided among
//! the partitions in which it waits.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use super::paced_grants::MAX_PACED_GRANT_BYTES;
use super::pacer::PacerStatus;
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
/// A class with a backlog has no request, but competes for the link. The lifetime exceeds TCP's shortest timeout.
const BACKLOG_LIFETIME: Duration = Duration::from_millis(250);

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
    backlog_reported_at: [Time; MAX_CLASSES],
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
    /// The heaviest class with a backlog, and until when that counts.
    backlog: (ClassId, Time),
    /// When the latest grant of each lighter class would end if it had only its own share of the rate.
    share_ends: [Time; MAX_CLASSES],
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

    /// Records a delivery of a flow of `class` that still has `in_flight_bytes`.
    pub fn record_delivery(&mut self, now: Time, class: ClassId, in_flight_bytes: usize) {
        let reported_at = &mut self.backlog_reported_at[class.get_index()];
        if in_flight_bytes > MAX_PACED_GRANT_BYTES && now >= *reported_at + REPORT_INTERVAL {
            *reported_at = now;
            let backlog = &mut self.node.lock().unwrap_or_else(PoisonError::into_inner).backlog;
            if now >= backlog.1 || self.shares.get_weight(class) >= self.shares.get_weight(backlog.0) {
                *backlog = (class, now + BACKLOG_LIFETIME);
            }
        }
    }

    /// Records a grant of `byte_count` bytes, which compete with the backlog of a heavier class.
    pub fn pace_grant(&mut self, now: Time, class: ClassId, byte_count: usize, rate: f64) {
        let node = &mut *self.node.lock().unwrap_or_else(PoisonError::into_inner);
        let [weight, backlog_weight] = [class, node.backlog.0].map(|class| self.shares.get_weight(class));
        if now < node.backlog.1 && weight < backlog_weight {
            let duration = Duration::from_secs_f64(byte_count as f64 / rate * (weight + backlog_weight) / weight);
            let end = &mut node.share_ends[class.get_index()];
            *end = (*end).clamp(now.saturating_sub(TIMER_GRANULARITY), now) + duration;
        }
    }

    /// Announces the classes that wait in this partition. Returns false if another partition's are further behind, or if they
    /// would take the share of a class whose bytes wait for the link.
    pub fn request_turn(&mut self, now: Time, classes: ClassSet, status: &PacerStatus) -> bool {
        let rate = status.rate;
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
        // While the rate exceeds the link's, every grant becomes a backlog, and TCP would divide the link by connection.
        let is_borrowing =
            now < node.backlog.1.min(node.share_ends[class.get_index()]) && !classes.contains(node.backlog.0);
        let is_link_full = status.has_long_queue && !status.is_fallback;
        let has_turn =
            virtual_time <= min_time + virtual_rate * MAX_LEAD.as_secs_f64() && !(is_borrowing && is_link_full);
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
            backlog_reported_at: Default::default(),
            heaviest_grant,
        }
    }

    fn count_partitions(&self, class: ClassId) -> f64 {
        self.partition_counts[class.get_index()].max(1).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic_class::tests::{BATCH, INTERACTIVE, create_table};

    /// Returns in how many of 180 milliseconds the batch class gets the link, while `class` has `in_flight_bytes` and no request.
    fn count_batch_turns(class: ClassId, in_flight_bytes: usize, has_long_queue: bool) -> usize {
        let mut reporter = ClassShare::new(&create_table(8));
        let (mut share, status) =
            (reporter.create_partition(1), PacerStatus { rate: 1e8, has_long_queue, ..PacerStatus::default() });
        let take_turn = |&millisecond: &u64| {
            let now = Time::ZERO + Duration::from_millis(millisecond);
            reporter.record_delivery(now, class, in_flight_bytes);
            let has_turn = share.request_turn(now, BATCH.into(), &status);
            has_turn.then(|| share.pace_grant(now, BATCH, 100_000, status.rate)).is_some()
        };
        (1000..1180).filter(take_turn).count()
    }

    #[test]
    fn keep_the_share_of_a_heavier_class_whose_backlog_waits_for_the_link() {
        assert!((20..=21).contains(&count_batch_turns(INTERACTIVE, 1 << 20, true)));
        assert_eq!(count_batch_turns(INTERACTIVE, 1 << 20, false), 180, "the backlog waits for a slow peer");
        assert_eq!(count_batch_turns(INTERACTIVE, 1 << 10, true), 180);
        assert_eq!(count_batch_turns(BATCH, 1 << 20, true), 180);
    }
}
