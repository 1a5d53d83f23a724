//! The references that this node holds through one session, and the placeholders that the peer must resolve.

mod answers;
mod descriptors;
mod failure;

use std::collections::BTreeMap;

pub(super) use self::answers::refuse_message;
use super::backoff::Backoff;
use super::credit::SessionCredit;
use super::import::Import;
use super::wormholes::Wormholes;
use super::{CertificateIssuer, Context};
use crate::lazy_box::LazyBox;
use crate::rpc::compare_counts;
use crate::rpc::frame::{ExportFrame, RedeemFrame};
use crate::rpc::holder::{Capability, Evidence, FencedGift, State};
use crate::rpc::ids::{PlaceholderNumber, ReferenceNumber};
use crate::rpc::message::Descriptor;
use crate::rpc::node::{compute_lookup_proof, compute_publication_id};
use crate::small_map::SmallMap;
use crate::{Certificate, NodeId, ReferenceError, ReferenceId, ReferenceState, Time};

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
    /// Present while the peer is overloaded.
    backoff: Option<Box<Backoff>>,
    pub(super) issuer: CertificateIssuer,
    /// What the holders of the references were last told.
    is_suspect: bool,
    is_draining: bool,
    /// Whether the peer is expected to host the result of the next promise. Otherwise the gift of that promise must
    /// not depend on reaching the peer. Present from the first `Confirm` on, when the peer can verify certificates.
    hosts_results: Option<bool>,
}

/// What the holders of references cause.
impl Imports {
    /// Creates the first reference to a new local object, in the loopback session.
    pub fn insert_local(&mut self, context: &mut Context<'_>, object_number: u64) -> (ReferenceId, ReferenceNumber) {
        let id = context.tables.references.create(context.link.key(), State::Confirmed { is_open: true });
        context.tables.references[id].object = context.peer.create_object_id(object_number);
        (id, self.insert(context, id, self.next_number()).number)
    }

    /// Asks the host for the reference behind the capability of `id`.
    pub fn present(&mut self, context: &mut Context<'_>, id: ReferenceId, is_initiator: bool) {
        let (now, reference, references) = (context.now(), self.next_number(), &mut context.tables.references);
        let start_window = (references[id].handoff.deadline - now) / START_WINDOW_DIVISOR;
        let is_open = |id| matches!(references[id].state(), State::Confirmed { is_open: true });
        // A URI works twice, so its calls must stay out of the first message. And an initiator may close its session
        // at any time, unless this node holds a reference in it.
        let capability = match references[id].capability() {
            Some(Capability::Certificate(_)) if is_initiator || self.list_references().any(is_open) => {
                references.start_sending(id, now + 2 * start_window)
            }
            capability => capability.cloned(),
        };
        let Some(capability) = capability else { return };
        match capability {
            Capability::Uri(uri) => {
                let proof = compute_lookup_proof(&uri.secret, context.tables.node.id);
                let publication = compute_publication_id(&uri.secret);
                context.send_data(&ExportFrame::Lookup { reference, publication, proof });
            }
            Capability::Certificate(certificate) => {
                let Certificate { claims, mac, wormhole, .. } = *certificate;
                let (serial, claims) = (claims.serial, Box::new(claims));
                context.send_data(&ExportFrame::Redeem(RedeemFrame { reference, claims, mac, start_window }));
                self.wormholes.push(context, reference, serial, wormhole);
            }
        }
        context.link.extend_handshake();
        self.insert(context, id, reference);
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
        let id = import.reference;
        while let Some(call) = match &mut self.backoff {
            Some(backoff) if descriptors.is_none() => backoff.admit_next_call(context.tables, id),
            _ => context.tables.calls.first_unsent(id),
        } {
            if descriptors.is_none() {
                if !import.request_credit(context, &mut self.credit, call) {
                    break;
                }
                if !context.tables.calls[call].gifts().is_empty() {
                    return context.tables.take_gifts(id, call);
                }
            }
            let descriptors = descriptors.take().unwrap_or_default();
            self.backoff.iter_mut().for_each(|backoff| backoff.record_send(context.now()));
            if let Some(promise) = import.send_call(context, &mut self.credit, call, descriptors, promise_number) {
                let sent_offset = import.sent_offset;
                self.insert(context, promise, promise_number).sent_offset = sent_offset;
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
        if context.tables.references[import.reference].is_promise() && !(is_third_node && can_redeem) {
            return None;
        }
        let wormhole_end = if has_wormhole { import.sent_offset } else { 0 };
        let certificate = self.issuer.issue(context, number, gift, recipient, wormhole_end)?;
        import.certificates.record(certificate.claims.expiry());
        if self.is_draining {
            self.issuer.report_certificates(context, true);
        }
        Some(certificate)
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
        let id = import.reference;
        if context.tables.references[id].handoff.speculation.is_some()
            && !context.tables.calls.may_any_run(id, evidence)
        {
            return self.abandon_speculation(context, id, error);
        }
        self.unconfirmed_count -= usize::from(!std::mem::replace(&mut import.is_settled, true));
        import.fail(context, &mut self.credit, error, evidence);
    }

    /// Releases an import that no reference is routed through any more.
    pub(super) fn remove(&mut self, context: &mut Context<'_>, number: ReferenceNumber) {
        if let Some(import) = self.entries.remove(&number) {
            self.unconfirmed_count -= usize::from(!import.is_settled);
            self.issuer.announce_revokers(context);
            import.release(context, &mut self.credit);
        }
    }

    /// Assigns an import that has carried no call to another reference.
    pub fn reassign(&mut self, number: ReferenceNumber, id: ReferenceId) {
        self.entries.get_mut(&number).into_iter().for_each(|import| import.reference = id);
    }

    pub(super) fn remove_placeholder(&mut self, number: PlaceholderNumber) -> Option<ReferenceId> {
        let id = self.placeholders.take_value(&number);
        self.awaits_resolve &= !self.placeholders.is_empty();
        id
    }

    pub(super) fn request_resolve(&mut self, context: &mut Context<'_>, number: PlaceholderNumber) {
        self.awaits_resolve = !self.placeholders.is_empty();
        context.send(&ExportFrame::RequestResolve(number));
    }

    fn next_number(&self) -> ReferenceNumber {
        ReferenceNumber(self.last_number.0 + 2)
    }

    fn insert(&mut self, context: &mut Context<'_>, id: ReferenceId, number: ReferenceNumber) -> &mut Import {
        if !number.is_allocated_by_host() {
            self.last_number = number;
        }
        context.link.set_may_give(true);
        if !context.is_loopback() {
            context.tables.node.record_import();
        }
        let import = Import::new(context, id, number);
        self.unconfirmed_count += usize::from(!import.is_settled);
        self.entries.insert(number, Box::new(import))
    }

    fn list_references(&self) -> impl Iterator<Item = ReferenceId> {
        self.entries.values().map(|import| import.reference)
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
        self.backoff.as_deref().map(Backoff::next_deadline)
    }

    pub fn complete_first_message(&mut self, context: &mut Context<'_>) {
        self.wormholes.fill_first_message(context);
    }

    /// The session's credit has grown, and streams can be opened.
    pub(super) fn handle_established(&mut self, context: &mut Context<'_>) {
        self.list_references().for_each(|id| context.tables.outbox.schedule_reference(id));
    }

    #[inline]
    pub(super) fn advance(&mut self, context: &mut Context<'_>) {
        let throttled = self.backoff.as_mut().and_then(|backoff| backoff.poll_waiter(context.now()));
        for reference in self.credit.poll_waiter().into_iter().chain(throttled) {
            context.tables.outbox.schedule_reference(reference);
        }
        self.backoff.take_if(|backoff| backoff.has_ended(context.now()));
        if context.peer.info().is_some() {
            self.wormholes
                .send_if(context, |number| self.entries.get(&number).is_some_and(|import| !import.is_settled));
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

    pub(super) fn audit(&self, context: &Context<'_>) -> Result<(), String> {
        let imports = || self.entries.values();
        let credit = imports().map(|import| context.tables.calls.count_credit(import.reference)).sum();
        compare_counts("credit in use", self.credit.used_bytes(), credit)?;
        let unconfirmed_count = imports().filter(|import| !import.is_settled).count();
        compare_counts("unconfirmed imports", self.unconfirmed_count, unconfirmed_count)
    }

    /// Ignores this node's own objects, whose publications are gifts for ever.
    fn has_unsent_gifts(&self, context: &Context<'_>) -> bool {
        !context.is_loopback() && self.list_references().any(|id| context.tables.references[id].has_unsent_gifts())
    }

    fn notify_watchers(&self, context: &mut Context<'_>) {
        self.list_references().for_each(|id| context.tables.references.notify_watcher(&mut context.tables.outbox, id));
    }
}
