//! The task that copies a source into an outgoing stream.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use tercet_proto::StreamId;
use tokio::runtime::Handle;
use tokio::task::coop;

use super::Source;
use super::release::ChunkReleaser;
use crate::StreamError;
use crate::shared::Shared;

/// Takes ownership of the outgoing stream `id`, and sends the bytes of `source` on it.
pub(crate) fn spawn_sender(shared: &Arc<Shared>, id: StreamId, source: Source) {
    let mut sender =
        Sender { shared: shared.clone(), id, source, unsent: Bytes::new(), releaser: ChunkReleaser::default() };
    // Bytes that are in memory and fit the initial credit need no task.
    let can_poll_here = match sender.source {
        Source::Bytes(_) => true,
        Source::File(_) => Handle::try_current().is_ok(),
        _ => false,
    };
    let is_finished = can_poll_here && Pin::new(&mut sender).poll(&mut Context::from_waker(Waker::noop())).is_ready();
    if !is_finished {
        shared.spawn(async move { _ = sender.await });
    }
}

/// Closes the stream on drop, which aborts it if it is unfinished, for example because the source panicked.
struct Sender {
    shared: Arc<Shared>,
    id: StreamId,
    source: Source,
    unsent: Bytes,
    releaser: ChunkReleaser,
}

impl Future for Sender {
    type Output = Result<(), StreamError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Self { shared, id, source, unsent, releaser } = self.get_mut();
        let id = *id;
        loop {
            let budget = ready!(coop::poll_proceed(context));
            let capacity = ready!(shared.poll_stream(id, context.waker(), |endpoint| {
                if !unsent.is_empty() {
                    ready!(endpoint.write_stream(id, unsent))?;
                }
                let capacity = if source.is_exhausted() { 0 } else { ready!(endpoint.poll_stream_capacity(id))? };
                // Only a file's read keeps its buffer while it is pending.
                if matches!(source, Source::File(_)) {
                    endpoint.reserve_stream_capacity(id, capacity);
                }
                Poll::Ready(Ok(capacity))
            }))?;
            match ready!(source.poll_chunk(context, capacity)) {
                Ok(Some(chunk)) => *unsent = releaser.wrap_chunk(shared, chunk),
                end => {
                    let result = end.map(drop).map_err(|error| error.to_string());
                    shared.update(|state| state.endpoint.finish_stream(id, result));
                    return Poll::Ready(Ok(()));
                }
            }
            budget.made_progress();
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.shared.close_stream(self.id);
    }
}
