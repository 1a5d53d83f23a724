//! Ordinary operations of a node, and arbitrary authenticated frames, packets and certificates.

use std::task::Poll;
use std::time::Duration;

use arbitrary::Arbitrary;
use tercet_proto::{Certificate, Gift, OutgoingCall, OutgoingMessage, fuzzing};

use crate::{Edit, Fields, Node, Pair, Side};

const MAX_STEPS: usize = 64;
/// Includes the ranges of the extensions.
const FRAME_TAG_COUNT: u8 = 128;

/// Each `u8` that names a table entry is an index modulo the table's length.
#[derive(Arbitrary, Debug)]
pub enum Operation {
    InjectFrame { tag: u8, fields: Fields },
    InjectMessageBytes(Fields),
    InjectPacket { number: u64, plaintext: Fields },
    RedeemForgedCertificate { reference: u8, edit: Edit },
    CreateObject,
    StartCall { reference: u8, message: Message, returns_reference: bool, is_cancelled: bool, is_detached: bool },
    FinishRequest { request: u8, message: Message },
    UnblockQueue(u8),
    ReleaseReference(u8),
    RevokeGifts(u8),
    WriteStream { stream: u8, length: u16, is_last: bool },
    ReadStream { stream: u8, is_last: bool },
    StartDrain,
    ExchangePackets,
    AdvanceTime { deciseconds: u8 },
}

#[derive(Arbitrary, Debug)]
pub struct Message {
    is_large: bool,
    has_stream: bool,
    is_revocable: bool,
    is_lazy: bool,
    gifts: [Option<u8>; 2],
}

/// Applies the first `MAX_STEPS` of `steps`. Panics unless every table drains once the nodes are separated.
pub fn run_operations(mut pair: Pair, steps: Vec<(Side, Operation)>) {
    for (side, operation) in steps.into_iter().take(MAX_STEPS) {
        apply_operation(&mut pair, side, operation);
    }
    pair.advance_time(Duration::ZERO);
    pair.assert_tables_drain();
}

/// Returns `None` if the operation does not apply in the node's state.
fn apply_operation(pair: &mut Pair, side: Side, operation: Operation) -> Option<()> {
    let node = &mut pair.nodes[side as usize];
    let endpoint = &mut node.endpoint;
    match operation {
        Operation::InjectFrame { tag, fields } => {
            fuzzing::inject_frame(endpoint, &[&[tag % FRAME_TAG_COUNT], &*fields.0, &[0; 160]].concat())
        }
        Operation::InjectMessageBytes(fields) => fuzzing::inject_message_bytes(endpoint, &fields.0),
        Operation::InjectPacket { number, plaintext } => fuzzing::inject_packet(endpoint, number, &plaintext.0),
        Operation::RedeemForgedCertificate { reference, edit } => {
            let gift = select_entry(&node.references, reference)?.into();
            let Poll::Ready(Ok(genuine)) = endpoint.issue_certificate(&gift, node.id) else { return None };
            let mut bytes = genuine.to_bytes();
            edit.apply_to(&mut bytes);
            let mut forged = Certificate::from_bytes(&bytes).ok()?;
            fuzzing::sign_certificate(endpoint, &mut forged);
            node.references.push(endpoint.redeem(forged));
        }
        Operation::CreateObject => node.references.push(endpoint.create_object(Default::default()).1),
        Operation::StartCall { reference, message, returns_reference, is_cancelled, is_detached } => {
            let target = select_entry(&node.references, reference)?;
            let call = OutgoingCall { message: build_message(node, message), returns_reference, ..Default::default() };
            let (id, promise) = node.endpoint.reference(target).start_call(call).ok()?;
            node.references.extend(promise);
            if is_cancelled {
                node.endpoint.call(id).cancel();
            } else if is_detached {
                node.endpoint.call(id).detach();
            }
        }
        Operation::FinishRequest { request, message } => {
            let (id, message) = (remove_entry(&mut node.requests, request)?, build_message(node, message));
            node.endpoint.request(id).finish(Ok(message));
        }
        Operation::UnblockQueue(request) => endpoint.request(select_entry(&node.requests, request)?).unblock_queue(),
        Operation::ReleaseReference(index) => endpoint.reference(remove_entry(&mut node.references, index)?).release(),
        Operation::RevokeGifts(revoker) => endpoint.revoke(select_entry(&node.revokers, revoker)?),
        Operation::WriteStream { stream, length, is_last } => {
            let id = select_entry(&node.outgoing_streams, stream)?;
            let _ = endpoint.stream(id).write(&mut vec![0; length.into()].into());
            if is_last {
                endpoint.stream(id).finish(Ok(()));
                endpoint.stream(remove_entry(&mut node.outgoing_streams, stream)?).close();
            }
        }
        Operation::ReadStream { stream, is_last } => {
            let _ = endpoint.stream(select_entry(&node.incoming_streams, stream)?).read();
            if is_last {
                endpoint.stream(remove_entry(&mut node.incoming_streams, stream)?).close();
            }
        }
        Operation::StartDrain => endpoint.start_drain(),
        Operation::ExchangePackets => pair.advance_time(Duration::ZERO),
        Operation::AdvanceTime { deciseconds } => pair.advance_time(Duration::from_millis(100) * deciseconds.into()),
    }
    Some(())
}

fn build_message(node: &mut Node, message: Message) -> OutgoingMessage {
    let (mut references, mut lent_gifts) = (Vec::new(), Vec::new());
    for reference in message.gifts.into_iter().filter_map(|index| select_entry(&node.references, index?)) {
        let revokers = Vec::from_iter(message.is_revocable.then(|| node.endpoint.create_revoker()));
        node.revokers.extend(&revokers);
        let gift = Gift { revokers, is_lazy: message.is_lazy, ..reference.into() };
        match fuzzing::lend_from_source(&mut node.endpoint, &gift, true) {
            Some(lent) => lent_gifts.push((references.len() + lent_gifts.len(), lent)),
            None => references.push(gift),
        }
    }
    let streams = Vec::from_iter(message.has_stream.then(|| node.endpoint.create_stream(None)));
    node.outgoing_streams.extend(&streams);
    OutgoingMessage { payload: vec![0; if message.is_large { 70_000 } else { 1 }], references, lent_gifts, streams }
}

fn select_entry<T: Copy>(table: &[T], index: u8) -> Option<T> {
    usize::from(index).checked_rem(table.len()).map(|index| table[index])
}

fn remove_entry<T>(table: &mut Vec<T>, index: u8) -> Option<T> {
    usize::from(index).checked_rem(table.len()).map(|index| table.remove(index))
}
