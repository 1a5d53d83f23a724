//! Verified, resumable transfers of large files, whose recipients serve one another.
//!
//! A node hosts a file as a blob, and passes its [`BlobRef`] like any other reference. Each recipient fetches it with one
//! call. The host introduces the recipients to one another, so thousands of them need little longer than one.
//!
//! ```
//! use tercet::Node;
//! use tercet_blob::{BlobConfig, BlobRef, Blobs};
//!
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> anyhow::Result<()> {
//! # let directory = tempfile::tempdir()?;
//! # let (input, output) = (directory.path().join("input"), directory.path().join("output"));
//! # std::fs::write(&input, vec![7; 1_000_000])?;
//! let shard = Node::bind("127.0.0.1:0").await?;
//! let blob = Blobs::new(&shard, BlobConfig::default()).host_file(&input).await?;
//! let uri = shard.publish("toolchain", &blob)?;
//!
//! let worker = Node::bind("127.0.0.1:0").await?;
//! let blob: BlobRef = worker.connect(&uri).await?;
//! let description = Blobs::new(&worker, BlobConfig::default()).fetch(&blob).save(&output).await?;
//! assert_eq!(description.length, 1_000_000);
//! # Ok(()) }
//! ```
//!
//! - Every range is verified against the blob's BLAKE3 hash before it is stored or served.
//! - A file appears only when it is whole. A fetch that is interrupted continues where it stopped.
//! - Only a holder of the reference reaches a copy. Knowing the hash gives no access.

mod blobs;
mod buffer_pool;
mod config;
mod content;
mod description;
mod error;
mod fetch;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod host;
mod hosted_file;
mod layout;
mod location;
mod mesh;
mod monitor;
mod origin;
mod partial;
mod piece_set;
pub mod protocol;
mod storage;
mod traffic;
mod transfer;

pub use blobs::Blobs;
pub use config::{BlobConfig, Misbehavior};
pub use description::{BlobHash, Description};
pub use error::{BlobError, ParseError};
pub use fetch::{Fetch, Progress};
pub use location::Location;
pub use partial::remove_expired_partial_files;
pub use protocol::{BlobRef, restrict_with_blobs};
pub use storage::Storage;
pub use traffic::BlobStatistics;
