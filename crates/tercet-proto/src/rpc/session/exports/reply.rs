//! Answers a running call.

use super::{Context, Export};
use crate::error::truncate_text;
use crate::rpc::call_queue::{IncomingCall, Schedule};
use crate::rpc::frame::ImportFrame;
use crate::rpc::holder::Offer;
use crate::rpc::ids::CallName;
use crate::rpc::message::{Descriptor, Message, Payload, compute_charge, count_descriptor_bytes};
use crate::rpc::session::ActiveSession;
use crate::rpc::session::backoff::compute_backoff_end;
use crate::rpc::session::context::{StreamOwner, create_stream_terms};
use crate::rpc::session::throttle::{LARGE_REPLY_BYTES, check_reply_memory};
use crate::stream::{ChannelKind, PayloadKind, StreamTerms};
use crate::timings::HostReport;
use crate::transfer::Direction;
use crate::*;

impl ActiveSession<'_> {
    /// Takes a call out of its export, sends its `result`, and resolves or discards its promise.
    #[inline]
    pub fn finish_call(
        &mut self,
        name: CallName,
        result: &mut Result<OutgoingMessage, RequestError>,
        offers: Vec<Offer>,
    ) -> Option<()> {
        let Self { exports, dispatcher, context, .. } = self;
        let is_large = result.as_ref().is_ok_and(|reply| estimate_reply_bytes(reply, &offers) > LARGE_REPLY_BYTES);
        // A result may exceed its reservation by what any result may have, which covers its encoding.
        let is_reserved = dispatcher.throttle.release_reservation(name).is_some_and(|byte_count| {
            result.as_ref().is_ok_and(|reply| estimate_reply_bytes(reply, &offers) <= byte_count + LARGE_REPLY_BYTES)
        });
        let (mut call, reply, rights, class) = exports.update(context, name.reference, |export, context| {
            let is_blocking = export.queue.blocking_call().is_some_and(|call| call.position == name.position);
            let mut call = export.queue.finish(name.position)?;
            if result.is_ok() {
                invalidate_late_result(context, name, &mut call);
            }
            context.peer.incoming_latency.add_sample(context.now() - call.arrived_at);
            let result = match result {
                Ok(reply) => {
                    // Nothing else limits the number of a flush's small results.
                    let is_excess = call.schedule == Schedule::Flushed && check_reply_memory(context, 2).is_err();
                    let admission = if is_large || (is_excess && offers.is_empty()) {
                        admit_large_reply(context, &call, reply, !offers.is_empty(), is_reserved)
                    } else {
                        Ok(())
                    };
                    admission.inspect(|()| record_reply(context, export, &call, reply)).map(|()| reply)
                }
                Err(error) => Err(convert_error(error.clone(), &call, is_blocking)),
            };
            let reply = result.map_err(|error| send_error(context, export, name, &call, error)).ok();
            // The rights of the called reference extend to this node's objects.
            let rights = reply.as_ref().filter(|_| !offers.is_empty()).map(|_| export.rights.clone().pin_class());
            Some((call, reply, rights, export.rights.get_class()))
        })??;
        if let Some(reply) = reply {
            let references =
                rights.map_or(Vec::new(), |rights| exports.describe_result(context, &mut call, offers, &rights));
            let kind = if is_reserved { PayloadKind::ReservedResult } else { PayloadKind::Result };
            send_reply(context, name, &call, (reply, kind, class), references);
        } else {
            offers.into_iter().for_each(|offer| context.tables.outbox.discard_offer(offer));
        }
        context.peer.require_delivery(&context.link);
        if is_large {
            dispatcher.throttle.record_large_reply(context, exports, call.method);
        }
        exports.update(context, call.promise?, |promise, context| promise.discard(context))
    }
}

/// A handler that was cancelled, or has seen its deadline before the export's timer, may return an incomplete result. That
/// must not precede the caller's timeout, nor resolve the promise, whose gifts the caller cannot stop.
#[inline]
fn invalidate_late_result(context: &mut Context, name: CallName, call: &mut IncomingCall) {
    let is_overdue = call.deadline().is_some_and(|deadline| deadline <= context.now());
    call.resolves_promise &= !is_overdue && !call.terms.is_cancelled();
    if is_overdue {
        context.send(&ImportFrame::Overdue { call: name, timeout: call.terms.timeout(), is_for_gift: false });
    }
}

#[inline]
fn send_reply(
    context: &mut Context,
    name: CallName,
    call: &IncomingCall,
    (reply, kind, class): (&mut OutgoingMessage, PayloadKind, ClassId),
    references: Vec<Descriptor>,
) {
    // A frame cannot be discarded, so it takes only memory that a silent caller may keep.
    let admit_message = |length| context.peer.account.check_retention().is_ok() && context.link.admit_message(length);
    let payload = Payload::new(&reply.payload, admit_message);
    let message = Message { references, stream_count: reply.streams.len(), payload };
    let has_payload_channel = matches!(message.payload, Payload::Channel { .. });
    context.announce_lengths(&reply.streams);
    let report = create_report(context, call);
    context.send_data(&ImportFrame::Reply { call: name, resolves_promise: call.resolves_promise, message, report });
    let terms = StreamTerms { class, ..create_stream_terms(name.reference, true, call.terms.timeout()) };
    for &stream in &reply.streams {
        let owner = StreamOwner::Export(name.reference);
        context.open_channel(ChannelKind::SendStream(stream), terms, owner);
    }
    if has_payload_channel {
        let payload = std::mem::take(&mut reply.payload).into();
        context.open_channel(ChannelKind::SendPayload(payload, kind), terms, StreamOwner::Reply);
    }
}

#[inline]
fn create_report(context: &Context, call: &IncomingCall) -> Option<HostReport> {
    let has_feature = context.link.get_features().contains(Features::TIMINGS);
    has_feature.then(|| call.clock.create_report(call.arrived_at, context.now()))
}

#[inline]
fn estimate_reply_bytes(reply: &OutgoingMessage, offers: &[Offer]) -> usize {
    let count_bytes = |offer: &Offer| match offer {
        Offer::Ready(descriptor) => count_descriptor_bytes(std::slice::from_ref(descriptor)),
        _ => 0,
    };
    let byte_count = reply.payload.len() + offers.iter().map(count_bytes).sum::<usize>();
    if offers.len() + reply.streams.len() == 0 {
        byte_count
    } else {
        compute_charge(byte_count, offers.len(), reply.streams.len())
    }
}

#[inline]
fn record_reply(context: &mut Context, export: &mut Export, call: &IncomingCall, reply: &OutgoingMessage) {
    if !reply.streams.is_empty() {
        admit_streams(context, export, &reply.streams);
    }
    let now = context.now();
    // Deferred calls resume at a pace that follows the results, also after the congestion.
    let has_deferrals = !context.tables.bulk_methods.is_empty();
    if context
        .link
        .transfers()
        .is_some_and(|transfers| has_deferrals || transfers[Direction::Outgoing].is_congested(now))
    {
        let lengths = reply.streams.iter().map(|&id| context.tables.streams.count_costly_bytes(id));
        let stream_bytes = lengths.fold(0, u64::saturating_add);
        context.tables.bulk_methods.record_result(
            (&call.method, export.rights.get_class()),
            reply.payload.len() as u64,
            stream_bytes,
        );
    }
}

#[inline(never)]
fn admit_streams(context: &mut Context, export: &mut Export, streams: &[StreamId]) {
    let limit = Limit::ReferencesPerPeer
        .check(context.streams.send_count() + streams.len(), context.config().max_references_per_peer);
    // A handler that outlives its gift's revocation cannot open a stream through it.
    let error = export.error().cloned().or(limit.err().map(Into::into)).map(StreamError::Broken);
    if let Some(error) = error.or(context.peer.is_ended().then_some(StreamError::Stopped)) {
        streams.iter().for_each(|&stream| context.fail_stream(stream, error.clone()));
    }
    export.streams.extend(streams);
}

/// Refuses a result that the throttle has not limited, if it has no room.
fn admit_large_reply(
    context: &mut Context,
    call: &IncomingCall,
    reply: &mut OutgoingMessage,
    has_gifts: bool,
    is_reserved: bool,
) -> Result<(), CallError> {
    let has_attachments = has_gifts || !reply.streams.is_empty();
    if context.peer.is_ended() || (!call.terms.needs_result() && !has_attachments) {
        // Nobody will read it.
        reply.payload = Vec::new();
        return Ok(());
    }
    let multiple = match call.schedule {
        _ if is_reserved => return Ok(()),
        _ if context.link.is_suspect() => 1,
        _ if context.link.is_unresponsive() && context.peer.account.check_retention().is_err() => 1,
        Schedule::Forced => 2,
        _ => return Ok(()),
    };
    let Err(error) = check_reply_memory(context, multiple) else { return Ok(()) };
    reply.streams.iter().for_each(|&stream| context.fail_stream(stream, StreamError::Stopped));
    log_limited!(INFO, peer = %context.peer.node_id, %error, "discarded a result");
    context.link.counters().replies_discarded += 1;
    let cause = format!("the host discarded the result, since earlier ones were not acknowledged: {error}");
    Err(CallError::OutcomeUnknown(UnknownReason::InvalidResult(cause)))
}

#[cold]
fn send_error(context: &mut Context, export: &mut Export, name: CallName, call: &IncomingCall, error: CallError) {
    if let CallError::NotExecuted(reason) = error {
        if let RejectReason::Overloaded { delay } = reason {
            context.peer.backoff_end = compute_backoff_end(context.now(), delay);
            context.link.counters().calls_handled -= 1;
        }
        export.report_drop(context, call.position, &call.terms, reason);
    } else {
        context.send(&ImportFrame::Failure { call: name, error, report: create_report(context, call) });
    }
}

#[cold]
fn convert_error(error: RequestError, call: &IncomingCall, is_blocking: bool) -> CallError {
    use CallError::{NotExecuted, OutcomeUnknown};
    let error = match error {
        RequestError::UnknownMethod => NotExecuted(RejectReason::UnknownMethod { method: call.method.to_string() }),
        RequestError::InvalidArguments(cause) => NotExecuted(RejectReason::InvalidArguments(truncate_text(cause))),
        RequestError::Refused(cause) => NotExecuted(RejectReason::Refused(truncate_text(cause))),
        RequestError::Overloaded { delay } => NotExecuted(RejectReason::Overloaded { delay }),
        RequestError::HandlerPanicked(cause) => OutcomeUnknown(UnknownReason::HandlerPanicked(truncate_text(cause))),
        RequestError::InvalidResult(cause) => OutcomeUnknown(UnknownReason::InvalidResult(truncate_text(cause))),
    };
    match error {
        // Later calls and gifts may have run, on the assumption that this call had started.
        NotExecuted(reason) if !is_blocking => {
            let cause = format!("the concurrent method refused the call after it had started: {reason}");
            OutcomeUnknown(UnknownReason::InvalidResult(truncate_text(cause)))
        }
        error => error,
    }
}
