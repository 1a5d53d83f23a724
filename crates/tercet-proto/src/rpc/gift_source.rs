//! Gifts of an idle reference, which need neither its partition nor its session
//! (`journal/decisions/handoffs/cores-of-a-giver.md`).
//!
//! | State | New gifts | Unsent gifts | Entered by |
//! |---|---|---|---|
//! | Published | Take the fence | Are signed | A certificate that the partition issues while the reference is idle |
//! | Withdrawn | Need the partition | Are signed | A call, a refusal, a truncation, or the release of the last handle |
//! | Closed | Need the partition | Need the partition | A break, a restoration, or the host's drain |
//!
//! Each unsent gift is counted once: by the source, or as a handle of the reference. All have an unconditional fence and no
//! revoker, so it does not matter which of them a count stands for.

use std::sync::{Arc, Mutex};

use super::classes::AnnouncedClasses;
use super::frame::IssuedCertificates;
use super::gift::FencedGift;
use super::ids::Fence;
use super::lock::lock;
use super::signer::{MAX_ESTIMATE_AGE, NewCertificate, Signer, Subject};
use crate::{Gift, NodeId, Time};

/// A certificate that was computed ahead is not sent once this part of its TTL has passed.
const PREPARED_AGE_DIVISOR: u32 = 64;

/// Lets any thread make gifts of one reference without its endpoint, while that reference has no call under way.
pub struct GiftSource {
    partition: u8,
    pub(super) state: Mutex<SourceState>,
}

#[derive(Default)]
pub(super) struct SourceState {
    /// The fence of a gift that is made now.
    pub(super) fence: Option<Fence>,
    pub(super) route: Option<(Arc<Signer>, Subject)>,
    /// Tells the gifts of this route from those of earlier ones.
    pub(super) route_number: u32,
    /// The unsent gifts for which the reference has no handle.
    pub(super) unsent_count: u32,
    /// The certificates that the reference has not counted.
    pub(super) certificates: IssuedCertificates,
    /// The signer's estimate of the host's clock is no older.
    pub(super) estimated_at: Option<Time>,
    pub(super) selectable_classes: AnnouncedClasses,
}

/// Entitles a gift to one certificate from its source.
#[derive(Clone)]
pub(super) struct Ticket {
    source: Arc<GiftSource>,
    route_number: u32,
}

impl GiftSource {
    pub(super) fn new(partition: u8) -> Self {
        Self { partition, state: Mutex::default() }
    }

    /// Like [`Endpoint::lend_gift`](crate::Endpoint::lend_gift), which is needed if this returns `None`. The caller must
    /// hold a handle to `gift.reference`, which must be this source's. `sender` is the index of the sending partition.
    pub fn lend_gift(self: &Arc<Self>, gift: Gift, sender: usize, now: Time) -> Option<ForeignGift> {
        if !gift.revokers.is_empty() || gift.prerequisites.is_some() || gift.grant.check_size().is_err() {
            return None;
        }
        let mut state = lock(&self.state);
        let fence = state.fence?;
        if let Some(classes) = &gift.classes {
            classes.check_certificate(Some(&state.selectable_classes.as_ref()?.0)).ok()?;
        }
        // Another partition cannot renew the estimate, and would have to send a placeholder.
        let is_recent = |time: Option<Time>| time.is_some_and(|time| now < time + MAX_ESTIMATE_AGE / 2);
        if sender != self.partition.into() && !is_recent(state.estimated_at) {
            state.estimated_at = state.route.as_ref()?.0.get_estimate_time();
            is_recent(state.estimated_at).then_some(())?;
        }
        state.unsent_count += 1;
        let ticket = Some(Ticket { source: self.clone(), route_number: state.route_number });
        Some(ForeignGift { ticket, ..ForeignGift::new(self.partition, FencedGift { gift, fence, made_at: now }) })
    }
}

impl Ticket {
    /// Returns the certificate of `gift`, and whether the reference's partition must still release that gift.
    pub fn sign(&self, gift: &FencedGift, recipient: NodeId, now: Time) -> Option<(NewCertificate, bool)> {
        let state = &mut *lock(&self.source.state);
        let (signer, subject) = state.route.as_ref().filter(|_| state.route_number == self.route_number)?;
        let new = signer.sign(gift, *subject, recipient, now)?;
        state.certificates.record(new.certificate.claims.expiry());
        let has_handle = state.unsent_count == 0;
        state.unsent_count -= u32::from(!has_handle);
        Some((new, has_handle))
    }
}

/// A gift that any partition of the same node can pass on. It must be put into one message, or else be given to
/// [`Endpoint::release_gift`](crate::Endpoint::release_gift).
#[derive(Clone, derive_more::Debug)]
#[debug("ForeignGift {{ partition: {partition}, .. }}")]
#[must_use]
pub struct ForeignGift {
    pub(super) partition: u8,
    pub(super) gift: FencedGift,
    /// A certificate for the expected recipient, and when it was computed.
    pub(super) certificate: Option<(Box<NewCertificate>, Time)>,
    /// Present if a [`GiftSource`](crate::GiftSource) has made it.
    pub(super) ticket: Option<Ticket>,
}

impl ForeignGift {
    pub(super) fn new(partition: u8, gift: FencedGift) -> Self {
        Self { partition, gift, certificate: None, ticket: None }
    }

    /// Returns the prepared certificate and when it was computed, at most once, if it can be sent to node `to` now.
    pub(super) fn take_certificate(&mut self, to: NodeId, now: Time) -> Option<(NewCertificate, Time)> {
        let (new, issued_at) = self.certificate.take()?;
        (new.certificate.recipient() == to && now < issued_at + new.certificate.ttl() / PREPARED_AGE_DIVISOR)
            .then_some((*new, issued_at))
    }
}
