//! Changes a link's paths in response to arrivals and the events of its connection.

use std::net::SocketAddr;

use super::mapped_addresses::Route;
use super::recovery::Recovery;
use super::{Link, LinkEvent, Reachability, Transport};
use crate::address::canonicalize;
use crate::packet::{PathKind, Source};
use crate::timers::RENEWAL_COUNT;
use crate::{ConnectionId, PeerDescription, log_limited};

impl Link {
    /// Forgets the link's connection. Its unacknowledged bytes are sent again on the next path.
    pub(super) fn detach_connection(&mut self, transport: &mut Transport) {
        self.close_secondaries(transport);
        self.connection.record_close(transport, self.sender.backlog().on_connection());
        self.connection.detach(transport, self.min_round_trip(), self.liveness.lease_duration());
        self.connection.rotate_address(&self.datagram.alternatives);
        self.sender.rewind(PathKind::Connection);
        self.share_address(transport);
    }

    /// A port that is closed on each path that has worked suggests that the peer's process has ended. A firewall reports the
    /// same for a live process, and nothing authenticates the report, so the session continues.
    pub(super) fn handle_failed_dial(&mut self, transport: &mut Transport, is_refused: bool) {
        // An initiator may refuse all dials, but while it lives it dials again for its next renewal.
        let is_overdue = transport.now - self.last_arrival() > self.liveness.lease_duration() / RENEWAL_COUNT;
        let has_tcp_worked = self.connection.is_address_proven || (self.connection.was_closed && is_overdue);
        let is_udp_closed = self.reachability == Reachability::Direct && self.is_port_closed(transport);
        // The name of a peer that has just started or moved may have been missing or stale.
        if self.may_give && self.is_name_relevant() && self.is_port_closed(transport) {
            transport.emit(LinkEvent::NameNeeded);
        }
        let is_closed = match is_refused {
            true => is_udp_closed || (has_tcp_worked && self.is_datagram_path_failing()),
            false => is_udp_closed && !self.connection.is_address_proven && (self.is_initiator || is_overdue),
        };
        if !is_closed {
            return;
        }
        if !self.liveness.is_suspect() {
            transport.counters.peers_suspected += 1;
            log_limited!(INFO, peer = %self.node_id, address = %self.datagram.peer_address, "the peer's port is closed");
        }
        let deadline = self.liveness.record_closed_port(transport.now);
        if transport.now < deadline {
            self.connection.limit_dial_backoff(deadline);
        } else {
            let peer = PeerDescription::new(self.node_id, self.connection.address.as_deref().copied());
            transport.emit(LinkEvent::PortClosed(Box::new(peer)));
        }
    }

    /// Records a fresh packet, which may come from a new address or connection.
    #[inline]
    pub(super) fn update_paths(&mut self, transport: &mut Transport, source: Source, length: usize, is_first: bool) {
        let previous_address = self.datagram.address();
        if source.connection.is_none() {
            self.connection.record_datagram();
        }
        match (source.connection, previous_address) {
            (Some(id), _) if self.connection.secondaries().contains(id) => {}
            (Some(id), _) => {
                self.attach_connection(transport, id, source.address);
                if self.connection.is_validated() && self.silence.is_some() {
                    self.compare_paths(transport);
                }
            }
            _ if self.is_initiator && self.reachability == Reachability::Direct => {}
            // The initiator can seal a packet only if the response reached this address.
            (_, Some(address)) if address == source.address && is_first => self.datagram.validate_address(),
            (_, previous) => {
                if previous.is_some_and(|previous| previous != source.address) {
                    self.reachability = Reachability::Mapped;
                }
                // A new port alone is a NAT rebinding on the same path (RFC 9000, section 9.4).
                if previous.is_some_and(|previous| previous.ip() != source.address.ip()) {
                    self.recovery = Recovery::default();
                }
                self.datagram.record_arrival(transport, source, length);
            }
        }
        if self.datagram.address() != previous_address {
            self.share_address(transport);
        }
    }

    /// Answers a copy of the first handshake message. A copy may be a replay, so it never gains a path.
    pub fn repeat_response(&mut self, transport: &mut Transport, source: Source, length: usize) {
        match source.connection {
            Some(id) if self.is_confirmed() => transport.pool.abort(id),
            Some(id) => {
                // Having the response no longer proves that the initiator receives at the datagram address.
                self.datagram.forget_address();
                transport.pool.mark_authorized(transport.now, id);
                transport.pool.push_packet(id, self.response().to_vec().into());
            }
            None if !self.is_confirmed() && self.datagram.address() == Some(source.address) => {
                self.datagram.record_arrival(transport, source, length);
                self.request_packet(transport.now);
            }
            None => {}
        }
    }

    /// Makes a connection that has carried a fresh packet the link's connection.
    pub(super) fn attach_connection(&mut self, transport: &mut Transport, id: ConnectionId, source: SocketAddr) {
        let current = self.connection.id();
        let is_new = current != Some(id) || !self.connection.is_validated();
        if is_new {
            if !transport.pool.validate(transport.now, id, self.key) {
                return;
            }
            if let Some(replaced) = current.filter(|&current| current != id) {
                transport.pool.close(transport.now, replaced);
                self.detach_connection(transport);
            }
            // The source of the first message, which a responder dials, may have been false.
            if let Some(address) = &self.connection.address
                && !self.is_initiator
                && transport.config.allows_dialing(source)
            {
                self.connection.set_address(SocketAddr::new(source.ip(), address.port()));
            }
            if self.datagram.address().is_none() {
                self.datagram.set_blocked(true);
            }
        }
        self.connection.validate(id);
        if is_new {
            self.share_address(transport);
        }
    }

    pub(super) fn handle_pong(&mut self, transport: &mut Transport, path: PathKind, token: u64) {
        self.liveness.reset_probe_interval(self.min_round_trip());
        let was_proven = self.datagram.is_proven() && self.silence.is_none();
        if !self.datagram.handle_pong(transport, token) {
            return;
        }
        if std::mem::take(&mut self.datagram.alternatives).contains(&self.datagram.peer_address) {
            self.connection.set_address(self.datagram.peer_address);
        }
        if !was_proven {
            self.recovery.expire_backoff(transport.now);
            self.reconsider_fallback(transport, path);
        }
    }

    /// Compares the peer's datagram address with the `addresses` of the name that it advertises.
    pub(super) fn compare_name(&mut self, transport: &Transport, addresses: &[SocketAddr]) {
        if self.is_name_relevant() && !addresses.is_empty() {
            let is_listed = addresses.iter().any(|&address| canonicalize(address) == self.datagram.peer_address);
            self.withdraw_address(transport);
            self.reachability = if is_listed { Reachability::Direct } else { Reachability::Mapped };
            self.share_address(transport);
        }
    }

    /// Whether the peer's name can still show that it listens at its datagram address.
    fn is_name_relevant(&self) -> bool {
        !self.is_initiator && self.reachability != Reachability::Direct
    }

    pub(super) fn withdraw_address(&self, transport: &Transport) {
        if self.reachability == Reachability::Mapped {
            let partition = transport.handshakes.partition_index;
            transport.shared.mapped_addresses.remove_route(self.node_id, partition, self.key);
        }
    }

    pub(super) fn share_address(&self, transport: &Transport) {
        if self.reachability == Reachability::Mapped {
            let datagram_address = self.datagram.address().filter(|_| !self.is_initiator || self.datagram.is_working());
            let route = Route {
                datagram_address,
                has_connection: self.connection.is_validated(),
                is_peer_initiator: !self.is_initiator,
                depends_on_peer_dial: self.connection.address.is_none(),
                changed_at: transport.now,
            };
            transport.shared.mapped_addresses.insert_route(
                self.node_id,
                transport.handshakes.partition_index,
                self.key,
                route,
            );
        }
    }
}
