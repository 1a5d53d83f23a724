//! Answers calls and resolves their promises.

use super::queue::State;
use super::request::RunningCall;
use crate::error::truncate_text;
use crate::rpc::Endpoint;
use crate::rpc::frame::{CallName, Descriptor, Frame};
use crate::rpc::holder::gift::FencedGift;
use crate::rpc::ids::QueueId;
use crate::rpc::message::PreparedMessage;
use crate::{
    CallError, Limit, OutgoingMessage, ReferenceError, RejectReason, RequestError, RequestId, StreamError,
    UnknownReason,
};

impl Endpoint {
    /// Ends a request. Each request needs exactly one such call.
    pub fn finish_request(&mut self, id: RequestId, result: Result<OutgoingMessage, RequestError>) {
        use CallError::{NotExecuted, OutcomeUnknown};
        let result = result.and_then(|message| match self.check_message(&message) {
            Ok(()) => Ok(self.prepare_message(message)),
            Err(error) => {
                message.streams.into_iter().for_each(|stream| self.fail_stream(stream, StreamError::Stopped));
                Err(RequestError::InvalidResult(error.to_string()))
            }
        });
        let result = result.map_err(|error| match error {
            RequestError::UnknownMethod => {
                let method = self.find_running_call(id).map(|call| call.method.to_string()).unwrap_or_default();
                NotExecuted(RejectReason::UnknownMethod { method })
            }
            RequestError::InvalidArguments(cause) => NotExecuted(RejectReason::InvalidArguments(truncate_text(cause))),
            RequestError::Refused(cause) => NotExecuted(RejectReason::Refused(truncate_text(cause))),
            RequestError::Overloaded { delay } => NotExecuted(RejectReason::Overloaded { delay }),
            RequestError::HandlerPanicked(cause) => {
                OutcomeUnknown(UnknownReason::HandlerPanicked(truncate_text(cause)))
            }
            RequestError::InvalidResult(cause) => OutcomeUnknown(UnknownReason::InvalidResult(truncate_text(cause))),
        });
        self.answer_request(id, result);
    }

    /// Declares that the result is an application error, so that a reference inside it does not
    /// become the target of pipelined calls.
    pub fn fail_pipeline(&mut self, id: RequestId) {
        if let Some(call) = self.find_running_call(id) {
            call.resolves_promise = false;
        }
    }

    pub(super) fn answer_request(&mut self, id: RequestId, result: Result<PreparedMessage, CallError>) {
        let Some(queue) = self.queues.get_mut(id.queue) else { return };
        let index = queue.running_calls.binary_search_by_key(&id.position, |call| call.position);
        let Some(mut call) = index.ok().and_then(|index| queue.running_calls.remove(index)) else { return };
        let (session, name) = (queue.session, CallName { reference: queue.number, position: id.position });
        self.unblock_queue(id);
        self.uncharge_call(session, &call);
        let peer = &mut self.peers[session];
        peer.hosted.running_count -= 1;
        match result {
            Ok(message) if peer.is_ended => self.discard_prepared_message(message, &StreamError::Stopped),
            Ok(message) => self.send_reply(id.queue, name, &mut call, message),
            Err(error) => drop(self.send_frame(session, &Frame::Failure { call: name, error })),
        }
        if let Some(unresolved) = call.promise {
            self.discard_queue(unresolved);
        }
    }

    fn send_reply(&mut self, id: QueueId, name: CallName, call: &mut RunningCall, mut message: PreparedMessage) {
        let RunningCall { resolves_promise, timeout, .. } = *call;
        let session = self.queues[id].session;
        for gift in &mut message.gifts {
            gift.called_queue = Some(id);
            self.queues[id].pending_gift_count += 1;
        }
        if !message.streams.is_empty()
            && let Err(error) = self.admit_result_streams(id, message.streams.len())
        {
            message.streams.iter().for_each(|&stream| self.fail_stream(stream, StreamError::Broken(error.clone())));
        }
        let mut references = Vec::new();
        if let (Some(promise), Some(gift), true) = (call.promise, message.gifts.first(), resolves_promise)
            && self.resolve_promise(promise, gift).is_some()
        {
            call.promise = None;
            references.push(Descriptor::Promise);
            self.release_gift(message.gifts.remove(0));
        }
        self.send_message(session, references, &mut message, |message| Frame::Reply {
            call: name,
            resolves_promise,
            message,
        });
        self.open_message_channels(session, message, |endpoint| endpoint.create_stream_terms(id, timeout));
    }

    fn admit_result_streams(&self, id: QueueId, stream_count: usize) -> Result<(), ReferenceError> {
        // A handler that outlives its gift's revocation cannot open a stream through it.
        self.queues[id].check_unbroken()?;
        let open_count = self.peers[self.queues[id].session].streams.outgoing.len();
        Ok(Limit::ReferencesPerPeer.check(open_count + stream_count, self.config.max_references_per_peer)?)
    }

    /// Makes the promise's queue a fork of the result, if this node hosts it. Otherwise no pipelined
    /// call runs here, and the caller sends them to the real host.
    fn resolve_promise(&mut self, promise: QueueId, gift: &FencedGift) -> Option<()> {
        let session = self.queues.get(promise).filter(|queue| matches!(queue.state, State::Promised))?.session;
        let (fork, object) = self.create_local_fork(gift).and_then(|fork| self.check_fork(session, fork)).ok()?;
        self.attach_fork(promise, fork, object);
        Some(())
    }
}
