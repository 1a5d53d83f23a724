//! The transport's part of the statistics. The RPC layer's fields are zero.

use super::Transport;
use crate::{NodeId, PeerStatistics, SessionId, Statistics};

impl Transport {
    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            session_count: self.sessions.len() + self.initiators.len(),
            connection_count: self.pool.connections.len(),
            queued_handshake_count: self.admission.len(),
            buffered_bytes: self.reassembly_bytes,
            counters: self.context.counters.clone(),
            ..Statistics::default()
        }
    }

    pub fn get_peer_statistics(&self, id: SessionId, node_id: NodeId) -> Option<PeerStatistics> {
        let session = self.sessions.get(&id)?;
        Some(PeerStatistics {
            node_id,
            address: session.remote_address.into(),
            uses_datagrams: session.uses_datagrams(),
            has_connection: session.connection.is_connected(),
            round_trip_us: session.recovery.round_trip.get_smoothed().as_micros() as u64,
            held_reference_count: 0,
            hosted_reference_count: 0,
            incoming_call_count: 0,
            stream_count: 0,
            buffered_bytes: 0,
            bytes_sent: session.bytes_sent,
            bytes_received: session.bytes_received,
        })
    }
}
