//! Keeps the artifacts of a process from starving its small calls.
//!
//! Tokio runs every ready task before it reads new events. Thousands of ready transfers would put seconds between two
//! reads of a socket, so only one transfer for each thread is ready at a time.

use std::sync::LazyLock;

use bytes::Bytes;
use futures_util::{Stream, stream};
use tokio::{runtime::Handle, sync::Semaphore};

use crate::harness::artifact::{Artifact, CHUNK_BYTES};

static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(Handle::current().metrics().num_workers()));

/// Waits until the transfers that came earlier have each handled a chunk, with all other tasks in between.
/// An artifact of one chunk does not wait.
pub async fn yield_to_calls(artifact: Artifact) {
    if artifact.byte_count > CHUNK_BYTES as u64 {
        let _permit = PERMITS.acquire().await;
        tokio::task::yield_now().await;
    }
}

pub fn stream_chunks(artifact: Artifact) -> impl Stream<Item = Bytes> + Send {
    stream::unfold(artifact.generate_chunks(), move |mut chunks| async move {
        yield_to_calls(artifact).await;
        chunks.next().map(|chunk| (chunk, chunks))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    };

    use futures_util::StreamExt;

    use super::*;

    #[tokio::test]
    async fn ready_task_waits_for_few_chunks_of_many_transfers() {
        let (artifact, chunk_count) =
            (Artifact { seed: 1, byte_count: 2 * CHUNK_BYTES as u64 }, Arc::<AtomicUsize>::default());
        for chunk_count in std::iter::repeat_n(Arc::clone(&chunk_count), 20) {
            tokio::spawn(stream_chunks(artifact).for_each(move |_| {
                chunk_count.fetch_add(1, Ordering::Relaxed);
                async {}
            }));
        }
        let mut previous_count = 0;
        while previous_count < 40 {
            tokio::task::yield_now().await;
            let count = chunk_count.load(Ordering::Relaxed);
            assert!(count - previous_count <= 2, "{} chunks ran between two polls", count - previous_count);
            previous_count = count;
        }
    }
}
