//! Selects the connections to close when the pool is full.

use std::time::Duration;

use rand::Rng;

use super::connection::DIAL_TIMEOUT;
use super::{AcceptState, Connection, Pool};
use crate::ConnectionId;
use crate::config::MIB;
use crate::transport::Transport;
use crate::transport::path::ConnectionState;

/// The time for which a busy connection is safe from eviction, beyond a few round trips.
const TURN_DURATION: Duration = Duration::from_millis(250);
/// Connections share the node's bandwidth, so in a large pool the turn lasts longer until it has moved `TURN_BYTES`.
const TURN_DURATION_PER_CONNECTION: Duration = Duration::from_millis(4);
const MAX_TURN_DURATION: Duration = Duration::from_secs(1);
const TURN_BYTES: u64 = 2 * MIB as u64;
pub(super) const EVICTION_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_EVICTION_INTERVAL: Duration = Duration::from_millis(20);
/// The time, beyond a few round trips, after which an unanswered dial is assumed to be in an accept queue.
const MIN_ACCEPT_WAIT: Duration = Duration::from_millis(20);
/// A drain that exceeds two round trips by this much no longer delays evictions, since its peer may be unreachable.
const MAX_DRAIN_WAIT: Duration = Duration::from_millis(100);
/// Eviction considers only this many of the oldest connections.
const MAX_EVICTION_CANDIDATES: usize = 256;

/// Why a connection can be evicted, in order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Unauthenticated,
    /// It precedes `Idle`, because a busy pool always has a connection that has just become idle.
    TurnBytesUsed,
    Idle,
    TurnEnded,
}

impl Rank {
    fn is_busy(self) -> bool {
        matches!(self, Self::TurnBytesUsed | Self::TurnEnded)
    }
}

impl Transport {
    /// Closes up to an eighth of the pool at once, since a drain takes a round trip or longer.
    pub(super) fn evict_connections(&mut self) {
        if let Some(id) = self.find_deadlocked_dial() {
            return self.abort_connection(id);
        }
        let Pool { evicted, connections, drain_wait_end, .. } = &mut self.pool;
        evicted.retain(|id| connections.contains_key(id) && self.context.now < *drain_wait_end);
        let batch_size = self.context.config.max_connections.div_ceil(8);
        // Ranking is costly, so it waits until half of the previous batch has closed.
        if 2 * evicted.len() > batch_size {
            return;
        }
        let open_connections = self.pool.connections.iter().filter(|(_, connection)| !connection.is_draining);
        let mut candidates: Vec<_> = open_connections
            .take(MAX_EVICTION_CANDIDATES)
            .filter_map(|(&id, connection)| Some((self.rank_for_eviction(connection)?, connection.active_at, id)))
            .collect();
        candidates.sort_unstable_by_key(|&(rank, active_at, id)| (rank, (rank == Rank::Idle).then_some(active_at), id));
        // A busy connection is interrupted only if the others may be too few. The accept queue's length is unknown.
        if self.context.accept_state != AcceptState::Waiting
            && candidates.iter().filter(|(rank, ..)| !rank.is_busy()).count() >= self.pool.waiters.len()
        {
            candidates.retain(|(rank, ..)| !rank.is_busy());
        }
        candidates.truncate(batch_size - self.pool.evicted.len());
        if candidates.is_empty() {
            self.pool.next_eviction_at = self.context.now + EVICTION_INTERVAL;
        }
        for (rank, _, id) in candidates {
            self.context.counters.connections_evicted += 1;
            self.pool.evicted.push(id);
            self.pool.drain_wait_end = self.context.now + MAX_DRAIN_WAIT + 2 * self.context.round_trip.get_smoothed();
            if rank == Rank::Unauthenticated { self.abort_connection(id) } else { self.drain_connection(id) }
        }
    }

    /// Closes an idle connection for each waiter that no drain will serve. On a slow path, batches alone take too long.
    pub(super) fn evict_idle_connections(&mut self) {
        if self.context.now < self.pool.next_idle_eviction_at {
            return;
        }
        self.pool.next_idle_eviction_at = self.context.now + IDLE_EVICTION_INTERVAL;
        let open_connections = self.pool.connections.iter().filter(|(_, connection)| !connection.is_draining);
        let demand = open_connections.clone().count() + self.pool.waiters.len();
        let idle_connections: Vec<_> = open_connections
            .take(MAX_EVICTION_CANDIDATES)
            .filter_map(|(&id, connection)| (self.rank_for_eviction(connection)? == Rank::Idle).then_some(id))
            .take(demand.saturating_sub(self.context.config.max_connections))
            .collect();
        self.context.counters.connections_evicted += idle_connections.len() as u64;
        idle_connections.into_iter().for_each(|id| self.drain_connection(id));
    }

    /// Nodes deadlock if each fills its pool with dials that wait in the others' accept queues. Returns the newest
    /// dial if an accept waits and every connection is such a dial.
    fn find_deadlocked_dial(&mut self) -> Option<ConnectionId> {
        let is_unanswered = |connection: &Connection| {
            // The first packet was written one round trip after the dial.
            let round_trip = connection.active_at - connection.changed_at;
            let state = connection.session.and_then(|id| match self.sessions.get(&id) {
                Some(session) => Some(session.connection.state),
                None => self.initiators.get(&id).map(|initiator| initiator.connection.state),
            });
            matches!(state, Some(ConnectionState::Connected(_)))
                && !connection.is_draining
                && self.context.now - connection.changed_at > (3 * round_trip + MIN_ACCEPT_WAIT).min(TURN_DURATION * 2)
        };
        let is_deadlocked =
            self.context.accept_state == AcceptState::Waiting && self.pool.connections.values().all(is_unanswered);
        // A random delay lets one of two nodes yield first.
        self.pool
            .connections
            .keys()
            .next_back()
            .copied()
            .filter(|_| is_deadlocked && self.context.rng.random_ratio(1, 8))
    }

    fn rank_for_eviction(&self, connection: &Connection) -> Option<Rank> {
        let (age, silence) = (self.context.now - connection.changed_at, self.context.now - connection.active_at);
        if connection.session.is_none() && !connection.is_invited {
            return (age >= TURN_DURATION).then_some(Rank::Unauthenticated);
        }
        let session = connection.session.and_then(|id| self.sessions.get(&id));
        let Some(session) = session.filter(|session| session.connection.is_validated()) else {
            return (age >= DIAL_TIMEOUT).then_some(Rank::TurnEnded);
        };
        let round_trip = session.recovery.round_trip.get_minimum();
        if session.is_idle() && session.response.is_none() && silence >= round_trip + EVICTION_INTERVAL {
            return Some(Rank::Idle);
        }
        let (rank, turn_duration) = if connection.byte_count >= TURN_BYTES {
            (Rank::TurnBytesUsed, TURN_DURATION)
        } else {
            let duration = TURN_DURATION_PER_CONNECTION * self.pool.connections.len() as u32;
            (Rank::TurnEnded, duration.clamp(TURN_DURATION, MAX_TURN_DURATION))
        };
        (age >= turn_duration + 4 * round_trip).then_some(rank)
    }
}
