//! This node as the giver of one host's objects.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Context;
use crate::lazy_box::{Empty, LazyBox};
use crate::rpc::certificate::{Claims, PROMISED_OBJECT_NUMBER};
use crate::rpc::frame::{ExportFrame, IssueHistory, IssuedCertificates};
use crate::rpc::holder::FencedGift;
use crate::rpc::ids::{ReferenceNumber, Serial};
use crate::{Certificate, NodeId, ReferenceError, RevokerId, Time};

/// What one gift adds to the estimate of the host's delay: a handshake, if a hundred givers do the same.
const DELAY_PER_GIFT: Duration = Duration::from_millis(20);
const MAX_EXPECTED_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(in crate::rpc) struct CertificateIssuer {
    /// Their count is the next serial.
    issued: IssuedCertificates,
    /// Earlier values of `issued`, oldest first, from which a draining host learns which serials have expired.
    checkpoints: LazyBox<Vec<IssuedCertificates>>,
    /// The first certificate with this expiry or a later one is preceded by a checkpoint.
    next_checkpoint_expiry: Time,
    /// When the host should have served the recipients of this node's certificates.
    host_idle_at: Time,
    revokers: LazyBox<BTreeSet<RevokerId>>,
    /// The revokers whose `Revoke` frame the host has not confirmed.
    pending_revocations: LazyBox<BTreeSet<RevokerId>>,
    /// The value of the last `KeepOpen` frame.
    keeps_open: bool,
    is_report_incomplete: bool,
}

impl Empty for CertificateIssuer {
    const EMPTY: &'static Self = &Self {
        issued: IssuedCertificates { count: 0, last_expiry: Time::ZERO },
        checkpoints: LazyBox::NEW,
        next_checkpoint_expiry: Time::ZERO,
        host_idle_at: Time::ZERO,
        revokers: LazyBox::NEW,
        pending_revocations: LazyBox::NEW,
        keeps_open: false,
        is_report_incomplete: false,
    };
}

impl CertificateIssuer {
    /// The wormhole carries the unacknowledged bytes before `wormhole_end`. Fails only during the handshake.
    pub(super) fn issue(
        &mut self,
        context: &mut Context<'_>,
        reference: ReferenceNumber,
        FencedGift { gift, fence }: &FencedGift,
        recipient: NodeId,
        wormhole_end: u64,
    ) -> Option<Certificate> {
        let (now, config, info) = (context.now(), context.config(), context.peer.info()?);
        let object = context.tables.references[gift.reference].object;
        let claims = Claims {
            object: object.or_else(|| context.peer.create_object_id(PROMISED_OBJECT_NUMBER))?,
            issuer: info.remote_session,
            reference,
            recipient,
            serial: Serial(self.issued.count),
            fence: *fence,
            issued_at: context.link.estimate_peer_time(),
            ttl: config.certificate_ttl.min(info.limits.certificate_ttl),
            grant: gift.grant.with_default_lifetime(config.gift_lifetime),
            revokers: gift.revokers.clone(),
            expected_delay: (self.host_idle_at - now).min(MAX_EXPECTED_DELAY),
        };
        self.record_certificate(&claims);
        self.host_idle_at = now + claims.expected_delay + if gift.is_lazy { Duration::ZERO } else { DELAY_PER_GIFT };
        let (mac, addresses) = (claims.compute_mac(&info.issuing_key), info.addresses.clone());
        let wormhole = context.link.seal_wormhole(claims.serial.0, wormhole_end).unwrap_or_default();
        self.bind_revokers(context, &gift.revokers, claims.expiry());
        context.link.counters().certificates_issued += 1;
        Some(Certificate { claims, mac, addresses, wormhole })
    }

    fn record_certificate(&mut self, claims: &Claims) {
        if self.next_checkpoint_expiry <= claims.expiry() {
            self.next_checkpoint_expiry = claims.expiry() + claims.ttl / IssueHistory::INTERVALS_PER_TTL;
            // Checkpoints are cumulative, so the next one covers the certificates of a removed one.
            if self.checkpoints.len() + 2 == IssueHistory::MAX_CHECKPOINTS {
                self.checkpoints.remove(0);
            }
            if self.issued.count > 0 {
                self.checkpoints.push(self.issued);
            }
        }
        self.issued.record(claims.expiry());
    }

    /// Lets a draining host wait for the gifts that are under way, and for a later report if some have no certificate yet.
    pub(super) fn report_certificates(&mut self, context: &mut Context<'_>, has_unsent_gifts: bool) {
        let last_expiry = context.link.estimate_peer_time() + context.config().handoff_timeout;
        let unsent = has_unsent_gifts.then_some(IssuedCertificates { count: u64::MAX, last_expiry });
        let checkpoints = self.checkpoints.iter().copied().chain([self.issued]).chain(unsent).collect();
        self.is_report_incomplete = has_unsent_gifts;
        context.send(&ExportFrame::Issued(IssueHistory(checkpoints)));
    }

    pub(super) fn is_report_incomplete(&self) -> bool {
        self.is_report_incomplete
    }

    /// Records a gift that the host accepts until `expiry`.
    pub(super) fn bind_revokers(&mut self, context: &mut Context<'_>, ids: &[RevokerId], expiry: Time) {
        for &id in ids {
            self.revokers.insert(id);
            context.tables.revokers.bind(id, context.link.key(), expiry);
        }
    }

    pub(super) fn send_revocation(&mut self, context: &mut Context<'_>, revoker: RevokerId, last_expiry: Time) {
        self.pending_revocations.insert(revoker);
        context.send(&ExportFrame::Revoke { revoker, last_expiry });
    }

    pub(super) fn is_revoking(&self) -> bool {
        !self.pending_revocations.is_empty()
    }

    pub(super) fn has_revokers(&self) -> bool {
        !self.revokers.is_empty()
    }

    /// Tells the host whether revokers remain. A gift sends the host nothing, so this precedes a release instead.
    pub(super) fn announce_revokers(&mut self, context: &mut Context<'_>) {
        let has_revokers = self.has_revokers();
        if std::mem::replace(&mut self.keeps_open, has_revokers) != has_revokers {
            context.send(&ExportFrame::KeepOpen(has_revokers));
        }
    }

    /// Forgets a revoker that was released, or whose revocation the host has confirmed.
    pub(super) fn remove_revoker(&mut self, context: &mut Context<'_>, id: RevokerId) {
        self.pending_revocations.take_element(&id);
        if self.revokers.take_element(&id).is_some() {
            context.tables.revokers.unbind(&mut context.tables.outbox, id, context.link.key(), None);
        }
        if self.keeps_open {
            self.announce_revokers(context);
        }
    }

    pub(super) fn fail_revokers(&mut self, context: &mut Context<'_>, error: &ReferenceError) {
        self.pending_revocations = LazyBox::default();
        for &id in std::mem::take(&mut self.revokers).iter() {
            context.tables.revokers.unbind(&mut context.tables.outbox, id, context.link.key(), Some(error));
        }
    }
}
