//! This node as the giver of one host's objects.

use std::sync::Arc;

use super::Context;
use super::wormhole::seal_wormhole;
use crate::rpc::certificate::{Claims, PROMISED_OBJECT_NUMBER};
use crate::rpc::frame::{ExportFrame, IssueHistory, IssuedCertificates};
use crate::rpc::gift::FencedGift;
use crate::rpc::holder::operations::{gifts, revocation};
use crate::rpc::signer::{NewCertificate, Signer, Subject};
use crate::{Features, GiftClasses, NodeId, ReferenceError, RevokerId};

/// Returns `None` for a promise whose recipient should rather wait for its resolution.
pub(in crate::rpc) fn issue_certificate(
    context: &mut Context,
    fenced @ FencedGift { gift, fence, .. }: &FencedGift,
    recipient: NodeId,
    has_wormhole: bool,
) -> Option<NewCertificate> {
    let (now, config, info) = (context.now(), &context.tables.config, context.peer.info()?);
    let is_third_node = !context.is_loopback() && recipient != context.peer.node_id;
    let can_redeem = context.imports.hosts_results == Some(true)
        && !context.imports.has_peer_filter
        && !info.addresses.is_empty()
        && !context.peer.is_restarting()
        && !context.link.is_peer_time_unverified();
    let can_share = !context.is_loopback() && !context.imports.is_draining && !context.peer.is_restarting();
    let reference = &mut context.tables.references[gift.reference];
    if reference.is_promise() && !(is_third_node && can_redeem) {
        return None;
    }
    let issuer = context.imports.issuer.get_or_insert_default();
    let create_signer = || Arc::new(Signer::new(context.peer.node_id, info, context.link.get_features(), config));
    let signer = issuer.signer.get_or_insert_with(create_signer);
    signer.set_clock(now, Some(context.link.estimate_peer_time()));
    let object_number = reference.object.map_or(PROMISED_OBJECT_NUMBER, |object| object.number);
    let subject = Subject { object_number, reference: reference.route?.number };
    let mut new = signer.sign(fenced, subject, recipient, now)?;
    let claims = &new.certificate.claims;
    if claims.names_promise() {
        issuer.promise_deadline = now + config.handoff_timeout;
    }
    reference.import.certificates.record(claims.expiry());
    if can_share && reference.import.wormhole_end.offset <= context.link.get_unacknowledged_messages().start {
        reference.publish_gift_source(*fence, signer, subject, &context.peer.extras.selectable_classes);
    }
    let wormhole_end = if has_wormhole { gifts::find_wormhole_end(context.tables, fenced) } else { Default::default() };
    new.certificate.wormhole = seal_wormhole(context, claims.serial, wormhole_end);
    bind_revokers(context, &gift.revokers, Some(claims));
    context.link.counters().certificates_issued += 1;
    if context.imports.is_draining {
        report_certificates(context, true);
    }
    Some(new)
}

pub(in crate::rpc) fn has_issued(context: &Context) -> bool {
    context.imports.issuer.as_ref().is_some_and(|issuer| issuer.signer.is_some())
}

/// Checks that a certificate of this session can have the traffic class that `classes` selects.
pub(in crate::rpc) fn check_classes(context: &Context, classes: &GiftClasses) -> Result<(), ReferenceError> {
    if context.is_loopback() {
        let table = &context.tables.node.classes;
        return classes.check_certificate(Some(&table.list_names(table.list_classes())));
    }
    let names = context.peer.extras.selectable_classes.as_ref().map_or(&[][..], |names| &names.0);
    classes.check_certificate(context.link.get_features().contains(Features::TRAFFIC_CLASSES).then_some(names))
}

/// Passes the link's estimate of the host's clock to the gift sources, if there are any.
#[inline]
pub(super) fn update_shared_clock(context: &Context) {
    let signer = context.imports.issuer.as_ref().and_then(|issuer| issuer.signer.as_ref());
    if let Some(signer) = signer.filter(|signer| Arc::strong_count(signer) > 1) {
        let host_time = (!context.link.is_peer_time_unverified()).then(|| context.link.estimate_peer_time());
        signer.set_clock(context.now(), host_time);
    }
}

/// Answers the first `Draining` frame. From now on the session issues each certificate itself, and reports it.
pub(super) fn handle_drain(context: &mut Context) {
    context.imports.entries.values().for_each(|&id| context.tables.references[id].close_gift_source());
    report_certificates(context, has_unsent_gifts(context));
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
    let signer = context.imports.issuer.as_ref().and_then(|issuer| issuer.signer.as_ref());
    let mut checkpoints = signer.map_or_else(|| vec![Default::default()], |signer| signer.list_checkpoints());
    checkpoints.extend(unsent);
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
        revocation::unbind_revoker(context.tables, id, context.link.key(), error);
    }
    if issuer.keeps_open && error.is_none() {
        announce_revokers(context);
    }
}
