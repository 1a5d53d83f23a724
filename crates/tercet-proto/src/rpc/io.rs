//! The endpoint's interface to sockets. The transport does the work.

use std::net::{IpAddr, SocketAddr};

use super::Endpoint;
use crate::prefetch::prefetch_value;
use crate::transport::peek_session;
use crate::{ConnectionId, HandshakeJob, HandshakeOutput, IoEvent, Record, RecordReader, SessionId, Transmit};

impl Endpoint {
    /// Loads the state that `datagrams` will need into the CPU's cache. Optional; call it before handling a batch.
    pub fn prefetch_state<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]> + Clone) {
        let sessions = datagrams.filter_map(peek_session);
        for session in sessions.clone() {
            self.transport.prefetch_session(session);
            self.peers.get(session).map(prefetch_value);
        }
        // This pass follows the pointers that the first one has loaded.
        for (session, peer) in sessions.filter_map(|session| Some((session, self.peers.get(session)?))) {
            self.transport.prefetch_buffers(session);
            self.quotas.prefetch_account(peer.account);
            if let Some((_, &queue)) = peer.hosted.queues.last_key_value() {
                prefetch_value(&*self.queues[queue]);
            }
        }
    }

    /// Handles one datagram, which it decrypts in place.
    pub fn handle_datagram(&mut self, source: SocketAddr, datagram: &mut [u8]) {
        self.transport.handle_datagram(source, datagram);
        self.handle_transport_events();
    }

    /// Like [`Endpoint::handle_datagram`], for a datagram that was sent to `local_ip`.
    pub fn handle_datagram_at(&mut self, source: SocketAddr, local_ip: Option<IpAddr>, datagram: &mut [u8]) {
        self.transport.handle_datagram_at(source, local_ip, datagram);
        self.handle_transport_events();
    }

    /// Reports that a datagram did not reach `destination`.
    pub fn handle_datagram_error(&mut self, destination: SocketAddr, error: crate::DatagramError) {
        self.transport.handle_datagram_error(destination, error);
    }

    /// Reports that the peer's machine refused the dial of [`IoEvent::Connect`].
    pub fn handle_dial_refused(&mut self, connection: ConnectionId) {
        self.transport.handle_dial_refused(connection);
    }

    /// Reports that the process has no free file descriptor.
    pub fn handle_descriptor_shortage(&mut self) {
        self.transport.handle_descriptor_shortage();
    }

    /// Appends up to `max_segments` datagrams for one destination to `buffer`.
    pub fn poll_datagram(&mut self, buffer: &mut Vec<u8>, max_segments: usize) -> Option<Transmit> {
        self.transport.poll_datagram(buffer, max_segments)
    }

    /// Returns the next step of an outgoing or incoming handshake. Serve established sessions after every few jobs.
    pub fn poll_handshake(&mut self) -> Option<HandshakeJob> {
        self.transport.poll_handshake()
    }

    /// Continues the handshake of a job. Jobs may finish in any order.
    pub fn finish_handshake(&mut self, output: HandshakeOutput) {
        self.transport.finish_handshake(output);
        self.handle_transport_events();
    }

    /// Whether [`Endpoint::compute_spare_key`] would speed up a later handshake.
    pub fn needs_spare_keys(&self) -> bool {
        self.transport.needs_spare_keys()
    }

    /// Computes one ephemeral key ahead of its use. Optional; call it only when there is nothing else to do.
    pub fn compute_spare_key(&mut self) {
        self.transport.compute_spare_key();
    }

    /// Runs the waiting handshake jobs on this thread.
    pub fn run_handshakes(&mut self) {
        while let Some(job) = self.poll_handshake() {
            self.finish_handshake(job.run());
        }
    }

    /// Returns the next operation on connections or names.
    pub fn poll_io_event(&mut self) -> Option<IoEvent> {
        self.transport.poll_io_event()
    }

    /// Registers an accepted connection. If the pool is full, returns `None`: keep the socket, accept
    /// no other, and call again after [`IoEvent::AcceptReady`].
    pub fn accept_connection(&mut self, source: SocketAddr) -> Option<ConnectionId> {
        self.transport.accept_connection(source)
    }

    /// Reports that [`IoEvent::Connect`] succeeded.
    pub fn handle_connected(&mut self, connection: ConnectionId) {
        self.transport.handle_connected(connection);
    }

    /// Reports a failed dial, an I/O error or the end of a connection.
    pub fn handle_disconnected(&mut self, connection: ConnectionId) {
        self.transport.handle_disconnected(connection);
    }

    /// Handles the complete packets in a connection's reader.
    pub fn handle_records(&mut self, connection: ConnectionId, reader: &mut RecordReader) {
        while self.transport.handle_record(connection, reader) {
            self.handle_transport_events();
        }
    }

    /// Returns the next packets of a connection. Call it only once the previous ones are written.
    pub fn poll_record(&mut self, connection: ConnectionId) -> Option<Record> {
        self.transport.poll_record(connection)
    }

    /// Reports the result of [`IoEvent::Resolve`], which is empty on failure.
    pub fn handle_resolved(&mut self, session: SessionId, addresses: Vec<SocketAddr>) {
        self.transport.handle_resolved(session, addresses);
    }
}
