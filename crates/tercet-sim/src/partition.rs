//! The driver that connects one endpoint to the simulated sockets.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_proto::{ConnectionId, Endpoint, HandshakeOutput, IoEvent, RecordReader, Statistics};

use crate::application::Application;
use crate::network::tcp::{Segment, SocketId};
use crate::simulation::{World, format_host_name};
use crate::timeline::Event;

/// Jobs run at once, as on a driver's threads, so they finish in any order.
const MAX_RUNNING_HANDSHAKES: usize = 3;

pub struct Partition {
    pub application: Application,
    pub crashes_after_handshake: bool,
    has_crashed: bool,
    node: usize,
    connections: BTreeMap<ConnectionId, Connection>,
    is_accepting: bool,
    /// The handshake jobs that are running, each with the time at which it completes.
    handshakes: Vec<(Duration, HandshakeOutput)>,
    incoming_handshake_end: Duration,
}

impl Partition {
    pub fn new(node: usize, application: Application) -> Self {
        Self {
            application,
            crashes_after_handshake: false,
            has_crashed: false,
            node,
            connections: BTreeMap::new(),
            is_accepting: true,
            handshakes: Vec::new(),
            incoming_handshake_end: Duration::ZERO,
        }
    }

    pub fn endpoint(&mut self) -> &mut Endpoint {
        &mut self.application.endpoint
    }

    pub fn list_sockets(&self) -> impl Iterator<Item = SocketId> {
        self.connections.values().map(|connection| connection.socket)
    }

    pub fn has_crashed(&self) -> bool {
        self.has_crashed
    }

    /// Returns whether every gauge is zero and every object was dropped.
    pub fn is_empty(&self) -> bool {
        let mut statistics = self.application.endpoint.statistics();
        statistics.counters = Default::default();
        // A class has gauges beside its counters.
        let are_classes_empty = std::mem::take(&mut statistics.classes)
            .values()
            .all(|class| class.hosted_reference_count + class.queued_call_count + class.queued_transfer_count == 0);
        are_classes_empty
            && statistics == Statistics::default()
            && self.handshakes.is_empty()
            && !self.application.has_objects()
    }

    /// Polls the endpoint in the order that it documents. Returns whether the endpoint was mutated again.
    pub fn flush_output(&mut self, world: &mut World) -> bool {
        self.application.handle_events(world);
        let mut buffer = Vec::new();
        while let Some(transmit) = self.endpoint().poll_datagram(&mut buffer, world.random.choose_item([1, 16])) {
            for datagram in buffer.chunks(transmit.segment_size) {
                world.network.send_datagram(&mut world.timeline, self.node, transmit.destination, datagram);
            }
            buffer.clear();
        }
        let mut is_mutated = false;
        while let Some(event) = self.endpoint().poll_io_event() {
            world.timeline.write_trace(self.node, format_args!("  tcp: {event:?}"));
            is_mutated |= matches!(event, IoEvent::Resolve { .. });
            self.handle_io_event(world, event);
        }
        is_mutated | self.write_connections(world) | self.run_handshake(world)
    }

    /// Returns whether a handshake completed.
    fn run_handshake(&mut self, world: &mut World) -> bool {
        while self.handshakes.len() < MAX_RUNNING_HANDSHAKES
            && let Some(job) = self.endpoint().poll_handshake()
        {
            let stall_us = if world.ledger.is_success_required() { 0 } else { 120_000 };
            let duration_us = world.random.choose_item([0, 150, 150, 2_000, stall_us]);
            let mut end = world.timeline.now + Duration::from_micros(duration_us);
            // Half of the nodes have one core, on which a stall delays the incoming handshakes behind it.
            if job.is_incoming() && self.node.is_multiple_of(2) {
                end = end.max(self.incoming_handshake_end + Duration::from_micros(duration_us));
                self.incoming_handshake_end = end;
            }
            self.handshakes.push((end, job.run()));
            world.timeline.schedule_event(end, Event::WakeNode(self.node));
        }
        let Some((_, output)) = self.handshakes.extract_if(.., |(end, _)| *end <= world.timeline.now).next() else {
            return false;
        };
        if world.random.choose_item([false, true]) {
            self.endpoint().compute_spare_key();
        }
        let handled_count = self.endpoint().statistics().counters.calls_handled;
        self.endpoint().finish_handshake(output);
        if self.crashes_after_handshake {
            self.application.handle_events(world);
            self.has_crashed = self.endpoint().statistics().counters.calls_handled > handled_count;
        }
        true
    }

    fn handle_io_event(&mut self, world: &mut World, event: IoEvent) {
        match event {
            IoEvent::Connect { connection, address, .. } => {
                let socket = world.network.dial_address(&mut world.timeline, self.node, address);
                self.connections.insert(connection, Connection::new(socket, false));
            }
            IoEvent::Writable(id) | IoEvent::Shutdown(id) => {
                if let Some(connection) = self.connections.get_mut(&id) {
                    connection.has_records = true;
                    connection.is_shutdown_requested |= matches!(event, IoEvent::Shutdown(_));
                }
            }
            IoEvent::Abort(id) => {
                if let Some(connection) = self.connections.remove(&id) {
                    world.network.close_socket(&mut world.timeline, connection.socket);
                }
            }
            IoEvent::Resolve { session, host, .. } => {
                let interfaces = world.network.interfaces.iter().enumerate();
                let matches = interfaces.filter(|(node, _)| host == format_host_name(*node));
                self.endpoint().handle_resolved(session, matches.map(|(_, interface)| interface.address).collect());
            }
            IoEvent::AcceptReady => {
                self.is_accepting = true;
                world.timeline.schedule_event(world.timeline.now, Event::WakeNode(self.node));
            }
        }
    }

    /// Returns false if the connection must stay in the backlog.
    pub fn accept_connection(&mut self, world: &mut World, socket: SocketId) -> bool {
        if self.is_accepting {
            let source = world.network.find_source_address(socket);
            let accepted = self.endpoint().accept_connection(source);
            world.timeline.write_trace(self.node, format_args!("  tcp: accept from {source} gives {accepted:?}"));
            self.is_accepting = accepted.is_some();
            self.connections.extend(accepted.map(|id| (id, Connection::new(socket, true))));
        }
        self.is_accepting
    }

    pub fn read_connections(&mut self, world: &mut World) {
        let endpoint = &mut self.application.endpoint;
        self.connections.retain(|&id, connection| {
            while let Some(segment) = world.network.read_segment(&mut world.timeline, connection.socket) {
                match segment {
                    Segment::Established => {
                        connection.is_write_open = true;
                        endpoint.connection(id).handle_connected();
                    }
                    Segment::Data(bytes) => {
                        world.timeline.write_trace(self.node, format_args!("  tcp: {} bytes from {id:?}", bytes.len()));
                        connection.reader.prepare_buffer().extend_from_slice(&bytes);
                        connection.reader.decrypt();
                        endpoint.connection(id).handle_records(&mut connection.reader);
                    }
                    Segment::End | Segment::Reset | Segment::Refused => {
                        world.timeline.write_trace(self.node, format_args!("  tcp: {id:?} disconnected"));
                        endpoint.connection(id).handle_disconnected(matches!(segment, Segment::Refused));
                        world.network.close_socket(&mut world.timeline, connection.socket);
                        return false;
                    }
                }
            }
            true
        });
    }

    /// Returns whether a record was written.
    fn write_connections(&mut self, world: &mut World) -> bool {
        let mut has_written = false;
        for (&id, connection) in self.connections.iter_mut().filter(|(_, connection)| connection.is_write_open) {
            while connection.has_records && world.network.is_writable(connection.socket) {
                let Some(record) = self.application.endpoint.connection(id).poll_record() else {
                    connection.has_records = false;
                    break;
                };
                let mut buffer = Vec::new();
                let bytes = record.seal(&mut buffer);
                world.timeline.write_trace(self.node, format_args!("  tcp: {} bytes to {id:?}", bytes.len()));
                world.network.write_bytes(&mut world.timeline, connection.socket, bytes);
                has_written = true;
            }
            if connection.is_shutdown_requested && !connection.has_records {
                connection.is_write_open = false;
                world.network.send_segment(&mut world.timeline, connection.socket, Segment::End);
            }
        }
        has_written
    }
}

struct Connection {
    socket: SocketId,
    reader: RecordReader,
    is_write_open: bool,
    has_records: bool,
    is_shutdown_requested: bool,
}

impl Connection {
    fn new(socket: SocketId, is_write_open: bool) -> Self {
        Self {
            socket,
            reader: RecordReader::default(),
            is_write_open,
            has_records: false,
            is_shutdown_requested: false,
        }
    }
}
