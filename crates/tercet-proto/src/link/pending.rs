//! An outgoing session during its handshake.

use std::net::SocketAddr;
use std::time::Duration;

use super::{Context, Sender};
use crate::ConnectionId;
use crate::io::SessionKey;
use crate::pool::{Pool, SlotKind};

#[derive(Default)]
pub(super) struct PendingLink {
    pub sender: Sender,
    /// The dials that race, one for each address.
    dials: Vec<(SocketAddr, ConnectionId)>,
    has_dial_failed: bool,
}

impl PendingLink {
    /// Whether the handshake needs a connection, and has never had a slot for one.
    pub fn is_queued(&self, pool: &Pool) -> bool {
        !(self.dials.is_empty() || self.has_dial_failed) && self.dials.iter().all(|&(_, id)| pool.is_queued(id))
    }

    pub fn add_dial(&mut self, context: &mut Context, key: SessionKey, address: SocketAddr) {
        self.dials
            .push((address, context.pool.dial(context.now, SlotKind::FallbackDial, key, address, Duration::ZERO)));
    }

    /// Returns the address of the dial.
    pub fn remove_dial(&mut self, id: ConnectionId) -> Option<SocketAddr> {
        let index = self.dials.iter().position(|&(_, dial)| dial == id)?;
        self.has_dial_failed = true;
        Some(self.dials.swap_remove(index).0)
    }

    pub fn cancel_dials(&mut self, pool: &mut Pool) {
        self.dials.drain(..).for_each(|(_, id)| pool.abort(id));
    }
}
