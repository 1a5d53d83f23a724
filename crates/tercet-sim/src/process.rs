//! One incarnation of a node: its clock, its pauses and shutdown, and the routing of input to its partitions.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tercet_proto::{Config, Counters, Endpoint, Entropy, Features, PartitionMessage, Time, select_partition};

use crate::application::Application;
use crate::application::CLASS_NAMES;
use crate::partition::Partition;
use crate::simulation::World;
use crate::timeline::Event;

/// Detects a partition that never runs out of output at one instant.
const MAX_FLUSH_COUNT: usize = 100_000;
/// The length of a record, and the bytes that [`select_partition`] needs.
const ROUTING_BYTES: std::ops::Range<usize> = 4..15;

pub struct Process {
    pub partitions: Vec<Partition>,
    /// The messages from each partition to each other one, with their arrival times.
    messages: Vec<VecDeque<(Duration, PartitionMessage)>>,
    node: usize,
    clock: Clock,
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
        let (key, seed) = (settings.key.clone(), world.random.draw_bytes());
        let config = Config {
            masked_features: select_masked_features(&seed),
            traffic_classes: select_traffic_classes(&seed),
            ..settings.config.clone()
        };
        let (addresses, count) = (world.list_addresses(node), settings.partition_count);
        let endpoints = Endpoint::new_partitioned(key, addresses, config, Entropy::from_seed(seed), origin, count);
        world.ledger.start_history(node);
        let shared = Rc::default();
        let start_partition =
            |endpoint| Partition::new(node, Application::start(world, node, endpoint, Rc::clone(&shared)));
        let mut partitions: Vec<_> =
            endpoints.expect("scenarios have valid configurations").into_iter().map(start_partition).collect();
        partitions[world.random.draw_integer(0..=count - 1)].application.publish_object(world);
        Self {
            partitions,
            messages: std::iter::repeat_with(VecDeque::new).take(count * count).collect(),
            node,
            clock,
            wake_time: None,
            pause: None,
            shutdown_deadline: None,
            is_closing: false,
        }
    }

    /// Closes the sockets. After a power loss, a TCP peer learns of it only when it sends.
    pub fn terminate(self, world: &mut World, is_power_loss: bool) {
        world.ledger.terminated_nodes.push(self.node);
        let counters: Counters =
            self.applications().map(|application| application.endpoint.statistics().counters).sum();
        for (name, count) in [
            ("preempted payloads", counters.payloads_preempted),
            ("resumed sessions", counters.handshakes_resumed),
            ("secondary connections", counters.secondary_connections),
        ] {
            *world.timeline.coverage.entry(name.to_owned()).or_default() += count;
        }
        let interface = &mut world.network.interfaces[self.node];
        (interface.is_running, interface.is_listening) = (false, false);
        let backlog = std::mem::take(&mut interface.backlog);
        for socket in self.partitions.iter().flat_map(Partition::list_sockets).chain(backlog) {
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

    pub fn suspend(&mut self, world: &mut World, duration: Duration, is_clock_stopped: bool) {
        if is_clock_stopped && self.pause.is_none() {
            self.clock.start_time += duration;
            let [start_us, end_us] =
                [world.timeline.now, world.timeline.now + duration].map(|time| time.as_micros() as u64);
            world
                .ledger
                .clock_stops
                .push(tercet_check::Outage { identity: self.node as u32, interval_us: start_us..end_us });
        }
        self.pause_until(world, world.timeline.now + duration);
    }

    /// Sets the endpoint's clock, or returns `None` during a pause.
    pub fn resume(&mut self, world: &mut World) -> Option<&mut Self> {
        if let Some((start, end)) = self.pause.take_if(|(_, end)| *end <= world.timeline.now) {
            let duration_us = (end - start).as_micros() as u64;
            world.record_event(self.node, tercet_check::Event::Pause { duration_us });
        }
        self.pause.is_none().then(|| {
            let now = self.clock.to_local_time(world.timeline.now);
            self.endpoints().for_each(|endpoint| endpoint.set_time(now));
            self
        })
    }

    pub fn start_shutdown(&mut self, deadline: Duration) {
        self.partitions.iter_mut().for_each(|partition| partition.application.stop_program());
        self.endpoints().for_each(Endpoint::start_shutdown);
        self.shutdown_deadline = Some(deadline);
    }

    pub fn is_idle(&self) -> bool {
        self.shutdown_deadline.is_none() && !self.is_closing && self.applications().all(Application::is_idle)
    }

    pub fn is_empty(&self) -> bool {
        self.partitions.iter().all(Partition::is_empty) && self.messages.iter().all(VecDeque::is_empty)
    }

    pub fn has_exited(&self) -> bool {
        self.partitions.iter().any(Partition::has_crashed)
            || (self.is_closing && self.applications().all(|application| application.endpoint.is_closed()))
    }

    pub fn applications(&self) -> impl Iterator<Item = &Application> {
        self.partitions.iter().map(|partition| &partition.application)
    }

    pub fn endpoints(&mut self) -> impl Iterator<Item = &mut Endpoint> {
        self.partitions.iter_mut().map(Partition::endpoint)
    }

    /// Handles all input and timers that are due, then sends all output.
    pub fn run_step(&mut self, world: &mut World) {
        let (now, count) = (world.timeline.now, self.partitions.len());
        self.receive_datagrams(world);
        self.accept_connections(world);
        let first_index = world.random.draw_integer(0..=count - 1);
        for index in (first_index..count).chain(0..first_index) {
            if !self.has_exited() {
                self.run_partition(world, index);
            }
        }
        let is_drained = |process: &mut Self| process.endpoints().all(|endpoint| endpoint.is_drained());
        if self.shutdown_deadline.is_some_and(|time| time <= now || is_drained(self)) {
            self.endpoints().for_each(Endpoint::close);
            (self.shutdown_deadline, self.is_closing) = (None, true);
            (0..count).for_each(|index| self.run_partition(world, index));
        }

        let timeout =
            self.endpoints().filter_map(Endpoint::poll_timeout).min().map(|time| self.clock.to_true_time(time));
        let task_time = self.applications().filter_map(Application::next_task_time).min();
        let message_time = self.messages.iter().filter_map(|queue| Some(queue.front()?.0)).min();
        let deadlines = [timeout, task_time, message_time, self.shutdown_deadline];
        self.wake_time.take_if(|time| *time <= now);
        if let Some(deadline) = deadlines.into_iter().flatten().min()
            && self.wake_time.is_none_or(|time| deadline < time)
        {
            self.wake_time = Some(deadline);
            world.timeline.schedule_event(deadline, Event::WakeNode(self.node));
        }
    }

    fn run_partition(&mut self, world: &mut World, index: usize) {
        let (now, count) = (world.timeline.now, self.partitions.len());
        let partition = &mut self.partitions[index];
        for queue in &mut self.messages[index * count..][..count] {
            while let Some((_, message)) = queue.pop_front_if(|(time, _)| *time <= now) {
                partition.endpoint().handle_partition_message(message);
            }
        }
        partition.read_connections(world);
        if partition.endpoint().poll_timeout().is_some_and(|deadline| self.clock.to_true_time(deadline) <= now) {
            partition.endpoint().handle_timeout();
        }
        partition.application.handle_events(world);
        partition.application.run_tasks(world);
        let is_flushed = (0..MAX_FLUSH_COUNT).any(|_| !partition.flush_output(world) || partition.has_crashed());
        assert!(is_flushed, "n{} produces output without end", self.node);
        while let Some((receiver, message)) = partition.endpoint().poll_partition_message() {
            let delay = Duration::from_micros(world.random.choose_item([0, 0, 20, 500, 5_000]));
            self.messages[receiver * count + index].push_back((now + delay, message));
        }
        if let Some(time) = partition.endpoint().find_payload_admission_time() {
            let latest = world.ledger.payload_admission_times.entry(self.node).or_default();
            *latest = self.clock.to_true_time(time).max(*latest);
        }
        // An audit walks every table, and a wrong count persists.
        if world.random.draw_bool(0.125)
            && let Err(message) = partition.endpoint().audit()
        {
            panic!("audit of n{} failed: {message}", self.node);
        }
    }

    fn receive_datagrams(&mut self, world: &mut World) {
        while let Some(mut datagram) = world.network.interfaces[self.node].datagrams.pop_front() {
            let (length, source) = (datagram.bytes.len(), datagram.source);
            world.timeline.write_trace(self.node, format_args!("  udp: {length} bytes from {source}"));
            let partition_count = self.partitions.len();
            match select_partition(&datagram.bytes, partition_count) {
                Some(index) => {
                    // The kernel coalesces datagrams of one source and size, and a last one that is shorter.
                    while datagram.bytes.len().is_multiple_of(length)
                        && let Some(next) = world.network.interfaces[self.node].datagrams.pop_front_if(|next| {
                            (next.source, select_partition(&next.bytes, partition_count)) == (source, Some(index))
                                && (1..=length).contains(&next.bytes.len())
                        })
                    {
                        world.timeline.write_trace(self.node, format_args!("  udp: {} more bytes", next.bytes.len()));
                        datagram.bytes.extend(next.bytes);
                    }
                    let now = self.clock.to_local_time(world.timeline.now);
                    let endpoint = self.partitions[index].endpoint();
                    endpoint.handle_datagrams_at(source, None, now, &mut datagram.bytes, length);
                }
                None => {
                    self.endpoints().for_each(|endpoint| endpoint.handle_datagram(source, &mut datagram.bytes.clone()))
                }
            }
        }
        for (destination, error) in std::mem::take(&mut world.network.interfaces[self.node].errors) {
            world.timeline.write_trace(self.node, format_args!("  udp: {error:?} for {destination}"));
            self.endpoints().for_each(|endpoint| endpoint.handle_datagram_error(destination, error));
        }
    }

    /// With several partitions, a connection waits until its first packet selects one.
    fn accept_connections(&mut self, world: &mut World) {
        let mut backlog = std::mem::take(&mut world.network.interfaces[self.node].backlog);
        backlog.retain(|&socket| {
            let index = match self.partitions.len() {
                1 => Some(0),
                count => world.network.peek_bytes(&world.timeline, socket, ROUTING_BYTES.end).map(|bytes| {
                    bytes.get(ROUTING_BYTES).and_then(|packet| select_partition(packet, count)).unwrap_or(0)
                }),
            };
            !index.is_some_and(|index| self.partitions[index].accept_connection(world, socket))
        });
        world.network.interfaces[self.node].backlog = backlog;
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

/// Each process of a node has its own features, so a restart is also an upgrade or a rollback.
fn select_masked_features(seed: &[u8; 32]) -> Features {
    match seed[0] % 4 {
        0 => Features::all(),
        1 => Features::from_bits_truncate(u32::from_le_bytes([seed[1], seed[2], seed[3], seed[4]])),
        _ => Features::empty(),
    }
}

/// Half of the processes have traffic classes.
fn select_traffic_classes(seed: &[u8; 32]) -> std::collections::BTreeMap<String, u32> {
    let classes = CLASS_NAMES.into_iter().zip([8, 1]).filter(|_| seed[5].is_multiple_of(2));
    classes.map(|(name, weight)| (name.to_owned(), weight)).collect()
}
