//! The times of a call, at its caller and at its host.

use super::TimingPhase::{Admission, Fence, Handler, Network, Queue, Unknown};
use super::timeline::{Micros, NEVER, Timeline};
use super::{HandoffClock, Timings};
use crate::Time;
use crate::wire::{Malformed, Wire, decode_field};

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
        let Some(HostReport { fence_us, queue_us, handler_us, throttle_us, reservation_us }) = self.report else {
            // The caller knows of a fence from the host's two confirmations.
            if let Some(handoff) = handoff {
                timeline.advance_to(Unknown, handoff.confirmed_at);
                timeline.advance_to(Fence, handoff.ended_at);
            }
            timeline.advance_by(Admission, self.payload_admission_us);
            return timeline.finish(Unknown);
        };
        timeline.reclaim_handshake(fence_us.saturating_add(queue_us).saturating_add(handler_us), NEVER);
        timeline.advance_by(Handler, handler_us.saturating_sub(reservation_us));
        timeline.advance_by(Queue, queue_us.saturating_sub(throttle_us));
        if throttle_us | reservation_us != 0 {
            timeline.advance_by(Admission, throttle_us.saturating_add(reservation_us));
        }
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
    /// The reading of its session's [`ThrottleClock`] at its arrival, and from its start on the difference.
    throttle_us: u64,
    reservation_us: u64,
}

impl RequestClock {
    #[inline]
    pub fn new(now: Time, throttle: &ThrottleClock) -> Self {
        let throttle_us = throttle.read_micros(now);
        Self { read_at: now.as_micros(), opened_at: 0, started_at: 0, throttle_us, reservation_us: 0 }
    }

    /// Records that the call leaves its queue.
    #[inline]
    pub fn record_dispatch(&mut self, now: Time, throttle: &ThrottleClock) {
        (self.started_at, self.throttle_us) = (now.as_micros(), throttle.read_micros(now) - self.throttle_us);
    }

    pub fn record_reservation_wait(&mut self, since: Time, now: Time) {
        self.reservation_us += now.as_micros() - since.as_micros();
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
        let (queue_us, handler_us) =
            (self.started_at.saturating_sub(arrived_at + fence_us), now.as_micros() - self.started_at);
        let (throttle_us, reservation_us) = (self.throttle_us.min(queue_us), self.reservation_us.min(handler_us));
        HostReport { fence_us, queue_us, handler_us, throttle_us, reservation_us }
    }
}

/// The total time for which a session's limits have let no call start.
#[derive(Default)]
pub(crate) struct ThrottleClock {
    total_us: u64,
    running_since: Option<Micros>,
}

impl ThrottleClock {
    pub const ZERO: Self = Self { total_us: 0, running_since: None };

    #[cold]
    pub fn set_running(&mut self, now: Time, is_running: bool) {
        (self.total_us, self.running_since) = (self.read_micros(now), is_running.then_some(now.as_micros()));
    }

    #[inline]
    fn read_micros(&self, now: Time) -> u64 {
        self.total_us + self.running_since.map_or(0, |since| now.as_micros() - since)
    }
}

/// How long a call was at its host.
#[derive(Clone, Copy)]
pub(crate) struct HostReport {
    fence_us: u64,
    queue_us: u64,
    handler_us: u64,
    /// The part of `queue_us` in which the session's limits have let no call start.
    throttle_us: u64,
    /// The part of `handler_us` in which the handler has waited for the memory of its result.
    reservation_us: u64,
}

/// It ends its frame. The last two fields are absent if both are zero, and in release 0.4.0.
impl Wire<'_> for HostReport {
    #[inline]
    fn encode(&self, output: &mut Vec<u8>) {
        self.fence_us.encode(output);
        self.queue_us.encode(output);
        self.handler_us.encode(output);
        if self.throttle_us | self.reservation_us != 0 {
            self.throttle_us.encode(output);
            self.reservation_us.encode(output);
        }
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (fence_us, queue_us, handler_us) = (u64::decode(input)?, u64::decode(input)?, u64::decode(input)?);
        let (throttle_us, reservation_us) = (decode_field!(input = 0), decode_field!(input = 0));
        Ok(Self { fence_us, queue_us, handler_us, throttle_us, reservation_us })
    }
}
