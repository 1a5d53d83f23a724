//! Divides one direction of the node's link among one partition's sessions.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::contention::{MESSAGE_PERIOD, TRANSFER_PERIOD};
use super::flow::Flow;
use super::lengths::RecentLengths;
use super::node::{LinkState, LinkStatus, NodeLink, Turn};
use super::probe::{Probe, RoundTrip};
use super::queue::FlowQueue;
use super::rate::{EFFICIENT_GRANT_BYTES, Observations, Sample};
use super::{Action, Direction, MAX_UNSCHEDULED_BYTES, MIN_BULK_BYTES, Usage};
use crate::Time;
use crate::io::SessionKey;
use crate::time::{Timer, TimerSet};

/// A longer queue shows that the link is congested.
const MAX_SHORT_QUEUE_LENGTH: usize = 2;
/// The time between two small grants while handshakes or datagrams wait for the CPU.
const BUSY_GRANT_INTERVAL: Duration = Duration::from_millis(1);
/// The longest that a single session's activity stays in its partition.
const SYNC_INTERVAL: Duration = Duration::from_millis(1);
const MAX_EXEMPT_DELAY_SECONDS: f64 = 0.004;

#[derive(Default)]
pub(crate) struct TransferScheduler {
    node: Arc<NodeLink>,
    direction: Direction,
    partition_index: u8,
    status: LinkStatus,
    /// What the node does not have yet.
    observations: Observations,
    ungranted_bytes: usize,
    /// The session of the latest loss. Its further losses indicate its own path, and not the node's link.
    lossy_session: Option<SessionKey>,
    /// The session whose activity the node got last, and until when it counts.
    reported_activity: (SessionKey, Time),
    /// The queue's lowest rank has changed, or another partition has assigned a grant to this one.
    pub(super) is_turn_due: bool,
    pub(super) is_cpu_busy: bool,
    pub(super) is_cpu_saturated: bool,
    granted_at: Time,
    pending_action: Option<Action>,
    probe: Probe,
    exempt_session: Option<SessionKey>,

    flows: FxHashMap<SessionKey, Flow>,
    queue: FlowQueue,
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

    pub fn in_flight_bytes(&self) -> usize {
        self.charged_bytes
    }

    /// Returns the remainder of the transfer at `index` in the queue.
    pub fn find_queued_remainder(&self, index: usize) -> Option<u64> {
        Some(self.queue.iter().nth(index)?.0.rank)
    }

    /// Returns when `byte_count` bytes have passed at the node's rate, if the previous ones have passed at `start`.
    pub fn pace_bytes(&mut self, now: Time, start: Time, byte_count: u64) -> Time {
        self.update_node(now, |_, state| state.pace_bytes(now, start, byte_count as isize))
    }

    /// Returns how many bytes the session may take. If none, it is queued for a grant. `remaining_bytes` is the rest of
    /// its shortest transfer.
    pub fn poll_allowance(&mut self, now: Time, key: SessionKey, remaining_bytes: Option<u64>) -> usize {
        let flow = self.flows.get(&key);
        if !self.is_contended(now) {
            if flow.is_some_and(|flow| flow.request.is_some()) {
                self.update_flow(now, key, |flow, _| flow.request = None);
            }
            return usize::MAX;
        }
        if flow.is_none_or(|flow| flow.allowance == 0) {
            let is_new =
                flow.is_none_or(|flow| flow.request.is_none() && flow.last_grant.time == Time::ZERO && !flow.is_exempt);
            let is_exempt = is_new && self.update_node(now, |_, state| state.admit_exemption(now));
            self.request_grant(now, key, remaining_bytes);
            if let Some(previous) = self.exempt_session.filter(|_| is_exempt) {
                self.end_exemption(now, previous);
            }
            if is_exempt || self.flows[&key].is_exempt {
                self.exempt_session = Some(key);
                self.update_flow(now, key, |flow, _| {
                    flow.is_exempt = true;
                    flow.grant_slow_start();
                });
            }
            self.observations.slow_path_count += usize::from(!self.is_queued(key));
            // A session that has no competitor need not wait for the next pass.
            if self.queue.len() == 1 && self.is_queued(key) && !self.node.has_waiters() {
                self.take_own_turn(now);
            }
        }
        self.flows[&key].allowance
    }

    /// Takes `byte_count` bytes that the session is about to write, or grants credit for.
    pub fn consume_allowance(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        if self.is_contended(now) {
            self.update_flow(now, key, |flow, _| flow.consume_allowance(byte_count));
        }
        self.open_flow(now, key, byte_count);
    }

    /// Returns whether a message of `byte_count` bytes may be sent at once. If not, it must become a transfer.
    pub fn admit_message(&mut self, now: Time, key: SessionKey, byte_count: usize) -> bool {
        self.record_burst(now, key, byte_count);
        if !self.is_contended(now) {
            return true;
        }
        let is_admitted =
            self.queue.is_empty() && self.update_node(now, |_, state| state.admit_message(now, byte_count));
        // Its acknowledgement is not tracked.
        self.observations.delivered_bytes += if is_admitted { byte_count } else { 0 };
        is_admitted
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
            let unused_bytes = self.update_flow(now, key, |flow, _| flow.apply_usage(now, usage));
            self.refund_bytes(key, unused_bytes);
        }
    }

    /// Records `byte_count` bytes that were written or have arrived.
    pub fn record_transfer(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        let ungranted_bytes = self.flows.get_mut(&key).map_or(byte_count, |flow| flow.record_transfer(byte_count));
        if self.is_contended(now) {
            self.ungranted_bytes += ungranted_bytes;
        }
    }

    /// Returns whether the `byte_count` bytes that the session has just written need a prompt acknowledgement.
    pub fn poll_ack_request(&mut self, now: Time, key: SessionKey, byte_count: usize) -> bool {
        self.is_contended(now)
            && self.flows.get_mut(&key).is_some_and(|flow| flow.poll_ack_request(byte_count, &self.status))
    }

    /// Records `byte_count` bytes that were acknowledged or have arrived.
    #[inline]
    pub fn record_delivery(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        if self.is_contended(now) {
            self.observations.delivered_bytes += byte_count;
        }
        if let Some(flow) = self.flows.get_mut(&key) {
            flow.record_delivery(now, byte_count, &self.status);
            if byte_count >= MIN_BULK_BYTES {
                self.record_activity(now, key, TRANSFER_PERIOD);
            }
        }
    }

    /// Records a gap of `byte_count` bytes in the session's datagrams.
    pub fn record_loss(&mut self, now: Time, key: SessionKey, byte_count: u64) {
        if byte_count > 0 {
            self.end_exemption(now, key);
        }
        if byte_count > 0 && self.is_contended(now) && self.lossy_session.replace(key).is_some_and(|last| last != key) {
            self.observations.lost_bytes += byte_count.min(self.status.grant_bytes as u64) as usize;
        }
    }

    /// Whether the session waits for the node's link.
    pub fn is_queued(&self, key: SessionKey) -> bool {
        self.flows.get(&key).is_some_and(|flow| flow.priority.is_some())
    }
}

/// The operations of the partition.
impl TransferScheduler {
    pub(super) fn new(direction: Direction, link_mbit_per_s: u32) -> Self {
        Self { node: Arc::new(NodeLink::new(link_mbit_per_s)), direction, ..Self::default() }
    }

    pub(super) fn create_partition(&self, partition_index: u8) -> Self {
        Self { node: self.node.clone(), direction: self.direction, partition_index, ..Self::default() }
    }

    #[inline]
    pub(super) fn is_probed(&self, now: Time, key: SessionKey) -> bool {
        self.is_contended(now) && (self.probe.has_target(key) || self.exempt_session == Some(key))
    }

    pub(super) fn add_round_trip(&mut self, round_trip: &RoundTrip) {
        let RoundTrip { is_local, times: [start, _, now], key, minimum } = *round_trip;
        if now - start > minimum + Duration::from_secs_f64(MAX_EXEMPT_DELAY_SECONDS) {
            self.end_exemption(now, key);
        }
        if let Some(queue_delay) = self.probe.measure_delay(round_trip, self.direction) {
            let sample = Sample { is_local, queue_delay, round_trip: now - start };
            self.update_node(now, |_, state| state.controller.add_sample(now, sample));
        }
    }

    pub(super) fn record_new_session(&mut self, now: Time) {
        self.update_node(now, |_, state| state.contention.record_new_session(now));
    }

    pub(super) fn queue_length(&self) -> usize {
        self.queue.len()
    }

    #[inline]
    pub(super) fn has_action(&self, now: Time) -> bool {
        self.probe.sender.is_some()
            || self.pending_action.is_some()
            || self.is_turn_due
            || self.find_grant_time().is_some_and(|time| time <= now)
    }

    #[inline]
    pub(super) fn poll_action(&mut self, now: Time) -> Option<Action> {
        while self.has_action(now) {
            if let Some(action) = self.probe.sender.take().map(Action::SendPing).or_else(|| self.pending_action.take())
            {
                return Some(action);
            }
            self.pending_action = self.take_turn(now);
        }
        None
    }

    pub(super) fn remove_session(&mut self, now: Time, key: SessionKey) {
        let Some(flow) = self.flows.get_mut(&key) else { return };
        flow.request = None;
        if flow.transferred_bytes > 0 {
            self.lengths.record_length(flow.transferred_bytes);
        }
        self.report_usage(now, key, Usage::default());
        self.flows.remove(&key);
        self.record_activity(now, key, MESSAGE_PERIOD);
        self.flows.shrink_to(4 * self.flows.len() + 16);
    }

    pub(super) fn next_deadline(&self) -> Option<Time> {
        let grant_time = self.find_grant_time().filter(|_| self.node.is_timer_owner(self.partition_index));
        self.timers.next_deadline().into_iter().chain(grant_time).min()
    }

    pub(super) fn handle_timeout(&mut self, now: Time) {
        while let Some(key) = self.timers.pop_expired(now) {
            let unused_bytes = self.update_flow(now, key, |flow, _| {
                flow.timer = Timer::default();
                flow.expire_charges(now)
            });
            self.refund_bytes(key, unused_bytes);
        }
    }

    /// Returns the link's time for `byte_count` unused bytes of the session's grants.
    fn refund_bytes(&mut self, key: SessionKey, byte_count: usize) {
        let (1.., Some(Flow { last_grant, .. })) = (byte_count, self.flows.get_mut(&key)) else { return };
        self.observations.admitted_bytes -= byte_count as isize;
        self.is_turn_due |= self.node.has_waiters();
        let granted_bytes = byte_count.min(last_grant.byte_count);
        last_grant.byte_count -= granted_bytes;
        self.queue.record_refund(granted_bytes, last_grant.is_by_age);
    }

    /// A node at its limit on bytes in flight needs no timer, since the partition that releases bytes passes them on.
    #[inline]
    fn find_grant_time(&self) -> Option<Time> {
        let earliest = if self.is_cpu_busy { self.granted_at + BUSY_GRANT_INTERVAL } else { Time::ZERO };
        (self.node.has_waiters() && self.node.has_room()).then_some(self.status.next_grant_at.max(earliest))
    }

    fn take_own_turn(&mut self, now: Time) {
        if self.pending_action.is_none() {
            self.pending_action = self.take_turn(now).filter(|action| !matches!(action, Action::AdvanceSession(_)));
        }
    }

    fn take_turn(&mut self, now: Time) -> Option<Action> {
        let (index, rank) = (self.partition_index, self.find_queued_remainder(0));
        let is_ready = !self.is_cpu_busy || self.granted_at + BUSY_GRANT_INTERVAL <= now;
        self.is_turn_due = false;
        self.observations.blocked_count += usize::from(rank.is_some() && !self.node.has_room());
        let byte_count = match self.update_node(now, |node, state| node.take_turn(state, now, index, rank, is_ready))? {
            Turn::Own(byte_count) => byte_count,
            Turn::Other(index) => return Some(Action::WakePartition(index)),
        };
        self.observations.admitted_bytes -= byte_count as isize;
        let key =
            self.grant_bytes(now, if self.is_cpu_busy { byte_count.min(EFFICIENT_GRANT_BYTES) } else { byte_count });
        self.node.add_charge(-(byte_count as isize));
        key.map(Action::AdvanceSession)
    }

    fn grant_bytes(&mut self, now: Time, byte_count: usize) -> Option<SessionKey> {
        self.renew_predictions(now);
        let (key, is_by_age) = self.queue.select_flow(now)?;
        let (grant, round_trip) = self.update_flow(now, key, |flow, status| {
            flow.receive_grant(now, byte_count, is_by_age, status);
            (flow.last_grant, flow.round_trip)
        });
        self.queue.record_grant(grant.byte_count, grant.is_by_age);
        self.granted_at = now;
        self.observations.admitted_bytes += grant.byte_count as isize;
        let is_ping_due = self.update_node(now, |_, state| {
            state.controller.flow_round_trip = round_trip;
            state.poll_ping(now)
        });
        if is_ping_due {
            let candidates = self.queue.iter().rev().map(|(_, key)| key).chain([key]);
            self.probe.request_ping(candidates, |key| self.flows.get(&key).is_none_or(Flow::is_idle));
        }
        Some(key)
    }

    fn end_exemption(&mut self, now: Time, key: SessionKey) {
        if self.exempt_session.take_if(|exempt| *exempt == key).is_some() && self.flows.contains_key(&key) {
            self.update_flow(now, key, |flow, _| (flow.is_exempt, flow.last_grant.time) = (false, now));
        }
    }

    fn request_grant(&mut self, now: Time, key: SessionKey, remaining_bytes: Option<u64>) {
        let lengths = self.lengths;
        self.update_flow(now, key, |flow, _| flow.request_grant(remaining_bytes, &lengths));
    }

    /// Renews the predictions at the front of the queue, since transfers may have ended after they were made.
    fn renew_predictions(&mut self, now: Time) {
        loop {
            let Some((priority, key)) = self.queue.iter().next() else { return };
            if self.flows[&key].request.is_some_and(|request| request.is_predicted) {
                self.request_grant(now, key, None);
            }
            // Small corrections would otherwise reorder the whole queue for each grant.
            if self.flows[&key].priority.is_some_and(|new| {
                new.is_speculative <= priority.is_speculative && new.rank - new.rank / 8 <= priority.rank
            }) {
                self.queue.move_flow(key, self.flows[&key].priority, Some(priority));
                self.flows.entry(key).and_modify(|flow| flow.priority = Some(priority));
                return;
            }
        }
    }

    fn open_flow(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        if byte_count > MAX_UNSCHEDULED_BYTES && !self.flows.contains_key(&key) {
            self.flows.insert(key, Flow::default());
            self.record_activity(now, key, TRANSFER_PERIOD);
        }
    }

    #[inline]
    fn record_activity(&mut self, now: Time, key: SessionKey, period: Duration) {
        let (name, expiry, (reported_key, reported_expiry)) =
            ((self.partition_index, key), now + period, self.reported_activity);
        if key != reported_key || !(reported_expiry..reported_expiry + SYNC_INTERVAL).contains(&expiry) {
            self.reported_activity = (key, expiry);
            self.update_node(now, |_, state| state.contention.record_session(name, expiry));
        }
    }

    /// Exchanges state with the node, and applies `change` to it.
    fn update_node<T>(&mut self, now: Time, change: impl FnOnce(&NodeLink, &mut LinkState) -> T) -> T {
        let mut state = self.node.update_state(now, std::mem::take(&mut self.observations), self.is_cpu_saturated);
        if let byte_count @ 1.. = std::mem::take(&mut self.ungranted_bytes) {
            state.record_ungranted_bytes(now, byte_count);
        }
        if self.queue.len() > MAX_SHORT_QUEUE_LENGTH {
            state.record_backlog(now);
        }
        let output = change(&self.node, &mut state);
        self.status = state.get_status();
        output
    }

    /// Applies `change` to the session's flow, and keeps the queue, the timers and the totals consistent.
    fn update_flow<T>(&mut self, now: Time, key: SessionKey, change: impl FnOnce(&mut Flow, &LinkStatus) -> T) -> T {
        let flow = self.flows.entry(key).or_default();
        let previous_charge = flow.count_charge();
        flow.is_incoming = matches!(self.direction, Direction::Incoming);
        flow.record_activity(now);
        let output = change(flow, &self.status);
        let priority = flow.compute_priority(&self.status);
        if priority != flow.priority {
            let first = self.queue.iter().next();
            self.queue.move_flow(key, std::mem::replace(&mut flow.priority, priority), priority);
            self.is_turn_due |= self.queue.iter().next() != first;
        }
        match flow.update_expiry(now, &self.status) {
            Time::MAX => self.timers.disarm(&mut flow.timer, key),
            deadline => self.timers.arm(&mut flow.timer, key, deadline),
        }
        if let difference @ 1.. = flow.count_charge().wrapping_sub(previous_charge) {
            self.charged_bytes = self.charged_bytes.wrapping_add(difference);
            self.node.add_charge(difference as isize);
        }
        output
    }
}
