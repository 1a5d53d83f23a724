//! The record of one held reference.

use std::task::Poll;

use super::{Capability, DeferredGift};
use crate::rpc::ids::{PlaceholderNumber, Route};
use crate::time::Timer;
use crate::transport::SessionKey;
use crate::{ForeignGift, ObjectId, ReferenceError, ReferenceId, Time};

pub(in crate::rpc) struct Reference {
    /// The application's handles, the gifts that were not sent yet, and the call that will resolve it.
    pub(super) handle_count: usize,
    /// The gifts among those handles.
    pub(super) gift_count: u32,
    pub(super) state: State,
    /// Where its calls are sent. A broken reference keeps it until its running calls are answered.
    pub(super) route: Option<Route>,
    /// The session whose limit its new calls count against.
    pub(super) peer: SessionKey,
    /// The session that delivered its certificate.
    pub(super) giver: Option<SessionKey>,
    pub(super) object: Option<ObjectId>,
    pub(super) interface: Option<Box<str>>,
    pub(super) deferred_gifts: Vec<DeferredGift>,
    /// It was called, passed on or awaited, so a lazy certificate is presented at once.
    pub(super) is_used: bool,
    pub(super) is_watched: bool,
    pub(super) timer: Timer,
}

pub(super) enum State {
    /// The result of a call without a reply.
    Promised,
    /// It can only be passed on, which the partition of the real reference does.
    Foreign(Box<ForeignGift>),
    /// Its certificate is presented at its first use.
    Lazy(Capability),
    Unconfirmed(Handoff),
    /// The handoff cannot succeed, but is not reported as failed while the host may still start a call.
    Failing(Box<ReferenceError>),
    Confirmed,
    Failed(Box<ReferenceError>),
    Broken(Box<ReferenceError>),
}

pub(super) struct Handoff {
    pub deadline: Time,
    /// Present while it waits for a session with its host.
    pub capability: Option<Capability>,
    /// Present while the giver's `Resolve` is awaited.
    pub placeholder: Option<(SessionKey, PlaceholderNumber)>,
    pub speculation: Option<Box<Speculation>>,
}

/// The handoff of a promise, whose calls go to the promise's callee before anyone knows that it is the host.
pub(in crate::rpc) enum Speculation {
    Undecided,
    /// The callee has proven that it runs no call. The giver's `Resolve` decides.
    Refused(ReferenceError),
    /// The giver has answered with this reference, whose only handle this is. It applies if the callee refuses.
    Fallback(ReferenceId),
}

impl Reference {
    pub fn poll_ready(&self) -> Poll<Result<(), ReferenceError>> {
        match &self.state {
            State::Confirmed => Poll::Ready(Ok(())),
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

    /// Whether the handoff can no longer be reported as failed. The calls before a break must still start.
    pub fn allows_starts(&self) -> bool {
        matches!(self.state, State::Confirmed | State::Broken(_))
    }

    pub fn is_promise(&self) -> bool {
        matches!(self.state, State::Promised)
    }

    pub fn is_speculative(&self) -> bool {
        self.handoff().is_some_and(|handoff| handoff.speculation.is_some())
    }

    pub fn placeholder(&self) -> Option<(SessionKey, PlaceholderNumber)> {
        self.handoff()?.placeholder
    }

    pub fn is_unused(&self) -> bool {
        self.handle_count == 0
    }

    pub fn has_unsent_gifts(&self) -> bool {
        self.gift_count > 0
    }

    pub fn handoff_deadline(&self) -> Option<Time> {
        Some(self.handoff()?.deadline)
    }

    #[inline]
    pub fn route(&self) -> Option<Route> {
        self.route
    }

    /// Returns the capability that is to be presented now.
    pub fn capability(&self) -> Option<&Capability> {
        self.handoff()?.capability.as_ref()
    }

    pub fn foreign_gift(&self) -> Option<&ForeignGift> {
        if let State::Foreign(gift) = &self.state { Some(gift) } else { None }
    }

    pub fn peer(&self) -> SessionKey {
        self.peer
    }

    pub fn giver(&self) -> Option<SessionKey> {
        self.giver
    }

    pub fn object(&self) -> Option<ObjectId> {
        self.object
    }

    pub fn interface(&self) -> Option<&str> {
        self.interface.as_deref()
    }

    /// Returns the capability that has not been presented yet, also of a lazy gift.
    pub(super) fn take_capability(&mut self) -> Option<Capability> {
        match std::mem::replace(&mut self.state, State::Promised) {
            State::Lazy(capability) => Some(capability),
            state => {
                self.state = state;
                self.handoff_mut()?.capability.take()
            }
        }
    }

    pub(super) fn handoff_mut(&mut self) -> Option<&mut Handoff> {
        if let State::Unconfirmed(handoff) = &mut self.state { Some(handoff) } else { None }
    }

    fn handoff(&self) -> Option<&Handoff> {
        if let State::Unconfirmed(handoff) = &self.state { Some(handoff) } else { None }
    }
}
