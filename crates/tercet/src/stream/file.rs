//! Streams from and to files. The system calls run on the blocking pool, and use the stream's own chunks as buffers.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::buffer::spare_capacity;
use tokio::task::{JoinHandle, spawn_blocking};

use super::ByteStream;

/// Chunks that have arrived are written together, up to about this size.
const MAX_BATCH_BYTES: usize = 1024 * 1024;

pub(crate) struct FileReader {
    file: Arc<File>,
    read: Option<JoinHandle<io::Result<Vec<u8>>>>,
}

impl FileReader {
    pub(super) fn new(file: File) -> Self {
        Self { file: Arc::new(file), read: None }
    }

    /// Returns an empty buffer at the end of the file.
    pub(super) fn poll_read(&mut self, context: &mut Context<'_>, max_length: usize) -> Poll<io::Result<Vec<u8>>> {
        let read = self.read.get_or_insert_with(|| {
            let (file, mut buffer) = (self.file.clone(), Vec::with_capacity(max_length));
            spawn_blocking(move || {
                rustix::io::retry_on_intr(|| rustix::io::read(&file, spare_capacity(&mut buffer)))?;
                Ok(buffer)
            })
        });
        let result = ready!(Pin::new(read).poll(context));
        self.read = None;
        Poll::Ready(result?)
    }
}

pub(super) async fn write_stream(mut stream: ByteStream, mut file: File) -> io::Result<(File, u64)> {
    let mut length = 0;
    while let Some(chunk) = stream.chunk().await? {
        let (mut batch_bytes, mut batch) = (chunk.len(), vec![chunk]);
        while batch_bytes < MAX_BATCH_BYTES
            && let Poll::Ready(Some(chunk)) =
                std::future::poll_fn(|context| Poll::Ready(stream.poll_chunk(context))).await?
        {
            batch_bytes += chunk.len();
            batch.push(chunk);
        }
        length += batch_bytes as u64;
        file =
            spawn_blocking(move || batch.iter().try_for_each(|chunk| file.write_all(chunk)).map(|()| file)).await??;
    }
    Ok((file, length))
}

pub(super) async fn save_stream(stream: ByteStream, path: &Path) -> io::Result<u64> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().map_or_else(|| path.clone(), PathBuf::from);
    let (temporary_file, directory) = spawn_blocking(move || {
        // Like `File::create`, this leaves the mode to the umask.
        let file = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(&directory)?;
        io::Result::Ok((file, directory))
    })
    .await??;
    let (file, temporary_path) = temporary_file.into_parts();
    let (file, length) = write_stream(stream, file).await?;
    spawn_blocking(move || {
        file.sync_all()?;
        temporary_path.persist(&path).map_err(|error| add_path(error.error, &path))?;
        File::open(directory)?.sync_all().map(|()| length)
    })
    .await?
}

pub(super) fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{path:?}: {error}"))
}
