//! The admission of one partition's sessions to one direction of the node's link.
//!
//! Each partition orders its own sessions, and is guaranteed an equal part of the node's limit. It therefore waits only
//! for its own bytes in flight, and no partition has to wake another.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::limit::InFlightLimit;
use crate::Time;
use crate::config::KIB;
use crate::time::{Timer, TimerSet};
use crate::transport::SessionKey;

/// Up to this many active sessions are left to the congestion control of their own paths.
pub(super) const MAX_UNSCHEDULED_FLOWS: usize = 8;
/// A flow's priority falls as its transferred bytes pass each of these. Flows of one priority are served in the order of
/// their start. The values avoid powers of two, where transfers often end.
pub(super) const PRIORITY_THRESHOLDS: [usize; 4] = [12 * KIB, 160 * KIB, 2560 * KIB, 40_960 * KIB];
/// The oldest flow gets one byte for this many that are granted by priority.
const PRIORITY_BYTES_PER_OLDEST_BYTE: isize = 6;
/// Bytes that stay in flight for this long, plus two round trips, wait for their peer and not for this node's link.
const CHARGE_LIFETIME: Duration = Duration::from_millis(25);
/// A flow or a limit that was unused for this long starts anew.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct TransferScheduler {
    node: Arc<Mutex<NodeState>>,
    flows: FxHashMap<SessionKey, Flow>,
    /// The queued flows of each priority, by their start.
    queues: [BTreeSet<(Time, SessionKey)>; PRIORITY_THRESHOLDS.len() + 1],
    timers: TimerSet<SessionKey>,
    load: Load,
    /// The node had over `MAX_UNSCHEDULED_FLOWS` at this partition's last change.
    is_contended: bool,
    /// More bytes would only wait for the congestion window of their path, and leave the link idle.
    max_flow_bytes: usize,
    is_grant_due: bool,
    /// The next grant goes to the oldest flow if this is positive.
    oldest_deficit: isize,
}

#[derive(Default)]
struct NodeState {
    limit: InFlightLimit,
    load: Load,
    active_partition_count: usize,
    contended_at: Option<Time>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Load {
    byte_count: usize,
    flow_count: usize,
}

/// The transfers of one session in one direction.
#[derive(Default)]
struct Flow {
    started_at: Time,
    active_at: Option<Time>,
    transferred_bytes: usize,
    in_flight_bytes: usize,
    /// The part of `in_flight_bytes` that counts against the limit.
    charged_bytes: usize,
    /// What was charged since `timer` was armed.
    recent_bytes: usize,
    allowance: usize,
    is_waiting: bool,
    /// The index in `queues`, while it waits and is charged less than `max_flow_bytes`.
    queue_index: Option<usize>,
    round_trip: Duration,
    timer: Timer,
}

impl TransferScheduler {
    pub(super) fn create_partition(&self) -> Self {
        Self { node: self.node.clone(), ..Self::default() }
    }

    /// Whether the limit applies.
    #[inline]
    pub fn is_contended(&self) -> bool {
        self.is_contended
    }

    pub fn in_flight_bytes(&self) -> usize {
        self.load.byte_count
    }

    /// Returns how many bytes the session may add to those in flight. If none, it is queued for a grant.
    pub fn poll_allowance(&mut self, now: Time, key: SessionKey) -> usize {
        if !self.is_contended {
            return usize::MAX;
        }
        self.update_flow(now, key, |flow| {
            flow.is_waiting = flow.allowance == 0;
            flow.allowance
        })
    }

    /// Charges `byte_count` bytes that the session is about to write, or has granted credit for.
    pub fn consume_allowance(&mut self, now: Time, key: SessionKey, byte_count: usize) {
        self.update_flow(now, key, |flow| {
            flow.allowance = flow.allowance.saturating_sub(byte_count);
            flow.set_in_flight(flow.in_flight_bytes + byte_count);
        });
    }

    /// Corrects the session's bytes in flight, and takes back the allowance that it has not used.
    pub fn report_in_flight(&mut self, now: Time, key: SessionKey, byte_count: usize, round_trip: Duration) {
        if self.flows.get(&key).map_or((0, 0), |flow| (flow.in_flight_bytes, flow.allowance)) != (byte_count, 0) {
            self.update_flow(now, key, |flow| {
                (flow.allowance, flow.round_trip) = (0, round_trip);
                flow.set_in_flight(byte_count);
            });
        }
    }

    /// Records `byte_count` bytes that were written or have arrived.
    pub fn record_transfer(&mut self, key: SessionKey, byte_count: usize) {
        if let Some(flow) = self.flows.get_mut(&key) {
            flow.transferred_bytes = flow.transferred_bytes.saturating_add(byte_count);
        }
    }

    /// Records `byte_count` bytes that were acknowledged or have arrived. Written bytes would overstate the link's rate.
    #[inline]
    pub fn record_delivery(&mut self, byte_count: usize) {
        if self.is_contended {
            self.lock_node().limit.record_transfer(byte_count);
        }
    }

    /// Records a gap of `byte_count` bytes in the session's datagrams. A peer cannot report more than it is charged.
    pub fn record_loss(&mut self, key: SessionKey, byte_count: u64) {
        if self.is_contended
            && byte_count > 0
            && let Some(flow) = self.flows.get(&key)
        {
            self.lock_node().limit.record_loss(byte_count.min(flow.charged_bytes as u64) as usize);
        }
    }

    pub(super) fn add_round_trip(&mut self, now: Time, key: SessionKey, sample: Duration, base: Duration) {
        // A session without transfers may use another interface.
        if self.is_contended && self.flows.get(&key).is_some_and(|flow| flow.in_flight_bytes > 0) {
            self.lock_node().limit.add_round_trip(now, sample, base, self.queue_length() > 0);
        }
    }

    pub(super) fn is_queued(&self, key: SessionKey) -> bool {
        self.flows.get(&key).is_some_and(|flow| flow.is_waiting)
    }

    pub(super) fn queue_length(&self) -> usize {
        self.queues.iter().map(BTreeSet::len).sum()
    }

    #[inline]
    pub(super) fn is_grant_due(&self) -> bool {
        self.is_grant_due
    }

    #[inline]
    pub(super) fn poll_grant(&mut self, now: Time) -> Option<SessionKey> {
        std::mem::take(&mut self.is_grant_due).then(|| self.grant_next(now))?
    }

    pub(super) fn remove_session(&mut self, now: Time, key: SessionKey) {
        if self.flows.contains_key(&key) {
            self.update_flow(now, key, |flow| (flow.allowance, flow.charged_bytes, flow.is_waiting) = (0, 0, false));
            self.flows.remove(&key);
            self.flows.shrink_to(4 * self.flows.len().max(MAX_UNSCHEDULED_FLOWS));
        }
    }

    pub(super) fn next_deadline(&self) -> Option<Time> {
        self.timers.next_deadline()
    }

    /// Stops charging the bytes that a slow or paused peer has held for a whole `CHARGE_LIFETIME`.
    pub(super) fn handle_timeout(&mut self, now: Time) {
        while let Some(key) = self.timers.pop_expired(now) {
            self.update_flow(now, key, |flow| {
                flow.timer = Timer::default();
                flow.charged_bytes = flow.charged_bytes.min(std::mem::take(&mut flow.recent_bytes));
            });
        }
    }

    fn grant_next(&mut self, now: Time) -> Option<SessionKey> {
        let grant_size = {
            let node = self.lock_node();
            let limit = node.limit.byte_count();
            let share = limit / node.active_partition_count.max(1);
            if self.is_contended && self.load.byte_count >= share && node.load.byte_count >= limit {
                return None;
            }
            node.limit.compute_grant_size(share)
        };
        let is_for_oldest = self.oldest_deficit > 0;
        let mut heads = self.queues.iter().filter_map(BTreeSet::first);
        let &(_, key) = if is_for_oldest { heads.min() } else { heads.next() }?;
        let allowance = self.update_flow(now, key, |flow| {
            let threshold = PRIORITY_THRESHOLDS.get(flow.compute_priority()).copied().unwrap_or(usize::MAX);
            (flow.allowance, flow.is_waiting) = (grant_size.min(threshold), false);
            flow.allowance as isize
        });
        self.oldest_deficit += if is_for_oldest { -PRIORITY_BYTES_PER_OLDEST_BYTE * allowance } else { allowance };
        Some(key)
    }

    /// Applies `change` to the session's flow, and keeps the queues, the timers and the totals consistent.
    fn update_flow<T>(&mut self, now: Time, key: SessionKey, change: impl FnOnce(&mut Flow) -> T) -> T {
        let flow = self.flows.entry(key).or_default();
        let (before, previous_index) = (flow.compute_load(), flow.queue_index);
        if has_been_idle(flow.active_at.replace(now), now) && before.flow_count == 0 {
            (flow.started_at, flow.transferred_bytes) = (now, 0);
        }
        let output = change(flow);
        flow.queue_index =
            (flow.is_waiting && flow.charged_bytes < self.max_flow_bytes).then(|| flow.compute_priority());
        if flow.queue_index != previous_index {
            previous_index.map(|index| self.queues[index].remove(&(flow.started_at, key)));
            flow.queue_index.map(|index| self.queues[index].insert((flow.started_at, key)));
        }
        if flow.charged_bytes > 0 {
            self.timers.arm(&mut flow.timer, key, now + CHARGE_LIFETIME + 2 * flow.round_trip);
        } else {
            self.timers.disarm(&mut flow.timer, key);
        }
        let after = flow.compute_load();
        if after != before {
            self.replace_load(now, before, after);
        }
        self.is_grant_due = self.queue_length() > 0;
        output
    }

    fn replace_load(&mut self, now: Time, before: Load, after: Load) {
        let was_active = self.load.flow_count > 0;
        self.load.replace(before, after);
        let is_active = self.load.flow_count > 0;
        let mut node = self.lock_node();
        node.active_partition_count = node.active_partition_count + usize::from(is_active) - usize::from(was_active);
        node.load.replace(before, after);
        let is_contended = node.load.flow_count > MAX_UNSCHEDULED_FLOWS;
        if is_contended && has_been_idle(node.contended_at.replace(now), now) {
            node.limit = InFlightLimit::new(now);
        }
        let limit = node.limit.byte_count();
        drop(node);
        self.max_flow_bytes = limit / MAX_UNSCHEDULED_FLOWS;
        self.is_contended = is_contended && is_active;
    }

    fn lock_node(&self) -> MutexGuard<'_, NodeState> {
        self.node.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Load {
    /// Updates a total after one of its parts changed from `before` to `after`.
    fn replace(&mut self, before: Self, after: Self) {
        self.byte_count = self.byte_count + after.byte_count - before.byte_count;
        self.flow_count = self.flow_count + after.flow_count - before.flow_count;
    }
}

impl Flow {
    fn compute_load(&self) -> Load {
        let byte_count = self.charged_bytes + self.allowance;
        Load { byte_count, flow_count: usize::from(byte_count > 0 || self.is_waiting) }
    }

    fn compute_priority(&self) -> usize {
        let byte_count = self.transferred_bytes.max(self.charged_bytes);
        PRIORITY_THRESHOLDS.partition_point(|&threshold| threshold <= byte_count)
    }

    fn set_in_flight(&mut self, byte_count: usize) {
        let previous = std::mem::replace(&mut self.in_flight_bytes, byte_count);
        self.charged_bytes = (self.charged_bytes + byte_count).saturating_sub(previous);
        self.recent_bytes = (self.recent_bytes + byte_count.saturating_sub(previous)).min(self.charged_bytes);
    }
}

fn has_been_idle(used_at: Option<Time>, now: Time) -> bool {
    used_at.is_none_or(|time| now - time >= IDLE_TIMEOUT)
}
