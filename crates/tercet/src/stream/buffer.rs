//! The buffers into which sources read.
//!
//! Acknowledgements free megabytes at once, which the allocator would return to the kernel and then fault in again. The
//! fast streams of a thread therefore share a pool, which is freed with the last of them.

use std::cell::RefCell;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

/// Reads start small and grow while the source fills them, since a reader may keep a buffer of the same size.
pub(super) const MIN_READ_BYTES: usize = 16 * 1024;
const MAX_READ_BYTES: usize = 256 * 1024;
const MAX_POOLED_BUFFERS: usize = 32;

type Pool = Mutex<Vec<Vec<u8>>>;

thread_local! {
    static POOL: RefCell<Weak<Pool>> = const { RefCell::new(Weak::new()) };
}

/// Allocates the buffers of one source.
#[derive(Default)]
pub(crate) struct BufferAllocator {
    last_read_bytes: usize,
    pool: Option<Arc<Pool>>,
}

impl BufferAllocator {
    /// Returns a buffer of at most `max_length` bytes.
    pub(super) fn allocate_buffer(&mut self, max_length: usize) -> ReadBuffer {
        let length = (4 * self.last_read_bytes).clamp(MIN_READ_BYTES, MAX_READ_BYTES).min(max_length);
        if !is_mostly_used(length, MAX_READ_BYTES) {
            return ReadBuffer { bytes: vec![0; length], length, pool: Weak::new() };
        }
        let pool = self.pool.get_or_insert_with(|| {
            let share_pool = |slot: &RefCell<Weak<Pool>>| {
                let pool = slot.take().upgrade().unwrap_or_default();
                slot.replace(Arc::downgrade(&pool));
                pool
            };
            // `POOL` is gone while the thread exits.
            POOL.try_with(share_pool).unwrap_or_default()
        });
        let bytes = pool.lock().pop().unwrap_or_else(|| vec![0; MAX_READ_BYTES]);
        ReadBuffer { bytes, length, pool: Arc::downgrade(pool) }
    }

    /// Returns the first `length` bytes of `buffer`.
    pub(super) fn create_chunk(&mut self, mut buffer: ReadBuffer, length: usize) -> Bytes {
        // A read that only the credit has limited says nothing about the source.
        self.last_read_bytes = if length == buffer.length { length.max(self.last_read_bytes) } else { length };
        buffer.length = length;
        // Only a chunk's length is charged, so a short read must not keep its buffer.
        if is_mostly_used(length, buffer.bytes.len()) {
            Bytes::from_owner(buffer)
        } else {
            Bytes::copy_from_slice(buffer.as_ref())
        }
    }
}

fn is_mostly_used(length: usize, capacity: usize) -> bool {
    4 * length >= 3 * capacity
}

pub(super) struct ReadBuffer {
    bytes: Vec<u8>,
    length: usize,
    pool: Weak<Pool>,
}

impl AsRef<[u8]> for ReadBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

impl AsMut<[u8]> for ReadBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[..self.length]
    }
}

impl Drop for ReadBuffer {
    fn drop(&mut self) {
        let Some(pool) = self.pool.upgrade() else { return };
        let mut buffers = pool.lock();
        if buffers.len() < MAX_POOLED_BUFFERS {
            buffers.push(std::mem::take(&mut self.bytes));
        }
    }
}
