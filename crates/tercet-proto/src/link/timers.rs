//! The durations of a link. They derive from four base values, the measured round trip and the lease.

use std::time::Duration;

/// The lateness of one node's timer.
pub(super) const TIMER_GRANULARITY: Duration = Duration::from_millis(2);
/// The longest that a receiver waits for data to carry an acknowledgement.
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(15);
/// The retransmission timeout of a node that has measured no round trip.
pub(crate) const INITIAL_TIMEOUT: Duration = Duration::from_millis(100);
/// The silence after which a node that awaits an answer pings its peer.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The time before a control frame is first repeated, beyond two round trips.
pub(super) const CONTROL_RETRY_INTERVAL: Duration = scale(INITIAL_TIMEOUT, 2, 1);
/// The first backoff after a failed dial, and the time in which a node's budget gains one TCP probe.
pub(super) const DIAL_INTERVAL: Duration = scale(INITIAL_TIMEOUT, 1, 2);
/// An echo that was held longer would measure the difference of the clock rates.
pub(super) const MAX_ECHO_AGE: Duration = scale(INITIAL_TIMEOUT, 1, 2);

/// The time without an answer after which a link starts to probe over TCP.
pub(super) const FALLBACK_TIMEOUT: Duration = scale(PROBE_INTERVAL, 3, 4);
/// The time after which unanswered pings make the peer suspect. It leaves as much time again for the fallback.
pub(super) const SUSPICION_TIMEOUT: Duration = scale(FALLBACK_TIMEOUT, 2, 1);
/// The time for which a port must be closed before waiting calls end, so that they end within two probe intervals.
pub(super) const CLOSED_PORT_TIMEOUT: Duration = scale(PROBE_INTERVAL, 1, 2);
/// The longest that an acknowledgement waits after `DeferAck`.
pub(super) const MAX_ACK_DEFERRAL: Duration = scale(PROBE_INTERVAL, 3, 1);
/// The peers of a node spread their TCP probes over this time for each of its links, which limits their total rate.
pub(super) const SPREAD_PER_LINK: Duration = scale(PROBE_INTERVAL, 1, 1000);

/// Returns the longest wait between two attempts to reach a peer, so that several fit in a lease.
pub(crate) fn compute_max_backoff(lease_duration: Duration) -> Duration {
    lease_duration / 8
}

const fn scale(base: Duration, numerator: u32, denominator: u32) -> Duration {
    base.saturating_mul(numerator).checked_div(denominator).unwrap()
}
