//! The worker: the recipient of the references that are handed off.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tercet::ByteStream;
use tokio::io::AsyncWriteExt;

use super::{Digest, GridError, History, RecordedShard, history::Gift};

/// A job as its worker sees it. The references are the worker's only access to the shards.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub inputs: Vec<(Gift, Digest)>,
    pub output: Gift,
    pub output_name: String,
    pub build_time: Duration,
}

/// Runs jobs.
#[tercet::interface]
pub trait Worker {
    /// Builds and uploads the output of `assignment`.
    #[concurrent]
    async fn run(&self, assignment: Assignment) -> Result<Digest, GridError>;
}

/// A worker whose compiler waits for the build time, then concatenates its inputs.
pub struct ConcatenatingWorker {
    pub history: History,
}

impl Worker for ConcatenatingWorker {
    async fn run(&self, assignment: Assignment) -> Result<Digest, GridError> {
        let Assignment { inputs, output, output_name, build_time } = assignment;
        let inputs = inputs.into_iter().map(|(gift, digest)| (self.history.receive_gift(gift), digest)).collect();
        let output = self.history.receive_gift(output);
        tokio::time::sleep(build_time).await;
        Ok(concatenate_inputs(inputs, output, output_name).await?)
    }
}

/// Streams the downloads into the upload, so memory does not depend on the size of the artifacts.
async fn concatenate_inputs(
    inputs: Vec<(RecordedShard, Digest)>,
    output: RecordedShard,
    name: String,
) -> Result<Digest> {
    let (mut writer, data) = ByteStream::pipe();
    let upload = output.put(name, data);
    for (shard, digest) in inputs {
        // An early return drops `writer`, which fails the upload instead of truncating it.
        tokio::io::copy(&mut shard.get(digest).await??, &mut writer).await?;
    }
    writer.shutdown().await?;
    Ok(upload.await??)
}
