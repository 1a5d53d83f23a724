//! The host's answers to presentations and calls.

use super::Imports;
use super::descriptors::refuse_descriptor;
use crate::rpc::frame::{ExportFrame, ImportFrame};
use crate::rpc::holder::{Capability, Evidence, State};
use crate::rpc::ids::{CallName, ReferenceNumber, Waiver};
use crate::rpc::message::{Message, Payload, compute_charge};
use crate::rpc::partition::Task;
use crate::rpc::session::Context;
use crate::rpc::session::context::{StreamOwner, create_stream_terms};
use crate::{
    CallError, CallId, IncomingMessage, Limit, MAX_NAME_BYTES, ReferenceError, RejectReason, StreamError, UnknownReason,
};

impl Imports {
    #[inline]
    pub fn handle_frame(&mut self, context: &mut Context<'_>, frame: ImportFrame<'_>) {
        match frame {
            ImportFrame::Confirm { reference, object_number, is_open, interface, has_imports } => {
                self.hosts_results.get_or_insert(!has_imports);
                let Some(import) = self.entries.get_mut(&reference) else { return };
                let (id, tables) = (import.reference, &mut *context.tables);
                let reference = &mut tables.references[id];
                match reference.state() {
                    State::Confirmed { is_open: false } => tables.calls.set_blocker(id, None),
                    State::Waiting | State::Unconfirmed { .. } => {
                        let is_lookup = matches!(reference.handoff.capability, Some(Capability::Uri(_)));
                        reference.interface = (is_lookup && !interface.is_empty()).then(|| interface.into());
                        reference.object = context.peer.create_object_id(object_number);
                    }
                    _ => return,
                }
                tables.references.confirm(&mut tables.outbox, id, is_open);
                self.unconfirmed_count -= usize::from(!std::mem::replace(&mut import.is_settled, true));
            }
            ImportFrame::Break { reference, error, first_unstarted } => {
                let evidence = first_unstarted.map_or(Evidence::OnlyFirstMessage, Evidence::FirstUnstarted);
                self.fail(context, reference, error, evidence);
            }
            ImportFrame::RequestAccept(reference) => {
                let Some(import) = self.entries.get(&reference) else { return };
                // The calls before a break must still start.
                let state = context.tables.references[import.reference].state();
                if matches!(state, State::Confirmed { .. } | State::Broken(_)) {
                    context.send(&ExportFrame::Accept(reference));
                }
            }
            ImportFrame::Reply { call, resolves_promise, mut message } => {
                match self.take_answered_call(context, call, false) {
                    Some(id) => self.handle_reply(context, id, call.reference, resolves_promise, message),
                    None => refuse_message(context, &mut message, StreamError::Stopped),
                }
            }
            ImportFrame::Failure { call, error } => {
                let Some(id) = self.take_answered_call(context, call, false) else { return };
                let tables = &mut *context.tables;
                if let Some(promise) = tables.calls.take_promise(id) {
                    tables.outbox.push(Task::BreakPromise(promise, Evidence::NONE_STARTED));
                }
                tables.calls.end(&mut tables.outbox, id, Err(error));
            }
            ImportFrame::Dropped { call, reason, stops_queue } => {
                self.handle_dropped(context, call, reason, stops_queue)
            }
            ImportFrame::Blocked { call, method } => {
                let Some(import) = self.entries.get(&call.reference) else { return };
                context.tables.calls.set_blocker(import.reference, Some((call.position, method)));
            }
            ImportFrame::Revoked(revoker) if context.tables.revokers.can_revoke(revoker) => {}
            ImportFrame::Revoked(revoker) => self.issuer.remove_revoker(context, revoker),
            ImportFrame::Resolve { placeholder, descriptor } => self.handle_resolve(context, placeholder, descriptor),
            ImportFrame::Name(name) => context.peer.name = name[..name.floor_char_boundary(MAX_NAME_BYTES)].into(),
            ImportFrame::Draining => {
                if !std::mem::replace(&mut self.is_draining, true) {
                    self.notify_watchers(context);
                    self.issuer.report_certificates(context, self.has_unsent_gifts(context));
                }
            }
        }
    }

    #[inline]
    fn take_answered_call(&mut self, context: &mut Context<'_>, call: CallName, is_dropped: bool) -> Option<CallId> {
        self.entries.get_mut(&call.reference)?.take_answered_call(context, &mut self.credit, call.position, is_dropped)
    }

    #[inline]
    fn handle_reply(
        &mut self,
        context: &mut Context<'_>,
        id: CallId,
        number: ReferenceNumber,
        resolves_promise: bool,
        mut message: Message<'_>,
    ) {
        self.backoff.iter_mut().for_each(|backoff| backoff.record_result());
        let mut admission = Limit::MessageBytes.check(message.payload.len(), context.config().max_message_bytes);
        if message.stream_count > 0 {
            admission = admission.and(context.peer.account.check(compute_charge(0, 0, message.stream_count)));
        }
        if let Err(error) = admission {
            refuse_message(context, &mut message, StreamError::Broken(error.into()));
            let error = CallError::OutcomeUnknown(UnknownReason::InvalidResult(error.to_string()));
            return context.tables.calls.end(&mut context.tables.outbox, id, Err(error));
        }

        let mut result = IncomingMessage::default();
        if !message.references.is_empty() {
            if resolves_promise && let Some(promise) = context.tables.calls.take_promise(id) {
                self.resolve_promise(context, promise, message.references.remove(0));
                result.references.push(promise);
            }
            result.references.extend(self.receive_references(context, message.references));
        }
        let terms = create_stream_terms(number, false, context.tables.calls[id].timeout());
        for _ in 0..message.stream_count {
            let stream =
                context.with_streams(|streams, context| streams.open_recv(context, terms, StreamOwner::Call(id)));
            context.tables.calls.add_channel(&mut context.tables.outbox, id, stream, None);
            result.streams.push(stream);
        }
        match message.payload {
            Payload::Inline(bytes) => {
                result.payload = bytes.to_vec();
                context.tables.calls.end(&mut context.tables.outbox, id, Ok(result));
            }
            Payload::Channel { length } => {
                let owner = StreamOwner::Result(id, Box::new(result));
                let stream =
                    context.with_streams(|streams, context| streams.receive_payload(context, length, terms, owner));
                context.tables.calls.add_channel(&mut context.tables.outbox, id, stream, Some(length));
            }
        }
    }

    /// Skips a call that the host did not execute if the program can read its error, and otherwise breaks the reference.
    fn handle_dropped(&mut self, context: &mut Context<'_>, call: CallName, reason: RejectReason, stops_queue: bool) {
        let Some(id) = self.take_answered_call(context, call, true) else {
            // The reference has broken.
            context.send(&ExportFrame::Decide { call, is_skipped: false, waiver: Waiver::NONE });
            return;
        };
        // A call that has only come too close to its own deadline says nothing about the others.
        let (now, refused) = (context.now(), &context.tables.calls[id]);
        if let RejectReason::Overloaded { delay } = reason
            && delay / 4 < refused.deadline() - now
        {
            self.backoff.get_or_insert_default().record_refusal(now, delay.min(now - refused.progress_at()));
        }
        let tables = &mut *context.tables;
        let (reference, waiver) = (tables.calls[id].reference(), tables.calls.waive_drop(id));
        // A callee that is not the host cannot fail the gifts behind the call.
        let must_break = tables.calls[id].is_ignored() || tables.references[reference].handoff.speculation.is_some();
        let error = if let RejectReason::Limit(error) = reason { error.into() } else { ReferenceError::CallDropped };
        tables.calls.end(&mut tables.outbox, id, Err(CallError::NotExecuted(reason)));
        let decision = ExportFrame::Decide { call, is_skipped: !must_break, waiver };
        match stops_queue {
            true => _ = context.send(&decision),
            false => context.defer_frame(&decision),
        }
        if must_break {
            context.tables.references.end_speculation(&mut context.tables.outbox, reference);
            // Earlier calls can still start, so a handoff must not fail before its start window ends.
            let is_proven = stops_queue && context.tables.references[reference].poll_ready().is_ready();
            let evidence = if is_proven { Evidence::FirstUnstarted(call.position) } else { Evidence::None };
            self.fail(context, call.reference, error, evidence);
        }
    }
}

/// Releases what the sender set up for a message that is not delivered.
pub(in crate::rpc::session) fn refuse_message(
    context: &mut Context<'_>,
    message: &mut Message<'_>,
    error: StreamError,
) {
    if let count @ 1.. = message.count_channels() {
        context.with_streams(|streams, context| streams.refuse(context, count as u64, error));
    }
    message.references.drain(..).for_each(|descriptor| refuse_descriptor(context, descriptor));
}
