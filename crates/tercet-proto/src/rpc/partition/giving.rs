//! Carries a gift from the session of its reference to the session of its recipient.

use std::task::Poll;

use super::{ExportMessage, HolderMessage, Partition, SessionMessage, Tables};
use crate::crypto::Tag;
use crate::io::SessionKey;
use crate::rpc::holder::{DeferredGift, FencedGift, Offer, Recipient};
use crate::rpc::ids::Route;
use crate::rpc::message::MAX_WORMHOLES;
use crate::rpc::node::Rights;
use crate::rpc::session::{Fork, Reply};
use crate::{Certificate, ForeignGift, Gift, NodeId, OutgoingMessage, ReferenceError, ReferenceId};

/// A certificate that was computed ahead is not sent once this part of its TTL has passed.
const PREPARED_AGE_DIVISOR: u32 = 64;
/// More certificates exceed the initial window, and the recipient can redeem none before it has them all.
const MAX_SLOW_START_GIFTS: usize = 32;

/// Prepares the gifts of a message that is sent in session `key` now. Returns none if that session has ended.
pub(super) fn create_offers(partition: &mut Partition, key: SessionKey, gifts: Vec<FencedGift>) -> Vec<Offer> {
    let Some(peer) = partition.sessions.get(key).map(|session| &session.peer).filter(|peer| !peer.is_ended()) else {
        gifts.into_iter().for_each(|gift| partition.tables.release_gift(gift));
        return Vec::new();
    };
    let recipient = Recipient { session: partition.tables.outbox.create_address(key), node_id: peer.node_id() };
    if gifts.len() > MAX_SLOW_START_GIFTS {
        partition.update_link(key, |link| link.skip_slow_start());
    }
    gifts
        .into_iter()
        .zip(0..)
        .map(|(gift, index)| create_offer(partition, gift, recipient, index < MAX_WORMHOLES))
        .collect()
}

/// Takes the parts of a handler's result, which is sent in session `key` now.
#[inline]
pub(in crate::rpc) fn create_reply(partition: &mut Partition, key: SessionKey, message: &mut OutgoingMessage) -> Reply {
    let gifts = partition.tables.attach_message(message);
    let offers = if gifts.is_empty() { Vec::new() } else { create_offers(partition, key, gifts) };
    Reply { payload: std::mem::take(&mut message.payload), offers, streams: std::mem::take(&mut message.streams) }
}

/// Computes a certificate that the application delivers, once the reference is confirmed.
pub(in crate::rpc) fn poll_certificate(
    partition: &mut Partition,
    gift: &Gift,
    recipient: NodeId,
) -> Poll<Result<Certificate, ReferenceError>> {
    let gift = partition.tables.fence_gift(gift.clone());
    // Earlier calls enter the message channel first, so that the wormhole can carry them.
    partition.run_tasks();
    let result = partition.tables.poll_gift(&gift.gift).map(|route| {
        issue_certificate(partition, route?, &gift, recipient, true).ok_or(ReferenceError::InvalidCertificate)
    });
    partition.tables.release_gift(gift);
    result
}

/// Computes the certificate of a gift that another partition will send, if its reference is confirmed and remote.
pub(in crate::rpc) fn prepare_certificate(partition: &mut Partition, foreign: &mut ForeignGift, recipient: NodeId) {
    partition.run_tasks();
    if let Poll::Ready(Ok(route)) = partition.tables.poll_gift(&foreign.gift.gift)
        && route.session != SessionKey::LOOPBACK
        && let Some(certificate) = issue_certificate(partition, route, &foreign.gift, recipient, true)
    {
        let deadline = partition.tables.outbox.now() + certificate.ttl() / PREPARED_AGE_DIVISOR;
        foreign.certificate = Some((Box::new(certificate), deadline));
    }
}

/// Resolves the placeholders of reference `id` if it is confirmed or broken.
#[inline]
pub(super) fn resolve_deferred_gifts(partition: &mut Partition, id: ReferenceId) {
    let Some(gifts) = partition.tables.references.take_resolved_gifts(id) else { return };
    for DeferredGift { gift, recipient, placeholder, promise } in gifts {
        let reference = &partition.tables.references[id];
        let offer = if promise.is_some() && promise == reference.route && reference.error().is_none() {
            partition.tables.release_gift(gift);
            Offer::Promise
        } else {
            create_offer(partition, gift, recipient, true)
        };
        partition.tables.outbox.post(recipient.session, SessionMessage::Resolve(placeholder, Box::new(offer)));
    }
}

pub(super) fn handle_message(partition: &mut Partition, message: HolderMessage) {
    match message {
        HolderMessage::Fork { gift, fork, rights } => {
            fork_local(partition, &gift, fork, &rights);
            partition.tables.release_gift(gift);
        }
        HolderMessage::Lookup { publication, fork } => look_up(partition, publication, fork),
        HolderMessage::DeferGift(deferred) => {
            partition.tables.retain_gift(&deferred.gift.gift);
            partition.tables.references.defer_gift(&mut partition.tables.outbox, deferred);
        }
        HolderMessage::ReleaseGift(gift) => partition.tables.release_gift(gift),
        HolderMessage::ProbeHost(host) => {
            let sessions = partition.sessions.find_live(host).filter(|(_, session)| session.imports.len() > 0);
            for key in sessions.map(|(key, _)| key).collect::<Vec<_>>() {
                partition.update_link(key, |link| link.probe());
            }
        }
    }
}

#[inline(never)]
fn create_offer(partition: &mut Partition, gift: FencedGift, recipient: Recipient, has_wormhole: bool) -> Offer {
    let Tables { references, outbox, .. } = &mut partition.tables;
    if let Some(mut offer) = references.take_foreign_offer(gift.gift.reference, recipient.node_id, outbox.now()) {
        if let (Offer::Certificate { certificate, .. }, false) = (&mut offer, has_wormhole) {
            certificate.wormhole = Vec::new();
        }
        partition.tables.release_gift(gift);
        return offer;
    }
    let issue = |partition: &mut Partition, route: Route| {
        // A host reads its own session in order.
        let has_wormhole = has_wormhole && partition.tables.outbox.create_address(route.session) != recipient.session;
        issue_certificate(partition, route, &gift, recipient.node_id, has_wormhole).map(Box::new)
    };
    let reference = &partition.tables.references[gift.gift.reference];
    let offer = match (partition.tables.poll_gift(&gift.gift), reference.object) {
        (Poll::Pending, _) => {
            let route = reference.route.filter(|_| reference.is_promise());
            return Offer::Deferred { promise: route.and_then(|route| Some((route, issue(partition, route)?))), gift };
        }
        (Poll::Ready(Ok(Route { session: SessionKey::LOOPBACK, .. })), Some(object)) => {
            let gift = ForeignGift::new(partition.tables.outbox.partition(), gift);
            return Offer::Fork { gift, object_number: object.number };
        }
        (Poll::Ready(route), _) => {
            route.and_then(|route| issue(partition, route).ok_or(ReferenceError::InvalidCertificate))
        }
    };
    let is_lazy = gift.gift.is_lazy;
    partition.tables.release_gift(gift);
    offer.map_or_else(Offer::Broken, |certificate| Offer::Certificate { certificate, is_lazy })
}

fn issue_certificate(
    partition: &mut Partition,
    route: Route,
    gift: &FencedGift,
    recipient: NodeId,
    has_wormhole: bool,
) -> Option<Certificate> {
    partition.update_session(route.session, |session| {
        session.imports.issue_certificate(&mut session.context, route.number, gift, recipient, has_wormhole)
    })?
}

/// Each lookup is a new gift, which the partition that holds the published reference makes.
fn look_up(partition: &mut Partition, publication: Tag, fork: Fork) {
    let outbox = &mut partition.tables.outbox;
    match partition.tables.node.publications.find_gift(publication) {
        Some(gift) if gift.partition == outbox.partition() => {
            fork_local(partition, &gift.gift, fork, &Rights::default())
        }
        Some(gift) => outbox.post_to_holder(gift.partition, HolderMessage::Lookup { publication, fork }),
        None => outbox.post_to_export(fork.address, ExportMessage::refuse(ReferenceError::NotPublished)),
    }
}

fn fork_local(partition: &mut Partition, gift: &FencedGift, fork: Fork, rights: &Rights) {
    let result = find_local_route(partition, &gift.gift).and_then(|Route { session, number }| {
        partition.update_session(session, |session| session.fork_local(number, gift, fork, rights)).unwrap_or(Ok(()))
    });
    if let Err(error) = result {
        partition.tables.outbox.post_to_export(fork.address, ExportMessage::refuse(error));
    }
}

/// Checks that `gift` is a valid gift of one of this node's objects.
pub(in crate::rpc) fn find_local_route(partition: &Partition, gift: &Gift) -> Result<Route, ReferenceError> {
    match partition.tables.poll_gift(gift)? {
        Poll::Ready(route) if route.session == SessionKey::LOOPBACK => Ok(route),
        _ => Err(ReferenceError::NotLocal),
    }
}
