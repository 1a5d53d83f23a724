//! Admits or refuses an incoming call.

use super::context::{StreamOwner, create_argument_terms, create_stream_terms};
use super::drop_log::DROP_BYTES;
use super::export::{Export, Source};
use super::imports::{receive_references, refuse_message};
use super::usage::Usage;
use super::{Context, Exports};
use crate::memory::{Category, Pool};
use crate::rpc::call_queue::{Attachments, IncomingCall, QueuedCall, Schedule, estimate_local_time};
use crate::rpc::call_terms::CallTerms;
use crate::rpc::frame::{CallFlags, CallFrame, MAX_METADATA_BYTES, MAX_METHOD_NAME_BYTES};
use crate::rpc::ids::{CallName, Position};
use crate::rpc::lifecycle::Phase;
use crate::rpc::message::{PREREQUISITE_BYTES, Payload, compute_charge, count_descriptor_bytes, fits_credit};
use crate::stream::{ChannelKind, StreamTerms};
use crate::timings::RequestClock;
use crate::wire::Violation;
use crate::{ClassId, IncomingMessage, Limit, RejectReason, StreamError, log_limited};

/// The node's memory is checked only when a session's calls pass a multiple of this.
const CHARGE_STEP_BYTES: usize = 4 * crate::config::KIB;

#[inline]
pub(super) fn receive_call(context: &mut Context, table: &mut Exports, frame: &mut CallFrame) -> Result<(), Violation> {
    let (usage, mut promise) = (table.usage(), None);
    if usage.drop_count as usize * DROP_BYTES > context.config().max_buffered_bytes_per_peer {
        return Err("dropped calls without a decision exceed max_buffered_bytes_per_peer");
    }
    let result = table.update(context, frame.reference, |export, context| {
        // The holder learns from an earlier `Break` or reply that the call did not run.
        if !export.accepts_calls() {
            return Ok(false);
        }
        if export.is_promise() && frame.message.count_channels() > 0 {
            return Err("a call on an unresolved promise has a stream or a large payload");
        }
        if frame.flags.contains(CallFlags::ACCEPTS) {
            export.accept();
        }
        let position = export.queue.allocate_position();
        match check_call(context, export, usage, frame) {
            Ok(charge) => {
                promise = frame.promise.map(|number| (number, export.quota().cloned()));
                let queued = open_call(context, position, (charge, export.get_class()), frame);
                export.enqueue(context, queued);
                return Ok(true);
            }
            // Only the host answers calls, and this node may not be it: all return to the caller.
            Err(_) if export.is_promise() => export.discard(context),
            Err(reason) => {
                log_limited!(INFO, peer = %context.peer.node_id, %reason, "refused a call");
                let payload = if let Payload::Inline(bytes) = frame.message.payload { bytes } else { &[] };
                context.tables.report_dropped_call(payload, frame.message.payload.len(), &reason);
                export.report_drop(context, position, &CallTerms::decode_frame(frame), reason);
            }
        }
        Ok(false)
    });
    if result.transpose()? != Some(true) {
        refuse_message(context, &mut frame.message, StreamError::Stopped);
    }
    // Without an export, pipelined calls are discarded, and the caller sends them again after the reply.
    if let Some((number, quota)) = promise {
        _ = table
            .insert(context, number, Source::Promise, quota.as_ref())
            .map(|export| export.set_caller(frame.reference));
    }
    Ok(())
}

/// Reserves the call's memory, and returns its charge.
#[inline]
fn check_call(context: &mut Context, export: &Export, usage: Usage, frame: &CallFrame) -> Result<usize, RejectReason> {
    let (CallFrame { method, metadata, message, prerequisites, .. }, config) = (frame, context.config());
    let is_stopping = (context.tables.phase >= Phase::ShuttingDown && !export.continues_transfer(context))
        || (context.is_draining_for_restart() && context.tables.restart.get_suspension().is_some());
    if is_stopping && !context.is_loopback() && !export.serves_during_drain() {
        return Err(RejectReason::ShuttingDown);
    }
    Limit::MethodNameBytes.check(method.len(), MAX_METHOD_NAME_BYTES)?;
    Limit::MetadataBytes.check(metadata.len(), MAX_METADATA_BYTES)?;
    export.rights.check_method(method)?;
    Limit::MessageBytes.check(message.payload.len(), config.max_message_bytes)?;
    let byte_count = method.len() + metadata.len() + message.payload.len() + prerequisites.len() * PREREQUISITE_BYTES;
    let credit = compute_charge(byte_count, message.references.len(), message.stream_count);
    // The caller asks for credit before it knows the descriptors, so only later calls are refused for their size.
    let limit = config.max_buffered_bytes_per_peer;
    if !fits_credit(usage.charged_bytes, credit, limit, limit) && !context.is_loopback() {
        Limit::BufferedBytesPerPeer.check(usage.charged_bytes + credit, limit)?;
    }
    let charge = credit + count_descriptor_bytes(&message.references);
    // A large payload waits for memory by itself.
    let held_bytes = charge - if let Payload::Channel { length } = message.payload { length } else { 0 };
    let earlier_bytes = usage.charged_bytes - usage.missing_bytes;
    if earlier_bytes % CHARGE_STEP_BYTES + held_bytes >= CHARGE_STEP_BYTES {
        context.peer.account.check_pool(Pool::Arguments, held_bytes)?;
        context.peer.account.set(Category::IncomingCalls, earlier_bytes + held_bytes);
    }
    Ok(charge)
}

/// Starts the handoffs and opens the channels of a call.
#[inline]
fn open_call(
    context: &mut Context,
    position: Position,
    (charge, class): (usize, ClassId),
    frame: &mut CallFrame,
) -> QueuedCall {
    let call_terms = CallTerms::decode_frame(frame);
    let CallFrame {
        reference,
        method,
        flags,
        timeout,
        made_at,
        promise,
        metadata,
        ref mut prerequisites,
        ref mut message,
    } = *frame;
    let terms = StreamTerms { class, ..create_stream_terms(reference, true, timeout) };
    let references = receive_references(context, message);
    let mut streams = Vec::new();
    for _ in 0..message.stream_count {
        streams.push(context.open_channel(ChannelKind::RecvStream, terms, StreamOwner::Export(reference)));
    }
    let (payload, missing_payload) = match message.payload {
        Payload::Inline(bytes) => (bytes.to_vec(), None),
        Payload::Channel { length } => {
            let terms = create_argument_terms(context.config(), terms, &call_terms);
            let owner = StreamOwner::Arguments(CallName { reference, position });
            let stream = context.open_channel(ChannelKind::RecvPayload(length), terms, owner);
            (Vec::new(), Some((stream, length)))
        }
    };
    let attachments = (!streams.is_empty()).then(|| Box::new(Attachments { streams: streams.clone() }));
    let arrival_time = if context.is_loopback() { context.now() } else { context.tables.arrival_time };
    let local_made_at = context.link.convert_peer_time(made_at, arrival_time);
    let is_overdue = made_at + timeout <= context.link.estimate_max_peer_time();
    QueuedCall {
        call: IncomingCall {
            position,
            method: method.into(),
            terms: call_terms,
            made_at: local_made_at,
            arrived_at: arrival_time.max(local_made_at),
            clock: RequestClock::new(context.now(), &context.peer.extras.throttle_clock),
            promise,
            resolves_promise: true,
            schedule: Schedule::Normal,
            has_deferred_progress: false,
            attachments,
            charge,
        },
        metadata: metadata.into(),
        message: IncomingMessage { payload, references, streams },
        missing_payload,
        prerequisites: std::mem::take(prerequisites).into(),
        lacks_prerequisite: false,
        caller_time: made_at,
        estimated_start: estimate_local_time(&context.link, made_at),
        has_fixed_deadline: is_overdue || !flags.contains(CallFlags::COUNTS_PROGRESS),
        // A call that has timed out unsent gets no `Expire`.
        awaits_first_update: !context.link.is_confirmed() && !call_terms.is_cancelled(),
    }
}
