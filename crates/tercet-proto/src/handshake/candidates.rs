//! The race between the addresses of one host, after RFC 8305.
//!
//! The first address starts alone, since it usually works and each other one would cost the host a copy. Every address
//! gets datagrams first, and a connection once those seem to be lost. A silent connection may wait in the host's accept queue,
//! or drop all bytes. So it stays open, and a second one is dialled after half of `handoff_timeout`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use super::Context;
use super::dial_back::DialBack;
use super::initiator::FALLBACK_DELAY;
use crate::address::{self, MAX_ADDRESSES};
use crate::io::SessionKey;
use crate::packet::Source;
use crate::pool::{CONNECTION_TIMEOUT, Pool, SlotKind};
use crate::timers::{INITIAL_TIMEOUT, Jitter, PROBE_INTERVAL};
use crate::{Address, ConnectionId, IoEvent, Paths, SessionId, Time};

/// The silence after which the other addresses are tried too, and the first backoff of a failed dial.
pub(super) const ALTERNATIVE_DELAY: Duration = INITIAL_TIMEOUT.checked_div(4).unwrap();
const MAX_BLOCKED_ADDRESSES: usize = 4096;

/// What a partition knows about the addresses that it dials.
#[derive(Default)]
pub(crate) struct AddressTable {
    /// The handshakes that are trying each address.
    users: BTreeSet<(SocketAddr, SessionId)>,
    /// Addresses whose latest handshake needed a connection.
    blocked: BTreeSet<SocketAddr>,
    pub has_received_datagram: bool,
    pub(super) handshake_count: u32,
}

impl AddressTable {
    fn record_response(&mut self, source: Source) {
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

pub(crate) struct Candidates {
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
    /// Present if the host has started another session, and may be behind NAT.
    pub dial_back: Option<Box<DialBack>>,
    /// The host is known to be silent there. Set it before the first address starts.
    pub excluded_address: Option<Box<SocketAddr>>,
}

struct Candidate {
    address: SocketAddr,
    /// When to dial, unless `silent_connection` is present.
    dial_at: Time,
    connection: Option<ConnectionId>,
    /// It was dialled before `connection`, and has had no response.
    silent_connection: Option<ConnectionId>,
    dial_failure_count: u8,
    /// The UDP port was reported closed during this handshake, or this node sends no datagrams.
    is_udp_closed: bool,
    /// The latest dial was refused.
    is_tcp_closed: bool,
}

impl Candidate {
    fn is_closed(&self) -> bool {
        self.is_udp_closed && self.is_tcp_closed
    }
}

impl Candidates {
    pub fn new(context: &mut Context, id: SessionId, addresses: &[Address], fallback_delay: Duration) -> Self {
        context.shared.addresses.handshake_count += 1;
        Self {
            id,
            addresses: addresses.to_vec(),
            started_count: 0,
            alternatives_start_at: context.now + ALTERNATIVE_DELAY.min(fallback_delay),
            unresolved_count: 0,
            resolved: Vec::with_capacity(1),
            contacted_count: 0,
            fallback_delay,
            dials_start_at: context.now,
            dial_back: None,
            excluded_address: None,
        }
    }

    /// The requests start once this node's own dial has had its chance.
    pub fn enable_dial_back(&mut self, now: Time) {
        self.dial_back = Some(Box::new(DialBack::new(now + self.fallback_delay + FALLBACK_DELAY)));
    }

    /// Whether a first message has no way to the host.
    pub fn is_empty(&self) -> bool {
        self.resolved.is_empty() && !(self.expects_dial_back() && self.have_addresses_failed())
    }

    /// With a `required_address`, a closed port there suffices.
    pub fn are_exhausted(&self, required_address: Option<SocketAddr>) -> bool {
        let has_failed = |candidate: &Candidate| Some(candidate.address) == required_address && candidate.is_closed();
        (self.have_addresses_failed() || self.resolved.iter().any(has_failed)) && !self.expects_dial_back()
    }

    pub fn has_closed_port(&self) -> bool {
        self.resolved.iter().any(|candidate| candidate.is_udp_closed || candidate.is_tcp_closed)
    }

    fn expects_dial_back(&self) -> bool {
        self.dial_back.as_ref().is_some_and(|state| state.is_host_connected || state.connection.is_some())
    }

    /// Whether every address is unusable, or closed for both protocols. A firewall may reject just one of them.
    fn have_addresses_failed(&self) -> bool {
        self.started_count == self.addresses.len()
            && self.unresolved_count == 0
            && self.resolved.iter().all(Candidate::is_closed)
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
                Address::Name { host, port } => self.start_resolution(context, host, port),
            }
        }
    }

    /// Adds the addresses that the names have gained. Does nothing while a resolution is under way.
    pub fn resolve_names_again(&mut self, context: &mut Context) {
        for index in 0..if self.unresolved_count == 0 { self.started_count } else { 0 } {
            if let Address::Name { host, port } = self.addresses[index].clone() {
                self.start_resolution(context, host, port);
            }
        }
    }

    fn start_resolution(&mut self, context: &mut Context, host: String, port: u16) {
        self.unresolved_count += 1;
        context.shared.resolutions.push_back(IoEvent::Resolve { session: self.id, host, port });
    }

    pub fn handle_resolved(&mut self, context: &mut Context, addresses: &[SocketAddr]) {
        self.unresolved_count = self.unresolved_count.saturating_sub(1);
        addresses.iter().for_each(|&address| self.add_candidate(context, address));
    }

    fn add_candidate(&mut self, context: &mut Context, address: SocketAddr) {
        let (address, config, table) = (address::canonicalize(address), context.config, &mut context.shared.addresses);
        let is_usable = self.resolved.len() < MAX_ADDRESSES
            && config.allows_dialing(address)
            && self.excluded_address.as_deref() != Some(&address);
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
            dial_at: context.now + dial_delay,
            connection: None,
            silent_connection: None,
            dial_failure_count: 0,
            is_udp_closed: is_tcp_only,
            is_tcp_closed: false,
        });
    }

    /// Returns the addresses that were not sent the first message, or all of them for a repetition.
    pub fn take_destinations(&mut self, is_repetition: bool) -> impl Iterator<Item = SocketAddr> {
        let start = std::mem::replace(&mut self.contacted_count, self.resolved.len());
        self.resolved[if is_repetition { 0 } else { start }..].iter().map(|candidate| candidate.address)
    }

    pub fn start_due_dials(&mut self, Context { now, input_lag, pool, config, .. }: &mut Context, key: SessionKey) {
        for candidate in self.resolved.iter_mut().filter(|candidate| candidate.silent_connection.is_none()) {
            if input_lag.compute_read_time(*now) < self.dials_start_at.max(candidate.dial_at) {
                continue;
            }
            candidate.dial_at = *now + CONNECTION_TIMEOUT.max(config.handoff_timeout / 2);
            if candidate.connection.is_none_or(|id| pool.is_silent(id)) {
                let id = pool.dial(*now, SlotKind::FallbackDial, key, candidate.address, Duration::ZERO);
                candidate.silent_connection = candidate.connection.replace(id);
            }
        }
    }

    /// Returns whether the host must be asked to dial now.
    pub fn poll_dial_back_request(&mut self, context: &mut Context) -> bool {
        let have_addresses_failed = self.dial_back.is_some() && self.have_addresses_failed();
        let Some(state) = &mut self.dial_back else { return false };
        if have_addresses_failed {
            state.first_request_at = Time::ZERO;
        }
        let is_due = state.get_request_time().max(self.dials_start_at) <= context.now;
        if is_due {
            state.record_request(context);
        }
        is_due
    }

    /// Returns whether the handshake takes connection `id`, which the host has dialled. It keeps its first one.
    pub fn adopt_dial_back(&mut self, context: &mut Context, key: SessionKey, id: ConnectionId) -> bool {
        let Some(state) = self.dial_back.as_mut().filter(|state| state.connection.is_none()) else { return false };
        state.connection = context.pool.adopt_connection(context.now, id, key).then_some(id);
        state.connection.is_some()
    }

    /// Whether the handshake needs a connection, and has never had a slot for one.
    pub fn is_queued(&self, pool: &Pool) -> bool {
        let mut connections = self.resolved.iter().filter_map(|candidate| candidate.connection).peekable();
        let has_dial_failed = self.resolved.iter().any(|candidate| candidate.dial_failure_count > 0);
        connections.peek().is_some() && !has_dial_failed && connections.all(|id| pool.is_queued(id))
    }

    pub fn handle_closed_udp_port(&mut self, now: Time, address: SocketAddr) {
        for candidate in self.resolved.iter_mut().filter(|other| other.address == address && !other.is_udp_closed) {
            candidate.is_udp_closed = true;
            if candidate.connection.is_none() {
                candidate.dial_at = now;
            }
        }
    }

    /// The next dial waits at least until `redial_at`, or exactly until `blocked_redial_at` if datagrams do not reach its address.
    pub fn handle_dial_failure(
        &mut self,
        context: &mut Context,
        id: ConnectionId,
        is_refused: bool,
        redial_at: Time,
        blocked_redial_at: Option<Time>,
    ) {
        if let Some(state) = &mut self.dial_back {
            state.connection.take_if(|connection| *connection == id);
        }
        self.resolved.iter_mut().for_each(|other| _ = other.silent_connection.take_if(|connection| *connection == id));
        let Some(candidate) = self.resolved.iter_mut().find(|other| other.connection == Some(id)) else { return };
        // A host that has started since the refusals closes the connection of a ticket that it does not know.
        let backoff = match candidate.is_tcp_closed && !is_refused {
            true => Duration::ZERO,
            false => context.rng.compute_backoff(ALTERNATIVE_DELAY, candidate.dial_failure_count, PROBE_INTERVAL),
        };
        candidate.connection = candidate.silent_connection.take();
        candidate.is_tcp_closed = is_refused && candidate.connection.is_none();
        let is_blocked = |_: &Time| context.shared.addresses.blocked.contains(&candidate.address);
        candidate.dial_at = blocked_redial_at.filter(is_blocked).unwrap_or(redial_at.max(context.now + backoff));
        candidate.dial_failure_count = candidate.dial_failure_count.saturating_add(1);
    }

    pub fn next_address_at(&self) -> Time {
        if self.started_count < self.addresses.len() { self.alternatives_start_at } else { Time::MAX }
    }

    pub fn next_dial_at(&self) -> Time {
        let waiting = self.resolved.iter().filter(|candidate| candidate.silent_connection.is_none());
        let request_at = self.dial_back.as_ref().map_or(Time::MAX, |state| state.get_request_time());
        waiting.map(|candidate| candidate.dial_at).fold(request_at, Time::min).max(self.dials_start_at)
    }

    /// Returns the address of a session whose response came from `source`, and all candidates if it may be the wrong one.
    /// A host with several interfaces may answer from one that was not dialled.
    pub fn select_address(&self, source: Source) -> (Option<SocketAddr>, Vec<SocketAddr>) {
        let addresses = self.resolved.iter().map(|candidate| candidate.address);
        let rank_address =
            |&address: &SocketAddr| (address != source.address, address.is_ipv4() != source.address.is_ipv4());
        let is_uncertain = source.connection.is_none() && self.resolved.len() > 1;
        (addresses.clone().min_by_key(rank_address), addresses.filter(|_| is_uncertain).collect())
    }

    /// Ends the race, and aborts its dials except the one that has carried the `response`.
    pub fn release(&self, context: &mut Context, response: Option<Source>) {
        let (table, kept_connection) = (&mut context.shared.addresses, response.and_then(|source| source.connection));
        let dial_back = self.dial_back.as_ref().and_then(|state| state.connection);
        if dial_back.is_none() || dial_back != kept_connection {
            response.inspect(|&source| table.record_response(source));
            dial_back.inspect(|&id| context.pool.abort(id));
        }
        table.handshake_count -= 1;
        for candidate in &self.resolved {
            table.users.remove(&(candidate.address, self.id));
            for id in
                [candidate.connection, candidate.silent_connection].into_iter().filter(|&id| id != kept_connection)
            {
                id.inspect(|&id| context.pool.abort(id));
            }
        }
    }
}
