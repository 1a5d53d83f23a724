//! Changes a link's paths in response to arrivals and the events of its connection.

use std::net::SocketAddr;

use super::recovery::Recovery;
use super::{Context, Link, LinkEvent};
use crate::packet::{PathKind, Source};
use crate::timers::PROBE_INTERVAL;
use crate::{ConnectionId, PeerDescription, log_limited};

pub(crate) struct PathController<'a> {
    link: &'a mut Link,
    context: &'a mut Context,
}

impl<'a> PathController<'a> {
    pub fn new(link: &'a mut Link, context: &'a mut Context) -> Self {
        Self { link, context }
    }

    pub fn handle_connected(&mut self) {
        self.link.paths.connection.handle_connected();
    }

    /// Records a read that ended after `length` bytes of a packet. Returns whether a packet is due.
    pub fn record_partial_packet(&mut self, length: usize) -> bool {
        let is_slow = self.link.paths.connection.activity_mut().record_partial_packet(self.context.now, length);
        if is_slow {
            self.link.acks.report_progress();
        }
        is_slow
    }

    /// Forgets the link's connection. Its unacknowledged bytes are sent again on the next path.
    pub fn detach_connection(&mut self) {
        self.link.paths.connection.detach(self.context, self.link.min_round_trip());
        self.link.paths.connection.rotate_address(&self.link.paths.datagram.alternatives);
        self.link.paths.connection.has_ambiguous_bytes |= self.link.sender.backlog().on_connection() > 0;
        self.link.sender.rewind(PathKind::Connection);
    }

    /// A port that is closed on each path that has worked suggests that the peer's process has ended. A firewall reports the
    /// same for a live process, and nothing authenticates the report, so the session continues.
    pub fn handle_refused_dial(&mut self) {
        let was_only_path = self.link.paths.connection.is_address_proven && self.link.paths.is_datagram_path_failing();
        let is_udp_closed = self.link.is_directly_reachable && self.link.is_port_closed(self.context);
        if !(was_only_path || is_udp_closed) {
            return;
        }
        if !self.link.liveness.is_suspect() {
            self.context.counters.peers_suspected += 1;
            log_limited!(INFO, peer = %self.link.node_id, address = %self.link.paths.datagram.peer_address(), "the peer's port is closed");
        }
        let deadline = self.link.liveness.record_closed_port(self.context.now);
        if self.context.now < deadline {
            self.link.paths.connection.limit_dial_backoff(deadline);
        } else {
            let peer = PeerDescription::new(self.link.node_id, self.link.paths.connection.address);
            self.context.emit(LinkEvent::PortClosed(Box::new(peer)));
        }
    }

    /// Records a fresh packet, which may come from a new address or connection.
    #[inline]
    pub(super) fn record_arrival(&mut self, source: Source, length: usize, is_first: bool) {
        let previous_address = self.link.paths.datagram.address();
        match (source.connection, previous_address) {
            (Some(id), _) => {
                self.attach_connection(id, source.address);
                if self.link.paths.connection.is_validated() && self.link.paths.silence.is_some() {
                    let is_port_closed = self.link.is_port_closed(self.context);
                    self.link.paths.compare_paths(self.context, self.link.min_round_trip(), is_port_closed);
                }
            }
            _ if self.link.is_initiator && self.link.is_directly_reachable => {}
            // The initiator can seal a packet only if the response reached this address.
            (_, Some(address)) if address == source.address && is_first => self.link.paths.datagram.validate_address(),
            (_, previous) => {
                self.link.is_directly_reachable &= previous.is_none_or(|previous| previous == source.address);
                // A new port alone is a NAT rebinding on the same path (RFC 9000, section 9.4).
                if previous.is_some_and(|previous| previous.ip() != source.address.ip()) {
                    self.link.recovery = Recovery::new();
                }
                self.link.paths.datagram.record_arrival(self.context, source, length);
            }
        }
        if self.link.paths.datagram.address() != previous_address {
            self.share_address();
        }
    }

    /// Answers a copy of the first handshake message. A copy may be a replay, so it never gains a path.
    pub fn repeat_response(&mut self, source: Source, length: usize) {
        match source.connection {
            Some(id) if self.link.is_confirmed() => self.context.pool.reject(id),
            Some(id) => {
                // Having the response no longer proves that the initiator receives at the datagram address.
                self.link.paths.datagram.forget_address();
                self.context.pool.mark_authorized(self.context.now, id);
                self.context.pool.push_packet(id, self.link.response.clone().into());
            }
            None if !self.link.is_confirmed() && self.link.paths.datagram.address() == Some(source.address) => {
                self.link.paths.datagram.record_arrival(self.context, source, length);
                self.link.request_packet(self.context.now);
            }
            None => {}
        }
    }

    /// Makes a connection that has carried a fresh packet the link's connection.
    pub(super) fn attach_connection(&mut self, id: ConnectionId, source: SocketAddr) {
        let current = self.link.paths.connection.id();
        if current != Some(id) || !self.link.paths.connection.is_validated() {
            if !self.context.pool.validate(self.context.now, id, self.link.key) {
                return;
            }
            if let Some(replaced) = current.filter(|&current| current != id) {
                self.context.pool.close(self.context.now, replaced);
                self.detach_connection();
            }
            // The source of the first message, which a responder dials, may have been false.
            if let Some(address) = self.link.paths.connection.address
                && !self.link.is_initiator
                && self.context.config.allows_dialing(source)
            {
                self.link.paths.connection.set_address(SocketAddr::new(source.ip(), address.port()));
            }
            if self.link.paths.datagram.address().is_none() {
                self.link.paths.datagram.set_blocked(true);
            }
        }
        self.link.paths.connection.validate(id);
    }

    pub(super) fn handle_pong(&mut self, path: PathKind, token: u64) {
        let Link { paths, recovery, liveness, .. } = self.link;
        liveness.set_probe_interval(PROBE_INTERVAL);
        let was_proven = paths.datagram.is_proven() && paths.silence.is_none();
        if !paths.datagram.handle_pong(self.context, token) {
            return;
        }
        if std::mem::take(&mut paths.datagram.alternatives).contains(&paths.datagram.peer_address()) {
            paths.connection.set_address(paths.datagram.peer_address());
        }
        if !was_proven {
            recovery.expire_backoff(self.context.now);
            if paths.record_pong(self.context, recovery.round_trip().minimum(), recovery.has_overdue_data()) {
                self.restore_datagrams(path);
            }
        }
    }

    /// Records that datagrams reach the peer, and closes a connection that only replaced them. If `answer_path` is the
    /// connection, the peer's datagrams are blocked, so the peer closes it when they recover.
    pub(super) fn restore_datagrams(&mut self, answer_path: PathKind) {
        let paths = &mut self.link.paths;
        let was_blocked = !paths.datagram.is_working();
        let is_peer_blocked = answer_path == PathKind::Connection && paths.connection.is_validated();
        paths.datagram.set_blocked(false);
        if (paths.silence.take().is_some() || was_blocked)
            && let Some(id) = paths.connection.end_fallback(was_blocked)
            && !is_peer_blocked
        {
            self.context.pool.close(self.context.now, id);
            self.detach_connection();
        }
    }

    pub(super) fn share_address(&self) {
        if let Some(address) = self.link.paths.datagram.address().filter(|_| self.link.has_mapped_address()) {
            self.context.mapped_addresses.insert_address(self.link.node_id, self.link.key, address);
        }
    }
}
