//! The race between the addresses of one host, after RFC 8305.
//!
//! The first address starts alone, since it usually works and each other one would cost the host a copy. Every address
//! gets datagrams first, and a connection once those seem to be lost.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use super::HandshakeAction;
use super::context::Context;
use crate::address::{self, MAX_ADDRESSES};
use crate::packet::Source;
use crate::timers::{INITIAL_TIMEOUT, Jitter, PROBE_INTERVAL};
use crate::{Address, Paths, SessionId, Time};

/// The silence after which the other addresses are tried too, and the first backoff of a failed dial.
pub(super) const ALTERNATIVE_DELAY: Duration = INITIAL_TIMEOUT.checked_div(4).unwrap();
const MAX_BLOCKED_ADDRESSES: usize = 4096;

/// What a partition knows about the addresses that it dials.
#[derive(Default)]
pub(super) struct AddressTable {
    /// The handshakes that are trying each address.
    users: BTreeSet<(SocketAddr, SessionId)>,
    /// Addresses whose latest handshake needed a connection.
    blocked: BTreeSet<SocketAddr>,
    pub has_received_datagram: bool,
}

impl AddressTable {
    pub fn record_response(&mut self, source: Source) {
        if source.connection.is_none() {
            self.blocked.remove(&source.address);
        } else if self.blocked.insert(source.address) && self.blocked.len() > MAX_BLOCKED_ADDRESSES {
            self.blocked.pop_first();
        }
    }

    pub fn list_users(&self, address: SocketAddr) -> Vec<SessionId> {
        self.users.range((address, SessionId(0))..=(address, SessionId(u64::MAX))).map(|&(_, id)| id).collect()
    }

    /// A node that has never received a datagram assumes that every host is blocked once one is.
    fn are_all_blocked(&self) -> bool {
        !(self.has_received_datagram || self.blocked.is_empty())
    }
}

pub(super) struct Candidates {
    id: SessionId,
    pub addresses: Vec<Address>,
    /// How many of `addresses` are resolved or being resolved.
    started_count: usize,
    alternatives_start_at: Time,
    unresolved_count: usize,
    resolved: Vec<Candidate>,
    /// How many of `resolved` were sent the current first message.
    contacted_count: usize,
    /// The silence after which an address is dialled.
    fallback_delay: Duration,
    /// A busy host has asked for no dial before this.
    pub dials_start_at: Time,
}

struct Candidate {
    address: SocketAddr,
    /// `None` while it is being dialled.
    dial_at: Option<Time>,
    dial_failure_count: u8,
    /// The UDP port was reported closed, or is not expected to answer.
    is_udp_closed: bool,
    /// The latest dial was refused.
    is_tcp_closed: bool,
}

impl Candidates {
    pub fn new(now: Time, id: SessionId, addresses: &[Address], fallback_delay: Duration) -> Self {
        Self {
            id,
            addresses: addresses.to_vec(),
            started_count: 0,
            alternatives_start_at: now + ALTERNATIVE_DELAY.min(fallback_delay),
            unresolved_count: 0,
            resolved: Vec::with_capacity(1),
            contacted_count: 0,
            fallback_delay,
            dials_start_at: now,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.resolved.is_empty()
    }

    /// Whether every address is unusable, or closed for both protocols. A firewall may reject just one of them.
    pub fn are_exhausted(&self) -> bool {
        self.started_count == self.addresses.len()
            && self.unresolved_count == 0
            && self.resolved.iter().all(|candidate| candidate.is_udp_closed && candidate.is_tcp_closed)
    }

    /// Starts further addresses when their time has come, or when all earlier ones have reported an error.
    pub fn start_due_addresses(&mut self, context: &mut Context) {
        while let Some(address) = self.addresses.get(self.started_count) {
            let has_failed = |candidate: &Candidate| candidate.is_udp_closed || candidate.dial_failure_count > 0;
            if context.now < self.alternatives_start_at
                && (self.unresolved_count > 0 || !self.resolved.iter().all(has_failed))
            {
                return;
            }
            self.started_count += 1;
            match address.clone() {
                Address::Ip(address) => self.add_candidate(context, address),
                Address::Name { host, port } => {
                    self.unresolved_count += 1;
                    context.emit(HandshakeAction::Resolve { session: self.id, host, port });
                }
            }
        }
    }

    pub fn handle_resolved(&mut self, context: &mut Context, addresses: &[SocketAddr]) {
        self.unresolved_count = self.unresolved_count.saturating_sub(1);
        addresses.iter().for_each(|&address| self.add_candidate(context, address));
    }

    fn add_candidate(&mut self, context: &mut Context, address: SocketAddr) {
        let (address, config, table) = (address::canonicalize(address), &context.node.config, &mut context.addresses);
        let is_usable = self.resolved.len() < MAX_ADDRESSES && config.allows_dialing(address);
        if !is_usable || !table.users.insert((address, self.id)) {
            return;
        }
        let (is_tcp_only, is_blocked) = (config.paths == Paths::TcpOnly, table.blocked.contains(&address));
        let race_delay = INITIAL_TIMEOUT.min(self.fallback_delay) * self.resolved.len() as u32;
        let dial_delay = match is_tcp_only || table.are_all_blocked() {
            _ if is_blocked => Duration::ZERO,
            true => race_delay,
            false => race_delay + self.fallback_delay,
        };
        self.resolved.push(Candidate {
            address,
            dial_at: Some(context.now + dial_delay),
            dial_failure_count: 0,
            is_udp_closed: is_tcp_only || is_blocked,
            is_tcp_closed: false,
        });
    }

    /// Makes every address due for a datagram.
    pub fn repeat_datagrams(&mut self) {
        self.contacted_count = 0;
    }

    /// Returns the addresses that are due for a datagram.
    pub fn take_destinations(&mut self) -> impl Iterator<Item = SocketAddr> {
        let start = std::mem::replace(&mut self.contacted_count, self.resolved.len());
        self.resolved[start..].iter().map(|candidate| candidate.address)
    }

    pub fn start_due_dials(&mut self, context: &mut Context) {
        for Candidate { address, dial_at, .. } in &mut self.resolved {
            if dial_at.take_if(|dial_at| self.dials_start_at.max(*dial_at) <= context.now).is_some() {
                context.emit(HandshakeAction::Dial { session: self.id, address: *address });
            }
        }
    }

    pub fn handle_closed_udp_port(&mut self, now: Time, address: SocketAddr) {
        if let Some(candidate) = self.find_candidate(address)
            && !std::mem::replace(&mut candidate.is_udp_closed, true)
        {
            candidate.dial_at = candidate.dial_at.map(|_| now);
        }
    }

    pub fn handle_dial_failure(
        &mut self,
        context: &mut Context,
        address: SocketAddr,
        is_refused: bool,
        earliest_redial: Time,
    ) {
        let Some(candidate) = self.find_candidate(address) else { return };
        let backoff = context.rng.compute_backoff(ALTERNATIVE_DELAY, candidate.dial_failure_count, PROBE_INTERVAL);
        (candidate.dial_at, candidate.is_tcp_closed) = (Some(earliest_redial.max(context.now + backoff)), is_refused);
        candidate.dial_failure_count = candidate.dial_failure_count.saturating_add(1);
    }

    pub fn next_address_at(&self) -> Option<Time> {
        (self.started_count < self.addresses.len()).then_some(self.alternatives_start_at)
    }

    pub fn next_dial_at(&self) -> Option<Time> {
        self.resolved.iter().filter_map(|candidate| Some(candidate.dial_at?.max(self.dials_start_at))).min()
    }

    /// Returns the address of a session whose response came from `source`, and all candidates if it may be the wrong one.
    /// A host with several interfaces may answer from one that was not dialled.
    pub fn select_address(&self, source: Source) -> (Option<SocketAddr>, Box<[SocketAddr]>) {
        let addresses = self.resolved.iter().map(|candidate| candidate.address);
        let rank_address =
            |&address: &SocketAddr| (address != source.address, address.is_ipv4() != source.address.is_ipv4());
        let is_uncertain = source.connection.is_none() && self.resolved.len() > 1;
        (addresses.clone().min_by_key(rank_address), addresses.filter(|_| is_uncertain).collect())
    }

    pub fn unregister(&self, table: &mut AddressTable) {
        for candidate in &self.resolved {
            table.users.remove(&(candidate.address, self.id));
        }
    }

    fn find_candidate(&mut self, address: SocketAddr) -> Option<&mut Candidate> {
        self.resolved.iter_mut().find(|candidate| candidate.address == address)
    }
}
