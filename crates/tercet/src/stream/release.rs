//! Keeps the destructors of the application's chunks out of the node's lock.
//!
//! The endpoint drops a chunk under the lock once it is acknowledged. A chunk from [`Bytes::from_owner`] would then run
//! the application's code, which may block or use the node.

use std::sync::OnceLock;

use bytes::Bytes;
use tokio::sync::mpsc::{self, UnboundedSender};

use crate::driver::Executor;

/// Copying a smaller chunk is cheaper than sending it to a task.
const MIN_WRAPPED_BYTES: usize = 16 * 1024;

/// Starts a task that receives one partition's chunks, once the first chunk needs it.
#[derive(Default)]
pub(crate) struct ChunkReleaser(OnceLock<UnboundedSender<Bytes>>);

impl ChunkReleaser {
    /// Returns the same bytes in a form that can be dropped under the lock.
    pub(super) fn wrap_chunk(&self, runtime: &Executor, chunk: Bytes) -> Bytes {
        // A chunk that has an owner is never reported as unique.
        if chunk.is_unique() {
            return chunk;
        }
        if chunk.len() < MIN_WRAPPED_BYTES {
            return Bytes::copy_from_slice(&chunk);
        }
        let sender = self.0.get_or_init(|| {
            let (sender, mut receiver) = mpsc::unbounded_channel::<Bytes>();
            let spawner = runtime.clone();
            runtime.spawn(async move {
                while let Some(chunk) = receiver.recv().await {
                    // A destructor that blocks or panics must not keep the chunks of other streams.
                    spawner.spawn(async move { drop(chunk) });
                }
            });
            sender
        });
        Bytes::from_owner(WrappedChunk { chunk, sender: sender.clone() })
    }
}

struct WrappedChunk {
    chunk: Bytes,
    sender: UnboundedSender<Bytes>,
}

impl AsRef<[u8]> for WrappedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.chunk
    }
}

impl Drop for WrappedChunk {
    fn drop(&mut self) {
        // The task is gone if its runtime has shut down. Without a thread either, the chunk is leaked.
        if let Err(error) = self.sender.send(std::mem::take(&mut self.chunk)) {
            let chunk = std::mem::ManuallyDrop::new(error.0);
            _ = std::thread::Builder::new().spawn(move || drop(std::mem::ManuallyDrop::into_inner(chunk)));
        }
    }
}
