//! Handshakes between nodes whose packets the test delivers.

mod addresses;
mod authentication;
mod continuation;
mod negotiation;
mod overload;
mod resumption;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;

use super::packet::{HANDSHAKE_VERSION, Header};
use super::*;
use crate::crypto::{self, Entropy, Secret};
use crate::identity::Incarnation;
use crate::input_lag::InputLag;
use crate::io::SessionKey;
use crate::packet::Source;
use crate::pool::Pool;
use crate::wire::Wire;
use crate::{Address, Config, ConnectionId, Counters, IoEvent, NodeId, NodeKey, SessionError, SessionId, Time};

const CREDENTIAL_KEY: Secret = [7; 32];
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const INITIAL_TIMEOUT: Duration = Duration::from_millis(100);

/// A node, with its outputs sorted by kind.
struct TestNode {
    handshakes: Handshakes,
    responder: Responder,
    initiators: BTreeMap<SessionId, Initiator>,
    pool: Pool,
    counters: Counters,
    config: std::sync::Arc<Config>,
    rng: StdRng,
    now: Time,
    /// What the node presents, and accepts.
    credential: Credential,
    early_bytes: Vec<u8>,
    packets: VecDeque<(SocketAddr, Bytes)>,
    dials: Vec<SocketAddr>,
    sessions: Vec<Agreement>,
    errors: Vec<SessionError>,
    connections: Vec<ConnectionId>,
    refusals: Vec<(Incarnation, Time)>,
    duplicate_count: usize,
    /// Those that arrived behind the responses of established sessions.
    sealed_packets: Vec<Vec<u8>>,
}

impl TestNode {
    fn new(index: u8) -> Self {
        Self::with_settings(index, Config::default(), |_| ())
    }

    fn with_settings(index: u8, config: Config, change: impl FnOnce(&mut LocalNode)) -> Self {
        let mut entropy = Entropy::from_seed([index; 32]);
        let config = std::sync::Arc::new(Config { max_connections: 4096, ..config });
        let mut node = LocalNode::new(NodeKey::from_bytes([index; 32]), vec![], config.clone(), &mut entropy);
        change(&mut node);
        Self {
            rng: entropy.create_rng(),
            handshakes: Handshakes::new(node.into(), 0, entropy),
            responder: Responder::new(&config),
            initiators: BTreeMap::new(),
            pool: Pool::new(config.clone()),
            counters: Counters::default(),
            config,
            now: Time::ZERO,
            credential: Credential {
                identifier: Vec::new(),
                key: CREDENTIAL_KEY,
                expected_delay: Duration::ZERO,
                host_incarnation: None,
                giver: None,
            },
            early_bytes: b"call".to_vec(),
            packets: VecDeque::new(),
            dials: Vec::new(),
            sessions: Vec::new(),
            errors: Vec::new(),
            connections: Vec::new(),
            refusals: Vec::new(),
            duplicate_count: 0,
            sealed_packets: Vec::new(),
        }
    }

    fn node_id(&self) -> NodeId {
        self.handshakes.node.key.id()
    }

    fn borrow_context(&mut self) -> (Context<'_>, &mut Responder) {
        let Self { now, config, handshakes: shared, pool, counters, rng, responder, .. } = self;
        (Context { now: *now, input_lag: InputLag::default(), config, shared, pool, counters, rng }, responder)
    }

    fn update_initiator<T>(
        &mut self,
        id: SessionId,
        change: impl FnOnce(&mut Initiator, &mut Context) -> T,
    ) -> Option<T> {
        let mut initiator = self.initiators.remove(&id)?;
        let (mut context, _) = self.borrow_context();
        let output = change(&mut initiator, &mut context);
        let Some(outcome) = initiator.advance(&mut context, SessionKey::default()) else {
            self.initiators.insert(id, initiator);
            return Some(output);
        };
        let source = if let Outcome::Established(agreement) = &outcome { Some(agreement.source) } else { None };
        initiator.candidates.release(&mut context, source);
        match outcome {
            Outcome::Established(agreement) => {
                self.sessions.push(agreement);
                self.sealed_packets.extend(initiator.into_sealed_packets().map(|(_, packet)| packet));
            }
            Outcome::Refused(incarnation, clock) => self.refusals.push((incarnation, clock)),
            Outcome::Failed(error) => self.errors.push(error),
        }
        Some(output)
    }

    fn close_udp_port(&mut self, address: SocketAddr) {
        for id in self.handshakes.addresses.list_users(address) {
            self.update_initiator(id, |initiator, context| {
                initiator.candidates.handle_closed_udp_port(context.now, address)
            });
        }
    }

    fn restart(&mut self) {
        let mut entropy = self.handshakes.entropy.split();
        let node = LocalNode::new(self.handshakes.node.key.clone(), Vec::new(), self.config.clone(), &mut entropy);
        (self.handshakes, self.responder) = (Handshakes::new(node.into(), 0, entropy), Responder::new(&self.config));
        self.sessions.clear();
    }

    fn connect_to_addresses(&mut self, host: &Self, addresses: &[Address]) -> SessionId {
        let (credential, (mut context, _)) = (self.credential.clone(), self.borrow_context());
        let id = context.generate_session_id();
        let initiator = Initiator::new(&mut context, id, host.node_id(), addresses, credential, INITIAL_TIMEOUT);
        self.initiators.insert(id, initiator);
        self.update_initiator(id, |_, _| ());
        id
    }

    fn connect(&mut self, host: &Self) -> SessionId {
        self.connect_to_addresses(host, &[ADDRESS.into()])
    }

    fn create_first_message(&mut self, host: &Self) -> Bytes {
        self.connect(host);
        self.take_packet()
    }

    fn take_packet(&mut self) -> Bytes {
        self.run_jobs();
        self.packets.pop_front().expect("the node sent a packet").1
    }

    fn receive_packet(&mut self, packet: &[u8]) {
        self.receive_packet_from(Source::datagram(ADDRESS), packet);
    }

    fn receive_packet_from(&mut self, source: Source, packet: &[u8]) {
        if let Ok(Some((id, _))) = parse_answer(packet) {
            self.update_initiator(id, |initiator, context| {
                initiator.handle_packet(context, SessionKey::default(), source, packet)
            });
        } else {
            let Credential { key, expected_delay, .. } = self.credential;
            let (mut context, responder) = self.borrow_context();
            _ = responder.handle_packet(&mut context, source, packet, |_, identifier| {
                Some(Authorization {
                    key,
                    class: identifier.len() as u64,
                    expected_delay,
                    giver: None,
                    is_expired: false,
                    restart_delay: None,
                })
            });
        }
        self.collect_outputs();
    }

    fn answer_packet(&mut self, packet: &[u8]) -> Bytes {
        self.receive_packet(packet);
        self.take_packet()
    }

    fn next_deadline(&self) -> Option<Time> {
        let deadlines =
            self.initiators.values().map(|initiator| initiator.next_deadline(self.now, InputLag::default()));
        deadlines.chain(self.responder.next_deadline()).chain(self.handshakes.ticket_purge_at).min()
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self.next_deadline().filter(|&deadline| deadline <= end) {
            self.now = deadline;
            if let Some((&id, _)) = self
                .initiators
                .iter()
                .find(|(_, initiator)| initiator.next_deadline(deadline, InputLag::default()) <= deadline)
            {
                self.update_initiator(id, |_, _| ());
            }
            let (mut context, responder) = self.borrow_context();
            responder.handle_timeout(&mut context);
            self.handshakes.purge_tickets(deadline);
            self.collect_outputs();
        }
        self.now = end;
    }

    fn poll_job(&mut self) -> Option<HandshakeJob> {
        let early_bytes = self.early_bytes.clone();
        while let Some(id) = self.handshakes.due_initiators.pop_front() {
            if let Some(job @ Some(_)) =
                self.update_initiator(id, |initiator, context| initiator.poll_job(context, &early_bytes))
            {
                return job;
            }
        }
        let (mut context, responder) = self.borrow_context();
        responder.poll_job(&mut context)
    }

    fn finish_job(&mut self, output: HandshakeOutput) {
        match *output.0 {
            JobOutput::Outgoing(id, step) => {
                _ = self.update_initiator(id, |initiator, context| initiator.finish_step(context, step))
            }
            JobOutput::Incoming(attempt, result) => {
                let (mut context, responder) = self.borrow_context();
                responder.finish_job(&mut context, &attempt, result);
            }
        }
    }

    /// Returns the number of jobs.
    fn run_jobs(&mut self) -> usize {
        let mut job_count = 0;
        while let Some(job) = self.poll_job() {
            self.finish_job(job.run());
            job_count += 1;
        }
        self.collect_outputs();
        job_count
    }

    fn collect_outputs(&mut self) {
        self.packets
            .extend(self.handshakes.datagrams.drain(..).map(|(transmit, packet)| (transmit.destination, packet)));
        while let Some(event) = self.pool.poll_io_event() {
            if let IoEvent::Connect { connection, address } = event {
                self.dials.push(address);
                self.connections.push(connection);
            }
        }
        for event in self.responder.events.drain(..) {
            match event {
                ResponderEvent::Established(agreement) => {
                    if let Role::Responder { response, .. } = &agreement.role {
                        self.packets.push_back((agreement.source.address, response.clone().into()));
                    }
                    self.sessions.push(agreement);
                }
                ResponderEvent::Duplicate { .. } => self.duplicate_count += 1,
            }
        }
    }
}

/// Delivers packets until there are none, and returns the number of jobs.
fn exchange_packets(first: &mut TestNode, second: &mut TestNode) -> usize {
    let job_count = first.run_jobs();
    if first.packets.is_empty() {
        return job_count;
    }
    first.packets.drain(..).for_each(|(_, packet)| second.receive_packet(&packet));
    job_count + exchange_packets(second, first)
}

/// Returns the number of jobs.
fn run_handshake(initiator: &mut TestNode, host: &mut TestNode) -> usize {
    initiator.connect(host);
    exchange_packets(initiator, host)
}

/// Checks that the latest sessions of the two nodes are the ends of one session.
fn assert_same_session(initiator: &TestNode, host: &TestNode) {
    let [local, remote] = [initiator, host].map(|node| node.sessions.last().expect("the node has a session"));
    assert_eq!((local.id, local.remote.session), (remote.remote.session, remote.id));
    assert_eq!((local.node_id, remote.node_id), (host.node_id(), initiator.node_id()));
    assert_eq!(local.secrets.certificates, remote.secrets.certificates);
    assert_eq!(local.secrets.packets, remote.secrets.packets);
    let (Role::Initiator { early_byte_count, .. }, Role::Responder { early_bytes, .. }) = (&local.role, &remote.role)
    else {
        panic!("the roles are wrong");
    };
    assert_eq!(early_bytes, &initiator.early_bytes[..*early_byte_count]);
}
