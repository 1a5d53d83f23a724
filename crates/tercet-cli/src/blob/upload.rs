//! The `$blob` arguments of `tercet call`, which the command hosts for the callee to fetch.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::{MultiProgress, ProgressBar};
use tercet::{Reference, Remote};
use tercet_blob::Blobs;

use crate::terminal::STANDARD_STREAM;
use crate::transfer::add_progress_bar;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct BlobUploads {
    blobs: Blobs,
    /// The time without progress after which a wait fails.
    timeout: Duration,
    /// For all blobs together. It exists once there is one.
    progress_bar: Option<ProgressBar>,
    /// Those of the streams among the arguments, whose progress counts too.
    pub stream_bars: Vec<ProgressBar>,
}

impl BlobUploads {
    pub fn new(blobs: Blobs, timeout: Duration) -> Self {
        Self { blobs, timeout, progress_bar: None, stream_bars: Vec::new() }
    }

    pub async fn host_file(&mut self, path: &str, progress_bars: &MultiProgress) -> Result<Reference> {
        ensure!(path != STANDARD_STREAM, "$blob must be a regular file; pass standard input as $file");
        let blob = self.blobs.host_file(path).await.context("cannot host $blob")?;
        let length = blob.get_description().await.map_err(|error| anyhow!("{error}"))?.length;
        self.progress_bar.get_or_insert_with(|| add_progress_bar(progress_bars, path, Some(0))).inc_length(length);
        Ok(blob.as_reference().clone())
    }

    pub fn is_empty(&self) -> bool {
        self.progress_bar.is_none()
    }

    /// Waits until no node holds one of the blobs, since a method can return before it has fetched them.
    pub async fn wait_for_release(&self) -> Result<()> {
        let result = self.wait_until(|| self.blobs.statistics().hosted_blob_count == 0).await;
        let is_sent = self.progress_bar.as_ref().is_some_and(|bar| Some(bar.position()) >= bar.length());
        if is_sent { Ok(()) } else { result.context("a $blob was neither read to its end nor released") }
    }

    /// Waits until no upload has made progress for the timeout. A call's own timeout knows only of its streams.
    pub async fn wait_for_stall(&self) -> anyhow::Error {
        self.wait_until(|| false).await.expect_err("the condition is never true")
    }

    /// Updates the progress bar meanwhile.
    async fn wait_until(&self, condition: impl Fn() -> bool) -> Result<()> {
        let (mut byte_count, mut progress_at, mut interval) = (0, Instant::now(), MIN_POLL_INTERVAL);
        while !condition() {
            let blob_bytes = self.blobs.statistics().sent_bytes;
            self.progress_bar.iter().for_each(|bar| bar.set_position(blob_bytes));
            let current_count = blob_bytes + self.stream_bars.iter().map(ProgressBar::position).sum::<u64>();
            if current_count != byte_count {
                (byte_count, progress_at) = (current_count, Instant::now());
            } else if progress_at.elapsed() >= self.timeout {
                bail!("no progress within the timeout of {:?}", self.timeout);
            }
            tokio::time::sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(interval * 2);
        }
        Ok(())
    }
}
