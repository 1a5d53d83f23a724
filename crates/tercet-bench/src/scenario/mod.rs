//! The scenarios, each a list of cases that are run in turn.

mod scheduling;
mod transfers;

use std::time::Duration;

use crate::{
    handoff::{Handoff, TokenRoute},
    load::{Load, Schedule},
    metric::Metric::{self, *},
    path::Path,
    systems::{COMPUTE_TIME, Layout, Operation, System},
    trial::{Background, Task, Trial},
};

/// The variant whose metrics have no prefix.
pub const MAIN_VARIANT: &str = "main";
const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const DELAYED_ROUND_TRIP: Duration = Duration::from_millis(20);
const STAMPEDE_PEER_COUNT: usize = 5000;
const PIPELINE_DEPTH: usize = 64;
/// The default of `net.core.rmem_max` on most Linux distributions.
const STOCK_SOCKET_BUFFER_BYTES: usize = 212_992;
/// The systems that are compared in calls and transfers, apart from the floors.
const COMPARED_SYSTEMS: [System; 6] =
    [System::Tercet, System::Tonic, System::Tarpc, System::Capnp, System::Quinn, System::S2nDc];
const LATENCY_METRICS: &[Metric] = &[P50Ms, P99Ms];
const THROUGHPUT_METRICS: &[Metric] = &[CpuUsPerOp, OpsPerS, P99Ms, BusyCores];
const BULK_METRICS: &[Metric] = &[GbPerCpuS, BusyCores];

#[derive(Clone, Copy, clap::ValueEnum, strum::Display)]
#[value(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Scenario {
    /// 5,000 new peers make their first call within one second
    Stampede,
    /// 12,000 peers whose sessions have closed return within one second
    Resumed,
    /// 1,000 peers with one call in flight each
    FanIn,
    /// 64 calls in flight for each peer
    Pipelined,
    /// One call at a time
    Latency,
    /// Streams to and from the host
    Bulk,
    /// From an assignment to the first result, on a path with a 20 ms round trip
    Handoff,
    /// Long downloads through a host's full link, and new peers beside them
    Link,
    /// Streams of 16 and 100 KB
    Medium,
    /// 32 workers download from 4 hosts, each behind a link
    Mesh,
    /// Gigabytes between two nodes: in four streams, from a file and into one
    Stream,
    /// 50,000 peers make their first call within one second
    LargeStampede,
    /// Tercet only: one scheduler's assignments to 2,000 to 60,000 workers
    Scheduler,
    /// One assignment with 32 to 4,000 references
    Wide,
    /// Transfers beside slow, paused and many other peers
    Isolation,
    /// Calls at up to ten times the host's capacity
    Overload,
    /// Tercet only: five dependent calls, on a path with a 20 ms round trip
    Chain,
    /// Tercet only: payload sizes, stream lengths, peer counts and round trips
    Breadth,
    /// Tercet only: one host on 1 to 8 cores
    Cores,
    /// Tercet only: memory of idle sessions and of a million references
    Memory,
    /// Tercet only: stampedes beside resident peers, and full connection pools
    Pressure,
}

/// One system under one load.
pub struct Case {
    pub system: System,
    /// The prefix of the metric names.
    pub variant: String,
    pub task: Task,
    /// `None` for loopback.
    pub path: Option<Path>,
    pub metrics: &'static [Metric],
}

impl Scenario {
    pub const SIDE_BY_SIDE: [Self; 6] =
        [Self::Stampede, Self::FanIn, Self::Pipelined, Self::Latency, Self::Bulk, Self::Handoff];

    pub fn get_run_count(self, is_quick: bool) -> u32 {
        match self {
            _ if !is_quick => 5,
            Self::Stampede | Self::Handoff => 2,
            Self::FanIn | Self::Pipelined | Self::Latency | Self::Bulk | Self::Chain => 3,
            _ => 1,
        }
    }

    pub fn list_cases(self, is_quick: bool, core_count: usize) -> Vec<Case> {
        let mut plan = Plan {
            cases: Vec::new(),
            duration: if is_quick { SECOND / 2 } else { SECOND * 2 },
            divisor: if is_quick { 10 } else { 1 },
        };
        match self {
            Self::Stampede => {
                let load = create_stampede(STAMPEDE_PEER_COUNT, SECOND);
                plan.add_comparison(MAIN_VARIANT, System::UdpFloor, load, &[P50Ms, P99Ms, CpuUsPerOp]);
            }
            Self::Resumed => {
                let load = Load {
                    peer_count: 12_000,
                    operation: Operation::SMALL_CALL,
                    schedule: Schedule::RepeatedContact { window: SECOND },
                };
                // A dropped capnp-rpc client keeps its connection, so its earlier contact would not end.
                for system in
                    [System::Tercet, System::Tonic, System::Tarpc, System::Quinn, System::S2nDc, System::UdpFloor]
                {
                    plan.add_trial(MAIN_VARIANT, Trial::new(system, load), &[P50Ms, P99Ms, CpuUsPerOp]);
                }
            }
            Self::Link => plan.add_links(),
            Self::Medium => plan.add_medium_streams(),
            Self::Mesh => plan.add_mesh(),
            Self::Stream => plan.add_long_streams(),
            Self::LargeStampede => plan.add_large_stampedes(),
            Self::Scheduler => plan.add_scheduler_loads(),
            Self::Wide => plan.add_wide_jobs(),
            Self::Isolation => plan.add_isolation(),
            Self::Overload => plan.add_overload(),
            Self::FanIn => {
                let load = plan.create_saturating_load(1000, 1, Operation::SMALL_CALL);
                plan.add_comparison(MAIN_VARIANT, System::UdpFloor, load, THROUGHPUT_METRICS);
            }
            Self::Latency => plan.add_latency(),
            Self::Pipelined => plan.add_pipelined(),
            Self::Bulk => plan.add_bulk(),
            Self::Handoff => plan.add_handoffs(),
            Self::Chain => {
                plan.add_handoff(MAIN_VARIANT, System::Tercet, Handoff::Chain { is_pipelined: true });
                plan.add_handoff("awaited", System::Tercet, Handoff::Chain { is_pipelined: false });
            }
            Self::Breadth => {
                plan.add_sizes();
                plan.add_round_trips();
            }
            Self::Cores => plan.add_cores(core_count),
            Self::Memory => plan.add_memory(),
            Self::Pressure => {
                plan.add_stampedes_with_residents();
                plan.add_full_pools();
            }
        }
        plan.cases
    }
}

struct Plan {
    cases: Vec<Case>,
    /// The measured time of a closed-loop run. Other runs are scaled in proportion.
    duration: Duration,
    /// Divides the largest peer counts and byte counts.
    divisor: usize,
}

impl Plan {
    fn add_latency(&mut self) {
        let load = self.create_sequential_load(Operation::SMALL_CALL);
        self.add_comparison(MAIN_VARIANT, System::UdpFloor, load, &[P50Ms, P99Ms, CpuUsPerOp]);
        // Tercet polls between close packets by itself. This variant gives every system the same advantage.
        for system in COMPARED_SYSTEMS.into_iter().chain([System::UdpFloor]) {
            let mut trial = Trial::new(system, self.create_saturating_load(1, 1, Operation::SMALL_CALL));
            trial.host.busy_poll = true;
            self.add_trial("polling", trial, LATENCY_METRICS);
        }
    }

    fn add_pipelined(&mut self) {
        // One peer cannot saturate the host, because each side waits while the other processes a batch.
        for (variant, peer_count) in [(MAIN_VARIANT, 8), ("one_peer", 1)] {
            let load = self.create_saturating_load(peer_count, PIPELINE_DEPTH, Operation::SMALL_CALL);
            self.add_compared_systems(variant, load, THROUGHPUT_METRICS);
            let load = self.create_saturating_load(peer_count, 1, Operation::EchoBatch { count: PIPELINE_DEPTH });
            self.add_trial(variant, Trial::new(System::TcpFloor, load), THROUGHPUT_METRICS);
        }
    }

    fn add_bulk(&mut self) {
        let byte_count = 64 * MIB;
        for (variant, operation) in
            [(MAIN_VARIANT, Operation::Upload { byte_count }), ("download", Operation::Download { byte_count })]
        {
            self.add_comparison(variant, System::TcpFloor, self.create_saturating_load(4, 1, operation), BULK_METRICS);
        }
    }

    /// The variant `alone` is the reference for those with a background load.
    fn add_isolation(&mut self) {
        let create_background = |peer_count, operation, is_paused| {
            let schedule = Schedule::ClosedLoop { concurrency: 1, duration: SECOND * 600, busy_poll: false };
            Some(Background { load: Load { peer_count, operation, schedule }, is_paused })
        };
        let systems = [System::Tercet, System::Tonic, System::TcpFloor];
        let load = self.create_saturating_load(4, 1, Operation::Download { byte_count: 16 * MIB });
        for (variant, background) in [
            ("alone", None),
            ("slow_uploads", create_background(400, Operation::SlowUpload, false)),
            ("slow_downloads", create_background(1000, Operation::SlowDownload, false)),
            ("paused_uploads", create_background(300, Operation::Upload { byte_count: 1024 * MIB }, true)),
            ("paused_downloads", create_background(300, Operation::Download { byte_count: 1024 * MIB }, true)),
            ("paused_calls", create_background(300, Operation::Echo { byte_count: 200_000 }, true)),
        ] {
            for system in systems {
                self.add_trial(variant, Trial { background, ..Trial::new(system, load) }, &[GbPerS]);
            }
        }
        let load = self.create_saturating_load(3000, 1, Operation::Upload { byte_count: 4 * MIB });
        let resident_load = Some(self.create_sequential_load(Operation::Echo { byte_count: 100 << 10 }));
        for system in systems {
            let trial = Trial { resident_load, ..Trial::new(system, load) };
            self.add_trial("clients_3000", trial, &[GbPerCpuS, GbPerS, ResidentP99Ms]);
        }
    }

    fn add_overload(&mut self) {
        let (operation, duration) = (Operation::Compute, SECOND * 2 + self.duration * 2);
        let resident_load =
            Some(Load { peer_count: 1, operation, schedule: Schedule::Overload { interval: SECOND / 50, duration } });
        for factor in [2, 5, 10] {
            let load = Load {
                peer_count: 100,
                operation,
                schedule: Schedule::Overload { interval: COMPUTE_TIME * 100 / factor, duration },
            };
            for system in [System::Tercet, System::Tonic] {
                let trial = Trial { resident_load, ..Trial::new(system, load) };
                self.add_trial(&format!("factor_{factor}"), trial, &[OpsPerS, ResidentOpsPerS, ResidentP99Ms]);
            }
        }
    }

    fn add_handoffs(&mut self) {
        self.add_handoff(MAIN_VARIANT, System::Tercet, Handoff::Tercet { is_pooled: false });
        self.add_handoff(MAIN_VARIANT, System::Tonic, Handoff::Tonic(TokenRoute::Cold));
        self.add_handoff(MAIN_VARIANT, System::Tarpc, Handoff::Tarpc(TokenRoute::Cold));
        self.add_handoff(MAIN_VARIANT, System::Capnp, Handoff::Capnp);
        self.add_handoff(MAIN_VARIANT, System::UdpFloor, Handoff::Floor);
        self.add_handoff("pooled", System::Tercet, Handoff::Tercet { is_pooled: true });
        self.add_handoff("pooled", System::Tonic, Handoff::Tonic(TokenRoute::Pooled));
        self.add_handoff("relayed", System::Tonic, Handoff::Tonic(TokenRoute::Relayed));
        let load = self.create_saturating_load(4, 1, Operation::Upload { byte_count: 16 * MIB });
        self.add_trial("relayed", Trial { is_relayed: true, ..Trial::new(System::Tonic, load) }, &[GbPerCpuS]);
        for system in [System::Tercet, System::Tonic] {
            self.add_case(MAIN_VARIANT, system, Task::IssueCertificates(system), &[CpuUsPerOp]);
        }
    }

    fn add_sizes(&mut self) {
        let mut add_load = |variant: String, peer_count, operation| {
            let load = self.create_saturating_load(peer_count, 1, operation);
            self.add_trial(&variant, Trial::new(System::Tercet, load), &[CpuUsPerOp]);
        };
        // The largest payload leaves room for its encoding within the default `max_message_bytes`.
        for byte_count in [0, 64, 1 << 10, 16 << 10, 256 << 10, 4 << 20, (16 << 20) - 1024] {
            add_load(format!("payload_{byte_count}"), 8, Operation::Echo { byte_count });
        }
        for struct_count in [1, 31, 1023] {
            add_load(format!("structs_{struct_count}"), 8, Operation::EchoTree { struct_count });
        }
        for byte_count in [16, 4096, MIB, 256 * MIB, 5120 * MIB] {
            add_load(format!("stream_{byte_count}"), 1, Operation::Upload { byte_count });
        }
        for peer_count in [1, 10, 100, 1000, 10_000] {
            add_load(format!("peers_{peer_count}"), peer_count, Operation::SMALL_CALL);
        }
    }

    fn add_round_trips(&mut self) {
        let upload = Operation::Upload { byte_count: (self.duration.as_secs_f64() * 32.0) as u64 * MIB };
        for milliseconds in [0, 2, 50] {
            for (system, operation, metrics) in [
                (System::Tercet, Operation::SMALL_CALL, &[P50Ms]),
                (System::Tercet, upload, &[GbPerS]),
                (System::TcpFloor, upload, &[GbPerS]),
            ] {
                let trial = Trial::new(system, self.create_sequential_load(operation));
                let case = self.add_trial(&format!("round_trip_{milliseconds}"), trial, metrics);
                case.path = Some(Path::Delayed(Duration::from_millis(milliseconds)));
            }
        }
    }

    /// Adds the host sizes that leave at least half of the `core_count` cores to the generators.
    fn add_cores(&mut self, core_count: usize) {
        let upload = Operation::Upload { byte_count: 16 * MIB };
        let loads: [(_, _, &[Metric]); 4] = [
            ("fan_in", self.create_saturating_load(1000, 1, Operation::SMALL_CALL), &[OpsPerS, BusyCores]),
            (
                "pipelined",
                self.create_saturating_load(48, PIPELINE_DEPTH, Operation::SMALL_CALL),
                &[OpsPerS, BusyCores],
            ),
            ("bulk", self.create_saturating_load(24, 1, upload), &[GbPerS, BusyCores]),
            ("stampede", create_stampede(STAMPEDE_PEER_COUNT, Duration::ZERO), &[P99Ms]),
        ];
        for (name, load, metrics) in loads {
            for host_core_count in [1, 2, 4, 8].into_iter().filter(|&count| count <= core_count.div_ceil(2)) {
                let mut trial = Trial { host_core_count, ..Trial::new(System::Tercet, load) };
                self.add_trial(&format!("{name}_{host_core_count}"), trial.clone(), metrics);
                if host_core_count > 1 {
                    trial.host.layout = Layout::Partitions(host_core_count);
                    self.add_trial(&format!("{name}_{host_core_count}_partitioned"), trial, metrics);
                }
            }
        }
    }

    fn add_memory(&mut self) {
        self.add_trial("session", Trial::new(System::Tercet, create_stampede(10_000, SECOND * 4)), &[MemoryBytesPerOp]);
        let load = Load { operation: Operation::HoldReferences { count: 50_000 }, ..create_stampede(20, SECOND) };
        self.add_trial("million_references", Trial::new(System::Tercet, load), &[MemoryBytesPerOp, CpuUsPerOp]);
    }

    fn add_stampedes_with_residents(&mut self) {
        let create_trial =
            |load, duration| Trial { resident_load: Some(create_residents(duration)), ..create_limited_trial(load) };
        let instant = create_stampede(STAMPEDE_PEER_COUNT, Duration::ZERO);
        let mut stock_buffer = create_trial(instant, SECOND);
        stock_buffer.host.config.socket_buffer_bytes = STOCK_SOCKET_BUFFER_BYTES;
        let operation = Operation::Download { byte_count: MIB };
        for (variant, trial) in [
            ("instant", create_trial(instant, SECOND)),
            ("stock_buffer", stock_buffer),
            ("download", create_trial(Load { operation, ..create_stampede(STAMPEDE_PEER_COUNT, SECOND) }, SECOND * 3)),
        ] {
            self.add_trial(variant, trial, &[P99Ms, MaxMs, ResidentP99Ms, CpuUsPerOp]);
        }
    }

    fn add_full_pools(&mut self) {
        const METRICS: &[Metric] = &[GbPerS, MaxMs, Fairness];
        let operation = Operation::Download { byte_count: MIB };
        let schedule = Schedule::ClosedLoop { concurrency: 1, duration: self.duration * 5, busy_poll: false };
        self.add_trial("clients_5000", create_limited_trial(Load { peer_count: 5000, operation, schedule }), METRICS);

        let mut trial = Trial::new(System::Tercet, Load { peer_count: 400, operation, schedule });
        trial.host.layout = Layout::Shards(400);
        self.add_trial("hosts_400", trial.clone(), METRICS);

        trial.host.config.lease_duration = self.duration * 5;
        trial.load.schedule = Schedule::Idle { duration: trial.host.config.lease_duration * 3 };
        self.add_trial("idle", trial, &[TcpConnections, MaxMs]);
    }

    fn add_comparison(&mut self, variant: &str, floor: System, load: Load, metrics: &'static [Metric]) {
        self.add_compared_systems(variant, load, metrics);
        self.add_trial(variant, Trial::new(floor, load), metrics);
    }

    fn add_compared_systems(&mut self, variant: &str, load: Load, metrics: &'static [Metric]) {
        for system in COMPARED_SYSTEMS {
            self.add_trial(variant, Trial::new(system, load), metrics);
        }
    }

    fn add_handoff(&mut self, variant: &str, system: System, handoff: Handoff) {
        let task = Task::Handoffs { handoff, count: self.duration.div_duration_f64(DELAYED_ROUND_TRIP) as usize };
        self.add_case(variant, system, task, LATENCY_METRICS).path = Some(Path::Delayed(DELAYED_ROUND_TRIP));
    }

    fn add_trial(&mut self, variant: &str, trial: Trial, metrics: &'static [Metric]) -> &mut Case {
        let path = trial.links.map(|_| Path::Private);
        let case = self.add_case(variant, trial.host.system, Task::Trial(trial.into()), metrics);
        case.path = path;
        case
    }

    fn add_case(&mut self, variant: &str, system: System, task: Task, metrics: &'static [Metric]) -> &mut Case {
        self.cases.push_mut(Case { system, variant: variant.into(), task, path: None, metrics })
    }

    fn create_saturating_load(&self, peer_count: usize, concurrency: usize, operation: Operation) -> Load {
        let schedule = Schedule::ClosedLoop { concurrency, duration: self.duration, busy_poll: true };
        Load { peer_count, operation, schedule }
    }

    fn create_sequential_load(&self, operation: Operation) -> Load {
        let schedule = Schedule::ClosedLoop { concurrency: 1, duration: self.duration, busy_poll: false };
        Load { peer_count: 1, operation, schedule }
    }
}

fn create_stampede(peer_count: usize, window: Duration) -> Load {
    Load { peer_count, operation: Operation::SMALL_CALL, schedule: Schedule::FirstContact { window } }
}

fn create_residents(duration: Duration) -> Load {
    let schedule = Schedule::OpenLoop { interval: SECOND / 20, duration };
    Load { peer_count: 50, operation: Operation::SMALL_CALL, schedule }
}

/// Returns a trial whose Tercet host has 1,024 file descriptors.
fn create_limited_trial(load: Load) -> Trial {
    let mut trial = Trial::new(System::Tercet, load);
    trial.host.descriptor_limit = Some(1024);
    trial
}
