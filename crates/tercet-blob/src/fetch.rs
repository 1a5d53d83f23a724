//! The fetch of one blob.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tercet::{ByteStream, Metadata, ProgressReporter, Remote};
use tokio::io::AsyncReadExt;
use tokio::time::Instant;

use crate::content::{Content, create_tree_storage};
use crate::error::add_path;
use crate::layout::{Layout, MAX_BLOB_BYTES};
use crate::mesh::{Member, download_pieces};
use crate::origin::{Origin, RECONNECT_DELAY};
use crate::partial::PartialFile;
use crate::piece_set::PieceSet;
use crate::protocol::{MAX_INLINE_BYTES, OpenedBlob, SourceRef};
use crate::storage::{MemoryStorage, run_blocking, run_cancellable};
use crate::{BlobError, BlobHash, BlobRef, Blobs, Description, Storage, remove_expired_partial_files};

const DEFAULT_MAX_MEMORY_BYTES: u64 = 1 << 30;
const REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// A fetch that has received no byte for this long leaves its partial file to one that waits for it.
const SUPERSEDE_DELAY: Duration = Duration::from_secs(3);

/// A fetch that has not started. Set its options, and then call [`save`](Self::save), [`to_bytes`](Self::to_bytes) or
/// [`write_to`](Self::write_to). Dropping their future cancels it.
///
/// While it runs, the node serves the verified pieces to the blob's other recipients. Afterwards it keeps serving them until the
/// host drops the blob, or for [`serve_timeout`](crate::BlobConfig::serve_timeout) after the last request.
#[must_use = "a fetch starts only with `save`, `to_bytes` or `write_to`"]
#[derive(derive_more::Debug)]
pub struct Fetch {
    blobs: Blobs,
    origin: Origin,
    expected_hash: Option<BlobHash>,
    max_length: Option<u64>,
    reconnect_timeout: Duration,
    metadata: Metadata,
    /// Of the incoming call that awaits the fetch.
    reporter: Option<ProgressReporter>,
    /// The latest report of progress.
    verified_bytes: Option<u64>,
    is_replaced: Arc<Mutex<bool>>,
    #[debug(skip)]
    progress_callback: Box<dyn FnMut(Progress) + Send>,
}

/// How much of a blob a fetch has.
#[non_exhaustive]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The bytes that are verified and stored, including those of an earlier fetch that this one continues.
    pub verified_bytes: u64,
    /// The blob's length.
    pub length: u64,
}

/// The result of `open_blob`.
enum Body {
    /// The verified content of a small blob.
    Inline(Bytes),
    Pieces(BlobRef, SourceRef),
}

impl Fetch {
    pub(crate) fn new(blobs: Blobs, origin: Origin) -> Self {
        let (reconnect_timeout, progress_callback) = (origin.get_default_timeout(blobs.node()), Box::new(|_| ()));
        Self {
            reporter: blobs.node().find_progress_reporter(),
            metadata: Metadata::default(),
            blobs,
            origin,
            expected_hash: None,
            max_length: None,
            reconnect_timeout,
            verified_bytes: None,
            is_replaced: Arc::default(),
            progress_callback,
        }
    }

    /// Refuses a blob with another hash. Without it, the fetch trusts the hash that the blob's host announces.
    pub fn expect_hash(self, hash: BlobHash) -> Self {
        Self { expected_hash: Some(hash), ..self }
    }

    /// Refuses a longer blob. Default: 1 GiB for [`to_bytes`](Self::to_bytes), and otherwise 16 TiB, which no blob exceeds.
    pub fn max_length(self, byte_count: u64) -> Self {
        Self { max_length: Some(byte_count), ..self }
    }

    /// Sets how long a fetch that has lost its host keeps trying without progress. Default: 60 s for
    /// [`fetch_uri`](Blobs::fetch_uri), and `stream_queue_timeout` for a persistent blob. Other fetches do not try again.
    pub fn reconnect_timeout(self, timeout: Duration) -> Self {
        Self { reconnect_timeout: timeout, ..self }
    }

    /// Calls `callback` once the length is known, and whenever more bytes are verified. It must not block.
    pub fn on_progress(self, callback: impl FnMut(Progress) + Send + 'static) -> Self {
        Self { progress_callback: Box::new(callback), ..self }
    }

    /// Restarts the timeout of that incoming call whenever the fetch advances. Default: the call whose handler has created the
    /// fetch, so only a task that the handler has spawned needs this.
    pub fn report_to(self, reporter: ProgressReporter) -> Self {
        Self { reporter: Some(reporter), ..self }
    }

    /// Adds `key` to the metadata of every call of the fetch, **to other recipients too**. The metadata of the blob's reference
    /// goes only to its host.
    pub fn metadata(mut self, key: impl Into<String>, value: impl Into<String>) -> Self {
        self.metadata.insert(key, value);
        self
    }

    /// Makes [`save`](Self::save) replace its file under the lock of `is_replaced`, which it then sets. For the Python package.
    #[doc(hidden)]
    pub fn with_replacement_flag(self, is_replaced: Arc<Mutex<bool>>) -> Self {
        Self { is_replaced, ..self }
    }

    /// Stores the blob as the file `path`, which appears or is replaced only once it is whole, verified and synchronized to disk.
    ///
    /// An interrupted fetch leaves partial files in a hidden directory beside `path`, from which the next fetch of the same
    /// content to `path` continues. Fetches to one path run one after another, but one that has received
    /// nothing for 3 s gives way, as [`BlobError::Superseded`]. Links and access rights are treated as
    /// by [`ByteStream::save`].
    pub async fn save(mut self, path: impl AsRef<Path>) -> Result<Description, BlobError> {
        let path = path.as_ref();
        let (description, host) = match self.open(MAX_BLOB_BYTES).await? {
            (description, Body::Inline(bytes)) => {
                let result = ByteStream::from(bytes).save_with_sync(path, true, self.is_replaced).await;
                // The other errors name the path already.
                let name_file =
                    |error: io::Error| if error.raw_os_error().is_some() { add_path(error, path) } else { error };
                return Ok(result.map(|_| description).map_err(name_file)?);
            }
            (description, Body::Pieces(blob, source)) => (description, (blob, source)),
        };
        self.save_pieces(description, host, path).await.map(|()| description).map_err(|error| error.add_path(path))
    }

    /// Returns the blob's content.
    pub async fn to_bytes(mut self) -> Result<Bytes, BlobError> {
        match self.open(DEFAULT_MAX_MEMORY_BYTES).await? {
            (_, Body::Inline(bytes)) => Ok(bytes),
            (description, Body::Pieces(blob, source)) => {
                let storage = Arc::new(MemoryStorage::with_length(description.length)?);
                let member = self.write_pieces(description, (blob, source), storage.clone()).await?;
                self.blobs.serve_in_background(member, description.length);
                Ok(storage.freeze())
            }
        }
    }

    /// Writes the blob to `storage`, from offset 0. The node reads it back for as long as it serves the blob.
    ///
    /// Nothing is written after this future has ended or is dropped, so a drop waits for the writes that are under way.
    pub async fn write_to(mut self, storage: Arc<dyn Storage>) -> Result<Description, BlobError> {
        let (description, body) = self.open(MAX_BLOB_BYTES).await?;
        match body {
            Body::Inline(bytes) => write_inline(storage, bytes).await?,
            Body::Pieces(blob, source) => {
                let member = self.write_pieces(description, (blob, source), storage).await?;
                self.blobs.serve_in_background(member, 0);
            }
        }
        Ok(description)
    }

    async fn open(&mut self, default_max_length: u64) -> Result<(Description, Body), BlobError> {
        let started_at = Instant::now();
        loop {
            match self.try_open(default_max_length).await {
                Err(error)
                    if error.is_transient()
                        && self.origin.is_restorable()
                        && started_at.elapsed() < self.reconnect_timeout =>
                {
                    tokio::time::sleep(RECONNECT_DELAY).await
                }
                result => return result,
            }
        }
    }

    async fn try_open(&mut self, default_max_length: u64) -> Result<(Description, Body), BlobError> {
        let blob = self.origin.connect(self.blobs.node(), &self.metadata).await?;
        let OpenedBlob { description, content, source } = blob.open_blob().cancel_on_drop().await?;
        let Description { hash, length } = description;
        let max_length = self.max_length.unwrap_or(default_max_length).min(MAX_BLOB_BYTES);
        if length > max_length {
            return Err(BlobError::TooLong { length, max_length });
        }
        if let Some(expected) = self.expected_hash.filter(|&expected| expected != hash) {
            return Err(BlobError::UnexpectedHash { expected, actual: hash });
        }
        match (content, source, length <= MAX_INLINE_BYTES) {
            (Some(stream), _, true) => Ok((description, Body::Inline(self.read_inline(stream, description).await?))),
            (_, Some(source), false) => Ok((description, Body::Pieces(blob, source))),
            _ => Err(BlobError::InvalidData(format!("`open_blob` returned the wrong form for a length of {length}"))),
        }
    }

    async fn read_inline(&mut self, stream: ByteStream, description: Description) -> Result<Bytes, BlobError> {
        let Description { hash, length } = description;
        let mut bytes = Vec::with_capacity(length as usize + 1);
        stream.take(length + 1).read_to_end(&mut bytes).await.map_err(BlobError::Stream)?;
        self.blobs.traffic().record_receipt(bytes.len() as u64, None);
        if bytes.len() as u64 != length || BlobHash::compute(&bytes) != hash {
            return Err(BlobError::InvalidData(format!(
                "the content does not match its hash and its length of {length}"
            )));
        }
        (self.progress_callback)(Progress { verified_bytes: length, length });
        Ok(bytes.into())
    }

    async fn save_pieces(
        &mut self,
        description: Description,
        host: (BlobRef, SourceRef),
        path: &Path,
    ) -> Result<(), BlobError> {
        let blobs = self.blobs.clone();
        let host_id = host.1.object_id().map(|id| id.host());
        // Both waits end when other saves do, which have timeouts of their own.
        let _permit = report_during(self.reporter.as_ref(), blobs.acquire_save_permit(host_id)).await;
        let file = Arc::new(report_during(self.reporter.as_ref(), PartialFile::lock(path)).await?);
        let file = scopeguard::guard(file, |file| blobs.schedule_expiry(file.destination_directory()));
        let result = tokio::select! {
            result = self.complete_file(description, host, &file) => result,
            () = file.keep_lock() => Err(BlobError::Superseded),
        };
        let Err(error) = result else {
            ScopeGuard::into_inner(file);
            return Ok(());
        };
        // A full disk needs the space back.
        let is_disk_full = matches!(&error, BlobError::Io(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded));
        if is_disk_full || self.verified_bytes == Some(0) || matches!(error, BlobError::InvalidData(_)) {
            let file = ScopeGuard::into_inner(file);
            _ = tokio::task::spawn_blocking(move || file.remove()).await;
        }
        Err(error)
    }

    async fn complete_file(
        &mut self,
        description: Description,
        host: (BlobRef, SourceRef),
        file: &Arc<PartialFile>,
    ) -> Result<(), BlobError> {
        let (loaded_file, lifetime) = (file.clone(), self.blobs.config().partial_file_lifetime);
        let load = run_cancellable(move |cancellation| {
            _ = remove_expired_partial_files(loaded_file.destination_directory(), lifetime);
            loaded_file.load_content(description, cancellation).map(Arc::new)
        });
        let content = report_during(self.reporter.as_ref(), load).await?;
        let member = self.download(&content, host, || file.has_waiter()).await?;
        report_during(self.reporter.as_ref(), file.clone().commit(&content, self.is_replaced.clone())).await?;
        self.blobs.serve_in_background(member, 0);
        Ok(())
    }

    async fn write_pieces(
        &mut self,
        description: Description,
        host: (BlobRef, SourceRef),
        storage: Arc<dyn Storage>,
    ) -> Result<Member, BlobError> {
        let content =
            Arc::new(Content::new(description, storage, create_tree_storage(Layout::new(description.length)?)?)?);
        let guard = scopeguard::guard(&content, |content| content.stop_writes());
        let result = self.download(&content, host, || false).await;
        content.seal().await?;
        ScopeGuard::into_inner(guard);
        result
    }

    /// Completes `content`, through as many references to the host as that takes.
    async fn download(
        &mut self,
        content: &Arc<Content>,
        mut host: (BlobRef, SourceRef),
        has_waiter: impl Fn() -> bool,
    ) -> Result<Member, BlobError> {
        let Self { blobs, origin, reconnect_timeout, metadata, reporter, progress_callback, .. } = self;
        let reported_bytes = &mut self.verified_bytes;
        let mut member = blobs.create_member(content, metadata.clone());
        let mut reported_arrival_at = *content.last_arrival_at.lock();
        let (layout, mut last_progress_at) = (content.layout(), Instant::now());
        let reopen = || origin.reopen(blobs.node(), metadata, content.description());
        loop {
            let (source, may_reopen) =
                (host.1.clone(), origin.can_reopen() && last_progress_at.elapsed() < *reconnect_timeout);
            let report_progress = |pieces: &PieceSet| {
                let verified_bytes = layout.count_bytes(pieces);
                if reported_bytes.replace(verified_bytes) != Some(verified_bytes) {
                    last_progress_at = Instant::now();
                    progress_callback(Progress { verified_bytes, length: layout.length() });
                }
                let arrival_at = *content.last_arrival_at.lock();
                if arrival_at >= reported_arrival_at + REPORT_INTERVAL {
                    reported_arrival_at = arrival_at;
                    reporter.iter().for_each(ProgressReporter::report_progress);
                }
                let is_superseded = last_progress_at.max(arrival_at).elapsed() >= SUPERSEDE_DELAY && has_waiter();
                if is_superseded { Err(BlobError::Superseded) } else { Ok(()) }
            };
            // The peers go on delivering while the host restarts.
            let result = tokio::select! {
                result = download_pieces(blobs, &host.0, host.1, &mut member, content, report_progress) => result,
                Ok(new_host) = source.closed().then(|_| reopen()), if may_reopen => {
                    host = new_host;
                    continue;
                }
            };
            let error = match result {
                Ok(()) => return Ok(member),
                Err(error) if error.is_transient() && origin.can_reopen() => error,
                Err(error) => return Err(error),
            };
            host = tokio::select! {
                result = reopen() => result?,
                () = tokio::time::sleep(reconnect_timeout.saturating_sub(last_progress_at.elapsed())) => return Err(error),
                () = wait_for_waiter(&has_waiter) => return Err(BlobError::Superseded),
            };
        }
    }
}

/// Counts the whole of `work`, which is local, as progress.
async fn report_during<T>(reporter: Option<&ProgressReporter>, work: impl Future<Output = T>) -> T {
    let Some(reporter) = reporter else { return work.await };
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(5 * REPORT_INTERVAL, &mut work).await {
            Ok(output) => return output,
            Err(_) => reporter.report_progress(),
        }
    }
}

/// A drop prevents the write, or waits for it.
async fn write_inline(storage: Arc<dyn Storage>, bytes: Bytes) -> io::Result<()> {
    let storage = Arc::new(Mutex::new(Some(storage)));
    let _guard = scopeguard::guard(storage.clone(), |storage| drop(storage.lock().take()));
    run_blocking(move || storage.lock().as_ref().map_or(Ok(()), |storage| storage.write_at(0, &bytes))).await
}

async fn wait_for_waiter(has_waiter: impl Fn() -> bool) {
    while !has_waiter() {
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
