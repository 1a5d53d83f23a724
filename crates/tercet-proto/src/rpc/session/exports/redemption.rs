//! A certificate is verified in its recipient's session, and consumed in its giver's.

use super::{Exports, compute_max_expiry, create_fork, refuse_reference};
use crate::rpc::certificate::Claims;
use crate::rpc::frame::RedeemFrame;
use crate::rpc::ids::{ExportAddress, ReferenceNumber};
use crate::rpc::node::Rights;
use crate::rpc::partition::{ExportMessage, SessionMessage};
use crate::rpc::session::Context;
use crate::rpc::session::export::Source;
use crate::rpc::session::forks::{Fork, ForkRequest, Parent};
use crate::{Limit, LimitError, ReferenceError};

/// An authentic certificate, on its way to the session that issued it.
pub(in crate::rpc) struct Redemption {
    claims: Box<Claims>,
    fork: Fork,
    /// The recipient's session has refused it. That is proof only once the serial is consumed.
    refusal: Option<LimitError>,
}

impl Redemption {
    pub fn fork_address(&self) -> ExportAddress {
        self.fork.address
    }
}

impl Exports {
    pub(super) fn start_redemption(&mut self, context: &mut Context<'_>, frame: RedeemFrame) {
        let RedeemFrame { reference, claims, mac, start_window } = frame;
        let issuer = match context.tables.node.issuers.verify(context.peer.node_id(), &claims, &mac, context.now()) {
            Ok(issuer) => issuer,
            Err(error) => {
                context.link.counters().certificates_refused += 1;
                return refuse_reference(context, reference, error, false);
            }
        };
        let address = ExportAddress { session: issuer.address, number: claims.reference };
        let parent = Parent { address, fence: claims.fence.end, blocking_method: None };
        let start_deadline = claims.issued_at.min(context.now()) + start_window.min(claims.ttl);
        if !context.link.is_confirmed() {
            context.peer.first_message_bound = context.peer.first_message_bound.max(Some(claims.issued_at));
        }
        let source = Source::Certificate { parent, start_deadline };
        let refusal = self.table.insert(context, reference, source, Some(&issuer.quota)).err();
        let redemption = Redemption { claims, fork: create_fork(context, reference), refusal };
        context.post(issuer.address, SessionMessage::Redeem(redemption));
    }

    /// Judges a certificate that the peer has issued, and forks the export that it names.
    pub(in crate::rpc::session) fn redeem(&mut self, context: &mut Context<'_>, redemption: Redemption) {
        let fork = redemption.fork.address;
        let result = match self.consume_certificate(context, &redemption.claims) {
            // This presentation did not consume the serial, so another copy of it may have, or still may.
            Err(error) => Err((error, false)),
            Ok(()) => self.fork_certified_export(context, redemption).map_err(|error| (error, true)),
        };
        if let Err((error, is_proof)) = result {
            context.link.counters().certificates_refused += 1;
            context.tables.outbox.post_to_export(fork, ExportMessage::Refuse { error: Box::new(error), is_proof });
        } else {
            context.link.counters().certificates_accepted += 1;
        }
    }

    /// Checks the expiry and consumes the serial in one step.
    fn consume_certificate(&mut self, context: &Context<'_>, claims: &Claims) -> Result<(), ReferenceError> {
        let (now, expiry, config) = (context.now(), claims.expiry(), context.config());
        if expiry > self.final_expiry.unwrap_or_else(|| compute_max_expiry(context)) {
            return Err(ReferenceError::InvalidCertificate);
        }
        if expiry <= now {
            return Err(ReferenceError::CertificateExpired);
        }
        Limit::BufferedBytesPerPeer.check(self.ledger.byte_count(), config.max_buffered_bytes_per_peer)?;
        if self.ledger.consume_serial(claims.serial, expiry) { Ok(()) } else { Err(ReferenceError::AlreadyRedeemed) }
    }

    fn fork_certified_export(
        &mut self,
        context: &mut Context<'_>,
        redemption: Redemption,
    ) -> Result<(), ReferenceError> {
        let Redemption { claims, fork, refusal } = redemption;
        let (names_promise, Claims { object, reference, fence, issued_at, grant, revokers, .. }) =
            (claims.names_promise(), *claims);
        let mut rights = Rights::new(grant, issued_at.min(context.now()), true);
        let admission =
            self.ledger.add_revokers(&mut rights, &revokers, context.now() + context.config().certificate_ttl);
        let admission = admission.and(refusal.map_or(Ok(()), |error| Err(error.into())));
        let request = ForkRequest { fork, fence, rights };

        if names_promise && reference > self.last_holder_number && !context.peer.is_ended() {
            admission?;
            self.early_forks.insert((reference, fork.address), request);
            return Ok(());
        }
        let result = self.table.update(context, reference, |parent, context| {
            parent.record_redemption();
            if !names_promise && parent.object_number().is_some_and(|number| number != object.number) {
                return Err(ReferenceError::InvalidCertificate);
            }
            admission.map(|()| parent.add_fork(context, request))
        });
        result.unwrap_or(Err(if names_promise {
            ReferenceError::PipelineFailed
        } else {
            ReferenceError::InvalidCertificate
        }))
    }

    /// Continues the gifts of the promises up to `last_number`, whose calls have arrived or never will.
    pub(super) fn attach_early_forks(&mut self, context: &mut Context<'_>, last_number: ReferenceNumber) {
        while let Some(entry) = self.early_forks.first_entry().filter(|entry| entry.key().0 <= last_number) {
            let ((number, fork), request) = entry.remove_entry();
            self.table.update(context, number, |parent, _| parent.record_redemption());
            if self.add_fork(context, number, request).is_none() {
                context.tables.outbox.post_to_export(fork, ExportMessage::refuse(ReferenceError::PipelineFailed));
            }
        }
        self.early_forks.free_if_empty();
    }
}
