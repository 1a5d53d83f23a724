//! The timers of outgoing calls, and what happens to a call at its deadline.

use std::time::Duration;

use super::{calls, delivery};
use crate::rpc::call_terms::{CallEvent, compute_retention};
use crate::rpc::frame::CallUpdate;
use crate::rpc::holder::call::Call;
use crate::rpc::holder::execution_bound::ExecutionBound;
use crate::rpc::holder::timer::HolderTimer;
use crate::rpc::tables::{Tables, Task};
use crate::time::Timer;
use crate::{CallError, CallId, ReferenceId, RejectReason, StreamError, StreamId, Time, UnknownReason};

const CHECKS_PER_RETENTION: u32 = 16;

pub(super) fn handle_call_timeout(tables: &mut Tables, id: CallId) {
    let call = &mut tables.calls.entries[id];
    call.timer = Timer::default();
    match call.is_unsent() && call.terms.counts_progress() {
        true => tables.outbox.push(Task::CheckQueuedTransfer(id)),
        false => apply_deadline(tables, id),
    }
}

/// Returns the open channels of the calls before call `id` and whether each is a payload, unless that call has ended.
pub fn list_earlier_channels(tables: &Tables, id: CallId) -> Option<Vec<(StreamId, bool)>> {
    let list = &tables.references[tables.calls.entries.get(id).filter(|call| call.is_listed())?.reference].calls;
    Some(list.sent().flat_map(|id| tables.calls.list_channels(id)).collect())
}

/// A transfer that waits for credit makes progress with the transfers before it.
pub fn check_queued_transfer(tables: &mut Tables, id: CallId, progress_at: Time) {
    let call = &mut tables.calls.entries[id];
    call.progress_at = call.progress_at.max(progress_at).max(tables.references[call.reference].calls.progress_at);
    apply_deadline(tables, id);
}

/// Applies a report of progress from the handler of call `id`, which is listed.
pub fn restart_call_timeout(tables: &mut Tables, id: CallId) {
    let call = &mut tables.calls.entries[id];
    if call.terms.accepts_progress_reports() {
        (call.progress_at, tables.references[call.reference].calls.progress_at) = (tables.now, tables.now);
    }
}

/// Ends a call whose handler the host has cancelled after `timeout`. Even if the program has raised that since, the
/// handler was told that nobody reads its result.
pub fn handle_overdue_call(tables: &mut Tables, id: CallId, timeout: Duration, is_for_gift: bool) {
    // A frame's durations have whole microseconds.
    let timeout =
        Some(tables.calls[id].terms.timeout()).filter(|own| own.as_micros() == timeout.as_micros()).unwrap_or(timeout);
    tables.calls.set_drain_delay(id, false);
    tables.calls.break_promise(&mut tables.outbox, id, ExecutionBound::None);
    let reason =
        if is_for_gift { UnknownReason::SilentGiver { silence: timeout } } else { UnknownReason::Timeout { timeout } };
    calls::abandon_call(tables, id, reason, &StreamError::Timeout { timeout });
}

fn apply_deadline(tables: &mut Tables, id: CallId) {
    if let Some(deadline) = check_deadline(tables, id) {
        tables.holder_timers.arm(&mut tables.calls.entries[id].timer, HolderTimer::Call(id), deadline);
    }
}

/// Ends the call if its time is up. Returns when to check again.
fn check_deadline(tables: &mut Tables, id: CallId) -> Option<Time> {
    let call = &tables.calls[id];
    if call.terms.counts_progress() && tables.calls.list_channels(id).next().is_some() {
        return None;
    }
    if tables.now < call.deadline() {
        return Some(call.deadline());
    }
    // A large result can outlast its reference.
    let blocked_by = tables.references.get(call.reference).and_then(|held| held.calls.find_blocker(call.position));
    let (timeout, is_unsent) = (call.terms.timeout(), call.is_unsent());
    if is_unsent && delivery::is_refusable(tables, id) {
        delivery::refuse_unsent_call(tables, id, RejectReason::Expired { timeout, blocked_by });
        return None;
    }
    delay_drain(tables, id);
    let reason =
        blocked_by.map_or(UnknownReason::Timeout { timeout }, |method| UnknownReason::Blocked { timeout, method });
    expire_call(tables, id, reason);
    is_unsent.then(|| retain_unsent_call(tables, id))
}

/// Lets a drain wait for a call that is about to get its outcome, but still needs this node in order to run.
fn delay_drain(tables: &mut Tables, id: CallId) {
    let call = &tables.calls[id];
    let is_required = call.is_pending() && call.is_listed() && call.terms.is_detached();
    if is_required && call.lacks_accept() {
        tables.references[call.reference].must_accept = true;
        tables.outbox.schedule_reference(call.reference);
    }
    if call.is_unsent() || (is_required && (call.lacks_accept() || call.terms.starts_timeout_with_handler())) {
        tables.calls.set_drain_delay(id, true);
    }
}

/// Reports the timeout of a call that keeps its position.
fn expire_call(tables: &mut Tables, id: CallId, reason: UnknownReason) {
    let call @ &Call { terms, .. } = &tables.calls[id];
    // Its timeout has not started at the host, so it runs uncancelled, and the detached calls on its promise after it.
    let is_suspended = call.is_listed() && terms.keeps_streams() && (call.is_unsent() || !terms.has_streams());
    let is_pending = call.is_pending();
    if !is_suspended || !call.promise.is_some_and(|promise| has_detached_calls(tables, promise)) {
        tables.calls.break_promise(&mut tables.outbox, id, ExecutionBound::None);
    }
    if !is_suspended {
        if is_pending {
            tables.calls.fail_streams(&mut tables.outbox, id, &StreamError::Timeout { timeout: terms.timeout() });
        }
        tables.calls.entries[id].apply_event(&mut tables.outbox, CallEvent::Expire);
    }
    if is_pending {
        calls::report_outcome(tables, id, Err(CallError::OutcomeUnknown(reason)));
    }
}

fn has_detached_calls(tables: &Tables, id: ReferenceId) -> bool {
    let list = &tables.references[id].calls;
    list.sent().chain(list.unsent()).any(|id| tables.calls[id].terms.is_detached())
}

/// Keeps an expired call that a gift or a later call must not overtake, and asks the host to break its
/// reference if that is stalled. Only the host knows when the call ahead has started, and what a gift waits for.
fn retain_unsent_call(tables: &mut Tables, id: CallId) -> Time {
    let (now, Call { reference, position, terms, progress_at, .. }) = (tables.now, &tables.calls.entries[id]);
    let (list, retention) =
        (&mut tables.references[*reference].calls, compute_retention(&tables.config, terms.timeout()));
    let deadline = list.progress_at.max(*progress_at) + retention;
    if now < deadline {
        return deadline;
    }
    // An earlier call that is still awaited has a timeout of its own.
    if list.first_unsent() == Some(id)
        && list.find_first_pending(|id| tables.calls.entries[id].is_pending()) > *position
        && tables.references[*reference].is_confirmed()
        && !tables.references[*reference].is_restoring
    {
        tables.outbox.push(Task::UpdateCall(*reference, *position, CallUpdate::CheckRetention(terms.timeout())));
    }
    now + retention / CHECKS_PER_RETENTION
}
