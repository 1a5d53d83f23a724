//! Queues, delays, drops, duplicates and reorders packets in user space, which also works on kernels without `netem`.
//!
//! The firewall marks a fault's packets, and routing rules send marked packets, and those of nodes with a `[[link]]`,
//! to a TUN device. One thread reads them and applies the faults. Another passes each copy through the links. Further
//! threads write the packets back, unmarked, so that the kernel delivers them.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    fs,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    net::IpAddr,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};

use super::{
    bottleneck::{Bottlenecks, Port},
    namespace::run_ip_commands,
    paths::Paths,
};
use crate::{plan::Plan, workload::Fault};

/// The packet mark, and the routing table, that lead to the forwarder.
pub(super) const FORWARDER_MARK: u32 = 1;
/// The routing table of the first distinct `mtu` of the links.
const FIRST_LINK_TABLE: usize = 1000;
/// A write runs the receiver's network stack and wakes its process, which saturates one thread at 100 Mbit/s.
const MAX_WRITER_COUNT: usize = 8;
const WRITER_QUEUE_PACKETS: usize = 4096;
/// A packet that is written this long after it was due counts as late.
const MAX_LATENESS: Duration = Duration::from_millis(5);
const THREAD_NICENESS: i32 = -15;
const DEVICE_NAME: &str = "forwarder";
const MAX_PACKET_BYTES: u16 = u16::MAX;
/// A reordered packet is held for up to this long, so that later ones pass it.
const MAX_REORDER_DELAY: Duration = Duration::from_millis(10);
/// Beyond this many waiting bytes, packets are dropped as in a full router queue.
const MAX_QUEUED_BYTES: usize = 1 << 30;

#[derive(Clone, Default)]
pub(super) struct Forwarder {
    /// The faults that apply now, by their index in the plan.
    faults: Arc<Mutex<BTreeMap<usize, (Paths, Fault)>>>,
    pub bottlenecks: Arc<Mutex<Bottlenecks>>,
}

/// The order of packets is the order in which they are due, and then that of their arrival.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due: Instant,
    sequence_number: u64,
    passed_port_count: usize,
    bytes: Vec<u8>,
}

impl Forwarder {
    /// Creates the device and its routes, and forwards packets until the process ends.
    pub fn start_threads(&self, plan: &Plan) -> Result<()> {
        let device = create_device().context("[[link]], \"delay\" and \"lossy\" need a TUN device (/dev/net/tun)")?;
        add_link_routes(plan)?;
        *self.bottlenecks.lock() = Bottlenecks::new(plan, Instant::now());
        let (device, mut rng, (sender, receiver)) =
            (Arc::new(device), plan.create_rng("forwarder", 0), mpsc::channel());
        let (forwarder, reading_device) = (self.clone(), Arc::clone(&device));
        spawn_thread("forwarder-read", move || {
            let mut buffer = vec![0; MAX_PACKET_BYTES.into()];
            for sequence_number in 0.. {
                let length = reading_device.recv(&mut buffer).expect("the TUN device exists while it is open");
                let (bytes, now) = (&buffer[..length], Instant::now());
                for delay in forwarder.draw_delays(bytes, &mut rng) {
                    let packet =
                        Packet { due: now + delay, sequence_number, passed_port_count: 0, bytes: bytes.to_vec() };
                    sender.send(packet).expect("the queueing thread never ends");
                }
            }
        })?;
        let start_writer = |_| {
            let (forwarder, device, (sender, receiver)) =
                (self.clone(), device.clone(), mpsc::sync_channel(WRITER_QUEUE_PACKETS));
            spawn_thread("forwarder-write", move || forwarder.write_packets(&device, receiver)).map(|()| sender)
        };
        let writer_count = thread::available_parallelism()?.get().min(MAX_WRITER_COUNT);
        let (forwarder, writers) = (self.clone(), (0..writer_count).map(start_writer).collect::<Result<Vec<_>>>()?);
        spawn_thread("forwarder-queue", move || forwarder.queue_packets(&receiver, &writers))
    }

    pub fn add_impairment(&self, fault_index: usize, paths: Paths, spec: &Fault) {
        self.faults.lock().insert(fault_index, (paths, spec.clone()));
    }

    pub fn remove_impairment(&self, fault_index: usize) {
        self.faults.lock().remove(&fault_index);
    }

    /// Returns the delay of each copy of `packet` that is to be delivered.
    fn draw_delays(&self, packet: &[u8], rng: &mut StdRng) -> Vec<Duration> {
        let Some((source, destination)) = parse_addresses(packet) else { return Vec::new() };
        let mut delays = vec![Duration::ZERO];
        for (_, spec) in self.faults.lock().values().filter(|(paths, _)| paths.carry_packet(source, destination)) {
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

    fn queue_packets(&self, receiver: &mpsc::Receiver<Packet>, writers: &[mpsc::SyncSender<Packet>]) {
        let (mut queue, mut queued_bytes) = (BinaryHeap::<Reverse<Packet>>::new(), 0);
        loop {
            let timeout = queue.peek().map_or(Duration::MAX, |Reverse(next)| next.due.duration_since(Instant::now()));
            let packet = if timeout.is_zero()
                && let Some(Reverse(packet)) = queue.pop()
            {
                queued_bytes -= packet.bytes.len();
                self.advance_packet(packet, writers)
            } else {
                receiver.recv_timeout(timeout).ok().filter(|_| queued_bytes < MAX_QUEUED_BYTES)
            };
            if let Some(packet) = packet {
                queued_bytes += packet.bytes.len();
                queue.push(Reverse(packet));
            }
        }
    }

    /// Passes a `packet` that is due through its source's link or its destination's, or delivers it after both.
    fn advance_packet(&self, mut packet: Packet, writers: &[mpsc::SyncSender<Packet>]) -> Option<Packet> {
        let (source, destination) = parse_addresses(&packet.bytes)?;
        let Some(&port) = [Port::From(source), Port::To(destination)].get(packet.passed_port_count) else {
            // One writer for each pair of addresses keeps its packets in order.
            let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((source, destination));
            writers[hash as usize % writers.len()].send(packet).expect("a writing thread never ends");
            return None;
        };
        packet.due = self.bottlenecks.lock().transmit_packet(port, packet.bytes.len(), packet.due)?;
        packet.passed_port_count += 1;
        Some(packet)
    }

    fn write_packets(&self, device: &tun::Device, receiver: mpsc::Receiver<Packet>) {
        for packet in receiver {
            // A packet that the kernel refuses is one more lost packet.
            let _ = device.send(&packet.bytes);
            if packet.due.elapsed() > MAX_LATENESS {
                self.bottlenecks.lock().counters.late_packets += 1;
            }
        }
    }
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<()> {
    thread::Builder::new().name(name.to_owned()).spawn(|| {
        // This fails without CAP_SYS_NICE. `link_late_share` then shows whether the nodes have starved the thread.
        _ = rustix::process::setpriority_process(None, THREAD_NICENESS);
        run();
    })?;
    Ok(())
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
        rule add pref 2 fwmark {FORWARDER_MARK} lookup {FORWARDER_MARK}
        rule add pref 3 lookup local
        rule del pref 0\n"
    ))?;
    Ok(device)
}

/// Routes by address instead of by mark, so that sockets see the link's MTU. `iif lo` excludes forwarded packets.
fn add_link_routes(plan: &Plan) -> Result<()> {
    let mut commands = String::new();
    for (mtu, table) in plan.links.iter().map(|link| link.spec.mtu).sorted().dedup().zip(FIRST_LINK_TABLE..) {
        commands += &format!("route add default dev {DEVICE_NAME} mtu {mtu} table {table}\n");
        for link in plan.links.iter().filter(|link| link.spec.mtu == mtu) {
            commands.extend(
                ["from", "to"].map(|side| format!("rule add pref 1 iif lo {side} {} lookup {table}\n", link.ip)),
            );
        }
    }
    run_ip_commands(&commands)
}

/// Returns the source and destination of an IPv4 packet, and `None` for any other.
fn parse_addresses(packet: &[u8]) -> Option<(IpAddr, IpAddr)> {
    let read_ip = |offset: usize| Some(IpAddr::from(*packet.get(offset..)?.first_chunk::<4>()?));
    (packet.first()? >> 4 == 4).then_some((read_ip(12)?, read_ip(16)?))
}
