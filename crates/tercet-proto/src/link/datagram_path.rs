//! A link's datagram path: the peer's address, its validation, and the size of datagrams.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rand::Rng;

use super::Transport;
use super::mtu::MtuDiscovery;
use super::recovery::INITIAL_WINDOW_BYTES;
use super::segmentation::Segmentation;
use crate::Time;
use crate::lazy_box::LazyBox;
use crate::packet::Source;
use crate::timers::{CONTROL_RETRY_INTERVAL, Jitter};

/// An unvalidated address receives at most this multiple of the bytes that came from it.
const AMPLIFICATION_FACTOR: u32 = 3;

pub(super) struct DatagramPath {
    /// The peer's address, which is that of a connection unless `has_address` is set.
    pub peer_address: SocketAddr,
    has_address: bool,
    /// The addresses of an initiator's handshake, until one has answered. Each has a ping token of its own.
    pub alternatives: LazyBox<Vec<SocketAddr>>,
    due_alternative_count: u8,
    /// The address to which the peer sends, if this node listens on several.
    pub local_ip: Option<IpAddr>,
    /// The bytes that may still be sent, or `None` once the address is validated.
    allowance: Option<u32>,
    is_allowance_extended: bool,
    /// Datagrams to the peer appear to be lost, so a connection carries everything.
    is_blocked: bool,
    /// The token of each ping in a datagram. Its echo proves that datagrams reach the peer.
    pub challenge: u64,
    pub next_challenge_at: Time,
    challenge_count: u8,
    pub is_ping_due: bool,
    /// The `LinkCount` frame of the peer's latest datagram, or 0.
    pub peer_link_count_log2: u8,
    pub mtu: MtuDiscovery,
    pub segmentation: Segmentation,
}

impl DatagramPath {
    pub fn new(transport: &mut Transport, peer_address: SocketAddr, has_address: bool, is_blocked: bool) -> Self {
        Self {
            peer_address,
            has_address,
            alternatives: LazyBox::default(),
            due_alternative_count: 0,
            local_ip: None,
            allowance: None,
            is_allowance_extended: false,
            is_blocked,
            challenge: transport.rng.random(),
            next_challenge_at: transport.now,
            challenge_count: 0,
            is_ping_due: false,
            peer_link_count_log2: 0,
            mtu: MtuDiscovery::default(),
            segmentation: Segmentation::default(),
        }
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.has_address.then_some(self.peer_address)
    }

    pub fn allowance(&self) -> Option<usize> {
        self.allowance.map(|allowance| allowance as usize)
    }

    pub fn is_working(&self) -> bool {
        self.has_address && !self.is_blocked
    }

    pub fn is_proven(&self) -> bool {
        self.is_working() && self.allowance.is_none()
    }

    pub fn request_alternative_pings(&mut self) {
        self.due_alternative_count = self.alternatives.len() as u8;
    }

    pub fn has_due_ping(&self) -> bool {
        self.is_ping_due || self.due_alternative_count > 0
    }

    /// Returns the destination and the token of a ping that is due.
    pub fn poll_alternative_ping(&mut self) -> Option<(SocketAddr, u64)> {
        let index = self.due_alternative_count.checked_sub(1)?;
        self.due_alternative_count = index;
        Some((*self.alternatives.get(usize::from(index))?, !self.challenge ^ u64::from(index)))
    }

    pub fn set_blocked(&mut self, is_blocked: bool) {
        self.is_blocked = is_blocked;
        if is_blocked {
            self.mtu.restart();
        }
    }

    pub fn forget_address(&mut self) {
        self.has_address = false;
    }

    /// Records a fresh datagram at a responder. A new address is unvalidated.
    pub fn record_arrival(&mut self, transport: &mut Transport, source: Source, length: usize) {
        if self.address() != Some(source.address) {
            let alternatives = std::mem::take(&mut self.alternatives);
            *self = Self {
                allowance: Some(0),
                alternatives,
                ..Self::new(transport, source.address, true, self.is_blocked)
            };
        }
        self.local_ip = source.local_ip;
        self.allowance = self.allowance.map(|allowance| allowance.saturating_add(AMPLIFICATION_FACTOR * length as u32));
    }

    pub fn extend_allowance(&mut self) {
        if !std::mem::replace(&mut self.is_allowance_extended, true) {
            self.allowance = self.allowance.map(|allowance| allowance.saturating_add(INITIAL_WINDOW_BYTES as u32));
        }
    }

    pub fn validate_address(&mut self) {
        self.allowance = None;
    }

    pub fn record_departure(&mut self, length: usize) {
        self.allowance = self.allowance.map(|allowance| allowance - length as u32);
        if length == self.mtu.datagram_bytes() {
            self.mtu.record_full_datagram();
        }
    }

    pub fn record_challenge(&mut self, transport: &mut Transport, lease: Duration) {
        let limit = lease / 2;
        self.next_challenge_at =
            transport.now + transport.rng.compute_backoff(CONTROL_RETRY_INTERVAL, self.challenge_count, limit);
        self.challenge_count = self.challenge_count.saturating_add(1);
    }

    /// Returns whether the pong answers a ping, and not a size probe. The pong of an alternative moves the path there.
    pub fn handle_pong(&mut self, transport: &mut Transport, token: u64) -> bool {
        if let Some(&address) =
            usize::try_from(!self.challenge ^ token).ok().and_then(|index| self.alternatives.get(index))
        {
            (self.peer_address, self.challenge) = (address, token);
        }
        if token == self.challenge {
            (self.allowance, self.challenge_count) = (None, 0);
        } else {
            self.mtu.confirm_probe(&mut transport.sizes, token ^ self.challenge);
        }
        token == self.challenge
    }
}
