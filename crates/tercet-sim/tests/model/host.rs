//! Transitions of the node that hosts the object.

use crate::state::*;

pub const QUEUE_ACTIONS: [QueueAction; 10] = [
    QueueAction::ReceiveCertificate(Presenter::Recipient),
    QueueAction::ReceiveCertificate(Presenter::RestartedRecipient),
    QueueAction::ReceiveCertificate(Presenter::OtherNode),
    QueueAction::ReceiveWormhole,
    QueueAction::ReceiveCall,
    QueueAction::ConfirmHandoff,
    QueueAction::ExpireFence,
    QueueAction::OpenQueue,
    QueueAction::RunCall,
    QueueAction::ExpireSession,
];

pub const HOST_ACTIONS: [HostAction; 6] = [
    HostAction::AdvanceClock,
    HostAction::RestartProcess,
    HostAction::DequeueAdmitted,
    HostAction::ReceiveRelease,
    HostAction::ReceiveRevocation,
    HostAction::ReceiveForwardedCall,
];

impl HandoffModel {
    pub fn apply_host_action(&self, state: &mut State, action: HostAction) -> Option<()> {
        let host = &mut state.host;
        match action {
            HostAction::AdvanceClock => {
                require_condition(self.has_certificate_faults && host.clock < MAX_CLOCK)?;
                host.clock += 1;
                for (queue, holder) in host.queues.iter_mut().zip(&state.holders) {
                    queue.is_serial_recorded &= holder.expiry > Some(host.clock);
                }
            }
            HostAction::RestartProcess => {
                require_condition(self.has_certificate_faults && !host.has_restarted)?;
                *host = Host { clock: host.clock, has_restarted: true, ..Host::default() };
            }
            HostAction::DequeueAdmitted => {
                let index = host.admitted.take()?;
                self.redeem_certificate(state, index, Presenter::Recipient, false);
            }
            HostAction::ReceiveRelease => {
                require_condition(self.has_certificate_faults)?;
                require_condition(state.was_accepted[RECIPIENT] || host.clock == MAX_CLOCK)?;
                require_condition(host.queues[GIVER].arrived_count == 2)?;
                host.is_giver_released = true;
            }
            HostAction::ReceiveRevocation => self.revoke_gift(state)?,
            HostAction::ReceiveForwardedCall => {
                require_condition(self.has_defect(Defect::CalleeForwardsPipelinedCall))?;
                require_condition(state.holders[RECIPIENT].is_pipelined && !state.has_run(RECIPIENT, 0))?;
                require_condition(state.host.queues[GIVER].started_count >= state.holders[RECIPIENT].fence?)?;
                record_run(state, RECIPIENT, 0);
            }
        }
        Some(())
    }

    pub fn apply_queue_action(&self, state: &mut State, index: usize, action: QueueAction) -> Option<()> {
        let holder = state.holders[index];
        let parent = index.checked_sub(1).map(|parent_index| state.host.queues[parent_index]);
        let fence = if self.has_defect(Defect::NoFence) { Some(0) } else { holder.fence };
        let queue = &mut state.host.queues[index];
        match action {
            QueueAction::ReceiveCertificate(presenter) => self.receive_certificate(state, index, presenter)?,
            QueueAction::ReceiveWormhole => self.receive_wormhole(state, index)?,
            QueueAction::ReceiveCall => {
                require_condition(queue.has_session && queue.arrived_count < holder.transmitted_count)?;
                let is_reversed = self.has_defect(Defect::PipelinedCallResentLast) && holder.is_pipelined;
                let reversed_index = holder.transmitted_count - queue.arrived_count - 1;
                queue.push_call(if is_reversed { reversed_index } else { queue.arrived_count });
            }
            QueueAction::ConfirmHandoff => {
                require_condition(queue.status == QueueStatus::AwaitingFence)?;
                require_condition(parent?.is_confirmed() && parent?.arrived_count >= fence?)?;
                queue.status = QueueStatus::Confirmed;
                send_reply(state, index, Reply::Confirmation);
            }
            QueueAction::ExpireFence => {
                require_condition(queue.status == QueueStatus::AwaitingFence)?;
                queue.status = QueueStatus::Failed;
                if self.has_defect(Defect::FenceTimeoutRestoresSerial) {
                    queue.is_serial_recorded = false;
                    state.was_accepted[index] = false;
                }
                send_reply(state, index, Reply::Refusal);
            }
            QueueAction::OpenQueue => {
                require_condition(queue.status == QueueStatus::Confirmed && parent?.started_count >= fence?)?;
                let is_parent_open = parent?.status == QueueStatus::Open;
                require_condition(is_parent_open || self.has_defect(Defect::FenceIgnoresUnopenedParent))?;
                queue.status = QueueStatus::Open;
            }
            QueueAction::RunCall => self.run_call(state, index)?,
            QueueAction::ExpireSession => queue.has_session = false,
        }
        Some(())
    }

    fn receive_certificate(&self, state: &mut State, index: usize, presenter: Presenter) -> Option<()> {
        let holder = state.holders[index];
        let is_expired = state.host.clock >= holder.expiry?;
        if presenter == Presenter::Recipient {
            // A copy of a first message is merged with its session while that session exists.
            require_condition(holder.status != ReferenceStatus::Unresolved && !state.host.queues[index].has_session)?;
        } else {
            require_condition(self.has_certificate_faults)?;
        }
        if self.has_defect(Defect::ExpiryCheckedBeforeAdmission) {
            require_condition(presenter == Presenter::Recipient && !is_expired)?;
            state.host.admitted = Some(index);
        } else {
            self.redeem_certificate(state, index, presenter, is_expired);
        }
        Some(())
    }

    fn redeem_certificate(&self, state: &mut State, index: usize, presenter: Presenter, is_expired: bool) {
        let host = state.host;
        let is_refused = (presenter == Presenter::OtherNode && !self.has_defect(Defect::NoRecipientCheck))
            || (host.has_restarted && !self.has_defect(Defect::NoIncarnationCheck))
            || (host.queues[index].is_serial_recorded && !self.has_defect(Defect::NoSerialRecord))
            || (index == RECIPIENT && host.is_giver_released)
            || state.holders[index].expiry > Some(host.clock + MAX_TTL)
            || is_expired;
        if is_refused {
            if presenter == Presenter::Recipient && self.has_defect(Defect::AnyRefusalIsProof) {
                state.holders[index].replies[Reply::Refusal as usize] = true;
            }
            return;
        }
        state.check_invariant(Invariant::NamedRecipient, presenter != Presenter::OtherNode);
        state.check_invariant(Invariant::IntendedObject, !host.has_restarted);
        state.check_invariant(Invariant::SingleUse, !state.was_accepted[index]);
        state.was_accepted[index] = true;
        state.host.queues[index] = Queue {
            status: QueueStatus::AwaitingFence,
            has_session: presenter == Presenter::Recipient,
            is_serial_recorded: true,
            ..Queue::default()
        };
    }

    /// Applies the giver's calls up to the fence, as one more copy of the same channel bytes.
    fn receive_wormhole(&self, state: &mut State, index: usize) -> Option<()> {
        let holder = state.holders[index];
        require_condition(self.has_wormhole && holder.expiry.is_some())?;
        let parent = &mut state.host.queues[index - 1];
        require_condition(holder.status != ReferenceStatus::Unresolved && parent.has_session)?;
        let offset = if self.has_defect(Defect::WormholeIgnoresOffset) { 0 } else { parent.arrived_count };
        (offset..holder.fence?).for_each(|call_index| parent.push_call(call_index));
        Some(())
    }

    fn revoke_gift(&self, state: &mut State) -> Option<()> {
        require_condition(self.has_revocation && !state.is_revoked)?;
        require_condition(state.holders[RECIPIENT].expiry.is_some() && state.host.queues[GIVER].has_session)?;
        let queue = &mut state.host.queues[RECIPIENT];
        if queue.status == QueueStatus::Absent {
            queue.is_serial_recorded = !self.has_defect(Defect::RevocationIgnoresUnredeemed);
        } else {
            queue.is_revoked = true;
        }
        state.is_revoked = true;
        Some(())
    }

    fn run_call(&self, state: &mut State, index: usize) -> Option<()> {
        let first_ancestor = if self.has_defect(Defect::RevocationIgnoresDescendants) { index } else { GIVER };
        require_condition(!state.host.queues[first_ancestor..=index].iter().any(|queue| queue.is_revoked))?;
        let queue = &mut state.host.queues[index];
        require_condition(queue.status == QueueStatus::Open && queue.started_count < queue.arrived_count)?;
        let call_index = queue.calls[usize::from(queue.started_count)];
        queue.started_count += 1;
        record_run(state, index, call_index);
        Some(())
    }
}

fn record_run(state: &mut State, index: usize, call_index: u8) {
    state.check_invariant(Invariant::AtMostOnce, !state.has_run(index, call_index));
    state.check_invariant(Invariant::ReferenceOrder, (0..call_index).all(|earlier| state.has_run(index, earlier)));
    for gift_index in RECIPIENT..=index {
        let fence = state.holders[gift_index].fence.expect("a queue is forked only by a gift");
        state.check_invariant(Invariant::GiftOrder, (0..fence).all(|earlier| state.has_run(gift_index - 1, earlier)));
    }
    state.check_invariant(Invariant::Revocation, index == GIVER || !state.is_revoked);
    state.run_masks[index] |= 1 << call_index;
}

fn send_reply(state: &mut State, index: usize, reply: Reply) {
    let holder = &mut state.holders[index];
    holder.replies[reply as usize] |=
        state.host.queues[index].has_session && holder.status == ReferenceStatus::Redeeming;
}
