//! A network path with a delay, a 1,500-byte MTU and optionally a bottleneck, built from a TUN device in a private
//! network namespace.
//!
//! A packet comes back after half a round trip, with its source address raised by one and its destination lowered by
//! one. A socket bound to a local address is therefore reachable at the next one, and every packet is delayed, those of
//! the TCP handshake included.

use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use nix::sched::{CloneFlags, unshare};
use serde::{Deserialize, Serialize};
use tun_rs::SyncDevice;

use crate::systems::Network;

/// The source address of sockets that are not bound to `HOST_IP`.
const CLIENT_IP: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 1);
const HOST_IP: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 3);
const ADVERTISED_HOST_IP: Ipv4Addr = Ipv4Addr::new(10, 77, 0, 4);
const MTU: u16 = 1500;
/// Holds a burst until the reading thread runs, so that only the bottleneck drops packets.
const DEVICE_QUEUE_PACKETS: u32 = 20_000;
/// The last bytes of the addresses in an IPv4 header.
const SOURCE_INDEX: usize = 15;
const DESTINATION_INDEX: usize = 19;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Path {
    pub round_trip: Duration,
    pub bottleneck: Option<Bottleneck>,
}

/// The host's link: in each direction, a first-in, first-out queue that drops at its tail.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bottleneck {
    pub mbit_per_s: u64,
    /// A packet that would wait longer is dropped.
    pub max_wait: Duration,
}

#[derive(Default)]
pub struct PacketCounts {
    offered: AtomicU64,
    dropped: AtomicU64,
}

impl PacketCounts {
    pub fn get_drop_share(&self) -> f64 {
        self.dropped.load(Ordering::Relaxed) as f64 / self.offered.load(Ordering::Relaxed).max(1) as f64
    }
}

impl Path {
    /// Moves this process, which must have only one thread, into a new network namespace with this path.
    pub fn create_network(self, counts: Arc<PacketCounts>) -> Result<Network> {
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)
            .context("an emulated path needs permission to create user and network namespaces")?;
        let builder = tun_rs::DeviceBuilder::new().ipv4(CLIENT_IP, 24, None).mtu(MTU);
        let device = Arc::new(builder.build_sync().context("an emulated path needs access to /dev/net/tun")?);
        device.add_address_v4(HOST_IP, 24)?;
        // Needs CAP_NET_ADMIN in the first user namespace on some kernels.
        _ = device.set_tx_queue_len(DEVICE_QUEUE_PACKETS);
        let mut directions = [(); 2].map(|()| (start_writer(device.clone()), Instant::now()));
        thread::spawn(move || {
            let mut buffer = [0; MTU as usize];
            loop {
                let length = device.recv(&mut buffer).expect("reading from the TUN device failed");
                let Some(packet) = reflect_packet(&buffer[..length]) else { continue };
                let (writer, idle_at) = &mut directions[usize::from(buffer[SOURCE_INDEX] == HOST_IP.octets()[3])];
                counts.offered.fetch_add(1, Ordering::Relaxed);
                match self.transmit_packet(idle_at, length, Instant::now()) {
                    Some(arrival_time) => writer.send((arrival_time, packet)).expect("the TUN writer has exited"),
                    None => _ = counts.dropped.fetch_add(1, Ordering::Relaxed),
                }
            }
        });
        Ok(Network { bind_ip: HOST_IP, advertised_ip: ADVERTISED_HOST_IP, ..Network::LOOPBACK })
    }

    /// Returns the arrival time of a packet, or `None` if it is dropped. `idle_at` is when its queue becomes empty.
    fn transmit_packet(self, idle_at: &mut Instant, byte_count: usize, now: Instant) -> Option<Instant> {
        *idle_at = now.max(*idle_at);
        if let Some(bottleneck) = self.bottleneck {
            (*idle_at <= now + bottleneck.max_wait).then_some(())?;
            *idle_at += bottleneck.compute_duration(byte_count as u64);
        }
        Some(*idle_at + self.round_trip / 2)
    }
}

impl Bottleneck {
    /// Returns the time that the link needs for `byte_count` bytes.
    pub const fn compute_duration(self, byte_count: u64) -> Duration {
        Duration::from_nanos(byte_count * 8000 / self.mbit_per_s)
    }
}

/// Starts a thread that delivers each packet at its arrival time.
fn start_writer(device: Arc<SyncDevice>) -> mpsc::Sender<(Instant, Vec<u8>)> {
    let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::spawn(move || {
        for (arrival_time, packet) in receiver {
            thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
            device.send(&packet).expect("writing to the TUN device failed");
        }
    });
    sender
}

/// Changes the addresses of an IPv4 packet but not their sum, so its checksums stay valid. Returns `None` for others.
fn reflect_packet(packet: &[u8]) -> Option<Vec<u8>> {
    let mut packet = (packet.len() > DESTINATION_INDEX && packet[0] >> 4 == 4).then(|| packet.to_vec())?;
    packet[SOURCE_INDEX] = packet[SOURCE_INDEX].checked_add(1)?;
    packet[DESTINATION_INDEX] = packet[DESTINATION_INDEX].checked_sub(1)?;
    Some(packet)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_leaves_at_the_rate_until_the_queue_is_full() {
        let bottleneck = Bottleneck { mbit_per_s: 8, max_wait: Duration::from_millis(2) };
        let path = Path { round_trip: Duration::from_millis(20), bottleneck: Some(bottleneck) };
        let start = Instant::now();
        let mut idle_at = start;
        let arrivals_ms = [0, 0, 0, 0, 1, 20].map(|send_ms| {
            let arrival_time = path.transmit_packet(&mut idle_at, 1000, start + Duration::from_millis(send_ms))?;
            Some((arrival_time - start).as_millis())
        });
        assert_eq!(arrivals_ms, [Some(11), Some(12), Some(13), None, Some(14), Some(31)]);
    }
}
