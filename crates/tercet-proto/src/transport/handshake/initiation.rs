//! Creates the first handshake message.

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::Bytes;

use super::initiator::{FirstMessage, Stage};
use super::key_store::KeyMaterial;
use super::{Credential, InitiationBody, Parameters};
use crate::crypto::{Secret, TAG_BYTES, noise};
use crate::transport::Transport;
use crate::transport::packet::{Header, PROTOCOL_VERSION};
use crate::wire::Wire;
use crate::{SessionError, SessionId};

/// The header, the node ID, two length prefixes, the Noise overhead and the tag.
const OVERHEAD_BYTES: usize = 10 + 32 + 4 + noise::OVERHEAD_BYTES + TAG_BYTES;

pub(super) struct InitiationJob {
    id: SessionId,
    keys: KeyMaterial,
    credential: Credential,
    payload: Vec<u8>,
    early_byte_count: usize,
    destinations: Vec<SocketAddr>,
}

pub(super) struct InitiationOutput {
    id: SessionId,
    /// The message and the pre-shared key, or `None` if the host's key is invalid.
    result: Option<(FirstMessage, Secret)>,
    destinations: Vec<SocketAddr>,
    /// The bytes that the driver has taken to send by itself.
    taken_byte_count: usize,
}

impl InitiationJob {
    pub fn run(self) -> InitiationOutput {
        InitiationOutput {
            id: self.id,
            result: self.seal_message(),
            destinations: self.destinations,
            taken_byte_count: 0,
        }
    }

    fn seal_message(&self) -> Option<(FirstMessage, Secret)> {
        let (initiator, credential) = (self.keys.key.id(), self.credential.identifier.as_slice());
        let (mut noise, pre_shared_key) = self.keys.start_noise(true, credential)?;
        let mut noise_message = vec![0; self.payload.len() + noise::OVERHEAD_BYTES];
        noise.write_message(&self.payload, &mut noise_message).ok()?;

        let mut packet = Vec::with_capacity(OVERHEAD_BYTES + credential.len() + self.payload.len());
        Header::Initiation { version: PROTOCOL_VERSION, session: self.id }.encode(&mut packet);
        InitiationBody { initiator, credential, noise_message: &noise_message }.encode(&mut packet);
        packet.extend(super::compute_initiation_tag(&self.credential.key, &packet));
        let message = FirstMessage {
            noise: Some(Box::new(noise)),
            packet: packet.into(),
            early_byte_count: self.early_byte_count,
            responses: VecDeque::new(),
        };
        Some((message, pre_shared_key))
    }
}

impl InitiationOutput {
    pub fn take_datagram(&mut self) -> Option<(Bytes, Vec<SocketAddr>)> {
        let packet = self.result.as_ref()?.0.packet.clone();
        self.taken_byte_count += packet.len() * self.destinations.len();
        Some((packet, std::mem::take(&mut self.destinations)))
    }
}

impl Transport {
    pub(super) fn poll_initiation(&mut self) -> Option<InitiationJob> {
        let id = std::iter::from_fn(|| self.due_initiations.pop_front()).find(|id| self.initiators.contains_key(id))?;
        let (context, initiator) = (&mut self.context, self.initiators.get_mut(&id)?);
        initiator.stage = Stage::Sealing;

        let credential = initiator.credential.clone();
        let mut payload = Parameters::new(context, id, initiator.session_count).encode_to_vec();
        payload.extend(super::compute_credential_proof(&credential.key));
        let used_bytes = OVERHEAD_BYTES + credential.identifier.len() + payload.len();
        let early_bytes =
            initiator.sender.messages.read(0, context.config.get_base_datagram_bytes().saturating_sub(used_bytes));
        payload.extend_from_slice(early_bytes);
        Some(InitiationJob {
            id,
            keys: KeyMaterial::new(context, initiator.host),
            credential,
            payload,
            early_byte_count: early_bytes.len(),
            destinations: initiator.start_transmission(context).to_vec(),
        })
    }

    pub(super) fn finish_initiation(&mut self, output: InitiationOutput) {
        let InitiationOutput { id, result, destinations, taken_byte_count } = output;
        self.context.counters.bytes_sent += taken_byte_count as u64;
        let Some(initiator) = self.initiators.get_mut(&id) else { return };
        let Some((message, pre_shared_key)) = result else {
            return self
                .end_session(id, SessionError::ProtocolViolation("the host's node ID is not a valid key".into()));
        };
        self.context.key_store.insert_pre_shared_key(initiator.host, pre_shared_key);
        self.context.datagrams.extend(destinations.into_iter().map(|address| (address, message.packet.clone())));
        initiator.stage = Stage::Sealed(message);
        self.schedule(id);
    }
}
