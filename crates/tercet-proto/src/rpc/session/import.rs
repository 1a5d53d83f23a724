//! One reference that this node holds through a session.

use super::context::{StreamOwner, create_argument_terms, create_stream_terms};
use super::credit::{ImportCredit, SessionCredit};
use super::{CertificateIssuer, Context};
use crate::rpc::frame::{CallFlags, CallFrame, CallUpdate, ExportFrame, IssuedCertificates};
use crate::rpc::holder::{Capability, Evidence, FencedGift, Transmission};
use crate::rpc::ids::{CallName, Position, ReferenceNumber};
use crate::rpc::message::{Descriptor, Message, Payload, count_descriptor_bytes};
use crate::stream::PayloadKind;
use crate::{CallId, Certificate, NodeId, ReferenceError, ReferenceId, SessionError, Time};

pub(super) struct Import {
    reference: ReferenceId,
    number: ReferenceNumber,
    stage: Stage,
    credit: ImportCredit,
    /// The position that the host gives to the next call.
    next_position: Position,
    /// The offset in the message channel after the last frame that a gift depends on.
    sent_offset: u64,
    certificates: IssuedCertificates,
}

pub(super) enum Stage {
    /// Calls wait for the confirmation, so the capability can be presented again in another session.
    Repeatable { capability: Capability, is_session_reused: bool },
    /// The host has created the export, and calls wait for its confirmation.
    Hosted,
    /// The result of a call without a reply. The callee may not be the host.
    Promise,
    /// The host starts no call from `last_start` on, unless this node accepts the confirmation.
    Unconfirmed { last_start: Option<Time> },
    /// The giver's earlier calls have reached the host.
    Confirmed,
    /// Those calls have also run.
    Open,
    /// It remains until its running calls are answered.
    Broken,
}

impl Import {
    pub fn new(reference: ReferenceId, number: ReferenceNumber, stage: Stage) -> Self {
        let (credit, next_position, certificates) = Default::default();
        Self { reference, number, stage, credit, next_position, sent_offset: 0, certificates }
    }

    pub fn reference(&self) -> ReferenceId {
        self.reference
    }

    pub fn set_reference(&mut self, reference: ReferenceId) {
        self.reference = reference;
    }

    pub fn number(&self) -> ReferenceNumber {
        self.number
    }

    pub fn stage(&self) -> &Stage {
        &self.stage
    }

    pub fn is_unconfirmed(&self) -> bool {
        !matches!(self.stage, Stage::Confirmed | Stage::Open | Stage::Broken)
    }

    /// Records that the callee hosts the promised result. Returns whether the import was a promise.
    pub fn resolve(&mut self) -> bool {
        let is_promise = matches!(self.stage, Stage::Promise);
        if is_promise {
            self.stage = Stage::Unconfirmed { last_start: None };
        }
        is_promise
    }

    pub fn confirm(&mut self, context: &mut Context<'_>, object_number: u64, is_open: bool, interface: String) {
        let tables = &mut *context.tables;
        match self.stage {
            Stage::Promise | Stage::Open | Stage::Broken => return,
            Stage::Confirmed => tables.calls.set_blocker(self.reference, None),
            _ => {
                tables.references.set_object(self.reference, context.peer.create_object_id(object_number));
                let is_lookup = matches!(self.stage, Stage::Repeatable { capability: Capability::Uri(_), .. });
                let interface = if is_lookup { interface } else { String::new() };
                tables.references.confirm(&mut tables.outbox, self.reference, interface);
            }
        }
        self.stage = if is_open { Stage::Open } else { Stage::Confirmed };
        tables.outbox.schedule_reference(self.reference);
    }

    /// Returns whether call `id` can be sent now.
    #[inline]
    pub fn request_credit(&mut self, context: &Context<'_>, credit: &mut SessionCredit, id: CallId) -> bool {
        let call = &context.tables.calls[id];
        let must_wait = match self.stage {
            Stage::Repeatable { .. } | Stage::Hosted | Stage::Broken => true,
            Stage::Confirmed | Stage::Open => false,
            // Gifts and streams cannot be taken back from a callee that turns out not to be the host.
            _ if self.is_recallable(context) => call.has_channels() || !call.gifts().is_empty(),
            _ => call.has_channels() && context.peer.info().is_none(),
        };
        if must_wait {
            credit.cancel_request(&mut self.credit);
        }
        let is_unopened = !matches!(self.stage, Stage::Open);
        !must_wait && credit.request(context, &mut self.credit, self.reference, call.charge(), is_unopened)
    }

    /// Sends the reference's first unsent call. Returns the import of its promise, which has the name `promise_number`.
    #[inline]
    pub fn send_call(
        &mut self,
        context: &mut Context<'_>,
        credit: &mut SessionCredit,
        id: CallId,
        references: Vec<Descriptor>,
        promise_number: ReferenceNumber,
    ) -> Option<Self> {
        let (is_recallable, is_replayable) = match self.is_unconfirmed() {
            true => (self.is_recallable(context), context.link.is_before_first_message()),
            false => (false, false),
        };
        let (tables, descriptor_bytes) = (&mut *context.tables, count_descriptor_bytes(&references));
        let call = tables.calls.transmit(&mut tables.outbox, id, descriptor_bytes, is_recallable, is_replayable);
        let promise = call.promise.filter(|&promise| tables.references[promise].is_promise());
        credit.acquire(&mut self.credit, call.credit);
        self.skip_to(context, call.position);
        self.next_position = call.position.next();

        let Transmission { ref content, mut flags, timeout, made_at, .. } = call;
        flags.set(CallFlags::ACCEPTS, !self.is_unconfirmed());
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
        if let Some(update) = call.waiver.map(CallUpdate::Waive) {
            let call = CallName { reference: self.number, position: call.position };
            context.send(&ExportFrame::UpdateCall { call, update });
        }
        if has_channels {
            self.open_channels(context, call, has_payload_channel);
        }
        promise
            .map(|promise| Self { sent_offset: self.sent_offset, ..Self::new(promise, promise_number, Stage::Promise) })
    }

    /// Tells the host of dropped calls, so that the fences behind them arrive.
    #[inline]
    pub fn finish_sending(&mut self, context: &mut Context<'_>, credit: &mut SessionCredit) {
        if context.tables.calls.first_unsent(self.reference).is_none() {
            credit.cancel_request(&mut self.credit);
        }
        if matches!(self.stage, Stage::Confirmed | Stage::Open) {
            self.skip_to(context, context.tables.calls.next_send_position(self.reference));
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
        if matches!(self.stage, Stage::Promise) {
            return None;
        }
        let tables = &mut *context.tables;
        let (id, byte_count) = tables.calls.take_answered(&mut tables.outbox, self.reference, position, is_dropped)?;
        credit.release(&mut self.credit, byte_count);
        context.peer.outgoing_latency.add_sample(tables.outbox.now() - tables.calls[id].progress_at());
        Some(id)
    }

    pub fn issue_certificate(
        &mut self,
        context: &mut Context<'_>,
        issuer: &mut CertificateIssuer,
        gift: &FencedGift,
        recipient: NodeId,
        has_wormhole: bool,
    ) -> Option<Certificate> {
        let certificate =
            issuer.issue(context, self.number, gift, recipient, if has_wormhole { self.sent_offset } else { 0 })?;
        self.certificates.record(certificate.claims.expiry());
        Some(certificate)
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
        self.stage = Stage::Broken;
    }

    /// Ends an import whose calls were answered or recalled.
    pub fn release(mut self, context: &mut Context<'_>, credit: &mut SessionCredit) {
        credit.release_all(&mut self.credit);
        context.send(&ExportFrame::Release { reference: self.number, certificates: self.certificates });
    }

    /// Returns the time from which the host starts no call of a handoff that ends with `error`, if one is known.
    fn compute_last_start(&self, context: &Context<'_>, error: &ReferenceError, evidence: Evidence) -> Option<Time> {
        use SessionError::{LocalShutdown, Reset, Shutdown};
        let may_run = |evidence| context.tables.calls.may_any_run(self.reference, evidence);
        if matches!(evidence, Evidence::FirstUnstarted(_)) || !may_run(evidence) {
            return Some(Time::ZERO);
        }
        let Stage::Unconfirmed { last_start: Some(last_start) } = self.stage else { return None };
        match error {
            ReferenceError::Session(LocalShutdown) => None,
            // A host starts no such call after the end of its session, so only a copy of the first message could.
            ReferenceError::Session(Reset) if !may_run(Evidence::OnlyFirstMessage) => Some(Time::ZERO),
            ReferenceError::Session(Shutdown) => Some(Time::ZERO),
            ReferenceError::Session(_) | ReferenceError::Limit(_) | ReferenceError::CallDropped => Some(last_start),
            _ => Some(Time::ZERO),
        }
    }

    fn is_recallable(&self, context: &Context<'_>) -> bool {
        matches!(self.stage, Stage::Promise) || context.tables.references[self.reference].is_speculative()
    }

    #[inline]
    fn skip_to(&mut self, context: &mut Context<'_>, position: Position) {
        if self.next_position < position {
            self.next_position = position;
            self.sent_offset = context.send(&ExportFrame::Skip(CallName { reference: self.number, position }));
        }
    }

    fn open_channels(&self, context: &mut Context<'_>, call: Transmission, has_payload_channel: bool) {
        let Transmission { id, content, flags, timeout, .. } = call;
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
