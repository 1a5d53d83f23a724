//! When a session pings its peer, and when it gives up.

use std::time::Duration;

use super::Context;
use crate::{Paths, Time};

/// Renewals in one lease. A session lasts one more interval, since a pause can begin just before a renewal.
const RENEWAL_COUNT: u32 = 6;
/// The silence after which a node that awaits an answer checks that the peer still knows the session.
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Lease {
    pub duration: Duration,
    /// The silence after which an idle session pings.
    renewal_interval: Duration,
    /// Short at an initiator until its first ping is answered: a responder at its amplification limit cannot
    /// retransmit, so only a ping recovers from a loss.
    probe_interval: Duration,
    pub renewed_at: Time,
    /// Since when the message channel has waited for an acknowledgement.
    pub unacknowledged_since: Option<Time>,
    /// Since when the RPC layer has waited for the peer.
    pub awaiting_since: Option<Time>,
    pub unanswered_ping_count: u32,
    ping_retry_at: Time,
}

impl Lease {
    /// The initiator renews. The responder pings only after several renewals failed to arrive.
    pub fn new(context: &mut Context, duration: Duration, is_initiator: bool) -> Self {
        let interval = if is_initiator { duration / RENEWAL_COUNT } else { duration / 2 };
        Self {
            duration,
            renewal_interval: context.add_jitter(interval * 3 / 4),
            probe_interval: if is_initiator && context.config.paths == Paths::Auto {
                context.compute_initial_timeout()
            } else {
                PROBE_INTERVAL
            },
            renewed_at: context.now,
            unacknowledged_since: None,
            awaiting_since: None,
            unanswered_ping_count: 0,
            ping_retry_at: Time::ZERO,
        }
    }

    pub fn renew(&mut self, now: Time) {
        self.renewed_at = now;
        self.unanswered_ping_count = 0;
    }

    /// Excludes a stall of this node from the peer's silence, and checks at once that the session survived.
    pub fn handle_stall(&mut self, stall: Duration) {
        self.renewed_at = self.renewed_at + stall;
        self.unacknowledged_since = self.unacknowledged_since.map(|since| since + stall);
        self.unanswered_ping_count = 1;
    }

    pub fn expiry(&self) -> Time {
        let since = self.unacknowledged_since.map_or(self.renewed_at, |since| since.min(self.renewed_at));
        since + (self.duration + self.duration / RENEWAL_COUNT)
    }

    pub fn next_ping_at(&self, min_probe_interval: Duration) -> Time {
        let probe_interval = self.probe_interval.max(min_probe_interval);
        match self.awaiting_since {
            _ if self.unanswered_ping_count > 0 => self.ping_retry_at,
            Some(since) => (since.max(self.renewed_at) + probe_interval).min(self.renewed_at + self.renewal_interval),
            None => self.renewed_at + self.renewal_interval,
        }
    }

    pub fn record_ping(&mut self, context: &mut Context) {
        self.unanswered_ping_count += 1;
        self.probe_interval = PROBE_INTERVAL.min(2 * self.probe_interval);
        self.ping_retry_at = context.now + context.add_jitter(self.probe_interval.min(self.duration / 32));
    }

    pub fn record_pong(&mut self) {
        self.probe_interval = PROBE_INTERVAL;
    }
}
