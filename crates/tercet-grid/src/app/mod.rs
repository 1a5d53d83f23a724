//! The build grid as an application: start here to see Tercet's public API in use.
//!
//! ```text
//! client --build(job)--> scheduler --run(references)--> worker
//!                            |                            |
//!                            +--reserve--> shard <--get, put--+
//! ```
//!
//! The scheduler hands the worker a read-only reference for each input and a writable one for the output. Artifacts
//! then flow between worker and shard, whether or not the scheduler is still alive.

mod history;
mod scheduler;
mod shard;
mod store;
mod worker;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use history::{History, RecordedShard};
pub use scheduler::{RoundRobinScheduler, SchedulerRef};
pub use shard::{DiskShard, ShardRef};
pub use worker::{ConcatenatingWorker, WorkerRef};

/// Names an artifact by its content.
pub type Digest = blake3::Hash;

/// An artifact and the shard that stores it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Artifact {
    pub shard_index: usize,
    pub digest: Digest,
}

/// A request to build one output from some inputs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub inputs: Vec<Artifact>,
    pub output_shard_index: usize,
    pub output_name: String,
    /// How long the simulated compiler runs.
    pub build_time: Duration,
    /// The time after which the scheduler reassigns the job.
    pub timeout: Duration,
}

/// The error of a method. It is a result, so the method ran, which a [`tercet::CallError`] does not promise.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{0}")]
pub struct GridError(String);

impl From<anyhow::Error> for GridError {
    fn from(error: anyhow::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

#[cfg(test)]
mod tests;
