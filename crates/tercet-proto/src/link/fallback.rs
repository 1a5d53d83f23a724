//! The reaction to datagrams that get no answer.
//!
//! Silence usually means congestion, a pause or a partition, which no connection overcomes. A link therefore keeps using
//! datagrams, and sends an occasional TCP probe. It moves to the connection only if that answers while a ping in a datagram
//! still does not, and closes it again when datagrams work in both directions.

use std::time::Duration;

use super::{Link, Transport};
use crate::packet::PathKind;
use crate::time::find_earliest;
use crate::timers::{FALLBACK_TIMEOUT, Jitter, MAX_ACK_DELAY, PROBE_INTERVAL, compute_max_backoff};
use crate::{Time, log_limited};

/// All peers of a node together send it this many TCP probes in a `PROBE_INTERVAL`.
const PEER_PROBES_PER_INTERVAL: u32 = 1000;
/// The spread for a peer that has not reported its link count.
pub(super) const DEFAULT_LINK_COUNT_LOG2: u8 = 7;

/// A period in which datagrams get no answer, and no connection has replaced them.
pub(super) struct Silence {
    start: Time,
    step: Step,
    step_end: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// No TCP probe was sent yet.
    Spread,
    Backoff,
    /// A ping precedes each TCP probe, so that the end of an outage causes no connection.
    DatagramPing,
    TcpProbe,
    /// The connection has answered, and a full-size ping has its last chance.
    Comparison,
}

impl Link {
    /// Whether datagrams have had no answer for a while.
    pub(super) fn is_datagram_path_failing(&self) -> bool {
        self.silence.is_some() || !self.datagram.is_working()
    }

    pub(super) fn is_probing_tcp(&self) -> bool {
        self.is_in_step(Step::TcpProbe)
    }

    /// Whether a ping must prove that the path carries a full datagram.
    pub(super) fn needs_padded_ping(&self, is_challenge: bool) -> bool {
        self.is_in_step(Step::Comparison) || (is_challenge && !self.datagram.is_working())
    }

    /// Returns when a silence starts, or takes its next step.
    pub(super) fn compute_fallback_time(&self) -> Time {
        if let Some(silence) = &self.silence {
            return silence.step_end;
        }
        let failing_since = find_earliest([self.recovery.unacknowledged_since(), self.liveness.failing_since()]);
        let Some(since) = failing_since.filter(|_| self.datagram.is_working()) else { return Time::MAX };
        since + FALLBACK_TIMEOUT.max(3 * self.min_round_trip()).min(compute_max_backoff(self.liveness.lease_duration()))
    }

    /// Starts or advances a silence at a timeout of the link.
    pub(super) fn update_silence(&mut self, transport: &mut Transport) {
        let is_overdue = |since| transport.read_time() - since > MAX_ACK_DELAY + self.min_round_trip();
        // The peer has already compared the paths.
        if self.connection.is_peer_fallback()
            && self.datagram.is_working()
            && self.recovery.unacknowledged_since().is_some_and(is_overdue)
        {
            return self.fall_back(transport);
        }
        let is_port_closed = self.is_port_closed(transport);
        if !self.is_datagram_path_failing() && (self.compute_fallback_time() <= transport.read_time() || is_port_closed)
        {
            self.start_silence(transport);
        }
        if self.is_datagram_path_failing() && self.liveness.is_final_ping_due(transport.now) {
            self.start_final_dial(transport);
        }
        // A closed port must end waiting calls quickly. Thousands of idle peers can die at once, so they use the budget.
        let has_waiter =
            self.liveness.is_awaiting() || (self.sender.backlog().unacknowledged > 0 && !self.liveness.is_suspect());
        self.advance_silence(transport, is_port_closed && has_waiter);
    }

    /// The last dial before the lease expires waits for no backoff, no token and no repeated SYN. A session that still uses
    /// datagrams leaves it to the initiator, so that a host does not dial all of its lost peers at once.
    fn start_final_dial(&mut self, transport: &mut Transport) {
        if let Some(silence) = &mut self.silence {
            if !self.is_initiator || silence.step == Step::Comparison {
                return;
            }
            (silence.step, silence.step_end) = (Step::DatagramPing, Time::ZERO);
        }
        self.connection.restart_fallback_dial(transport);
    }

    fn start_silence(&mut self, transport: &mut Transport) {
        let start = transport.now;
        // A probe on an open connection costs the peer no more than a ping.
        let link_count_log2 = if self.connection.is_validated() { 0 } else { self.datagram.peer_link_count_log2 };
        let delay = transport.rng.draw_delay(compute_spread(self.liveness.lease_duration(), link_count_log2));
        self.silence = Some(Box::new(Silence { start, step: Step::Spread, step_end: start + delay }));
        self.datagram.mtu.restart();
        self.connection.set_peer_signal(None);
    }

    /// Starts the next step if it is due. An urgent probe needs no token, and neither waits nor ends.
    fn advance_silence(&mut self, transport: &mut Transport, is_urgent: bool) {
        let (now, round_trip, ping_timeout) =
            (transport.now, self.min_round_trip(), self.compute_ping_timeout(transport));
        let Some(silence) = &mut self.silence else { return };
        let is_urgent = is_urgent || (transport.is_udp_blocked && silence.step == Step::Spread);
        if transport.read_time() < silence.step_end
            && (!is_urgent || matches!(silence.step, Step::TcpProbe | Step::Comparison))
        {
            return;
        }
        // The kernel repeats a SYN after a second, with no ping before it.
        let probe_timeout = PROBE_INTERVAL / 2 + 2 * round_trip;
        let backoff =
            PROBE_INTERVAL.max((now - silence.start) / 2).min(compute_max_backoff(self.liveness.lease_duration()))
                + transport
                    .rng
                    .draw_delay(compute_spread(self.liveness.lease_duration(), self.datagram.peer_link_count_log2));
        let (step, duration) = match silence.step {
            Step::Comparison => {
                // An overloaded node loses datagrams too, and more connections would only add to its load.
                transport.is_udp_blocked |= transport.last_datagram_at < silence.start;
                return self.fall_back(transport);
            }
            _ if is_urgent => (Step::TcpProbe, probe_timeout),
            Step::Spread | Step::Backoff if self.connection.is_connected() || transport.take_probe_token() => {
                (Step::DatagramPing, ping_timeout)
            }
            Step::DatagramPing => (Step::TcpProbe, probe_timeout),
            Step::TcpProbe if self.connection.is_queued(transport) => (Step::TcpProbe, probe_timeout),
            Step::TcpProbe => (Step::Backoff, backoff),
            step @ (Step::Spread | Step::Backoff) => (step, backoff),
        };
        (silence.step, silence.step_end) = (step, now + duration);
        match step {
            Step::DatagramPing => self.datagram.is_ping_due = true,
            Step::TcpProbe if self.connection.is_validated() => self.connection.activity_mut().is_ping_due = true,
            Step::Backoff if self.connection.cancel_fallback_dial(transport, self.liveness.lease_duration()) => {
                self.connection.rotate_address(&self.datagram.alternatives)
            }
            _ => {}
        }
    }

    fn fall_back(&mut self, transport: &mut Transport) {
        self.silence = None;
        transport.counters.path_fallbacks += 1;
        let (peer, address) = (self.node_id, self.datagram.peer_address);
        log_limited!(INFO, %peer, %address, "datagrams do not reach the peer; falling back to TCP");
        // The peer does not repeat what it has sent on the connection, whose acknowledgements may have been in datagrams.
        self.receiver.repeat_acks();
        self.acks.is_urgent = true;
        self.datagram.set_blocked(true);
    }

    /// Records a fresh packet on the connection. A closed port shortens the comparison, since no queue explains it.
    pub(super) fn compare_paths(&mut self, transport: &Transport) {
        let timeout = if self.is_port_closed(transport) {
            2 * self.min_round_trip()
        } else {
            self.compute_ping_timeout(transport)
        };
        if let Some(silence) = self.silence.as_mut().filter(|silence| silence.step != Step::Comparison) {
            (silence.step, silence.step_end) = (Step::Comparison, transport.now + timeout);
            self.datagram.is_ping_due = true;
        }
    }

    /// Handles a pong on a failing path. One for a small ping does not show that datagrams work while data is overdue, and
    /// only gives its retransmission time to be acknowledged.
    pub(super) fn reconsider_fallback(&mut self, transport: &mut Transport, answer_path: PathKind) {
        let deadline = transport.now + self.compute_ping_timeout(transport);
        match &mut self.silence {
            Some(silence) if self.recovery.has_overdue_data() && silence.step != Step::Comparison => {
                silence.step_end = silence.step_end.max(deadline)
            }
            _ => self.restore_datagrams(transport, answer_path),
        }
    }

    /// Records that datagrams reach the peer, and closes a connection that only replaced them. If `answer_path` is the
    /// connection, the peer's datagrams are blocked, so the peer closes it when they recover.
    pub(super) fn restore_datagrams(&mut self, transport: &mut Transport, answer_path: PathKind) {
        let was_blocked = !self.datagram.is_working();
        let is_peer_blocked = answer_path == PathKind::Connection && self.connection.is_validated();
        self.datagram.set_blocked(false);
        if (self.silence.take().is_some() || was_blocked)
            && let Some(id) = self.connection.end_fallback(was_blocked)
            && !is_peer_blocked
        {
            transport.pool.close(transport.now, id);
            self.detach_connection(transport);
        }
    }

    /// A ping can wait behind a datagram from each peer of either node.
    fn compute_ping_timeout(&self, transport: &Transport) -> Duration {
        let link_count_log2 = self.datagram.peer_link_count_log2.max(transport.count_node_links().ilog2() as u8);
        2 * self.min_round_trip() + compute_spread(self.liveness.lease_duration(), link_count_log2) / 8
    }

    fn is_in_step(&self, step: Step) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.step == step)
    }
}

/// Returns the time over which the peers of a node with that many links spread their packets.
pub(super) fn compute_spread(lease: Duration, link_count_log2: u8) -> Duration {
    let spread = PROBE_INTERVAL / PEER_PROBES_PER_INTERVAL * (1 << link_count_log2.clamp(DEFAULT_LINK_COUNT_LOG2, 31));
    spread.min(compute_max_backoff(lease))
}
