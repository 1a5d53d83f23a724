//! Writes a stream to a file, on the blocking pool.

use std::collections::VecDeque;
use std::fs::File;
use std::future::poll_fn;
use std::io::{self, IoSlice, Write};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{OFlags, fcntl_getfl};

use super::ByteStream;
use super::blocking::{Cancellation, run_disk_job, run_job};
use super::disk_queue::start_wait;
use super::relay::{REPORT_INTERVAL, Relay, Upstream};
use super::writeback::Writeback;
use crate::NodeId;
use crate::disk::DurableFile;

/// Each job of the blocking pool costs two switches of threads, so a write takes up to this much.
const MAX_BATCH_BYTES: usize = 1024 * 1024;
/// A pipe that is writable takes this much without blocking.
const PIPE_WRITE_BYTES: usize = 4096;

pub(super) struct FileWriter {
    pub file: Arc<DurableFile>,
    /// If false, nobody reads `file` after a drop of the future, which then does not wait for a write.
    pub is_shared: bool,
    /// If true, at most about 1 MiB is left for the caller to synchronize.
    pub is_durable: bool,
    /// Who is charged for the threads, unless the stream's bytes come from another peer.
    pub peer: Option<NodeId>,
}

impl FileWriter {
    /// Also synchronizes the rest of a durable file. Returns the file and the number of bytes written.
    pub(super) async fn write_and_return_file(mut self, stream: ByteStream) -> io::Result<(File, u64)> {
        let (length, _wait) = self.write_stream(stream).await?;
        if self.is_durable {
            let file = self.file.clone();
            run_disk_job(self.peer, move |_| file.sync_all()).await?;
        }
        let file = Arc::into_inner(self.file).and_then(DurableFile::into_file);
        Ok((file.expect("every job that shared the file has returned"), length))
    }

    /// Returns the number of bytes written, and a guard that keeps the stream in the disk's queue during the commit.
    pub(super) async fn write_stream(&mut self, mut stream: ByteStream) -> io::Result<(u64, impl Send + use<>)> {
        let (mut length, mut relay, is_shared) = (0, Relay::new(self.is_durable), self.is_shared);
        let metadata = self.file.metadata()?;
        let (is_regular, device) = (metadata.is_file(), metadata.dev());
        let mut writeback = (self.is_durable && is_regular).then(|| Writeback::new(self.file.clone()));
        while let Some(batch) = read_batch(&mut stream, &mut relay).await? {
            let batch_bytes = batch.iter().map(|chunk| chunk.len() as u64).sum();
            length += batch_bytes;
            let (file, upstreams) = (self.file.clone(), relay.list_upstreams());
            self.peer = upstreams.iter().find_map(Upstream::find_caller).map(|caller| caller.peer).or(self.peer);
            if !is_regular {
                run_job(move |cancellation| write_to_pipe(&file, &batch, &upstreams, cancellation)).await?;
                continue;
            }
            let _wait = start_wait(device, upstreams);
            if let Some(writeback) = &mut writeback {
                writeback.reserve_bytes(batch_bytes, self.peer).await?;
            }
            let write_batch = move |cancellation: &Cancellation| match is_shared {
                true => cancellation.run_effect(|| file.modify(|file| write_to_regular_file(file, &batch))),
                false => file.modify(|file| write_to_regular_file(file, &batch)),
            };
            run_disk_job(self.peer, write_batch).await?;
        }
        let wait = start_wait(device, relay.list_upstreams());
        if let Some(writeback) = writeback {
            writeback.finish(self.peer).await?;
        }
        Ok((length, (wait, relay)))
    }
}

/// Waits for one chunk, and adds those that are ready, up to `MAX_BATCH_BYTES`. Returns `None` at the end of `stream`.
async fn read_batch(stream: &mut ByteStream, relay: &mut Relay) -> io::Result<Option<Vec<Bytes>>> {
    let (mut batch, mut free_bytes) = (Vec::new(), MAX_BATCH_BYTES);
    poll_fn(|context| {
        while free_bytes > 0 {
            match relay.observe_source(|| stream.poll_chunk(context))? {
                Poll::Ready(Some(mut chunk)) => {
                    stream.0.unread = chunk.split_off(chunk.len().min(free_bytes));
                    free_bytes -= chunk.len();
                    batch.push(chunk);
                }
                Poll::Ready(None) => return Poll::Ready(io::Result::Ok(())),
                Poll::Pending => break,
            }
        }
        // The source goes on after the received stream that has ended.
        relay.close_ended_stream();
        if batch.is_empty() { Poll::Pending } else { Poll::Ready(Ok(())) }
    })
    .await?;
    Ok((!batch.is_empty()).then_some(batch))
}

/// One system call lets the file system allocate its pages in large units.
fn write_to_regular_file(mut file: &File, batch: &[Bytes]) -> io::Result<()> {
    let mut slices = Vec::from_iter(batch.iter().map(|chunk| IoSlice::new(chunk)));
    let mut slices = &mut slices[..];
    while !slices.is_empty() {
        match file.write_vectored(slices) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(length) => IoSlice::advance_slices(&mut slices, length),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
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
    let mut chunks = VecDeque::from_iter(batch.iter().map(|chunk| &chunk[..]));
    while let Some(chunk) = chunks.front_mut() {
        let is_writable = !can_poll
            || rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(file, PollFlags::OUT)], Some(&timeout)))? > 0;
        cancellation.check_active()?;
        let has_progress = if is_writable {
            let length = chunk.len().min(if can_poll { count_free_bytes(file)? } else { PIPE_WRITE_BYTES });
            file.write_all(&chunk[..length])?;
            *chunk = &chunk[length..];
            chunks.pop_front_if(|chunk| chunk.is_empty());
            true
        } else {
            // A pipe becomes writable only once a whole page was read.
            std::mem::replace(&mut unread_bytes, rustix::io::ioctl_fionread(file).ok()) != unread_bytes
        };
        if has_progress && reported_at.elapsed() >= REPORT_INTERVAL {
            reported_at = Instant::now();
            upstreams.iter().for_each(|upstream| _ = upstream.record_progress(Duration::ZERO));
        }
    }
    Ok(())
}

/// Returns how many bytes a writable pipe takes without blocking.
#[cfg(target_os = "linux")]
fn count_free_bytes(pipe: &File) -> io::Result<usize> {
    // Two adjacent pages hold more than one page of bytes, except the first, which may be partly read.
    let used_bytes = match rustix::io::ioctl_fionread(pipe)? as usize {
        0 => 0,
        unread_bytes => 2 * unread_bytes + 2 * rustix::param::page_size(),
    };
    let free_bytes = rustix::pipe::fcntl_getpipe_size(pipe)?.saturating_sub(used_bytes);
    Ok((free_bytes - free_bytes % PIPE_WRITE_BYTES).max(PIPE_WRITE_BYTES))
}

#[cfg(not(target_os = "linux"))]
fn count_free_bytes(_: &File) -> io::Result<usize> {
    Ok(PIPE_WRITE_BYTES)
}
