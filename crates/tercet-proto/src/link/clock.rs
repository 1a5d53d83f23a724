//! The estimate of a peer's clock, in which a giver states a certificate's expiry.

use std::time::Duration;

use super::{LinkHandle, SessionLink};
use crate::Time;
use crate::packet::Timestamp;
use crate::time::Nanos;
use crate::timers::INITIAL_TIMEOUT;

/// The estimate tolerates clock rates that differ by one part in this many.
const DRIFT_DIVISOR: u32 = 8;
/// An estimate that may be further behind needs another round trip before it dates a certificate.
const MAX_CLOCK_ERROR: Duration = Duration::from_millis(250);

/// Packed, since padding would enlarge every link.
#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(super) struct PeerClock {
    pub latest_sample: Time,
    /// The estimate of the peer's clock at `sampled_at`.
    estimate: Time,
    /// The same without the correction for drift, which an old sample would cause too.
    max_estimate: Time,
    sampled_at: Time,
    /// False while the estimate may rest on a delayed sample.
    is_verified: bool,
}

impl PeerClock {
    pub fn new(now: Time, sample: Time) -> Self {
        Self { latest_sample: sample, estimate: sample, max_estimate: sample, sampled_at: now, is_verified: false }
    }

    /// A sample that waited in a buffer during a pause is old, so it corrects only for drift.
    pub fn add_sample(&mut self, now: Time, sample: Time) {
        let elapsed = now.nanos_since(self.sampled_at);
        let max_estimate = sample.max(self.max_estimate.add_nanos(elapsed));
        let estimate = sample.max(self.estimate.add_nanos(elapsed - elapsed / DRIFT_DIVISOR)).min(max_estimate);
        let is_verified = self.is_verified && self.estimate_time(now).nanos_since(estimate) <= MAX_CLOCK_ERROR.into();
        *self = Self { latest_sample: sample, estimate, max_estimate, sampled_at: now, is_verified };
    }

    /// The next samples have waited in a buffer for this node's `stall`, which is no drift.
    pub fn handle_stall(&mut self, stall: Duration) {
        self.estimate = self.estimate + stall / DRIFT_DIVISOR;
    }

    /// The latest sample is at most `round_trip` old. That bound corrects the estimate of a clock that has stopped.
    pub fn limit_estimate(&mut self, round_trip: Nanos) {
        let limit = self.latest_sample.add_nanos(round_trip);
        self.estimate = self.estimate.min(limit);
        self.max_estimate = self.max_estimate.min(limit);
        self.is_verified |= round_trip <= MAX_CLOCK_ERROR.into();
    }

    /// Assumes that the peer's clock has run as fast as this node's since the last round trip.
    pub fn estimate_max_time(&self, now: Time) -> Time {
        self.max_estimate.add_nanos(now.nanos_since(self.sampled_at))
    }

    pub fn estimate_time(&self, now: Time) -> Time {
        self.estimate.min(self.max_estimate).add_nanos(now.nanos_since(self.sampled_at))
    }

    /// Returns how much longer than the latest sample a packet took that was sent before it, at `sent_at`.
    pub fn compute_lateness(&self, now: Time, sent_at: Time) -> Duration {
        (self.latest_sample - sent_at).saturating_add(now - self.sampled_at)
    }

    /// Omits an old echo, which would measure the difference of the clock rates.
    pub fn create_timestamp(&self, now: Time) -> Timestamp {
        let age = now.nanos_since(self.sampled_at);
        Timestamp {
            sent_at: now,
            echo: (age <= Nanos::from(INITIAL_TIMEOUT) / 2).then(|| self.latest_sample.add_nanos(age)),
        }
    }
}

impl SessionLink {
    /// Whether another round trip could raise the estimate of the peer's clock by more than [`MAX_CLOCK_ERROR`].
    #[inline]
    pub fn is_peer_time_unverified(&self) -> bool {
        self.get().is_some_and(|link| !link.clock.is_verified)
    }
}

impl LinkHandle<'_> {
    /// Declares that the estimate is behind by at most `max_error`.
    pub fn verify_peer_time(&mut self, max_error: Duration) {
        if let Some((link, _)) = self.get_mut() {
            link.clock.is_verified |= max_error <= MAX_CLOCK_ERROR;
        }
    }

    /// Returns the latest time at which the peer's clock can have read `peer_time`. The packet that is being handled has
    /// reached this machine at `arrival_time`, which says nothing about the clock sample of another packet.
    #[inline]
    pub fn convert_peer_time(&self, peer_time: Time, arrival_time: Time) -> Time {
        let Some(PeerClock { latest_sample, sampled_at, .. }) = self.get().map(|link| link.clock) else {
            return peer_time.min(self.now());
        };
        let sampled_at = if self.transport.sampled_link == Some(self.key) { arrival_time } else { sampled_at };
        if peer_time <= latest_sample { sampled_at.saturating_sub(latest_sample - peer_time) } else { self.now() }
    }

    /// Like [`Self::estimate_peer_time`], but only a round trip lowers it.
    pub fn estimate_max_peer_time(&self) -> Time {
        self.get().map_or(self.now(), |link| link.clock.estimate_max_time(self.now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn keep_the_estimate_when_old_packets_are_read_after_a_pause() {
        let mut clock = PeerClock::new(create_time(0), create_time(1000));
        for old_sample in 1001..1040 {
            clock.add_sample(create_time(56), create_time(old_sample));
            assert_eq!(clock.estimate_time(create_time(56)), create_time(1049));
        }
    }

    #[test]
    fn correct_the_estimate_of_a_stopped_clock_only_with_a_fresh_round_trip() {
        for (round_trip_seconds, expected) in [(56, 1049), (1, 1002)] {
            let mut clock = PeerClock::new(create_time(0), create_time(1000));
            clock.add_sample(create_time(56), create_time(1001));
            clock.limit_estimate(Duration::from_secs(round_trip_seconds).into());
            assert_eq!(clock.estimate_time(create_time(56)), create_time(expected));
        }
    }

    #[test]
    fn follow_a_slower_clock() {
        let mut clock = PeerClock::new(create_time(0), create_time(0));
        (1..=1000).for_each(|index| clock.add_sample(create_time(10 * index), create_time(9 * index)));
        assert_eq!(clock.estimate_time(create_time(10_000)), create_time(9000));
    }
}
