//! Handshakes between nodes whose packets the test delivers.

mod addresses;
mod authentication;
mod continuation;
mod negotiation;
mod resumption;

use super::*;

const CREDENTIAL_KEY: Secret = [7; 32];
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const INITIAL_TIMEOUT: Duration = Duration::from_millis(100);

/// A node, with the actions that it has emitted sorted by kind.
struct TestNode {
    handshakes: Handshakes,
    now: Time,
    /// What the node presents, and accepts.
    credential: Credential,
    early_bytes: Vec<u8>,
    packets: VecDeque<(SocketAddr, Bytes)>,
    dials: Vec<SocketAddr>,
    sessions: Vec<Agreement>,
    errors: Vec<SessionError>,
    other_actions: Vec<HandshakeAction>,
}

impl TestNode {
    fn new(index: u8) -> Self {
        Self::with_settings(index, Config::default(), |_| ())
    }

    fn with_settings(index: u8, config: Config, change: impl FnOnce(&mut LocalNode)) -> Self {
        let mut node = LocalNode::new(NodeKey::from_bytes([index; 32]), Incarnation([index; 8]), vec![], config.into());
        change(&mut node);
        Self {
            handshakes: Handshakes::from_context(Context::new(node.into(), 0, Entropy::from_seed([index; 32]))),
            now: Time::ZERO,
            credential: Credential { identifier: Vec::new(), key: CREDENTIAL_KEY, expected_delay: Duration::ZERO },
            early_bytes: b"call".to_vec(),
            packets: VecDeque::new(),
            dials: Vec::new(),
            sessions: Vec::new(),
            errors: Vec::new(),
            other_actions: Vec::new(),
        }
    }

    fn node_id(&self) -> NodeId {
        self.handshakes.context.node.key.id()
    }

    fn counters(&self) -> &Counters {
        &self.handshakes.context.counters
    }

    fn restart(&mut self) {
        let Context { node, entropy, .. } = &mut self.handshakes.context;
        self.handshakes = Handshakes::new(node.key.clone(), Vec::new(), node.config.clone(), entropy.split());
        self.handshakes.set_time(self.now);
        self.sessions.clear();
    }

    fn connect_to_addresses(&mut self, host: &Self, addresses: &[Address]) -> SessionId {
        let id = self.handshakes.generate_session_id();
        self.handshakes.connect(id, host.node_id(), addresses, self.credential.clone(), INITIAL_TIMEOUT);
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
        _ = self.handshakes.handle_packet(Source::datagram(ADDRESS), packet);
        self.collect_actions();
    }

    fn answer_packet(&mut self, packet: &[u8]) -> Bytes {
        self.receive_packet(packet);
        self.take_packet()
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(deadline) = self.handshakes.next_deadline().filter(|&deadline| deadline <= end) {
            self.handshakes.set_time(deadline);
            self.handshakes.handle_timeout();
            self.collect_actions();
        }
        self.now = end;
        self.handshakes.set_time(end);
    }

    fn poll_job(&mut self) -> Option<HandshakeJob> {
        self.handshakes.poll_job(|_, max_length, output| {
            let length = max_length.min(self.early_bytes.len());
            output.extend_from_slice(&self.early_bytes[..length]);
            length
        })
    }

    /// Returns the number of jobs.
    fn run_jobs(&mut self) -> usize {
        let mut job_count = 0;
        while let Some(job) = self.poll_job() {
            self.handshakes.finish_job(job.run());
            job_count += 1;
        }
        self.collect_actions();
        job_count
    }

    fn collect_actions(&mut self) {
        while let Some(action) = self.handshakes.poll_action() {
            match action {
                HandshakeAction::Authorize(initiation) => {
                    let Credential { key, expected_delay, .. } = self.credential;
                    let authorization = Authorization { key, class: 0, expected_delay };
                    self.handshakes.admit_initiation(*initiation, Some(authorization));
                }
                HandshakeAction::Datagram { destination, packet } => self.packets.push_back((destination, packet)),
                HandshakeAction::Send { destination, packet } => self.packets.push_back((destination.address, packet)),
                HandshakeAction::Dial { address, .. } => self.dials.push(address),
                HandshakeAction::Established(agreement) => {
                    if let Role::Responder { response, .. } = &agreement.role {
                        self.packets.push_back((agreement.source.address, response.clone()));
                    }
                    self.sessions.push(agreement);
                }
                HandshakeAction::Failed(_, error) => self.errors.push(error),
                action => self.other_actions.push(action),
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
    assert_eq!((local.id, local.remote_id), (remote.remote_id, remote.id));
    assert_eq!((local.node_id, remote.node_id), (host.node_id(), initiator.node_id()));
    assert_eq!(
        (local.info.issuing_key, local.info.verifying_key),
        (remote.info.verifying_key, remote.info.issuing_key)
    );
    let (Role::Initiator { early_byte_count, .. }, Role::Responder { early_bytes, .. }) = (&local.role, &remote.role)
    else {
        panic!("the roles are wrong");
    };
    assert_eq!(early_bytes, &initiator.early_bytes[..*early_byte_count]);
}
