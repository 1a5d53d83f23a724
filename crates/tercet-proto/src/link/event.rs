//! What links and handshakes report to the RPC layer.

use bytes::Bytes;

use crate::handshake::{Initiation, SessionInfo};
use crate::identity::Incarnation;
use crate::io::SessionKey;
use crate::packet::{ChannelId, Segment};
use crate::{NodeId, PeerDescription, SessionError, Time};

pub(crate) enum TransportEvent {
    /// A first message whose credential the RPC layer must look up for `admit_initiation`.
    Initiation(Box<Initiation>),
    Established(SessionKey, NodeId, Box<SessionInfo>),
    /// The initiator's first sealed packet has arrived, so its first message was not a replay.
    Confirmed(SessionKey),
    /// The host, in this incarnation and at this time, did not accept the credential. The session has ended.
    Refused(SessionKey, Incarnation, Time),
    /// The next bytes of a channel.
    Data {
        session: SessionKey,
        channel: ChannelId,
        bytes: Bytes,
    },
    /// Bytes were sent or acknowledged.
    BacklogReduced(SessionKey),
    /// `is_suspect` or `slot_wait_start` changed, or a transfer scheduler has granted an allowance.
    StatusChanged(SessionKey),
    /// The peer's port has stayed closed. It repeats with each refused dial; the session continues.
    PortClosed(SessionKey, Box<PeerDescription>),
    /// The session ended for good. Its peer's last packet arrived at `last_arrival`.
    Ended {
        session: SessionKey,
        error: SessionError,
        last_arrival: Time,
    },
}

/// Work for `Transport::poll_event`, in order of arrival.
pub(crate) enum Input {
    Event(TransportEvent),
    /// Bytes of a stream, whose channel an earlier event may still have to open.
    Segment(SessionKey, Segment),
    Close(SessionKey, SessionError),
}
