//! The pace of a handshake that looks for the successor of a host's process.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::timers::{INITIAL_TIMEOUT, PROBE_INTERVAL, scale};

/// After a planned stop, the wait between two first messages to a closed port is this part of the outage.
const OUTAGE_DIVISOR: u32 = 32;
const MIN_RETRANSMISSION_DELAY: Duration = scale(INITIAL_TIMEOUT, 1, 5);
/// A dial or the resolution of a name costs far more than a datagram.
const SLOW_STEP_INTERVAL: Duration = scale(PROBE_INTERVAL, 1, 2);

#[derive(Clone, Copy)]
pub(crate) struct Outage {
    pub started_at: Time,
    /// The host has announced its restart, so its successor is about to answer.
    pub is_planned: bool,
    /// An open port keeps the first message for the successor, so a copy would gain nothing.
    pub is_port_closed: bool,
    /// The NAT mapping at which the ended session has last reached the host.
    pub mapping: Option<SocketAddr>,
    /// Where a successor that has taken the sockets over listens. The handshake fails once that port is closed, although other
    /// addresses are silent, so that the holder stops expecting one.
    pub inherited_address: Option<SocketAddr>,
}

/// Where a session has last reached its peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct LastAddress {
    pub address: Option<SocketAddr>,
    /// The peer's datagram address, unless the peer is known to listen there.
    pub mapping: Option<SocketAddr>,
}

impl Outage {
    /// In a long outage, the wait between two attempts is this part of its duration.
    pub const LONG_OUTAGE_DIVISOR: u32 = 64;

    /// Returns when a first message that has reached a closed port at `transmitted_at` is repeated.
    pub(super) fn compute_repetition_time(&self, transmitted_at: Time) -> Time {
        match self.is_planned {
            true => {
                transmitted_at + ((transmitted_at - self.started_at) / OUTAGE_DIVISOR).max(MIN_RETRANSMISSION_DELAY)
            }
            false => self.compute_slow_step_time(transmitted_at),
        }
    }

    /// Returns when the names are next resolved. The successor may have another address, while the old one is silent.
    pub(super) fn compute_slow_step_time(&self, now: Time) -> Time {
        now + ((now - self.started_at) / Self::LONG_OUTAGE_DIVISOR).max(SLOW_STEP_INTERVAL)
    }
}
