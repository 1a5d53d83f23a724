//! The driver's operations on datagrams, handshakes and the listener.
//!
//! Queued effects are applied before and after each input that can deliver frames.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::address::canonicalize;
use crate::handshake::JobOutput;
use crate::packet::{DatagramBatch, Source};
use crate::rpc::session::imports;
use crate::*;

/// If more handshakes or bulk tasks wait, the CPU is the bottleneck.
const MAX_CPU_BACKLOG: usize = 8;

/// Sockets.
impl Endpoint {
    /// Handles one datagram, which it decrypts in place.
    pub fn handle_datagram(&mut self, source: SocketAddr, datagram: &mut [u8]) {
        self.handle_datagram_at(source, None, self.0.tables.now, datagram);
    }

    /// Like [`Endpoint::handle_datagram`], for a datagram that was sent to `local_ip`, and reached this machine at `time`.
    pub fn handle_datagram_at(&mut self, source: SocketAddr, local_ip: Option<IpAddr>, time: Time, packet: &mut [u8]) {
        self.handle_datagrams_at(source, local_ip, time, packet, packet.len());
    }

    /// Like [`Endpoint::handle_datagram_at`], for datagrams that the kernel has coalesced. All but the last one have
    /// `segment_size` bytes.
    pub fn handle_datagrams_at(
        &mut self,
        source: SocketAddr,
        local_ip: Option<IpAddr>,
        time: Time,
        contents: &mut [u8],
        segment_size: usize,
    ) {
        // A queued wormhole can carry a call that was made after `time`.
        self.0.run_tasks();
        self.0.tables.arrival_time = time.min(self.0.tables.now);
        self.0.transport.datagram_age = self.0.tables.now - time;
        self.0.transport.counters.bytes_received += contents.len() as u64;
        let source = Source { local_ip, ..Source::datagram(canonicalize(source)) };
        let mut batch = DatagramBatch::new(contents, segment_size);
        while let Some(packet) = batch.pop() {
            self.0.transport.sampled_link = None;
            if self.0.transport.config.paths == Paths::Auto && self.0.handle_packet(source, packet, &mut batch).is_ok()
            {
                self.0.transport.handshakes.addresses.has_received_datagram = true;
            } else {
                self.0.transport.counters.packets_dropped += 1;
            }
            self.0.run_tasks();
        }
        self.0.tables.arrival_time = self.0.tables.now;
    }

    /// Reports that the datagrams of the last `lag` may still be in the socket. Retransmissions, pings, dials and suspicion
    /// then wait for them.
    #[inline]
    pub fn set_input_lag(&mut self, lag: Duration) {
        let transport = &mut self.0.transport;
        transport.input_lag.update(transport.now, lag, transport.config.lease_duration);
    }

    /// Reports that a datagram did not reach `destination`.
    pub fn handle_datagram_error(&mut self, destination: SocketAddr, error: DatagramError) {
        let (transport, destination) = (&mut self.0.transport, canonicalize(destination));
        transport.record_datagram_error(destination, error);
        if error == DatagramError::PortClosed {
            for id in transport.handshakes.addresses.list_users(destination) {
                self.0.update_initiator(id, |initiator, context| {
                    initiator.candidates.handle_closed_udp_port(context.now, destination)
                });
            }
        }
    }

    /// Reports that the process has no free file descriptor.
    pub fn handle_descriptor_shortage(&mut self) {
        self.0.transport.pool.handle_descriptor_shortage(self.0.transport.now);
    }

    /// Appends up to `max_segments` datagrams for one destination to `buffer`.
    pub fn poll_datagram(&mut self, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        let transmit = loop {
            if let Some((transmit, packet)) = self.0.transport.handshakes.datagrams.pop_front() {
                buffer.extend_from_slice(&packet);
                break transmit;
            }
            let key = self.0.transport.scheduled.pop()?;
            let poll = self.0.with_session(key, |session| session.poll_datagrams(buffer, max_segments.max(1)));
            if let Some(transmit) = poll.flatten() {
                break transmit;
            }
        };
        self.0.transport.counters.bytes_sent += transmit.length as u64;
        Some(transmit)
    }

    /// Whether [`Endpoint::poll_datagram`] has work. It is false after that has returned `None`.
    #[inline]
    pub fn may_have_datagrams(&self) -> bool {
        self.0.transport.may_have_datagrams()
    }

    /// Estimates how many of the next results of [`Endpoint::poll_datagram`] respond to packets. They precede those
    /// that start an exchange.
    #[inline]
    pub fn count_pending_responses(&self) -> usize {
        self.0.transport.handshakes.datagrams.len() + self.0.transport.scheduled.response_count()
    }

    /// Returns the next step of an outgoing or incoming handshake. Serve established sessions after every few jobs.
    pub fn poll_handshake(&mut self) -> Option<HandshakeJob> {
        // This node's own handshakes come first, so that a stampede on it does not delay its calls.
        while let Some(id) = self.0.transport.handshakes.due_initiators.pop_front() {
            let Some(key) = self.0.transport.keys_by_id.get(&id).copied() else { continue };
            if let Some(job @ Some(_)) = self.0.update_context(key, imports::poll_handshake) {
                return job;
            }
        }
        let (mut context, responder) = self.0.transport.borrow_handshakes();
        responder.poll_job(&mut context)
    }

    /// Returns the number of established sessions, without visiting them.
    pub fn session_count(&self) -> usize {
        self.0.transport.link_count as usize
    }

    /// Like [`Endpoint::session_count`], and includes the handshakes that this partition has started or is about to start.
    pub fn count_started_sessions(&mut self) -> usize {
        self.0.run_tasks();
        self.0.transport.keys_by_id.len()
    }

    /// Whether this partition has a session or a handshake with `peer`.
    pub fn has_session(&self, peer: NodeId) -> bool {
        self.0.sessions.find_live(peer).next().is_some()
    }

    /// Reports how many tasks wait for the CPU to move bulk data. Call it after [`Endpoint::poll_handshake`]: while many
    /// such tasks or handshakes wait, or the socket has a backlog, the endpoint admits few transfers.
    pub fn report_cpu_backlog(&mut self, bulk_task_count: usize, has_socket_backlog: bool) {
        let backlog = bulk_task_count.max(self.0.transport.responder.queued_count());
        self.0.transport.transfers.set_cpu_busy(backlog > MAX_CPU_BACKLOG || has_socket_backlog);
    }

    /// Reports whether the node's threads had no time left in the last 10 ms. If so, fewer transfers run at once.
    pub fn report_cpu_usage(&mut self, is_saturated: bool) {
        self.0.transport.transfers.record_cpu_usage(is_saturated);
    }

    /// Continues the handshake of a job. Jobs may finish in any order.
    pub fn finish_handshake(&mut self, output: HandshakeOutput) {
        self.0.run_tasks();
        match *output.0 {
            JobOutput::Outgoing(id, step) => {
                self.0.update_initiator(id, |initiator, context| initiator.finish_step(context, step));
            }
            JobOutput::Incoming(attempt, result) => {
                let (mut context, responder) = self.0.transport.borrow_handshakes();
                responder.finish_job(&mut context, &attempt, result);
                self.0.handle_responder_events();
            }
        }
        self.0.run_tasks();
    }

    /// Whether [`Endpoint::compute_spare_key`] would speed up a later handshake.
    pub fn needs_spare_keys(&self) -> bool {
        self.0.transport.handshakes.needs_spare_keys(&self.0.transport.counters)
    }

    /// Computes one ephemeral key ahead of its use. Optional; call it only when there is nothing else to do.
    pub fn compute_spare_key(&mut self) {
        self.0.transport.handshakes.compute_spare_key();
    }

    /// Runs the waiting handshake jobs on this thread.
    pub fn run_handshakes(&mut self) {
        while let Some(job) = self.poll_handshake() {
            self.finish_handshake(job.run());
        }
    }

    /// Returns the next operation on connections or names.
    pub fn poll_io_event(&mut self) -> Option<IoEvent> {
        self.0.handle_pool_events();
        self.0.transport.pool.poll_io_event().or_else(|| self.0.transport.handshakes.resolutions.pop_front())
    }

    /// Registers an accepted connection. If the pool is full, returns `None`: keep the socket, accept
    /// no other, and call again after [`IoEvent::AcceptReady`].
    pub fn accept_connection(&mut self, source: SocketAddr) -> Option<ConnectionId> {
        let transport = &mut self.0.transport;
        transport.pool.accept(transport.now, canonicalize(source))
    }

    /// Reports the result of [`IoEvent::Resolve`], which is empty on failure.
    pub fn handle_resolved(&mut self, session: SessionId, addresses: Vec<SocketAddr>) {
        self.0.update_link_by_id(session, |link| link.handle_resolved(&addresses));
    }
}
