//! A node's settings for blobs.

use std::time::Duration;

use crate::Location;

/// A node's settings for blobs. Create it with `..BlobConfig::default()`, since later releases may add fields.
#[derive(Clone, Debug)]
pub struct BlobConfig {
    /// The node's position in the network. Recipients prefer near sources. Default: none.
    pub location: Location,
    /// The most bytes a second that the node sends from the blobs that it has fetched, all together. With 0 it only
    /// fetches. Blobs that it hosts are not limited. Default: no limit.
    pub max_upload_rate: Option<u64>,
    /// How long the node keeps serving a fetched blob that nobody requests. Default: 60 s.
    pub serve_timeout: Duration,
    /// The most completely fetched blobs that the node serves. Each holds its memory or two file descriptors. The oldest
    /// is dropped first. Default: 16.
    pub max_served_blobs: usize,
    /// The most bytes that those blobs hold in memory, which the program may have dropped. Default: 1 GiB.
    pub max_served_memory_bytes: u64,
    /// For hosted blobs, the lifetime of the references that recipients get to one another. A recipient whose gift is
    /// revoked loses its access to the others' copies within this time. At least 1 s. Default: 30 s.
    pub source_lifetime: Duration,
    /// How long the partial files of an interrupted fetch are kept after their last change. Default: 24 h.
    pub partial_file_lifetime: Duration,
    /// Makes the node a faulty source, for tests.
    #[doc(hidden)]
    pub misbehavior: Option<Misbehavior>,
}

impl Default for BlobConfig {
    fn default() -> Self {
        Self {
            location: Location::default(),
            max_upload_rate: None,
            serve_timeout: Duration::from_secs(60),
            max_served_blobs: 16,
            max_served_memory_bytes: 1 << 30,
            source_lifetime: Duration::from_secs(30),
            partial_file_lifetime: Duration::from_secs(24 * 3600),
            misbehavior: None,
        }
    }
}

/// How a faulty source answers a read, after it has made a normal offer.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misbehavior {
    /// It changes the last byte of each segment.
    CorruptRanges,
    /// It sends no byte, and leaves the stream open.
    ServeNothing,
}
