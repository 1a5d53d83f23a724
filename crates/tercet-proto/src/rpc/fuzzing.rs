//! Access to internals for the targets in `fuzz/`. These functions make an endpoint violate the protocol.

use super::Endpoint;
use super::frame::Frame;
use crate::transport::SessionInfo;
use crate::wire::Wire;
use crate::{Certificate, SessionId};

/// Decodes the frames of a message channel up to the first invalid one, and encodes them again.
pub fn reencode_frames(mut input: &[u8]) -> Vec<u8> {
    let mut output = Vec::new();
    while let Ok(Some(frame)) = Frame::decode_with_prefix(&mut input) {
        frame.encode_with_prefix(&mut output);
    }
    output
}

/// Sends the frame that `input` starts with, if there is one, in each established session.
pub fn inject_frame(endpoint: &mut Endpoint, mut input: &[u8]) {
    if let Ok(frame) = Frame::decode(&mut input) {
        let mut bytes = Vec::new();
        frame.encode_with_prefix(&mut bytes);
        inject_message_bytes(endpoint, &bytes);
    }
}

/// Appends `bytes` to the message channel of each established session.
pub fn inject_message_bytes(endpoint: &mut Endpoint, bytes: &[u8]) {
    for session in list_sessions(endpoint).map(|(session, _)| session).collect::<Vec<_>>() {
        endpoint.transport.write_message(session, |output| output.extend_from_slice(bytes));
    }
}

/// Sends `plaintext` in an authentic datagram of each established session.
pub fn inject_packet(endpoint: &mut Endpoint, number: u64, plaintext: &[u8]) {
    for (id, remote_id) in list_sessions(endpoint).map(|(id, info)| (id, info.remote_session)).collect::<Vec<_>>() {
        endpoint.transport.inject_packet(id, remote_id, number, plaintext);
    }
}

/// Gives a certificate with altered claims a valid MAC, as its giver can.
pub fn sign_certificate(giver: &Endpoint, certificate: &mut Certificate) {
    if let Some((_, info)) = list_sessions(giver).find(|(_, info)| info.remote_session == certificate.claims.issuer) {
        certificate.mac = certificate.claims.compute_mac(&info.issuing_key);
    }
}

fn list_sessions(endpoint: &Endpoint) -> impl Iterator<Item = (SessionId, &SessionInfo)> {
    let remote_peers = endpoint.peers.iter().filter(|&(session, _)| session != SessionId::LOOPBACK);
    remote_peers.filter_map(|(session, peer)| Some((session, peer.info.as_deref()?)))
}
