//! Command line of the simulator.

use std::io::Write;
use std::num::{NonZeroU64, NonZeroUsize};
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;

/// Runs the Tercet state machines under a seeded clock, network and faults.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds. Exits with status 1 if any fails.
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
    },
    /// Runs one seed and prints every step.
    Trace {
        /// The seed.
        seed: u64,
    },
}

fn main() -> ExitCode {
    let (mut output, failures) = match Command::parse() {
        Command::Run { seed_count, first_seed, threads, max_failures } => {
            let start = Instant::now();
            let thread_count = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
            let seeds = first_seed..first_seed.saturating_add(seed_count.get());
            let report = tercet_sim::run_seeds(seeds, thread_count, max_failures.get());
            let counts: String = report.coverage.iter().map(|(name, count)| format!("{count:>12}  {name}\n")).collect();
            (format!("{counts}{} failures in {:.1?}\n", report.failures.len(), start.elapsed()), report.failures)
        }
        Command::Trace { seed } => {
            let (trace, result) = tercet_sim::trace_seed(seed);
            (trace, result.err().map(|failure| (seed, failure)).into_iter().collect())
        }
    };
    output.extend(failures.iter().map(|(seed, failure)| format!("seed {seed} failed: {failure}\n")));
    let is_written = std::io::stdout().write_all(output.as_bytes()).is_ok();
    if is_written && failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
