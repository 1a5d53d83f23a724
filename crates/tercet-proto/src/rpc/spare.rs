//! Buffers of idle references, kept for the next one that has a call.

const MAX_BUFFER_COUNT: usize = 64;
const MAX_BUFFER_CAPACITY: usize = 128;

/// A reused buffer does not grow again for each batch of calls, and is usually still in the CPU's cache.
#[derive(Default)]
pub(super) struct SpareBuffers<T>(Vec<T>);

impl<T: Default> SpareBuffers<T> {
    pub fn take_buffer(&mut self) -> T {
        self.0.pop().unwrap_or_default()
    }

    /// Takes an empty buffer that has room for `capacity` elements.
    pub fn reclaim_buffer(&mut self, buffer: &mut T, capacity: usize) {
        let buffer = std::mem::take(buffer);
        if capacity <= MAX_BUFFER_CAPACITY && self.0.len() < MAX_BUFFER_COUNT {
            self.0.push(buffer);
        }
    }
}
