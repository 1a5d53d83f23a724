//! Authenticates the second handshake message, and creates the initiator's session.

use super::initiator::Initiator;
use super::{Agreement, Verdict};
use crate::config::MAX_DATAGRAM_BYTES;
use crate::crypto::Secret;
use crate::transport::packet::{Header, Source};
use crate::transport::path::ConnectionPath;
use crate::transport::session::Session;
use crate::transport::{Transport, TransportEvent};
use crate::wire::{Malformed, Wire};
use crate::{Paths, SessionId};

/// More than the amplification limit lets a host send in answer to one first message.
const MAX_QUEUED_RESPONSES: usize = 32;
const MAX_QUEUED_RESPONSE_BYTES: usize = 3 * MAX_DATAGRAM_BYTES;

pub(super) struct CompletionJob {
    id: SessionId,
    noise: Box<snow::HandshakeState>,
    source: Source,
    datagram: Vec<u8>,
}

pub(super) struct CompletionOutput {
    job: CompletionJob,
    /// `None` if the message was not authentic.
    response: Option<Response>,
}

struct Response {
    verdict: Verdict,
    send_secret: Secret,
    receive_secret: Secret,
}

impl CompletionJob {
    pub fn run(mut self) -> CompletionOutput {
        CompletionOutput { response: open_response(&mut self.noise, &self.datagram), job: self }
    }
}

fn open_response(noise: &mut snow::HandshakeState, mut packet: &[u8]) -> Option<Response> {
    let Ok(Header::Response { noise_message, .. }) = Header::decode(&mut packet) else { return None };
    let mut payload = vec![0; noise_message.len()];
    let length = noise.read_message(noise_message, &mut payload).ok()?;
    let verdict = Verdict::decode(&mut &payload[..length]).ok()?;
    let (send_secret, receive_secret) = noise.dangerously_get_raw_split();
    Some(Response { verdict, send_secret, receive_secret })
}

impl Transport {
    /// Returns whether `packet` was queued for a job. A response on a connection is opened at once, because the
    /// packets behind it need its keys.
    pub(in crate::transport) fn handle_response(
        &mut self,
        source: Source,
        id: SessionId,
        packet: &[u8],
    ) -> Result<bool, Malformed> {
        let Some(message) = self.initiators.get_mut(&id).and_then(|initiator| initiator.stage.get_message()) else {
            return Ok(false);
        };
        if source.connection.is_some() {
            let response = message.noise.as_mut().and_then(|noise| open_response(noise, packet));
            self.complete_handshake(source, id, response.ok_or(Malformed)?);
            return Ok(false);
        }
        let queued_bytes: usize = message.responses.iter().map(|(_, datagram)| datagram.len()).sum();
        if message.responses.len() == MAX_QUEUED_RESPONSES || queued_bytes + packet.len() > MAX_QUEUED_RESPONSE_BYTES {
            return Err(Malformed);
        }
        if !message.is_answered() {
            self.due_completions.push_back(id);
        }
        message.responses.push_back((source, packet.to_vec()));
        Ok(true)
    }

    pub(super) fn poll_completion(&mut self) -> Option<CompletionJob> {
        std::iter::from_fn(|| self.due_completions.pop_front()).find_map(|id| {
            let message = self.initiators.get_mut(&id)?.stage.get_message()?;
            let (source, datagram) = message.responses.pop_front()?;
            Some(CompletionJob { id, noise: message.noise.take()?, source, datagram })
        })
    }

    pub(super) fn finish_completion(&mut self, CompletionOutput { job, response }: CompletionOutput) {
        let CompletionJob { id, noise, source, datagram } = job;
        let Some(message) = self.initiators.get_mut(&id).and_then(|initiator| initiator.stage.get_message()) else {
            return;
        };
        let Some(response) = response else {
            self.context.counters.packets_dropped += 1;
            message.noise = Some(noise);
            self.due_completions.extend(message.is_answered().then_some(id));
            return self.schedule(id);
        };
        let later_datagrams = std::mem::take(&mut message.responses);
        self.complete_handshake(source, id, response);
        // Each datagram can continue with a sealed packet, for which there is now a key.
        for (source, mut datagram) in [(source, datagram)].into_iter().chain(later_datagrams) {
            self.context.counters.packets_dropped += u64::from(self.handle_packet(source, &mut datagram).is_err());
        }
    }

    fn complete_handshake(&mut self, source: Source, id: SessionId, response: Response) {
        let Some(initiator) = self.remove_initiator(id) else { return };
        let Initiator { host, session_count, mut sender, connection, mut stage, .. } = *initiator;
        if let Some(unused) = connection.id().filter(|&dialed| Some(dialed) != source.connection) {
            self.abort_connection(unused);
        }
        let Response { verdict, send_secret, receive_secret } = response;
        let remote = match verdict {
            Verdict::Accepted(remote) => remote,
            Verdict::Refused(incarnation) => {
                source.connection.inspect(|&connection| self.abort_connection(connection));
                return self.context.emit(TransportEvent::Refused(id, incarnation));
            }
        };

        // A host with several interfaces may answer from an address that was not dialled.
        let candidates = connection.addresses.into_iter();
        let address = candidates
            .min_by_key(|candidate| (*candidate != source.address, candidate.is_ipv4() != source.address.is_ipv4()));
        self.record_handshake_path(source);
        sender.messages.acknowledge(stage.get_message().map_or(0, |message| message.early_byte_count as u64), 0);
        let agreement = Agreement {
            id,
            is_initiator: true,
            node_id: host,
            session_count,
            remote,
            source,
            send_secret,
            receive_secret,
        };
        let connection = ConnectionPath { addresses: address.into_iter().collect(), ..ConnectionPath::default() };
        let mut session = Session::new(&mut self.context, &agreement, sender, connection);
        session.datagram.address = address.filter(|_| self.context.config.paths == Paths::Auto);
        self.add_session(agreement, session);
    }
}
