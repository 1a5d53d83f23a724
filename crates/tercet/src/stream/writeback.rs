//! Synchronizes a file while it is written, so that a slow disk slows the stream and the last synchronization is short.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinHandle;

use super::blocking::spawn_disk_job;
use crate::NodeId;
use crate::disk::DurableFile;

/// The first window. A file of up to this length needs no synchronization before its commit.
const MIN_WINDOW_BYTES: u64 = 1024 * 1024;
/// A disk that keeps up is synchronized after this many bytes, and no more often, since each time flushes its cache.
const STEP_BYTES: u64 = 32 * MIN_WINDOW_BYTES;
const MAX_WINDOW_BYTES: u64 = 8 * STEP_BYTES;
/// The synchronization of a full window may take twice as long as the file's shortest one, with the difference in this range.
const EXTRA_DELAY: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(1);
/// Other uploads that start at the same time can make the first synchronizations faster than the later ones.
const MAX_WINDOW_GROWTH: u64 = 2;

/// Runs one synchronization at a time beside the writes.
pub struct Writeback {
    file: Arc<DurableFile>,
    /// Written since the latest synchronization has started.
    pending_bytes: u64,
    /// Writes wait once `pending_bytes` has reached this.
    window_bytes: u64,
    min_duration: Duration,
    /// Returns the number of its bytes, and its duration.
    synchronization: Option<JoinHandle<io::Result<(u64, Duration)>>>,
}

impl Writeback {
    /// Starts with no unsynchronized bytes in `file`.
    pub fn new(file: Arc<DurableFile>) -> Self {
        Self {
            file,
            pending_bytes: 0,
            window_bytes: MIN_WINDOW_BYTES,
            min_duration: Duration::MAX,
            synchronization: None,
        }
    }

    /// Waits until a write of `byte_count` bytes may follow the earlier ones, which must have completed.
    pub async fn reserve_bytes(&mut self, byte_count: u64, peer: Option<NodeId>) -> io::Result<()> {
        if self.pending_bytes >= self.window_bytes || self.synchronization.as_ref().is_some_and(JoinHandle::is_finished)
        {
            self.join_synchronization().await?;
        }
        if self.synchronization.is_none() && self.pending_bytes >= self.window_bytes.min(STEP_BYTES) {
            self.start_synchronization(peer).await?;
        }
        self.pending_bytes += byte_count;
        Ok(())
    }

    /// Leaves at most `MIN_WINDOW_BYTES` unsynchronized.
    pub async fn finish(mut self, peer: Option<NodeId>) -> io::Result<()> {
        self.join_synchronization().await?;
        if self.pending_bytes > MIN_WINDOW_BYTES {
            self.start_synchronization(peer).await?;
        }
        self.join_synchronization().await
    }

    async fn start_synchronization(&mut self, peer: Option<NodeId>) -> io::Result<()> {
        let (file, byte_count) = (self.file.clone(), std::mem::take(&mut self.pending_bytes));
        let synchronize_file = move || {
            let start = Instant::now();
            file.sync_data().map(|()| (byte_count, start.elapsed()))
        };
        self.synchronization = Some(spawn_disk_job(peer, synchronize_file).await?);
        Ok(())
    }

    async fn join_synchronization(&mut self) -> io::Result<()> {
        let Some(synchronization) = &mut self.synchronization else { return Ok(()) };
        // After a drop at this point, the next writer waits for the same synchronization.
        let result = synchronization.await;
        self.synchronization = None;
        let (byte_count, duration) = result??;
        self.record_synchronization(byte_count, duration);
        Ok(())
    }

    /// `min_duration` stands for the disk's latency, which a smaller window would not lower.
    fn record_synchronization(&mut self, byte_count: u64, duration: Duration) {
        self.min_duration = self.min_duration.min(duration);
        let target = self.min_duration + self.min_duration.clamp(*EXTRA_DELAY.start(), *EXTRA_DELAY.end());
        let window_bytes = byte_count as f64 * target.div_duration_f64(duration);
        let max_window_bytes = MAX_WINDOW_BYTES.min(MAX_WINDOW_GROWTH * self.window_bytes);
        self.window_bytes = (window_bytes as u64).clamp(MIN_WINDOW_BYTES, max_window_bytes);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Returns the duration and the rate of the tenth synchronization of a full window.
    fn simulate_disk(latency_seconds: f64, bytes_per_second: f64) -> io::Result<(f64, f64)> {
        let mut writeback = Writeback::new(DurableFile::new(tempfile::tempfile()?).into());
        let compute_seconds = |byte_count| latency_seconds + byte_count as f64 / bytes_per_second;
        for _ in 0..9 {
            let byte_count = writeback.window_bytes;
            writeback.record_synchronization(byte_count, Duration::from_secs_f64(compute_seconds(byte_count)));
        }
        let seconds = compute_seconds(writeback.window_bytes);
        Ok((seconds, writeback.window_bytes as f64 / seconds))
    }

    #[test]
    fn writes_wait_for_a_synchronization_that_does_not_return() -> io::Result<()> {
        tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build()?.block_on(async {
            let mut writeback = Writeback::new(DurableFile::new(tempfile::tempfile()?).into());
            let (_sender, receiver) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || receiver.recv());
            let is_admitted = |_: &_| writeback.reserve_bytes(MIN_WINDOW_BYTES, None).now_or_never().is_some();
            assert_eq!((0..100).take_while(is_admitted).count(), 2);
            Ok(())
        })
    }

    #[tokio::test]
    async fn failure_of_an_early_synchronization_is_reported() -> io::Result<()> {
        let mut writeback = Writeback::new(DurableFile::new(std::fs::File::open("/dev/null")?).into());
        writeback.reserve_bytes(MIN_WINDOW_BYTES, None).await?;
        writeback.reserve_bytes(1, None).await?;
        assert_eq!(writeback.finish(None).await.unwrap_err().kind(), io::ErrorKind::InvalidInput);
        Ok(())
    }

    #[test]
    fn window_keeps_synchronizations_short_without_starving_a_disk_of_high_latency() -> io::Result<()> {
        for (latency_seconds, bytes_per_second) in [(0.0, 1e6), (0.01, 20e6), (0.2, 100e6), (2.0, 10e6), (0.005, 2e9)] {
            let (seconds, rate) = simulate_disk(latency_seconds, bytes_per_second)?;
            assert!(seconds < latency_seconds + 2.1, "{latency_seconds} s, {bytes_per_second} B/s: {seconds} s");
            assert!(rate > bytes_per_second / 4.0, "{latency_seconds} s, {bytes_per_second} B/s: {rate} B/s");
        }
        Ok(())
    }
}
