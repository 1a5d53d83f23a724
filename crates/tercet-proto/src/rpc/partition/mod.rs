//! A set of sessions that one thread serves. It runs the effects that the sessions and the application have queued.

pub(super) mod giving;
mod memory;
mod offers;
mod packets;
mod restart;
mod restoration;
mod routing;
mod run_queue;
mod sessions;

use std::sync::Arc;

pub use self::restart::RestartProgress;
use self::sessions::Sessions;
use super::frame::{CallUpdate, ExportFrame};
use super::holder::operations::{
    capacity, deadlines, delivery, new_timers, references, restorations, timeouts, truncation,
};
use super::holder::{ExecutionBound, State};
use super::ids::CallName;
use super::node::NodeState;
use super::rights::Rights;
use super::session::{
    ActiveSession, Context, Exports, Peer, Session, StreamOwner, imports, interrupt_call, interrupt_stream,
};
use super::tables::{Outbox, Tables, Task, TimerKey};
use crate::handshake::SessionInfo;
use crate::io::SessionKey;
use crate::link::{LinkHandle, Transport};
use crate::stream::{StreamContext, Streams};
use crate::time::find_earliest;
use crate::*;

/// Beyond this, each call or release runs up to two queued effects. The latest calls stay unsent, so they can still be changed.
const MAX_QUEUED_REFERENCES: usize = 32;

pub(super) struct Partition {
    pub transport: Transport,
    pub sessions: Sessions,
    pub tables: Tables,
}

impl Partition {
    /// Creates partition `index` of `count`.
    pub fn new(mut transport: Transport, node: Arc<NodeState>, index: u8, count: u8) -> Self {
        let info = SessionInfo::create_loopback(&mut transport.handshakes);
        let loopback = Session::new(info.remote_session, Peer::new(node.id, &node.quota));
        let tables = Tables::new(transport.now, transport.config.clone(), node, Outbox::new(index, count));
        let mut partition = Self { transport, sessions: Sessions::default(), tables };
        assert_eq!(partition.sessions.insert(&mut partition.tables, loopback), SessionKey::LOOPBACK);
        partition.update_session(SessionKey::LOOPBACK, |session| session.handle_established(Box::new(info)));
        partition
    }

    /// Applies `change` to a session if it exists, without scheduling its bookkeeping.
    #[inline]
    pub fn with_session<T>(&mut self, key: SessionKey, change: impl FnOnce(&mut ActiveSession) -> T) -> Option<T> {
        self.sessions.update(&mut self.transport, &mut self.tables, key, change)
    }

    /// Applies `change` to a session's link, and lets the session handle the events that result.
    #[inline]
    pub fn update_link<T>(&mut self, key: SessionKey, change: impl FnOnce(&mut LinkHandle) -> T) -> Option<T> {
        self.with_session(key, |session| change(&mut session.context.link))
    }

    /// Applies `change` to a session if it exists, and schedules its bookkeeping.
    #[inline]
    pub fn update_session<T>(&mut self, key: SessionKey, change: impl FnOnce(&mut ActiveSession) -> T) -> Option<T> {
        self.tables.outbox.schedule_session(key);
        self.with_session(key, change)
    }

    #[inline]
    pub fn update_context<T>(&mut self, key: SessionKey, change: impl FnOnce(&mut Context) -> T) -> Option<T> {
        self.update_session(key, |session| change(&mut session.context))
    }

    pub fn update_exports<T>(&mut self, key: SessionKey, f: impl FnOnce(&mut Exports, &mut Context) -> T) -> Option<T> {
        self.update_session(key, |session| f(session.exports, &mut session.context))
    }

    pub fn update_all_sessions(&mut self, change: impl Fn(&mut ActiveSession)) {
        for key in self.sessions.list_keys() {
            self.update_session(key, &change);
        }
    }

    /// Handles the transport's inputs and all queued effects, but not the bookkeeping of sessions.
    #[inline]
    pub fn run_tasks(&mut self) {
        if self.tables.outbox.has_work() || self.transport.has_inputs() {
            self.drain_tasks();
        }
    }

    /// Returns false if no effect was queued.
    #[inline]
    pub fn run_next_task(&mut self) -> bool {
        self.tables.outbox.poll_task().map(|task| self.run_task(task)).is_some()
    }

    /// Advances the oldest references of a burst of operations, while their records and payloads are still in the CPU's cache.
    #[inline]
    pub fn limit_queued_references(&mut self) {
        for _ in MAX_QUEUED_REFERENCES..self.tables.outbox.references.len().min(MAX_QUEUED_REFERENCES + 2) {
            self.run_next_task();
        }
    }

    /// Whether a poll would do or return anything.
    pub fn is_pending(&self) -> bool {
        self.transport.has_inputs() || self.tables.outbox.is_pending() || self.tables.streams.has_ready()
    }

    pub fn next_deadline(&mut self) -> Option<Time> {
        let deferral = self.tables.bulk_methods.next_deadline(self.transport.outgoing_scheduler());
        let arm_at = new_timers::arm_new_timers(&mut self.tables);
        let (holder_deadline, session_deadline) =
            (self.tables.holder_timers.next_deadline(), self.tables.timers.next_deadline());
        find_earliest([arm_at, holder_deadline, session_deadline, self.transport.next_deadline(), deferral])
    }

    /// Leaves the timers of sessions and exports beyond `step_size` due.
    pub fn run_timers(&mut self, step_size: usize) {
        self.run_tasks();
        self.tables.teardown_budget = step_size;
        for _ in 0..step_size {
            match self.tables.timers.pop_expired(self.transport.now) {
                Some(TimerKey::Session(key)) => self.with_session(key, |session| session.handle_timeout()),
                Some(TimerKey::Export(key, number)) => {
                    self.with_session(key, |session| session.handle_export_timeout(number))
                }
                None => break,
            };
        }
        timeouts::handle_holder_timeouts(&mut self.tables);
        self.run_tasks();
        self.transport.handle_timeout();
        self.handle_responder_events();
        self.handle_pool_events();
    }

    /// Applies `change` to the streams of the session of stream `id`. If it has none, those of the loopback session pass
    /// the operation to the table.
    pub fn update_stream<T>(
        &mut self,
        id: StreamId,
        change: impl FnOnce(&mut Streams<StreamOwner>, &mut StreamContext) -> T,
    ) -> T {
        let key = self.tables.streams.find_session(id).inspect(|&key| self.tables.outbox.schedule_session(key));
        let key = key.unwrap_or(SessionKey::LOOPBACK);
        let output = self.with_session(key, |session| {
            let output = session.context.with_streams(change);
            interrupt_stream(&mut session.context, id);
            output
        });
        output.expect("a session outlives its streams")
    }

    pub fn fail_stream(&mut self, id: StreamId, error: StreamError) {
        self.update_stream(id, |streams, context| streams.fail(context, id, error));
    }

    /// Stops the streams of a message that is not sent, and returns its lent gifts.
    #[cold]
    pub fn discard_message(&mut self, message: &OutgoingMessage) {
        message.streams.iter().for_each(|&stream| self.fail_stream(stream, StreamError::Stopped));
        message.lent_gifts.iter().for_each(|(_, gift)| self.tables.outbox.release_foreign_gift(gift.clone()));
    }

    /// The effects of each input are complete before the next one.
    fn drain_tasks(&mut self) {
        loop {
            while let Some(task) = self.tables.outbox.poll_task() {
                self.run_task(task);
            }
            if !self.transport.has_inputs() {
                return;
            }
            while let Some(key) = self.transport.transfers.poll_grant(self.transport.now) {
                self.tables.outbox.schedule_session(key);
            }
            let Some((channel, bytes)) = self.transport.poll_loopback() else { return };
            self.update_session(SessionKey::LOOPBACK, |session| session.handle_data(channel, bytes));
        }
    }

    fn run_task(&mut self, task: Task) {
        match task {
            Task::AdvanceReference(id) => self.advance_reference(id),
            Task::Session(key, message) if self.sessions.get(key).is_none() => self.tables.discard_message(message),
            Task::Session(key, message) => {
                _ = self.update_exports(key, |exports, context| exports.handle_message(context, message))
            }
            Task::Import(key, task) => _ = self.update_context(key, |context| imports::handle_message(context, task)),
            Task::Holder(message) => giving::handle_message(self, *message),
            Task::ConfirmSession(key) => routing::handle_confirmed_session(self, key),
            Task::AttemptRestoration(generation) => restoration::attempt_restoration(self, *generation),
            Task::WakeSession(key) => _ = self.update_session(key, |_| {}),
            Task::ExpireHandoff(id) => {
                let error = ReferenceError::handoff_timeout(self.tables.config.handoff_timeout, self.describe_peer(id));
                self.break_reference(id, error, ExecutionBound::None);
            }
            Task::BreakPromise(id, bound) => {
                self.break_reference(id, ReferenceError::PipelineFailed, bound);
                references::release_reference(&mut self.tables, id);
            }
            Task::ApplyFallback { id, fallback } => {
                let route = references::apply_fallback(&mut self.tables, id, fallback);
                if let Some(key) = restorations::transfer_restoration(&mut self.tables, id, fallback) {
                    self.update_context(key, |context| imports::expedite_import(context, id));
                }
                let Some(route) = route else { return };
                self.update_context(route.session, |context| context.imports.reassign(route.number, id));
            }
            Task::UpdateCall(id, position, update) => {
                let Some(route) = self.tables.references.get(id).and_then(|held| held.route) else { return };
                let frame = ExportFrame::UpdateCall { call: CallName { reference: route.number, position }, update };
                self.update_context(route.session, |context| {
                    context.send(&frame);
                    if matches!(update, CallUpdate::Detach | CallUpdate::RetractSkip) {
                        context.peer.require_delivery(&context.link);
                    }
                });
            }
            Task::InterruptCall(key, id) => _ = self.update_context(key, |context| interrupt_call(context, id)),
            Task::CheckQueuedTransfer(id) => {
                let Some(channels) = deadlines::list_earlier_channels(&self.tables, id) else { return };
                let find_start = |(id, is_payload)| {
                    self.update_stream(id, |streams, context| match is_payload {
                        true => streams.find_timeout_start(context, id),
                        false => streams.find_queue_progress(context, id),
                    })
                };
                let progress_at = channels.into_iter().filter_map(find_start).max();
                deadlines::check_queued_transfer(&mut self.tables, id, progress_at.unwrap_or(Time::ZERO));
            }
            Task::FailStream(id, error) => self.fail_stream(id, *error),
            Task::SetSenderTimeout(id, timeout) => {
                self.update_stream(id, |streams, context| streams.set_sender_timeout(context, id, timeout));
            }
            Task::CloseStream(id) => self.update_stream(id, |streams, context| streams.close(context, id)),
            Task::SetStreamTimeout(id, timeout) => {
                self.update_stream(id, |streams, context| streams.set_timeout(context, id, timeout));
            }
        }
    }

    /// Does whatever the reference's state now allows.
    fn advance_reference(&mut self, id: ReferenceId) {
        if !self.tables.references.contains_key(id) {
            return;
        }
        truncation::refuse_calls_behind_break(&mut self.tables, id);
        let reference = &self.tables.references[id];
        // No timer runs after the node has closed, so nothing may be left to one.
        let is_closed = self.tables.phase == Phase::Closed;
        if is_closed && delivery::has_sent_pipeline(&self.tables, id) {
            // A release would discard those calls. The end of the session, which follows, breaks the reference.
            return;
        } else if is_closed && (reference.error().is_none() || reference.calls.sent().next().is_some()) {
            return self.break_reference(
                id,
                ReferenceError::Session(SessionError::LocalShutdown),
                ExecutionBound::None,
            );
        } else if is_closed && matches!(reference.state, State::Failing(_)) {
            return references::fail_reference(
                &mut self.tables,
                id,
                ReferenceError::Session(SessionError::LocalShutdown),
                Time::MAX,
            );
        } else if reference.needs_presentation() {
            routing::present_capability(self, id);
        }
        while let Some(key) = self.tables.references[id].route.map(|route| route.session)
            && let Some(gifts) = self.update_context(key, |context| imports::send_calls(context, id)).flatten()
        {
            let offers = giving::create_offers(self, key, gifts, false);
            self.update_session(key, |ActiveSession { exports, context, .. }| {
                let rights = Rights::default();
                let descriptors = offers.into_iter().map(|offer| exports.describe(context, offer, &rights)).collect();
                imports::send_next_call(context, id, descriptors)
            });
        }
        giving::resolve_deferred_gifts(self, id);
        if !self.tables.recalls.is_empty() {
            imports::advance_recall(&mut self.tables, id);
        }
        if self.tables.references[id].is_restoring {
            restorations::limit_deferred_gifts(&mut self.tables, id);
            let reference = &self.tables.references[id];
            if reference.calls.first_unsent().is_some() || reference.gift_count > 0 {
                restorations::expedite_restoration(&mut self.tables, id);
            }
        }
        if let Some(error) = truncation::find_completed_truncation(&self.tables, id) {
            self.break_reference(id, error, ExecutionBound::None);
        }
        capacity::wake_reference_waiter(&mut self.tables, id);
        references::remove_if_unused(&mut self.tables, id);
    }

    #[cold]
    fn break_reference(&mut self, id: ReferenceId, error: ReferenceError, bound: ExecutionBound) {
        references::end_speculation(&mut self.tables, id);
        let reference = &self.tables.references[id];
        let Some(route) = reference.route else {
            let is_unknown = reference.is_promise() && bound == ExecutionBound::None;
            return references::fail_reference(
                &mut self.tables,
                id,
                error,
                if is_unknown { Time::MAX } else { Time::ZERO },
            );
        };
        self.update_context(route.session, |context| imports::fail_import(context, id, error, bound));
    }

    /// Describes the node that an unconfirmed reference waits for.
    #[cold]
    fn describe_peer(&self, id: ReferenceId) -> PeerDescription {
        let reference = &self.tables.references[id];
        match (reference.capability(), self.sessions.get(reference.peer)) {
            (Some(capability), _) => PeerDescription::new(capability.host(), capability.addresses().to_vec()),
            (None, Some(session)) => {
                let advertised = session.peer.info().map(|info| &info.addresses);
                let addresses = session.peer.dial.as_ref().map(|dial| &dial.addresses).or(advertised);
                PeerDescription::new(session.peer.node_id, addresses.cloned().unwrap_or_default())
            }
            (None, None) => PeerDescription::new(self.tables.node.id, Vec::<crate::Address>::new()),
        }
    }
}
