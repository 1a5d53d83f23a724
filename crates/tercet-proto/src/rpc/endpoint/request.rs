//! The driver's operations on a request.

use std::mem::take;
use std::task::Poll;
use std::time::Duration;

use crate::rpc::event::check_message;
use crate::rpc::frame::ImportFrame;
use crate::rpc::holder::operations::gifts;
use crate::rpc::ids::Position;
use crate::rpc::partition::{Partition, giving};
use crate::rpc::rights::RevocationGroup;
use crate::rpc::session::{ActiveSession, Export};
use crate::rpc::{RevocationScope, RevocationWatch};
use crate::*;

/// The operations on one incoming call whose handler may start or has started.
pub struct RequestHandle<'a> {
    pub(super) partition: &'a mut Partition,
    pub(super) id: RequestId,
}

impl super::Endpoint {
    /// Lets the revocations that `watch` has delayed be confirmed, and delays no further ones.
    pub fn close_revocation_watch(&mut self, watch: &RevocationWatch) {
        watch.close().into_iter().for_each(|revocation| self.0.tables.outbox.acknowledge_revocation(revocation));
    }
}

impl RequestHandle<'_> {
    /// Reports that a handler which did not finish at once has started. A revocation of its reference waits for this.
    pub fn mark_started(&mut self) {
        self.update_export(|export, position| export.queue.mark_started(position, true));
    }

    /// Like [`RequestHandle::mark_started`], and lets later calls on the reference start while the handler is running.
    pub fn unblock_queue(&mut self) {
        self.update_export(|export, position| export.queue.mark_started(position, false));
    }

    /// Checks again that a request which has waited for an executor may start. `is_late` says that it would miss its
    /// deadline. After an error, the request must be finished with that error.
    pub fn check_start(&mut self, is_late: bool) -> Result<(), RequestError> {
        let now = self.partition.tables.now;
        let result = self.update_export(|export, position| export.check_start(position, now, is_late));
        result.unwrap_or_else(|| Err(RequestError::Refused("the host has stopped".into())))
    }

    /// Whether the caller awaits the outcome, or has made another call at least `interval` later without detaching this one.
    pub fn is_kept_by_caller(&mut self, interval: Duration) -> bool {
        let check_call = |export: &mut Export, position| {
            let last_made_at = export.queue.queued.back().map(|last| last.call.made_at);
            let call = export.queue.find_running(position)?;
            Some(call.terms.allows_skip() || last_made_at? >= call.made_at + interval)
        };
        self.update_export(check_call).flatten().unwrap_or(false)
    }

    /// Tells the caller that its detached call has waited for the CPU for `delay`, so that it makes fewer. The call still runs.
    pub fn report_overload(&mut self, delay: Duration) {
        self.partition.update_context(self.id.session, |context| context.send(&ImportFrame::Overloaded(delay)));
    }

    /// Returns the revokers of the call's reference, if it has any. A reference that no longer exists counts as revoked.
    pub fn find_revocation_scope(&mut self) -> Option<RevocationScope> {
        let scope = self.update_export(|export, _| export.rights.find_revocation_scope());
        scope.unwrap_or_else(|| Some(RevocationScope(vec![RevocationGroup::create_revoked()])))
    }

    /// Lets a shutdown, which refuses new work, accept further calls on this call's reference until it ends.
    pub fn mark_as_transfer(&mut self) {
        self.update_export(|export, _| export.mark_as_transfer());
    }

    /// Restarts the call's timeout, unless that is a fixed deadline.
    pub fn report_progress(&mut self) {
        let RequestId { session, call } = self.id;
        self.partition.update_exports(session, |exports, context| {
            exports.update(context, call.reference, |export, context| export.report_progress(context, call.position))
        });
    }

    /// Ready if the handler may be polled, and so may allocate its result. Otherwise [`Event::RequestResumed`] follows.
    pub fn poll_reply_capacity(&mut self) -> Poll<()> {
        let poll =
            self.partition.update_session(self.id.session, |ActiveSession { exports, dispatcher, context, .. }| {
                dispatcher.throttle.poll_reply_capacity(context, exports, self.id.call)
            });
        poll.unwrap_or(Poll::Ready(()))
    }

    /// Reserves memory for a result of up to `byte_count` bytes, which is then neither delayed nor discarded. While it is
    /// pending, [`Event::ReservationChanged`] follows. It fails instead without `may_wait`.
    pub fn poll_result_reservation(&mut self, byte_count: usize, may_wait: bool) -> Poll<Result<(), LimitError>> {
        let poll =
            self.partition.update_session(self.id.session, |ActiveSession { exports, dispatcher, context, .. }| {
                dispatcher.throttle.poll_reservation(context, exports, (self.id.call, byte_count), may_wait)
            });
        poll.unwrap_or(Poll::Ready(Ok(())))
    }

    /// Gives up the call's reservation if another may wait for its memory. Its result is then treated like any other.
    pub fn yield_result_reservation(&mut self) {
        self.partition.update_session(self.id.session, |ActiveSession { dispatcher, context, .. }| {
            dispatcher.throttle.yield_reservation(context, self.id.call)
        });
    }

    /// Whether [`RequestHandle::poll_result_reservation`] has succeeded.
    pub fn has_result_reservation(&mut self) -> bool {
        let RequestId { session, call } = self.id;
        self.partition.with_session(session, |session| session.dispatcher.throttle.has_reservation(call)) == Some(true)
    }

    /// Whether the call blocks its reference, and a confirmed gift of another session waits for that.
    pub fn is_delaying_gift(&mut self) -> bool {
        let RequestId { session, call } = self.id;
        self.partition.update_exports(session, |exports, _| exports.is_delaying_foreign_gift(call)) == Some(true)
    }

    /// Declares that the result is an application error, so that a reference inside it does not become the target of
    /// pipelined calls.
    pub fn fail_pipeline(&mut self) {
        self.update_export(|export, position| {
            export.queue.find_running(position).map(|call| call.resolves_promise = false)
        });
    }

    /// Ends a request. Each request needs exactly one such call.
    pub fn finish(&mut self, mut result: Result<OutgoingMessage, RequestError>) {
        let mut offers = Vec::new();
        if let Ok(message) = &mut result {
            if let Err(cause) = check_message(message, &self.partition.tables.config) {
                self.partition.discard_message(message);
                result = Err(RequestError::InvalidResult(cause.to_string()));
            } else if message.count_gifts() > 0 {
                let gifts = gifts::fence_gifts(
                    &mut self.partition.tables,
                    take(&mut message.references),
                    take(&mut message.lent_gifts),
                );
                // The handler's calls enter the message channel first, so that the wormholes can carry them.
                self.partition.run_tasks();
                offers = giving::create_offers(self.partition, self.id.session, gifts, true);
            }
        }
        let RequestId { session, call } = self.id;
        self.partition.update_session(session, |session| session.finish_call(call, &mut result, offers));
    }

    fn update_export<T>(&mut self, change: impl FnOnce(&mut Export, Position) -> T) -> Option<T> {
        let RequestId { session, call } = self.id;
        self.partition.update_exports(session, |exports, context| {
            exports.update(context, call.reference, |export, _| change(export, call.position))
        })?
    }
}
