//! The application's operations on a call.

use std::time::Duration;

use super::{calls, delivery, timeouts, truncation};
use crate::rpc::call_terms::{CallEvent, compute_retention};
use crate::rpc::holder::call::Call;
use crate::rpc::holder::calls::UnreadError;
use crate::rpc::holder::execution_bound::ExecutionBound;
use crate::rpc::holder::reference::Reference;
use crate::rpc::prerequisite::Prerequisite;
use crate::rpc::tables::{Tables, Task};
use crate::{CallError, CallId, ReferenceError, StreamError, Time, UnknownReason};

/// The operations on one outgoing call. They ignore a call that has ended.
pub struct CallHandle<'a> {
    pub(in crate::rpc) tables: &'a mut Tables,
    pub(in crate::rpc) id: CallId,
}

impl CallHandle<'_> {
    /// Changes the timeout of the call and its streams. It is a fixed deadline, unless the call has streams.
    pub fn set_timeout(&mut self, timeout: Duration) {
        // Another thread can complete a call before its caller has set the timeout, which its streams still need.
        self.set_channel_timeouts(timeout);
        let Some(call) = self.tables.calls.find_pending(self.id) else { return };
        call.has_late_timeout = !call.is_unsent();
        call.apply_event(&mut self.tables.outbox, CallEvent::SetTimeout(timeout));
        if self.tables.calls.unarmed.last() != Some(&self.id) {
            self.tables.calls.unarmed.push(self.id);
        }
    }

    /// Returns the deadline of a pending call. If that has passed, it handles the timers of this node's calls and references.
    pub fn apply_timeout(&mut self) -> Option<Time> {
        let deadline = self.tables.calls.find_pending(self.id)?.deadline();
        if deadline <= self.tables.now {
            timeouts::handle_holder_timeouts(self.tables);
        }
        Some(deadline).filter(|&deadline| deadline < Time::MAX)
    }

    /// Declares that the program awaits the call, so that the host need not ask before it skips the call. After
    /// [`abandon_wait`](Self::abandon_wait) the host still must not, but its refusal no longer breaks the reference.
    pub fn mark_awaited(&mut self) {
        let Tables { calls, references, outbox, .. } = self.tables;
        let Some(call) = calls.find_pending(self.id) else { return };
        let is_resumed = call.terms.is_ignored();
        // The frame is worth its cost only once the host has refused a call, or a detached call follows.
        let needs_frame = |held: &Reference| held.calls.has_drops || call.position < held.calls.last_detached;
        let tells_host = call.is_unsent() || references.get(call.reference).is_some_and(needs_frame);
        call.apply_event(outbox, CallEvent::Poll { tells_host });
        if is_resumed {
            self.update_sender_timeouts();
        }
    }

    /// Declares that nobody reads the call's outcome. If the call cannot start, its reference breaks. A large result
    /// is not delivered.
    pub fn detach(&mut self) {
        let Tables { calls, outbox, budgets, .. } = self.tables;
        let call = match calls.unread_errors.remove(&self.id) {
            Some(UnreadError { reference, position, is_dropped: true, .. }) => {
                return truncation::truncate_reference(self.tables, reference, position, ReferenceError::CallDropped);
            }
            Some(_) => calls.entries.get_mut(self.id),
            None => calls.find_pending(self.id),
        };
        let Some(call) = call else { return };
        let was_detached = call.terms.is_detached();
        call.apply_event(outbox, CallEvent::Detach);
        if call.is_listed() && call.terms.is_detached() && !was_detached {
            budgets.update(call.peer, |usage| usage.detached_count += 1);
            let (reference, position) = (call.reference, call.position);
            delivery::record_detachment(self.tables, reference, position);
        }
        self.set_channel_timeouts(self.tables.calls[self.id].terms.timeout());
        self.update_sender_timeouts();
    }

    /// Like [`detach`](Self::detach), but a large result is still delivered, for a program that may wait again.
    pub fn abandon_wait(&mut self) {
        self.detach();
        if let Some(call) = self.tables.calls.find_pending(self.id) {
            call.apply_event(&mut self.tables.outbox, CallEvent::KeepResult);
        }
    }

    /// Lets later calls on the same reference depend on this one. Returns `None` if it has ended and they need not. Call it
    /// before [`mark_error_read`](Self::mark_error_read).
    pub fn create_prerequisite(&mut self) -> Option<Prerequisite> {
        let calls = &mut self.tables.calls;
        match calls.entries.get_mut(self.id).filter(|call| call.is_listed()) {
            Some(call) => Some(call.as_prerequisite.get_or_insert_with(|| Prerequisite::new(call.position)).clone()),
            None => calls.unread_errors.get(&self.id)?.is_dropped.then(Prerequisite::create_dropped),
        }
    }

    /// Declares that the program has read the call's error, so that gifts made from now on may run without the call.
    pub fn mark_error_read(&mut self) {
        let Tables { calls, references, .. } = self.tables;
        let Some(unread) = calls.unread_errors.remove(&self.id) else { return };
        let Some(reference) = references.get_mut(unread.reference) else { return };
        reference.calls.unread_drop_count -= usize::from(unread.is_dropped);
        self.release_dependents();
    }

    /// Lets later calls and gifts run without the call, even if a wait for it was abandoned earlier.
    fn release_dependents(&mut self) {
        let Tables { calls, references, outbox, budgets, .. } = self.tables;
        if let Some(call) =
            calls.entries.get_mut(self.id).filter(|call| call.is_listed() && call.terms.can_release_dependents())
        {
            budgets.update(call.peer, |usage| usage.detached_count -= usize::from(call.terms.is_detached()));
            call.as_prerequisite.iter().for_each(Prerequisite::record_release);
            call.apply_event(
                outbox,
                CallEvent::ReleaseDependents(references[call.reference].calls.create_dependency_release(true)),
            );
        }
    }

    /// Returns the call's unread error and marks it as read, if later calls may run without the call. The error is
    /// available before its [`Event::CallEnded`](crate::Event::CallEnded) is polled.
    pub fn take_refusal(&mut self) -> Option<CallError> {
        let UnreadError { error, is_abandoned, .. } = self.tables.calls.unread_errors.get(&self.id)?;
        (*is_abandoned || matches!(error, CallError::NotExecuted(_)))
            .then(|| error.clone())
            .inspect(|_| self.mark_error_read())
    }

    /// Stops waiting for a call and signals its handler. The call can start until its deadline. This reverses
    /// [`abandon_wait`](Self::abandon_wait).
    pub fn cancel(&mut self) {
        self.cancel_unread();
        self.mark_error_read();
    }

    /// Like [`cancel`](Self::cancel), without the program's knowledge. Gifts depend on the call until its error is read.
    pub fn cancel_unread(&mut self) {
        let Some(call) = self.tables.calls.entries.get_mut(self.id) else { return };
        let (was_ignored, is_pending) = (call.terms.is_ignored(), call.is_pending());
        if was_ignored {
            call.apply_event(&mut self.tables.outbox, CallEvent::Poll { tells_host: false });
        }
        if is_pending || call.delays_drain || (was_ignored && call.is_listed()) {
            // A call that has timed out unsent while nobody waited for it has kept its streams and its promise.
            self.tables.calls.fail_streams(
                &mut self.tables.outbox,
                self.id,
                &StreamError::Aborted("its call was cancelled".into()),
            );
            self.tables.calls.break_promise(&mut self.tables.outbox, self.id, ExecutionBound::None);
            if is_pending {
                calls::report_outcome(self.tables, self.id, Err(CallError::OutcomeUnknown(UnknownReason::Cancelled)));
            }
            self.tables.calls.set_drain_delay(self.id, false);
            self.tables.calls.entries[self.id].apply_event(&mut self.tables.outbox, CallEvent::Cancel);
        }
        // A call that has timed out since then has no unread error.
        if was_ignored {
            self.release_dependents();
        }
    }

    /// Lets the uploads of a call that keeps its streams outlast a silence of the host, which may not have started it.
    fn update_sender_timeouts(&mut self) {
        let Tables { calls, outbox, config, .. } = self.tables;
        let terms = calls[self.id].terms;
        let timeout = if terms.keeps_streams() { compute_retention(config, terms.timeout()) } else { terms.timeout() };
        for (stream, _) in calls.list_channels(self.id).filter(|&(_, is_payload)| !is_payload) {
            outbox.push(Task::SetSenderTimeout(stream, timeout));
        }
    }

    /// The payload of a detached call outlasts `timeout`, as the call does. That of an ended call keeps its timeout,
    /// as the host's copy of the call does.
    fn set_channel_timeouts(&mut self, timeout: Duration) {
        let Tables { calls, outbox, config, .. } = self.tables;
        let is_pending = calls.entries.get(self.id).is_some_and(Call::is_pending);
        for (stream, is_payload) in calls.list_channels(self.id).filter(|&(_, is_payload)| is_pending || !is_payload) {
            let is_retained = is_payload && calls[self.id].terms.is_detached();
            let timeout = if is_retained { compute_retention(config, timeout) } else { timeout };
            outbox.push(Task::SetStreamTimeout(stream, timeout));
        }
    }
}
