//! Packets that no correct node sends.

use super::Transport;
use super::packet::{Header, PathKind, SealedHeader};
use crate::SessionId;
use crate::crypto::TAG_BYTES;
use crate::wire::Wire;

impl Transport {
    /// Queues an authentic datagram of session `id` with any packet `number` and `plaintext`.
    pub fn inject_packet(&mut self, id: SessionId, remote_id: SessionId, number: u64, plaintext: &[u8]) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let header = Header::Sealed(SealedHeader { session: remote_id, path: PathKind::Datagram, number });
        let (mut packet, mut ciphertext) = (header.encode_to_vec(), vec![0; plaintext.len() + TAG_BYTES]);
        let header_length = packet.len();
        session.send_keys.rotate_to(number).seal(number, &mut packet, header_length, plaintext, &mut ciphertext);
        self.context.datagrams.push_back((session.remote_address, [packet, ciphertext].concat().into()));
    }
}
