//! The task that copies a source into an outgoing stream.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use tercet_proto::StreamId;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::coop;

use super::relay::Relay;
use super::{ByteStream, Origin, Source};
use crate::StreamError;
use crate::driver::{Budget, QUANTUM_BYTES};
use crate::shared::Shared;

impl ByteStream {
    /// For the `tercet` command. Returns the same bytes, and a receiver of how their stream ends once it has been sent:
    /// with [`StreamError::Stopped`] if the peer has read all that it wants.
    #[doc(hidden)]
    pub fn observe_end(self) -> (Self, oneshot::Receiver<StreamError>) {
        let (observer, receiver) = oneshot::channel();
        (Self::new(Origin::Local(Source::Observed(Box::new((self.into_source(), observer))))), receiver)
    }
}

/// Takes ownership of the outgoing stream `id`, and sends the bytes of `source` on it.
pub(crate) fn spawn_sender(shared: &Arc<Shared>, id: StreamId, source: Source) {
    let (source, observer) = match source {
        Source::Observed(observed) => (observed.0, Some(observed.1)),
        source => (source, None),
    };
    let mut sender = Sender { shared: shared.clone(), id, source, unsent: Bytes::new(), relay: Relay::default() };
    if let Some(observer) = observer {
        return drop(shared.runtime.spawn(sender.run_observed(observer)));
    }
    // Bytes that are in memory and fit the initial credit need no task.
    let can_poll_here = match sender.source.get_producer() {
        Source::Bytes(_) => true,
        Source::File(reader) => reader.is_regular() && Handle::try_current().is_ok(),
        _ => false,
    };
    let (context, budget) =
        (&mut Context::from_waker(Waker::noop()), &mut shared.gates.sources.create_budget(usize::MAX));
    if !can_poll_here || sender.poll_send(context, budget).is_pending() {
        shared.runtime.spawn(async move { sender.run().await });
    }
}

/// Closes the stream on drop, which aborts it if it is unfinished, for example because the source panicked.
struct Sender {
    shared: Arc<Shared>,
    id: StreamId,
    source: Source,
    unsent: Bytes,
    relay: Relay,
}

impl Sender {
    async fn run_observed(mut self, observer: oneshot::Sender<StreamError>) {
        self.run().await;
        // A finished stream has no capacity, and fails once its receiver has stopped it.
        let Self { shared, id, .. } = &self;
        let end = poll_fn(|context| {
            shared.poll_stream(*id, context.waker(), |endpoint| endpoint.stream(*id).poll_capacity())
        });
        _ = end.await.map_err(|error| observer.send(error));
    }

    async fn run(&mut self) {
        let shared = self.shared.clone();
        let mut budget = shared.gates.sources.create_budget(QUANTUM_BYTES / 2);
        loop {
            let send = poll_fn(|context| {
                let result = self.poll_send(context, &mut budget);
                self.relay.poll_reports(context, &shared, self.id);
                result
            });
            let Ok(ControlFlow::Continue(())) = send.await else { return };
            budget.acquire().await;
        }
    }

    /// Sends until the stream has ended, or until `budget` is exhausted.
    fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        budget: &mut Budget<'_>,
    ) -> Poll<Result<ControlFlow<()>, StreamError>> {
        let Self { shared, id, source, unsent, relay } = self;
        let id = *id;
        relay.is_source_pending = false;
        loop {
            let progress = ready!(coop::poll_proceed(context));
            let capacity = ready!(shared.poll_stream(id, context.waker(), |endpoint| {
                let is_last = !unsent.is_empty() && source.is_exhausted();
                if !unsent.is_empty() {
                    ready!(endpoint.stream(id).write(unsent))?;
                }
                if is_last { Poll::Ready(Ok(0)) } else { endpoint.stream(id).poll_capacity() }
            }))?;
            if budget.is_exhausted() && capacity > 0 {
                return Poll::Ready(Ok(ControlFlow::Continue(())));
            }
            // A source changes its kind at its end.
            let has_foreign_chunks = source.has_foreign_chunks();
            let Poll::Ready(chunk) = relay.observe_source(|| source.poll_chunk(context, capacity)) else {
                relay.is_source_pending = true;
                // Only a file's read keeps its buffer while it is pending.
                let held_bytes = if matches!(source.get_producer(), Source::File(_)) { capacity } else { 0 };
                shared.update(|state| state.endpoint.stream(id).reserve_capacity(held_bytes));
                return Poll::Pending;
            };
            match chunk {
                Ok(Some(chunk)) => {
                    budget.record_operation(chunk.len());
                    relay.has_new_chunk = true;
                    *unsent = if has_foreign_chunks {
                        shared.chunk_releaser.wrap_chunk(&shared.runtime, chunk)
                    } else {
                        chunk
                    };
                }
                end => {
                    let result = end.map(drop).map_err(|error| error.to_string());
                    shared.update(|state| state.endpoint.stream(id).finish(result));
                    return Poll::Ready(Ok(ControlFlow::Break(())));
                }
            }
            progress.made_progress();
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.shared.close_stream(self.id);
    }
}
