//! The progress of a node's shutdown and of its planned restart.

use std::time::Duration;

use super::ids::CallName;
use crate::io::SessionKey;
use crate::timers::{PROBE_INTERVAL, TIMER_GRANULARITY};
use crate::{CallId, StreamId, Time};

/// The progress of an endpoint's shutdown. It only advances.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// No drain or shutdown has started.
    Running,
    /// Peers know that the node will shut down. It refuses only lookups.
    Draining,
    /// It also refuses redemptions and calls.
    ShuttingDown,
    /// It has broken its references, and notifies its peers.
    Closed,
}

#[derive(Default)]
pub(super) struct Restart {
    pub stage: Option<Box<RestartStage>>,
    /// Counts the suspensions, so that no answer to a cancelled one counts for the next.
    pub attempt_count: u64,
    /// A drain waits this long for the certificates of a predecessor, whose ended sessions cannot report them.
    pub inherited_expiry: Time,
}

pub(super) enum RestartStage {
    /// It serves normally, and waits for this work.
    Preparing(Vec<AwaitedWork>),
    Suspending(Suspension),
    Stopped,
}

pub(super) enum AwaitedWork {
    /// This call of a peer, and those before it on its reference.
    IncomingCalls(SessionKey, CallName),
    OutgoingCall(CallId),
    Stream(StreamId),
}

#[derive(Clone, Copy)]
pub(super) struct Suspension {
    pub attempt: u64,
    pub has_record: bool,
    pub started_at: Time,
}

impl Restart {
    #[inline]
    pub fn is_started(&self) -> bool {
        self.stage.is_some()
    }

    #[inline]
    pub fn get_suspension(&self) -> Option<Suspension> {
        if let RestartStage::Suspending(suspension) = self.stage.as_deref()? { Some(*suspension) } else { None }
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.stage.as_deref(), Some(RestartStage::Stopped))
    }

    /// Returns the delay in the `Retry` that answers a first message, which should reach the successor instead. It grows
    /// with the suspension, so that the copies are few.
    pub fn compute_retry_delay(&self, now: Time, is_lookup: bool) -> Option<Duration> {
        // Without a record, the successor would refuse a certificate, and one may wait for the handshake of a restoration.
        let suspension = self.get_suspension().filter(|suspension| suspension.has_record || is_lookup)?;
        Some(((now - suspension.started_at) / 2).clamp(TIMER_GRANULARITY, PROBE_INTERVAL / 4))
    }
}
