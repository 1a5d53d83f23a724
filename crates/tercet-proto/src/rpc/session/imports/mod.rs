//! The references that this node holds through one session, and the placeholders that the peer must resolve.

mod answers;
mod descriptors;
mod host_clock;
mod issuer;
mod presentation;
mod restart;
mod restoration;
mod sending;
mod wormhole;

use std::collections::BTreeMap;

pub(in crate::rpc) use self::answers::{fail_import, handle_frame};
pub(super) use self::descriptors::{receive_references, refuse_message};
pub(in crate::rpc) use self::host_clock::await_host_clock;
pub(in crate::rpc) use self::issuer::{bind_revokers, check_classes, has_issued, issue_certificate};
pub(in crate::rpc) use self::presentation::{poll_handshake, present_capability};
pub(super) use self::restart::HostRestart;
pub(in crate::rpc) use self::restart::withhold_gift;
pub(super) use self::restoration::find_dialed_generation;
pub(in crate::rpc) use self::restoration::restore_imports;
pub(in crate::rpc) use self::sending::{send_calls, send_next_call};
use super::backoff::Backoffs;
use super::{Context, StreamOwner};
use crate::identity::Incarnation;
use crate::lazy_box::LazyBox;
use crate::rpc::compare_counts;
use crate::rpc::frame::ExportFrame;
use crate::rpc::holder::{Capability, ExecutionBound, Import, SessionCredit, State};
use crate::rpc::ids::{PlaceholderNumber, ReferenceNumber, Route};
use crate::rpc::partition::{ImportMessage, Task};
use crate::small_map::SmallMap;
use crate::timings::HandoffClock;
use crate::*;

#[derive(Default)]
pub(in crate::rpc) struct Imports {
    entries: SmallMap<ReferenceNumber, ReferenceId>,
    last_number: ReferenceNumber,
    unconfirmed_count: u32,
    call_bytes: wormhole::CallBytes,
    /// References that wait for the end of the handshake before they choose a session, or later for a sign of the host.
    waiters: LazyBox<Vec<ReferenceId>>,
    pub(super) credit: SessionCredit,
    issuer: Option<Box<issuer::CertificateIssuer>>,
    placeholders: LazyBox<BTreeMap<PlaceholderNumber, ReferenceId>>,
    /// Some placeholder depends on the peer's `Resolve`, and not on a callee. Cleared with the last placeholder.
    awaits_resolve: bool,
    wormholes: LazyBox<Vec<presentation::Wormhole>>,
    backoffs: Backoffs,
    /// What the holders of the references were last told.
    is_suspect: bool,
    is_draining: bool,
    /// The last report to the draining host lacked the certificates of unsent gifts.
    is_report_incomplete: bool,
    /// Whether the peer is expected to host the result of the next promise. Otherwise the gift of that promise must
    /// not depend on reaching the peer. Present from the first `Confirm` on, when the peer can verify certificates.
    hosts_results: Option<bool>,
}

impl Imports {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns the state of the confirmed references.
    pub fn host_state(&self) -> ReferenceState {
        match (self.is_suspect, self.is_draining) {
            (true, _) => ReferenceState::Suspect,
            (false, true) => ReferenceState::Draining,
            (false, false) => ReferenceState::Healthy,
        }
    }

    pub fn expect_hosted_results(&mut self, is_expected: bool) {
        self.hosts_results = self.hosts_results.and(Some(is_expected));
    }

    /// Returns the references whose calls wait for the peer.
    pub(super) fn list_references(&self) -> Vec<ReferenceId> {
        self.entries.values().chain(self.placeholders.values()).copied().collect()
    }

    pub fn add_waiter(&mut self, id: ReferenceId) {
        if self.waiters.last() != Some(&id) {
            self.waiters.push(id);
        }
    }

    /// Assigns an import that has carried no call to another reference.
    pub fn reassign(&mut self, number: ReferenceNumber, id: ReferenceId) {
        self.entries.get_mut(&number).into_iter().for_each(|entry| *entry = id);
    }

    pub(super) fn is_idle(&self) -> bool {
        self.len() + self.placeholders.len() + self.issuer.as_ref().map_or(0, |issuer| issuer.revokers.len()) == 0
    }

    /// Returns until when an idle session stays open for the gifts of its promises.
    pub(super) fn get_promise_deadline(&self) -> Time {
        self.issuer.as_ref().map_or(Time::ZERO, |issuer| issuer.promise_deadline)
    }

    pub(super) fn is_awaiting_peer(&self) -> bool {
        let revocation_count = self.issuer.as_ref().map_or(0, |issuer| issuer.pending_revocations.len());
        self.credit.used_bytes() + revocation_count > 0 || self.unconfirmed_count > 0 || self.awaits_resolve
    }

    pub(super) fn next_backoff_deadline(&self) -> Option<Time> {
        self.backoffs.next_deadline()
    }

    fn allocate_number(&mut self) -> ReferenceNumber {
        self.last_number.0 += 2;
        self.last_number
    }

    fn remove_placeholder(&mut self, number: PlaceholderNumber) -> Option<ReferenceId> {
        let id = self.placeholders.take_value(&number);
        self.awaits_resolve &= !self.placeholders.is_empty();
        id
    }
}

/// Creates the first reference to a new local object, in the loopback session.
pub(super) fn insert_local(context: &mut Context, object_number: u64) -> (ReferenceId, ReferenceNumber) {
    let id = context.tables.create_reference(context.link.key(), State::Confirmed { is_open: true });
    context.tables.references[id].object = context.peer.create_object_id(object_number);
    let number = context.imports.allocate_number();
    insert_import(context, id, number);
    context.tables.references[id].clock = HandoffClock::LOCAL;
    (id, number)
}

pub(in crate::rpc) fn handle_message(context: &mut Context, message: ImportMessage) {
    match message {
        ImportMessage::Remove(number, import) => remove_import(context, number, *import),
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
            context.tables.fail_unrouted(id, error);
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
    update_suspicion(context);
    match context.peer.is_restarting() {
        true => _ = restart::advance_restart(context),
        false => restoration::release_withheld_calls(context),
    }
    issuer::update_shared_clock(context);
    host_clock::advance_clock_wait(context)
}

#[inline]
fn update_suspicion(context: &mut Context) {
    if context.imports.is_suspect != context.link.is_suspect() {
        context.imports.is_suspect = context.link.is_suspect();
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
            context.tables.report_host_failure(id);
            fail_import(context, id, error.clone(), ExecutionBound::None);
        } else {
            context.tables.handle_closed_port(id, peer);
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
            context.tables.report_host_failure(id);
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

fn list_imports(context: &Context) -> Vec<ReferenceId> {
    context.imports.entries.values().copied().collect()
}

/// Returns the name of reference `id`, unless it has left this session.
fn find_number(context: &Context, id: ReferenceId) -> Option<ReferenceNumber> {
    Some(context.tables.references[id].route.filter(|route| route.session == context.link.key())?.number)
}

/// Routes reference `id` through the session.
fn insert_import(context: &mut Context, id: ReferenceId, number: ReferenceNumber) {
    context.link.set_may_give(true);
    if !context.is_loopback() {
        context.tables.node.record_import();
    }
    let (session, reference) = (context.link.key(), &mut context.tables.references[id]);
    (reference.peer, reference.route) = (session, Some(Route { session, number }));
    reference.import.is_unconfirmed = !reference.is_confirmed() || reference.is_restoring;
    reference.import.is_session_reused = context.peer.info().is_some();
    if !reference.is_restoring {
        reference.clock.record_route(context.tables.now, reference.import.is_session_reused);
    }
    context.imports.unconfirmed_count += u32::from(reference.import.is_unconfirmed);
    context.imports.entries.insert(number, id);
    context.tables.outbox.schedule_reference(id);
}

/// Releases an import whose calls were answered or recalled.
fn remove_import(context: &mut Context, number: ReferenceNumber, mut import: Import) {
    context.imports.entries.remove(&number);
    context.imports.unconfirmed_count -= u32::from(import.is_unconfirmed);
    context.imports.credit.release_all(&mut import);
    issuer::announce_revokers(context);
    // A closing link would still deliver it, and the host would then discard calls that outlast the session.
    if !context.peer.is_ended() {
        context.send(&ExportFrame::Release { reference: number, certificates: import.certificates });
    }
}

/// Leaves reference `id` without a capability or a route, which may be in another session.
fn clear_target(context: &mut Context, id: ReferenceId) {
    let Some((Route { session, number }, import)) = context.tables.references[id].clear_target() else { return };
    match session == context.link.key() {
        true => remove_import(context, number, import),
        false => context.tables.outbox.push(Task::Import(session, ImportMessage::Remove(number, Box::new(import)))),
    }
}

/// Lets the selected lookups and certificates choose another session. No call was sent on them.
fn repeat_presentations(context: &mut Context, is_selected: impl Fn(bool, &Import) -> bool) {
    for id in list_imports(context) {
        let reference = &mut context.tables.references[id];
        let is_repeated = |capability: &mut _| is_selected(matches!(capability, Capability::Uri(_)), &reference.import);
        if let Some(capability) = reference.handoff.capability.take_if(is_repeated) {
            clear_target(context, id);
            context.tables.references[id].handoff.capability = Some(capability);
            context.tables.outbox.schedule_reference(id);
        }
    }
}

fn notify_watchers(context: &mut Context) {
    for &id in context.imports.entries.values() {
        if std::mem::take(&mut context.tables.references[id].is_watched) {
            context.tables.outbox.emit(Event::ReferenceChanged(id));
        }
    }
}
