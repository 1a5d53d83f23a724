//! Table sizes and counters of a node.

use std::collections::BTreeMap;
use std::time::Duration;

use derive_more::{Add, Deref, DerefMut, Sum};
use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;

use crate::{Address, NodeId, TimingTotals};

/// The greatest length of a node's name.
pub const MAX_NAME_BYTES: usize = 128;

/// A snapshot of a node. Each `_count` and `buffered_bytes` is a gauge that returns to zero when
/// the node holds nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Add, Sum, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct Statistics {
    /// Sessions, including those in their handshake.
    pub session_count: usize,
    /// Ended sessions whose calls still run, whose certificates can still be redeemed, or whose references wait for a restoration.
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
    /// References of this node that wait for the restart of their host.
    pub restoring_reference_count: usize,
    /// The load of each traffic class. It is empty, and not serialized, unless the node has classes.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub classes: ClassStatisticsMap,
}

/// The statistics of a node's traffic classes, by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deref, DerefMut, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClassStatisticsMap(pub(crate) BTreeMap<String, ClassStatistics>);

impl std::ops::Add for ClassStatisticsMap {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        for (name, addend) in other.0 {
            let entry = self.0.entry(name).or_default();
            *entry = *entry + addend;
        }
        self
    }
}

impl std::iter::Sum for ClassStatisticsMap {
    fn sum<I: Iterator<Item = Self>>(maps: I) -> Self {
        maps.fold(Self::default(), std::ops::Add::add)
    }
}

/// The load of one traffic class on its host. Each `_count` is a gauge, and the others are totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Add, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct ClassStatistics {
    /// References to this node's objects.
    pub hosted_reference_count: usize,
    /// Incoming calls that have not started.
    pub queued_call_count: usize,
    /// Sessions whose streams or large messages wait for this node's network link, counted once for each direction.
    pub queued_transfer_count: usize,
    /// Handlers started.
    pub calls_handled: u64,
    /// The microseconds for which handlers have run until they first waited.
    pub handler_us: u64,
    /// The microseconds for which those calls have waited to start.
    pub queue_us: u64,
    /// Bytes of streams and large messages sent.
    pub transfer_bytes_sent: u64,
    /// Bytes of streams and large messages received.
    pub transfer_bytes_received: u64,
}

/// Totals since a node started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Add, Sum, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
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
    /// Further connections that sessions have opened for fast, concurrent streams.
    pub secondary_connections: u64,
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
    /// Partial arguments and results that were discarded to free memory, and requested again.
    pub payloads_preempted: u64,
    /// Restore tokens accepted as a host.
    pub tokens_accepted: u64,
    /// Restore tokens refused as a host, in established sessions.
    pub tokens_refused: u64,
    /// Where the time of this node's calls, handoffs and streams went.
    pub timings: TimingTotals,
}

/// What one session's peer holds, and how fast it answers.
#[derive(Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct PeerStatistics {
    /// The peer's authenticated identity.
    #[default(NodeId::from_bytes([0; 32]))]
    pub node_id: NodeId,
    /// The address from which the peer's packets arrive.
    #[default(Address::Ip(([0; 4], 0).into()))]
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
    /// The name that the peer has stated for itself as a host, or an empty string. Nothing verifies it.
    pub name: String,
    /// This node's calls that the peer has not answered.
    pub outgoing_call_count: usize,
    /// For how many microseconds the oldest of those calls has waited.
    pub oldest_call_us: u64,
    /// The moving average of the microseconds from a call of this node until the peer's answer, or 0 before the first.
    pub outgoing_latency_us: u64,
    /// The moving average of the microseconds from the arrival of the peer's call until its reply, or 0 before the first.
    pub incoming_latency_us: u64,
    /// Detected losses for each 1,000 of the latest datagrams to the peer. A burst of lost datagrams counts once.
    pub loss_per_mille: u64,
    /// Whether a stream or large message waits for this node's network link.
    pub has_queued_transfer: bool,
    /// Whether the session waits for a connection slot.
    pub has_queued_connection: bool,
    /// Whether the peer has announced that it will shut down.
    pub is_draining: bool,
    /// The peer's version of Tercet, such as `0.4.0`. It is empty in the statistics that a node of 0.3.0 reports.
    #[serde(default)]
    pub release: String,
    /// The additions to the protocol that the peer offers, among those that this node's release knows.
    #[serde(default)]
    pub features: Vec<String>,
    /// Where the time of this node's calls, handoffs and streams in the session went. A host's thousands of callers have
    /// none, so it is serialized only if it counts an operation.
    #[serde(default, skip_serializing_if = "TimingTotals::is_empty")]
    pub timings: TimingTotals,
}

impl PeerStatistics {
    /// Creates the statistics of a peer that holds nothing and has no measurements.
    pub fn new(node_id: NodeId, address: Address) -> Self {
        Self { node_id, address, ..Self::default() }
    }

    /// Returns a key that orders peers from the fastest to the slowest, and then those that are suspect.
    pub fn rank_by_latency(&self) -> (bool, u64) {
        (self.is_suspect, self.round_trip_us.max(self.outgoing_latency_us).max(self.oldest_call_us))
    }
}

/// A moving average in microseconds, in which the latest sample has a weight of 1/4.
#[derive(Clone, Copy, Default)]
pub(crate) struct MeanLatency(u32);

impl MeanLatency {
    #[inline]
    pub fn add_sample(&mut self, sample: Duration) {
        let sample = sample.as_micros().clamp(1, u32::MAX.into()) as u32;
        self.0 = if self.0 == 0 { sample } else { self.0 - self.0 / 4 + sample / 4 };
    }

    pub fn as_micros(self) -> u64 {
        self.0.into()
    }
}

/// The losses among the latest datagrams. Both counts are halved when there are `LOSS_WINDOW` datagrams.
#[derive(Default)]
pub(crate) struct LossRate {
    datagram_count: u16,
    loss_count: u16,
}

const LOSS_WINDOW: usize = 1024;

impl LossRate {
    #[inline]
    pub fn record_datagrams(&mut self, count: usize) {
        let total = usize::from(self.datagram_count) + count.min(LOSS_WINDOW);
        let shift = u8::from(total >= LOSS_WINDOW);
        (self.datagram_count, self.loss_count) = (total as u16 >> shift, self.loss_count >> shift);
    }

    pub fn record_loss(&mut self) {
        self.loss_count = self.datagram_count.min(self.loss_count + 1);
    }

    pub fn compute_per_mille(&self) -> u64 {
        1000 * u64::from(self.loss_count) / u64::from(self.datagram_count.max(1))
    }
}
