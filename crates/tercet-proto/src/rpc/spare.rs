//! Buffers of idle references, kept for the next one that has a call.

use std::collections::VecDeque;

pub(super) const MAX_BUFFER_COUNT: usize = 64;
pub(super) const MAX_BUFFER_CAPACITY: usize = 128;

/// A reused buffer does not grow again for each batch of calls, and is usually still in the CPU's cache.
pub(super) struct SpareBuffers<T>(Vec<VecDeque<T>>);

impl<T> Default for SpareBuffers<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> SpareBuffers<T> {
    /// Gives `deque` a spare buffer if it has none.
    pub fn supply<'a>(&mut self, deque: &'a mut VecDeque<T>) -> &'a mut VecDeque<T> {
        if deque.capacity() == 0 {
            *deque = self.0.pop().unwrap_or_default();
        }
        deque
    }

    /// Takes the buffer of the empty `deque`.
    pub fn reclaim(&mut self, deque: &mut VecDeque<T>) {
        let mut buffer = std::mem::take(deque);
        if (1..=MAX_BUFFER_CAPACITY).contains(&buffer.capacity()) && self.0.len() < MAX_BUFFER_COUNT {
            // This moves the head to the start of the buffer.
            buffer.clear();
            self.0.push(buffer);
        }
    }
}
