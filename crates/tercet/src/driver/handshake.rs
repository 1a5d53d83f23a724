//! Runs the public-key work of incoming handshakes on the runtime's other threads.

use std::sync::Arc;

use tercet_proto::HandshakeJob;
use tokio::task::yield_now;

use crate::shared::Shared;

/// Runs `job`, and then further handshakes until none is queued. The caller has added it to `handshake_task_count`.
pub(super) async fn run_handshakes(shared: Arc<Shared>, job: HandshakeJob) {
    let mut next_job = Some(job);
    while let Some(job) = next_job {
        let output = job.run();
        next_job = shared.update(|state| {
            state.endpoint.finish_handshake(output);
            let job = state.endpoint.poll_handshake();
            state.handshake_task_count -= usize::from(job.is_none());
            job
        });
        yield_now().await;
    }
}
