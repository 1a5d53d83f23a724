//! The task that copies a source into an outgoing stream.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use tercet_proto::{Record, StreamId};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::coop;

use super::relay::Relay;
use super::{ByteStream, Origin, Source};
use crate::StreamError;
use crate::driver::{Budget, QUANTUM_BYTES, RecordWriter};
use crate::shared::{Shared, State};

/// Waking another thread takes about 15 µs. If a chunk takes this long to produce, that thread writes it while the next one is
/// produced.
const MIN_PIPELINED_READ: Duration = Duration::from_micros(100);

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
    let mut sender = Sender {
        shared: shared.clone(),
        id,
        source,
        unsent: Bytes::new(),
        relay: Relay::default(),
        has_task: false,
        is_writing_through: false,
        has_woken_connection: false,
        is_source_slow: false,
        may_yield: false,
        claimed_capacity: None,
    };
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
    /// Without one, it runs in the driver or in the application's call, and leaves encryption to the connection's task.
    has_task: bool,
    /// It has written its latest chunk to the socket itself, and has not notified the driver since.
    is_writing_through: bool,
    /// That task must be able to run on another thread, since a source may be slow or block.
    has_woken_connection: bool,
    /// See `MIN_PIPELINED_READ`.
    is_source_slow: bool,
    /// It has written a part of its latest chunk itself, and keeps its capacity for one turn of the runtime if its source is
    /// pending.
    may_yield: bool,
    /// The capacity that it keeps while it yields.
    claimed_capacity: Option<usize>,
}

/// Why [`Sender::poll_send`] has returned.
enum Pause {
    End,
    BudgetExhausted,
    Yield,
}

/// What follows one step under the lock.
enum Step {
    Write(Box<RecordWriter>, Record),
    /// A further part of `unsent` follows.
    Continue,
    ReadSource(usize),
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
        self.has_task = true;
        loop {
            let send = poll_fn(|context| {
                let result = self.poll_send(context, &mut budget);
                self.relay.poll_reports(context, &shared, self.id);
                result
            });
            match send.await {
                Ok(Pause::BudgetExhausted) => budget.acquire().await,
                Ok(Pause::Yield) => budget.yield_now().await,
                Ok(Pause::End) | Err(_) => return,
            }
        }
    }

    fn poll_send(&mut self, context: &mut Context<'_>, budget: &mut Budget<'_>) -> Poll<Result<Pause, StreamError>> {
        self.relay.is_source_pending = false;
        loop {
            // A unit that was returned after the source had found none would hide that yield from `YieldedTasks`.
            ready!(coop::poll_proceed(context)).made_progress();
            // If it yielded after the write, its own thread would run the connection's task.
            if self.is_source_slow && budget.is_exhausted() {
                return Poll::Ready(Ok(Pause::BudgetExhausted));
            }
            let capacity = match self.claimed_capacity.take() {
                Some(capacity) => capacity,
                None => match ready!(self.poll_write(context.waker(), budget))? {
                    Some(capacity) => capacity,
                    None => return Poll::Ready(Ok(Pause::BudgetExhausted)),
                },
            };
            if budget.is_exhausted() && capacity > 0 {
                self.claimed_capacity = self.is_writing_through.then_some(capacity);
                return Poll::Ready(Ok(Pause::BudgetExhausted));
            }
            if std::mem::take(&mut self.has_woken_connection) {
                self.shared.runtime.share_woken_task();
            }
            let Self { shared, id, source, unsent, relay, .. } = self;
            let id = *id;
            // A source changes its kind at its end.
            let has_foreign_chunks = source.has_foreign_chunks();
            let may_pipeline = shared.runtime.thread_count > 1 && (self.may_yield || self.is_source_slow);
            let start = may_pipeline.then(|| shared.runtime.now());
            let Poll::Ready(chunk) = relay.observe_source(|| source.poll_chunk(context, capacity)) else {
                // The source may only have yielded, and giving up the capacity costs two passes of the driver.
                let is_file = matches!(source.get_producer(), Source::File(_));
                if std::mem::take(&mut self.may_yield) && !is_file {
                    self.claimed_capacity = Some(capacity);
                    return Poll::Ready(Ok(Pause::Yield));
                }
                relay.is_source_pending = true;
                // Only a file's read keeps its buffer while it is pending.
                let held_bytes = if is_file { capacity } else { 0 };
                // The stream may have ended while the task yielded.
                ready!(shared.poll_stream(id, context.waker(), |endpoint| {
                    Poll::Ready(endpoint.stream(id).reserve_capacity(held_bytes))
                }))?;
                return Poll::Pending;
            };
            match chunk {
                Ok(Some(chunk)) => {
                    budget.record_operation(chunk.len());
                    self.is_source_slow = start.is_some_and(|start| shared.runtime.now() - start >= MIN_PIPELINED_READ);
                    self.may_yield = false;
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
                    return Poll::Ready(Ok(Pause::End));
                }
            }
        }
    }

    /// Passes `unsent` to the endpoint, and returns the capacity for the next chunk, or `None` if `budget` is exhausted first.
    fn poll_write(&mut self, waker: &Waker, budget: &mut Budget<'_>) -> Poll<Result<Option<usize>, StreamError>> {
        let (shared, mut writer) = (self.shared.clone(), None);
        let is_last = !self.unsent.is_empty() && self.source.is_exhausted();
        self.is_writing_through = false;
        loop {
            let step = shared.update_stream(self.id, waker, |state| {
                let step = self.poll_step(state, writer.take(), is_last);
                let needs_driver = !(self.is_writing_through && matches!(step, Poll::Ready(Ok(_))));
                (step, needs_driver)
            });
            match ready!(step)? {
                Step::Write(mut lent_writer, record) => {
                    lent_writer.write_record(shared.runtime.now(), record);
                    (writer, self.may_yield) = (Some(lent_writer), true);
                }
                Step::Continue => {
                    budget.record_operation(QUANTUM_BYTES);
                    if budget.is_exhausted() {
                        return Poll::Ready(Ok(None));
                    }
                }
                Step::ReadSource(capacity) => return Poll::Ready(Ok(Some(capacity))),
            }
        }
    }

    /// `writer` is the one that the previous step has taken.
    fn poll_step(
        &mut self,
        state: &mut State,
        writer: Option<Box<RecordWriter>>,
        is_last: bool,
    ) -> Poll<Result<Step, StreamError>> {
        let (State { endpoint, connections, .. }, id) = (state, self.id);
        if let Some(writer) = writer {
            if let Some(connection) = connections.get_mut(&writer.connection) {
                self.has_woken_connection |= connection.return_writer(writer);
                if let Some((writer, record)) = connection.poll_record(endpoint) {
                    return Poll::Ready(Ok(Step::Write(writer, record)));
                }
            }
            if !self.unsent.is_empty() {
                return Poll::Ready(Ok(Step::Continue));
            }
        }
        while !self.unsent.is_empty() {
            ready!(endpoint.stream(id).write_record(&mut self.unsent))?;
            let connection_id = self.has_task.then(|| endpoint.stream(id).find_write_through_connection()).flatten();
            let mut connection = connection_id.and_then(|id| connections.get_mut(&id));
            if let Some(connection) = connection.take_if(|_| self.is_source_slow) {
                connection.wake_writer();
                self.has_woken_connection = true;
            }
            let write = connection.and_then(|connection| connection.poll_record(endpoint));
            self.is_writing_through = write.is_some();
            if let Some((writer, record)) = write {
                return Poll::Ready(Ok(Step::Write(writer, record)));
            }
        }
        if is_last { Poll::Ready(Ok(0)) } else { endpoint.stream(id).poll_capacity() }.map_ok(Step::ReadSource)
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.shared.close_stream(self.id);
    }
}
