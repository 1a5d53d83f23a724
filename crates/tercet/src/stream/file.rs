//! Streams from and to files. System calls that may block run on the blocking pool, with the chunks as their buffers.

use std::fs::{File, Permissions};
use std::io::{self, Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::buffer::spare_capacity;
use tokio::task::{JoinHandle, spawn_blocking};

use super::ByteStream;
use super::source::MAX_READ_BYTES;

/// Each job of the blocking pool costs two switches of threads, so it moves up to about this much.
const MAX_BATCH_BYTES: usize = 1024 * 1024;

pub(crate) struct FileReader {
    file: Arc<File>,
    read: Option<JoinHandle<io::Result<Vec<u8>>>>,
    /// Cleared if the file system cannot read without blocking.
    supports_cached_reads: bool,
}

impl FileReader {
    pub(super) fn new(file: File) -> Self {
        Self { file: Arc::new(file), read: None, supports_cached_reads: true }
    }

    /// Returns an empty buffer at the end of the file.
    pub(super) fn poll_read(&mut self, context: &mut Context<'_>, max_length: usize) -> Poll<io::Result<Vec<u8>>> {
        if self.read.is_none() && self.supports_cached_reads {
            match read_cached_bytes(&self.file, max_length.min(MAX_READ_BYTES)) {
                // Linux 5.9 and 5.10 can return no bytes before the end of the file.
                Ok(buffer) if buffer.is_empty() && !is_at_end(&self.file).unwrap_or(false) => {}
                Ok(buffer) => return Poll::Ready(Ok(buffer)),
                Err(error) => self.supports_cached_reads = error.kind() == io::ErrorKind::WouldBlock,
            }
        }
        let read = self.read.get_or_insert_with(|| {
            let (file, mut buffer) = (self.file.clone(), Vec::with_capacity(max_length.min(MAX_BATCH_BYTES)));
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

fn is_at_end(mut file: &File) -> io::Result<bool> {
    Ok(file.stream_position()? == file.metadata()?.len())
}

/// Reads from the page cache on the calling thread, whose CPU cache then holds the bytes for their encryption.
#[cfg(target_os = "linux")]
fn read_cached_bytes(file: &File, max_length: usize) -> io::Result<Vec<u8>> {
    use rustix::io::{ReadWriteFlags, preadv2};
    const CURRENT_POSITION: u64 = u64::MAX;
    let mut buffer = vec![0; max_length];
    let length = preadv2(file, &mut [io::IoSliceMut::new(&mut buffer)], CURRENT_POSITION, ReadWriteFlags::NOWAIT)?;
    buffer.truncate(length);
    Ok(buffer)
}

#[cfg(not(target_os = "linux"))]
fn read_cached_bytes(_: &File, _: usize) -> io::Result<Vec<u8>> {
    Err(io::ErrorKind::Unsupported.into())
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
