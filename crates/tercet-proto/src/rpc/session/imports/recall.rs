//! Releases a promise at its callee only once its detached calls have reached the real host, or never will.

use super::Context;
use crate::ReferenceId;
use crate::rpc::lifecycle::Phase;
use crate::rpc::tables::{ImportMessage, Tables, Task};

/// Precedes the recall of the calls of promise `id` from this session.
pub(super) fn start_recall(context: &mut Context, id: ReferenceId) {
    let is_remote = !context.is_loopback();
    let Tables { references, calls, recalls, .. } = &mut *context.tables;
    let reference = &mut references[id];
    let last_detached = reference.calls.sent().map(|call| &calls[call]).rfind(|call| call.terms.is_detached());
    if let Some((call, route)) = last_detached.zip(reference.route.filter(|_| is_remote)) {
        recalls.insert(id, reference, route, call.position);
    }
}

/// Follows the calls and the `Accept` that the confirmed reference `id` has sent.
#[inline(never)]
pub(super) fn record_transmission(context: &mut Context, id: ReferenceId) {
    let Tables { references, recalls, .. } = &mut *context.tables;
    if recalls.get(id).is_some_and(|recall| recall.last_detached < references[id].import.next_position) {
        recalls.record_transmission(id, context.link.key(), context.link.get_unacknowledged_messages().end);
    }
}

/// Ends the recalls whose calls the peer has acknowledged.
#[inline(never)]
pub(super) fn end_delivered_recalls(context: &mut Context) {
    let offset = context.link.get_unacknowledged_messages().start;
    while let Some(id) = context.tables.recalls.find_delivered(context.link.key(), offset)
        && !context.peer.is_ended()
    {
        end_recall(context.tables, id);
    }
}

/// Ends the recall of reference `id` if its calls have ended, or wait for a host that has stopped.
#[inline(never)]
pub(in crate::rpc) fn advance_recall(tables: &mut Tables, id: ReferenceId) {
    let (Some(recall), reference) = (tables.recalls.get(id), &tables.references[id]) else { return };
    let first_call = reference.calls.sent().chain(reference.calls.unsent()).next();
    if reference.is_restoring || first_call.is_none_or(|call| recall.last_detached < tables.calls[call].position) {
        end_recall(tables, id);
    }
}

fn end_recall(tables: &mut Tables, id: ReferenceId) {
    // A shutdown fails the calls, so the later ones must not run either.
    if let Some(recall) = tables.recalls.remove(id).filter(|_| tables.phase != Phase::Closed) {
        let message = ImportMessage::ReleasePromise(recall.route.number, recall.certificates);
        tables.outbox.push(Task::Import(recall.route.session, message));
    }
}
