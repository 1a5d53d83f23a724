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
/// A write this soon after another one can leave the times of a file unchanged. FAT has the lowest resolution.
const TIME_RESOLUTION: Duration = Duration::from_secs(2);

pub(super) struct FileCheck {
    initial_version: Version,
    was_changed_recently: bool,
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
    pub(super) fn new(metadata: &Metadata, offset: u64) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self {
            initial_version: get_version(metadata),
            was_changed_recently: metadata.ctime() >= now.saturating_sub(TIME_RESOLUTION).as_secs() as i64,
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
            || (self.was_changed_recently && has_true_length && self.chunk_count > 1)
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
    // A write changes the modification time before the length. It holds the inode's lock, which most file systems take to
    // seek data, and XFS to read.
    _ = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(position));
    file.seek(io::SeekFrom::Start(position))?;
    file.read_at(&mut [0], 0)?;
    let Version { length, modified_at, .. } = get_version(&file.metadata()?);
    let is_unmodified = (length, modified_at) == (initial.length, initial.modified_at) && position >= length;
    Ok(is_unmodified || (length > initial.length && (initial.length..=length).contains(&position)))
}

/// Returns `None` if `file` ends inside `range`.
async fn hash_range(file: Arc<File>, range: Range<u64>) -> io::Result<Option<u64>> {
    let (mut hasher, mut buffer) = (XxHash3_64::new(), Vec::new());
    for offset in range.clone().step_by(STEP_BYTES as usize) {
        record_source_progress();
        let (file, length) = (file.clone(), STEP_BYTES.min(range.end - offset) as usize);
        let step = run_job(move |_| {
            buffer.resize(length, 0);
            file.read_exact_at(&mut buffer, offset)?;
            hasher.write(&buffer);
            Ok((hasher, buffer))
        });
        (hasher, buffer) = match step.await {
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
    use super::*;

    #[test]
    fn unchanged_times_of_a_new_file_are_no_proof() -> io::Result<()> {
        let file = tempfile::tempfile()?;
        file.set_len(2)?;
        let metadata = file.metadata()?;
        let mut check = FileCheck::new(&metadata, 0);
        (0..2).for_each(|_| check.record_chunk(&[0]));
        assert!(check.is_required(&metadata) || metadata.modified()?.elapsed().is_ok_and(|age| age > TIME_RESOLUTION));
        check.was_changed_recently = false;
        assert!(!check.is_required(&metadata));
        Ok(())
    }
}
