//! Keeps a handler that waits for its silent caller from holding up that caller's gifts.
//!
//! The host cannot see what a handler awaits. So it ends all waits on the callbacks that the caller has passed through
//! the same reference, and on the references and streams that those have returned.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Context, Exports, StreamOwner};
use crate::link::Link;
use crate::rpc::ids::Route;
use crate::timers::MIN_ACKNOWLEDGEMENT_WAIT;
use crate::{ReferenceId, StreamError, Time};

/// The search for callbacks visits every reference, so it runs only this many times in a timeout.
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

/// Returns the timeout with which the waits on reference `id` must end, if the latest scan has found it and its host is
/// still silent. So no queued handler waits for the next scan.
#[inline]
pub(in crate::rpc) fn find_interruption(context: &Context, id: ReferenceId) -> Option<Duration> {
    let is_found = context.now() < context.tables.references[id].interrupted_until;
    let (timeout, silent_at) = is_found.then(|| compute_silence(context))?;
    (silent_at <= context.now()).then_some(timeout)
}

/// Ends the calls that were made on reference `id` since its last interruption. It need not have a route yet.
#[cold]
pub(in crate::rpc) fn interrupt_new_calls(context: &mut Context, id: ReferenceId) {
    if let Some(timeout) = find_interruption(context, id) {
        context.tables.expire_new_calls(id, timeout);
    }
}

/// Returns when to call it again.
#[inline(never)]
pub(super) fn interrupt_handlers(context: &mut Context, table: &mut Exports, scan_at: &mut Time) -> Time {
    let (now, key, (timeout, silent_at)) = (context.now(), context.link.key(), compute_silence(context));
    let mut next_check = now + timeout / SCANS_PER_TIMEOUT;
    if now < silent_at {
        return next_check.min(silent_at);
    }
    let mut numbers = BTreeSet::new();
    for number in table.delaying_gifts().clone() {
        let times = table.update(context, number, |export, context| export.interrupt_blocking_call(context, timeout));
        let Some(times @ [interrupted_at, _]) = times.flatten() else { continue };
        numbers.extend((interrupted_at <= now).then_some(number));
        next_check = times.into_iter().filter(|&time| now < time).fold(next_check, Time::min);
    }
    if now < *scan_at || numbers.is_empty() {
        return if now < *scan_at { next_check.min(*scan_at) } else { next_check };
    }
    *scan_at = next_check;
    let is_affected =
        |owner: Option<Route>| owner.is_some_and(|own| own.session == key && numbers.contains(&own.number));
    let mut ids = context.imports.list_references();
    while let Some(id) = ids.pop() {
        let Some(reference) = context.tables.references.get_mut(id).filter(|held| is_affected(held.callback_of)) else {
            continue;
        };
        reference.interrupted_until = now + 2 * timeout / SCANS_PER_TIMEOUT;
        // The session does not know the promises of unsent calls yet.
        ids.extend(reference.calls.unsent().filter_map(|call| context.tables.calls[call].promise));
        context.tables.expire_calls(id, timeout);
        context.tables.end_capacity_wait(id);
    }
    let streams = context.streams.iter().filter(|&(stream, owner)| match *owner {
        // The arguments of a call must arrive, since it keeps its position.
        StreamOwner::Call(call) | StreamOwner::Result(call, _) => {
            !context.tables.calls.is_unanswered(call)
                && is_affected(context.tables.calls.find_callback_owner(call, stream))
        }
        _ => false,
    });
    for stream in streams.map(|(stream, _)| stream).collect::<Vec<_>>() {
        context.fail_stream(stream, StreamError::Timeout { timeout });
    }
    next_check
}
