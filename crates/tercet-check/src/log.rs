//! An append-only file of small records that loses nothing when its writer is killed.
//!
//! The file is a sequence of 64 KiB chunks. A chunk holds frames of a length byte, a payload and a checksum byte,
//! until the largest frame would no longer fit. The last byte of a chunk is set if the next could not be allocated.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

use memmap2::{MmapMut, MmapOptions};

/// The size of the largest record.
pub const MAX_RECORD_BYTES: usize = u8::MAX as usize;
const MAX_FRAME_BYTES: usize = MAX_RECORD_BYTES + 2;
const CHUNK_BYTES: usize = 64 * 1024;
const FAILURE_FLAG_OFFSET: usize = CHUNK_BYTES - 1;
const LAST_FRAME_OFFSET: usize = FAILURE_FLAG_OFFSET - MAX_FRAME_BYTES;

/// Appends records through a shared file mapping, so that each is in the page cache without a system call.
#[derive(Debug)]
pub struct LogWriter {
    file: File,
    chunk: MmapMut,
    offset: usize,
}

impl LogWriter {
    /// Creates the file at `path`, which must not exist.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        let mut file = File::create_new(path)?;
        let chunk = append_chunk(&mut file)?;
        Ok(Self { file, chunk, offset: 0 })
    }

    /// Appends `record`. If the file cannot grow, this and all later records are lost, and
    /// [`Records::is_damaged`] reports that.
    ///
    /// # Panics
    ///
    /// If `record` is empty or longer than [`MAX_RECORD_BYTES`].
    pub fn append(&mut self, record: &[u8]) {
        let length = record.len();
        assert!((1..=MAX_RECORD_BYTES).contains(&length), "record has {length} bytes; expected 1 to 255");
        if self.offset > LAST_FRAME_OFFSET && !self.advance_chunk() {
            return;
        }
        let frame = &mut self.chunk[self.offset..][..length + 2];
        frame[1..=length].copy_from_slice(record);
        frame[length + 1] = compute_checksum(record);
        // The length commits the frame, so a kill must not find it stored before the rest.
        compiler_fence(Ordering::SeqCst);
        frame[0] = length as u8;
        self.offset += frame.len();
    }

    fn advance_chunk(&mut self) -> bool {
        if self.chunk[FAILURE_FLAG_OFFSET] == 0
            && let Ok(chunk) = append_chunk(&mut self.file)
        {
            (self.chunk, self.offset) = (chunk, 0);
            return true;
        }
        self.chunk[FAILURE_FLAG_OFFSET] = 1;
        false
    }
}

#[expect(
    unsafe_code,
    reason = "93 ns a record against 1,244 ns with write(2); see journal/decisions/testing/history-checking.md"
)]
fn append_chunk(file: &mut File) -> io::Result<MmapMut> {
    static ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];
    let offset = file.stream_position()?;
    // Unlike a hole, written pages fault cheaply, and a full disk is an error here instead of a SIGBUS later.
    file.write_all(&ZEROS)?;
    // SAFETY: This writer created the file, never shrinks it, and maps each chunk once.
    unsafe { MmapOptions::new().offset(offset).len(CHUNK_BYTES).map_mut(&*file) }
}

/// Never returns 0, which is what a lost page reads as.
fn compute_checksum(record: &[u8]) -> u8 {
    record.iter().fold(0_u8, |sum, &byte| sum.rotate_left(1).wrapping_add(byte)).max(1)
}

/// The content of a log file.
#[derive(Debug, Default)]
pub struct LogReader {
    bytes: Vec<u8>,
}

impl LogReader {
    /// Reads the file at `path` into memory.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::open_at(path, 0)
    }

    /// Reads the file from `offset` on, which is a sum of results of [`Self::count_finished_bytes`].
    pub fn open_at(path: impl AsRef<Path>, offset: u64) -> io::Result<Self> {
        let (mut file, mut bytes) = (File::open(path)?, Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        file.read_to_end(&mut bytes)?;
        Ok(Self { bytes })
    }

    /// Returns the length of the chunks that `records`, an iterator of this reader, has left behind.
    pub fn count_finished_bytes(&self, records: &Records<'_>) -> u64 {
        (self.bytes.len() - records.chunks.len()) as u64
    }

    /// Returns the length without the zeros at the end, which an interrupted copy can also have.
    pub fn count_bytes(&self) -> u64 {
        self.bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index as u64 + 1)
    }

    /// Iterates over the longest intact prefix of the records.
    pub fn iter(&self) -> Records<'_> {
        Records { chunks: &self.bytes, offset: 0 }
    }
}

/// The iterator of [`LogReader::iter`].
#[derive(Debug)]
pub struct Records<'a> {
    /// The current chunk and all later ones.
    chunks: &'a [u8],
    offset: usize,
}

impl Records<'_> {
    /// After the iteration has ended, returns whether the file shows that later records were lost.
    pub fn is_damaged(&self) -> bool {
        let has_partial_chunk = self.offset > 0 && self.chunks.len() < CHUNK_BYTES;
        let remainder = &self.chunks[self.offset..];
        // A kill can leave the payload of one frame without its length.
        let mut expected_zeros = remainder.iter().take(1).chain(remainder.iter().skip(MAX_FRAME_BYTES));
        has_partial_chunk || self.has_failure_flag() || expected_zeros.any(|&byte| byte != 0)
    }

    /// After the iteration has ended, returns whether the file ends where a chunk of further records could follow.
    pub(crate) fn may_lack_chunk(&self) -> bool {
        self.chunks.is_empty()
    }

    fn has_failure_flag(&self) -> bool {
        self.chunks.get(FAILURE_FLAG_OFFSET).is_some_and(|&flag| flag != 0)
    }
}

impl<'a> Iterator for Records<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        if self.offset > LAST_FRAME_OFFSET {
            if self.has_failure_flag() {
                return None;
            }
            (self.chunks, self.offset) = (self.chunks.get(CHUNK_BYTES..)?, 0);
        }
        let (&length, remainder) = self.chunks[self.offset..].split_first()?;
        let (&checksum, record) = remainder.get(..=usize::from(length))?.split_last()?;
        if length == 0 || checksum != compute_checksum(record) {
            return None;
        }
        self.offset += record.len() + 2;
        Some(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failure_to_grow_the_file_is_reported_as_damage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("log");
        let mut writer = LogWriter::create(&path).unwrap();
        writer.file = File::open(&path).unwrap();
        (0..1000).for_each(|_| writer.append(&[7; 100]));

        let reader = LogReader::open(&path).unwrap();
        let mut records = reader.iter();
        assert_eq!(records.by_ref().count(), LAST_FRAME_OFFSET / 102 + 1);
        assert!(records.is_damaged());
    }
}
