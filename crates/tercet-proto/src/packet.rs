//! Packet headers and the frames inside a sealed packet. `docs/protocol.md` describes the layout.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;

use crate::crypto::{TAG_BYTES, Tag};
use crate::wire::Wire;
use crate::wire::{define_wire_enum, wire_struct};
use crate::{ConnectionId, SessionError, SessionId, Time};

/// The UDP payload that fits IPv6's minimum MTU. Larger datagrams need a probe.
pub(crate) const BASE_DATAGRAM_BYTES: usize = 1232;
/// An upper bound of a sealed packet without `Data`, `Ack` and `Close` frames.
pub(crate) const MAX_CONTROL_PACKET_BYTES: usize = 91;

define_wire_enum! {
    /// The cleartext start of a session's packet. The other tags belong to the handshake.
    pub(crate) enum Header {
        5 => Reset { token: Tag },
        /// Followed by the ciphertext of a `Timestamp` and frames.
        6 => Sealed(header: SealedHeader),
    }
}

impl Header {
    pub fn is_handshake(packet: &[u8]) -> bool {
        !matches!(packet.first(), Some(5 | 6))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct SealedHeader {
    pub session: SessionId,
    /// Authenticated, so that a datagram cannot be replayed to claim a connection.
    pub path: PathKind,
    pub number: u64,
}

wire_struct!(SealedHeader { session, path, number });

impl SealedHeader {
    /// The least size of a sealed packet beyond its plaintext.
    pub const MIN_OVERHEAD_BYTES: usize = 11 + TAG_BYTES;

    /// Returns the size of its encoded [`Header`].
    pub fn len(self) -> usize {
        10 + count_integer_bytes(self.number)
    }
}

define_wire_enum! {
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(crate) enum PathKind {
        #[default]
        0 => Datagram,
        1 => Connection,
        /// A further connection, which carries only streams. Needs `Features::SECONDARY_CONNECTIONS`.
        2 => Secondary,
    }
}

/// Where a packet came from, and so where a direct answer goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub address: SocketAddr,
    /// The address at which a datagram arrived, if the socket has several.
    pub local_ip: Option<IpAddr>,
    pub connection: Option<ConnectionId>,
}

impl Source {
    pub fn datagram(address: SocketAddr) -> Self {
        Self { address, local_ip: None, connection: None }
    }

    pub fn connection(address: SocketAddr, id: ConnectionId) -> Self {
        Self { address, local_ip: None, connection: Some(id) }
    }

    pub fn path(self) -> PathKind {
        if self.connection.is_some() { PathKind::Connection } else { PathKind::Datagram }
    }
}

/// Datagrams of one source that lie next to one another, and are not handled yet.
#[derive(Default)]
pub(crate) struct DatagramBatch<'a> {
    contents: &'a mut [u8],
    segment_size: usize,
}

impl<'a> DatagramBatch<'a> {
    pub fn new(contents: &'a mut [u8], segment_size: usize) -> Self {
        Self { contents, segment_size: segment_size.max(1) }
    }

    pub fn pop(&mut self) -> Option<&'a mut [u8]> {
        self.contents.split_off_mut(..self.segment_size.min(self.contents.len())).filter(|packet| !packet.is_empty())
    }

    /// Removes the next datagram if it is a sealed packet of `session`.
    pub fn pop_sealed(&mut self, session: SessionId) -> Option<(SealedHeader, &'a mut [u8])> {
        match Header::decode(&mut &self.contents[..self.segment_size.min(self.contents.len())]) {
            Ok(Header::Sealed(header)) if header.session == session => Some((header, self.pop()?)),
            _ => None,
        }
    }
}

pub(crate) struct Timestamp {
    /// The sender's clock.
    pub sent_at: Time,
    /// The receiver's latest `sent_at`, advanced by the time for which the sender held it.
    pub echo: Option<Time>,
}

wire_struct!(Timestamp { sent_at, echo });

define_wire_enum! {
    pub(crate) enum Frame {
        /// The rest of the packet is ignored.
        0 => Padding,
        /// Followed by `length` bytes.
        1 => Data(header: SegmentHeader),
        2 => Ack(ack: Ack),
        3 => Ping(token: u64),
        4 => Pong(token: u64),
        /// Applies until a fresh datagram without it arrives.
        5 => Connection(signal: ConnectionSignal),
        /// Asks for frequent pings, which keep a NAT's mapping current. It lasts as `Connection` does.
        6 => KeepAlive,
        7 => Close(error: SessionError),
        /// The pending acknowledgements may wait for the deferral period.
        8 => DeferAck,
        /// The sender waits for the pending acknowledgements.
        9 => ImmediateAck,
        /// A padded ping whose `Pong` waits for the next packet.
        10 => SizeProbe(token: u64),
        /// The bytes of an incomplete packet are arriving on the connection.
        11 => Progress,
        /// The binary logarithm of the number of the sender's sessions, over which its peers spread their TCP probes.
        12 => LinkCount(log2: u8),
        /// The sender schedules its incoming transfers, so new ones must wait for credit. It lasts as `Connection` does.
        14 => Congested,
        /// Needs `Features::SECONDARY_CONNECTIONS`.
        16 => Secondary(signal: SecondarySignal),
        /// The sender's connection has retransmitted these further bytes. Needs `Features::PACING`.
        17 => Retransmitted(byte_count: u64),
        _ => Unknown,
    }
}

/// An upper bound of an encoded `Data` or `Ack` frame, without the data.
pub(crate) const MAX_FRAME_HEADER_BYTES: usize = 31;

define_wire_enum! {
    /// The sender's state in the negotiation of a connection.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(crate) enum ConnectionSignal {
        /// The initiator has bulk data.
        0 => SlotRequest,
        /// The sender has no free slot, so bulk data must use datagrams.
        1 => SlotRefusal,
        /// The responder has reserved a slot.
        2 => SlotGrant,
        /// The responder's datagrams get no answer, and it cannot dial.
        3 => DialRequest,
        /// The initiator's latest dial failed.
        4 => DialFailed,
    }
}

define_wire_enum! {
    /// A step in the opening of a secondary connection.
    #[derive(Clone, Copy)]
    pub(crate) enum SecondarySignal {
        /// From the node that has dialled the primary connection, on that one.
        0 => Request,
        /// From the node that has accepted the primary connection, on that one.
        1 => Grant(token: u64),
        /// The first frame of each node on the new connection.
        2 => Join(token: u64),
    }
}

pub(crate) struct Ack {
    pub channel: ChannelId,
    /// Every byte before this offset has arrived.
    pub offset: u64,
    /// The number of missing bytes between `offset` and later bytes that have arrived, or 0.
    pub gap: u64,
}

wire_struct!(Ack { channel, offset, gap });

/// A reliable, ordered byte sequence in one direction of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChannelId(pub u64);

impl ChannelId {
    /// The channel of RPC frames. It has priority over the stream channels, which it announces.
    pub const MESSAGES: Self = Self(0);
}

wire_struct!(ChannelId { 0 });

/// A byte range of a channel.
#[derive(Clone, Copy)]
pub(crate) struct SegmentHeader {
    pub channel: ChannelId,
    pub offset: u64,
    pub length: usize,
}

wire_struct!(SegmentHeader { channel, offset, length });

impl SegmentHeader {
    /// Returns the size of its `Data` frame, without the data.
    pub fn count_frame_bytes(self) -> usize {
        1 + [self.channel.0, self.offset, self.length as u64].into_iter().map(count_integer_bytes).sum::<usize>()
    }
}

fn count_integer_bytes(value: u64) -> usize {
    1 + (value | 1).ilog2() as usize / 7
}

/// Received bytes of a channel.
pub(crate) struct Segment {
    pub channel: ChannelId,
    pub offset: u64,
    pub bytes: Bytes,
}
