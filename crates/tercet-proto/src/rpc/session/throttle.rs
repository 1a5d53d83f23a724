//! Limits the memory of one session's replies, whose sizes are unknown before their handlers finish.
//!
//! While the unacknowledged replies exceed the session's share, no call starts, and the handlers of methods with large
//! results are not polled. Nor does a call start while `max_concurrent_calls_per_peer` handlers run.
//!
//! A handler that has reserved memory for its result is exempt: it has waited for that memory itself.
//!
//! Once the gift of another session has waited for [`MAX_GIFT_DELAY`], the calls before it have twice both limits, as that
//! session has limits of its own. If no reply has been acknowledged for as long, they start whatever their results take.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use super::reserved_results::{ReservedResults, acquire_outgoing_bytes};
use super::silent_caller::FlushPlan;
use super::silent_giver::interrupt_handlers;
use super::{Context, Exports};
use crate::config::KIB;
use crate::lazy_box::{Empty, LazyBox};
use crate::memory::{Pool, Waiter};
use crate::rpc::call_queue::Schedule;
use crate::rpc::ids::{CallName, ReferenceNumber};
use crate::timers::PROBE_INTERVAL;
use crate::{Event, Limit, LimitError, MethodName, Time};

/// A session may have this much unacknowledged even when the node is short of memory.
const MIN_REPLY_BYTES: usize = 16 * KIB;
/// `max_concurrent_calls_per_peer` smaller results fit `max_buffered_bytes_per_peer`, at their defaults.
pub(super) const LARGE_REPLY_BYTES: usize = 8 * KIB;
const MAX_LARGE_METHODS: usize = 16;
const MAX_PREFERRED_EXPORTS: usize = 16;
/// Between two resumed handlers that return nothing, and between two checks of the gifts and detached calls that wait.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_GIFT_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::rpc) struct Throttle {
    pub is_congested: bool,
    /// Since when calls have waited without any of them proceeding.
    pub stalled_since: Option<Time>,
    backlog: LazyBox<Backlog>,
    /// Present from when gifts wait in a session without room for a call or a reservation, until none waits.
    delay: Option<Box<GiftDelay>>,
}

/// What only a session with large or many results needs.
#[derive(Default)]
struct Backlog {
    large_methods: VecDeque<MethodName>,
    suspended: VecDeque<CallName>,
    /// Present while the peer is suspect, and the session congested or short of memory for a reservation.
    flush_plan: Option<FlushPlan>,
    reserved: ReservedResults,
    /// Present while a reservation or the next call waits for the node's memory.
    waiter: Option<Waiter>,
}

impl Empty for Backlog {
    const EMPTY: &'static Self = &Self {
        large_methods: VecDeque::new(),
        suspended: VecDeque::new(),
        flush_plan: None,
        reserved: ReservedResults::new(),
        waiter: None,
    };
}

struct GiftDelay {
    since: Time,
    /// Ready exports that a gift has waited too long for.
    forced: Vec<ReferenceNumber>,
}

impl Throttle {
    pub fn has_forced(&self, table: &Exports) -> bool {
        self.delay.as_ref().is_some_and(|delay| !delay.forced.is_empty()) || self.find_flushed(table).is_some()
    }

    /// Returns whether a call can start.
    #[inline]
    pub fn update(&mut self, context: &mut Context, table: &Exports) -> bool {
        self.is_congested = check_reply_memory(context, 1).is_err();
        let has_room = !self.is_congested
            && (context.config().max_concurrent_calls_per_peer > table.usage().running_count as usize
                || context.is_loopback());
        if has_room == self.stalled_since.is_some() {
            self.stalled_since = (!has_room).then_some(context.now());
            context.peer.extras.throttle_clock.set_running(context.tables.now, !has_room);
        }
        has_room
    }

    /// Returns an export that a gift waits for, if the session has lacked room since, so that the gift needs no more.
    #[inline]
    pub fn find_preferred(&self, table: &Exports) -> Option<ReferenceNumber> {
        let mut numbers =
            self.delay.as_ref().map(|_| table.delaying_gifts().iter().copied().take(MAX_PREFERRED_EXPORTS))?;
        numbers.find(|&number| table.get(number).is_some_and(|export| export.is_ready() && export.has_foreign_fork()))
    }

    /// Returns an export that may start a call although the session has no room.
    pub fn pop_forced(&mut self, context: &Context, table: &Exports) -> Option<(ReferenceNumber, Schedule)> {
        if let Some(number) = self.find_flushed(table) {
            return Some((number, Schedule::Flushed));
        }
        let Some(schedule) = self.select_forced_schedule(context, table) else {
            self.delay.as_mut()?.forced.clear();
            return None;
        };
        let number = self.delay.as_mut()?.forced.pop()?;
        if schedule == Schedule::Normal {
            self.stalled_since = Some(context.now());
        }
        Some((number, schedule))
    }

    pub fn record_large_reply(&mut self, context: &mut Context, table: &Exports, method: MethodName) {
        if !self.backlog.large_methods.contains(&method) {
            self.backlog.large_methods.truncate(MAX_LARGE_METHODS - 1);
            self.backlog.large_methods.push_front(method);
        }
        self.update(context, table);
    }

    pub fn poll_reply_capacity(&mut self, context: &mut Context, table: &mut Exports, name: CallName) -> Poll<()> {
        self.update(context, table);
        if !self.suspends_handlers(context) || self.has_reservation(name) {
            return Poll::Ready(());
        }
        let schedule = table.update_running_call(context, name, |call| {
            if call.schedule == Schedule::Normal && self.backlog.large_methods.contains(&call.method) {
                call.schedule = Schedule::Suspended;
                self.backlog.suspended.push_back(name);
            }
            call.schedule
        });
        if schedule == Some(Schedule::Suspended) { Poll::Pending } else { Poll::Ready(()) }
    }

    pub fn reserved_bytes(&self) -> usize {
        self.backlog.reserved.byte_count()
    }

    pub fn has_reservation_requests(&self) -> bool {
        self.backlog.reserved.has_requests()
    }

    pub fn has_reservation(&self, name: CallName) -> bool {
        self.backlog.reserved.is_granted(name)
    }

    pub fn poll_reservation(
        &mut self,
        context: &mut Context,
        table: &mut Exports,
        (name, byte_count): (CallName, usize),
        may_wait: bool,
    ) -> Poll<Result<(), LimitError>> {
        Limit::MessageBytes.check(byte_count, context.config().max_message_bytes)?;
        context.peer.account.check_capacity(byte_count)?;
        // A call that has been answered has no further result.
        let Some(schedule) = table.update_running_call(context, name, |call| call.schedule) else {
            return Poll::Ready(Ok(()));
        };
        self.backlog.reserved.request(name, byte_count, context.now());
        self.grant_reservations(context, table);
        let Some(limit) = self.backlog.reserved.limit.filter(|_| !self.has_reservation(name)) else {
            return Poll::Ready(Ok(()));
        };
        if may_wait && !self.ends_wait(context, name, schedule) {
            return Poll::Pending;
        }
        self.backlog.reserved.find_request_time(name).inspect(|&since| record_wait(context, table, name, since));
        self.backlog.reserved.release(name);
        Poll::Ready(Err(limit))
    }

    /// Releases the call's granted reservation if another may wait for its memory.
    pub fn yield_reservation(&mut self, context: &Context, name: CallName) {
        if self.has_reservation(name) && (self.has_reservation_requests() || context.peer.account.has_node_waiters()) {
            self.backlog.reserved.release(name);
        }
    }

    /// Returns the bytes that the call had reserved for its result.
    #[inline]
    pub fn release_reservation(&mut self, name: CallName) -> Option<usize> {
        let reserved = &self.backlog.reserved;
        (reserved.has_requests() || reserved.is_granted(name)).then(|| self.backlog.reserved.release(name))?
    }

    /// Resumes what the throttle has stopped. Returns when to call it again.
    #[inline]
    pub fn advance(&mut self, context: &mut Context, table: &mut Exports) -> Time {
        self.update(context, table);
        let backlog = &*self.backlog;
        if self.is_congested
            || backlog.flush_plan.is_some()
            || backlog.waiter.is_some()
            || backlog.reserved.has_requests()
        {
            self.advance_flush(context, table);
            self.advance_memory_wait(context, table);
        }
        // Each resumed handler may add a large reply, so each change of the session resumes only one.
        if !self.backlog.suspended.is_empty()
            && !self.suspends_handlers(context)
            && let index = self.select_suspended_index(table)
            && let Some(name) = self.backlog.suspended.remove(index)
        {
            if self.backlog.suspended.is_empty() {
                self.backlog.suspended.shrink_to_fit();
            }
            resume_call(context, table, name, Schedule::Normal);
        }
        self.delay.iter_mut().for_each(|delay| delay.forced.clear());
        // Nothing reports that a resumed handler has gone back to waiting.
        let can_resume = !self.backlog.suspended.is_empty() && !self.suspends_handlers(context);
        let deadline = if can_resume || self.backlog.flush_plan.is_some() {
            context.now() + RETRY_INTERVAL
        } else if context.streams.count_result_bytes() > 0 && context.link.is_suspect() {
            // Nor does anything report that another session waits for the memory of these results.
            context.now() + PROBE_INTERVAL
        } else {
            Time::MAX
        };
        if table.delaying_gifts().is_empty() {
            self.delay = None;
            return deadline;
        }
        let stalled_since = self.stalled_since.or(self.has_reservation_requests().then_some(context.now()));
        if let Some(since) = stalled_since {
            self.delay.get_or_insert_with(|| Box::new(GiftDelay { since, forced: Vec::new() }));
        }
        self.expedite_gifts(context, table);
        let deadline = if stalled_since.is_some() { context.now() + RETRY_INTERVAL } else { deadline };
        deadline.min(interrupt_handlers(context, table))
    }

    /// Grants reservations, ends the waits that must end, and keeps the session in the pool's queue while it lacks memory.
    #[cold]
    fn advance_memory_wait(&mut self, context: &mut Context, table: &mut Exports) {
        self.grant_reservations(context, table);
        if self.backlog.flush_plan.is_some() || context.peer.is_ended() {
            for name in self.backlog.reserved.list_requests() {
                if self.ends_wait(context, name, Schedule::Normal) {
                    context.tables.outbox.emit(Event::ReservationChanged(context.create_request_id(name)));
                }
            }
        }
        if self.backlog.reserved.has_requests() && self.backlog.waiter.is_some() {
            return;
        }
        if !self.is_congested || count_reply_bytes(context) >= context.config().max_buffered_bytes_per_peer {
            if self.backlog.waiter.is_some() {
                self.backlog.waiter = None;
            }
        } else if acquire_outgoing_bytes(context, 0, &mut self.backlog.waiter).is_ok() {
            // Another partition has just released memory.
            context.tables.outbox.schedule_session(context.link.key());
        }
    }

    fn grant_reservations(&mut self, context: &mut Context, table: &mut Exports) {
        let is_deferrable = self.backlog.reserved.has_requests() && is_awaited_only_by_suspect(context, table);
        let is_overdue = self.is_gift_overdue(context.now());
        while self.backlog.reserved.has_requests() {
            let Backlog { reserved, waiter, .. } = &mut *self.backlog;
            let is_forced = is_overdue && reserved.prioritize(|&name| table.is_delaying_foreign_gift(name));
            if !is_forced && !table.delaying_gifts().is_empty() {
                reserved.prioritize(|name| table.delaying_gifts().contains(&name.reference));
            }
            let max_bytes = context.config().max_buffered_bytes_per_peer << u8::from(is_forced);
            let Some((name, since)) =
                reserved.grant_next(context, (count_reply_bytes(context), max_bytes), is_deferrable, waiter)
            else {
                return;
            };
            if since < context.now() {
                record_wait(context, table, name, since);
            }
            if table.update_running_call(context, name, |call| call.schedule) == Some(Schedule::Suspended) {
                resume_call(context, table, name, Schedule::Normal);
            }
        }
    }

    /// Whether a handler must go on without its reservation, because more than its own caller waits for it.
    fn ends_wait(&self, context: &Context, name: CallName, schedule: Schedule) -> bool {
        matches!(schedule, Schedule::Forced | Schedule::Flushed)
            || context.peer.is_ended()
            || self.backlog.flush_plan.as_ref().is_some_and(|plan| plan.is_due(name.reference))
    }

    #[cold]
    fn advance_flush(&mut self, context: &Context, table: &Exports) {
        if (self.is_congested || self.has_reservation_requests()) && context.link.is_suspect() {
            self.backlog.flush_plan.get_or_insert_with(|| FlushPlan::new(context, table)).advance(context, table);
        } else if self.backlog.flush_plan.is_some() {
            self.backlog.flush_plan = None;
        }
    }

    fn find_flushed(&self, table: &Exports) -> Option<ReferenceNumber> {
        self.backlog.flush_plan.as_ref()?.find_ready(table)
    }

    /// Prefers a call that a gift waits for.
    fn select_suspended_index(&self, table: &Exports) -> usize {
        let names = self.backlog.suspended.iter().take_while(|_| !table.delaying_gifts().is_empty());
        names
            .map(|name| table.delaying_gifts().contains(&name.reference))
            .position(|is_awaited| is_awaited)
            .unwrap_or(0)
    }

    fn is_gift_overdue(&self, now: Time) -> bool {
        self.delay.as_ref().is_some_and(|delay| delay.since + MAX_GIFT_DELAY <= now)
    }

    fn is_stalled(&self, now: Time) -> bool {
        self.stalled_since.is_some_and(|since| since + MAX_GIFT_DELAY <= now)
    }

    /// Returns how the calls that gifts wait for can start while the session has no room, if at all.
    fn select_forced_schedule(&self, context: &Context, table: &Exports) -> Option<Schedule> {
        if !self.is_gift_overdue(context.now())
            || (table.usage().running_count as usize >= 2 * context.config().max_concurrent_calls_per_peer
                && !context.is_loopback())
        {
            None
        } else if self.is_stalled(context.now()) {
            Some(Schedule::Forced)
        } else {
            check_reply_memory(context, 2).is_ok().then_some(Schedule::Normal)
        }
    }

    /// The handlers of a silent peer are left to finish, since they may hold what others need.
    fn suspends_handlers(&self, context: &Context) -> bool {
        self.is_congested && !context.link.is_suspect() && !context.peer.is_ended()
    }

    /// Keeps a peer that reads no replies from holding up the recipients of its gifts.
    fn expedite_gifts(&mut self, context: &mut Context, table: &mut Exports) {
        let now = context.now();
        let is_stalled = self.is_stalled(now);
        let can_start = self.stalled_since.is_some() && self.select_forced_schedule(context, table).is_some();
        // The calls through a gift in this session have no room either.
        let has_foreign_fork = |&number| table.get(number).is_some_and(|export| export.has_foreign_fork());
        let is_forcing = (is_stalled || can_start) && table.delaying_gifts().iter().any(has_foreign_fork);
        for reference in table.delaying_gifts().iter().copied().take_while(|_| is_forcing).collect::<Vec<_>>() {
            let Some(export) = table.get(reference) else { continue };
            match export.queue.blocking_call().map(|call| call.position) {
                Some(position) if is_stalled => {
                    resume_call(context, table, CallName { reference, position }, Schedule::Forced)
                }
                None if can_start && export.is_ready() => {
                    self.delay.iter_mut().for_each(|delay| delay.forced.push(reference))
                }
                _ => {}
            }
        }
    }
}

/// Whether the session's calls can wait until their suspect caller returns, since no gift or detached call depends on them.
fn is_awaited_only_by_suspect(context: &Context, table: &Exports) -> bool {
    context.link.is_suspect()
        && table.delaying_gifts().is_empty()
        && table.iter().all(|(_, export)| export.queue.iter_calls().all(|call| !call.terms.is_detached()))
}

fn record_wait(context: &mut Context, table: &mut Exports, name: CallName, since: Time) {
    let now = context.now();
    table.update_running_call(context, name, |call| call.clock.record_reservation_wait(since, now));
}

fn resume_call(context: &mut Context, table: &mut Exports, name: CallName, schedule: Schedule) {
    let previous = table.update_running_call(context, name, |call| std::mem::replace(&mut call.schedule, schedule));
    if previous == Some(Schedule::Suspended) {
        context.tables.outbox.emit(Event::RequestResumed(context.create_request_id(name)));
    }
    if schedule == Schedule::Forced && previous.is_some_and(|previous| previous != schedule) {
        context.tables.outbox.emit(Event::ReservationChanged(context.create_request_id(name)));
    }
}

/// Checks that the session's unacknowledged replies are below `multiple` times its share.
#[inline]
pub(super) fn check_reply_memory(context: &Context, multiple: usize) -> Result<(), LimitError> {
    let byte_count = count_reply_bytes(context);
    if byte_count < MIN_REPLY_BYTES {
        return Ok(());
    }
    let maximum = context.config().max_buffered_bytes_per_peer;
    if byte_count >= multiple * maximum {
        return Limit::BufferedBytesPerPeer.check(byte_count + 1, maximum);
    }
    context.peer.account.check_pool(Pool::Outgoing, 0)
}

/// Leaves out this node's own large arguments. They can wait for memory that the peer's queued calls hold, and so those of two
/// nodes would stop each other's calls.
#[inline]
fn count_reply_bytes(context: &Context) -> usize {
    // The buffer of the message channel takes up to twice its unacknowledged bytes.
    2 * context.link.count_message_bytes() + context.streams.count_result_bytes()
}
