//! Shares a partition's threads among traffic classes by weight (`journal/decisions/scheduling/traffic-classes.md`).
//!
//! Each call is charged the time for which its handler runs before it first waits, and each caller of a time slice the time for its
//! packets. The endpoint orders the calls within a class.

mod history;
mod node_load;

use std::sync::Arc;
use std::time::Duration;

use tercet_proto::{ClassId, ClassSet, ClassTable, Endpoint, MAX_CLASSES, Request, Statistics, Time, WeightedShares};

use self::history::{ClassHistory, add_sample};
pub(crate) use self::node_load::NodeLoad;
use super::request::BLOCKING_THRESHOLD;

/// A class keeps the share that it has left unused while the lightest one has run for this long.
const MAX_CREDIT: Duration = Duration::from_millis(1);
/// What a call costs outside its handler and its packets.
const CALL_OVERHEAD: Duration = Duration::from_nanos(500);
/// A driver that takes longer for each caller between two time slices has slept, or has run other tasks.
const MAX_PACKET_COST: Duration = Duration::from_micros(25);
/// While a heavier class may have calls in the socket, a time slice and its packets take only this long, and only this fraction of
/// that class's period.
const SHORT_TIME_SLICE: Duration = Duration::from_micros(50);
const PERIOD_DIVISOR: u32 = 4;
/// The interval at which a partition exchanges its active classes with the others.
const SYNC_INTERVAL: Duration = Duration::from_millis(1);

pub(crate) struct ClassScheduler {
    shares: WeightedShares,
    classes: ClassSet,
    histories: [ClassHistory; MAX_CLASSES],
    pub(super) node_load: Arc<NodeLoad>,
    partition_index: usize,
    /// The classes that have had calls since `synced_at`.
    recent_classes: ClassSet,
    synced_at: Time,
    /// Several classes have recently had calls on this node. Otherwise their weights do not matter.
    is_mixed: bool,
    /// The class for whose next call the driver keeps its thread free, and since when.
    wait: Option<(ClassId, Time)>,
}

/// One dispatcher's time slice.
#[derive(Default)]
pub(super) struct Slice {
    /// Only a driver reads the socket, and serves other partitions.
    pub is_driver: bool,
    /// A simulated clock would not advance during a wait.
    pub may_wait: bool,
    /// The class that another partition's driver has come to serve.
    pub only_class: Option<ClassId>,
    pub start: Time,
    /// The least duration of the slice.
    pub input_duration: Duration,
    last_class: Option<ClassId>,
    /// The classes that have started calls, and how often their callers have changed.
    classes: ClassSet,
    caller_count: u32,
    /// The end of the latest handler.
    end: Time,
    /// The mean time to receive a caller's packet and to send its reply.
    packet_cost: Duration,
    /// Set in place of a request: the dispatcher must start a call of this class in this partition.
    pub foreign_call: Option<(ClassId, usize)>,
    /// Set if calls wait, but the socket must be served first.
    pub is_paused: bool,
    /// A copy of the scheduler's field.
    pub is_mixed: bool,
}

impl Slice {
    pub fn new(is_driver: bool, may_wait: bool) -> Self {
        Self { is_driver, may_wait, ..Self::default() }
    }

    /// Starts the next slice. The time since the previous one was spent on the packets of that one's callers.
    #[inline]
    pub fn restart(&mut self, now: Time) {
        if self.is_driver && self.caller_count > 0 {
            add_sample(&mut self.packet_cost, ((now - self.end) / self.caller_count).min(MAX_PACKET_COST));
        }
        (self.last_class, self.classes, self.caller_count, self.is_paused) = Default::default();
    }

    /// Returns when the driver would be free if the slice ended `now`.
    fn predict_end(&self, now: Time) -> Time {
        now + self.caller_count * self.packet_cost
    }
}

impl ClassScheduler {
    pub(crate) fn new(table: &ClassTable, node_load: Arc<NodeLoad>, partition_index: usize) -> Self {
        let (histories, recent_classes, synced_at, is_mixed, wait) = Default::default();
        let (shares, classes) = (WeightedShares::new(table), table.list_classes());
        Self { shares, classes, histories, node_load, partition_index, recent_classes, synced_at, is_mixed, wait }
    }

    /// Returns the next call of `slice`, or else stores the reason there.
    pub(super) fn poll_request(&mut self, endpoint: &mut Endpoint, slice: &mut Slice, now: Time) -> Option<Request> {
        loop {
            let ready = endpoint.poll_ready_classes();
            self.share_load(ready, now);
            slice.is_mixed = self.is_mixed;
            let class = match slice.only_class {
                Some(class) => Some(class).filter(|&class| ready.contains(class))?,
                None => self.select_class(ready, slice, now)?,
            };
            if let Some(request) = endpoint.poll_class_request(class) {
                // A call that a gift or a flush waits for starts in the turn of any class.
                let class = request.class;
                let history = &mut self.histories[class.get_index()];
                history.record_start(request.arrived_at, now);
                if slice.classes.insert(class) | (history.last_caller.replace(request.caller) != Some(request.caller)) {
                    slice.caller_count += 1;
                    self.charge_time(class, slice.packet_cost);
                }
                slice.last_class = Some(class);
                return Some(request);
            }
        }
    }

    /// Records the first poll of a handler of this partition.
    pub(super) fn record_handler(&mut self, class: ClassId, slice: &mut Slice, start: Time, end: Time) {
        slice.end = end;
        self.histories[class.get_index()].record_end(end - start, end);
        if slice.only_class.is_none() {
            self.charge_time(class, end - start + CALL_OVERHEAD);
        }
    }

    /// Records that the latest request of `class` was refused.
    pub(super) fn record_refusal(&mut self, class: ClassId) {
        self.histories[class.get_index()].record_refusal();
    }

    /// The limit keeps a pause of the process from starving the class.
    pub(super) fn charge_time(&mut self, class: ClassId, duration: Duration) {
        self.shares.charge_class(class, duration.min(BLOCKING_THRESHOLD).as_secs_f64());
    }

    /// Whether another partition offers calls to this one's driver.
    pub(super) fn has_foreign_calls(&self) -> bool {
        !self.list_foreign_classes().is_empty()
    }

    pub(crate) fn add_statistics(&self, table: &ClassTable, statistics: &mut Statistics) {
        for class in self.classes.iter() {
            let entry = statistics.classes.entry(table.get_name(class).to_owned()).or_default();
            self.histories[class.get_index()].add_statistics(entry);
        }
    }

    fn select_class(&mut self, ready: ClassSet, slice: &mut Slice, now: Time) -> Option<ClassId> {
        if let Some((class, start)) = self.wait.take_if(|_| slice.is_driver) {
            self.charge_time(class, now - start);
        }
        let contenders = if slice.is_driver { ready | self.list_foreign_classes() } else { ready };
        let class = self.shares.select_class(contenders)?;
        let awaited =
            (self.is_mixed && slice.may_wait).then(|| self.find_awaited_class(contenders, class, slice, now)).flatten();
        self.shares.record_contenders(contenders | awaited.into_iter().collect(), MAX_CREDIT.as_secs_f64());
        let class = self.shares.select_class(contenders)?;
        if let Some(awaited) = awaited.filter(|&own| self.shares.select_class(contenders | own.into()) == Some(own)) {
            (self.wait, slice.is_paused) = (Some((awaited, slice.predict_end(now))), true);
        } else if self.is_mixed && self.ends_slice(ready, class, slice, now) {
            slice.is_paused = true;
        } else if ready.contains(class) {
            return Some(class);
        } else {
            slice.foreign_call = self.node_load.take_offer(class, self.partition_index).map(|index| (class, index));
            slice.is_paused = slice.foreign_call.is_none();
            slice.last_class = Some(class);
        }
        None
    }

    /// Returns a heavier class whose caller is about to make its next call, which a call of `next` would delay.
    fn find_awaited_class(&self, contenders: ClassSet, next: ClassId, slice: &Slice, now: Time) -> Option<ClassId> {
        // Only the calls of other partitions have no history here, and those are slow.
        let duration = self.histories[next.get_index()].get_mean_duration();
        let delay = duration.map_or(Duration::MAX, |duration| duration + slice.packet_cost);
        let mut heavier_classes = self.list_heavier_classes(next).filter(|&class| !contenders.contains(class));
        heavier_classes.find(|class| self.histories[class.get_index()].is_worth_waiting(delay, now))
    }

    /// Whether the socket must be served before a call of `next`, for the replies or the new calls of a heavier class.
    fn ends_slice(&self, ready: ClassSet, next: ClassId, slice: &Slice, now: Time) -> bool {
        let Some(last) = slice.last_class else { return false };
        if self.shares.get_weight(last) > self.shares.get_weight(next) {
            return !ready.contains(last) || !ready.contains(next) || self.histories[next.get_index()].is_slow();
        }
        let is_due = |class: ClassId| {
            let history = &self.histories[class.get_index()];
            let duration = SHORT_TIME_SLICE.min(history.compute_period() / PERIOD_DIVISOR).max(slice.input_duration);
            !ready.contains(class) && history.is_active(now) && slice.predict_end(now) >= slice.start + duration
        };
        slice.is_driver && self.list_heavier_classes(next).any(is_due)
    }

    fn list_heavier_classes(&self, class: ClassId) -> impl Iterator<Item = ClassId> {
        self.classes.iter().filter(move |&other| self.shares.get_weight(other) > self.shares.get_weight(class))
    }

    fn list_foreign_classes(&self) -> ClassSet {
        let classes = self.classes.iter().take_while(|_| self.is_mixed);
        classes.filter(|&class| self.node_load.has_offer(class, self.partition_index)).collect()
    }

    /// Reports this partition's classes to the node, and offers its slow calls to the other drivers.
    fn share_load(&mut self, ready: ClassSet, now: Time) {
        let was_mixed = self.is_mixed;
        self.recent_classes |= ready;
        if now >= self.synced_at + SYNC_INTERVAL {
            self.is_mixed = self.node_load.record_activity(std::mem::take(&mut self.recent_classes), now).is_mixed();
            self.synced_at = now;
        }
        for class in self.classes.iter().take_while(|_| was_mixed || self.is_mixed) {
            let is_offered = self.is_mixed && ready.contains(class) && self.histories[class.get_index()].is_slow();
            self.node_load.set_offer(class, self.partition_index, is_offered);
        }
    }
}
