//! The stages of a gift at its giver.

use std::task::Poll;

use super::WormholeEnd;
use super::gift_source::Ticket;
use crate::io::SessionKey;
use crate::rpc::ids::{Fence, PlaceholderNumber, Route, SessionAddress};
use crate::rpc::message::Descriptor;
use crate::rpc::partition::{HolderMessage, SessionMessage, Tables};
use crate::rpc::signer::NewCertificate;
use crate::{CallId, Certificate, Gift, Limit, NodeId, ReferenceError, RevokerId, Time};

/// A certificate that was computed ahead is not sent once this part of its TTL has passed.
const PREPARED_AGE_DIVISOR: u32 = 64;
/// A chain of calls that each carry a gift of the previous one's reference would otherwise take quadratic time.
const MAX_YIELD_COUNT: u8 = 16;

/// A gift whose position in the order is fixed. It holds a handle to its reference and to each of its revokers.
#[derive(Clone)]
pub(in crate::rpc) struct FencedGift {
    pub gift: Gift,
    pub fence: Fence,
    /// The start of its lifetime.
    pub made_at: Time,
}

/// A gift that any partition of the same node can pass on. It must be put into one message, or else be given to
/// [`Endpoint::release_gift`](crate::Endpoint::release_gift).
#[derive(Clone, derive_more::Debug)]
#[debug("ForeignGift {{ partition: {partition}, .. }}")]
#[must_use]
pub struct ForeignGift {
    pub(in crate::rpc) partition: u8,
    pub(in crate::rpc) gift: FencedGift,
    /// A certificate for the expected recipient, and when it was computed.
    pub(in crate::rpc) certificate: Option<(Box<NewCertificate>, Time)>,
    /// Present if a [`GiftSource`](crate::GiftSource) has made it.
    pub(in crate::rpc) ticket: Option<Ticket>,
}

impl ForeignGift {
    pub(in crate::rpc) fn new(partition: u8, gift: FencedGift) -> Self {
        Self { partition, gift, certificate: None, ticket: None }
    }

    /// Returns the prepared certificate and when it was computed, at most once, if it can be sent to node `to` now.
    pub(in crate::rpc) fn take_certificate(&mut self, to: NodeId, now: Time) -> Option<(NewCertificate, Time)> {
        let (new, issued_at) = self.certificate.take()?;
        (new.certificate.recipient() == to && now < issued_at + new.certificate.ttl() / PREPARED_AGE_DIVISOR)
            .then_some((*new, issued_at))
    }
}

/// A gift in a message that has not been sent.
#[derive(Clone)]
pub(in crate::rpc) enum OutgoingGift {
    Own(FencedGift),
    Lent(ForeignGift),
}

/// The session in which a gift is sent.
#[derive(Clone, Copy)]
pub(in crate::rpc) struct Recipient {
    pub session: SessionAddress,
    pub node_id: NodeId,
}

/// A gift that was sent as a placeholder.
pub(in crate::rpc) struct DeferredGift {
    pub gift: FencedGift,
    pub recipient: Recipient,
    pub placeholder: PlaceholderNumber,
    /// The promise that the placeholder's certificate names, if it has one.
    pub promise: Option<Route>,
}

/// What the recipient's session needs to describe a gift. It has the size of a descriptor, so a list is converted in place.
pub(in crate::rpc) enum Offer {
    /// It needs nothing of that session.
    Ready(Descriptor),
    /// This node hosts the object.
    Fork { gift: Box<ForeignGift>, object_number: u64 },
    /// The reference is unconfirmed, or belongs to another partition.
    Deferred { gift: Box<ForeignGift>, promise: Option<(Route, Box<Certificate>)> },
}

impl Tables {
    /// Returns the gifts of a message in their order, and fixes the positions of `own`.
    #[inline]
    pub fn fence_gifts(&mut self, own: Vec<Gift>, lent: Vec<(usize, ForeignGift)>) -> Vec<OutgoingGift> {
        if own.is_empty() && lent.is_empty() { Vec::new() } else { self.merge_gifts(own, lent) }
    }

    #[inline(never)]
    fn merge_gifts(&mut self, own: Vec<Gift>, lent: Vec<(usize, ForeignGift)>) -> Vec<OutgoingGift> {
        // This reuses the buffer, whose copy would cost a wide message its page faults.
        if own.is_empty() {
            return lent.into_iter().map(|(_, gift)| OutgoingGift::Lent(gift)).collect();
        }
        let mut gifts = Vec::with_capacity(own.len() + lent.len());
        let mut own = own.into_iter().map(|gift| OutgoingGift::Own(self.fence_gift(gift)));
        for (index, gift) in lent {
            gifts.extend(own.by_ref().take(index.saturating_sub(gifts.len())));
            gifts.push(OutgoingGift::Lent(gift));
        }
        gifts.extend(own);
        gifts
    }

    /// Fixes the position of a gift that is made now.
    pub fn fence_gift(&mut self, gift: Gift) -> FencedGift {
        self.activate_reference(gift.reference);
        let list = &mut self.references[gift.reference].calls;
        let (next_position, has_gap, fence) = (list.next_position, list.has_gap(), list.create_fence());
        if has_gap || fence.end > next_position || list.has_unsent_before_gift() {
            self.outbox.schedule_reference(gift.reference);
        }
        let gift = FencedGift { gift, fence, made_at: self.now };
        self.retain_gift(&gift);
        gift
    }

    /// Returns a gift of a local object that requires no earlier call, so that it outlasts any break of its reference.
    pub fn fence_publication(&mut self, gift: Gift) -> Result<FencedGift, ReferenceError> {
        let gift = self.fence_gift(gift);
        let publication = FencedGift { fence: Fence { is_conditional: false, ..gift.fence }, ..gift.clone() };
        let result = self.find_local_route(&gift).map(|_| publication).inspect(|gift| self.retain_gift(gift));
        self.release_gift(gift);
        result
    }

    pub fn retain_gift(&mut self, FencedGift { gift, fence, .. }: &FencedGift) {
        gift.revokers.iter().for_each(|&revoker| self.revokers.retain(revoker));
        self.references[gift.reference].gift_count += 1;
        self.references[gift.reference].conditional_gift_count += u32::from(fence.is_conditional);
        self.references[gift.reference].handle_count += 1;
    }

    pub fn release_gift(&mut self, FencedGift { gift, fence, .. }: FencedGift) {
        gift.revokers.into_iter().for_each(|revoker| self.release_revoker(revoker));
        self.references[gift.reference].gift_count -= 1;
        self.references[gift.reference].conditional_gift_count -= u32::from(fence.is_conditional);
        // A draining host may wait for the gift.
        self.outbox.schedule_session(self.references[gift.reference].peer);
        if self.references[gift.reference].calls.truncation.is_some() {
            self.outbox.schedule_reference(gift.reference);
        }
        self.release_reference(gift.reference);
    }

    pub fn release_outgoing_gift(&mut self, gift: OutgoingGift) {
        match gift {
            OutgoingGift::Own(gift) => self.release_gift(gift),
            OutgoingGift::Lent(gift) => self.outbox.release_foreign_gift(gift),
        }
    }

    /// Returns the route of a gift's reference, once that is confirmed.
    pub fn poll_gift(&self, FencedGift { gift, fence, made_at }: &FencedGift) -> Poll<Result<Route, ReferenceError>> {
        gift.grant.check_size()?;
        Limit::RevocationDepth.check(gift.revokers.len(), RevokerId::MAX_DEPTH)?;
        if gift.revokers.iter().any(|&revoker| self.revokers.is_revoked(revoker) == Some(true)) {
            return Poll::Ready(Err(ReferenceError::Revoked));
        }
        let reference = &self.references[gift.reference];
        let truncation = reference.calls.truncation.as_ref().filter(|truncation| truncation.affects(*fence));
        match truncation.map(|truncation| &truncation.error).or(reference.error()) {
            Some(error) => Poll::Ready(Err(error.clone())),
            None if reference.calls.follows_lost_call(*fence) => Poll::Ready(Err(ReferenceError::CallDropped)),
            None if reference.is_restoring => {
                self.find_gift_timeout(reference, *made_at).map_or(Poll::Pending, |error| Poll::Ready(Err(error)))
            }
            None if reference.is_confirmed() => Poll::Ready(Ok(reference.route.expect("it is confirmed"))),
            None => Poll::Pending,
        }
    }

    /// Returns the end of the frames that `gift` depends on, which later calls may have followed.
    pub fn find_wormhole_end(&self, FencedGift { gift, fence, .. }: &FencedGift) -> WormholeEnd {
        let reference = &self.references[gift.reference];
        let later_call = reference.calls.find_sent_from(fence.end);
        later_call.map_or(reference.import.wormhole_end, |id| self.calls[id].earlier_wormhole_end)
    }

    /// Checks that `gift` is a valid gift of one of this node's objects.
    pub fn find_local_route(&self, gift: &FencedGift) -> Result<Route, ReferenceError> {
        match self.poll_gift(gift)? {
            Poll::Ready(route) if route.session == SessionKey::LOOPBACK => Ok(route),
            _ => Err(ReferenceError::NotLocal),
        }
    }

    /// Returns the gifts of a call that is about to be sent. Returns `None` if their own references have calls to
    /// send, so that those go first and the wormholes can carry them.
    pub fn take_gifts(&mut self, id: CallId) -> Option<Vec<OutgoingGift>> {
        let call = &self.calls[id];
        let is_waiting = |gift: &OutgoingGift| {
            let OutgoingGift::Own(FencedGift { gift, fence, .. }) = gift else { return false };
            let next_call = self.references[gift.reference].calls.first_unsent();
            let has_earlier_call = next_call.is_some_and(|next_call| self.calls[next_call].position < fence.end);
            self.outbox.references.contains(gift.reference) && (call.yield_count == 0 || has_earlier_call)
        };
        let must_yield = call.yield_count < MAX_YIELD_COUNT && call.gifts().iter().any(is_waiting);
        let call = &mut self.calls.entries[id];
        if must_yield {
            call.yield_count += 1;
            self.outbox.schedule_reference(call.reference);
            return None;
        }
        Some(std::mem::take(&mut call.content.as_mut()?.gifts))
    }

    /// Has a placeholder resolved once its reference, which `partition` holds, is confirmed or broken.
    pub fn defer_gift(&mut self, partition: u8, deferred: DeferredGift) {
        if partition != self.outbox.partition {
            return self.outbox.post_to_holder(partition, HolderMessage::DeferGift(deferred));
        }
        let id = deferred.gift.gift.reference;
        self.outbox.schedule_reference(id);
        if let Some(host) = &self.references[id].handoff.silent_host {
            self.outbox.post(deferred.recipient.session, SessionMessage::SilentHost(deferred.placeholder, **host));
        }
        self.references[id].deferred_gifts.push(deferred);
    }

    pub fn discard_offer(&mut self, offer: Offer) {
        if let Offer::Fork { gift, .. } | Offer::Deferred { gift, .. } = offer {
            self.outbox.release_foreign_gift(*gift);
        }
    }
}
