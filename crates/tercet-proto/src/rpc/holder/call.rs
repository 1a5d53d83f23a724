//! Makes calls: their position in the order, flow control and transmission.

use std::task::Poll;
use std::time::Duration;

use super::reference::{Route, Status};
use crate::config::KIB;
use crate::rpc::frame::{CallFrame, CallName, Frame, MAX_METHOD_NAME_BYTES};
use crate::rpc::message::{PreparedMessage, StreamTerms, compute_charge};
use crate::rpc::{Endpoint, TimerKey};
use crate::time::Timer;
use crate::{
    CallId, Limit, MethodName, OutgoingCall, ReferenceId, RejectReason, SessionId, StreamError, StreamId, Time,
    TraceContext,
};

pub(in crate::rpc) struct Call {
    pub reference: ReferenceId,
    position: u64,
    pub charge: usize,
    /// Present until the call is sent, and while it is sent to a promise, which may return it.
    pub content: Option<CallContent>,
    /// The pipelined reference to the result. The call holds one handle.
    pub promise: Option<ReferenceId>,
    pub streams: Vec<StreamId>,
    pub timeout: Duration,
    pub progress_at: Time,
    pub timer: Timer,
    /// It may be in the first handshake message, which anyone can replay.
    pub is_replayable: bool,
    /// It has let the earlier calls on its gifts go first, so that the wormhole can carry them.
    has_yielded: bool,
    /// Its timeout changed after it was sent, so the host may have answered with the earlier one.
    pub has_late_timeout: bool,
    /// `CallEnded` was queued. After a timeout, the call still keeps its position and its credit.
    pub is_reported: bool,
    /// One for the unpolled `CallEnded` event, and one while a reference or a stream names the call.
    pub handle_count: u8,
}

#[derive(Clone)]
pub(in crate::rpc) struct CallContent {
    method: MethodName,
    trace: Option<Box<TraceContext>>,
    metadata: Box<[u8]>,
    pub is_provisional: bool,
    pub message: PreparedMessage,
}

impl Endpoint {
    /// Gives a call the next position on `target`; exactly one [`Event::CallEnded`](crate::Event) follows.
    /// A refused call takes no position.
    ///
    /// With `returns_reference`, also returns a pipelined reference. The first reference of the
    /// result is then another handle to the same ID.
    pub fn start_call(
        &mut self,
        target: ReferenceId,
        call: OutgoingCall,
    ) -> Result<(CallId, Option<ReferenceId>), RejectReason> {
        let charge = self.admit_outgoing_call(target, &call).inspect_err(|_| {
            self.counters().calls_not_executed += 1;
            call.message.streams.iter().for_each(|&stream| self.fail_stream(stream, StreamError::Stopped));
        })?;
        let OutgoingCall { method, message, timeout, returns_reference, trace, metadata, is_provisional, .. } = call;
        // Fences are taken first, so that they exclude the call that carries them.
        let message = self.prepare_message(message);
        let promise = returns_reference.then(|| {
            let id = self.create_reference();
            (self.references[id].status, self.references[id].handle_count) = (Status::Promised, 2);
            id
        });
        let (now, reference) = (self.now(), &mut self.references[target]);
        let id = self.calls.insert(Call {
            reference: target,
            position: reference.call_count,
            charge,
            streams: message.streams.clone(),
            content: Some(CallContent { method, trace, metadata, is_provisional, message }),
            promise,
            timeout: timeout.unwrap_or(self.config.call_timeout),
            progress_at: now,
            timer: Timer::default(),
            is_replayable: false,
            has_yielded: false,
            has_late_timeout: false,
            is_reported: false,
            handle_count: 2,
        });
        reference.call_count += 1;
        self.spare_unsent_calls.supply(&mut reference.unsent_calls).push_back(id);
        reference.unsent_bytes += charge;
        self.unsent_call_bytes += charge;
        self.unarmed_calls.push(id);
        self.schedule_reference(target);
        Ok((id, promise))
    }

    /// Ready once the reference's unanswered calls leave half of `max_buffered_bytes_per_peer` free.
    pub fn poll_capacity(&mut self, id: ReferenceId) -> Poll<()> {
        let reference = &mut self.references[id];
        if reference.unsent_bytes + reference.sent_bytes < self.config.max_buffered_bytes_per_peer / 2 - KIB {
            return Poll::Ready(());
        }
        reference.awaits_capacity = true;
        Poll::Pending
    }

    /// Changes the time without progress after which the call and its streams fail.
    pub fn set_call_timeout(&mut self, id: CallId, timeout: Duration) {
        let Some(call) = self.calls.get_mut(id).filter(|call| !call.is_reported) else {
            // Another thread can complete a call before its caller has set the timeout.
            return self.find_call_streams(id).into_iter().for_each(|stream| self.set_stream_timeout(stream, timeout));
        };
        call.timeout = timeout;
        call.content.iter_mut().for_each(|content| content.is_provisional = false);
        call.streams.clone().into_iter().for_each(|stream| self.set_stream_timeout(stream, timeout));
        if self.unarmed_calls.last() != Some(&id) {
            self.unarmed_calls.push(id);
        }
        if let Some((session, call)) = self.find_sent_call(id) {
            self.calls[id].has_late_timeout = true;
            self.send_frame(session, &Frame::SetTimeout { call, timeout });
        }
    }

    fn admit_outgoing_call(&self, target: ReferenceId, call: &OutgoingCall) -> Result<usize, RejectReason> {
        let (reference, message) = (&self.references[target], &call.message);
        if let Status::Broken(error) = &reference.status {
            return Err(RejectReason::BrokenReference((**error).clone()));
        }
        Limit::MethodNameBytes.check(call.method.len(), MAX_METHOD_NAME_BYTES)?;
        Limit::MetadataBytes.check(call.metadata.len(), 8 * KIB)?;
        self.check_message(message)?;
        let charge = compute_charge(message.payload.len(), message.references.len(), message.streams.len());
        let buffered = reference.unsent_bytes + reference.sent_bytes;
        if buffered > 0 {
            Limit::BufferedBytesPerPeer.check(buffered + charge, self.config.max_buffered_bytes_per_peer)?;
        }
        Limit::BufferedBytes.check(self.unsent_call_bytes + charge, self.config.max_buffered_bytes)?;
        Ok(charge)
    }

    pub(in crate::rpc) fn arm_new_call_timers(&mut self) {
        while let Some(id) = self.unarmed_calls.pop() {
            if self.calls.get(id).is_some_and(|call| !call.is_reported) {
                self.arm_call_timer(id);
            }
        }
    }

    pub(super) fn arm_call_timer(&mut self, id: CallId) {
        let call = &mut self.calls[id];
        self.timers.arm(&mut call.timer, TimerKey::Call(id), call.progress_at + call.timeout);
    }

    pub(super) fn find_sent_call(&self, id: CallId) -> Option<(SessionId, CallName)> {
        let Call { reference, position, .. } = self.calls[id];
        let reference = self.references.get(reference)?;
        reference.sent_calls.binary_search(&(position, id)).ok()?;
        reference.route.map(|route| (route.session, CallName { reference: route.number, position }))
    }

    /// Sends the longest prefix of the reference's unsent calls that its credit allows.
    pub(super) fn send_calls(&mut self, id: ReferenceId) {
        let Some(route) = self.references[id].route.filter(|_| self.references[id].invitation.is_none()) else {
            return;
        };
        while let Some(&call) = self.references[id].unsent_calls.front() {
            if self.has_gift_with_unsent_calls(call) && !std::mem::replace(&mut self.calls[call].has_yielded, true) {
                return self.schedule_reference(id);
            }
            if !self.request_credit(route.session, call) {
                return;
            }
            self.pop_unsent_call(id);
            self.send_call(route, call);
        }
    }

    fn has_gift_with_unsent_calls(&self, id: CallId) -> bool {
        let mut gifts = self.calls[id].content.iter().flat_map(|content| &content.message.gifts);
        gifts.any(|gift| self.references[gift.gift.reference].is_scheduled)
    }

    fn send_call(&mut self, Route { session, number }: Route, id: CallId) {
        let (now, call) = (self.now(), &mut self.calls[id]);
        let Call { reference: target, position, charge, timeout, promise, is_reported, .. } = *call;
        let reference = &mut self.references[target];
        let content = if reference.status == Status::Promised { call.content.clone() } else { call.content.take() };
        let CallContent { method, trace, ref metadata, is_provisional, mut message } =
            content.expect("an unsent call has its content");
        let elapsed = now - call.progress_at;
        call.is_replayable = self.transport.is_before_first_message(session);
        self.spare_sent_calls.supply(&mut reference.sent_calls).push_back((position, id));
        reference.sent_bytes += charge;
        self.peers[session].held.call_bytes += charge;
        self.schedule_peer(session);

        let promise = promise.filter(|&promise| self.references[promise].status == Status::Promised);
        let promise = promise.map(|promise| self.add_route(promise, session, None));
        self.references[target].sent_offset = self.send_message(session, Vec::new(), &mut message, |message| {
            Frame::Call(CallFrame {
                reference: number,
                method: &method,
                timeout,
                elapsed,
                promise,
                trace,
                metadata,
                is_provisional,
                message,
            })
        });
        self.open_message_channels(session, message, |_| StreamTerms { timeout, call: Some(id), rights: None });
        if is_reported {
            self.send_frame(session, &Frame::Cancel(CallName { reference: number, position }));
        }
    }

    pub(super) fn pop_unsent_call(&mut self, id: ReferenceId) -> Option<CallId> {
        let reference = &mut self.references[id];
        let call = reference.unsent_calls.pop_front()?;
        reference.unsent_bytes -= self.calls[call].charge;
        self.unsent_call_bytes -= self.calls[call].charge;
        Some(call)
    }

    /// Frees the credit of a call that has left `sent_calls`.
    pub(super) fn return_credit(&mut self, id: CallId) {
        let Call { reference, charge, .. } = self.calls[id];
        self.references[reference].sent_bytes -= charge;
        if let Some(Route { session, .. }) = self.references[reference].route {
            self.peers[session].held.call_bytes -= charge;
            self.schedule_peer(session);
        }
        self.schedule_reference(reference);
    }

    /// Takes back the calls that the callee has discarded because it does not host the promised
    /// object, and the calls that were pipelined on those.
    pub(super) fn recall_calls(&mut self, promise: ReferenceId) {
        let mut promises = vec![promise];
        while let Some(id) = promises.pop() {
            while let Some((_, call)) = self.references[id].sent_calls.pop_back() {
                self.return_credit(call);
                let (Call { charge, promise, .. }, reference) = (&self.calls[call], &mut self.references[id]);
                reference.unsent_calls.push_front(call);
                reference.unsent_bytes += charge;
                self.unsent_call_bytes += charge;
                promises.extend(promise.filter(|&promise| self.references[promise].status == Status::Promised));
            }
            self.remove_route(id);
        }
    }
}
