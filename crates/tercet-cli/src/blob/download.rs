//! The download of a blob to an `--output` file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use tercet::{ByteStream, CallError, Node, Reference, RejectReason};
use tercet_blob::{BlobError, Description, Fetch, Progress, Storage};

use crate::destination::Destination;

/// `progress_bar` gets its length once the transfer has started.
pub async fn download_blob(fetch: Fetch, destination: Destination, progress_bar: ProgressBar) -> Result<Description> {
    let mut is_first_report = true;
    let fetch = fetch.on_progress(move |Progress { verified_bytes, length, .. }| {
        progress_bar.set_length(length);
        progress_bar.set_position(verified_bytes);
        // The bytes of an earlier fetch do not count for the rate.
        if std::mem::take(&mut is_first_report) {
            progress_bar.reset_eta();
        }
    });
    if let Some(path) = destination.get_replaced_path() {
        drop(destination);
        return Ok(fetch.save(path).await?);
    }
    // Ranges arrive in any order, which a pipe or a device cannot take.
    let describe_file = || format!("cannot keep the blob in a temporary file in {:?} (TMPDIR)", std::env::temp_dir());
    let file = tempfile::tempfile().with_context(describe_file)?;
    let description = match fetch.write_to(Arc::new(TemporaryFile(file.try_clone()?))).await {
        result @ Err(BlobError::Io(_)) => result.with_context(describe_file)?,
        result => result?,
    };
    destination.write_stream(ByteStream::from_file(file)).await?;
    Ok(description)
}

/// A node that does not listen could still serve the recipients that it has dialed, which only `--listen` asks for.
pub fn select_upload_rate(node: &Node, max_upload_rate: Option<u64>) -> Option<u64> {
    if node.local_address().is_some() { max_upload_rate } else { Some(0) }
}

/// An object that may not be described is taken for a blob.
pub async fn is_blob(reference: &Reference) -> Result<bool> {
    match reference.describe().await {
        Err(CallError::NotExecuted(RejectReason::NotGranted { .. } | RejectReason::Refused(_))) => Ok(true),
        result => Ok(result.context("cannot describe a reference in the result")?.name == "Blob"),
    }
}

struct TemporaryFile(File);

impl Storage for TemporaryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write_all_at(data, offset)
    }
}
