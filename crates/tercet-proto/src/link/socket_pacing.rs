//! The rate at which the kernel sends the bytes of a link's connections, and the losses that it hides.

use std::time::Duration;

use super::{Link, LinkHandle};
use crate::transfer::{Direction, PacingSupport};
use crate::{Features, Time};

/// In bytes per second. A record must leave long before its connection counts as stalled, whatever the peer requests.
const MIN_RATE: u64 = 100_000;
/// A rate outlasts its bytes by this, since they may wait for a dial or for TCP's window.
const RATE_LIFETIME: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) struct SocketPacing {
    rate: Option<u64>,
    /// When the paced bytes will have left at their rate.
    end: Time,
    /// What the next `Retransmitted` frame reports.
    pub retransmitted_bytes: u64,
}

impl SocketPacing {
    pub const INITIAL: Self = Self { rate: None, end: Time::ZERO, retransmitted_bytes: 0 };

    pub fn find_rate(self, now: Time) -> Option<u64> {
        self.rate.filter(|_| now < self.end + RATE_LIFETIME)
    }

    /// A transfer stays on its connection when its grants become small again.
    pub fn was_used(self) -> bool {
        self.end > Time::ZERO
    }

    fn record_write(&mut self, now: Time, byte_count: usize, rate: Option<u64>) {
        if let Some(rate) = rate.map(|rate| rate.max(MIN_RATE)) {
            let duration = Duration::from_secs_f64(byte_count as f64 / rate as f64);
            (self.rate, self.end) = (Some(rate), self.end.clamp(now, now + RATE_LIFETIME) + duration);
        } else if self.end <= now {
            self.rate = None;
        }
    }
}

impl Link {
    /// Call it before writing `byte_count` stream bytes, which must leave on a connection at `rate` bytes per second if
    /// there is one.
    pub fn pace_write(&mut self, now: Time, byte_count: usize, rate: Option<u64>) {
        if rate.is_some() {
            self.tokens.clear();
        }
        if rate.is_some() || !self.connection.is_unused() {
            self.connection.pacing_mut().record_write(now, byte_count, rate);
        }
    }
}

impl LinkHandle<'_> {
    /// Passes the `byte_count` bytes that a connection has retransmitted to the schedulers of both nodes.
    pub fn record_retransmissions(&mut self, byte_count: u64) {
        let (key, is_supported) = (self.key, self.get_features().contains(Features::PACING));
        let Some((link, transport)) = self.get_mut() else { return };
        transport.transfers[Direction::Outgoing].record_retransmissions(transport.now, key, byte_count);
        if is_supported {
            link.connection.pacing_mut().retransmitted_bytes += byte_count;
        }
    }

    /// Only datagrams measure the link's queue beside a paced connection, so pacing needs both paths.
    pub fn find_pacing_support(&self, direction: Direction) -> PacingSupport {
        let is_supported = match direction {
            Direction::Outgoing => self.config().get_features(),
            Direction::Incoming => self.get_features(),
        };
        match self.get().filter(|link| is_supported.contains(Features::PACING) && link.datagram.is_proven()) {
            Some(link) if link.sends_bulk_on_connection() => PacingSupport::Ready,
            Some(link) if !link.connection.is_unavailable() => PacingSupport::NeedsConnection,
            _ => PacingSupport::Unavailable,
        }
    }
}
