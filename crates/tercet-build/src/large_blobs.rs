//! A shard's side of the transfers that use `tercet-blob`.
//!
//! Recipients verify each range against a BLAKE3 root. The shard computes it in the pass that verifies the file's digest.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tercet::Node;
use tercet_blob::{BlobConfig, BlobError, BlobRef, Blobs, Storage};

use crate::{
    BuildError, Digest, Result, digest::Hasher, expiring_cache::ExpiringCache, persistence::ObjectName, store::Store,
};

/// A smaller blob is one stream in one call.
const MIN_LARGE_BYTES: u64 = 1 << 20;
/// An uploader gives up long before this.
const PARTIAL_FILE_LIFETIME: Duration = Duration::from_mins(10);

/// Returns whether the blob `digest` is transferred with `share` and `pull`, rather than with `get` and `put`.
pub fn is_large(digest: Digest) -> bool {
    digest.size >= MIN_LARGE_BYTES
}

/// The large blobs that a shard has recently stored or shared.
#[derive(Default)]
pub struct LargeBlobs {
    /// By digest and inode. Only the recipients of one object serve one another, so it outlives their references.
    hosted_blobs: ExpiringCache<(Digest, u64), BlobRef>,
    blobs: OnceLock<Blobs>,
}

impl LargeBlobs {
    /// Returns the persistent object of the blob `digest`. A corrupt blob is removed, and reported as missing.
    pub async fn share_blob(&self, node: &Node, store: &Store, digest: Digest) -> Result<BlobRef> {
        let (file, inode) = store.open_blob_file(digest).await?;
        let host_blob = async || {
            let blob = verify_stored_file(self.get_blobs(node), store, digest, file, inode).await?;
            Ok(ObjectName::Blob(digest, inode).host_object(node, blob))
        };
        self.hosted_blobs.get_cell((digest, inode)).get_or_try_init(host_blob).await.cloned()
    }

    /// Stores the content of `source` durably, if it matches `digest`. It continues an interrupted transfer.
    pub async fn pull_blob(&self, node: &Node, store: &Store, digest: Digest, source: BlobRef) -> Result<()> {
        let blobs = self.get_blobs(node).clone();
        let fetch = blobs.fetch(&source).max_length(digest.size);
        let save_file = move |path| async move { Ok(fetch.save(path).await.map(drop)?) };
        let verify_file = move |file: File| async move {
            let describe_error = || BuildError::InvalidArgument(format!("the content does not match {digest}"));
            let (metadata, blob) = (file.metadata()?, host_file(&blobs, digest, file).await?);
            Ok((metadata.ino(), blob.filter(|_| metadata.len() == digest.size).ok_or_else(describe_error)?))
        };
        let (inode, blob) = store.import_blob(digest, save_file, verify_file).await?;
        // An output is usually the input of another job, which then needs no second pass over the file.
        _ = self.hosted_blobs.get_cell((digest, inode)).set(ObjectName::Blob(digest, inode).host_object(node, blob));
        Ok(())
    }

    /// Verifies the stored blob `digest`, and returns a new object for it.
    pub async fn load_blob(&self, node: &Node, store: &Store, digest: Digest) -> Result<BlobRef> {
        let (file, inode) = store.open_blob_file(digest).await?;
        verify_stored_file(self.get_blobs(node), store, digest, file, inode).await
    }

    fn get_blobs(&self, node: &Node) -> &Blobs {
        // A served copy would keep the disk space of an upload that turns out not to match its digest.
        let config =
            || BlobConfig { max_served_blobs: 0, partial_file_lifetime: PARTIAL_FILE_LIFETIME, ..<_>::default() };
        self.blobs.get_or_init(|| Blobs::new(node, config()))
    }
}

async fn verify_stored_file(blobs: &Blobs, store: &Store, digest: Digest, file: File, inode: u64) -> Result<BlobRef> {
    match host_file(blobs, digest, file).await {
        Ok(Some(blob)) => Ok(blob),
        Ok(None) => Err(store.reject_blob(digest, inode, None).await),
        Err(BlobError::Io(error)) => Err(store.reject_blob(digest, inode, Some(error)).await),
        Err(error) => Err(error.into()),
    }
}

/// Hosts the first `digest.size` bytes of `file`, unless they have another digest.
async fn host_file(blobs: &Blobs, digest: Digest, file: File) -> Result<Option<BlobRef>, BlobError> {
    let hasher = Mutex::new(Some(Hasher::new(digest.function)));
    let storage = Arc::new(HashingFile { file, hasher, has_read_error: AtomicBool::new(false) });
    match blobs.host_storage(storage.clone(), digest.size).await {
        // The error's own kind would count as damage of `file`.
        Err(BlobError::Io(error)) if !storage.has_read_error.load(Relaxed) => {
            Err(BlobError::Io(io::Error::other(format!("cannot store the hash tree of {digest} in TMPDIR: {error}"))))
        }
        Err(BlobError::Io(error)) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        blob => {
            Ok(Some(blob?).filter(|_| storage.hasher.lock().take().is_some_and(|hasher| hasher.finish() == digest)))
        }
    }
}

/// Hashes the same bytes from which the BLAKE3 root is computed, so that the root stands for the digest.
struct HashingFile {
    file: File,
    /// `None` once the blob is hosted.
    hasher: Mutex<Option<Hasher>>,
    has_read_error: AtomicBool,
}

impl Storage for HashingFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset).inspect_err(|_| self.has_read_error.store(true, Relaxed))?;
        self.hasher.lock().iter_mut().for_each(|hasher| hasher.update(buffer));
        Ok(())
    }
}
