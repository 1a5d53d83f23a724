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

use super::{FencedGift, ForeignGift, Reference};
use crate::rpc::classes::AnnouncedClasses;
use crate::rpc::frame::IssuedCertificates;
use crate::rpc::ids::Fence;
use crate::rpc::node::lock;
use crate::rpc::signer::{MAX_ESTIMATE_AGE, NewCertificate, Signer, Subject};
use crate::{Gift, NodeId, Time};

/// Lets any thread make gifts of one reference without its endpoint, while that reference has no call under way.
pub struct GiftSource {
    partition: u8,
    state: Mutex<SourceState>,
}

#[derive(Default)]
struct SourceState {
    /// The fence of a gift that is made now.
    fence: Option<Fence>,
    route: Option<(Arc<Signer>, Subject)>,
    /// Tells the gifts of this route from those of earlier ones.
    route_number: u32,
    /// The unsent gifts for which the reference has no handle.
    unsent_count: u32,
    /// The certificates that the reference has not counted.
    certificates: IssuedCertificates,
    /// The signer's estimate of the host's clock is no older.
    estimated_at: Option<Time>,
    selectable_classes: AnnouncedClasses,
}

/// Entitles a gift to one certificate from its source.
#[derive(Clone)]
pub(in crate::rpc) struct Ticket {
    source: Arc<GiftSource>,
    route_number: u32,
}

impl GiftSource {
    pub(in crate::rpc) fn new(partition: u8) -> Self {
        Self { partition, state: Mutex::default() }
    }

    /// Like [`Endpoint::lend_gift`](crate::Endpoint::lend_gift), which is needed if this returns `None`. The caller must
    /// hold a handle to `gift.reference`, which must be this source's. `sender` is the index of the sending partition.
    pub fn lend_gift(self: &Arc<Self>, gift: Gift, sender: usize, now: Time) -> Option<ForeignGift> {
        if !gift.revokers.is_empty() || gift.grant.check_size().is_err() {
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

impl Reference {
    /// Publishes `fence` if it is that of every gift until the next call. The host must have all earlier frames.
    pub fn publish_gift_source(
        &self,
        fence: Fence,
        signer: &Arc<Signer>,
        subject: Subject,
        classes: &AnnouncedClasses,
    ) {
        if let Some(source) = self.gift_source.as_ref().filter(|_| self.find_idle_fence() == Some(fence)) {
            let mut state = lock(&source.state);
            (state.fence, state.selectable_classes) = (Some(fence), classes.clone());
            state.route.get_or_insert_with(|| (signer.clone(), subject));
        }
    }

    /// Takes over the source's counts, so that its unsent gifts can be handled like any others.
    #[inline]
    pub fn adopt_shared_gifts(&mut self) {
        self.update_gift_source(|_| {});
    }

    /// Must precede any change of the next gift's fence.
    #[inline]
    pub fn withdraw_gift_source(&mut self) {
        self.update_gift_source(|state| state.fence = None);
    }

    /// Must precede any use of the final count of the certificates, other than for the release of the last handle.
    #[inline]
    pub fn close_gift_source(&mut self) {
        self.update_gift_source(|state| {
            (state.fence, state.route, state.estimated_at) = (None, None, None);
            state.route_number = state.route_number.wrapping_add(1);
        });
    }

    /// Compares the source with the reference.
    pub fn audit_gift_source(&self) -> Result<(), String> {
        let Some(state) = self.gift_source.as_ref().map(|source| lock(&source.state)) else { return Ok(()) };
        if state.fence.is_some() && state.fence != self.find_idle_fence() {
            return Err(format!("a gift source has the outdated fence {:?}", state.fence));
        }
        let number = self.route.filter(|_| self.is_confirmed()).map(|route| route.number);
        match &state.route {
            Some((_, subject)) if number != Some(subject.reference) => {
                Err("a gift source has an outdated route".into())
            }
            _ => Ok(()),
        }
    }

    fn find_idle_fence(&self) -> Option<Fence> {
        let is_idle =
            self.is_confirmed() && !self.is_restoring && self.import.next_position == self.calls.next_position;
        self.calls.find_idle_fence().filter(|_| is_idle)
    }

    #[inline]
    fn update_gift_source(&mut self, change: impl FnOnce(&mut SourceState)) {
        let Some(mut state) = self.gift_source.as_ref().map(|source| lock(&source.state)) else { return };
        change(&mut state);
        let (unsent_count, own) = (std::mem::take(&mut state.unsent_count), &mut self.import.certificates);
        let IssuedCertificates { count, last_expiry } = std::mem::take(&mut state.certificates);
        *own = IssuedCertificates { count: own.count + count, last_expiry: own.last_expiry.max(last_expiry) };
        self.gift_count += unsent_count;
        self.handle_count += unsent_count as usize;
    }
}
