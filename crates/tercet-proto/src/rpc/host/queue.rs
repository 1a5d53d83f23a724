//! The life of a call queue, which is the host's side of one reference, and of the object behind it.

use std::collections::{BTreeSet, VecDeque};

use super::request::{QueuedCall, RunningCall};
use super::rights::{Revocable, Rights};
use crate::lazy_box::LazyBox;
use crate::rpc::dispatch::Violation;
use crate::rpc::frame::{Frame, IssuedCertificates};
use crate::rpc::holder::reference::Status;
use crate::rpc::ids::{QueueId, ReferenceNumber};
use crate::rpc::quota::{AccountId, Resource};
use crate::rpc::wait_queue::WaitPosition;
use crate::rpc::{Endpoint, Task, TimerKey};
use crate::time::Timer;
use crate::{Event, Limit, LimitError, ObjectKey, ReferenceError, ReferenceId, SessionId, StreamError, Time};

pub(in crate::rpc) struct Object {
    pub number: u64,
    pub queue_count: usize,
}

pub(in crate::rpc) struct Queue {
    /// The holder's session.
    pub session: SessionId,
    pub number: ReferenceNumber,
    pub state: State,
    pub object: Option<ObjectKey>,
    pub rights: Rights,
    /// `None` for this node's own references, which have no limit.
    pub account: Option<AccountId>,

    /// The giver's queue and the fence, until this queue opens.
    pub parent: Option<(QueueId, u64)>,
    /// Gifts of this reference, by fence.
    pub unconfirmed_forks: LazyBox<BTreeSet<(u64, QueueId)>>,
    pub unopened_forks: LazyBox<BTreeSet<(u64, QueueId)>>,

    /// The number of `Call` frames, including refused ones.
    pub received_count: u64,
    pub(super) calls: VecDeque<QueuedCall>,
    /// The positions of the calls whose payload is still arriving.
    pub incomplete_positions: LazyBox<BTreeSet<u64>>,
    pub(super) running_calls: VecDeque<RunningCall>,
    /// The position of the running call that holds up later ones.
    pub blocking_position: Option<u64>,

    /// Present once the holder has released the reference or its session has ended.
    pub release: Option<IssuedCertificates>,
    pub redeemed_count: u64,
    /// References in its replies that are still placeholders, and will inherit its rights.
    pub pending_gift_count: u32,
    pub throttle_position: WaitPosition,
    is_scheduled: bool,
    timer: Timer,
}

pub(in crate::rpc) enum State {
    /// Holds pipelined calls until the call that returns its object has finished.
    Promised,
    Unconfirmed {
        deadline: Time,
    },
    Confirmed,
    Open,
    Broken(Box<ReferenceError>),
}

impl Queue {
    pub fn check_unbroken(&self) -> Result<(), ReferenceError> {
        if let State::Broken(error) = &self.state { Err((**error).clone()) } else { Ok(()) }
    }

    pub fn count_arrived_calls(&self) -> u64 {
        self.incomplete_positions.first().copied().unwrap_or(self.received_count)
    }

    pub fn count_started_calls(&self) -> u64 {
        self.calls.front().map_or(self.received_count, |call| call.running.position)
    }

    /// Counts the calls that no longer hold up later ones.
    pub fn count_run_calls(&self) -> u64 {
        self.blocking_position.unwrap_or_else(|| self.count_started_calls())
    }

    fn has_forks(&self) -> bool {
        !(self.unconfirmed_forks.is_empty() && self.unopened_forks.is_empty())
    }
}

impl Endpoint {
    /// Registers an object and returns its first reference. [`Event::ObjectReleased`] ends its life.
    pub fn create_object(&mut self) -> (ObjectKey, ReferenceId) {
        self.object_count += 1;
        let object = self.objects.insert(Object { number: self.object_count, queue_count: 1 });
        let reference = self.create_reference();
        let number = self.add_route(reference, SessionId::LOOPBACK, None);
        self.set_object(reference, SessionId::LOOPBACK, self.object_count);
        self.references[reference].status = Status::Open;
        let queue = self.insert_queue(SessionId::LOOPBACK, number, None);
        (self.queues[queue].state, self.queues[queue].object) = (State::Open, Some(object));
        (object, reference)
    }

    pub(super) fn claim_holder_number(&mut self, session: SessionId, number: ReferenceNumber) -> Result<(), Violation> {
        let previous = std::mem::replace(&mut self.peers[session].hosted.highest_holder_number, number.0);
        if number.0 > previous && number.0.is_multiple_of(2) {
            Ok(())
        } else {
            Err(Violation("reference number is not new"))
        }
    }

    /// Creates a queue without an object, within the limits. `giver` is the account of its giver.
    pub(super) fn create_queue(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        giver: Option<AccountId>,
    ) -> Result<QueueId, LimitError> {
        if session == SessionId::LOOPBACK {
            return Ok(self.insert_queue(session, number, None));
        }
        let peer = &self.peers[session];
        Limit::ReferencesPerPeer.check(peer.hosted.queues.len() + 1, self.config.max_references_per_peer)?;
        let account = self.quotas.open_account(giver.or(peer.account), peer.node_id);
        let admission = self.quotas.check(Some(account), Resource::References, 1);
        admission
            .and_then(|()| self.assign_account(session, account))
            .inspect_err(|_| self.quotas.close_account(Some(account)))?;
        self.quotas.update(Some(account), Resource::References, 0, 1);
        Ok(self.insert_queue(session, number, Some(account)))
    }

    fn insert_queue(&mut self, session: SessionId, number: ReferenceNumber, account: Option<AccountId>) -> QueueId {
        let id = self.queues.insert(Box::new(Queue {
            session,
            number,
            state: State::Promised,
            object: None,
            rights: Rights::default(),
            account,
            parent: None,
            unconfirmed_forks: LazyBox::default(),
            unopened_forks: LazyBox::default(),
            received_count: 0,
            calls: VecDeque::new(),
            incomplete_positions: LazyBox::default(),
            running_calls: VecDeque::new(),
            blocking_position: None,
            release: None,
            redeemed_count: 0,
            pending_gift_count: 0,
            throttle_position: WaitPosition::default(),
            is_scheduled: false,
            timer: Timer::default(),
        }));
        let table = &mut self.peers[session].hosted;
        table.queues.insert(number, id);
        table.unreleased_count += 1;
        id
    }

    pub(super) fn find_queue(&self, session: SessionId, number: ReferenceNumber) -> Option<QueueId> {
        self.peers[session].hosted.queues.get(&number).copied().filter(|&id| self.queues[id].release.is_none())
    }

    pub(in crate::rpc) fn handle_release(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        certificates: IssuedCertificates,
    ) {
        let Some(id) = self.find_queue(session, number) else { return };
        let last_expiry = certificates.last_expiry.min(self.now() + self.config.certificate_ttl);
        match self.queues[id].state {
            // The holder has given up on the handoff.
            State::Promised | State::Unconfirmed { .. } => self.discard_queue(id),
            _ => self.release_queue(id, IssuedCertificates { last_expiry, ..certificates }),
        }
    }

    /// Handles the end of the holder's session. The calls that arrived whole and in order still run.
    pub(in crate::rpc) fn abandon_queue(&mut self, id: QueueId, last_expiry: Time) {
        let arrived_count = self.queues[id].count_arrived_calls();
        self.queues[id].received_count = arrived_count;
        self.discard_calls(id, arrived_count);
        self.cancel_requests(id);
        self.release_queue(id, IssuedCertificates { count: u64::MAX, last_expiry });
    }

    /// Ends a queue without telling the holder, which has released it or learns from a reply.
    pub(in crate::rpc) fn discard_queue(&mut self, id: QueueId) {
        if self.queues.contains_key(id) {
            self.release_queue(id, IssuedCertificates::default());
            self.break_queue(id, ReferenceError::PipelineFailed);
        }
    }

    fn release_queue(&mut self, id: QueueId, certificates: IssuedCertificates) {
        let queue = &mut self.queues[id];
        if queue.release.is_none() {
            queue.release = Some(certificates);
            let session = queue.session;
            self.peers[session].hosted.unreleased_count -= 1;
            self.schedule_peer(session);
        }
        self.schedule_queue(id);
    }

    /// Stops a queue for good. Running handlers finish and reply; no other call starts.
    pub(in crate::rpc) fn break_queue(&mut self, id: QueueId, error: ReferenceError) {
        let queue = &mut self.queues[id];
        if matches!(queue.state, State::Broken(_)) {
            return;
        }
        queue.state = State::Broken(Box::new(error.clone()));
        if queue.release.is_none() {
            let (session, started_count) = (queue.session, Some(queue.count_started_calls()));
            let frame = Frame::Break { reference: queue.number, error, started_count };
            self.send_frame(session, &frame);
        }
        self.discard_calls(id, 0);
        self.stop_throttling(id);
        self.detach_fork(id);
        self.schedule_queue(id);
    }

    pub(in crate::rpc) fn schedule_queue(&mut self, id: QueueId) {
        if !std::mem::replace(&mut self.queues[id].is_scheduled, true) {
            self.tasks.push_back(Task::AdvanceQueue(id));
        }
    }

    pub(in crate::rpc) fn handle_queue_timeout(&mut self, id: QueueId) {
        self.timers.disarm(&mut self.queues[id].timer, TimerKey::Queue(id));
        self.schedule_queue(id);
    }

    /// Does whatever the queue's state and the time now allow.
    pub(in crate::rpc) fn advance_queue(&mut self, id: QueueId) {
        let now = self.now();
        let Some(queue) = self.queues.get_mut(id) else { return };
        queue.is_scheduled = false;
        match queue.state {
            State::Unconfirmed { deadline } if deadline <= now => self.break_queue(id, ReferenceError::FenceNotReached),
            _ if queue.rights.expiry <= now => self.break_queue(id, ReferenceError::GiftExpired),
            _ => self.start_next_call(id),
        }
        let mut input_deadline = None;
        if self.queues[id].has_forks() {
            self.advance_forks(id);
            input_deadline = self.fail_stalled_input(id);
        }

        let queue = &mut self.queues[id];
        let is_broken = matches!(queue.state, State::Broken(_));
        let retention = queue.release.filter(|release| queue.redeemed_count < release.count && !is_broken);
        let retention = retention.map(|release| release.last_expiry).filter(|&last_expiry| now < last_expiry);
        let fence_deadline = if let State::Unconfirmed { deadline } = queue.state { Some(deadline) } else { None };
        let expiry = Some(queue.rights.expiry).filter(|&expiry| expiry < Time::MAX && !is_broken);
        if let Some(deadline) = [input_deadline, retention, fence_deadline, expiry].into_iter().flatten().min() {
            self.timers.arm(&mut queue.timer, TimerKey::Queue(id), deadline);
        }

        if !queue.calls.is_empty() || !queue.running_calls.is_empty() || queue.has_forks() {
            return;
        }
        // An idle queue keeps no buffers.
        self.spare_calls.reclaim(&mut queue.calls);
        self.spare_running_calls.reclaim(&mut queue.running_calls);
        queue.unconfirmed_forks.free_if_empty();
        queue.unopened_forks.free_if_empty();
        queue.incomplete_positions.free_if_empty();
        if queue.release.is_some() && retention.is_none() && queue.pending_gift_count == 0 {
            self.remove_queue(id);
        } else if is_broken {
            self.release_object(id);
        }
    }

    /// A confirmed gift must not wait long behind a handler that reads a stream from a dead giver.
    /// Returns when to check again.
    fn fail_stalled_input(&mut self, id: QueueId) -> Option<Time> {
        let queue = &self.queues[id];
        let is_delaying_gifts = queue.blocking_position.is_some() && !queue.unopened_forks.is_empty();
        let call = queue.running_calls.back().filter(|call| is_delaying_gifts && !call.streams.is_empty())?;
        // A live giver answers the probes that the open stream causes.
        let timeout = (self.config.handoff_timeout / 2).max(3 * crate::transport::PROBE_INTERVAL);
        // The call may have come through a wormhole, long after the giver's last packet.
        let progress_times = call.streams.iter().filter_map(|&stream| Some(self.streams.get(stream)?.progress_at));
        let deadline = progress_times.fold(self.transport.get_last_arrival(queue.session), Time::max) + timeout;
        if self.now() < deadline {
            return Some(deadline);
        }
        call.streams.clone().into_iter().for_each(|stream| self.fail_stream(stream, StreamError::Timeout { timeout }));
        None
    }

    fn release_object(&mut self, id: QueueId) {
        if let Some(object) = self.queues[id].object.take() {
            self.objects[object].queue_count -= 1;
            if self.objects[object].queue_count == 0 {
                self.events.push_back(Event::ObjectReleased(object));
            }
        }
    }

    fn remove_queue(&mut self, id: QueueId) {
        self.detach_fork(id);
        self.release_object(id);
        let Some(mut queue) = self.queues.remove(id) else { return };
        self.timers.disarm(&mut queue.timer, TimerKey::Queue(id));
        self.revocation_index.remove(&queue.rights, Revocable::Queue(id));
        self.quotas.update(queue.account, Resource::References, usize::from(queue.account.is_some()), 0);
        self.quotas.close_account(queue.account);
        self.peers[queue.session].hosted.queues.remove(&queue.number);
        self.schedule_peer(queue.session);
    }
}
