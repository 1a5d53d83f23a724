//! Receives calls and starts them in order.

use std::time::Duration;

use super::queue::{Queue, State};
use crate::config::KIB;
use crate::rpc::dispatch::Violation;
use crate::rpc::frame::{CallFrame, CallName, Frame, MAX_METHOD_NAME_BYTES, Payload};
use crate::rpc::ids::QueueId;
use crate::rpc::message::StreamTerms;
use crate::rpc::quota::Resource;
use crate::rpc::stream::Owner;
use crate::rpc::{Endpoint, Phase, Task};
use crate::{
    CallError, Event, IncomingMessage, Limit, MethodName, RejectReason, Request, RequestId, SessionId, StreamError,
    StreamId, Time, TraceContext,
};

/// A session may have this much unacknowledged even when the node is short of memory.
const MIN_REPLY_BACKLOG_BYTES: usize = 16 * KIB;

pub(in crate::rpc) struct QueuedCall {
    pub running: RunningCall,
    trace: Option<Box<TraceContext>>,
    metadata: Box<[u8]>,
    is_provisional: bool,
    arrived_at: Time,
    message: IncomingMessage,
    /// The channel on which a large payload is still arriving.
    payload_stream: Option<StreamId>,
    /// When the caller made the call, in this node's clock and neglecting the network's delay.
    made_at: Time,
    is_cancelled: bool,
}

/// What the host keeps of a call until it replies.
pub(in crate::rpc) struct RunningCall {
    pub position: u64,
    pub method: MethodName,
    pub charge: usize,
    pub timeout: Duration,
    /// The queue of the calls that are pipelined on the result.
    pub promise: Option<QueueId>,
    /// Cleared if the first reference of the result is not the promised one.
    pub resolves_promise: bool,
    pub streams: Vec<StreamId>,
}

impl Endpoint {
    /// Lets later calls on the request's reference start while its handler is still running.
    pub fn unblock_queue(&mut self, id: RequestId) {
        if let Some(queue) = self.queues.get_mut(id.queue) {
            queue.blocking_position.take_if(|position| *position == id.position);
            self.schedule_queue(id.queue);
        }
    }

    pub(in crate::rpc) fn handle_call(&mut self, session: SessionId, call: CallFrame<'_>) -> Result<(), Violation> {
        let charge = call.message.compute_charge()?;
        call.promise.map(|promise| self.claim_holder_number(session, promise)).transpose()?;
        let target = self.find_queue(session, call.reference);
        // The holder learns from an earlier `Break` or reply that the call did not run.
        let Some(id) = target.filter(|&id| !matches!(self.queues[id].state, State::Broken(_))) else {
            self.refuse_message(session, call.message, &StreamError::Stopped);
            return Ok(());
        };
        // A stream takes its queue's rights on arrival, and a promise has none yet.
        if matches!(self.queues[id].state, State::Promised) && call.message.has_channels() {
            return Err(Violation("a call on an unresolved promise has a stream or a large payload"));
        }
        let position = self.queues[id].received_count;
        self.queues[id].received_count += 1;
        match self.admit_incoming_call(id, &call, charge) {
            Ok(()) => self.enqueue_call(RequestId { queue: id, position }, call, charge),
            Err(reason) => {
                // A promise's calls may go to another host, so none is refused singly: all return to the caller.
                if matches!(self.queues[id].state, State::Promised) {
                    self.discard_queue(id);
                } else {
                    self.counters().calls_refused += u64::from(!matches!(reason, RejectReason::NotGranted { .. }));
                    let name = CallName { reference: call.reference, position };
                    self.send_frame(session, &Frame::Failure { call: name, error: CallError::NotExecuted(reason) });
                }
                self.refuse_message(session, call.message, &StreamError::Stopped);
            }
        }
        self.schedule_queue(id);
        Ok(())
    }

    fn admit_incoming_call(&mut self, id: QueueId, call: &CallFrame<'_>, charge: usize) -> Result<(), RejectReason> {
        let queue = &self.queues[id];
        if self.phase != Phase::Running && queue.session != SessionId::LOOPBACK {
            return Err(RejectReason::ShuttingDown);
        }
        Limit::MethodNameBytes.check(call.method.len(), MAX_METHOD_NAME_BYTES)?;
        queue.rights.grant.check_method(call.method)?;
        Limit::MessageBytes.check(call.message.payload.len(), self.config.max_message_bytes)?;
        let buffered = self.peers[queue.session].hosted.call_bytes;
        if buffered > 0 {
            Limit::BufferedBytesPerPeer.check(buffered + charge, self.config.max_buffered_bytes_per_peer)?;
        }
        Ok(self.reserve_bytes(queue.session, charge)?)
    }

    fn enqueue_call(&mut self, id: RequestId, call: CallFrame<'_>, charge: usize) {
        let CallFrame { method, timeout, elapsed, promise, trace, metadata, is_provisional, message, .. } = call;
        let (session, account, payload) =
            (self.queues[id.queue].session, self.queues[id.queue].account, message.payload);
        let table = &mut self.peers[session].hosted;
        table.call_bytes += charge;
        table.call_count += 1;

        // Without a queue, pipelined calls are dropped, and the caller sends them again after the reply.
        let promise = promise.and_then(|number| self.create_queue(session, number, account).ok());
        let message =
            self.receive_message(session, message, None, |endpoint| endpoint.create_stream_terms(id.queue, timeout));
        let mut payload_stream = None;
        if let Payload::Channel { length } = payload {
            self.queues[id.queue].incomplete_positions.insert(id.position);
            payload_stream = Some(self.receive_payload(session, length, None, Owner::Request(id)));
        }
        let streams = message.streams.clone();
        let running = RunningCall {
            position: id.position,
            method: method.into(),
            charge,
            timeout,
            promise,
            resolves_promise: true,
            streams,
        };
        let made_at = Time::ZERO + (self.now() - Time::ZERO).saturating_sub(elapsed);
        let call = QueuedCall {
            running,
            trace,
            metadata: metadata.into(),
            is_provisional,
            arrived_at: self.now(),
            message,
            payload_stream,
            made_at,
            is_cancelled: false,
        };
        self.spare_calls.supply(&mut self.queues[id.queue].calls).push_back(call);
    }

    pub(super) fn create_stream_terms(&self, id: QueueId, timeout: Duration) -> StreamTerms {
        let rights = Some(Box::new(self.queues[id].rights.clone()));
        StreamTerms { timeout: self.limit_stream_timeout(timeout), call: None, rights }
    }

    pub(in crate::rpc) fn complete_request_payload(&mut self, id: RequestId, payload: Vec<u8>) {
        if let Some(call) = self.find_queued_call(id) {
            (call.message.payload, call.payload_stream) = (payload, None);
            self.queues[id.queue].incomplete_positions.remove(&id.position);
            self.schedule_queue(id.queue);
        }
    }

    pub(in crate::rpc) fn handle_cancel(&mut self, session: SessionId, name: CallName) {
        let Some(id) = self.find_request(session, name) else { return };
        if let Some(call) = self.find_queued_call(id) {
            call.is_cancelled = true;
        } else if self.find_running_call(id).is_some() {
            self.events.push_back(Event::RequestCancelled(id));
        }
    }

    /// Signals every handler of a queue whose holder can no longer receive a reply.
    pub(super) fn cancel_requests(&mut self, id: QueueId) {
        let queue = &mut self.queues[id];
        queue.calls.iter_mut().for_each(|call| call.is_cancelled = true);
        let requests = queue.running_calls.iter().map(|call| RequestId { queue: id, position: call.position });
        self.events.extend(requests.map(Event::RequestCancelled));
    }

    pub(in crate::rpc) fn handle_set_timeout(&mut self, session: SessionId, name: CallName, timeout: Duration) {
        let Some(id) = self.find_request(session, name) else { return };
        let call = match self.find_queued_call(id) {
            Some(call) => Some(&mut call.running),
            None => self.find_running_call(id),
        };
        if let Some(call) = call {
            call.timeout = timeout;
        }
    }

    fn find_request(&self, session: SessionId, name: CallName) -> Option<RequestId> {
        Some(RequestId { queue: self.find_queue(session, name.reference)?, position: name.position })
    }

    fn find_queued_call(&mut self, id: RequestId) -> Option<&mut QueuedCall> {
        let calls = &mut self.queues.get_mut(id.queue)?.calls;
        calls.get_mut(calls.binary_search_by_key(&id.position, |call| call.running.position).ok()?)
    }

    pub(super) fn find_running_call(&mut self, id: RequestId) -> Option<&mut RunningCall> {
        let calls = &mut self.queues.get_mut(id.queue)?.running_calls;
        calls.get_mut(calls.binary_search_by_key(&id.position, |call| call.position).ok()?)
    }

    /// Reference order: a call starts only when the one before it no longer blocks the queue.
    pub(super) fn start_next_call(&mut self, id: QueueId) {
        let queue = &self.queues[id];
        let is_ready = matches!(queue.state, State::Open)
            && queue.blocking_position.is_none()
            && queue.calls.front().is_some_and(|call| call.payload_stream.is_none());
        let (Some(object), true) = (queue.object, is_ready) else { return };
        if self.throttle_queue(id) {
            return;
        }
        let queue = &mut self.queues[id];
        let peer = &mut self.peers[queue.session];
        let Some(QueuedCall {
            running,
            trace,
            metadata,
            is_provisional,
            arrived_at,
            message,
            made_at,
            is_cancelled,
            ..
        }) = queue.calls.pop_front()
        else {
            return;
        };
        let (id, method) = (RequestId { queue: id, position: running.position }, running.method.clone());
        let deadline = Some(made_at + running.timeout)
            .filter(|&time| running.streams.is_empty() && !is_provisional && time < Time::MAX);
        peer.hosted.running_count += 1;
        queue.blocking_position = Some(running.position);
        self.spare_running_calls.supply(&mut queue.running_calls).push_back(running);
        // A pipelined call arrives before its queue's grant is known.
        if let Err(reason) = queue.rights.grant.check_method(&method) {
            self.answer_request(id, Err(CallError::NotExecuted(reason)));
            return self.discard_message(message);
        }
        let request = Request {
            id,
            object,
            caller: peer.node_id,
            method,
            message,
            deadline,
            is_cancelled,
            trace,
            metadata,
            arrived_at,
            is_refusable: queue.session != SessionId::LOOPBACK && queue.unopened_forks.is_empty(),
            start_deadline: None,
            later_call_count: peer.hosted.call_count - peer.hosted.running_count,
        };
        self.return_request(request);
        self.counters().calls_handled += 1;
    }

    /// Returns whether the queue must wait. Throttled queues take turns.
    fn throttle_queue(&mut self, id: QueueId) -> bool {
        let (is_throttled, queue) = (self.is_throttled(self.queues[id].session), &mut self.queues[id]);
        let table = &mut self.peers[queue.session].hosted;
        if !is_throttled && table.throttled.first().is_none_or(|first| first == id) {
            self.stop_throttling(id);
            return false;
        }
        table.throttled.push(&mut queue.throttle_position, id);
        true
    }

    pub(super) fn stop_throttling(&mut self, id: QueueId) {
        let Queue { session, ref mut throttle_position, .. } = *self.queues[id];
        if self.peers[session].hosted.throttled.remove(throttle_position) {
            self.schedule_peer(session);
        }
    }

    /// Whether the session has too many running handlers or unacknowledged replies.
    fn is_throttled(&self, session: SessionId) -> bool {
        let (peer, usage) = (&self.peers[session], self.transport.get_buffer_usage(session));
        let backlog = usage.message_bytes + usage.stream_bytes;
        (peer.hosted.running_count >= self.config.max_concurrent_calls_per_peer && session != SessionId::LOOPBACK)
            || backlog >= self.config.max_buffered_bytes_per_peer
            || (backlog >= MIN_REPLY_BACKLOG_BYTES
                && self.quotas.check(peer.account, Resource::Bytes, backlog).is_err())
    }

    /// Drops the queued calls from `position` on, without answering them.
    pub(super) fn discard_calls(&mut self, id: QueueId, position: u64) {
        while let Some(call) = self.queues[id].calls.pop_back_if(|call| call.running.position >= position) {
            self.queues[id].incomplete_positions.remove(&call.running.position);
            self.uncharge_call(self.queues[id].session, &call.running);
            self.tasks.extend(call.running.promise.map(Task::DiscardQueue));
            call.payload_stream.inspect(|&stream| self.close_stream(stream));
            self.discard_message(call.message);
        }
    }

    pub(super) fn uncharge_call(&mut self, session: SessionId, call: &RunningCall) {
        let table = &mut self.peers[session].hosted;
        table.call_bytes -= call.charge;
        table.call_count -= 1;
        self.schedule_peer(session);
    }
}
