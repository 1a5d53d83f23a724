//! Creates calls, and reports their outcomes.

use std::collections::BTreeMap;

use super::{gifts, new_timers, references, restorations};
use crate::io::SessionKey;
use crate::rpc::audit::compare_counts;
use crate::rpc::call_terms::{CallEvent, CallTerms, Transfer};
use crate::rpc::holder::call::{Call, Content, Delivery, Outcome, Usage};
use crate::rpc::holder::calls::{Calls, UnreadError};
use crate::rpc::holder::execution_bound::ExecutionBound;
use crate::rpc::holder::reference::State;
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::message::MAX_INLINE_BYTES;
use crate::rpc::tables::{Tables, Task};
use crate::timings::CallClock;
use crate::*;

/// Gives an admitted call the next position on `reference`. Returns it and its pipelined reference.
#[inline]
pub fn insert_call(
    tables: &mut Tables,
    reference: ReferenceId,
    call: OutgoingCall,
    charge: usize,
) -> (CallId, Option<ReferenceId>) {
    let OutgoingCall { method, metadata, message, timeout, returns_reference, prerequisites } = call;
    // Fences are taken first, so that they exclude the call that carries them.
    let gifts = gifts::fence_gifts(tables, message.references, message.lent_gifts);
    tables.references[reference].withdraw_gift_source();
    references::activate_reference(tables, reference);
    let peer = tables.references[reference].peer;
    let promise = returns_reference.then(|| references::create_reference(tables, peer, State::Promised));
    let transfer = match message.payload.len() {
        _ if !message.streams.is_empty() => Transfer::Streams,
        ..=MAX_INLINE_BYTES => Transfer::None,
        _ => Transfer::Payload,
    };
    let (list, terms) =
        (&tables.references[reference].calls, CallTerms::new(timeout, tables.config.call_timeout, transfer));
    let id = tables.calls.entries.insert(Call {
        reference,
        position: list.next_position,
        peer,
        charge,
        terms,
        content: Some(Content {
            method,
            metadata,
            payload: message.payload,
            streams: message.streams,
            gifts,
            prerequisites,
        }),
        promise: promise.inspect(|&promise| tables.references[promise].handle_count += 1),
        progress_at: tables.now,
        clock: CallClock::new(tables.now),
        ..Call::default()
    });
    tables.references[reference].calls.push(&mut tables.calls.spare_lists, id, charge);
    tables
        .budgets
        .update(peer, |usage| *usage += Usage { total_bytes: charge, unsent_bytes: charge, detached_count: 0 });
    tables.calls.pending_count += 1;
    new_timers::start_timer(tables, HolderTimer::Call(id), tables.now + terms.timeout());
    tables.outbox.schedule_reference(reference);
    tables.outbox.schedule_session(peer);
    (id, promise)
}

/// Ends a call that is no longer in its reference's order.
#[inline]
pub fn end_call(tables: &mut Tables, id: CallId, result: Result<IncomingMessage, CallError>) {
    // A broken reference already fails its later calls and gifts.
    let is_dropped =
        matches!(&result, Err(CallError::NotExecuted(reason)) if !matches!(reason, RejectReason::BrokenReference(_)));
    finish_call(tables, id, result, is_dropped);
}

/// Like [`end_call`], for a call that may never have run, although its reference continues.
#[cold]
pub(super) fn end_lost_call(tables: &mut Tables, id: CallId, error: CallError) {
    finish_call(tables, id, Err(error), true);
}

/// `is_dropped`: the later calls and gifts that depend on the call must not run.
#[inline]
fn finish_call(tables: &mut Tables, id: CallId, result: Result<IncomingMessage, CallError>, is_dropped: bool) {
    let call = &mut tables.calls.entries[id];
    debug_assert!(call.delivery == Delivery::Answered);
    call.delivery = Delivery::Ended;
    tables.holder_timers.disarm(&mut call.timer, HolderTimer::Call(id));
    let reason = if let Err(CallError::NotExecuted(reason)) = &result { Some(reason) } else { None };
    if let Some(content) = call.content.take() {
        let error = match reason {
            Some(RejectReason::BrokenReference(error)) => StreamError::Broken(error.clone()),
            Some(&RejectReason::Expired { timeout, .. }) => StreamError::Timeout { timeout },
            _ => StreamError::Stopped,
        };
        content.streams.into_iter().for_each(|stream| tables.outbox.fail_stream(stream, error.clone()));
        content.gifts.into_iter().for_each(|gift| gifts::release_outgoing_gift(tables, gift));
    }
    tables.calls[id].as_prerequisite.iter().for_each(|prerequisite| prerequisite.record_end(is_dropped));
    let is_unknown = matches!(result, Err(CallError::OutcomeUnknown(_)));
    tables.calls.break_promise(
        &mut tables.outbox,
        id,
        if is_unknown { ExecutionBound::None } else { ExecutionBound::NONE_STARTED },
    );
    match result {
        result if tables.calls[id].is_pending() => report_outcome(tables, id, result),
        Ok(late_result) => release_message(tables, late_result),
        Err(_) => {}
    }
    if is_dropped && let Some(error) = tables.calls.unread_errors.get_mut(&id) {
        error.is_dropped = true;
        tables.references[error.reference].calls.unread_drop_count += 1;
    }
    tables.calls.remove_if_finished(id);
}

/// Releases the references and streams of a message that the application will not see.
pub fn release_message(tables: &mut Tables, message: IncomingMessage) {
    message.references.into_iter().for_each(|id| references::release_reference(tables, id));
    message.streams.into_iter().for_each(|id| tables.outbox.push(Task::CloseStream(id)));
}

/// Compares the counters with the calls.
pub fn audit_calls(tables: &Tables, peers: &[SessionKey]) -> Result<(), String> {
    let mut usages = BTreeMap::<_, Usage>::new();
    tables.references.values().try_for_each(|reference| reference.audit_gift_source())?;
    for list in tables.references.values().map(|reference| &reference.calls) {
        let calls = || list.sent().chain(list.unsent()).map(|id| &tables.calls[id]);
        compare_counts("bytes of a reference's calls", list.byte_count, calls().map(|call| call.charge).sum())?;
        calls().for_each(|call| *usages.entry(call.peer).or_default() += call.usage());
    }
    for &peer in peers {
        compare_counts("calls to a peer", tables.budgets.usage(peer), usages.remove(&peer).unwrap_or_default())?;
    }
    let retained_count = tables.calls.iter().filter(|call| call.delays_drain && call.is_listed()).count();
    compare_counts("retained calls", tables.calls.retained_count, retained_count)?;
    restorations::audit_restorations(tables, peers)?;
    let pending_count = tables.calls.iter().filter(|call| call.is_pending()).count();
    compare_counts("pending calls", tables.calls.pending_count, pending_count)
}

/// Reports an unknown outcome. The call keeps its position, and is sent as cancelled if it is unsent.
pub(super) fn abandon_call(tables: &mut Tables, id: CallId, reason: UnknownReason, stream_error: &StreamError) {
    let Some(call) = tables.calls.find_pending(id) else { return };
    call.terms.apply_event(CallEvent::Cancel);
    tables.calls.fail_streams(&mut tables.outbox, id, stream_error);
    tables.calls.break_promise(&mut tables.outbox, id, ExecutionBound::None);
    report_outcome(tables, id, Err(CallError::OutcomeUnknown(reason)));
}

#[inline]
pub(super) fn report_outcome(tables: &mut Tables, id: CallId, result: Result<IncomingMessage, CallError>) {
    let Calls { entries, counters, pending_count, unread_errors, .. } = &mut tables.calls;
    let count = match result {
        Ok(_) => &mut counters.calls_completed,
        Err(CallError::NotExecuted(_)) => &mut counters.calls_not_executed,
        Err(CallError::OutcomeUnknown(_)) => &mut counters.calls_unknown,
    };
    *count += 1;
    *pending_count -= 1;
    let call = &mut entries[id];
    call.outcome = Outcome::Reported;
    if let (Err(error), false) = (&result, call.terms.is_ignored()) {
        let Call { reference, position, .. } = *call;
        let is_abandoned = call.delivery != Delivery::Ended;
        unread_errors
            .insert(id, UnreadError { reference, position, error: error.clone(), is_dropped: false, is_abandoned });
    }
    let held = tables.references.get(call.reference);
    let timings = call.clock.compute_timings(tables.now, held.map(|held| &held.clock));
    tables.timings.record(held.map_or(call.peer, |held| held.peer), Operation::Call, &timings);
    tables.outbox.emit(Event::CallEnded { call: id, result, timings });
}
