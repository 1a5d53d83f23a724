//! A link's secondary connections, with which its streams use several cores
//! (`journal/decisions/transport/secondary-connections.md`).
//!
//! They carry only the bytes of streams, and exist only beside a validated primary connection, on which they are
//! negotiated. The node that has accepted that one grants a token. The other dials, and each end's first packet has the token.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use super::cipher::Freshness;
use super::connection_activity::Activity;
use super::{Link, Transport};
use crate::packet::{Frame, PathKind, SealedHeader, SecondarySignal, Timestamp};
use crate::pool::{CONNECTION_TIMEOUT, SlotKind};
use crate::wire::{Malformed, Wire};
use crate::{ConnectionId, Features, Time};

/// A link asks for another connection once each has delivered `Config::secondary_threshold_bytes` within this time.
const RATE_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct Secondaries {
    connections: BTreeMap<ConnectionId, Secondary>,
    /// With the time at which it has failed.
    negotiation: Option<(Negotiation, Time)>,
    /// After a refusal, a failed dial or a stall, the link opens none until then.
    backoff_end: Time,
    /// The start of the current `RATE_INTERVAL`, and the sender's count of delivered bytes at that time.
    interval_start: (Time, u64),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Negotiation {
    Requested,
    Granted(u64),
}

struct Secondary {
    /// Present until the peer has answered this node's dial.
    expected_token: Option<u64>,
    /// The lowest packet number that is fresh on this connection.
    fresh_number: u64,
    activity: Activity,
}

impl Secondaries {
    pub const INITIAL: Self = Self {
        connections: BTreeMap::new(),
        negotiation: None,
        backoff_end: Time::ZERO,
        interval_start: (Time::ZERO, 0),
    };

    pub fn len(&self) -> usize {
        self.connections.len()
    }

    pub fn contains(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    pub fn list_ids(&self) -> impl Iterator<Item = ConnectionId> {
        self.connections.keys().copied()
    }

    pub fn find_activity(&mut self, id: ConnectionId) -> Option<&mut Activity> {
        Some(&mut self.connections.get_mut(&id)?.activity)
    }

    /// Returns when the first connection counts as stalled.
    #[inline]
    pub fn deadline(&self) -> Time {
        self.connections.values().map(|secondary| secondary.activity.stall_at).min().unwrap_or(Time::MAX)
    }

    /// Records the number of an authentic packet on connection `id`.
    pub fn record_number(&mut self, id: Option<ConnectionId>, number: u64) -> Freshness {
        let secondary = id.and_then(|id| self.connections.get_mut(&id));
        match secondary.filter(|secondary| (secondary.fresh_number..u64::MAX).contains(&number)) {
            Some(secondary) => secondary.fresh_number = number + 1,
            None => return Freshness::Stale,
        }
        Freshness::Fresh
    }

    /// Lists the connections that can carry streams.
    fn list_joined_ids(&self) -> impl Iterator<Item = ConnectionId> + Clone {
        self.connections.iter().filter(|(_, secondary)| secondary.expected_token.is_none()).map(|(&id, _)| id)
    }

    fn insert(&mut self, id: ConnectionId, token: u64, dial_deadline: Option<Time>) {
        let mut activity = Activity::INITIAL;
        activity.secondary_signal = Some(SecondarySignal::Join(token));
        activity.stall_at = dial_deadline.unwrap_or(Time::MAX);
        let expected_token = dial_deadline.map(|_| token);
        self.connections.insert(id, Secondary { expected_token, fresh_number: 0, activity });
        self.negotiation = None;
    }

    fn start_backoff(&mut self, transport: &Transport, start: Time) {
        self.backoff_end = start + transport.config.lease_duration / 2;
    }

    /// Returns whether each connection has reached the threshold in the current interval, which that ends.
    fn poll_threshold(&mut self, transport: &Transport, delivered_bytes: u64) -> bool {
        let (start, earlier_bytes) = self.interval_start;
        let threshold = transport.config.secondary_threshold_bytes.saturating_mul(self.len() as u64 + 1);
        // The sender's count restarts whenever it has no streams.
        let byte_count = delivered_bytes.checked_sub(earlier_bytes).filter(|_| transport.now - start <= RATE_INTERVAL);
        if byte_count.is_none_or(|byte_count| byte_count >= threshold) {
            self.interval_start = (transport.now, delivered_bytes);
        }
        byte_count >= Some(threshold)
    }
}

/// Opening and closing.
impl Link {
    /// Asks for another connection if the existing ones are fast, and fewer than the streams that are sending.
    pub(super) fn request_secondary(&mut self, transport: &mut Transport, features: Features) {
        if !(features.contains(Features::SECONDARY_CONNECTIONS) && self.connection.is_validated()) {
            return;
        }
        let secondaries = self.connection.secondaries_mut();
        let is_needed = secondaries.poll_threshold(transport, self.sender.delivered_bytes())
            && self.sender.count_active_streams() > secondaries.len() + 1
            && secondaries.list_joined_ids().count() == secondaries.len();
        if is_needed && !self.avoids_connection() {
            self.start_negotiation(transport);
        }
    }

    pub fn handle_secondary_signal(&mut self, transport: &mut Transport, signal: SecondarySignal) {
        let address = self.connection.id().and_then(|id| transport.pool.find_dialed_address(id));
        match (signal, address) {
            (SecondarySignal::Request, None) => self.start_negotiation(transport),
            (SecondarySignal::Grant(token), Some(address)) if self.may_add_secondary(transport) => {
                let (now, round_trip) = (transport.now, self.min_round_trip());
                let id = transport.pool.dial(now, SlotKind::BulkDial, self.key, address, round_trip);
                transport.pool.mark_secondary(id);
                self.connection.secondaries_mut().insert(id, token, Some(now + CONNECTION_TIMEOUT + 2 * round_trip));
            }
            _ => {}
        }
    }

    /// Checks that an authentic packet may use connection `id`. One with the expected token makes that a secondary connection.
    pub(super) fn admit_packet(
        &mut self,
        transport: &mut Transport,
        id: ConnectionId,
        header: SealedHeader,
        mut plaintext: &[u8],
    ) -> Result<(), Malformed> {
        let secondaries = self.connection.secondaries();
        let expected_token = match (header.path, secondaries.connections.get(&id), secondaries.negotiation) {
            (PathKind::Connection, None, _) => return Ok(()),
            (PathKind::Secondary, Some(secondary), _) => secondary.expected_token,
            (PathKind::Secondary, None, Some((Negotiation::Granted(token), _)))
                if transport.pool.find_session(id).is_none() && transport.pool.has_secondary_slot() =>
            {
                Some(token)
            }
            _ => return Err(Malformed),
        };
        if let Some(token) = expected_token {
            Timestamp::decode(&mut plaintext)?;
            let has_token = matches!(Frame::decode(&mut plaintext)?, Frame::Secondary(SecondarySignal::Join(other)) if other == token);
            if !(has_token && transport.pool.validate(transport.now, id, self.key)) {
                return Err(Malformed);
            }
            transport.pool.mark_secondary(id);
            transport.counters.secondary_connections += 1;
            let secondaries = self.connection.secondaries_mut();
            match secondaries.connections.get_mut(&id) {
                Some(secondary) => (secondary.expected_token, secondary.activity.stall_at) = (None, Time::MAX),
                None => secondaries.insert(id, token, None),
            }
        }
        self.record_secondary_traffic(transport);
        Ok(())
    }

    /// Keeps the primary connection from being closed as idle.
    pub(super) fn record_secondary_traffic(&self, transport: &mut Transport) {
        self.connection.id().and_then(|id| transport.pool.record_traffic(transport.now, id));
    }

    /// Forgets connection `id`, which has closed or is closing. Its streams repeat their unacknowledged bytes on others.
    pub(super) fn detach_secondary(&mut self, transport: &Transport, id: ConnectionId) {
        if !self.connection.secondaries().contains(id) {
            return;
        }
        let secondaries = self.connection.secondaries_mut();
        let Some(secondary) = secondaries.connections.remove(&id) else { return };
        if secondary.expected_token.is_some() || secondary.activity.stall_at <= transport.now {
            secondaries.start_backoff(transport, transport.now);
        }
        self.connection.has_ambiguous_bytes |= self.sender.release_secondary(id) > 0;
    }

    pub(super) fn close_secondaries(&mut self, transport: &mut Transport) {
        for id in Vec::from_iter(self.connection.secondaries().list_ids()) {
            transport.pool.close(transport.now, id);
            self.detach_secondary(transport, id);
        }
        if self.connection.secondaries().negotiation.is_some() {
            self.connection.secondaries_mut().negotiation = None;
        }
    }

    pub(super) fn abort_stalled_secondaries(&mut self, transport: &mut Transport) {
        let connections = self.connection.secondaries().connections.iter();
        let stalled = connections.filter(|(_, secondary)| secondary.activity.stall_at <= transport.now);
        for id in Vec::from_iter(stalled.map(|(&id, _)| id)) {
            transport.pool.abort(id);
            self.detach_secondary(transport, id);
        }
    }

    fn start_negotiation(&mut self, transport: &mut Transport) {
        if !self.may_add_secondary(transport) || self.connection.secondaries().negotiation.is_some() {
            return;
        }
        let (negotiation, signal) = match self.connection.id().and_then(|id| transport.pool.find_dialed_address(id)) {
            Some(_) => (Negotiation::Requested, SecondarySignal::Request),
            None => {
                let token = transport.rng.random();
                (Negotiation::Granted(token), SecondarySignal::Grant(token))
            }
        };
        let deadline = transport.now + CONNECTION_TIMEOUT + 3 * self.min_round_trip();
        self.connection.secondaries_mut().negotiation = Some((negotiation, deadline));
        self.connection.activity_mut().secondary_signal = Some(signal);
    }

    /// A peer refuses by silence, so this also ends a negotiation that is overdue.
    fn may_add_secondary(&mut self, transport: &Transport) -> bool {
        if !self.connection.is_validated() {
            return false;
        }
        let secondaries = self.connection.secondaries_mut();
        if let Some((_, deadline)) = secondaries.negotiation.take_if(|(_, deadline)| *deadline <= transport.now) {
            secondaries.start_backoff(transport, deadline);
        }
        secondaries.backoff_end <= transport.now
            && secondaries.len() + 1 < transport.config.max_connections_per_session
            && transport.pool.has_secondary_slot()
    }
}

/// Sending.
impl Link {
    /// Spreads the streams, starts the stall timers and wakes the writers.
    pub(super) fn update_secondaries(&mut self, transport: &mut Transport) {
        if self.connection.secondaries().len() == 0 {
            return;
        }
        self.balance_streams();
        let round_trip = self.min_round_trip();
        for (&id, secondary) in &mut self.connection.secondaries_mut().connections {
            let load = self.sender.compute_load(Some(id));
            transport.pool.record_session_state(
                id,
                load.active_count == 0,
                true,
                round_trip,
                self.liveness.lease_duration(),
            );
            if secondary.expected_token.is_none() {
                secondary.activity.update_stall_timer(
                    transport.now,
                    load.bytes_in_flight > 0,
                    round_trip,
                    self.liveness.lease_duration(),
                );
            }
            if secondary.activity.has_secondary_frame() || self.sender.has_secondary_data(id) {
                transport.pool.signal_writable(id);
            }
        }
    }

    /// Moves streams until no connection has two more that are sending than another.
    pub(super) fn balance_streams(&mut self) {
        let carriers = self.connection.secondaries().list_joined_ids().map(Some).chain([None]);
        let mut has_moved_stream = false;
        loop {
            let counts = carriers.clone().map(|carrier| (self.sender.compute_load(carrier).active_count, carrier));
            // Among equals, a secondary connection comes first, since the primary one also carries messages.
            let least = counts.clone().min_by_key(|&(count, _)| count);
            let Some(((low, destination), (high, source))) = least.zip(counts.max_by_key(|&(count, _)| count)) else {
                break;
            };
            if high < low + 2 || !self.sender.move_stream(source, destination) {
                break;
            }
            has_moved_stream = true;
        }
        drop(carriers);
        if has_moved_stream {
            self.request_ack();
        }
    }

    pub(super) fn request_secondary_acks(&mut self) {
        for (&id, Secondary { activity, .. }) in &mut self.connection.secondaries_mut().connections {
            activity.is_ack_request_due |= activity.has_new_stream_bytes || self.sender.has_secondary_data(id);
        }
    }
}
