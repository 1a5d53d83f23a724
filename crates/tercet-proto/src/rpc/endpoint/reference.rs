//! The driver's operations on a reference.

use std::sync::Arc;
use std::task::Poll;

use crate::io::SessionKey;
use crate::memory::Category::OutgoingCalls;
use crate::memory::Pool;
use crate::rpc::event::check_message;
use crate::rpc::frame::{MAX_METADATA_BYTES, MAX_METHOD_NAME_BYTES};
use crate::rpc::holder::State;
use crate::rpc::holder::operations::{calls, capacity, references, restorations, truncation};
use crate::rpc::ids::Refusal;
use crate::rpc::message::{MAX_ATTACHMENTS, PREREQUISITE_BYTES, compute_charge};
use crate::rpc::partition::Partition;
use crate::rpc::session::{find_interruption, imports};
use crate::rpc::tables::Task;
use crate::*;

/// A peer's unsent calls up to this size are charged only by its next bookkeeping, by which most have been sent.
const MAX_UNCHARGED_BYTES: usize = 64 * crate::config::KIB;

/// The operations on one reference that this node holds.
pub struct ReferenceHandle<'a> {
    pub(super) partition: &'a mut Partition,
    pub(super) id: ReferenceId,
}

impl<'a> ReferenceHandle<'a> {
    /// Gives a call the next position on the reference; exactly one [`Event::CallEnded`] follows. A refused call takes no
    /// position.
    ///
    /// With `returns_reference`, also returns a pipelined reference. The first reference of the result is then another
    /// handle to the same ID.
    pub fn start_call(&mut self, call: OutgoingCall) -> Result<(CallId, Option<ReferenceId>), RejectReason> {
        // A reference sends all of its calls at once, so this one could overtake those of the promise.
        if self.partition.tables.recalls.unannounced_promise.take_if(|promise| *promise != self.id).is_some() {
            while self.partition.run_next_task() {}
        }
        self.partition.limit_queued_references();
        let charge = self.admit_call(&call).inspect_err(|_| {
            self.partition.tables.calls.counters.calls_not_executed += 1;
            self.partition.discard_message(&call.message);
        })?;
        let ids = calls::insert_call(&mut self.partition.tables, self.id, call, charge);
        let peer = self.partition.tables.references[self.id].peer;
        let Partition { sessions, tables, .. } = self.partition;
        if sessions.get(peer).is_some_and(|session| tables.now < session.peer.interrupted_until) {
            tables.outbox.push(Task::InterruptCall(peer, ids.0));
        }
        if let byte_count @ MAX_UNCHARGED_BYTES.. = self.partition.tables.budgets.usage(peer).unsent_bytes {
            self.partition.update_session(peer, |session| {
                let reserved_bytes = session.dispatcher.throttle.reserved_bytes();
                session.context.peer.account.set(OutgoingCalls, byte_count + reserved_bytes);
            });
        }
        Ok(ids)
    }

    /// Ready once a call of up to half of `max_buffered_bytes_per_peer` is within that limit, the node has memory, and the
    /// host is not overloaded by this node's detached calls.
    /// It is also ready for a silent host whose gift waits for a handler of this node.
    pub fn poll_capacity(&mut self) -> Poll<()> {
        let peer = self.partition.tables.references[self.id].peer;
        if self.partition.with_session(peer, |session| find_interruption(&session.context)).flatten().is_some() {
            return Poll::Ready(());
        }
        let has_memory = self.check_memory(peer, 0).is_ok();
        if capacity::poll_capacity(&mut self.partition.tables, self.id, has_memory) {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    /// Gives up one handle. Calls that were made on the reference are still delivered.
    pub fn release(&mut self) {
        self.partition.limit_queued_references();
        references::release_reference(&mut self.partition.tables, self.id);
    }

    /// Returns the source of the reference's gifts, unless this node hosts the object. It pays from the second gift on.
    pub fn open_gift_source(&mut self) -> Option<Arc<GiftSource>> {
        let (partition, reference) =
            (self.partition.tables.outbox.partition, &mut self.partition.tables.references[self.id]);
        let create_source = || Arc::new(GiftSource::new(partition));
        (!reference.is_local()).then(|| reference.gift_source.get_or_insert_with(create_source).clone())
    }

    /// Checks that the host accepts gifts with `classes`. A reference that is not confirmed passes.
    pub fn check_classes(&mut self, classes: &GiftClasses) -> Result<(), ReferenceError> {
        let (reference, table) = (&self.partition.tables.references[self.id], &self.partition.tables.node.classes);
        let Some(route) = reference.route.filter(|_| reference.is_confirmed() && !reference.is_restoring) else {
            return Ok(());
        };
        if reference.is_local() {
            return classes.resolve(table).map(drop);
        }
        self.partition
            .with_session(route.session, |session| imports::check_classes(&session.context, classes))
            .unwrap_or(Ok(()))
    }

    /// Starts the handoff of a lazy gift.
    pub fn activate(&mut self) {
        references::activate_reference(&mut self.partition.tables, self.id);
    }

    /// Returns whether the host has confirmed the reference, or why it is broken.
    pub fn poll_ready(&self) -> Poll<Result<(), ReferenceError>> {
        self.partition.tables.references[self.id].poll_ready()
    }

    /// Pending while a certificate waits for a restoration or a reading of the host's clock. [`Event::ReferenceChanged`] follows.
    pub fn poll_host_clock(&mut self) -> Poll<()> {
        restorations::expedite_restoration(&mut self.partition.tables, self.id);
        let reference = &self.partition.tables.references[self.id];
        let is_waiting = reference.awaits_host_clock || reference.is_restoring || reference.import.withholds_gifts;
        if is_waiting && reference.error().is_none() { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Restores a restoring reference before the idle ones, as a call would.
    pub fn expedite_restoration(&mut self) {
        if self.partition.tables.references[self.id].is_restoring {
            restorations::expedite_restoration(&mut self.partition.tables, self.id);
        }
    }

    /// Pending while the reference is restoring, and nothing has failed since its host's planned stop or its successor's
    /// handshake. [`Event::ReferenceChanged`] follows.
    pub fn poll_successor(&mut self) -> Poll<()> {
        if self.watch_state() != ReferenceState::Restoring || self.has_refused_restoration() {
            return Poll::Ready(());
        }
        let Partition { sessions, tables, .. } = &self.partition;
        let reference = &tables.references[self.id];
        let is_expected = match sessions.get(reference.peer).filter(|session| !session.peer.is_ended()) {
            Some(session) => session.imports.host_state() != ReferenceState::Suspect,
            None => reference.token.as_ref().is_some_and(|token| tables.restorations.expects_successor(token)),
        };
        if is_expected { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Whether the reference is restoring, and a successor has had no room for it or has failed to load its object.
    /// [`Event::ReferenceChanged`] follows such a refusal.
    pub fn has_refused_restoration(&self) -> bool {
        let reference = &self.partition.tables.references[self.id];
        reference.is_restoring && reference.token.as_ref().is_some_and(|token| token.first_failure.is_some())
    }

    /// While set, a draining host waits for further calls on the reference, for up to `handoff_timeout`.
    pub fn set_drain_delay(&mut self, is_enabled: bool) {
        let tables = &mut self.partition.tables;
        tables.references[self.id].delays_drain = is_enabled;
        tables.outbox.schedule_session(tables.references[self.id].peer);
    }

    /// Returns the reference's state. [`Event::ReferenceChanged`] follows its next change.
    pub fn watch_state(&mut self) -> ReferenceState {
        let reference = &mut self.partition.tables.references[self.id];
        reference.is_watched = true;
        match (reference.poll_ready(), self.partition.sessions.get(reference.peer)) {
            (Poll::Ready(Ok(())), _) if reference.is_restoring => ReferenceState::Restoring,
            (Poll::Ready(Ok(())), Some(session)) => session.imports.host_state(),
            (Poll::Ready(Err(error)), _)
                if matches!(reference.state, State::Failed(_)) && !reference.relies_on_clock =>
            {
                ReferenceState::Failed(error)
            }
            (Poll::Ready(Err(error)), _) => ReferenceState::Broken(error),
            _ => ReferenceState::Pending,
        }
    }

    /// Whether the handoff has ended without a confirmation, and no call starts any more unless a clock has stopped.
    pub fn has_failed_handoff(&self) -> bool {
        matches!(self.partition.tables.references[self.id].state, State::Failed(_))
    }

    /// Returns where the time of the handoff went, or has gone so far.
    pub fn compute_timings(&self) -> Timings {
        self.partition.tables.references[self.id].clock.compute_timings(self.partition.tables.now)
    }

    /// Requests [`Event::HandoffEnded`], or returns the timings of a handoff that has ended. The event also follows if
    /// the reference is released first.
    pub fn watch_timings(&mut self) -> Option<Timings> {
        let reference = &mut self.partition.tables.references[self.id];
        reference.is_timed = !reference.clock.has_ended();
        reference.clock.has_ended().then(|| self.compute_timings())
    }

    /// Returns the object's identity, which a placeholder, a lookup or a promise learns only later.
    pub fn object_id(&self) -> Option<ObjectId> {
        self.partition.tables.references[self.id].object
    }

    /// Returns [`ObjectOptions::interface`], for a reference that was obtained through a URI.
    pub fn interface(self) -> Option<&'a str> {
        self.partition.tables.references[self.id].interface.as_deref()
    }

    /// Returns the node that calls on the reference are sent to now, if there is one.
    pub fn callee_id(&self) -> Option<NodeId> {
        Some(self.partition.sessions.get(self.partition.tables.references[self.id].route?.session)?.peer.node_id)
    }

    /// Identifies the process that calls on the reference are sent to now. A restoration changes it, unlike the object's ID.
    pub fn callee_incarnation(&self) -> Option<[u8; 8]> {
        let session = self.partition.sessions.get(self.partition.tables.references[self.id].route?.session)?;
        session.peer.info().map(|info| info.incarnation.0)
    }

    /// Declares that a call on the reference was refused before it took a position. Gifts of the reference fail until
    /// [`ReferenceHandle::end_refusal`].
    pub fn start_refusal(&mut self) -> Refusal {
        self.partition.tables.references[self.id].withdraw_gift_source();
        let list = &mut self.partition.tables.references[self.id].calls;
        list.unread_drop_count += 1;
        Refusal(list.next_position)
    }

    /// Declares that the program has read such a refusal, or else has discarded it, which breaks the reference from
    /// the refused call on.
    pub fn end_refusal(&mut self, Refusal(position): Refusal, is_read: bool) {
        match self.partition.tables.references.get_mut(self.id) {
            Some(reference) if is_read => reference.calls.unread_drop_count -= 1,
            _ => truncation::truncate_reference(
                &mut self.partition.tables,
                self.id,
                position,
                ReferenceError::CallDropped,
            ),
        }
    }

    /// Checks a call against the limits of a message, the peer and the node, and returns its charge.
    fn admit_call(&self, call: &OutgoingCall) -> Result<usize, RejectReason> {
        let OutgoingCall { method, metadata, message, prerequisites, .. } = call;
        let (tables, reference) = (&self.partition.tables, &self.partition.tables.references[self.id]);
        if let Some(error) = reference.find_refusal() {
            return Err(RejectReason::BrokenReference(error.clone()));
        }
        if prerequisites.iter().any(Prerequisite::is_dropped) {
            return Err(RejectReason::PrerequisiteDropped);
        }
        Limit::MethodNameBytes.check(method.len(), MAX_METHOD_NAME_BYTES)?;
        Limit::MetadataBytes.check(metadata.len(), MAX_METADATA_BYTES)?;
        let byte_count =
            method.len() + metadata.len() + message.payload.len() + prerequisites.len() * PREREQUISITE_BYTES;
        Limit::Attachments.check(message.count_gifts() + prerequisites.len(), MAX_ATTACHMENTS)?;
        check_message(message, &tables.config)?;
        let charge = compute_charge(byte_count, message.count_gifts(), message.streams.len());
        // The `Call` behind a pipeline is usually dropped, so its refusal would break the reference.
        if let Some(delay) = capacity::find_overload(tables, self.id)
            && !reference.polls_capacity
            && !call.returns_reference
        {
            return Err(RejectReason::Throttled { delay });
        }
        tables.budgets.check_call(&tables.config, reference, charge)?;
        self.check_memory(reference.peer, charge)?;
        Ok(charge)
    }

    /// Checks that the node has memory for `byte_count` more bytes of calls that wait for `peer`.
    #[inline]
    fn check_memory(&self, peer: SessionKey, byte_count: usize) -> Result<(), LimitError> {
        if self.partition.tables.budgets.usage(peer).unsent_bytes + byte_count <= MAX_UNCHARGED_BYTES {
            return Ok(());
        }
        self.partition
            .sessions
            .get(peer)
            .map_or(Ok(()), |session| session.peer.account.check_pool(Pool::Outgoing, byte_count))
    }
}
