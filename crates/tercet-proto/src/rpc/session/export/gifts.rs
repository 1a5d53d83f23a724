//! Confirms, opens or refuses the forks that wait for an export.

use super::{Export, State};
use crate::ReferenceError;
use crate::rpc::ids::Position;
use crate::rpc::partition::ExportMessage;
use crate::rpc::session::Context;
use crate::rpc::session::forks::{Confirmation, ForkRequest, Parent};

impl Export {
    /// Only a holder that has accepted its confirmation can issue a certificate, except for a promise.
    pub fn record_redemption(&mut self) {
        self.redeemed_count += 1;
        self.accept();
    }

    pub fn object_number(&self) -> Option<u64> {
        self.object.as_ref().map(|object| object.number)
    }

    pub fn add_fork(&mut self, context: &mut Context<'_>, request: ForkRequest) {
        if matches!(self.state, State::Confirmed | State::Open) && request.fence.end <= self.queue.first_incomplete() {
            self.confirm_fork(context, request);
        } else {
            self.forks.insert_unconfirmed(request);
        }
    }

    pub(super) fn advance_forks(&mut self, context: &mut Context<'_>) {
        match &self.state {
            State::Broken(error) => return self.forks.refuse_from(&mut context.tables.outbox, Position(0), error),
            State::Open => self.forks.open_until(&mut context.tables.outbox, self.queue.first_unfinished()),
            _ => {}
        }
        while matches!(self.state, State::Confirmed | State::Open)
            && let Some(request) = self.forks.pop_unconfirmed(self.queue.first_incomplete())
        {
            self.confirm_fork(context, request);
        }
        if !self.accepts_calls() {
            let first_fence = self.queue.next_position().next();
            self.forks.refuse_from(&mut context.tables.outbox, first_fence, &ReferenceError::FenceNotReached);
        }
    }

    fn confirm_fork(&mut self, context: &mut Context<'_>, ForkRequest { fork, fence, mut rights }: ForkRequest) {
        let is_onward = ![context.peer.node_id(), context.tables.node.id].contains(&fork.holder);
        let message = match &self.object {
            None => ExportMessage::refuse(ReferenceError::InvalidCertificate),
            Some(_) if is_onward && !self.rights.allows_onward_gifts() => {
                ExportMessage::refuse(ReferenceError::OnwardGiftForbidden)
            }
            Some(_) if self.drops.affects(fence) => ExportMessage::refuse(ReferenceError::CallDropped),
            Some(object) => {
                let (object, mut parent) = (object.clone(), None);
                // A confirmed gift must not depend on its giver's `Decide`.
                self.drops.skip_drops_before(fence.end);
                if !matches!(self.state, State::Open) || self.queue.first_unfinished() < fence.end {
                    self.forks.insert_unopened(fence, fork.address);
                    let next_method = self.queue.queued().front().map(|queued| &queued.call.method);
                    let blocking_method = self.find_blocking_method().or(next_method).cloned();
                    let address = context.create_export_address(self.number);
                    parent = Some(Box::new(Parent { address, fence: fence.end, blocking_method }));
                }
                rights.restrict(&self.rights);
                ExportMessage::Confirm(Confirmation { object, rights, parent })
            }
        };
        context.tables.outbox.post_to_export(fork.address, message);
    }
}
