//! The driver's operations on a reference.

use std::task::Poll;

use crate::io::SessionKey;
use crate::rpc::holder::State;
use crate::rpc::partition::{Partition, Tables, Task};
use crate::*;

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
    pub fn start_call(&mut self, mut call: OutgoingCall) -> Result<(CallId, Option<ReferenceId>), RejectReason> {
        let peer = self.partition.tables.references[self.id].peer;
        let charge = self.admit_call(peer, &call).inspect_err(|_| {
            self.partition.tables.calls.counts.not_executed += 1;
            call.message.streams.iter().for_each(|&stream| self.partition.fail_stream(stream, StreamError::Stopped));
        })?;
        // Fences are taken first, so that they exclude the call that carries them.
        let gifts = self.partition.tables.attach_message(&mut call.message);
        let Tables { references, calls, outbox, .. } = &mut self.partition.tables;
        references.activate(outbox, self.id);
        let promise = call
            .returns_reference
            .then(|| references.create(peer, State::Promised))
            .inspect(|&promise| references.retain(promise));
        let id = calls.insert(outbox, (self.id, peer), call, charge, gifts, promise);
        self.partition.charge_outgoing_calls(peer);
        Ok((id, promise))
    }

    /// Ready once a call of up to half of `max_buffered_bytes_per_peer` is within that limit, and the node has memory.
    pub fn poll_capacity(&mut self) -> Poll<()> {
        let peer = self.partition.tables.references[self.id].peer;
        let (has_memory, tables) = (self.partition.check_memory(peer, 0).is_ok(), &mut self.partition.tables);
        if tables.calls.poll_capacity(tables.outbox.config(), self.id, peer, has_memory) {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    /// Gives up one handle. Calls that were made on the reference are still delivered.
    pub fn release(&mut self) {
        self.partition.tables.references.release(&mut self.partition.tables.outbox, self.id);
    }

    /// Starts the handoff of a lazy gift.
    pub fn activate(&mut self) {
        self.partition.tables.references.activate(&mut self.partition.tables.outbox, self.id);
    }

    /// Returns whether the host has confirmed the reference, or why it is broken.
    pub fn poll_ready(&self) -> Poll<Result<(), ReferenceError>> {
        self.partition.tables.references[self.id].poll_ready()
    }

    /// Returns the reference's state. [`Event::ReferenceChanged`] follows its next change.
    pub fn watch_state(&mut self) -> ReferenceState {
        let state = self.partition.tables.references.watch(self.id);
        let session = self.partition.sessions.get(self.partition.tables.references[self.id].peer);
        session.filter(|_| state == ReferenceState::Healthy).map_or(state, |session| session.imports.host_state())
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
        Some(self.partition.sessions.get(self.partition.tables.references[self.id].route?.session)?.peer.node_id())
    }

    /// Declares that a call on the reference was refused before it took a position. Gifts of the reference fail until
    /// [`ReferenceHandle::end_refusal`].
    pub fn start_refusal(&mut self) {
        self.partition.tables.calls.add_unread_drop(self.id);
    }

    /// Declares that the program has read such a refusal, or else has discarded it, which breaks the reference.
    pub fn end_refusal(&mut self, is_read: bool) {
        match is_read {
            true => self.partition.tables.calls.remove_unread_drop(self.id),
            false => {
                self.partition.tables.outbox.push(Task::BreakReference(self.id, Box::new(ReferenceError::CallDropped)))
            }
        }
    }

    fn admit_call(&self, peer: SessionKey, call: &OutgoingCall) -> Result<usize, RejectReason> {
        let Tables { references, calls, outbox, .. } = &self.partition.tables;
        if let Some(error) = references[self.id].error() {
            return Err(RejectReason::BrokenReference(error.clone()));
        }
        let charge = calls.admit(outbox.config(), self.id, peer, call)?;
        self.partition.check_memory(peer, charge)?;
        Ok(charge)
    }
}
