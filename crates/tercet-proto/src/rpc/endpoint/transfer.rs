//! Lets the tasks that move a stream's bytes on a connection pass them on without the driver
//! (`journal/decisions/transport/bytes-without-the-driver.md`).

use super::Endpoint;
use crate::{ConnectionId, Phase, StreamId, Time};

impl Endpoint {
    /// Call it after an operation on a stream or connection. Does the bookkeeping of its session, if that has a connection and
    /// is the first to need any. Returns false if it has left that to the usual polls.
    #[inline]
    pub fn advance_transfer(&mut self) -> bool {
        let partition = &mut self.0;
        let Some(key) = partition.tables.outbox.sessions.peek().or_else(|| partition.transport.scheduled.peek()) else {
            return false;
        };
        let is_eligible = |partition: &crate::rpc::partition::Partition| {
            partition
                .sessions
                .get(key)
                .and_then(|session| session.link.get())
                .is_some_and(|link| link.sends_only_on_connections())
        };
        if !is_eligible(partition) {
            return false;
        }
        partition.run_tasks();
        partition.tables.outbox.sessions.pop().map(|key| partition.with_session(key, |session| session.advance()));
        while partition.transport.scheduled.peek() == Some(key) && is_eligible(partition) {
            partition.transport.scheduled.pop();
            let mut datagram = Vec::new();
            if let Some(transmit) =
                partition.with_session(key, |session| session.poll_datagrams(&mut datagram, 1)).flatten()
            {
                partition.transport.handshakes.datagrams.push_back((transmit, datagram.into()));
                break;
            }
        }
        true
    }

    /// Takes the next [`Event::StreamReady`](crate::Event::StreamReady) out of turn.
    pub fn poll_ready_stream(&mut self) -> Option<StreamId> {
        self.0.tables.streams.pop_ready()
    }

    /// Takes the next I/O event if it is [`IoEvent::Writable`](crate::IoEvent::Writable).
    pub fn poll_writable_connection(&mut self) -> Option<ConnectionId> {
        self.0.transport.pool.poll_writable()
    }

    /// Whether the polls have nothing to return before `deadline`, the result of an earlier [`Endpoint::poll_timeout`].
    pub fn is_idle_until(&mut self, deadline: Option<Time>) -> bool {
        let (transport, timeout) = (&self.0.transport, deadline.unwrap_or(Time::MAX));
        let has_handshakes = transport.responder.queued_count() > 0
            || !(transport.handshakes.due_initiators.is_empty() && transport.handshakes.resolutions.is_empty());
        transport.now < timeout
            && !has_handshakes
            && self.0.tables.outbox.remote_messages.is_empty()
            && self.phase() == Phase::Running
            && self.poll_timeout().is_none_or(|time| time >= timeout)
    }
}
