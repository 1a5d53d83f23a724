//! The queues through which a table affects other tables, the application and other partitions.

use std::collections::VecDeque;
use std::sync::Arc;

use slotmap::{Key, SecondaryMap};

use super::message::{ExportMessage, HolderMessage, PartitionMessage, SessionMessage, Task};
use crate::io::{SessionKey, select_accepting_partition};
use crate::rpc::holder::Offer;
use crate::rpc::ids::{ExportAddress, SessionAddress};
use crate::rpc::node::Target;
use crate::rpc::rights::Revocation;
use crate::{Event, ForeignGift, NodeId, ReferenceError, ReferenceId, StreamError, StreamId};

#[derive(Default)]
pub(in crate::rpc) struct Outbox {
    pub partition: u8,
    pub partition_count: u8,
    tasks: VecDeque<Task>,
    local_messages: VecDeque<Task>,
    pub remote_messages: VecDeque<(usize, PartitionMessage)>,
    pub references: UniqueQueue<ReferenceId>,
    pub sessions: UniqueQueue<SessionKey>,
    pub events: VecDeque<Event>,
}

impl Outbox {
    pub(in crate::rpc) fn new(partition: u8, partition_count: u8) -> Self {
        Self { partition, partition_count, ..Self::default() }
    }

    pub fn create_address(&self, key: SessionKey) -> SessionAddress {
        SessionAddress { partition: self.partition, key }
    }

    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub fn push(&mut self, task: Task) {
        self.tasks.push_back(task);
    }

    /// Lets the reference send whatever its state now allows.
    pub fn schedule_reference(&mut self, id: ReferenceId) {
        self.references.push(id);
    }

    /// Requests the session's bookkeeping.
    pub fn schedule_session(&mut self, key: SessionKey) {
        self.sessions.push(key);
    }

    pub fn post(&mut self, session: SessionAddress, message: SessionMessage) {
        self.send(session.partition, Task::Session(session.key, message));
    }

    pub fn post_to_export(&mut self, export: ExportAddress, message: ExportMessage) {
        self.post(export.session, SessionMessage::Export(export.number, message));
    }

    /// Refuses a gift whose certificate, if it has one, was consumed.
    pub fn refuse_fork(&mut self, fork: ExportAddress, error: ReferenceError) {
        self.post_to_export(fork, ExportMessage::Refuse { error: Box::new(error), is_proof: true });
    }

    pub fn acknowledge_revocation(&mut self, revocation: Arc<Revocation>) {
        if let Some(Revocation { issuer, revoker, .. }) = Arc::into_inner(revocation).filter(Revocation::may_confirm) {
            self.post(issuer, SessionMessage::Revoked(revoker));
        }
    }

    pub fn post_to_holder(&mut self, partition: u8, message: HolderMessage) {
        self.send(partition, Task::Holder(Box::new(message)));
    }

    /// Posts to the partition that accepts the sessions of `peer`.
    pub fn post_to_acceptor(&mut self, peer: NodeId, message: HolderMessage) {
        self.post_to_holder(select_accepting_partition(peer, self.partition_count), message);
    }

    pub fn broadcast(&mut self, create_message: impl Fn() -> HolderMessage) {
        (0..self.partition_count).for_each(|partition| self.post_to_holder(partition, create_message()));
    }

    pub fn release_foreign_gift(&mut self, gift: ForeignGift) {
        self.post_to_holder(gift.partition, HolderMessage::ReleaseGift(gift.gift));
    }

    pub fn fail_stream(&mut self, id: StreamId, error: StreamError) {
        self.push(Task::FailStream(id, Box::new(error)));
    }

    pub(in crate::rpc) fn has_work(&self) -> bool {
        self.tasks.len() + self.local_messages.len() + self.references.order.len() > 0
    }

    /// Whether anything waits to be polled, other than messages for other partitions.
    pub(in crate::rpc) fn is_pending(&self) -> bool {
        self.has_work() || self.sessions.order.len() + self.events.len() > 0
    }

    /// References come last, so that they see the effects that were queued before them.
    #[inline]
    pub(in crate::rpc) fn poll_task(&mut self) -> Option<Task> {
        let task = self.tasks.pop_front().or_else(|| self.local_messages.pop_front());
        task.or_else(|| self.references.pop().map(Task::AdvanceReference))
    }

    pub fn send(&mut self, partition: u8, message: Task) {
        if partition == self.partition {
            self.local_messages.push_back(message);
        } else {
            self.remote_messages.push_back((partition.into(), PartitionMessage(message)));
        }
    }

    pub fn discard_offer(&mut self, offer: Offer) {
        if let Offer::Fork { gift, .. } | Offer::Deferred { gift, .. } = offer {
            self.release_foreign_gift(*gift);
        }
    }

    /// Releases the gift of a publication that was removed, or repeats the lookups.
    pub fn release_target(&mut self, target: Target) {
        match target {
            Target::Gift(gift) => self.release_foreign_gift(gift),
            Target::Awaited { lookups, .. } => {
                for (id, fork) in lookups {
                    self.post_to_holder(self.partition, HolderMessage::Lookup(id, fork));
                }
            }
            Target::Stopped => {}
        }
    }
}

/// A FIFO queue that holds each key at most once.
#[derive(Default)]
pub(in crate::rpc) struct UniqueQueue<K: Key> {
    order: VecDeque<K>,
    members: SecondaryMap<K, ()>,
    /// The key of the latest push, which most pushes repeat. It is null after a pop.
    latest: K,
}

impl<K: Key> UniqueQueue<K> {
    #[inline]
    fn push(&mut self, key: K) {
        if self.latest != key {
            self.insert(key);
        }
    }

    #[inline(never)]
    fn insert(&mut self, key: K) {
        self.latest = key;
        if self.members.insert(key, ()).is_none() {
            self.order.push_back(key);
        }
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn contains(&self, key: K) -> bool {
        self.members.contains_key(key)
    }

    pub fn pop(&mut self) -> Option<K> {
        let key = self.order.pop_front()?;
        self.members.remove(key);
        self.latest = K::null();
        Some(key)
    }
}
