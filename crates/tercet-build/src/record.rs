//! A record, and the format of its file.
//!
//! The file holds [`MAGIC`], a BLAKE3 checksum, the version in little-endian order, its own [`FileId`], and the content.
//! Releases 0.1.0 and 0.2.0 stored only the content.

use std::{
    fs::Metadata,
    os::unix::fs::MetadataExt,
    time::{Duration, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use tercet::Bytes;

use crate::Digest;

/// The stored form of the library's `FileId`, which distinguishes a file from its copies.
type FileId = [u8; 16];

/// No Protocol Buffers message starts with a zero byte, so no earlier release's file does.
const MAGIC: &[u8; 16] = b"\0tercet record 2";
/// Limits the time from a file's creation to its rename. A slower write has failed, since its disk counts as stalled.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(30);

/// A value that a later one can replace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Orders the records of one key. It is 0 for a record of release 0.1.0 or 0.2.0.
    pub version: u64,
    /// The value.
    pub content: Bytes,
}

/// What one shard has for a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordCopy {
    /// No file.
    Absent,
    /// A file that cannot be read or verified. Its version is unknown.
    Damaged,
    /// A file with this record.
    Intact(Record),
    /// A copy of such a file, as from a backup. The shard can have had a later record.
    Restored(Record),
}

impl Record {
    /// Returns the content of the file of `key`.
    pub(crate) fn encode_file(&self, key: Digest, file_id: FileId) -> Bytes {
        let body = [&self.version.to_le_bytes()[..], &file_id, &self.content].concat();
        [&MAGIC[..], &compute_checksum(key, &body), &body].concat().into()
    }
}

impl RecordCopy {
    /// Parses the content of the file of `key`.
    pub(crate) fn decode_file(key: Digest, file_id: FileId, file: Bytes) -> Self {
        let parse_record = || {
            let (checksum, body) = file.strip_prefix(MAGIC)?.split_first_chunk()?;
            let (version, rest) = body.split_first_chunk().filter(|_| *checksum == compute_checksum(key, body))?;
            let (original_id, content) = rest.split_first_chunk()?;
            let record = Record { version: u64::from_le_bytes(*version), content: file.slice_ref(content) };
            Some(if *original_id == file_id { Self::Intact(record) } else { Self::Restored(record) })
        };
        // Either part of the magic number identifies the format if the other is damaged.
        match file.split_first() {
            Some((1.., rest)) if !rest.starts_with(&MAGIC[1..]) => Self::Intact(Record { version: 0, content: file }),
            _ => parse_record().unwrap_or(Self::Damaged),
        }
    }

    /// Returns this copy as a restored one if its file, which has `metadata`, has changed since the store wrote it.
    ///
    /// A restore over an existing file preserves the [`FileId`], and can set the modification time, but not the change time.
    pub(crate) fn check_change_time(self, metadata: &Metadata) -> Self {
        let write_times = [metadata.created(), metadata.modified()].into_iter().flatten();
        let change_time = UNIX_EPOCH + Duration::from_secs(metadata.ctime().try_into().unwrap_or(0));
        let is_changed = write_times.min().is_some_and(|write_time| change_time > write_time + MAX_WRITE_DURATION);
        match self {
            Self::Intact(record) if is_changed && record.version > 0 => Self::Restored(record),
            copy => copy,
        }
    }

    /// Returns whether this copy can be ordered among others.
    pub(crate) fn has_version(&self) -> bool {
        self.as_record().is_some_and(|record| record.version > 0)
    }

    /// Returns whether a repair may store the original `record` in place of this copy.
    pub(crate) fn is_replaced_by(&self, record: &Record) -> bool {
        match self {
            Self::Absent => true,
            Self::Damaged => false,
            Self::Restored(stored) if stored == record => true,
            Self::Intact(stored) | Self::Restored(stored) => (1..record.version).contains(&stored.version),
        }
    }

    /// Returns the record of an undamaged copy.
    pub(crate) fn as_record(&self) -> Option<&Record> {
        match self {
            Self::Intact(record) | Self::Restored(record) => Some(record),
            Self::Absent | Self::Damaged => None,
        }
    }
}

fn compute_checksum(key: Digest, body: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(&key.hash).update(body).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HashFunction;

    #[test]
    fn every_truncation_and_flipped_bit_is_detected() {
        let [key, other_key] = [b"a", b"b"].map(|name| Digest::hash_bytes(HashFunction::Sha256, name));
        let record = Record { version: 7, content: "content".into() };
        let file_id = [1; 16];
        let file = record.encode_file(key, file_id);
        assert_eq!(RecordCopy::decode_file(key, file_id, file.clone()), RecordCopy::Intact(record));
        assert_eq!(RecordCopy::decode_file(other_key, file_id, file.clone()), RecordCopy::Damaged);
        for bit in 0..file.len() * 8 {
            let mut flipped_file = file.to_vec();
            flipped_file[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(RecordCopy::decode_file(key, file_id, flipped_file.into()), RecordCopy::Damaged, "{bit}");
            assert_eq!(RecordCopy::decode_file(key, file_id, file.slice(..bit / 8)), RecordCopy::Damaged, "{bit}");
        }
    }
}
