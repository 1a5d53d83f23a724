//! Runs one incoming call.
//!
//! A handler is first polled on the driver's task. That starts handlers in order, and those that finish without waiting
//! cost no task.

use std::any::Any;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tercet_proto::{Request, RequestId};
use tokio_util::sync::CancellationToken;

use crate::object::{Handler, HandlerFuture, HandlerResult, HostedObject};
use crate::payload::Attachments;
use crate::shared::State;
use crate::{Node, RequestError};

/// On a multi-threaded runtime, an object whose handlers compute for longer on average runs them on other tasks.
const SLOW_POLL_THRESHOLD_NS: u32 = 25_000;
/// Limits the effect of one poll, so that an object returns to the driver's task soon after a preemption.
const MAX_POLL_SAMPLE: Duration = Duration::from_micros(250);

pub(super) struct Reply {
    id: RequestId,
    result: HandlerResult,
}

impl Reply {
    /// Finishes the request. The caller must start the returned value's streams after it releases the lock.
    #[inline]
    pub(super) fn submit(self, state: &mut State) -> Option<Box<Attachments>> {
        let (message, attachments) = match self.result {
            Ok(encoded) => encoded.into_message(&mut state.endpoint),
            Err(error) => {
                state.endpoint.finish_request(self.id, Err(error));
                return None;
            }
        };
        if !message.references.is_empty() && attachments.as_ref().is_some_and(|value| !value.is_pipeline_target) {
            state.endpoint.fail_pipeline(self.id);
        }
        state.endpoint.finish_request(self.id, Ok(message));
        attachments
    }

    fn send(self, node: &Node) {
        let attachments = node.shared().update(|state| {
            state.cancellations.remove(&self.id);
            self.submit(state)
        });
        if let Some(attachments) = attachments {
            attachments.start_streams(node.shared());
        }
    }
}

/// Returns the reply if the handler finished at once. Otherwise a task sends it.
pub(super) fn start_request(
    node: &Node,
    request: Request,
    object: Arc<HostedObject>,
    is_multi_threaded: bool,
) -> Option<Reply> {
    let cancellation = request.is_cancelled.then(CancellationToken::new).inspect(CancellationToken::cancel);
    if !is_multi_threaded {
        return start_handler(node, request, &object, cancellation);
    }
    // The first calls on a received reference must be made before the driver sends its handshake.
    if object.mean_poll_ns.load(Relaxed) < SLOW_POLL_THRESHOLD_NS || !request.message.references.is_empty() {
        return start_timed_handler(node, request, &object, cancellation);
    }
    offload_request(node.clone(), request, object, cancellation.unwrap_or_default());
    None
}

/// Order holds, because the endpoint starts the reference's next call only after this handler's first poll.
fn offload_request(node: Node, request: Request, object: Arc<HostedObject>, cancellation: CancellationToken) {
    let mut state = node.shared().lock();
    state.cancellations.insert(request.id, cancellation.clone());
    state.offloaded_request_count += 1;
    drop(state);
    tokio::spawn(async move {
        let reply = start_timed_handler(&node, request, &object, Some(cancellation));
        node.shared().update(|state| state.offloaded_request_count -= 1);
        if let Some(reply) = reply {
            reply.send(&node);
        }
    });
}

fn start_timed_handler(
    node: &Node,
    request: Request,
    object: &HostedObject,
    cancellation: Option<CancellationToken>,
) -> Option<Reply> {
    let start = Instant::now();
    let reply = start_handler(node, request, object, cancellation);
    let sample_ns = start.elapsed().min(MAX_POLL_SAMPLE).subsec_nanos();
    object.mean_poll_ns.store((7 * object.mean_poll_ns.load(Relaxed) + sample_ns) / 8, Relaxed);
    reply
}

fn start_handler(
    node: &Node,
    request: Request,
    object: &HostedObject,
    mut cancellation: Option<CancellationToken>,
) -> Option<Reply> {
    let id = request.id;
    let Handler { is_concurrent, mut future } =
        match catch_panic(|| object.start(node, request, &mut cancellation)).flatten() {
            Ok(handler) => handler,
            Err(error) => return Some(Reply { id, result: Err(error) }),
        };
    if let Poll::Ready(result) = poll_handler(node, &mut future, &mut Context::from_waker(Waker::noop())) {
        return Some(Reply { id, result });
    }

    node.shared().update(|state| {
        state.cancellations.extend(cancellation.map(|token| (id, token)));
        if is_concurrent {
            state.endpoint.unblock_queue(id);
        }
    });
    let node = node.clone();
    tokio::spawn(async move {
        let result = poll_fn(|context| poll_handler(&node, &mut future, context)).await;
        Reply { id, result }.send(&node);
    });
    None
}

fn poll_handler(node: &Node, future: &mut HandlerFuture, context: &mut Context<'_>) -> Poll<HandlerResult> {
    catch_panic(|| {
        future.as_mut().poll(context).map(|result| result?.check_holder(node).map_err(RequestError::InvalidResult))
    })?
}

fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, RequestError> {
    catch_unwind(AssertUnwindSafe(function)).map_err(|payload| RequestError::HandlerPanicked(describe_panic(&*payload)))
}

fn describe_panic(payload: &(dyn Any + Send)) -> String {
    let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
    message.unwrap_or("the panic payload is not a string").to_owned()
}
