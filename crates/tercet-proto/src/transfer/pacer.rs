//! One direction of the node's link, which its partitions share: whether sessions contend for it, and when it is free.

use std::time::Duration;

use super::Direction;
use super::base_delay::RecentDelays;
use super::contention::Contention;
use super::exemption::{EXEMPTION_AGE, EXEMPTION_INTERVAL, MAX_EXEMPTION_BURST};
use super::paced_grants::{MAX_PACED_GRANT_BYTES, PacedGrant, PacedGrants};
use super::pacing_gate::PacingGate;
use super::rate::{MAX_QUEUE_DEPTH, Observations, RateController};
use crate::Time;
use crate::config::{KIB, MIB};
use crate::timers::RateLimiter;

/// The link counts as congested for this long after it last had a backlog.
const CONGESTION_PERIOD: Duration = Duration::from_millis(100);
/// The link's unused time that can still be granted, if its queue allows. It covers the lateness of the runtime's timers.
const MAX_BURST: Duration = Duration::from_millis(2);
/// Bytes that were not admitted delay the others by at most this.
const MAX_DEBT: Duration = Duration::from_millis(20);
/// A grant leaves as one burst, so it is small unless that would cost too much CPU time at the link's rate.
const GRANT_DURATION: Duration = Duration::from_micros(200);
/// On a slow link, a grant fills this many datagrams of the base size, or fewer if the link's queue is short.
const MIN_GRANT_DATAGRAMS: usize = 8;
const SHORT_QUEUE_DATAGRAMS: usize = 3;
const DATAGRAM_DATA_BYTES: usize = 1160;
const MAX_GRANT_BYTES: usize = MIB;
/// Bytes that stay in flight for this long, plus two round trips, wait for their peer and not for this node.
const CHARGE_LIFETIME: Duration = Duration::from_millis(10);
const FALLBACK_CHARGE_LIFETIME: Duration = Duration::from_secs(1);
/// In the fallback, this much of the link's time may be in flight beyond a round trip, or be made up for after a pause.
/// Payloads may take twice as much in advance.
const FALLBACK_HORIZON: Duration = Duration::from_millis(400);
/// For this long, payloads that have used that up need grants. It doubles while that repeats.
const PAYLOAD_PAUSE: Duration = Duration::from_secs(2);
const MIN_FALLBACK_NODE_BYTES: usize = 512 * KIB;
/// Up to this size, a sender's limit covers what the link delivers in the lifetime of a charge. A few connections cannot fill a link
/// with a short queue, and the rate would follow them. Further incoming streams would delay the credit of payloads.
const MAX_EXTENDED_NODE_BYTES: usize = MIB;
/// The flows that together may fill the limit without that extension. More would compete in the kernel with the connections of payloads.
const FALLBACK_FLOW_COUNT: usize = 4;
/// In the fallback, payloads and long streams get at least this much at once, which is worth a connection.
pub(super) const FALLBACK_GRANT_BYTES: usize = 64 * KIB;

#[derive(Default)]
pub(super) struct Pacer {
    is_outgoing: bool,
    controller: RateController,
    /// When the bytes that were admitted so far will have passed the link.
    free_at: Time,
    /// In the fallback, the time of pauses and of unused grants. It pays for bytes beyond a reservation.
    spare_time: Duration,
    /// In the fallback, when the payloads so far would have passed the link by themselves.
    payloads_free_at: Time,
    payloads_resume_at: Time,
    payload_pause_count: u8,
    pub paced_grants: PacedGrants,
    pub pacing_gate: PacingGate,
    pub contention: Contention,
    pub recent_delays: RecentDelays,
    congested_since: Time,
    congested_until: Time,
    pub exemptions: RateLimiter,
    /// When a partition last reported.
    running_at: Time,
    measured_until: Time,
}

/// A partition's copy of the pacer's state.
#[derive(Clone, Copy, Default)]
pub(super) struct PacerStatus {
    pub contended_until: Time,
    pub congested_until: Time,
    /// The limits on bytes in flight. The rate alone would let bytes accumulate behind a busy CPU or in a session's small
    /// congestion window, and leave as one burst.
    pub max_node_bytes: usize,
    pub max_flow_bytes: usize,
    pub charge_lifetime: Duration,
    pub is_fallback: bool,
    pub rate: f64,
    pub queue_depth: Duration,
    pub base_round_trip: Duration,
    /// Until when the samples of datagrams make those of connections unnecessary.
    pub measured_until: Time,
    /// Whether long transfers on connections get paced grants.
    pub allows_pacing: bool,
    pub has_queue: bool,
    pub has_long_queue: bool,
    /// The partitions that have one.
    pub paced_count: u32,
}

/// The right to grant `byte_count` bytes from `start` on.
#[derive(Clone, Copy)]
pub(super) struct Reservation {
    pub start: Time,
    pub byte_count: usize,
}

impl Pacer {
    pub fn new(direction: Direction, link_mbit_per_s: u32) -> Self {
        let controller = RateController::new(link_mbit_per_s);
        let mut pacer = Self { is_outgoing: matches!(direction, Direction::Outgoing), controller, ..Self::default() };
        // A node that knows its rate never fills the queue, and so cannot measure its depth.
        pacer.pacing_gate.is_queue_deep = link_mbit_per_s > 0;
        pacer
    }

    pub fn status(&self) -> PacerStatus {
        let RateController { fallback, peak_round_trip, queue_depth, .. } = &self.controller;
        let (paced_bytes, _, paced_count) = self.paced_grants.summarize();
        let (max_node_bytes, max_flow_bytes, charge_lifetime) = if fallback.is_active() {
            let horizon = match self.is_outgoing {
                true => FALLBACK_HORIZON + fallback.min_round_trip(),
                // A payload cannot overtake bytes that have credit, so their wait must not raise the limit.
                false => FALLBACK_HORIZON * 3 / 4 + self.controller.find_base_round_trip(),
            };
            let window = fallback.min_rate * horizon.as_secs_f64();
            let window = (window as usize).max(MIN_FALLBACK_NODE_BYTES);
            let delivered_bytes = fallback.find_peak_throughput() * FALLBACK_CHARGE_LIFETIME.as_secs_f64();
            let extended_window =
                if self.is_outgoing { MAX_EXTENDED_NODE_BYTES.min(delivered_bytes as usize) } else { 0 };
            (window.max(extended_window), window / FALLBACK_FLOW_COUNT, FALLBACK_CHARGE_LIFETIME)
        } else {
            let window = self.count_bytes((*peak_round_trip + MAX_BURST) * 6 / 5);
            (window + paced_bytes * 3 / 2, self.count_bytes(*queue_depth / 16), CHARGE_LIFETIME)
        };
        PacerStatus {
            contended_until: self.contention.find_end().max(self.congested_until),
            congested_until: self.congested_until,
            max_node_bytes,
            max_flow_bytes,
            charge_lifetime,
            is_fallback: fallback.is_active(),
            rate: self.controller.rate,
            queue_depth: *queue_depth,
            base_round_trip: self.recent_delays.find_min_base(),
            measured_until: self.measured_until,
            // On a fast link, a small grant is as large.
            allows_pacing: self.pacing_gate.is_open && self.count_bytes(GRANT_DURATION) < MAX_PACED_GRANT_BYTES,
            paced_count,
            has_queue: self.controller.has_queue(),
            has_long_queue: self.controller.has_long_queue(),
        }
    }

    pub fn record_backlog(&mut self, now: Time) {
        if self.congested_until == Time::ZERO || now - self.congested_until > EXEMPTION_AGE {
            self.congested_since = now;
        }
        self.congested_until = now + CONGESTION_PERIOD;
    }

    pub fn raise_rate(&mut self, now: Time, rate: f64) {
        self.controller.raise_rate(rate);
        self.free_at = self.free_at.min(now);
    }

    pub fn admit_exemption(&mut self, now: Time) -> bool {
        self.congested_until - self.congested_since > EXEMPTION_AGE
            && now - self.congested_until < EXEMPTION_AGE
            && self.exemptions.take_token(now, EXEMPTION_INTERVAL, MAX_EXEMPTION_BURST)
    }

    /// Excludes from the measurements the part of the period from `start` to `end` in which no partition ran.
    pub fn skip_pause(&mut self, start: Time, end: Time) {
        let pause = end - start.max(self.running_at);
        self.controller.skip_pause(pause);
        self.spare_time += pause;
        self.running_at = self.running_at.max(end);
    }

    /// Also charges the observed bytes that had no grant, or refunds unused ones.
    pub fn add_observations(&mut self, now: Time, mut observations: Observations) {
        self.running_at = self.running_at.max(now);
        let byte_count = observations.admitted_bytes;
        self.charge_paced_grants(now, &mut observations);
        if let Some(min_base) = observations.min_base {
            self.recent_delays.add_samples(now, min_base, observations.max_delay);
        }
        if observations.has_datagram_sample {
            self.measured_until = now + 2 * self.controller.find_round_duration();
        }
        self.controller.observations.merge(observations);
        self.controller.update_rate(now);
        if now < self.contention.find_end().max(self.congested_until) {
            self.pacing_gate.update(now, &self.controller);
        }
        let duration = self.compute_duration(byte_count.unsigned_abs());
        self.spare_time = self.spare_time.min(self.find_horizon());
        if byte_count < 0 {
            let free_at = self.free_at.saturating_sub(duration).max(self.find_earliest_start(now).min(self.free_at));
            self.spare_time += duration - (self.free_at - free_at);
            self.free_at = free_at;
        } else if byte_count > 0 {
            let cost = duration.saturating_sub(self.spare_time);
            self.spare_time -= duration - cost;
            self.free_at =
                (self.find_start(now) + cost).min(now + MAX_DEBT + 2 * self.find_horizon()).max(self.free_at);
            if self.free_at > now + MAX_BURST {
                self.record_backlog(now);
            }
        }
    }

    /// Charges the bytes that have left since the last call, and adds them to `observations`.
    fn charge_paced_grants(&mut self, now: Time, observations: &mut Observations) {
        let (admitted_bytes, delivered_bytes) =
            self.paced_grants.advance(now, observations.admitted_bytes, std::mem::take(&mut observations.paced_bytes));
        observations.admitted_bytes += admitted_bytes;
        observations.delivered_bytes += delivered_bytes;
        self.controller.lag = self.paced_grants.summarize().1;
        let duration = self.compute_duration(admitted_bytes.unsigned_abs());
        self.free_at = match admitted_bytes {
            ..=0 => self.free_at.saturating_sub(duration),
            _ => (self.free_at + duration).min(now + MAX_DEBT).max(self.free_at),
        };
    }

    pub fn start_paced_grant(
        &mut self,
        now: Time,
        (partition_index, weight): (u8, f64),
        max_bytes: usize,
    ) -> PacedGrant {
        let (start, debt) = (self.find_earliest_start(now), self.free_at - now);
        self.free_at = self.free_at.max(start);
        self.paced_grants.start_grant((partition_index.into(), weight), start, self.controller.rate, debt, max_bytes)
    }

    /// Charges a message of `byte_count` bytes if the link is free. Its acknowledgement is not tracked.
    pub fn try_admit(&mut self, now: Time, byte_count: usize) -> bool {
        let is_free = self.free_at <= now;
        if is_free {
            self.reserve_bytes(now, byte_count);
            self.controller.observations.delivered_bytes += byte_count;
        }
        is_free
    }

    /// Charges up to `demand` bytes of a payload, which pass the other transfers, and returns their number.
    pub fn admit_payload(&mut self, now: Time, demand: usize) -> usize {
        let (fallback, start) = (&self.controller.fallback, self.payloads_free_at.max(now));
        let rate = fallback.min_rate.max(fallback.find_peak_throughput());
        if now < self.payloads_resume_at {
            return 0;
        }
        let available = (rate * (now + 2 * self.find_horizon() - start).as_secs_f64()) as usize;
        if available < demand.clamp(1, FALLBACK_GRANT_BYTES) {
            // Payloads fill the link by themselves, so they must leave it to the queue for a while.
            if demand > 0 {
                let is_repeated = now < self.payloads_resume_at + PAYLOAD_PAUSE;
                self.payload_pause_count = if is_repeated { (self.payload_pause_count + 1).min(4) } else { 0 };
                self.payloads_resume_at = now + PAYLOAD_PAUSE * (1 << self.payload_pause_count);
            }
            return 0;
        }
        let byte_count = demand.min(available);
        self.payloads_free_at = start + Duration::from_secs_f64(byte_count as f64 / rate);
        self.add_observations(now, Observations { admitted_bytes: byte_count as isize, ..Observations::default() });
        byte_count
    }

    /// Each partition has at most one reservation, so they take turns.
    pub fn reserve_grant(&mut self, now: Time) -> Reservation {
        let is_queue_short = self.controller.queue_depth < MAX_QUEUE_DEPTH;
        let min_bytes = DATAGRAM_DATA_BYTES * if is_queue_short { SHORT_QUEUE_DATAGRAMS } else { MIN_GRANT_DATAGRAMS };
        self.reserve_bytes(now, self.count_bytes(GRANT_DURATION).clamp(min_bytes, MAX_GRANT_BYTES))
    }

    fn reserve_bytes(&mut self, now: Time, byte_count: usize) -> Reservation {
        let start = self.find_start(now);
        self.controller.observations.admitted_bytes += byte_count as isize;
        self.paced_grants.record_unpaced_bytes(byte_count);
        self.free_at = start + self.compute_duration(byte_count);
        Reservation { start, byte_count }
    }

    pub fn pace_bytes(&self, now: Time, free_at: Time, byte_count: usize) -> Time {
        (free_at.max(now.saturating_sub(MAX_BURST)) + self.compute_duration(byte_count)).min(now + MAX_DEBT)
    }

    fn find_horizon(&self) -> Duration {
        if self.controller.fallback.is_active() { FALLBACK_HORIZON } else { Duration::ZERO }
    }

    fn find_start(&self, now: Time) -> Time {
        self.free_at.max(self.find_earliest_start(now))
    }

    fn find_earliest_start(&self, now: Time) -> Time {
        now.saturating_sub(MAX_BURST.min(self.controller.queue_depth / 4))
    }

    fn count_bytes(&self, duration: Duration) -> usize {
        (self.controller.rate * duration.as_secs_f64()) as usize
    }

    fn compute_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.controller.rate)
    }
}
