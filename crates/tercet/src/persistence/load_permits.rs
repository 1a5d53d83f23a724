//! Limits concurrent loads, and serves the holders that wait for one round-robin.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::NodeId;

pub(super) struct LoadPermits {
    permits: Arc<Semaphore>,
    /// Only the first waiter of each holder is in the semaphore's queue.
    queues: Mutex<HashMap<NodeId, Arc<tokio::sync::Mutex<()>>>>,
}

impl LoadPermits {
    pub fn new(count: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(count)), queues: Mutex::default() }
    }

    pub async fn acquire(&self, holder: NodeId) -> OwnedSemaphorePermit {
        let queue = self.queues.lock().entry(holder).or_default().clone();
        let queue = scopeguard::guard(queue, |queue| {
            let mut queues = self.queues.lock();
            if Arc::strong_count(&queue) == 2 {
                queues.remove(&holder);
            }
            drop(queue);
        });
        let _first_in_queue = queue.lock().await;
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn serve_a_late_holder_before_the_backlog_of_another() {
        let (permits, order) = (LoadPermits::new(2), Mutex::new(Vec::new()));
        let load = async |holder: u8| {
            let _permit = permits.acquire(NodeId::from_bytes([holder; 32])).await;
            order.lock().push(holder);
            tokio::task::yield_now().await;
        };
        join_all([0; 20].into_iter().chain([1]).map(load)).await;
        assert_eq!(order.lock()[..4], [0, 0, 0, 1]);
        assert!(permits.queues.lock().is_empty());
    }
}
