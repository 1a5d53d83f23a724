//! A host and its clients, on a network that delivers each datagram and record in the next step of a millisecond.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::raw_endpoint::RawEndpoint;
use crate::io::SessionKey;
use crate::link::LinkEvent;
use crate::link::{ChannelKey, LinkHandle};
use crate::packet::ChannelId;
use crate::{
    Config, ConnectionId, DatagramError, Entropy, IoEvent, NodeKey, PeerStatistics, RecordReader, SessionError,
    Statistics, Time, Transmit,
};

pub const HOST: usize = 0;
pub const CLIENT: usize = 1;

/// What a node's machine does with the incoming packets of one protocol.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Firewall {
    Accept,
    Drop,
    Reject,
}

pub struct TestNode {
    pub transport: RawEndpoint,
    pub address: SocketAddr,
    pub udp: Firewall,
    pub tcp: Firewall,
    pub is_paused: bool,
    pub message_bytes: usize,
    pub stream_bytes: usize,
    pub errors: Vec<SessionError>,
    pub status_change_count: usize,
    pub last_source_ip: Option<IpAddr>,
    /// The key of the session with each other node.
    pub keys: BTreeMap<usize, SessionKey>,
    pub inbox: Vec<(SocketAddr, Vec<u8>)>,
    /// Indexes into `Network::sockets`.
    connections: BTreeMap<ConnectionId, usize>,
    accept_queue: VecDeque<(SocketAddr, usize)>,
    is_accept_blocked: bool,
}

/// One end of a connection. The index of the other end differs in the lowest bit.
#[derive(Default)]
struct Socket {
    received: Vec<u8>,
    reader: RecordReader,
    is_writable: bool,
    is_shutdown_requested: bool,
    is_write_closed: bool,
    is_black_holed: bool,
    /// Its send buffer is full, and it receives no end of the connection.
    is_blocked: bool,
    written_bytes: usize,
}

#[derive(Default)]
pub struct Network {
    pub nodes: Vec<TestNode>,
    /// The host answers each call with this many bytes.
    pub reply_bytes: usize,
    pub datagram_count: usize,
    pub datagram_bytes: usize,
    /// The indexes of the datagrams to drop, counting all directions.
    pub lost_indexes: Vec<usize>,
    /// Larger datagrams are dropped and counted.
    pub max_datagram_bytes: Option<usize>,
    pub oversized_count: usize,
    /// With a value, nodes use segmentation offload, and the path treats each batch of several datagrams so.
    pub batch_firewall: Option<Firewall>,
    pub batch_count: usize,
    pub dial_count: usize,
    /// The most bytes that a node reads from one connection in a millisecond.
    pub max_read_bytes: Option<usize>,
    /// What happens to a connection once one end has written more than this many bytes.
    pub connection_fault: Option<(usize, Firewall)>,
    /// The datagrams that were marked `is_peer_silent`.
    pub silent_datagram_count: usize,
    now: Time,
    ids: Vec<crate::NodeId>,
    sockets: Vec<Socket>,
    channel_count: u64,
}

fn create_key(index: usize) -> NodeKey {
    NodeKey::from_bytes(crate::crypto::derive_secret(&[0; 32], "test", &index.to_be_bytes()))
}

fn compute_clock_offset(index: usize) -> Duration {
    Duration::from_millis(37) * index as u32
}

impl Network {
    /// Creates a host and one client with an established, quiet session.
    pub fn create_pair(reply_bytes: usize) -> Self {
        Self { reply_bytes, ..Self::create_star(&Config::default(), 1) }
    }

    pub fn create_star(host_config: &Config, client_count: usize) -> Self {
        let mut network = Self::default();
        network.add_node(host_config, true);
        for _ in 0..client_count {
            let client = network.add_node(&Config::default(), true);
            network.connect(client, HOST);
        }
        network.run_for(3);
        (1..=client_count).for_each(|client| network.link(client, HOST).probe());
        network.run_for(3);
        (network.datagram_count, network.datagram_bytes, network.silent_datagram_count) = (0, 0, 0);
        network
    }

    pub fn add_node(&mut self, config: &Config, is_listening: bool) -> usize {
        let index = self.nodes.len();
        let (key, address) = (create_key(index), SocketAddr::from(([127, 1, (index >> 8) as u8, index as u8], 7400)));
        let (addresses, entropy) =
            (Vec::from_iter(is_listening.then_some(address.into())), Entropy::from_seed(*key.id().as_bytes()));
        self.nodes.push(TestNode {
            transport: RawEndpoint::new(
                key,
                addresses,
                config.clone(),
                entropy,
                self.now + compute_clock_offset(index),
            ),
            address,
            udp: Firewall::Accept,
            tcp: Firewall::Accept,
            is_paused: false,
            message_bytes: 0,
            stream_bytes: 0,
            errors: Vec::new(),
            status_change_count: 0,
            last_source_ip: None,
            keys: BTreeMap::new(),
            inbox: Vec::new(),
            connections: BTreeMap::new(),
            accept_queue: VecDeque::new(),
            is_accept_blocked: false,
        });
        self.ids.push(create_key(index).id());
        index
    }

    pub fn connect(&mut self, client: usize, host: usize) {
        self.connect_at(client, host, &[self.nodes[host].address.into()]);
    }

    pub fn connect_at(&mut self, client: usize, host: usize, addresses: &[crate::Address]) {
        let node = &mut self.nodes[client];
        node.keys.insert(host, node.transport.start_session(self.ids[host], addresses));
    }

    pub fn link(&mut self, index: usize, peer: usize) -> LinkHandle<'_> {
        let node = &mut self.nodes[index];
        node.transport.link(node.keys[&peer])
    }

    pub fn statistics(&self, index: usize) -> Statistics {
        self.nodes[index].transport.statistics()
    }

    pub fn peer_statistics(&self, index: usize, peer: usize) -> PeerStatistics {
        let node = &self.nodes[index];
        node.transport.get_link(node.keys[&peer]).unwrap().statistics(&node.transport.0.transport)
    }

    pub fn set_firewall(&mut self, index: usize, udp: Firewall, tcp: Firewall) {
        (self.nodes[index].udp, self.nodes[index].tcp) = (udp, tcp);
    }

    pub fn kill_node(&mut self, index: usize) {
        self.set_firewall(index, Firewall::Reject, Firewall::Reject);
        self.nodes[index].is_paused = true;
        self.nodes[index].connections.values().for_each(|&socket| self.sockets[socket].is_write_closed = true);
    }

    pub fn close_connections(&mut self) {
        self.sockets.iter_mut().for_each(|socket| socket.is_write_closed = true);
    }

    /// Resets the `index`th connection that was dialled, or drops its bytes from now on.
    pub fn break_connection(&mut self, index: usize, fault: Firewall) {
        for socket in &mut self.sockets[2 * index..][..2] {
            (socket.is_write_closed, socket.is_black_holed) = (fault == Firewall::Reject, true);
            socket.received.clear();
        }
    }

    /// Drops all packets of the `index`th connection, whose dialer has filled its send buffer.
    pub fn block_connection(&mut self, index: usize) {
        self.break_connection(index, Firewall::Drop);
        self.sockets[2 * index].is_blocked = true;
    }

    /// Drops the connections that node `index` has not accepted, and sends their dialers no reset.
    pub fn drop_accept_queue(&mut self, index: usize) {
        self.nodes[index].accept_queue.clear();
    }

    /// Returns the bytes that were written to each connection, in both directions.
    pub fn list_written_bytes(&self) -> Vec<usize> {
        self.sockets.chunks(2).map(|ends| ends[0].written_bytes + ends[1].written_bytes).collect()
    }

    pub fn send_message(&mut self, sender: usize, receiver: usize, length: usize) -> u64 {
        self.link(sender, receiver).write_message(|output| output.extend(vec![0; length]))
    }

    pub fn call_and_run(&mut self, duration_ms: u64) {
        self.send_message(CLIENT, HOST, 4);
        self.run_for(duration_ms);
    }

    /// Opens a stream and writes its first `length` bytes.
    pub fn start_stream(&mut self, sender: usize, receiver: usize, length: usize) -> ChannelId {
        self.channel_count += 1;
        let channel = ChannelId(self.channel_count);
        self.link(receiver, sender).open_channel(ChannelKey::Recv(channel));
        self.link(sender, receiver).open_channel(ChannelKey::Send(channel));
        self.link(sender, receiver).write_channel(channel, vec![0; length].into());
        channel
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            for index in (0..self.nodes.len()).rev() {
                if !self.nodes[index].is_paused {
                    self.run_node(index);
                }
            }
        }
    }

    /// Returns the elapsed milliseconds.
    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) -> u64 {
        for elapsed_ms in 0..100_000 {
            if condition(self) {
                return elapsed_ms;
            }
            self.run_for(1);
        }
        panic!("the condition is still false after 100 s");
    }

    pub fn run_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.transport.set_time(self.now + compute_clock_offset(index));
        for (source, mut datagram) in std::mem::take(&mut node.inbox) {
            node.transport.handle_datagram_at(source, Some(node.address.ip()), self.now, &mut datagram);
        }
        self.read_connections(index);
        if self.nodes[index]
            .transport
            .next_deadline()
            .is_some_and(|deadline| deadline <= self.nodes[index].transport.now())
        {
            self.nodes[index].transport.handle_timeout(usize::MAX);
        }
        loop {
            self.handle_events(index);
            while let Some(job) = self.nodes[index].transport.poll_handshake() {
                self.nodes[index].transport.finish_handshake(job.run());
            }
            self.handle_events(index);
            self.send_datagrams(index);
            while let Some(event) = self.nodes[index].transport.poll_io_event() {
                self.handle_io_event(index, &event);
            }
            self.write_connections(index);
            if !self.nodes[index].transport.has_work() {
                return;
            }
        }
    }

    fn handle_events(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        while let Some((key, event)) = node.transport.poll_link_event() {
            match event {
                LinkEvent::Established(_) => {
                    let node_id = node.transport.get_peer_id(key);
                    node.keys.insert(self.ids.iter().position(|&id| id == node_id).unwrap(), key);
                }
                LinkEvent::Data(ChannelId::MESSAGES, bytes) => {
                    node.message_bytes += bytes.len();
                    if index == HOST {
                        node.transport.link(key).write_message(|output| output.extend(vec![0; self.reply_bytes]));
                    }
                }
                LinkEvent::Data(_, bytes) => node.stream_bytes += bytes.len(),
                LinkEvent::PortClosed(peer) => node.errors.push(SessionError::PortClosed(peer)),
                LinkEvent::StatusChanged => node.status_change_count += 1,
                LinkEvent::Closed(error) => node.errors.push(error),
                LinkEvent::Refused(..) => panic!("a raw endpoint accepts any credential"),
                LinkEvent::Confirmed
                | LinkEvent::DialBackNeeded { .. }
                | LinkEvent::NameNeeded
                | LinkEvent::Segment(_)
                | LinkEvent::BacklogReduced => {}
            }
        }
    }

    fn send_datagrams(&mut self, index: usize) {
        let mut buffer = Vec::new();
        let max_segments = if self.batch_firewall.is_some() { 64 } else { 1 };
        while let Some(transmit) = self.nodes[index].transport.poll_datagram(&mut buffer, max_segments) {
            let is_batch = transmit.segment_size < transmit.length;
            self.batch_count += usize::from(is_batch);
            if !is_batch || self.batch_firewall == Some(Firewall::Accept) {
                for datagram in buffer.chunks(transmit.segment_size) {
                    self.send_datagram(index, &transmit, datagram.to_vec());
                }
            }
            buffer.clear();
        }
    }

    fn send_datagram(&mut self, index: usize, transmit: &Transmit, datagram: Vec<u8>) {
        let (source, is_lost) = (self.nodes[index].address, self.lost_indexes.contains(&self.datagram_count));
        self.datagram_count += 1;
        self.silent_datagram_count += usize::from(transmit.is_peer_silent);
        self.datagram_bytes += datagram.len();
        self.nodes[index].last_source_ip = transmit.source_ip;
        match self.nodes.iter_mut().find(|node| node.address == transmit.destination && !is_lost) {
            _ if self.max_datagram_bytes.is_some_and(|max_bytes| datagram.len() > max_bytes) => {
                self.oversized_count += 1
            }
            Some(TestNode { udp: Firewall::Accept, inbox, .. }) => inbox.push((source, datagram)),
            Some(TestNode { udp: Firewall::Reject, .. }) => {
                self.nodes[index].transport.handle_datagram_error(transmit.destination, DatagramError::PortClosed);
            }
            _ => {}
        }
    }

    fn handle_io_event(&mut self, index: usize, event: &IoEvent) -> Option<()> {
        let node = &mut self.nodes[index];
        match *event {
            IoEvent::Connect { connection, address } => self.dial(index, connection, address),
            IoEvent::Writable(id) => self.sockets[*node.connections.get(&id)?].is_writable = true,
            IoEvent::Shutdown(id) => self.sockets[*node.connections.get(&id)?].is_shutdown_requested = true,
            IoEvent::Abort(id) => self.sockets[node.connections.remove(&id)?].is_write_closed = true,
            IoEvent::AcceptReady => node.is_accept_blocked = false,
            IoEvent::Resolve { .. } => unreachable!("test nodes have IP addresses"),
        }
        Some(())
    }

    fn dial(&mut self, index: usize, id: ConnectionId, address: SocketAddr) {
        let (source, socket) = (self.nodes[index].address, self.sockets.len());
        self.dial_count += 1;
        match self.nodes.iter_mut().find(|node| node.address == address) {
            Some(TestNode { tcp: Firewall::Accept, accept_queue, .. }) => {
                accept_queue.push_back((source, socket ^ 1));
                self.sockets.resize_with(socket + 2, Socket::default);
                self.nodes[index].connections.insert(id, socket);
                self.nodes[index].transport.connection(id).handle_connected();
            }
            Some(TestNode { tcp: Firewall::Reject, .. }) => {
                self.nodes[index].transport.connection(id).handle_disconnected(true)
            }
            _ => {}
        }
    }

    fn read_connections(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        while let Some(&(source, socket)) = node.accept_queue.front().filter(|_| !node.is_accept_blocked) {
            match node.transport.accept_connection(source) {
                Some(id) => _ = (node.connections.insert(id, socket), node.accept_queue.pop_front()),
                None => node.is_accept_blocked = true,
            }
        }
        node.connections.retain(|&id, &mut socket| {
            let (is_ended, socket) = (self.sockets[socket ^ 1].is_write_closed, &mut self.sockets[socket]);
            let length = socket.received.len().min(self.max_read_bytes.unwrap_or(usize::MAX));
            let is_ended = is_ended && length == socket.received.len() && !socket.is_blocked;
            if length > 0 {
                socket.reader.prepare_buffer().extend(socket.received.drain(..length));
                node.transport.connection(id).handle_records(&mut socket.reader);
            }
            if is_ended {
                socket.is_write_closed = true;
                node.transport.connection(id).handle_disconnected(false);
            }
            !is_ended
        });
    }

    fn write_connections(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        for (&id, &socket) in &node.connections {
            if !self.sockets[socket].is_blocked && std::mem::take(&mut self.sockets[socket].is_writable) {
                let mut record_count = 0;
                while let Some(record) = node.transport.connection(id).poll_record() {
                    record_count += 1;
                    assert!(record_count < 2000, "a connection yields records without end");
                    let (bytes, written_bytes) =
                        (record.seal(&mut Vec::new()).to_vec(), self.sockets[socket].written_bytes);
                    self.sockets[socket].written_bytes += bytes.len();
                    match self.connection_fault.filter(|&(max_bytes, _)| written_bytes + bytes.len() > max_bytes) {
                        _ if self.sockets[socket].is_black_holed => {}
                        Some((_, Firewall::Drop)) => {}
                        Some((_, Firewall::Reject)) => {
                            [socket, socket ^ 1].into_iter().for_each(|end| self.sockets[end].is_write_closed = true)
                        }
                        _ => self.sockets[socket ^ 1].received.extend(bytes),
                    }
                }
            }
            self.sockets[socket].is_write_closed |= self.sockets[socket].is_shutdown_requested;
        }
    }
}
