//! The `tercet-check` command.

use std::fs::File;
use std::io::{self, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use clap::{ArgGroup, Args, Parser};
use tercet_check::{Error, Options, Report, Verdict};

/// Checks recorded histories against Tercet's guarantees.
#[derive(Parser)]
#[command(version, after_help = "Exit status: 0 pass, 1 violation, 2 bad input, 3 inconclusive.")]
enum Command {
    /// Check a directory of logs, or JSON Lines
    Check {
        /// A directory of logs, a JSON Lines file, or - for standard input
        input: PathBuf,
        #[command(flatten)]
        arguments: CheckArguments,
    },
    /// Reduce one machine's logs to a small file for `merge`
    Compact {
        /// The directory of logs
        directory: PathBuf,
        /// The file to write
        #[arg(long)]
        output: PathBuf,
        #[command(flatten)]
        bounds: TimeBounds,
    },
    /// Check the compact files of all machines of a run
    Merge {
        /// The outputs of `compact`
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        arguments: CheckArguments,
    },
    /// Print a directory of logs as JSON Lines
    Export {
        /// The directory of logs
        directory: PathBuf,
    },
    /// Mark logs as complete: their processes have ended and the machine did not lose power
    Seal {
        /// The directory of logs
        directory: PathBuf,
    },
}

#[derive(Args)]
struct TimeBounds {
    /// The nodes' handoff timeout
    #[arg(long, default_value_t = Options::default().handoff_timeout.as_millis() as u64)]
    handoff_timeout_ms: u64,
    /// Added to every time bound
    #[arg(long, default_value_t = Options::default().slack.as_millis() as u64)]
    slack_ms: u64,
    /// The longest wait of a confirmed gift for its giver's calls, in a run without network faults
    #[arg(long)]
    max_gift_delay_ms: Option<u64>,
}

#[derive(Args)]
#[command(group = ArgGroup::new("delay").arg("max_gift_delay_ms").requires("shared_clock"))]
struct CheckArguments {
    #[command(flatten)]
    bounds: TimeBounds,
    /// All nodes ran on one machine, so their times are comparable
    #[arg(long)]
    shared_clock: bool,
    /// No fault broke a reference, so objects must outlive their references
    #[arg(long)]
    fault_free: bool,
    /// Some histories are absent, so the verdict is at best inconclusive
    #[arg(long)]
    missing_histories: bool,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

impl TimeBounds {
    fn to_options(&self) -> Options {
        let handoff_timeout = Duration::from_millis(self.handoff_timeout_ms);
        let max_gift_delay = self.max_gift_delay_ms.map(Duration::from_millis);
        Options { handoff_timeout, slack: Duration::from_millis(self.slack_ms), max_gift_delay, ..Options::default() }
    }
}

impl CheckArguments {
    fn to_options(&self) -> Options {
        let Self { shared_clock, fault_free, missing_histories, .. } = *self;
        Options { shared_clock, fault_free, missing_histories, ..self.bounds.to_options() }
    }
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(None | Some(Verdict::Pass)) => ExitCode::SUCCESS,
        Ok(Some(Verdict::Fail)) => ExitCode::from(1),
        Ok(Some(Verdict::Inconclusive)) => ExitCode::from(3),
        Err(Error::Output(error)) if error.kind() == io::ErrorKind::BrokenPipe => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}

/// Returns the verdict, if `command` is a check.
fn run_command(command: Command) -> Result<Option<Verdict>, Error> {
    let (report, arguments) = match command {
        Command::Check { input, arguments } => (check_input(&input, &arguments.to_options())?, arguments),
        Command::Merge { files, arguments } => {
            (tercet_check::check_compacted(&files, &arguments.to_options())?, arguments)
        }
        Command::Compact { directory, output, bounds } => {
            return tercet_check::compact_directory(&directory, &output, &bounds.to_options()).map(|()| None);
        }
        Command::Export { directory } => {
            return tercet_check::export_directory(&directory, io::stdout().lock()).map(|()| None);
        }
        Command::Seal { directory } => return tercet_check::seal_directory(&directory).map(|()| None),
    };
    let text = if arguments.json { format!("{:#}", serde_json::json!(report)) } else { report.to_string() };
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(Error::Output(error)),
        _ => Ok(Some(report.verdict)),
    }
}

fn check_input(input: &Path, options: &Options) -> Result<Report, Error> {
    let histories = if input == "-" {
        tercet_check::import_histories(io::stdin().lock())?
    } else if input.is_dir() {
        return tercet_check::check_directory(input, options);
    } else {
        let file = File::open(input).map_err(|cause| Error::File { path: input.to_owned(), cause })?;
        tercet_check::import_histories(BufReader::new(file))?
    };
    Ok(tercet_check::check_histories(&histories, options))
}
