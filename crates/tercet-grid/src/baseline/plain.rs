//! Calls on plain sockets, with no handshake, encryption or order: one datagram each way if both fit, and otherwise TCP.

use std::{
    collections::{HashMap, VecDeque},
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures_util::{FutureExt, future::Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpStream, UdpSocket},
    sync::oneshot,
    time::timeout,
};

use super::{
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
const GIFT_BYTES: u64 = 24;
const FIRST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(100);
const MAX_TRANSMISSIONS: u32 = 7;
const MAX_IDLE_CONNECTIONS: usize = 64;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

type Connection = BufReader<TcpStream>;

/// Each variant starts with the ID of the call.
#[derive(Serialize, Deserialize)]
enum Datagram {
    Call(u64, Call),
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
        tcp::serve_connections(self.driver, |stream| serve_connection(server, BufReader::new(stream)))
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
        if payload_bytes > MAX_DATAGRAM_PAYLOAD {
            return Box::pin(self.call_over_tcp(peer, call)).await;
        }
        let (id, (sender, mut receiver)) = (self.call_count.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        let datagram = postcard::to_vec(&Datagram::Call(id, call))?;
        self.pending_calls.lock().insert(id, sender);
        for attempt in 0..MAX_TRANSMISSIONS {
            // A failed send is a lost datagram.
            _ = self.socket.send_to(&datagram, self.driver.get_address(peer)).await;
            if let Ok(answer) = timeout(service_time + FIRST_RETRANSMISSION_DELAY * (1 << attempt), &mut receiver).await
            {
                return Ok(answer?);
            }
        }
        self.pending_calls.lock().remove(&id);
        bail!("no answer to {MAX_TRANSMISSIONS} transmissions")
    }
}

impl PlainSockets {
    async fn serve_datagrams(&'static self, server: &'static Server) -> Result<()> {
        let mut buffer = vec![0; usize::from(u16::MAX)];
        loop {
            let (length, source) = self.socket.recv_from(&mut buffer).await?;
            match postcard::from_bytes(&buffer[..length]) {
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

    async fn answer_datagram(&self, server: &Server, source: SocketAddr, id: u64, call: Call) -> Result<()> {
        let answer = match call {
            Call::Assign(job, gifts) => {
                let job =
                    self.jobs.lock().entry(job.id).or_insert_with(|| (server.accept_job)(job, gifts).shared()).clone();
                Answer::Assigned(job.await)
            }
            call => server.handle_call(None, call).await?,
        };
        self.socket.send_to(&postcard::to_vec(&Datagram::Answer(id, answer))?, source).await?;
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

async fn serve_connection(server: &Server, mut connection: Connection) -> Result<()> {
    loop {
        let call: Call = read_message(&mut connection).await?;
        let [upload, download] = call.list_artifacts();
        let answer = server.handle_call(None, call).await?;
        read_artifact(&mut connection, upload).await?;
        write_message(&mut connection, &answer, download).await?;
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
    if let Some(mut stream) = artifact.map(Artifact::create_stream) {
        tokio::io::copy_buf(&mut stream, connection).await?;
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
    }
    check_artifact(verifier.finish())
}
