//! Benchmarks of Tercet beside tonic, tarpc, capnp-rpc, quinn, s2n-quic-dc and raw sockets. `docs/performance.md` describes the method.

mod assignments;
mod files;
mod handoff;
mod load;
mod metric;
mod path;
mod pattern;
mod process;
mod results;
mod scenario;
mod systems;
mod trial;

capnp::generated_code!(mod bench_capnp);

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, ensure};
use clap::Parser;

use crate::{
    process::{Child, Role},
    results::Results,
    scenario::{Case, Scenario},
    trial::Measurement,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures Tercet beside tonic, tarpc, capnp-rpc, quinn, s2n-quic-dc and raw sockets, in interleaved runs.
///
/// Exit status: 0 if every run succeeded, 1 if a run failed, 2 for invalid arguments.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Scenarios to run
    #[arg(value_enum, default_values_t = Scenario::SIDE_BY_SIDE)]
    scenarios: Vec<Scenario>,
    /// Write the results to FILE as a JSON array of {scenario, system, metric, values}
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Use fewer and shorter runs
    #[arg(long)]
    quick: bool,
    /// Runs of each case [default: 5; with --quick, 1 to 3]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    runs: Option<u32>,
    /// Measure only these systems
    #[arg(long, value_delimiter = ',', value_parser = ["tercet", "tonic", "tarpc", "capnp", "quinn", "s2n_dc", "floor"])]
    systems: Vec<String>,
    /// Measure only these variants; "main" selects the one whose metrics have no prefix
    #[arg(long, value_delimiter = ',')]
    variants: Vec<String>,
    /// Run the role that the parent process writes to standard input
    #[arg(long, hide = true)]
    child: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let result = if arguments.child { process::run_child() } else { run_scenarios(&arguments) };
    result.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run_scenarios(arguments: &Arguments) -> Result<ExitCode> {
    let plans = arguments.scenarios.iter().map(|&scenario| Ok((scenario, select_cases(scenario, arguments)?)));
    let plans = plans.collect::<Result<Vec<_>>>()?;
    let mut results = Results::create(arguments.output.clone())?;
    let mut exit_code = ExitCode::SUCCESS;
    for (scenario, cases) in plans {
        let run_count = arguments.runs.unwrap_or(scenario.get_run_count(arguments.quick));
        for run_number in 1..=run_count {
            eprintln!("{scenario}: run {run_number} of {run_count}");
            for case in &cases {
                match measure_case(case) {
                    Ok(measurement) => results.record(scenario, case, &measurement)?,
                    Err(error) => {
                        eprintln!("error: {scenario}, system {}, variant {}: {error:#}", case.system, case.variant);
                        exit_code = ExitCode::FAILURE;
                    }
                }
            }
        }
        results.print_scenario(scenario)?;
    }
    Ok(exit_code)
}

fn select_cases(scenario: Scenario, arguments: &Arguments) -> Result<Vec<Case>> {
    let Arguments { systems, variants, .. } = arguments;
    let is_selected = |names: &[String], name: &String| names.is_empty() || names.contains(name);
    let mut cases = scenario.list_cases(arguments.quick, process::list_cores()?.len());
    cases.retain(|case| is_selected(systems, &case.system.to_string()) && is_selected(variants, &case.variant));
    ensure!(!cases.is_empty(), "scenario {scenario} has no case for --systems {systems:?} and --variants {variants:?}");
    Ok(cases)
}

fn measure_case(case: &Case) -> Result<Measurement> {
    let role = Role::Coordinator { task: case.task.clone(), path: case.path };
    Child::spawn(role, &process::list_cores()?)?.receive()
}
