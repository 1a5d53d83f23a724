//! The user code that one partition runs or is about to run.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Waker;

use rustc_hash::FxHashMap;
use tercet_proto::{Endpoint, MethodName, ObjectKey, Request, RequestId, Time};

use super::event::Notification;
use super::overload::OverloadDetector;
use crate::context::CallLifetime;
use crate::object::HostedObject;

#[derive(Default)]
pub(crate) struct Handlers {
    /// The handlers in their first poll: at most one for each thread.
    starting: Vec<StartingHandler>,
    /// The suspended handlers that have a `Context`.
    lifetimes: FxHashMap<RequestId, CallLifetime>,
    /// The suspended handlers that wait until there is room for their result.
    pub(super) throttled: FxHashMap<RequestId, Waker>,
    /// Objects whose destructors have yet to run.
    pub(super) released_objects: VecDeque<Arc<HostedObject>>,
    pub(super) overload: OverloadDetector,
}

#[derive(Clone)]
pub(super) struct StartingHandler {
    pub id: RequestId,
    pub object: ObjectKey,
    pub method: MethodName,
    is_cancelled: bool,
    new_deadline: Option<Option<Time>>,
}

impl Handlers {
    #[inline]
    pub(super) fn start(&mut self, request: &Request) {
        let Request { id, object, is_cancelled, .. } = *request;
        self.starting.push(StartingHandler {
            id,
            object,
            method: request.method.clone(),
            is_cancelled,
            new_deadline: None,
        });
    }

    /// Records the end of a first poll. Returns the change of `lifetime` that arrived during it.
    pub(super) fn suspend(&mut self, id: RequestId, lifetime: Option<CallLifetime>) -> Option<Notification> {
        let (handler, lifetime) = (self.remove_starting(id)?, lifetime?);
        if handler.is_cancelled {
            return Some(Notification::Cancel(lifetime));
        }
        self.lifetimes.insert(id, lifetime.clone());
        Some(Notification::SetDeadline(lifetime, handler.new_deadline?))
    }

    #[inline]
    pub(super) fn finish(&mut self, id: RequestId) {
        if self.remove_starting(id).is_none() {
            self.lifetimes.remove(&id);
        }
    }

    /// Returns the lifetime to cancel without the lock.
    pub(super) fn cancel(&mut self, id: RequestId) -> Option<CallLifetime> {
        self.starting.iter_mut().for_each(|handler| handler.is_cancelled |= handler.id == id);
        self.lifetimes.remove(&id)
    }

    /// Returns the lifetime to update without the lock.
    pub(super) fn set_deadline(&mut self, id: RequestId, deadline: Option<Time>) -> Option<CallLifetime> {
        if let Some(handler) = self.starting.iter_mut().find(|handler| handler.id == id) {
            handler.new_deadline = Some(deadline);
        }
        self.lifetimes.get(&id).cloned()
    }

    pub(super) fn cancel_all(&mut self) -> impl Iterator<Item = CallLifetime> {
        self.starting.iter_mut().for_each(|handler| handler.is_cancelled = true);
        self.lifetimes.drain().map(|(_, lifetime)| lifetime)
    }

    pub(super) fn starting(&self) -> &[StartingHandler] {
        &self.starting
    }

    #[inline]
    fn remove_starting(&mut self, id: RequestId) -> Option<StartingHandler> {
        Some(self.starting.remove(self.starting.iter().rposition(|handler| handler.id == id)?))
    }
}

/// Whether the result of some handler may have to wait for room. Handlers read it without the lock.
#[derive(Default)]
pub(crate) struct ReplyPressure(AtomicBool);

impl ReplyPressure {
    #[inline]
    pub(super) fn update(&self, endpoint: &Endpoint) {
        self.0.store(endpoint.has_reply_backlog(), Relaxed);
    }

    pub(super) fn is_high(&self) -> bool {
        self.0.load(Relaxed)
    }
}
