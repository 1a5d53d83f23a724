//! The queue behind a [`CallList`](super::call_list::CallList).

use std::ops::Deref;

use smallvec::SmallVec;

use crate::CallId;
use crate::rpc::ids::Position;
use crate::rpc::spare::SpareBuffers;

type Entry = (Position, CallId);
pub(super) type SpareLists = SpareBuffers<Vec<Entry>>;

/// Holds one entry without an allocation, since each reference of a wide job has one call.
#[derive(Default)]
pub(super) struct CallEntries {
    buffer: SmallVec<[Entry; 1]>,
    /// The removed entries at the start of `buffer`.
    removed_count: usize,
}

impl CallEntries {
    #[inline]
    pub fn push(&mut self, spare: &mut SpareLists, entry: Entry) {
        if self.buffer.len() == self.buffer.capacity() {
            self.make_room(spare);
        }
        self.buffer.push(entry);
    }

    /// Moves the entries on the shorter side of `index`.
    #[inline]
    pub fn remove(&mut self, spare: &mut SpareLists, index: usize) {
        let start = self.removed_count;
        if self.len() == 1 {
            self.removed_count = 0;
            self.buffer.clear();
            // A giver holds many references that it rarely calls.
            if self.buffer.spilled() {
                let capacity = self.buffer.capacity();
                spare.reclaim_buffer(&mut std::mem::take(&mut self.buffer).into_vec(), capacity);
            }
        } else if index < self.len() / 2 {
            if index > 0 {
                self.buffer.copy_within(start..start + index, start + 1);
            }
            self.removed_count += 1;
        } else {
            self.buffer.remove(start + index);
        }
    }

    /// Leaves the growth of the buffer to the next push if fewer than half of its entries are removed.
    #[inline(never)]
    fn make_room(&mut self, spare: &mut SpareLists) {
        if !self.buffer.spilled() {
            let mut entries = spare.take_buffer();
            entries.extend_from_slice(self);
            self.buffer = SmallVec::from_vec(entries);
        } else if self.removed_count >= self.len() {
            self.buffer.drain(..std::mem::take(&mut self.removed_count));
        }
    }
}

impl Deref for CallEntries {
    type Target = [Entry];

    #[inline]
    fn deref(&self) -> &[Entry] {
        &self.buffer[self.removed_count..]
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn match_a_vector_and_stay_within_four_times_its_peak_length() {
        let (mut random, mut spare) = (rand::rngs::StdRng::seed_from_u64(1), SpareLists::default());
        let (mut entries, mut expected) = (CallEntries::default(), Vec::new());
        for position in (0..20_000).map(Position) {
            if expected.is_empty() || (expected.len() < 20 && random.random()) {
                entries.push(&mut spare, (position, CallId::default()));
                expected.push((position, CallId::default()));
            } else {
                let index = if random.random() { 0 } else { random.random_range(0..expected.len()) };
                entries.remove(&mut spare, index);
                expected.remove(index);
            }
            assert_eq!(*entries, expected);
            assert!(entries.buffer.capacity() <= 80);
        }
    }
}
