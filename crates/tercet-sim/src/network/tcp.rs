//! TCP as an application observes it: ordered bytes, backpressure, half-close, resets and silent peers.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use super::{Network, NetworkEvent, flip_bit};
use crate::timeline::{Event, Timeline};

/// One end of a connection. The two ends have adjacent indexes.
#[derive(Clone, Copy, Debug)]
pub struct SocketId(usize);

impl SocketId {
    fn peer(self) -> Self {
        Self(self.0 ^ 1)
    }
}

pub enum Segment {
    Established,
    Data(Vec<u8>),
    End,
    Reset,
    /// The answer to a dial of a closed port.
    Refused,
}

#[derive(Default)]
pub(super) struct Socket {
    node: usize,
    /// The segments in transit to this socket or unread, with their arrival times.
    incoming: VecDeque<(Duration, Segment)>,
    incoming_bytes: usize,
    is_closed: bool,
    /// No further segment reaches it.
    is_black_holed: bool,
}

impl Network {
    pub fn dial_address(&mut self, timeline: &mut Timeline, node: usize, address: SocketAddr) -> SocketId {
        let socket = SocketId(self.sockets.len());
        let listener = self.find_node(address);
        self.sockets.extend([node, listener.unwrap_or(node)].map(|node| Socket { node, ..Socket::default() }));
        if listener.is_some() {
            let event = Event::Network(NetworkEvent::Syn(socket.peer()));
            timeline.schedule_event(self.compute_arrival_time(timeline, socket), event);
        } else {
            self.send_segment(timeline, socket.peer(), Segment::Reset);
        }
        socket
    }

    /// Returns the address of the end that dialled `socket`, which has an ephemeral port.
    pub fn find_source_address(&self, socket: SocketId) -> SocketAddr {
        let address = self.interfaces[self.sockets[socket.peer().0].node].address;
        SocketAddr::new(address.ip(), 0x8000 | socket.0 as u16)
    }

    pub fn is_writable(&self, socket: SocketId) -> bool {
        self.sockets[socket.peer().0].incoming_bytes < self.settings.socket_buffer_bytes
    }

    /// Sends `bytes`, sometimes as two segments.
    pub fn write_bytes(&mut self, timeline: &mut Timeline, socket: SocketId, bytes: &[u8]) {
        let split_index = if self.random.draw_bool(0.2) { self.random.draw_integer(0..=bytes.len()) } else { 0 };
        for part in [&bytes[..split_index], &bytes[split_index..]].into_iter().filter(|part| !part.is_empty()) {
            self.send_segment(timeline, socket, Segment::Data(part.to_vec()));
        }
    }

    pub fn send_segment(&mut self, timeline: &mut Timeline, sender: SocketId, segment: Segment) {
        let earliest_time = self.compute_arrival_time(timeline, sender);
        let receiver = &mut self.sockets[sender.peer().0];
        if receiver.is_black_holed {
            return;
        }
        if receiver.is_closed {
            if !matches!(segment, Segment::Reset | Segment::Refused) {
                self.send_segment(timeline, sender.peer(), Segment::Reset);
            }
            return;
        }
        if let Segment::Data(bytes) = &segment {
            receiver.incoming_bytes += bytes.len();
        }
        let time = receiver.incoming.back().map_or(earliest_time, |(previous, _)| earliest_time.max(*previous));
        receiver.incoming.push_back((time, segment));
        timeline.schedule_event(time, Event::WakeNode(receiver.node));
    }

    /// Returns the first `length` unread bytes once they have arrived, or fewer if the connection has ended.
    pub fn peek_bytes(&self, timeline: &Timeline, socket: SocketId, length: usize) -> Option<Vec<u8>> {
        let mut prefix = Vec::new();
        for (_, segment) in self.sockets[socket.0].incoming.iter().take_while(|(time, _)| *time <= timeline.now) {
            let Segment::Data(bytes) = segment else { return Some(prefix) };
            prefix.extend(bytes.iter().take(length - prefix.len()));
            if prefix.len() == length {
                return Some(prefix);
            }
        }
        None
    }

    pub fn read_segment(&mut self, timeline: &mut Timeline, socket: SocketId) -> Option<Segment> {
        let was_full = !self.is_writable(socket.peer());
        let receiver = &mut self.sockets[socket.0];
        let (_, segment) = receiver.incoming.pop_front_if(|(time, _)| *time <= timeline.now)?;
        if let Segment::Data(bytes) = &segment {
            receiver.incoming_bytes -= bytes.len();
        }
        if was_full {
            timeline.schedule_event(timeline.now, Event::WakeNode(self.sockets[socket.peer().0].node));
        }
        Some(segment)
    }

    /// Closes `socket`. As on Linux, unread input causes a reset, which discards the output in transit.
    pub fn close_socket(&mut self, timeline: &mut Timeline, socket: SocketId) {
        let has_unread_input = self.sockets[socket.0].incoming_bytes > 0;
        self.discard_socket(socket);
        if has_unread_input {
            self.reset_peer(timeline, socket);
        } else {
            self.send_segment(timeline, socket, Segment::End);
        }
    }

    /// Closes `socket` without notifying its peer, as a power loss does.
    pub fn discard_socket(&mut self, socket: SocketId) {
        self.sockets[socket.0] = Socket { node: self.sockets[socket.0].node, is_closed: true, ..Socket::default() };
    }

    /// Resets each connection of `node`, in both directions.
    pub fn reset_connections(&mut self, timeline: &mut Timeline, node: usize) {
        for socket in (0..self.sockets.len()).map(SocketId) {
            if self.sockets[socket.0].node == node || self.sockets[socket.peer().0].node == node {
                self.reset_peer(timeline, socket);
            }
        }
    }

    /// Resets one open connection, or drops its unread and later bytes if `is_silent`.
    pub fn break_connection(&mut self, timeline: &mut Timeline, is_silent: bool) {
        let sockets = Vec::from_iter((0..self.sockets.len()).filter(|&index| !self.sockets[index].is_closed));
        let Some(last_index) = sockets.len().checked_sub(1) else { return };
        let socket = SocketId(sockets[self.random.draw_integer(0..=last_index)]);
        if is_silent {
            self.sockets[socket.0] =
                Socket { node: self.sockets[socket.0].node, is_black_holed: true, ..Socket::default() };
            timeline.schedule_event(timeline.now, Event::WakeNode(self.sockets[socket.peer().0].node));
        } else {
            self.reset_peer(timeline, socket);
            self.reset_peer(timeline, socket.peer());
        }
    }

    /// Flips one bit in each data segment that is in transit to `node`.
    pub fn corrupt_connections(&mut self, node: usize) {
        let sockets = self.sockets.iter_mut().filter(|socket| socket.node == node);
        for (_, segment) in sockets.flat_map(|socket| &mut socket.incoming) {
            if let Segment::Data(bytes) = segment {
                flip_bit(&mut self.random, bytes);
            }
        }
    }

    pub(super) fn receive_syn(&mut self, timeline: &mut Timeline, socket: SocketId) -> usize {
        let node = self.sockets[socket.0].node;
        if self.interfaces[node].is_listening && self.interfaces[node].rejects_until <= timeline.now {
            self.interfaces[node].backlog.push_back(socket);
            self.send_segment(timeline, socket, Segment::Established);
        } else {
            self.send_segment(timeline, socket, Segment::Refused);
        }
        node
    }

    fn reset_peer(&mut self, timeline: &mut Timeline, socket: SocketId) {
        let peer = &mut self.sockets[socket.peer().0];
        peer.incoming.clear();
        peer.incoming_bytes = 0;
        self.send_segment(timeline, socket, Segment::Reset);
    }

    /// A partition delays a segment, since the kernel retransmits it.
    fn compute_arrival_time(&self, timeline: &Timeline, sender: SocketId) -> Duration {
        let link = &self.links[self.sockets[sender.0].node][self.sockets[sender.peer().0].node];
        timeline.now.max(link.tcp_blocked_until) + link.latency
    }
}
