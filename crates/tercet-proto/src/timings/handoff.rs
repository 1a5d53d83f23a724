//! The times at which a held reference became usable.

use std::time::Duration;

use super::TimingPhase::{Fence, Handshake, Network, Unknown};
use super::Timings;
use super::timeline::{Micros, NEVER, Timeline};
use crate::Time;

#[derive(Clone, Copy, smart_default::SmartDefault)]
pub(crate) struct HandoffClock {
    /// A promise starts its handoff when its call returns.
    #[default(NEVER)]
    started_at: Micros,
    /// When the giver named the host. Only a placeholder waits for that.
    resolved_at: Micros,
    /// Since when its route is in an established session.
    #[default(NEVER)]
    connected_at: Micros,
    #[default(NEVER)]
    pub(super) confirmed_at: Micros,
    /// When the host reported that the giver's earlier calls have run, or the handoff failed.
    #[default(NEVER)]
    pub(super) ended_at: Micros,
    /// How long the host waited for the giver's earlier calls before its confirmation, or `NEVER` without a report.
    #[default(NEVER)]
    reported_wait_us: u64,
}

impl HandoffClock {
    /// For a reference to a new local object, which has no handoff.
    pub const LOCAL: Self =
        Self { started_at: 0, resolved_at: 0, connected_at: 0, confirmed_at: 0, ended_at: 0, reported_wait_us: 0 };

    pub fn record_start(&mut self, now: Time) {
        self.started_at = self.started_at.min(now.as_micros());
    }

    /// Records that the reference has a new target, or that it awaits one unless `is_resolved`.
    pub fn record_descriptor(&mut self, now: Time, is_resolved: bool) {
        self.resolved_at = if is_resolved { now.as_micros() } else { NEVER };
        self.connected_at = NEVER;
    }

    /// Records that the reference has a route, whose session may still be in its handshake.
    pub fn record_route(&mut self, now: Time, is_established: bool) {
        self.connected_at = if is_established { now.as_micros() } else { NEVER };
    }

    /// Continues with the target of `fallback`.
    pub fn apply_fallback(&mut self, fallback: &Self) {
        let Self { resolved_at, connected_at, reported_wait_us, .. } = *fallback;
        *self = Self { resolved_at, connected_at, reported_wait_us, ..*self };
    }

    /// `wait` is the host's report in its first confirmation.
    pub fn record_report(&mut self, wait: Option<Duration>) {
        self.reported_wait_us = wait.map_or(NEVER, |wait| wait.as_micros() as u64);
    }

    pub fn record_confirmation(&mut self, now: Time) {
        self.confirmed_at = self.confirmed_at.min(now.as_micros());
    }

    /// Returns the timings, unless the handoff has ended before or has never started.
    pub fn record_end(&mut self, now: Time) -> Option<Timings> {
        let is_running = self.started_at != NEVER && !self.has_ended();
        self.ended_at = self.ended_at.min(now.as_micros());
        is_running.then(|| self.compute_timings(now))
    }

    pub fn has_ended(&self) -> bool {
        self.ended_at != NEVER
    }

    pub fn compute_timings(&self, now: Time) -> Timings {
        let mut timeline = Timeline::new(self.started_at, self.ended_at.min(now.as_micros()));
        self.attribute_connection(&mut timeline, NEVER);
        self.attribute_confirmation(&mut timeline);
        timeline.finish(Fence)
    }

    /// Attributes the wait for a host, which ends by `sent_at`, and the wait for a session with it.
    #[inline]
    pub(super) fn attribute_connection(&self, timeline: &mut Timeline, sent_at: Micros) {
        timeline.advance_to(Fence, self.started_at.max(self.resolved_at).min(sent_at));
        timeline.advance_to(Handshake, self.connected_at);
    }

    pub(super) fn attribute_confirmation(&self, timeline: &mut Timeline) {
        if self.reported_wait_us == NEVER {
            return timeline.advance_to(Unknown, self.confirmed_at);
        }
        timeline.reclaim_handshake(self.reported_wait_us, self.confirmed_at);
        timeline.advance_by(Fence, self.reported_wait_us.min(timeline.measure_until(self.confirmed_at)));
        timeline.advance_to(Network, self.confirmed_at);
    }
}
