//! A handshake with a host that cannot be dialled, but that has another session with this node.
//!
//! That session asks the host to dial. The host's connection names the handshake, which then uses it like one of its own.

use super::Context;
use super::packet::Header;
use crate::timers::{CONTROL_RETRY_INTERVAL, Jitter, PROBE_INTERVAL};
use crate::wire::Wire;
use crate::{ConnectionId, NodeId, SessionId, Time};

/// Returns the first packet of a connection that `host` dials for the handshake of `session`.
pub(crate) fn encode_dial_back(session: SessionId, host: NodeId) -> Vec<u8> {
    Header::DialBack { session, host }.encode_to_vec()
}

pub(crate) struct DialBack {
    /// The host's other session has a connection or expects one, so it may be alive even if all of its addresses refuse.
    pub is_host_connected: bool,
    pub(super) connection: Option<ConnectionId>,
    /// The first request waits until then, unless the host's addresses have failed.
    pub(super) first_request_at: Time,
    next_request_at: Time,
    request_count: u8,
}

impl DialBack {
    pub(super) fn new(first_request_at: Time) -> Self {
        Self {
            is_host_connected: false,
            connection: None,
            first_request_at,
            next_request_at: Time::ZERO,
            request_count: 0,
        }
    }

    pub(super) fn get_request_time(&self) -> Time {
        if self.connection.is_some() { Time::MAX } else { self.first_request_at.max(self.next_request_at) }
    }

    pub(super) fn record_request(&mut self, context: &mut Context) {
        let backoff = context.rng.compute_backoff(2 * CONTROL_RETRY_INTERVAL, self.request_count, PROBE_INTERVAL);
        (self.next_request_at, self.request_count) = (context.now + backoff, self.request_count.saturating_add(1));
    }
}
