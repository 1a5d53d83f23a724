//! Streams from and to files. System calls that may block run on the blocking pool, with the chunks as their buffers.

use std::fs::{File, Metadata};
use std::future::poll_fn;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::unix::fs::FileTypeExt;
use std::panic::catch_unwind;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use tokio::net::unix::pipe;
use tokio::task::JoinHandle;

use super::ByteStream;
use super::blocking::{Cancellation, run_job, spawn_job};
use super::buffer::{BufferAllocator, MIN_READ_BYTES, ReadBuffer};
use super::file_check::FileCheck;
use super::relay::{REPORT_INTERVAL, Relay, Upstream};

/// Each job of the blocking pool costs two switches of threads, so a write takes up to about this much.
const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// A pipe that is writable takes this much without blocking.
const PIPE_WRITE_BYTES: usize = 4096;

pub(crate) struct FileReader {
    file: Arc<File>,
    pub(super) expected_length: Option<u64>,
    is_regular: bool,
    /// Where to read next, in a regular file with a length. Its own position can be shared with other descriptors.
    offset: Option<u64>,
    /// Present for a regular file, until its end is read.
    check: Option<FileCheck>,
    allocator: BufferAllocator,
    read: Option<JoinHandle<io::Result<(ReadBuffer, usize)>>>,
    end_check: Option<BoxFuture<'static, io::Result<()>>>,
    /// Present while a pipe, socket or terminal has nothing to read. It is never read, so its mode does not matter.
    readiness: Option<pipe::Receiver>,
    /// Cleared if the file system cannot read without blocking.
    supports_cached_reads: bool,
}

impl FileReader {
    pub(super) fn new(mut file: File) -> Self {
        let metadata = file.metadata().ok().filter(Metadata::is_file);
        let start = metadata.as_ref().and_then(|metadata| Some((metadata, file.stream_position().ok()?)));
        Self {
            expected_length: start.and_then(|(metadata, offset)| metadata.len().checked_sub(offset)),
            is_regular: metadata.is_some(),
            // A virtual file of length 0 may ignore offsets.
            offset: start.and_then(|(metadata, offset)| (metadata.len() > 0).then_some(offset)),
            check: start.map(|(metadata, offset)| FileCheck::new(&file, metadata, offset, SystemTime::now())),
            file: Arc::new(file),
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
        if self.end_check.is_none() {
            self.advance_offset(chunk.len())?;
        }
        if chunk.is_empty() {
            ready!(self.poll_end(context))?;
        } else if let Some(check) = &mut self.check {
            check.record_chunk(&chunk);
        }
        Poll::Ready(Ok(chunk))
    }

    /// Moves the file's position as a read would. If it is shared, the other user can have started at a wrong one.
    fn advance_offset(&mut self, length: usize) -> io::Result<()> {
        let Some(offset) = &mut self.offset else { return Ok(()) };
        *offset += length as u64;
        match (&*self.file).seek(SeekFrom::Current(length as i64))? {
            position if position == *offset => Ok(()),
            position => Err(io::Error::other(format!(
                "the file's position is {position} instead of {offset}, so a clone of its descriptor is in use; \
                open the file for each stream"
            ))),
        }
    }

    /// Fails if the file has changed other than by an append. The length of an unchanged file can be false.
    fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Some(check) = self.check.take()
            && check.is_required(&self.file.metadata()?)
        {
            self.end_check = Some(Box::pin(check.verify_file(self.file.clone())));
        }
        self.end_check.as_mut().map_or(Poll::Ready(Ok(())), |end_check| end_check.as_mut().poll(context))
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
                let (file, offset) = (self.file.clone(), self.offset);
                self.read.insert(spawn_job(move || {
                    let length = rustix::io::retry_on_intr(|| match offset {
                        Some(offset) => rustix::io::pread(&file, buffer.as_mut(), offset),
                        None => rustix::io::read(&file, buffer.as_mut()),
                    })?;
                    Ok((buffer, length))
                })?)
            }
        };
        let result = ready!(Pin::new(read).poll(context));
        self.read = None;
        Poll::Ready(result?.map(|(buffer, length)| self.allocator.create_chunk(buffer, length)))
    }

    pub(super) fn is_regular(&self) -> bool {
        self.is_regular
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
        match self.supports_cached_reads.then(|| read_cached_bytes(&self.file, buffer, self.offset))? {
            // Linux 5.9 and 5.10 can return no bytes before the end of the file.
            Ok(0) => {
                let offset = self.offset.or_else(|| self.file.stream_position().ok())?;
                (offset == self.file.metadata().ok()?.len()).then_some(0)
            }
            Ok(length) => Some(length),
            Err(error) => {
                self.supports_cached_reads = error.kind() == io::ErrorKind::WouldBlock;
                None
            }
        }
    }
}

/// Reads from the page cache on the calling thread, whose CPU cache then holds the bytes for their encryption.
#[cfg(target_os = "linux")]
fn read_cached_bytes(file: &File, buffer: &mut [u8], offset: Option<u64>) -> io::Result<usize> {
    use rustix::io::{ReadWriteFlags, preadv2};
    const CURRENT_POSITION: u64 = u64::MAX;
    Ok(preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset.unwrap_or(CURRENT_POSITION), ReadWriteFlags::NOWAIT)?)
}

#[cfg(not(target_os = "linux"))]
fn read_cached_bytes(_: &File, _: &mut [u8], _: Option<u64>) -> io::Result<usize> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Unless `is_shared`, nobody reads `file` after a drop of the future, which then does not wait for a write.
pub(super) async fn write_stream(mut stream: ByteStream, mut file: File, is_shared: bool) -> io::Result<(File, u64)> {
    let (mut length, mut relay) = (0, Relay::default());
    while let Some(chunk) = poll_fn(|context| relay.observe_source(|| stream.poll_chunk(context))).await? {
        let (mut batch_bytes, mut batch) = (chunk.len(), vec![chunk]);
        while batch_bytes < MAX_BATCH_BYTES
            && let Poll::Ready(Some(chunk)) =
                poll_fn(|context| Poll::Ready(relay.observe_source(|| stream.poll_chunk(context)))).await?
        {
            batch_bytes += chunk.len();
            batch.push(chunk);
        }
        length += batch_bytes as u64;
        let upstreams = relay.list_upstreams();
        let job = run_job(move |cancellation| {
            match !is_shared || file.metadata().is_ok_and(|metadata| metadata.is_file()) {
                true => write_to_regular_file(&file, &batch, is_shared, cancellation)?,
                false => write_to_pipe(&file, &batch, &upstreams, cancellation)?,
            }
            Ok(file)
        });
        file = job.await?;
    }
    Ok((file, length))
}

fn write_to_regular_file(
    mut file: &File,
    batch: &[Bytes],
    is_shared: bool,
    cancellation: &Cancellation,
) -> io::Result<()> {
    batch.iter().flat_map(|chunk| chunk.chunks(MAX_BATCH_BYTES)).try_for_each(|bytes| match is_shared {
        true => cancellation.run_effect(|| file.write_all(bytes)),
        false => cancellation.check_active().and_then(|()| file.write_all(bytes)),
    })
}

/// Also for a socket or device. The progress of its reader counts for `upstreams`, and a drop does not wait for that reader.
fn write_to_pipe(
    mut file: &File,
    batch: &[Bytes],
    upstreams: &[Upstream],
    cancellation: &Cancellation,
) -> io::Result<()> {
    let timeout = Timespec::try_from(REPORT_INTERVAL).map_err(io::Error::other)?;
    // Some devices are never reported as writable, nor is the read end of a pipe.
    let can_poll =
        file.metadata()?.file_type().is_fifo() && fcntl_getfl(file)?.intersects(OFlags::WRONLY | OFlags::RDWR);
    let (mut reported_at, mut unread_bytes) = (Instant::now(), None);
    let mut parts = batch.iter().flat_map(|chunk| chunk.chunks(PIPE_WRITE_BYTES)).peekable();
    while parts.peek().is_some() {
        let is_writable = !can_poll
            || rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(file, PollFlags::OUT)], Some(&timeout)))? > 0;
        cancellation.check_active()?;
        let has_progress = match parts.next_if(|_| is_writable) {
            Some(bytes) => file.write_all(bytes).map(|()| true)?,
            // A pipe becomes writable only once a whole page was read.
            None => std::mem::replace(&mut unread_bytes, rustix::io::ioctl_fionread(file).ok()) != unread_bytes,
        };
        if has_progress && reported_at.elapsed() >= REPORT_INTERVAL {
            reported_at = Instant::now();
            upstreams.iter().for_each(|upstream| _ = upstream.record_progress(Duration::ZERO));
        }
    }
    Ok(())
}

pub(super) fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{path:?}: {error}"))
}
