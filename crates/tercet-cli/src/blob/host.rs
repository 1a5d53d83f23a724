//! `tercet host`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use tercet::{Node, Uri};
use tercet_blob::{BlobConfig, Blobs};
use tokio::signal::unix::{SignalKind, signal};

use crate::node::{ListenOptions, NodeOptions, run_node};
use crate::terminal::{Format, print_error_line, print_line};

/// Fetches resume, so the command does not wait long for the ranges in flight.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(300);

const HELP: &str = "\
Example:
  tercet host toolchain.tar --listen 0.0.0.0:7400 --key host.key --save-uri toolchain.uri";

/// Serve a file as a blob until SIGINT or SIGTERM, and print its URI
#[derive(clap::Args)]
#[command(after_help = HELP, mut_arg("listen", |argument| argument.required(true)))]
pub struct Options {
    /// A regular file, which must not be modified while it is served
    file: PathBuf,
    #[command(flatten)]
    listener: ListenOptions,
    /// Write the URI, which is a secret, to this file with mode 0600 instead of printing it
    #[arg(long, value_name = "FILE")]
    save_uri: Option<PathBuf>,
    /// Name under which the blob is published. The same name, key and address give the same URI [default: its hash]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    node: NodeOptions,
}

pub fn host_file(options: &Options, format: Format) -> Result<()> {
    if let (Some(Ok(uri_path)), Ok(file)) =
        (options.save_uri.as_deref().map(Path::canonicalize), options.file.canonicalize())
    {
        ensure!(uri_path != file, "--save-uri would replace {:?}, the file to host", options.file);
    }
    let builder = options.listener.apply_to(options.node.create_builder(|_| ())?);
    run_node(builder, async |node| {
        let (mut termination, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tokio::select! {
            result = serve_file(node, options, format) => return result,
            _ = termination.recv() => {}
            _ = interrupt.recv() => {}
        }
        node.shutdown_within(SHUTDOWN_TIMEOUT).await;
        Ok(())
    })
}

/// Returns only an error.
async fn serve_file(node: &Node, options: &Options, format: Format) -> Result<()> {
    let blob =
        Blobs::new(node, BlobConfig::default()).host_file(&options.file).await.context("cannot host the file")?;
    let description = blob.get_description().await.map_err(|error| anyhow!("{error}"))?;
    let uri = node.publish(&options.name.clone().unwrap_or_else(|| description.hash.to_string()), &blob)?;
    if let Some(path) = &options.save_uri {
        uri.save(path).with_context(|| format!("cannot write --save-uri {path:?}"))?;
    }
    let printed_uri = options.save_uri.is_none().then_some(&uri);
    let (hash, length) = (description.hash, description.length);
    match format {
        Format::Json => print_line(&json!({ "uri": printed_uri, "hash": hash, "bytes": length }).to_string())?,
        Format::Text => {
            printed_uri.map(Uri::expose).iter().try_for_each(|text| print_line(text))?;
            print_error_line(&format!("serving {:?}: {length} bytes with hash {hash}", options.file))?;
        }
    }
    node.wait_until_stopped().await;
    bail!("the node has stopped")
}
