//! The stored format of a state directory's one file. `docs/persistence.md` describes it.
//!
//! It has a header, the file's identity, and then blocks of records. The first block replaces the file atomically, and the others are appended.
//! The header's committed length rises once a block is durable, which tells an interrupted append from damage.

use super::log::{Entry, EntryTable, RevocationTable, Stamp, WallTime};
use crate::crypto::{self, TAG_BYTES, Tag};
use crate::rpc::rights::RevokerName;
use crate::wire::{Wire, define_wire_enum};
use crate::{Config, NodeId};

const FORMAT_NAME: &str = "tercet-state";
const FORMAT_VERSION: &str = "1";
const LENGTH_BYTES: usize = size_of::<u64>();
/// A hash and its checksum.
const IDENTITY_BYTES: usize = 2 * TAG_BYTES;

/// What a driver has read from a state directory.
#[derive(Default)]
pub struct StateFile {
    /// The contents of the file.
    pub bytes: Vec<u8>,
    /// The latest result of [`FilePosition::encode_marker`]. It is empty in a directory of release 0.4.0.
    pub marker: Vec<u8>,
    /// It stays the same across starts, and differs for a copy. It is that of `marker`, or else that of the file.
    pub identity: Vec<u8>,
}

impl StateFile {
    /// Returns a file without a marker.
    pub fn new(bytes: &[u8], identity: &[u8]) -> Self {
        Self { bytes: bytes.into(), marker: Vec::new(), identity: identity.into() }
    }
}

/// How far a state has come. No later file of that state has a lower generation or an earlier stamp.
#[derive(Clone, Copy)]
pub struct FilePosition {
    state_id: Tag,
    /// The highest that a process may have used.
    generation: u64,
    latest_stamp: Stamp,
}

impl FilePosition {
    /// Returns bytes of a fixed length that refuse every file before this position, and every file beside another `identity`.
    pub fn encode_marker(self, identity: &[u8]) -> Vec<u8> {
        let Self { state_id, generation, latest_stamp: stamp } = self;
        let numbers = [generation, stamp.generation, stamp.sequence].map(u64::to_be_bytes).concat();
        [&numbers[..], &compute_checksum(&state_id, &[&numbers, identity].concat())].concat()
    }

    fn has_reached_marker(self, marker: &[u8], identity: &[u8]) -> bool {
        let Some(numbers) = marker.as_chunks().0.first_chunk() else { return false };
        let [generation, stamp_generation, sequence] = numbers.map(u64::from_be_bytes);
        let marked = Self { generation, latest_stamp: Stamp { generation: stamp_generation, sequence }, ..self };
        marked.encode_marker(identity) == marker
            && marked.generation <= self.generation
            && marked.latest_stamp <= self.latest_stamp
    }
}

/// Why the contents of a state directory cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum StateFileError {
    /// The file does not start with the name of the format.
    #[error("its file `state` is damaged or is no state file: it does not start with `{FORMAT_NAME}`")]
    UnknownFormat,
    /// A later release wrote the file.
    #[error("its file `state` has format version {0:?}, but this release reads only version {FORMAT_VERSION}")]
    UnknownVersion(String),
    /// The header or a committed block is altered, incomplete or missing.
    #[error("its file `state` is damaged: it is altered or truncated from byte {offset} on")]
    Damaged {
        /// The start of that part.
        offset: usize,
    },
}

define_wire_enum! {
    pub(super) enum Record {
        0 => Start { state_id: Tag, generation: u64 },
        1 => Horizons { revocations: Stamp, evictions: Stamp },
        /// The wall clock is never taken to be earlier.
        2 => HighWaterMark(time: WallTime),
        3 => Revocation { revoker: RevokerName, entry: Entry },
        4 => Eviction { peer: NodeId, entry: Entry },
        5 => DroppedRevocations { giver: NodeId, entry: Entry },
    }
}

impl Record {
    fn get_stamp(&self) -> Stamp {
        match *self {
            Self::Start { .. } | Self::HighWaterMark(_) => Stamp::default(),
            Self::Horizons { revocations, evictions } => revocations.max(evictions),
            Self::Revocation { entry, .. } | Self::Eviction { entry, .. } | Self::DroppedRevocations { entry, .. } => {
                entry.stamp
            }
        }
    }
}

/// What the records of a file amount to.
#[derive(Default)]
pub(super) struct Contents {
    pub state_id: Tag,
    pub generation: u64,
    pub high_water_mark: WallTime,
    pub revocations: RevocationTable,
    pub evictions: EntryTable<NodeId>,
    /// That of any entry or horizon. Removing an entry raises a horizon, so a replacement keeps it.
    pub latest_stamp: Stamp,
}

/// Decodes a file that still grows, so that a successor needs to decode only the last blocks while no process serves.
pub struct StateDecoder {
    max_entry_count: usize,
    contents: Contents,
    /// That of the blocks in `contents`.
    end: FileEnd,
}

impl StateDecoder {
    /// Returns a decoder that has read nothing.
    pub fn new(config: &Config) -> Self {
        Self::with_limit(config.max_logged_revocations)
    }

    pub(super) fn with_limit(max_entry_count: usize) -> Self {
        Self { max_entry_count, contents: Contents::default(), end: FileEnd::default() }
    }

    /// Decodes the blocks that `file` has gained, or all if it was replaced. Ignores an invalid block beyond the committed
    /// length, which no process has confirmed.
    pub fn update(&mut self, file: &[u8]) -> Result<(), StateFileError> {
        let mut input = file;
        let committed_length = split_header(&mut input)?;
        let offset = file.len() - input.len();
        let stored_identity = input.split_off(..IDENTITY_BYTES).ok_or(StateFileError::Damaged { offset })?;
        if compute_checksum(&Tag::default(), &stored_identity[..TAG_BYTES]) != stored_identity[TAG_BYTES..] {
            return Err(StateFileError::Damaged { offset });
        }
        // A block's checksum covers all earlier blocks. An error leaves the decoder empty.
        let mut decoded = std::mem::replace(self, Self::with_limit(self.max_entry_count));
        match file.split_at_checked(decoded.end.length) {
            Some((known, rest)) if known.ends_with(&decoded.end.checksum) => input = rest,
            _ => decoded = Self::with_limit(self.max_entry_count),
        }
        loop {
            let (offset, mut checksum) = (file.len() - input.len(), decoded.end.checksum);
            let Some(mut records) = split_block(&mut input, &mut checksum) else {
                *self = decoded;
                return if committed_length <= offset as u64 {
                    Ok(())
                } else {
                    Err(StateFileError::Damaged { offset })
                };
            };
            while !records.is_empty() {
                let record = Record::decode(&mut records).map_err(|_| StateFileError::Damaged { offset })?;
                decoded.contents.apply_record(&record, self.max_entry_count);
            }
            (decoded.end.length, decoded.end.checksum) = (file.len() - input.len(), checksum);
        }
    }

    /// Returns `None` for a copy, and for a file that lacks what its marker has recorded.
    pub(super) fn finish(mut self, file: &StateFile) -> Result<Option<Contents>, StateFileError> {
        let StateFile { bytes, marker, identity } = file;
        self.update(bytes)?;
        let is_original = match marker.is_empty() {
            true => has_file_identity(bytes, identity),
            false => self.contents.get_position(self.contents.generation).has_reached_marker(marker, identity),
        };
        Ok(is_original.then_some(self.contents))
    }
}

impl Contents {
    pub fn apply_record(&mut self, record: &Record, max_entry_count: usize) {
        self.latest_stamp = self.latest_stamp.max(record.get_stamp());
        match *record {
            Record::Start { state_id, generation } => (self.state_id, self.generation) = (state_id, generation),
            Record::Horizons { revocations, evictions } => {
                self.revocations.revokers.horizon = self.revocations.get_horizon().max(revocations);
                self.evictions.horizon = self.evictions.horizon.max(evictions);
            }
            Record::HighWaterMark(time) => self.high_water_mark = self.high_water_mark.max(time),
            Record::Revocation { revoker, entry } => self.revocations.insert(revoker, entry, max_entry_count),
            Record::DroppedRevocations { giver, entry } => {
                self.revocations.givers.insert(giver, entry, max_entry_count)
            }
            Record::Eviction { peer, entry } => self.evictions.insert(peer, entry, max_entry_count),
        }
    }

    /// Returns the position of a file with these contents, which has reserved `generation`.
    pub fn get_position(&self, generation: u64) -> FilePosition {
        FilePosition { state_id: self.state_id, generation, latest_stamp: self.latest_stamp }
    }

    pub fn count_entries(&self) -> usize {
        self.revocations.revokers.len() + self.revocations.givers.len() + self.evictions.len()
    }

    /// Returns a file of one block, which still needs [`set_file_identity`]. It reserves the next generation for a successor.
    pub fn encode_file(&self) -> (Vec<u8>, FileEnd) {
        let Self { state_id, generation, high_water_mark, ref revocations, ref evictions, .. } = *self;
        let summary = [
            Record::Start { state_id, generation: generation.saturating_add(1) },
            Record::Horizons { revocations: revocations.get_horizon(), evictions: evictions.horizon },
            Record::HighWaterMark(high_water_mark),
        ];
        let givers = revocations.givers.iter().map(|(giver, entry)| Record::DroppedRevocations { giver, entry });
        let revocations = revocations.revokers.iter().map(|(revoker, entry)| Record::Revocation { revoker, entry });
        let evictions = evictions.iter().map(|(peer, entry)| Record::Eviction { peer, entry });
        let mut end = FileEnd { length: encode_header(0).len() + IDENTITY_BYTES, ..FileEnd::default() };
        let block = end.append_block(summary.into_iter().chain(givers).chain(revocations).chain(evictions));
        ([end.encode_header(), vec![0; IDENTITY_BYTES], block].concat(), end)
    }
}

/// What the next block of a file depends on.
#[derive(Default)]
pub(super) struct FileEnd {
    pub record_count: usize,
    length: usize,
    checksum: Tag,
}

impl FileEnd {
    /// Returns the bytes of the block.
    pub fn append_block(&mut self, records: impl Iterator<Item = Record>) -> Vec<u8> {
        let mut block = vec![0; LENGTH_BYTES];
        self.record_count += records.map(|record| record.encode(&mut block)).fold(0, |count, ()| count + 1);
        let (length, records) = block.split_at_mut(LENGTH_BYTES);
        length.copy_from_slice(&(records.len() as u64).to_be_bytes());
        self.checksum = compute_checksum(&self.checksum, records);
        block.extend(self.checksum);
        self.length += block.len();
        block
    }

    /// Returns the header that commits all blocks.
    pub fn encode_header(&self) -> Vec<u8> {
        encode_header(self.length as u64)
    }
}

/// Completes the bytes that replace a state directory's file. `identity` must differ for any copy of that file.
pub fn set_file_identity(file: &mut [u8], identity: &[u8]) {
    file[encode_header(0).len()..][..IDENTITY_BYTES].copy_from_slice(&encode_identity(identity));
}

/// Whether [`set_file_identity`] has completed `file` with `identity`.
pub fn has_file_identity(file: &[u8], identity: &[u8]) -> bool {
    file.get(encode_header(0).len()..).is_some_and(|rest| rest.starts_with(&encode_identity(identity)))
}

fn encode_identity(identity: &[u8]) -> Vec<u8> {
    let hash = compute_checksum(&Tag::default(), identity);
    [hash, compute_checksum(&Tag::default(), &hash)].concat()
}

fn encode_header(committed_length: u64) -> Vec<u8> {
    let mut header = format!("{FORMAT_NAME}{FORMAT_VERSION}\n").into_bytes();
    header.extend(committed_length.to_be_bytes());
    header.extend(compute_checksum(&Tag::default(), &header));
    header
}

/// Returns the committed length.
fn split_header(input: &mut &[u8]) -> Result<u64, StateFileError> {
    let length = strip_version_line(input)?.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes));
    *input = input.strip_prefix(&encode_header(length)[..]).ok_or(StateFileError::Damaged { offset: 0 })?;
    Ok(length)
}

/// Returns the records of a valid block.
fn split_block<'a>(input: &mut &'a [u8], checksum: &mut Tag) -> Option<&'a [u8]> {
    let (length, rest) = input.split_first_chunk()?;
    let (records, rest) = rest.split_at_checked(u64::from_be_bytes(*length).try_into().ok()?)?;
    let (stored, rest) = rest.split_first_chunk::<TAG_BYTES>()?;
    (*input, *checksum) = (rest, compute_checksum(checksum, records));
    (stored == checksum).then_some(records)
}

/// The chain makes a block valid only at its own position in its own file.
fn compute_checksum(previous: &Tag, records: &[u8]) -> Tag {
    let mut key = crypto::Secret::default();
    key[..TAG_BYTES].copy_from_slice(previous);
    crypto::compute_tag(&key, "state block", records)
}

fn strip_version_line(file: &[u8]) -> Result<&[u8], StateFileError> {
    let rest = file.strip_prefix(FORMAT_NAME.as_bytes()).ok_or(StateFileError::UnknownFormat)?;
    let digit_count = rest.iter().take(8).take_while(|byte| byte.is_ascii_digit()).count();
    match rest.split_at(digit_count) {
        (version, [b'\n', blocks @ ..]) if version == FORMAT_VERSION.as_bytes() => Ok(blocks),
        (version, [b'\n', ..]) => Err(StateFileError::UnknownVersion(String::from_utf8_lossy(version).into())),
        _ => Err(StateFileError::Damaged { offset: 0 }),
    }
}
