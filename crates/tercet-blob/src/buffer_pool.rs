//! Reuses the buffers of segments. The allocator would return them to the kernel, which costs a fifth of a fast
//! transfer's time in page faults.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;

const MAX_FREE_BUFFERS: usize = 16;

type FreeList = Mutex<Vec<Vec<u8>>>;

/// It keeps free buffers only while another one is in use.
#[derive(Default)]
pub(crate) struct BufferPool(Mutex<Weak<FreeList>>);

/// Its initial content is arbitrary.
#[derive(derive_more::Deref, derive_more::DerefMut)]
pub(crate) struct Buffer {
    #[deref]
    #[deref_mut]
    bytes: Vec<u8>,
    free_list: Arc<FreeList>,
}

impl BufferPool {
    pub fn take_buffer(&self) -> Buffer {
        let mut shared_list = self.0.lock();
        let free_list = shared_list.upgrade().unwrap_or_default();
        *shared_list = Arc::downgrade(&free_list);
        let bytes = free_list.lock().pop().unwrap_or_default();
        Buffer { bytes, free_list }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut free_list = self.free_list.lock();
        if free_list.len() < MAX_FREE_BUFFERS {
            free_list.push(std::mem::take(&mut self.bytes));
        }
    }
}
