//! The application's operations on its calls. Each ignores the ID of a call that has ended.

use std::time::Duration;

use slotmap::SecondaryMap;

use super::{Calls, UnreadError};
use crate::io::SessionKey;
use crate::rpc::frame::{CallFlags, CallUpdate, MAX_METADATA_BYTES, MAX_METHOD_NAME_BYTES};
use crate::rpc::holder::call::Outcome;
use crate::rpc::holder::call_list::CallList;
use crate::rpc::holder::{Call, Content, FencedGift};
use crate::rpc::ids::Fence;
use crate::rpc::message::{MAX_INLINE_BYTES, check_message, compute_charge};
use crate::rpc::partition::{Outbox, Task};
use crate::{
    CallError, CallId, Config, Limit, OutgoingCall, ReferenceError, ReferenceId, RejectReason, StreamError,
    UnknownReason,
};

impl Calls {
    /// Checks a call against the limits of a message and of `peer`, and returns its charge.
    #[inline]
    pub fn admit(
        &self,
        config: &Config,
        reference: ReferenceId,
        peer: SessionKey,
        call: &OutgoingCall,
    ) -> Result<usize, RejectReason> {
        let OutgoingCall { method, metadata, message, .. } = call;
        Limit::MethodNameBytes.check(method.len(), MAX_METHOD_NAME_BYTES)?;
        Limit::MetadataBytes.check(metadata.len(), MAX_METADATA_BYTES)?;
        check_message(message, config)?;
        let byte_count = method.len() + metadata.len() + message.payload.len();
        let charge = compute_charge(byte_count, message.references.len(), message.streams.len());
        self.budgets.check(config, peer, self.count_bytes(reference), charge)?;
        Ok(charge)
    }

    /// Gives an admitted call the next position on `reference`. `gifts` replaces the references of its message.
    #[inline]
    pub fn insert(
        &mut self,
        outbox: &mut Outbox,
        (reference, peer): (ReferenceId, SessionKey),
        call: OutgoingCall,
        charge: usize,
        gifts: Vec<FencedGift>,
        promise: Option<ReferenceId>,
    ) -> CallId {
        let OutgoingCall { method, metadata, message, timeout, tracks_error, .. } = call;
        let list = open_list(&mut self.lists, reference);
        let id = self.entries.insert(Call {
            reference,
            position: list.next_position(),
            peer,
            charge,
            tracks_error,
            has_streams: !message.streams.is_empty(),
            has_channels: !message.streams.is_empty() || message.payload.len() > MAX_INLINE_BYTES,
            content: Some(Content { method, metadata, payload: message.payload, streams: message.streams, gifts }),
            promise,
            timeout: timeout.unwrap_or(outbox.config().call_timeout),
            has_own_timeout: timeout.is_some(),
            progress_at: outbox.now(),
            ..Call::default()
        });
        list.push(&mut self.spare_lists, id, charge);
        self.budgets.update(peer, |usage| {
            usage.total_bytes += charge;
            usage.unsent_bytes += charge;
        });
        self.counts.pending += 1;
        self.unarmed.push(id);
        outbox.schedule_reference(reference);
        id
    }

    /// Lets the host skip the call without asking. After the call is sent, that costs a frame, so it waits until the host
    /// has refused a call.
    #[inline]
    pub fn mark_awaited(&mut self, outbox: &mut Outbox, id: CallId) {
        let Some(call) = self.entries.get_mut(id) else { return };
        call.is_awaited = true;
        let has_drops = || self.lists.get(call.reference).is_some_and(|list| list.has_drops);
        if !call.flags.contains(CallFlags::AWAITED) && (call.is_unsent() || has_drops()) {
            call.flags.set(CallFlags::AWAITED, true);
            self.update_host(outbox, id, CallUpdate::Await);
        }
    }

    pub fn set_timeout(&mut self, outbox: &mut Outbox, id: CallId, timeout: Duration) {
        // Another thread can complete a call before its caller has set the timeout, which its streams still need.
        self.set_channel_timeouts(outbox, id, timeout);
        let Some(call) = self.find_pending(id) else { return };
        (call.timeout, call.has_own_timeout) = (timeout, true);
        call.has_late_timeout = !call.is_unsent();
        self.update_host(outbox, id, CallUpdate::SetTimeout(timeout));
        if self.unarmed.last() != Some(&id) {
            self.unarmed.push(id);
        }
    }

    pub fn detach(&mut self, outbox: &mut Outbox, id: CallId) {
        let call = match self.unread_errors.remove(&id) {
            // The drop stays unread, so a gift fails even before the task has run.
            Some(UnreadError { reference, is_dropped: true, .. }) => {
                return outbox.push(Task::BreakReference(reference, Box::new(ReferenceError::CallDropped)));
            }
            Some(_) => self.entries.get_mut(id),
            None => self.find_pending(id),
        };
        let Some(call) = call else { return };
        let update = if call.flags.allows_skip() { CallUpdate::RetractSkip } else { CallUpdate::Detach };
        call.flags.set(CallFlags::DETACHED, true);
        call.is_ignored = true;
        let timeout = call.timeout;
        self.update_host(outbox, id, update);
        self.set_channel_timeouts(outbox, id, timeout);
    }

    /// Returns the unread error of a call that later calls may have passed, and marks it as read.
    pub fn take_refusal(&mut self, outbox: &mut Outbox, id: CallId) -> Option<CallError> {
        use UnknownReason::{Blocked, Queued, Timeout};
        let UnreadError { error, is_dropped, .. } = self.unread_errors.get(&id)?;
        let is_refusal = matches!(
            error,
            CallError::NotExecuted(_) | CallError::OutcomeUnknown(Timeout { .. } | Blocked { .. } | Queued(_))
        );
        if is_refusal || *is_dropped { self.take_unread_error(outbox, id) } else { None }
    }

    pub fn take_unread_error(&mut self, outbox: &mut Outbox, id: CallId) -> Option<CallError> {
        let UnreadError { reference, error, is_dropped } = self.unread_errors.remove(&id)?;
        if is_dropped {
            self.remove_unread_drop(reference);
        }
        self.waive(outbox, id);
        Some(error)
    }

    /// Lets later gifts run without an unanswered call whose outcome the program knows.
    pub(super) fn waive(&mut self, outbox: &mut Outbox, id: CallId) {
        if let Some(call) = self.entries.get_mut(id).filter(|call| call.is_listed() && !call.is_ignored) {
            let waiver = *call.waiver.insert(self.lists[call.reference].create_waiver(true));
            self.update_host(outbox, id, CallUpdate::Waive(waiver));
        }
    }

    /// Fails the gifts of `reference` until [`Self::remove_unread_drop`].
    pub fn add_unread_drop(&mut self, reference: ReferenceId) {
        open_list(&mut self.lists, reference).unread_drop_count += 1;
    }

    pub fn remove_unread_drop(&mut self, reference: ReferenceId) {
        self.lists.get_mut(reference).into_iter().for_each(|list| list.unread_drop_count -= 1);
    }

    /// The payload of a detached call outlasts `timeout`, as the call does. That of an ended call keeps its timeout,
    /// as the host's copy of the call does.
    fn set_channel_timeouts(&self, outbox: &mut Outbox, id: CallId, timeout: Duration) {
        let is_pending = self.entries.get(id).is_some_and(|call| call.is_pending());
        for (stream, is_payload) in self.list_channels(id).filter(|&(_, is_payload)| is_pending || !is_payload) {
            let is_retained = is_payload && self.entries.get(id).is_some_and(Call::is_detached);
            let timeout = if is_retained { Self::compute_retention(outbox.config(), timeout) } else { timeout };
            outbox.push(Task::SetStreamTimeout(stream, timeout));
        }
    }

    pub fn cancel(&mut self, outbox: &mut Outbox, id: CallId) {
        if self.find_pending(id).is_some() {
            self.abandon(outbox, id, UnknownReason::Cancelled, &StreamError::Aborted("its call was cancelled".into()));
            self.update_host(outbox, id, CallUpdate::Cancel);
        }
    }

    /// Returns whether `reference` has capacity. If not, [`crate::Event::ReferenceChanged`] follows when it may have.
    pub fn poll_capacity(
        &mut self,
        config: &Config,
        reference: ReferenceId,
        peer: SessionKey,
        has_memory: bool,
    ) -> bool {
        self.budgets.poll_capacity(config, (reference, peer), self.count_bytes(reference), has_memory)
    }

    /// Fixes the position of a gift that is made now.
    pub fn create_fence(&mut self, outbox: &mut Outbox, reference: ReferenceId) -> Fence {
        let Some(list) = self.lists.get_mut(reference) else { return Fence::default() };
        let (next_position, has_gap, fence) = (list.next_position(), list.has_gap(), list.create_fence());
        if has_gap || fence.end > next_position {
            outbox.schedule_reference(reference);
        }
        fence
    }

    /// Allows the reuse of an ID whose [`crate::Event::CallEnded`] the driver has taken.
    #[inline]
    pub fn mark_polled(&mut self, id: CallId) {
        self.entries[id].outcome = Outcome::Polled;
        self.remove_if_finished(id);
    }
}

#[inline]
fn open_list(lists: &mut SecondaryMap<ReferenceId, CallList>, reference: ReferenceId) -> &mut CallList {
    lists.entry(reference).expect("the caller holds a handle to `reference`").or_default()
}
