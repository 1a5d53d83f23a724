//! Routes the peer's frames and other sessions' messages to the exports.

use super::{Context, DROP_BYTES, Exports};
use crate::crypto::{self, Secret, Tag};
use crate::rpc::frame::{CallFlags, CallUpdate, ExportFrame, ImportFrame};
use crate::rpc::ids::{CallName, ReferenceNumber};
use crate::rpc::session::admission;
use crate::rpc::session::export::{Source, refuse_reference};
use crate::rpc::session::issuing::offer_restoration;
use crate::rpc::session::peer::SuspensionAnswer;
use crate::rpc::tables::{ExportMessage, HolderMessage, SessionMessage};
use crate::timers::INITIAL_TIMEOUT;
use crate::wire::Violation;
use crate::{Limit, ReferenceError};

/// How many of a peer's reports of failed hosts can take effect at once, since each makes every partition probe a host.
const FAILURE_REPORT_BURST: u32 = 32;

impl Exports {
    #[inline]
    pub fn handle_frame(&mut self, context: &mut Context, mut frame: ExportFrame) -> Result<(), Violation> {
        match frame {
            ExportFrame::Lookup { reference, publication, proof } => {
                self.claim_holder_number(reference)?;
                if let Err(error) = self.start_lookup(context, reference, publication, &proof) {
                    refuse_reference(context, reference, error, true);
                }
            }
            ExportFrame::Redeem(frame) => self.handle_redeem(context, frame)?,
            ExportFrame::Call(ref mut frame) => {
                frame.promise.map(|number| self.claim_holder_number(number)).transpose()?;
                admission::receive_call(context, self, frame)?;
                if frame.flags.contains(CallFlags::DETACHED) {
                    self.record_detached_call(context, frame.reference);
                }
                if frame.promise.is_some() {
                    self.attach_early_forks(context);
                }
            }
            ExportFrame::UpdateCall { call: CallName { reference, position }, update } => {
                self.update(context, reference, |export, context| export.update_call(context, position, update));
                if matches!(update, CallUpdate::Detach | CallUpdate::RetractSkip) {
                    self.record_detached_call(context, reference);
                }
            }
            // Positions must stay distinct.
            ExportFrame::Skip(call) | ExportFrame::Truncate(call) if call.position.0 > u64::MAX / 2 => {
                return Err("position is out of range");
            }
            ExportFrame::Skip(call) => {
                _ = self.update(context, call.reference, |export, _| export.skip_to(call.position))
            }
            ExportFrame::Truncate(CallName { reference, position }) => {
                self.update(context, reference, |export, context| export.handle_truncation(context, position));
            }
            ExportFrame::Release { reference, certificates } => {
                context.tables.take_teardown_unit();
                self.release_export(context, reference, certificates);
            }
            ExportFrame::Accept(reference) => {
                self.update(context, reference, |export, context| {
                    export.record_blocked_time(context.now());
                    export.accept();
                });
            }
            ExportFrame::Decide { call, is_skipped, dependency_release, last_expiry } => {
                // The other half of the limit is for drops without a decision.
                let byte_count = 2 * self.usage().drop_count as usize * DROP_BYTES;
                let admission =
                    Limit::BufferedBytesPerPeer.check(byte_count, context.config().max_buffered_bytes_per_peer);
                self.update(context, call.reference, |export, context| {
                    if export.drops.apply_decision(call.position, dependency_release, last_expiry) && !is_skipped {
                        export.truncate_queue(context, call.position, ReferenceError::CallDropped);
                    }
                    if let (Err(error), true) = (admission, export.accepts_calls()) {
                        export.fail_from(context, export.queue.next_position, error.into());
                    }
                });
            }
            ExportFrame::Revoke { revoker, last_expiry, serials } => {
                self.ledger.revoke(context, revoker, last_expiry, &serials.0)?
            }
            ExportFrame::KeepOpen(is_kept_open) => {
                self.is_kept_open = is_kept_open;
                offer_restoration(context);
            }
            ExportFrame::Restore { reference, token } => {
                self.claim_holder_number(reference)?;
                match self.start_restoration(context, reference, token) {
                    Ok(()) => context.link.counters().tokens_accepted += 1,
                    Err(error) => {
                        context.link.counters().tokens_refused += 1;
                        refuse_reference(context, reference, error, true);
                    }
                }
            }
            ExportFrame::Expedite { reference, token } => _ = self.expedite_restoration(context, reference, token),
            ExportFrame::Suspended { attempt, may_give } => {
                context.peer.extras.suspension_answer = Some(SuspensionAnswer { attempt, may_give });
            }
            ExportFrame::Issued(history) => {
                let max_expiry = context.now() + context.config().certificate_ttl;
                self.awaited_certificates.get_or_insert_default().record_report(history, max_expiry);
            }
            ExportFrame::RequestResolve(placeholder) => self.request_resolution(context, placeholder),
            ExportFrame::Wormhole { reference, serial, bytes } => {
                if let Some(parent) = self.get(reference).and_then(|export| export.parent.as_deref()) {
                    let fence = CallName { reference: parent.address.number, position: parent.fence };
                    let message = SessionMessage::Wormhole(fence, serial, bytes.to_vec());
                    context.tables.outbox.post(parent.address.session, message);
                }
            }
            ExportFrame::HostFailed(host) => {
                if self.failure_reports.take_token(context.now(), INITIAL_TIMEOUT, FAILURE_REPORT_BURST) {
                    context.tables.outbox.broadcast(|| HolderMessage::ProbeHost(host));
                }
            }
        }
        Ok(())
    }

    pub fn handle_message(&mut self, context: &mut Context, message: SessionMessage) {
        match message {
            SessionMessage::Export(number, message) if self.get(number).is_some() => {
                self.update(context, number, |export, context| export.handle_message(context, message));
            }
            SessionMessage::Export(number, ExportMessage::Refuse { error, is_proof }) => {
                refuse_reference(context, number, *error, is_proof)
            }
            SessionMessage::Export(number, ExportMessage::RemoveFork(_, fork)) => {
                self.early_forks.take_value(&(number, fork));
            }
            SessionMessage::Export(..) => context.tables.discard_message(message),
            SessionMessage::Redeem(redemption) => self.redeem(context, redemption),
            SessionMessage::Wormhole(fence, serial, bytes) => {
                // The copy is needed only if the calls before the fence have not arrived.
                if self.get(fence.reference).is_none_or(|parent| parent.queue.next_position < fence.position) {
                    context.link.receive_wormhole(serial.0, bytes);
                }
            }
            SessionMessage::Revoked(revoker) => _ = context.send(&ImportFrame::Revoked(revoker)),
            SessionMessage::Resolve(placeholder, offer) => self.resolve_placeholder(context, placeholder, *offer),
            SessionMessage::SilentHost(placeholder, host) => {
                _ = context.send(&ImportFrame::SilentHost { placeholder, host })
            }
        }
    }

    #[cold]
    fn start_lookup(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        publication: Tag,
        proof: &Secret,
    ) -> Result<(), ReferenceError> {
        let publications = &context.tables.node.publications;
        let expected = publications.compute_proof(publication, context.peer.node_id);
        expected.filter(|expected| crypto::is_equal(expected, proof)).ok_or(ReferenceError::NotPublished)?;
        let quota = context.peer.quota().is_none().then(|| context.tables.node.quota.open_publication(publication));
        self.insert(context, number, Source::Lookup, quota.as_ref())?;
        let (fork, outbox) = (context.create_fork(number), &mut context.tables.outbox);
        outbox.post_to_holder(outbox.partition, HolderMessage::Lookup(publication, fork));
        Ok(())
    }

    pub(super) fn claim_holder_number(&mut self, number: ReferenceNumber) -> Result<(), Violation> {
        let is_new = std::mem::replace(&mut self.last_holder_number, number) < number && !number.is_allocated_by_host();
        if is_new { Ok(()) } else { Err("reference number is not new") }
    }
}
