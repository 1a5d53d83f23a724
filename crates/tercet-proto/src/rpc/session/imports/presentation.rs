//! Presents URIs and certificates, with their wormholes.
//!
//! A giver's calls almost always reach the host before their copy does. So in a new session, a wormhole gets only the
//! room that the first calls leave in the first datagram of the handshake.

use std::sync::Arc;

use super::Context;
use super::routes::insert_import;
use crate::rpc::certificate_group::Siblings;
use crate::rpc::frame::{ExportFrame, RedeemFrame};
use crate::rpc::holder::{Capability, HeldGroup, Reference, State};
use crate::rpc::node::{compute_lookup_proof, compute_publication_id};
use crate::{HandshakeJob, ReferenceId};

/// The host may start calls without an `Accept` for this part of the time that a handoff has left. The same time again
/// allows for an error in the giver's estimate of the host's clock.
const START_WINDOW_DIVISOR: u32 = 4;
/// About this much of the message channel fits the first datagram.
const FIRST_DATAGRAM_BYTES: usize = 850;

/// Asks the host for the reference behind the capability of `id`.
pub(in crate::rpc) fn present_capability(context: &mut Context, id: ReferenceId) {
    context.link.extend_handshake();
    match context.tables.references[id].capability() {
        // A URI works twice, so its calls must stay out of the first message.
        Some(Capability::Uri(uri)) => {
            let proof = compute_lookup_proof(&uri.secret, context.tables.node.id);
            let (reference, publication) = (context.imports.allocate_number(), compute_publication_id(&uri.secret));
            context.send_data(&ExportFrame::Lookup { reference, publication, proof });
            insert_import(context, id, reference);
        }
        Some(Capability::Certificate(group, index)) => present_group(context, id, &group.clone(), *index),
        None => {}
    }
    context.link.advance_handshake();
}

/// Presents member `index` of `group`, which `id` holds, with the other waiting members that have as much time left.
fn present_group(context: &mut Context, id: ReferenceId, group: &Arc<HeldGroup>, index: u8) {
    if let Some((_, giver)) = context.peer.extras.giver.zip(group.giver_id).filter(|(first, giver)| first != giver) {
        context.peer.extras.introductions.get_or_insert_default().add_giver(giver);
    }
    let (now, references) = (context.now(), &context.tables.references);
    let deadline = references[id].handoff.deadline;
    let start_window = (deadline - now) / START_WINDOW_DIVISOR;
    // An initiator may close its session at any time, unless this node holds a reference in it.
    let is_open = |&id| matches!(references[id].state, State::Confirmed { is_open: true });
    let sends_calls =
        context.is_loopback() || context.peer.dial.is_some() || context.imports.entries.values().any(is_open);
    let mut wormhole_reference = None;
    let mut import_member = |context: &mut Context, id, index: u8| {
        let (number, reference) = (context.imports.allocate_number(), &mut context.tables.references[id]);
        if sends_calls {
            // Once calls are sent, the certificate must not be presented again.
            reference.state = State::Unconfirmed { last_start: now + 2 * start_window };
            reference.handoff.capability = None;
        }
        if index == 0 {
            wormhole_reference = Some(number);
        }
        insert_import(context, id, number);
        (number, group.clone_member(index.into()))
    };
    let find_index = |other: &Reference| match other.capability()? {
        Capability::Certificate(own, index) if Arc::ptr_eq(own, group) => {
            (other.needs_presentation() && other.handoff.deadline >= deadline).then_some(*index)
        }
        _ => None,
    };
    let (reference, member) = import_member(context, id, index);
    let mut siblings = Vec::with_capacity(group.siblings.len());
    for &other in &group.references {
        if let Some(index) = context.tables.references.get(other).and_then(find_index) {
            siblings.push(import_member(context, other, index).1);
        }
    }
    let (claims, mac) = member.expand(&group.first.claims);
    let frame = RedeemFrame { reference, claims: Box::new(claims), mac, start_window, siblings: Siblings(siblings) };
    context.send_data(&ExportFrame::Redeem(frame));

    let (serial, bytes) = (group.first.claims.serial, &group.first.wormhole);
    match wormhole_reference.filter(|_| !bytes.is_empty()) {
        Some(reference) if context.link.is_before_first_message() => {
            context.imports.wormholes.push((reference, serial, bytes.clone()))
        }
        Some(reference) => context.send_data(&ExportFrame::Wormhole { reference, serial, bytes }),
        None => {}
    }
}

/// Completes the first message, and returns the next step of the handshake.
pub(in crate::rpc) fn poll_handshake(context: &mut Context) -> Option<HandshakeJob> {
    for (reference, serial, bytes) in std::mem::take(&mut context.imports.wormholes).drain(..) {
        match context.link.count_message_bytes() + bytes.len() {
            ..=FIRST_DATAGRAM_BYTES => context.send_data(&ExportFrame::Wormhole { reference, serial, bytes: &bytes }),
            _ => context.imports.wormholes.push((reference, serial, bytes)),
        }
    }
    context.link.poll_handshake()
}

/// After the handshake, only the references that are still unconfirmed need their wormholes.
#[inline]
pub(super) fn send_remaining_wormholes(context: &mut Context) {
    for &(reference, serial, ref bytes) in std::mem::take(&mut context.imports.wormholes).iter() {
        let id = context.imports.entries.get(&reference);
        if id.is_some_and(|&id| context.tables.references[id].import.is_unconfirmed) {
            context.send_data(&ExportFrame::Wormhole { reference, serial, bytes });
        }
    }
}
