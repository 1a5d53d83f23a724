//! A session's view of its two paths. Neither holds data, so losing one loses nothing.

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;

use super::Context;
use super::datagram_size::DatagramSize;
use crate::{ConnectionId, Time};

/// An unvalidated address receives at most this multiple of the bytes that came from it.
const AMPLIFICATION_FACTOR: usize = 3;
const DIAL_BACKOFF: Duration = Duration::from_millis(50);
/// Consecutive dial failures after which bulk data uses datagrams.
const MAX_DIAL_FAILURES: u32 = 3;
const INITIAL_STALL_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct DatagramPath {
    pub address: Option<SocketAddr>,
    /// The bytes that may still be sent, or `None` once the address is validated.
    pub allowance: Option<usize>,
    /// Datagrams to the peer appear to be lost, so a connection carries everything.
    pub is_blocked: bool,
    /// The token of each ping in a datagram. Its echo proves that datagrams reach `address`.
    pub challenge: u64,
    pub next_challenge_at: Time,
    challenge_count: u8,
    pub size: DatagramSize,
}

impl DatagramPath {
    pub fn new(context: &mut Context, address: Option<SocketAddr>, is_blocked: bool) -> Self {
        let challenge = context.rng.random();
        Self {
            address,
            allowance: None,
            is_blocked,
            challenge,
            next_challenge_at: context.now,
            challenge_count: 0,
            size: DatagramSize::default(),
        }
    }

    /// Records a fresh datagram at a responder. A new address is unvalidated.
    pub fn record_arrival(&mut self, context: &mut Context, address: SocketAddr, length: usize) {
        if self.address != Some(address) {
            *self = Self { allowance: Some(0), ..Self::new(context, Some(address), self.is_blocked) };
        }
        if let Some(allowance) = &mut self.allowance {
            *allowance += AMPLIFICATION_FACTOR * length;
        }
    }

    pub fn record_challenge(&mut self, context: &mut Context) {
        let interval = Duration::from_millis(200) * (1 << self.challenge_count.min(7));
        self.next_challenge_at = context.now + context.add_jitter(interval);
        self.challenge_count = self.challenge_count.saturating_add(1);
    }

    pub fn handle_pong(&mut self, token: u64) {
        if token == self.challenge {
            (self.allowance, self.is_blocked, self.challenge_count) = (None, false, 0);
        } else if token == self.get_size_token() {
            self.size.confirm_maximum();
        }
    }

    /// Returns the token of a ping that probes the datagram size.
    pub fn get_size_token(&self) -> u64 {
        !self.challenge
    }

    pub fn is_working(&self) -> bool {
        self.address.is_some() && !self.is_blocked
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ConnectionState {
    #[default]
    Absent,
    /// Waits for a slot in the pool.
    Queued,
    Dialing(ConnectionId),
    /// Connected, but possibly still in the peer's accept queue.
    Connected(ConnectionId),
    /// A fresh packet of the session has arrived on it.
    Validated(ConnectionId),
}

#[derive(Default)]
pub(super) struct ConnectionPath {
    pub state: ConnectionState,
    /// Tried in turn. Empty for a peer that cannot be dialled.
    pub addresses: Vec<SocketAddr>,
    pub next_dial_at: Time,
    pub dial_failure_count: u32,
    /// The responder has asked for a connection.
    pub is_dial_requested: bool,
    /// Neither side can dial.
    pub is_unavailable: bool,
    /// A packet must be written even if there is nothing to send.
    pub is_packet_due: bool,
    /// That packet must ask for an answer.
    pub is_ping_due: bool,
    pub is_ping_unanswered: bool,
    /// When the connection is abandoned unless it makes progress.
    pub stall_at: Option<Time>,
    pub stall_count: u32,
}

impl ConnectionPath {
    pub fn id(&self) -> Option<ConnectionId> {
        match self.state {
            ConnectionState::Absent | ConnectionState::Queued => None,
            ConnectionState::Dialing(id) | ConnectionState::Connected(id) | ConnectionState::Validated(id) => Some(id),
        }
    }

    pub fn is_validated(&self) -> bool {
        matches!(self.state, ConnectionState::Validated(_))
    }

    pub fn is_connected(&self) -> bool {
        matches!(self.state, ConnectionState::Connected(_) | ConnectionState::Validated(_))
    }

    pub fn select_address(&self) -> Option<SocketAddr> {
        self.addresses.get((self.dial_failure_count as usize).checked_rem(self.addresses.len())?).copied()
    }

    pub fn validate(&mut self, id: ConnectionId) {
        (self.state, self.dial_failure_count, self.next_dial_at) = (ConnectionState::Validated(id), 0, Time::ZERO);
        (self.is_dial_requested, self.is_unavailable, self.is_ping_unanswered) = (false, false, false);
    }

    pub fn record_dial_failure(&mut self, context: &mut Context) {
        self.next_dial_at = context.compute_backoff(DIAL_BACKOFF, self.dial_failure_count);
        self.dial_failure_count += 1;
    }

    pub fn has_failed_repeatedly(&self) -> bool {
        self.dial_failure_count >= MAX_DIAL_FAILURES
    }

    /// The timeout doubles with each stall, so that a slow path still makes progress.
    pub fn start_stall_timer(&mut self, context: &Context) {
        let timeout = INITIAL_STALL_TIMEOUT.min(context.config.lease_duration / 8);
        self.stall_at.get_or_insert(context.now + timeout * (1 << self.stall_count.min(4)));
    }

    pub fn detach(&mut self, context: &mut Context) {
        if !self.is_validated() {
            self.record_dial_failure(context);
        }
        (self.state, self.stall_at) = (ConnectionState::Absent, None);
        (self.is_packet_due, self.is_ping_due, self.is_ping_unanswered) = (false, false, false);
    }
}
