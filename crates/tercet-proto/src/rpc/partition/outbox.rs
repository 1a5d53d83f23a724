//! The queues through which a table affects other tables, the application and other partitions.

use std::collections::VecDeque;
use std::sync::Arc;

use slotmap::{Key, SecondaryMap};

use super::{ExportMessage, HolderMessage, PartitionMessage, SessionMessage, Task};
use crate::io::SessionKey;
use crate::rpc::holder::FencedGift;
use crate::rpc::ids::{ExportAddress, SessionAddress};
use crate::time::TimerSet;
use crate::{CallId, Config, Event, ForeignGift, IncomingMessage, ReferenceId, RevokerId, StreamError, StreamId, Time};

#[derive(Default)]
pub(in crate::rpc) struct Outbox {
    now: Time,
    config: Arc<Config>,
    partition: u8,
    partition_count: u8,
    tasks: VecDeque<Task>,
    local_messages: VecDeque<Task>,
    remote_messages: VecDeque<(usize, PartitionMessage)>,
    references: UniqueQueue<ReferenceId>,
    sessions: UniqueQueue<SessionKey>,
    events: VecDeque<Event>,
    timers: TimerSet<HolderTimer>,
}

/// The owner of a timeout that the application awaits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rpc) enum HolderTimer {
    Reference(ReferenceId),
    Revoker(RevokerId),
    Call(CallId),
}

impl Outbox {
    pub(super) fn new(now: Time, config: Arc<Config>, partition: u8, partition_count: u8) -> Self {
        Self { now, config, partition, partition_count, ..Self::default() }
    }

    #[inline]
    pub fn now(&self) -> Time {
        self.now
    }

    #[inline]
    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn partition(&self) -> u8 {
        self.partition
    }

    pub fn create_address(&self, key: SessionKey) -> SessionAddress {
        SessionAddress { partition: self.partition, key }
    }

    #[inline]
    pub fn emit(&mut self, event: Event) {
        self.events.push_back(event);
    }

    #[inline]
    pub fn timers(&mut self) -> &mut TimerSet<HolderTimer> {
        &mut self.timers
    }

    pub fn push(&mut self, task: Task) {
        self.tasks.push_back(task);
    }

    /// Lets the reference send whatever its state now allows.
    #[inline]
    pub fn schedule_reference(&mut self, id: ReferenceId) {
        self.references.push(id);
    }

    pub fn is_scheduled(&self, id: ReferenceId) -> bool {
        self.references.members.contains_key(id)
    }

    /// Requests the session's bookkeeping.
    #[inline]
    pub fn schedule_session(&mut self, key: SessionKey) {
        self.sessions.push(key);
    }

    pub fn post(&mut self, session: SessionAddress, message: SessionMessage) {
        self.send(session.partition, Task::Session(session.key, message));
    }

    pub fn post_local(&mut self, key: SessionKey, message: SessionMessage) {
        self.post(self.create_address(key), message);
    }

    pub fn post_to_export(&mut self, export: ExportAddress, message: ExportMessage) {
        self.post(export.session, SessionMessage::Export(export.number, message));
    }

    pub fn post_to_holder(&mut self, partition: u8, message: HolderMessage) {
        self.send(partition, Task::Holder(Box::new(message)));
    }

    pub fn broadcast(&mut self, create_message: impl Fn() -> HolderMessage) {
        (0..self.partition_count).for_each(|partition| self.post_to_holder(partition, create_message()));
    }

    pub fn release_gift(&mut self, gift: FencedGift) {
        self.post_to_holder(self.partition, HolderMessage::ReleaseGift(gift));
    }

    pub fn release_foreign_gift(&mut self, gift: ForeignGift) {
        self.post_to_holder(gift.partition, HolderMessage::ReleaseGift(gift.gift));
    }

    pub fn fail_stream(&mut self, id: StreamId, error: StreamError) {
        self.push(Task::FailStream(id, Box::new(error)));
    }

    /// Releases the references and streams of a message that the application will not see.
    pub fn discard_message(&mut self, message: IncomingMessage) {
        self.tasks.extend(message.references.into_iter().map(Task::ReleaseReference));
        self.tasks.extend(message.streams.into_iter().map(Task::CloseStream));
    }

    pub fn poll_remote_message(&mut self) -> Option<(usize, PartitionMessage)> {
        self.remote_messages.pop_front()
    }

    pub(super) fn set_time(&mut self, now: Time) {
        self.now = self.now.max(now);
    }

    #[inline]
    pub(super) fn has_work(&self) -> bool {
        self.tasks.len() + self.local_messages.len() + self.references.order.len() > 0
    }

    /// Whether anything waits to be polled, other than messages for other partitions.
    pub(super) fn is_pending(&self) -> bool {
        self.has_work() || self.sessions.order.len() + self.events.len() > 0
    }

    /// References come last, so that they see the effects that were queued before them.
    #[inline]
    pub(super) fn poll_task(&mut self) -> Option<Task> {
        let task = self.tasks.pop_front().or_else(|| self.local_messages.pop_front());
        task.or_else(|| self.references.pop().map(Task::AdvanceReference))
    }

    #[inline]
    pub fn poll_session(&mut self) -> Option<SessionKey> {
        self.sessions.pop()
    }

    pub(super) fn is_session_scheduled(&self, key: SessionKey) -> bool {
        self.sessions.members.contains_key(key)
    }

    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    pub fn send(&mut self, partition: u8, message: Task) {
        if partition == self.partition {
            self.local_messages.push_back(message);
        } else {
            self.remote_messages.push_back((partition.into(), PartitionMessage(message)));
        }
    }
}

/// A FIFO queue that holds each key at most once.
#[derive(Default)]
struct UniqueQueue<K: Key> {
    order: VecDeque<K>,
    members: SecondaryMap<K, ()>,
}

impl<K: Key> UniqueQueue<K> {
    #[inline(never)]
    fn push(&mut self, key: K) {
        if self.order.back() != Some(&key) && self.members.insert(key, ()).is_none() {
            self.order.push_back(key);
        }
    }

    #[inline]
    fn pop(&mut self) -> Option<K> {
        self.order.pop_front().inspect(|&key| _ = self.members.remove(key))
    }
}
