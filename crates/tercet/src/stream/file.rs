//! Reads the file of a stream. System calls that may block run on the blocking pool, with the chunks as their buffers.

use std::fs::{File, Metadata};
use std::io::{self, Seek, SeekFrom};
use std::panic::catch_unwind;
use std::path::Path;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::unix::pipe;

use super::blocking::spawn_job;
use super::buffer::{BufferAllocator, MIN_READ_BYTES, ReadBuffer};
use super::descriptor::OpenFile;
use super::file_check::FileCheck;
use super::peer_semaphore::Demand;
use crate::disk::{FileId, OpenFileId};

pub(crate) struct FileReader {
    handle: FileHandle,
    pub(super) expected_length: Option<u64>,
    is_regular: bool,
    /// Where to read next, in a regular file with a length. Its own position can be shared with other descriptors.
    offset: Option<u64>,
    /// The offset at which the stream ends, unless that is the end of the file.
    pub(super) end: Option<u64>,
    moves_position: bool,
    /// Present for a regular file that may change, until its end is read.
    check: Option<FileCheck>,
    allocator: BufferAllocator,
    read: Option<BoxFuture<'static, io::Result<(FileHandle, ReadBuffer, usize)>>>,
    end_check: Option<BoxFuture<'static, io::Result<()>>>,
    /// Present while a pipe, socket or terminal has nothing to read. It is never read, so its mode does not matter.
    readiness: Option<pipe::Receiver>,
    /// Cleared if the file system cannot read without blocking.
    supports_cached_reads: bool,
}

#[derive(Clone)]
enum FileHandle {
    Open(Arc<OpenFile>),
    /// The file is opened for each read while descriptors are scarce.
    Closed(Arc<ClosedFile>),
}

/// A [`FileId`] alone has no device.
type Identity = (OpenFileId, FileId);

struct ClosedFile {
    path: Arc<Path>,
    identity: Identity,
    demand: Demand,
}

impl FileReader {
    /// Reads any kind of file from its position to its end.
    pub(super) fn new(file: OpenFile, metadata: Option<Metadata>) -> Self {
        let metadata = metadata.filter(Metadata::is_file);
        match metadata.as_ref().and_then(|metadata| Some((metadata, (&*file).stream_position().ok()?))) {
            Some((metadata, start)) => Self {
                // A virtual file of length 0 may ignore offsets.
                offset: (metadata.len() > 0).then_some(start),
                moves_position: true,
                ..Self::for_range(file, metadata, start, None, false)
            },
            None => Self { is_regular: metadata.is_some(), ..Self::for_unseekable_file(file) },
        }
    }

    pub(super) fn for_range(
        file: OpenFile,
        metadata: &Metadata,
        start: u64,
        end: Option<u64>,
        is_immutable: bool,
    ) -> Self {
        Self {
            expected_length: end.unwrap_or(metadata.len()).checked_sub(start),
            is_regular: true,
            offset: Some(start),
            end,
            check: (!is_immutable).then(|| FileCheck::new(metadata, start, end)),
            ..Self::for_unseekable_file(file)
        }
    }

    fn for_unseekable_file(file: OpenFile) -> Self {
        Self {
            handle: FileHandle::Open(Arc::new(file)),
            expected_length: None,
            is_regular: false,
            offset: None,
            end: None,
            moves_position: false,
            check: None,
            allocator: BufferAllocator::default(),
            read: None,
            end_check: None,
            readiness: None,
            supports_cached_reads: true,
        }
    }

    /// Closes a regular file if descriptors are scarce. It is opened again at `path`, with a permit for `demand`.
    ///
    /// Returns false if it must stay open, as it does if nothing distinguishes it from a later file with its inode number.
    pub(super) fn release_descriptor(&mut self, path: Arc<Path>, metadata: &Metadata, demand: Demand) -> bool {
        let FileHandle::Open(file) = &self.handle else { return true };
        if file.is_spare() {
            return true;
        }
        let Some(id) = self.offset.and_then(|_| FileId::read(file).ok()).filter(|id| id.generation().is_some()) else {
            return false;
        };
        self.handle =
            FileHandle::Closed(Arc::new(ClosedFile { path, identity: (OpenFileId::new(metadata), id), demand }));
        self.moves_position = false;
        true
    }

    /// Whether it holds a descriptor that is outside every peer's share.
    pub(super) fn has_uncounted_descriptor(&self) -> bool {
        matches!(&self.handle, FileHandle::Open(file) if !file.has_permit())
    }

    pub(super) fn is_regular(&self) -> bool {
        self.is_regular
    }

    /// Returns an empty chunk at the end of the file.
    pub(super) fn poll_read(&mut self, context: &mut Context<'_>, max_length: usize) -> Poll<io::Result<Bytes>> {
        if self.end_check.is_none() {
            let chunk = match self.end.zip(self.offset).map(|(end, offset)| end - offset) {
                Some(0) => Bytes::new(),
                Some(remainder) => ready!(self.poll_chunk(context, remainder.min(max_length as u64) as usize))?,
                // A file under /proc/sys has the length 0, and ends after its first read however short that was.
                None if self.expected_length == Some(0) => {
                    ready!(self.poll_chunk(context, max_length.max(MIN_READ_BYTES)))?
                }
                None => ready!(self.poll_chunk(context, max_length))?,
            };
            self.advance_offset(chunk.len())?;
            if !chunk.is_empty() {
                self.check.iter_mut().for_each(|check| check.record_chunk(&chunk));
                return Poll::Ready(Ok(chunk));
            }
        }
        self.poll_end(context).map_ok(|()| Bytes::new())
    }

    /// Moves the file's position as a read would. If it is shared, the other user can have started at a wrong one.
    fn advance_offset(&mut self, length: usize) -> io::Result<()> {
        let Some(offset) = &mut self.offset else { return Ok(()) };
        *offset += length as u64;
        let (FileHandle::Open(file), true) = (&self.handle, self.moves_position) else { return Ok(()) };
        match (&***file).seek(SeekFrom::Current(length as i64))? {
            position if position == *offset => Ok(()),
            position => Err(io::Error::other(format!(
                "the file's position is {position} instead of {offset}, so a clone of its descriptor is in use; \
                open the file for each stream"
            ))),
        }
    }

    /// Fails if the file has changed other than by an append. The length of an unchanged file can be false.
    fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match (self.check.take(), &self.handle) {
            (Some(check), FileHandle::Open(file)) => {
                let metadata = file.metadata()?;
                if check.is_required(&metadata) && !check.try_verify_file(file, &metadata) {
                    self.end_check = Some(Box::pin(check.verify_file(file.clone())));
                }
            }
            (Some(check), FileHandle::Closed(closed)) => {
                let closed = closed.clone();
                // The task releases its permit also if the stream is not polled again.
                let verify_file = async move {
                    let file = closed.open().await?;
                    if check.is_required(&file.metadata()?) { check.verify_file(file.into()).await } else { Ok(()) }
                };
                let mut task = scopeguard::guard(tokio::spawn(verify_file), |task| task.abort());
                self.end_check = Some(Box::pin(async move { (&mut *task).await? }));
            }
            (None, _) => {}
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
                self.read.insert(Box::pin(self.handle.clone().read_at(buffer, self.offset)))
            }
        };
        let result = ready!(read.as_mut().poll(context));
        self.read = None;
        let (handle, buffer, length) = result?;
        self.handle = handle;
        Poll::Ready(Ok(self.allocator.create_chunk(buffer, length)))
    }

    /// A read that waited on the blocking pool would keep its thread, and would outlive a dropped stream and take its bytes.
    fn poll_readable(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let FileHandle::Open(file) = &self.handle {
            if let Some(readiness) = &self.readiness {
                ready!(readiness.poll_read_ready(context))?;
            }
            let file: &File = file;
            let mut descriptors = [PollFd::new(file, PollFlags::IN)];
            let is_readable = rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))? > 0;
            // Tokio panics in a runtime without I/O.
            let register_file = || catch_unwind(|| pipe::Receiver::from_file_unchecked(file.try_clone()?)).ok()?.ok();
            self.readiness = if is_readable { None } else { register_file() };
            if self.readiness.is_none() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }

    fn try_read(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let (FileHandle::Open(file), true) = (&self.handle, self.supports_cached_reads) else { return None };
        match read_cached_bytes(file, buffer, self.offset) {
            // Linux 5.9 and 5.10 can return no bytes before the end of the file.
            Ok(0) => {
                let offset = self.offset.or_else(|| (&***file).stream_position().ok())?;
                (offset == file.metadata().ok()?.len()).then_some(0)
            }
            Ok(length) => Some(length),
            Err(error) => {
                self.supports_cached_reads = error.kind() == io::ErrorKind::WouldBlock;
                None
            }
        }
    }
}

impl FileHandle {
    /// Returns the handle for the next read, `buffer`, and the number of bytes read.
    async fn read_at(self, mut buffer: ReadBuffer, offset: Option<u64>) -> io::Result<(Self, ReadBuffer, usize)> {
        let file = match &self {
            Self::Open(file) => file.clone(),
            Self::Closed(file) => file.open().await?.into(),
        };
        let read_file = move || {
            let length = rustix::io::retry_on_intr(|| match offset {
                Some(offset) => rustix::io::pread(&**file, buffer.as_mut(), offset),
                None => rustix::io::read(&**file, buffer.as_mut()),
            })?;
            Ok((
                if matches!(self, Self::Closed(_)) && file.is_spare() { Self::Open(file) } else { self },
                buffer,
                length,
            ))
        };
        spawn_job(read_file)?.await?
    }
}

impl ClosedFile {
    async fn open(&self) -> io::Result<OpenFile> {
        let open_file = async {
            let (file, metadata) = OpenFile::reopen_path(self.demand, self.path.clone()).await?;
            match (OpenFileId::new(&metadata), FileId::read(&file)?) == self.identity {
                true => Ok(file),
                false => Err(io::Error::other("the file was replaced while its stream had no descriptor")),
            }
        };
        open_file.await.map_err(|error| add_path(error, &self.path))
    }
}

/// Reads from the page cache on the calling thread, whose CPU cache then holds the bytes for their encryption.
#[cfg(target_os = "linux")]
pub(super) fn read_cached_bytes(file: &File, buffer: &mut [u8], offset: Option<u64>) -> io::Result<usize> {
    use rustix::io::{ReadWriteFlags, preadv2};
    const CURRENT_POSITION: u64 = u64::MAX;
    Ok(preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset.unwrap_or(CURRENT_POSITION), ReadWriteFlags::NOWAIT)?)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_cached_bytes(_: &File, _: &mut [u8], _: Option<u64>) -> io::Result<usize> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(super) fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{path:?}: {error}"))
}
