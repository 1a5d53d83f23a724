//! Seeded simulators of Tercet.
//!
//! [`run_seed`] runs a few production [`Endpoint`](tercet_proto::Endpoint)s with random settings, programs and faults.
//! [`run_cluster`] runs hundreds of complete nodes with default settings, through the public API. Only clocks and
//! sockets are simulated. [`supervise_processes`] runs the cluster's workload and checks on real processes.
//! `docs/testing.md` lists the faults and the checks.

mod application;
mod cluster;
mod content;
mod fault;
mod ledger;
mod lying_giver;
mod network;
mod partition;
mod process;
mod processes;
mod random;
mod scenario;
mod simulation;
mod timeline;
mod workload;

use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Mutex};

pub use crate::cluster::{Testbed, simulate_plan};
pub use crate::processes::{run_process, supervise_processes};
use crate::simulation::Simulation;
pub use crate::workload::{Bottleneck, Plan, Recording, Scale, Scenario};

/// How often each outcome and fault occurred, by name.
pub type Coverage = BTreeMap<String, u64>;

/// The result of [`run_seeds`].
#[derive(Debug, Default)]
pub struct BatchReport {
    /// A description of each failure, by seed.
    pub failures: BTreeMap<u64, String>,
    /// Totals of the seeds that passed.
    pub coverage: Coverage,
}

/// Runs one seed. The error describes a violated check or a panic.
pub fn run_seed(seed: u64) -> Result<Coverage, String> {
    let mut simulation = Simulation::new(seed, false);
    run_simulation(&mut simulation).map(|()| simulation.world.timeline.coverage)
}

/// Like [`run_seed`], with many gifts of promises, some of which their givers resolve falsely.
pub fn run_seed_with_lying_givers(seed: u64) -> Result<Coverage, String> {
    let mut simulation = Simulation::new(seed, false);
    simulation.has_lying_givers = true;
    (simulation.world.scenario.program.pipelining, simulation.world.scenario.program.gift) = (0.6, 0.6);
    run_simulation(&mut simulation).map(|()| simulation.world.timeline.coverage)
}

/// Like [`run_seed`], with many streams that open secondary connections, and faults of single connections. Also returns the
/// trace if `is_traced`.
pub fn run_seed_with_concurrent_streams(seed: u64, is_traced: bool) -> (String, Result<Coverage, String>) {
    let mut simulation = Simulation::new(seed, is_traced);
    simulation.enable_concurrent_streams();
    let result = run_simulation(&mut simulation);
    let timeline = simulation.world.timeline;
    (timeline.trace.unwrap_or_default(), result.map(|()| timeline.coverage))
}

/// Like [`run_seed`], and also returns a line for each event, packet and fault.
pub fn trace_seed(seed: u64) -> (String, Result<(), String>) {
    let mut simulation = Simulation::new(seed, true);
    let result = run_simulation(&mut simulation);
    (simulation.world.timeline.trace.unwrap_or_default(), result)
}

/// Simulates a cluster. The error describes the violated checks.
pub fn run_cluster(plan: Plan) -> Result<Coverage, String> {
    let plan = Arc::new(plan);
    let (coverage, result) = simulate_plan(&plan).check(&plan);
    result.map(|()| coverage)
}

/// Runs `seeds` on `thread_count` threads, and stops early after `max_failures` failures.
pub fn run_seeds(
    seeds: std::ops::Range<u64>,
    thread_count: usize,
    max_failures: usize,
    run_seed: impl Fn(u64) -> Result<Coverage, String> + Sync,
) -> BatchReport {
    const UNPOISONED: &str = "no panic occurs while the lock is held";
    let seeds = Mutex::new(seeds);
    let take_seed = || seeds.lock().expect(UNPOISONED).next();
    let report = Mutex::new(BatchReport::default());
    let run_worker = || {
        while let Some(seed) = take_seed() {
            let result = run_seed(seed);
            let mut report = report.lock().expect(UNPOISONED);
            match result {
                Ok(coverage) => {
                    coverage.into_iter().for_each(|(name, count)| *report.coverage.entry(name).or_default() += count);
                }
                Err(failure) => _ = report.failures.insert(seed, failure),
            }
            if report.failures.len() >= max_failures {
                break;
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_worker)));
    report.into_inner().expect(UNPOISONED)
}

fn run_simulation(simulation: &mut Simulation) -> Result<(), String> {
    catch_panic(|| simulation.run_phases()).flatten()
}

fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, String> {
    panic::catch_unwind(AssertUnwindSafe(function)).map_err(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or_else(|| payload.downcast_ref().copied());
        format!("panic: {}", message.unwrap_or("no message"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Profile;

    /// A known issue (`journal/bugs/paths-liveness/few-connections.md`). The range starts at a failing seed, and is
    /// short because each scenario takes seconds without optimization.
    #[test]
    #[should_panic(expected = "HandoffTimeout")]
    fn mask_blocked_datagrams_at_a_node_with_fewer_connections_than_sessions() {
        for seed in 990..1_100 {
            let mut simulation = Simulation::new(seed, false);
            let scenario = &mut simulation.world.scenario;
            if scenario.profile == Profile::MaskedFaults && scenario.network.max_latency.as_millis() >= 40 {
                for node in &mut scenario.nodes {
                    (node.config.paths, node.config.max_connections) = (tercet_proto::Paths::TcpOnly, 1);
                    node.partition_count = 32;
                }
                scenario.nodes[0].partition_count = 1;
                let failure = run_simulation(&mut simulation).err().filter(|cause| cause.contains("HandoffTimeout"));
                assert_eq!(failure, None, "seed {seed}");
            }
        }
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../docs/paused-time.md")]
struct PausedTimeExamples;
