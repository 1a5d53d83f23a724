//! Signatures that the other layers use while this one is restructured. Several have no effect until then.
#![allow(missing_docs)]

use std::task::Poll;

use super::Endpoint;
use super::event::{ObjectOptions, ReferenceState};
use crate::{CallId, Event, ObjectKey, ReferenceId, Request, RequestId, SessionId};

impl Endpoint {
    pub fn poll_request(&mut self) -> Option<Request> {
        self.requests.get_or_insert_default();
        self.run_tasks();
        self.requests.as_mut()?.pop_front()
    }

    pub fn return_request(&mut self, request: Request) {
        match &mut self.requests {
            Some(requests) => requests.push_back(request),
            None => self.events.push_back(Event::Request(request)),
        }
    }

    pub fn mark_started(&mut self, _id: RequestId) {}

    pub fn queued_call_count(&self) -> usize {
        self.requests.as_ref().map_or(0, |requests| requests.len())
    }

    pub fn has_ready_request(&self) -> bool {
        self.queued_call_count() > 0
    }

    pub fn set_arrival_time(&mut self, _time: crate::Time) {}

    pub fn has_reply_backlog(&self) -> bool {
        false
    }

    pub fn poll_reply_capacity(&mut self, _id: RequestId) -> Poll<()> {
        Poll::Ready(())
    }

    pub fn start_drain(&mut self) {}

    pub fn remote_reference_count(&self) -> usize {
        let remote_queues = self.queues.values().filter(|queue| queue.session != SessionId::LOOPBACK);
        remote_queues.filter(|queue| queue.release.is_none() && queue.rights.expiry < crate::Time::MAX).count()
    }

    pub fn commit_call(&mut self, id: CallId) -> bool {
        if let Some(content) = self.calls.get_mut(id).and_then(|call| call.content.as_mut()) {
            content.is_provisional = false;
        }
        false
    }

    pub fn flush_call(&mut self, _id: CallId) -> bool {
        false
    }

    pub fn detach_call(&mut self, id: CallId) {
        self.commit_call(id);
    }

    pub fn create_object_with(&mut self, _options: ObjectOptions) -> (ObjectKey, ReferenceId) {
        self.create_object()
    }

    pub fn interface(&self, _id: ReferenceId) -> Option<&str> {
        None
    }

    pub fn activate_reference(&mut self, _id: ReferenceId) {}

    pub fn reference_state(&mut self, id: ReferenceId) -> ReferenceState {
        match self.poll_reference(id) {
            Poll::Pending => ReferenceState::Pending,
            Poll::Ready(Ok(())) => ReferenceState::Healthy,
            Poll::Ready(Err(error)) => ReferenceState::Broken(error),
        }
    }

    pub fn report_dropped_calls(&mut self, _is_enabled: bool) {}

    pub fn audit(&mut self) -> Result<(), String> {
        Ok(())
    }
}
