//! `tercet host`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use tercet::{Node, Uri};
use tercet_blob::{BlobConfig, Blobs};
use tokio::signal::unix::{SignalKind, signal};

use super::SHUTDOWN_TIMEOUT;
use crate::exit::Failure;
use crate::node::{ListenOptions, NodeOptions, run_node};
use crate::terminal::{Format, print_error_line, print_line};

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
    if let Some(Ok(uri_path)) = options.save_uri.as_deref().map(Path::canonicalize) {
        for input in options.node.list_files().chain([options.file.as_path()]) {
            ensure!(!input.canonicalize().is_ok_and(|path| path == uri_path), "--save-uri would replace {input:?}");
        }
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
    let text = match format {
        Format::Json => Some(json!({ "uri": printed_uri, "hash": hash, "bytes": length }).to_string()),
        Format::Text => printed_uri.map(Uri::expose),
    };
    text.iter().try_for_each(|text| print_line(text)).context(Failure::InvalidInput)?;
    if format == Format::Text {
        _ = print_error_line(&format!("serving {:?}: {length} bytes with hash {hash}", options.file));
    }
    node.wait_until_stopped().await;
    bail!("the node has stopped")
}
