//! The wormholes of the certificates that a new session presents.
//!
//! A giver's calls almost always reach the host before their copy does. So a wormhole gets only the room that the first
//! calls leave in the first datagram of the handshake.

use super::Context;
use crate::lazy_box::LazyBox;
use crate::rpc::frame::ExportFrame;
use crate::rpc::ids::{ReferenceNumber, Serial};

/// About this much of the message channel fits that datagram.
const FIRST_DATAGRAM_BYTES: usize = 850;

#[derive(Default)]
pub(super) struct Wormholes(LazyBox<Vec<Wormhole>>);

struct Wormhole {
    reference: ReferenceNumber,
    serial: Serial,
    bytes: Vec<u8>,
}

impl Wormholes {
    /// Sends a wormhole at once, unless the first message is not sealed yet.
    pub fn push(&mut self, context: &mut Context<'_>, reference: ReferenceNumber, serial: Serial, bytes: Vec<u8>) {
        if bytes.is_empty() {
            return;
        }
        let wormhole = Wormhole { reference, serial, bytes };
        if context.link.is_before_first_message() {
            self.0.push(wormhole);
            context.tables.unsealed_sessions().push(context.link.key());
        } else {
            wormhole.send(context);
        }
    }

    pub fn fill_first_message(&mut self, context: &mut Context<'_>) {
        self.0.retain(|wormhole| {
            let has_room = context.link.count_message_bytes() + wormhole.bytes.len() <= FIRST_DATAGRAM_BYTES;
            if has_room {
                wormhole.send(context);
            }
            !has_room
        });
    }

    /// Sends the remaining wormholes of the references that `is_needed` selects, and discards the others.
    #[inline]
    pub fn send_if(&mut self, context: &mut Context<'_>, is_needed: impl Fn(ReferenceNumber) -> bool) {
        for wormhole in std::mem::take(&mut self.0).iter().filter(|wormhole| is_needed(wormhole.reference)) {
            wormhole.send(context);
        }
    }
}

impl Wormhole {
    fn send(&self, context: &mut Context<'_>) {
        let Self { reference, serial, ref bytes } = *self;
        context.send_data(&ExportFrame::Wormhole { reference, serial, bytes });
    }
}
