//! Requests and replies on plain sockets: one UDP datagram each way if both fit, and otherwise TCP.

use std::{
    collections::{HashMap, VecDeque},
    io,
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream, UdpSocket},
    sync::oneshot,
    time::timeout,
};

use crate::{measure::JobTiming, node::schedule::Job, plan::NodeIndex};

/// About ten packets, the most that Tercet has in flight over UDP.
const MAX_DATAGRAM_PAYLOAD: u64 = 14_000;
const FIRST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(100);
const MAX_TRANSMISSIONS: u32 = 7;
const MAX_IDLE_CONNECTIONS: usize = 4;
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
static ZEROS: [u8; 128 << 10] = [0; _];

/// The sizes of a request and of its reply.
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    pub request_bytes: u64,
    pub reply_bytes: u64,
}

/// The start of a datagram, after the request's ID. The rest is padding.
#[derive(Serialize, Deserialize)]
pub enum Message {
    Call { reply_bytes: u64 },
    Assignment { job: Job, shards: Vec<(NodeIndex, bool)> },
    Reply(Option<JobTiming>),
}

/// The sockets of one process.
pub struct Transport {
    socket: UdpSocket,
    next_request_id: AtomicU64,
    pending_requests: Mutex<HashMap<u64, oneshot::Sender<Option<JobTiming>>>>,
    idle_connections: Mutex<VecDeque<(SocketAddr, TcpStream)>>,
}

impl Transport {
    /// Binds `address`, and starts to answer TCP requests.
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        let (socket, listener) = (UdpSocket::bind(address).await?, TcpListener::bind(address).await?);
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_connection(stream));
            }
        });
        Ok(Self {
            socket,
            next_request_id: 0.into(),
            pending_requests: Mutex::default(),
            idle_connections: Mutex::default(),
        })
    }

    /// Answers calls and delivers replies. Passes each assignment, with its source and ID, to `handle_assignment`.
    pub async fn serve_datagrams(
        &self,
        mut handle_assignment: impl FnMut(SocketAddr, u64, Job, Vec<(NodeIndex, bool)>),
    ) -> io::Result<()> {
        let mut buffer = vec![0; usize::from(u16::MAX)];
        loop {
            let (length, source) = self.socket.recv_from(&mut buffer).await?;
            let Ok(((id, message), _padding)) = postcard::take_from_bytes(&buffer[..length]) else { continue };
            match message {
                Message::Call { reply_bytes } => {
                    self.send_message(source, id, &Message::Reply(None), reply_bytes).await
                }
                Message::Assignment { job, shards } => handle_assignment(source, id, job, shards),
                Message::Reply(timing) => {
                    self.pending_requests.lock().remove(&id).map(|sender| sender.send(timing));
                }
            }
        }
    }

    /// Sends a request to `destination`, and returns whether its reply arrived.
    pub async fn exchange_bytes(&self, destination: SocketAddr, sizes: Sizes) -> bool {
        let Sizes { request_bytes, reply_bytes } = sizes;
        if request_bytes.max(reply_bytes) > MAX_DATAGRAM_PAYLOAD {
            return self.exchange_over_tcp(destination, sizes).await.is_ok();
        }
        self.send_request(destination, &Message::Call { reply_bytes }, request_bytes).await.is_ok()
    }

    /// Sends `message` until it is answered, with exponential backoff.
    pub async fn send_request(
        &self,
        destination: SocketAddr,
        message: &Message,
        padding_bytes: u64,
    ) -> io::Result<Option<JobTiming>> {
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, mut receiver) = oneshot::channel();
        self.pending_requests.lock().insert(id, sender);
        for attempt in 0..MAX_TRANSMISSIONS {
            self.send_message(destination, id, message, padding_bytes).await;
            if let Ok(reply) = timeout(FIRST_RETRANSMISSION_DELAY * (1 << attempt), &mut receiver).await {
                return reply.map_err(io::Error::other);
            }
        }
        self.pending_requests.lock().remove(&id);
        Err(io::ErrorKind::TimedOut.into())
    }

    pub async fn send_message(&self, destination: SocketAddr, id: u64, message: &Message, padding_bytes: u64) {
        let mut datagram = postcard::to_vec(&(id, message)).expect("a message can be serialized into a vector");
        datagram.resize(datagram.len() + padding_bytes.min(MAX_DATAGRAM_PAYLOAD) as usize, 0);
        // A failed send is a lost datagram, which the requester retransmits.
        let _ = self.socket.send_to(&datagram, destination).await;
    }

    async fn exchange_over_tcp(&self, destination: SocketAddr, sizes: Sizes) -> io::Result<()> {
        let mut stream = self.take_connection(destination).await?;
        let header = [sizes.request_bytes, sizes.reply_bytes].map(u64::to_be_bytes);
        write_zeros(&mut stream, header.as_flattened(), sizes.request_bytes).await?;
        discard_bytes(&mut stream, sizes.reply_bytes + 1).await?;
        let mut idle_connections = self.idle_connections.lock();
        idle_connections.push_front((destination, stream));
        idle_connections.truncate(MAX_IDLE_CONNECTIONS);
        Ok(())
    }

    async fn take_connection(&self, destination: SocketAddr) -> io::Result<TcpStream> {
        {
            let mut idle_connections = self.idle_connections.lock();
            let index = idle_connections.iter().position(|(address, _)| *address == destination);
            if let Some((_, stream)) = index.and_then(|index| idle_connections.remove(index)) {
                return Ok(stream);
            }
        }
        let socket = if destination.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
        socket.bind((self.socket.local_addr()?.ip(), 0).into())?;
        socket.connect(destination).await
    }
}

async fn serve_connection(mut stream: TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    loop {
        let header = stream.read_u128().await?;
        discard_bytes(&mut stream, (header >> 64) as u64).await?;
        // One byte more, so that an empty reply is visible.
        write_zeros(&mut stream, &[0], header as u64).await?;
    }
}

/// Writes `header` and then `byte_count` zeros.
async fn write_zeros(stream: &mut TcpStream, mut header: &[u8], mut byte_count: u64) -> io::Result<()> {
    while !header.is_empty() || byte_count > 0 {
        let chunk = &ZEROS[..byte_count.min(ZEROS.len() as u64) as usize];
        stream.write_all_buf(&mut bytes::Buf::chain(std::mem::take(&mut header), chunk)).await?;
        byte_count -= chunk.len() as u64;
    }
    Ok(())
}

async fn discard_bytes(stream: &mut TcpStream, byte_count: u64) -> io::Result<()> {
    let mut reader = stream.take(byte_count);
    let mut buffer = Vec::with_capacity(byte_count.min(ZEROS.len() as u64) as usize);
    while reader.limit() > 0 {
        if reader.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        buffer.clear();
    }
    Ok(())
}
