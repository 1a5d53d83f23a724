//! The fetch of one blob.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tercet::{Metadata, ProgressReporter, Remote};

use crate::content::{Content, create_tree_storage};
use crate::layout::{Layout, MAX_BLOB_BYTES};
use crate::mesh::{Member, download_pieces};
use crate::monitor::{Monitor, report_during};
use crate::origin::{Body, Opening, Origin, RECONNECT_DELAY};
use crate::partial::{FileVersion, PartialFile};
use crate::piece_set::PieceSet;
use crate::storage::{MemoryStorage, run_cancellable};
use crate::transfer::receive_inline;
use crate::{BlobError, BlobHash, BlobRef, Blobs, Description, Storage};

const DEFAULT_MAX_MEMORY_BYTES: u64 = 1 << 30;
/// A fetch that has received no byte for this long leaves its partial file to one that waits for it.
const SUPERSEDE_DELAY: Duration = Duration::from_secs(3);
/// A save that has waited this long for its permit or lock tells the blob's host that it has started.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(50);

/// A fetch that has not started. Set its options, and then call [`save`](Self::save), [`to_bytes`](Self::to_bytes) or
/// [`write_to`](Self::write_to). Dropping their future cancels it.
///
/// While it runs, the node serves the verified pieces to the blob's other recipients. Afterwards it keeps serving them until the
/// host drops the blob, or for [`serve_timeout`](crate::BlobConfig::serve_timeout) after the last request.
#[must_use = "a fetch starts only with `save`, `to_bytes` or `write_to`"]
#[derive(Debug)]
pub struct Fetch {
    blobs: Blobs,
    origin: Origin,
    expected_hash: Option<BlobHash>,
    max_length: Option<u64>,
    reconnect_timeout: Duration,
    metadata: Metadata,
    monitor: Monitor,
    is_replaced: Arc<Mutex<bool>>,
    allows_late_writes: bool,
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

enum SaveOutcome {
    Saved(Description),
    /// The host has not answered while other saves waited for a permit. This has the version of the destination.
    Suspended(Option<FileVersion>),
}

impl Fetch {
    pub(crate) fn new(blobs: Blobs, origin: Origin) -> Self {
        Self {
            monitor: Monitor::new(blobs.node().find_progress_reporter()),
            reconnect_timeout: origin.get_default_timeout(blobs.node()),
            metadata: Metadata::default(),
            blobs,
            origin,
            expected_hash: None,
            max_length: None,
            is_replaced: Arc::default(),
            allows_late_writes: false,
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

    /// Sets how long a fetch that has lost its host keeps trying to reach it. Default: 60 s for
    /// [`fetch_uri`](Blobs::fetch_uri), and `stream_queue_timeout` for a persistent blob. Other fetches do not try again.
    pub fn reconnect_timeout(self, timeout: Duration) -> Self {
        Self { reconnect_timeout: timeout, ..self }
    }

    /// Calls `callback` once the length is known, and whenever more bytes are verified. It must not block.
    pub fn on_progress(mut self, callback: impl FnMut(Progress) + Send + 'static) -> Self {
        self.monitor.callback = Box::new(callback);
        self
    }

    /// Restarts the timeout of that incoming call whenever the fetch advances. Default: the call whose handler has created the
    /// fetch, so only a task that the handler has spawned needs this.
    pub fn report_to(mut self, reporter: ProgressReporter) -> Self {
        self.monitor.reporter = Some(reporter);
        self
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

    /// Lets a drop of [`write_to`](Self::write_to) return at once, for a storage that is then discarded. For `tercet-build`.
    #[doc(hidden)]
    pub fn allow_late_writes(self) -> Self {
        Self { allows_late_writes: true, ..self }
    }

    /// Stores the blob as the file `path`, which appears or is replaced only once it is whole, verified and synchronized to disk.
    ///
    /// An interrupted fetch leaves partial files in a hidden directory beside `path`, from which the next fetch of the same
    /// content to `path` continues. Fetches to one path run one after another, but one that has received
    /// nothing for 3 s gives way, as [`BlobError::Superseded`]. Links and access rights are treated as
    /// by [`ByteStream::save`](tercet::ByteStream::save).
    pub async fn save(mut self, path: impl AsRef<Path>) -> Result<Description, BlobError> {
        self.save_file(path.as_ref()).await.map_err(|error| error.add_path(path.as_ref()))
    }

    /// Returns the blob's content.
    pub async fn to_bytes(mut self) -> Result<Bytes, BlobError> {
        let blob = self.origin.connect(self.blobs.node(), &self.metadata).await?;
        let (description, body) = self.open(blob, DEFAULT_MAX_MEMORY_BYTES).await?;
        let storage = Arc::new(MemoryStorage::with_length(description.length)?);
        self.write_content(description, body, storage.clone(), description.length).await?;
        Ok(storage.freeze())
    }

    /// Writes the blob to `storage`, from offset 0. The node reads it back for as long as it serves the blob.
    ///
    /// Nothing is written after this future has ended or is dropped, so a drop waits for the writes that are under way.
    pub async fn write_to(mut self, storage: Arc<dyn Storage>) -> Result<Description, BlobError> {
        let blob = self.origin.connect(self.blobs.node(), &self.metadata).await?;
        let (description, body) = self.open(blob, MAX_BLOB_BYTES).await?;
        self.write_content(description, body, storage, 0).await.map(|()| description)
    }

    async fn open(&mut self, blob: BlobRef, default_max_length: u64) -> Result<(Description, Body), BlobError> {
        self.monitor.start();
        let opening = match blob.open_blob().cancel_on_drop().await {
            Ok(opened) => Opening { blob, opened },
            Err(error) => self.reconnect(error.into()).await?,
        };
        let description @ Description { hash, length } = opening.opened.description;
        let max_length = self.max_length.unwrap_or(default_max_length).min(MAX_BLOB_BYTES);
        if length > max_length {
            return Err(BlobError::TooLong { length, max_length });
        }
        if let Some(expected) = self.expected_hash.filter(|&expected| expected != hash) {
            return Err(BlobError::UnexpectedHash { expected, actual: hash });
        }
        Ok((description, opening.into_body(description)?))
    }

    /// Opens the blob again after `error`, or returns that if it is permanent or the host stays away.
    async fn reconnect(&mut self, error: BlobError) -> Result<Opening, BlobError> {
        if !error.is_transient() || !self.origin.can_reopen() {
            return Err(error);
        }
        self.monitor.record_host_loss();
        let reopen = self.origin.reopen(self.blobs.node(), &self.metadata);
        tokio::time::timeout(self.compute_reconnect_time(), reopen).await.unwrap_or(Err(error))
    }

    fn compute_reconnect_time(&self) -> Duration {
        self.monitor.compute_reconnect_time(self.reconnect_timeout, self.blobs.node().config().stream_queue_timeout)
    }

    async fn save_file(&mut self, path: &Path) -> Result<Description, BlobError> {
        let mut suspended_version = None;
        loop {
            let blob = self.origin.connect(self.blobs.node(), &self.metadata).await?;
            match self.attempt_save(blob.clone(), path, suspended_version).await? {
                SaveOutcome::Saved(description) => return Ok(description),
                SaveOutcome::Suspended(version) => suspended_version = Some(version),
            }
            // This waits for the host without a permit.
            self.open(blob, MAX_BLOB_BYTES).await?;
        }
    }

    /// The blob is opened only under the lock, so no save overtakes an earlier one, and no stream waits unread.
    ///
    /// A save is suspended at most once. It is superseded if the destination then no longer has `suspended_version`.
    async fn attempt_save(
        &mut self,
        blob: BlobRef,
        path: &Path,
        suspended_version: Option<Option<FileVersion>>,
    ) -> Result<SaveOutcome, BlobError> {
        let (blobs, reporter) = (self.blobs.clone(), self.monitor.reporter.clone());
        if blob.object_id().is_none() {
            blob.ready().await?;
        }
        let host_id = blob.object_id().map(|id| id.host());
        // Both waits end when other saves do, which have timeouts of their own.
        let lock_file = async { (blobs.acquire_save_permit(host_id).await, PartialFile::lock(path).await) };
        let (_permit, file) = tokio::select! {
            output = report_during(reporter.as_ref(), lock_file) => output,
            never = announce_save(&blob) => match never {},
        };
        let file = Arc::new(file?);
        let mut state = scopeguard::guard((self, file), |(fetch, file)| match fetch.has_verified_bytes(&file) {
            true => blobs.schedule_expiry(file.destination_directory()),
            false => {
                _ = tokio::runtime::Handle::try_current().map(|runtime| runtime.spawn_blocking(move || file.remove()))
            }
        });
        let (fetch, file) = &mut *state;
        let result = tokio::select! {
            result = fetch.complete_file(blob, file, suspended_version) => result,
            () = file.keep_lock() => Err(BlobError::Superseded),
        };
        let is_kept = match &result {
            // A full disk needs the space back.
            Err(BlobError::Io(error)) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                false
            }
            Ok(SaveOutcome::Saved(_)) | Err(BlobError::InvalidData(_)) => false,
            _ => fetch.has_verified_bytes(file) && file.can_be_continued(),
        };
        if !is_kept {
            let (_, file) = ScopeGuard::into_inner(state);
            _ = tokio::task::spawn_blocking(move || file.remove()).await;
        }
        result
    }

    /// Those of an earlier fetch count until they have been verified again.
    fn has_verified_bytes(&self, file: &PartialFile) -> bool {
        self.monitor.verified_bytes.map_or(file.is_adopted, |byte_count| byte_count > 0)
    }

    async fn complete_file(
        &mut self,
        blob: BlobRef,
        file: &Arc<PartialFile>,
        suspended_version: Option<Option<FileVersion>>,
    ) -> Result<SaveOutcome, BlobError> {
        if suspended_version.is_some_and(|version| version != file.read_destination_version()) {
            return Err(BlobError::Superseded);
        }
        let has_waiter = || file.has_waiter();
        let must_yield = || has_waiter() || (suspended_version.is_none() && Blobs::has_queued_saves());
        let (description, body) = tokio::select! {
            biased;
            result = self.open(blob, MAX_BLOB_BYTES) => result?,
            () = tokio::time::sleep(SUPERSEDE_DELAY).then(|()| wait_for_waiter(must_yield)) => {
                return match suspended_version.is_some() || has_waiter() {
                    true => Err(BlobError::Superseded),
                    false => Ok(SaveOutcome::Suspended(file.read_destination_version())),
                };
            }
        };
        let (loaded_file, lifetime) = (file.clone(), self.blobs.config().partial_file_lifetime);
        let load = run_cancellable(move |cancellation| {
            loaded_file.remove_expired_neighbors(lifetime);
            loaded_file.load_content(description, cancellation).map(Arc::new)
        });
        let content = report_during(self.monitor.reporter.as_ref(), load).await?;
        let member = self.download(&content, body, has_waiter).await?;
        report_during(self.monitor.reporter.as_ref(), file.commit(&content, self.is_replaced.clone())).await?;
        member.into_iter().for_each(|member| self.blobs.serve_in_background(member, 0));
        Ok(SaveOutcome::Saved(description))
    }

    /// `storage` holds `memory_bytes` while the copy is served.
    async fn write_content(
        &mut self,
        description: Description,
        body: Body,
        storage: Arc<dyn Storage>,
        memory_bytes: u64,
    ) -> Result<(), BlobError> {
        let content =
            Arc::new(Content::new(description, storage, create_tree_storage(Layout::new(description.length)?)?)?);
        let (allows_late_writes, runtime) = (self.allows_late_writes, tokio::runtime::Handle::current());
        let guard = scopeguard::guard(content.clone(), |content| match allows_late_writes {
            true => drop(runtime.spawn_blocking(move || content.stop_writes())),
            false => content.stop_writes(),
        });
        let result = self.download(&content, body, || false).await;
        content.seal().await?;
        ScopeGuard::into_inner(guard);
        result?.into_iter().for_each(|member| self.blobs.serve_in_background(member, memory_bytes));
        Ok(())
    }

    /// Completes `content`, through as many references to the host as that takes. An inline blob has no member.
    async fn download(
        &mut self,
        content: &Arc<Content>,
        mut body: Body,
        has_waiter: impl Fn() -> bool,
    ) -> Result<Option<Member>, BlobError> {
        let mut member = None;
        loop {
            let may_reopen = self.origin.can_reopen() && !self.compute_reconnect_time().is_zero();
            let Self { blobs, origin, metadata, monitor, .. } = self;
            let report_progress = |pieces: &PieceSet, wait| {
                let is_superseded = monitor.record_state(content, pieces, wait) >= SUPERSEDE_DELAY && has_waiter();
                if is_superseded { Err(BlobError::Superseded) } else { Ok(()) }
            };
            let result = match body {
                Body::Inline(stream) => receive_inline(stream, content, blobs.traffic(), report_progress).await,
                Body::Pieces(blob, source) => {
                    let member = member.get_or_insert_with(|| blobs.create_member(&blob, content, metadata.clone()));
                    // The peers go on delivering while the host restarts.
                    tokio::select! {
                        result = download_pieces(blobs, &blob, source.clone(), member, content, report_progress) => result,
                        Ok(opening) = source.closed().then(|_| origin.reopen(blobs.node(), metadata)), if may_reopen => {
                            body = opening.into_body(content.description())?;
                            continue;
                        }
                    }
                }
            };
            let Err(error) = result else { return Ok(member) };
            body = tokio::select! {
                biased;
                result = self.reconnect(error) => result?.into_body(content.description())?,
                () = wait_for_waiter(&has_waiter) => return Err(BlobError::Superseded),
            };
        }
    }
}

/// Lets a host that shuts down accept the later `open_blob` of a small blob.
async fn announce_save(blob: &BlobRef) -> Infallible {
    tokio::time::sleep(ANNOUNCEMENT_DELAY).await;
    _ = blob.get_description().cancel_on_drop().await;
    std::future::pending().await
}

async fn wait_for_waiter(has_waiter: impl Fn() -> bool) {
    while !has_waiter() {
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
