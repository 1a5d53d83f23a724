//! The stored format of a state directory's one file. `docs/persistence.md` describes it.
//!
//! It has a line with its version, and then blocks of records. The first block replaces the file atomically, and the others
//! are appended.

use super::WallTime;
use super::log::{Entry, EntryTable, RevokerName, Stamp};
use crate::NodeId;
use crate::crypto::{self, TAG_BYTES, Tag};
use crate::wire::{Wire, define_wire_enum};

const FORMAT_NAME: &str = "tercet-state";
const FORMAT_VERSION: &str = "1";
const LENGTH_BYTES: usize = size_of::<u64>();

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
    /// A block has a wrong checksum or an invalid record.
    #[error("its file `state` is damaged: the block at byte {offset} is invalid")]
    Damaged {
        /// The start of the block.
        offset: usize,
    },
}

define_wire_enum! {
    pub(super) enum Record<'a> {
        0 => Header { state_id: Tag, directory_identity: &'a [u8], generation: u64 },
        1 => Horizons { revocations: Stamp, evictions: Stamp },
        /// The wall clock is never taken to be earlier.
        2 => HighWaterMark(time: WallTime),
        3 => Revocation { revoker: RevokerName, entry: Entry },
        4 => Eviction { peer: NodeId, entry: Entry },
    }
}

/// What the records of a file amount to.
#[derive(Default)]
pub(super) struct Contents {
    pub state_id: Tag,
    /// Distinguishes the directory from its copies.
    pub directory_identity: Vec<u8>,
    pub generation: u64,
    pub high_water_mark: WallTime,
    pub revocations: EntryTable<RevokerName>,
    pub evictions: EntryTable<NodeId>,
}

impl Contents {
    /// Also returns whether the last block is invalid, as an interrupted append leaves it.
    pub fn decode_file(file: &[u8], max_entry_count: usize) -> Result<(Self, bool), StateFileError> {
        let mut input = strip_version_line(file)?;
        let (mut contents, mut checksum, first_offset) = (Self::default(), Tag::default(), file.len() - input.len());
        loop {
            let offset = file.len() - input.len();
            let is_zeroed = |rest: &[u8]| rest.iter().all(|&byte| byte == 0);
            let mut records = match split_block(&mut input, &mut checksum) {
                Some(records) => records,
                None if offset > first_offset && is_zeroed(input) => return Ok((contents, true)),
                None => return Err(StateFileError::Damaged { offset }),
            };
            while !records.is_empty() {
                let record = Record::decode(&mut records).map_err(|_| StateFileError::Damaged { offset })?;
                contents.apply_record(&record, max_entry_count);
            }
            if input.is_empty() {
                return Ok((contents, false));
            }
        }
    }

    pub fn apply_record(&mut self, record: &Record, max_entry_count: usize) {
        match *record {
            Record::Header { state_id, directory_identity, generation } => {
                (self.state_id, self.generation) = (state_id, generation);
                self.directory_identity = directory_identity.to_vec();
            }
            Record::Horizons { revocations, evictions } => {
                self.revocations.horizon = self.revocations.horizon.max(revocations);
                self.evictions.horizon = self.evictions.horizon.max(evictions);
            }
            Record::HighWaterMark(time) => self.high_water_mark = self.high_water_mark.max(time),
            Record::Revocation { revoker, entry } => self.revocations.insert(revoker, entry, max_entry_count),
            Record::Eviction { peer, entry } => self.evictions.insert(peer, entry, max_entry_count),
        }
    }

    pub fn count_entries(&self) -> usize {
        self.revocations.len() + self.evictions.len()
    }

    /// Returns a file of one block, and sets `checksum` to that block's.
    pub fn encode_file(&self, checksum: &mut Tag) -> Vec<u8> {
        let Self { state_id, ref directory_identity, generation, high_water_mark, ref revocations, ref evictions } =
            *self;
        let summary = [
            Record::Header { state_id, directory_identity, generation },
            Record::Horizons { revocations: revocations.horizon, evictions: evictions.horizon },
            Record::HighWaterMark(high_water_mark),
        ];
        let revocations = revocations.iter().map(|(revoker, entry)| Record::Revocation { revoker, entry });
        let evictions = evictions.iter().map(|(peer, entry)| Record::Eviction { peer, entry });
        let mut file = format!("{FORMAT_NAME}{FORMAT_VERSION}\n").into_bytes();
        *checksum = Tag::default();
        encode_block(summary.into_iter().chain(revocations).chain(evictions), checksum, &mut file);
        file
    }
}

/// Replaces `checksum`, that of the previous block, with this one's.
pub(super) fn encode_block<'a>(records: impl Iterator<Item = Record<'a>>, checksum: &mut Tag, output: &mut Vec<u8>) {
    let start = output.len() + LENGTH_BYTES;
    output.resize(start, 0);
    records.for_each(|record| record.encode(output));
    let length = (output.len() - start) as u64;
    output[start - LENGTH_BYTES..start].copy_from_slice(&length.to_be_bytes());
    *checksum = compute_checksum(checksum, &output[start..]);
    output.extend(*checksum);
}

/// Returns the records of a valid block. Advances `input` past an invalid one too.
fn split_block<'a>(input: &mut &'a [u8], checksum: &mut Tag) -> Option<&'a [u8]> {
    let (length, rest) = std::mem::take(input).split_first_chunk()?;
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
