//! Transitions of the three nodes that hold a reference.

use crate::state::*;

pub const HOLDER_ACTIONS: [HolderAction; 10] = [
    HolderAction::MakeCall,
    HolderAction::MakePipelinedCall,
    HolderAction::TransmitCalls,
    HolderAction::MakeGift,
    HolderAction::IssueCertificate { clock_skew: 0 },
    HolderAction::IssueCertificate { clock_skew: 1 },
    HolderAction::StartRedemption,
    HolderAction::ReceiveReply(Reply::Confirmation),
    HolderAction::ReceiveReply(Reply::Refusal),
    HolderAction::HandleTimeout,
];

impl HandoffModel {
    pub fn apply_holder_action(&self, state: &mut State, index: usize, action: HolderAction) -> Option<()> {
        let holder = &mut state.holders[index];
        require_condition(holder.status != ReferenceStatus::Broken)?;
        // A pipelined reference is usable before the callee has made the gift that resolves it.
        let can_pipeline = self.has_pipelining && index == RECIPIENT;
        require_condition(index == GIVER || holder.fence.is_some() || can_pipeline)?;
        match action {
            HolderAction::MakeCall => {
                let max_calls = if index == GIVER || holder.is_pipelined { 2 } else { 1 };
                require_condition(holder.call_count < max_calls)?;
                holder.call_count += 1;
                // Only the wormhole makes a delay between a call and its transmission observable.
                if holder.status != ReferenceStatus::Unresolved && !(self.has_wormhole && index == GIVER) {
                    holder.transmitted_count = holder.call_count;
                }
            }
            HolderAction::MakePipelinedCall => {
                require_condition(can_pipeline && holder.status == ReferenceStatus::Unresolved)?;
                require_condition(holder.call_count == 0)?;
                holder.call_count = 1;
                holder.is_pipelined = true;
            }
            HolderAction::TransmitCalls => {
                require_condition(holder.status != ReferenceStatus::Unresolved)?;
                holder.transmitted_count = holder.call_count;
            }
            HolderAction::MakeGift => {
                let call_count = holder.call_count;
                state.holders.get_mut(index + 1)?.fence.get_or_insert(call_count);
            }
            HolderAction::IssueCertificate { clock_skew } => self.issue_certificate(state, index, clock_skew)?,
            HolderAction::StartRedemption => {
                require_condition(holder.status == ReferenceStatus::Unresolved && holder.expiry.is_some())?;
                holder.status = ReferenceStatus::Redeeming;
                holder.transmitted_count = holder.call_count;
            }
            HolderAction::ReceiveReply(reply) => receive_reply(holder, reply)?,
            HolderAction::HandleTimeout => {
                // An unknown outcome promises nothing, so it is equivalent to a holder that takes no further action.
                require_condition(holder.status == ReferenceStatus::Confirmed && holder.call_count > 0)?;
                require_condition(holder.transmitted_count == 0 && !holder.is_in_wormhole)?;
                report_not_executed(holder);
            }
        }
        Some(())
    }

    fn issue_certificate(&self, state: &mut State, index: usize, clock_skew: u8) -> Option<()> {
        require_condition(clock_skew == 0 || self.has_certificate_faults)?;
        let [giver, recipient] = state.holders.get_disjoint_mut([index, index + 1]).ok()?;
        require_condition(giver.status == ReferenceStatus::Confirmed && recipient.expiry.is_none())?;
        let has_wormhole = recipient.fence? > 0 && self.has_wormhole;
        giver.is_in_wormhole = has_wormhole && !self.has_defect(Defect::WormholeNotCountedAsTransmitted);
        recipient.expiry = Some(MAX_CLOCK.min(state.host.clock + MAX_TTL + clock_skew));
        Some(())
    }
}

fn receive_reply(holder: &mut Holder, reply: Reply) -> Option<()> {
    require_condition(std::mem::take(&mut holder.replies)[reply as usize])?;
    match reply {
        Reply::Confirmation => holder.status = ReferenceStatus::Confirmed,
        Reply::Refusal => report_not_executed(holder),
    }
    Some(())
}

fn report_not_executed(holder: &mut Holder) {
    holder.status = ReferenceStatus::Broken;
    holder.is_not_executed = holder.call_count > 0;
}
