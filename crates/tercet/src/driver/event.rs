//! Splits the handling of an event into a table look-up with the lock, and a notification without it.

use std::sync::Arc;
use std::task::Waker;

use tercet_proto::{Event, IncomingMessage, NodeId, ObjectKey, ReferenceError, RestoreRequest};
use tokio::sync::{Notify, oneshot};

use super::platform::BoxFuture;
use super::request::drop_object;
use crate::context::{CallLifetime, StatusChange};
use crate::node::WeakNode;
use crate::payload::{Attachments, Received};
use crate::shared::{State, StateGuard};
use crate::telemetry::EndedOperation;

pub(super) enum Notification {
    ChangeStatus(CallLifetime, StatusChange),
    StartStreams(Box<Attachments>),
    SpawnHandler(BoxFuture<()>),
    Wake(Waker),
    WakeAll(Arc<Notify>),
    RecordTimings(Box<EndedOperation>),
    /// The arguments of a refused call, or the reply to a call whose [`Call`](crate::Call) was dropped.
    DropMessage(IncomingMessage),
    Restore(Box<RestoreRequest>),
    ExpediteLoad(Box<(NodeId, ObjectKey)>),
    WriteState,
    Revoked(Vec<oneshot::Sender<Result<(), ReferenceError>>>, Result<(), ReferenceError>),
}

impl Notification {
    #[inline]
    pub fn deliver(self, node: &WeakNode) {
        match self {
            Self::ChangeStatus(lifetime, change) => lifetime.apply_change(node.shared(), change),
            Self::StartStreams(attachments) => attachments.start_streams(node.shared()),
            Self::SpawnHandler(task) => drop(node.shared().runtime.spawn(task)),
            Self::Wake(waker) => waker.wake(),
            Self::WakeAll(waiters) => waiters.notify_waiters(),
            Self::RecordTimings(operation) => operation.record(&node.shared().settings.telemetry),
            Self::DropMessage(message) => drop(Received::new(&node.upgrade(), message)),
            Self::Restore(request) => {
                if let Some(persistence) = &node.shared().settings.persistence {
                    persistence.restore_reference(&node.upgrade(), *request);
                }
            }
            Self::ExpediteLoad(load) => {
                if let Some(persistence) = &node.shared().settings.persistence {
                    persistence.expedite_load(load.0, load.1);
                }
            }
            Self::WriteState => {
                node.shared().settings.persistence.iter().for_each(|own| own.state_changed.notify_one())
            }
            Self::Revoked(senders, result) => senders.into_iter().for_each(|sender| _ = sender.send(result.clone())),
        }
    }
}

#[inline]
pub(super) fn convert_event(state: &mut State, event: Event) -> Option<Notification> {
    match event {
        Event::RequestCancelled(id) => state.handlers.change_status(id, StatusChange::Cancel),
        Event::RequestDeadlineChanged(id, time) => state.handlers.change_status(id, StatusChange::SetDeadline(time)),
        Event::RequestResumed(id) => state.handlers.throttled.resume_handler(id).map(Notification::Wake),
        Event::ReservationChanged(id) => state.handlers.throttled.reservations.end_wait(id).map(Notification::WakeAll),
        Event::StreamReady(id) => state.stream_wakers.remove(&id).map(Notification::Wake),
        Event::ObjectReleased(key) => {
            state.handlers.released_objects.extend(state.objects.remove(key));
            None
        }
        Event::CallEnded { call, result, timings } => {
            // A dropped nested call counts as cancelled, so later calls and gifts do not depend on it.
            if result.is_err() && state.calls.find_nested(call).is_some_and(|nested| nested.is_dropped) {
                state.endpoint.call(call).mark_error_read();
            }
            match state.calls.complete(call, result, timings) {
                Ok(waker) => Some(Notification::Wake(waker)),
                Err(reply) => reply.map(Notification::DropMessage),
            }
        }
        Event::ReferenceChanged(id) => state.reference_waiters.remove(&id).map(Notification::WakeAll),
        Event::HandoffEnded { reference, timings } => {
            state.timing_observers.end_handoff(reference, timings).map(Notification::RecordTimings)
        }
        Event::StreamEnded { stream, timings } => {
            state.timing_observers.end_stream(stream, timings).map(Notification::RecordTimings)
        }
        Event::RestoreRequested(request) => Some(Notification::Restore(request)),
        Event::LoadExpedited(load) => Some(Notification::ExpediteLoad(load)),
        Event::StateChanged => Some(Notification::WriteState),
        Event::Revoked { revoker, result } => Some(Notification::Revoked(state.revocations.remove(&revoker)?, result)),
        _ => None,
    }
}

/// Does the driver's work for a stopped node, so that each operation ends in its error and no object is retained.
#[cold]
pub(crate) fn deliver_final_events(node: &WeakNode, mut state: StateGuard<'_>) {
    let mut notifications = Vec::new();
    while let Some(event) = state.endpoint.poll_event() {
        notifications.extend(convert_event(&mut state, event));
    }
    notifications.extend(state.handlers.cancel_all());
    notifications.extend(state.handlers.throttled.resume_all().map(Notification::Wake));
    notifications.extend(state.handlers.throttled.reservations.end_all_waits().map(Notification::WakeAll));
    let mut objects = state.objects.remove_all();
    objects.extend(state.handlers.released_objects.drain(..));
    drop(state);
    notifications.into_iter().for_each(|notification| notification.deliver(node));
    objects.into_iter().for_each(drop_object);
}
