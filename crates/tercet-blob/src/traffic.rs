//! What the blobs of one node share: counters, buffers and the upload limit.

use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use crate::Location;
use crate::buffer_pool::BufferPool;

/// A node's counters, over all of its blobs. Bytes are those of the content, without proofs and headers.
#[non_exhaustive]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BlobStatistics {
    /// Bytes that were read in order to be sent, from hosted and from fetched blobs.
    pub sent_bytes: u64,
    /// Bytes that were received, including duplicate and corrupt ones.
    pub received_bytes: u64,
    /// The part of `received_bytes` that came from the blobs' hosts.
    pub received_bytes_from_hosts: u64,
    /// `received_bytes` by the number of leading components that the sender's location shares with this node's. Hosts
    /// count as sharing none.
    pub received_bytes_by_shared_depth: [u64; Location::MAX_DEPTH + 1],
    /// Sources that sent corrupt data, and are no longer used for that blob.
    pub corrupt_source_count: u64,
    /// The hosted blobs to which a reference still exists, on any node.
    pub hosted_blob_count: u64,
}

#[derive(Default)]
pub(crate) struct Traffic {
    pub statistics: Mutex<BlobStatistics>,
    pub buffers: BufferPool,
    /// When the bytes that were admitted so far will have used up their share of the upload limit.
    upload_ends_at: Mutex<Option<Instant>>,
}

impl Traffic {
    /// `shared_depth` is `None` for the blob's host.
    pub fn record_receipt(&self, byte_count: u64, shared_depth: Option<u8>) {
        let mut statistics = self.statistics.lock();
        statistics.received_bytes += byte_count;
        statistics.received_bytes_by_shared_depth[usize::from(shared_depth.unwrap_or(0))] += byte_count;
        if shared_depth.is_none() {
            statistics.received_bytes_from_hosts += byte_count;
        }
    }

    /// Waits until `byte_count` more bytes may leave at `rate` bytes a second, which is not 0.
    pub async fn pace_upload(&self, byte_count: usize, rate: u64) {
        /// Covers the lateness of timers.
        const MAX_BURST: Duration = Duration::from_millis(10);

        let start = {
            let (mut ends_at, now) = (self.upload_ends_at.lock(), Instant::now());
            let start = ends_at.map_or(now, |ends_at| ends_at.max(now - MAX_BURST));
            *ends_at = Some(start + Duration::from_secs_f64(byte_count as f64 / rate as f64));
            start
        };
        tokio::time::sleep_until(start).await;
    }
}
