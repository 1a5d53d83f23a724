//! Command line of the simulator.

use std::io::{self, Write};
use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{self, ExitCode};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use clap::{Args, Parser};
use tercet_check::NodeName;
use tercet_sim::{BatchReport, Coverage, Plan, Scale, Scenario};

/// Runs Tercet under a seeded clock, network and faults. Exits with status 1 if a check fails.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds.
    Run {
        /// The number of seeds.
        #[arg(default_value = "10000")]
        seed_count: NonZeroU64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        /// The number of threads [default: one for each core].
        #[arg(long)]
        threads: Option<NonZeroUsize>,
        /// The number of failures after which to stop.
        #[arg(long, default_value = "10")]
        max_failures: NonZeroUsize,
        /// Makes givers resolve the gifts of promises falsely.
        #[arg(long, conflicts_with_all = ["cluster", "concurrent_streams"])]
        lying_givers: bool,
        #[command(flatten)]
        workload: Workload,
    },
    /// Runs one seed and prints every step.
    Trace {
        /// The seed.
        seed: u64,
        #[command(flatten)]
        workload: Workload,
    },
    /// Runs one seed of a cluster on real processes, in a new network namespace. Needs unshare, ip and nft.
    Processes(ProcessArguments),
}

#[derive(Args)]
struct Workload {
    /// Runs a cluster of complete nodes, instead of a few protocol state machines.
    #[arg(long)]
    cluster: Option<Scenario>,
    /// Adds many streams that open secondary connections, and faults of single connections.
    #[arg(long, conflicts_with = "cluster")]
    concurrent_streams: bool,
    /// The number of workers or clients in the cluster.
    #[arg(long, default_value_t = 200, requires = "cluster", value_parser = clap::value_parser!(u16).range(1..=5000))]
    workers: u16,
    /// The duration of the cluster's load.
    #[arg(long, default_value_t = 20, requires = "cluster", value_parser = clap::value_parser!(u64).range(3..=3600))]
    seconds: u64,
    /// Multiplies the cluster's rate of jobs, which is one a worker in 3 s.
    #[arg(long, default_value = "1", requires = "cluster")]
    rate_factor: NonZeroU32,
}

#[derive(Args)]
struct ProcessArguments {
    /// The seed.
    #[arg(requires = "cluster")]
    seed: u64,
    /// A new directory for the histories and the trace.
    #[arg(long)]
    output: PathBuf,
    #[arg(long, hide = true)]
    in_namespace: bool,
    /// The identity and incarnation of this node, and the start of the run in microseconds.
    #[arg(long, hide = true, num_args = 3)]
    node: Vec<u64>,
    #[command(flatten)]
    workload: Workload,
}

impl Workload {
    fn generate_plan(&self, seed: u64) -> Option<Plan> {
        let duration = Duration::from_secs(self.seconds);
        let scale = Scale { worker_count: self.workers.into(), duration, rate_factor: self.rate_factor.get() };
        Some(Plan::generate(self.cluster?, seed, scale))
    }
}

fn main() -> ExitCode {
    let print_report = |(mut output, report): (String, BatchReport)| {
        output.extend(report.coverage.iter().map(|(name, count)| format!("{count:>12}  {name}\n")));
        output.extend(report.failures.iter().map(|(seed, failure)| format!("seed {seed} failed: {failure}\n")));
        io::stdout().write_all(output.as_bytes()).map(|()| report.failures.len())
    };
    let start = Instant::now();
    match run_command(Command::parse()).and_then(print_report) {
        Ok(failure_count) => {
            eprintln!("{failure_count} failures in {:.1?}", start.elapsed());
            ExitCode::from(u8::from(failure_count > 0))
        }
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}

/// Returns the trace, if any, and the results.
fn run_command(command: Command) -> io::Result<(String, BatchReport)> {
    match command {
        Command::Run { seed_count, first_seed, threads, max_failures, lying_givers, workload } => {
            let run_endpoints = |seed| match (lying_givers, workload.concurrent_streams) {
                (true, _) => tercet_sim::run_seed_with_lying_givers(seed),
                (_, true) => tercet_sim::run_seed_with_concurrent_streams(seed, false).1,
                _ => tercet_sim::run_seed(seed),
            };
            let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
            let seeds = first_seed..first_seed.saturating_add(seed_count.get());
            let run_seed =
                |seed| workload.generate_plan(seed).map_or_else(|| run_endpoints(seed), tercet_sim::run_cluster);
            Ok((String::new(), tercet_sim::run_seeds(seeds, thread_count, max_failures.get(), run_seed)))
        }
        Command::Trace { seed, workload } => {
            let (trace, result) = match workload.generate_plan(seed).map(Arc::new) {
                Some(plan) => {
                    let recording = tercet_sim::simulate_plan(&plan);
                    (recording.format_trace(&plan), recording.check(&plan).1)
                }
                None if workload.concurrent_streams => {
                    let (trace, result) = tercet_sim::run_seed_with_concurrent_streams(seed, true);
                    (trace, result.map(drop))
                }
                None => tercet_sim::trace_seed(seed),
            };
            Ok((trace, create_report(seed, (Coverage::new(), result))))
        }
        Command::Processes(arguments) => Ok((String::new(), run_processes(arguments)?)),
    }
}

/// The command runs itself again as the supervisor in a new namespace, which runs it again for each node.
fn run_processes(
    ProcessArguments { seed, output, in_namespace, node, workload }: ProcessArguments,
) -> io::Result<BatchReport> {
    let (plan, program) = (workload.generate_plan(seed).expect("`seed` requires `cluster`"), env::current_exe()?);
    if let [identity, incarnation, origin_us] = node[..] {
        let name = NodeName { identity: identity as u32, incarnation: incarnation as u32 };
        return tercet_sim::run_process(plan, &output, name, Duration::from_micros(origin_us))
            .map(|()| BatchReport::default());
    }
    if !in_namespace {
        let mut command = process::Command::new("unshare");
        let error = command
            .args(["--net", "--map-root-user"])
            .arg(program)
            .args(env::args_os().skip(1))
            .arg("--in-namespace")
            .exec();
        return Err(io::Error::other(format!("cannot run unshare: {error}")));
    }
    fs::create_dir(&output)
        .map_err(|error| io::Error::other(format!("cannot create {}: {error}", output.display())))?;
    let recording = tercet_sim::supervise_processes(&plan, &output, |name, origin| {
        let values = [name.identity.into(), name.incarnation.into(), origin.as_micros()];
        let mut command = process::Command::new(&program);
        command.args(env::args_os().skip(1)).arg("--node").args(values.map(|value| value.to_string()));
        command
    })?;
    fs::write(output.join("trace.txt"), recording.format_trace(&plan))?;
    Ok(create_report(seed, recording.check(&plan)))
}

fn create_report(seed: u64, (coverage, result): (Coverage, Result<(), String>)) -> BatchReport {
    BatchReport { coverage, failures: result.err().map(|failure| (seed, failure)).into_iter().collect() }
}
