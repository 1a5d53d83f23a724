//! Checks that the bytes that were read from a regular file all belong to one version of it.

use std::fs::{File, Metadata};
use std::hash::Hasher;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use twox_hash::XxHash3_64;

use super::blocking::run_job;
use super::descriptor::OpenFile;
use super::file::read_cached_bytes;
use super::relay::record_source_progress;

/// One job of the blocking pool reads this much.
const STEP_BYTES: u64 = 1024 * 1024;
/// No account includes this buffer, so it exists only while its job runs.
const BUFFER_BYTES: usize = 64 * 1024;
/// A second read uses one more thread for each this many bytes, up to `MAX_THREAD_COUNT`.
const BYTES_PER_THREAD: u64 = 16 * STEP_BYTES;
const MAX_THREAD_COUNT: u64 = 4;

pub(super) struct FileCheck {
    initial_version: Version,
    /// The offset up to which the file must be read, unless that is its end.
    end: Option<u64>,
    /// The offsets of the bytes that were read.
    range: Range<u64>,
    /// The sum of the hashes of the complete steps. Each has its offset as its seed, so they can be computed in any order.
    hash_sum: u64,
    step_hasher: XxHash3_64,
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
        let (initial_version, step_hasher) = (get_version(metadata), XxHash3_64::with_seed(0));
        Self { initial_version, end, range: start..start, hash_sum: 0, step_hasher }
    }

    pub(super) fn record_chunk(&mut self, mut chunk: &[u8]) {
        while !chunk.is_empty() {
            let length = self.range.end - self.range.start;
            if length > 0 && length.is_multiple_of(STEP_BYTES) {
                self.hash_sum = self.compute_hash();
                self.step_hasher = XxHash3_64::with_seed(length);
            }
            let (bytes, rest) = chunk.split_at(chunk.len().min((STEP_BYTES - length % STEP_BYTES) as usize));
            self.step_hasher.write(bytes);
            (self.range.end, chunk) = (self.range.end + bytes.len() as u64, rest);
        }
    }

    /// Whether the file can have changed while it was read. A write through `mmap` leaves its times, and tears a single read.
    pub(super) fn is_required(&self, metadata: &Metadata) -> bool {
        // A file under /proc or /sys has a false length, and other content at each read.
        let has_true_length = self.range.end == self.end.unwrap_or(self.initial_version.length);
        get_version(metadata) != self.initial_version || (has_true_length && !self.range.is_empty())
    }

    /// Checks a short, unmodified file in the page cache, which takes less time than two jobs. False proves nothing.
    pub(super) fn try_verify_file(&self, file: &File, metadata: &Metadata) -> bool {
        let read_exactly = |bytes: &mut [u8], offset| match read_cached_bytes(file, bytes, Some(offset))? == bytes.len()
        {
            true => Ok(()),
            false => Err(io::ErrorKind::WouldBlock.into()),
        };
        get_version(metadata) == self.initial_version
            && self.range.end - self.range.start <= STEP_BYTES
            && hash_step(self.range.clone(), 0, read_exactly).is_ok_and(|hash| hash == self.compute_hash())
    }

    /// Fails unless `file` still has the bytes that were read, and is unmodified or was only appended to.
    pub(super) async fn verify_file(self, file: Arc<OpenFile>) -> io::Result<()> {
        let (hash, Self { initial_version, end, range, .. }) = (self.compute_hash(), self);
        let (shared_file, offset) = (file.clone(), range.end);
        let check_version = move |_: &_| {
            let is_valid = || Ok(initial_version.is_continued_by(get_version(&shared_file.metadata()?), offset, end));
            check_between_writes(is_valid, || wait_for_write(&shared_file))
        };
        if run_job(check_version).await? && hash_range(file, range.clone()).await? == Some(hash) {
            return Ok(());
        }
        let (length, offset) = (initial_version.length, range.end);
        let message = format!(
            "the file of initially {length} bytes was truncated or rewritten; it was read up to offset {offset}"
        );
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
    }

    fn compute_hash(&self) -> u64 {
        if self.range.is_empty() { 0 } else { self.hash_sum.wrapping_add(self.step_hasher.finish()) }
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
    let length = range.end - range.start;
    let start_step = |step_start| {
        record_source_progress();
        let (file, range) = (file.clone(), range.clone());
        run_job(move |_| hash_step(range, step_start, |bytes, offset| file.read_exact_at(bytes, offset)))
    };
    let thread_count = length.div_ceil(BYTES_PER_THREAD).clamp(1, MAX_THREAD_COUNT) as usize;
    let mut hashes = stream::iter((0..length).step_by(STEP_BYTES as usize)).map(start_step).buffered(thread_count);
    let mut hash_sum = 0u64;
    while let Some(result) = hashes.next().await {
        match result {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => hash_sum = hash_sum.wrapping_add(result?),
        }
    }
    Ok(Some(hash_sum))
}

/// Hashes the step that begins `step_start` bytes into `range`.
fn hash_step(
    range: Range<u64>,
    step_start: u64,
    read_exactly: impl Fn(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<u64> {
    let start = range.start + step_start;
    let end = range.end.min(start + STEP_BYTES);
    let (mut hasher, mut buffer) =
        (XxHash3_64::with_seed(step_start), vec![0; BUFFER_BYTES.min((end - start) as usize)]);
    for offset in (start..end).step_by(BUFFER_BYTES) {
        let bytes = &mut buffer[..BUFFER_BYTES.min((end - offset) as usize)];
        read_exactly(bytes, offset)?;
        hasher.write(bytes);
    }
    Ok(hasher.finish())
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
        check.record_chunk(&[0; 2]);
        assert!(check.is_required(&metadata));
        Ok(())
    }

    /// The check gets a byte that differs from the file's, as if the file had changed through `mmap` after that read.
    #[tokio::test]
    async fn second_read_finds_a_change_in_any_step_of_a_file_with_unchanged_times() -> io::Result<()> {
        const STEP: usize = STEP_BYTES as usize;
        for length in [100_000, STEP, 2 * STEP, 17 * STEP + 1] {
            let (file, mut data) = (Arc::new(OpenFile::new(tempfile::tempfile()?)), vec![0; length]);
            file.write_all_at(&data, 7)?;
            for changed_index in [None, Some(0), Some(length - 1)] {
                data.fill(0);
                changed_index.inspect(|&index| data[index] = 1);
                let (metadata, is_unchanged) = (file.metadata()?, changed_index.is_none());
                let mut check = FileCheck::new(&metadata, 7, None);
                data.chunks(70_001).for_each(|chunk| check.record_chunk(chunk));
                assert!(is_unchanged || !check.try_verify_file(&file, &metadata), "{length}, {changed_index:?}");
                assert_eq!(check.verify_file(file.clone()).await.is_ok(), is_unchanged, "{length}, {changed_index:?}");
            }
        }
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
