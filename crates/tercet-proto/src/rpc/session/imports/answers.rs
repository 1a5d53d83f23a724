//! The host's answers to presentations and calls.

use super::descriptors::{abandon_speculation, handle_resolve, receive_references, refuse_message, resolve_promise};
use super::routes::{find_number, notify_watchers};
use super::{Context, issuer, restart, restoration};
use crate::rpc::frame::{ExportFrame, ImportFrame, encode_with_prefix};
use crate::rpc::holder::operations::{calls, deadlines, delivery, references, truncation};
use crate::rpc::holder::{Capability, ExecutionBound, State};
use crate::rpc::ids::{CallName, DependencyRelease, Position};
use crate::rpc::message::{Message, Payload, compute_charge};
use crate::rpc::session::context::{StreamOwner, create_stream_terms};
use crate::rpc::tables::{HolderMessage, Tables};
use crate::stream::ChannelKind;
use crate::timings::HostReport;
use crate::*;

/// Returns `None` for a frame that names something which no longer exists.
#[inline]
pub(in crate::rpc) fn handle_frame(context: &mut Context, frame: ImportFrame) -> Option<()> {
    let Context { imports, tables, .. } = context;
    match frame {
        ImportFrame::Confirm { reference, object_number, is_open, interface, has_imports, wait } => {
            imports.hosts_results.get_or_insert(!has_imports);
            let id = *imports.entries.get(&reference)?;
            let reference = &mut tables.references[id];
            match reference.state {
                State::Confirmed { is_open: false } => reference.calls.blocker = None,
                State::Confirmed { .. } if reference.import.is_unconfirmed => {
                    reference.object = context.peer.create_object_id(object_number);
                }
                State::Waiting | State::Unconfirmed { .. } => {
                    let is_lookup = matches!(reference.handoff.capability, Some(Capability::Uri(_)));
                    reference.interface = (is_lookup && !interface.is_empty()).then(|| interface.into());
                    reference.object = context.peer.create_object_id(object_number);
                    reference.clock.record_report(wait);
                }
                _ => return None,
            }
            imports.unconfirmed_count -= u32::from(std::mem::take(&mut reference.import.is_unconfirmed));
            references::confirm_reference(tables, id, is_open);
            if tables.references[id].is_restoring {
                restoration::finish_restoration(context, id);
            }
        }
        ImportFrame::Break { reference, error, first_unstarted } => {
            let id = *imports.entries.get(&reference)?;
            if matches!(error, ReferenceError::LoadFailed(_) | ReferenceError::Limit(_))
                && restoration::repeat_restoration(context, id, &error).is_some()
            {
                return Some(());
            }
            let tables = &*context.tables;
            let is_truncation = tables.references[id].is_confirmed()
                && matches!(
                    error,
                    ReferenceError::CallDropped | ReferenceError::IncompleteCall | ReferenceError::Limit(_)
                );
            match first_unstarted {
                // The end of the session follows.
                _ if error == ReferenceError::Session(SessionError::Shutdown)
                    && tables.references[id].is_restorable() => {}
                Some(position) if is_truncation => truncate_import(context, id, position, error),
                Some(position) => fail_import(context, id, error, ExecutionBound::FirstUnstarted(position)),
                None => fail_import(context, id, error, ExecutionBound::OnlyFirstMessage),
            }
        }
        ImportFrame::RequestAccept(number) => {
            if tables.references[*imports.entries.get(&number)?].is_confirmed() {
                context.send(&ExportFrame::Accept(number));
            }
        }
        ImportFrame::Reply { call, resolves_promise, message, report } => {
            handle_reply(context, call, resolves_promise, message, report)
        }
        ImportFrame::Failure { call, error, report } => {
            let id = take_answered_call(context, call, false)?;
            context.tables.calls.record_host_report(id, report);
            context.tables.calls.break_promise(&mut context.tables.outbox, id, ExecutionBound::NONE_STARTED);
            calls::end_call(context.tables, id, Err(error));
        }
        ImportFrame::Dropped { call, reason, stops_queue } => handle_dropped(context, call, reason, stops_queue),
        ImportFrame::Blocked { call: CallName { reference, position }, method } => {
            tables.references[*imports.entries.get(&reference)?].calls.blocker = Some(Box::new((position, method)));
        }
        ImportFrame::Overdue { call, timeout, is_for_gift } => {
            let id = tables.references[*imports.entries.get(&call.reference)?].calls.find_sent(call.position)?;
            deadlines::handle_overdue_call(tables, id, timeout, is_for_gift);
        }
        ImportFrame::Progress(call) => {
            let id = tables.references[*imports.entries.get(&call.reference)?].calls.find_sent(call.position)?;
            deadlines::restart_call_timeout(tables, id);
        }
        ImportFrame::Overloaded(delay) => tables.budgets.record_overload(tables.now, context.link.key(), delay),
        ImportFrame::Revoked(revoker) if tables.revokers.is_revoked(revoker) == Some(false) => {}
        ImportFrame::Revoked(revoker) => issuer::remove_revoker(context, revoker, None),
        ImportFrame::Resolve { placeholder, descriptor } => handle_resolve(context, placeholder, descriptor),
        ImportFrame::SilentHost { placeholder, host } => {
            if references::report_silent_host(tables, *imports.placeholders.get(&placeholder)?, host) {
                tables.outbox.broadcast(|| HolderMessage::ProbeHost(host));
            }
        }
        ImportFrame::DialBack(handshake) => {
            let (address, round_trip) = (context.link.get_dialed_address()?, context.link.round_trip());
            tables
                .outbox
                .post_to_acceptor(context.peer.node_id, HolderMessage::DialBack { handshake, address, round_trip });
        }
        ImportFrame::Name(name) => context.peer.extras.name = name[..name.floor_char_boundary(MAX_NAME_BYTES)].into(),
        ImportFrame::HasPeerFilter => imports.has_peer_filter = true,
        ImportFrame::Class { reference, index } => {
            tables.references[*imports.entries.get(&reference)?].import.class_index = index
        }
        ImportFrame::SelectableClasses(names) => context.peer.extras.selectable_classes = Some(names.into()),
        ImportFrame::RestoreCredential(frame) => restoration::store_credential(context, *frame)?,
        ImportFrame::GiverCredential(frame) => restoration::store_giver_credential(context, *frame)?,
        ImportFrame::RestoreToken { reference, token } => restoration::store_token(context, reference, token)?,
        ImportFrame::Restarting { attempt, has_record } => restart::handle_restarting(context, attempt, has_record),
        ImportFrame::RestartCancelled => restart::handle_cancellation(context)?,
        ImportFrame::Draining if imports.is_draining => {}
        ImportFrame::Draining => {
            imports.is_draining = true;
            notify_watchers(context);
            issuer::handle_drain(context);
        }
    }
    Some(())
}

/// Breaks reference `id` for good, unless it is the gift of a promise and has another way to its host.
pub(in crate::rpc) fn fail_import(
    context: &mut Context,
    id: ReferenceId,
    error: ReferenceError,
    bound: ExecutionBound,
) {
    // The failure of another import may have recalled this one.
    if find_number(context, id).is_none() {
        return;
    }
    let Context { imports, tables, .. } = context;
    if tables.references[id].handoff.speculation.is_some() && !delivery::may_any_run(tables, id, bound) {
        return abandon_speculation(context, id, error);
    }
    let last_start = compute_last_start(tables, id, &error, bound);
    let reference = &mut tables.references[id];
    reference.relies_on_clock |= last_start.is_some() && reference.error().is_none();
    let (credit, import) = (delivery::fail_sent_calls(tables, id, &error, bound), &mut tables.references[id].import);
    imports.unconfirmed_count -= u32::from(std::mem::take(&mut import.is_unconfirmed));
    imports.credit.release(import, credit);
    imports.credit.cancel_request(import);
    delivery::abandon_unlimited_calls(tables, id, &error);
    references::fail_reference(tables, id, error, last_start.unwrap_or(Time::ZERO));
}

/// Breaks a confirmed reference from `position` on, from where the host has discarded its calls.
fn truncate_import(context: &mut Context, id: ReferenceId, position: Position, error: ReferenceError) {
    let credit = delivery::fail_sent_calls(context.tables, id, &error, ExecutionBound::FirstUnstarted(position));
    context.imports.credit.release(&mut context.tables.references[id].import, credit);
    truncation::truncate_reference(context.tables, id, position, error);
}

/// Returns the time from which the host starts no call of a handoff that ends with `error`, or `None` if that is
/// proven without comparing clocks.
fn compute_last_start(tables: &Tables, id: ReferenceId, error: &ReferenceError, bound: ExecutionBound) -> Option<Time> {
    use ReferenceError::*;
    use SessionError::{LocalShutdown, Reset, Shutdown};
    let may_run = |bound| delivery::may_any_run(tables, id, bound);
    // The call behind a promise may still run, and with it the calls through the promise's gifts.
    let reference = &tables.references[id];
    if bound == ExecutionBound::None && (reference.is_promise() || reference.import.certificates.count > 0) {
        return Some(Time::MAX);
    }
    if matches!(bound, ExecutionBound::FirstUnstarted(_)) || !may_run(bound) {
        return None;
    }
    let last_start = match reference.state {
        State::Unconfirmed { last_start } if last_start < Time::MAX => last_start,
        _ => return Some(Time::MAX),
    };
    match error {
        Session(LocalShutdown) => Some(Time::MAX),
        // A host starts no such call after the end of its session, so only a copy of the first message could.
        Session(Reset) if !may_run(ExecutionBound::OnlyFirstMessage) => None,
        Session(Shutdown) | HostRestarted | WrongRecipient | CertificateExpired => None,
        // These prove nothing about the calls.
        Session(_) | Limit(_) | CallDropped | Unrecognized(_) => Some(last_start),
        HandoffTimeout { .. } | FenceNotReached | InvalidCertificate | AlreadyRedeemed | NotPublished | NotLocal => {
            Some(Time::ZERO)
        }
        Revoked | GiftExpired | OnwardGiftForbidden | PipelineFailed | IncompleteCall => Some(Time::ZERO),
        InterfaceMismatch { .. } | UnknownGrantMethod { .. } | RevocationTimeout { .. } => Some(Time::ZERO),
        RestoreRefused | RestoreTimeout { .. } | ObjectNotFound | LoadFailed(_) | NoStateDirectory => Some(Time::ZERO),
        ClassNotSelectable { .. } | ClassesUnsupported(_) | Restricted => Some(Time::ZERO),
    }
}

/// Takes the call that an answer names out of its reference's order. The caller must end it.
#[inline]
fn take_answered_call(context: &mut Context, call: CallName, is_dropped: bool) -> Option<CallId> {
    let (id, tables) = (*context.imports.entries.get(&call.reference)?, &mut *context.tables);
    let reference = &mut tables.references[id];
    // Only the host answers calls, and a promise's callee may not be it.
    let call_id = reference.calls.find_sent(call.position).filter(|_| !reference.is_promise())?;
    match is_dropped {
        true => delivery::record_drop(tables, call_id),
        false => (reference.calls.progress_at, reference.calls.blocker) = (tables.now, None),
    }
    let credit = delivery::unlist_call(tables, call_id);
    context.imports.credit.release(&mut tables.references[id].import, credit);
    context.peer.outgoing_latency.add_sample(tables.now - tables.calls[call_id].progress_at);
    Some(call_id)
}

#[inline]
fn handle_reply(
    context: &mut Context,
    call: CallName,
    resolves_promise: bool,
    mut message: Message,
    report: Option<HostReport>,
) {
    let Some(id) = take_answered_call(context, call, false) else {
        return refuse_message(context, &mut message, StreamError::Stopped);
    };
    context.tables.calls.record_host_report(id, report);
    let import = &context.tables.references[context.tables.calls[id].reference].import;
    context.imports.backoffs.find_backoff(import).into_iter().for_each(|backoff| backoff.record_result());
    let mut admission = Limit::MessageBytes.check(message.payload.len(), context.config().max_message_bytes);
    if message.stream_count > 0 {
        admission = admission.and(context.peer.account.check(compute_charge(0, 0, message.stream_count)));
    }
    if let Err(error) = admission {
        refuse_message(context, &mut message, StreamError::Broken(error.into()));
        let error = CallError::OutcomeUnknown(UnknownReason::InvalidResult(error.to_string()));
        return calls::end_call(context.tables, id, Err(error));
    }

    let mut result = IncomingMessage::default();
    if !message.references.is_empty() {
        if resolves_promise && let Some(promise) = context.tables.calls.take_promise(id) {
            resolve_promise(context, promise, message.references.remove(0));
            result.references.push(promise);
        }
        result.references.extend(receive_references(context, &mut message));
    }
    let terms = create_stream_terms(call.reference, false, context.tables.calls[id].terms.timeout());
    for _ in 0..message.stream_count {
        let stream = context.open_channel(ChannelKind::RecvStream, terms, StreamOwner::Call(id));
        delivery::add_channel(context.tables, id, stream, None);
        result.streams.push(stream);
    }
    match message.payload {
        Payload::Inline(bytes) => {
            calls::end_call(context.tables, id, Ok(IncomingMessage { payload: bytes.into(), ..result }))
        }
        Payload::Channel { length } => {
            let owner = StreamOwner::Result(id, Box::new(result));
            let stream = context.open_channel(ChannelKind::RecvPayload(length), terms, owner);
            delivery::add_channel(context.tables, id, stream, Some(length));
        }
    }
}

/// Skips a call that the host did not execute if the program can read its error, and otherwise breaks the reference.
#[cold]
fn handle_dropped(context: &mut Context, call: CallName, reason: RejectReason, stops_queue: bool) {
    let Some(id) = take_answered_call(context, call, true) else {
        // The reference has broken.
        let (dependency_release, last_expiry) = (DependencyRelease::NONE, Time::MAX);
        context.send(&ExportFrame::Decide { call, is_skipped: false, dependency_release, last_expiry });
        return;
    };
    // Only `find_refused_name` sends such a name.
    let reason = match reason {
        RejectReason::Limit(LimitError { limit: Limit::MethodNameBytes, .. }) => RejectReason::PrerequisiteDropped,
        reason => reason,
    };
    // A call that has only come too close to its own deadline says nothing about the others.
    let (now, refused) = (context.now(), &context.tables.calls[id]);
    if let RejectReason::Overloaded { delay } = reason
        && delay / 4 < refused.deadline() - now
    {
        let backoff = context.imports.backoffs.open_backoff(&context.tables.references[refused.reference].import);
        backoff.record_refusal(now, delay.min(now - refused.progress_at));
    }
    let (reference, held) = (refused.reference, &mut context.tables.references[refused.reference]);
    // Later gifts do not depend on the host's record of a call whose drop the holder knows.
    let dependency_release = held.calls.create_dependency_release(false);
    let last_expiry = if held.conditional_gift_count > 0 { Time::MAX } else { held.import.certificates.last_expiry };
    // A host confirms first. Any other callee could not fail the gifts behind the call.
    let must_break = refused.terms.is_ignored() || held.handoff.speculation.is_some();
    let error = if let RejectReason::Limit(error) = reason { error.into() } else { ReferenceError::CallDropped };
    calls::end_call(context.tables, id, Err(CallError::NotExecuted(reason)));
    let decision = ExportFrame::Decide { call, is_skipped: !must_break, dependency_release, last_expiry };
    match stops_queue {
        true => _ = context.send(&decision),
        false => encode_with_prefix(&decision, &mut context.peer.deferred_frames),
    }
    let held = &context.tables.references[reference];
    match (held.is_confirmed(), stops_queue) {
        _ if !must_break => {}
        (true, true) => truncate_import(context, reference, call.position, error),
        (true, false) => truncation::truncate_reference(context.tables, reference, call.position, error),
        (false, _) if held.error().is_some() => {}
        (false, _) => {
            references::end_speculation(context.tables, reference);
            fail_import(context, reference, error, ExecutionBound::None);
        }
    }
}
