//! The record of one held reference.

use std::sync::Arc;
use std::task::Poll;

use super::budget::CapacityWait;
use super::call_list::CallList;
use super::credit::Rank;
use super::{Capability, DeferredGift, RestoreToken};
use crate::io::SessionKey;
use crate::lazy_box::LazyBox;
use crate::rpc::frame::IssuedCertificates;
use crate::rpc::ids::{PlaceholderNumber, Position, Route};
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
    pub is_restoring: bool,
    pub clock: HandoffClock,
    /// The driver awaits [`Event::HandoffEnded`](crate::Event::HandoffEnded).
    pub is_timed: bool,
    /// The application waits for capacity before its calls, so an overload window refuses none.
    pub polls_capacity: bool,
    pub(super) capacity_wait: Option<CapacityWait>,
    pub(super) timer: Timer,
}

/// What a reference has done in the session of its route. Each new route starts with a new one.
#[derive(Default)]
pub(in crate::rpc) struct Import {
    /// The session counts it as one that awaits its `Confirm`.
    pub is_unconfirmed: bool,
    /// The session was established before the import was created.
    pub is_session_reused: bool,
    /// The index of its traffic class at the host, once it is confirmed.
    pub class_index: u8,
    /// The end of the last frame that a gift depends on.
    pub wormhole_end: WormholeEnd,
    /// The position that the host gives to the next call.
    pub next_position: Position,
    pub certificates: IssuedCertificates,
    /// While the host is restarting: the calls from this position on wait for its successor.
    pub flush_end: Position,
    /// A gift waits for that successor.
    pub withholds_gifts: bool,
    /// Its part of the session's credit.
    pub(super) used_bytes: usize,
    /// Present while its next call waits for the session's credit.
    pub(super) rank: Option<Rank>,
}

/// A point in a session's message channel.
#[derive(Clone, Copy, Default, PartialEq)]
pub(in crate::rpc) struct WormholeEnd {
    pub offset: u64,
    /// An upper bound on the unacknowledged bytes of calls before it.
    pub call_bytes: u16,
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
}
