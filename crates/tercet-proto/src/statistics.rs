//! Table sizes and counters of a node.

use serde::{Deserialize, Serialize};

use crate::{Address, NodeId};

/// Defines structs whose values for the partitions of a node add up field by field.
macro_rules! define_totals {
    ($($(#[$doc:meta])* pub struct $name:ident { $($(#[$field_doc:meta])* pub $field:ident: $type:ty,)* })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        #[non_exhaustive]
        pub struct $name { $($(#[$field_doc])* pub $field: $type,)* }

        impl std::ops::Add for $name {
            type Output = Self;

            fn add(self, other: Self) -> Self {
                Self { $($field: self.$field + other.$field),* }
            }
        }

        impl std::iter::Sum for $name {
            fn sum<I: Iterator<Item = Self>>(values: I) -> Self {
                values.fold(Self::default(), std::ops::Add::add)
            }
        }
    )*};
}

define_totals! {
    /// A snapshot of a node. Each `_count` and `buffered_bytes` is a gauge that returns to zero when
    /// the node holds nothing.
    pub struct Statistics {
        /// Sessions, including those in their handshake.
        pub session_count: usize,
        /// Ended sessions whose calls still run or whose certificates can still be redeemed.
        pub retained_session_count: usize,
        /// TCP connections.
        pub connection_count: usize,
        /// Handshakes that wait for the CPU.
        pub queued_handshake_count: usize,
        /// Objects that this node hosts.
        pub object_count: usize,
        /// References that this node holds, including local ones.
        pub held_reference_count: usize,
        /// References to this node's objects, including local ones and released ones with unredeemed certificates.
        pub hosted_reference_count: usize,
        /// Calls that this node made and that have no reply.
        pub outgoing_call_count: usize,
        /// Calls that are queued or running on this node.
        pub incoming_call_count: usize,
        /// Byte streams and large messages in transfer.
        pub stream_count: usize,
        /// Records of redeemed and revoked certificates.
        pub certificate_record_count: usize,
        /// Bytes that count against `max_buffered_bytes`.
        pub buffered_bytes: usize,
        /// Totals since the node started.
        pub counters: Counters,
        /// Sessions that wait for a connection slot of this node.
        pub queued_connection_count: usize,
        /// Sessions whose streams or large messages wait for this node's network link, counted once for each direction.
        pub queued_transfer_count: usize,
        /// Bytes of outgoing streams and large messages that count against the transfer scheduler's limit.
        pub outgoing_transfer_bytes: usize,
        /// Bytes of incoming streams and large messages that count against the transfer scheduler's limit.
        pub incoming_transfer_bytes: usize,
    }

    /// Totals since a node started.
    pub struct Counters {
        /// UDP and TCP payload bytes sent.
        pub bytes_sent: u64,
        /// UDP and TCP payload bytes received.
        pub bytes_received: u64,
        /// Packets dropped as malformed, oversized or unauthenticated.
        pub packets_dropped: u64,
        /// Retransmission timeouts.
        pub retransmissions: u64,
        /// Sessions established.
        pub handshakes_completed: u64,
        /// Handshakes that were answered with a retry delay.
        pub handshakes_deferred: u64,
        /// Connections closed to free a slot.
        pub connections_evicted: u64,
        /// Sessions ended by their lease.
        pub leases_expired: u64,
        /// Handlers started.
        pub calls_handled: u64,
        /// Incoming calls that were refused because of a limit or a shutdown.
        pub calls_refused: u64,
        /// Calls of this node that returned a result.
        pub calls_completed: u64,
        /// Calls of this node that were not executed.
        pub calls_not_executed: u64,
        /// Calls of this node whose outcome is unknown.
        pub calls_unknown: u64,
        /// Certificates issued as a giver.
        pub certificates_issued: u64,
        /// Certificates accepted as a host.
        pub certificates_accepted: u64,
        /// Certificates refused as a host.
        pub certificates_refused: u64,
        /// Sessions that moved to TCP because their datagrams were lost.
        pub path_fallbacks: u64,
        /// Times that a peer became suspect.
        pub peers_suspected: u64,
        /// Sessions established with a resumption ticket.
        pub handshakes_resumed: u64,
        /// First messages with an unknown resumption ticket.
        pub tickets_rejected: u64,
        /// Handshakes that the peer filter refused.
        pub peers_refused: u64,
        /// Incoming calls that were dropped at their deadline.
        pub calls_expired: u64,
        /// Results that were dropped because their caller stopped acknowledging.
        pub replies_discarded: u64,
    }
}

/// What one session's peer holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct PeerStatistics {
    /// The peer's authenticated identity.
    pub node_id: NodeId,
    /// The address from which the peer's packets arrive.
    pub address: Address,
    /// Whether small messages travel over UDP.
    pub uses_datagrams: bool,
    /// Whether the session has a TCP connection.
    pub has_connection: bool,
    /// The smoothed round-trip time in microseconds, or 0 before the first sample.
    pub round_trip_us: u64,
    /// References that this node holds to the peer's objects.
    pub held_reference_count: usize,
    /// References that the peer holds to this node's objects.
    pub hosted_reference_count: usize,
    /// The peer's calls that are queued or running on this node.
    pub incoming_call_count: usize,
    /// Byte streams and large messages in transfer.
    pub stream_count: usize,
    /// Bytes buffered for the peer.
    pub buffered_bytes: usize,
    /// Bytes of session packets sent.
    pub bytes_sent: u64,
    /// Bytes of session packets received.
    pub bytes_received: u64,
    /// Whether the peer is silent although this node awaits an answer.
    pub is_suspect: bool,
    /// The largest UDP payload that the path is known to carry.
    pub datagram_bytes: usize,
}
