//! Pings that measure the queue of the node's link while transfers use connections (`journal/decisions/streams/slower-links.md`).
//!
//! A round trip on a connection includes the wait behind that connection's own bytes, which a slow peer makes long. A session
//! that waits for a grant has no such bytes.

use std::time::Duration;

use crate::Time;
use crate::io::SessionKey;
use crate::timers::{PROBE_INTERVAL, TIMER_GRANULARITY};

/// In bytes per second. On a slower link the pings would take a noticeable share, and a connection's delay is the better sign of
/// its full send buffer.
pub(super) const MIN_PROBED_RATE: f64 = 50e6;
/// The pings go in turn to this many sessions, so that one busy peer does not decide the rate.
const SESSION_COUNT: usize = 8;
/// The time between two pings of a node that has paced grants.
pub(super) const PACED_PING_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Probe {
    pub requested_at: Time,
    request_count: usize,
    /// The session that must send a ping, and the same until the partition has scheduled it.
    pub sender: Option<SessionKey>,
    pub unscheduled_sender: Option<SessionKey>,
}

impl Probe {
    /// Whether the answer to a ping may still arrive.
    pub fn is_active(&self, now: Time) -> bool {
        self.requested_at > Time::ZERO && now - self.requested_at < PROBE_INTERVAL
    }

    /// Chooses a sender if a ping is due. `waiters` starts with the sessions that will wait longest.
    pub fn request_ping(
        &mut self,
        now: Time,
        waiters: impl Iterator<Item = SessionKey> + Clone,
        is_idle: impl Fn(&SessionKey) -> bool,
        paced_session: Option<SessionKey>,
    ) {
        if now - self.requested_at >= TIMER_GRANULARITY {
            (self.requested_at, self.request_count) = (now, (self.request_count + 1) % SESSION_COUNT);
            self.sender =
                waiters.take(SESSION_COUNT).filter(&is_idle).cycle().nth(self.request_count).or(paced_session);
            self.unscheduled_sender = self.sender;
        }
    }
}
