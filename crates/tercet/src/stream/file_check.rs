//! Checks that the bytes that were read from a regular file all belong to one version of it.

use std::fs::{File, Metadata};
use std::hash::Hasher;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::blocking::run_job;
use super::descriptor::OpenFile;
use super::relay::record_source_progress;

/// One job of the blocking pool reads this much.
const STEP_BYTES: u64 = 1024 * 1024;
/// No account includes this buffer, so it exists only while its job runs.
const BUFFER_BYTES: usize = 64 * 1024;

pub(super) struct FileCheck {
    initial_version: Version,
    /// The offset up to which the file must be read, unless that is its end.
    end: Option<u64>,
    /// The offsets of the bytes that `hasher` has received.
    range: Range<u64>,
    hasher: XxHash3_64,
    chunk_count: u64,
}

/// Times are in seconds and nanoseconds.
#[derive(Clone, Copy, PartialEq)]
struct Version {
    length: u64,
    modified_at: (i64, i64),
    /// A writer cannot restore this time, but a rename, a link or a `chmod` advances it too.
    changed_at: (i64, i64),
}

impl FileCheck {
    /// `start` is the offset of the first read.
    pub(super) fn new(metadata: &Metadata, start: u64, end: Option<u64>) -> Self {
        Self {
            initial_version: get_version(metadata),
            end,
            range: start..start,
            hasher: XxHash3_64::new(),
            chunk_count: 0,
        }
    }

    pub(super) fn record_chunk(&mut self, chunk: &[u8]) {
        self.hasher.write(chunk);
        self.range.end += chunk.len() as u64;
        self.chunk_count += 1;
    }

    /// Whether the file can have changed between two reads. Its times do not show a write through `mmap`.
    pub(super) fn is_required(&self, metadata: &Metadata) -> bool {
        // A file under /proc or /sys has a false length, and other content at each read.
        let has_true_length = self.range.end == self.end.unwrap_or(self.initial_version.length);
        get_version(metadata) != self.initial_version || (has_true_length && self.chunk_count > 1)
    }

    /// Fails unless `file` still has the bytes that were read, and is unmodified or was only appended to.
    pub(super) async fn verify_file(self, file: Arc<OpenFile>) -> io::Result<()> {
        let Self { initial_version, end, range, hasher, .. } = self;
        let (shared_file, offset) = (file.clone(), range.end);
        let check_version = move |_: &_| {
            let is_valid = || Ok(initial_version.is_continued_by(get_version(&shared_file.metadata()?), offset, end));
            check_between_writes(is_valid, || wait_for_write(&shared_file))
        };
        if run_job(check_version).await? && hash_range(file, range.clone()).await? == Some(hasher.finish()) {
            return Ok(());
        }
        let (length, offset) = (initial_version.length, range.end);
        let message = format!(
            "the file of initially {length} bytes was truncated or rewritten; it was read up to offset {offset}"
        );
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
    }
}

impl Version {
    /// Whether `later` is unmodified or longer, and the reads up to `offset` have reached `end` or the initial length.
    fn is_continued_by(self, later: Self, offset: u64, end: Option<u64>) -> bool {
        let is_unmodified = (later.length, later.modified_at) == (self.length, self.modified_at);
        offset >= end.unwrap_or(self.length)
            && (is_unmodified || (later.length > self.length && offset <= later.length))
    }
}

/// An append changes the modification time before the length, so `is_valid` is false while the first one is under way.
fn check_between_writes(
    is_valid: impl Fn() -> io::Result<bool>,
    wait_for_write: impl FnOnce() -> io::Result<()>,
) -> io::Result<bool> {
    Ok(is_valid()? || wait_for_write().and_then(|()| is_valid())?)
}

/// A write holds the inode's lock, which most file systems take to seek data, and XFS to read.
fn wait_for_write(file: &File) -> io::Result<()> {
    // Seeking data beyond the end fails after it has taken the lock, and leaves a shared position as it is.
    _ = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(i64::MAX as u64));
    file.read_at(&mut [0], 0).map(drop)
}

/// Returns `None` if `file` ends inside `range`.
async fn hash_range(file: Arc<OpenFile>, range: Range<u64>) -> io::Result<Option<u64>> {
    let mut hasher = XxHash3_64::new();
    for offset in range.clone().step_by(STEP_BYTES as usize) {
        record_source_progress();
        let (file, end) = (file.clone(), range.end.min(offset + STEP_BYTES));
        let step = run_job(move |_| {
            let mut buffer = vec![0; BUFFER_BYTES];
            for offset in (offset..end).step_by(BUFFER_BYTES) {
                let bytes = &mut buffer[..BUFFER_BYTES.min((end - offset) as usize)];
                file.read_exact_at(bytes, offset)?;
                hasher.write(bytes);
            }
            Ok(hasher)
        });
        hasher = match step.await {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        };
    }
    Ok(Some(hasher.finish()))
}

fn get_version(metadata: &Metadata) -> Version {
    let (modified_at, changed_at) =
        ((metadata.mtime(), metadata.mtime_nsec()), (metadata.ctime(), metadata.ctime_nsec()));
    Version { length: metadata.len(), modified_at, changed_at }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn old_file_with_unchanged_times_is_read_again() -> io::Result<()> {
        let metadata = std::fs::metadata("/bin/sh")?;
        let mut check = FileCheck::new(&metadata, metadata.len() - 2, None);
        (0..2).for_each(|_| check.record_chunk(&[0]));
        assert!(check.is_required(&metadata));
        Ok(())
    }

    #[test]
    fn append_fails_no_check_whenever_it_begins() -> io::Result<()> {
        for begin_step in 0..4 {
            let (step, is_finished) = (Cell::new(0), Cell::new(false));
            let has_begun = || step.replace(step.get() + 1) >= begin_step;
            let wait_for_write = || {
                is_finished.set(has_begun());
                Ok(())
            };
            assert!(check_between_writes(|| Ok(!has_begun() || is_finished.get()), wait_for_write)?, "{begin_step}");
        }
        Ok(())
    }
}
