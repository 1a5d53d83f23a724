//! Single-use resumption tickets.
//!
//! Both sides of a handshake derive the same ticket, which is the pre-shared key of their next one. It is never sent
//! or stored on disk, and it reveals nothing about the session that it came from.

use std::collections::HashMap;
use std::time::Duration;

use crate::crypto::{BoxedSecret, Secret, box_secret};
use crate::identity::Incarnation;
use crate::wire::{Malformed, Wire};
use crate::{Features, NodeId, SessionId, Time};

/// Expired tickets are refused at once, and erased in batches at most this much later.
const PURGE_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub(crate) enum Side {
    Initiator,
    Responder,
}

pub(crate) struct Ticket {
    pub secret: BoxedSecret,
    /// A resumption passes it on unchanged, so a stolen ticket opens later sessions only until then.
    pub expiry: Time,
    /// The responder's session that it comes from.
    pub session: Option<SessionId>,
    /// The peer's incarnation in that session, and the features that it offered.
    pub peer: Option<(Incarnation, Features)>,
}

impl Ticket {
    pub(super) fn purge_at(&self) -> Time {
        self.expiry + PURGE_DELAY
    }
}

/// A ticket in a handover record. It says nothing about the features of its peer.
pub(crate) struct TicketEntry {
    pub(super) is_initiator: bool,
    pub(super) peer: NodeId,
    pub(super) secret: BoxedSecret,
    pub(super) expiry: Time,
}

impl Wire<'_> for TicketEntry {
    fn encode(&self, output: &mut Vec<u8>) {
        self.is_initiator.encode(output);
        self.peer.encode(output);
        self.secret.encode(output);
        self.expiry.encode(output);
    }

    fn decode(input: &mut &[u8]) -> Result<Self, Malformed> {
        let (is_initiator, peer) = (Wire::decode(input)?, Wire::decode(input)?);
        let secret = input.split_off(..size_of::<Secret>()).and_then(|bytes| bytes.try_into().ok()).ok_or(Malformed)?;
        Ok(Self { is_initiator, peer, secret: box_secret(secret), expiry: Wire::decode(input)? })
    }
}

/// The latest ticket of each peer, for one [`Side`].
pub(super) struct TicketStore {
    tickets: HashMap<NodeId, Ticket>,
    capacity: usize,
}

impl TicketStore {
    pub fn new(capacity: usize) -> Self {
        Self { tickets: HashMap::new(), capacity }
    }

    /// Replaces the peer's ticket. A full store drops its oldest eighth.
    pub fn insert(&mut self, peer: NodeId, ticket: Ticket) {
        if self.tickets.len() >= self.capacity && !self.tickets.contains_key(&peer) {
            let mut ages: Vec<_> = self.tickets.iter().map(|(&peer, ticket)| (ticket.expiry, peer)).collect();
            let newest_dropped = *ages.select_nth_unstable(self.capacity / 8).1;
            self.tickets.retain(|&peer, ticket| (ticket.expiry, peer) > newest_dropped);
        }
        self.tickets.insert(peer, ticket);
    }

    pub fn get(&self, now: Time, peer: NodeId) -> Option<&Ticket> {
        self.tickets.get(&peer).filter(|ticket| now < ticket.expiry)
    }

    pub fn take(&mut self, now: Time, peer: NodeId) -> Option<Ticket> {
        self.tickets.remove(&peer).filter(|ticket| now < ticket.expiry)
    }

    /// Removes all tickets, and returns the unexpired ones.
    pub fn take_all(&mut self, now: Time) -> impl Iterator<Item = (NodeId, Ticket)> {
        self.tickets.drain().filter(move |(_, ticket)| now < ticket.expiry)
    }

    /// Erases the peer's ticket if it comes from `session`.
    pub fn erase(&mut self, peer: NodeId, session: SessionId) {
        if self.tickets.get(&peer).is_some_and(|ticket| ticket.session == Some(session)) {
            self.tickets.remove(&peer);
        }
    }

    /// Erases the expired tickets, and returns when to call it again.
    pub fn purge(&mut self, now: Time) -> Option<Time> {
        self.tickets.retain(|_, ticket| now < ticket.expiry);
        self.tickets.shrink_to_fit();
        self.tickets.values().map(Ticket::purge_at).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(minutes: u8) -> Time {
        Time::ZERO + Duration::from_mins(minutes.into())
    }

    /// Peer `index` gets a ticket that expires after `index` minutes.
    fn create_store(capacity: usize, ticket_count: u8) -> TicketStore {
        let mut store = TicketStore::new(capacity);
        for index in 1..=ticket_count {
            let ticket =
                Ticket { secret: box_secret(&[index; 32]), expiry: create_time(index), session: None, peer: None };
            store.insert(NodeId::from_bytes([index; 32]), ticket);
            assert!(store.tickets.len() <= capacity);
        }
        store
    }

    #[test]
    fn drop_the_oldest_tickets_at_the_capacity() {
        for capacity in [1, 16] {
            let store = create_store(capacity, 100);
            let is_stored = [1, 100].map(|index| store.get(Time::ZERO, NodeId::from_bytes([index; 32])).is_some());
            assert_eq!(is_stored, [false, true]);
        }
    }

    #[test]
    fn erase_expired_tickets() {
        let mut store = create_store(16, 10);
        assert_eq!((store.purge(create_time(4)), store.tickets.len()), (Some(create_time(6)), 6));
        assert_eq!((store.purge(create_time(10)), store.tickets.capacity()), (None, 0));
    }
}
