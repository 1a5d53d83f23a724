//! Two endpoints that exchange datagrams in memory, for the targets that need a session.

mod operation;

use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use tercet_proto::{
    Config, Endpoint, Event, IoEvent, NodeId, NodeKey, ReferenceId, RequestError, RequestId, RevokerId, Statistics,
    StreamId, Time,
};

pub use self::operation::{Operation, run_operations};

const PUBLISHED_NAME: &str = "root";
const MAX_ROUND_TRIPS: usize = 10_000;
/// Exceeds the default lease, certificate TTL and call timeout together.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Side {
    Server,
    Client,
}

/// Bytes that are mostly small, as tags and table indexes are, with some very large integers.
#[derive(Debug)]
pub struct Fields(pub Vec<u8>);

impl Arbitrary<'_> for Fields {
    fn arbitrary(input: &mut Unstructured<'_>) -> arbitrary::Result<Self> {
        let mut bytes = Vec::new();
        for _ in 0..input.int_in_range(0..=24)? {
            match input.arbitrary::<u8>()? {
                byte @ 0..128 => bytes.push(byte % 3),
                byte @ 128..208 => bytes.push(byte % 10),
                208..224 => bytes.extend([0xff; 9].into_iter().chain([1])),
                224..232 => bytes.extend([0xff, 0xff, input.arbitrary()?]),
                _ => bytes.push(input.arbitrary()?),
            }
        }
        Ok(Self(bytes))
    }
}

/// Replaces a range of a byte string.
#[derive(Arbitrary, Debug)]
pub struct Edit {
    start: u8,
    length: u8,
    replacement: Fields,
}

impl Edit {
    pub fn apply_to(&self, bytes: &mut Vec<u8>) {
        let start = bytes.len().min(self.start.into());
        bytes.splice(start..bytes.len().min(start + usize::from(self.length)), self.replacement.0.iter().copied());
    }
}

pub struct Pair {
    /// Indexed by [`Side`].
    pub nodes: [Node; 2],
    /// The first datagrams that were sent.
    pub datagrams: Vec<Vec<u8>>,
    now: Time,
}

impl Pair {
    /// Creates two nodes. The first reference of each names the server's published object.
    pub fn connect() -> Self {
        Self::connect_after(|_| {})
    }

    /// Like [`Self::connect`], but `prepare_nodes` runs before the handshake.
    pub fn connect_after(prepare_nodes: impl FnOnce(&[Node; 2])) -> Self {
        let nodes = [1, 2].map(Node::new);
        prepare_nodes(&nodes);
        let [mut server, mut client] = nodes;
        let (_, reference) = server.endpoint.create_object(Default::default());
        let uri = server.endpoint.publish(PUBLISHED_NAME, reference.into()).expect("the object is local");
        server.references.push(reference);
        client.references.push(client.endpoint.connect(&uri));
        let mut pair = Self { nodes: [server, client], datagrams: Vec::new(), now: Time::ZERO };
        pair.advance_time(Duration::ZERO);
        pair.advance_time(Duration::from_millis(20));
        pair
    }

    /// Advances both clocks, and delivers datagrams until neither node has one.
    pub fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        let exchange_datagrams =
            |_| self.deliver_datagrams(Side::Client, Side::Server) | self.deliver_datagrams(Side::Server, Side::Client);
        assert!(
            !(0..MAX_ROUND_TRIPS).all(exchange_datagrams),
            "livelock: {MAX_ROUND_TRIPS} round trips without a timer"
        );
    }

    /// Separates the nodes and releases what they hold. Panics unless every gauge then returns to zero.
    pub fn assert_tables_drain(self) {
        for mut node in self.nodes {
            node.endpoint.unpublish(PUBLISHED_NAME);
            let mut now = self.now;
            while now - self.now < DRAIN_TIMEOUT {
                node.release_all();
                node.poll_datagrams(now);
                // A step of more than a second past a deadline would count as a stall, which extends the lease.
                let deadline = node.endpoint.poll_timeout().unwrap_or(now + DRAIN_TIMEOUT / 32);
                now = deadline + Duration::from_millis(900);
            }
            let mut statistics = node.endpoint.statistics();
            statistics.counters = Default::default();
            assert_eq!(statistics, Statistics::default());
        }
    }

    fn deliver_datagrams(&mut self, sender: Side, receiver: Side) -> bool {
        let sender = &mut self.nodes[sender as usize];
        let (source, mut datagrams) = (sender.address, sender.poll_datagrams(self.now));
        self.datagrams.extend(datagrams.iter().take(16 - self.datagrams.len()).cloned());
        datagrams.iter_mut().for_each(|bytes| self.nodes[receiver as usize].endpoint.handle_datagram(source, bytes));
        !datagrams.is_empty()
    }
}

/// An endpoint and the handles that its application owns.
pub struct Node {
    pub id: NodeId,
    pub endpoint: Endpoint,
    pub references: Vec<ReferenceId>,
    pub requests: Vec<RequestId>,
    pub revokers: Vec<RevokerId>,
    pub incoming_streams: Vec<StreamId>,
    pub outgoing_streams: Vec<StreamId>,
    address: SocketAddr,
}

impl Node {
    fn new(number: u8) -> Self {
        let (key, address) = (NodeKey::from_bytes([number; 32]), SocketAddr::from(([192, 0, 2, number], 7000)));
        Self {
            id: key.id(),
            endpoint: Endpoint::new(key, vec![address.into()], Config::default(), [number; 32], Time::ZERO)
                .expect("the default configuration is valid"),
            references: Vec::new(),
            requests: Vec::new(),
            revokers: Vec::new(),
            incoming_streams: Vec::new(),
            outgoing_streams: Vec::new(),
            address,
        }
    }

    /// Runs the endpoint at `now`, and returns its datagrams. Every dial and name resolution fails.
    fn poll_datagrams(&mut self, now: Time) -> Vec<Vec<u8>> {
        self.endpoint.set_time(now);
        self.endpoint.run_handshakes();
        let (mut datagrams, mut buffer) = (Vec::new(), Vec::new());
        loop {
            self.endpoint.handle_timeout();
            self.handle_events();
            self.endpoint.run_handshakes();
            while self.endpoint.poll_datagram(&mut buffer, 1).is_some() {
                datagrams.push(std::mem::take(&mut buffer));
            }
            while let Some(event) = self.endpoint.poll_io_event() {
                match event {
                    IoEvent::Connect { connection, .. } => {
                        self.endpoint.connection(connection).handle_disconnected(false)
                    }
                    IoEvent::Resolve { session, .. } => self.endpoint.handle_resolved(session, Vec::new()),
                    _ => {}
                }
            }
            if self.endpoint.poll_timeout().is_none_or(|deadline| deadline > now) {
                self.endpoint.audit().expect("charged bytes equal held bytes");
                return datagrams;
            }
        }
    }

    /// Returns whether a message arrived.
    fn handle_events(&mut self) -> bool {
        let mut has_message = false;
        loop {
            let message = match self.endpoint.poll_request() {
                Some(request) => {
                    self.requests.push(request.id);
                    self.endpoint.request(request.id).mark_started();
                    request.message
                }
                None => match self.endpoint.poll_event() {
                    Some(Event::CallEnded { result: Ok(message), .. }) => message,
                    Some(Event::CallEnded { call, .. }) => {
                        self.endpoint.call(call).mark_error_read();
                        continue;
                    }
                    None if !self.endpoint.has_ready_request() => return has_message,
                    _ => continue,
                },
            };
            self.references.extend(message.references);
            self.incoming_streams.extend(message.streams);
            has_message = true;
        }
    }

    fn release_all(&mut self) {
        let endpoint = &mut self.endpoint;
        self.references.drain(..).for_each(|id| endpoint.reference(id).release());
        self.requests.drain(..).for_each(|id| endpoint.request(id).finish(Err(RequestError::UnknownMethod)));
        self.revokers.drain(..).for_each(|id| endpoint.release_revoker(id));
        self.incoming_streams
            .drain(..)
            .chain(self.outgoing_streams.drain(..))
            .for_each(|id| endpoint.stream(id).close());
        if self.handle_events() {
            self.release_all();
        }
    }
}
