//! Gift order. Every gift forks a new queue from its giver's, behind a fence.
//!
//! The fork is *confirmed* once the parent is confirmed and the calls before the fence have arrived.
//! It *opens* once the parent is open and has run them. It then forgets its parent, so a chain of
//! gifts takes no more memory than its live references.

use super::queue::State;
use super::rights::{Revocable, Rights};
use crate::rpc::Endpoint;
use crate::rpc::frame::{Descriptor, Frame};
use crate::rpc::ids::{QueueId, ReferenceNumber};
use crate::{Limit, ObjectKey, ReferenceError, RevokerId, SessionId};

pub(in crate::rpc) struct Fork {
    pub parent: QueueId,
    /// The number of the parent's calls that run first.
    pub fence: u64,
    /// Restrictions beyond the parent's.
    pub rights: Rights,
}

impl Endpoint {
    /// Gives `session` a reference to a local object.
    pub(in crate::rpc) fn export_fork(&mut self, session: SessionId, fork: Fork) -> Result<Descriptor, ReferenceError> {
        let reference = self.peers[session].hosted.allocate_number();
        let object = self.create_forked_queue(session, reference, fork)?;
        Ok(Descriptor::Hosted { reference, object_number: self.objects[object].number })
    }

    pub(super) fn create_forked_queue(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        fork: Fork,
    ) -> Result<ObjectKey, ReferenceError> {
        let (fork, object) = self.check_fork(session, fork)?;
        let id = self.create_queue(session, number, self.queues[fork.parent].account)?;
        self.attach_fork(id, fork, object);
        Ok(object)
    }

    /// Checks that the parent may be given to `session`, and adds its restrictions to the fork.
    pub(super) fn check_fork(&self, session: SessionId, fork: Fork) -> Result<(Fork, ObjectKey), ReferenceError> {
        let parent = &self.queues[fork.parent];
        parent.check_unbroken()?;
        let is_onward =
            session != SessionId::LOOPBACK && self.peers[session].node_id != self.peers[parent.session].node_id;
        if is_onward && !parent.rights.grant.allows_onward_gifts() {
            return Err(ReferenceError::OnwardGiftForbidden);
        }
        let rights = fork.rights.intersect(&parent.rights);
        Limit::RevocationDepth.check(rights.revokers.len(), RevokerId::MAX_DEPTH)?;
        if rights.expiry <= self.now() {
            return Err(ReferenceError::GiftExpired);
        }
        Ok((Fork { rights, ..fork }, parent.object.ok_or(ReferenceError::InvalidCertificate)?))
    }

    pub(super) fn attach_fork(&mut self, id: QueueId, Fork { parent, fence, rights }: Fork, object: ObjectKey) {
        self.objects[object].queue_count += 1;
        self.revocation_index.insert(&rights, Revocable::Queue(id));
        let (deadline, queue) = (self.now() + self.config.handoff_timeout, &mut self.queues[id]);
        (queue.state, queue.object) = (State::Unconfirmed { deadline }, Some(object));
        (queue.parent, queue.rights) = (Some((parent, fence)), rights);
        self.queues[parent].unconfirmed_forks.insert((fence, id));
        self.schedule_queue(parent);
        self.schedule_queue(id);
    }

    pub(super) fn detach_fork(&mut self, id: QueueId) {
        if let Some((parent, fence)) = self.queues[id].parent.take() {
            self.queues[parent].unconfirmed_forks.remove(&(fence, id));
            self.queues[parent].unopened_forks.remove(&(fence, id));
            self.schedule_queue(parent);
        }
    }

    /// Confirms, opens or breaks the forks that wait for this queue.
    pub(super) fn advance_forks(&mut self, id: QueueId) {
        let queue = &self.queues[id];
        if let Err(error) = queue.check_unbroken() {
            let forks = &*queue.unconfirmed_forks | &*queue.unopened_forks;
            return forks.into_iter().for_each(|(_, fork)| self.break_queue(fork, error.clone()));
        }
        let arrived_count = matches!(queue.state, State::Confirmed | State::Open).then(|| queue.count_arrived_calls());
        let run_count = matches!(queue.state, State::Open).then(|| queue.count_run_calls());
        // No further call can arrive on a released queue.
        let final_count = if queue.release.is_some() { queue.received_count } else { u64::MAX };

        while let Some(&(fence, fork)) = self.queues[id].unopened_forks.first().filter(|fork| Some(fork.0) <= run_count)
        {
            self.confirm_fork(fork, id, fence, true);
        }
        while let Some(&(fence, fork)) =
            self.queues[id].unconfirmed_forks.first().filter(|fork| Some(fork.0) <= arrived_count)
        {
            self.confirm_fork(fork, id, fence, Some(fence) <= run_count);
        }
        while let Some(&(_, fork)) = self.queues[id].unconfirmed_forks.last().filter(|fork| fork.0 > final_count) {
            self.break_queue(fork, ReferenceError::FenceNotReached);
        }
    }

    fn confirm_fork(&mut self, id: QueueId, parent: QueueId, fence: u64, is_open: bool) {
        if is_open {
            self.detach_fork(id);
        } else {
            self.queues[parent].unconfirmed_forks.remove(&(fence, id));
            self.queues[parent].unopened_forks.insert((fence, id));
        }
        self.queues[id].state = if is_open { State::Open } else { State::Confirmed };
        self.send_confirmation(id);
        self.schedule_queue(id);
    }

    /// Does nothing during the handshake: the holder could issue a certificate that arrives before the key to
    /// verify it.
    pub(in crate::rpc) fn send_confirmation(&mut self, id: QueueId) {
        let queue = &self.queues[id];
        if matches!(queue.state, State::Confirmed | State::Open) && self.peers[queue.session].info.is_some() {
            let object_number = queue.object.map_or(0, |object| self.objects[object].number);
            let (session, reference, is_open) = (queue.session, queue.number, matches!(queue.state, State::Open));
            self.send_frame(session, &Frame::Confirm { reference, object_number, is_open });
        }
    }
}
