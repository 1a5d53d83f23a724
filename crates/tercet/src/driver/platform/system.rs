//! The operating system as a [`Platform`].

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::BufMut;
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, SockRef, Socket, Type};
use tercet_proto::Entropy;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
#[cfg(target_os = "linux")]
use tokio::time::Instant;

use super::resolver::{Resolver, look_up_host};
use super::udp::UdpSocket;
use super::{BoxFuture, Listener, Platform, Sockets, StreamSocket};
use crate::Config;
use crate::driver::send_options::MIN_UNSENT_BYTES;

const ACCEPT_QUEUE_LENGTH: i32 = 4096;
/// An ephemeral TCP port can be in use for UDP.
const MAX_BIND_ATTEMPTS: usize = 64;

static SOCKET_OBSERVER: OnceLock<fn(BorrowedFd<'_>)> = OnceLock::new();

/// Calls `observer` for each socket and state directory lock that any node of this process opens, so that a forked child can close them.
pub fn observe_sockets(observer: fn(BorrowedFd<'_>)) {
    _ = SOCKET_OBSERVER.set(observer);
}

pub(crate) fn report_socket(socket: &impl AsFd) {
    SOCKET_OBSERVER.get().inspect(|observer| observer(socket.as_fd()));
}

static UNLOCK_OBSERVER: OnceLock<fn(BorrowedFd<'_>)> = OnceLock::new();

/// Calls `observer` before a lock that [`observe_sockets`] has reported is closed. Unlike a socket's, its inode can be reused.
#[doc(hidden)]
pub fn observe_unlocks(observer: fn(BorrowedFd<'_>)) {
    _ = UNLOCK_OBSERVER.set(observer);
}

pub(super) fn report_unlock(file: &impl AsFd) {
    UNLOCK_OBSERVER.get().inspect(|observer| observer(file.as_fd()));
}

#[derive(Debug)]
pub(crate) struct System {
    descriptor_limit: usize,
    resolver: Arc<Resolver>,
}

impl System {
    pub(crate) fn new() -> Self {
        let limit = getrlimit(Resource::Nofile).current.and_then(|limit| limit.try_into().ok());
        let descriptor_limit = limit.unwrap_or(usize::MAX);
        Self { descriptor_limit, resolver: Arc::new(Resolver::new(descriptor_limit, look_up_host)) }
    }
}

impl Platform for System {
    fn bind(&self, address: Option<SocketAddr>, socket_count: usize, config: &Config) -> io::Result<Sockets> {
        let Some(address) = address else { return bind_client(config) };
        #[cfg(target_os = "linux")]
        super::systemd::release_address(address);
        let retry_count = if address.port() == 0 { MAX_BIND_ATTEMPTS - 1 } else { 0 };
        for _ in 0..retry_count {
            match bind_listener(address, socket_count, config) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
                result => return result,
            }
        }
        bind_listener(address, socket_count, config)
    }

    fn dial(&self, address: SocketAddr, source_ip: Option<IpAddr>) -> BoxFuture<io::Result<Box<dyn StreamSocket>>> {
        Box::pin(async move { configure_stream(create_dialing_socket(address, source_ip)?.connect(address).await?) })
    }

    fn resolve(&self, host: &str) -> BoxFuture<io::Result<Vec<IpAddr>>> {
        Box::pin(self.resolver.clone().resolve(host.to_owned()))
    }

    fn create_entropy(&self) -> Entropy {
        Entropy::system()
    }

    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    fn trim_heap(&self) {
        _ = std::thread::Builder::new().spawn(crate::driver::maintenance::trim_small_heap);
    }

    fn descriptor_limit(&self) -> usize {
        self.descriptor_limit
    }

    #[cfg(target_os = "linux")]
    fn read_system_time(&self) -> std::time::Duration {
        super::linux::read_boot_time()
    }

    #[cfg(target_os = "linux")]
    fn read_boot_id(&self) -> Option<Vec<u8>> {
        std::fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| !id.is_empty())
    }

    #[cfg(target_os = "linux")]
    fn can_store_handover(&self, socket_count: usize) -> bool {
        socket_count < super::systemd::read_store_capacity()
    }

    #[cfg(target_os = "linux")]
    fn store_handover(&self, directory: &std::path::Path, bytes: &[u8], sockets: &[OwnedFd]) -> io::Result<()> {
        super::systemd::store_handover(directory, bytes, sockets)
    }

    #[cfg(target_os = "linux")]
    fn take_handover(
        &self,
        directory: &std::path::Path,
        address: Option<SocketAddr>,
    ) -> Option<(Vec<u8>, Vec<OwnedFd>)> {
        super::systemd::take_handover(directory, address)
    }

    /// Adds suspends of the machine to the runtime's clock, so that certificates and deadlines expire during them.
    #[cfg(target_os = "linux")]
    fn now(&self) -> Instant {
        super::read_runtime_clock() + super::linux::read_suspended_time()
    }

    #[cfg(target_os = "linux")]
    fn to_runtime_instant(&self, instant: Instant) -> Instant {
        instant.checked_sub(super::linux::read_suspended_time()).unwrap_or_else(super::read_runtime_clock)
    }
}

/// Binds only a UDP socket, which is dual-stack if the system has IPv6.
fn bind_client(config: &Config) -> io::Result<Sockets> {
    let socket = bind_socket((Ipv6Addr::UNSPECIFIED, 0).into(), Type::DGRAM)
        .or_else(|_| bind_socket((Ipv4Addr::UNSPECIFIED, 0).into(), Type::DGRAM))?;
    let socket = Box::new(UdpSocket::new(socket, config.socket_buffer_bytes, false)?);
    Ok(Sockets { datagram_sockets: vec![socket], listener: None, local_address: None })
}

/// Binds a TCP listener and UDP sockets to the same port.
fn bind_listener(address: SocketAddr, socket_count: usize, config: &Config) -> io::Result<Sockets> {
    let socket = bind_socket(address, Type::STREAM)?;
    socket.listen(ACCEPT_QUEUE_LENGTH)?;
    complete_sockets(socket, Vec::new(), socket_count, config)
}

/// Uses a predecessor's listener and UDP sockets, in that order, and closes or adds UDP sockets to reach `socket_count`.
pub(crate) fn adopt_sockets(descriptors: Vec<OwnedFd>, socket_count: usize, config: &Config) -> io::Result<Sockets> {
    let mut sockets = descriptors.into_iter().map(Socket::from).inspect(report_socket);
    let listener = sockets.next().ok_or(io::ErrorKind::InvalidInput)?;
    complete_sockets(listener, sockets.take(socket_count).collect(), socket_count, config)
}

/// The kernel numbers the UDP sockets of a port in the order in which they were bound, which is that of `sockets`.
fn complete_sockets(
    listener: Socket,
    mut sockets: Vec<Socket>,
    socket_count: usize,
    config: &Config,
) -> io::Result<Sockets> {
    let listener = TcpListener::from_std(listener.into())?;
    let local_address = listener.local_addr()?;
    let is_adopted = !sockets.is_empty();
    if !is_adopted {
        // The first socket is bound without `SO_REUSEPORT`, so that it cannot join the sockets of another process.
        sockets.push(bind_socket(local_address, Type::DGRAM)?);
    }
    while sockets.len() < socket_count {
        let socket = create_socket(local_address, Type::DGRAM)?;
        sockets[0].set_reuse_port(true)?;
        socket.set_reuse_port(true)?;
        socket.bind(&local_address.into())?;
        sockets.push(socket);
    }
    #[cfg(target_os = "linux")]
    if (socket_count > 1 || is_adopted && sockets[0].reuse_port()?)
        && let Err(error) = super::linux::attach_steering_filter(&sockets[0], socket_count)
    {
        tracing::debug!(%error, "cannot steer datagrams in the kernel; partitions will forward them");
    }
    let register = |socket| UdpSocket::new(socket, config.socket_buffer_bytes, local_address.ip().is_unspecified());
    let sockets: io::Result<_> = sockets.into_iter().map(|socket| Ok(Box::new(register(socket)?) as _)).collect();
    Ok(Sockets { datagram_sockets: sockets?, listener: Some(Box::new(listener)), local_address: Some(local_address) })
}

fn bind_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = create_socket(address, socket_type)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

fn create_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
    report_socket(&socket);
    socket.set_nonblocking(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    if socket_type == Type::STREAM {
        // A restarted node must not wait for its old connections to leave TIME_WAIT.
        socket.set_reuse_address(true)?;
    }
    Ok(socket)
}

fn create_dialing_socket(address: SocketAddr, source_ip: Option<IpAddr>) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    report_socket(&socket);
    let is_usable = |ip: &IpAddr| {
        !ip.is_unspecified() && ip.is_ipv4() == address.is_ipv4() && (!ip.is_loopback() || address.ip().is_loopback())
    };
    if let Some(ip) = source_ip.filter(is_usable) {
        // Choosing the port in `connect` lets connections to different destinations share it.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
        socket.bind((ip, 0).into())?;
    }
    Ok(socket)
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn StreamSocket>> {
    report_socket(&stream);
    stream.set_nodelay(true)?;
    stream.set_unsent_limit(MIN_UNSENT_BYTES);
    Ok(Box::new(stream))
}

impl Listener for TcpListener {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Box<dyn StreamSocket>, SocketAddr)>> {
        let (stream, source) = ready!(self.poll_accept(context))?;
        Poll::Ready(Ok((configure_stream(stream)?, source)))
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }
}

impl StreamSocket for TcpStream {
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_read_ready(context)
    }

    fn try_read(&self, mut buffer: &mut dyn BufMut) -> io::Result<usize> {
        self.try_read_buf(&mut buffer)
    }

    fn poll_write(&self, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.poll_write_ready(context))?;
            match self.try_write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    #[cfg(target_os = "linux")]
    fn set_unsent_limit(&self, byte_count: usize) {
        _ = SockRef::from(self).set_tcp_notsent_lowat(byte_count as u32);
    }

    #[cfg(target_os = "linux")]
    fn set_read_threshold(&self, byte_count: usize) {
        use nix::{libc, setsockopt_impl, sockopt_impl};
        sockopt_impl!(ReceiveLowWatermark, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize);
        _ = nix::sys::socket::setsockopt(self, ReceiveLowWatermark, &byte_count);
    }

    #[cfg(target_os = "linux")]
    fn set_pacing_rate(&self, rate: Option<u64>) {
        super::linux::set_pacing_rate(self, rate);
    }

    #[cfg(target_os = "linux")]
    fn count_retransmissions(&self) -> Option<(u32, u32)> {
        super::linux::count_retransmissions(self).ok()
    }

    fn shutdown(&self) -> io::Result<()> {
        SockRef::from(self).shutdown(Shutdown::Write)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::future::poll_fn;
    use std::time::Duration;

    use super::*;

    /// A pause can only prolong the transfer.
    #[tokio::test]
    async fn kernel_enforces_the_pacing_rate() -> io::Result<()> {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};

        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut sender = TcpStream::connect(listener.local_addr()?).await?;
        let ((mut receiver, _), start) = (listener.accept().await?, std::time::Instant::now());
        let (bytes, mut buffer) = (vec![0; 4_000_000], vec![0; 4_000_000]);
        sender.set_pacing_rate(Some(20_000_000));
        tokio::try_join!(sender.write_all(&bytes), receiver.read_exact(&mut buffer))?;
        assert!(start.elapsed() > Duration::from_millis(100), "elapsed={:?}", start.elapsed());
        let (count, segment_bytes) = sender.count_retransmissions().unwrap();
        assert!(count < 100 && (536..=65_536).contains(&segment_bytes), "count={count} segment_bytes={segment_bytes}");
        Ok(())
    }

    #[tokio::test]
    async fn kernel_steers_each_packet_to_its_partition() -> io::Result<()> {
        let sockets = System::new().bind(Some((Ipv4Addr::LOCALHOST, 0).into()), 3, &Config::default())?;
        let sender = std::net::UdpSocket::bind("127.0.0.1:0")?;
        for (tag, selector) in [1, 2, 6].into_iter().flat_map(|tag| (0..6).map(move |selector| (tag, selector))) {
            let packet = [tag, selector, 0, 0, 0, 0, 0, 0, 0, 0, selector + 1];
            sender.send_to(&packet, sockets.local_address.unwrap())?;
            let socket = &sockets.datagram_sockets[tercet_proto::select_partition(&packet, 3).unwrap()];
            tokio::time::timeout(Duration::from_secs(10), poll_fn(|context| socket.poll_readable(context))).await?;
            socket.receive(false, &mut |datagram| assert_eq!(datagram.contents, packet));
        }
        Ok(())
    }
}
