//! Misbehavior that the public API cannot express. It drives a protocol endpoint on sockets of its own.

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use tercet::{CallError, NodeKey, UnknownReason};
use tercet_proto::{CallId, ConnectionId, Endpoint, Event, IoEvent, OutgoingCall, OutgoingMessage, ReferenceId, Time};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, UdpSocket},
    time::timeout,
};

use super::GiftCertificate;
use crate::{
    node::{
        driver::Driver,
        history::{ReferenceHistory, SentCall},
        interface::{Capability, Gift, Method},
        link::create_service_uri,
        schedule::{CallShape, Job},
    },
    plan::NodeIndex,
};

/// The longest wait for a socket before the endpoint's timers are served.
const IO_TIMEOUT: Duration = Duration::from_millis(100);
/// The longest time for which an abandoned connection stays open.
const ABANDONED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends the first message of a valid redemption, and never reads the answer.
pub async fn abandon_redemption(driver: &'static Driver, unused: GiftCertificate) -> Result<()> {
    let mut peer = RawPeer::bind(driver, driver.plan().get_key(driver.index())).await?;
    peer.endpoint.redeem(unused.certificate);
    peer.transmit().await
}

/// Sends the first message of a valid URI lookup under an invented identity, and never reads the answer.
pub async fn abandon_lookup(driver: &'static Driver, host: NodeIndex, mut rng: SmallRng) -> Result<()> {
    let mut peer = RawPeer::bind(driver, NodeKey::from_bytes(rng.random())).await?;
    peer.endpoint.connect(&create_service_uri(driver, host));
    peer.transmit().await
}

/// Opens a connection, sends one byte of a record, and stays silent.
pub async fn abandon_connection(driver: &Driver, host: NodeIndex) -> Result<()> {
    let mut stream = driver.connect_tcp(driver.get_address(host)).await?;
    stream.write_u8(0).await?;
    // The host may close it first.
    let _ = timeout(ABANDONED_CONNECTION_TIMEOUT, stream.read_u8()).await;
    Ok(())
}

/// Sends the first message of a redemption, truncated or with an invented header.
pub async fn send_damaged_redemption(driver: &'static Driver, used: GiftCertificate, mut rng: SmallRng) -> Result<()> {
    const HEADER_BYTES: usize = 16;
    let mut peer = RawPeer::bind(driver, driver.plan().get_key(driver.index())).await?;
    peer.endpoint.redeem(used.certificate);
    peer.handle_events();
    let (mut datagram, destination) = peer.poll_datagram().context("the endpoint sends no datagram")?;
    match rng.random() {
        true => datagram.truncate(rng.random_range(1..datagram.len())),
        false => rng.fill(&mut datagram[..HEADER_BYTES]),
    }
    peer.socket.send_to(&datagram, destination).await?;
    Ok(())
}

/// Redeems `gifts`, and then calls them at `get_rate()` a second without reading anything. At the end of `job` it
/// disappears without a release.
pub async fn ignore_replies(
    driver: &'static Driver,
    job: Job,
    gifts: Vec<Gift>,
    get_rate: impl Fn() -> f64,
) -> Result<()> {
    let mut peer = RawPeer::bind(driver, driver.plan().get_key(driver.index())).await?;
    for gift in &gifts {
        peer.redeem_gift(gift).await?;
    }
    let (mut time, rng) = (driver.now(), &mut job.create_rng("worker"));
    let end = (time + job.duration()).min(driver.load_end());
    while time < end {
        driver.sleep_until(time).await;
        peer.start_call(rng)?;
        peer.transmit().await?;
        time += Duration::from_secs_f64(get_rate().recip());
    }
    Ok(())
}

/// An endpoint that reads only during its redemptions.
struct RawPeer {
    driver: &'static Driver,
    endpoint: Box<Endpoint>,
    origin: Instant,
    socket: UdpSocket,
    connections: HashMap<ConnectionId, TcpStream>,
    references: Vec<(ReferenceId, Arc<ReferenceHistory>)>,
    calls: HashMap<CallId, (SentCall, Arc<ReferenceHistory>)>,
}

impl RawPeer {
    async fn bind(driver: &'static Driver, key: NodeKey) -> Result<Self> {
        let socket = UdpSocket::bind(driver.ephemeral_address()).await?;
        let endpoint = Box::new(Endpoint::new(key, Vec::new(), driver.config.clone(), rand::random(), Time::ZERO)?);
        let (connections, references, calls) = Default::default();
        Ok(Self { driver, endpoint, origin: Instant::now(), socket, connections, references, calls })
    }

    async fn redeem_gift(&mut self, gift: &Gift) -> Result<()> {
        let Capability::Certificate(certificate) = &gift.capability else { return Ok(()) };
        let history = ReferenceHistory::receive(self.driver, gift);
        let reference = self.endpoint.redeem(*certificate.clone());
        self.references.push((reference, history.clone()));
        let mut buffer = vec![0; self.driver.config.max_datagram_bytes];
        loop {
            self.transmit().await?;
            if let Poll::Ready(result) = self.endpoint.poll_reference(reference) {
                history.record_settle(gift.id, result).await;
                return Ok(());
            }
            if let Ok(Ok((length, source))) = timeout(IO_TIMEOUT, self.socket.recv_from(&mut buffer)).await {
                self.endpoint.set_time(Time::ZERO + self.origin.elapsed());
                self.endpoint.handle_datagram(source, &mut buffer[..length]);
            }
        }
    }

    fn start_call(&mut self, rng: &mut SmallRng) -> Result<()> {
        let (reference, history) = self.references.choose(rng).context("the job has no certificate")?;
        let (shape, timeout) = (CallShape::draw(&self.driver.workload().calls, rng), self.driver.call_timeout());
        let (sent, request) = history.record_send(Method::Query, shape, timeout);
        let payload = rmp_serde::to_vec_named(&BTreeMap::from([("request", request)]))?;
        let call = OutgoingCall {
            method: Method::Query.name().into(),
            message: OutgoingMessage { payload, ..OutgoingMessage::default() },
            timeout: Some(timeout),
            returns_reference: false,
            trace: None,
        };
        match self.endpoint.start_call(*reference, call) {
            Ok((id, _)) => drop(self.calls.insert(id, (sent, history.clone()))),
            Err(reason) => drop(history.record_end(sent, Err(&CallError::NotExecuted(reason)))),
        }
        Ok(())
    }

    fn handle_events(&mut self) {
        self.endpoint.set_time(Time::ZERO + self.origin.elapsed());
        self.endpoint.handle_timeout();
        while let Some(event) = self.endpoint.poll_event() {
            if let Event::CallEnded { call, result: Err(error) } = event
                && let Some((sent, history)) = self.calls.remove(&call)
            {
                history.record_end(sent, Err(&error));
            }
        }
    }

    fn poll_datagram(&mut self) -> Option<(Vec<u8>, SocketAddr)> {
        let mut datagram = Vec::new();
        let transmit = self.endpoint.poll_datagram(&mut datagram, 1)?;
        Some((datagram, transmit.destination))
    }

    /// Sends everything that the endpoint has to send.
    async fn transmit(&mut self) -> Result<()> {
        self.handle_events();
        while let Some((datagram, destination)) = self.poll_datagram() {
            self.socket.send_to(&datagram, destination).await?;
        }
        while let Some(event) = self.endpoint.poll_io_event() {
            let (connection, result) = match event {
                IoEvent::Connect { connection, address } => (connection, self.connect(connection, address).await),
                IoEvent::Writable(connection) => (connection, self.write_records(connection).await),
                // This peer also ignores requests to close a connection.
                _ => continue,
            };
            if result.is_err() {
                self.connections.remove(&connection);
                self.endpoint.handle_disconnected(connection);
            }
        }
        Ok(())
    }

    async fn connect(&mut self, connection: ConnectionId, address: SocketAddr) -> Result<()> {
        self.connections.insert(connection, timeout(IO_TIMEOUT, self.driver.connect_tcp(address)).await??);
        self.endpoint.handle_connected(connection);
        self.write_records(connection).await
    }

    async fn write_records(&mut self, connection: ConnectionId) -> Result<()> {
        let (Some(stream), mut buffer) = (self.connections.get_mut(&connection), Vec::new()) else { return Ok(()) };
        while let Some(record) = self.endpoint.poll_record(connection) {
            timeout(IO_TIMEOUT, stream.write_all(record.seal(&mut buffer))).await??;
        }
        Ok(())
    }
}

impl Drop for RawPeer {
    fn drop(&mut self) {
        for (sent, history) in self.calls.values() {
            history.record_end(*sent, Err(&CallError::OutcomeUnknown(UnknownReason::Cancelled)));
        }
        self.references.iter().for_each(|(_, history)| history.record_release());
    }
}
