//! A build grid on Tercet, with the load and fault driver that measures it.

mod baseline;
mod demo;
mod fault;
mod harness;
mod launch;
mod layout;
mod measure;
mod node;
mod plan;
mod report;
mod socket_table;
mod storage;
mod workload;

use std::{path::PathBuf, process::ExitCode};

use anstream::{eprintln, println};
use anyhow::Result;
use clap::{Parser, Subcommand};

use baseline::{Grpc, HarnessOnly, PlainSockets, TokenSystem};
use harness::{schedule::WorkRates, system::run_node};
use launch::{Launch, NodeArguments, NodeProcess, RunArguments};
use plan::Plan;
use report::Verdict;
use workload::Baseline;

const EXIT_BAD_INPUT: u8 = 2;
const EXIT_VOID: u8 = Verdict::Void.get_exit_code();

/// A build grid on Tercet. Without a command, it runs a short demonstration.
#[derive(Parser)]
#[command(
    version = tercet::format_version(),
    after_help = "Exit status: 0 if the promises and limits hold, 1 if not, 2 for bad input, 3 for a void run."
)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Run a workload with one process a node, check its history and write a report
    Run(RunArguments),
    /// Merge and check the outputs of the machines of a run
    Report {
        /// Each machine's output directory, or a copy of its `summary` subdirectory
        #[arg(required = true, value_name = "DIR")]
        directories: Vec<PathBuf>,
        /// The directory for report.json and report.html
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Print the history of a run as JSON Lines
    ExportHistory {
        /// The output directory of the run
        #[arg(value_name = "DIR")]
        directory: PathBuf,
    },
    #[command(hide = true)]
    Node(NodeArguments),
    #[command(hide = true, subcommand)]
    DemoNode(tercet_build::role::Role),
}

fn main() -> ExitCode {
    let result = run_command(Arguments::parse().command);
    ExitCode::from(result.unwrap_or_else(|error| report_error(&error, EXIT_BAD_INPUT)))
}

/// Returns the exit status. An error is the caller's bad input.
fn run_command(command: Option<Command>) -> Result<u8> {
    match command {
        None => {
            Ok(demo::run_demonstration().map_or_else(|error| report_error(&error, EXIT_VOID), Verdict::get_exit_code))
        }
        Some(Command::Run(arguments)) if arguments.dry_run => {
            let plan = Plan::new(arguments.build_manifest()?)?;
            fault::check_injection(&plan)?;
            println!("{}", plan.describe());
            Ok(0)
        }
        Some(Command::Run(arguments)) => {
            let launch = Launch::prepare(&arguments)?;
            Ok(run_workload(&launch).unwrap_or_else(|error| report_error(&error, EXIT_VOID)))
        }
        Some(Command::DemoNode(role)) => demo::run_process(role).map(|()| 0),
        Some(Command::Report { directories, output }) => {
            Ok(report::write_report(&directories, &output)?.get_exit_code())
        }
        Some(Command::ExportHistory { directory }) => report::export_history(&directory).map(|()| 0),
        Some(Command::Node(arguments)) => run_process(NodeProcess::attach(arguments)?).map(|()| 0),
    }
}

fn run_process(process: NodeProcess) -> Result<()> {
    match process.plan.baseline {
        None => run_node::<node::Tercet>(process),
        Some(Baseline::PlainSockets) => run_node::<TokenSystem<PlainSockets>>(process),
        Some(Baseline::Grpc { .. }) => run_node::<TokenSystem<Grpc>>(process),
        Some(Baseline::HarnessOnly) => run_node::<TokenSystem<HarnessOnly>>(process),
    }
}

fn run_workload(launch: &Launch) -> Result<u8> {
    let directory = &launch.directory;
    // The rates depend on every job, so no node computes them.
    WorkRates::compute(&launch.plan).save(directory)?;
    if launch.run_nodes()? {
        tercet_check::seal_directory(&directory.join(layout::HISTORY_DIRECTORY))?;
    }
    let violations = report::summarize_machine(directory)?;
    if launch.plan.is_fleet() {
        println!("This machine's part is complete. Merge every machine's output with `tercet-grid report`.");
        violations.iter().for_each(|violation| eprintln!("Violation: {violation}"));
        return Ok(Verdict::decide(&violations, &[], &[]).get_exit_code());
    }
    Ok(report::write_report(&[directory], directory)?.get_exit_code())
}

fn report_error(error: &anyhow::Error, exit_status: u8) -> u8 {
    // A message can quote a line of an input file.
    let escape = |character: char| match character {
        '\n' => character.to_string(),
        _ if character.is_control() => character.escape_default().to_string(),
        _ => character.to_string(),
    };
    eprintln!("error: {}", format!("{error:#}").chars().map(escape).collect::<String>());
    exit_status
}
