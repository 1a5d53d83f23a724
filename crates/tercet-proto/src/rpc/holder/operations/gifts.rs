//! Fixes the position of a gift, and holds its reference and its revokers until it is sent.

use std::task::Poll;

use super::{references, restorations, revocation};
use crate::io::SessionKey;
use crate::rpc::gift::FencedGift;
use crate::rpc::gift_source::ForeignGift;
use crate::rpc::holder::gift::{DeferredGift, OutgoingGift};
use crate::rpc::holder::import::WormholeEnd;
use crate::rpc::holder::reference::Reference;
use crate::rpc::ids::{Fence, Route};
use crate::rpc::tables::{HolderMessage, SessionMessage, Tables};
use crate::{CallId, Gift, Limit, Prerequisite, ReferenceError, RevokerId};

/// A chain of calls that each carry a gift of the previous one's reference would otherwise take quadratic time.
const MAX_YIELD_COUNT: u8 = 16;

/// Returns the gifts of a message in their order, and fixes the positions of `own`.
#[inline]
pub fn fence_gifts(tables: &mut Tables, own: Vec<Gift>, lent: Vec<(usize, ForeignGift)>) -> Vec<OutgoingGift> {
    if own.is_empty() && lent.is_empty() { Vec::new() } else { merge_gifts(tables, own, lent) }
}

#[inline(never)]
fn merge_gifts(tables: &mut Tables, own: Vec<Gift>, lent: Vec<(usize, ForeignGift)>) -> Vec<OutgoingGift> {
    // This reuses the buffer, whose copy would cost a wide message its page faults.
    if own.is_empty() {
        return lent.into_iter().map(|(_, gift)| OutgoingGift::Lent(gift)).collect();
    }
    let mut gifts = Vec::with_capacity(own.len() + lent.len());
    let mut own = own.into_iter().map(|gift| OutgoingGift::Own(fence_gift(tables, gift)));
    for (index, gift) in lent {
        gifts.extend(own.by_ref().take(index.saturating_sub(gifts.len())));
        gifts.push(OutgoingGift::Lent(gift));
    }
    gifts.extend(own);
    gifts
}

/// Fixes the position of a gift that is made now.
pub fn fence_gift(tables: &mut Tables, gift: Gift) -> FencedGift {
    references::activate_reference(tables, gift.reference);
    let Reference { calls: list, is_restoring, .. } = &mut tables.references[gift.reference];
    let (next_position, has_gap, fence) = (list.next_position, list.has_gap(), list.create_fence());
    if has_gap || fence.end > next_position || list.has_unsent_before_gift() || *is_restoring {
        tables.outbox.schedule_reference(gift.reference);
    }
    let is_covered = gift.prerequisites.as_ref().is_none_or(|own| own.iter().all(Prerequisite::is_covered_by_fence));
    let gift = FencedGift { gift, fence: if is_covered { fence } else { Fence::FAILED }, made_at: tables.now };
    retain_gift(tables, &gift);
    gift
}

/// Returns a gift of a local object that requires no earlier call, so that it outlasts any break of its reference.
pub fn fence_publication(tables: &mut Tables, gift: Gift) -> Result<FencedGift, ReferenceError> {
    // A failed fence has no position, and a publication must still follow the earlier calls.
    let unread_drop_count = std::mem::take(&mut tables.references[gift.reference].calls.unread_drop_count);
    let gift = fence_gift(tables, Gift { prerequisites: None, ..gift });
    tables.references[gift.gift.reference].calls.unread_drop_count = unread_drop_count;
    let publication = FencedGift { fence: Fence { is_conditional: false, ..gift.fence }, ..gift.clone() };
    let result = find_local_route(tables, &gift).map(|_| publication).inspect(|gift| retain_gift(tables, gift));
    release_gift(tables, gift);
    result
}

fn retain_gift(tables: &mut Tables, FencedGift { gift, fence, .. }: &FencedGift) {
    gift.revokers.iter().for_each(|&revoker| tables.revokers.retain(revoker));
    tables.references[gift.reference].gift_count += 1;
    tables.references[gift.reference].conditional_gift_count += u32::from(fence.is_conditional);
    tables.references[gift.reference].handle_count += 1;
}

pub fn release_gift(tables: &mut Tables, FencedGift { gift, fence, .. }: FencedGift) {
    gift.revokers.into_iter().for_each(|revoker| revocation::release_revoker(tables, revoker));
    tables.references[gift.reference].gift_count -= 1;
    tables.references[gift.reference].conditional_gift_count -= u32::from(fence.is_conditional);
    // A draining host may wait for the gift.
    tables.outbox.schedule_session(tables.references[gift.reference].peer);
    if tables.references[gift.reference].calls.truncation.is_some() {
        tables.outbox.schedule_reference(gift.reference);
    }
    references::release_reference(tables, gift.reference);
}

pub fn release_outgoing_gift(tables: &mut Tables, gift: OutgoingGift) {
    match gift {
        OutgoingGift::Own(gift) => release_gift(tables, gift),
        OutgoingGift::Lent(gift) => tables.outbox.release_foreign_gift(gift),
    }
}

/// Returns the route of a gift's reference, once that is confirmed.
pub fn poll_gift(
    tables: &Tables,
    FencedGift { gift, fence, made_at }: &FencedGift,
) -> Poll<Result<Route, ReferenceError>> {
    gift.grant.check_size()?;
    Limit::RevocationDepth.check(gift.revokers.len(), RevokerId::MAX_DEPTH)?;
    if gift.revokers.iter().any(|&revoker| tables.revokers.is_revoked(revoker) == Some(true)) {
        return Poll::Ready(Err(ReferenceError::Revoked));
    }
    let reference = &tables.references[gift.reference];
    let truncation = reference.calls.truncation.as_ref().filter(|truncation| truncation.affects(*fence));
    match truncation.map(|truncation| &truncation.error).or(reference.error()) {
        Some(error) => Poll::Ready(Err(error.clone())),
        None if reference.calls.follows_lost_call(*fence) => Poll::Ready(Err(ReferenceError::CallDropped)),
        None if reference.is_restoring => restorations::find_gift_timeout(tables, reference, *made_at)
            .map_or(Poll::Pending, |error| Poll::Ready(Err(error))),
        None if reference.is_confirmed() => reference.route.map_or(Poll::Pending, |route| Poll::Ready(Ok(route))),
        None => Poll::Pending,
    }
}

/// Returns the end of the frames that `gift` depends on, which later calls may have followed.
pub fn find_wormhole_end(tables: &Tables, FencedGift { gift, fence, .. }: &FencedGift) -> WormholeEnd {
    let reference = &tables.references[gift.reference];
    let later_call = reference.calls.find_sent_from(fence.end);
    later_call.map_or(reference.import.wormhole_end, |id| tables.calls[id].earlier_wormhole_end)
}

/// Checks that `gift` is a valid gift of one of this node's objects.
pub fn find_local_route(tables: &Tables, gift: &FencedGift) -> Result<Route, ReferenceError> {
    match poll_gift(tables, gift)? {
        Poll::Ready(route) if route.session == SessionKey::LOOPBACK => Ok(route),
        _ => Err(ReferenceError::NotLocal),
    }
}

/// Returns the gifts of a call that is about to be sent. Returns `None` if their own references have calls to
/// send, so that those go first and the wormholes can carry them.
pub fn take_gifts(tables: &mut Tables, id: CallId) -> Option<Vec<OutgoingGift>> {
    let call = &tables.calls[id];
    let is_waiting = |gift: &OutgoingGift| {
        let OutgoingGift::Own(FencedGift { gift, fence, .. }) = gift else { return false };
        let next_call = tables.references[gift.reference].calls.first_unsent();
        let has_earlier_call = next_call.is_some_and(|next_call| tables.calls[next_call].position < fence.end);
        tables.outbox.references.contains(gift.reference) && (call.yield_count == 0 || has_earlier_call)
    };
    let must_yield = call.yield_count < MAX_YIELD_COUNT && call.gifts().iter().any(is_waiting);
    let call = &mut tables.calls.entries[id];
    if must_yield {
        call.yield_count += 1;
        tables.outbox.schedule_reference(call.reference);
        return None;
    }
    Some(std::mem::take(&mut call.content.as_mut()?.gifts))
}

/// Has a placeholder resolved once its reference, which `partition` holds, is confirmed or broken.
pub fn defer_gift(tables: &mut Tables, partition: u8, deferred: DeferredGift) {
    if partition != tables.outbox.partition {
        return tables.outbox.post_to_holder(partition, HolderMessage::DeferGift(deferred));
    }
    store_deferred_gift(tables, deferred);
}

/// Like [`defer_gift`], for a reference of this partition.
pub fn store_deferred_gift(tables: &mut Tables, deferred: DeferredGift) {
    let id = deferred.gift.gift.reference;
    tables.outbox.schedule_reference(id);
    if let Some(host) = &tables.references[id].handoff.silent_host {
        tables.outbox.post(deferred.recipient.session, SessionMessage::SilentHost(deferred.placeholder, **host));
    }
    tables.references[id].deferred_gifts.push(deferred);
}
