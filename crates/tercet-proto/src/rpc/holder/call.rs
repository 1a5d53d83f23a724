//! The record of one outgoing call.

use super::OutgoingGift;
use super::execution_bound::ExecutionBound;
use super::import::WormholeEnd;
use crate::io::SessionKey;
use crate::rpc::call_terms::{CallEvent, CallTerms};
use crate::rpc::ids::Position;
use crate::rpc::prerequisite::Prerequisite;
use crate::rpc::tables::{Outbox, Task};
use crate::time::Timer;
use crate::timings::CallClock;
use crate::{MethodName, ReferenceId, StreamId, Time};

/// Other modules can only read it.
#[derive(Default)]
pub(in crate::rpc) struct Call {
    pub reference: ReferenceId,
    pub position: Position,
    /// The session whose budget has the charge.
    pub peer: SessionKey,
    pub charge: usize,
    pub(super) delivery: Delivery,
    /// How often it has let the earlier calls on its gifts go first, so that the wormhole can carry them.
    pub(super) yield_count: u8,
    pub(super) outcome: Outcome,
    pub terms: CallTerms,
    /// Present until the call is sent, and while a callee that is not the host may return it.
    pub(super) content: Option<Content>,
    /// Present if later calls depend on this one.
    pub(super) as_prerequisite: Option<Prerequisite>,
    /// The pipelined reference to the result. The call holds one handle.
    pub promise: Option<ReferenceId>,
    /// Once it is sent: the end of the wormhole for the gifts that directly precede it.
    pub earlier_wormhole_end: WormholeEnd,
    /// The timeout changed after the call was sent, so the host may have answered with the earlier one.
    pub(super) has_late_timeout: bool,
    /// Its outcome was reported, but it must still run, so a drain waits for it.
    pub delays_drain: bool,
    pub progress_at: Time,
    pub(super) clock: CallClock,
    pub(super) timer: Timer,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Delivery {
    #[default]
    Unsent,
    /// `is_replayable`: it may be in the first handshake message, which anyone can replay.
    Sent {
        credit: usize,
        is_replayable: bool,
        /// The reference was confirmed, so the call's frame implies `Accept`.
        implies_accept: bool,
    },
    /// It has left its reference's list. A large result may still be arriving.
    Answered,
    Ended,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Outcome {
    #[default]
    Pending,
    /// `CallEnded` is queued, so the ID must not be reused yet.
    Reported,
    Polled,
}

#[derive(Clone)]
pub(in crate::rpc) struct Content {
    pub method: MethodName,
    pub metadata: Box<[u8]>,
    pub payload: Vec<u8>,
    pub streams: Vec<StreamId>,
    pub(super) gifts: Vec<OutgoingGift>,
    pub prerequisites: Vec<Prerequisite>,
}

impl Call {
    /// Whether its outcome has yet to be reported.
    pub fn is_pending(&self) -> bool {
        self.outcome == Outcome::Pending
    }

    pub fn gifts(&self) -> &[OutgoingGift] {
        self.content.as_ref().map_or(&[], |content| &content.gifts)
    }

    #[inline]
    pub fn prerequisites(&self) -> &[Prerequisite] {
        self.content.as_ref().map_or(&[], |content| &content.prerequisites)
    }

    #[inline]
    pub fn lacks_prerequisite(&self) -> bool {
        self.prerequisites().iter().any(Prerequisite::is_dropped)
    }

    pub fn is_listed(&self) -> bool {
        !matches!(self.delivery, Delivery::Answered | Delivery::Ended)
    }

    pub(super) fn is_unsent(&self) -> bool {
        self.delivery == Delivery::Unsent
    }

    /// Returns the part of its session's credit that the call uses.
    pub fn credit(&self) -> usize {
        if let Delivery::Sent { credit, .. } = self.delivery { credit } else { 0 }
    }

    pub(super) fn usage(&self) -> Usage {
        let unsent_bytes = if self.is_unsent() { self.charge } else { 0 };
        Usage { total_bytes: self.charge, unsent_bytes, detached_count: self.terms.is_detached().into() }
    }

    /// Changes the call's terms, at the host too if the call was sent.
    #[inline]
    pub(super) fn apply_event(&mut self, outbox: &mut Outbox, event: CallEvent) {
        if let (Some(update), Delivery::Sent { .. }) = (self.terms.apply_event(event), self.delivery) {
            outbox.push(Task::UpdateCall(self.reference, self.position, update));
        }
    }

    /// Whether the host discards the call if this node leaves without an `Accept`.
    pub(super) fn lacks_accept(&self) -> bool {
        matches!(self.delivery, Delivery::Sent { implies_accept: false, .. })
    }

    pub(super) fn may_run(&self, bound: ExecutionBound) -> bool {
        let Delivery::Sent { is_replayable, .. } = self.delivery else { return false };
        match bound {
            ExecutionBound::None => true,
            ExecutionBound::OnlyFirstMessage => is_replayable,
            ExecutionBound::FirstUnstarted(position) => self.position < position,
        }
    }

    pub fn deadline(&self) -> Time {
        self.progress_at + self.terms.timeout()
    }
}

/// The charges of calls without an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, derive_more::AddAssign, derive_more::SubAssign)]
pub(in crate::rpc) struct Usage {
    pub total_bytes: usize,
    pub unsent_bytes: usize,
    pub detached_count: usize,
}
