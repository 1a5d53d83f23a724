//! The user code that one partition runs or is about to run.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use tercet_proto::{LocalObjectId, MethodName, Request, RequestId};

use super::ClassScheduler;
use super::event::Notification;
use super::overload::OverloadDetector;
use super::throttled::ThrottledHandlers;
use crate::context::{CallLifetime, StatusChange};
use crate::object::HostedObject;

#[derive(Default)]
pub(crate) struct Handlers {
    /// The handlers in their first poll: at most one for each thread.
    pub(super) starting: Vec<StartingHandler>,
    /// The handlers that have a `Context`.
    lifetimes: FxHashMap<RequestId, CallLifetime>,
    pub(super) throttled: ThrottledHandlers,
    /// Objects whose destructors have yet to run.
    pub(super) released_objects: VecDeque<Arc<HostedObject>>,
    pub(super) overload: OverloadDetector,
    /// Present if the node has traffic classes.
    pub(super) classes: Option<Box<ClassScheduler>>,
}

#[derive(Clone)]
pub(super) struct StartingHandler {
    pub id: RequestId,
    pub object: LocalObjectId,
    pub method: MethodName,
    /// What must be applied to the handler's `Context`, which only its first poll can create.
    change: Option<StatusChange>,
}

impl Handlers {
    pub(crate) fn new(classes: Option<ClassScheduler>) -> Self {
        Self { classes: classes.map(Box::new), ..Self::default() }
    }

    #[inline]
    pub(super) fn start(&mut self, &Request { id, object, ref method, .. }: &Request) {
        self.starting.push(StartingHandler { id, object, method: method.clone(), change: None });
    }

    /// Makes changes reach `lifetime` from now on, also during the first poll. Returns the one that has already arrived.
    pub(crate) fn register_lifetime(&mut self, id: RequestId, lifetime: CallLifetime) -> Option<StatusChange> {
        let change = self.starting.iter().rfind(|handler| handler.id == id)?.change;
        let is_new = self.lifetimes.insert(id, lifetime).is_none();
        change.filter(|_| is_new)
    }

    /// Records the end of a first poll.
    pub(super) fn suspend(&mut self, id: RequestId) {
        self.remove_starting(id);
    }

    #[inline]
    pub(super) fn finish(&mut self, id: RequestId) {
        self.remove_starting(id);
        self.lifetimes.remove(&id);
    }

    pub(super) fn change_status(&mut self, id: RequestId, change: StatusChange) -> Option<Notification> {
        let handlers = self.starting.iter_mut().filter(|handler| handler.change != Some(StatusChange::Cancel));
        handlers.filter(|handler| handler.id == id).for_each(|handler| handler.change = Some(change));
        Some(Notification::ChangeStatus(self.lifetimes.get(&id)?.clone(), change))
    }

    pub(super) fn cancel_all(&mut self) -> impl Iterator<Item = Notification> {
        self.starting.iter_mut().for_each(|handler| handler.change = Some(StatusChange::Cancel));
        self.lifetimes.drain().map(|(_, lifetime)| Notification::ChangeStatus(lifetime, StatusChange::Cancel))
    }

    #[inline]
    fn remove_starting(&mut self, id: RequestId) -> Option<StartingHandler> {
        Some(self.starting.remove(self.starting.iter().rposition(|handler| handler.id == id)?))
    }
}
