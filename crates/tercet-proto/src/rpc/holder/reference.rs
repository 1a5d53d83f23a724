//! The record of one held reference.

use std::task::Poll;

use super::{Capability, DeferredGift};
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::rpc::ids::{PlaceholderNumber, Route};
use crate::time::Timer;
use crate::{ForeignGift, ObjectId, ReferenceError, ReferenceId, Time};

#[derive(Default)]
pub(in crate::rpc) struct Reference {
    /// The application's handles, the gifts that were not sent yet, and the call that will resolve it.
    pub(super) handle_count: usize,
    /// The gifts among those handles.
    pub(super) gift_count: u32,
    pub(super) state: State,
    pub handoff: Handoff,
    /// Where its calls are sent. A broken reference keeps it until its running calls are answered.
    pub route: Option<Route>,
    /// The session whose limit its new calls count against.
    pub peer: SessionKey,
    /// The session that delivered its certificate.
    pub giver: Option<SessionKey>,
    pub object: Option<ObjectId>,
    pub interface: Option<Box<str>>,
    pub(super) deferred_gifts: LazyBox<Vec<DeferredGift>>,
    /// It was called, passed on or awaited, so a lazy certificate is presented at once.
    pub(super) is_used: bool,
    pub(super) is_watched: bool,
    pub(super) timer: Timer,
}

#[derive(Default)]
pub(in crate::rpc) enum State {
    /// The result of a call without a reply. Its calls go to the callee, which may not be the host.
    #[default]
    Promised,
    /// It can only be passed on, which the partition of the real reference does.
    Foreign(Box<ForeignGift>),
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
    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn poll_ready(&self) -> Poll<Result<(), ReferenceError>> {
        match &self.state {
            State::Confirmed { .. } => Poll::Ready(Ok(())),
            State::Failed(error) | State::Broken(error) => Poll::Ready(Err((**error).clone())),
            _ => Poll::Pending,
        }
    }

    /// Returns why no further call can be sent.
    #[inline]
    pub fn error(&self) -> Option<&ReferenceError> {
        match &self.state {
            State::Failing(error) | State::Failed(error) | State::Broken(error) => Some(error),
            _ => None,
        }
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self.state, State::Confirmed { .. })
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

    pub fn has_unsent_gifts(&self) -> bool {
        self.gift_count > 0
    }

    /// Returns the capability that is to be presented now.
    pub fn capability(&self) -> Option<&Capability> {
        self.handoff.capability.as_ref().filter(|_| matches!(self.state, State::Waiting) && self.route.is_none())
    }
}
