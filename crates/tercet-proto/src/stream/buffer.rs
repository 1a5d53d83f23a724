//! The bytes of a stream that have arrived and are not read yet.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::config::KIB;

/// A smaller chunk is copied together with its neighbors.
const MAX_TAIL_BYTES: usize = 32 * KIB;
/// A smaller chunk is copied unless it is read at once, since it could keep a much larger read buffer alive.
const MIN_RETAINED_BYTES: usize = 128 * KIB;

#[derive(Default)]
pub(super) struct RecvBuffer {
    chunks: VecDeque<Bytes>,
    /// Follows `chunks`.
    tail: Vec<u8>,
}

impl RecvBuffer {
    pub fn push(&mut self, bytes: Bytes, is_read_at_once: bool) {
        if self.tail.len() + bytes.len() >= MAX_TAIL_BYTES {
            self.freeze_tail();
        }
        match bytes.len() {
            ..MAX_TAIL_BYTES => self.tail.extend_from_slice(&bytes),
            MAX_TAIL_BYTES..MIN_RETAINED_BYTES if !is_read_at_once => {
                self.chunks.push_back(Bytes::copy_from_slice(&bytes))
            }
            _ => self.chunks.push_back(bytes),
        }
    }

    /// Removes between 1 and `max_length` bytes.
    pub fn pop(&mut self, max_length: usize) -> Option<Bytes> {
        if self.chunks.is_empty() {
            self.freeze_tail();
        }
        match self.chunks.front_mut()? {
            chunk if chunk.len() > max_length => Some(chunk.split_to(max_length)),
            _ => self.chunks.pop_front(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.tail.len() + self.chunks.iter().map(Bytes::len).sum::<usize>()
    }

    fn freeze_tail(&mut self) {
        if !self.tail.is_empty() {
            self.chunks.push_back(std::mem::take(&mut self.tail).into());
        }
    }
}
