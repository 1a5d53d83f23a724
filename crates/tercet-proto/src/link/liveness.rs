//! When a link pings its peer, when it suspects that the peer has failed, and when its lease expires.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::{RoundTripEstimator, Transport};
use crate::Time;
use crate::time::Nanos;
use crate::timers::{
    CONTROL_RETRY_INTERVAL, FALLBACK_TIMEOUT, Jitter, PROBE_INTERVAL, RENEWAL_COUNT, compute_session_timeout, scale,
};

/// The pings of a node that is cut off from all of its peers, in a `PROBE_INTERVAL`, unless their leases need more.
const MAX_PINGS_PER_INTERVAL: u32 = 128;
/// A partition as long as the lease can end 1/96 of the lease before the expiry. Pings are due these fractions before it.
const FINAL_PING_DIVISORS: [u32; 2] = [112, 224];
/// The unit of `Liveness::round_trip_units`, as a fraction of the lease. The largest value is 1/48 of the lease.
const ROUND_TRIP_UNIT_DIVISOR: u32 = 48 * u8::MAX as u32;
/// An awaited peer is suspect after this silence, unless no answer can have arrived yet.
pub(super) const MAX_SILENCE: Duration = scale(PROBE_INTERVAL, 5, 2);
/// On a long round trip, pings to an awaited peer overlap at this interval, so that one loss causes no suspicion.
const OVERLAPPING_PING_INTERVAL: Duration = scale(PROBE_INTERVAL, 1, 4);
/// A partition pings this many awaited peers in a `PROBE_INTERVAL`, which takes a fifth of a core.
const MAX_UNPACED_LINKS: u32 = 8192;
/// What each further awaited peer adds to the interval of all.
const MIN_PING_SPACING: Duration = scale(PROBE_INTERVAL, 1, MAX_UNPACED_LINKS);
/// A renewal may be this fraction of its interval early.
const ALIGNMENT_DIVISOR: u32 = 32;
/// With fewer links, a node's own renewals rarely share a wake-up.
const MIN_BATCHING_LINK_COUNT: u32 = 64;
/// The renewals of up to twice this many links share one phase.
const MAX_BATCHING_LINK_COUNT_LOG2: u8 = 11;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PeerStatus {
    Responsive,
    /// Its packets arrive, but it acknowledges none of this node's.
    Unreachable,
    Suspect,
}

pub(super) struct Liveness {
    pub lease: Nanos,
    /// The silence after which an idle link pings.
    renewal_interval: Millis,
    /// The same, if the peer has asked for a shorter one.
    keep_alive_interval: Option<Millis>,
    /// The silence after which a link that awaits an answer pings. It is at most `PROBE_INTERVAL`.
    probe_interval_ms: u16,
    /// A final ping needs a dial and an answer. It is sent three round trips earlier, and so a renewal four.
    round_trip_units: u8,
    /// The offset of the clock to which renewals are aligned, in nanoseconds modulo 2^32.
    renewal_phase: u32,
    pub last_arrival: Time,
    /// Since when the message channel has waited for an acknowledgement.
    pub unacknowledged_since: Option<Time>,
    /// Since when the RPC layer has waited for the peer.
    awaiting_since: Option<Time>,
    probe: Option<Box<Probe>>,
    /// The session has no references, so a pause that ends it loses nothing.
    pub(super) is_unused: bool,
}

/// A duration in a quarter of the space, rounded up.
#[derive(Clone, Copy)]
struct Millis(NonZeroU32);

impl From<Duration> for Millis {
    fn from(duration: Duration) -> Self {
        let millis = duration.as_micros().div_ceil(1000).try_into().unwrap_or(u32::MAX);
        Self(NonZeroU32::new(millis).unwrap_or(NonZeroU32::MIN))
    }
}

impl Millis {
    fn to_nanos(self) -> Nanos {
        Nanos::from_millis(self.0.get())
    }
}

/// A series of pings, which any fresh packet ends.
#[derive(Default)]
pub(super) struct Probe {
    started_at: Time,
    next_ping_at: Time,
    ping_count: u8,
    is_suspect: bool,
    /// When the peer's port was first reported closed.
    port_closed_at: Option<Time>,
}

impl Liveness {
    /// The initiator renews. The responder pings only after several renewals failed to arrive.
    pub fn new(transport: &mut Transport, lease_duration: Duration, is_initiator: bool) -> Self {
        let interval = if is_initiator { lease_duration / RENEWAL_COUNT } else { lease_duration / 2 };
        Self {
            lease: lease_duration.into(),
            renewal_interval: transport.rng.add_jitter(interval * 3 / 4).into(),
            keep_alive_interval: None,
            probe_interval_ms: PROBE_INTERVAL.as_millis() as u16,
            round_trip_units: 0,
            renewal_phase: 0,
            last_arrival: transport.now,
            unacknowledged_since: None,
            awaiting_since: None,
            probe: None,
            is_unused: false,
        }
    }

    pub fn lease_duration(&self) -> Duration {
        self.lease.into()
    }

    pub fn is_suspect(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.is_suspect)
    }

    /// Whether the peer has been silent for so long that only renewals are likely to follow.
    pub fn is_idle(&self, now: Time) -> bool {
        now.nanos_since(self.last_arrival)
            > self.keep_alive_interval.map_or(self.lease / RENEWAL_COUNT, Millis::to_nanos) / 2
    }

    pub fn is_awaiting(&self) -> bool {
        self.awaiting_since.is_some()
    }

    pub fn awaiting_since(&self) -> Option<Time> {
        self.awaiting_since
    }

    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    /// Whether the latest ping repeats an earlier one.
    pub fn has_unanswered_ping(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.ping_count > 1)
    }

    /// Returns since when several pings in a row have had no answer.
    pub fn failing_since(&self) -> Option<Time> {
        self.probe.as_ref().filter(|probe| probe.ping_count > 2).map(|probe| probe.started_at)
    }

    pub fn lease_expiry(&self) -> Time {
        let since = self.unacknowledged_since.map_or(self.last_arrival, |since| since.min(self.last_arrival));
        since.add_nanos(compute_session_timeout(self.lease))
    }

    /// Returns when the next ping or the suspicion is due.
    #[inline]
    pub fn deadline(&self, transport: &Transport, round_trip: &RoundTripEstimator) -> Time {
        self.next_ping_at(transport.awaited_link_count).min(self.suspect_at(round_trip))
    }

    pub fn set_probe_interval(&mut self, interval: impl Into<Nanos>) {
        self.probe_interval_ms = interval.into().as_micros().div_ceil(1000) as u16;
    }

    /// Leaves three round trips within `MAX_SILENCE`, as far as possible.
    pub fn reset_probe_interval(&mut self, round_trip: Duration) {
        let interval = Nanos::from(MAX_SILENCE) - Nanos::from(round_trip) * 3;
        self.set_probe_interval(interval.clamp(OVERLAPPING_PING_INTERVAL.into(), PROBE_INTERVAL.into()));
    }

    pub fn set_round_trip(&mut self, round_trip: Nanos) {
        self.round_trip_units = (round_trip.0 / (self.lease / ROUND_TRIP_UNIT_DIVISOR).0).try_into().unwrap_or(u8::MAX);
    }

    /// Aligns renewals to the clock of the node that probably has more links, which then serves them in batches.
    pub fn align_renewals(&mut self, transport: &Transport, peer_time: Time) {
        let [local, remote] = [transport.now, peer_time].map(|time| time.nanos_since(Time::ZERO).0 as u32);
        self.renewal_phase =
            if transport.link_count < MIN_BATCHING_LINK_COUNT { remote.wrapping_sub(local) } else { 0 };
    }

    /// Divides the renewals of a peer's links among several phases, so that a batch fits a socket buffer of 208 KiB. Call it
    /// after `align_renewals`.
    pub fn spread_renewals(&mut self, peer_link_count_log2: u8) {
        let phase_count_log2 = peer_link_count_log2.saturating_sub(MAX_BATCHING_LINK_COUNT_LOG2).min(8);
        if phase_count_log2 > 0 {
            // The jitter of the interval is the link's random number.
            let (interval, index) =
                (self.renewal_interval.to_nanos(), self.renewal_interval.0.get() % (1 << phase_count_log2));
            let step = (1u64 << count_alignment_bits(interval / ALIGNMENT_DIVISOR)) >> phase_count_log2;
            self.renewal_phase = self.renewal_phase.wrapping_add(index.wrapping_mul(step as u32));
        }
    }

    pub fn set_keep_alive_interval(&mut self, interval: Option<Duration>) {
        self.keep_alive_interval =
            interval.map(|interval| interval.max(PROBE_INTERVAL).min(self.renewal_interval.to_nanos().into()).into());
    }

    /// Returns whether the value has changed.
    pub fn set_awaiting(&mut self, transport: &mut Transport, is_awaiting: bool) -> bool {
        let is_changed = self.awaiting_since.is_some() != is_awaiting;
        if is_changed {
            self.awaiting_since = is_awaiting.then_some(transport.now);
            let count = transport.awaited_link_count;
            transport.awaited_link_count = if is_awaiting { count + 1 } else { count - 1 };
        }
        is_changed
    }

    pub fn record_arrival(&mut self, now: Time) {
        (self.last_arrival, self.probe) = (now, None);
    }

    pub fn start_probe(&mut self, now: Time) -> &mut Probe {
        self.probe.get_or_insert_with(|| Box::new(Probe { started_at: now, next_ping_at: now, ..Probe::default() }))
    }

    /// Excludes a stall of this node from the peer's silence, and checks at once that the session survived.
    pub fn handle_stall(&mut self, now: Time, stall: &RangeInclusive<Duration>) {
        // Until its next ping, the link may only have been idle.
        let silence = (now - self.next_ping_at(0).min(self.lease_expiry())).min(*stall.end());
        self.last_arrival = self.last_arrival + silence;
        self.unacknowledged_since = self.unacknowledged_since.map(|since| since + silence.max(*stall.start()));
        let is_suspect = self.probe.take().is_some_and(|probe| probe.is_suspect);
        self.start_probe(now).is_suspect = is_suspect;
    }

    /// Returns whether to send a ping now. Unless this node `needs_peer` or awaits it, the pings to a suspect peer only have
    /// to arrive before the lease expires.
    pub fn poll_ping(&mut self, transport: &mut Transport, round_trip: Duration, needs_peer: bool) -> bool {
        let now = transport.now;
        if transport.read_time() < self.next_ping_at(transport.awaited_link_count) {
            return false;
        }
        let max_interval = self.lease_duration() / 32;
        let is_optional = self.is_suspect() && !needs_peer && !self.is_awaiting();
        let optional_interval =
            if is_optional { (3 * max_interval).max((self.lease_expiry() - now) / 2) } else { Duration::ZERO };
        let final_ping_at = self.list_final_ping_times().into_iter().find(|&time| time > now).unwrap_or(Time::MAX);
        let min_interval = CONTROL_RETRY_INTERVAL.min(Duration::from_millis(self.probe_interval_ms.into()));
        let overlaps = self.is_awaiting() && !self.is_suspect() && PROBE_INTERVAL + 3 * round_trip > MAX_SILENCE;
        let probe = self.start_probe(now);
        let elapsed = now - probe.started_at;
        // The interval doubles up to a limit that stays small beside the duration of the outage.
        // Pings to a closed port load no process, and find a restarted host.
        let limit = if needs_peer && probe.port_closed_at.is_some() {
            PROBE_INTERVAL / 2
        } else {
            let rate_limit = PROBE_INTERVAL / MAX_PINGS_PER_INTERVAL * transport.count_node_links() as u32;
            PROBE_INTERVAL.max(elapsed / 16).max(rate_limit)
        };
        let interval =
            if overlaps { OVERLAPPING_PING_INTERVAL } else { elapsed.min(limit).max(min_interval + 2 * round_trip) };
        let interval = transport.rng.add_jitter(interval.min(max_interval).max(optional_interval));
        probe.next_ping_at = final_ping_at.min(now + interval);
        probe.ping_count = probe.ping_count.saturating_add(1);
        true
    }

    /// Whether the first of the pings just before the expiry is due.
    pub fn is_final_ping_due(&self, now: Time) -> bool {
        let [time, _] = self.list_final_ping_times();
        time <= now && self.next_ping_at(0) <= time
    }

    /// Returns whether the peer has just become suspect.
    pub fn poll_suspicion(&mut self, read_time: Time, round_trip: &RoundTripEstimator) -> bool {
        self.suspect_at(round_trip) <= read_time
            && !std::mem::replace(&mut self.start_probe(read_time).is_suspect, true)
    }

    /// Makes the peer suspect. Returns the time from which the closed port ends waiting calls, which is within two
    /// probe intervals of the peer's death.
    pub fn record_closed_port(&mut self, now: Time) -> Time {
        let probe = self.start_probe(now);
        probe.is_suspect = true;
        *probe.port_closed_at.get_or_insert(now) + PROBE_INTERVAL / 2
    }

    fn list_final_ping_times(&self) -> [Time; 2] {
        let end = self.lease_expiry().saturating_sub((self.get_round_trip() * 3).into());
        FINAL_PING_DIVISORS.map(|divisor| end.saturating_sub(self.lease_duration() / divisor))
    }

    fn get_round_trip(&self) -> Nanos {
        self.lease / ROUND_TRIP_UNIT_DIVISOR * self.round_trip_units.into()
    }

    /// Leaves time for a fallback to TCP.
    fn suspect_at(&self, round_trip: &RoundTripEstimator) -> Time {
        let Some(probe) = self.probe.as_ref().filter(|probe| !probe.is_suspect) else { return Time::MAX };
        let limit = self.awaiting_since.map_or(Time::MAX, |since| since.max(self.last_arrival) + MAX_SILENCE);
        let limit = limit.max(probe.started_at + round_trip.smoothed() + OVERLAPPING_PING_INTERVAL);
        (probe.started_at + 3 * round_trip.minimum()).min(limit).max(probe.started_at + 2 * FALLBACK_TIMEOUT)
    }

    /// `awaited_link_count` is the number of links that share the partition's rate of pings.
    fn next_ping_at(&self, awaited_link_count: u32) -> Time {
        if let Some(probe) = &self.probe {
            return probe.next_ping_at;
        }
        let renewal_interval = self.renewal_interval.to_nanos() - self.get_round_trip() * 4;
        let interval = self.keep_alive_interval.map_or(renewal_interval, Millis::to_nanos).min(renewal_interval)
            * if self.is_unused { 2 } else { 1 };
        let renewal =
            align_deadline(self.last_arrival.add_nanos(interval), interval / ALIGNMENT_DIVISOR, self.renewal_phase);
        let Some(awaiting_since) = self.awaiting_since else { return renewal };
        let probe_interval = Nanos::from_millis(self.probe_interval_ms.into());
        if self.last_arrival < awaiting_since {
            return renewal.min(awaiting_since.add_nanos(probe_interval));
        }
        // Only a peer that has answered since the latest message can get a longer interval.
        let shared_interval = Nanos::from(MIN_PING_SPACING) * awaited_link_count.saturating_sub(MAX_UNPACED_LINKS);
        let message_ping_at = self.unacknowledged_since.map_or(Time::MAX, |since| since.max(self.last_arrival));
        renewal.min(message_ping_at.min(self.last_arrival.add_nanos(shared_interval)).add_nanos(probe_interval))
    }
}

fn count_alignment_bits(tolerance: Nanos) -> u32 {
    tolerance.0.max(1).ilog2()
}

/// Rounds `deadline` down by less than `tolerance`, so that one wake-up serves many links.
fn align_deadline(deadline: Time, tolerance: Nanos, phase: u32) -> Time {
    let (nanos, bit_count) = (deadline.nanos_since(Time::ZERO).0, count_alignment_bits(tolerance));
    Time::ZERO.add_nanos(Nanos(nanos.saturating_sub(nanos.wrapping_add(phase.into()) & ((1 << bit_count) - 1))))
}
