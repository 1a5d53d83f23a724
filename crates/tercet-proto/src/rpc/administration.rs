//! Statistics, eviction and shutdown.

use super::quota::Resource;
use super::stream::Owner;
use super::{Endpoint, Phase};
use crate::{NodeId, PeerStatistics, ReferenceError, SessionError, SessionId, Statistics, StreamError};

impl Endpoint {
    /// Returns the sizes of all tables and the counters. The cost is linear in the number of sessions.
    pub fn statistics(&self) -> Statistics {
        let transport = self.transport.get_statistics();
        let peers = || self.peers.iter().map(|(_, peer)| peer);
        Statistics {
            retained_session_count: peers().filter(|peer| peer.is_ended).count(),
            object_count: self.objects.len(),
            held_reference_count: self.references.len(),
            hosted_reference_count: self.queues.len(),
            outgoing_call_count: self.calls.len(),
            incoming_call_count: peers().map(|peer| peer.hosted.call_count).sum(),
            stream_count: self.streams.len(),
            certificate_record_count: self.revokers.len() + peers().map(|peer| peer.hosted.ledger.len()).sum::<usize>(),
            buffered_bytes: transport.buffered_bytes + self.quotas.get_total(Resource::Bytes) + self.unsent_call_bytes,
            ..transport
        }
    }

    /// Describes each established session.
    pub fn list_peers(&self) -> Vec<PeerStatistics> {
        let live_peers = self.peers.iter().filter(|(_, peer)| !peer.is_ended);
        live_peers
            .filter_map(|(session, peer)| {
                Some(PeerStatistics {
                    held_reference_count: peer.held.references.len(),
                    hosted_reference_count: peer.hosted.queues.len(),
                    incoming_call_count: peer.hosted.call_count,
                    stream_count: peer.streams.len(),
                    buffered_bytes: peer.charged_bytes,
                    ..self.transport.get_peer_statistics(session, peer.node_id)?
                })
            })
            .collect()
    }

    /// Ends every session with a node and voids its unredeemed certificates. Returns the number of sessions.
    pub fn evict(&mut self, node_id: NodeId) -> usize {
        let sessions = self.peers.find_live_sessions(node_id).map(|(session, _)| session);
        let sessions: Vec<_> = sessions.filter(|&session| session != SessionId::LOOPBACK).collect();
        sessions.iter().for_each(|&session| self.close_session(session, SessionError::Evicted));
        sessions.len()
    }

    /// Refuses further calls and redemptions from peers.
    pub fn start_shutdown(&mut self) {
        self.phase = self.phase.max(Phase::Draining);
    }

    /// Whether no call, stream or placeholder is under way.
    pub fn is_drained(&self) -> bool {
        self.calls.values().all(|call| call.is_reported)
            && self
                .peers
                .iter()
                .all(|(_, peer)| peer.hosted.call_count + peer.streams.len() + peer.held.owed_gift_count == 0)
    }

    /// Releases and breaks every reference, and closes every session.
    pub fn close(&mut self) {
        let error = ReferenceError::Session(SessionError::Shutdown);
        self.phase = Phase::Closed;
        while let Some((_, publication)) = self.publications.pop_first() {
            self.release_gift(publication.gift);
        }
        for queue in self.queues.keys().collect::<Vec<_>>() {
            self.break_queue(queue, error.clone());
        }
        // Large payloads end with their session. The host would treat an aborted one as a protocol violation.
        let streams = self.streams.iter().filter(|(_, stream)| matches!(stream.owner, Owner::Application));
        for stream in streams.map(|(id, _)| id).collect::<Vec<_>>() {
            self.fail_stream(stream, StreamError::Broken(error.clone()));
        }
        for reference in self.references.keys().collect::<Vec<_>>() {
            self.schedule_reference(reference);
        }
        self.run_tasks();
        for session in self.peers.iter().map(|(session, _)| session).collect::<Vec<_>>() {
            self.close_session(session, SessionError::Shutdown);
        }
    }

    /// Whether, after [`Endpoint::close`], every peer was told or given up on.
    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed && self.transport.is_empty()
    }
}
