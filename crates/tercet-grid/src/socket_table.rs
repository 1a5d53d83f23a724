//! Lists and destroys the sockets of this network namespace through the kernel's `sock_diag(7)` interface.
//!
//! Unlike `/proc/net/tcp`, it reports each socket's memory and needs no text formatting.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    ops::Range,
    os::fd::OwnedFd,
};

use anyhow::{Context, Result};
use nix::libc::{
    AF_INET, AF_INET6, IPPROTO_TCP, IPPROTO_UDP, NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NLMSG_DONE, NLMSG_ERROR,
};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;
const INET_DIAG_SKMEMINFO: u16 = 7;
const TCP_TIME_WAIT: u8 = 6;
const TCP_LISTEN: u8 = 10;
/// Every state up to `TCP_CLOSING`, except the one that belongs to no process.
const LISTED_STATES: u32 = 0xfff & !(1 << TCP_TIME_WAIT);
/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_SIZE: usize = 16;
const REQUEST_SIZE: usize = 56;
const MESSAGE_SIZE: usize = 72;
/// The position of `inet_diag_sockid` in `inet_diag_msg`.
const SOCKET_ID: Range<usize> = 4..52;
/// `SK_MEMINFO_RMEM_ALLOC`, `WMEM_ALLOC`, `FWD_ALLOC`, `WMEM_QUEUED` and `BACKLOG`.
const MEMORY_COUNTERS: [usize; 5] = [0, 2, 4, 5, 7];
const DROP_COUNTER: usize = 8;

type SocketId = [u8; SOCKET_ID.end - SOCKET_ID.start];

/// One TCP or UDP socket.
pub struct SocketEntry {
    pub local_address: SocketAddr,
    pub remote_ip: IpAddr,
    /// 0 if no process has the socket open.
    pub inode: u32,
    pub is_connection: bool,
    pub memory_bytes: u64,
    /// Datagrams dropped since the socket was created, because its receive buffer was full.
    pub dropped_datagrams: u32,
    id: SocketId,
}

/// Returns the TCP and UDP sockets that have the address family of `example_ip`.
pub fn list_sockets(example_ip: IpAddr) -> Result<Vec<SocketEntry>> {
    let family = if example_ip.is_ipv4() { AF_INET } else { AF_INET6 };
    let channel = open_channel()?;
    let mut entries = Vec::new();
    for protocol in [IPPROTO_TCP, IPPROTO_UDP] {
        let request = encode_request(SOCK_DIAG_BY_FAMILY, NLM_F_DUMP, family, protocol, &[0; _]);
        exchange_messages(&channel, &request, |message| entries.push(decode_entry(message, protocol)))
            .context("cannot list sockets; the kernel needs CONFIG_INET_TCP_DIAG and CONFIG_INET_UDP_DIAG")?;
    }
    Ok(entries)
}

/// Aborts the IPv4 TCP connections whose local and remote addresses satisfy `predicate`, and returns their number.
pub fn destroy_connections(predicate: impl Fn(IpAddr, IpAddr) -> bool) -> Result<u64> {
    let channel = open_channel()?;
    let mut destroyed_count = 0;
    for entry in list_sockets([127, 0, 0, 1].into())? {
        if entry.is_connection && predicate(entry.local_address.ip(), entry.remote_ip) {
            let request = encode_request(SOCK_DESTROY, NLM_F_ACK, AF_INET, IPPROTO_TCP, &entry.id);
            match exchange_messages(&channel, &request, |_| ()) {
                Ok(()) => destroyed_count += 1,
                // The connection has ended since it was listed.
                Err(error)
                    if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle) => {}
                Err(error) => {
                    return Err(error).context("cannot reset a connection; the kernel needs CONFIG_INET_DIAG_DESTROY");
                }
            }
        }
    }
    Ok(destroyed_count)
}

fn open_channel() -> io::Result<OwnedFd> {
    Ok(rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?)
}

fn encode_request(message_type: u16, flags: i32, family: i32, protocol: i32, id: &SocketId) -> Vec<u8> {
    let parts: [&[u8]; 7] = [
        &((HEADER_SIZE + REQUEST_SIZE) as u32).to_ne_bytes(),
        &message_type.to_ne_bytes(),
        &((NLM_F_REQUEST | flags) as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, protocol as u8, 1 << (INET_DIAG_SKMEMINFO - 1), 0],
        &LISTED_STATES.to_ne_bytes(),
        id,
    ];
    parts.concat()
}

/// Sends `request` and passes the body of each reply to `handle_message`, until the kernel reports a status.
fn exchange_messages(channel: &OwnedFd, request: &[u8], mut handle_message: impl FnMut(&[u8])) -> io::Result<()> {
    rustix::net::send(channel, request, SendFlags::empty())?;
    let mut buffer = [0; 32 * 1024];
    loop {
        let (length, _) = rustix::net::recv(channel, &mut buffer, RecvFlags::empty())?;
        let mut remaining = &buffer[..length];
        while !remaining.is_empty() {
            let message_size = read_u32(remaining, 0) as usize;
            let body = &remaining[HEADER_SIZE..message_size];
            if let NLMSG_DONE | NLMSG_ERROR = u16::from_ne_bytes(read_array(remaining, 4)).into() {
                let status = read_u32(body, 0) as i32;
                return if status < 0 { Err(io::Error::from_raw_os_error(-status)) } else { Ok(()) };
            }
            handle_message(body);
            remaining = &remaining[message_size.next_multiple_of(4)..];
        }
    }
}

fn decode_entry(message: &[u8], protocol: i32) -> SocketEntry {
    let read_ip = |offset| match i32::from(message[0]) {
        AF_INET => IpAddr::from(read_array::<4>(message, offset)),
        _ => IpAddr::from(read_array::<16>(message, offset)),
    };
    let counters = find_attribute(&message[MESSAGE_SIZE..], INET_DIAG_SKMEMINFO);
    let read_counter = |index: usize| counters.map_or(0, |counters| read_u32(counters, 4 * index));
    SocketEntry {
        local_address: SocketAddr::new(read_ip(8), u16::from_be_bytes(read_array(message, 4))),
        remote_ip: read_ip(24),
        inode: read_u32(message, 68),
        is_connection: protocol == IPPROTO_TCP && message[1] != TCP_LISTEN,
        // The kernel reads signed counters without a lock, so one can be briefly negative.
        memory_bytes: MEMORY_COUNTERS.iter().map(|&index| (read_counter(index) as i32).max(0) as u64).sum(),
        dropped_datagrams: if protocol == IPPROTO_UDP { read_counter(DROP_COUNTER) } else { 0 },
        id: read_array(message, SOCKET_ID.start),
    }
}

fn find_attribute(mut attributes: &[u8], expected_type: u16) -> Option<&[u8]> {
    while !attributes.is_empty() {
        let size = usize::from(u16::from_ne_bytes(read_array(attributes, 0)));
        if u16::from_ne_bytes(read_array(attributes, 2)) == expected_type {
            return Some(&attributes[4..size]);
        }
        attributes = &attributes[size.next_multiple_of(4)..];
    }
    None
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_ne_bytes(read_array(bytes, offset))
}

fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    std::array::from_fn(|index| bytes[offset + index])
}

#[cfg(test)]
mod tests {
    use std::{
        io::Write,
        net::{TcpListener, TcpStream},
    };

    use super::*;

    #[test]
    fn unread_bytes_are_charged_to_the_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).unwrap();
        client.write_all(&[0; 10_000]).unwrap();
        let (server, _) = listener.accept().unwrap();
        server.peek(&mut [0]).unwrap();

        let mut entries = list_sockets(address.ip()).unwrap();
        entries.retain(|entry| entry.local_address == address && entry.is_connection);
        assert_eq!(entries.len(), 1);
        assert!(entries[0].memory_bytes >= 10_000);
    }
}
