//! Delays, drops, duplicates and reorders packets in user space, which also works on kernels without `netem`.
//!
//! The firewall marks a fault's packets, and a routing rule sends marked packets to a TUN device. One thread reads
//! them and decides when each copy is due; another writes them back, unmarked, so that the kernel delivers them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    fs,
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::{Rng, rngs::StdRng};

use super::{namespace::run_ip_commands, network::Link};
use crate::workload::Fault;

/// The packet mark, and the routing table, that lead to the forwarder.
pub(super) const FORWARDER_MARK: u32 = 1;
const DEVICE_NAME: &str = "forwarder";
const MAX_PACKET_BYTES: u16 = u16::MAX;
/// A reordered packet is held for up to this long, so that later ones pass it.
const MAX_REORDER_DELAY: Duration = Duration::from_millis(10);
/// Beyond this many waiting bytes, packets are dropped as in a full router queue.
const MAX_QUEUED_BYTES: usize = 1 << 30;

/// The faults that the forwarder applies now, by their index in the plan.
#[derive(Clone, Default)]
pub(super) struct Forwarder(Arc<Mutex<BTreeMap<usize, (Link, Fault)>>>);

impl Forwarder {
    /// Creates the device and its routes, and forwards packets until the process ends.
    pub fn start_threads(&self, mut rng: StdRng) -> Result<()> {
        let device =
            Arc::new(create_device().context("the faults \"delay\" and \"lossy\" need a TUN device (/dev/net/tun)")?);
        let (sender, receiver) = mpsc::channel();
        let (forwarder, reading_device) = (self.clone(), Arc::clone(&device));
        thread::Builder::new().name("forwarder-read".into()).spawn(move || {
            let mut buffer = vec![0; MAX_PACKET_BYTES.into()];
            loop {
                let length = reading_device.recv(&mut buffer).expect("the TUN device exists while it is open");
                let (packet, now) = (&buffer[..length], Instant::now());
                for delay in forwarder.draw_delays(packet, &mut rng) {
                    sender.send((now + delay, packet.to_vec())).expect("the writing thread never ends");
                }
            }
        })?;
        thread::Builder::new().name("forwarder-write".into()).spawn(move || write_packets(&device, &receiver))?;
        Ok(())
    }

    pub fn add_impairment(&self, fault_index: usize, link: Link, spec: &Fault) {
        self.lock().insert(fault_index, (link, spec.clone()));
    }

    pub fn remove_impairment(&self, fault_index: usize) {
        self.lock().remove(&fault_index);
    }

    /// Returns the delay of each copy of `packet` that is to be delivered.
    fn draw_delays(&self, packet: &[u8], rng: &mut StdRng) -> Vec<Duration> {
        let Some((source, destination)) = parse_addresses(packet) else { return Vec::new() };
        let mut delays = vec![Duration::ZERO];
        for (_, spec) in self.lock().values().filter(|(link, _)| link.carries_packet(source, destination)) {
            if rng.random_bool(spec.loss.unwrap_or(0.0)) {
                return Vec::new();
            }
            if rng.random_bool(spec.duplicate.unwrap_or(0.0)) {
                delays.push(delays[0]);
            }
            for delay in &mut delays {
                *delay += Duration::from_secs_f64(spec.delay_ms.unwrap_or(0.0) / 1e3);
                if rng.random_bool(spec.reorder.unwrap_or(0.0)) {
                    *delay += MAX_REORDER_DELAY.mul_f64(rng.random());
                }
            }
        }
        delays
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<usize, (Link, Fault)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn create_device() -> Result<tun::Device> {
    let device = tun::create(tun::Configuration::default().tun_name(DEVICE_NAME).mtu(MAX_PACKET_BYTES).up())?;
    // By default, loopback addresses may neither leave nor arrive through another device.
    for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
        for scope in ["all", DEVICE_NAME] {
            let path = format!("/proc/sys/net/ipv4/conf/{scope}/{setting}");
            fs::write(&path, value).with_context(|| format!("cannot write {path}"))?;
        }
    }
    run_ip_commands(&format!(
        "link set {DEVICE_NAME} txqueuelen 20000
        route add default dev {DEVICE_NAME} table {FORWARDER_MARK}
        rule add pref 1 fwmark {FORWARDER_MARK} lookup {FORWARDER_MARK}
        rule add pref 2 lookup local
        rule del pref 0\n"
    ))?;
    Ok(device)
}

/// Returns the source and destination of an IPv4 packet, and `None` for any other.
fn parse_addresses(packet: &[u8]) -> Option<(IpAddr, IpAddr)> {
    let read_ip = |offset: usize| Some(IpAddr::from(*packet.get(offset..)?.first_chunk::<4>()?));
    (packet.first()? >> 4 == 4).then_some((read_ip(12)?, read_ip(16)?))
}

fn write_packets(device: &tun::Device, receiver: &mpsc::Receiver<(Instant, Vec<u8>)>) {
    let mut queue = BinaryHeap::<Reverse<(Instant, u64, Vec<u8>)>>::new();
    let mut queued_bytes = 0;
    for sequence_number in 0.. {
        let timeout = queue.peek().map_or(Duration::MAX, |Reverse((due, ..))| due.duration_since(Instant::now()));
        if timeout.is_zero()
            && let Some(Reverse((.., packet))) = queue.pop()
        {
            queued_bytes -= packet.len();
            // A packet that the kernel refuses is one more lost packet.
            let _ = device.send(&packet);
        } else if let Ok((due, packet)) = receiver.recv_timeout(timeout)
            && queued_bytes < MAX_QUEUED_BYTES
        {
            queued_bytes += packet.len();
            queue.push(Reverse((due, sequence_number, packet)));
        }
    }
}
