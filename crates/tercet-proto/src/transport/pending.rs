//! An outgoing session during its handshake.

use std::net::SocketAddr;
use std::time::Duration;

use super::SessionKey;
use crate::ConnectionId;
use crate::link::{Context, Sender};
use crate::pool::{Pool, Slot, SlotKind, Ticket};

#[derive(Default)]
pub(super) struct PendingLink {
    pub sender: Sender,
    /// The dials that race, one for each address.
    dials: Vec<(SocketAddr, Dial)>,
    has_dial_failed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Dial {
    Queued(Ticket),
    Started(ConnectionId),
}

impl PendingLink {
    /// Whether the handshake needs a connection, and has never had a slot for one.
    pub fn is_queued(&self) -> bool {
        !(self.dials.is_empty() || self.has_dial_failed)
            && self.dials.iter().all(|(_, dial)| matches!(dial, Dial::Queued(_)))
    }

    pub fn add_dial(&mut self, context: &mut Context, key: SessionKey, address: SocketAddr) {
        let request = context.pool.request_slot(context.now, SlotKind::FallbackDial, key);
        self.dials.push((address, request.map_or_else(Dial::Queued, |slot| Dial::start(context, slot, key, address))));
    }

    pub fn handle_slot(&mut self, context: &mut Context, key: SessionKey, ticket: Ticket, slot: Slot) {
        match self.dials.iter_mut().find(|(_, dial)| *dial == Dial::Queued(ticket)) {
            Some((address, dial)) => *dial = Dial::start(context, slot, key, *address),
            None => context.pool.release_slot(slot),
        }
    }

    /// Returns the address of the dial.
    pub fn remove_dial(&mut self, id: ConnectionId) -> Option<SocketAddr> {
        let index = self.dials.iter().position(|&(_, dial)| dial == Dial::Started(id))?;
        self.has_dial_failed = true;
        Some(self.dials.swap_remove(index).0)
    }

    pub fn cancel_dials(&mut self, pool: &mut Pool) {
        for (_, dial) in self.dials.drain(..) {
            match dial {
                Dial::Queued(ticket) => pool.cancel_request(ticket),
                Dial::Started(id) => pool.abort(id),
            }
        }
    }
}

impl Dial {
    fn start(context: &mut Context, slot: Slot, key: SessionKey, address: SocketAddr) -> Self {
        Self::Started(context.pool.dial(context.now, slot, key, address, Duration::ZERO))
    }
}
