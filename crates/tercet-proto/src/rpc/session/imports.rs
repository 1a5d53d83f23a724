//! The references that this node holds through one session, and the placeholders that the peer must resolve.

use std::collections::BTreeMap;
use std::time::Duration;

use super::context::{StreamOwner, create_stream_terms};
use super::credit::SessionCredit;
use super::import::{Import, Stage};
use super::wormholes::Wormholes;
use super::{CertificateIssuer, Context};
use crate::lazy_box::LazyBox;
use crate::rpc::compare_counts;
use crate::rpc::frame::{ExportFrame, ImportFrame, RedeemFrame};
use crate::rpc::holder::{Capability, Evidence, FencedGift, Speculation};
use crate::rpc::ids::{CallName, PlaceholderNumber, ReferenceNumber, Route};
use crate::rpc::message::{Descriptor, Message, Payload, compute_charge};
use crate::rpc::node::{compute_lookup_proof, compute_publication_id};
use crate::rpc::partition::{SessionMessage, Tables, Task};
use crate::rpc::small_map::SmallMap;
use crate::{
    CallError, CallId, Certificate, IncomingMessage, Limit, MAX_NAME_BYTES, NodeId, PeerDescription, ReferenceError,
    ReferenceId, ReferenceState, RejectReason, SessionError, StreamError, Time, UnknownReason,
};

/// The host may start calls without an `Accept` for this part of the time that a handoff has left. The same time again
/// allows for an error in the giver's estimate of the host's clock.
const START_WINDOW_DIVISOR: u32 = 4;

#[derive(Default)]
pub(in crate::rpc) struct Imports {
    entries: SmallMap<ReferenceNumber, Box<Import>>,
    last_number: ReferenceNumber,
    unconfirmed_count: usize,
    placeholders: LazyBox<BTreeMap<PlaceholderNumber, ReferenceId>>,
    /// Some placeholder depends on the peer's `Resolve`, and not on a callee. Cleared with the last placeholder.
    awaits_resolve: bool,
    wormholes: Wormholes,
    credit: SessionCredit,
    issuer: CertificateIssuer,
    /// What the holders of the references were last told.
    is_suspect: bool,
    is_draining: bool,
    /// Whether the peer is expected to host the result of the next promise. Otherwise the gift of that promise must
    /// not depend on reaching the peer. Present from the first `Confirm` on, when the peer can verify certificates.
    hosts_results: Option<bool>,
}

/// What the holders of references cause.
impl Imports {
    /// Names a new local object's reference in the loopback session.
    pub fn insert_local(&mut self, context: &mut Context<'_>, id: ReferenceId) -> ReferenceNumber {
        self.insert(context, Import::new(id, self.next_number(), Stage::Open));
        self.last_number
    }

    /// Asks the host for the reference behind the capability of `id`.
    pub fn present(&mut self, context: &mut Context<'_>, id: ReferenceId, is_initiator: bool) {
        let (now, reference, references) = (context.now(), self.next_number(), &mut context.tables.references);
        let remaining = references[id].handoff_deadline().map_or(Duration::ZERO, |deadline| deadline - now);
        let route = Route { session: context.link.key(), number: reference };
        let Some(capability) = references.set_route(id, route) else { return };
        let start_window = remaining / START_WINDOW_DIVISOR;
        // A URI works twice, so its calls must stay out of the first message. And an initiator may close its session
        // at any time, unless this node holds a reference in it.
        let sends_calls = matches!(capability, Capability::Certificate(_))
            && (is_initiator || self.entries.values().any(|import| matches!(import.stage(), Stage::Open)));
        let stage = match sends_calls {
            true => Stage::Unconfirmed { last_start: Some(now + 2 * start_window) },
            false => {
                Stage::Repeatable { capability: capability.clone(), is_session_reused: context.peer.info().is_some() }
            }
        };
        match capability {
            Capability::Uri(uri) => {
                let proof = compute_lookup_proof(&uri.secret, context.tables.node.id);
                context.send_data(&ExportFrame::Lookup {
                    reference,
                    publication: compute_publication_id(&uri.secret),
                    proof,
                });
            }
            Capability::Certificate(certificate) => {
                let Certificate { claims, mac, wormhole, .. } = *certificate;
                let (serial, claims) = (claims.serial, Box::new(claims));
                context.send_data(&ExportFrame::Redeem(RedeemFrame { reference, claims, mac, start_window }));
                self.wormholes.push(context, reference, serial, wormhole);
            }
        }
        context.link.extend_handshake();
        self.insert(context, Import::new(id, reference, stage));
    }

    /// Sends the calls that the import's credit allows, and releases it once it is unused.
    ///
    /// Stops at a call with gifts and returns those. The caller must call again at once, with their `descriptors`.
    #[inline]
    pub fn send_calls(
        &mut self,
        context: &mut Context<'_>,
        number: ReferenceNumber,
        mut descriptors: Option<Vec<Descriptor>>,
    ) -> Option<Vec<FencedGift>> {
        let (mut promise_number, mut import) = (self.next_number(), self.entries.get_mut(&number)?);
        let id = import.reference();
        while let Some(call) = context.tables.calls.first_unsent(id) {
            if descriptors.is_none() {
                if !import.request_credit(context, &mut self.credit, call) {
                    break;
                }
                if !context.tables.calls[call].gifts().is_empty() {
                    return context.tables.take_gifts(id, call);
                }
            }
            let descriptors = descriptors.take().unwrap_or_default();
            if let Some(promise) = import.send_call(context, &mut self.credit, call, descriptors, promise_number) {
                self.insert(context, promise);
                (promise_number, import) = (self.next_number(), self.entries.get_mut(&number)?);
            }
        }
        import.finish_sending(context, &mut self.credit);
        let reference = &context.tables.references[id];
        if (reference.is_unused() || reference.error().is_some()) && !context.tables.calls.has_calls(id) {
            context.tables.references.clear_target(id);
            self.remove(context, number);
        }
        None
    }

    /// Returns `None` for a promise whose recipient should rather wait for its resolution.
    pub fn issue_certificate(
        &mut self,
        context: &mut Context<'_>,
        number: ReferenceNumber,
        gift: &FencedGift,
        recipient: NodeId,
        has_wormhole: bool,
    ) -> Option<Certificate> {
        let import = self.entries.get_mut(&number)?;
        let is_third_node = !context.is_loopback() && recipient != context.peer.node_id();
        let can_redeem = self.hosts_results == Some(true) && !context.peer.info()?.addresses.is_empty();
        if matches!(import.stage(), Stage::Promise) && !(is_third_node && can_redeem) {
            return None;
        }
        let certificate = import.issue_certificate(context, &mut self.issuer, gift, recipient, has_wormhole);
        if self.is_draining {
            self.issuer.report_certificates(context, true);
        }
        certificate
    }

    pub fn expect_hosted_results(&mut self, is_expected: bool) {
        self.hosts_results = self.hosts_results.and(Some(is_expected));
    }

    /// Breaks a reference for good, unless it is the gift of a promise and has another way to its host.
    pub fn fail(
        &mut self,
        context: &mut Context<'_>,
        number: ReferenceNumber,
        error: ReferenceError,
        evidence: Evidence,
    ) {
        let Some(import) = self.entries.get_mut(&number) else { return };
        let id = import.reference();
        if context.tables.references[id].is_speculative() && !context.tables.calls.may_any_run(id, evidence) {
            return self.abandon_speculation(context, id, error);
        }
        self.unconfirmed_count -= usize::from(import.is_unconfirmed());
        import.fail(context, &mut self.credit, error, evidence);
    }

    /// Releases an import that no reference is routed through any more.
    pub(super) fn remove(&mut self, context: &mut Context<'_>, number: ReferenceNumber) {
        if let Some(import) = self.entries.remove(&number) {
            self.unconfirmed_count -= usize::from(import.is_unconfirmed());
            self.issuer.announce_revokers(context);
            import.release(context, &mut self.credit);
        }
    }

    /// Assigns an import that has carried no call to another reference.
    pub fn reassign(&mut self, number: ReferenceNumber, id: ReferenceId) {
        self.entries.get_mut(&number).into_iter().for_each(|import| import.set_reference(id));
    }

    pub(super) fn remove_placeholder(&mut self, number: PlaceholderNumber) -> Option<ReferenceId> {
        let id = self.placeholders.remove(&number);
        self.placeholders.free_if_empty();
        self.awaits_resolve &= !self.placeholders.is_empty();
        id
    }

    pub(super) fn request_resolve(&mut self, context: &mut Context<'_>, number: PlaceholderNumber) {
        self.awaits_resolve = !self.placeholders.is_empty();
        context.send(&ExportFrame::RequestResolve(number));
    }

    pub(super) fn issuer(&mut self) -> &mut CertificateIssuer {
        &mut self.issuer
    }

    fn next_number(&self) -> ReferenceNumber {
        ReferenceNumber(self.last_number.0 + 2)
    }

    fn insert(&mut self, context: &mut Context<'_>, import: Import) {
        let (id, number) = (import.reference(), import.number());
        if !number.is_allocated_by_host() {
            self.last_number = number;
        }
        self.unconfirmed_count += usize::from(import.is_unconfirmed());
        self.entries.insert(number, Box::new(import));
        context.link.set_may_give(true);
        if !context.is_loopback() {
            context.tables.node.record_import();
        }
        context.tables.references.set_route(id, Route { session: context.link.key(), number });
        context.tables.outbox.schedule_reference(id);
    }
}

/// What the peer causes.
impl Imports {
    #[inline]
    pub fn handle_frame(&mut self, context: &mut Context<'_>, frame: ImportFrame<'_>) {
        match frame {
            ImportFrame::Confirm { reference, object_number, is_open, interface, has_imports } => {
                self.hosts_results.get_or_insert(!has_imports);
                let Some(import) = self.entries.get_mut(&reference) else { return };
                let was_unconfirmed = import.is_unconfirmed();
                import.confirm(context, object_number, is_open, interface);
                self.unconfirmed_count -= usize::from(was_unconfirmed && !import.is_unconfirmed());
            }
            ImportFrame::Break { reference, error, first_unstarted } => {
                let evidence = first_unstarted.map_or(Evidence::OnlyFirstMessage, Evidence::FirstUnstarted);
                self.fail(context, reference, error, evidence);
            }
            ImportFrame::RequestAccept(reference) => {
                if let Some(Stage::Confirmed | Stage::Open) = self.entries.get(&reference).map(|import| import.stage())
                {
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
                context.tables.calls.set_blocker(import.reference(), Some((call.position, method)));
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

    /// Starts the handoffs of a message's references.
    #[inline]
    pub(super) fn receive_references(
        &mut self,
        context: &mut Context<'_>,
        descriptors: Vec<Descriptor>,
    ) -> Vec<ReferenceId> {
        if descriptors.is_empty() {
            return Vec::new();
        }
        let mut references = Vec::with_capacity(descriptors.len());
        for descriptor in descriptors {
            let id = context.tables.references.create(context.link.key());
            self.apply_descriptor(context, id, descriptor);
            references.push(id);
        }
        references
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
            context.tables.calls.add_channel(&mut context.tables.outbox, id, stream, false);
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
                context.tables.calls.add_channel(&mut context.tables.outbox, id, stream, true);
            }
        }
    }

    /// Skips a call that the host did not execute if the program can read its error, and otherwise breaks the reference.
    fn handle_dropped(&mut self, context: &mut Context<'_>, call: CallName, reason: RejectReason, stops_queue: bool) {
        let Some(id) = self.take_answered_call(context, call, true) else {
            // The reference has broken. The host still counts the answers, for the calls before the break.
            if stops_queue {
                context.send(&ExportFrame::Decide { call, is_skipped: false });
            }
            return;
        };
        if let RejectReason::Overloaded { delay } = reason {
            self.credit.pause(context.now(), delay);
        }
        let tables = &mut *context.tables;
        let reference = tables.calls[id].reference();
        // A callee that is not the host cannot fail the gifts behind the call.
        let must_break = tables.calls[id].is_ignored() || tables.references[reference].is_speculative();
        let error = if let RejectReason::Limit(error) = reason { error.into() } else { ReferenceError::CallDropped };
        tables.calls.end(&mut tables.outbox, id, Err(CallError::NotExecuted(reason)));
        if stops_queue {
            context.send(&ExportFrame::Decide { call, is_skipped: !must_break });
        }
        if must_break {
            context.tables.references.end_speculation(&mut context.tables.outbox, reference);
            // Earlier calls can still start, so a handoff must not fail before its start window ends.
            let is_proven = stops_queue && context.tables.references[reference].poll_ready().is_ready();
            let evidence = if is_proven { Evidence::FirstUnstarted(call.position) } else { Evidence::None };
            self.fail(context, call.reference, error, evidence);
        }
    }

    fn resolve_promise(&mut self, context: &mut Context<'_>, id: ReferenceId, descriptor: Descriptor) {
        let is_hosted = matches!(descriptor, Descriptor::Promise);
        self.expect_hosted_results(is_hosted);
        let reference = &context.tables.references[id];
        let import = reference.route().and_then(|route| self.entries.get_mut(&route.number));
        if !reference.is_promise() {
            refuse_descriptor(context, descriptor);
        } else if is_hosted && import.is_some_and(|import| import.resolve()) {
            context.tables.references.start_handoff(&mut context.tables.outbox, id);
        } else {
            self.recall_calls(context, id);
            self.apply_descriptor(context, id, descriptor);
        }
    }

    fn handle_resolve(&mut self, context: &mut Context<'_>, placeholder: PlaceholderNumber, descriptor: Descriptor) {
        let references = &mut context.tables.references;
        let id = self.remove_placeholder(placeholder);
        let Some(id) = id.filter(|&id| references.get(id).is_some_and(|reference| reference.placeholder().is_some()))
        else {
            return refuse_descriptor(context, descriptor);
        };
        references.set_placeholder(id, None);
        match (references.take_speculation(id), descriptor) {
            (None, descriptor) => self.apply_descriptor(context, id, descriptor),
            (Some(Speculation::Refused(error)), Descriptor::Promise) => context.tables.fail_unrouted(id, error),
            (_, mut descriptor) => {
                match &mut descriptor {
                    Descriptor::Certificate { is_lazy, .. } => *is_lazy = true,
                    // A giver resolves a placeholder only once its own reference is confirmed or broken.
                    Descriptor::Placeholder { .. } => descriptor = Descriptor::Promise,
                    _ => {}
                }
                let fallback = references.create(context.link.key());
                references.set_speculation(id, Speculation::Fallback(fallback));
                self.apply_descriptor(context, fallback, descriptor);
                // Only the callee can prove that it has run no call and will run none.
                let Tables { references, calls, .. } = &context.tables;
                let is_pending = references[id].route().is_some() && references[fallback].error().is_some();
                if !is_pending && !calls.may_any_run(id, Evidence::None) {
                    self.abandon_speculation(context, id, ReferenceError::PipelineFailed);
                }
            }
        }
    }

    /// Starts the handoff of a reference that has no target.
    fn apply_descriptor(&mut self, context: &mut Context<'_>, id: ReferenceId, descriptor: Descriptor) {
        let (giver, tables) = (context.link.key(), &mut *context.tables);
        let (references, outbox) = (&mut tables.references, &mut tables.outbox);
        match descriptor {
            Descriptor::Certificate { certificate, is_lazy } => {
                references.set_certificate(outbox, id, certificate, Some(giver), is_lazy);
            }
            Descriptor::Hosted { reference, object_number }
                if reference.is_allocated_by_host() && self.entries.get(&reference).is_none() =>
            {
                references.start_handoff(outbox, id);
                references.set_object(id, context.peer.create_object_id(object_number));
                self.insert(context, Import::new(id, reference, Stage::Hosted));
            }
            Descriptor::Placeholder { number, certificate } if !self.placeholders.contains_key(&number) => {
                self.placeholders.insert(number, id);
                self.awaits_resolve |= certificate.is_none();
                references.start_handoff(outbox, id);
                references.set_placeholder(id, Some((giver, number)));
                if let Some(certificate) = certificate {
                    references.set_speculation(id, Speculation::Undecided);
                    references.set_certificate(outbox, id, certificate, Some(giver), false);
                }
            }
            Descriptor::Broken(error) => tables.fail_unrouted(id, error),
            _ => {
                let error = SessionError::ProtocolViolation("invalid reference descriptor".to_owned());
                tables.fail_unrouted(id, ReferenceError::Session(error));
            }
        }
    }

    /// Continues the gift of a promise after its callee has proven that it runs none of its calls.
    fn abandon_speculation(&mut self, context: &mut Context<'_>, id: ReferenceId, error: ReferenceError) {
        self.recall_calls(context, id);
        let tables = &mut *context.tables;
        match tables.references.take_speculation(id) {
            Some(Speculation::Fallback(fallback)) => tables.outbox.push(Task::ApplyFallback { id, fallback }),
            _ => {
                tables.references.set_speculation(id, Speculation::Refused(error));
                if let Some((giver, number)) = tables.references[id].placeholder() {
                    tables.outbox.post_local(giver, SessionMessage::RequestResolve(number));
                }
            }
        }
    }

    /// Takes back the calls that went to a callee which does not host the promised object, and the calls that were
    /// pipelined on those.
    fn recall_calls(&mut self, context: &mut Context<'_>, id: ReferenceId) {
        let mut references = vec![id];
        while let Some(id) = references.pop() {
            let tables = &mut *context.tables;
            tables.calls.recall(&mut tables.outbox, id, &mut references);
            match tables.references.clear_target(id) {
                Some(route) if route.session == context.link.key() => self.remove(context, route.number),
                Some(route) => tables.outbox.post_local(route.session, SessionMessage::RemoveImport(route.number)),
                None => {}
            }
        }
    }
}

/// The life of the session.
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

    /// Returns an upper bound on the unacknowledged bytes of calls.
    pub(super) fn count_call_bytes(&self) -> usize {
        self.credit.used_bytes()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.entries.is_empty() && self.placeholders.is_empty() && !self.issuer.has_revokers()
    }

    pub(super) fn is_awaiting_peer(&self) -> bool {
        self.credit.used_bytes() + self.unconfirmed_count > 0 || self.awaits_resolve || self.issuer.is_revoking()
    }

    pub(super) fn next_deadline(&self) -> Option<Time> {
        self.credit.next_deadline()
    }

    pub fn complete_first_message(&mut self, context: &mut Context<'_>) {
        self.wormholes.fill_first_message(context);
    }

    /// The session's credit has grown, and streams can be opened.
    pub(super) fn handle_established(&mut self, context: &mut Context<'_>) {
        self.entries.values().for_each(|import| context.tables.outbox.schedule_reference(import.reference()));
    }

    #[inline]
    pub(super) fn advance(&mut self, context: &mut Context<'_>) {
        if let Some(reference) = self.credit.poll_waiter(context.now()) {
            context.tables.outbox.schedule_reference(reference);
        }
        if context.peer.info().is_some() {
            self.wormholes
                .send_if(context, |number| self.entries.get(&number).is_some_and(|import| import.is_unconfirmed()));
        }
        if self.issuer.is_report_incomplete() && !self.has_unsent_gifts(context) {
            self.issuer.report_certificates(context, false);
        }
        if self.is_suspect != context.link.is_suspect() {
            self.is_suspect = !self.is_suspect;
            self.notify_watchers(context);
            if self.is_suspect {
                // The name in a URI may lead to another process by now.
                self.repeat_presentations(context, |capability, _| matches!(capability, Capability::Uri(_)));
            }
        }
    }

    /// Ends the handoffs, calls and streams that wait for `peer`. Confirmed references stay, since it may be alive.
    pub(super) fn handle_closed_port(&mut self, context: &mut Context<'_>, peer: &PeerDescription) {
        let error = ReferenceError::Session(SessionError::PortClosed(Box::new(peer.clone())));
        self.repeat_presentations(context, |capability, _| matches!(capability, Capability::Uri(_)));
        let imports =
            self.entries.values().map(|import| (import.number(), import.reference(), import.is_unconfirmed()));
        for (number, id, is_unconfirmed) in imports.collect::<Vec<_>>() {
            if is_unconfirmed {
                context.tables.references.report_host_failure(&mut context.tables.outbox, id);
                self.fail(context, number, error.clone(), Evidence::None);
            } else {
                context.tables.calls.handle_closed_port(&mut context.tables.outbox, id, peer);
            }
        }
        for &id in std::mem::take(&mut self.placeholders).values() {
            context.tables.fail_placeholder(id, &error);
        }
        self.awaits_resolve = false;
        let streams = context.streams.iter().filter(|(_, owner)| match **owner {
            StreamOwner::Call(call) => !context.tables.calls.is_unanswered(call),
            StreamOwner::Result(..) => true,
            _ => false,
        });
        for stream in streams.map(|(stream, _)| stream).collect::<Vec<_>>() {
            context.fail_stream(stream, StreamError::Broken(error.clone()));
        }
    }

    pub(super) fn end(&mut self, context: &mut Context<'_>, error: &ReferenceError) {
        use SessionError::{
            Idle, LeaseExpired, NoUsableAddress, PeerNotAllowed, PortClosed, Reset, Shutdown, UnusableAddresses,
        };
        self.repeat_presentations(context, |capability, is_session_reused| match (error, capability) {
            (ReferenceError::Session(Idle), _)
            | (ReferenceError::Session(Reset | LeaseExpired { .. }), Capability::Uri(_)) => true,
            (ReferenceError::Session(Reset), _) => is_session_reused,
            (ReferenceError::Session(Shutdown | PortClosed(_)), Capability::Uri(_)) => is_session_reused,
            _ => false,
        });
        let evidence = match error {
            _ if context.peer.info().is_some() => Evidence::None,
            ReferenceError::Session(NoUsableAddress | UnusableAddresses(_) | PeerNotAllowed(_)) => {
                Evidence::NONE_STARTED
            }
            _ => Evidence::OnlyFirstMessage,
        };
        let has_host_failed =
            matches!(error, ReferenceError::HostRestarted | ReferenceError::Session(Reset | PortClosed(_)));
        for (number, id) in
            self.entries.iter().map(|(&number, import)| (number, import.reference())).collect::<Vec<_>>()
        {
            if has_host_failed {
                context.tables.references.report_host_failure(&mut context.tables.outbox, id);
            }
            self.fail(context, number, error.clone(), evidence);
        }
        for &id in std::mem::take(&mut self.placeholders).values() {
            context.tables.fail_placeholder(id, error);
        }
        self.issuer.fail_revokers(context, error);
    }

    pub(super) fn audit(&self, context: &Context<'_>) -> Result<(), String> {
        let imports = || self.entries.values();
        let credit = imports().map(|import| context.tables.calls.count_credit(import.reference())).sum();
        compare_counts("credit in use", self.credit.used_bytes(), credit)?;
        let unconfirmed_count = imports().filter(|import| import.is_unconfirmed()).count();
        compare_counts("unconfirmed imports", self.unconfirmed_count, unconfirmed_count)
    }

    /// Ignores this node's own objects, whose publications are gifts for ever.
    fn has_unsent_gifts(&self, context: &Context<'_>) -> bool {
        !context.is_loopback()
            && self.entries.values().any(|import| context.tables.references[import.reference()].has_unsent_gifts())
    }

    fn notify_watchers(&self, context: &mut Context<'_>) {
        for import in self.entries.values() {
            context.tables.references.notify_watcher(&mut context.tables.outbox, import.reference());
        }
    }

    /// Lets the selected capabilities choose another session. No call was sent on them.
    fn repeat_presentations(&mut self, context: &mut Context<'_>, is_selected: impl Fn(&Capability, bool) -> bool) {
        let selected = self.entries.values().filter_map(|import| match import.stage() {
            Stage::Repeatable { capability, is_session_reused } if is_selected(capability, *is_session_reused) => {
                Some((import.number(), import.reference(), capability.clone()))
            }
            _ => None,
        });
        for (number, id, capability) in selected.collect::<Vec<_>>() {
            self.remove(context, number);
            context.tables.references.set_capability(&mut context.tables.outbox, id, capability);
        }
    }
}

/// Releases what the sender set up for a message that is not delivered.
pub(super) fn refuse_message(context: &mut Context<'_>, message: &mut Message<'_>, error: StreamError) {
    if let count @ 1.. = message.count_channels() {
        context.with_streams(|streams, context| streams.refuse(context, count as u64, error));
    }
    message.references.drain(..).for_each(|descriptor| refuse_descriptor(context, descriptor));
}

/// Releases a hosted reference that is not needed. A certificate is left to expire.
fn refuse_descriptor(context: &mut Context<'_>, descriptor: Descriptor) {
    if let Descriptor::Hosted { reference, .. } = descriptor {
        context.send(&ExportFrame::Release { reference, certificates: Default::default() });
    }
}
