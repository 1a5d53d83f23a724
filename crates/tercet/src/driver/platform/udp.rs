//! System calls on a UDP socket, each for a batch of datagrams.

use std::cell::RefCell;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use socket2::Socket;
use tercet_proto::{DatagramError, Transmit};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Mutex, mpsc};

#[cfg(target_os = "linux")]
use super::linux;
use super::wall_clock::WallClockReading;
use super::{Datagram, DatagramSocket};

/// The kernel coalesces received datagrams up to 64 KiB. The padding puts the starts of the slots in different cache sets.
const RECEIVE_SLOT_BYTES: usize = 64 * 1024 + 128;
/// Preparing a slot costs 35 instructions, and most reads find one datagram. So the other slots get a system call of their own.
const LEADING_SLOT_COUNT: usize = if BATCH_SIZE > 4 { 4 } else { BATCH_SIZE };
/// A send also fails, without sending, to report an ICMP error for an earlier datagram to any destination.
const MAX_SEND_ATTEMPTS: usize = 4;
const MAX_QUEUED_SIZE_ERRORS: usize = 1024;

thread_local! {
    /// Shared by the nodes of a thread. Only the pages that the kernel has written to are resident.
    static RECEIVE_BUFFER: RefCell<(Vec<u8>, Vec<RecvMeta>)> = RefCell::new((vec![0; BATCH_SIZE * RECEIVE_SLOT_BYTES], vec![RecvMeta::default(); BATCH_SIZE]));
}

pub(super) struct UdpSocket {
    /// Not registered for writing, because the kernel would report it as writable after every datagram.
    socket: AsyncFd<std::net::UdpSocket>,
    /// Sets the don't-fragment flag, and enables segmentation offload and arrival timestamps.
    state: UdpSocketState,
    /// Read once, because `state` turns offload off for every destination after an error of one.
    max_segments: usize,
    is_ipv6: bool,
    /// No datagram in the socket is older than this.
    drained_at: parking_lot::Mutex<WallClockReading>,
    reports_local_ip: bool,
    /// The destinations of datagrams that exceeded the MTU of the local interface.
    size_error_sender: mpsc::Sender<SocketAddr>,
    size_error_receiver: Mutex<mpsc::Receiver<SocketAddr>>,
}

impl UdpSocket {
    #[allow(deprecated, reason = "`with_interest` is unsound only for types that do not own their descriptor")]
    pub fn new(socket: Socket, buffer_bytes: usize, reports_local_ip: bool) -> io::Result<Self> {
        // Linux clamps these sizes to its limits, and other systems refuse them. Either way the default size works.
        _ = socket.set_recv_buffer_size(buffer_bytes);
        _ = socket.set_send_buffer_size(buffer_bytes);
        let socket = std::net::UdpSocket::from(socket);
        let state = UdpSocketState::new((&socket).into())?;
        if let Err(error) = state.enable_transport_errors((&socket).into()) {
            tracing::debug!(%error, "cannot enable ICMP errors; only timeouts will detect dead peers");
        }
        #[cfg(target_os = "linux")]
        linux::disable_unused_metadata(&socket, reports_local_ip);
        let (size_error_sender, size_error_receiver) = mpsc::channel(MAX_QUEUED_SIZE_ERRORS);
        Ok(Self {
            drained_at: WallClockReading::now().into(),
            max_segments: state.max_gso_segments(),
            state,
            is_ipv6: socket.local_addr()?.is_ipv6(),
            reports_local_ip,
            socket: AsyncFd::with_interest(socket, Interest::READABLE | Interest::ERROR)?,
            size_error_sender,
            size_error_receiver: Mutex::new(size_error_receiver),
        })
    }

    /// Returns whether the socket may have more datagrams.
    fn receive_batch(
        &self,
        (buffer, metadata): &mut (Vec<u8>, Vec<RecvMeta>),
        deliver: &mut dyn FnMut(Datagram<'_>),
    ) -> bool {
        let (mut slot_count, mut has_more) = self.fill_slots::<LEADING_SLOT_COUNT>(buffer, metadata);
        if slot_count == 0 {
            return has_more;
        } else if (LEADING_SLOT_COUNT..BATCH_SIZE).contains(&slot_count) {
            let (buffer, metadata) = (&mut buffer[slot_count * RECEIVE_SLOT_BYTES..], &mut metadata[slot_count..]);
            let further_count;
            (further_count, has_more) = self.fill_slots::<{ BATCH_SIZE - LEADING_SLOT_COUNT }>(buffer, metadata);
            slot_count += further_count;
        }
        let (reading, mut drained_at) = (WallClockReading::now(), self.drained_at.lock());
        let now = reading.remove_steps_since(*drained_at);
        if !has_more {
            *drained_at = reading;
        }
        drop(drained_at);
        for (slot, metadata) in buffer.chunks_mut(RECEIVE_SLOT_BYTES).zip(&metadata[..slot_count]) {
            deliver(Datagram {
                source: metadata.addr,
                local_ip: metadata.dst_ip.filter(|_| self.reports_local_ip).map(|ip| ip.to_canonical()),
                age: now.saturating_sub(metadata.timestamp.unwrap_or(now)),
                segment_size: metadata.stride,
                contents: &mut slot[..metadata.len],
            });
        }
        has_more
    }

    /// Returns how many of the first `COUNT` slots the kernel has filled, and whether the socket may have more datagrams.
    fn fill_slots<const COUNT: usize>(&self, buffer: &mut [u8], metadata: &mut [RecvMeta]) -> (usize, bool) {
        let mut chunks = buffer.chunks_exact_mut(RECEIVE_SLOT_BYTES);
        let mut slots: [_; COUNT] = std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        match self.state.recv((&self.socket).into(), &mut slots, metadata) {
            // A free slot shows that the socket is empty, without another system call.
            Ok(slot_count) => (slot_count, slot_count == COUNT),
            // Any other error reports an ICMP message, and datagrams may wait behind it.
            Err(error) => (0, error.kind() != io::ErrorKind::WouldBlock),
        }
    }

    fn try_send(&self, transmits: &[Transmit], contents: &[u8]) -> io::Result<usize> {
        let first = &transmits[0];
        let map_address = |mut address: SocketAddr| {
            address.set_ip(self.map_ip(address.ip()));
            address
        };
        let source_ip = first.source_ip.map(|ip| self.map_ip(ip));
        #[cfg(target_os = "linux")]
        {
            let is_batchable = |next: &&Transmit| next.length <= next.segment_size && next.source_ip == first.source_ip;
            if let count @ 2.. = transmits.iter().take_while(is_batchable).count() {
                let datagrams = transmits[..count].iter().map(|next| (map_address(next.destination), next.length));
                return linux::send_datagrams(self.socket.get_ref(), source_ip, datagrams, contents);
            }
        }
        let (destination, contents) = (map_address(first.destination), &contents[..first.length]);
        let segment_size = (first.segment_size < first.length).then_some(first.segment_size);
        // `quinn-udp` always adds a control message, which costs a lone call 2% of its latency.
        if source_ip.is_none() && segment_size.is_none() {
            return self.socket.get_ref().send_to(contents, destination).map(|_| 1);
        }
        let transmit = quinn_udp::Transmit { destination, contents, segment_size, ecn: None, src_ip: source_ip };
        self.state.try_send((&self.socket).into(), &transmit).map(|()| 1)
    }

    /// Sends the segments of `transmit` as separate datagrams. Those that a full socket refuses are lost.
    fn send_segments(&self, transmit: Transmit, contents: &[u8]) {
        for segment in contents[..transmit.length].chunks(transmit.segment_size) {
            self.send(&[Transmit { length: segment.len(), ..transmit }], segment);
        }
    }

    /// Converts an IPv4 address to its mapped form for a dual-stack socket.
    fn map_ip(&self, ip: IpAddr) -> IpAddr {
        match ip {
            IpAddr::V4(ip) if self.is_ipv6 => ip.to_ipv6_mapped().into(),
            _ => ip,
        }
    }
}

impl DatagramSocket for UdpSocket {
    fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        self.socket.poll_read_ready(context).map(drop)
    }

    fn receive(&self, ignores_readiness: bool, deliver: &mut dyn FnMut(Datagram<'_>)) -> bool {
        let mut read = || RECEIVE_BUFFER.with_borrow_mut(|buffer| self.receive_batch(buffer, deliver));
        let mut has_more = None;
        _ = self.socket.try_io(Interest::READABLE, |_| {
            has_more.insert(read()).then_some(()).ok_or(io::ErrorKind::WouldBlock.into())
        });
        has_more.unwrap_or_else(|| ignores_readiness && read())
    }

    fn send(&self, transmits: &[Transmit], contents: &[u8]) -> usize {
        let (destination, is_segmented) = (transmits[0].destination, transmits[0].segment_size < transmits[0].length);
        for attempt in 1..=MAX_SEND_ATTEMPTS {
            match self.try_send(transmits, contents) {
                Ok(count) => return count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return 0,
                // The interface of this route lacks segmentation offload, or the route discards every datagram.
                Err(error)
                    if is_segmented && matches!(Errno::from_io_error(&error), Some(Errno::INVAL | Errno::IO)) =>
                {
                    self.send_segments(transmits[0], contents);
                    break;
                }
                Err(_) if attempt < MAX_SEND_ATTEMPTS => {}
                Err(error) if Errno::from_io_error(&error) == Some(Errno::MSGSIZE) => {
                    _ = self.size_error_sender.try_send(destination);
                }
                Err(error) => tercet_proto::log_line!(DEBUG, %destination, %error, "cannot send datagram"),
            }
        }
        1
    }

    fn is_half_full(&self) -> bool {
        // Linux reports a UDP socket as writable only below that level.
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::OUT)];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok() && !descriptors[0].revents().contains(PollFlags::OUT)
    }

    fn max_segments(&self) -> usize {
        self.max_segments
    }

    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }

    fn wait_for_error(&self) -> Pin<Box<dyn Future<Output = (SocketAddr, DatagramError)> + Send + '_>> {
        #[cfg(target_os = "linux")]
        let icmp_error = linux::wait_for_icmp_error(&self.socket);
        #[cfg(not(target_os = "linux"))]
        let icmp_error = std::future::pending::<io::Result<_>>();
        Box::pin(async {
            let mut size_errors = self.size_error_receiver.lock().await;
            tokio::select! {
                Ok(error) = icmp_error => error,
                Some(destination) = size_errors.recv() => (destination, DatagramError::TooBig { max_bytes: 0 }),
            }
        })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::future::poll_fn;

    use super::*;

    fn bind_socket(address: &str) -> (UdpSocket, u16) {
        let socket = std::net::UdpSocket::bind(address).unwrap();
        let port = socket.local_addr().unwrap().port();
        (UdpSocket::new(socket.into(), 1 << 20, true).unwrap(), port)
    }

    async fn bind_peer() -> (tokio::net::UdpSocket, SocketAddr) {
        let peer = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let address = peer.local_addr().unwrap();
        (peer, address)
    }

    #[tokio::test]
    async fn closed_port_is_reported_and_fails_no_other_send() {
        let ((socket, _), (peer, open_address)) = (bind_socket("127.0.0.1:0"), bind_peer().await);
        // A connected socket keeps its port reserved, but closed for every other source.
        let (reserved, closed_address) = bind_peer().await;
        reserved.connect(open_address).await.unwrap();
        for destination in [closed_address, open_address] {
            assert_eq!(socket.send(&[Transmit::new(destination, 4)], b"data"), 1);
        }
        assert_eq!(peer.recv(&mut [0; 8]).await.unwrap(), 4);
        assert_eq!(socket.wait_for_error().await, (closed_address, DatagramError::PortClosed));
    }

    #[tokio::test]
    async fn batch_is_complete_and_ordered_for_each_datagram_count() {
        let ((socket, port), (peer, _)) = (bind_socket("127.0.0.1:0"), bind_peer().await);
        for datagram_count in 0..=BATCH_SIZE as u8 {
            for index in 0..datagram_count {
                peer.send_to(&[index], ("127.0.0.1", port)).await.unwrap();
            }
            let mut received = Vec::new();
            let has_more = socket.receive(true, &mut |datagram| received.extend_from_slice(datagram.contents));
            assert_eq!(received, Vec::from_iter(0..datagram_count));
            assert_eq!(has_more, usize::from(datagram_count) == BATCH_SIZE);
        }
    }

    #[tokio::test]
    async fn oversized_datagram_is_reported() {
        let ((socket, _), (_peer, address)) = (bind_socket("127.0.0.1:0"), bind_peer().await);
        assert_eq!(socket.send(&[Transmit::new(address, 65_530)], &[0; 65_530]), 1);
        assert_eq!(socket.wait_for_error().await, (address, DatagramError::TooBig { max_bytes: 0 }));
    }

    #[tokio::test]
    async fn refused_batch_arrives_and_keeps_offload_for_other_destinations() {
        let ((socket, _), (peer, address)) = (bind_socket("127.0.0.1:0"), bind_peer().await);
        let max_segments = socket.max_segments();
        // Linux refuses over 128 segments with `EINVAL`, as it does a route of type `blackhole`.
        let contents: Vec<u8> = (0..130).collect();
        assert_eq!(socket.send(&[Transmit { segment_size: 1, ..Transmit::new(address, 130) }], &contents), 1);
        assert_eq!(socket.max_segments(), max_segments);
        for expected in contents {
            let mut buffer = [0; 8];
            assert_eq!((peer.recv(&mut buffer).await.unwrap(), buffer[0]), (1, expected));
        }
    }

    #[tokio::test]
    async fn replies_leave_from_the_dialled_address() {
        let ((socket, port), (peer, _)) = (bind_socket("0.0.0.0:0"), bind_peer().await);
        let dialled_address = SocketAddr::from(([127, 0, 0, 2], port));
        peer.send_to(b"call", dialled_address).await.unwrap();
        poll_fn(|context| socket.poll_readable(context)).await;
        let mut reply = None;
        socket.receive(false, &mut |datagram| {
            reply.insert(Transmit::new(datagram.source, 1)).source_ip = datagram.local_ip;
        });
        for count in [1, 3] {
            assert_eq!(socket.send(&vec![reply.unwrap(); count], b"abc"), count);
            for _ in 0..count {
                assert_eq!(peer.recv_from(&mut [0; 8]).await.unwrap(), (1, dialled_address));
            }
        }
    }
}
