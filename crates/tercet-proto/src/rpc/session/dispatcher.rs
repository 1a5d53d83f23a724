//! Starts one session's calls, serving its exports round-robin, and sends their replies.

use std::task::Poll;
use std::time::Duration;

use super::call_queue::{IncomingCall, Schedule};
use super::context::{StreamOwner, create_stream_terms};
use super::export::Export;
use super::export_table::ExportTable;
use super::throttle::{LARGE_REPLY_BYTES, Throttle, check_reply_memory};
use super::{Context, Reply};
use crate::error::truncate_text;
use crate::lazy_box::LazyBox;
use crate::rpc::frame::{CallFlags, ImportFrame};
use crate::rpc::ids::{CallName, ReferenceNumber};
use crate::rpc::message::{Descriptor, Message, Payload};
use crate::rpc::node::Rights;
use crate::stream::PayloadKind;
use crate::transfer::Direction;
use crate::{
    CallError, Event, Limit, RejectReason, Request, RequestError, StreamError, StreamId, Time, UnknownReason,
    log_limited,
};

/// A call is deferred for at most this long, and for at most half of its remaining time.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Dispatcher {
    throttle: Throttle,
    /// Ready exports that a gift has waited too long for.
    forced: LazyBox<Vec<ReferenceNumber>>,
    deferral: Option<Box<Deferral>>,
}

/// A call that waits for the node's link. It starts at once if anything arrives that it would delay.
struct Deferral {
    call: CallName,
    /// `None` once the call may start.
    end: Option<Time>,
}

/// What remains of a call that has left its export.
pub(super) struct FinishedCall {
    /// The promise that is discarded after the reply, unless the reply resolves it.
    pub promise: Option<ReferenceNumber>,
    pub resolves_promise: bool,
    /// The rights of the called reference, which extend to this node's objects. Present if the reply has references.
    pub rights: Option<Box<Rights>>,
    timeout: Duration,
}

impl Dispatcher {
    #[inline]
    pub fn start_call(&mut self, context: &mut Context<'_>, table: &mut ExportTable, output: &mut Option<Request>) {
        let has_room = self.throttle.update(context, table.usage().running_count);
        if self.deferral.take().is_none() && !context.tables.bulk_methods.is_empty() && self.defer_call(context, table)
        {
            return;
        }
        let schedule = if has_room { Schedule::Normal } else { Schedule::Forced };
        while let Some(number) = if has_room { table.pop_ready() } else { self.forced.pop() } {
            table.update(context, number, |export, context| export.start_call(context, schedule, output));
            if let Some(request) = output {
                request.later_call_count = table.usage().queued_count;
                return;
            }
        }
    }

    pub fn resume_deferred_call(&mut self) {
        self.deferral.iter_mut().for_each(|deferral| deferral.end = None);
    }

    fn defer_call(&mut self, context: &mut Context<'_>, table: &ExportTable) -> bool {
        let (now, key) = (context.now(), context.link.key());
        if let Some(((name, call), transfers)) = table.find_lone_call().zip(context.link.transfers())
            && context.tables.bulk_methods.defer_call(&transfers[Direction::Outgoing], &call.method, key)
        {
            let end = now + ((call.made_at + call.timeout - now) / 2).min(MAX_DEFERRAL);
            self.deferral = Some(Box::new(Deferral { call: name, end: Some(end) }));
        }
        self.deferral.is_some()
    }

    /// Returns until when the session's next call is deferred.
    #[inline]
    fn find_deferral_end(&self, table: &ExportTable) -> Option<Time> {
        let deferral = self.deferral.as_ref()?;
        deferral.end.filter(|_| table.find_lone_call().is_some_and(|(name, _)| name == deferral.call))
    }

    pub fn poll_reply_capacity(
        &mut self,
        context: &mut Context<'_>,
        table: &mut ExportTable,
        name: CallName,
    ) -> Poll<()> {
        self.throttle.update(context, table.usage().running_count);
        if !self.throttle.suspends_handlers(context) {
            return Poll::Ready(());
        }
        let schedule = table.update_running_call(context, name, |call| {
            if call.schedule == Schedule::Normal && self.throttle.has_large_replies(&call.method) {
                call.schedule = Schedule::Suspended;
                self.throttle.suspend(name);
            }
            call.schedule
        });
        if schedule == Some(Schedule::Suspended) { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Takes a call out of its export. If it is answered with an error, sends that and clears `reply`.
    #[inline]
    pub fn finish_call(
        &mut self,
        context: &mut Context<'_>,
        table: &mut ExportTable,
        name: CallName,
        reply: &mut Option<Reply>,
        error: Option<RequestError>,
    ) -> Option<FinishedCall> {
        table.update(context, name.reference, |export, context| {
            let call = export.queue.finish(name.position)?;
            context.peer.incoming_latency.add_sample(context.now() - call.arrived_at);
            let mut finished = FinishedCall {
                promise: call.promise,
                resolves_promise: call.resolves_promise,
                rights: None,
                timeout: call.timeout,
            };
            if let Some(error) = error {
                send_error(context, export, name, &call, convert_error(error, &call));
            }
            if let Some(reply) = reply.as_mut().filter(|reply| reply.offers.len() + reply.streams.len() > 0) {
                admit_streams(context, export, &reply.streams);
                finished.rights = (!reply.offers.is_empty()).then(|| Box::new(export.rights().clone()));
            }
            if let Some(reply) = reply {
                record_result_length(context, &call, reply);
            }
            if let Some(large_reply) = reply.as_mut().filter(|reply| reply.payload.len() > LARGE_REPLY_BYTES) {
                if let Err(error) = admit_large_reply(context, &call, large_reply) {
                    send_error(context, export, name, &call, error);
                    *reply = None;
                }
                self.throttle.record_large_reply(call.method);
            }
            Some(finished)
        })?
    }

    #[inline]
    pub fn send_reply(
        &mut self,
        context: &mut Context<'_>,
        table: &ExportTable,
        (name, call): (CallName, &FinishedCall),
        reply: &mut Reply,
        references: Vec<Descriptor>,
    ) {
        let payload = Payload::new(&reply.payload, |length| context.link.admit_message(length));
        let message = Message { references, stream_count: reply.streams.len(), payload };
        let (has_payload_channel, length) = (matches!(message.payload, Payload::Channel { .. }), reply.payload.len());
        context.send_data(&ImportFrame::Reply { call: name, resolves_promise: call.resolves_promise, message });
        let terms = create_stream_terms(name.reference, true, call.timeout);
        for &stream in &reply.streams {
            let owner = StreamOwner::Export(name.reference);
            context.with_streams(|streams, context| streams.open_send(context, stream, terms, owner));
        }
        if has_payload_channel {
            let payload = std::mem::take(&mut reply.payload).into();
            context.with_streams(|streams, context| {
                streams.send_payload(context, payload, PayloadKind::Result, terms, StreamOwner::Reply)
            });
        }
        if length > LARGE_REPLY_BYTES {
            self.throttle.update(context, table.usage().running_count);
        }
    }

    #[inline]
    pub fn is_runnable(&self, table: &ExportTable) -> bool {
        if self.throttle.is_stalled() {
            !self.forced.is_empty()
        } else {
            table.has_ready() && self.find_deferral_end(table).is_none()
        }
    }

    pub fn is_congested(&self) -> bool {
        self.throttle.is_congested()
    }

    /// Resumes what the throttle has stopped. Returns when to call it again.
    #[inline]
    pub fn advance(&mut self, context: &mut Context<'_>, table: &mut ExportTable) -> Time {
        self.throttle.update(context, table.usage().running_count);
        // Each resumed handler may add a large reply, so each change of the session resumes only one.
        if let Some(name) = self.throttle.pop_resumable(context) {
            resume_call(context, table, name, Schedule::Normal);
        }
        table.shrink_to_fit();
        self.forced = LazyBox::default();
        let deferral_end = self.find_deferral_end(table).filter(|&end| end > context.now());
        if deferral_end.is_none() {
            self.resume_deferred_call();
        }
        let deadline =
            self.throttle.next_deadline(context.now()).into_iter().chain(deferral_end).min().unwrap_or(Time::MAX);
        if table.delaying_gifts().is_empty() { deadline } else { deadline.min(self.expedite_gifts(context, table)) }
    }

    /// Keeps a peer that is silent, or reads no replies, from holding up the recipients of its gifts.
    fn expedite_gifts(&mut self, context: &mut Context<'_>, table: &mut ExportTable) -> Time {
        let (is_forcing, is_suspect) = (self.throttle.is_delaying_gifts(context.now()), context.link.is_suspect());
        let (timeout, mut deadline) = (context.config().handoff_timeout / 2, Time::MAX);
        let numbers = table.delaying_gifts().iter().copied().take_while(|_| is_forcing || is_suspect);
        for reference in numbers.collect::<Vec<_>>() {
            if let Some(export) = table.get(reference).filter(|_| is_forcing) {
                match export.queue.blocking_call().map(|call| call.position) {
                    Some(position) => resume_call(context, table, CallName { reference, position }, Schedule::Forced),
                    None if export.is_ready() => self.forced.push(reference),
                    None => {}
                }
            }
            if is_suspect {
                let next_check = table
                    .update(context, reference, |export, context| export.interrupt_blocking_call(context, timeout));
                deadline = deadline.min(next_check.flatten().unwrap_or(Time::MAX));
            }
        }
        deadline
    }
}

fn resume_call(context: &mut Context<'_>, table: &mut ExportTable, name: CallName, schedule: Schedule) {
    let previous = table.update_running_call(context, name, |call| std::mem::replace(&mut call.schedule, schedule));
    if previous == Some(Schedule::Suspended) {
        context.emit(Event::RequestResumed(context.create_request_id(name)));
    }
}

#[inline]
fn record_result_length(context: &mut Context<'_>, call: &IncomingCall, reply: &Reply) {
    let now = context.now();
    if context.link.transfers().is_some_and(|transfers| transfers[Direction::Outgoing].is_congested(now)) {
        let lengths = reply.streams.iter().filter_map(|&id| context.tables.streams.get_expected_length(id));
        let stream_bytes = lengths.fold(0, u64::saturating_add);
        context.tables.bulk_methods.record_result(&call.method, reply.payload.len() as u64, stream_bytes);
    }
}

fn admit_streams(context: &mut Context<'_>, export: &mut Export, streams: &[StreamId]) {
    let limit = Limit::ReferencesPerPeer
        .check(context.streams.send_count() + streams.len(), context.config().max_references_per_peer);
    // A handler that outlives its gift's revocation cannot open a stream through it.
    let error = export.error().cloned().or(limit.err().map(Into::into)).map(StreamError::Broken);
    if let Some(error) = error.or(context.peer.is_ended().then_some(StreamError::Stopped)) {
        streams.iter().for_each(|&stream| context.fail_stream(stream, error.clone()));
    }
    export.stream_count += streams.len();
}

/// Removes a payload that nobody will read, and refuses one that has no room.
fn admit_large_reply(context: &mut Context<'_>, call: &IncomingCall, reply: &mut Reply) -> Result<(), CallError> {
    let (has_attachments, is_suspect) = (reply.offers.len() + reply.streams.len() > 0, context.link.is_suspect());
    if context.peer.is_ended() || (call.flags.contains(CallFlags::DETACHED) && !has_attachments) {
        reply.payload = Vec::new();
    } else if (is_suspect || call.schedule == Schedule::Forced)
        && !has_attachments
        && let Err(error) = check_reply_memory(context, if is_suspect { 1 } else { 2 })
    {
        log_limited!(INFO, peer = %context.peer.node_id(), %error, "discarded a result");
        context.link.counters().replies_discarded += 1;
        let cause = format!("the host discarded the result, since earlier ones were not acknowledged: {error}");
        return Err(CallError::OutcomeUnknown(UnknownReason::InvalidResult(cause)));
    }
    Ok(())
}

#[cold]
fn send_error(context: &mut Context<'_>, export: &mut Export, name: CallName, call: &IncomingCall, error: CallError) {
    if let CallError::NotExecuted(reason) = error {
        if matches!(reason, RejectReason::Overloaded { .. }) {
            context.link.counters().calls_handled -= 1;
            context.link.counters().calls_refused += 1;
        }
        export.report_drop(context, call.position, (call.flags, call.waiver), reason);
    } else {
        context.send(&ImportFrame::Failure { call: name, error });
    }
}

#[cold]
fn convert_error(error: RequestError, call: &IncomingCall) -> CallError {
    use CallError::{NotExecuted, OutcomeUnknown};
    match error {
        RequestError::UnknownMethod => NotExecuted(RejectReason::UnknownMethod { method: call.method.to_string() }),
        RequestError::InvalidArguments(cause) => NotExecuted(RejectReason::InvalidArguments(truncate_text(cause))),
        RequestError::Refused(cause) => NotExecuted(RejectReason::Refused(truncate_text(cause))),
        RequestError::Overloaded { delay } => NotExecuted(RejectReason::Overloaded { delay }),
        RequestError::HandlerPanicked(cause) => OutcomeUnknown(UnknownReason::HandlerPanicked(truncate_text(cause))),
        RequestError::InvalidResult(cause) => OutcomeUnknown(UnknownReason::InvalidResult(truncate_text(cause))),
    }
}
