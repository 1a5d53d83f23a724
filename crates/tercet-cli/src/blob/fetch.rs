//! `tercet fetch`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use indicatif::MultiProgress;
use serde_json::json;
use tercet::{CallError, ReferenceError, RejectReason};
use tercet_blob::{BlobConfig, BlobError, BlobHash, Blobs, Fetch, Location};

use super::download::{download_blob, select_upload_rate};
use crate::client::{Client, ClientOptions, parse_duration};
use crate::destination::Destination;
use crate::exit::Failure;
use crate::interrupt::Interrupts;
use crate::node::ListenOptions;
use crate::target::Target;
use crate::terminal::{Format, print_error_line, print_line};
use crate::transfer::add_progress_bar;

const HELP: &str = "\
Example:
  tercet fetch @toolchain.uri --output toolchain.tar

Exit status:
  0  The file is whole, verified and on disk
  1  The blob has another hash, is too long or is invalid
  2  Invalid input or a local failure
  3  The host was unreachable, or refused the reference
  5  The transfer was interrupted; repeating the command continues it";

/// Fetch a blob into a file, or continue an interrupted fetch
#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Options {
    #[command(flatten)]
    pub client: ClientOptions,
    /// The file, which is replaced only when the blob is whole and verified, or - for standard output
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    /// Refuse a blob with another BLAKE3 hash
    #[arg(long)]
    hash: Option<BlobHash>,
    /// Refuse a longer blob, such as 2GB
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count)]
    max_length: Option<u64>,
    #[command(flatten)]
    pub listener: ListenOptions,
    /// Position in the network, such as zone/rack/machine. Near recipients are preferred as sources
    #[arg(long)]
    location: Option<Location>,
    /// The most bytes a second to send to other recipients, such as 50MB [default: no limit]
    #[arg(long, value_name = "BYTES", value_parser = parse_byte_count, requires = "listen")]
    max_upload_rate: Option<u64>,
    /// Keep serving other recipients for this long after the fetch
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, requires = "listen")]
    serve_for: Option<Duration>,
}

pub async fn fetch_blob(client: &Client, options: &Options, format: Format) -> Result<()> {
    let (mut interrupts, _) = Interrupts::listen(format)?;
    let config = BlobConfig {
        location: options.location.clone().unwrap_or_default(),
        max_upload_rate: select_upload_rate(&client.node, options.max_upload_rate),
        serve_timeout: options.serve_for.unwrap_or_default(),
        ..BlobConfig::default()
    };
    let blobs = Blobs::new(&client.node, config);
    let prepare = async {
        let path = &options.output;
        let destination = Destination::open(path).await.with_context(|| format!("cannot create {path:?}"))?;
        Ok((destination, prepare_fetch(client, &blobs, options).await?))
    };
    let (destination, fetch) = interrupts.run_step(prepare, Failure::HostUnavailable).await?;

    let (name, uses_standard_output) = (destination.name.clone(), destination.is_standard_output);
    let target = client.get_target()?;
    let download = async {
        let progress_bar = add_progress_bar(&MultiProgress::new(), &name, Some(0));
        let result = download_blob(fetch, destination, progress_bar.clone()).await;
        result.map_err(|error| classify_error(error, target, progress_bar.length() != Some(0)))
    };
    let outcome = interrupts.run_step(download, Failure::IncompleteFetch).await;
    interrupts.record_outcome(&outcome);
    let description = outcome?;

    let text = match format {
        Format::Text => format!("{}  {name}", description.hash),
        Format::Json => json!({ "path": name, "bytes": description.length, "hash": description.hash }).to_string(),
    };
    if uses_standard_output { print_error_line(&text) } else { print_line(&text) }?;
    if let Some(duration) = options.serve_for {
        // The fetch has succeeded, so a signal only ends the serving.
        _ = tokio::time::timeout(duration, interrupts.wait_for_signal()).await;
    }
    blobs.stop_serving();
    client.node.shutdown_within(super::SHUTDOWN_TIMEOUT).await;
    Ok(())
}

async fn prepare_fetch(client: &Client, blobs: &Blobs, options: &Options) -> Result<Fetch> {
    let fetch = match client.get_target()? {
        Target::Uri(uri) if uri.node_id() != client.node.id() => blobs.fetch_uri(uri),
        target => blobs.fetch(&client.connect_to(target).await?.cast()),
    };
    let fetch = options.hash.into_iter().fold(fetch, Fetch::expect_hash);
    Ok(options.max_length.into_iter().fold(fetch, Fetch::max_length).reconnect_timeout(client.get_timeout()))
}

fn classify_error(error: anyhow::Error, target: &Target, has_started: bool) -> anyhow::Error {
    match error.downcast_ref() {
        None | Some(BlobError::Io(_)) => error,
        Some(BlobError::Stream(_) | BlobError::Superseded) => error.context(Failure::IncompleteFetch),
        Some(BlobError::Reference(_) | BlobError::Call(_)) if has_started => error.context(Failure::IncompleteFetch),
        Some(
            BlobError::Reference(ReferenceError::InterfaceMismatch { .. })
            | BlobError::Call(CallError::NotExecuted(RejectReason::UnknownMethod { .. })),
        ) => anyhow!("the target is not a blob; for one that a method returns, use `tercet call --output`"),
        Some(BlobError::Reference(cause)) => target.explain_error(cause.clone()).context(Failure::HostUnavailable),
        Some(BlobError::Call(_)) => error.context(Failure::HostUnavailable),
        Some(_) => error.context(Failure::InvalidBlob),
    }
}

fn parse_byte_count(text: &str) -> Result<u64, String> {
    text.parse::<bytesize::ByteSize>().map(|size| size.as_u64())
}
