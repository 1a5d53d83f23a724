//! Measures the unloaded round trip with plain UDP datagrams between launchers, or between the addresses of nodes.

use std::{
    net::{IpAddr, SocketAddr, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::Rng;

use super::RunClock;
use crate::plan::{Plan, Role};

/// A datagram is one of these tags and a sequence number. A reply is never answered.
const REQUEST_TAG: u8 = b'?';
const REPLY_TAG: u8 = b'!';
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// Long enough for both cores to become idle, as they do between the messages of a node.
const LOOPBACK_GAP: Duration = Duration::from_millis(1);
const SAMPLES_PER_PAIR: u16 = 50;
/// The pairs of a worker and a shard among which the samples are divided.
const LOOPBACK_PAIR_COUNT: usize = 10;
const FLEET_GAP: Duration = Duration::from_millis(10);
const FLEET_SAMPLE_COUNT: u16 = 100;
/// How long before the start the machines of a fleet measure.
const FLEET_LEAD: Duration = Duration::from_secs(2);

/// Answers requests on `address` until the process ends, and returns the bound address.
///
/// Without an address it takes the first free `127.N.0.1`, which reserves `127.N.0.0/16` against concurrent runs.
pub(super) fn start_echo_server(address: Option<SocketAddr>) -> Result<SocketAddr> {
    let socket = match address {
        Some(address) => {
            UdpSocket::bind(address).with_context(|| format!("cannot bind {address}; check --host-index"))?
        }
        None => {
            let blocks = (100..=254).map(|block: u8| SocketAddr::from(([127, block, 0, 1], 7300 + u16::from(block))));
            UdpSocket::bind(Vec::from_iter(blocks).as_slice())
                .context("cannot reserve a block of loopback addresses")?
        }
    };
    spawn_echo_thread(socket)
}

fn spawn_echo_thread(socket: UdpSocket) -> Result<SocketAddr> {
    let address = socket.local_addr()?;
    thread::Builder::new().name("echo".into()).spawn(move || {
        let mut datagram = [0; 3];
        loop {
            if let (Ok((3, source)), REQUEST_TAG) = (socket.recv_from(&mut datagram), datagram[0]) {
                datagram[0] = REPLY_TAG;
                // The requester treats a missing reply as a lost datagram.
                let _ = socket.send_to(&datagram, source);
            }
        }
    })?;
    Ok(address)
}

/// Returns round trips in microseconds between the addresses of workers and of shards, and so across their links.
pub(super) fn measure_loopback(plan: &Plan) -> Result<Vec<u32>> {
    let (mut rng, mut round_trips) = (plan.create_rng("round trips", 0), Vec::new());
    let shards = plan.stampedes.iter().map(|stampede| stampede.shard).chain(plan.shards.clone());
    for shard in shards.cycle().take(LOOPBACK_PAIR_COUNT) {
        let [worker_ip, shard_ip] =
            [rng.random_range(plan.workers.clone()), shard].map(|node| plan.get_address(node, Duration::ZERO).ip());
        let server = spawn_echo_thread(UdpSocket::bind((shard_ip, 0))?)?;
        let time_limit = FLEET_LEAD / LOOPBACK_PAIR_COUNT as u32;
        round_trips.extend(measure_round_trips(worker_ip, server, SAMPLES_PER_PAIR, LOOPBACK_GAP, time_limit)?);
    }
    Ok(round_trips)
}

/// Returns round trips in microseconds to another machine of the fleet, measured shortly before the start.
pub(super) fn measure_fleet(plan: &Plan, clock: RunClock) -> Result<Vec<u32>> {
    thread::sleep(clock.to_instant(Duration::ZERO).duration_since(Instant::now() + FLEET_LEAD));
    let [own, peer] = [plan.machine_index, choose_peer_machine(plan)].map(|index| plan.machines[index].address);
    measure_round_trips(own.ip(), peer, FLEET_SAMPLE_COUNT, FLEET_GAP, FLEET_LEAD)
}

/// Returns a machine of shards if this one has workers, and otherwise one of workers, since those paths carry the jobs.
fn choose_peer_machine(plan: &Plan) -> usize {
    let has_workers = plan.get_local_nodes().iter().any(|&node| plan.get_role(node) == Role::Worker);
    let peers = if has_workers { &plan.shards } else { &plan.workers };
    let machines = peers.clone().map(|node| plan.get_machine(node)).filter(|&index| index != plan.machine_index);
    let machines = machines.unique().collect_vec();
    match plan.machine_index.checked_rem(machines.len()) {
        Some(position) => machines[position],
        None => (plan.machine_index + 1) % plan.machines.len(),
    }
}

/// Ends early after `time_limit`, once it has tried to take one sample.
fn measure_round_trips(
    source: IpAddr,
    server: SocketAddr,
    sample_count: u16,
    gap: Duration,
    time_limit: Duration,
) -> Result<Vec<u32>> {
    let socket = UdpSocket::bind((source, 0))?;
    socket.connect(server)?;
    socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
    let deadline = Instant::now() + time_limit;
    let sequence_numbers = (0..=sample_count).take_while(|&number| number <= 1 || Instant::now() < deadline);
    let round_trips = sequence_numbers.filter_map(|sequence_number| {
        thread::sleep(gap);
        let [low, high] = sequence_number.to_le_bytes();
        let send_instant = Instant::now();
        socket.send(&[REQUEST_TAG, low, high]).ok()?;
        let mut reply = [0; 3];
        while reply != [REPLY_TAG, low, high] {
            socket.recv(&mut reply).ok()?;
        }
        Some(send_instant.elapsed().as_micros() as u32)
    });
    // The first exchange includes address resolution.
    Ok(round_trips.skip(1).collect())
}
