//! A worker's large inputs. It fetches each once, from its shard and from other workers, and serves it to those.

use std::{fs::File, io, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use tercet::{FileOptions, Node};
use tercet_blob::{BlobConfig, BlobError, Blobs, Storage};

use crate::{
    BuildError, Digest, HashFunction, JobPath, Result,
    command::write_input,
    error::is_unsupported,
    expiring_cache::{ExpiringCache, MAX_ENTRY_COUNT},
    job_directory::{JobDirectory, KeptFile},
    run_blocking,
    shard::{ShardRef, allow_verification},
};

/// Keeps the files of large inputs after their jobs. A command can modify its inputs, so each later use verifies them.
pub struct InputCache {
    pub blobs: Blobs,
    files: ExpiringCache<Digest, CachedInput>,
}

struct CachedInput {
    /// The file that was fetched. It is copied for a job that finds no idle file.
    fetched_file: Arc<InputFile>,
    blake3_digest: Digest,
    /// The files of finished jobs.
    idle_files: Arc<Mutex<Vec<KeptFile>>>,
}

impl InputCache {
    pub fn new(node: &Node) -> Self {
        let config = BlobConfig { max_served_blobs: MAX_ENTRY_COUNT.get(), ..BlobConfig::default() };
        Self { blobs: Blobs::new(node, config), files: ExpiringCache::default() }
    }

    /// Writes the blob `digest` to the input file `path`. No write is in progress once this has returned.
    ///
    /// Returns false if only [`get`](crate::shard::Shard::get) can do so: `shard` or the scheduler runs release 0.3.0, or
    /// the shard's file has changed since it was verified.
    pub async fn fill_input(
        &self,
        directory: &Arc<JobDirectory>,
        path: &JobPath,
        digest: Digest,
        shard: &ShardRef,
    ) -> Result<bool> {
        loop {
            let (cell, mut has_fetched) = (self.files.get_cell(digest), false);
            let fetch_file = async || {
                has_fetched = true;
                self.fetch_file(directory, path, digest, shard).await
            };
            let input = match cell.get_or_try_init(fetch_file).await {
                Ok(input) => input,
                Err(FetchError::Unsupported) => return Ok(false),
                Err(FetchError::Failed(error)) => return Err(error),
            };
            if has_fetched || input.reuse_file(directory, path).await? {
                return directory.keep_input(path, Arc::downgrade(&input.idle_files)).await.map(|()| true);
            }
            self.files.remove_cell(&digest, &cell);
        }
    }

    /// Closes and removes the files that no job is reading or writing, which frees the disk space of those of finished jobs.
    pub fn release_files(&self) {
        self.files.clear();
        self.blobs.stop_serving();
    }

    async fn fetch_file(
        &self,
        directory: &JobDirectory,
        path: &JobPath,
        digest: Digest,
        shard: &ShardRef,
    ) -> Result<CachedInput, FetchError> {
        let blob = match allow_verification(shard, digest).share(digest).await {
            Err(error) if is_unsupported(&error) => return Err(FetchError::Unsupported),
            result => result.map_err(BuildError::from)?.map_err(|error| error.into_remote_read(digest))?,
        };
        let (path, _token) = (directory.resolve_path(path), directory.clone_token());
        let open_file = move || {
            // A cached copy that failed its verification can have been longer.
            write_input(&path, File::options().write(true).truncate(true), 0, &[])?;
            Ok(Arc::new(InputFile { reader: File::open(&path)?.into(), path, _token }))
        };
        let file = run_blocking(open_file).await?;
        let mut fetch = self.blobs.fetch(&blob).max_length(digest.size);
        if digest.function == HashFunction::Blake3 {
            fetch = fetch.expect_hash(digest.hash.into());
        }
        // A dropped job must not wait for a stalled disk.
        match fetch.allow_late_writes().write_to(file.clone()).await {
            Ok(description) if description.length == digest.size => {
                let blake3_digest =
                    Digest { function: HashFunction::Blake3, hash: *description.hash.as_bytes(), ..digest };
                Ok(CachedInput { fetched_file: file, blake3_digest, idle_files: Arc::default() })
            }
            Err(error) if error.is_transient() || matches!(error, BlobError::Io(_)) => {
                Err(BuildError::from(error).into())
            }
            _ => Err(FetchError::Unsupported),
        }
    }
}

impl CachedInput {
    /// Moves an idle file to `path`, or else copies the fetched one. Returns false if that has been modified.
    async fn reuse_file(&self, directory: &Arc<JobDirectory>, path: &JobPath) -> Result<bool> {
        let take_idle_file = || self.idle_files.lock().pop();
        while let Some(file) = take_idle_file() {
            if directory.adopt_input(path, file, self.blake3_digest).await {
                return Ok(true);
            }
        }
        let data = FileOptions::new().immutable(true).create_stream(self.fetched_file.reader.clone())?;
        match directory.fill_input(path, self.blake3_digest.verify_stream(data)).await {
            Err(BuildError::Unavailable(_)) => Ok(false),
            result => result.map(|()| true),
        }
    }
}

enum FetchError {
    Unsupported,
    Failed(BuildError),
}

impl From<BuildError> for FetchError {
    fn from(error: BuildError) -> Self {
        Self::Failed(error)
    }
}

/// It has no descriptor for writing, since Linux would refuse to run the file.
struct InputFile {
    path: PathBuf,
    reader: Arc<File>,
    /// Counts the file for its worker, like the directory of a job.
    _token: Arc<()>,
}

impl Storage for InputFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.reader.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        write_input(&self.path, File::options().write(true), offset, data)
    }
}
