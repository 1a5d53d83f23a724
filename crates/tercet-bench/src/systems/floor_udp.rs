//! The floor for small calls: one AES-GCM datagram each way, with batched system calls and no state on the host.
//!
//! A first contact also performs the X25519 operations that mutual authentication with forward secrecy needs on each
//! side: one key generation and two agreements. Their results are discarded, since this is only a cost model.

use std::{
    cell::Cell,
    hint::black_box,
    io::{self, IoSlice, IoSliceMut},
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    time::Duration,
};

use anyhow::{Result, bail};
use aws_lc_rs::{
    agreement::{PrivateKey, UnparsedPublicKey, X25519, agree},
    error::Unspecified,
};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrIn, recvmmsg, sendmmsg, setsockopt, sockopt};
use tokio::{
    io::{Interest, unix::AsyncFd},
    time::timeout,
};

use super::{Client, Network, Operation, System, cipher::Cipher};
use crate::pattern;

const BATCH_SIZE: usize = 32;
const DATAGRAM_BYTES: usize = 1024;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TRANSMISSIONS: usize = 10;

pub struct UdpClient {
    socket: AsyncFd<UdpSocket>,
    cipher: Cipher,
    /// The first 8 bytes of each plaintext. The number 0 marks a first contact.
    sequence_number: Cell<u64>,
}

pub fn start_host(network: Network) -> Result<SocketAddr> {
    let socket = bind_socket(network.bind_ip)?;
    setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER_BYTES)?;
    let address = network.translate_address(socket.get_ref().local_addr()?);
    tokio::task::spawn_local(async move { serve_datagrams(socket).await.expect("serving datagrams failed") });
    Ok(address)
}

async fn serve_datagrams(socket: AsyncFd<UdpSocket>) -> Result<()> {
    let cipher = Cipher::new()?;
    let [mut requests, mut replies] = [[[0; DATAGRAM_BYTES]; BATCH_SIZE]; 2];
    let [mut receive_headers, mut send_headers] =
        [(); 2].map(|()| MultiHeaders::<SockaddrIn>::preallocate(BATCH_SIZE, None));
    loop {
        let receive_batch = |socket: &UdpSocket| -> io::Result<(Vec<_>, Vec<_>)> {
            let mut slices = requests.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
            let messages = recvmmsg(socket.as_raw_fd(), &mut receive_headers, &mut slices, MsgFlags::empty(), None)?;
            Ok(messages.map(|message| (message.bytes, message.address)).unzip())
        };
        let (lengths, sources) = socket.async_io(Interest::READABLE, receive_batch).await?;
        let mut slices = Vec::with_capacity(lengths.len());
        for ((request, reply), length) in requests.iter_mut().zip(&mut replies).zip(lengths) {
            let plaintext = cipher.open_record(&mut request[..length])?;
            if plaintext.starts_with(&0u64.to_le_bytes()) {
                perform_key_exchange()?;
            }
            let length = cipher.seal_record(plaintext, reply)?;
            slices.push([IoSlice::new(&reply[..length])]);
        }
        sendmmsg(socket.as_raw_fd(), &mut send_headers, &slices, sources, [], MsgFlags::empty())?;
    }
}

impl UdpClient {
    pub async fn bind(host_address: SocketAddr) -> Result<Self> {
        let socket = bind_socket(Ipv4Addr::LOCALHOST)?;
        socket.get_ref().connect(host_address)?;
        Ok(Self { socket, cipher: Cipher::new()?, sequence_number: Cell::new(0) })
    }

    /// Returns the payload of the reply that starts with `header`, skipping duplicates of earlier replies.
    async fn receive_reply(&self, header: &[u8]) -> Result<Vec<u8>> {
        let mut buffer = [0; DATAGRAM_BYTES];
        loop {
            let length = self.socket.async_io(Interest::READABLE, |socket| socket.recv(&mut buffer)).await?;
            if let Some(payload) = self.cipher.open_record(&mut buffer[..length])?.strip_prefix(header) {
                return Ok(payload.to_vec());
            }
        }
    }

    async fn echo_payload(&self, payload: &[u8]) -> Result<Vec<u8>> {
        let header = self.sequence_number.replace(self.sequence_number.get() + 1).to_le_bytes();
        let mut buffer = [0; DATAGRAM_BYTES];
        let length = self.cipher.seal_record(&[&header, payload].concat(), &mut buffer)?;
        for _ in 0..MAX_TRANSMISSIONS {
            self.socket.get_ref().send(&buffer[..length])?;
            if let Ok(reply) = timeout(RETRANSMISSION_TIMEOUT, self.receive_reply(&header)).await {
                return reply;
            }
        }
        bail!("no reply after {MAX_TRANSMISSIONS} transmissions")
    }
}

impl super::Ticket for UdpClient {
    async fn renew(&self) -> Result<Self> {
        Ok(Self { sequence_number: Cell::new(1), ..Self::bind(self.socket.get_ref().peer_addr()?).await? })
    }
}

impl Client for UdpClient {
    type Ticket = Self;

    async fn connect(client: Self) -> Result<Self> {
        if client.sequence_number.get() == 0 {
            perform_key_exchange()?;
        }
        Ok(client)
    }

    async fn execute(&self, operation: Operation, call_id: u64) -> Result<()> {
        let Operation::Echo { byte_count } = operation else { return Err(operation.reject(System::UdpFloor)) };
        pattern::check_echo(call_id, byte_count, async |payload| self.echo_payload(&payload).await).await
    }
}

/// Registers the socket only for reading, so that a send causes no readiness event.
#[allow(deprecated, reason = "`with_interest` is unsound only for types that do not own their descriptor")]
fn bind_socket(ip: Ipv4Addr) -> io::Result<AsyncFd<UdpSocket>> {
    let socket = UdpSocket::bind((ip, 0))?;
    socket.set_nonblocking(true)?;
    AsyncFd::with_interest(socket, Interest::READABLE)
}

fn perform_key_exchange() -> Result<(), Unspecified> {
    let private_key = PrivateKey::generate(&X25519)?;
    let public_key = private_key.compute_public_key()?;
    for _ in 0..2 {
        agree(&private_key, UnparsedPublicKey::new(&X25519, &public_key), Unspecified, |secret| {
            Ok(black_box(secret[0]))
        })?;
    }
    Ok(())
}
