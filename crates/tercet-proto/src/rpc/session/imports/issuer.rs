//! This node as the giver of one host's objects.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Context;
use super::host_clock::ClockWait;
use super::wormhole::seal_wormhole;
use crate::lazy_box::LazyBox;
use crate::rpc::certificate::{Claims, PROMISED_OBJECT_NUMBER};
use crate::rpc::frame::{ExportFrame, IssueHistory, IssuedCertificates};
use crate::rpc::holder::{FencedGift, NewCertificate};
use crate::rpc::ids::Serial;
use crate::timers::RateLimiter;
use crate::{Certificate, Features, NodeId, ReferenceError, RevokerId, Time};

/// What one gift adds to the estimate of the host's delay: a handshake, if a hundred givers do the same.
const DELAY_PER_GIFT: Duration = Duration::from_millis(20);
const MAX_EXPECTED_DELAY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct CertificateIssuer {
    /// Their count is the next serial.
    issued: IssuedCertificates,
    /// Earlier values of `issued`, oldest first, from which a draining host learns which serials have expired.
    checkpoints: LazyBox<Vec<IssuedCertificates>>,
    /// The first certificate with this expiry or a later one is preceded by a checkpoint.
    next_checkpoint_expiry: Time,
    /// When the host should have served the recipients of this node's certificates.
    host_idle_at: Time,
    /// The prefix of the latest recipient's ID, the time of its certificate, and that one's expected delay.
    latest_estimate: (u64, Time, Duration),
    pub revokers: LazyBox<BTreeSet<RevokerId>>,
    /// The revokers whose `Revoke` frame the host has not confirmed.
    pub pending_revocations: LazyBox<BTreeSet<RevokerId>>,
    /// The value of the last `KeepOpen` frame.
    pub keeps_open: bool,
    /// Until then, a recipient may present the certificate of a promise. If the callee has forgotten this session, it
    /// cannot prove that it has run no call, so the gift could not continue to the real host.
    pub promise_deadline: Time,
    pub large_wormholes: RateLimiter,
    pub clock_wait: Option<Box<ClockWait>>,
}

impl CertificateIssuer {
    /// Returns how long the host may stay silent. The gifts of one message need one handshake, so they get one estimate.
    fn estimate_delay(&mut self, recipient: NodeId, now: Time, is_lazy: bool) -> Duration {
        let delay = match self.latest_estimate {
            (prefix, issued_at, delay) if (prefix, issued_at) == (recipient.prefix(), now) => delay,
            _ => (self.host_idle_at - now).min(MAX_EXPECTED_DELAY),
        };
        self.latest_estimate = (recipient.prefix(), now, delay);
        if !is_lazy {
            self.host_idle_at = now + delay + DELAY_PER_GIFT;
        }
        delay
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
}

/// Returns `None` for a promise whose recipient should rather wait for its resolution.
pub(in crate::rpc) fn issue_certificate(
    context: &mut Context,
    fenced @ FencedGift { gift, fence, made_at }: &FencedGift,
    recipient: NodeId,
    has_wormhole: bool,
) -> Option<NewCertificate> {
    let (now, config, info) = (context.now(), &context.tables.config, context.peer.info()?);
    let is_third_node = !context.is_loopback() && recipient != context.peer.node_id;
    let can_redeem = context.imports.hosts_results == Some(true)
        && !info.addresses.is_empty()
        && !context.link.is_peer_time_unverified();
    let reference = &mut context.tables.references[gift.reference];
    if reference.is_promise() && !(is_third_node && can_redeem) {
        return None;
    }
    let issuer = context.imports.issuer.get_or_insert_default();
    let lifetime = gift.grant.max_lifetime().unwrap_or(config.gift_lifetime);
    let claims = Claims {
        object: reference.object.or_else(|| context.peer.create_object_id(PROMISED_OBJECT_NUMBER))?,
        issuer: info.remote_session,
        reference: reference.route?.number,
        recipient,
        serial: Serial(issuer.issued.count),
        fence: *fence,
        issued_at: context.link.estimate_peer_time(),
        ttl: config.certificate_ttl.min(info.limits.certificate_ttl),
        grant: gift.grant.clone().lifetime(lifetime.saturating_sub(now - *made_at)),
        revokers: gift.revokers.clone(),
        expected_delay: issuer.estimate_delay(recipient, now, gift.is_lazy),
    };
    issuer.record_certificate(&claims);
    if claims.names_promise() {
        issuer.promise_deadline = now + config.handoff_timeout;
    }
    reference.import.certificates.record(claims.expiry());
    let (mac, addresses) = (claims.compute_mac(&info.issuing_key), info.addresses.clone());
    let wormhole_end = if has_wormhole { context.tables.find_wormhole_end(fenced) } else { Default::default() };
    let wormhole = seal_wormhole(context, claims.serial, wormhole_end);
    bind_revokers(context, &gift.revokers, Some(&claims));
    context.link.counters().certificates_issued += 1;
    if context.imports.is_draining {
        report_certificates(context, true);
    }
    let has_group_support = context.link.get_features().contains(Features::CERTIFICATE_GROUPS);
    Some(NewCertificate { certificate: Certificate { claims, mac, addresses, wormhole }, has_group_support })
}

/// Records a gift, with the `claims` of its certificate if it has one.
pub(in crate::rpc) fn bind_revokers(context: &mut Context, ids: &[RevokerId], claims: Option<&Claims>) {
    for &id in ids {
        context.imports.issuer.get_or_insert_default().revokers.insert(id);
        context.tables.revokers.bind(id, context.link.key(), claims);
    }
}

/// Lets a draining host wait for the gifts that are under way, and for a later report if some have no certificate yet.
pub(super) fn report_certificates(context: &mut Context, has_unsent_gifts: bool) {
    let last_expiry = context.link.estimate_peer_time() + context.config().handoff_timeout;
    let unsent = has_unsent_gifts.then_some(IssuedCertificates { count: u64::MAX, last_expiry });
    let issuer = context.imports.issuer.get_or_insert_default();
    let checkpoints = issuer.checkpoints.iter().copied().chain([issuer.issued]).chain(unsent).collect();
    context.imports.is_report_incomplete = has_unsent_gifts;
    context.send(&ExportFrame::Issued(IssueHistory(checkpoints)));
}

/// A reference that delays a drain counts as one. Ignores this node's own objects, whose publications are gifts for ever.
pub(super) fn has_unsent_gifts(context: &Context) -> bool {
    let mut references = context.imports.entries.values().map(|&id| &context.tables.references[id]);
    !context.is_loopback() && references.any(|reference| reference.gift_count > 0 || reference.delays_drain)
}

/// Tells the host whether revokers remain. A gift sends the host nothing, so this precedes a release instead.
pub(super) fn announce_revokers(context: &mut Context) {
    let Some(issuer) = &mut context.imports.issuer else { return };
    let has_revokers = !issuer.revokers.is_empty();
    if std::mem::replace(&mut issuer.keeps_open, has_revokers) != has_revokers {
        context.send(&ExportFrame::KeepOpen(has_revokers));
    }
}

/// Forgets a revoker that was released, whose revocation the host has confirmed, or whose session ended with `error`.
pub(super) fn remove_revoker(context: &mut Context, id: RevokerId, error: Option<&ReferenceError>) {
    let Some(issuer) = &mut context.imports.issuer else { return };
    issuer.pending_revocations.take_element(&id);
    if issuer.revokers.take_element(&id).is_some() {
        context.tables.unbind_revoker(id, context.link.key(), error);
    }
    if issuer.keeps_open && error.is_none() {
        announce_revokers(context);
    }
}
