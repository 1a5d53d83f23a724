//! The transfers of one session in one direction: what they hold of the node's window, and their priority.

use std::time::Duration;

use super::Usage;
use super::lengths::RecentLengths;
use super::node::LinkStatus;
use super::queue::Priority;
use super::rate::EFFICIENT_GRANT_BYTES;
use crate::Time;
use crate::time::Timer;

/// A flow that is slower than this keeps the priority of a new one.
const TRICKLE_BYTES_PER_MILLISECOND: u64 = 64;
/// A flow that was unused for this long starts anew.
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// A flow has in flight at most what its path delivers in this time and two round trips, beyond two grants of at most this size.
/// Slow peers therefore leave the window to further flows.
const MAX_FIRST_GRANT_BYTES: usize = 128 << 10;
/// A source that is pending keeps its grant for this long. Otherwise every waiting source would be polled in the meantime.
const MAX_SOURCE_PAUSE: Duration = Duration::from_millis(1);
const ACK_GRANT_SHARE: f64 = 0.5;
const CHARGE_HORIZONS: f64 = 1.0;
const SAFE_CREDIT_SHARE: f64 = 0.125;
const MIN_SAFE_CREDIT_BYTES: f64 = 8192.0;
const HORIZON_SECONDS: f64 = 0.008;

#[derive(Default)]
pub(super) struct Flow {
    passed_over_at: Time,
    active_at: Time,
    pub transferred_bytes: u64,
    /// The granted bytes that the session has not taken yet.
    pub allowance: usize,
    /// The bytes that it has taken and not transferred yet.
    prepaid_bytes: usize,
    in_flight_bytes: usize,
    /// The part of `in_flight_bytes` that is recent enough to occupy the node's link.
    charged_bytes: usize,
    /// What was charged in the lifetime that ends at `charge_expiry`.
    recent_bytes: usize,
    charge_expiry: Time,
    /// Its deliveries, which decay within the horizon of its path, and the time of the latest.
    delivered_bytes: f64,
    delivered_at: Time,
    /// What it has written since it last requested an acknowledgement.
    unrequested_bytes: usize,
    is_backlogged: bool,
    has_pending_source: bool,
    /// What it must still write before its sources hold no chunk.
    held_bytes: usize,
    pub last_grant: Grant,
    /// Present while it waits for a grant.
    pub request: Option<Request>,
    /// Its entry in the queue.
    pub priority: Option<Priority>,
    pub round_trip: Duration,
    pub timer: Timer,
    pub is_incoming: bool,
    /// It bypasses the node's rate until its round trip shows a queue.
    pub is_exempt: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Grant {
    /// The part that was not refunded.
    pub byte_count: usize,
    /// It came from the share of the oldest flows.
    pub is_by_age: bool,
    /// It continued the chunk that an earlier grant had begun.
    is_for_held_bytes: bool,
    pub time: Time,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Request {
    /// The rest of the flow's shortest transfer.
    remaining_bytes: u64,
    pub is_predicted: bool,
}

impl Flow {
    pub fn record_activity(&mut self, now: Time) {
        let elapsed = now - self.active_at;
        if self.request.is_some() {
            self.active_at = now;
        } else if self.active_at == Time::ZERO || (elapsed >= IDLE_TIMEOUT && self.charged_bytes == 0) {
            (self.passed_over_at, self.active_at, self.transferred_bytes) = (now, now, 0);
        } else if let milliseconds @ 1.. = elapsed.as_millis() as u64 {
            self.transferred_bytes =
                self.transferred_bytes.saturating_sub(milliseconds * TRICKLE_BYTES_PER_MILLISECOND);
            self.active_at = now;
        }
    }

    /// Returns what it holds of the node's window.
    pub fn count_charge(&self) -> usize {
        if self.is_exempt { 0 } else { self.charged_bytes + self.allowance }
    }

    /// Whether its path carries none of its bytes.
    pub fn is_idle(&self) -> bool {
        self.in_flight_bytes == 0
    }

    pub fn consume_allowance(&mut self, byte_count: usize) {
        self.allowance = self.allowance.saturating_sub(byte_count);
        self.prepaid_bytes += byte_count;
        self.set_in_flight(self.in_flight_bytes + byte_count);
    }

    /// Returns how many of `byte_count` bytes were not prepaid.
    pub fn record_transfer(&mut self, byte_count: usize) -> usize {
        let prepaid_bytes = byte_count.min(self.prepaid_bytes);
        self.prepaid_bytes -= prepaid_bytes;
        self.transferred_bytes += byte_count as u64;
        self.held_bytes = self.held_bytes.saturating_sub(byte_count);
        byte_count - prepaid_bytes
    }

    /// Returns whether the `byte_count` bytes that were just written need a prompt acknowledgement.
    pub fn poll_ack_request(&mut self, byte_count: usize, status: &LinkStatus) -> bool {
        self.unrequested_bytes += byte_count;
        let is_due = self.unrequested_bytes as f64
            >= status.grant_bytes.min(self.compute_limit(status) / 2) as f64 * ACK_GRANT_SHARE;
        if is_due {
            self.unrequested_bytes = 0;
        }
        is_due
    }

    pub fn record_delivery(&mut self, now: Time, byte_count: usize, status: &LinkStatus) {
        let elapsed = now - std::mem::replace(&mut self.delivered_at, now);
        self.delivered_bytes /= 1.0 + elapsed.div_duration_f64(self.compute_horizon(status));
        self.delivered_bytes += byte_count as f64;
    }

    /// Returns the granted bytes that the session does not use.
    pub fn apply_usage(&mut self, now: Time, usage: Usage) -> usize {
        let unused_bytes = self.allowance + self.prepaid_bytes.saturating_sub(usage.expected_bytes);
        // A flow that has moved little, such as one that follows a log, usually stays pending.
        let keeps_grant = usage.has_pending_source
            && now < self.last_grant.time + MAX_SOURCE_PAUSE
            && !(1..EFFICIENT_GRANT_BYTES as u64).contains(&self.transferred_bytes);
        self.allowance = if keeps_grant { unused_bytes } else { 0 };
        (self.prepaid_bytes, self.has_pending_source) = (self.prepaid_bytes.min(usage.expected_bytes), keeps_grant);
        (self.is_backlogged, self.round_trip) = (usage.is_backlogged, usage.round_trip);
        // A grant for held bytes earns no priority for further ones, which the session's other streams may have read.
        self.held_bytes =
            if self.last_grant.is_for_held_bytes { self.held_bytes.min(usage.held_bytes) } else { usage.held_bytes };
        self.set_in_flight(usage.expected_bytes + usage.unacknowledged_bytes);
        if self.is_exempt { 0 } else { unused_bytes - self.allowance }
    }

    /// Without `remaining_bytes`, the flow's priority follows the prediction of `lengths`.
    pub fn request_grant(&mut self, remaining_bytes: Option<u64>, lengths: &RecentLengths) {
        let predicted = || lengths.compute_rank(self.transferred_bytes + self.prepaid_bytes as u64);
        let request = Request {
            remaining_bytes: remaining_bytes.unwrap_or_else(predicted),
            is_predicted: remaining_bytes.is_none(),
        };
        self.request =
            Some(self.request.filter(|earlier| !earlier.is_predicted).map_or(request, |earlier| earlier.min(request)));
    }

    /// Ends its request with about `byte_count` bytes. A short transfer gets all of its bytes, and the one that finds its end.
    pub fn receive_grant(&mut self, now: Time, byte_count: usize, is_by_age: bool, status: &LinkStatus) {
        let is_for_held_bytes = self.is_finishing_chunk();
        let mut byte_count = byte_count.min(self.compute_limit(status).saturating_sub(self.charged_bytes).max(1));
        byte_count = byte_count.min(self.compute_safe_credit());
        let is_short = |request: &Request| !request.is_predicted && request.remaining_bytes < 2 * byte_count as u64;
        if is_for_held_bytes {
            // With a byte to spare, the source would produce another chunk.
            byte_count = if self.held_bytes < byte_count * 3 / 2 { self.held_bytes } else { byte_count };
        } else if let Some(request) = self.request.filter(is_short) {
            // A session with a series of short transfers must not stay the oldest.
            (byte_count, self.passed_over_at) = (byte_count.max(request.remaining_bytes as usize + 1), now);
        }
        let is_by_age = is_by_age || (is_for_held_bytes && self.last_grant.is_by_age);
        self.last_grant = Grant { byte_count, is_by_age, is_for_held_bytes, time: now };
        (self.request, self.allowance) = (None, byte_count);
    }

    /// Ends its request with a slow start's bytes, which double in each round trip.
    pub fn grant_slow_start(&mut self) {
        let limit =
            EFFICIENT_GRANT_BYTES + 2 * self.transferred_bytes.saturating_sub(self.in_flight_bytes as u64) as usize;
        self.allowance = limit.saturating_sub(self.in_flight_bytes);
        self.request.take_if(|_| self.allowance > 0);
    }

    /// Returns `None` unless it waits for the node's window, and not for its own path.
    pub fn compute_priority(&self, status: &LinkStatus) -> Option<Priority> {
        let (request, bytes) =
            (self.request?, if self.is_backlogged { self.in_flight_bytes } else { self.charged_bytes });
        let rank = if self.is_finishing_chunk() { self.held_bytes as u64 } else { request.remaining_bytes };
        let limit = self.compute_limit(status);
        (!self.is_exempt && bytes + status.grant_bytes.min(limit / 2) <= limit).then_some(Priority {
            is_speculative: self.charged_bytes >= self.compute_safe_credit(),
            rank,
            passed_over_at: self.passed_over_at,
        })
    }

    /// Stops charging an unused grant, and the bytes that a slow or paused peer has held for a whole lifetime.
    /// Returns the former.
    pub fn expire_charges(&mut self, now: Time) -> usize {
        if now >= self.charge_expiry {
            self.charged_bytes = self.charged_bytes.min(std::mem::take(&mut self.recent_bytes));
            self.charge_expiry = Time::ZERO;
        }
        if now >= self.last_grant.time + MAX_SOURCE_PAUSE { std::mem::take(&mut self.allowance) } else { 0 }
    }

    /// Returns when [`Self::expire_charges`] has work.
    pub fn update_expiry(&mut self, now: Time, status: &LinkStatus) -> Time {
        if self.charged_bytes == 0 {
            self.charge_expiry = Time::ZERO;
        } else if self.charge_expiry == Time::ZERO {
            self.charge_expiry = now + self.compute_horizon(status).mul_f64(CHARGE_HORIZONS);
        }
        match (self.allowance, self.charged_bytes) {
            (1.., _) if self.has_pending_source => self.last_grant.time + MAX_SOURCE_PAUSE,
            (_, 1..) => self.charge_expiry,
            _ => Time::MAX,
        }
    }

    /// Credit beyond the end of a stream leaves the link idle, so one of unknown length gets a share of its predicted rest.
    fn compute_safe_credit(&self) -> usize {
        let request = self.request.filter(|request| request.is_predicted && self.is_incoming);
        request.map_or(usize::MAX, |request| {
            (request.remaining_bytes as f64 * SAFE_CREDIT_SHARE).max(MIN_SAFE_CREDIT_BYTES) as usize
        })
    }

    fn compute_horizon(&self, status: &LinkStatus) -> Duration {
        Duration::from_secs_f64(HORIZON_SECONDS) + 2 * status.flight_time.max(self.round_trip)
    }

    fn compute_limit(&self, status: &LinkStatus) -> usize {
        2 * status.grant_bytes.min(MAX_FIRST_GRANT_BYTES) + self.delivered_bytes as usize
    }

    /// Whether it ranks by the rest of its chunk, so that it holds no memory during a longer wait.
    fn is_finishing_chunk(&self) -> bool {
        self.request.is_some_and(|request| (1..request.remaining_bytes).contains(&(self.held_bytes as u64)))
    }

    fn set_in_flight(&mut self, byte_count: usize) {
        let previous = std::mem::replace(&mut self.in_flight_bytes, byte_count);
        self.charged_bytes = (self.charged_bytes + byte_count).saturating_sub(previous);
        self.recent_bytes = (self.recent_bytes + byte_count.saturating_sub(previous)).min(self.charged_bytes);
    }
}
