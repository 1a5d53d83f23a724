//! Access to internals for the simulator, the grid's hostile peers and the targets in `fuzz/`. These functions violate the protocol.

use std::sync::Arc;

use super::certificate_group::{CertificateGroup, Member};
use super::frame::{ExportFrame, Frame, ImportFrame, encode_with_prefix};
use super::holder::operations::{delivery, references};
use super::holder::{ExecutionBound, HeldGroup, State};
use super::ids::PlaceholderNumber;
use super::message::Descriptor;
pub use super::persistence::fuzzing::{open_handover, open_state};
use super::session::imports;
use crate::handshake::SessionInfo;
pub use crate::handshake::fuzzing::reencode_answer;
use crate::io::SessionKey;
use crate::stream::StreamFrame;
use crate::wire::Wire;
use crate::{Certificate, Endpoint, ForeignGift, Gift, ReferenceId};

/// Decodes the frames of a message channel up to the first invalid one, and encodes the known ones again.
pub fn reencode_frames(mut input: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    while let Ok(Some(frame)) = Frame::decode_with_prefix(&mut input) {
        match frame {
            Frame::Export(frame) => encode_with_prefix(&frame, &mut output),
            Frame::Import(frame) => encode_with_prefix(&frame, &mut output),
            Frame::Stream(frame) => encode_with_prefix(&frame, &mut output),
            Frame::Unknown => {}
        }
    }
    output
}

/// Makes the endpoint's handshakes state these encoded values for the parameters with these IDs.
pub fn override_parameters(endpoint: &Endpoint, overrides: Vec<(u8, Vec<u8>)>) {
    _ = endpoint.0.transport.handshakes.node.parameter_overrides.set(overrides);
}

/// Sends the frame that `input` starts with, if there is one, in each established session.
pub fn inject_frame(endpoint: &mut Endpoint, input: &[u8]) {
    let mut bytes = Vec::new();
    append_frame::<ExportFrame<'_>>(input, &mut bytes);
    append_frame::<ImportFrame<'_>>(input, &mut bytes);
    append_frame::<StreamFrame>(input, &mut bytes);
    inject_message_bytes(endpoint, &bytes);
}

/// Appends `bytes` to the message channel of each established session.
pub fn inject_message_bytes(endpoint: &mut Endpoint, bytes: &[u8]) {
    for key in list_sessions(endpoint).map(|(key, _)| key).collect::<Vec<_>>() {
        endpoint.0.update_session(key, |session| session.context.link.write_message(|output| output.extend(bytes)));
    }
}

/// Sends `plaintext` in an authentic datagram of each established session.
pub fn inject_packet(endpoint: &mut Endpoint, number: u64, plaintext: &[u8]) {
    for (key, remote_id) in list_sessions(endpoint).map(|(key, info)| (key, info.remote_session)).collect::<Vec<_>>() {
        endpoint.0.update_link(key, |link| link.inject_packet(remote_id, number, plaintext));
    }
}

/// Gives a certificate with altered claims a valid MAC, as its giver can.
pub fn sign_certificate(giver: &Endpoint, certificate: &mut Certificate) {
    if let Some((_, info)) = list_sessions(giver).find(|(_, info)| info.remote_session == certificate.claims.issuer) {
        certificate.mac = certificate.claims.compute_mac(&info.issuing_key);
    }
}

/// Whether `other` differs from `first` only in what the members of a group do not share.
pub fn can_join_group(first: &Certificate, other: &Certificate) -> bool {
    CertificateGroup::can_join(first, &Certificate { wormhole: Vec::new(), ..other.clone() })
}

/// Presents `first` and `others` in one frame, as if a giver had sent them as a group.
pub fn redeem_group(recipient: &mut Endpoint, first: Certificate, others: Vec<Certificate>) -> Vec<ReferenceId> {
    let tables = &mut recipient.0.tables;
    let ids = Vec::from_iter(
        (0..=others.len()).map(|_| references::create_reference(tables, SessionKey::LOOPBACK, State::Promised)),
    );
    let siblings = others.into_iter().map(|other| Member::new(other.claims, other.mac)).collect();
    let group =
        Arc::new(HeldGroup { group: CertificateGroup { first, siblings }, references: ids.clone(), giver_id: None });
    (0..).zip(&ids).for_each(|(index, &id)| references::set_member(tables, id, group.clone(), index, None));
    ids
}

/// Makes `gift` through its reference's source, for the endpoint's own partition or for any.
pub fn lend_from_source(giver: &mut Endpoint, gift: &Gift, is_sent_locally: bool) -> Option<ForeignGift> {
    let sender = if is_sent_locally { giver.0.tables.outbox.partition.into() } else { usize::MAX };
    giver.reference(gift.reference).open_gift_source()?.lend_gift(gift.clone(), sender, giver.0.tables.now)
}

/// Acts as if the giver of each promise whose calls went to its callee had resolved it with `certificate`, or with a
/// second placeholder that carries `certificate`.
pub fn resolve_promise_gifts(recipient: &mut Endpoint, certificate: &Certificate, is_placeholder: bool) {
    for (giver, placeholder) in list_promise_gifts(recipient) {
        let certificate = Box::new(certificate.clone());
        let descriptor = match is_placeholder {
            true => Descriptor::Placeholder { number: placeholder, certificate: Some(certificate) },
            false => Descriptor::Certificate { certificate, lazy_since: None },
        };
        let frame = ImportFrame::Resolve { placeholder, descriptor };
        recipient.0.update_context(giver, |context| imports::handle_frame(context, frame));
        recipient.0.run_tasks();
    }
}

/// Makes the next gifts of promises carry certificates, wherever their results turn out to be hosted.
pub fn expect_hosted_results(giver: &mut Endpoint) {
    giver.0.update_all_sessions(|session| session.context.imports.expect_hosted_results(true));
}

/// Whether [`resolve_promise_gifts`] has anything to resolve.
pub fn has_promise_gifts(recipient: &Endpoint) -> bool {
    !list_promise_gifts(recipient).is_empty()
}

fn list_promise_gifts(recipient: &Endpoint) -> Vec<(SessionKey, PlaceholderNumber)> {
    let tables = &recipient.0.tables;
    let gifts = tables.references.iter().filter(|(_, held)| held.handoff.speculation.is_some());
    gifts
        .filter_map(|(id, held)| {
            held.handoff.placeholder.filter(|_| delivery::may_any_run(tables, id, ExecutionBound::None))
        })
        .collect()
}

fn list_sessions(endpoint: &Endpoint) -> impl Iterator<Item = (SessionKey, &SessionInfo)> {
    let remote_sessions = endpoint.0.sessions.iter().filter(|&(key, _)| key != SessionKey::LOOPBACK);
    remote_sessions.filter_map(|(key, session)| Some((key, session.peer.info()?)))
}

fn append_frame<'a, F: Wire<'a>>(mut input: &'a [u8], output: &mut Vec<u8>) {
    if let Ok(frame) = F::decode(&mut input) {
        encode_with_prefix(&frame, output);
    }
}
