//! The `tercet` command: call, inspect and monitor Tercet nodes.

mod arguments;
mod blob;
mod call;
mod client;
mod describe;
mod destination;
mod exit;
mod health;
mod interrupt;
mod json;
mod messages;
mod node;
mod offline;
mod ping;
mod result;
mod sequence;
mod target;
mod terminal;
mod timings;
mod top;
mod transfer;

use std::process::ExitCode;

use anyhow::{Result, anyhow};
use clap::{CommandFactory, Parser, Subcommand};

use crate::node::ListenOptions;
use crate::terminal::Format;

/// Call, inspect and monitor Tercet nodes.
#[derive(Parser)]
#[command(name = "tercet", version = tercet::format_version(), after_help = exit::HELP)]
struct Options {
    #[command(subcommand)]
    command: Command,
    /// Print one JSON value a line; errors too, on standard error
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    Call(call::Options),
    Fetch(blob::fetch::Options),
    Host(blob::host::Options),
    Describe(describe::Options),
    Ping(ping::Options),
    Health(health::Options),
    Top(top::Options),
    Inspect(offline::InspectOptions),
    Keygen(offline::KeygenOptions),
    Uri(offline::UriOptions),
    Config(offline::ConfigOptions),
    /// Print a completion script for a shell
    Completions {
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let options = match Options::try_parse() {
        Ok(options) => options,
        Err(error) => return report_usage_error(&error),
    };
    let format = if options.json { Format::Json } else { Format::Text };
    run_command(options.command, format).map_or_else(|error| exit::report_error(&error, format), |()| ExitCode::SUCCESS)
}

fn report_usage_error(error: &clap::Error) -> ExitCode {
    let text = error.to_string();
    let is_json = std::env::args_os().any(|argument| argument == "--json");
    if !error.use_stderr() || (!is_json && exit::redact_secrets(&text) == text) {
        error.exit();
    }
    let error = anyhow!("{}", text.trim_start_matches("error: ").trim_end());
    exit::report_error(&error, if is_json { Format::Json } else { Format::Text })
}

fn run_command(command: Command, format: Format) -> Result<()> {
    match command {
        Command::Call(options) => options
            .client
            .run_with(&[], &options.listener, async |client| call::call_method(client, &options, format).await),
        Command::Fetch(options) => options
            .client
            .run_with(&[], &options.listener, async |client| blob::fetch::fetch_blob(client, &options, format).await),
        Command::Host(options) => blob::host::host_file(&options, format),
        Command::Describe(options) => {
            options.client.run(async |client| describe::print_interface(client, format).await)
        }
        Command::Ping(options) => options.client.run(async |client| ping::ping_object(client, &options, format).await),
        Command::Health(options) => options.client.run(async |client| health::check_health(client, format).await),
        Command::Top(options) => {
            options.client.run_with(&options.more_targets, &ListenOptions::default(), async |client| {
                top::monitor_nodes(client, &options, format).await
            })
        }
        Command::Inspect(options) => offline::inspect_value(&options, format),
        Command::Keygen(options) => offline::generate_key(&options, format),
        Command::Uri(options) => offline::print_uri(options, format),
        Command::Config(options) => offline::print_config(&options, format),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Options::command(), "tercet", &mut script);
            terminal::print_line(String::from_utf8(script)?.trim_end())
        }
    }
}
