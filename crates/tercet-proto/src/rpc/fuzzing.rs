//! Access to internals for the targets in `fuzz/`. These functions make an endpoint violate the protocol.

use super::frame::{ExportFrame, Frame, ImportFrame, encode_with_prefix};
use crate::stream::StreamFrame;
use crate::transport::{SessionInfo, SessionKey};
use crate::wire::Wire;
use crate::{Certificate, Endpoint};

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
        let id = endpoint.0.transport.link(key).id();
        endpoint.0.transport.inject_packet(id, remote_id, number, plaintext);
    }
}

/// Gives a certificate with altered claims a valid MAC, as its giver can.
pub fn sign_certificate(giver: &Endpoint, certificate: &mut Certificate) {
    if let Some((_, info)) = list_sessions(giver).find(|(_, info)| info.remote_session == certificate.claims.issuer) {
        certificate.mac = certificate.claims.compute_mac(&info.issuing_key);
    }
}

fn list_sessions(endpoint: &Endpoint) -> impl Iterator<Item = (SessionKey, &SessionInfo)> {
    let remote_sessions = endpoint.0.sessions.iter().filter(|&(key, _)| key != SessionKey::LOOPBACK);
    remote_sessions.filter_map(|(key, session)| Some((key, session.peer().info()?)))
}

fn append_frame<'a, F: Wire<'a>>(mut input: &'a [u8], output: &mut Vec<u8>) {
    if let Ok(frame) = F::decode(&mut input) {
        encode_with_prefix(&frame, output);
    }
}
