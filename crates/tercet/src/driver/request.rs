//! Runs one incoming call.
//!
//! A handler is first polled by the task that took its request. Handlers that finish without waiting cost no task.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures_util::future::{Either, select};
use tercet_proto::{MethodName, Request, RequestId, Time, log_limited};

use super::WorkGuard;
use super::event::Notification;
use super::reservations::CallWatch;
use super::throttled::poll_reply_capacity;
use crate::context::CallLifetime;
use crate::object::{HandlerFuture, HandlerResult, HostedObject, convert_panic};
use crate::payload::Attachments;
use crate::shared::{Shared, State, StateGuard};
use crate::stream::Caller;
use crate::{Node, NodeId, RequestError};

/// User code that holds its thread for this long is logged.
pub(super) const BLOCKING_THRESHOLD: Duration = Duration::from_millis(250);

/// What the driver keeps of a request while its handler runs.
struct Invocation {
    id: RequestId,
    object: Arc<HostedObject>,
    method: MethodName,
    caller: NodeId,
}

/// A handler that has started to wait. The fields are dropped in order.
struct SuspendedHandler {
    /// Absent once it has returned.
    future: Option<HandlerFuture>,
    invocation: Invocation,
    /// Absent if another executor runs the method, since dropping the future would not end that.
    work: Option<WorkGuard>,
}

/// Polls the handler of `request` for the first time. Returns the lock under which it has recorded the outcome, and the time.
#[inline]
pub(super) fn start_request<'a>(
    shared: &'a Shared,
    node: &Node,
    request: Request,
    object: Arc<HostedObject>,
    start: Time,
    notifications: &mut Vec<Notification>,
) -> (StateGuard<'a>, Time) {
    let Request { id, caller, .. } = request;
    let _caller_scope = Caller::new(shared, caller, id).enter();
    let invocation = Invocation { id, object, method: request.method.clone(), caller };
    let mut lifetime = request.is_cancelled.then(|| CallLifetime::new(node.shared(), request.deadline, true));
    let result = match catch_panic(|| invocation.object.start(node, request, &mut lifetime)).flatten() {
        Err(error) => Err(error),
        Ok(mut handler) => {
            match invocation.poll_handler(node, &mut handler.future, &mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => result,
                Poll::Pending => {
                    invocation.check_duration(node, start);
                    let (mut state, now) = shared.lock_and_set_time();
                    state.handlers.suspend(id);
                    state.handlers.throttled.record_suspension(id, caller, now);
                    state.endpoint.request(id).mark_started();
                    if handler.is_concurrent {
                        state.endpoint.request(id).unblock_queue();
                    }
                    let work = (!invocation.object.defers_start).then(|| shared.running_work.register_work(true));
                    let task = SuspendedHandler { future: Some(handler.future), invocation, work }.run(node.clone());
                    notifications.push(Notification::SpawnHandler(Box::pin(task)));
                    return (state, now);
                }
            }
        }
    };
    let now = invocation.check_duration(node, start);
    drop((invocation, lifetime));
    let mut state = shared.lock();
    state.endpoint.set_time(now);
    notifications.extend(finish_request(&mut state, id, result).map(Notification::StartStreams));
    (state, now)
}

#[inline(never)]
pub(super) fn run_destructor(node: &Node, object: Arc<HostedObject>, start: Time) {
    let interface = MethodName::from(object.interface_name());
    drop_object(object);
    let duration = node.shared().runtime.now() - start;
    if duration >= BLOCKING_THRESHOLD {
        log_blocking(node, &interface, "Drop::drop", duration);
    }
}

pub(super) fn drop_object(object: Arc<HostedObject>) {
    _ = catch_panic(|| drop(object));
}

impl SuspendedHandler {
    /// Polls the handler to its end and sends its reply, unless a stopped node aborts it.
    async fn run(mut self, node: Node) {
        let (shared, id) = (node.shared(), self.invocation.id);
        let result = {
            let Self { future, invocation, work } = &mut self;
            let mut call_watch = CallWatch::default();
            let mut result = poll_fn(|context| {
                if shared.has_reply_backlog.load(Relaxed) {
                    ready!(poll_reply_capacity(&node, id, !invocation.object.defers_start, context.waker()));
                }
                let (start, _caller_scope) = (shared.runtime.now(), Caller::new(shared, invocation.caller, id).enter());
                let future = future.as_mut().expect("it has not returned");
                let result = call_watch.poll_handler(shared, id, || invocation.poll_handler(&node, future, context));
                invocation.check_duration(&node, start);
                result
            });
            match (select(&mut result, pin!(shared.running_work.wait_for_abort())).await, work) {
                (Either::Left((result, _)), _) => result,
                (Either::Right(_), Some(_)) if !invocation.object.is_persistent() => return,
                // Its object has stored what it confirmed, and only its return can unlock the state directory.
                (Either::Right((_, result)), work) => {
                    work.iter_mut().for_each(WorkGuard::refuse_abort);
                    result.await
                }
            }
        };
        self.future = None;
        drop(self);
        let attachments = shared.update(|state| {
            let attachments = finish_request(state, id, result);
            shared.has_reply_backlog.store(state.endpoint.has_reply_backlog(), Relaxed);
            state.handlers.throttled.record_end(id);
            attachments
        });
        if let Some(attachments) = attachments {
            attachments.start_streams(shared);
        }
    }
}

impl Drop for SuspendedHandler {
    fn drop(&mut self) {
        if self.future.is_some() {
            self.invocation.object.leak_claims();
        }
    }
}

impl Invocation {
    #[inline]
    fn poll_handler(&self, node: &Node, future: &mut HandlerFuture, context: &mut Context<'_>) -> Poll<HandlerResult> {
        let prepare_gifts = |result: HandlerResult| {
            result?.prepare_gifts_for(node, || Some(self.caller)).map_err(RequestError::InvalidResult)
        };
        catch_panic(|| future.as_mut().poll(context).map(prepare_gifts))?
    }

    /// Logs the handler if it has held its thread for too long since `start`. Returns the time.
    #[inline]
    fn check_duration(&self, node: &Node, start: Time) -> Time {
        let now = node.shared().runtime.now();
        if now >= start + BLOCKING_THRESHOLD {
            log_blocking(node, self.object.interface_name(), &self.method, now - start);
        }
        now
    }
}

/// The caller must start the returned value's streams after it releases the lock.
#[inline]
fn finish_request(state: &mut State, id: RequestId, result: HandlerResult) -> Option<Box<Attachments>> {
    state.handlers.finish(id);
    state.handlers.throttled.reservations.record_end(id);
    let (message, attachments) = match result {
        Ok(encoded) => encoded.into_message(&mut state.endpoint),
        Err(error) => {
            state.endpoint.request(id).finish(Err(error));
            return None;
        }
    };
    if message.count_gifts() > 0 && attachments.as_ref().is_some_and(|value| !value.is_pipeline_target) {
        state.endpoint.request(id).fail_pipeline();
    }
    state.endpoint.request(id).finish(Ok(message));
    attachments
}

#[cold]
pub(super) fn log_blocking(node: &Node, interface: &str, method: &str, duration: Duration) {
    node.shared().write_log(|| {
        log_limited!(WARN, interface, method, ?duration, "user code blocks its thread; use `spawn_blocking`");
    });
}

#[inline(always)]
fn catch_panic<T>(function: impl FnOnce() -> T) -> Result<T, RequestError> {
    catch_unwind(AssertUnwindSafe(function)).map_err(convert_panic)
}
