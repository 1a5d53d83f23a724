//! The machines of a simulated cluster, and their ports.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tercet_proto::DatagramError;
use tokio::time::Instant;

use super::disk::Disk;
use super::mailbox::Mailbox;
use super::queue::Queue;
use super::tcp::TcpSocket;
use crate::random::Random;
use crate::workload::{Bottleneck, Firewall, LinkSettings, Observation, Plan, RestartPlan, find_node, to_address};

/// About the capacity of a receive buffer of 4 MiB.
const MAX_QUEUED_DATAGRAMS: usize = 2048;
/// IP and UDP.
const DATAGRAM_HEADER_BYTES: usize = 28;

/// The kernel's queues for the sockets of one process.
#[derive(Default)]
pub struct Port {
    /// One queue for each partition.
    pub datagrams: Vec<Mailbox<(SocketAddr, Vec<u8>)>>,
    pub errors: Vec<Mailbox<(SocketAddr, DatagramError)>>,
    pub connections: Mailbox<(TcpSocket, SocketAddr)>,
}

struct Machine {
    link: LinkSettings,
    /// From the machine and toward it, if its link has a rate.
    queues: Option<[Queue; 2]>,
    /// The machine whose `queues` its packets pass.
    gateway: usize,
    /// The index in `uplinks` of the link that its packets to and from other racks pass too.
    rack: Option<usize>,
    isolated_until: Instant,
    /// Until then only the packets toward the machine are lost.
    unreachable_until: Instant,
    max_window_segments: usize,
    port: Weak<Mutex<Port>>,
    disk: Arc<Mutex<Disk>>,
    /// The senders and contents of the datagrams that the machine's next process receives again.
    replays: Vec<(usize, Vec<u8>)>,
    /// What a planned restart has left in the service manager's descriptor store.
    stored_port: Option<Arc<Mutex<Port>>>,
    stored_record: Option<(PathBuf, Vec<u8>)>,
    power_loss_count: u32,
}

pub struct Network {
    machines: Vec<Machine>,
    /// From each rack and toward it.
    pub uplinks: Vec<[Queue; 2]>,
    pub random: Random,
    /// What sockets with a pacing rate have sent through a bottleneck.
    pub paced_bytes: usize,
    /// The TCP connections that all processes have dialled.
    pub dial_count: usize,
    pub restarts: RestartPlan,
}

impl Network {
    pub fn new(plan: &Plan) -> Self {
        let create_machine = |gateway, link: LinkSettings| Machine {
            gateway,
            rack: None,
            link,
            queues: link.bottleneck.map(|bottleneck| [bottleneck; 2].map(Queue::new)),
            isolated_until: Instant::now(),
            unreachable_until: Instant::now(),
            max_window_segments: usize::MAX,
            port: Weak::new(),
            disk: Arc::new(Mutex::new(Disk::new(plan.restarts.disk, plan.seed ^ gateway as u64))),
            replays: Vec::new(),
            stored_port: None,
            stored_record: None,
            power_loss_count: 0,
        };
        Self {
            machines: plan.nodes.iter().enumerate().map(|(index, node)| create_machine(index, node.link)).collect(),
            uplinks: Vec::new(),
            paced_bytes: 0,
            dial_count: 0,
            random: Random::new(!plan.seed),
            restarts: plan.restarts.clone(),
        }
    }

    /// A process without the state directory waits for no lock, and would answer beside a predecessor that still serves.
    pub fn is_address_in_use(&self, node: usize) -> bool {
        let Machine { port, stored_port, .. } = &self.machines[node];
        self.restarts.has_planned_restarts && port.strong_count() > 0 && stored_port.is_none()
    }

    /// The port is open until the result is dropped.
    pub fn open_port(&mut self, node: usize, socket_count: usize) -> Arc<Mutex<Port>> {
        let shared_port = self.machines[node].stored_port.take().unwrap_or_default();
        let mut port = shared_port.lock();
        port.datagrams.resize_with(socket_count, Mailbox::default);
        port.errors.resize_with(socket_count, Mailbox::default);
        for (sender, bytes) in &self.machines[node].replays {
            let arrival_time = Instant::now() + self.random.draw_delay(Duration::from_secs(2));
            port.datagrams[sender % socket_count].insert(arrival_time, (to_address(*sender), bytes.clone()));
        }
        drop(port);
        // This process would refuse the record's certificates, so no later one may accept them.
        let machine = &mut self.machines[node];
        (machine.port, machine.stored_record) = (Arc::downgrade(&shared_port), None);
        shared_port
    }

    /// Keeps `port` open for the next process, unless another one has bound the address meanwhile.
    pub fn store_handover(&mut self, node: usize, port: &Weak<Mutex<Port>>, directory: &Path, bytes: &[u8]) {
        let machine = &mut self.machines[node];
        if machine.port.ptr_eq(port) {
            (machine.stored_port, machine.stored_record) = (port.upgrade(), Some((directory.into(), bytes.to_vec())));
        }
    }

    pub fn take_handover(&mut self, node: usize, directory: &Path) -> Option<Vec<u8>> {
        self.machines[node].stored_record.take().filter(|(path, _)| path == directory).map(|(_, bytes)| bytes)
    }

    /// Returns the stored port. Dropping its connections needs the network's lock.
    #[must_use]
    pub fn lose_power(&mut self, node: usize) -> Option<Arc<Mutex<Port>>> {
        let machine = &mut self.machines[node];
        machine.disk.lock().lose_power();
        machine.power_loss_count += 1;
        machine.stored_record = None;
        machine.stored_port.take()
    }

    pub fn count_power_losses(&self, node: usize) -> u32 {
        self.machines[node].power_loss_count
    }

    pub fn get_disk(&self, node: usize) -> Arc<Mutex<Disk>> {
        self.machines[node].disk.clone()
    }

    pub fn find_port(&self, node: usize) -> Option<Arc<Mutex<Port>>> {
        self.machines[node].port.upgrade()
    }

    pub fn isolate_machine(&mut self, node: usize, duration: Duration) {
        self.machines[node].isolated_until = Instant::now() + duration;
    }

    #[cfg(test)]
    pub fn block_incoming_packets(&mut self, node: usize, duration: Duration) {
        self.machines[node].unreachable_until = Instant::now() + duration;
    }

    pub fn add_rack(&mut self, nodes: Range<usize>, uplink: Bottleneck) {
        self.machines[nodes].iter_mut().for_each(|machine| machine.rack = Some(self.uplinks.len()));
        self.uplinks.push([uplink; 2].map(Queue::new));
    }

    /// Puts `node` behind the link of `gateway`.
    #[cfg(test)]
    pub fn share_link(&mut self, node: usize, gateway: usize) {
        self.machines[node].gateway = gateway;
    }

    /// Models connections whose congestion control has settled on a low rate.
    #[cfg(test)]
    pub fn limit_tcp_window(&mut self, node: usize, segment_count: usize) {
        self.machines[node].max_window_segments = segment_count;
    }

    pub fn find_max_tcp_window(&self, nodes: [usize; 2]) -> usize {
        self.machines[nodes[0]].max_window_segments.min(self.machines[nodes[1]].max_window_segments)
    }

    /// An isolation delays a TCP segment, since the kernel retransmits it.
    pub fn compute_arrival_time(&self, nodes: [usize; 2]) -> Instant {
        let [first, second] = nodes.map(|node| &self.machines[node]);
        Instant::now().max(first.isolated_until).max(second.isolated_until).max(second.unreachable_until)
            + first.link.latency.max(second.link.latency)
    }

    pub fn has_bottleneck(&self, nodes: [usize; 2]) -> bool {
        nodes.iter().any(|&node| self.machines[self.machines[node].gateway].queues.is_some())
            || self.machines[nodes[0]].rack != self.machines[nodes[1]].rack
    }

    /// Returns the arrival time of an IP packet from the first of `nodes` to the second, or `None` if a queue drops it.
    pub fn transmit_packet(&mut self, nodes: [usize; 2], byte_count: usize) -> Option<Instant> {
        let mut arrival_time = self.compute_arrival_time(nodes);
        let racks = nodes.map(|node| self.machines[node].rack);
        for (direction, node) in nodes.into_iter().enumerate() {
            let gateway = self.machines[node].gateway;
            if let Some(queues) = &mut self.machines[gateway].queues {
                arrival_time += queues[direction].transmit_packet(byte_count, &mut self.random)?;
            }
            if let Some(rack) = racks[direction].filter(|_| racks[0] != racks[1]) {
                arrival_time += self.uplinks[rack][direction].transmit_packet(byte_count, &mut self.random)?;
            }
        }
        Some(arrival_time)
    }

    pub fn list_counters(&self) -> impl Iterator<Item = Observation> {
        let queues = self.machines.iter().flat_map(|machine| machine.queues.iter().flatten());
        let counters = queues
            .flat_map(|queue| [("link bytes sent", queue.sent_bytes), ("link bytes dropped", queue.dropped_bytes)]);
        counters.map(|(name, count)| Observation::Counter(name.to_owned(), count))
    }

    /// Returns the ICMP error that the datagram causes, with its arrival time.
    pub fn send_datagram(
        &mut self,
        sender: usize,
        destination: SocketAddr,
        bytes: &[u8],
    ) -> Option<(Instant, DatagramError)> {
        let (nodes, now) = ([sender, find_node(destination)], Instant::now());
        let (error_time, mut extra_delay) = (now + 2 * (self.compute_arrival_time(nodes) - now), Duration::ZERO);
        if now < self.machines[nodes[1]].unreachable_until {
            return None;
        }
        for Machine { link, isolated_until, .. } in nodes.map(|node| &self.machines[node]) {
            if now < *isolated_until || link.firewall == Firewall::DropsUdp || self.random.draw_bool(link.loss) {
                return None;
            }
            if link.firewall == Firewall::RejectsUdp {
                return Some((error_time, DatagramError::PortClosed));
            }
            if bytes.len() > link.max_datagram_bytes {
                let error = DatagramError::TooBig { max_bytes: link.max_datagram_bytes };
                return link.reports_mtu.then_some((error_time, error));
            }
            if self.random.draw_bool(link.loss) {
                extra_delay += 3 * link.latency;
            }
            if !link.jitter.is_zero() {
                extra_delay += link.jitter * self.random.draw_integer(0..=100) as u32 / 100;
            }
        }
        let arrival_time = self.transmit_packet(nodes, DATAGRAM_HEADER_BYTES + bytes.len())? + extra_delay;
        if self.restarts.replay_probability > 0.0 && self.random.draw_bool(self.restarts.replay_probability) {
            self.machines[nodes[1]].replays.push((sender, bytes.to_vec()));
        }
        let Some(port) = self.find_port(nodes[1]) else { return Some((error_time, DatagramError::PortClosed)) };
        let queues = &mut port.lock().datagrams;
        let index = sender % queues.len();
        if queues[index].len() < MAX_QUEUED_DATAGRAMS {
            queues[index].insert(arrival_time, (to_address(sender), bytes.to_vec()));
        }
        None
    }
}
