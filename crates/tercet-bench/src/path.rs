//! The networks on which a case can run instead of the machine's loopback. Each is a private network namespace.

use std::{
    fs,
    io::Write,
    net::Ipv4Addr,
    process::{self, Command, Stdio},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use nix::{
    sched::{CloneFlags, unshare},
    unistd::{getegid, geteuid},
};
use serde::{Deserialize, Serialize};

use crate::systems::Network;

/// The source address of sockets that are not bound to `HOST_IP`.
const CLIENT_IP: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);
const HOST_IP: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 3);
const ADVERTISED_HOST_IP: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 4);
const MTU: u16 = 1500;
/// Holds a burst until the reading thread runs.
const DEVICE_QUEUE_PACKETS: u32 = 20_000;
/// The last bytes of the addresses in an IPv4 header.
const SOURCE_INDEX: usize = 15;
const DESTINATION_INDEX: usize = 19;
const LINK_QUEUE_TIME: Duration = Duration::from_millis(5);
const LINK_BURST_TIME: Duration = Duration::from_micros(400);
/// Lets one offloaded segment of 64 KiB pass with its headers.
const MIN_LINK_BURST_BYTES: u64 = 80_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Path {
    /// A TUN device with a 1,500-byte MTU, which delays every packet by half of this round trip.
    Delayed(Duration),
    /// A loopback with 64,000 ephemeral ports and counters of its own, which also routes between [`Link`]s.
    Private,
}

/// Connects a process, in a namespace of its own, to its parent's. It has a 1,500-byte MTU and no delay.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Link {
    /// Unique among the links of one parent.
    pub index: u8,
    /// The rate of each direction, which the kernel's `tbf` imposes.
    pub mbit_per_s: Option<u64>,
}

impl Path {
    /// Moves this process, which must have only one thread, into a new network namespace with this path.
    pub fn create_network(self) -> Result<Network> {
        let (user_id, group_id) = (geteuid(), getegid());
        unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWNET)
            .context("this scenario needs permission to create user and network namespaces")?;
        // Only the namespace's root keeps its capabilities in the programs that it starts.
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("0 {user_id} 1"))?;
        fs::write("/proc/self/gid_map", format!("0 {group_id} 1"))?;
        match self {
            Self::Delayed(round_trip) => start_reflector(round_trip / 2),
            Self::Private => {
                fs::write("/proc/sys/net/ipv4/ip_local_port_range", "1100 65535")?;
                fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
                run_script(spawn_shell()?, "ip link set lo up")?;
                Ok(Network::LOOPBACK)
            }
        }
    }
}

impl Link {
    /// Returns the addresses of the process behind this link.
    pub fn get_network(self) -> Network {
        let ip = Ipv4Addr::new(10, 201, self.index, 2);
        Network { bind_ip: ip, advertised_ip: ip, ..Network::LOOPBACK }
    }

    /// Moves this process from the namespace of a [`Path::Private`] to the other end of this link.
    pub fn enter_namespace(self) -> Result<()> {
        let (router_shell, device) = (spawn_shell()?, format!("link{}", self.index));
        let router_ip = Ipv4Addr::new(10, 201, self.index, 1);
        unshare(CloneFlags::CLONE_NEWNET)?;
        let creation = format!("ip link add {device} type veth peer name eth0 netns {}", process::id());
        run_script(router_shell, &format!("{creation}; {}", self.format_script(&device, router_ip)))?;
        let script = self.format_script("eth0", self.get_network().bind_ip);
        run_script(spawn_shell()?, &format!("{script}; ip link set lo up; ip route add default via {router_ip}"))
    }

    fn format_script(self, device: &str, ip: Ipv4Addr) -> String {
        let script = format!("ip address add {ip}/24 dev {device}; ip link set {device} mtu {MTU} up");
        let Some(rate) = self.mbit_per_s else { return script };
        let [burst_bytes, queue_bytes] =
            [LINK_BURST_TIME, LINK_QUEUE_TIME].map(|time| rate * time.as_micros() as u64 / 8);
        let burst_bytes = burst_bytes.max(MIN_LINK_BURST_BYTES);
        let limit_bytes = burst_bytes + queue_bytes;
        format!("{script}; tc qdisc add dev {device} root tbf rate {rate}mbit burst {burst_bytes} limit {limit_bytes}")
    }
}

/// Starts a shell in this thread's current network namespace.
fn spawn_shell() -> Result<process::Child> {
    Ok(Command::new("sh").arg("-e").stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?)
}

fn run_script(mut shell: process::Child, script: &str) -> Result<()> {
    writeln!(shell.stdin.take().expect("stdin is piped"), "PATH=$PATH:/usr/sbin:/sbin; {script}")?;
    ensure!(shell.wait()?.success(), "the script {script:?} failed; it needs the package iproute2");
    Ok(())
}

/// Returns each packet after `delay`, with its source address raised by one and its destination lowered by one. A socket
/// that is bound to a local address is therefore reachable at the next one.
fn start_reflector(delay: Duration) -> Result<Network> {
    let builder = tun_rs::DeviceBuilder::new().ipv4(CLIENT_IP, 24, None).mtu(MTU);
    let reader = Arc::new(builder.build_sync().context("a delayed path needs access to /dev/net/tun")?);
    reader.add_address_v4(HOST_IP, 24)?;
    // Needs CAP_NET_ADMIN in the first user namespace on some kernels.
    _ = reader.set_tx_queue_len(DEVICE_QUEUE_PACKETS);
    let senders = [reader.clone(), reader.clone()].map(|writer| {
        let (sender, receiver) = mpsc::channel::<(Instant, Vec<u8>)>();
        thread::spawn(move || {
            for (arrival_time, packet) in receiver {
                thread::sleep(arrival_time.saturating_duration_since(Instant::now()));
                writer.send(&packet).expect("writing to the TUN device failed");
            }
        });
        sender
    });
    thread::spawn(move || {
        let mut buffer = [0; MTU as usize];
        loop {
            let length = reader.recv(&mut buffer).expect("reading from the TUN device failed");
            let Some(packet) = reflect_packet(&buffer[..length]) else { continue };
            let sender = &senders[usize::from(buffer[SOURCE_INDEX] == HOST_IP.octets()[3])];
            sender.send((Instant::now() + delay, packet)).expect("the TUN writer has exited");
        }
    });
    Ok(Network { bind_ip: HOST_IP, advertised_ip: ADVERTISED_HOST_IP, ..Network::LOOPBACK })
}

/// Changes the addresses of an IPv4 packet but not their sum, so its checksums stay valid. Returns `None` for others.
fn reflect_packet(packet: &[u8]) -> Option<Vec<u8>> {
    let mut packet = (packet.len() > DESTINATION_INDEX && packet[0] >> 4 == 4).then(|| packet.to_vec())?;
    packet[SOURCE_INDEX] = packet[SOURCE_INDEX].checked_add(1)?;
    packet[DESTINATION_INDEX] = packet[DESTINATION_INDEX].checked_sub(1)?;
    Some(packet)
}
