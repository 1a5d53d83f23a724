//! The incoming calls of one export, in order.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;

use super::call_terms::CallTerms;
use super::spare::SpareBuffers;
use crate::lazy_box::{Empty, LazyBox};
use crate::link::LinkHandle;
use crate::rpc::ids::{Position, ReferenceNumber};
use crate::timings::{RequestClock, ThrottleClock};
use crate::{IncomingMessage, MethodName, StreamId, Time};

/// What the host keeps of a call until it replies.
pub(super) struct IncomingCall {
    pub position: Position,
    pub method: MethodName,
    pub terms: CallTerms,
    /// When the caller made the call, in this node's clock and neglecting the network's delay.
    pub made_at: Time,
    pub arrived_at: Time,
    pub clock: RequestClock,
    /// The export that holds the calls which are pipelined on the result.
    pub promise: Option<ReferenceNumber>,
    /// Cleared if the first reference of the result is not the promised one.
    pub resolves_promise: bool,
    pub schedule: Schedule,
    /// Its handler has reported progress too soon after `made_at` for a frame.
    pub has_deferred_progress: bool,
    pub attachments: Option<Box<Attachments>>,
    pub charge: usize,
}

impl IncomingCall {
    /// The timeout of a call with streams counts from their last progress, which the caller tracks.
    pub fn deadline(&self) -> Option<Time> {
        Some(self.made_at + self.terms.timeout()).filter(|&deadline| deadline < Time::MAX && !self.terms.has_streams())
    }
}

/// How the throttling of its session has affected a running call.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Schedule {
    Normal,
    /// Its handler is not polled until its result has room.
    Suspended,
    /// It runs in spite of the throttle, because a confirmed gift waits for it.
    Forced,
    /// It runs in spite of the throttle, because a detached call of its silent caller waits for it.
    Flushed,
}

/// Present if a call has streams, through which its handler can wait for the caller.
pub(super) struct Attachments {
    pub streams: Vec<StreamId>,
}

pub(super) struct QueuedCall {
    pub call: IncomingCall,
    pub metadata: Box<[u8]>,
    pub message: IncomingMessage,
    /// The channel and the length of a large payload that is still arriving.
    pub missing_payload: Option<(StreamId, usize)>,
    /// The earlier calls without which this one does not run.
    pub prerequisites: Box<[Position]>,
    /// One of those was dropped.
    pub lacks_prerequisite: bool,
    /// When the timeout began, in the caller's clock.
    pub caller_time: Time,
    /// The same in this node's clock, by an estimate that only a round trip could confirm.
    pub estimated_start: Time,
    /// No progress restarts the timeout: the caller counts none, or has seen none because its packets were not read.
    pub has_fixed_deadline: bool,
    /// It has arrived in a first message, and no update has followed.
    pub awaits_first_update: bool,
}

impl QueuedCall {
    pub fn deadline(&self) -> Time {
        match self.call.terms.is_expired() {
            true => self.call.made_at,
            false if self.has_fixed_deadline => self.call.made_at + self.call.terms.timeout(),
            false => self.call.deadline().filter(|_| self.missing_payload.is_none()).unwrap_or(Time::MAX),
        }
    }

    /// Restarts the timeout at the latest packet of `link`. It restarts no further if that packet is older than it.
    pub fn restart_timeout(&mut self, link: &LinkHandle) {
        (self.call.made_at, self.caller_time) = (link.now(), link.latest_peer_time());
        self.estimated_start = estimate_local_time(link, self.caller_time);
        self.has_fixed_deadline = self.estimated_start + self.call.terms.timeout() <= link.now();
    }
}

/// Converts a past reading of the peer's clock.
#[inline]
pub(super) fn estimate_local_time(link: &LinkHandle, peer_time: Time) -> Time {
    link.now().saturating_sub(link.estimate_max_peer_time() - peer_time)
}

pub(super) type SpareQueues = SpareBuffers<LazyBox<Calls>>;

#[derive(Default, derive_more::Deref)]
pub(super) struct CallQueue {
    pub next_position: Position,
    pub last_started: Position,
    /// Allocated only while there are calls. Other modules can only read them.
    #[deref(forward)]
    calls: LazyBox<Calls>,
}

#[derive(smart_default::SmartDefault)]
pub(super) struct Calls {
    pub queued: VecDeque<QueuedCall>,
    incomplete: BTreeSet<Position>,
    /// Each prerequisite of a queued call, with the position of that call.
    dependents: BTreeSet<(Position, Position)>,
    pub running: VecDeque<IncomingCall>,
    /// The latest call that left the queue holds up later ones.
    is_blocked: bool,
    /// The driver has that call, and has not reported the start of its handler.
    pub is_starting: bool,
    /// Until this time, that call's executor may have passed its check without having reached the method.
    pub start_grace_end: Time,
    /// No running call reaches its deadline, or must report progress, before this time.
    #[default(Time::MAX)]
    pub cancel_at: Time,
    /// The last progress of the export's streams that have ended while calls were queued.
    pub stream_progress_at: Time,
    pub charged_bytes: usize,
    /// The part of `charged_bytes` that has not arrived.
    pub missing_bytes: usize,
    /// The part that running calls have.
    running_bytes: usize,
}

impl Empty for Calls {
    const EMPTY: &'static Self = &Self {
        queued: VecDeque::new(),
        incomplete: BTreeSet::new(),
        dependents: BTreeSet::new(),
        running: VecDeque::new(),
        is_blocked: false,
        is_starting: false,
        start_grace_end: Time::ZERO,
        cancel_at: Time::MAX,
        stream_progress_at: Time::ZERO,
        charged_bytes: 0,
        missing_bytes: 0,
        running_bytes: 0,
    };
}

impl CallQueue {
    /// Returns the position of the first call that has not arrived whole.
    pub fn first_incomplete(&self) -> Position {
        self.calls.incomplete.first().copied().unwrap_or(self.next_position)
    }

    /// Returns the memory of the queued calls if none of them can start before a payload has arrived.
    #[inline]
    pub fn count_blocked_bytes(&self) -> usize {
        let is_blocked = self.missing_bytes > 0 && self.queued[0].missing_payload.is_some();
        if is_blocked { self.charged_bytes - self.missing_bytes - self.running_bytes } else { 0 }
    }

    pub fn first_unstarted(&self) -> Position {
        self.calls.queued.front().map_or(self.next_position, |queued| queued.call.position)
    }

    /// Returns the position of the first call that still holds up later ones.
    pub fn first_unfinished(&self) -> Position {
        self.blocking_call().map_or_else(|| self.first_unstarted(), |call| call.position)
    }

    pub fn blocking_call(&self) -> Option<&IncomingCall> {
        self.calls.running.back().filter(|_| self.is_blocked)
    }

    /// Reference order: a call starts only when the one before it no longer blocks the queue.
    #[inline]
    pub fn peek_startable(&self) -> Option<&QueuedCall> {
        self.calls.queued.front().filter(|queued| !self.is_blocked && queued.missing_payload.is_none())
    }

    /// Returns the position of a call that has just arrived. A refused call has one too.
    pub fn allocate_position(&mut self) -> Position {
        let position = self.next_position;
        self.next_position = position.next();
        position
    }

    #[inline]
    pub fn push(&mut self, spare: &mut SpareQueues, queued: QueuedCall) {
        if self.calls.queued.capacity() == 0 {
            self.calls = spare.take_buffer();
            // This moves the head to the start of the buffer.
            self.calls.queued.clear();
            (self.calls.cancel_at, self.calls.stream_progress_at) = (Time::MAX, Time::ZERO);
        }
        self.calls.charged_bytes += queued.call.charge;
        if let Some((_, length)) = queued.missing_payload {
            self.calls.missing_bytes += length;
            self.calls.incomplete.insert(queued.call.position);
        }
        for &prerequisite in &queued.prerequisites {
            self.calls.dependents.insert((prerequisite, queued.call.position));
        }
        self.calls.queued.push_back(queued);
    }

    /// Marks the queued calls that depend on the dropped call at `position`. Each is refused when it is due to start.
    pub fn mark_dependents(&mut self, position: Position) {
        let keys = (position, Position(0))..=(position, Position(u64::MAX));
        for (_, dependent) in self.calls.dependents.range(keys).copied().collect::<Vec<_>>() {
            self.find_queued(dependent).into_iter().for_each(|queued| queued.lacks_prerequisite = true);
        }
    }

    pub fn complete_payload(&mut self, position: Position, payload: Vec<u8>, link: &LinkHandle) {
        let Some(queued) = self.find_queued(position) else { return };
        (queued.message.payload, queued.call.arrived_at) = (payload, link.now());
        if !queued.has_fixed_deadline && !queued.call.terms.is_expired() {
            queued.restart_timeout(link);
        }
        let missing_payload = queued.missing_payload.take();
        self.forget_payload(position, missing_payload);
    }

    /// Removes a call that has not started.
    pub fn remove_queued(&mut self, position: Position) -> Option<QueuedCall> {
        let queued = self.find_queued_index(position).and_then(|index| self.calls.queued.remove(index))?;
        self.calls.charged_bytes -= queued.call.charge;
        self.forget_payload(position, queued.missing_payload);
        self.forget_prerequisites(position, &queued.prerequisites);
        Some(queued)
    }

    /// Starts the call that [`Self::peek_startable`] has returned. Returns its method, arguments and metadata.
    #[inline]
    pub fn start_first(
        &mut self,
        schedule: Schedule,
        now: Time,
        throttle: &ThrottleClock,
    ) -> (MethodName, IncomingMessage, Box<[u8]>) {
        debug_assert!(self.peek_startable().is_some());
        let QueuedCall { call, message, metadata, prerequisites, .. } = &mut self.calls.queued[0];
        let prerequisites = take(prerequisites);
        if call.terms.starts_timeout_with_handler() {
            call.made_at = now;
        }
        call.clock.record_dispatch(now, throttle);
        let parts = (call.method.clone(), take(message), take(metadata));
        let call =
            IncomingCall { method: take(&mut call.method), attachments: call.attachments.take(), schedule, ..*call };
        self.last_started = call.position;
        self.forget_prerequisites(call.position, &prerequisites);
        self.calls.running_bytes += call.charge;
        self.calls.running.push_back(call);
        self.calls.queued.pop_front();
        (self.calls.is_blocked, self.calls.is_starting) = (true, true);
        parts
    }

    pub fn mark_started(&mut self, position: Position, blocks_queue: bool) {
        if self.blocking_call().is_some_and(|call| call.position == position) {
            (self.calls.is_blocked, self.calls.is_starting) = (blocks_queue, false);
            if !blocks_queue {
                self.calls.start_grace_end = Time::ZERO;
            }
        }
    }

    pub fn set_start_grace_end(&mut self, time: Time) {
        self.calls.start_grace_end = time;
    }

    /// Only a queue that has calls may be changed.
    pub fn set_cancel_time(&mut self, time: Time) {
        self.calls.cancel_at = time;
    }

    pub fn record_stream_progress(&mut self, time: Time) {
        if !self.calls.queued.is_empty() {
            self.calls.stream_progress_at = time.max(self.calls.stream_progress_at);
        }
    }

    #[inline]
    pub fn finish(&mut self, position: Position) -> Option<IncomingCall> {
        self.mark_started(position, false);
        let call = self.find_running_index(position).and_then(|index| self.calls.running.remove(index))?;
        self.calls.charged_bytes -= call.charge;
        self.calls.running_bytes -= call.charge;
        Some(call)
    }

    /// Records that the queued calls no longer wait for their export's fence.
    pub fn record_opening(&mut self, now: Time) {
        if !self.calls.queued.is_empty() {
            self.calls.queued.iter_mut().for_each(|queued| queued.call.clock.record_opening(now));
        }
    }

    /// Returns the running and then the queued calls, in order.
    pub fn iter_calls(&self) -> impl Iterator<Item = &IncomingCall> {
        self.calls.running.iter().chain(self.calls.queued.iter().map(|queued| &queued.call))
    }

    pub fn find_queued(&mut self, position: Position) -> Option<&mut QueuedCall> {
        self.find_queued_index(position).map(|index| &mut self.calls.queued[index])
    }

    pub fn find_call(&mut self, position: Position) -> Option<&mut IncomingCall> {
        match self.find_queued_index(position) {
            Some(index) => Some(&mut self.calls.queued[index].call),
            None => self.find_running(position),
        }
    }

    pub fn find_running(&mut self, position: Position) -> Option<&mut IncomingCall> {
        self.find_running_index(position).map(|index| &mut self.calls.running[index])
    }

    /// Returns whether the queue has no calls. If so, it also gives up its buffers.
    pub fn free_if_idle(&mut self, spare: &mut SpareQueues) -> bool {
        let is_idle = self.calls.queued.is_empty() && self.calls.running.is_empty();
        if let (true, capacity @ 1..) = (is_idle, self.calls.queued.capacity().max(self.calls.running.capacity())) {
            spare.reclaim_buffer(&mut self.calls, capacity);
        }
        is_idle
    }

    fn forget_payload(&mut self, position: Position, missing_payload: Option<(StreamId, usize)>) {
        if let Some((_, length)) = missing_payload {
            self.calls.missing_bytes -= length;
            self.calls.incomplete.remove(&position);
        }
    }

    #[inline]
    fn forget_prerequisites(&mut self, position: Position, prerequisites: &[Position]) {
        for &prerequisite in prerequisites {
            self.calls.dependents.remove(&(prerequisite, position));
        }
    }

    fn find_queued_index(&self, position: Position) -> Option<usize> {
        self.calls.queued.binary_search_by_key(&position, |queued| queued.call.position).ok()
    }

    fn find_running_index(&self, position: Position) -> Option<usize> {
        self.calls.running.binary_search_by_key(&position, |call| call.position).ok()
    }
}
