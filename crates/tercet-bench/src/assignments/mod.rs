//! A scheduler gives workers references to the objects of shards. Each role has processes and cores of its own.

mod floor;
mod nodes;
mod scheduler;

use std::{
    any::Any,
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{
    process::{self, Child, StartBarrier},
    systems::System,
    trial::Measurement,
};

/// Stays below a descriptor limit of 20,000.
const MAX_NODES_PER_PROCESS: usize = 9000;
/// Lets the acknowledgements and releases of earlier work end before the next is timed.
const SETTLING_TIME: Duration = Duration::from_millis(500);
const SEQUENTIAL_GAP: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Assignments {
    /// Tercet, or `UdpFloor` with `Action::Call` and `Pace::Sequential`.
    pub system: System,
    pub worker_count: usize,
    pub shard_count: usize,
    pub shard_core_count: usize,
    pub scheduler_core_count: usize,
    /// The references of each assignment. They name distinct objects, on consecutive shards.
    pub width: usize,
    pub action: Action,
    pub pace: Pace,
    /// Whether each worker has had the same assignment before.
    pub is_warm: bool,
}

/// What a worker does with an assignment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Action {
    /// Drops its lazy references unused. The latency ends when the scheduler has the reply.
    Drop,
    /// Calls each reference once. The latency ends at the last result.
    Call,
    /// Replies after this time.
    Wait(Duration),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Pace {
    /// One assignment for each worker, at times spread evenly over `window`.
    Spread {
        window: Duration,
    },
    /// Like `Spread`, but only the period from 1.4 to 3.4 windows is measured, in which all are unanswered.
    Pending {
        window: Duration,
    },
    /// One assignment for each worker, one at a time.
    Sequential,
    ClosedLoop {
        concurrency: usize,
        duration: Duration,
    },
}

/// The job of a child process.
#[derive(Serialize, Deserialize)]
pub enum Role {
    /// Sends a list of addresses, then serves.
    Shards { system: System, count: usize },
    /// Sends its URI, synchronizes with the coordinator, marks the end of the measured period, and sends a `Report`.
    Scheduler { assignments: Assignments, shard_uris: Vec<String> },
    /// Registers with the scheduler, then serves.
    Workers { count: usize, scheduler_uri: String },
}

impl Role {
    pub fn count_threads(&self, core_count: usize) -> usize {
        if matches!(self, Self::Scheduler { .. }) { core_count } else { 1 }
    }

    /// Returns the nodes, which serve until they are dropped.
    pub async fn run(&self, barrier: StartBarrier) -> Result<Box<dyn Any>> {
        Ok(match *self {
            Self::Shards { system: System::Tercet, count } => Box::new(nodes::start_shards(count).await?),
            Self::Shards { count, .. } => Box::new(floor::start_shards(count)?),
            Self::Scheduler { assignments, ref shard_uris } => {
                Box::new(scheduler::run_scheduler(assignments, shard_uris, barrier).await?)
            }
            Self::Workers { count, ref scheduler_uri } => Box::new(nodes::start_workers(count, scheduler_uri).await?),
        })
    }
}

impl Assignments {
    /// Measures the scheduler from outside. It needs a private network, whose counters it reads.
    pub fn measure(self, cores: &[usize]) -> Result<Measurement> {
        let (cores, shard_cores) = process::reserve_cores(cores, self.shard_core_count);
        let (worker_cores, scheduler_cores) = process::reserve_cores(cores, self.scheduler_core_count);
        let mut shards =
            spawn_nodes(self.shard_count, shard_cores, |count| Role::Shards { system: self.system, count })?;
        let shard_uris = shards.iter_mut().map(Child::receive::<Vec<String>>).collect::<Result<Vec<_>>>()?.concat();
        if !matches!(self.system, System::Tercet) {
            process::pin_to_cores(&worker_cores[..1])?;
            return process::block_on(1, floor::measure_jobs(self, &shard_uris));
        }
        let mut scheduler = spawn_role(Role::Scheduler { assignments: self, shard_uris }, scheduler_cores)?;
        let scheduler_uri: String = scheduler.receive()?;
        let create_role = |count| Role::Workers { count, scheduler_uri: scheduler_uri.clone() };
        let mut workers = spawn_nodes(self.worker_count, worker_cores, create_role)?;
        workers.iter_mut().chain([&mut scheduler]).try_for_each(Child::receive::<()>)?;

        let (start_time, start_cpu_time, initial) =
            (Instant::now(), scheduler.read_cpu_time()?, read_datagram_counts()?);
        scheduler.send(&())?;
        scheduler.receive::<()>()?;
        let (wall_time, cpu_time, last) =
            (start_time.elapsed(), scheduler.read_cpu_time()? - start_cpu_time, read_datagram_counts()?);
        let [datagram_count, dropped_datagram_count] = [0, 1].map(|index| last[index] - initial[index]);
        let report = scheduler.receive()?;
        Ok(Measurement {
            wall_time,
            cpu_time,
            datagram_count,
            dropped_datagram_count,
            report,
            ..Measurement::default()
        })
    }
}

fn spawn_role(role: Role, cores: &[usize]) -> Result<Child> {
    Child::spawn(process::Role::Assignments(role.into()), cores)
}

/// Divides `node_count` nodes among processes that each have one of `cores`.
fn spawn_nodes(node_count: usize, cores: &[usize], create_role: impl Fn(usize) -> Role) -> Result<Vec<Child>> {
    let process_count = node_count.div_ceil(MAX_NODES_PER_PROCESS).next_multiple_of(cores.len()).min(node_count);
    let spawn_process = |(index, core)| spawn_role(create_role((index..node_count).step_by(process_count).len()), core);
    (0..process_count).zip(cores.chunks(1).cycle()).map(spawn_process).collect()
}

/// Returns the datagrams that this network namespace has sent, and those that a full socket has dropped.
fn read_datagram_counts() -> Result<[u64; 2]> {
    // `procfs::net::snmp` fails in a namespace that has had no ICMP message.
    let table = std::fs::read_to_string("/proc/self/net/snmp")?;
    let mut rows = table.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
    let counters: HashMap<_, _> = rows.next().into_iter().flatten().zip(rows.flatten()).collect();
    let read_counter =
        |name| anyhow::Ok(counters.get(name).with_context(|| format!("{table:?} lacks {name}"))?.parse()?);
    Ok([read_counter("OutDatagrams")?, read_counter("RcvbufErrors")?])
}

/// Reads `CLOCK_MONOTONIC`, which all processes share.
fn read_shared_clock() -> Duration {
    nix::time::ClockId::CLOCK_MONOTONIC.now().expect("Linux has CLOCK_MONOTONIC").into()
}
