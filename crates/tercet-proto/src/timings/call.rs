//! The times of a call, at its caller and at its host.

use super::TimingPhase::{Admission, Fence, Handler, Network, Queue, Unknown};
use super::timeline::{Micros, NEVER, Timeline};
use super::{HandoffClock, Timings};
use crate::Time;
use crate::wire::wire_struct;

/// The caller's part.
#[derive(Default)]
pub(crate) struct CallClock {
    made_at: Micros,
    sent_at: Micros,
    /// The admission of its large arguments and its large result.
    payload_admission_us: u64,
    report: Option<HostReport>,
    /// A copy of its reference's clock, which can be removed before a large result has arrived.
    handoff: Option<Box<HandoffClock>>,
}

impl CallClock {
    #[inline]
    pub fn new(now: Time) -> Self {
        Self { made_at: now.as_micros(), sent_at: NEVER, ..Self::default() }
    }

    #[inline]
    pub fn record_transmission(&mut self, now: Time) {
        self.sent_at = now.as_micros();
    }

    /// Records that the call was taken back from a callee which is not the host.
    pub fn record_recall(&mut self) {
        self.sent_at = NEVER;
    }

    #[inline]
    pub fn record_report(&mut self, report: Option<HostReport>) {
        self.report = report;
    }

    /// Keeps `handoff` for as long as a payload of the call is open, if the call has waited for it.
    pub fn record_payload_start(&mut self, handoff: &HandoffClock) {
        self.handoff = (self.made_at <= handoff.ended_at).then(|| Box::new(*handoff));
    }

    pub fn record_payload_end(&mut self, payload: &Timings) {
        self.payload_admission_us += payload.0[Admission as usize];
    }

    /// `handoff` is the clock of the call's reference, if that still exists.
    #[inline]
    pub fn compute_timings(&self, now: Time, handoff: Option<&HandoffClock>) -> Timings {
        let mut timeline = Timeline::until_now(self.made_at, now);
        let handoff = handoff.or(self.handoff.as_deref()).filter(|handoff| self.made_at <= handoff.ended_at);
        if let Some(handoff) = handoff {
            handoff.attribute_connection(&mut timeline, self.sent_at);
            if (self.made_at..=self.sent_at).contains(&handoff.confirmed_at) {
                handoff.attribute_confirmation(&mut timeline);
            }
            // A reference has little credit until it opens, so a large call waits for the fence at its caller.
            if handoff.confirmed_at <= self.sent_at {
                timeline.advance_to(Fence, handoff.ended_at.min(self.sent_at));
            }
        }
        timeline.advance_to(Admission, self.sent_at);
        let Some(HostReport { fence_us, queue_us, handler_us }) = self.report else {
            // The caller knows of a fence from the host's two confirmations.
            if let Some(handoff) = handoff {
                timeline.advance_to(Unknown, handoff.confirmed_at);
                timeline.advance_to(Fence, handoff.ended_at);
            }
            timeline.advance_by(Admission, self.payload_admission_us);
            return timeline.finish(Unknown);
        };
        timeline.reclaim_handshake(fence_us.saturating_add(queue_us).saturating_add(handler_us), NEVER);
        timeline.advance_by(Handler, handler_us);
        timeline.advance_by(Queue, queue_us);
        timeline.advance_by(Fence, fence_us);
        timeline.advance_by(Admission, self.payload_admission_us);
        timeline.finish(Network)
    }
}

/// The host's part.
#[derive(Clone, Copy)]
pub(crate) struct RequestClock {
    /// When the host read the call. Its wait in the socket until then is a part of the queue, not of the fence.
    read_at: Micros,
    /// When its export opened, if the call arrived before that.
    opened_at: Micros,
    started_at: Micros,
}

impl RequestClock {
    #[inline]
    pub fn new(now: Time) -> Self {
        Self { read_at: now.as_micros(), opened_at: 0, started_at: 0 }
    }

    pub fn record_opening(&mut self, now: Time) {
        self.opened_at = now.as_micros();
    }

    /// Replaces an earlier start, after which the request has waited for an executor.
    #[inline]
    pub fn record_start(&mut self, now: Time) {
        self.started_at = now.as_micros();
    }

    /// `arrived_at` is when the last byte of the arguments arrived.
    #[inline]
    pub fn create_report(&self, arrived_at: Time, now: Time) -> HostReport {
        let arrived_at = arrived_at.as_micros();
        let fence_us = self.opened_at.saturating_sub(arrived_at.max(self.read_at));
        HostReport {
            fence_us,
            queue_us: self.started_at.saturating_sub(arrived_at + fence_us),
            handler_us: now.as_micros() - self.started_at,
        }
    }
}

/// How long a call was at its host.
#[derive(Clone, Copy)]
pub(crate) struct HostReport {
    fence_us: u64,
    queue_us: u64,
    handler_us: u64,
}

wire_struct!(HostReport { fence_us, queue_us, handler_us });
