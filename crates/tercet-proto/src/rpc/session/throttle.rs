//! Limits the memory of one session's replies, whose sizes are unknown before their handlers finish.
//!
//! While the unacknowledged replies exceed the session's share, no call starts, and the handlers of methods with large
//! results are not polled. A confirmed gift overrides both once it has waited for [`MAX_GIFT_DELAY`].

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use super::call_queue::Schedule;
use super::silent_giver::interrupt_handlers;
use super::{Context, Exports};
use crate::config::KIB;
use crate::lazy_box::LazyBox;
use crate::memory::RETRY_INTERVAL;
use crate::rpc::ids::{CallName, ReferenceNumber};
use crate::{Event, Limit, LimitError, MethodName, Time};

/// A session may have this much unacknowledged even when the node is short of memory.
const MIN_REPLY_BYTES: usize = 16 * KIB;
/// `max_concurrent_calls_per_peer` smaller results fit `max_buffered_bytes_per_peer`, at their defaults.
pub(super) const LARGE_REPLY_BYTES: usize = 8 * KIB;
const MAX_LARGE_METHODS: usize = 16;
const MAX_GIFT_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::rpc) struct Throttle {
    pub is_congested: bool,
    /// Since when calls have waited without any of them proceeding.
    pub stalled_since: Option<Time>,
    large_methods: LazyBox<VecDeque<MethodName>>,
    suspended: LazyBox<VecDeque<CallName>>,
    /// Ready exports that a gift has waited too long for.
    pub forced: LazyBox<Vec<ReferenceNumber>>,
    silence_check_at: Time,
}

impl Throttle {
    /// Returns whether a call can start.
    #[inline]
    pub fn update(&mut self, context: &Context, table: &Exports) -> bool {
        self.is_congested = check_reply_memory(context, 1).is_err();
        let has_room = !self.is_congested
            && (table.usage().running_count < context.config().max_concurrent_calls_per_peer || context.is_loopback());
        self.stalled_since = if has_room { None } else { self.stalled_since.or(Some(context.now())) };
        has_room
    }

    pub fn record_large_reply(&mut self, context: &Context, table: &Exports, method: MethodName) {
        if !self.large_methods.contains(&method) {
            self.large_methods.truncate(MAX_LARGE_METHODS - 1);
            self.large_methods.push_front(method);
        }
        self.update(context, table);
    }

    pub fn poll_reply_capacity(&mut self, context: &mut Context, table: &mut Exports, name: CallName) -> Poll<()> {
        self.update(context, table);
        if !self.suspends_handlers(context) {
            return Poll::Ready(());
        }
        let schedule = table.update_running_call(context, name, |call| {
            if call.schedule == Schedule::Normal && self.large_methods.contains(&call.method) {
                call.schedule = Schedule::Suspended;
                self.suspended.push_back(name);
            }
            call.schedule
        });
        if schedule == Some(Schedule::Suspended) { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Resumes what the throttle has stopped. Returns when to call it again.
    #[inline]
    pub fn advance(&mut self, context: &mut Context, table: &mut Exports) -> Time {
        let has_room = self.update(context, table);
        // Each resumed handler may add a large reply, so each change of the session resumes only one.
        if !self.suspended.is_empty()
            && !self.suspends_handlers(context)
            && let Some(name) = self.suspended.pop_front()
        {
            self.suspended.free_if_empty();
            resume_call(context, table, name, Schedule::Normal);
        }
        self.forced = LazyBox::default();
        // Nothing reports that other sessions have freed memory, or that a resumed handler has gone back to waiting.
        let deadline = if has_room && self.suspended.is_empty() { Time::MAX } else { context.now() + RETRY_INTERVAL };
        if table.delaying_gifts().is_empty() {
            return deadline;
        }
        self.expedite_gifts(context, table);
        if self.silence_check_at <= context.now() {
            self.silence_check_at = interrupt_handlers(context, table);
        }
        deadline.min(self.silence_check_at)
    }

    /// The handlers of a silent peer are left to finish, since they may hold what others need.
    fn suspends_handlers(&self, context: &Context) -> bool {
        self.is_congested && !context.link.is_suspect() && !context.peer.is_ended()
    }

    /// Keeps a peer that reads no replies from holding up the recipients of its gifts.
    fn expedite_gifts(&mut self, context: &mut Context, table: &mut Exports) {
        let now = context.now();
        let is_forcing = self.stalled_since.is_some_and(|since| since + MAX_GIFT_DELAY <= now);
        for reference in table.delaying_gifts().iter().copied().take_while(|_| is_forcing).collect::<Vec<_>>() {
            let Some(export) = table.get(reference) else { continue };
            match export.queue.blocking_call().map(|call| call.position) {
                Some(position) => resume_call(context, table, CallName { reference, position }, Schedule::Forced),
                None if export.is_ready() => self.forced.push(reference),
                None => {}
            }
        }
    }
}

fn resume_call(context: &mut Context, table: &mut Exports, name: CallName, schedule: Schedule) {
    let previous = table.update_running_call(context, name, |call| std::mem::replace(&mut call.schedule, schedule));
    if previous == Some(Schedule::Suspended) {
        context.tables.outbox.emit(Event::RequestResumed(context.create_request_id(name)));
    }
}

/// Checks that the session's unacknowledged replies are below `multiple` times its share.
#[inline]
pub(super) fn check_reply_memory(context: &Context, multiple: usize) -> Result<(), LimitError> {
    // The buffer of the message channel takes up to twice its unacknowledged bytes.
    let byte_count = 2 * context.link.count_message_bytes() + context.streams.payload_bytes();
    if byte_count < MIN_REPLY_BYTES {
        return Ok(());
    }
    let maximum = context.config().max_buffered_bytes_per_peer;
    if byte_count >= multiple * maximum {
        return Limit::BufferedBytesPerPeer.check(byte_count + 1, maximum);
    }
    context.peer.account.check(0)
}
