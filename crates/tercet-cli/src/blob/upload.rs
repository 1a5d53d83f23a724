//! The `$blob` arguments of `tercet call`, which the command hosts for the callee to fetch.

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, iter};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use indicatif::{MultiProgress, ProgressBar};
use tercet::{ByteStream, Node, Reference, ReferenceError, ReferenceState, Remote};
use tercet_blob::{BlobConfig, Blobs};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::terminal::STANDARD_STREAM;
use crate::transfer::add_progress_bar;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A call's own timeout knows only of its streams, so a call with a `$blob` has none, and this type enforces it.
#[derive(Clone)]
pub struct BlobUploads {
    node: Node,
    /// The time without progress after which a wait fails.
    timeout: Duration,
    /// The counters and the length of each blob.
    blobs: Vec<(Blobs, u64)>,
    /// For all blobs together. It exists once there is one.
    progress_bar: Option<ProgressBar>,
    /// Has a receiver for each chunk of the result's streams that waits for its `--output`.
    output_guards: watch::Sender<()>,
    /// Set once all bytes of all blobs have arrived.
    is_delivered: Arc<AtomicBool>,
}

/// Ends once no node holds a blob, with whether the end of a session has caused that.
pub struct ReleaseWatch(JoinHandle<bool>);

impl BlobUploads {
    pub fn new(node: Node, timeout: Duration) -> Self {
        let (blobs, progress_bar, output_guards, is_delivered) = Default::default();
        Self { node, timeout, blobs, progress_bar, output_guards, is_delivered }
    }

    pub async fn host_file(&mut self, path: &str, progress_bars: &MultiProgress) -> Result<Reference> {
        ensure!(path != STANDARD_STREAM, "$blob must be a regular file; pass standard input as $file");
        let blobs = Blobs::new(&self.node, BlobConfig::default());
        let blob = blobs.host_file(path).await.context("cannot host $blob")?;
        let length = blob.get_description().await.map_err(|error| anyhow!("{error}"))?.length;
        self.progress_bar.get_or_insert_with(|| add_progress_bar(progress_bars, path, Some(0))).inc_length(length);
        self.blobs.push((blobs, length));
        Ok(blob.as_reference().clone())
    }

    pub fn is_empty(&self) -> bool {
        self.blobs.is_empty()
    }

    /// Call it when the method of `target` has returned. It runs on the node's thread, which no `--output` blocks.
    pub fn watch_release(&self, target: &Reference) -> Option<ReleaseWatch> {
        if self.is_empty() {
            return None;
        }
        self.is_delivered.store(self.is_transferred(), Ordering::SeqCst);
        Some(ReleaseWatch(tokio::spawn(self.clone().detect_lost_holder(target.clone()))))
    }

    /// Waits until the blobs are released, since a method can return before it has fetched them. A holder that is lost or
    /// silent has not released them, which is an error unless it has all of their bytes.
    pub async fn wait_for_release(&self, watch: Option<ReleaseWatch>) -> Result<()> {
        let Some(ReleaseWatch(task)) = watch else { return Ok(()) };
        let error = tokio::select! {
            is_lost = task => match is_lost? {
                true => anyhow!("the session with its holder has ended"),
                false => return Ok(()),
            },
            error = self.wait_for_stall() => error,
        };
        match self.is_delivered.load(Ordering::SeqCst) {
            true => Ok(()),
            false => Err(error.context("a $blob was neither read to its end nor released")),
        }
    }

    /// Applies the timeout to a stream in the result, unless the call has done so.
    pub fn limit_download(&self, download: ByteStream) -> ByteStream {
        if self.is_empty() {
            return download;
        }
        ByteStream::from_stream(stream::unfold(
            (download, self.clone(), None),
            async |(mut download, uploads, guard)| {
                drop(guard);
                let chunk = tokio::select! {
                    biased;
                    chunk = download.next() => chunk?,
                    error = uploads.wait_for_stall() => Err(io::Error::new(io::ErrorKind::TimedOut, error)),
                };
                let guard = uploads.output_guards.subscribe();
                Some((chunk, (download, uploads, Some(guard))))
            },
        ))
    }

    /// Waits until no transfer of the call has made progress for the timeout. Updates the progress bar meanwhile.
    pub async fn wait_for_stall(&self) -> anyhow::Error {
        let (mut last_count, mut progress_at) = (0, Instant::now());
        for interval in list_poll_intervals() {
            let blob_bytes = self.blobs.iter().map(|(blobs, _)| blobs.statistics().sent_bytes).sum::<u64>();
            self.progress_bar.iter().for_each(|bar| bar.set_position(blob_bytes));
            let count = self.node.count_transferred_bytes();
            if count != last_count || !self.output_guards.is_closed() {
                (last_count, progress_at) = (count, Instant::now());
            } else if progress_at.elapsed() >= self.timeout {
                break;
            }
            tokio::time::sleep(interval).await;
        }
        anyhow!("no progress within the timeout of {:?}", self.timeout)
    }

    async fn detect_lost_holder(self, target: Reference) -> bool {
        // The successor of a persistent object's host has the same node ID, so its session would pass for the earlier one.
        let has_ended = |state: &ReferenceState| {
            matches!(state, ReferenceState::Restoring | ReferenceState::Broken(ReferenceError::Session(_)))
        };
        let mut session_end = pin!(target.wait_for_state(has_ended));
        let (mut holder_ids, mut is_lost) = (HashSet::new(), false);
        for interval in list_poll_intervals() {
            // A session ends before its objects are dropped, so the sessions are read last.
            let is_hosted = self.blobs.iter().any(|(blobs, _)| blobs.statistics().hosted_blob_count > 0);
            let is_transferred = self.is_transferred();
            let peers = self.node.peers();
            is_lost |=
                has_ended(&target.state()) || holder_ids.iter().any(|id| peers.iter().all(|peer| peer.node_id != *id));
            if !is_hosted {
                break;
            }
            if is_transferred && !is_lost && !peers.iter().any(|peer| peer.is_suspect) {
                self.is_delivered.store(true, Ordering::SeqCst);
            }
            holder_ids = peers.iter().filter(|peer| peer.hosted_reference_count > 0).map(|peer| peer.node_id).collect();
            tokio::select! {
                _ = &mut session_end, if !is_lost => is_lost = true,
                () = tokio::time::sleep(interval) => {}
            }
        }
        is_lost
    }

    /// Bytes count as sent when they are read from the file, so their streams must have ended too.
    fn is_transferred(&self) -> bool {
        self.blobs.iter().all(|(blobs, length)| blobs.statistics().sent_bytes >= *length)
            && self.node.statistics().stream_count == 0
    }
}

fn list_poll_intervals() -> impl Iterator<Item = Duration> {
    iter::successors(Some(MIN_POLL_INTERVAL), |&interval| Some(MAX_POLL_INTERVAL.min(interval * 2)))
}
