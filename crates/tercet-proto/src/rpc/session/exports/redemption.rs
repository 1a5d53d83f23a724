//! A certificate is verified in its recipient's session, and consumed in its giver's.

use std::time::Duration;

use super::{Context, Exports};
use crate::crypto::Secret;
use crate::rpc::certificate::Claims;
use crate::rpc::fork::{Fork, Parent, Redemption};
use crate::rpc::frame::RedeemFrame;
use crate::rpc::gift::FencedGift;
use crate::rpc::holder::operations::gifts;
use crate::rpc::ids::{ExportAddress, ReferenceNumber};
use crate::rpc::rights::Rights;
use crate::rpc::session::export::{ForkRequest, Source, refuse_reference};
use crate::rpc::session::{SessionState, imports};
use crate::rpc::tables::{ExportMessage, SessionMessage};
use crate::timers::compute_session_timeout;
use crate::wire::Violation;
use crate::{ClassId, Config, ReferenceError, Time};

impl Exports {
    /// Each member of a group succeeds or fails by itself.
    #[inline(never)]
    pub(super) fn handle_redeem(&mut self, context: &mut Context, frame: RedeemFrame) -> Result<(), Violation> {
        let RedeemFrame { mut reference, claims, mac, start_window, siblings } = frame;
        let shared = (!siblings.0.is_empty()).then(|| (*claims).clone());
        self.claim_holder_number(reference)?;
        self.start_redemption(context, reference, (claims, mac), start_window);
        let Some(shared) = shared else { return Ok(()) };
        for sibling in siblings.0 {
            reference.0 = reference.0.wrapping_add(2);
            self.claim_holder_number(reference)?;
            let (claims, mac) = sibling.expand(&shared);
            self.start_redemption(context, reference, (Box::new(claims), mac), start_window);
        }
        Ok(())
    }

    fn start_redemption(
        &mut self,
        context: &mut Context,
        reference: ReferenceNumber,
        (claims, mac): (Box<Claims>, Secret),
        start_window: Duration,
    ) {
        let issuer =
            match context.tables.node.issuers.verify_certificate(context.peer.node_id, &claims, &mac, context.now()) {
                Ok(issuer) => issuer,
                Err(ReferenceError::HostRestarted) => {
                    return self.redeem_inherited(context, reference, (&claims, &mac), start_window);
                }
                Err(error) => {
                    context.link.counters().certificates_refused += 1;
                    return refuse_reference(context, reference, error, false);
                }
            };
        let address = ExportAddress { session: issuer.address, number: claims.reference.get_number() };
        let parent = Parent::new(address, claims.fence.end, None);
        let start_deadline = compute_start_deadline(context, &claims, start_window);
        if !context.link.is_confirmed() {
            context.peer.first_message_bound = context.peer.first_message_bound.max(Some(claims.issued_at));
        }
        let export = self.insert(context, reference, Source::Certificate, Some(&issuer.quota));
        let refusal = export.map(|export| export.set_parent(parent, start_deadline)).err();
        let redemption = Redemption { claims, fork: context.create_fork(reference), refusal };
        context.tables.outbox.post(issuer.address, SessionMessage::Redeem(redemption));
    }

    /// Handles a certificate that names another incarnation.
    #[cold]
    fn redeem_inherited(
        &mut self,
        context: &mut Context,
        reference: ReferenceNumber,
        (claims, mac): (&Claims, &Secret),
        start_window: Duration,
    ) {
        let gift = context.tables.node.redeem_inherited(context.now(), context.config(), claims, mac);
        // Only the presentation that consumes the serial can run a call.
        let is_proof = gift.is_ok();
        match gift.and_then(|gift| self.start_inherited_redemption(context, reference, claims, gift, start_window)) {
            Ok(()) => context.link.counters().certificates_accepted += 1,
            Err(error) => {
                context.link.counters().certificates_refused += 1;
                refuse_reference(context, reference, error, is_proof);
            }
        }
    }

    /// Forks the export that the certificate names.
    pub fn redeem(&mut self, context: &mut Context, redemption: Redemption) {
        let fork = redemption.fork.address;
        let result = match self.consume_certificate(context, &redemption.claims) {
            // This presentation did not consume the serial, so another copy of it may have, or still may.
            Err(error) => Err((error, false)),
            Ok(()) => self.fork_export(context, redemption).map_err(|error| (error, true)),
        };
        if let Err((error, is_proof)) = result {
            context.link.counters().certificates_refused += 1;
            context.tables.outbox.post_to_export(fork, ExportMessage::Refuse { error: Box::new(error), is_proof });
        } else {
            context.link.counters().certificates_accepted += 1;
        }
    }

    /// In the loopback session: gives this node's own object to `fork`.
    pub fn fork_local(&mut self, context: &mut Context, gift: &FencedGift, fork: Fork, inherited: &Rights) {
        let result = gifts::find_local_route(context.tables, gift).and_then(|route| {
            let FencedGift { gift, fence, made_at } = gift;
            imports::bind_revokers(context, &gift.revokers, None);
            let mut rights = Rights::new(gift.grant.clone(), *made_at, false);
            self.ledger.add_revokers(context, &mut rights, &gift.revokers)?;
            let classes = gift.classes.as_ref().map(|own| own.resolve(&context.tables.node.classes)).transpose()?;
            let (class, selectable_classes) = classes.unwrap_or_default();
            (rights.class, rights.selectable_classes) =
                (class, selectable_classes.unwrap_or(inherited.selectable_classes));
            rights.restrict(inherited);
            let result = self.update(context, route.number, |parent, context| {
                parent.accept();
                // The default class needs a selection only in place of another.
                rights.class.take_if(|class| *class == ClassId::default() && parent.rights.class.is_none());
                parent.add_fork(context, ForkRequest { fork, fence: *fence, rights });
            });
            result.ok_or(ReferenceError::NotLocal)
        });
        if let Err(error) = result {
            context.tables.outbox.refuse_fork(fork.address, error);
        }
    }

    /// Checks the expiry and consumes the serial in one step.
    fn consume_certificate(&mut self, context: &Context, claims: &Claims) -> Result<(), ReferenceError> {
        let (now, expiry) = (context.now(), claims.expiry());
        if expiry > compute_max_expiry(context) {
            return Err(ReferenceError::InvalidCertificate);
        }
        if expiry <= now {
            return Err(ReferenceError::CertificateExpired);
        }
        self.ledger.check_capacity(context)?;
        if self.ledger.consume_serial(claims.serial, expiry) { Ok(()) } else { Err(ReferenceError::AlreadyRedeemed) }
    }

    fn fork_export(&mut self, context: &mut Context, redemption: Redemption) -> Result<(), ReferenceError> {
        let Redemption { claims, fork, refusal } = redemption;
        let admission = self.ledger.admit_revokers(context, &claims);
        let (names_promise, Claims { object, reference, fence, issued_at, grant, revokers, .. }) =
            (claims.names_promise(), *claims);
        let mut rights = Rights::new(grant, issued_at.min(context.now()), true);
        let admission = admission.and_then(|()| self.ledger.add_revokers(context, &mut rights, &revokers));
        let admission = admission.and(refusal.map_or(Ok(()), |error| Err(error.into())));
        let admission =
            admission.and(reference.find_class(&context.tables.node.classes).map(|class| rights.class = class));
        let (request, reference) = (ForkRequest { fork, fence, rights }, reference.get_number());

        if names_promise && reference > self.last_holder_number && !context.peer.is_ended() {
            admission?;
            self.early_forks.insert((reference, fork.address), request);
            return Ok(());
        }
        self.restore_export(reference);
        let result = self.update(context, reference, |parent, context| {
            parent.record_redemption();
            if !names_promise && parent.object.as_ref().is_some_and(|own| own.get_number() != object.number) {
                return Err(ReferenceError::InvalidCertificate);
            }
            admission.map(|()| parent.add_fork(context, request))
        });
        let error = if names_promise { ReferenceError::PipelineFailed } else { ReferenceError::InvalidCertificate };
        result.unwrap_or(Err(error))
    }

    /// Continues the gifts of the promises whose calls have arrived or never will.
    pub fn attach_early_forks(&mut self, context: &mut Context) {
        while let Some(((number, fork), request)) =
            self.early_forks.pop_first_if(|key| key.0 <= self.last_holder_number || context.peer.is_ended())
        {
            let result = self.update(context, number, |parent, context| {
                parent.record_redemption();
                parent.add_fork(context, request);
            });
            if result.is_none() {
                context.tables.outbox.refuse_fork(fork, ReferenceError::PipelineFailed);
            }
        }
    }
}

/// Returns from when the calls through a certificate wait for an `Accept`.
pub(super) fn compute_start_deadline(context: &Context, claims: &Claims, start_window: Duration) -> Time {
    claims.issued_at.min(context.now()) + start_window.min(claims.ttl)
}

/// Returns the latest expiry of a certificate that the session has issued. The allowance beyond the TTL covers the error
/// of the giver's estimate of this node's clock, which can have stopped for as long as a session survives.
pub(super) fn compute_max_expiry(context: &Context) -> Time {
    let issued_at = if let SessionState::Ended { at } = context.peer.state { at } else { context.now() };
    let Config { certificate_ttl, lease_duration, .. } = *context.config();
    issued_at + certificate_ttl + certificate_ttl.max(compute_session_timeout(lease_duration)) + lease_duration / 8
}
