//! Keeps a handler that waits for its silent caller from holding up that caller's gifts.
//!
//! The host cannot see what a handler awaits. So while a gift waits for a handler of a silent peer, its sessions are
//! *interrupted*: each wait for them ends, whether for a call, for a stream or for capacity.

use std::time::Duration;

use super::{Context, Exports, StreamOwner};
use crate::link::Link;
use crate::rpc::holder::operations::{capacity, delivery};
use crate::rpc::tables::HolderMessage;
use crate::timers::MIN_ACKNOWLEDGEMENT_WAIT;
use crate::{CallId, StreamError, StreamId, Time};

/// The search for waits visits every call and stream of the session, so it runs only this many times in a timeout.
const SCANS_PER_TIMEOUT: u32 = 8;

/// Returns the timeout of the waits for a silent peer, and from when this peer counts as one.
fn compute_silence(context: &Context) -> (Duration, Time) {
    let timeout = context.config().handoff_timeout / 2;
    // A peer that receives nothing is not suspect, since its own packets arrive.
    let unacknowledged_since = context.link.get().and_then(Link::unacknowledged_since);
    let mut silent_at = unacknowledged_since.map_or(Time::MAX, |since| since + timeout.max(MIN_ACKNOWLEDGEMENT_WAIT));
    if context.link.is_suspect() {
        silent_at = silent_at.min(context.link.last_arrival() + timeout);
    }
    (timeout, silent_at)
}

/// Returns the timeout with which a wait must end, if the session is interrupted.
#[inline]
pub(in crate::rpc) fn find_interruption(context: &Context) -> Option<Duration> {
    let (timeout, silent_at) = (context.now() < context.peer.interrupted_until).then(|| compute_silence(context))?;
    (silent_at <= context.now()).then_some(timeout)
}

/// Fails stream `id` if the session is interrupted and the application waits for that stream. Any other stream holds up no
/// handler, and may be the only copy of a detached call's data.
#[inline]
pub(in crate::rpc) fn interrupt_stream(context: &mut Context, id: StreamId) {
    if let Some(timeout) = find_interruption(context)
        && context.tables.streams.is_awaited(id)
    {
        context.fail_stream(id, StreamError::Timeout { timeout });
    }
}

/// Ends the wait for call `id` if the session is interrupted.
pub(in crate::rpc) fn interrupt_call(context: &mut Context, id: CallId) {
    if let Some(timeout) = find_interruption(context) {
        delivery::interrupt_call(context.tables, id, timeout);
    }
}

/// Cancels the handlers that gifts have waited for, and interrupts the peer's sessions. Returns when to call it again.
#[inline(never)]
pub(super) fn interrupt_handlers(context: &mut Context, table: &mut Exports) -> Time {
    let (now, (timeout, silent_at)) = (context.now(), compute_silence(context));
    let scan_interval = timeout / SCANS_PER_TIMEOUT;
    let mut next_check = now + scan_interval;
    if now < silent_at {
        return next_check.min(silent_at);
    }
    let mut is_interrupted = false;
    for number in table.delaying_gifts().clone() {
        let times = table.update(context, number, |export, context| export.cancel_blocking_call(context, timeout));
        let Some(times @ [interrupted_at, _]) = times.flatten() else { continue };
        is_interrupted |= interrupted_at <= now;
        next_check = times.into_iter().filter(|&time| now < time).fold(next_check, Time::min);
    }
    // The interruption outlasts one scan, so that it covers the next handler from its start.
    if is_interrupted && context.peer.interrupted_until <= now + scan_interval {
        let (giver, until) = (context.peer.node_id, now + 2 * scan_interval);
        interrupt_session(context, until);
        context.tables.outbox.broadcast(|| HolderMessage::InterruptPeer(giver, until));
    }
    next_check
}

/// Ends the waits for this session until `until`, whenever the peer is silent in it.
pub(in crate::rpc) fn interrupt_session(context: &mut Context, until: Time) {
    if context.peer.interrupted_until < until {
        context.peer.interrupted_until = until;
        find_interruption(context).into_iter().for_each(|timeout| end_waits(context, timeout));
    }
}

fn end_waits(context: &mut Context, timeout: Duration) {
    let mut ids = context.imports.list_references();
    while let Some(id) = ids.pop() {
        let Some(reference) = context.tables.references.get(id) else { continue };
        // The session does not know the promises of unsent calls yet.
        ids.extend(reference.calls.unsent().filter_map(|call| context.tables.calls[call].promise));
        for call in reference.calls.sent().chain(reference.calls.unsent()).collect::<Vec<_>>() {
            delivery::interrupt_call(context.tables, call, timeout);
        }
        capacity::end_capacity_wait(context.tables, id);
    }
    let is_awaited = |&(id, owner): &(StreamId, &StreamOwner)| {
        matches!(owner, StreamOwner::Result(..)) || context.tables.streams.is_awaited(id)
    };
    for id in context.streams.iter().filter(is_awaited).map(|(id, _)| id).collect::<Vec<_>>() {
        context.fail_stream(id, StreamError::Timeout { timeout });
    }
}
