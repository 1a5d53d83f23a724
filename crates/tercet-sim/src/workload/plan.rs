//! The nodes, load and faults that a seed selects.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use tercet::{Config, NodeKey};

use super::restarts::RestartPlan;
use crate::random::Random;

const FIRST_IP: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);
const PORT: u16 = 7000;
/// Every node listens by then.
pub const LOAD_START: Duration = Duration::from_secs(2);
/// Covers a call that times out, a certificate that it carried, and the lease of a dead peer.
const DRAIN_DURATION: Duration = Duration::from_secs(110);

/// What a run tests. All nodes have the default configuration.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Scenario {
    /// Healthy workers beside slow, hung and greedy ones, many of which are paused or killed at once.
    Isolation,
    /// Kills, power losses, pauses and isolations of any node, on networks with loss, small MTUs and firewalls.
    Faults,
    /// Clients that offer one host 2 to 10 times its capacity, beside a light client.
    Overload,
    /// Every worker downloads, uploads or does both at once, through one shard's link, beside a light client.
    Stampede,
    /// The hosts of persistent objects restart every few seconds, while references are passed on and revoked.
    Restarts,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Shard,
    Scheduler,
    Worker,
    /// Transfers streams at a few bytes a second.
    SlowWorker,
    /// Its handler never returns, but its node renews its leases.
    HungWorker,
    /// Requests more replies and streams than its memory limit allows, and reads no stream.
    GreedyWorker,
    HeavyClient,
    LightClient,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Firewall {
    Open,
    DropsUdp,
    RejectsUdp,
}

#[derive(Clone, Copy, Debug)]
pub struct LinkSettings {
    pub latency: Duration,
    /// Each datagram takes up to this much longer, which reorders them.
    pub jitter: Duration,
    /// The probability that a datagram is lost, and also that it is delayed.
    pub loss: f64,
    pub max_datagram_bytes: usize,
    /// Whether a larger datagram causes an ICMP error.
    pub reports_mtu: bool,
    pub firewall: Firewall,
    pub bottleneck: Option<Bottleneck>,
}

/// The rate and the queue of each direction of a link.
#[derive(Clone, Copy, Debug)]
pub struct Bottleneck {
    /// The rate, including IP headers.
    pub mbit_per_s: u64,
    /// A packet that would wait longer is dropped.
    pub max_wait: Duration,
    /// The bounds of a varying delay behind the queue, which does not depend on the traffic.
    pub foreign_delay: [Duration; 2],
}

impl Bottleneck {
    /// Returns the time that the link needs for `byte_count` bytes.
    pub fn compute_duration(self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64 * 8000 / self.mbit_per_s)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct NodePlan {
    pub role: Role,
    pub link: LinkSettings,
    pub partition_count: usize,
    pub descriptor_limit: usize,
    /// The lengths of the node's download and upload in a stampede.
    pub transfer_bytes: [usize; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultKind {
    Pause,
    Isolation,
    /// The port is closed until the restart.
    Kill,
    /// The machine is silent until the restart.
    PowerLoss,
    /// The process shuts down, which it may not have finished when its successor starts.
    Shutdown,
    /// Like `Shutdown`, for a planned restart. With a record, the port stays open.
    Restart {
        has_record: bool,
    },
}

impl FaultKind {
    pub fn restarts_process(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Shutdown | Self::Restart { .. })
    }
}

#[derive(Clone, Debug)]
pub struct Fault {
    pub node: usize,
    pub kind: FaultKind,
    pub period: Range<Duration>,
}

impl Fault {
    pub fn ends_sessions(&self) -> bool {
        self.kind.restarts_process() || self.period.end - self.period.start > Config::default().lease_duration
    }
}

/// A step of the supervisor of a run.
#[derive(Clone, Copy, Debug)]
pub enum Action {
    Start {
        incarnation: u32,
    },
    /// Kills every process of the node.
    Kill,
    DiscardUnsyncedWrites,
    Pause(Duration),
    /// The end of a pause.
    Resume,
    Isolate(Duration),
}

/// The size of a run.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    /// The number of workers or clients.
    pub worker_count: usize,
    /// The duration of the load.
    pub duration: Duration,
    /// Multiplies the rate of jobs.
    pub rate_factor: u32,
}

/// A run of the workload.
#[derive(Debug)]
pub struct Plan {
    pub(crate) seed: u64,
    pub(crate) scenario: Scenario,
    pub(crate) nodes: Vec<NodePlan>,
    /// The faults of one node are in order, and do not overlap.
    pub(crate) faults: Vec<Fault>,
    pub(crate) load_end: Duration,
    /// The offered load of the heavy clients, as a multiple of the host's capacity.
    pub(crate) overload_factor: u32,
    pub(crate) rate_factor: u32,
    pub(crate) restarts: RestartPlan,
}

impl Plan {
    /// Generates the plan of `seed`.
    pub fn generate(scenario: Scenario, seed: u64, Scale { worker_count, duration, rate_factor }: Scale) -> Self {
        let random = &mut Random::new(seed);
        let roles = match scenario {
            Scenario::Isolation => {
                use Role::*;
                let majority = random.choose_item([Worker, SlowWorker, SlowWorker]);
                let workers = [(HungWorker, 2), (GreedyWorker, 2), (majority, worker_count * 3 / 4)];
                [[(Shard, 2), (Scheduler, 2), (Worker, worker_count.div_ceil(4))], workers].concat()
            }
            Scenario::Faults => {
                vec![(Role::Shard, 2 + worker_count / 16), (Role::Scheduler, 3), (Role::Worker, worker_count)]
            }
            Scenario::Restarts => vec![(Role::Shard, random.choose_item([1, 2])), (Role::Worker, worker_count)],
            Scenario::Overload => vec![(Role::Shard, 1), (Role::LightClient, 1), (Role::HeavyClient, worker_count)],
            Scenario::Stampede => {
                vec![(Role::Shard, 1), (Role::LightClient, 1), (Role::Scheduler, 1), (Role::Worker, worker_count)]
            }
        };
        let roles = roles.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
        let nodes = roles.map(|role| NodePlan::generate(random, scenario, role)).collect();
        let (load_end, overload_factor) = (LOAD_START + duration, random.choose_item([2, 5, 10]));
        let (faults, restarts) = Default::default();
        let mut plan = Self { seed, scenario, nodes, faults, load_end, overload_factor, rate_factor, restarts };
        match scenario {
            Scenario::Isolation => plan.add_simultaneous_faults(random),
            Scenario::Faults => plan.add_independent_faults(random),
            Scenario::Overload => {}
            Scenario::Restarts => plan.add_restarts(random),
            Scenario::Stampede => plan.add_stampede(random, None),
        }
        plan
    }

    /// Returns the time at which every node must hold nothing, and exits.
    pub(crate) fn drain_end(&self) -> Duration {
        self.fault_end() + DRAIN_DURATION
    }

    /// Returns the end of the load and of the last fault.
    pub(crate) fn fault_end(&self) -> Duration {
        self.faults.iter().map(|fault| fault.period.end).fold(self.load_end, Duration::max)
    }

    pub(crate) fn list_nodes(&self, roles: &[Role]) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| roles.contains(&self.nodes[node].role)).collect()
    }

    /// Returns the supervisor's steps in order, each with its time and node.
    pub(crate) fn list_actions(&self) -> Vec<(Duration, usize, Action)> {
        let end = self.drain_end() + Duration::from_secs(2);
        let mut actions: Vec<_> = (0..self.nodes.len())
            .flat_map(|node| [(Duration::ZERO, node, Action::Start { incarnation: 0 }), (end, node, Action::Kill)])
            .collect();
        for (Fault { node, kind, period }, incarnation) in self.faults.iter().cloned().zip(1..) {
            let duration = period.end - period.start;
            if matches!(kind, FaultKind::Isolation | FaultKind::PowerLoss) {
                actions.push((period.start, node, Action::Isolate(duration)));
            }
            let (first_actions, last_action) = match kind {
                FaultKind::Isolation => continue,
                FaultKind::Pause => (vec![Action::Pause(duration)], Action::Resume),
                FaultKind::Kill => (vec![Action::Kill], Action::Start { incarnation }),
                FaultKind::PowerLoss => {
                    (vec![Action::Kill, Action::DiscardUnsyncedWrites], Action::Start { incarnation })
                }
                FaultKind::Shutdown | FaultKind::Restart { .. } => (Vec::new(), Action::Start { incarnation }),
            };
            actions.extend(first_actions.into_iter().map(|action| (period.start, node, action)));
            actions.push((period.end, node, last_action));
        }
        actions.sort_by_key(|&(time, ..)| time);
        actions
    }

    fn add_simultaneous_faults(&mut self, random: &mut Random) {
        let (kind, start) = (draw_fault_kind(random), random.draw_duration(self.load_end / 4..=self.load_end / 2));
        for node in self.list_nodes(&[Role::Worker, Role::SlowWorker, Role::GreedyWorker]) {
            if random.draw_bool(0.5) {
                self.faults.push(Fault { node, kind, period: start..self.load_end });
            }
        }
    }

    fn add_independent_faults(&mut self, random: &mut Random) {
        for (node, settings) in self.nodes.iter().enumerate() {
            let max_gap_ms = if settings.role == Role::Worker { 150_000 } else { 50_000 };
            let mut end = LOAD_START;
            loop {
                let start = end + Duration::from_millis(random.draw_integer(500..=max_gap_ms) as u64);
                if start > self.load_end {
                    break;
                }
                end = start + random.draw_duration(Duration::from_millis(200)..=Duration::from_secs(80));
                self.faults.push(Fault { node, kind: draw_fault_kind(random), period: start..end });
            }
        }
    }
}

impl NodePlan {
    fn generate(random: &mut Random, scenario: Scenario, role: Role) -> Self {
        let mut link = LinkSettings {
            latency: Duration::from_millis(1),
            jitter: Duration::ZERO,
            loss: 0.0,
            max_datagram_bytes: random.choose_item([1252, 1352, 1392, 1472, 1472, 8972]),
            reports_mtu: random.draw_bool(0.5),
            firewall: Firewall::Open,
            bottleneck: None,
        };
        if scenario == Scenario::Stampede {
            link.max_datagram_bytes = 1472;
        }
        if matches!(scenario, Scenario::Faults | Scenario::Restarts) {
            link.latency *= random.choose_item([1, 1, 2, 10]);
            link.loss = random.choose_item([0.0, 0.0, 0.0, 0.01, 0.03]);
            if role == Role::Worker && random.draw_bool(0.1) {
                link.firewall = random.choose_item([Firewall::DropsUdp, Firewall::RejectsUdp]);
            }
        }
        // Scaled with the cluster, so that slow workers outnumber a shard's connections.
        let has_few_descriptors = scenario == Scenario::Isolation && role == Role::Shard;
        Self {
            role,
            link,
            partition_count: if scenario == Scenario::Overload { 1 } else { random.choose_item([1, 1, 1, 2, 3, 8]) },
            descriptor_limit: if has_few_descriptors { random.choose_item([64, 64, 1024]) } else { 1024 },
            transfer_bytes: [0; 2],
        }
    }
}

fn draw_fault_kind(random: &mut Random) -> FaultKind {
    random.choose_item([FaultKind::Pause, FaultKind::Isolation, FaultKind::Kill, FaultKind::PowerLoss])
}

pub fn to_key(node: usize) -> NodeKey {
    NodeKey::from_bytes(Random::new(node as u64).draw_bytes())
}

pub fn to_address(node: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_IP.to_bits() + node as u32), PORT).into()
}

pub fn find_node(address: SocketAddr) -> usize {
    match address.ip() {
        IpAddr::V4(ip) if address.port() == PORT => (ip.to_bits() - FIRST_IP.to_bits()) as usize,
        _ => panic!("no node has the address {address}"),
    }
}
