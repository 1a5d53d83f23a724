//! The lifecycle of one connection: dialling, attachment to a session, writing and closing.

use std::net::SocketAddr;
use std::time::Duration;

use super::Connection;
use crate::time::Timer;
use crate::transport::path::{ConnectionPath, ConnectionState};
use crate::transport::record::{Record, RecordPacket};
use crate::transport::{TimerKey, Transport, TransportEvent};
use crate::{ConnectionId, IoEvent, SessionId, Time};

pub(super) const DIAL_TIMEOUT: Duration = Duration::from_millis(1500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

impl Transport {
    pub fn handle_connected(&mut self, id: ConnectionId) {
        if let Some(path) = self.find_owner(id) {
            (path.state, path.is_packet_due, path.is_ping_due) = (ConnectionState::Connected(id), true, true);
            self.pool.signal_writable(&mut self.context, id);
        }
    }

    pub fn handle_disconnected(&mut self, id: ConnectionId) {
        self.detach_connection(id);
        if let Some(mut connection) = self.pool.connections.remove(&id) {
            self.timers.disarm(&mut connection.timer, TimerKey::Connection(id));
        }
    }

    pub fn poll_record(&mut self, id: ConnectionId) -> Option<Record> {
        let connection = self.pool.connections.get_mut(&id)?;
        let (now, session_id) = (self.context.now, connection.session.unwrap_or(SessionId::LOOPBACK));
        if let Some(initiator) = self.initiators.get_mut(&session_id)
            && initiator.connection.id() == Some(id)
            && std::mem::take(&mut initiator.connection.is_packet_due)
        {
            connection.pending_packet = initiator.stage.get_message().map(|message| message.packet.clone());
        }
        let session = self.sessions.get_mut(&session_id).filter(|session| session.connection.id() == Some(id));
        let has_streams = session.as_ref().is_some_and(|session| session.sender.has_streams());
        let record = match connection.pending_packet.take() {
            Some(packet) => Some(Record { packets: vec![RecordPacket::Encoded(packet)] }),
            None => session.and_then(|session| session.poll_record(now)),
        };
        connection.is_writable_signaled = record.is_some();
        let length = record.as_ref()?.len() as u64;
        self.context.counters.bytes_sent += length;
        connection.byte_count += length;
        connection.active_at = now;
        if has_streams {
            self.context.emit(TransportEvent::BacklogReduced(session_id));
        }
        self.schedule(session_id);
        record
    }

    /// Makes a connection that has carried a fresh packet the session's connection.
    pub(in crate::transport) fn attach_connection(&mut self, id: ConnectionId, session_id: SessionId) {
        let Some(connection) = self.pool.connections.get_mut(&id) else { return };
        // The connection's reader has its first session's key, and would accept that key's packets for a second one.
        if *connection.session.get_or_insert(session_id) != session_id || connection.is_draining {
            return;
        }
        connection.changed_at = self.context.now;
        if let Some(session) = self.sessions.get_mut(&session_id).filter(|session| !session.is_initiator)
            && self.context.config.allows_dialing(connection.address)
        {
            // The source of the first message, which a responder dials, may have been false.
            session.connection.addresses.iter_mut().for_each(|address| address.set_ip(connection.address.ip()));
        }
        let current = self.get_connection_path(session_id).and_then(|path| path.id());
        if let Some(replaced) = current.filter(|&current| current != id) {
            self.drain_connection(replaced);
        }
        if let Some(path) = self.get_connection_path(session_id) {
            path.validate(id);
            path.is_packet_due |= current != Some(id);
        }
    }

    /// Closes a connection without losing the bytes that are on it.
    pub(in crate::transport) fn drain_connection(&mut self, id: ConnectionId) {
        if self.find_owner(id).is_some_and(|path| !path.is_validated()) {
            return self.abort_connection(id);
        }
        self.detach_connection(id);
        if let Some(connection) = self.pool.connections.get_mut(&id).filter(|connection| !connection.is_draining) {
            (connection.is_draining, connection.changed_at) = (true, self.context.now);
            self.timers.arm(&mut connection.timer, TimerKey::Connection(id), self.context.now + DRAIN_TIMEOUT);
            self.context.io_events.push_back(IoEvent::Shutdown(id));
        }
    }

    pub(in crate::transport) fn abort_connection(&mut self, id: ConnectionId) {
        if self.pool.connections.contains_key(&id) {
            self.handle_disconnected(id);
            self.context.io_events.push_back(IoEvent::Abort(id));
        }
    }

    pub(in crate::transport) fn handle_connection_timeout(&mut self, id: ConnectionId) {
        let is_dialing = self.find_owner(id).is_some_and(|path| !path.is_connected());
        let Some(connection) = self.pool.connections.get_mut(&id) else { return };
        let config = &self.context.config;
        let (deadline, close): (Time, fn(&mut Self, ConnectionId)) = match connection.session {
            _ if connection.is_draining => (connection.changed_at + DRAIN_TIMEOUT, Self::abort_connection),
            _ if is_dialing => (connection.changed_at + DIAL_TIMEOUT, Self::abort_connection),
            None if !connection.is_invited => (connection.changed_at + DIAL_TIMEOUT, Self::abort_connection),
            None => (connection.changed_at + config.handoff_timeout, Self::abort_connection),
            Some(_) => (connection.active_at + config.lease_duration / 4, Self::drain_connection),
        };
        self.timers.disarm(&mut connection.timer, TimerKey::Connection(id));
        if deadline <= self.context.now {
            close(self, id);
        } else {
            self.timers.arm(&mut connection.timer, TimerKey::Connection(id), deadline);
        }
    }

    pub(super) fn dial_peer(&mut self, session: SessionId) {
        let is_needed = self.sessions.get(&session).is_none_or(|session| session.needs_connection());
        let Some(path) = self.get_connection_path(session).filter(|path| path.state == ConnectionState::Queued) else {
            return;
        };
        path.state = ConnectionState::Absent;
        let Some(address) = path.select_address().filter(|_| is_needed) else { return };
        let connection = self.add_connection(address, Some(session));
        self.context.io_events.push_back(IoEvent::Connect { connection, address });
        if let Some(path) = self.get_connection_path(session) {
            (path.state, path.is_dial_requested) = (ConnectionState::Dialing(connection), false);
        }
    }

    pub(super) fn add_connection(&mut self, address: SocketAddr, session: Option<SessionId>) -> ConnectionId {
        let (id, now) = (ConnectionId(self.pool.next_id), self.context.now);
        self.pool.next_id += 1;
        let mut connection = Connection {
            address,
            session,
            is_invited: false,
            is_draining: false,
            changed_at: now,
            active_at: now,
            byte_count: 0,
            pending_packet: None,
            is_writable_signaled: false,
            timer: Timer::default(),
        };
        self.timers.arm(&mut connection.timer, TimerKey::Connection(id), now + DIAL_TIMEOUT);
        self.pool.connections.insert(id, connection);
        id
    }

    fn detach_connection(&mut self, id: ConnectionId) {
        let Some(session_id) = self.find_owner(id).is_some().then(|| self.pool.connections[&id].session).flatten()
        else {
            return;
        };
        if let Some(session) = self.sessions.get_mut(&session_id) {
            session.detach_connection(&mut self.context);
        } else if let Some(initiator) = self.initiators.get_mut(&session_id) {
            initiator.connection.detach(&mut self.context);
        }
        self.schedule(session_id);
    }

    /// Finds the session that currently writes to the connection.
    fn find_owner(&mut self, id: ConnectionId) -> Option<&mut ConnectionPath> {
        self.get_connection_path(self.pool.connections.get(&id)?.session?).filter(|path| path.id() == Some(id))
    }

    pub(in crate::transport) fn get_connection_path(&mut self, session: SessionId) -> Option<&mut ConnectionPath> {
        match self.sessions.get_mut(&session) {
            Some(session) => Some(&mut session.connection),
            None => self.initiators.get_mut(&session).map(|initiator| &mut initiator.connection),
        }
    }
}
