//! The command line of a run.

use std::path::PathBuf;

use anyhow::Result;

use crate::{
    plan::{Machine, Manifest, load_machines},
    workload::{Baseline, ScaleName, Workload},
};

/// The start of the year 2200. A time in milliseconds is larger.
const MAX_UNIX_SECONDS: u64 = 7_258_118_400;

/// Selects a workload and this machine's part in it.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The workload file
    workload: PathBuf,
    /// The directory for the history and the report; an earlier run's output there is replaced
    #[arg(long, value_name = "DIR")]
    pub(super) output: PathBuf,
    /// The table of node counts and rates to use [default: fleet with --hosts if the workload has it, else one_machine]
    #[arg(long)]
    scale: Option<ScaleName>,
    /// Replaces the seed of the scale table
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Overrides a dotted key, such as duration_s=20, fault.0.share=0.5 or node.paths=tcp_only
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Sends the same schedule over plain UDP and TCP, to measure the machines and the network without Tercet
    #[arg(long, group = "baseline")]
    plain_sockets: bool,
    /// Sends the same schedule over gRPC: tonic with mutual TLS, resumption and signed tokens
    #[arg(long, group = "baseline")]
    grpc: bool,
    /// The size of each worker's LRU pool of gRPC connections; 0 is unlimited
    #[arg(long, value_name = "N", default_value_t = 64, requires = "grpc")]
    grpc_pool: usize,
    /// Answers each object call in its caller's process, to measure the CPU time of the harness itself
    #[arg(long, group = "baseline")]
    harness_only: bool,
    /// The machines of the run, one "HOST[:PORT] [cores=N] [role=ROLE]" a line
    #[arg(long, value_name = "FILE", requires_all = ["host_index", "start_at"])]
    hosts: Option<PathBuf>,
    /// This machine's position in the hosts file, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    host_index: Option<usize>,
    /// The time at which every machine begins the warmup
    #[arg(long, value_name = "UNIX_SECONDS", requires = "hosts", value_parser = clap::value_parser!(u64).range(..MAX_UNIX_SECONDS))]
    start_at: Option<u64>,
    /// Validates the input, prints the run's length and placement as "KEY: VALUE" lines, and starts nothing
    #[arg(long)]
    pub dry_run: bool,
}

impl RunArguments {
    /// Reads the input files. Without `--hosts`, the one machine has a placeholder for its address.
    pub fn build_manifest(&self) -> Result<Manifest> {
        let mut workload = Workload::load(&self.workload, &self.overrides)?;
        let baseline = (self.plain_sockets.then_some(Baseline::PlainSockets))
            .or(self.grpc.then_some(Baseline::Grpc { pool_size: self.grpc_pool }))
            .or(self.harness_only.then_some(Baseline::HarnessOnly));
        if let Some(baseline) = baseline {
            workload.adapt_to_baseline(baseline)?;
        }
        let machines = match &self.hosts {
            Some(path) => load_machines(path)?,
            None => vec![Machine { address: ([127, 0, 0, 1], 0).into(), cores: None, role: None }],
        };
        let uses_fleet_scale = self.hosts.is_some() && workload.scale.contains_key(&ScaleName::Fleet);
        Ok(Manifest {
            workload,
            scale_name: self.scale.unwrap_or(if uses_fleet_scale { ScaleName::Fleet } else { ScaleName::OneMachine }),
            seed: self.seed,
            machines,
            machine_index: self.host_index.unwrap_or(0),
            start_at: self.start_at,
            baseline,
        })
    }
}
