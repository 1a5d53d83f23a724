//! The handlers that wait for the memory of their results, and those that hold it.
//!
//! A handler that awaits a nested call frees its reservation only once that call's handler has got one, perhaps from the same pool
//! or from one that waits for it in turn. While other reservations wait, such a handler therefore loses its own.

use std::cell::Cell;
use std::ops::ControlFlow::{Break, Continue};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::select;
use rustc_hash::FxHashMap;
use tercet_proto::{Phase, RequestId, Time};
use tokio::sync::Notify;

use crate::context::CallLifetime;
use crate::node::WeakNode;
use crate::shared::{Shared, State};
use crate::{Context, LimitError};

/// A handler loses its reservation once the checks have found it in nested calls for this long.
const MAX_NESTED_WAIT: Duration = Duration::from_millis(500);
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

thread_local! {
    /// A [`Call`](crate::Call) was pending on this thread since the latest [`CallWatch::poll_handler`].
    static HAS_PENDING_CALL: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
pub(super) struct Reservations {
    /// The handlers that wait in [`reserve_result`].
    waits: FxHashMap<RequestId, Arc<Notify>>,
    /// The handlers that have got a reservation, or whose own task awaits a call.
    handlers: FxHashMap<RequestId, Handler>,
    has_task: bool,
}

#[derive(Default)]
struct Handler {
    /// Present once it has got a reservation. It knows the calls of `with_context`, whichever task awaits them.
    lifetime: Option<CallLifetime>,
    awaits_call: bool,
    /// Since when each check has found it in a nested call.
    nested_since: Option<Time>,
}

impl Reservations {
    pub fn is_waiting(&self, id: RequestId) -> bool {
        self.waits.contains_key(&id)
    }

    pub fn end_wait(&mut self, id: RequestId) -> Option<Arc<Notify>> {
        self.waits.remove(&id)
    }

    pub fn end_all_waits(&mut self) -> impl Iterator<Item = Arc<Notify>> {
        self.waits.drain().map(|(_, wait)| wait)
    }

    #[inline]
    pub fn record_end(&mut self, id: RequestId) {
        if !self.handlers.is_empty() || !self.waits.is_empty() {
            self.handlers.remove(&id);
            self.end_wait(id).into_iter().for_each(|wait| wait.notify_waiters());
        }
    }
}

#[inline]
pub(crate) fn record_pending_call() {
    HAS_PENDING_CALL.set(true);
}

/// Tells a partition whether the task of one of its suspended handlers awaits a call.
#[derive(Default)]
pub(super) struct CallWatch {
    awaits_call: bool,
}

impl CallWatch {
    #[inline]
    pub fn poll_handler<T>(&mut self, shared: &Shared, id: RequestId, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        HAS_PENDING_CALL.set(false);
        let result = poll();
        if result.is_pending() && HAS_PENDING_CALL.get() != self.awaits_call && shared.has_reservations.load(Relaxed) {
            self.awaits_call = !self.awaits_call;
            shared.lock().handlers.throttled.reservations.handlers.entry(id).or_default().awaits_call =
                self.awaits_call;
        }
        result
    }
}

pub(crate) async fn reserve_result(context: &Context, byte_count: usize) -> Result<(), LimitError> {
    let shared = context.node.shared();
    if !shared.has_reservations.load(Relaxed) {
        shared.has_reservations.store(true, Relaxed);
    }
    loop {
        let (id, is_cancelled) = (context.request_id, context.is_cancelled());
        let attempt = shared.update(|state| {
            let may_wait = !is_cancelled && state.endpoint.phase() != Phase::Closed;
            let (reservations, mut request) = (&mut state.handlers.throttled.reservations, state.endpoint.request(id));
            match request.poll_result_reservation(byte_count, may_wait) {
                Poll::Ready(result) => {
                    if request.has_result_reservation() {
                        reservations.handlers.entry(id).or_default().lifetime = Some(context.lifetime.clone());
                    }
                    Break(result)
                }
                Poll::Pending => {
                    let has_task = std::mem::replace(&mut reservations.has_task, true);
                    Continue((reservations.waits.entry(id).or_default().clone().notified_owned(), has_task))
                }
            }
        });
        let (change, has_task) = match attempt {
            Break(result) => return result,
            Continue(wait) => wait,
        };
        if !has_task {
            shared.runtime.spawn(check_nested_calls(context.node.downgrade()));
        }
        select(pin!(change), pin!(context.cancelled())).await;
    }
}

/// Runs while handlers of the partition of `node` wait for reservations.
async fn check_nested_calls(node: WeakNode) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        {
            let mut state = node.shared().lock();
            let reservations = &mut state.handlers.throttled.reservations;
            reservations.has_task = !reservations.waits.is_empty();
            if !reservations.has_task {
                return;
            }
        }
        node.supervisor()
            .partitions
            .iter()
            .for_each(|own| own.update(|state| yield_reservations(state, own.runtime.now())));
    }
}

fn yield_reservations(State { endpoint, handlers, .. }: &mut State, now: Time) {
    let mut ids = Vec::new();
    for (&id, Handler { lifetime, awaits_call, nested_since }) in &mut handlers.throttled.reservations.handlers {
        let is_nested = lifetime.as_ref().is_some_and(|lifetime| *awaits_call || lifetime.has_nested_calls());
        *nested_since = is_nested.then(|| nested_since.unwrap_or(now));
        ids.extend(nested_since.filter(|&since| since + MAX_NESTED_WAIT <= now).map(|_| id));
    }
    // The order must not depend on the hashes.
    ids.sort_unstable();
    ids.into_iter().for_each(|id| endpoint.request(id).yield_result_reservation());
}
