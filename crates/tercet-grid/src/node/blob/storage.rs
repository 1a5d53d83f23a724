//! The generated content of a blob. No node stores it: a read generates it again, and a write is compared with it.

use std::{io, ops::Range};

use parking_lot::Mutex;
use rangemap::RangeSet;
use tercet_blob::Storage;

use crate::harness::{artifact::generate_bytes, message::TransferOutcome};

const BLOCK_BYTES: u64 = 16 << 10;

pub struct GeneratedStorage {
    seed: u64,
    length: u64,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The only ranges that can be read, so that a node cannot serve bytes that it has not received.
    written_ranges: RangeSet<u64>,
    has_wrong_bytes: bool,
}

impl GeneratedStorage {
    pub fn create_empty(seed: u64, length: u64) -> Self {
        Self { seed, length, state: Mutex::default() }
    }

    pub fn create_complete(seed: u64, length: u64) -> Self {
        let storage = Self::create_empty(seed, length);
        storage.state.lock().written_ranges.insert(0..length);
        storage
    }

    /// Returns the outcome of a fetch that has ended with `result`. Even a failed one may write only the blob's bytes.
    pub fn check_fetch(&self, result: Result<(), String>) -> TransferOutcome {
        let has_wrong_bytes = self.state.lock().has_wrong_bytes;
        match result {
            Err(cause) if !has_wrong_bytes => TransferOutcome::Interrupted(cause),
            _ if !has_wrong_bytes && self.is_written(&(0..self.length)) => TransferOutcome::Intact,
            _ => TransferOutcome::Corrupt,
        }
    }

    fn is_written(&self, range: &Range<u64>) -> bool {
        self.state.lock().written_ranges.gaps(range).next().is_none()
    }

    /// Calls `visit` with consecutive parts of the content in `range`, and with their positions relative to its start.
    fn visit_content(&self, range: Range<u64>, mut visit: impl FnMut(Range<usize>, &[u8])) {
        for block in range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) {
            let block_start = block * BLOCK_BYTES;
            let (start, end) = (range.start.max(block_start), range.end.min(block_start + BLOCK_BYTES));
            let bytes = generate_bytes(self.seed.wrapping_add(block), (end - block_start) as usize);
            visit(
                (start - range.start) as usize..(end - range.start) as usize,
                &bytes[(start - block_start) as usize..],
            );
        }
    }
}

impl Storage for GeneratedStorage {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + buffer.len() as u64;
        if !self.is_written(&range) {
            return Err(io::Error::other(format!("the bytes {range:?} were read before they were written")));
        }
        self.visit_content(range, |positions, bytes| buffer[positions].copy_from_slice(bytes));
        Ok(())
    }

    fn write_at(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        let range = offset..offset + data.len() as u64;
        let mut is_correct = range.end <= self.length;
        self.visit_content(range.clone(), |positions, bytes| is_correct &= data[positions] == *bytes);
        let mut state = self.state.lock();
        state.has_wrong_bytes |= !is_correct;
        state.written_ranges.extend((!range.is_empty()).then_some(range));
        Ok(())
    }

    fn may_block(&self) -> bool {
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: u64 = 3 * BLOCK_BYTES + 5;

    fn read_content(seed: u64) -> Vec<u8> {
        let mut content = vec![0; LENGTH as usize];
        GeneratedStorage::create_complete(seed, LENGTH).read_at(0, &mut content).unwrap();
        content
    }

    #[test]
    fn copy_is_intact_and_readable_only_after_every_range_is_written() {
        let (content, copy) = (read_content(1), GeneratedStorage::create_empty(1, LENGTH));
        copy.write_at(20_001, &content[20_001..]).unwrap();
        assert_eq!(copy.check_fetch(Ok(())), TransferOutcome::Corrupt);
        assert!(copy.read_at(20_000, &mut [0; 2]).is_err());
        copy.write_at(0, &content[..20_001]).unwrap();
        assert_eq!(copy.check_fetch(Ok(())), TransferOutcome::Intact);
    }

    #[test]
    fn altered_shifted_and_substituted_bytes_are_corrupt_even_if_overwritten() {
        let content = read_content(1);
        let mut altered = content.clone();
        altered[40_000] ^= 1;
        for data in [&altered, &content[BLOCK_BYTES as usize..], &read_content(1 << 40)] {
            let copy = GeneratedStorage::create_empty(1, LENGTH);
            copy.write_at(0, data).unwrap();
            copy.write_at(0, &content).unwrap();
            assert_eq!(copy.check_fetch(Ok(())), TransferOutcome::Corrupt);
        }
    }
}
