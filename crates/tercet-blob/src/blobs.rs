//! A node's entry point for blobs.

use std::collections::{HashSet, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::process::Resource;
use tercet::__private::{PeerSemaphore, ProcessLocal, RacyLazy};
use tercet::{Metadata, Node, NodeId, Remote, Uri};
use tokio::task::AbortHandle;

use crate::content::{Content, create_tree_storage};
use crate::host::HostedBlob;
use crate::hosted_file::{LoadedFile, load_file};
use crate::layout::Layout;
use crate::mesh::{Member, Uploader};
use crate::origin::Origin;
use crate::storage::{MemoryStorage, run_blocking, run_cancellable};
use crate::traffic::Traffic;
use crate::transfer::Sender;
use crate::{BlobConfig, BlobError, BlobRef, BlobStatistics, Fetch, Storage, remove_expired_partial_files};

/// A save holds five descriptors, so saves use less than the quarter of the limit that the node's connections leave.
const DESCRIPTOR_LIMIT_PER_SAVE: u64 = 32;

static SAVE_PERMITS: RacyLazy<ProcessLocal<PeerSemaphore>> = RacyLazy::new(ProcessLocal::new);

/// Hosts and fetches blobs for one node. Clones share the upload limit and the counters.
///
/// Its asynchronous methods need a tokio runtime with timers. Fetched copies are served on it in the background, also after
/// the last clone is dropped.
#[derive(Clone, derive_more::Debug)]
#[debug("Blobs {{ node: {:?}, config: {:?} }}", self.node, self.shared.config)]
pub struct Blobs {
    node: Node,
    shared: Arc<Shared>,
}

struct Shared {
    config: BlobConfig,
    traffic: Arc<Traffic>,
    /// The tasks that serve completely fetched blobs, the oldest first, and the memory that each holds.
    serving_tasks: Mutex<VecDeque<(AbortHandle, u64)>>,
    /// The directories whose partial files a timer will check.
    expiring_directories: Mutex<HashSet<PathBuf>>,
}

impl Blobs {
    /// Uses `node` for blobs. To serve other recipients, it must listen, and its `peer_filter` must accept them.
    pub fn new(node: &Node, config: BlobConfig) -> Self {
        let (traffic, serving_tasks, expiring_directories) = Default::default();
        Self { node: node.clone(), shared: Arc::new(Shared { config, traffic, serving_tasks, expiring_directories }) }
    }

    /// Hashes the regular file at `path`, and hosts it for as long as a reference exists.
    ///
    /// The file stays open, so it may be renamed, replaced or removed. If it is modified, fetches of the changed ranges fail.
    pub async fn host_file(&self, path: impl AsRef<Path>) -> Result<BlobRef, BlobError> {
        let path = path.as_ref().to_owned();
        self.host_content(run_cancellable(move |cancellation| load_file(&path, None, cancellation)).await?)
    }

    /// Like [`host_file`](Self::host_file), and keeps the hash tree in the file `tree_path`, so that later calls need not hash
    /// the file unless it has changed. It is meant for the [loader](tercet::NodeBuilder::object_loader) of a persistent blob.
    ///
    /// If only the file's change time differs, as after a link or `chgrp`, it returns at once and hashes the file in the background.
    /// The blob's calls wait for that, which counts as their progress.
    ///
    /// The tree has a thousandth of the file's size. Another kind of file at `tree_path` is an error, and is not replaced.
    pub async fn host_file_with_tree(
        &self,
        path: impl AsRef<Path>,
        tree_path: impl AsRef<Path>,
    ) -> Result<BlobRef, BlobError> {
        let (path, tree_path) = (path.as_ref().to_owned(), tree_path.as_ref().to_owned());
        self.host_content(run_cancellable(move |cancellation| load_file(&path, Some(&tree_path), cancellation)).await?)
    }

    /// Hashes `bytes`, and hosts them for as long as a reference exists.
    pub async fn host_bytes(&self, bytes: impl Into<Bytes>) -> Result<BlobRef, BlobError> {
        let bytes = bytes.into();
        let length = bytes.len() as u64;
        self.host_storage(Arc::new(MemoryStorage::from_bytes(bytes)), length).await
    }

    /// Hashes the first `length` bytes of `storage`, and hosts them for as long as a reference exists.
    ///
    /// Until it returns, it reads each byte once and in order, so `storage` can verify another digest in the same pass.
    pub async fn host_storage(&self, storage: Arc<dyn Storage>, length: u64) -> Result<BlobRef, BlobError> {
        let content = run_cancellable(move |cancellation| {
            Content::from_storage(storage, create_tree_storage(Layout::new(length)?)?, length, cancellation)
        })
        .await?;
        self.host_content(LoadedFile::Current(content))
    }

    /// Prepares a fetch of `blob`, which this node must hold. It fails if the host is lost and no peer has the rest, unless the
    /// blob is [persistent](Node::host_persistent).
    pub fn fetch(&self, blob: &BlobRef) -> Fetch {
        Fetch::new(self.clone(), Origin::Reference(blob.clone()))
    }

    /// Prepares a fetch of a published blob. Once it has started, it survives a restart of the host.
    pub fn fetch_uri(&self, uri: &Uri) -> Fetch {
        Fetch::new(self.clone(), Origin::Uri(uri.clone()))
    }

    /// Stops serving the blobs that have been fetched completely, which releases their files and memory.
    pub fn stop_serving(&self) {
        self.shared.serving_tasks.lock().drain(..).for_each(|(task, _)| task.abort());
    }

    /// Returns the counters of all hosted and fetched blobs.
    pub fn statistics(&self) -> BlobStatistics {
        *self.shared.traffic.statistics.lock()
    }

    /// Returns the settings.
    pub fn config(&self) -> &BlobConfig {
        &self.shared.config
    }

    /// Returns the node.
    pub fn node(&self) -> &Node {
        &self.node
    }

    fn host_content(&self, loaded: LoadedFile) -> Result<BlobRef, BlobError> {
        Ok(BlobRef::new(&self.node, HostedBlob::new(loaded, self.traffic().clone(), self.config())?))
    }

    pub(crate) fn traffic(&self) -> &Arc<Traffic> {
        &self.shared.traffic
    }

    /// Waits until the process has the descriptors for another partial file, within the share of the blob's host.
    pub(crate) async fn acquire_save_permit(&self, host_id: Option<NodeId>) -> impl Send + Sync {
        let descriptor_limit = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into());
        SAVE_PERMITS.get().acquire_one((descriptor_limit / DESCRIPTOR_LIMIT_PER_SAVE).max(1) as usize, host_id).await
    }

    /// Returns whether a save of this process waits in [`acquire_save_permit`](Self::acquire_save_permit).
    pub(crate) fn has_queued_saves() -> bool {
        SAVE_PERMITS.get().has_waiters()
    }

    pub(crate) fn create_member(&self, blob: &BlobRef, content: &Arc<Content>, metadata: Metadata) -> Member {
        let BlobConfig { location, max_upload_rate, misbehavior, .. } = self.config();
        let sender = Sender::new(content.clone(), self.traffic().clone(), *max_upload_rate, *misbehavior);
        let uploader = Uploader::new(sender, content.layout(), false);
        Member::new(
            &self.node,
            blob.object_id().map(|id| id.host()),
            location.clone(),
            metadata,
            uploader,
            *max_upload_rate != Some(0),
        )
    }

    pub(crate) fn serve_in_background(&self, member: Member, memory_bytes: u64) {
        let (node, idle_timeout) = (self.node.clone(), self.config().serve_timeout);
        let task = tokio::spawn(async move {
            tokio::select! {
                () = member.serve_copy(idle_timeout) => {}
                () = node.wait_until_stopped() => {}
            }
        });
        let mut tasks = self.shared.serving_tasks.lock();
        tasks.push_back((task.abort_handle(), memory_bytes));
        tasks.retain(|(task, _)| !task.is_finished());
        let (mut free_count, mut free_bytes) = (self.config().max_served_blobs, self.config().max_served_memory_bytes);
        for (task, memory_bytes) in tasks.iter().rev() {
            match (free_count.checked_sub(1), free_bytes.checked_sub(*memory_bytes)) {
                (Some(count), Some(bytes)) => (free_count, free_bytes) = (count, bytes),
                _ => task.abort(),
            }
        }
    }

    /// Removes the expired partial files in `directory` from time to time, until it has no others.
    pub(crate) fn schedule_expiry(&self, directory: &Path) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        if !self.shared.expiring_directories.lock().insert(directory.to_owned()) {
            return;
        }
        let (shared, directory) = (self.shared.clone(), directory.to_owned());
        runtime.spawn(async move {
            let lifetime = shared.config.partial_file_lifetime;
            loop {
                tokio::time::sleep(lifetime.max(std::time::Duration::from_millis(100))).await;
                shared.expiring_directories.lock().remove(&directory);
                let path = directory.clone();
                let remaining_count = run_blocking(move || remove_expired_partial_files(path, lifetime)).await;
                if remaining_count.unwrap_or(0) == 0 || !shared.expiring_directories.lock().insert(directory.clone()) {
                    return;
                }
            }
        });
    }
}
