//! The behavior `ignore_replies`. A node always reads its sockets, so this drives a protocol endpoint.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::future::select_all;
use rand::{rngs::SmallRng, seq::IndexedRandom};
use tercet::{CallError, Config, Paths, ReferenceError, UnknownReason};
use tercet_check::Event;
use tercet_proto::{ConnectionId, Endpoint, IoEvent, OutgoingCall, OutgoingMessage, RecordReader, ReferenceId, Time};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{
    harness::{
        driver::Driver,
        history::ReferenceHistory,
        message::Method,
        schedule::{CallShape, Job},
    },
    node::{
        instance::get_node,
        interface::{Capability, Gift},
    },
};

/// The longest wait for a connection, or for space in its send buffer.
const IO_TIMEOUT: Duration = Duration::from_secs(1);

/// Redeems `gifts`, and then calls them `get_rate()` times a second without reading anything. At the end of `job` it
/// disappears without a release.
pub async fn ignore_replies(
    driver: &'static Driver,
    job: Job,
    gifts: Vec<Gift>,
    get_rate: impl Fn() -> f64,
) -> Result<()> {
    let mut peer = WriteOnlyPeer::new(driver)?;
    for gift in &gifts {
        peer.redeem_gift(gift).await;
    }
    let (mut time, rng) = (driver.now(), &mut job.create_rng("worker"));
    let end = (time + job.duration()).min(driver.load_end());
    while time < end {
        driver.sleep_until(time).await;
        peer.start_call(rng)?;
        peer.transmit().await;
        time += Duration::from_secs_f64(get_rate().recip());
    }
    Ok(())
}

/// An endpoint that reads only during its redemptions.
///
/// It uses TCP, because datagrams would stop at the first unacknowledged window. Its clock never advances, so it does
/// not give up a connection for lack of acknowledgements either.
pub(super) struct WriteOnlyPeer {
    driver: &'static Driver,
    pub endpoint: Endpoint,
    connections: HashMap<ConnectionId, (TcpStream, RecordReader)>,
    references: Vec<(ReferenceId, Arc<ReferenceHistory>)>,
}

impl WriteOnlyPeer {
    pub fn new(driver: &'static Driver) -> Result<Self> {
        let config = Config { paths: Paths::TcpOnly, ..get_node().config().clone() };
        let endpoint =
            Endpoint::new(driver.plan().get_key(driver.index()), Vec::new(), config, rand::random(), Time::ZERO)?;
        Ok(Self { driver, endpoint, connections: HashMap::new(), references: Vec::new() })
    }

    async fn redeem_gift(&mut self, gift: &Gift) {
        let Capability::Certificate(certificate) = &gift.capability else { return };
        let history = ReferenceHistory::receive(self.driver, gift.id, gift.object);
        let (reference, handoff_timeout) =
            (self.endpoint.redeem(*certificate.clone()), get_node().config().handoff_timeout);
        let is_confirmed =
            matches!(timeout(handoff_timeout, self.wait_for_confirmation(reference)).await, Ok(Some(Ok(()))));
        self.driver.record(Event::Settle { gift: gift.id, confirmed: is_confirmed });
        match is_confirmed {
            true => self.references.push((reference, history)),
            false => history.record_release(),
        }
    }

    /// Returns `None` if no connection is left on which the host could answer.
    pub async fn wait_for_confirmation(&mut self, reference: ReferenceId) -> Option<Result<(), ReferenceError>> {
        loop {
            self.transmit().await;
            if let Poll::Ready(result) = self.endpoint.reference(reference).poll_ready() {
                return Some(result);
            }
            if self.connections.is_empty() {
                return None;
            }
            let reads = self.connections.iter_mut().map(|(&id, (stream, reader))| {
                Box::pin(async move { (id, stream.read_buf(reader.prepare_buffer()).await) })
            });
            let (id, result) = select_all(reads).await.0;
            match result {
                Ok(1..) => _ = self.endpoint.connection(id).handle_records(&mut self.connections.get_mut(&id)?.1),
                _ => self.disconnect(id),
            }
        }
    }

    fn start_call(&mut self, rng: &mut SmallRng) -> Result<()> {
        let (reference, history) = self.references.choose(rng).context("the job has no confirmed reference")?;
        let shape = CallShape::draw(&self.driver.workload().calls, rng);
        let (sent, request) = history.record_send(Method::Query, shape, self.driver.call_timeout());
        history.record_end(sent, Err(&CallError::OutcomeUnknown(UnknownReason::Cancelled)));
        let payload = rmp_serde::to_vec_named(&BTreeMap::from([("request", request)]))?;
        let (method, message) =
            (Method::Query.name().into(), OutgoingMessage { payload, ..OutgoingMessage::default() });
        let call = OutgoingCall { method, message, ..OutgoingCall::default() };
        // A refusal is ignored like any other outcome.
        let _ = self.endpoint.reference(*reference).start_call(call);
        Ok(())
    }

    /// Sends everything that the endpoint has to send.
    pub async fn transmit(&mut self) {
        while self.endpoint.poll_event().is_some() {}
        self.endpoint.run_handshakes();
        // This yields no datagram, but it advances the sessions.
        self.endpoint.poll_datagram(&mut Vec::new(), 1);
        while let Some(event) = self.endpoint.poll_io_event() {
            // This peer also ignores requests to close a connection.
            if let IoEvent::Connect { connection: id, .. } | IoEvent::Writable(id) = event
                && !matches!(timeout(IO_TIMEOUT, self.serve_connection(id, event)).await, Ok(Ok(())))
            {
                self.disconnect(id);
            }
        }
    }

    async fn serve_connection(&mut self, id: ConnectionId, event: IoEvent) -> Result<()> {
        if let IoEvent::Connect { address, .. } = event {
            self.connections.insert(id, (self.driver.connect_tcp(address).await?, RecordReader::default()));
            self.endpoint.connection(id).handle_connected();
        }
        let (stream, _) = self.connections.get_mut(&id).context("the connection is closed")?;
        while let Some(record) = self.endpoint.connection(id).poll_record() {
            stream.write_all(record.seal(&mut Vec::new())).await?;
        }
        Ok(())
    }

    fn disconnect(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
        self.endpoint.connection(id).handle_disconnected(false);
    }
}

impl Drop for WriteOnlyPeer {
    fn drop(&mut self) {
        self.references.iter().for_each(|(_, history)| history.record_release());
    }
}
