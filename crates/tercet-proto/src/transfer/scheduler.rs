//! The order in which one partition's sessions use one direction of the node's link.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use super::call_delay::CallDelay;
use super::class_share::ClassShare;
use super::concurrency::ConcurrencyLimit;
use super::contention::{MESSAGE_PERIOD, TRANSFER_PERIOD};
use super::exemption::{EXEMPTION_INTERVAL, Exemption};
use super::flow::{Flow, Priority};
use super::flow_order::{FlowOrder, Flows};
use super::lengths::RecentLengths;
use super::pacer::{FALLBACK_GRANT_BYTES, Pacer, PacerStatus, Reservation};
use super::pacing_gate::MIN_PACED_RATE;
use super::probe::{MIN_PROBED_RATE, PACED_PING_INTERVAL, Probe};
use super::rate::Observations;
use super::{Direction, MAX_UNSCHEDULED_BYTES, MIN_BULK_BYTES, Traffic, Usage};
use crate::config::KIB;
use crate::io::SessionKey;
use crate::time::{Timer, TimerSet};
use crate::timers::TIMER_GRANULARITY;
use crate::{ClassId, ClassSet, ClassTable, Time};

/// A longer queue shows that the link is congested.
const MAX_SHORT_QUEUE_LENGTH: usize = 2;
const MIN_NODE_LIMIT_BYTES: usize = 64 * KIB;
/// The time between two grants while the CPU is the bottleneck.
const BUSY_GRANT_INTERVAL: Duration = Duration::from_millis(1);
/// The longest that a single session's observations stay in its partition.
const SYNC_INTERVAL: Duration = Duration::from_millis(1);
/// A socket's rate exceeds that of its grant, so that it makes up for a late grant.
const PACING_HEADROOM: f64 = 1.06;
/// A deadline that is handled this late shows that the node was paused.
const MIN_PAUSE: Duration = Duration::from_millis(8);

#[derive(Default)]
struct NodeState {
    pacer: Mutex<Pacer>,
    charged_bytes: AtomicUsize,
    /// The bytes that were delivered while transfers needed no grants.
    unscheduled_bytes: AtomicU64,
}

#[derive(Default)]
pub(crate) struct TransferScheduler {
    node: Arc<NodeState>,
    partition_index: u8,
    status: PacerStatus,
    /// What the pacer does not have yet.
    observations: Observations,
    /// The session of the latest loss. Its further losses indicate its own path, and not the node's link.
    lossy_session: Option<SessionKey>,
    /// The session whose activity the pacer got last, and until when it counts.
    reported_activity: (SessionKey, Time),
    reservation: Option<Reservation>,
    /// The session of the latest paced grant, and when that ends.
    paced_session: SessionKey,
    paced_until: Time,
    granted_at: Time,
    /// When the partition was last seen to run, and when its latest pause ended.
    running_at: Time,
    pub(super) resumed_at: Option<Time>,
    pub(super) is_cpu_busy: bool,
    pub(super) concurrency: ConcurrencyLimit,
    pub(super) probe: Probe,
    call_delay: CallDelay,

    flows: Flows,
    queue: FlowOrder,
    lengths: RecentLengths,
    timers: TimerSet<SessionKey>,
    charged_bytes: usize,
}

/// The operations of sessions.
impl TransferScheduler {
    /// Whether transfers need grants.
    #[inline]
    pub fn is_contended(&self, now: Time) -> bool {
        now < self.status.contended_until || self.queue.len() > MAX_SHORT_QUEUE_LENGTH
    }

    /// Whether transfers wait for each other, so that new ones must not start without credit.
    #[inline]
    pub fn is_congested(&self, now: Time) -> bool {
        now < self.status.congested_until
    }

    #[inline]
    pub fn is_cpu_bound(&self) -> bool {
        self.concurrency.is_cpu_bound()
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.charged_bytes
    }

    /// Returns the remainder of the transfer at `index` in the queue of `class`, if it waits for the link and not for its own path.
    pub fn find_queued_remainder(&self, class: ClassId, index: usize) -> Option<u64> {
        let (priority, _) = self.queue.iter_class(class).nth(index)?;
        (priority.saturation == 0).then_some(priority.remaining_bytes)
    }

    /// Returns when `byte_count` bytes have passed at the node's rate, if the previous ones have passed at `free_at`.
    pub fn pace_bytes(&mut self, now: Time, free_at: Time, byte_count: u64) -> Time {
        self.update_pacer(now, |pacer| pacer.pace_bytes(now, free_at, byte_count as usize))
    }

    /// Returns the class among `candidates` that the session serves first: the one of its grant, or the one furthest behind.
    pub fn select_class(&self, key: SessionKey, candidates: ClassSet) -> Option<ClassId> {
        let granted = self.flows.get(&key).filter(|flow| flow.allowance > 0).map(|flow| flow.last_grant.class);
        granted.filter(|&class| candidates.contains(class)).or_else(|| self.queue.select_class(candidates))
    }

    /// Records a transfer of `class`. Returns whether the node has traffic classes, and transfers need grants.
    #[inline]
    pub fn report_class(&mut self, now: Time, class: ClassId) -> bool {
        let Some(share) = &mut self.queue.class_share else { return false };
        if share.poll_report(now, class) {
            self.update_pacer(now, |pacer| pacer.contention.record_class(now, class));
        }
        self.is_contended(now)
    }

    #[cfg(test)]
    pub fn poll_allowance(&mut self, now: Time, key: SessionKey, remaining_bytes: Option<u64>) -> usize {
        self.poll_class_allowance(now, key, ClassId::DEFAULT, remaining_bytes)
    }

    /// Returns how many bytes the session may take for `class`. If none, it is queued for a grant. `remaining_bytes` is the
    /// rest of its shortest transfer in that class.
    pub fn poll_class_allowance(
        &mut self,
        now: Time,
        key: SessionKey,
        class: ClassId,
        remaining_bytes: Option<u64>,
    ) -> usize {
        self.report_class(now, class);
        if !self.is_contended(now) {
            if self.is_queued(key) {
                self.update_flow(now, key, |flow| flow.request = None);
            }
            return usize::MAX;
        }
        if let Some(allowance @ 1..) = self.flows.get(&key).map(|flow| flow.count_allowance(class)) {
            return allowance;
        }
        self.request_grant(now, key, class, remaining_bytes);
        if self.queue.len() == 1 && self.grant_next(now).is_some() {
            return self.flows[&key].allowance;
        }
        if self.flows[&key].needs_exemption(now)
            && !self.is_cpu_busy
            && self.update_pacer(now, |pacer| pacer.admit_exemption(now))
        {
            self.update_flow(now, key, |flow| {
                (flow.request, flow.exemption) = (None, Some(Box::new(Exemption::new(now))));
                flow.last_grant.paced = None;
            });
        }
        self.flows[&key].count_allowance(class)
    }

    /// In the fallback, adds up to `demand` bytes to the session's allowance without a wait. Gifts wait for payloads, so
    /// those must not be slower than without a schedule. Returns whether the fallback applies.
    pub fn admit_payload(&mut self, now: Time, key: SessionKey, class: ClassId, demand: usize) -> bool {
        let is_fallback = self.status.is_fallback && self.is_contended(now);
        if is_fallback {
            let byte_count = self.update_pacer(now, |pacer| pacer.admit_payload(now, demand));
            self.update_flow(now, key, |flow| {
                flow.allowance += byte_count;
                flow.last_grant.class = if byte_count > 0 { class } else { flow.last_grant.class };
            });
        }
        is_fallback
    }

    /// Takes `byte_count` bytes that the session is about to write, or grants credit for.
    pub fn consume_allowance(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        if self.is_contended(now) {
            self.update_flow(now, key, |flow| flow.consume_allowance(byte_count));
        }
        self.open_flow(now, key, byte_count);
    }

    /// Returns whether a message of `byte_count` bytes may be sent at once. If not, it must become a transfer.
    pub fn admit_message(&mut self, now: Time, key: SessionKey, byte_count: usize) -> bool {
        self.record_burst(now, key, byte_count);
        !self.is_contended(now)
            || (self.queue.is_empty() && self.update_pacer(now, |pacer| pacer.try_admit(now, byte_count)))
    }

    /// Records that the session has `byte_count` unacknowledged bytes, which may have needed no allowance.
    #[inline]
    pub fn record_burst(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        if byte_count > MAX_UNSCHEDULED_BYTES && !self.flows.contains_key(&key) {
            self.record_activity(now, key, MESSAGE_PERIOD);
        }
    }

    /// Corrects the session's bytes in flight, and takes back what it was granted and does not use.
    pub fn report_usage(&mut self, now: Time, key: SessionKey, usage: Usage) {
        self.open_flow(now, key, usage.expected_bytes);
        if self.flows.contains_key(&key) {
            let unused_bytes = self.update_flow(now, key, |flow| {
                let unused_bytes = flow.allowance + flow.prepaid_bytes.saturating_sub(usage.expected_bytes);
                (flow.allowance, flow.prepaid_bytes) = (0, flow.prepaid_bytes.min(usage.expected_bytes));
                (flow.is_backlogged, flow.round_trip) = (usage.is_backlogged, usage.round_trip);
                flow.pacing = usage.pacing;
                flow.set_held_bytes(usage.held_bytes);
                flow.set_in_flight(usage.expected_bytes + usage.unacknowledged_bytes);
                let Some(exemption) = &mut flow.exemption else { return Some(unused_bytes) };
                exemption.allowance = exemption.allowance.saturating_add(unused_bytes);
                None
            });
            let Some(unused_bytes) = unused_bytes else { return };
            self.observations.has_backlog |= usage.expected_bytes + usage.unacknowledged_bytes > MIN_NODE_LIMIT_BYTES;
            self.refund_bytes(now, key, unused_bytes);
        }
    }

    /// Returns the bytes per second at which the bytes of the session's latest grant must leave, if that is a paced one.
    pub fn find_pacing_rate(&self, now: Time, key: SessionKey) -> Option<u64> {
        let grant = self.flows.get(&key).filter(|_| self.is_contended(now))?.last_grant.paced?;
        Some((grant.rate * PACING_HEADROOM) as u64)
    }

    /// Returns whether the session must send a ping.
    pub fn poll_probe(&mut self, key: SessionKey) -> bool {
        self.probe.sender.take_if(|sender| *sender == key).is_some()
    }

    /// Records `byte_count` bytes that were written or have arrived, and charges those that had no grant.
    pub fn record_transfer(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        let unpaid_bytes = self.flows.get_mut(&key).map_or(byte_count, |flow| flow.record_transfer(byte_count));
        self.concurrency.period_bytes = self.concurrency.period_bytes.saturating_add(byte_count);
        if self.is_contended(now) {
            self.observations.admitted_bytes += unpaid_bytes as isize;
        }
    }

    /// Records `byte_count` bytes that were acknowledged or have arrived.
    #[inline]
    pub fn record_delivery(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        let (is_contended, mut flow) = (self.is_contended(now), self.flows.get_mut(&key));
        if let Some(exemption) = flow.as_mut().and_then(|flow| flow.exemption.as_mut()) {
            if exemption.record_delivery(byte_count) {
                self.update_pacer(now, |pacer| pacer.exemptions.return_token(EXEMPTION_INTERVAL));
            }
            return;
        }
        if is_contended {
            match flow.as_ref().is_some_and(|flow| flow.last_grant.paced.is_some()) {
                true => self.observations.paced_bytes += byte_count,
                false => self.observations.delivered_bytes += byte_count,
            }
            self.observations.late_bytes += if flow.as_deref().is_some_and(Flow::is_late) { byte_count } else { 0 };
        } else {
            self.node.unscheduled_bytes.fetch_add(byte_count as u64, Relaxed);
        }
        let Some(flow) = flow else { return };
        if let Some(share) = &mut self.queue.class_share {
            share.record_delivery(now, flow.last_grant.class, flow.in_flight_bytes);
        }
        if flow.record_delivery(now, byte_count) && !self.is_cpu_bound() {
            self.update_pacer(now, |pacer| pacer.pacing_gate.record_stall(now));
        }
        if byte_count >= MIN_BULK_BYTES {
            self.record_activity(now, key, TRANSFER_PERIOD);
        }
    }

    /// Records what the session's connection has retransmitted. Without a queue on this link, a slower peer's has overflowed.
    /// A slow link has no paced grants, and its late bytes already show such losses.
    pub fn record_retransmissions(&mut self, now: Time, key: SessionKey, byte_count: u64) {
        if self.status.has_queue && self.status.rate >= MIN_PACED_RATE && !self.status.is_fallback {
            self.add_loss(now, key, byte_count);
        }
    }

    /// Records a gap of `byte_count` bytes in the session's datagrams.
    pub fn record_loss(&mut self, now: Time, key: SessionKey, byte_count: u64) {
        self.observations.has_lost_datagram |= self.add_loss(now, key, byte_count);
    }

    /// Returns whether the loss counts for the node's link.
    fn add_loss(&mut self, now: Time, key: SessionKey, byte_count: u64) -> bool {
        let is_evidence = byte_count > 0
            && self.is_contended(now)
            && !self.update_exemption(now, key, Duration::MAX)
            && self.lossy_session.replace(key).is_some_and(|last| last != key);
        self.observations.lost_bytes += if is_evidence { byte_count.min(MIN_NODE_LIMIT_BYTES as u64) } else { 0 };
        is_evidence
    }
}

/// The operations of the partition.
impl TransferScheduler {
    pub(super) fn new(direction: Direction, link_mbit_per_s: u32) -> Self {
        let mut pacer = Pacer::new(direction, link_mbit_per_s);
        pacer.contention.schedules_all_until = if link_mbit_per_s > 0 { Time::MAX } else { Time::ZERO };
        Self { node: Arc::new(NodeState { pacer: pacer.into(), ..NodeState::default() }), ..Self::default() }
    }

    pub(super) fn create_partition(&self, partition_index: u8) -> Self {
        let mut scheduler = Self { node: self.node.clone(), partition_index, ..Self::default() };
        let class_share = self.queue.class_share.as_ref().map(|share| share.create_partition(partition_index));
        scheduler.queue.class_share = class_share.map(Box::new);
        scheduler
    }

    pub(super) fn set_classes(&mut self, table: &ClassTable) {
        self.queue.class_share = table.is_enabled().then(|| Box::new(ClassShare::new(table)));
    }

    pub(super) fn count_queued_in_class(&self, class: ClassId) -> usize {
        self.queue.count_flows(class)
    }

    pub(super) fn add_delay(&mut self, now: Time, delay: Duration, round_trip: Duration, traffic: Traffic) {
        let is_connection = traffic == Traffic::Connection;
        self.detect_pause(now);
        // The first packets after a pause have waited for its end.
        if self.resumed_at.is_some_and(|time| now - time < TIMER_GRANULARITY) || self.flows.is_empty() {
            return;
        }
        let is_pacing = self.status.paced_count > 0 && self.is_contended(now);
        // Pings go to the same few sessions, whose base delays are therefore exact.
        if is_pacing && traffic != Traffic::Pong {
            return;
        }
        if is_connection && self.is_contended(now) && self.status.rate >= MIN_PROBED_RATE {
            self.request_ping(now, None);
            if now < self.status.measured_until {
                return;
            }
        }
        let sample =
            Observations { has_datagram_sample: !is_connection, ..Observations::from_sample(delay, round_trip) };
        // The queue of unscheduled transfers matters only to the base delays of new sessions.
        let unscheduled = Observations { min_base: sample.min_base, max_delay: delay, ..Observations::default() };
        self.observations.merge(if self.is_contended(now) { sample } else { unscheduled });
        // The partition's next grant may be rounds away.
        if is_pacing && now < self.paced_until + PACED_PING_INTERVAL {
            self.update_pacer(now, |_| ());
        }
    }

    /// Takes a sample of a session that only exchanges messages. Starts the schedule if transfers delay those.
    #[inline]
    pub(super) fn add_call_delay(&mut self, now: Time, key: SessionKey, delay: Duration, round_trip: Duration) {
        let count_bytes = || self.node.unscheduled_bytes.load(Relaxed);
        if !self.flows.contains_key(&key)
            && let Some(rate) = self.call_delay.add_sample(now, (delay, round_trip), count_bytes)
            && !self.is_contended(now)
        {
            self.update_pacer(now, |pacer| {
                pacer.contention.record_delayed_calls(now);
                pacer.raise_rate(now, rate);
            });
        }
    }

    fn request_ping(&mut self, now: Time, paced_session: Option<SessionKey>) {
        let waiters = self.queue.iter().rev().skip_while(|(priority, _)| priority.saturation > 0);
        self.probe.request_ping(now, waiters.map(|&(_, key)| key), |key| self.flows[key].is_waiting(), paced_session);
    }

    /// Returns when the partition must measure the queue during its paced grant.
    fn find_ping_time(&self) -> Option<Time> {
        let time = self.probe.requested_at + PACED_PING_INTERVAL * self.status.paced_count.max(1);
        (time < self.paced_until).then_some(time)
    }

    /// Returns whether the session is exempt after a `round_trip`.
    #[inline]
    pub(super) fn update_exemption(&mut self, now: Time, key: SessionKey, round_trip: Duration) -> bool {
        let (Some(flow), PacerStatus { rate, queue_depth, .. }) = (self.flows.get_mut(&key), self.status) else {
            return false;
        };
        let has_queue = round_trip > flow.round_trip + queue_depth / 2;
        let Some(exemption) = flow.exemption.take_if(|_| has_queue) else { return flow.exemption.is_some() };
        if let Some(rate) = exemption.find_higher_rate(now, rate) {
            self.update_pacer(now, |pacer| pacer.raise_rate(now, rate));
        }
        false
    }

    pub(super) fn find_queue_delay(&mut self, now: Time, round_trip: Duration) -> Duration {
        self.update_pacer(now, |pacer| pacer.recent_delays.find_queue_delay(now, round_trip))
    }

    pub(super) fn record_cpu_usage(&mut self, is_saturated: bool) {
        self.concurrency.record_cpu_usage(is_saturated, self.status.base_round_trip);
    }

    pub(super) fn record_new_session(&mut self, now: Time) {
        self.update_pacer(now, |pacer| pacer.contention.record_new_session(now));
    }

    pub fn is_queued(&self, key: SessionKey) -> bool {
        self.flows.get(&key).is_some_and(|flow| flow.request.is_some())
    }

    pub(super) fn is_probed(&self, now: Time, key: SessionKey, is_pong: bool) -> bool {
        self.probe.is_active(now) && self.flows.get(&key).is_some_and(|flow| is_pong || flow.is_waiting())
    }

    #[inline]
    pub(super) fn is_grant_due(&self, now: Time) -> bool {
        self.probe.unscheduled_sender.is_some() || self.find_grant_time().is_some_and(|time| time <= now)
    }

    pub(super) fn queue_length(&self) -> usize {
        self.queue.len()
    }

    /// Returns when `poll_grant` has work. A partition at its limit waits for its own bytes in flight, so no partition
    /// has to wake another.
    #[inline]
    pub(super) fn find_grant_time(&self) -> Option<Time> {
        if self.queue.is_empty() { None } else { self.find_first_grant_time() }
    }

    #[inline(never)]
    fn find_first_grant_time(&self) -> Option<Time> {
        let (_, key) = self.queue.find_first(&self.flows)?;
        if self.concurrency.is_reached() && !self.flows[&key].was_running {
            return None;
        }
        let limit = self.status.max_node_bytes.max(MIN_NODE_LIMIT_BYTES);
        let is_at_limit = self.charged_bytes >= limit / 16 && self.node.charged_bytes.load(Relaxed) >= limit;
        let earliest = if self.is_cpu_busy { self.granted_at + BUSY_GRANT_INTERVAL } else { Time::ZERO };
        let start = match self.flows[&key].is_paceable(&self.status) {
            true => self.paced_until,
            false => self.reservation.map_or(Time::ZERO, |reservation| reservation.start),
        };
        (!is_at_limit).then_some(start.max(earliest).max(self.queue.find_turn_time()))
    }

    /// Returns a queued session that has received an allowance, or that must send a ping.
    pub(super) fn poll_grant(&mut self, now: Time) -> Option<SessionKey> {
        self.probe.unscheduled_sender.take().or_else(|| self.grant_next(now))
    }

    fn grant_next(&mut self, now: Time) -> Option<SessionKey> {
        if self.observations.delivered_bytes + self.observations.paced_bytes > 0 {
            self.update_pacer(now, |_| ());
        }
        self.find_grant_time().filter(|&time| time <= now)?;
        self.queue.request_turn(now, &self.flows, &self.status).then_some(())?;
        let (Priority { class, .. }, first) = self.queue.find_first(&self.flows)?;
        let mut reservation = None;
        if !self.flows[&first].is_paceable(&self.status) {
            if self.reservation.is_none() {
                self.reservation = Some(self.update_pacer(now, |pacer| pacer.reserve_grant(now)));
            }
            reservation = Some(self.reservation.take_if(|reservation| reservation.start <= now)?);
        } else if now < self.paced_until {
            return None;
        }
        self.granted_at = now;
        let oldest = self.queue.select_oldest_flow(now, class);
        let key = oldest.or_else(|| self.find_shortest_flow(now, class))?;
        self.switch_class(now, key, class);
        let (byte_count, paced) = if reservation.is_none() && self.flows[&key].is_paceable(&self.status) {
            let (index, max_bytes) = (self.partition_index, self.flows[&key].find_max_paced_bytes());
            let weight = self.queue.compute_weight(now);
            let grant = self.update_pacer(now, |pacer| pacer.start_paced_grant(now, (index, weight), max_bytes));
            (self.paced_session, self.paced_until) = (key, grant.end);
            (grant.byte_count, Some(grant))
        } else {
            let reservation = reservation.unwrap_or_else(|| self.update_pacer(now, |pacer| pacer.reserve_grant(now)));
            (self.extend_grant(key, class, reservation.byte_count), None)
        };
        let lifetime = self.status.charge_lifetime;
        let (is_by_age, allowance) = self.update_flow(now, key, |flow| {
            flow.receive_grant(now, (byte_count, paced), oldest.is_some(), lifetime);
            (flow.last_grant.is_by_age, flow.allowance)
        });
        let end = paced.map_or(now + Duration::from_secs_f64(byte_count as f64 / self.status.rate), |grant| grant.end);
        self.queue.record_grant(class, byte_count, is_by_age, end);
        self.queue.class_share.iter_mut().for_each(|share| share.pace_grant(now, class, allowance, self.status.rate));
        self.refund_bytes(now, key, byte_count - allowance);
        Some(key)
    }

    pub(super) fn remove_session(&mut self, now: Time, key: SessionKey) {
        if self.flows.contains_key(&key) {
            let length = self.update_flow(now, key, |flow| {
                (flow.request, flow.last_grant.expiry) = (None, Time::ZERO);
                flow.transferred_bytes
            });
            if length > 0 {
                self.lengths.record_length(length);
            }
            self.report_usage(now, key, Usage::default());
            self.flows.remove(&key);
            self.record_activity(now, key, MESSAGE_PERIOD);
            self.flows.shrink_to(4 * self.flows.len() + 16);
        }
    }

    pub(super) fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline().into_iter().chain(self.find_grant_time()).chain(self.find_ping_time()).min()
    }

    /// Stops charging the bytes that a slow or paused peer has held for a whole `charge_lifetime`.
    pub(super) fn handle_timeout(&mut self, now: Time) {
        self.detect_pause(now);
        if self.find_ping_time().is_some_and(|time| time <= now) {
            self.request_ping(now, Some(self.paced_session).filter(|key| self.flows.contains_key(key)));
        }
        while let Some(key) = self.timers.pop_expired(now) {
            self.update_flow(now, key, |flow| {
                flow.timer = Timer::default();
                flow.charged_bytes = flow.charged_bytes.min(std::mem::take(&mut flow.recent_bytes));
            });
        }
    }

    /// Prepares a flow with several classes for a grant to `class`, and takes back what another one has not used.
    fn switch_class(&mut self, now: Time, key: SessionKey, class: ClassId) {
        if self.queue.class_share.is_some() {
            let unused_bytes = self.update_flow(now, key, |flow| {
                flow.select_request(class);
                std::mem::take(&mut flow.allowance)
            });
            self.refund_bytes(now, key, unused_bytes);
        }
    }

    /// Covers a whole short transfer and the byte that finds its end, which saves credits and acknowledgements.
    fn extend_grant(&mut self, key: SessionKey, class: ClassId, byte_count: usize) -> usize {
        let flow = &self.flows[&key];
        let is_first = flow.transferred_bytes == 0 && flow.in_flight_bytes == 0;
        let limit =
            if self.is_cpu_busy || !is_first { 0 } else { (4 * byte_count).min(2 * self.status.max_flow_bytes) };
        let priority = flow.priority.filter(|priority| priority.remaining_bytes < limit as u64);
        let extended = priority.map_or(0, |priority| priority.remaining_bytes as usize + 1).max(byte_count);
        let extended = extended.max(if self.status.is_fallback && flow.is_long() { FALLBACK_GRANT_BYTES } else { 0 });
        // A grant leaves as one burst, which must fit the link's queue.
        let max_burst_bytes = (self.status.rate * self.status.queue_depth.as_secs_f64() / 2.0) as usize;
        let extended = extended.max(self.queue.count_owed_bytes(class).min(max_burst_bytes));
        self.observations.admitted_bytes += (extended - byte_count) as isize;
        extended
    }

    /// Returns the link's time for `byte_count` unused bytes of the session's grant.
    fn refund_bytes(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        if byte_count == 0 {
            return;
        }
        if self.flows.get(&key).is_some_and(|flow| flow.last_grant.paced.is_some()) {
            let index = self.partition_index.into();
            self.paced_until = self.update_pacer(now, |pacer| pacer.paced_grants.refund_bytes(index, byte_count));
        } else {
            self.observations.admitted_bytes -= byte_count as isize;
            if let Some(reservation) = &mut self.reservation {
                let duration = Duration::from_secs_f64(byte_count as f64 / self.status.rate);
                reservation.start = reservation.start.saturating_sub(duration);
            }
        }
        let Some(Flow { last_grant, .. }) = self.flows.get_mut(&key) else { return };
        let granted_bytes = byte_count.min(last_grant.byte_count);
        last_grant.byte_count -= granted_bytes;
        self.queue.record_refund(last_grant.class, granted_bytes, last_grant.is_by_age);
    }

    fn request_grant(&mut self, now: Time, key: SessionKey, class: ClassId, remaining_bytes: Option<u64>) {
        let lengths = self.lengths;
        self.update_flow(now, key, |flow| flow.request_grant(class, remaining_bytes, &lengths));
    }

    /// Renews the predictions at the front of the queue, since transfers may have ended after they were made.
    fn find_shortest_flow(&mut self, now: Time, class: ClassId) -> Option<SessionKey> {
        loop {
            let &(priority, key) = self.queue.iter_class(class).next()?;
            if priority.class != self.flows[&key].priority?.class {
                self.update_flow(now, key, |flow| flow.select_request(class));
            }
            if self.flows[&key].request?.is_predicted {
                self.request_grant(now, key, class, None);
            }
            // Small corrections would otherwise reorder the whole queue for each grant.
            if self.queue.iter_class(class).next()?.1 == key || self.flows[&key].priority?.is_close_to(priority) {
                return Some(key);
            }
        }
    }

    fn open_flow(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        if byte_count > MAX_UNSCHEDULED_BYTES && !self.flows.contains_key(&key) {
            self.flows.insert(key, Flow::new(now));
            self.record_activity(now, key, TRANSFER_PERIOD);
        }
    }

    #[inline]
    fn record_activity(&mut self, now: Time, key: SessionKey, period: Duration) {
        let (name, expiry, (reported_key, reported_expiry)) =
            ((self.partition_index, key), now + period, self.reported_activity);
        if key != reported_key || !(reported_expiry..reported_expiry + SYNC_INTERVAL).contains(&expiry) {
            self.reported_activity = (key, expiry);
            self.update_pacer(now, |pacer| pacer.contention.record_session(name, expiry));
        }
    }

    /// Keeps a pause of this node out of the measurements.
    #[inline]
    fn detect_pause(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.running_at, now) >= MIN_PAUSE
            && let Some(deadline) = self.next_deadline().filter(|&deadline| now - deadline >= MIN_PAUSE)
        {
            self.resumed_at = Some(now);
            self.node.pacer.lock().unwrap_or_else(PoisonError::into_inner).skip_pause(deadline, now);
        }
    }

    /// Exchanges state with the node's pacer, and applies `change` to it.
    fn update_pacer<T>(&mut self, now: Time, change: impl FnOnce(&mut Pacer) -> T) -> T {
        self.detect_pause(now);
        let mut pacer = self.node.pacer.lock().unwrap_or_else(PoisonError::into_inner);
        pacer.add_observations(now, std::mem::take(&mut self.observations));
        if self.queue.len() > MAX_SHORT_QUEUE_LENGTH {
            pacer.record_backlog(now);
        }
        let output = change(&mut pacer);
        self.status = pacer.status();
        output
    }

    /// Applies `change` to the session's flow, and keeps the queues, the timers and the totals consistent.
    fn update_flow<T>(&mut self, now: Time, key: SessionKey, change: impl FnOnce(&mut Flow) -> T) -> T {
        let flow = self.flows.entry(key).or_insert_with(|| Flow::new(now));
        let (previous_charge, previous_age) = (flow.charged_bytes, flow.passed_over_at);
        self.concurrency.running_count -= usize::from(flow.was_running);
        flow.record_activity(now);
        let output = change(flow);
        self.queue.update_entries(key, flow, previous_age, &self.status);
        flow.was_running = flow.is_running(now);
        self.concurrency.running_count += usize::from(flow.was_running);
        if previous_charge == 0 || flow.charged_bytes == 0 {
            self.timers.disarm(&mut flow.timer, key);
        }
        let expiry = (flow.charged_bytes > 0).then(|| flow.compute_expiry(now, self.status.charge_lifetime));
        if let Some(deadline) = expiry.or(flow.was_running.then(|| flow.find_running_end())) {
            self.timers.arm(&mut flow.timer, key, deadline);
        }
        if let difference @ 1.. = flow.charged_bytes.wrapping_sub(previous_charge) {
            self.charged_bytes = self.charged_bytes.wrapping_add(difference);
            self.node.charged_bytes.fetch_add(difference, Relaxed);
        }
        output
    }
}
