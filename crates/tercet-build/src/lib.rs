//! A cluster that runs the commands of a build: start here to see Tercet's public API in use.
//!
//! ```text
//! client --execute(job)--> scheduler --run(references)--> worker
//!   |                          |                            |
//!   |                     open_output                       |
//!   |                          v                            |
//!   +------put, get--------> shard <-----get, put, commit---+
//! ```
//!
//! The [`scheduler`] hands the [`worker`] a read-only reference to each [`shard`] that stores an input, and a writable
//! one for the outputs. Blobs then flow between worker and shard, whether or not the scheduler is still alive.

mod abandonment;
mod client;
pub mod cluster;
mod command;
mod connection_pool;
mod digest;
mod disk;
mod error;
mod expiring_cache;
#[cfg(feature = "gateway")]
pub mod gateway;
mod history;
mod input_cache;
mod input_list;
mod job;
mod job_directory;
mod large_blobs;
mod member;
mod mount;
mod node;
mod persistence;
mod placement;
mod record;
mod replica;
mod resources;
pub mod role;
pub mod scheduler;
pub mod shard;
mod shard_list;
mod shard_map;
mod shard_set;
mod store;
mod supervisor;
mod takeover;
mod transfers;
mod uri_files;
pub mod worker;

use std::io::Write;

use futures_util::stream::{self, Buffered, StreamExt, TryCollect, TryStreamExt};

pub use abandonment::abandon_shards;
pub use client::Client;
pub use digest::{Digest, HashFunction};
pub use error::{BuildError, Result};
pub use history::Gift;
pub use job::{Blob, Entry, EntryKind, Job, JobId, JobPath, JobResult};
pub use placement::Key;
pub use record::{Record, RecordCopy};
pub use replica::{BlobCopy, ShardOptions};
pub use shard_map::{Authority, MapRequirement, MapVersion, ShardMap, ShardStatus};
pub use shard_set::ShardSet;

/// The number of blobs that one job or request transfers at once.
const CONCURRENT_TRANSFERS: usize = 16;

/// Awaits `transfers`, [`CONCURRENT_TRANSFERS`] at a time, and returns their results in order.
fn run_transfers<T, E, F: Future<Output = Result<T, E>>>(
    transfers: impl IntoIterator<Item = F>,
) -> TryCollect<Buffered<stream::Iter<std::vec::IntoIter<F>>>, Vec<T>> {
    stream::iter(Vec::from_iter(transfers)).buffered(CONCURRENT_TRANSFERS).try_collect()
}

/// Prints `line`. Unlike `println!`, it does not panic if standard output is closed or on a full disk.
pub fn print_line(line: std::fmt::Arguments<'_>) {
    _ = writeln!(std::io::stdout(), "{line}");
}

/// Runs file system calls on tokio's blocking pool.
async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(operation).await.map_err(std::io::Error::from)?
}
