//! The simulated network: addresses, links and datagrams. TCP is in [`tcp`].

pub mod tcp;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tercet_proto::DatagramError;

use crate::random::Random;
use crate::scenario::{NetworkSettings, Scenario};
use crate::timeline::{Event, Timeline};

pub const PORT: u16 = 7000;

pub enum NetworkEvent {
    Datagram { node: usize, datagram: Datagram },
    Syn(tcp::SocketId),
    IcmpError { node: usize, destination: SocketAddr, error: DatagramError },
}

#[derive(Clone)]
pub struct Datagram {
    pub source: SocketAddr,
    pub bytes: Vec<u8>,
}

/// The state of one node's kernel.
pub struct Interface {
    pub address: SocketAddr,
    pub is_running: bool,
    pub is_listening: bool,
    pub rejects_until: Duration,
    pub datagrams: VecDeque<Datagram>,
    pub errors: Vec<(SocketAddr, DatagramError)>,
    pub backlog: VecDeque<tcp::SocketId>,
    is_udp_blocked: bool,
}

/// One direction between two nodes.
#[derive(Clone, Default)]
pub struct Link {
    pub udp_blocked_until: Duration,
    pub tcp_blocked_until: Duration,
    /// The route drops datagrams that exceed [`NetworkSettings::reduced_datagram_bytes`].
    pub is_mtu_reduced: bool,
    latency: Duration,
}

pub struct Network {
    pub settings: NetworkSettings,
    pub interfaces: Vec<Interface>,
    /// Indexed by sender, then receiver.
    pub links: Vec<Vec<Link>>,
    /// The arrival time of the last replayed datagram.
    pub last_replay_time: Duration,
    /// The arrival time, sender and receiver of each replayed datagram that passes a block.
    pub block_crossings: Vec<(Duration, [usize; 2])>,
    sockets: Vec<tcp::Socket>,
    random: Random,
}

impl Network {
    pub fn new(scenario: &Scenario, mut random: Random) -> Self {
        let settings = scenario.network;
        let interfaces = scenario.nodes.iter().zip(10..).map(|(node, host_number)| Interface {
            address: ([192, 0, 2, host_number], PORT).into(),
            is_running: false,
            is_listening: false,
            rejects_until: Duration::ZERO,
            errors: Vec::new(),
            datagrams: VecDeque::new(),
            backlog: VecDeque::new(),
            is_udp_blocked: node.is_udp_blocked,
        });
        let mut links = vec![vec![Link::default(); scenario.nodes.len()]; scenario.nodes.len()];
        for link in links.iter_mut().flatten() {
            link.latency = random.draw_duration(settings.max_latency / 16..=settings.max_latency);
        }
        let interfaces = interfaces.collect();
        Self {
            settings,
            interfaces,
            links,
            last_replay_time: Duration::ZERO,
            block_crossings: Vec::new(),
            sockets: Vec::new(),
            random,
        }
    }

    pub fn limit_latency(&mut self, max_latency: Duration) {
        self.links.iter_mut().flatten().for_each(|link| link.latency = link.latency.min(max_latency));
    }

    pub fn send_datagram(&mut self, timeline: &mut Timeline, sender: usize, destination: SocketAddr, bytes: &[u8]) {
        let Some(node) = self.find_node(destination) else { return };
        let (link, impairments) = (&self.links[sender][node], self.settings.impairments);
        let max_bytes = self.settings.reduced_datagram_bytes;
        let is_rejected = self.interfaces[sender].is_udp_blocked
            || self.interfaces[node].is_udp_blocked
            || timeline.now < self.interfaces[node].rejects_until;
        let is_too_big = link.is_mtu_reduced && bytes.len() > max_bytes;
        let is_dropped = timeline.now < link.udp_blocked_until || self.random.draw_bool(impairments.loss);
        let is_closed = !self.interfaces[node].is_running && !timeline.now.is_zero();
        if self.settings.has_icmp && !is_dropped && (is_rejected || is_too_big || is_closed) {
            let error = if is_too_big { DatagramError::TooBig { max_bytes } } else { DatagramError::PortClosed };
            let event = Event::Network(NetworkEvent::IcmpError { node: sender, destination, error });
            timeline.schedule_event(timeline.now + 2 * link.latency, event);
        }
        let is_lost = is_rejected || is_too_big || is_dropped;
        let suffix = if is_lost { ", lost" } else { "" };
        timeline.write_trace(sender, format_args!("  udp: {} bytes to n{node}{suffix}", bytes.len()));

        let mut datagram = Datagram { source: self.interfaces[sender].address, bytes: bytes.to_vec() };
        let arrival_time = timeline.now + link.latency;
        // A lost datagram can be replayed too, which delays it arbitrarily.
        if self.random.draw_bool(impairments.replay) {
            self.replay_datagram(timeline, sender, node, datagram.clone());
        }
        if is_lost {
            return;
        }
        if self.random.draw_bool(impairments.corruption) {
            flip_bit(&mut self.random, &mut datagram.bytes);
        }
        let copy_count = 1 + usize::from(self.random.draw_bool(impairments.duplication));
        for datagram in std::iter::repeat_n(datagram, copy_count) {
            let mut time = arrival_time;
            if self.random.draw_bool(impairments.reordering) {
                time += self.random.draw_delay(8 * self.settings.max_latency);
            }
            timeline.schedule_event(time, Event::Network(NetworkEvent::Datagram { node, datagram }));
        }
    }

    /// Applies `event` to a kernel, and returns the node whose process has input.
    pub fn handle_event(&mut self, timeline: &mut Timeline, event: NetworkEvent) -> usize {
        match event {
            NetworkEvent::Datagram { node, datagram } => {
                self.interfaces[node].datagrams.push_back(datagram);
                node
            }
            NetworkEvent::IcmpError { node, destination, error } => {
                self.interfaces[node].errors.push((destination, error));
                node
            }
            NetworkEvent::Syn(socket) => self.receive_syn(timeline, socket),
        }
    }

    /// Delivers a copy after the original, sometimes with another source or to another node.
    fn replay_datagram(&mut self, timeline: &mut Timeline, sender: usize, mut node: usize, mut datagram: Datagram) {
        let other_node = self.random.draw_integer(0..=self.interfaces.len() - 1);
        match self.random.draw_integer(0..=7) {
            0 => node = other_node,
            1 | 2 => datagram.source = self.interfaces[other_node].address,
            _ => {}
        }
        let time =
            timeline.now + self.random.draw_duration(10 * self.settings.max_latency..=self.settings.max_replay_delay);
        if time < self.links[sender][node].udp_blocked_until.max(self.interfaces[node].rejects_until) {
            self.block_crossings.push((time, [sender, node]));
        }
        self.last_replay_time = self.last_replay_time.max(time);
        timeline.schedule_event(time, Event::Network(NetworkEvent::Datagram { node, datagram }));
    }

    fn find_node(&self, address: SocketAddr) -> Option<usize> {
        self.interfaces.iter().position(|interface| interface.address == address)
    }
}

fn flip_bit(random: &mut Random, bytes: &mut [u8]) {
    if let Some(index) = random.draw_index(bytes.len()) {
        bytes[index] ^= 1 << random.draw_integer(0..=7);
    }
}
