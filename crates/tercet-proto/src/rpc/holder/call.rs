//! The record of one outgoing call.

use std::time::Duration;

use super::budget::Usage;
use super::{FencedGift, Prerequisite, WormholeEnd};
use crate::io::SessionKey;
use crate::rpc::frame::{CallFlags, CallUpdate};
use crate::rpc::ids::{Position, Waiver};
use crate::rpc::partition::{Outbox, Task};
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
    /// The program has polled it.
    pub(super) is_awaited: bool,
    /// The program never reads the outcome.
    pub is_ignored: bool,
    pub waiver: Option<Waiver>,
    /// Present until the call is sent, and while a callee that is not the host may return it.
    pub(super) content: Option<Content>,
    /// Present if later calls depend on this one.
    pub(super) as_prerequisite: Option<Prerequisite>,
    /// The pipelined reference to the result. The call holds one handle.
    pub promise: Option<ReferenceId>,
    /// Once it is sent: the end of the wormhole for the gifts that directly precede it.
    pub earlier_wormhole_end: WormholeEnd,
    pub flags: CallFlags,
    /// It has streams or a large payload.
    pub has_channels: bool,
    pub(super) has_streams: bool,
    pub timeout: Duration,
    /// The program has chosen the timeout.
    pub has_own_timeout: bool,
    /// The timeout changed after the call was sent, so the host may have answered with the earlier one.
    pub(super) has_late_timeout: bool,
    /// Its deadline has passed while it was unsent. The host still runs it if it is detached, or a gift waits for it.
    pub(super) is_expired: bool,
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
    pub(super) gifts: Vec<FencedGift>,
    pub prerequisites: Vec<Prerequisite>,
}

/// What is known about the calls that were sent on a reference that breaks.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::rpc) enum Evidence {
    /// Any of them may run.
    None,
    /// Only those in the session's first message may run, through another copy of it.
    OnlyFirstMessage,
    /// Earlier calls have started and will be answered; this one and later ones never run.
    FirstUnstarted(Position),
}

impl Evidence {
    pub const NONE_STARTED: Self = Self::FirstUnstarted(Position(0));
}

impl Call {
    /// Whether its outcome has yet to be reported.
    pub fn is_pending(&self) -> bool {
        self.outcome == Outcome::Pending
    }

    /// Whether the call must outlast its deadline, because nobody reads its outcome.
    pub fn is_detached(&self) -> bool {
        self.flags.contains(CallFlags::DETACHED)
    }

    pub fn gifts(&self) -> &[FencedGift] {
        self.content.as_ref().map_or(&[], |content| &content.gifts)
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
        Usage { total_bytes: self.charge, unsent_bytes: if self.is_unsent() { self.charge } else { 0 } }
    }

    pub(super) fn update_host(&self, outbox: &mut Outbox, update: CallUpdate) {
        if let Delivery::Sent { .. } = self.delivery {
            outbox.push(Task::UpdateCall(self.reference, self.position, update));
        }
    }

    pub(super) fn may_run(&self, evidence: Evidence) -> bool {
        let Delivery::Sent { is_replayable, .. } = self.delivery else { return false };
        match evidence {
            Evidence::None => true,
            Evidence::OnlyFirstMessage => is_replayable,
            Evidence::FirstUnstarted(position) => self.position < position,
        }
    }

    /// Whether progress leaves the deadline where it is, because the program waits for no longer than it has chosen.
    pub(super) fn has_fixed_deadline(&self) -> bool {
        self.has_own_timeout && !self.has_streams && !self.is_ignored && self.outcome == Outcome::Pending
    }

    /// Whether the host counts the call's timeout from the start of its handler.
    pub(super) fn has_handler_timeout(&self) -> bool {
        self.is_detached() && matches!(self, Self { has_own_timeout: false, has_streams: false, .. })
    }

    /// Whether only the host times out the call's streams, because nobody awaits the call or has chosen its timeout.
    pub fn keeps_streams(&self) -> bool {
        self.is_detached() && matches!(self, Self { is_ignored: true, has_own_timeout: false, .. })
    }

    /// Whether the progress of its streams or payload restarts its timeout.
    pub fn counts_progress(&self) -> bool {
        self.has_channels && !self.has_fixed_deadline() && (self.is_ignored || !self.is_expired)
    }

    pub fn deadline(&self) -> Time {
        self.progress_at + self.timeout
    }
}
