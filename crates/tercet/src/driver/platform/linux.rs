//! Operations on UDP sockets that only Linux has.

use std::io::{self, IoSlice};
use std::mem::offset_of;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use nix::libc;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, getsockopt, recvmsg, sendmmsg,
    setsockopt, sockopt,
};
use rustix::time::{ClockId, clock_gettime};
use tercet_proto::DatagramError;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The first byte of its initiator's node ID selects the partition of an `Initiation`, and that of the session ID the
/// partition of other packets.
const INITIATION_TAG: u32 = 1;
const INITIATOR_OFFSET: u32 = 10;
const SESSION_OFFSET: u32 = 1;
const IPV4_AND_UDP_HEADER_BYTES: usize = 28;
const IPV6_AND_UDP_HEADER_BYTES: usize = 48;

#[derive(Clone)]
struct MaxPacingRate;
nix::setsockopt_impl!(MaxPacingRate, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32, sockopt::SetStruct<u32>);

/// The fields of `tcp_info` that every kernel has.
type TcpInfoFields = [u32; 26];
#[derive(Clone, Copy)]
struct TcpInfo;
nix::getsockopt_impl!(TcpInfo, libc::IPPROTO_TCP, libc::TCP_INFO, TcpInfoFields, sockopt::GetStruct<TcpInfoFields>);

/// Returns the number of segments that the connection has retransmitted, and their maximum size.
pub(super) fn count_retransmissions(socket: &impl AsFd) -> io::Result<(u32, u32)> {
    let fields = getsockopt(socket, TcpInfo)?;
    let get_field = |offset: usize| fields[offset / size_of::<u32>()];
    Ok((get_field(offset_of!(libc::tcp_info, tcpi_total_retrans)), get_field(offset_of!(libc::tcp_info, tcpi_snd_mss))))
}

/// TCP paces by itself if the interface has no `fq` discipline. After a failure, each grant leaves as a burst.
pub(super) fn set_pacing_rate(socket: &impl AsFd, rate: Option<u64>) {
    _ = setsockopt(socket, MaxPacingRate, &rate.and_then(|rate| rate.try_into().ok()).unwrap_or(u32::MAX));
}

/// `quinn-udp` requests control messages that the endpoint does not use. A failure to disable them costs only time.
pub(super) fn disable_unused_metadata(socket: &UdpSocket, reports_local_ip: bool) {
    _ = setsockopt(socket, sockopt::IpRecvTos, &false);
    if !reports_local_ip {
        _ = setsockopt(socket, sockopt::Ipv4PacketInfo, &false);
        _ = setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &false);
    }
}

/// Makes the kernel deliver each datagram for the port of `socket` to the socket of its partition. This only saves
/// forwarding: the driver checks each packet itself.
pub(super) fn attach_steering_filter(socket: &impl AsFd, socket_count: usize) -> io::Result<()> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_JA, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MOD, BPF_RET};

    let mut instructions = [
        (BPF_LD | BPF_B | BPF_ABS, 0, 0),
        (BPF_JMP | BPF_JEQ, INITIATION_TAG, 2),
        (BPF_LD | BPF_B | BPF_ABS, INITIATOR_OFFSET, 0),
        (BPF_JMP | BPF_JA, 1, 0),
        (BPF_LD | BPF_B | BPF_ABS, SESSION_OFFSET, 0),
        (BPF_ALU | BPF_MOD, socket_count as u32, 0),
        (BPF_RET | BPF_A, 0, 0),
    ]
    .map(|(code, operand, false_jump)| libc::sock_filter { code: code as u16, jt: 0, jf: false_jump, k: operand });
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
}

/// Sends datagrams, given as destination and length, in one system call. Returns how many were sent.
pub(super) fn send_datagrams(
    socket: &UdpSocket,
    source_ip: Option<IpAddr>,
    datagrams: impl Iterator<Item = (SocketAddr, usize)>,
    mut contents: &[u8],
) -> io::Result<usize> {
    let describe_datagram = |(destination, length)| {
        (Some(SockaddrStorage::from(destination)), [IoSlice::new(contents.split_off(..length).unwrap_or_default())])
    };
    let (addresses, slices): (Vec<_>, Vec<_>) = datagrams.map(describe_datagram).unzip();
    let send = |control: &[ControlMessage<'_>], control_buffer| {
        let mut headers = MultiHeaders::preallocate(slices.len(), control_buffer);
        Ok(sendmmsg(socket.as_raw_fd(), &mut headers, &slices, &addresses, control, MsgFlags::empty())?.count())
    };
    match source_ip {
        None => send(&[], None),
        Some(IpAddr::V4(ip)) => {
            let address = libc::in_addr { s_addr: ip.to_bits().to_be() };
            let info = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
            send(&[ControlMessage::Ipv4PacketInfo(&info)], Some(nix::cmsg_space!(libc::in_pktinfo)))
        }
        Some(IpAddr::V6(ip)) => {
            let info = libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: libc::in6_addr { s6_addr: ip.octets() } };
            send(&[ControlMessage::Ipv6PacketInfo(&info)], Some(nix::cmsg_space!(libc::in6_pktinfo)))
        }
    }
}

/// Returns the next ICMP error that concerns the endpoint, with the destination of the datagram that caused it.
pub(super) async fn wait_for_icmp_error(socket: &AsyncFd<UdpSocket>) -> io::Result<(SocketAddr, DatagramError)> {
    loop {
        if let Some(error) = socket.async_io(Interest::ERROR, read_error_queue).await? {
            return Ok(error);
        }
    }
}

/// `quinn-udp` reads the same queue, but returns the sender of the ICMP message and not the destination.
fn read_error_queue(socket: &UdpSocket) -> io::Result<Option<(SocketAddr, DatagramError)>> {
    let mut control = [0; 512];
    let message = recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut [], Some(&mut control), MsgFlags::MSG_ERRQUEUE)?;
    let error = message.cmsgs().into_iter().flatten().find_map(|control| match control {
        ControlMessageOwned::Ipv4RecvErr(error, _) | ControlMessageOwned::Ipv6RecvErr(error, _) => Some(error),
        _ => None,
    });
    Ok(error.zip(message.address).and_then(|(error, address)| decode_error(&error, &address)))
}

fn decode_error(error: &libc::sock_extended_err, address: &SockaddrStorage) -> Option<(SocketAddr, DatagramError)> {
    let mut destination = match address.as_sockaddr_in() {
        Some(&address) => SocketAddr::from(address),
        None => SocketAddr::from(*address.as_sockaddr_in6()?),
    };
    destination.set_ip(destination.ip().to_canonical());
    let header_bytes = if destination.is_ipv4() { IPV4_AND_UDP_HEADER_BYTES } else { IPV6_AND_UDP_HEADER_BYTES };
    let error = match error.ee_errno.cast_signed() {
        // A local error has no port, and the send has already returned it.
        _ if error.ee_origin == libc::SO_EE_ORIGIN_LOCAL => return None,
        libc::ECONNREFUSED => DatagramError::PortClosed,
        libc::EMSGSIZE => DatagramError::TooBig { max_bytes: (error.ee_info as usize).saturating_sub(header_bytes) },
        _ => return None,
    };
    Some((destination, error))
}

/// Returns for how long the machine has been suspended since it booted.
#[inline]
pub(super) fn read_suspended_time() -> Duration {
    static MAX_NANOSECONDS: AtomicI64 = AtomicI64::new(0);
    static CHECKED_AT: AtomicI64 = AtomicI64::new(0);
    // A suspend advances the coarse wall clock, which is much cheaper to read than the other two.
    let wall_time = read_nanoseconds(ClockId::RealtimeCoarse);
    if CHECKED_AT.load(Acquire) != wall_time {
        // In this order, a delay between the readings can only lower the difference.
        MAX_NANOSECONDS.fetch_max(read_nanoseconds(ClockId::Boottime) - read_nanoseconds(ClockId::Monotonic), Relaxed);
        CHECKED_AT.store(wall_time, Release);
    }
    Duration::from_nanos(MAX_NANOSECONDS.load(Relaxed).cast_unsigned())
}

/// Returns the time since the machine booted, without the offset of this process's time namespace.
pub(super) fn read_boot_time() -> Duration {
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    let mut fields = offsets.split_whitespace().skip_while(|&field| field != "boottime").skip(1);
    let [seconds, nanoseconds] = [(); 2].map(|()| fields.next().and_then(|field| field.parse().ok()).unwrap_or(0i64));
    Duration::from_nanos((read_nanoseconds(ClockId::Boottime) - seconds * 1_000_000_000 - nanoseconds).cast_unsigned())
}

fn read_nanoseconds(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}
