//! Calls on plain sockets, with no handshake, encryption or order: one datagram each way if both fit, and otherwise TCP.

use std::{
    collections::{HashMap, VecDeque},
    net::SocketAddr,
    pin::pin,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures_util::{FutureExt, StreamExt, future::Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpStream, UdpSocket},
    sync::oneshot,
    time::{Instant, timeout_at},
};

use super::{
    bulk::{stream_chunks, yield_to_calls},
    message::{Answer, Call, ObjectCall, check_artifact},
    server::{JobFuture, Server},
    tcp,
    transport::Transport,
};
use crate::{
    harness::{
        artifact::{Artifact, CHUNK_BYTES, DIGEST_BYTES, Verifier},
        driver::Driver,
    },
    measure::{Phase, time_phase},
    plan::NodeIndex,
};

/// About ten packets, which is Tercet's initial congestion window.
const MAX_DATAGRAM_PAYLOAD: u64 = 14_000;
/// Fits an MTU of 1,500 with all headers.
const MAX_UNFRAGMENTED_PAYLOAD: u64 = 1300;
const GIFT_BYTES: u64 = 24;
const FIRST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(100);
/// Reached at the third transmission. An earlier change to TCP would add connections to a peer that is merely busy.
const MAX_FRAGMENTED_DELAY: Duration = Duration::from_millis(400);
const MAX_IDLE_CONNECTIONS: usize = 64;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

type Connection = BufReader<TcpStream>;

/// Each variant starts with the ID of the call.
#[derive(Serialize, Deserialize)]
enum Datagram<C> {
    Call(u64, C),
    Answer(u64, Answer),
}

pub struct PlainSockets {
    driver: &'static Driver,
    socket: UdpSocket,
    call_count: AtomicU64,
    pending_calls: Mutex<HashMap<u64, oneshot::Sender<Answer>>>,
    /// A retransmitted assignment gets the result of the first copy.
    jobs: Mutex<HashMap<u64, Shared<JobFuture>>>,
    idle_connections: Mutex<VecDeque<(NodeIndex, Connection)>>,
}

impl Transport for PlainSockets {
    const IS_DEPLOYABLE: bool = false;

    async fn create(driver: &'static Driver) -> Result<Self> {
        let socket = UdpSocket::bind(driver.process.address).await?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        let (call_count, pending_calls, jobs, idle_connections) = Default::default();
        Ok(Self { driver, socket, call_count, pending_calls, jobs, idle_connections })
    }

    fn serve(&'static self, server: &'static Server) -> Result<()> {
        for _ in 0..tokio::runtime::Handle::current().metrics().num_workers() {
            tokio::spawn(self.serve_datagrams(server));
        }
        tcp::serve_connections(self.driver, |stream| self.serve_connection(server, BufReader::new(stream)))
    }

    async fn call(&'static self, peer: NodeIndex, call: Call) -> Result<Answer> {
        let (payload_bytes, service_time) = match &call {
            Call::Object(_, ObjectCall::Query(request)) => {
                (request.byte_count.max(request.data.len() as u64), request.service_time())
            }
            Call::Object(_, ObjectCall::Get(_) | ObjectCall::Put(_)) => (u64::MAX, Duration::ZERO),
            Call::Assign(_, gifts) => (GIFT_BYTES * gifts.len() as u64, Duration::ZERO),
            _ => (0, Duration::ZERO),
        };
        let deadline = Instant::now() + self.driver.call_timeout();
        if payload_bytes <= MAX_DATAGRAM_PAYLOAD {
            let may_fragment = payload_bytes > MAX_UNFRAGMENTED_PAYLOAD;
            if let Some(answer) = self.call_over_udp(peer, &call, service_time, may_fragment, deadline).await? {
                return Ok(answer);
            }
        }
        let has_artifact = call.list_artifacts().iter().any(Option::is_some);
        let exchange = Box::pin(self.call_over_tcp(peer, call));
        if has_artifact {
            exchange.await
        } else {
            timeout_at(deadline, exchange).await.context("no answer over TCP")?
        }
    }
}

impl PlainSockets {
    /// Returns `None` if the call is to be repeated over TCP, because it `may_fragment` and gets no answer.
    ///
    /// Incomplete datagrams occupy a kernel's reassembly memory for 30 s. While that is full, the kernel drops the
    /// fragments of every sender, so a retransmission would be lost as well.
    async fn call_over_udp(
        &self,
        peer: NodeIndex,
        call: &Call,
        service_time: Duration,
        may_fragment: bool,
        deadline: Instant,
    ) -> Result<Option<Answer>> {
        let (id, (sender, mut receiver)) = (self.call_count.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        let datagram = postcard::to_vec(&Datagram::Call(id, call))?;
        self.pending_calls.lock().insert(id, sender);
        let mut delay = FIRST_RETRANSMISSION_DELAY;
        let result = loop {
            // A failed send is a lost datagram, unless it is the last.
            let sent = self.socket.send_to(&datagram, self.driver.get_address(peer)).await;
            match timeout_at(deadline.min(Instant::now() + service_time + delay), &mut receiver).await {
                Ok(answer) => return Ok(Some(answer?)),
                Err(_) if may_fragment && delay >= MAX_FRAGMENTED_DELAY => break Ok(None),
                Err(error) if Instant::now() >= deadline => {
                    break sent.context("cannot send a datagram").and(Err(error).context("no answer over UDP"));
                }
                Err(_) => delay *= 2,
            }
        };
        self.pending_calls.lock().remove(&id);
        result
    }

    async fn serve_datagrams(&'static self, server: &'static Server) {
        let mut buffer = vec![0; usize::from(u16::MAX)];
        loop {
            let received = self.socket.recv_from(&mut buffer).await;
            let log_error = |error: &_| self.driver.log(format_args!("cannot receive a datagram: {error}"));
            let Ok((length, source)) = received.inspect_err(log_error) else { continue };
            match postcard::from_bytes::<Datagram<Call>>(&buffer[..length]) {
                Ok(Datagram::Call(id, call)) => {
                    // A call that does not wait needs no task.
                    let mut answer = Box::pin(self.answer_datagram(server, source, id, call));
                    if (&mut answer).now_or_never().is_none() {
                        tokio::spawn(answer);
                    }
                }
                Ok(Datagram::Answer(id, answer)) => {
                    _ = self.pending_calls.lock().remove(&id).map(|sender| sender.send(answer))
                }
                Err(_) => {}
            }
        }
    }

    async fn handle_call(&self, server: &Server, call: Call) -> Result<Answer> {
        let Call::Assign(job, gifts) = call else { return server.handle_call(None, call).await };
        let job = self.jobs.lock().entry(job.id).or_insert_with(|| (server.accept_job)(job, gifts).shared()).clone();
        Ok(Answer::Assigned(job.await))
    }

    async fn serve_connection(&self, server: &Server, mut connection: Connection) -> Result<()> {
        loop {
            let call: Call = read_message(&mut connection).await?;
            let [upload, download] = call.list_artifacts();
            let answer = self.handle_call(server, call).await?;
            read_artifact(&mut connection, upload).await?;
            write_message(&mut connection, &answer, download).await?;
        }
    }

    async fn answer_datagram(&self, server: &Server, source: SocketAddr, id: u64, call: Call) -> Result<()> {
        let answer = self.handle_call(server, call).await?;
        self.socket.send_to(&postcard::to_vec(&Datagram::<Call>::Answer(id, answer))?, source).await?;
        Ok(())
    }

    async fn call_over_tcp(&self, peer: NodeIndex, call: Call) -> Result<Answer> {
        let mut connection = match self.take_idle_connection(peer) {
            Some(connection) => connection,
            None => BufReader::new(time_phase(Phase::Handshake, tcp::connect(self.driver, peer)).await?),
        };
        let [upload, download] = call.list_artifacts();
        write_message(&mut connection, &call, upload).await?;
        let answer = read_message(&mut connection).await?;
        read_artifact(&mut connection, download).await?;
        let mut idle_connections = self.idle_connections.lock();
        idle_connections.push_front((peer, connection));
        idle_connections.truncate(MAX_IDLE_CONNECTIONS);
        Ok(answer)
    }

    fn take_idle_connection(&self, peer: NodeIndex) -> Option<Connection> {
        let mut connections = self.idle_connections.lock();
        let index = connections.iter().position(|(node, _)| *node == peer)?;
        Some(connections.remove(index)?.1)
    }
}

/// Writes a length, `message` and `artifact`.
async fn write_message(
    connection: &mut Connection,
    message: &impl Serialize,
    artifact: Option<Artifact>,
) -> Result<()> {
    let bytes = postcard::to_vec(message)?;
    connection.write_all_buf(&mut bytes::Buf::chain(&(bytes.len() as u32).to_be_bytes()[..], &bytes[..])).await?;
    let Some(artifact) = artifact else { return Ok(()) };
    let mut chunks = pin!(stream_chunks(artifact));
    while let Some(chunk) = chunks.next().await {
        connection.write_all(&chunk).await?;
    }
    Ok(())
}

async fn read_message<T: DeserializeOwned>(connection: &mut Connection) -> Result<T> {
    let mut bytes = vec![0; connection.read_u32().await? as usize];
    connection.read_exact(&mut bytes).await?;
    Ok(postcard::from_bytes(&bytes)?)
}

async fn read_artifact(connection: &mut Connection, artifact: Option<Artifact>) -> Result<()> {
    let Some(artifact) = artifact else { return Ok(()) };
    let (mut reader, mut verifier) =
        (connection.take(artifact.byte_count + DIGEST_BYTES as u64), Verifier::new(artifact));
    let mut buffer = Vec::with_capacity(reader.limit().min(CHUNK_BYTES as u64) as usize);
    while reader.limit() > 0 {
        ensure!(reader.read_buf(&mut buffer).await? > 0, "the connection closed inside an artifact");
        verifier.add_chunk(&buffer);
        buffer.clear();
        yield_to_calls(artifact).await;
    }
    check_artifact(verifier.finish())
}
