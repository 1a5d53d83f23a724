//! Splits the handling of an event into a table look-up with the lock, and an action without it.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::Waker;

use parking_lot::MutexGuard;
use tercet_proto::{Event, IncomingMessage, Request, RequestId};
use tokio::sync::{Notify, oneshot};

use crate::ReferenceError;
use crate::object::HostedObject;
use crate::shared::{Shared, State};

pub(super) enum Action {
    Start(Request, Arc<HostedObject>),
    DiscardReply(IncomingMessage),
    Notify(Notification),
}

/// An action that needs no running driver.
pub(super) enum Notification {
    RequestCancelled(RequestId),
    TaskReady(Waker),
    ReferenceChanged(Arc<Notify>),
    Revoked(Vec<oneshot::Sender<Result<(), ReferenceError>>>, Result<(), ReferenceError>),
    ObjectReleased(Arc<HostedObject>),
}

impl Notification {
    pub(super) fn deliver(self, shared: &Shared) {
        match self {
            Self::RequestCancelled(id) => {
                let token = shared.lock().cancellations.remove(&id);
                if let Some(token) = token {
                    token.cancel();
                }
            }
            Self::TaskReady(waker) => waker.wake(),
            Self::ReferenceChanged(waiters) => waiters.notify_waiters(),
            Self::Revoked(senders, result) => senders.into_iter().for_each(|sender| _ = sender.send(result.clone())),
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
        Event::CallEnded { call, result } => match state.calls.complete(call, result) {
            Ok(waker) => Notification::TaskReady(waker),
            Err(outcome) => return outcome.ok().map(Action::DiscardReply),
        },
        Event::ReferenceChanged(id) => Notification::ReferenceChanged(state.reference_waiters.remove(&id)?),
        Event::ObjectReleased(key) => Notification::ObjectReleased(state.objects.remove(key)?),
        Event::StreamReady(id) => Notification::TaskReady(state.stream_wakers.remove(&id)?),
        Event::Revoked { revoker, result } => Notification::Revoked(state.revocations.remove(&revoker)?, result),
    };
    Some(Action::Notify(notification))
}

/// Does the driver's work for a stopped node, so that each operation ends in its error and no object is retained.
#[cold]
pub(crate) fn deliver_final_events(shared: &Shared, mut state: MutexGuard<'_, State>) {
    let mut notifications = Vec::new();
    while let Some(event) = state.endpoint.poll_event() {
        if let Some(Action::Notify(notification)) = convert_event(&mut state, event) {
            notifications.push(notification);
        }
    }
    notifications.extend(state.cancellations.keys().copied().map(Notification::RequestCancelled));
    notifications.extend(state.objects.drain().map(|(_, object)| Notification::ObjectReleased(object)));
    drop(state);
    notifications.into_iter().for_each(|notification| notification.deliver(shared));
}
