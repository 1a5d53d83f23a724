//! Delays, drops, duplicates and reorders packets in user space, which also works on kernels without `netem`.
//!
//! Routing rules send the packets that the firewall has marked for a fault, and those of links with a delay, to a TUN
//! device. They have already passed the queues of their links, so a late thread causes no drop there. The kernel
//! spreads flows over the device's queues. Each has a thread, which holds packets until they are due and writes them back.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, HashMap},
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::RwLock;
use rand::{Rng, rngs::StdRng};
use rustix::event::{PollFd, PollFlags, poll};
use tun_rs::{DeviceBuilder, SyncDevice, VIRTIO_NET_HDR_LEN};

use super::{
    namespace::run_ip_commands,
    paths::{Paths, list_network_faults},
    routes::{FORWARDER_RULE_PRIORITY, RETURN_RULE_PRIORITY, format_address_rules, list_link_ips},
};
use crate::{
    plan::{LinkOwner, Plan},
    workload::{Fault, FaultKind},
};

/// The packet mark, and the routing table, that lead to the forwarder.
pub(super) const FORWARDER_MARK: u32 = 1;
/// A write runs the receiver's network stack and wakes its process, so one thread is not enough.
const MAX_THREAD_COUNT: usize = 16;
/// The most packets that a thread reads, or writes, before it turns to the other.
const BATCH_PACKETS: usize = 32;
/// A packet that is written this long after it was due counts as late.
const MAX_LATENESS: Duration = Duration::from_millis(5);
const THREAD_NICENESS: i32 = -15;
const DEVICE_NAME: &str = "forwarder";
const MAX_PACKET_BYTES: u16 = u16::MAX;
/// A reordered packet is held for up to this long, so that later ones pass it.
const MAX_REORDER_DELAY: Duration = Duration::from_millis(10);
/// Beyond this many waiting bytes, a thread drops packets as a full router queue does.
const MAX_QUEUED_BYTES: usize = 1 << 30;

/// The state that all threads share.
#[derive(Default)]
pub(super) struct Forwarder {
    /// The faults that apply now, by their index in the plan.
    faults: RwLock<BTreeMap<usize, (Paths, Fault)>>,
    /// The links with a delay that connect each address.
    link_delays: HashMap<Ipv4Addr, Vec<(LinkOwner, Duration)>>,
    /// The length of the offload header before each packet; 0 without offload.
    header_bytes: usize,
    late_packet_count: AtomicU64,
}

/// The order of packets is the order in which they are due, and then that of their arrival.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due: Instant,
    sequence_number: u64,
    bytes: Vec<u8>,
}

impl Forwarder {
    /// If `plan` needs them, creates the device and its routes, and forwards packets until the process ends.
    pub fn start(plan: &Plan) -> Result<Arc<Self>> {
        let faults = list_network_faults(plan).map(|(_, fault)| &fault.spec);
        let faults: Vec<_> = faults.filter(|spec| matches!(spec.kind, FaultKind::Delay | FaultKind::Lossy)).collect();
        // Random faults apply to single packets, so they need the kernel to split offloaded buffers.
        let has_offload = faults.iter().all(|spec| spec.loss.or(spec.duplicate).or(spec.reorder).is_none());
        let mut forwarder = Self { header_bytes: if has_offload { VIRTIO_NET_HDR_LEN } else { 0 }, ..Self::default() };
        for link in plan.list_emulated_links().iter().filter(|link| link.spec.delay_ms > 0.0) {
            for ip in list_link_ips(plan, link) {
                forwarder.link_delays.entry(ip).or_default().push((link.owner, link.spec.get_delay()));
            }
        }
        let forwarder = Arc::new(forwarder);
        if faults.is_empty() && forwarder.link_delays.is_empty() {
            return Ok(forwarder);
        }
        let queues = create_queues(has_offload)
            .context("`delay_ms`, \"delay\" and \"lossy\" need a TUN device (/dev/net/tun)")?;
        forwarder.add_routes()?;
        for (queue, index) in queues.into_iter().zip(0..) {
            let (forwarder, rng) = (Arc::clone(&forwarder), plan.create_rng("forwarder", index));
            thread::Builder::new()
                .name("forwarder".to_owned())
                .spawn(move || forwarder.forward_packets(&queue, rng))?;
        }
        Ok(forwarder)
    }

    pub fn add_impairment(&self, fault_index: usize, paths: Paths, spec: &Fault) {
        self.faults.write().insert(fault_index, (paths, spec.clone()));
    }

    pub fn remove_impairment(&self, fault_index: usize) {
        self.faults.write().remove(&fault_index);
    }

    pub fn get_late_packet_count(&self) -> u64 {
        self.late_packet_count.load(Ordering::Relaxed)
    }

    fn add_routes(&self) -> Result<()> {
        let rule = format!("pref {FORWARDER_RULE_PRIORITY} lookup {FORWARDER_MARK}");
        run_ip_commands(&format!(
            "link set {DEVICE_NAME} mtu {MAX_PACKET_BYTES} txqueuelen 20000 up
            route add default dev {DEVICE_NAME} table {FORWARDER_MARK}
            rule add pref {RETURN_RULE_PRIORITY} iif {DEVICE_NAME} lookup local
            rule add fwmark {FORWARDER_MARK} {rule}\n{}",
            format_address_rules(self.link_delays.keys().copied(), &rule)
        ))
    }

    fn forward_packets(&self, device: &SyncDevice, mut rng: StdRng) {
        // This fails without CAP_SYS_NICE. `link_late_share` then shows whether the nodes have starved the thread.
        _ = rustix::process::setpriority_process(None, THREAD_NICENESS);
        let mut buffer = vec![0; self.header_bytes + usize::from(MAX_PACKET_BYTES)];
        let (mut queue, mut queued_bytes, mut sequence_number) = (BinaryHeap::<Reverse<Packet>>::new(), 0, 0);
        loop {
            let timeout = queue.peek().map(|Reverse(next)| next.due.duration_since(Instant::now()));
            // After an interruption or another error, the loop polls again.
            _ = poll(&mut [PollFd::new(device, PollFlags::IN)], timeout.and_then(|time| time.try_into().ok()).as_ref());
            for _ in 0..BATCH_PACKETS {
                let Ok(length) = device.recv(&mut buffer) else { break };
                let (bytes, now) = (&buffer[..length], Instant::now());
                for delay in self.draw_delays(&bytes[self.header_bytes..], &mut rng) {
                    if queued_bytes < MAX_QUEUED_BYTES {
                        (queued_bytes, sequence_number) = (queued_bytes + length, sequence_number + 1);
                        queue.push(Reverse(Packet { due: now + delay, sequence_number, bytes: bytes.to_vec() }));
                    }
                }
            }
            for _ in 0..BATCH_PACKETS {
                let is_due = queue.peek().is_some_and(|Reverse(next)| next.due <= Instant::now());
                let Some(Reverse(packet)) = is_due.then(|| queue.pop()).flatten() else { break };
                queued_bytes -= packet.bytes.len();
                self.write_packet(device, &packet);
            }
        }
    }

    fn write_packet(&self, device: &SyncDevice, packet: &Packet) {
        // A packet that the kernel refuses is one more lost packet.
        _ = device.send(&packet.bytes);
        if packet.due.elapsed() > MAX_LATENESS {
            let segment_count = match packet.bytes[..self.header_bytes] {
                // The fields `gso_type` and `gso_size` of `virtio_net_hdr`.
                [_, 1..=u8::MAX, _, _, low, high, ..] => {
                    packet.bytes.len() / usize::from(u16::from_ne_bytes([low, high]))
                }
                _ => 1,
            };
            self.late_packet_count.fetch_add(segment_count as u64, Ordering::Relaxed);
        }
    }

    /// Returns the delay of each copy of `packet` that is to be delivered.
    fn draw_delays(&self, packet: &[u8], rng: &mut StdRng) -> Vec<Duration> {
        let Some((source, destination)) = parse_addresses(packet) else { return Vec::new() };
        let mut delays = vec![self.sum_link_delays(source, destination)];
        let faults = self.faults.read();
        for (_, spec) in faults.values().filter(|(paths, _)| paths.carry_packet(source.into(), destination.into())) {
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

    /// A packet crosses the links of both addresses, except the uplink of a rack that contains both.
    fn sum_link_delays(&self, source: Ipv4Addr, destination: Ipv4Addr) -> Duration {
        let [outbound, inbound] =
            [source, destination].map(|ip| self.link_delays.get(&ip).map_or(&[][..], Vec::as_slice));
        let crossed_links =
            outbound.iter().chain(inbound).filter(|link| !(outbound.contains(link) && inbound.contains(link)));
        crossed_links.map(|(_, delay)| delay).sum()
    }
}

fn create_queues(has_offload: bool) -> Result<Vec<SyncDevice>> {
    let mut queues = vec![DeviceBuilder::new().name(DEVICE_NAME).multi_queue(true).offload(has_offload).build_sync()?];
    for _ in 1..thread::available_parallelism()?.get().min(MAX_THREAD_COUNT) {
        queues.push(queues[0].try_clone()?);
    }
    queues.iter().try_for_each(|queue| queue.set_nonblocking(true))?;
    Ok(queues)
}

/// Returns the source and destination of an IPv4 packet, and `None` for any other.
fn parse_addresses(packet: &[u8]) -> Option<(Ipv4Addr, Ipv4Addr)> {
    let read_ip = |offset: usize| Some(Ipv4Addr::from(*packet.get(offset..)?.first_chunk::<4>()?));
    (packet.first()? >> 4 == 4).then_some((read_ip(12)?, read_ip(16)?))
}
