//! The record of one held reference.

use std::sync::Arc;
use std::task::Poll;

use super::call_list::CallList;
use super::host_credential::RestoreToken;
use super::import::Import;
use super::{Capability, DeferredGift};
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::rpc::classes::AnnouncedClasses;
use crate::rpc::frame::IssuedCertificates;
use crate::rpc::gift_source::SourceState;
use crate::rpc::ids::{Fence, PlaceholderNumber, Route};
use crate::rpc::lock::lock;
use crate::rpc::signer::{Signer, Subject};
use crate::time::Timer;
use crate::timings::HandoffClock;
use crate::{GiftSource, NodeId, ObjectId, ReferenceError, ReferenceId, Time};

#[derive(Default)]
pub(in crate::rpc) struct Reference {
    /// The application's handles, the gifts that were not sent yet, and the call that will resolve it.
    pub(super) handle_count: usize,
    /// The gifts among those handles.
    pub gift_count: u32,
    /// Those of them that an earlier call's drop can fail.
    pub conditional_gift_count: u32,
    pub state: State,
    pub handoff: Handoff,
    /// Where its calls are sent. A broken reference keeps it until its running calls are answered.
    pub route: Option<Route>,
    pub import: Import,
    pub calls: CallList,
    /// The session whose limit its new calls count against.
    pub peer: SessionKey,
    /// The session that delivered its certificate.
    pub giver: Option<SessionKey>,
    pub object: Option<ObjectId>,
    pub interface: Option<Box<str>>,
    pub deferred_gifts: LazyBox<Vec<DeferredGift>>,
    /// Present if the application gives it repeatedly.
    pub gift_source: Option<Arc<GiftSource>>,
    /// It was called, passed on or awaited, so a lazy certificate is presented at once.
    pub(super) is_used: bool,
    /// The application awaits an event for the next change of the host's state.
    pub is_watched: bool,
    /// The application may be about to call it, which a draining host is told.
    pub delays_drain: bool,
    /// Its handoff has ended with calls under way, and only the host's clock keeps those from starting.
    pub relies_on_clock: bool,
    /// A drain waits for a call that it has sent unconfirmed, until it has sent `Accept`.
    pub must_accept: bool,
    /// Its gifts wait for a reading of the host's clock.
    pub awaits_host_clock: bool,
    /// Present if its object is persistent, and its host can restore it.
    pub token: Option<RestoreToken>,
    /// It is confirmed, but its calls and gifts wait for a host whose port is closed, or for that host's successor.
    /// Only such a reference is confirmed and in use without a route.
    pub is_restoring: bool,
    pub clock: HandoffClock,
    /// The driver awaits [`Event::HandoffEnded`](crate::Event::HandoffEnded).
    pub is_timed: bool,
    /// The application waits for capacity before its calls, so an overload window refuses none.
    pub polls_capacity: bool,
    pub(super) capacity_wait: Option<CapacityWait>,
    pub(super) timer: Timer,
}

#[derive(Default)]
pub(in crate::rpc) enum State {
    /// The result of a call without a reply. Its calls go to the callee, which may not be the host.
    #[default]
    Promised,
    /// Its certificate is presented at its first use.
    Lazy,
    /// The handoff runs, and calls wait for its confirmation. Its capability can be presented again in another session.
    Waiting,
    /// The handoff runs, and calls are sent. The host starts none from `last_start` on without an `Accept`.
    Unconfirmed {
        last_start: Time,
    },
    /// The giver's earlier calls have reached the host. If `is_open`, they have also run.
    Confirmed {
        is_open: bool,
    },
    /// The handoff cannot succeed, but is not reported as failed while the host may still start a call.
    Failing(Box<ReferenceError>),
    Failed(Box<ReferenceError>),
    Broken(Box<ReferenceError>),
}

/// What a reference needs until it is confirmed or has an error.
#[derive(Default)]
pub(in crate::rpc) struct Handoff {
    pub deadline: Time,
    pub capability: Option<Capability>,
    /// Present while the giver's `Resolve` is awaited.
    pub placeholder: Option<(SessionKey, PlaceholderNumber)>,
    pub speculation: Option<Speculation>,
    /// The host for which it has waited long. The recipients of its placeholders are told.
    pub silent_host: Option<Box<NodeId>>,
}

/// The handoff of a promise, whose calls go to the promise's callee before anyone knows that it is the host.
pub(in crate::rpc) enum Speculation {
    Undecided,
    /// The callee has proven that it runs no call. The giver's `Resolve` decides.
    Refused(Box<ReferenceError>),
    /// The giver has answered with this reference, whose only handle this is. It applies if the callee refuses.
    Fallback(ReferenceId),
}

impl Reference {
    pub fn poll_ready(&self) -> Poll<Result<(), ReferenceError>> {
        match (&self.state, &self.calls.truncation) {
            (State::Confirmed { .. } | State::Broken(_), Some(truncation)) => {
                Poll::Ready(Err(truncation.error.clone()))
            }
            (State::Confirmed { .. }, None) => Poll::Ready(Ok(())),
            (State::Failed(error) | State::Broken(error), _) => Poll::Ready(Err((**error).clone())),
            _ => Poll::Pending,
        }
    }

    /// Returns why no further call can be sent.
    pub fn error(&self) -> Option<&ReferenceError> {
        match &self.state {
            State::Failing(error) | State::Failed(error) | State::Broken(error) => Some(error),
            _ => None,
        }
    }

    /// Returns why no further call can be made.
    #[inline]
    pub fn find_refusal(&self) -> Option<&ReferenceError> {
        self.calls.truncation.as_ref().map(|truncation| &truncation.error).or(self.error())
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self.state, State::Confirmed { .. })
    }

    /// Whether this node hosts it. Nested local calls wait for one another, so such references share no limit.
    #[inline]
    pub fn is_local(&self) -> bool {
        self.route.is_some_and(|route| route.session == SessionKey::LOOPBACK)
    }

    pub fn is_promise(&self) -> bool {
        matches!(self.state, State::Promised)
    }

    /// Whether its calls go to a callee that may turn out not to be the host.
    pub fn is_recallable(&self) -> bool {
        self.is_promise() || self.handoff.speculation.is_some()
    }

    pub fn is_unused(&self) -> bool {
        self.handle_count == 0
    }

    /// Leaves the reference without a route or a capability.
    pub fn clear_target(&mut self) -> Option<(Route, Import)> {
        if let State::Unconfirmed { .. } = self.state {
            self.state = State::Waiting;
        }
        self.handoff.capability = None;
        self.close_gift_source();
        Some((self.route.take()?, std::mem::take(&mut self.import)))
    }

    /// Whether it has a capability to present, and a handle or a call.
    pub fn needs_presentation(&self) -> bool {
        self.capability().is_some() && (!self.is_unused() || !self.calls.is_empty())
    }

    /// Returns the capability that is to be presented now.
    pub fn capability(&self) -> Option<&Capability> {
        self.handoff.capability.as_ref().filter(|_| matches!(self.state, State::Waiting) && self.route.is_none())
    }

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

    /// Whether it outlasts its session. A truncated one does so for its earlier calls and gifts.
    #[inline]
    pub fn is_restorable(&self) -> bool {
        self.token.is_some() && matches!(self.state, State::Confirmed { is_open: true })
    }
}

/// The calls whose answers a holder without capacity waits for.
#[derive(PartialEq)]
pub(super) enum CapacityWait {
    Reference,
    Peer,
}
