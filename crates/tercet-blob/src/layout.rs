//! How a blob is divided.
//!
//! A **block** is a leaf of the hash tree. A **piece** is what nodes announce and request; their number is bounded, so
//! they grow with the blob. A **segment** is a run of blocks that is sent with one proof, and held in memory until it is
//! verified. All three are part of the protocol.

use std::ops::Range;

use bao_tree::iter::BaoChunk;
use bao_tree::{BaoTree, BlockSize, ChunkNum, ChunkRanges};

use crate::piece_set::PieceSet;
use crate::{BlobError, Description};

/// 64 KiB, so the hash tree has a thousandth of the blob's size.
const BLOCK_SIZE: BlockSize = BlockSize::from_chunk_log(6);
const MIN_PIECE_BYTES: u64 = 128 << 10;
pub(crate) const MAX_PIECE_COUNT: u64 = 4096;
const MAX_SEGMENT_BYTES: u64 = 1 << 20;
/// 16 TiB.
pub(crate) const MAX_BLOB_BYTES: u64 = 1 << 44;
const HASH_PAIR_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    length: u64,
    piece_bytes: u64,
}

impl Layout {
    pub fn new(length: u64) -> Result<Self, BlobError> {
        if length > MAX_BLOB_BYTES {
            return Err(BlobError::TooLong { length, max_length: MAX_BLOB_BYTES });
        }
        Ok(Self { length, piece_bytes: length.div_ceil(MAX_PIECE_COUNT).next_power_of_two().max(MIN_PIECE_BYTES) })
    }

    pub fn length(self) -> u64 {
        self.length
    }

    pub fn piece_bytes(self) -> u64 {
        self.piece_bytes
    }

    pub fn piece_count(self) -> usize {
        self.length.div_ceil(self.piece_bytes) as usize
    }

    pub fn tree(self) -> BaoTree {
        BaoTree::new(self.length, BLOCK_SIZE)
    }

    pub fn describe(self, hash: blake3::Hash) -> Description {
        Description { hash: crate::BlobHash(hash), length: self.length }
    }

    pub fn to_byte_range(self, pieces: Range<usize>) -> Range<u64> {
        let to_offset = |index: usize| (index as u64 * self.piece_bytes).min(self.length);
        to_offset(pieces.start)..to_offset(pieces.end)
    }

    pub fn count_bytes(self, pieces: &PieceSet) -> u64 {
        let has_last_piece = self.piece_count().checked_sub(1).is_some_and(|index| pieces.contains(index));
        let padding = if has_last_piece { self.piece_count() as u64 * self.piece_bytes - self.length } else { 0 };
        pieces.count_ones(..) as u64 * self.piece_bytes - padding
    }

    /// Returns the segments in which `pieces` are sent, in ascending order, without those that end by `start_offset`.
    pub fn list_segments(
        self,
        pieces: &PieceSet,
        start_offset: u64,
    ) -> impl Iterator<Item = Range<u64>> + Send + use<> {
        pieces.list_runs().into_iter().flat_map(move |run| {
            let Range { start, end } = self.to_byte_range(run);
            let first_offset = if end <= start_offset { u64::MAX } else { start.max(start_offset) };
            let indices = first_offset / MAX_SEGMENT_BYTES..end.div_ceil(MAX_SEGMENT_BYTES);
            indices.map(move |index| start.max(index * MAX_SEGMENT_BYTES)..end.min((index + 1) * MAX_SEGMENT_BYTES))
        })
    }

    /// Returns the pieces whose last byte is in `segment`.
    pub fn find_completed_pieces(self, segment: &Range<u64>) -> Range<usize> {
        let end =
            if segment.end == self.length { self.piece_count() } else { (segment.end / self.piece_bytes) as usize };
        (segment.start / self.piece_bytes) as usize..end
    }

    /// Returns the length of `segment` with its proof.
    pub fn compute_encoded_length(self, segment: &Range<u64>) -> usize {
        let ranges = to_chunk_ranges(segment);
        let items = self.tree().ranges_pre_order_chunks_iter_ref(&ranges, 0);
        let pair_count = items.filter(|item| matches!(item, BaoChunk::Parent { .. })).count();
        pair_count * HASH_PAIR_BYTES + (segment.end - segment.start) as usize
    }
}

/// Rounds the end up to a whole block, so that the last block is not subdivided.
pub(crate) fn to_chunk_ranges(bytes: &Range<u64>) -> ChunkRanges {
    let end = bytes.end.next_multiple_of(BLOCK_SIZE.bytes() as u64);
    ChunkRanges::from(ChunkNum::full_chunks(bytes.start)..ChunkNum::full_chunks(end))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_offset_leaves_out_the_segments_that_end_by_it() -> Result<(), BlobError> {
        for (length, start_offset) in
            [(1_000_000, 0), (1_000_000, 200_000), (20_000_000_000, 3 << 20), (1 << 20, u64::MAX)]
        {
            let (layout, mut pieces) = (Layout::new(length)?, PieceSet::empty(8));
            pieces.extend([0, 2, 3, 6]);
            let expected = layout.list_segments(&pieces, 0).filter(|segment| segment.end > start_offset);
            assert!(layout.list_segments(&pieces, start_offset).eq(expected), "start_offset={start_offset}");
        }
        Ok(())
    }

    #[test]
    fn segments_of_all_pieces_cover_the_blob_and_complete_each_piece_once() -> Result<(), BlobError> {
        for length in [1, MIN_PIECE_BYTES, MIN_PIECE_BYTES + 1, 100_000_000, (4 << 30) + 1, 20_000_000_000] {
            let layout = Layout::new(length)?;
            let pieces = PieceSet::full(layout.piece_count());
            let (mut offset, mut piece_index) = (0, 0);
            for segment in layout.list_segments(&pieces, 0) {
                assert!(segment.start == offset && segment.end - offset <= MAX_SEGMENT_BYTES, "segment={segment:?}");
                let completed = layout.find_completed_pieces(&segment);
                assert_eq!(completed.start, piece_index);
                (offset, piece_index) = (segment.end, completed.end);
            }
            assert_eq!((offset, piece_index, layout.count_bytes(&pieces)), (length, layout.piece_count(), length));
            assert!(layout.piece_count() as u64 <= MAX_PIECE_COUNT);
        }
        Ok(())
    }
}
