//! A worker's large inputs. It fetches each once, from its shard and from other workers, and serves it to those.

use std::{fs::File, io, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use tercet::{FileOptions, Node};
use tercet_blob::{BlobConfig, BlobError, Blobs, Storage};

use crate::{
    BuildError, Digest, HashFunction, JobPath, Result,
    command::write_input,
    error::is_unsupported,
    expiring_cache::{ExpiringCache, MAX_ENTRY_COUNT},
    job_directory::JobDirectory,
    run_blocking,
    shard::{ShardRef, allow_verification},
};

/// Keeps the file of the job that has fetched an input open, also after that job's directory is removed.
///
/// That job's command can modify it, so each later use verifies it.
pub struct InputCache {
    pub blobs: Blobs,
    /// Each file has its BLAKE3 digest.
    files: ExpiringCache<Digest, (Arc<InputFile>, Digest)>,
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
            let (file, blake3_digest) = match cell.get_or_try_init(fetch_file).await {
                Ok(_) if has_fetched => return Ok(true),
                Ok(entry) => entry,
                Err(FetchError::Unsupported) => return Ok(false),
                Err(FetchError::Failed(error)) => return Err(error),
            };
            let data = FileOptions::new().immutable(true).create_stream(file.reader.clone())?;
            match directory.fill_input(path, blake3_digest.verify_stream(data)).await {
                Err(BuildError::Unavailable(_)) => self.files.remove_cell(&digest, &cell),
                result => return result.map(|()| true),
            }
        }
    }

    /// Closes the files that no job is reading or writing, which frees the disk space of those of finished jobs.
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
    ) -> Result<(Arc<InputFile>, Digest), FetchError> {
        let blob = match allow_verification(shard, digest).share(digest).await {
            Err(error) if is_unsupported(&error) => return Err(FetchError::Unsupported),
            result => result.map_err(BuildError::from)?.map_err(BuildError::into_remote)?,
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
        match fetch.write_to(file.clone()).await {
            Ok(description) if description.length == digest.size => {
                Ok((file, Digest { function: HashFunction::Blake3, hash: *description.hash.as_bytes(), ..digest }))
            }
            Err(error) if error.is_transient() || matches!(error, BlobError::Io(_)) => {
                Err(BuildError::from(error).into())
            }
            _ => Err(FetchError::Unsupported),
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
