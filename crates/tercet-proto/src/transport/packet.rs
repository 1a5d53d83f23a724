//! Packet headers and the frames inside a sealed packet. `docs/protocol.md` describes the layout.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use crate::crypto::Tag;
use crate::wire::{Wire, wire_enum, wire_struct};
use crate::{ConnectionId, SessionError, SessionId, Time};

pub(crate) const PROTOCOL_VERSION: u8 = 3;

/// The cleartext start of a packet. `Initiation` and `VersionMismatch` keep their layout in every version.
pub(super) enum Header<'a> {
    /// Followed by an `InitiationBody` and a tag.
    Initiation {
        version: u8,
        session: SessionId,
    },
    /// May be followed by a sealed packet.
    Response {
        session: SessionId,
        noise_message: &'a [u8],
    },
    Retry {
        session: SessionId,
        delay: Duration,
        tag: Tag,
    },
    VersionMismatch {
        version: u8,
        session: SessionId,
    },
    Reset {
        token: Tag,
    },
    /// Followed by the ciphertext of a `Timestamp` and frames.
    Sealed(SealedHeader),
}

wire_enum!(Header<'a> {
    1 => Initiation { version, session },
    2 => Response { session, noise_message },
    3 => Retry { session, delay, tag },
    4 => VersionMismatch { version, session },
    5 => Reset { token },
    6 => Sealed(header),
});

#[derive(Clone, Copy)]
pub(super) struct SealedHeader {
    pub session: SessionId,
    /// Authenticated, so that a datagram cannot be replayed to claim a connection.
    pub path: PathKind,
    pub number: u64,
}

wire_struct!(SealedHeader { session, path, number });

/// Returns the session that a sealed packet names, without authenticating it.
pub(crate) fn peek_session(mut packet: &[u8]) -> Option<SessionId> {
    if let Ok(Header::Sealed(header)) = Header::decode(&mut packet) { Some(header.session) } else { None }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathKind {
    Datagram,
    Connection,
}

wire_enum!(PathKind { 0 => Datagram, 1 => Connection });

/// Where a packet came from, and so where a direct answer goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub address: SocketAddr,
    pub connection: Option<ConnectionId>,
}

#[allow(dead_code)]
impl Source {
    pub fn datagram(address: SocketAddr) -> Self {
        Self { address, connection: None }
    }

    pub fn connection(address: SocketAddr, id: ConnectionId) -> Self {
        Self { address, connection: Some(id) }
    }

    pub fn path(self) -> PathKind {
        if self.connection.is_some() { PathKind::Connection } else { PathKind::Datagram }
    }
}

pub(super) struct Timestamp {
    /// The sender's clock.
    pub sent_at: Time,
    /// The receiver's latest `sent_at`, advanced by the time for which the sender held it.
    pub echo: Option<Time>,
}

wire_struct!(Timestamp { sent_at, echo });

pub(super) enum Frame {
    /// The rest of the packet is ignored.
    Padding,
    /// Followed by `length` bytes.
    Data(SegmentHeader),
    Ack(Ack),
    Ping(u64),
    Pong(u64),
    /// The responder needs a connection and cannot dial.
    DialRequest,
    /// The initiator cannot dial either.
    DialFailed,
    Close(SessionError),
    /// The pending acknowledgements may wait for the deferral period.
    DeferAck,
}

/// An upper bound of an encoded `Data` or `Ack` frame, without the data.
pub(super) const MAX_FRAME_BYTES: usize = 31;

wire_enum!(Frame {
    0 => Padding,
    1 => Data(header),
    2 => Ack(ack),
    3 => Ping(token),
    4 => Pong(token),
    5 => DialRequest,
    6 => DialFailed,
    7 => Close(error),
    8 => DeferAck,
});

pub(super) struct Ack {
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
pub(super) struct SegmentHeader {
    pub channel: ChannelId,
    pub offset: u64,
    pub length: usize,
}

wire_struct!(SegmentHeader { channel, offset, length });

/// Received bytes of a channel.
pub(super) struct Segment {
    pub channel: ChannelId,
    pub offset: u64,
    pub bytes: Bytes,
}
