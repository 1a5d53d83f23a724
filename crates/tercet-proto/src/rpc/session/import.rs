//! One reference that this node holds through a session.

use super::Context;
use super::context::{StreamOwner, create_argument_terms, create_stream_terms};
use super::credit::{ImportCredit, SessionCredit};
use crate::rpc::frame::{CallFlags, CallFrame, CallUpdate, ExportFrame, IssuedCertificates};
use crate::rpc::holder::{Call, Content, Evidence, State};
use crate::rpc::ids::{CallName, Position, ReferenceNumber, Route};
use crate::rpc::message::{Descriptor, Message, Payload, count_descriptor_bytes};
use crate::stream::PayloadKind;
use crate::{CallId, ReferenceError, ReferenceId, SessionError, Time};

#[derive(Default)]
pub(super) struct Import {
    pub reference: ReferenceId,
    pub number: ReferenceNumber,
    /// It was confirmed or has an error.
    pub is_settled: bool,
    /// The session was established before the import was created.
    pub is_session_reused: bool,
    /// The offset in the message channel after the last frame that a gift depends on.
    pub sent_offset: u64,
    pub certificates: IssuedCertificates,
    credit: ImportCredit,
    /// The position that the host gives to the next call.
    next_position: Position,
}

impl Import {
    /// Routes the reference `id` through the session.
    pub fn new(context: &mut Context<'_>, id: ReferenceId, number: ReferenceNumber) -> Self {
        let (session, reference) = (context.link.key(), &mut context.tables.references[id]);
        (reference.peer, reference.route) = (session, Some(Route { session, number }));
        context.tables.outbox.schedule_reference(id);
        let (is_settled, is_session_reused) = (reference.is_confirmed(), context.peer.info().is_some());
        Self { reference: id, number, is_settled, is_session_reused, ..Self::default() }
    }

    /// Returns whether call `id` can be sent now.
    #[inline]
    pub fn request_credit(&mut self, context: &Context<'_>, credit: &mut SessionCredit, id: CallId) -> bool {
        let (call, reference) = (&context.tables.calls[id], &context.tables.references[self.reference]);
        let must_wait = match reference.state() {
            State::Confirmed { .. } => false,
            // Gifts and streams cannot be taken back from a callee that turns out not to be the host.
            State::Promised | State::Unconfirmed { .. } if reference.is_recallable() => {
                call.has_channels || !call.gifts().is_empty()
            }
            State::Unconfirmed { .. } => call.has_channels && context.peer.info().is_none(),
            _ => true,
        };
        if must_wait {
            credit.cancel_request(&mut self.credit);
        }
        let is_unopened = !matches!(reference.state(), State::Confirmed { is_open: true });
        !must_wait && credit.request(context, &mut self.credit, self.reference, call.charge, is_unopened)
    }

    /// Sends the reference's first unsent call. Returns its promise, which has the name `promise_number`.
    #[inline]
    pub fn send_call(
        &mut self,
        context: &mut Context<'_>,
        credit: &mut SessionCredit,
        id: CallId,
        references: Vec<Descriptor>,
        promise_number: ReferenceNumber,
    ) -> Option<ReferenceId> {
        let reference = &context.tables.references[self.reference];
        let (is_recallable, is_confirmed) = (reference.is_recallable(), reference.is_confirmed());
        let is_replayable = !is_confirmed && context.link.is_before_first_message();
        let tables = &mut *context.tables;
        let Call { position, charge, promise, mut flags, waiver, timeout, progress_at: made_at, .. } = tables.calls[id];
        let promise = promise.filter(|&promise| tables.references[promise].is_promise());
        let byte_count = charge + count_descriptor_bytes(&references);
        let content = tables.calls.transmit(&mut tables.outbox, id, byte_count, is_recallable, is_replayable);
        credit.acquire(&mut self.credit, byte_count);
        self.skip_to(context, position);
        self.next_position = position.next();

        flags.set(CallFlags::ACCEPTS, is_confirmed);
        // `request_credit` has let this call pass as one without channels.
        let is_inline_only = is_recallable || context.peer.info().is_none();
        let payload = Payload::new(&content.payload, |length| is_inline_only || context.link.admit_message(length));
        let message = Message { references, stream_count: content.streams.len(), payload };
        let (has_channels, has_payload_channel) =
            (message.count_channels() > 0, matches!(payload, Payload::Channel { .. }));
        self.sent_offset = context.send(&ExportFrame::Call(CallFrame {
            reference: self.number,
            method: &content.method,
            flags,
            timeout,
            made_at,
            promise: promise.map(|_| promise_number),
            metadata: &content.metadata,
            message,
        }));
        if let Some(update) = waiver.map(CallUpdate::Waive) {
            context.send(&ExportFrame::UpdateCall { call: CallName { reference: self.number, position }, update });
        }
        if has_channels {
            self.open_channels(context, id, content, has_payload_channel);
        }
        promise
    }

    /// Tells the host of dropped calls, so that the fences behind them arrive.
    #[inline]
    pub fn finish_sending(&mut self, context: &mut Context<'_>, credit: &mut SessionCredit) {
        if context.tables.calls.first_unsent(self.reference).is_none() {
            credit.cancel_request(&mut self.credit);
        }
        if context.tables.references[self.reference].is_confirmed() {
            self.skip_to(context, context.tables.calls.find_skip_position(self.reference));
        }
    }

    /// Returns the call that an answer names. The caller must end it.
    #[inline]
    pub fn take_answered_call(
        &mut self,
        context: &mut Context<'_>,
        credit: &mut SessionCredit,
        position: Position,
        is_dropped: bool,
    ) -> Option<CallId> {
        // Only the host answers calls, and a promise's callee may not be it.
        if !self.is_settled && context.tables.references[self.reference].is_promise() {
            return None;
        }
        let tables = &mut *context.tables;
        let (id, byte_count) = tables.calls.take_answered(&mut tables.outbox, self.reference, position, is_dropped)?;
        credit.release(&mut self.credit, byte_count);
        context.peer.outgoing_latency.add_sample(tables.outbox.now() - tables.calls[id].progress_at);
        Some(id)
    }

    /// Breaks the reference for good.
    pub fn fail(
        &mut self,
        context: &mut Context<'_>,
        credit: &mut SessionCredit,
        error: ReferenceError,
        evidence: Evidence,
    ) {
        let (last_start, tables) = (self.compute_last_start(context, &error, evidence), &mut *context.tables);
        credit.release(&mut self.credit, tables.calls.fail_sent(&mut tables.outbox, self.reference, &error, evidence));
        credit.cancel_request(&mut self.credit);
        tables.references.fail(&mut tables.outbox, self.reference, error, last_start);
    }

    /// Ends an import whose calls were answered or recalled.
    pub fn release(mut self, context: &mut Context<'_>, credit: &mut SessionCredit) {
        credit.release_all(&mut self.credit);
        context.send(&ExportFrame::Release { reference: self.number, certificates: self.certificates });
    }

    /// Returns the time from which the host starts no call of a handoff that ends with `error`.
    fn compute_last_start(&self, context: &Context<'_>, error: &ReferenceError, evidence: Evidence) -> Time {
        use SessionError::{LocalShutdown, Reset, Shutdown};
        let may_run = |evidence| context.tables.calls.may_any_run(self.reference, evidence);
        if matches!(evidence, Evidence::FirstUnstarted(_)) || !may_run(evidence) {
            return Time::ZERO;
        }
        let last_start = match *context.tables.references[self.reference].state() {
            State::Unconfirmed { last_start } if last_start < Time::MAX => last_start,
            _ => return Time::MAX,
        };
        match error {
            ReferenceError::Session(LocalShutdown) => Time::MAX,
            // A host starts no such call after the end of its session, so only a copy of the first message could.
            ReferenceError::Session(Reset) if !may_run(Evidence::OnlyFirstMessage) => Time::ZERO,
            ReferenceError::Session(Shutdown) => Time::ZERO,
            ReferenceError::Session(_) | ReferenceError::Limit(_) | ReferenceError::CallDropped => last_start,
            _ => Time::ZERO,
        }
    }

    #[inline]
    fn skip_to(&mut self, context: &mut Context<'_>, position: Position) {
        if self.next_position < position {
            self.next_position = position;
            self.sent_offset = context.send(&ExportFrame::Skip(CallName { reference: self.number, position }));
        }
    }

    fn open_channels(&self, context: &mut Context<'_>, id: CallId, content: Content, has_payload_channel: bool) {
        let Call { flags, timeout, .. } = context.tables.calls[id];
        let terms = create_stream_terms(self.number, false, timeout);
        for stream in content.streams {
            context.with_streams(|streams, context| streams.open_send(context, stream, terms, StreamOwner::Call(id)));
            context.tables.calls.add_channel(&mut context.tables.outbox, id, stream, None);
        }
        if has_payload_channel {
            let length = content.payload.len();
            let terms = create_argument_terms(context.config(), terms, flags);
            let stream = context.with_streams(|streams, context| {
                streams.send_payload(
                    context,
                    content.payload.into(),
                    PayloadKind::Arguments,
                    terms,
                    StreamOwner::Call(id),
                )
            });
            context.tables.calls.add_channel(&mut context.tables.outbox, id, stream, Some(length));
        }
    }
}
