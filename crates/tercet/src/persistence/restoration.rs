//! Answers the valid tokens and inherited certificates of returning holders, within `max_concurrent_loads`.

use std::sync::Arc;

use parking_lot::Mutex;
use tercet_proto::RestoreRequest;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Persistence;
use super::instances::Lookup;
use super::load_queue::LoadQueue;
use crate::{Node, NodeId, ObjectKey, ReferenceError};

pub(super) struct Restorations {
    permits: Arc<Semaphore>,
    state: Mutex<QueueState>,
}

#[derive(Default)]
struct QueueState {
    queue: LoadQueue<RestoreRequest>,
    /// Whether a task runs [`Persistence::start_loads`].
    has_task: bool,
}

impl Restorations {
    pub fn new(max_concurrent_loads: usize) -> Self {
        Self { permits: Arc::new(Semaphore::new(max_concurrent_loads)), state: Mutex::default() }
    }

    pub async fn acquire_permit(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}

impl Persistence {
    /// Answers `request` at once if its object is loaded. `node` is the handle of its partition.
    pub fn restore_reference(self: &Arc<Self>, node: &Node, request: RestoreRequest) {
        match self.instances.find_instance(node, &request.object_key) {
            Ok(Lookup::Loaded(reference)) => answer_request(node, request, Ok(reference.id())),
            Err(error) => answer_request(node, request, Err(error)),
            Ok(_) => {
                let (holder, key, mut request) = (request.get_holder(), request.object_key.clone(), request);
                let mut state = self.restorations.state.lock();
                state.queue.push(holder, key, request.is_urgent, |shared_key| {
                    request.object_key = shared_key;
                    request
                });
                if !std::mem::replace(&mut state.has_task, true) {
                    drop(state);
                    node.shared().runtime.spawn(self.clone().start_loads(node.clone()));
                }
            }
        }
    }

    pub fn expedite_load(&self, holder: NodeId, key: ObjectKey) {
        self.restorations.state.lock().queue.request_turn(holder, key, true);
    }

    async fn start_loads(self: Arc<Self>, node: Node) {
        loop {
            let permit = self.closed.run_until_cancelled(self.restorations.acquire_permit()).await;
            let mut state = self.restorations.state.lock();
            let Some((permit, key)) = permit.and_then(|permit| Some((permit, state.queue.start_load()?))) else {
                state.has_task = false;
                // The references of a node that has stopped need no answer.
                if self.closed.is_cancelled() {
                    state.queue = LoadQueue::default();
                }
                return;
            };
            drop(state);
            node.shared().runtime.spawn(self.clone().serve_requests(node.clone(), key, permit));
        }
    }

    async fn serve_requests(self: Arc<Self>, node: Node, key: ObjectKey, permit: OwnedSemaphorePermit) {
        // It keeps the object loaded until each request has a reference of its own.
        let result = self.load_object(&node, &key, Some(permit)).await;
        let requests = self.restorations.state.lock().queue.take_requests(&key);
        for request in requests {
            let node = node.downgrade().with_partition(request.get_partition()).upgrade();
            match &result {
                Ok(_) => self.restore_reference(&node, request),
                Err(error) => answer_request(&node, request, Err(error.clone())),
            }
            tokio::task::consume_budget().await;
        }
    }
}

fn answer_request(node: &Node, request: RestoreRequest, result: Result<tercet_proto::ReferenceId, ReferenceError>) {
    node.shared().update(|state| state.endpoint.finish_restoration(request, result));
}
