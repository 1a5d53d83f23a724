//! One incarnation of a node: the driver that connects an endpoint to the simulated clock and sockets.

use std::collections::BTreeMap;
use std::time::Duration;

use tercet_proto::{ConnectionId, Endpoint, HandshakeOutput, IoEvent, RecordReader, Statistics, Time};

use crate::application::Application;
use crate::network::tcp::{Segment, SocketId};
use crate::simulation::{World, format_host_name};
use crate::timeline::Event;

/// Jobs run at once, as on a driver's threads, so they finish in any order.
const MAX_RUNNING_HANDSHAKES: usize = 3;

pub struct Process {
    pub application: Application,
    pub crashes_after_handshake: bool,
    has_crashed: bool,
    node: usize,
    clock: Clock,
    connections: BTreeMap<ConnectionId, Connection>,
    is_accepting: bool,
    /// The handshake jobs that are running, each with the time at which it completes.
    handshakes: Vec<(Duration, HandshakeOutput)>,
    incoming_handshake_end: Duration,
    /// The time of the earliest timer event in the queue.
    wake_time: Option<Duration>,
    /// The start and the end of the current pause.
    pause: Option<(Duration, Duration)>,
    /// The time at which a graceful shutdown stops waiting for calls.
    shutdown_deadline: Option<Duration>,
    is_closing: bool,
}

impl Process {
    pub fn start(world: &mut World, node: usize) -> Self {
        let settings = &world.scenario.nodes[node];
        let origin = Time::ZERO + Duration::from_secs(world.random.choose_item([0, 1_000, 1_000_000]));
        let clock = Clock { start_time: world.timeline.now, origin, percent: settings.clock_percent };
        let interface = &mut world.network.interfaces[node];
        (interface.is_running, interface.is_listening) = (true, settings.is_dialable);
        interface.datagrams.clear();
        let (key, config, seed) = (settings.key.clone(), settings.config.clone(), world.random.draw_bytes());
        let endpoint = Endpoint::new(key, world.list_addresses(node), config, seed, origin);
        Self {
            application: Application::start(world, node, endpoint.expect("scenarios have valid configurations")),
            crashes_after_handshake: false,
            has_crashed: false,
            node,
            clock,
            connections: BTreeMap::new(),
            is_accepting: true,
            handshakes: Vec::new(),
            incoming_handshake_end: Duration::ZERO,
            wake_time: None,
            pause: None,
            shutdown_deadline: None,
            is_closing: false,
        }
    }

    /// Closes the sockets. After a power loss, a TCP peer learns of it only when it sends.
    pub fn terminate(self, world: &mut World, is_power_loss: bool) {
        world.ledger.terminated_nodes.push(self.node);
        let interface = &mut world.network.interfaces[self.node];
        (interface.is_running, interface.is_listening) = (false, false);
        let backlog = std::mem::take(&mut interface.backlog);
        for socket in self.connections.values().map(|connection| connection.socket).chain(backlog) {
            if is_power_loss {
                world.network.discard_socket(socket);
            } else {
                world.network.close_socket(&mut world.timeline, socket);
            }
        }
    }

    pub fn pause_until(&mut self, world: &mut World, end: Duration) {
        self.pause.get_or_insert((world.timeline.now, end));
        world.timeline.schedule_event(end, Event::WakeNode(self.node));
    }

    /// Sets the endpoint's clock, or returns `None` during a pause.
    pub fn resume(&mut self, world: &mut World) -> Option<&mut Self> {
        if let Some((start, end)) = self.pause.take_if(|(_, end)| *end <= world.timeline.now) {
            let duration_us = (end - start).as_micros() as u64;
            world.record_event(self.node, tercet_check::Event::Pause { duration_us });
        }
        self.pause.is_none().then(|| {
            self.application.endpoint.set_time(self.clock.to_local_time(world.timeline.now));
            self
        })
    }

    pub fn start_shutdown(&mut self, deadline: Duration) {
        self.application.stop_program();
        self.endpoint().start_shutdown();
        self.shutdown_deadline = Some(deadline);
    }

    pub fn is_idle(&self) -> bool {
        self.shutdown_deadline.is_none() && !self.is_closing && self.application.is_idle()
    }

    /// Returns whether every gauge is zero and every object was dropped.
    pub fn is_empty(&self) -> bool {
        let mut statistics = self.application.endpoint.statistics();
        statistics.counters = Default::default();
        statistics == Statistics::default() && self.handshakes.is_empty() && !self.application.has_objects()
    }

    pub fn has_exited(&self) -> bool {
        self.has_crashed || (self.is_closing && self.application.endpoint.is_closed())
    }

    /// Handles all input and timers that are due, then sends all output.
    pub fn run_step(&mut self, world: &mut World) {
        let now = world.timeline.now;
        while let Some(mut datagram) = world.network.interfaces[self.node].datagrams.pop_front() {
            let (length, source) = (datagram.bytes.len(), datagram.source);
            world.timeline.write_trace(self.node, format_args!("  udp: {length} bytes from {source}"));
            self.endpoint().handle_datagram(source, &mut datagram.bytes);
        }
        for (destination, error) in std::mem::take(&mut world.network.interfaces[self.node].errors) {
            world.timeline.write_trace(self.node, format_args!("  udp: {error:?} for {destination}"));
            self.endpoint().handle_datagram_error(destination, error);
        }
        self.accept_connections(world);
        self.read_connections(world);
        if self.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.endpoint().handle_timeout();
        }
        self.application.handle_events(world);
        self.application.run_tasks(world);
        while self.flush_output(world) && !self.has_crashed {}
        if let Err(message) = self.endpoint().audit() {
            panic!("audit of n{} failed: {message}", self.node);
        }

        let deadlines = [self.poll_timeout(), self.application.next_task_time(), self.shutdown_deadline];
        self.wake_time.take_if(|time| *time <= now);
        if let Some(deadline) = deadlines.into_iter().flatten().min()
            && self.wake_time.is_none_or(|time| deadline < time)
        {
            self.wake_time = Some(deadline);
            world.timeline.schedule_event(deadline, Event::WakeNode(self.node));
        }
    }

    pub fn endpoint(&mut self) -> &mut Endpoint {
        &mut self.application.endpoint
    }

    fn poll_timeout(&mut self) -> Option<Duration> {
        self.endpoint().poll_timeout().map(|deadline| self.clock.to_true_time(deadline))
    }

    /// Polls the endpoint in the order that it documents. Returns whether the endpoint was mutated again.
    fn flush_output(&mut self, world: &mut World) -> bool {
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
        is_mutated |= self.write_connections(world);
        is_mutated |= self.run_handshake(world);
        let endpoint = &mut self.application.endpoint;
        if self.shutdown_deadline.take_if(|time| *time <= world.timeline.now || endpoint.is_drained()).is_some() {
            endpoint.close();
            self.is_closing = true;
            is_mutated = true;
        }
        is_mutated
    }

    /// Returns whether a handshake completed.
    fn run_handshake(&mut self, world: &mut World) -> bool {
        while self.handshakes.len() < MAX_RUNNING_HANDSHAKES
            && let Some(job) = self.endpoint().poll_handshake()
        {
            // The shortest `handoff_timeout` covers a stall in only one of a handshake's three jobs.
            let may_stall = job.is_incoming() || world.scenario.timeouts().handoff_timeout >= Duration::from_secs(1);
            let duration_us = world.random.choose_item([0, 150, 150, 2_000, if may_stall { 120_000 } else { 0 }]);
            let mut end = world.timeline.now + Duration::from_micros(duration_us);
            // Half of the nodes have one core, on which a stall delays the incoming handshakes behind it.
            if job.is_incoming() && self.node.is_multiple_of(2) {
                end = end.max(self.incoming_handshake_end + Duration::from_micros(duration_us));
                self.incoming_handshake_end = end;
            }
            self.handshakes.push((end, job.run()));
            world.timeline.schedule_event(end, Event::WakeNode(self.node));
        }
        let Some((_, mut output)) = self.handshakes.extract_if(.., |(end, _)| *end <= world.timeline.now).next() else {
            return false;
        };
        if world.random.choose_item([false, true])
            && let Some((datagram, destinations)) = output.take_datagram()
        {
            for destination in destinations {
                world.network.send_datagram(&mut world.timeline, self.node, destination, &datagram);
            }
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
            #[allow(unreachable_patterns)]
            _ => {
                self.is_accepting = true;
                world.timeline.schedule_event(world.timeline.now, Event::WakeNode(self.node));
            }
        }
    }

    fn accept_connections(&mut self, world: &mut World) {
        while self.is_accepting
            && let Some(&socket) = world.network.interfaces[self.node].backlog.front()
        {
            let source = world.network.find_source_address(socket);
            let accepted = self.endpoint().accept_connection(source);
            world.timeline.write_trace(self.node, format_args!("  tcp: accept from {source} gives {accepted:?}"));
            self.is_accepting = accepted.is_some();
            if let Some(id) = accepted {
                world.network.interfaces[self.node].backlog.pop_front();
                self.connections.insert(id, Connection::new(socket, true));
            }
        }
    }

    fn read_connections(&mut self, world: &mut World) {
        let endpoint = &mut self.application.endpoint;
        self.connections.retain(|&id, connection| {
            while let Some(segment) = world.network.read_segment(&mut world.timeline, connection.socket) {
                match segment {
                    Segment::Established => {
                        connection.is_write_open = true;
                        endpoint.handle_connected(id);
                    }
                    Segment::Data(bytes) => {
                        world.timeline.write_trace(self.node, format_args!("  tcp: {} bytes from {id:?}", bytes.len()));
                        connection.reader.prepare_buffer().extend_from_slice(&bytes);
                        connection.reader.decrypt();
                        endpoint.handle_records(id, &mut connection.reader);
                    }
                    Segment::End | Segment::Reset | Segment::Refused => {
                        world.timeline.write_trace(self.node, format_args!("  tcp: {id:?} disconnected"));
                        match segment {
                            Segment::Refused => endpoint.handle_dial_refused(id),
                            _ => endpoint.handle_disconnected(id),
                        }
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
                let Some(record) = self.application.endpoint.poll_record(id) else {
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

/// A monotonic clock that reads `origin` at the true time `start_time`, and runs at `percent` of the true rate.
struct Clock {
    start_time: Duration,
    origin: Time,
    percent: u32,
}

impl Clock {
    fn to_local_time(&self, true_time: Duration) -> Time {
        self.origin + (true_time - self.start_time) * self.percent / 100
    }

    /// Returns the first whole microsecond at which the clock reads `local_time` or more.
    fn to_true_time(&self, local_time: Time) -> Duration {
        let microseconds = (local_time - self.origin).as_nanos().div_ceil(10 * u128::from(self.percent));
        self.start_time + Duration::from_micros(microseconds as u64)
    }
}
