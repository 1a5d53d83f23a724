//! Checks that the bytes that were read from a regular file all belong to one version of it.

use std::fs::{File, Metadata};
use std::hash::Hasher;
use std::io::{self, Seek};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use twox_hash::XxHash3_64;

use super::blocking::run_job;
use super::relay::record_source_progress;

/// One job of the blocking pool reads this much.
const STEP_BYTES: u64 = 1024 * 1024;
/// No account includes this buffer, so it exists only while its job runs.
const BUFFER_BYTES: usize = 64 * 1024;
/// A write this soon after a change can leave the times of a file as they are: their resolution can be 2 s, and a mapped page
/// takes writes without a fault until its writeback, which is due after 30 s by default.
const MIN_STABLE_AGE: Duration = Duration::from_secs(300);

pub(super) struct FileCheck {
    initial_version: Version,
    /// Whether any write would change `initial_version`.
    is_version_reliable: bool,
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
    /// `offset` is that of the first read.
    pub(super) fn new(file: &File, metadata: &Metadata, offset: u64, now: SystemTime) -> Self {
        let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let is_stable = metadata.ctime() < now.saturating_sub(MIN_STABLE_AGE).as_secs() as i64;
        Self {
            initial_version: get_version(metadata),
            is_version_reliable: is_stable && !is_in_memory(file),
            range: offset..offset,
            hasher: XxHash3_64::new(),
            chunk_count: 0,
        }
    }

    pub(super) fn record_chunk(&mut self, chunk: &[u8]) {
        self.hasher.write(chunk);
        self.range.end += chunk.len() as u64;
        self.chunk_count += 1;
    }

    /// Whether `metadata` leaves open that the file has changed between two reads.
    pub(super) fn is_required(&self, metadata: &Metadata) -> bool {
        // A file under /proc or /sys has a false length, and other content at each read.
        let has_true_length = self.range.end == self.initial_version.length;
        get_version(metadata) != self.initial_version
            || (!self.is_version_reliable && has_true_length && self.chunk_count > 1)
    }

    /// Fails unless `file` still has the bytes that were read, and is unmodified or was only appended to.
    pub(super) async fn verify_file(self, file: Arc<File>) -> io::Result<()> {
        let Self { initial_version, range, hasher, .. } = self;
        let shared_file = file.clone();
        if run_job(move |_| is_unmodified_or_longer(&shared_file, initial_version)).await?
            && hash_range(file, range.clone()).await? == Some(hasher.finish())
        {
            return Ok(());
        }
        let (length, offset) = (initial_version.length, range.end);
        let message = format!(
            "the file of initially {length} bytes was truncated or rewritten; it was read up to offset {offset}"
        );
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, message))
    }
}

/// Also requires that `file` was read at least up to its initial end.
fn is_unmodified_or_longer(mut file: &File, initial: Version) -> io::Result<bool> {
    let position = file.stream_position()?;
    let is_valid = || {
        let Version { length, modified_at, .. } = get_version(&file.metadata()?);
        let is_unmodified = (length, modified_at) == (initial.length, initial.modified_at) && position >= length;
        Ok(is_unmodified || (length > initial.length && (initial.length..=length).contains(&position)))
    };
    check_between_writes(is_valid, || wait_for_write(file, position))
}

/// An append changes the modification time before the length, so `is_valid` is false while the first one is under way.
fn check_between_writes(
    is_valid: impl Fn() -> io::Result<bool>,
    wait_for_write: impl FnOnce() -> io::Result<()>,
) -> io::Result<bool> {
    Ok(is_valid()? || wait_for_write().and_then(|()| is_valid())?)
}

/// A write holds the inode's lock, which most file systems take to seek data, and XFS to read.
fn wait_for_write(mut file: &File, position: u64) -> io::Result<()> {
    _ = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(position));
    file.seek(io::SeekFrom::Start(position))?;
    file.read_at(&mut [0], 0).map(drop)
}

/// Returns `None` if `file` ends inside `range`.
async fn hash_range(file: Arc<File>, range: Range<u64>) -> io::Result<Option<u64>> {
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

/// Such a file has no writeback. Only the file systems in memory know seals.
#[cfg(target_os = "linux")]
fn is_in_memory(file: &File) -> bool {
    rustix::fs::fcntl_get_seals(file).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &File) -> bool {
    false
}

fn get_version(metadata: &Metadata) -> Version {
    let (modified_at, changed_at) =
        ((metadata.mtime(), metadata.mtime_nsec()), (metadata.ctime(), metadata.ctime_nsec()));
    Version { length: metadata.len(), modified_at, changed_at }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::cell::Cell;

    use super::*;

    fn is_required_at_age(file: &File, age_seconds: u64) -> io::Result<bool> {
        file.set_len(2)?;
        let metadata = file.metadata()?;
        let mut check = FileCheck::new(file, &metadata, 0, metadata.modified()? + Duration::from_secs(age_seconds));
        (0..2).for_each(|_| check.record_chunk(&[0]));
        Ok(check.is_required(&metadata))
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

    #[test]
    fn unchanged_times_are_trusted_only_after_a_writeback() -> io::Result<()> {
        let file = tempfile::tempfile()?;
        assert!(is_required_at_age(&file, 0)? && is_required_at_age(&file, 40)?);
        assert_eq!(is_required_at_age(&file, 3600)?, is_in_memory(&file));
        assert!(is_required_at_age(&rustix::fs::memfd_create("file", rustix::fs::MemfdFlags::CLOEXEC)?.into(), 3600)?);
        Ok(())
    }
}
