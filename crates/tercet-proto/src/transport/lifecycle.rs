//! Schedules, polls and ends sessions.

use std::time::Duration;

use super::packet::Source;
use super::{TimerKey, Transport, TransportEvent};
use crate::{SessionError, SessionId, Transmit};

/// The time for which a closing session waits for its last messages to be acknowledged.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A timer that is earlier than necessary by more than this is replaced, which saves an idle node a wake-up.
const MAX_TIMER_LEAD: Duration = Duration::from_millis(100);

impl Transport {
    /// Ends a session once its messages are acknowledged, and tells the peer why.
    pub fn close_session(&mut self, id: SessionId, reason: SessionError) {
        let Some(session) = self.sessions.get_mut(&id) else { return self.end_session(id, reason) };
        session.start_closing(reason, self.context.now + CLOSE_TIMEOUT);
        self.schedule(id);
    }

    pub(super) fn schedule(&mut self, id: SessionId) {
        let is_scheduled = match self.sessions.get_mut(&id) {
            Some(session) => Some(&mut session.is_scheduled),
            None => self.initiators.get_mut(&id).map(|initiator| &mut initiator.is_scheduled),
        };
        if is_scheduled.is_some_and(|is_scheduled| !std::mem::replace(is_scheduled, true)) {
            self.scheduled.push_back(id);
        }
    }

    /// Returns the session's next datagrams. Once there are none, updates its connection and timer.
    pub(super) fn poll_session(
        &mut self,
        id: SessionId,
        buffer: &mut Vec<u8>,
        max_segments: usize,
    ) -> Option<Transmit> {
        let Some(session) = self.sessions.get_mut(&id) else {
            self.advance_initiator(id);
            return None;
        };
        let context = &mut self.context;
        if session.poll_dial(context) {
            self.pool.request_connection(id, &mut session.connection);
        }
        if let Some(transmit) = session.poll_datagrams(context, buffer, max_segments) {
            return Some(transmit);
        }
        session.is_scheduled = false;
        let is_flushed = session.sender.messages.backlog().unacknowledged == 0;
        if let Some(closing) = session.closing.take_if(|closing| is_flushed || closing.1 <= context.now) {
            let connection = session.connection.id().filter(|_| !session.uses_datagrams());
            let source = Source { address: session.datagram.address.unwrap_or(session.remote_address), connection };
            if connection.is_some() || session.uses_datagrams() {
                let packet = session.create_close_packet(context.now, source.path(), closing.0.clone());
                self.send_final_packet(source, packet);
            }
            self.end_session(id, closing.0);
            return None;
        }
        if let Some(connection) = session.connection.id().filter(|_| session.has_record(context.now)) {
            self.pool.signal_writable(context, connection);
        }
        session.compact();
        let deadline = session.update_timers(context);
        if session.timer.get_deadline().is_some_and(|armed| deadline - armed > MAX_TIMER_LEAD) {
            self.timers.disarm(&mut session.timer, TimerKey::Session(id));
        }
        self.timers.arm(&mut session.timer, TimerKey::Session(id), deadline);
        None
    }

    pub(super) fn handle_session_timeout(&mut self, id: SessionId) {
        self.schedule(id);
        let other_session_count = self.sessions.len().saturating_sub(1).try_into().unwrap_or(u8::MAX);
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let now = self.context.now;
        self.timers.disarm(&mut session.timer, TimerKey::Session(id));
        if session.lease.expiry() <= now {
            self.context.counters.leases_expired += 1;
            let lease_duration = session.lease.duration;
            return self.end_session(id, SessionError::LeaseExpired { lease_duration });
        }
        session.handle_timeout(&mut self.context, other_session_count);
        if session.connection.stall_at.is_some_and(|deadline| deadline <= now)
            && let Some(connection) = session.connection.id()
        {
            session.connection.stall_count += 1;
            self.abort_connection(connection);
        }
    }

    pub(super) fn end_session(&mut self, id: SessionId, error: SessionError) {
        if let Some(connection) = self.get_connection_path(id).and_then(|path| path.id()) {
            self.drain_connection(connection);
        }
        let last_arrival = self.get_last_arrival(id);
        if let Some(mut session) = self.sessions.remove(&id) {
            self.timers.disarm(&mut session.timer, TimerKey::Session(id));
            self.reset_tokens.remove(&session.remote_reset_token);
            session.initiation_fingerprint.map(|fingerprint| self.initiation_fingerprints.remove(&fingerprint));
            self.reassembly_bytes -= session.receiver.reassembly_bytes;
        } else if self.remove_initiator(id).is_none() {
            return;
        }
        self.context.emit(TransportEvent::Ended { session: id, error, last_arrival });
    }
}
