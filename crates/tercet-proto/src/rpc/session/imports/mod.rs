//! The references that this node holds through one session, and the placeholders that the peer must resolve.

mod answers;
mod descriptors;
mod host_clock;
mod issuer;
mod presentation;
mod recall;
mod restart;
mod restoration;
mod routes;
mod sending;
mod wormhole;

pub(in crate::rpc) use self::answers::{fail_import, handle_frame};
pub(super) use self::descriptors::{receive_references, refuse_message};
pub(in crate::rpc) use self::host_clock::await_host_clock;
pub(in crate::rpc) use self::issuer::{bind_revokers, check_classes, has_issued, issue_certificate};
pub(in crate::rpc) use self::presentation::{poll_handshake, present_capability};
pub(in crate::rpc) use self::recall::advance_recall;
pub(in crate::rpc) use self::restart::withhold_gift;
pub(in crate::rpc) use self::restoration::{expedite_import, probe_silent_host, restore_imports};
pub(super) use self::restoration::{find_dialed_generation, record_mapping};
use self::routes::{insert_import, list_imports, notify_watchers, remove_import, repeat_presentations};
pub(in crate::rpc) use self::sending::{send_calls, send_next_call};
use super::{Context, StreamOwner};
use crate::identity::Incarnation;
use crate::rpc::audit::compare_counts;
use crate::rpc::frame::ExportFrame;
use crate::rpc::holder::operations::{delivery, references};
use crate::rpc::holder::{ExecutionBound, State};
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::tables::ImportMessage;
use crate::timings::HandoffClock;
use crate::*;

/// Creates the first reference to a new local object, in the loopback session.
pub(super) fn insert_local(context: &mut Context, object_number: u64) -> (ReferenceId, ReferenceNumber) {
    let id = references::create_reference(context.tables, context.link.key(), State::Confirmed { is_open: true });
    context.tables.references[id].object = context.peer.create_object_id(object_number);
    let number = context.imports.allocate_number();
    insert_import(context, id, number);
    context.tables.references[id].clock = HandoffClock::LOCAL;
    (id, number)
}

pub(in crate::rpc) fn handle_message(context: &mut Context, message: ImportMessage) {
    match message {
        ImportMessage::Remove(number, import) => remove_import(context, number, *import),
        ImportMessage::ReleasePromise(reference, certificates) => {
            routes::send_release(context, reference, certificates);
            context.peer.require_delivery(&context.link);
        }
        ImportMessage::RemovePlaceholder(number) => _ = context.imports.remove_placeholder(number),
        ImportMessage::RequestResolve(number) => {
            context.imports.awaits_resolve = !context.imports.placeholders.is_empty();
            context.send(&ExportFrame::RequestResolve(number));
        }
        ImportMessage::ReleaseRevoker(revoker) => issuer::remove_revoker(context, revoker, None),
        ImportMessage::SendRevocation { revoker, last_expiry, serials } => {
            context.imports.issuer.get_or_insert_default().pending_revocations.insert(revoker);
            context.send(&ExportFrame::Revoke { revoker, last_expiry, serials });
            context.peer.require_delivery(&context.link);
        }
        ImportMessage::ExpediteRestoration(id) => _ = restoration::expedite_import(context, id),
        ImportMessage::EndObsoleteSession => context.link.fail(SessionError::Reset),
        ImportMessage::ReportHostFailure(host) => _ = context.send(&ExportFrame::HostFailed(host)),
    }
}

/// The session's credit has grown, and streams can be opened.
pub(super) fn handle_established(context: &mut Context) {
    if let Some(dial) = &context.peer.dial {
        context.link.verify_peer_time(context.tables.now - dial.started_at);
    }
    for &id in context.imports.entries.values() {
        context.tables.references[id].clock.record_route(context.tables.now, true);
    }
    if let Some(generation) = find_dialed_generation(context) {
        restore_imports(context, generation);
    }
    let waiters = std::mem::take(&mut context.imports.waiters);
    context.imports.entries.values().chain(waiters.iter()).for_each(|&id| context.tables.outbox.schedule_reference(id));
}

/// Fails the waiting certificates that a refusal shows to be stale, each of which would delay the others by a handshake.
pub(super) fn refuse_waiters(context: &mut Context, incarnation: Incarnation, host_time: Time) {
    for &id in context.imports.waiters.iter() {
        let reference = context.tables.references.get(id).filter(|reference| !reference.is_recallable());
        let waiter = reference.and_then(|reference| reference.capability()).zip(context.peer.dial.as_deref());
        if let Some(error) = waiter.and_then(|(waiter, dial)| dial.infer_refusal(waiter, incarnation, host_time)) {
            references::fail_unrouted(context.tables, id, error);
        }
    }
}

/// Returns when the wait for the host's clock needs another call.
#[inline]
pub(super) fn advance(context: &mut Context) -> Option<Time> {
    let Context { imports, tables, .. } = context;
    imports.credit.poll_waiter().inspect(|&id| tables.outbox.schedule_reference(id));
    imports.backoffs.advance(tables);
    if context.peer.info().is_some() {
        presentation::send_remaining_wormholes(context);
    }
    if context.imports.is_report_incomplete && !issuer::has_unsent_gifts(context) {
        issuer::report_certificates(context, false);
    }
    if !context.tables.recalls.is_empty() {
        recall::end_delivered_recalls(context);
    }
    update_suspicion(context);
    match context.peer.is_restarting() {
        true => _ = restart::advance_restart(context),
        false => restoration::release_withheld_calls(context),
    }
    if context.peer.extras.restoration_queue.is_some() {
        restoration::present_tokens(context);
    }
    issuer::update_shared_clock(context);
    host_clock::advance_clock_wait(context)
}

#[inline]
fn update_suspicion(context: &mut Context) {
    if context.imports.is_suspect != context.link.is_suspect_host() {
        context.imports.is_suspect = context.link.is_suspect_host();
        notify_watchers(context);
        if context.imports.is_suspect {
            // The name in a URI may lead to another process by now.
            repeat_presentations(context, |is_lookup, _| is_lookup);
            restoration::watch_host_name(context);
        } else if !context.peer.is_ended() {
            restoration::resume_references(context);
        }
    }
}

/// Ends the handoffs, calls and streams that wait for `peer`. Confirmed references stay, since it may be alive.
pub(super) fn handle_closed_port(context: &mut Context, peer: &PeerDescription) {
    update_suspicion(context);
    let error = ReferenceError::Session(SessionError::PortClosed(Box::new(peer.clone())));
    repeat_presentations(context, |is_lookup, _| is_lookup);
    for id in list_imports(context) {
        let reference = &context.tables.references[id];
        if reference.import.is_unconfirmed && !reference.is_restorable() {
            references::report_host_failure(context.tables, id);
            fail_import(context, id, error.clone(), ExecutionBound::None);
        } else {
            delivery::handle_closed_port(context.tables, id, peer);
        }
    }
    descriptors::fail_placeholders(context, &error);
    let streams = context.streams.iter().filter(|(_, owner)| match **owner {
        StreamOwner::Call(call) => !context.tables.calls.is_unanswered(call),
        StreamOwner::Result(..) => true,
        _ => false,
    });
    for stream in streams.map(|(stream, _)| stream).collect::<Vec<_>>() {
        context.fail_stream(stream, StreamError::Broken(error.clone()));
    }
}

/// Breaks the references, placeholders and revokers of a session that has ended, unless they can be restored.
pub(super) fn fail_all(context: &mut Context, error: &ReferenceError) {
    use SessionError::*;
    repeat_presentations(context, |is_lookup, import| match error {
        ReferenceError::Session(Idle | Restarted) => true,
        ReferenceError::Session(LeaseExpired { .. }) => is_lookup,
        ReferenceError::Session(Reset) => is_lookup || import.is_session_reused,
        ReferenceError::Session(Shutdown | PortClosed(_)) => is_lookup && import.is_session_reused,
        _ => false,
    });
    restoration::handle_failed_handshake(context, error);
    restoration::suspend_imports(context, error);
    let bound = match error {
        _ if context.peer.info().is_some() => ExecutionBound::None,
        ReferenceError::Session(NoUsableAddress | UnusableAddresses(_) | PeerNotAllowed(_)) => {
            ExecutionBound::NONE_STARTED
        }
        _ => ExecutionBound::OnlyFirstMessage,
    };
    for id in list_imports(context) {
        if matches!(error, ReferenceError::HostRestarted | ReferenceError::Session(Reset | PortClosed(_))) {
            references::report_host_failure(context.tables, id);
        }
        fail_import(context, id, error.clone(), bound);
    }
    descriptors::fail_placeholders(context, error);
    while let Some(&revoker) = context.imports.issuer.as_ref().and_then(|issuer| issuer.revokers.first()) {
        issuer::remove_revoker(context, revoker, Some(error));
    }
    std::mem::take(&mut context.imports.waiters).iter().for_each(|&id| context.tables.outbox.schedule_reference(id));
}

pub(super) fn audit(context: &Context) -> Result<(), String> {
    let references = || context.imports.entries.values().map(|&id| &context.tables.references[id]);
    let credit = references().flat_map(|held| held.calls.sent()).map(|id| context.tables.calls[id].credit()).sum();
    compare_counts("credit in use", context.imports.credit.used_bytes(), credit)?;
    let unconfirmed_count = references().filter(|held| held.import.is_unconfirmed).count();
    compare_counts("unconfirmed imports", context.imports.unconfirmed_count as usize, unconfirmed_count)
}
