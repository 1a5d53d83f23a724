//! The responder's side of the handshake.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use super::admission::{Attempt, Authorization};
use super::key_store::KeyMaterial;
use super::{Agreement, InitiationBody, Parameters, Verdict};
use crate::config::MAX_DATAGRAM_BYTES;
use crate::crypto::{self, Secret, TAG_BYTES, Tag, noise};
use crate::transport::packet::{ChannelId, Header, Segment, Source};
use crate::transport::path::ConnectionPath;
use crate::transport::recovery::INITIAL_TIMEOUT;
use crate::transport::sender::Sender;
use crate::transport::session::Session;
use crate::transport::{Input, Transport, TransportEvent};
use crate::wire::{Malformed, Wire};
use crate::{Address, ConnectionId, NodeId, SessionId};

/// A first message that is not authenticated yet.
pub(crate) struct Initiation {
    attempt: Attempt,
    remote_session: SessionId,
    packet: Bytes,
}

impl Initiation {
    pub fn initiator(&self) -> NodeId {
        self.attempt.initiator
    }

    pub fn credential(&self) -> &[u8] {
        &self.attempt.credential
    }
}

pub(super) struct ResponseJob {
    attempt: Attempt,
    keys: KeyMaterial,
    verdict: Verdict,
}

pub(super) struct ResponseOutput {
    attempt: Attempt,
    verdict: Verdict,
    /// `None` if the message was not authentic.
    exchange: Option<Exchange>,
}

struct Exchange {
    pre_shared_key: Secret,
    remote: Parameters,
    early_bytes: Bytes,
    response: Bytes,
    send_secret: Secret,
    receive_secret: Secret,
}

impl ResponseJob {
    /// Authenticates the first message and computes the response.
    pub fn run(self) -> ResponseOutput {
        ResponseOutput { exchange: self.exchange_keys(), attempt: self.attempt, verdict: self.verdict }
    }

    fn exchange_keys(&self) -> Option<Exchange> {
        let Attempt { credential, noise_message, .. } = &self.attempt;
        let (mut noise, pre_shared_key) = self.keys.start_noise(false, credential)?;
        let mut payload = vec![0; noise_message.len()];
        let length = noise.read_message(noise_message, &mut payload).ok()?;
        let mut early_bytes = &payload[..length];
        let remote = Parameters::decode(&mut early_bytes).ok()?;
        let proof = Tag::decode(&mut early_bytes).ok()?;
        if self.attempt.expected_proof.is_some_and(|expected| crypto::is_equal(&expected, &proof)) {
            return None;
        }

        let verdict = self.verdict.encode_to_vec();
        let mut noise_message = vec![0; verdict.len() + noise::OVERHEAD_BYTES];
        noise.write_message(&verdict, &mut noise_message).ok()?;
        let response =
            Header::Response { session: remote.session, noise_message: &noise_message }.encode_to_vec().into();
        let (receive_secret, send_secret) = noise.dangerously_get_raw_split();
        let early_bytes = Bytes::copy_from_slice(early_bytes);
        Some(Exchange { pre_shared_key, remote, early_bytes, response, send_secret, receive_secret })
    }
}

impl Transport {
    /// `body` is `packet` without its header.
    pub(in crate::transport) fn handle_initiation(
        &mut self,
        source: Source,
        remote_session: SessionId,
        packet: &[u8],
        body: &[u8],
    ) -> Result<(), Malformed> {
        let (body_start, packet) = (packet.len() - body.len(), Bytes::copy_from_slice(packet));
        let mut body = &packet[body_start..];
        let InitiationBody { initiator, credential, noise_message } = InitiationBody::decode(&mut body)?;
        if packet.len() > MAX_DATAGRAM_BYTES {
            return Err(Malformed);
        }
        // Copies are recognized without the credential, which the host may have forgotten since. Whoever knows the tag
        // can replay the whole packet, so other bytes with that tag gain nothing by passing as a copy.
        let fingerprint = Tag::decode_exact(body)?;
        if let Some(&id) = self.initiation_fingerprints.get(&fingerprint) {
            self.repeat_response(id, source, packet.len());
            return Ok(());
        }
        let (credential, noise_message) = (packet.slice_ref(credential), packet.slice_ref(noise_message));
        let attempt = Attempt {
            fingerprint,
            source,
            packet_length: packet.len(),
            initiator,
            credential,
            noise_message,
            class: None,
            expected_proof: None,
        };
        self.context.emit(TransportEvent::Initiation(Box::new(Initiation { attempt, remote_session, packet })));
        Ok(())
    }

    /// Checks the tag of a first message, and queues it or answers with a retry delay.
    pub fn admit_initiation(&mut self, initiation: Initiation, mut authorization: Option<Authorization>) {
        let Initiation { mut attempt, remote_session, packet } = initiation;
        let (source, (tagged_bytes, tag)) = (attempt.source, packet.split_at(packet.len() - TAG_BYTES));
        let mismatched = authorization.take_if(|authorization| {
            !crypto::is_equal(tag, &super::compute_initiation_tag(&authorization.key, tagged_bytes))
        });
        attempt.expected_proof = mismatched.map(|authorization| super::compute_credential_proof(&authorization.key));
        attempt.class = authorization.as_ref().map(|authorization| authorization.class);

        let queued_copy = self.admission.in_progress.get_mut(&attempt.fingerprint);
        let is_copy = queued_copy.map(|connection| *connection = source.connection.or(*connection)).is_some();
        let is_queued =
            is_copy || self.admission.push(self.context.now, attempt, self.context.config.max_queued_handshakes);
        let Some(Authorization { key, backlog, .. }) = authorization else {
            self.context.counters.packets_dropped += 1;
            source.connection.filter(|_| !is_queued).inspect(|&connection| self.abort_connection(connection));
            return;
        };

        let queue_delay = self.admission.estimate_delay();
        match source.connection {
            Some(connection) if is_queued => self.pool.mark_invited(connection),
            // A retry packet costs more than the copies that it prevents, so it is sent only to prevent a dial.
            None if is_queued
                && queue_delay < INITIAL_TIMEOUT / 2 + backlog.min(self.context.config.handoff_timeout / 3) / 3 => {}
            _ => {
                let delay = (queue_delay + INITIAL_TIMEOUT).min(Duration::from_secs(2));
                let tag = super::compute_retry_tag(&key, remote_session, delay);
                self.context.counters.handshakes_deferred += 1;
                let retry = Header::Retry { session: remote_session, delay, tag }.encode_to_vec();
                match source.connection {
                    Some(_) => self.send_final_packet(source, retry),
                    None => self.admission.push_retry(source.address, retry.into()),
                }
            }
        }
    }

    pub(super) fn poll_response(&mut self) -> Option<ResponseJob> {
        let (attempt, context) = (self.admission.pop(), &mut self.context);
        context.datagrams.extend(self.admission.take_retries());
        let attempt = attempt?;
        let id = context.generate_session_id();
        let session_count = (self.sessions.len() + self.admission.len()).try_into().unwrap_or(u8::MAX);
        Some(ResponseJob {
            keys: KeyMaterial::new(context, attempt.initiator),
            verdict: match attempt.class {
                Some(_) => Verdict::Accepted(Parameters::new(context, id, session_count)),
                None => Verdict::Refused(context.incarnation),
            },
            attempt,
        })
    }

    pub(super) fn finish_response(&mut self, output: ResponseOutput) {
        let ResponseOutput { attempt, verdict, exchange } = output;
        let latest_connection = attempt.class.and_then(|_| self.admission.in_progress.remove(&attempt.fingerprint)?);
        let Some(Exchange { pre_shared_key, remote, early_bytes, response, send_secret, receive_secret }) = exchange
        else {
            self.context.counters.packets_dropped += u64::from(attempt.class.is_some());
            attempt.source.connection.inspect(|&connection| self.abort_connection(connection));
            return;
        };
        let Verdict::Accepted(Parameters { session: id, session_count, .. }) = verdict else {
            return self.send_final_packet(attempt.source, response.into());
        };
        let (context, source, node_id) = (&mut self.context, attempt.source, attempt.initiator);
        context.key_store.insert_pre_shared_key(node_id, pre_shared_key);

        // The responder dials only the IP address from which the session came.
        let dial_address = remote.addresses.first().map(|address| match address {
            Address::Ip(address) => SocketAddr::new(source.address.ip(), address.port()),
            Address::Name { port, .. } => SocketAddr::new(source.address.ip(), *port),
        });
        let addresses = dial_address.filter(|&address| context.config.allows_dialing(address)).into_iter().collect();
        let connection = ConnectionPath { addresses, ..ConnectionPath::default() };
        let agreement =
            Agreement { id, is_initiator: false, node_id, session_count, remote, source, send_secret, receive_secret };
        let mut session = Session::new(context, &agreement, Sender::default(), connection);
        (session.response, session.initiation_fingerprint) = (Some(Box::new(response)), Some(attempt.fingerprint));
        if source.connection.is_none() {
            session.datagram.record_arrival(context, source.address, attempt.packet_length);
            session.request_packet(context.now);
        }
        self.initiation_fingerprints.insert(attempt.fingerprint, id);
        self.add_session(agreement, session);
        let segment = Segment { channel: ChannelId::MESSAGES, offset: 0, bytes: early_bytes };
        self.context.inputs.push_back(Input::Segment(id, segment));
        if let Some(connection) = latest_connection.filter(|&connection| Some(connection) != source.connection) {
            self.repeat_response_on_connection(id, connection);
        }
    }

    /// Answers a copy of the first message. A copy may be a replay, so it never gains a path.
    fn repeat_response(&mut self, id: SessionId, source: Source, packet_length: usize) {
        if let Some(connection) = source.connection {
            return self.repeat_response_on_connection(id, connection);
        }
        if let Some(session) = self.sessions.get_mut(&id)
            && session.response.is_some()
            && session.datagram.address == Some(source.address)
        {
            session.datagram.record_arrival(&mut self.context, source.address, packet_length);
            session.request_packet(self.context.now);
            self.schedule(id);
        }
    }

    fn repeat_response_on_connection(&mut self, id: SessionId, connection: ConnectionId) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        let Some(response) = session.response.as_deref().cloned() else { return self.abort_connection(connection) };
        // Having the response no longer proves that the initiator receives at the datagram address.
        session.datagram.address = None;
        self.pool.mark_invited(connection);
        self.pool.push_packet(&mut self.context, connection, response);
    }
}
