//! Ends calls: replies, failures, timeouts and cancellation.

use super::reference::{Evidence, Status};
use crate::rpc::dispatch::Violation;
use crate::rpc::frame::{CallName, Descriptor, Frame, Message, Payload};
use crate::rpc::message::StreamTerms;
use crate::rpc::stream::Owner;
use crate::rpc::{Endpoint, Task, TimerKey};
use crate::{CallError, CallId, Event, IncomingMessage, Limit, RejectReason, SessionId, StreamError, UnknownReason};

impl Endpoint {
    /// Stops waiting for a call and signals its handler. The call is still delivered.
    pub fn cancel_call(&mut self, id: CallId) {
        self.abandon_call(id, UnknownReason::Cancelled, &StreamError::Aborted("its call was cancelled".to_owned()));
    }

    pub(in crate::rpc) fn handle_call_timeout(&mut self, id: CallId) {
        let (now, call) = (self.now(), &mut self.calls[id]);
        self.timers.disarm(&mut call.timer, TimerKey::Call(id));
        let timeout = call.timeout;
        if now < call.progress_at + timeout {
            return self.arm_call_timer(id);
        }
        self.abandon_call(id, UnknownReason::Timeout { timeout }, &StreamError::Timeout { timeout });
    }

    /// The call stays in its queue even if it was not sent, so that later calls and gifts pass no gap.
    fn abandon_call(&mut self, id: CallId, reason: UnknownReason, stream_error: &StreamError) {
        let Some(call) = self.calls.get_mut(id).filter(|call| !call.is_reported) else { return };
        for stream in std::mem::take(&mut call.streams) {
            self.fail_stream(stream, stream_error.clone());
        }
        if let Some((session, call)) = self.find_sent_call(id) {
            self.send_frame(session, &Frame::Cancel(call));
        }
        self.report_outcome(id, Err(CallError::OutcomeUnknown(reason)));
    }

    pub(in crate::rpc) fn handle_failure(&mut self, session: SessionId, name: CallName, error: CallError) {
        if let Some(id) = self.take_answered_call(session, name) {
            self.fail_promise(id, Evidence::StartedCount(0));
            self.end_call(id, Err(error));
        }
    }

    pub(in crate::rpc) fn handle_reply(
        &mut self,
        session: SessionId,
        name: CallName,
        resolves_promise: bool,
        message: Message<'_>,
    ) -> Result<(), Violation> {
        let charge = message.compute_charge()?;
        let Some(id) = self.take_answered_call(session, name) else {
            self.refuse_message(session, message, &StreamError::Stopped);
            return Ok(());
        };
        let admission = Limit::MessageBytes
            .check(message.payload.len(), self.config.max_message_bytes)
            .and_then(|()| if message.has_channels() { self.reserve_bytes(session, charge) } else { Ok(()) });
        if let Err(error) = admission {
            self.refuse_message(session, message, &StreamError::Broken(error.into()));
            self.end_call(id, Err(CallError::OutcomeUnknown(UnknownReason::InvalidResult(error.to_string()))));
            return Ok(());
        }

        let first_reference = message.references.first().filter(|_| resolves_promise);
        let references = &self.references;
        let promise = self.calls[id]
            .promise
            .take_if(|id| first_reference.is_some() && references[*id].status == Status::Promised);
        match promise {
            None => self.fail_promise(id, Evidence::StartedCount(0)),
            Some(_) if matches!(first_reference, Some(Descriptor::Promise)) => {}
            Some(promise) => self.recall_calls(promise),
        }
        let (payload, timeout) = (message.payload, self.calls[id].timeout);
        let result =
            self.receive_message(session, message, promise, |_| StreamTerms { timeout, call: Some(id), rights: None });
        for &stream in &result.streams {
            self.calls[id].streams.push(stream);
            if self.calls[id].has_late_timeout {
                self.set_stream_timeout(stream, timeout);
            }
        }
        match payload {
            Payload::Inline(_) => self.end_call(id, Ok(result)),
            Payload::Channel { length } => {
                self.receive_payload(session, length, Some(id), Owner::Reply(id, Box::new(result)));
            }
        }
        Ok(())
    }

    fn take_answered_call(&mut self, session: SessionId, name: CallName) -> Option<CallId> {
        let reference = &mut self.references[*self.peers[session].held.references.get(&name.reference)?];
        // A promise's calls may all go to another host, which would number them differently if one were missing.
        if reference.status == Status::Promised {
            return None;
        }
        let sent_calls = &mut reference.sent_calls;
        let (_, id) = sent_calls.pop_front_if(|call| call.0 == name.position).or_else(|| {
            sent_calls.remove(sent_calls.binary_search_by_key(&name.position, |&(position, _)| position).ok()?)
        })?;
        self.return_credit(id);
        Some(id)
    }

    /// Ends a call that no reference or stream names any more.
    pub(in crate::rpc) fn end_call(&mut self, id: CallId, result: Result<IncomingMessage, CallError>) {
        if let Some(content) = self.calls[id].content.take() {
            let error = match &result {
                Err(CallError::NotExecuted(RejectReason::BrokenReference(error))) => StreamError::Broken(error.clone()),
                _ => StreamError::Stopped,
            };
            self.discard_prepared_message(content.message, &error);
        }
        match result {
            result if !self.calls[id].is_reported => self.report_outcome(id, result),
            Ok(late_result) => self.discard_message(late_result),
            Err(_) => {}
        }
        self.release_call(id);
    }

    pub(in crate::rpc) fn release_call(&mut self, id: CallId) {
        self.calls[id].handle_count -= 1;
        if self.calls[id].handle_count == 0 {
            self.calls.remove(id);
        }
    }

    fn report_outcome(&mut self, id: CallId, result: Result<IncomingMessage, CallError>) {
        match result {
            Ok(_) => self.counters().calls_completed += 1,
            Err(CallError::NotExecuted(_)) => {
                self.counters().calls_not_executed += 1;
                self.fail_promise(id, Evidence::StartedCount(0));
            }
            Err(CallError::OutcomeUnknown(_)) => {
                self.counters().calls_unknown += 1;
                self.fail_promise(id, Evidence::None);
            }
        }
        let call = &mut self.calls[id];
        call.is_reported = true;
        self.timers.disarm(&mut call.timer, TimerKey::Call(id));
        self.events.push_back(Event::CallEnded { call: id, result });
    }

    /// Deferred, because a chain of promises can be longer than the stack is deep.
    fn fail_promise(&mut self, id: CallId, evidence: Evidence) {
        self.tasks.extend(self.calls[id].promise.take().map(|promise| Task::BreakPromise(promise, evidence)));
    }
}
