//! The reaction to datagrams that get no answer.
//!
//! Silence usually means congestion, a pause or a partition, which no connection overcomes. A link therefore keeps using
//! datagrams, and sends an occasional TCP probe. It moves to the connection only if that answers while a ping in a datagram
//! still does not, and closes it again when datagrams answer.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::Context;
use super::acks::MAX_ACK_DELAY;
use super::liveness::PROBE_INTERVAL;
use super::path_set::PathSet;
use crate::Time;

/// A node's budget gains one TCP probe in this time.
const PROBE_TOKEN_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_TOKENS: u32 = 8;
/// The peers of a node spread their probes over this time for each of its links, which limits the rate of all together.
const PROBE_SPREAD_PER_LINK: Duration = Duration::from_millis(1);
/// The spread for a peer that has not reported its link count.
pub(super) const DEFAULT_LINK_COUNT_LOG2: u8 = 7;

/// Limits the TCP probes of all partitions of a node. It holds the time at which the budget is full, in nanoseconds.
#[derive(Clone, Default)]
pub(crate) struct ProbeBudget(Arc<AtomicU64>);

impl ProbeBudget {
    fn take_token(&self, now: Time) -> bool {
        let (now, interval) = ((now - Time::ZERO).as_nanos() as u64, PROBE_TOKEN_INTERVAL.as_nanos() as u64);
        let take = |full_at: u64| {
            Some(full_at.max(now) + interval).filter(|&full_at| full_at <= now + u64::from(MAX_PROBE_TOKENS) * interval)
        };
        self.0.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    /// A probe that found datagrams blocked refills the budget, so the rate grows while probes help.
    fn refill(&self) {
        self.0.store(0, Relaxed);
    }
}

/// A period in which datagrams get no answer, and no connection has replaced them.
pub(super) struct Silence {
    start: Time,
    step: Step,
    step_end: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Backoff,
    /// A ping precedes each TCP probe, so that the end of an outage causes no connection.
    DatagramPing,
    TcpProbe,
    /// The connection has answered, and a full-size ping has its last chance.
    Comparison,
}

impl PathSet {
    /// Whether datagrams have had no answer for a while.
    pub fn is_datagram_path_failing(&self) -> bool {
        self.silence.is_some() || !self.datagram.is_working()
    }

    pub fn is_probing_tcp(&self) -> bool {
        self.is_in_step(Step::TcpProbe)
    }

    /// Whether a ping must prove that the path carries a full datagram.
    pub fn needs_padded_ping(&self, is_challenge: bool) -> bool {
        self.is_in_step(Step::Comparison) || (is_challenge && !self.datagram.is_working())
    }

    pub fn silence_deadline(&self) -> Option<Time> {
        self.silence.as_ref().map(|silence| silence.step_end)
    }

    pub fn start_silence(&mut self, context: &mut Context) {
        let start = context.now;
        let delay = draw_probe_delay(context, self.datagram.peer_link_count_log2);
        self.silence = Some(Box::new(Silence { start, step: Step::Backoff, step_end: start + delay }));
        self.datagram.reduce_datagram_size();
        self.connection.set_peer_signal(None);
    }

    /// Starts the next step if it is due. A probe of a port that was reported closed neither waits nor ends.
    pub fn advance_silence(&mut self, context: &mut Context, round_trip: Duration, is_port_closed: bool) {
        let now = context.now;
        let Some(silence) = &mut self.silence else { return };
        if now < silence.step_end && !(is_port_closed && matches!(silence.step, Step::Backoff | Step::DatagramPing)) {
            return;
        }
        // The kernel repeats a SYN after a second, with no ping before it.
        let probe_timeout = PROBE_INTERVAL / 2 + 2 * round_trip;
        let (step, duration) = match silence.step {
            Step::Comparison => {
                context.probe_budget.refill();
                self.silence = None;
                return self.datagram.set_blocked(true);
            }
            _ if is_port_closed => (Step::TcpProbe, probe_timeout),
            Step::Backoff => (Step::DatagramPing, compute_ping_timeout(context, round_trip)),
            Step::DatagramPing if self.connection.is_connected() || context.probe_budget.take_token(now) => {
                (Step::TcpProbe, probe_timeout)
            }
            Step::TcpProbe if self.connection.is_queued() => (Step::TcpProbe, probe_timeout),
            Step::DatagramPing | Step::TcpProbe => {
                let interval = PROBE_INTERVAL.max((now - silence.start) / 2).min(context.config.lease_duration / 8);
                (Step::Backoff, interval + draw_probe_delay(context, self.datagram.peer_link_count_log2))
            }
        };
        (silence.step, silence.step_end) = (step, now + duration);
        match step {
            Step::DatagramPing => self.datagram.request_ping(),
            Step::TcpProbe if self.connection.is_validated() => self.connection.request_ping(),
            Step::Backoff => self.connection.cancel_fallback_dial(context, round_trip),
            _ => {}
        }
    }

    /// Records a fresh packet on the connection. A closed port shortens the comparison, since no queue explains it.
    pub fn compare_paths(&mut self, context: &Context, round_trip: Duration, is_port_closed: bool) {
        if let Some(silence) = self.silence.as_mut().filter(|silence| silence.step != Step::Comparison) {
            let timeout = if is_port_closed { 2 * round_trip } else { compute_ping_timeout(context, round_trip) };
            (silence.step, silence.step_end) = (Step::Comparison, context.now + timeout);
            self.datagram.request_ping();
        }
    }

    /// Whether a pong shows that datagrams work. One for a small ping does not while larger datagrams are being lost.
    pub fn is_pong_proof(&self, has_overdue_data: bool) -> bool {
        self.silence.is_none() || !has_overdue_data || self.is_in_step(Step::Comparison)
    }

    /// Records that datagrams reach the peer. Returns whether they had been failing.
    pub fn restore_datagrams(&mut self) -> bool {
        let was_failing = self.is_datagram_path_failing();
        self.silence = None;
        self.datagram.set_blocked(false);
        was_failing
    }

    fn is_in_step(&self, step: Step) -> bool {
        self.silence.as_ref().is_some_and(|silence| silence.step == step)
    }
}

fn draw_probe_delay(context: &mut Context, peer_link_count_log2: u8) -> Duration {
    let spread = PROBE_SPREAD_PER_LINK * (1 << peer_link_count_log2.clamp(DEFAULT_LINK_COUNT_LOG2, 31));
    context.draw_delay(spread.min(context.config.lease_duration / 8))
}

/// The node's other links show how long datagrams wait in its own queues.
fn compute_ping_timeout(context: &Context, round_trip: Duration) -> Duration {
    context.compute_initial_timeout().max(2 * round_trip + MAX_ACK_DELAY)
}
