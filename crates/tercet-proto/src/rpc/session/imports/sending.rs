//! Sends the calls of one import.

use super::routes::{clear_target, find_number, insert_import};
use super::wormhole::mark_wormhole_end;
use super::{Context, restart, restoration};
use crate::rpc::frame::{CallFlags, CallFrame, ExportFrame, MAX_METHOD_NAME_BYTES};
use crate::rpc::holder::operations::{delivery, gifts};
use crate::rpc::holder::{Call, Content, OutgoingGift, State};
use crate::rpc::ids::{CallName, ReferenceNumber};
use crate::rpc::message::{Descriptor, Message, Payload, count_descriptor_bytes};
use crate::rpc::session::context::{StreamOwner, create_argument_terms, create_stream_terms};
use crate::stream::{ChannelKind, PayloadKind};
use crate::{CallId, Prerequisite, ReferenceId, RejectReason};

/// Sends the calls that the credit of reference `id` allows, and releases its import once it is unused.
///
/// Stops at a call with gifts and returns those. The caller must pass their descriptors to [`send_next_call`] at once.
#[inline]
pub(in crate::rpc) fn send_calls(context: &mut Context, id: ReferenceId) -> Option<Vec<OutgoingGift>> {
    while let Some(call) = match context.imports.backoffs.find_backoff(&context.tables.references[id].import) {
        Some(backoff) => backoff.admit_next_call(context.tables, id),
        None => context.tables.references[id].calls.first_unsent(),
    } {
        // Only a pending call can report a refusal.
        let record = &context.tables.calls[call];
        if record.lacks_prerequisite() && record.is_pending() && delivery::is_refusable(context.tables, call) {
            delivery::refuse_unsent_call(context.tables, call, RejectReason::PrerequisiteDropped);
            continue;
        }
        if !request_credit(context, id, call) {
            break;
        }
        if !context.tables.calls[call].gifts().is_empty() {
            return gifts::take_gifts(context.tables, call);
        }
        send_next_call(context, id, Vec::new())?;
    }
    let reference = &mut context.tables.references[id];
    if reference.calls.first_unsent().is_none() {
        context.imports.credit.cancel_request(&mut reference.import);
    }
    let is_finished = (reference.is_unused() || reference.error().is_some()) && reference.calls.is_empty();
    if reference.is_confirmed() && !reference.import.is_unconfirmed {
        // The host learns of dropped calls, so that the fences behind them arrive.
        let (number, position) = (reference.route?.number, reference.calls.find_skip_position());
        let position = restart::find_withheld_position(context, id).map_or(position, |end| position.min(end));
        let next_call = CallName { reference: number, position };
        skip_to(context, id, next_call);
        announce_truncation(context, id, next_call.reference);
        if std::mem::take(&mut context.tables.references[id].must_accept) {
            context.send(&ExportFrame::Accept(next_call.reference));
            context.peer.require_delivery(&context.link);
            delivery::record_acceptance(context.tables, id);
        }
        if !context.tables.recalls.is_empty() {
            super::recall::record_transmission(context, id);
        }
    }
    if is_finished {
        clear_target(context, id);
    }
    None
}

/// Sends the first unsent call of reference `id`, and routes that call's promise through the session.
pub(in crate::rpc) fn send_next_call(context: &mut Context, id: ReferenceId, gifts: Vec<Descriptor>) -> Option<()> {
    let (number, reference) = (find_number(context, id)?, &mut context.tables.references[id]);
    let (call, is_confirmed) = (reference.calls.first_unsent()?, reference.is_confirmed());
    let Call { position, charge, promise, terms, progress_at, .. } = context.tables.calls[call];
    // `request_credit` has let such a call pass as one without channels.
    let is_inline_only = reference.is_recallable() || context.peer.info().is_none();
    let is_replayable = !is_confirmed && context.link.is_before_first_message();
    let (name, credit) = (CallName { reference: number, position }, charge + count_descriptor_bytes(&gifts));
    context.imports.credit.acquire(&mut reference.import, credit);
    if let Some(backoff) = context.imports.backoffs.find_backoff(&reference.import) {
        backoff.record_send(context.tables.now);
    }
    skip_to(context, id, name);
    let is_delivery_required = terms.is_detached() || context.tables.calls[call].delays_drain;
    let content = delivery::transmit_call(context.tables, call, credit, is_replayable);

    let (mut flags, update) = terms.encode_flags();
    flags.set(CallFlags::ACCEPTS, is_confirmed);
    let promise = promise.filter(|&promise| context.tables.references[promise].is_promise());
    let promise_number = promise.map(|_| context.imports.allocate_number());
    let payload = Payload::new(&content.payload, |length| is_inline_only || context.link.admit_message(length));
    let has_payload_channel = matches!(payload, Payload::Channel { .. });
    let call_start = context.link.get_unacknowledged_messages().end;
    let refused_name = (!content.prerequisites.is_empty()).then(|| find_refused_name(context, &content.prerequisites));
    context.announce_lengths(&content.streams);
    context.send(&ExportFrame::Call(CallFrame {
        reference: number,
        method: refused_name.as_ref().and_then(Option::as_deref).unwrap_or(&content.method),
        flags,
        timeout: terms.timeout(),
        made_at: if terms.counts_progress() { context.now() } else { progress_at },
        promise: promise_number,
        metadata: &content.metadata,
        message: Message { references: gifts, stream_count: content.streams.len(), payload },
        prerequisites: content.prerequisites.iter().filter_map(|earlier| earlier.select_position(position)).collect(),
    }));
    let wormhole_end = mark_wormhole_end(context, Some(call_start));
    let import = &mut context.tables.references[id].import;
    (import.next_position, import.wormhole_end) = (position.next(), wormhole_end);
    if is_delivery_required {
        context.peer.require_delivery(&context.link);
    }
    if let Some(update) = update {
        context.send(&ExportFrame::UpdateCall { call: name, update });
    }
    if has_payload_channel || !content.streams.is_empty() {
        open_channels(context, number, call, content, has_payload_channel);
    }
    if let Some((promise, number)) = promise.zip(promise_number) {
        insert_import(context, promise, number);
        context.tables.references[promise].import.wormhole_end = wormhole_end;
    }
    Some(())
}

/// A host of release 0.3.0 ignores prerequisites. Every later release offers features.
fn ignores_prerequisites(context: &Context) -> bool {
    context.link.get_features().is_empty()
}

/// Whether `call` must wait for the answer to a prerequisite, which its host would not check.
#[inline(never)]
fn awaits_prerequisite(context: &Context, id: ReferenceId, call: &Call) -> bool {
    let is_unanswered =
        |earlier: &Prerequisite| context.tables.references[id].calls.find_sent(earlier.get_position()).is_some();
    ignores_prerequisites(context) && !call.lacks_prerequisite() && call.prerequisites().iter().any(is_unanswered)
}

/// Returns the method name of a call that its host must refuse for a dropped prerequisite, if it would not by itself. Every
/// release refuses an overlong name, and the gifts behind the call need that refusal.
#[inline(never)]
fn find_refused_name(context: &Context, prerequisites: &[Prerequisite]) -> Option<String> {
    (ignores_prerequisites(context) && prerequisites.iter().any(Prerequisite::is_dropped))
        .then(|| "$".repeat(MAX_METHOD_NAME_BYTES + 1))
}

/// Returns whether `call` can be sent now.
fn request_credit(context: &mut Context, id: ReferenceId, call: CallId) -> bool {
    let is_suspended =
        restart::find_withheld_position(context, id).is_some_and(|end| end <= context.tables.calls[call].position);
    let record = &context.tables.calls[call];
    let is_dependent = !record.prerequisites().is_empty() && awaits_prerequisite(context, id, record);
    let has_token = context.tables.references[id].token.is_some();
    let is_withheld = has_token && !is_suspended && restoration::withhold_calls(context, id);
    let (call, reference) = (&context.tables.calls[call], &mut context.tables.references[id]);
    let must_wait = match reference.state {
        _ if is_suspended || is_dependent => true,
        State::Confirmed { .. } => is_withheld,
        // Gifts and streams cannot be taken back from a callee that turns out not to be the host.
        State::Promised | State::Unconfirmed { .. } if reference.is_recallable() => {
            call.terms.has_transfer() || !call.gifts().is_empty()
        }
        State::Unconfirmed { .. } => call.terms.has_transfer() && context.peer.info().is_none(),
        _ => true,
    };
    if must_wait {
        context.imports.credit.cancel_request(&mut reference.import);
    }
    !must_wait && context.imports.credit.request(context.peer.info(), id, reference, call.charge)
}

#[inline]
fn skip_to(context: &mut Context, id: ReferenceId, call: CallName) {
    if context.tables.references[id].import.next_position < call.position {
        context.tables.references[id].import.next_position = call.position;
        send_before_gifts(context, id, &ExportFrame::Skip(call));
    }
}

/// Lets the host stop the calls behind a break, and fail the gifts that wait for them.
#[inline]
fn announce_truncation(context: &mut Context, id: ReferenceId, reference: ReferenceNumber) {
    let list = &mut context.tables.references[id].calls;
    if list.first_unsent().is_none()
        && let Some(truncation) = &mut list.truncation
        && !std::mem::replace(&mut truncation.is_announced, true)
    {
        let frame = ExportFrame::Truncate(CallName { reference, position: truncation.position });
        send_before_gifts(context, id, &frame);
    }
}

/// Sends a frame that the later gifts of reference `id` depend on.
fn send_before_gifts(context: &mut Context, id: ReferenceId, frame: &ExportFrame) {
    context.send(frame);
    context.tables.references[id].import.wormhole_end = mark_wormhole_end(context, None);
}

fn open_channels(context: &mut Context, number: ReferenceNumber, id: CallId, content: Content, has_payload: bool) {
    let call_terms = context.tables.calls[id].terms;
    let terms = create_stream_terms(number, false, call_terms.timeout());
    let argument_terms = create_argument_terms(context.config(), terms, &call_terms);
    let stream_terms = if call_terms.keeps_streams() { argument_terms } else { terms };
    for stream in content.streams {
        context.open_channel(ChannelKind::SendStream(stream), stream_terms, StreamOwner::Call(id));
        delivery::add_channel(context.tables, id, stream, None);
    }
    if has_payload {
        let length = content.payload.len();
        let kind = ChannelKind::SendPayload(content.payload.into(), PayloadKind::Arguments);
        let stream = context.open_channel(kind, argument_terms, StreamOwner::Call(id));
        delivery::add_channel(context.tables, id, stream, Some(length));
    }
}
