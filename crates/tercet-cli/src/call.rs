//! `tercet call`.

use std::path::PathBuf;
use std::rc::Rc;

use anyhow::{Context, Result, anyhow};
use tercet::{NodeId, Value};

use crate::arguments::{build_arguments, check_argument_names};
use crate::client::{Client, ClientOptions};
use crate::destination::open_destinations;
use crate::exit::Failure;
use crate::interrupt::Interrupts;
use crate::node::ListenOptions;
use crate::result::{export_result, is_application_error};
use crate::sequence::call_in_sequence;
use crate::terminal::{Format, print_error_line, print_line};
use crate::timings::TimingLog;
use crate::transfer::Transfers;

const HELP: &str = r#"Values that JSON lacks:
  {"$file": "PATH"}         A stream of a file's bytes; - is standard input
  {"$file": {"path": "PATH", "offset": N, "length": N, "immutable": true}}
                            A range of it; an immutable file is read only once
  {"$blob": "PATH"}         A blob of a file, for an upload that resumes
  {"$messages": "PATH"}     A message stream of a file's JSON Lines; - is standard input
  {"$reference": "TARGET"}  A reference, from a URI, a certificate, @FILE or env:NAME
  {"$bytes": "BASE64"}      Binary data
  {"$map": [[KEY, VALUE]]}  A map whose keys are not strings

Examples:
  tercet call @shard.uri put '{"name": "a.o", "data": {"$file": "a.o"}}'
  tercet call @shard.uri get '{"name": "a.o"}' --output copy.o
  tercet call @worker.uri assign '{"job_id": 7, "shard": {"$reference": "@shard.uri"}}'"#;

/// Call a method and print its result as JSON
#[derive(clap::Args)]
#[command(after_help = format!("{HELP}\n\n{}", crate::exit::HELP))]
pub struct Options {
    #[command(flatten)]
    pub client: ClientOptions,
    /// Name of the method; `tercet describe` lists them
    method: String,
    /// JSON object by parameter name, or @FILE, or @- for standard input [default: {}]
    arguments: Option<String>,
    /// File for a stream or blob in the result, or - for standard output. Repeat it for several. A message stream
    /// is written as JSON Lines, by default to standard output
    #[arg(short, long, value_name = "FILE")]
    output: Vec<PathBuf>,
    /// Call this method on the reference that the first one returns, and print its result instead
    #[arg(long, num_args = 1..=2, value_names = ["METHOD", "ARGUMENTS"], action = clap::ArgAction::Set)]
    then: Vec<String>,
    /// Print references in the result as certificates for this node, instead of as object IDs
    #[arg(long, value_name = "NODE_ID")]
    recipient: Option<NodeId>,
    /// Do not check the argument names against the object's description, which saves a round trip
    #[arg(long)]
    unchecked: bool,
    /// Print to standard error where the time of the connection, the calls and the streams went
    #[arg(long)]
    timings: bool,
    #[command(flatten)]
    pub listener: ListenOptions,
}

pub async fn call_method(client: &Client, options: &Options, format: Format) -> Result<()> {
    let (mut interrupts, pipe_guard) = Interrupts::listen(format)?;
    let timing_log = Rc::<TimingLog>::default();
    let transfers = Transfers::new(&client.node, client.get_timeout(), pipe_guard, timing_log.clone());
    let result = run_call(client, options, format, &mut interrupts, transfers).await;
    interrupts.record_outcome(&result);
    if options.timings {
        // The status tells what has happened to the call, whatever happens to this report.
        _ = timing_log.print_lines(format);
    }
    result
}

async fn run_call(
    client: &Client,
    options: &Options,
    format: Format,
    interrupts: &mut Interrupts,
    mut transfers: Transfers,
) -> Result<()> {
    let timing_log = &transfers.timing_log.clone();
    let prepare = async {
        let destinations = open_destinations(&options.output).await?;
        let arguments = build_arguments(options.arguments.as_ref(), &client.node, &mut transfers).await?;
        let has_uploads = transfers.has_uploads();
        let next_arguments = build_arguments(options.then.get(1), &client.node, &mut transfers).await?;
        let target = client.connect().await?;
        timing_log.record_connection(&target);
        if !options.unchecked {
            check_argument_names(&target, &options.method, &arguments).await?;
        }
        Ok((destinations, target, arguments, next_arguments, has_uploads))
    };
    let (destinations, target, arguments, next_arguments, has_uploads) =
        interrupts.run_step(prepare, Failure::NotExecuted).await?;

    let has_blobs = !transfers.blob_uploads.is_empty();
    if has_blobs {
        client.disable_timeout();
    }
    let target = client.apply_call_options(&target);
    let call = async {
        match options.then.first() {
            Some(next_method) => {
                let (first, second) = ((options.method.as_str(), arguments), (next_method.as_str(), next_arguments));
                call_in_sequence(&target, first, second, client, options.unchecked, has_uploads, timing_log).await
            }
            None => Ok(timing_log
                .await_call(&options.method, target.call_dynamic(&options.method, arguments).cancel_on_drop())
                .await?),
        }
    };
    let call = async {
        tokio::select! {
            result = call => result,
            error = transfers.blob_uploads.wait_for_stall(), if has_blobs => Err(error.context(Failure::OutcomeUnknown)),
        }
    };
    let mut result = interrupts.run_step(call, Failure::OutcomeUnknown).await?;
    transfers.record_return(&target);

    let deliver = async {
        let delivery = export_result(&mut result, destinations, options.recipient, transfers).await?;
        print_result(&result, format, delivery.uses_standard_output)?;
        // The method's own error explains more than an upload that it has left.
        let (upload_result, has_error) = (delivery.uploads?, delivery.has_final_error || is_application_error(&result));
        if has_error { Ok(true) } else { upload_result.map(|()| false) }
    };
    let deliver = async { deliver.await.context(Failure::IncompleteResult) };
    let has_error = interrupts.run_step(deliver, Failure::IncompleteResult).await?;
    if has_error { Err(anyhow!(Failure::ApplicationError)) } else { Ok(()) }
}

fn print_result(result: &Value, format: Format, uses_standard_error: bool) -> Result<()> {
    let text = match format {
        Format::Text => serde_json::to_string_pretty(result)?,
        Format::Json => serde_json::to_string(result)?,
    };
    if uses_standard_error { print_error_line(&text) } else { print_line(&text) }
}
