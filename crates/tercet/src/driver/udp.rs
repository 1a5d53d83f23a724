//! System calls on the node's UDP socket, each for a batch of datagrams.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};

use quinn_udp::{RecvMeta, UdpSocketState};
use socket2::Socket;
use tercet_proto::Transmit;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub(super) struct BatchSocket {
    /// Registered only for reading, because the kernel would report it as writable after every datagram.
    pub socket: AsyncFd<UdpSocket>,
    offload: UdpSocketState,
    is_ipv6: bool,
}

impl BatchSocket {
    #[allow(deprecated, reason = "`with_interest` is unsound only for types that do not own their descriptor")]
    pub(super) fn new(socket: Socket, buffer_bytes: usize) -> io::Result<Self> {
        // Linux clamps these sizes to its limits, and other systems refuse them. Either way the default size works.
        _ = socket.set_recv_buffer_size(buffer_bytes);
        _ = socket.set_send_buffer_size(buffer_bytes);
        let socket = UdpSocket::from(socket);
        let offload = UdpSocketState::new((&socket).into())?;
        #[cfg(target_os = "linux")]
        disable_unused_metadata(&socket);
        Ok(Self {
            offload,
            is_ipv6: socket.local_addr()?.is_ipv6(),
            socket: AsyncFd::with_interest(socket, Interest::READABLE)?,
        })
    }

    pub(super) fn max_segments(&self) -> usize {
        self.offload.max_gso_segments()
    }

    pub(super) fn receive(&self, slots: &mut [IoSliceMut<'_>], metadata: &mut [RecvMeta]) -> io::Result<usize> {
        self.offload.recv((&self.socket).into(), slots, metadata)
    }

    /// Sends a prefix of `transmits`, whose bytes are consecutive in `contents`, and returns its length. The length is
    /// zero only if the socket's send buffer is full.
    pub(super) fn send_prefix(&self, transmits: &[Transmit], contents: &[u8]) -> usize {
        self.try_send_prefix(transmits, contents).unwrap_or_else(|error| {
            if error.kind() == io::ErrorKind::WouldBlock {
                return 0;
            }
            // The endpoint treats this as packet loss.
            tracing::debug!(destination = %transmits[0].destination, %error, "cannot send datagram");
            1
        })
    }

    fn try_send_prefix(&self, transmits: &[Transmit], contents: &[u8]) -> io::Result<usize> {
        #[cfg(target_os = "linux")]
        if let count @ 2.. = transmits.iter().take_while(|transmit| transmit.length <= transmit.segment_size).count() {
            return self.send_single_datagrams(&transmits[..count], contents);
        }
        self.send_segments(&transmits[0], contents).map(|()| 1)
    }

    fn send_segments(&self, transmit: &Transmit, contents: &[u8]) -> io::Result<()> {
        let transmit = quinn_udp::Transmit {
            destination: self.map_address(transmit.destination),
            contents: &contents[..transmit.length],
            segment_size: (transmit.segment_size < transmit.length).then_some(transmit.segment_size),
            ecn: None,
            src_ip: None,
        };
        self.offload.try_send((&self.socket).into(), &transmit)
    }

    #[cfg(target_os = "linux")]
    fn send_single_datagrams(&self, transmits: &[Transmit], mut contents: &[u8]) -> io::Result<usize> {
        use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};

        let describe_datagram = |transmit: &Transmit| {
            let slices = [io::IoSlice::new(contents.split_off(..transmit.length).unwrap_or_default())];
            (SocketAddrAny::from(self.map_address(transmit.destination)), slices, SendAncillaryBuffer::default())
        };
        let mut datagrams: Vec<_> = transmits.iter().map(describe_datagram).collect();
        let mut headers: Vec<_> = datagrams
            .iter_mut()
            .map(|(address, slices, control)| MMsgHdr::new_with_addr(address, slices, control))
            .collect();
        Ok(sendmmsg(&self.socket, &mut headers, SendFlags::empty())?)
    }

    /// Converts an IPv4 address to its mapped form for a dual-stack socket.
    fn map_address(&self, mut address: SocketAddr) -> SocketAddr {
        if let (true, IpAddr::V4(ip)) = (self.is_ipv6, address.ip()) {
            address.set_ip(ip.to_ipv6_mapped().into());
        }
        address
    }
}

/// `quinn-udp` requests three control messages for each received datagram, none of which the endpoint uses. A failure
/// to disable them costs only time.
#[cfg(target_os = "linux")]
fn disable_unused_metadata(socket: &UdpSocket) {
    use nix::sys::socket::{setsockopt, sockopt};

    _ = setsockopt(socket, sockopt::ReceiveTimestampns, &false);
    _ = setsockopt(socket, sockopt::Ipv4PacketInfo, &false);
    _ = setsockopt(socket, sockopt::IpRecvTos, &false);
}
