//! A UDP and TCP proxy that injects faults between nodes.
//!
//! Each node listens on a private port of its own IP address, and advertises a public port that the proxy owns.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

/// The conditions of one direction between two nodes.
#[derive(Clone, Copy)]
pub struct Conditions {
    /// All traffic waits until this is false again.
    pub is_held: bool,
    pub delay: Duration,
    /// The largest random extra delay of a datagram.
    pub jitter: Duration,
    pub datagram_loss: f64,
    pub datagram_duplication: f64,
}

impl Conditions {
    pub const HEALTHY: Self = Self {
        is_held: false,
        delay: Duration::ZERO,
        jitter: Duration::ZERO,
        datagram_loss: 0.0,
        datagram_duplication: 0.0,
    };
    pub const HELD: Self = Self { is_held: true, ..Self::HEALTHY };
    pub const UDP_BLOCKED: Self = Self { datagram_loss: 1.0, ..Self::HEALTHY };
    /// Datagrams are lost. TCP bytes arrive after the link heals, as the kernel would retransmit them.
    pub const CUT: Self = Self { is_held: true, ..Self::UDP_BLOCKED };
}

/// One direction between two nodes.
pub struct Link {
    conditions: watch::Sender<Conditions>,
    source: Arc<Port>,
    destination: Arc<Port>,
    traffic: Mutex<Traffic>,
}

struct Traffic {
    byte_count: usize,
    datagrams: Vec<Vec<u8>>,
    random: SmallRng,
}

/// The public address of a node.
pub struct Port {
    pub public_address: SocketAddr,
    pub private_address: Mutex<Option<SocketAddr>>,
    socket: UdpSocket,
}

#[derive(Default)]
pub struct Network {
    ports: Mutex<HashMap<IpAddr, Arc<Port>>>,
    links: Mutex<HashMap<(IpAddr, IpAddr), Arc<Link>>>,
    reset: Notify,
}

impl Network {
    pub async fn add_port(self: &Arc<Self>) -> Arc<Port> {
        static NEXT_ADDRESS: AtomicU16 = AtomicU16::new(1);
        let [high, low] = NEXT_ADDRESS.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        let (listener, socket) = loop {
            let listener = TcpListener::bind((Ipv4Addr::new(127, 250, high, low), 0)).await.unwrap();
            if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()).await {
                break (listener, socket);
            }
        };
        let public_address = listener.local_addr().unwrap();
        let port = Arc::new(Port { public_address, private_address: Mutex::default(), socket });
        self.ports.lock().insert(public_address.ip(), port.clone());
        tokio::spawn(self.clone().receive_datagrams(port.clone()));
        tokio::spawn(self.clone().accept_connections(listener));
        port
    }

    pub fn get_link(&self, source: IpAddr, destination: IpAddr) -> Option<Arc<Link>> {
        let ports = self.ports.lock();
        let (source_port, destination_port) = (ports.get(&source)?, ports.get(&destination)?);
        let mut links = self.links.lock();
        let random = SmallRng::seed_from_u64(links.len() as u64);
        let create_link = || Link {
            conditions: watch::Sender::new(Conditions::HEALTHY),
            source: source_port.clone(),
            destination: destination_port.clone(),
            traffic: Mutex::new(Traffic { byte_count: 0, datagrams: Vec::new(), random }),
        };
        Some(links.entry((source, destination)).or_insert_with(|| Arc::new(create_link())).clone())
    }

    /// Resets every TCP connection, and discards its bytes in transit.
    pub fn reset_connections(&self) {
        self.reset.notify_waiters();
    }

    async fn receive_datagrams(self: Arc<Self>, port: Arc<Port>) {
        let mut buffer = vec![0; 65_536];
        loop {
            let (length, source) = port.socket.recv_from(&mut buffer).await.unwrap();
            if let Some(link) = self.get_link(source.ip(), port.public_address.ip()) {
                link.forward_datagram(&buffer[..length]);
            }
        }
    }

    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        loop {
            tokio::spawn(self.clone().forward_connection(listener.accept().await.unwrap().0));
        }
    }

    async fn forward_connection(self: Arc<Self>, mut client: TcpStream) -> io::Result<()> {
        let (source, destination) = (client.peer_addr()?.ip(), client.local_addr()?.ip());
        let links = self.get_link(source, destination).zip(self.get_link(destination, source));
        let (forward, backward) = links.ok_or(io::ErrorKind::NotFound)?;
        forward.wait_until_released().await;
        let socket = TcpSocket::new_v4()?;
        socket.bind((source, 0).into())?;
        let mut server = socket.connect(forward.get_destination()?).await?;
        for stream in [&client, &server] {
            stream.set_nodelay(true)?;
        }
        let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
        let (request, response) =
            (forward.copy_bytes(client_reader, server_writer), backward.copy_bytes(server_reader, client_writer));
        tokio::select! {
            result = async { tokio::try_join!(request, response) } => result.map(drop),
            () = self.reset.notified() => client.set_zero_linger().and(server.set_zero_linger()),
        }
    }
}

impl Link {
    pub fn set_conditions(&self, conditions: Conditions) {
        self.conditions.send_replace(conditions);
    }

    /// Returns the number of payload bytes that the source has sent.
    pub fn get_byte_count(&self) -> usize {
        self.traffic.lock().byte_count
    }

    /// Delivers every datagram that the source has ever sent, the lost ones included.
    pub async fn replay_datagrams(&self) {
        let datagrams = self.traffic.lock().datagrams.clone();
        assert!(!datagrams.is_empty(), "the source sent no datagram");
        for datagram in datagrams {
            self.deliver_datagram(&datagram).await;
        }
    }

    fn forward_datagram(self: &Arc<Self>, datagram: &[u8]) {
        let (conditions, mut traffic) = (*self.conditions.borrow(), self.traffic.lock());
        traffic.byte_count += datagram.len();
        traffic.datagrams.push(datagram.to_vec());
        if traffic.random.random_bool(conditions.datagram_loss) {
            return;
        }
        for _ in 0..=u8::from(traffic.random.random_bool(conditions.datagram_duplication)) {
            let delay = conditions.delay + conditions.jitter.mul_f64(traffic.random.random());
            let (link, datagram) = (self.clone(), datagram.to_vec());
            tokio::spawn(async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                link.wait_until_released().await;
                link.deliver_datagram(&datagram).await;
            });
        }
    }

    async fn deliver_datagram(&self, datagram: &[u8]) {
        if let Ok(address) = self.get_destination() {
            self.source.socket.send_to(datagram, address).await.unwrap();
        }
    }

    async fn copy_bytes(&self, mut reader: ReadHalf<'_>, mut writer: WriteHalf<'_>) -> io::Result<()> {
        let (sender, mut in_transit) = mpsc::channel(16);
        let read_chunks = async move {
            let mut buffer = vec![0; 65_536];
            while let length @ 1.. = reader.read(&mut buffer).await? {
                self.traffic.lock().byte_count += length;
                let arrival = Instant::now() + self.conditions.borrow().delay;
                sender.send((arrival, buffer[..length].to_vec())).await.map_err(io::Error::other)?;
            }
            Ok(())
        };
        let write_chunks = async {
            while let Some((arrival, chunk)) = in_transit.recv().await {
                if arrival > Instant::now() {
                    sleep_until(arrival).await;
                }
                self.wait_until_released().await;
                writer.write_all(&chunk).await?;
            }
            writer.shutdown().await
        };
        tokio::try_join!(read_chunks, write_chunks).map(drop)
    }

    async fn wait_until_released(&self) {
        self.conditions.subscribe().wait_for(|conditions| !conditions.is_held).await.unwrap();
    }

    /// Fails while the destination node is down.
    fn get_destination(&self) -> io::Result<SocketAddr> {
        self.destination.private_address.lock().ok_or(io::ErrorKind::ConnectionRefused.into())
    }
}
