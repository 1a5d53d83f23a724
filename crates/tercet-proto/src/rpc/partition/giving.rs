//! Carries a gift from the session of its reference to the session of its recipient.

use std::task::Poll;

use super::offers::OfferList;
use super::{Partition, routing};
use crate::io::SessionKey;
use crate::rpc::fork::Fork;
use crate::rpc::frame::ImportFrame;
use crate::rpc::gift::FencedGift;
use crate::rpc::holder::operations::gifts;
use crate::rpc::holder::{DeferredGift, Offer, OutgoingGift, Recipient};
use crate::rpc::ids::Route;
use crate::rpc::message::{Descriptor, MAX_WORMHOLES};
use crate::rpc::rights::Rights;
use crate::rpc::session::{ActiveSession, Context, imports, interrupt_session};
use crate::rpc::signer::NewCertificate;
use crate::rpc::tables::{HolderMessage, SessionMessage};
use crate::{Features, ForeignGift, NodeId, ReferenceError, ReferenceId};

/// More certificates exceed the initial window, and the recipient can redeem none before it has them all.
const MAX_SLOW_START_GIFTS: usize = 32;

/// Prepares the gifts of a message that is sent in session `key` now.
pub(in crate::rpc) fn create_offers(
    partition: &mut Partition,
    key: SessionKey,
    gifts: Vec<OutgoingGift>,
    is_result: bool,
) -> Vec<Offer> {
    let Some(peer) = partition.sessions.get(key).map(|session| &session.peer).filter(|peer| !peer.is_ended()) else {
        let mut gifts = gifts.into_iter();
        // The first reference of a result can still resolve its promise, if this node hosts it.
        let first = gifts.next().map(|gift| match gift {
            OutgoingGift::Own(gift) => ForeignGift::new(partition.tables.outbox.partition, gift),
            OutgoingGift::Lent(gift) => gift,
        });
        gifts.for_each(|gift| gifts::release_outgoing_gift(&mut partition.tables, gift));
        return Vec::from_iter(first.map(|gift| Offer::Fork { gift: gift.into(), object_number: 0 }));
    };
    let recipient = Recipient { session: partition.tables.outbox.create_address(key), node_id: peer.node_id };
    if gifts.len() > MAX_SLOW_START_GIFTS {
        partition.update_link(key, |link| link.skip_slow_start());
    }
    let has_groups = gifts.len() > 1
        && partition.update_link(key, |link| link.get_features().contains(Features::CERTIFICATE_GROUPS)) == Some(true);
    let mut list = OfferList::with_capacity(gifts.len());
    for (index, gift) in gifts.into_iter().enumerate() {
        // The first reference of a result may resolve a promise, apart from the others.
        list.forms_groups = has_groups && !(is_result && index == 0);
        let offer = match gift {
            OutgoingGift::Own(gift) => create_offer(partition, gift, recipient, index < MAX_WORMHOLES, &mut list),
            OutgoingGift::Lent(gift) => offer_lent_gift(partition, gift, recipient, index < MAX_WORMHOLES, &mut list),
        };
        list.offers.push(offer);
    }
    list.offers
}

/// Returns the route of a gift's reference, once that is confirmed and a certificate would have the right date.
pub(in crate::rpc) fn poll_gift(partition: &mut Partition, gift: &FencedGift) -> Poll<Result<Route, ReferenceError>> {
    let route = std::task::ready!(gifts::poll_gift(&partition.tables, gift))?;
    let Some(session) = partition.sessions.get(route.session) else { return Poll::Ready(Ok(route)) };
    let (is_restarting, is_time_unverified) = (session.peer.is_restarting(), session.link.is_peer_time_unverified());
    let withhold = |session: &mut ActiveSession| imports::withhold_gift(&mut session.context, gift);
    if is_restarting && partition.with_session(route.session, withhold) == Some(true) {
        return Poll::Pending;
    } else if is_time_unverified {
        partition.update_context(route.session, |context| imports::await_host_clock(context, gift.gift.reference));
        return Poll::Pending;
    }
    Poll::Ready(Ok(route))
}

/// Resolves the placeholders of reference `id` if it is confirmed or broken.
#[inline]
pub(super) fn resolve_deferred_gifts(partition: &mut Partition, id: ReferenceId) {
    let reference = &mut partition.tables.references[id];
    let is_settled = reference.error().is_some() || (reference.is_confirmed() && !reference.awaits_host_clock);
    if reference.deferred_gifts.is_empty() || !is_settled {
        return;
    }
    for DeferredGift { gift, recipient, placeholder, promise } in std::mem::take(&mut *reference.deferred_gifts) {
        let reference = &partition.tables.references[id];
        let offer = if promise.is_some() && promise == reference.route && reference.error().is_none() {
            gifts::release_gift(&mut partition.tables, gift);
            Offer::Ready(Descriptor::Promise)
        } else if poll_gift(partition, &gift).is_pending() {
            partition.tables.references[id].deferred_gifts.push(DeferredGift { gift, recipient, placeholder, promise });
            continue;
        } else {
            create_offer(partition, gift, recipient, true, &mut OfferList::default())
        };
        partition.tables.outbox.post(recipient.session, SessionMessage::Resolve(placeholder, Box::new(offer)));
    }
}

pub(super) fn handle_message(partition: &mut Partition, message: HolderMessage) {
    if let HolderMessage::Fork(gift, ..)
    | HolderMessage::DeferGift(DeferredGift { gift, .. })
    | HolderMessage::ReleaseGift(gift) = &message
    {
        partition.tables.references[gift.gift.reference].adopt_shared_gifts();
    }
    let outbox = &mut partition.tables.outbox;
    match message {
        HolderMessage::Fork(gift, fork, rights) => {
            fork_local(partition, &gift, fork, &rights);
            gifts::release_gift(&mut partition.tables, gift);
        }
        // Each lookup is a new gift, which the partition that holds the published reference makes.
        HolderMessage::Lookup(publication, fork) => {
            match partition.tables.node.publications.find_gift(publication, fork) {
                Ok(None) => {}
                Ok(Some(gift)) if gift.partition != outbox.partition => outbox.post_to_holder(gift.partition, message),
                Ok(Some(ForeignGift { gift, .. })) => fork_local(
                    partition,
                    &FencedGift { made_at: partition.tables.now, ..gift },
                    fork,
                    &Rights::default().pin_class(),
                ),
                Err(error) => outbox.refuse_fork(fork.address, error),
            }
        }
        HolderMessage::DeferGift(deferred) => gifts::store_deferred_gift(&mut partition.tables, deferred),
        HolderMessage::ReleaseGift(gift) => gifts::release_gift(&mut partition.tables, gift),
        HolderMessage::CloseIdleSession { max_live_count } => {
            _ = routing::close_idle_session(partition, max_live_count)
        }
        HolderMessage::RequestDialBack(key, handshake) => {
            _ = partition.update_context(key, |context| context.send(&ImportFrame::DialBack(handshake)))
        }
        HolderMessage::DialBack { handshake, address, round_trip } => {
            let packet = crate::handshake::encode_dial_back(handshake, partition.tables.node.id).into();
            partition.transport.pool.dial_back(partition.transport.now, address, round_trip, packet);
        }
        HolderMessage::InterruptPeer(peer, until) => {
            for key in partition.sessions.find_live(peer).map(|(key, _)| key).collect::<Vec<_>>() {
                partition.update_context(key, |context| interrupt_session(context, until));
            }
        }
        HolderMessage::ProbeHost(host) => {
            for key in partition.sessions.find_live(host).map(|(key, _)| key).collect::<Vec<_>>() {
                partition.update_link(key, |link| link.probe());
            }
        }
    }
}

/// Like [`create_offer`], for a gift that any partition may have lent.
fn offer_lent_gift(
    partition: &mut Partition,
    mut lent: ForeignGift,
    recipient: Recipient,
    has_wormhole: bool,
    list: &mut OfferList,
) -> Offer {
    let (tables, is_lazy) = (&mut partition.tables, lent.gift.gift.is_lazy);
    let signed = lent.ticket.as_ref().and_then(|ticket| ticket.sign(&lent.gift, recipient.node_id, tables.now));
    if let Some((new, has_handle)) = signed {
        partition.transport.counters.certificates_issued += 1;
        if has_handle {
            tables.outbox.release_foreign_gift(lent);
        }
        Offer::Ready(list.describe_certificate(new, is_lazy.then_some(tables.now)))
    } else if let Some((mut new, issued_at)) = lent.take_certificate(recipient.node_id, tables.now) {
        if !has_wormhole {
            new.certificate.wormhole = Vec::new();
        }
        tables.outbox.release_foreign_gift(lent);
        Offer::Ready(list.describe_certificate(new, is_lazy.then_some(issued_at)))
    } else if lent.partition == tables.outbox.partition {
        tables.references[lent.gift.gift.reference].adopt_shared_gifts();
        create_offer(partition, lent.gift, recipient, has_wormhole, list)
    } else {
        Offer::Deferred { gift: lent.into(), promise: None }
    }
}

/// Returns the next offer of `list`.
#[inline(never)]
fn create_offer(
    partition: &mut Partition,
    gift: FencedGift,
    recipient: Recipient,
    has_wormhole: bool,
    list: &mut OfferList,
) -> Offer {
    let (route, tables) = (poll_gift(partition, &gift), &mut partition.tables);
    let (lazy_since, reference) =
        (gift.gift.is_lazy.then_some(tables.now), &mut tables.references[gift.gift.reference]);
    // A host reads its own session in order.
    let is_to_host = |route: Route| tables.outbox.create_address(route.session) == recipient.session;
    let has_wormhole = has_wormhole && !reference.route.is_some_and(is_to_host);
    let issue = |partition| issue_certificate(partition, &gift, recipient.node_id, has_wormhole);
    let descriptor = match (route, reference.object) {
        (Poll::Pending, ..) => {
            // The recipient would redeem the certificate of a promise at once.
            let route = reference.route.filter(|_| reference.is_promise() && lazy_since.is_none());
            let promise = route.and_then(|route| Some((route, Box::new(issue(partition).ok()?.certificate))));
            return Offer::Deferred { gift: ForeignGift::new(partition.tables.outbox.partition, gift).into(), promise };
        }
        (Poll::Ready(Ok(Route { session: SessionKey::LOOPBACK, .. })), Some(object)) => {
            return Offer::Fork {
                gift: ForeignGift::new(tables.outbox.partition, gift).into(),
                object_number: object.number,
            };
        }
        (Poll::Ready(Ok(_)), ..) => issue(partition).map(|new| list.describe_certificate(new, lazy_since)),
        (Poll::Ready(Err(error)), ..) => Err(error),
    };
    gifts::release_gift(&mut partition.tables, gift);
    Offer::Ready(descriptor.unwrap_or_else(Descriptor::Broken))
}

pub(in crate::rpc) fn issue_certificate(
    partition: &mut Partition,
    gift: &FencedGift,
    recipient: NodeId,
    has_wormhole: bool,
) -> Result<NewCertificate, ReferenceError> {
    let issue = |context: &mut Context| {
        gift.gift.classes.as_ref().map_or(Ok(()), |classes| imports::check_classes(context, classes))?;
        imports::issue_certificate(context, gift, recipient, has_wormhole).ok_or(ReferenceError::InvalidCertificate)
    };
    let certificate = partition.update_context(partition.tables.references[gift.gift.reference].peer, issue);
    certificate.unwrap_or(Err(ReferenceError::InvalidCertificate))
}

fn fork_local(partition: &mut Partition, gift: &FencedGift, fork: Fork, rights: &Rights) {
    partition.update_exports(SessionKey::LOOPBACK, |exports, context| exports.fork_local(context, gift, fork, rights));
}
