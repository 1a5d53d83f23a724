//! Loss recovery and congestion control of the datagram path (RFC 9002 and RFC 8085).
//!
//! As in RFC 8985, the first timeout sends a tail-loss probe and keeps the window. Later ones retransmit from the first
//! unacknowledged byte with the minimum window.

use std::time::Duration;

use super::RoundTripEstimator;
use super::Transport;
use crate::Time;
use crate::config::KIB;
use crate::packet::BASE_DATAGRAM_BYTES;
use crate::statistics::LossRate;
use crate::time::Nanos;
use crate::timers::{Jitter, PROBE_INTERVAL, compute_max_backoff};
use crate::transfer::PathDelays;

/// Bulk data belongs on a connection, so the window stays small.
pub(super) const MAX_WINDOW_BYTES: usize = 96 * KIB;
pub(super) const INITIAL_WINDOW_BYTES: usize = 14_720;
/// Fits a message with 500 references. Its datagrams fit the largest receive buffer that Linux grants by default.
const BURST_WINDOW_BYTES: usize = 160 * KIB;
const MIN_WINDOW_BYTES: usize = 2 * BASE_DATAGRAM_BYTES;

/// The time in which a node handles one datagram and answers it.
const DATAGRAM_COST: Duration = Duration::from_micros(8);

/// What a timeout retransmits.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Retransmission {
    Tail,
    All,
}

#[derive(smart_default::SmartDefault)]
pub(super) struct Recovery {
    pub round_trip: RoundTripEstimator,
    #[default(INITIAL_WINDOW_BYTES)]
    pub window: usize,
    #[default(MAX_WINDOW_BYTES as u32)]
    slow_start_threshold: u32,
    /// Over half of the window was in use since the path was last idle.
    is_window_limited: bool,
    /// Losses until this time belong to the congestion event that was already handled.
    recovery_end: Time,
    pub timeout_at: Option<Time>,
    /// The latest packet allowed the peer to defer its acknowledgement.
    pub is_ack_deferred: bool,
    /// The next datagram repairs a loss, so it may exceed the window.
    pub is_repair_due: bool,
    /// Consecutive timeouts.
    timeout_count: u8,
    unacknowledged_since: Time,
    pub path_delays: PathDelays,
    /// Only for statistics.
    pub loss_rate: LossRate,
}

impl Recovery {
    pub fn has_overdue_data(&self) -> bool {
        self.timeout_count > 0 && self.timeout_at.is_some()
    }

    /// Whether no data in flight depends on a short timer.
    pub fn allows_deferral(&self) -> bool {
        self.timeout_count == 0 && !self.is_repair_due && (self.is_ack_deferred || self.timeout_at.is_none())
    }

    /// Returns since when an acknowledgement has been due.
    pub fn unacknowledged_since(&self) -> Option<Time> {
        (self.timeout_count > 0 || self.timeout_at.is_some()).then_some(self.unacknowledged_since)
    }

    pub fn has_lost_datagram(&self) -> bool {
        self.slow_start_threshold as usize != MAX_WINDOW_BYTES
    }

    /// Does nothing on a path that has lost a datagram.
    pub fn skip_slow_start(&mut self) {
        if self.timeout_count == 0 && !self.has_lost_datagram() {
            self.window = BURST_WINDOW_BYTES;
        }
    }

    /// Takes the bytes in flight `before` and `after` a datagram. Returns whether that datagram fills the window.
    pub fn record_datagram(&mut self, before: usize, after: usize) -> bool {
        self.is_repair_due = false;
        self.is_window_limited |= 2 * after > self.window;
        after >= self.window && after > before
    }

    /// Records whether a new packet defers its acknowledgement. The timer restarts unless it stays short.
    pub fn set_ack_deferred(&mut self, is_deferred: bool) {
        if std::mem::replace(&mut self.is_ack_deferred, is_deferred) || is_deferred {
            self.timeout_at = None;
        }
    }

    pub fn update_timer(
        &mut self,
        transport: &mut Transport,
        bytes_in_flight: usize,
        deferral: Nanos,
        peer_link_count_log2: u8,
        lease: Nanos,
    ) {
        if bytes_in_flight == 0 {
            (self.timeout_at, self.is_window_limited) = (None, false);
        } else if self.timeout_at.is_none() {
            let start = if self.is_ack_deferred { transport.now.add_nanos(deferral) } else { transport.now };
            if self.timeout_count == 0 {
                self.unacknowledged_since = start;
            }
            let timeout = transport.compute_probe_timeout(&self.round_trip);
            let limit = compute_max_backoff(lease.into());
            let mut backoff = transport.rng.compute_backoff(timeout, self.timeout_count, limit);
            // A single loss is repaired at once. A second timeout more likely means that one of the nodes has a queue.
            if self.timeout_count > 0 {
                let link_count = transport.link_count.max(1 << peer_link_count_log2.min(31));
                let queue_delay = (DATAGRAM_COST * link_count).min(PROBE_INTERVAL);
                backoff = backoff.max(queue_delay.min(limit));
            }
            self.timeout_at = Some(start + backoff);
        }
    }

    /// Treats the data whose acknowledgement is deferred as lost.
    pub fn expire_deferral(&mut self, now: Time) {
        if std::mem::take(&mut self.is_ack_deferred) && self.timeout_at.is_some() {
            (self.timeout_at, self.unacknowledged_since) = (Some(now), now);
        }
    }

    /// Skips the rest of a backoff, because the path has started to work again.
    pub fn expire_backoff(&mut self, now: Time) {
        if self.timeout_count > 1 {
            self.timeout_at = self.timeout_at.and(Some(now));
        }
    }

    /// Forgets the timeouts of an outage, so that one more loss after it does not cost seconds.
    pub fn restart_backoff(&mut self) {
        self.timeout_count = self.timeout_count.min(2);
    }

    /// Limits the wait for the next retransmission, because data has arrived. The peer's traffic suppresses the pings whose
    /// answers would end the backoff of an outage.
    pub fn limit_backoff(&mut self, now: Time) {
        if self.timeout_count >= 2 {
            let limit = now + PROBE_INTERVAL / 2 + 2 * self.round_trip.minimum();
            self.timeout_at = self.timeout_at.map(|deadline| deadline.min(limit));
        }
    }

    /// Forgets earlier timeouts, whose data has arrived on either path.
    pub fn reset_backoff(&mut self) {
        self.timeout_count = 0;
    }

    /// Excludes a stall of this node from the time without an acknowledgement.
    pub fn handle_stall(&mut self, now: Time) {
        self.unacknowledged_since = self.unacknowledged_since.max(now);
    }

    pub fn handle_ack(&mut self, now: Time, byte_count: usize) {
        if self.is_window_limited && now >= self.recovery_end {
            let is_slow_start = self.window < self.slow_start_threshold as usize;
            let increase =
                if is_slow_start { byte_count } else { (byte_count * BASE_DATAGRAM_BYTES).div_ceil(self.window) };
            self.window = (self.window + increase).min(MAX_WINDOW_BYTES);
        }
        (self.timeout_count, self.timeout_at) = (0, None);
    }

    pub fn handle_loss(&mut self, now: Time) {
        self.is_repair_due = true;
        if now >= self.recovery_end {
            self.recovery_end = now + self.round_trip.smoothed();
            self.window = (self.window / 2).max(MIN_WINDOW_BYTES);
            self.slow_start_threshold = self.window.max(INITIAL_WINDOW_BYTES) as u32;
        }
    }

    /// Returns what to retransmit if the timer has expired.
    pub fn poll_timeout(&mut self, now: Time) -> Option<Retransmission> {
        self.timeout_at.take_if(|deadline| *deadline <= now)?;
        (self.timeout_count, self.is_repair_due) = (self.timeout_count.saturating_add(1), true);
        match self.timeout_count {
            1 => return Some(Retransmission::Tail),
            2 => self.handle_loss(now),
            _ => {}
        }
        self.window = MIN_WINDOW_BYTES;
        Some(Retransmission::All)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grow_the_window_only_while_the_sender_uses_it() {
        for (bytes_in_flight, expected) in [(1000, INITIAL_WINDOW_BYTES), (10_000, INITIAL_WINDOW_BYTES + 1000)] {
            let mut recovery = Recovery::default();
            recovery.record_datagram(0, bytes_in_flight);
            recovery.handle_ack(Time::ZERO, 1000);
            assert_eq!(recovery.window, expected);
        }
    }

    #[test]
    fn retransmit_within_a_probe_interval_of_the_peers_data_during_a_backoff() {
        let backoff_end = Time::ZERO + 7 * PROBE_INTERVAL;
        let mut recovery = Recovery { timeout_count: 2, timeout_at: Some(backoff_end), ..Recovery::default() };
        recovery.round_trip.add_sample(Duration::from_millis(1));
        recovery.limit_backoff(Time::ZERO);
        assert!(recovery.poll_timeout(Time::ZERO).is_none());
        assert!(recovery.poll_timeout(Time::ZERO + PROBE_INTERVAL).is_some());
    }

    #[test]
    fn keep_the_window_until_the_second_timeout() {
        let mut recovery = Recovery::default();
        for expected in [(Retransmission::Tail, INITIAL_WINDOW_BYTES), (Retransmission::All, MIN_WINDOW_BYTES)] {
            recovery.timeout_at = Some(Time::ZERO);
            assert_eq!((recovery.poll_timeout(Time::ZERO).unwrap(), recovery.window), expected);
        }
    }
}
