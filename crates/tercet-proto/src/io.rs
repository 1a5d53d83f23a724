//! The values that an endpoint exchanges with its driver's sockets.

use std::net::{IpAddr, SocketAddr};

use slotmap::{KeyData, new_key_type};

use crate::wire::{Malformed, Wire, wire_via};

/// One node's random name for a session. Each packet carries the name that its receiver chose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionId(pub(crate) u64);

wire_via!(SessionId, [u8; 8], |id: &SessionId| id.0.to_be_bytes(), |bytes| Some(Self(u64::from_be_bytes(bytes))));

impl SessionId {
    /// Returns the index of the partition that has chosen the name.
    pub(crate) fn get_partition(self) -> u8 {
        self.0.to_be_bytes()[0]
    }
}

new_key_type! {
    /// The dense, local index of a session. It stays reserved until the partition removes the session.
    pub(crate) struct SessionKey;
}

impl SessionKey {
    /// The first key of a slot map.
    pub const LOOPBACK: Self = Self(KeyData::from_ffi(1 << 32 | 1));
}

/// Returns the partition that must handle `packet`, of which the first 11 bytes suffice, or `None` if each one must.
pub fn select_partition(packet: &[u8], partition_count: usize) -> Option<usize> {
    let index = match packet.first() {
        // The initiator's node ID selects the partition of a first message, so that its copies meet.
        Some(1) => 10,
        // A reset names no session.
        Some(5) => return None,
        // The session ID of a version mismatch follows the version.
        Some(4) => 2,
        _ => 1,
    };
    Some(packet.get(index).map_or(0, |&byte| usize::from(byte) % partition_count))
}

/// Returns the partition that `select_partition` chooses for the first messages of `initiator`.
pub fn select_accepting_partition(initiator: crate::NodeId, partition_count: u8) -> u8 {
    initiator.as_bytes()[0] % partition_count
}

/// A TCP connection. IDs increase and are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub(crate) u64);

/// Datagrams for one destination that were appended to a buffer.
#[derive(Clone, Copy, Debug)]
pub struct Transmit {
    /// The receiver.
    pub destination: SocketAddr,
    /// The local address to send from, if the socket has several and the receiver expects this one.
    pub source_ip: Option<IpAddr>,
    /// The number of bytes appended.
    pub length: usize,
    /// The size of each datagram; the last one may be shorter.
    pub segment_size: usize,
    /// The receiver does not answer yet, or no longer. The kernel may hold datagrams that cannot leave, so the driver should drop
    /// these before they fill the socket's send buffer.
    pub is_peer_silent: bool,
}

impl Transmit {
    /// Describes one datagram of `length` bytes.
    pub fn new(destination: SocketAddr, length: usize) -> Self {
        Self { destination, source_ip: None, length, segment_size: length, is_peer_silent: false }
    }

    /// Describes a first message, whose receiver may not exist.
    pub fn unanswered(destination: SocketAddr, length: usize) -> Self {
        Self { is_peer_silent: true, ..Self::new(destination, length) }
    }
}

/// A report from the network or the kernel about a datagram that was sent. It is not authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramError {
    /// No process receives at the destination, or a firewall rejects UDP.
    PortClosed,
    /// The datagram exceeds the path's MTU.
    TooBig {
        /// The largest UDP payload that fits, or 0 if the report does not say.
        max_bytes: usize,
    },
}

/// An operation that the driver must perform.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IoEvent {
    /// Dial `address`, then call `handle_connected` or `handle_disconnected`.
    Connect {
        /// The new connection.
        connection: ConnectionId,
        /// The address to dial.
        address: SocketAddr,
    },
    /// Call `poll_record` until it returns `None`.
    Writable(ConnectionId),
    /// Write the remaining records, shut down the write half, read until the end of the stream,
    /// then call `handle_disconnected`.
    Shutdown(ConnectionId),
    /// Drop the socket. The endpoint has already forgotten the connection.
    Abort(ConnectionId),
    /// Call `accept_connection` again.
    AcceptReady,
    /// Resolve a host name, then call `handle_resolved`.
    Resolve {
        /// The session that waits for the addresses.
        session: SessionId,
        /// The DNS name.
        host: String,
        /// The port of the resulting addresses.
        port: u16,
    },
}
