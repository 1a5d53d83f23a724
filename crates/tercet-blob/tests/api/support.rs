//! Nodes and content for the tests.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tercet::{Node, Remote};
use tercet_blob::{BlobConfig, BlobError, BlobRef, Blobs, Description, Fetch, Storage};
use tokio::task::JoinHandle;

pub const MIB: usize = 1 << 20;
/// Only a test that would otherwise hang reaches it.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns pseudorandom bytes.
pub fn create_content(seed: u8, length: usize) -> Bytes {
    let mut content = vec![0; length];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut content);
    content.into()
}

pub async fn start_node() -> Result<Blobs> {
    start_node_with(BlobConfig::default()).await
}

pub async fn start_node_with(config: BlobConfig) -> Result<Blobs> {
    Ok(Blobs::new(&Node::bind("127.0.0.1:0").await?, config))
}

/// Hands `blob` off to `recipient`.
pub async fn give_blob(blob: &BlobRef, recipient: &Blobs) -> Result<BlobRef> {
    Ok(recipient.node().redeem(blob.issue_certificate(recipient.node().id()).await?))
}

/// Fetches `blob` into memory through a new gift.
pub async fn fetch_gift(blob: &BlobRef, recipient: &Blobs) -> Result<Bytes> {
    let gift = give_blob(blob, recipient).await?;
    Ok(tokio::time::timeout(TEST_TIMEOUT, recipient.fetch(&gift).to_bytes()).await??)
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) -> Result<()> {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    Ok(tokio::time::timeout(TEST_TIMEOUT, wait).await?)
}

/// Changes nothing else of the file at `path`. The clock of a file's times can be coarse.
pub async fn advance_change_time(path: &Path) -> Result<()> {
    let read_time = || path.metadata().map(|metadata| (metadata.ctime(), metadata.ctime_nsec())).ok();
    let (earlier_time, permissions) = (read_time(), path.metadata()?.permissions());
    wait_until(|| std::fs::set_permissions(path, permissions.clone()).is_ok() && read_time() != earlier_time).await
}

/// Content whose reads and writes wait once its allowance of bytes is used up.
pub struct GatedStorage {
    content: Bytes,
    allowance: Mutex<usize>,
    changed: Condvar,
}

impl GatedStorage {
    /// Returns a blob that stalls after `byte_count` bytes. Dropping the guard opens the gate, which frees the runtime's threads.
    pub async fn host(host: &Blobs, content: &Bytes, byte_count: usize) -> Result<(BlobRef, Gate)> {
        let allowance = Mutex::new(content.len() + byte_count);
        let storage = Arc::new(Self { content: content.clone(), allowance, changed: Condvar::new() });
        Ok((host.host_storage(storage.clone(), content.len() as u64).await?, Gate(storage)))
    }

    /// Returns a storage that discards what is written, and stalls after `byte_count` bytes.
    pub fn create_destination(byte_count: usize) -> (Arc<Self>, Gate) {
        let storage =
            Arc::new(Self { content: Bytes::new(), allowance: Mutex::new(byte_count), changed: Condvar::new() });
        (storage.clone(), Gate(storage))
    }

    pub fn has_waiter(&self) -> bool {
        self.changed.notify_one()
    }

    fn take_allowance(&self, byte_count: usize) {
        let mut allowance = self.allowance.lock();
        self.changed.wait_while(&mut allowance, |allowance| *allowance < byte_count);
        *allowance -= byte_count;
    }
}

impl Storage for GatedStorage {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.take_allowance(buffer.len());
        buffer.copy_from_slice(&self.content[offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn write_at(&self, _: u64, data: &[u8]) -> io::Result<()> {
        self.take_allowance(data.len());
        Ok(())
    }
}

pub struct Gate(Arc<GatedStorage>);

impl Gate {
    pub fn close(&self) {
        *self.0.allowance.lock() = 0;
    }
}

impl Drop for Gate {
    fn drop(&mut self) {
        *self.0.allowance.lock() = usize::MAX;
        self.0.changed.notify_all();
    }
}

/// A fetch in the background, and its verified bytes.
pub struct RunningSave {
    pub task: JoinHandle<Result<Description, BlobError>>,
    verified_bytes: Arc<AtomicU64>,
}

impl RunningSave {
    pub fn start(fetch: Fetch, path: &Path) -> Self {
        let verified_bytes = Arc::new(AtomicU64::new(0));
        let counter = verified_bytes.clone();
        let fetch = fetch.on_progress(move |progress| counter.store(progress.verified_bytes, Relaxed));
        Self { task: tokio::spawn(fetch.save(path.to_owned())), verified_bytes }
    }

    pub async fn wait_for_bytes(&self, byte_count: usize) -> Result<()> {
        wait_until(|| self.count_verified_bytes() >= byte_count as u64).await
    }

    pub fn count_verified_bytes(&self) -> u64 {
        self.verified_bytes.load(Relaxed)
    }

    /// Returns the bytes that it had verified.
    pub async fn cancel(self) -> u64 {
        self.task.abort();
        assert!(self.task.await.is_err_and(|error| error.is_cancelled()));
        self.verified_bytes.load(Relaxed)
    }

    pub async fn join(self) -> Result<Result<Description, BlobError>> {
        Ok(tokio::time::timeout(TEST_TIMEOUT, self.task).await??)
    }
}

/// Returns the partial file in `directory` that has this `extension`.
pub fn find_partial_file(directory: &Path, extension: &str) -> Option<PathBuf> {
    let list_paths = |directory: &Path| directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let mut paths = list_paths(directory).flat_map(|path| Vec::from_iter(list_paths(&path)));
    paths.find(|path| path.extension().is_some_and(|actual| actual == extension))
}
