//! The host's side of a planned restart in one session: the announcement, the peer's answer, and its part of the record.

use std::time::Duration;

use super::redemption::{compute_max_expiry, compute_start_deadline};
use super::{Context, Exports};
use crate::rpc::certificate::Claims;
use crate::rpc::frame::ImportFrame;
use crate::rpc::ids::{ReferenceNumber, RevokerId};
use crate::rpc::lifecycle::Suspension;
use crate::rpc::node::InheritedGift;
use crate::rpc::persistence::{BrokenExport, ExportEntry, IssuerEntry};
use crate::rpc::session::export::{Export, Source};
use crate::rpc::session::imports;
use crate::rpc::session::issuing::name_revoker;
use crate::rpc::tables::Tables;
use crate::{Phase, ReferenceError, Time};

impl Exports {
    /// Asks the peer to stop transmitting calls, if this node is suspending its holders.
    #[inline]
    pub fn announce_restart(&mut self, context: &mut Context) {
        let Some(Suspension { attempt, has_record, .. }) = context.tables.restart.get_suspension() else { return };
        if context.obeys_restart() {
            context.send(&ImportFrame::Restarting { attempt, has_record });
        }
        context.peer.require_delivery(&context.link);
    }

    /// Forgets the report of certificates that a cancelled restart has asked for.
    pub fn cancel_restart(&mut self, context: &mut Context) {
        if context.obeys_restart() {
            self.awaited_certificates.take_if(|_| context.tables.phase == Phase::Running);
            context.send(&ImportFrame::RestartCancelled);
        }
    }

    /// Whether the peer has reported a certificate that is neither redeemed nor expired.
    pub fn has_reported_certificates(&self) -> bool {
        self.awaited_certificates.as_deref().is_some_and(|awaited| !awaited.is_empty())
    }

    /// Counts the references that would break at a restart only because they have no token yet.
    pub fn count_unopened(&self) -> usize {
        self.entries.values().filter(|export| export.accepts_calls() && !export.is_open()).count()
    }

    /// Returns what a successor needs to accept the peer's certificates, if it can have issued any.
    pub fn create_issuer_entry(&self, context: &Context) -> Option<IssuerEntry> {
        let Context { tables, peer, link, .. } = context;
        let may_give = match context.is_loopback() {
            true => imports::has_issued(context),
            false => peer.find_answer(tables).is_none_or(|answer| answer.may_give) || self.has_reported_certificates(),
        };
        if !may_give {
            return None;
        }
        let (certificate_key, issuer) = tables.node.issuers.find_certificate_key(link.id())?;
        let (redeemed_serials, revoked_revokers) = self.ledger.clone_number_sets();
        let mut exports =
            Vec::from_iter(self.iter().filter_map(|(number, export)| create_export_entry(number, export, tables)));
        exports.sort_unstable_by_key(|export| export.number);
        let mut broken_exports =
            Vec::from_iter(self.iter().filter_map(|(number, export)| create_broken_export(number, export)));
        broken_exports.sort_unstable_by_key(|export| export.number);
        Some(IssuerEntry {
            incarnation: tables.node.get_incarnation(),
            session: link.id(),
            giver: peer.node_id,
            certificate_key,
            max_expiry: compute_max_expiry(context),
            period: tables.node.stored_state.get()?.start_period(tables.now),
            revoker_template: name_revoker(context, RevokerId(0)).filter(|_| revoked_revokers.is_some()),
            redeemed_serials,
            revoked_revokers: revoked_revokers.unwrap_or_default(),
            quota: issuer.quota.get_giver_path(peer.node_id),
            exports,
            broken_exports,
        })
    }

    /// Creates the export of a certificate of an earlier incarnation. Its fence is reached, so it has no parent, and its
    /// wormhole is ignored. It opens once its object is loaded.
    #[cold]
    pub(super) fn start_inherited_redemption(
        &mut self,
        context: &mut Context,
        number: ReferenceNumber,
        claims: &Claims,
        InheritedGift { giver_quota, target }: InheritedGift,
        start_window: Duration,
    ) -> Result<(), ReferenceError> {
        let (object_key, rights) = target?;
        let start_deadline = compute_start_deadline(context, claims, start_window);
        let export = self.insert(context, number, Source::Certificate, Some(&giver_quota))?;
        export.set_inherited(start_deadline);
        export.request_object(context, object_key, rights);
        if !context.link.is_confirmed() {
            context.peer.first_message_bound = context.peer.first_message_bound.max(Some(claims.issued_at));
        }
        Ok(())
    }
}

/// A released export has one too, since it lives only while its certificates can be redeemed.
fn create_export_entry(number: ReferenceNumber, export: &Export, tables: &Tables) -> Option<ExportEntry> {
    let object = export.object.as_ref().filter(|_| export.is_open())?;
    Some(ExportEntry {
        number,
        object_number: object.get_number(),
        object_key: object.get_object_key()?.clone(),
        grant: export.rights.get_grant(),
        gift_expiry: Some(export.rights.expiry).filter(|&expiry| expiry < Time::MAX),
        revokers: export.rights.list_open_revokers()?,
        fences: export.drops.create_fence_bound(export.queue.first_unfinished()),
        classes: export.rights.save_classes(&tables.node.classes),
    })
}

/// A revocation from another partition may not have reached the export yet.
fn create_broken_export(number: ReferenceNumber, export: &Export) -> Option<BrokenExport> {
    let error = export.error().cloned().or(export.rights.is_revoked().then_some(ReferenceError::Revoked))?;
    Some(BrokenExport { number, error })
}
