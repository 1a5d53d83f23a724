//! Keeps a handler that waits for its silent caller from holding up that caller's gifts.
//!
//! The host cannot see what a handler awaits. So it ends all waits on the callbacks that the caller has passed through
//! the same reference, and on the references and streams that those have returned.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Context, Exports, StreamOwner};
use crate::link::Link;
use crate::rpc::ids::Route;
use crate::{StreamError, Time};

/// The handlers may call back again, so the waits are ended this many times in a timeout.
const CHECKS_PER_TIMEOUT: u32 = 8;
/// A healthy peer may defer an acknowledgement for up to 3 s.
const MIN_ACKNOWLEDGEMENT_WAIT: Duration = Duration::from_secs(5);

/// Returns when to call it again.
#[inline(never)]
pub(super) fn interrupt_handlers(context: &mut Context, table: &mut Exports) -> Time {
    let (now, key, timeout) = (context.now(), context.link.key(), context.config().handoff_timeout / 2);
    let mut next_check = now + timeout / CHECKS_PER_TIMEOUT;
    // A peer that receives nothing is not suspect, since its own packets arrive.
    let unacknowledged_since = context.link.get().and_then(Link::unacknowledged_since);
    let mut silent_at = unacknowledged_since.map_or(Time::MAX, |since| since + timeout.max(MIN_ACKNOWLEDGEMENT_WAIT));
    if context.link.is_suspect() {
        silent_at = silent_at.min(context.link.last_arrival() + timeout);
    }
    if now < silent_at {
        return next_check.min(silent_at);
    }
    let mut numbers = BTreeSet::new();
    for number in table.delaying_gifts().clone() {
        match table
            .update(context, number, |export, context| export.interrupt_blocking_call(context, timeout))
            .flatten()
        {
            Some(deadline) if deadline <= now => _ = numbers.insert(number),
            deadline => next_check = next_check.min(deadline.unwrap_or(Time::MAX)),
        }
    }
    let is_affected =
        |owner: Option<Route>| owner.is_some_and(|own| own.session == key && numbers.contains(&own.number));
    for id in context.imports.list_references() {
        if context.tables.references.get(id).is_some_and(|reference| is_affected(reference.callback_of)) {
            context.tables.expire_calls(id, timeout);
        }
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
