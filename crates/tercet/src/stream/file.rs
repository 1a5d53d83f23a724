//! Streams from and to files. System calls that may block run on the blocking pool, with the chunks as their buffers.

use std::fs::{File, Metadata};
use std::io::{self, Seek, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::panic::catch_unwind;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::unix::pipe;
use tokio::task::JoinHandle;

use super::ByteStream;
use super::blocking::{Cancellation, run_job, spawn_job};
use super::buffer::{BufferAllocator, MIN_READ_BYTES, ReadBuffer};

/// Each job of the blocking pool costs two switches of threads, so a write takes up to about this much.
const MAX_BATCH_BYTES: usize = 1024 * 1024;
const MAX_PREFIX_BYTES: usize = 512;

pub(crate) struct FileReader {
    file: Arc<File>,
    pub(super) expected_length: Option<u64>,
    /// Present for a regular file.
    initial_version: Option<Version>,
    /// The first bytes of a regular file, by which an append is told from a rewrite.
    prefix: Vec<u8>,
    allocator: BufferAllocator,
    read: Option<JoinHandle<io::Result<(ReadBuffer, usize)>>>,
    end_check: Option<JoinHandle<io::Result<()>>>,
    /// Present while a pipe, socket or terminal has nothing to read. It is never read, so its mode does not matter.
    readiness: Option<pipe::Receiver>,
    /// Cleared if the file system cannot read without blocking.
    supports_cached_reads: bool,
}

/// Times are in seconds and nanoseconds.
#[derive(Clone, Copy, PartialEq)]
struct Version {
    length: u64,
    modified_at: (i64, i64),
    /// A writer cannot restore this time, but a rename or a `chmod` advances it too.
    changed_at: (i64, i64),
}

impl FileReader {
    pub(super) fn new(mut file: File) -> Self {
        let initial_version = file.metadata().ok().filter(Metadata::is_file).as_ref().map(get_version);
        let expected_length =
            initial_version.and_then(|version| version.length.checked_sub(file.stream_position().ok()?));
        Self {
            file: Arc::new(file),
            expected_length,
            initial_version,
            prefix: Vec::new(),
            allocator: BufferAllocator::default(),
            read: None,
            end_check: None,
            readiness: None,
            supports_cached_reads: true,
        }
    }

    /// Returns an empty chunk at the end of the file.
    pub(super) fn poll_read(&mut self, context: &mut Context<'_>, max_length: usize) -> Poll<io::Result<Bytes>> {
        // A file under /proc/sys has the length 0, and ends after its first read however short that was.
        let max_length = if self.expected_length == Some(0) { max_length.max(MIN_READ_BYTES) } else { max_length };
        let chunk = if self.end_check.is_some() { Bytes::new() } else { ready!(self.poll_chunk(context, max_length))? };
        if chunk.is_empty() {
            ready!(self.poll_end(context))?;
        } else if self.is_regular() {
            self.prefix.extend_from_slice(&chunk[..chunk.len().min(MAX_PREFIX_BYTES - self.prefix.len())]);
        }
        Poll::Ready(Ok(chunk))
    }

    /// Fails if the file has changed other than by an append. The length of an unchanged file can be false.
    fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let end_check = match (&mut self.end_check, self.initial_version) {
            (Some(end_check), _) => end_check,
            (None, Some(version)) if version != get_version(&self.file.metadata()?) => {
                let (file, prefix) = (self.file.clone(), std::mem::take(&mut self.prefix));
                let prefix_offset = self.expected_length.map(|expected_length| version.length - expected_length);
                self.end_check.insert(spawn_job(move || check_append(&file, version, &prefix, prefix_offset))?)
            }
            _ => return Poll::Ready(Ok(())),
        };
        Pin::new(end_check).poll(context)?
    }

    fn poll_chunk(&mut self, context: &mut Context<'_>, max_length: usize) -> Poll<io::Result<Bytes>> {
        if self.read.is_none() && !self.is_regular() {
            ready!(self.poll_readable(context))?;
        }
        let read = match &mut self.read {
            Some(read) => read,
            None => {
                let mut buffer = self.allocator.allocate_buffer(max_length);
                if let Some(length) = self.try_read(buffer.as_mut()) {
                    return Poll::Ready(Ok(self.allocator.create_chunk(buffer, length)));
                }
                let file = self.file.clone();
                self.read.insert(spawn_job(move || {
                    let length = rustix::io::retry_on_intr(|| rustix::io::read(&file, buffer.as_mut()))?;
                    Ok((buffer, length))
                })?)
            }
        };
        let result = ready!(Pin::new(read).poll(context));
        self.read = None;
        Poll::Ready(result?.map(|(buffer, length)| self.allocator.create_chunk(buffer, length)))
    }

    pub(super) fn is_regular(&self) -> bool {
        self.initial_version.is_some()
    }

    /// A read that waited on the blocking pool would keep its thread, and would outlive a dropped stream and take its bytes.
    fn poll_readable(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            if let Some(readiness) = &self.readiness {
                ready!(readiness.poll_read_ready(context))?;
            }
            let mut descriptors = [PollFd::new(&self.file, PollFlags::IN)];
            let is_readable = rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))? > 0;
            // Tokio panics in a runtime without I/O.
            let register_file =
                || catch_unwind(|| pipe::Receiver::from_file_unchecked(self.file.try_clone()?)).ok()?.ok();
            self.readiness = if is_readable { None } else { register_file() };
            if self.readiness.is_none() {
                return Poll::Ready(Ok(()));
            }
        }
    }

    fn try_read(&mut self, buffer: &mut [u8]) -> Option<usize> {
        match self.supports_cached_reads.then(|| read_cached_bytes(&self.file, buffer))? {
            // Linux 5.9 and 5.10 can return no bytes before the end of the file.
            Ok(0) => (self.file.stream_position().ok()? == self.file.metadata().ok()?.len()).then_some(0),
            Ok(length) => Some(length),
            Err(error) => {
                self.supports_cached_reads = error.kind() == io::ErrorKind::WouldBlock;
                None
            }
        }
    }
}

/// Fails unless a changed `file` still has its `prefix`, and is unmodified or has grown and was read beyond its initial end.
fn check_append(mut file: &File, initial: Version, prefix: &[u8], prefix_offset: Option<u64>) -> io::Result<()> {
    let position = file.stream_position()?;
    // A write changes the modification time before the length. It holds the inode's lock, which most file systems take to
    // seek data, and XFS to read.
    _ = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(position));
    file.seek(io::SeekFrom::Start(position))?;
    file.read_at(&mut [0], 0)?;
    let (Version { length, modified_at, .. }, initial_length) = (get_version(&file.metadata()?), initial.length);
    let is_unmodified = (length, modified_at) == (initial_length, initial.modified_at) && position >= length;
    let has_grown = length > initial_length && (initial_length..=length).contains(&position);
    let mut current_prefix = vec![0; prefix.len()];
    let has_prefix = |offset| file.read_exact_at(&mut current_prefix, offset).is_ok() && current_prefix == prefix;
    if (is_unmodified || has_grown) && prefix_offset.is_none_or(has_prefix) {
        return Ok(());
    }
    let message = format!(
        "the file of initially {initial_length} bytes was truncated or rewritten; it was read up to offset {position}"
    );
    Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
}

fn get_version(metadata: &Metadata) -> Version {
    let (modified_at, changed_at) =
        ((metadata.mtime(), metadata.mtime_nsec()), (metadata.ctime(), metadata.ctime_nsec()));
    Version { length: metadata.len(), modified_at, changed_at }
}

/// Reads from the page cache on the calling thread, whose CPU cache then holds the bytes for their encryption.
#[cfg(target_os = "linux")]
fn read_cached_bytes(file: &File, buffer: &mut [u8]) -> io::Result<usize> {
    use rustix::io::{ReadWriteFlags, preadv2};
    const CURRENT_POSITION: u64 = u64::MAX;
    Ok(preadv2(file, &mut [io::IoSliceMut::new(buffer)], CURRENT_POSITION, ReadWriteFlags::NOWAIT)?)
}

#[cfg(not(target_os = "linux"))]
fn read_cached_bytes(_: &File, _: &mut [u8]) -> io::Result<usize> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Unless `is_shared`, nobody reads `file` after a drop of the future, which then does not wait for a write.
pub(super) async fn write_stream(mut stream: ByteStream, mut file: File, is_shared: bool) -> io::Result<(File, u64)> {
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
        file = run_job(move |cancellation| write_batch(&file, &batch, is_shared, cancellation).map(|()| file)).await?;
    }
    Ok((file, length))
}

fn write_batch(mut file: &File, batch: &[Bytes], is_shared: bool, cancellation: &Cancellation) -> io::Result<()> {
    // A drop must not wait for the reader of a pipe.
    let is_shared_file = is_shared && file.metadata().is_ok_and(|metadata| metadata.is_file());
    batch.iter().flat_map(|chunk| chunk.chunks(MAX_BATCH_BYTES)).try_for_each(|bytes| match is_shared_file {
        true => cancellation.run_effect(|| file.write_all(bytes)),
        false => cancellation.check_active().and_then(|()| file.write_all(bytes)),
    })
}

pub(super) fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{path:?}: {error}"))
}
