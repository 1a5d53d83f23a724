//! The operations of the session that a reference is routed through: sending calls, and ending them.

use std::ops::Range;
use std::time::Duration;

use slotmap::Key;

use super::{calls, restorations};
use crate::rpc::call_terms::CallEvent;
use crate::rpc::holder::call::{Call, Content, Delivery};
use crate::rpc::holder::calls::Channel;
use crate::rpc::holder::execution_bound::ExecutionBound;
use crate::rpc::ids::Position;
use crate::rpc::message::MAX_INLINE_BYTES;
use crate::rpc::tables::{Tables, Task};
use crate::*;

/// Marks the first unsent call of its reference as sent. A recallable call keeps a copy of its content.
#[inline]
pub fn transmit_call(tables: &mut Tables, id: CallId, credit: usize, is_replayable: bool) -> Content {
    let call = &mut tables.calls.entries[id];
    let reference = &mut tables.references[call.reference];
    reference.must_accept |= call.delays_drain && !reference.is_confirmed();
    // Its session now waits for the acknowledgement.
    if reference.is_confirmed() && !call.terms.starts_timeout_with_handler() {
        tables.calls.set_drain_delay(id, false);
    }
    let call = &mut tables.calls.entries[id];
    let reference = &mut tables.references[call.reference];
    call.delivery = Delivery::Sent { credit, is_replayable, implies_accept: reference.is_confirmed() };
    call.clock.record_transmission(tables.now);
    call.earlier_wormhole_end = reference.import.wormhole_end;
    reference.calls.mark_sent();
    tables.budgets.update(call.peer, |usage| usage.unsent_bytes -= call.charge);
    tables.outbox.schedule_session(call.peer);
    let content = if reference.is_recallable() { call.content.clone() } else { call.content.take() };
    content.expect("an unsent call has its content")
}

/// Records that an `Accept` follows the calls that were sent unconfirmed, so that those run without this node.
pub fn record_acceptance(tables: &mut Tables, reference: ReferenceId) {
    for id in tables.references[reference].calls.sent() {
        let call = &tables.calls[id];
        if !call.lacks_accept() {
            return;
        }
        tables.calls.set_drain_delay(id, call.delays_drain && call.terms.starts_timeout_with_handler());
    }
}

/// Once the host has dropped a call of a reference, it learns which of the later ones are awaited.
pub fn record_drop(tables: &mut Tables, id: CallId) {
    let Call { reference, position, .. } = tables.calls[id];
    record_lost_call(tables, id);
    if !std::mem::replace(&mut tables.references[reference].calls.has_drops, true) {
        announce_awaited_calls(tables, reference, position.next()..Position(u64::MAX));
    }
}

/// Lets the detached call at `position` pass the awaited calls before it without a `Decide`, for which this node may not live.
pub(super) fn record_detachment(tables: &mut Tables, reference: ReferenceId, position: Position) {
    if tables.references[reference].is_promise() {
        tables.recalls.unannounced_promise = Some(reference);
    }
    let last_detached = &mut tables.references[reference].calls.last_detached;
    let start = std::mem::replace(last_detached, position.max(*last_detached));
    announce_awaited_calls(tables, reference, start..position);
}

fn announce_awaited_calls(tables: &mut Tables, reference: ReferenceId, positions: Range<Position>) {
    for id in tables.references[reference].calls.list_sent(positions) {
        let call = &mut tables.calls.entries[id];
        if call.terms.is_polled() {
            call.apply_event(&mut tables.outbox, CallEvent::Poll { tells_host: true });
        }
    }
}

fn record_lost_call(tables: &mut Tables, id: CallId) {
    let reference = &mut tables.references[tables.calls[id].reference];
    reference.calls.record_lost_call(&tables.calls[id]);
    reference.calls.lost_calls.take_if(|_| reference.conditional_gift_count == 0);
}

/// Removes a call from its reference's order and its peer's budget. Returns its credit; [`calls::end_call`] must follow.
#[inline]
pub fn unlist_call(tables: &mut Tables, id: CallId) -> usize {
    tables.calls.set_drain_delay(id, false);
    let call = &mut tables.calls.entries[id];
    tables.references[call.reference].calls.remove(&mut tables.calls.spare_lists, call);
    tables.budgets.release(tables.now, call.peer, call.usage());
    tables.outbox.schedule_session(call.peer);
    tables.outbox.schedule_reference(call.reference);
    let credit = call.credit();
    call.delivery = Delivery::Answered;
    credit
}

/// Whether another node has calls on `reference` as a promise, or on the promise of one of its calls.
pub fn has_sent_pipeline(tables: &Tables, reference: ReferenceId) -> bool {
    let has_calls = |promise: ReferenceId| {
        tables.references[promise].is_promise() && tables.references[promise].calls.sent().next().is_some()
    };
    let promises = tables.references[reference].calls.sent().filter_map(|id| tables.calls[id].promise);
    !tables.references[reference].is_local() && promises.chain([reference]).any(has_calls)
}

/// Whether any call that was sent may have run or may still run.
pub fn may_any_run(tables: &Tables, reference: ReferenceId, bound: ExecutionBound) -> bool {
    tables.references[reference].calls.sent().any(|id| tables.calls[id].may_run(bound))
}

/// Ends the sent calls that the host will not answer, and returns their credit. A call is `NotExecuted` only if
/// `bound` proves it.
pub fn fail_sent_calls(
    tables: &mut Tables,
    reference: ReferenceId,
    error: &ReferenceError,
    bound: ExecutionBound,
) -> usize {
    let first = if let ExecutionBound::FirstUnstarted(position) = bound { position } else { Position(0) };
    let ids = tables.references[reference].calls.sent().filter(|&id| tables.calls[id].position >= first);
    let mut credit = 0;
    for id in ids.collect::<Vec<_>>() {
        let error = match tables.calls[id].may_run(bound) {
            true => CallError::OutcomeUnknown(UnknownReason::BrokenReference(error.clone())),
            false => CallError::NotExecuted(RejectReason::BrokenReference(error.clone())),
        };
        credit += unlist_call(tables, id);
        calls::end_call(tables, id, Err(error));
    }
    credit
}

/// Ends the sent calls of a reference that outlasts its session. Later calls and gifts treat them as refused, since they
/// may never have run. Returns false and changes nothing if that breaks the reference, because nobody reads an error.
pub fn end_lost_calls(tables: &mut Tables, reference: ReferenceId, cause: &SessionError) -> bool {
    let ids: Vec<_> = tables.references[reference].calls.sent().collect();
    if ids.iter().any(|&id| tables.calls[id].terms.is_ignored()) {
        return false;
    }
    for id in ids {
        record_lost_call(tables, id);
        unlist_call(tables, id);
        calls::end_lost_call(tables, id, CallError::OutcomeUnknown(UnknownReason::SessionEnded(cause.clone())));
    }
    true
}

/// Cancels the running calls of a broken reference that no timeout would end.
pub fn abandon_unlimited_calls(tables: &mut Tables, reference: ReferenceId, error: &ReferenceError) {
    let ids = tables.references[reference].calls.sent().filter(|&id| tables.calls[id].deadline() == Time::MAX);
    for id in ids.collect::<Vec<_>>() {
        calls::abandon_call(
            tables,
            id,
            UnknownReason::BrokenReference(error.clone()),
            &StreamError::Broken(error.clone()),
        );
        tables.calls.entries[id].apply_event(&mut tables.outbox, CallEvent::Cancel);
    }
}

/// Whether no later call or gift depends on the call.
pub fn is_refusable(tables: &Tables, id: CallId) -> bool {
    let call = &tables.calls[id];
    !call.terms.is_detached() && tables.references[call.reference].calls.last_fence <= call.position
}

pub fn refuse_unsent_call(tables: &mut Tables, id: CallId, reason: RejectReason) {
    unlist_call(tables, id);
    calls::end_call(tables, id, Err(CallError::NotExecuted(reason)));
}

/// Takes back the calls that were sent to a callee which is not the host. Appends their promises to `promises`.
pub fn recall_calls(tables: &mut Tables, reference: ReferenceId, promises: &mut Vec<ReferenceId>) {
    for id in tables.references[reference].calls.sent() {
        let call = &mut tables.calls.entries[id];
        (call.delivery, call.yield_count) = (Delivery::Unsent, 0);
        call.clock.record_recall();
        tables.budgets.update(call.peer, |usage| usage.unsent_bytes += call.charge);
        tables.outbox.schedule_session(call.peer);
        promises.extend(call.promise);
        tables.calls.unarmed.push(id);
    }
    tables.references[reference].calls.mark_all_unsent();
}

/// Ends the application's wait for call `id` or its unsent streams, because its peer has been silent for `timeout`.
pub fn interrupt_call(tables: &mut Tables, id: CallId, timeout: Duration) {
    let Some(call) = tables.calls.entries.get(id) else { return };
    let error = StreamError::Timeout { timeout };
    if !call.terms.is_detached() {
        return calls::abandon_call(tables, id, UnknownReason::SilentGiver { silence: timeout }, &error);
    }
    for &stream in call.content.iter().flat_map(|content| &content.streams) {
        if tables.streams.is_awaited(stream) {
            tables.outbox.fail_stream(stream, error.clone());
        }
    }
}

/// Reports an unknown outcome for the awaited calls of `reference`. They still run, in order, if `peer` returns. The
/// unsent calls of a restorable reference wait for it, or for its successor.
pub fn handle_closed_port(tables: &mut Tables, reference: ReferenceId, peer: &PeerDescription) {
    let is_restorable = tables.references[reference].is_restorable();
    restorations::set_restoring(tables, reference, is_restorable);
    let list = &tables.references[reference].calls;
    let error = StreamError::Broken(ReferenceError::Session(SessionError::PortClosed(Box::new(peer.clone()))));
    let ids = list.sent().chain(list.unsent().take_while(|_| !is_restorable));
    for id in ids.filter(|&id| !tables.calls[id].terms.is_detached()).collect::<Vec<_>>() {
        calls::abandon_call(tables, id, UnknownReason::PortClosed(Box::new(peer.clone())), &error);
    }
}

/// While a stream or large payload is open, its timeout replaces the call's, unless that has a fixed deadline. A
/// payload that only a transfer scheduler has moved to a channel changes no timeout.
pub fn add_channel(tables: &mut Tables, id: CallId, stream: StreamId, payload_bytes: Option<usize>) {
    let call = &mut tables.calls.entries[id];
    let channel = Channel { stream, is_payload: payload_bytes.is_some() };
    tables.calls.channels.insert((id, stream.data().as_ffi()), channel);
    if payload_bytes.is_none_or(|byte_count| byte_count > MAX_INLINE_BYTES) {
        call.terms.record_result_transfer();
    }
    if payload_bytes.is_some() {
        call.clock.record_payload_start(&tables.references[call.reference].clock);
    }
    if call.has_late_timeout {
        tables.outbox.push(Task::SetStreamTimeout(stream, call.terms.timeout()));
    }
}

pub fn remove_channel(tables: &mut Tables, id: CallId, stream: StreamId, progress_at: Time, error: &StreamError) {
    tables.calls.channels.remove(&(id, stream.data().as_ffi()));
    let Some(call) = tables.calls.entries.get_mut(id) else { return };
    if call.terms.counts_progress() {
        call.progress_at = call.progress_at.max(progress_at);
    }
    if let Delivery::Sent { .. } = call.delivery {
        let list = &mut tables.references[call.reference].calls;
        list.progress_at = list.progress_at.max(progress_at);
    }
    tables.calls.unarmed.push(id);
    if let StreamError::Queued(cause) = error {
        calls::abandon_call(tables, id, UnknownReason::Queued(*cause), error);
    }
}
