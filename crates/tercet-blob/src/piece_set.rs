//! Sets of a blob's pieces.

use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;

/// One bit for each piece of a blob. On the wire, piece `i` is bit `i % 8` of byte `i / 8`.
#[derive(Clone, Debug, Default, PartialEq, Eq, derive_more::Deref, derive_more::DerefMut)]
pub(crate) struct PieceSet(FixedBitSet);

impl PieceSet {
    pub fn empty(piece_count: usize) -> Self {
        Self(FixedBitSet::with_capacity(piece_count))
    }

    pub fn full(piece_count: usize) -> Self {
        let mut pieces = Self::empty(piece_count);
        pieces.insert_range(..);
        pieces
    }

    pub fn decode(bytes: &[u8], piece_count: usize) -> Result<Self, String> {
        if bytes.len() != piece_count.div_ceil(8) {
            return Err(format!("a set of {piece_count} pieces cannot have {} bytes", bytes.len()));
        }
        if bytes.last().is_some_and(|&byte| byte >> ((piece_count - 1) % 8) > 1) {
            return Err(format!("a set of {piece_count} pieces has a bit beyond its last piece"));
        }
        let to_word = |chunk: &[u8]| chunk.iter().rev().fold(0, |word, &byte| word << 8 | usize::from(byte));
        Ok(Self(FixedBitSet::with_capacity_and_blocks(piece_count, bytes.chunks(size_of::<usize>()).map(to_word))))
    }

    pub fn encode(&self) -> Bytes {
        self.as_slice().iter().flat_map(|word| word.to_le_bytes()).take(self.len().div_ceil(8)).collect()
    }

    pub fn without(mut self, other: &Self) -> Self {
        self.difference_with(other);
        self
    }

    pub fn restricted_to(mut self, other: &Self) -> Self {
        self.intersect_with(other);
        self
    }

    /// Returns the runs of consecutive pieces, in ascending order.
    pub fn list_runs(&self) -> Vec<Range<usize>> {
        let mut runs = Vec::<Range<usize>>::new();
        for index in self.ones() {
            match runs.last_mut() {
                Some(run) if run.end == index => run.end += 1,
                _ => runs.push(index..index + 1),
            }
        }
        runs
    }

    /// Returns up to `count` pieces with the lowest `ranks`. Ties go to the pieces from `start_index` on, cyclically.
    ///
    /// The last piece precedes all others of its rank, because its proof shows whether the blob's length is true.
    pub fn select_lowest(&self, count: usize, ranks: &[u8], start_index: usize) -> Self {
        let piece_count = self.len();
        let compute_key = |index: usize| {
            let distance = if index >= start_index { index - start_index } else { index + piece_count - start_index };
            (ranks[index], index + 1 != piece_count, distance as u16, index as u16)
        };
        let mut keys = Vec::from_iter(self.ones().map(compute_key));
        if count < keys.len() {
            keys.select_nth_unstable(count);
        }
        let mut selection = Self::empty(piece_count);
        selection.extend(keys.iter().take(count).map(|key| usize::from(key.3)));
        selection
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_has_one_bit_for_each_piece() {
        let mut pieces = PieceSet::empty(75);
        pieces.extend([0, 9, 74]);
        assert_eq!(pieces.encode()[..], [1, 2, 0, 0, 0, 0, 0, 0, 0, 4]);
        assert_eq!(PieceSet::decode(&pieces.encode(), 75), Ok(pieces));
    }

    #[test]
    fn wrong_length_and_bits_beyond_the_end_are_refused() {
        assert!(PieceSet::decode(&[0; 3], 9).is_err());
        assert!(PieceSet::decode(&[0, 2], 9).is_err());
    }

    #[test]
    fn selection_takes_the_lowest_ranks_then_the_last_piece_then_those_from_the_start_index() {
        let selection = PieceSet::full(8).select_lowest(4, &[1, 0, 1, 1, 1, 1, 2, 1], 5);
        assert_eq!(Vec::from_iter(selection.ones()), [0, 1, 5, 7]);
    }
}
