//! A network path with a fixed delay and a 1,500-byte MTU, built from a TUN device in a private network namespace.
//!
//! A packet sent to `REMOTE_IP` comes back after half a round trip with its source and destination addresses
//! exchanged. A socket bound to `LOCAL_IP` is therefore reachable at `REMOTE_IP`, and every packet is delayed,
//! those of the TCP handshake included.

use std::{
    net::Ipv4Addr,
    ops::Range,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};

use crate::systems::Network;

const LOCAL_IP: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 1);
const REMOTE_IP: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 2);
const MTU: u16 = 1500;
/// The source and destination addresses in an IPv4 header.
const ADDRESS_RANGE: Range<usize> = 12..20;

/// Moves this process, which must have only one thread, into a new network namespace with a delayed path.
pub fn create_delayed_network(round_trip: Duration) -> Result<Network> {
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)
        .context("a delayed path needs permission to create user and network namespaces")?;
    let device = tun_rs::DeviceBuilder::new().ipv4(LOCAL_IP, 24, None).mtu(MTU).build_sync();
    let reader = Arc::new(device.context("a delayed path needs access to /dev/net/tun")?);
    let writer = reader.clone();
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; MTU as usize];
        loop {
            let length = reader.recv(&mut buffer).expect("reading from the TUN device failed");
            if let Some(packet) = reflect_packet(&buffer[..length]) {
                sender.send((Instant::now() + round_trip / 2, packet)).expect("the TUN writer has exited");
            }
        }
    });
    thread::spawn(move || {
        for (delivery_time, packet) in receiver {
            thread::sleep(delivery_time.saturating_duration_since(Instant::now()));
            writer.send(&packet).expect("writing to the TUN device failed");
        }
    });
    Ok(Network { bind_ip: LOCAL_IP, advertised_ip: REMOTE_IP, ..Network::LOOPBACK })
}

/// Exchanges the addresses of an IPv4 packet, which leaves its checksums valid. Returns `None` for other packets.
fn reflect_packet(packet: &[u8]) -> Option<Vec<u8>> {
    let mut packet = (packet.first()? >> 4 == 4).then(|| packet.to_vec())?;
    packet.get_mut(ADDRESS_RANGE)?.rotate_left(4);
    Some(packet)
}
