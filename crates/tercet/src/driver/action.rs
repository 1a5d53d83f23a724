//! Splits the handling of an event into a table look-up with the lock, and an action without it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Waker;

use parking_lot::MutexGuard;
use tercet_proto::{Event, Request, RequestId};

use crate::node::WeakNode;
use crate::object::HostedObject;
use crate::shared::{Shared, State};
use crate::waiters;

pub(super) enum Action {
    Start(Request, Arc<HostedObject>),
    Notify(Notification),
}

/// An action that needs no running driver.
pub(super) enum Notification {
    RequestCancelled(RequestId),
    TaskReady(Waker),
    Waiter(waiters::Notification),
    ObjectReleased(Arc<HostedObject>),
}

impl Notification {
    pub(super) fn deliver(self, shared: &Shared, node: &WeakNode) {
        match self {
            Self::RequestCancelled(id) => {
                let token = shared.lock().cancellations.remove(&id);
                if let Some(token) = token {
                    token.cancel();
                }
            }
            Self::TaskReady(waker) => waker.wake(),
            Self::Waiter(notification) => notification.deliver(node),
            Self::ObjectReleased(object) => _ = catch_unwind(AssertUnwindSafe(|| drop(object))),
        }
    }
}

#[inline]
pub(super) fn convert_event(state: &mut State, event: Event) -> Option<Action> {
    let notification = match event {
        Event::Request(request) => {
            let object = state.objects.get(request.object)?.clone();
            return Some(Action::Start(request, object));
        }
        Event::RequestCancelled(id) => Notification::RequestCancelled(id),
        Event::ObjectReleased(key) => Notification::ObjectReleased(state.objects.remove(key)?),
        Event::StreamReady(id) => Notification::TaskReady(state.stream_wakers.remove(&id)?),
        event => Notification::Waiter(state.waiters.handle_event(event)?),
        #[allow(unreachable_patterns)]
        _ => return None,
    };
    Some(Action::Notify(notification))
}

/// Does the driver's work for a stopped node, so that each operation ends in its error and no object is retained.
#[cold]
pub(crate) fn deliver_final_events(shared: &Arc<Shared>, mut state: MutexGuard<'_, State>) {
    let mut notifications = Vec::new();
    while let Some(event) = state.endpoint.poll_event() {
        if let Some(Action::Notify(notification)) = convert_event(&mut state, event) {
            notifications.push(notification);
        }
    }
    notifications.extend(state.cancellations.keys().copied().map(Notification::RequestCancelled));
    notifications.extend(state.objects.drain().map(|(_, object)| Notification::ObjectReleased(object)));
    drop(state);
    let node = WeakNode::from_stopped(shared.clone());
    notifications.into_iter().for_each(|notification| notification.deliver(shared, &node));
}
