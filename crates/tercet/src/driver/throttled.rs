//! The handlers that are not polled until their session has room for their results.
//!
//! Such a handler may hold a lock of the application. While a handler of another caller waits, they are therefore polled
//! anyway, one at a time, with memory that the node can spare.

use std::task::{Poll, Waker};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tercet_proto::{Phase, RequestId, Time};

use super::reservations::Reservations;
use crate::node::WeakNode;
use crate::{Node, NodeId};

/// Another caller's handler counts as waiting after this long. It is also the interval between two searches for one.
const MIN_WAIT: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long a handler whose turn has come may be polled, so that it can release its lock after a short wait.
const TURN_DURATION: Duration = Duration::from_millis(10);
/// Handlers are polled beyond their session's share while the node uses less than this part of `max_buffered_bytes`.
const MEMORY_DIVISOR: usize = 2;

#[derive(Default)]
pub(super) struct ThrottledHandlers {
    entries: FxHashMap<RequestId, Entry>,
    /// Each handler that has started to wait, throttled or not.
    suspended: FxHashMap<RequestId, Suspension>,
    has_task: bool,
    pub reservations: Reservations,
}

struct Suspension {
    caller: NodeId,
    since: Time,
    turn_end: Time,
}

struct Entry {
    waker: Waker,
    /// Since when a handler that may hold a lock has waited for a poll.
    waiting_since: Option<Time>,
    has_turn: bool,
}

impl ThrottledHandlers {
    pub fn record_suspension(&mut self, id: RequestId, caller: NodeId, now: Time) {
        self.suspended.insert(id, Suspension { caller, since: now, turn_end: Time::ZERO });
    }

    pub fn record_end(&mut self, id: RequestId) {
        self.suspended.remove(&id);
        self.entries.remove(&id);
    }

    pub fn resume_handler(&mut self, id: RequestId) -> Option<Waker> {
        self.entries.remove(&id).map(|entry| entry.waker)
    }

    pub fn resume_all(&mut self) -> impl Iterator<Item = Waker> {
        self.entries.drain().map(|(_, entry)| entry.waker)
    }

    /// Adds the callers of the handlers that wait for something else, until `callers` has two.
    fn collect_waiting_callers(&self, now: Time, callers: &mut Vec<NodeId>) {
        for (id, &Suspension { caller, since, .. }) in &self.suspended {
            if callers.len() == 2 {
                break;
            }
            if since + MIN_WAIT <= now
                && !callers.contains(&caller)
                && !self.entries.contains_key(id)
                && !self.reservations.is_waiting(*id)
            {
                callers.push(caller);
            }
        }
    }

    /// Starts the turn of the handler that has waited longest, among those that may delay one of `waiting_callers`.
    fn start_turn(&mut self, waiting_callers: &[NodeId]) -> Option<Waker> {
        let is_other = |caller| waiting_callers.iter().any(|&waiting| waiting != caller);
        let entries = self.entries.iter_mut().filter(|(id, entry)| {
            entry.waiting_since.is_some()
                && self.suspended.get(id).is_some_and(|suspension| is_other(suspension.caller))
        });
        let (_, entry) = entries.min_by_key(|(id, entry)| (entry.waiting_since, **id))?;
        entry.has_turn = true;
        Some(entry.waker.clone())
    }
}

/// A handler allocates its own result, so only not polling it bounds the memory of many large ones.
pub(super) fn poll_reply_capacity(node: &Node, id: RequestId, may_hold_locks: bool, waker: &Waker) -> Poll<()> {
    let shared = node.shared();
    let (mut guard, now) = shared.lock_and_set_time();
    let (state, entry) =
        (&mut *guard, Entry { waker: waker.clone(), waiting_since: may_hold_locks.then_some(now), has_turn: false });
    let throttled = &mut state.handlers.throttled;
    let previous = throttled.entries.remove(&id);
    let has_turn = throttled.suspended.get_mut(&id).is_some_and(|suspension| {
        if previous.as_ref().is_some_and(|entry| entry.has_turn) {
            suspension.turn_end = now + TURN_DURATION;
        }
        now < suspension.turn_end
    });
    if has_turn
        || state.endpoint.phase() == Phase::Closed
        || state.endpoint.request(id).poll_reply_capacity().is_ready()
    {
        return Poll::Ready(());
    }
    throttled.entries.insert(id, previous.unwrap_or(entry));
    if may_hold_locks && !std::mem::replace(&mut throttled.has_task, true) {
        drop(guard);
        shared.runtime.spawn(poll_for_other_callers(node.downgrade()));
    }
    Poll::Pending
}

/// Runs while the partition of `node` has throttled handlers.
async fn poll_for_other_callers(node: WeakNode) {
    let (shared, supervisor) = (node.shared(), node.supervisor());
    let (mut waiting_callers, mut next_search, mut delay) = (Vec::new(), Time::ZERO, MIN_WAIT);
    loop {
        tokio::time::sleep(delay).await;
        let now = shared.runtime.now();
        if next_search <= now {
            waiting_callers.clear();
            for partition in &supervisor.partitions {
                partition.lock().handlers.throttled.collect_waiting_callers(now, &mut waiting_callers);
            }
            next_search = now + MIN_WAIT;
        }
        let has_memory =
            supervisor.collect_statistics().buffered_bytes < shared.settings.config.max_buffered_bytes / MEMORY_DIVISOR;
        let mut state = shared.lock();
        let throttled = &mut state.handlers.throttled;
        let waker = throttled.start_turn(if has_memory { &waiting_callers } else { &[] });
        if waker.is_some() {
            delay = POLL_INTERVAL;
        } else if delay < MIN_WAIT {
            // The handler that was polled last may be waiting for something else, with its lock.
            delay *= 2;
        } else if throttled.entries.is_empty() {
            throttled.has_task = false;
            return;
        }
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }
}
