//! Gift order. Every gift forks a new export from its giver's, behind a fence.
//!
//! The fork is *confirmed* once the parent is confirmed and the calls before the fence have arrived. It *opens* once the
//! parent is open and has run them. Parent and fork then forget each other, so a chain of gifts takes no more memory
//! than its live references.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Context, Export, State};
use crate::ReferenceError;
use crate::lazy_box::LazyBox;
use crate::rpc::fork::{Fork, Parent};
use crate::rpc::ids::{DependencyRelease, ExportAddress, Fence, Position};
use crate::rpc::rights::Rights;
use crate::rpc::tables::{ExportMessage, Outbox};

pub(in crate::rpc) struct ForkRequest {
    pub fork: Fork,
    pub fence: Fence,
    /// Restrictions beyond the parent's.
    pub rights: Rights,
}

/// The forks that wait for one export, by fence.
#[derive(Default)]
pub(in crate::rpc) struct Forks {
    unconfirmed: LazyBox<BTreeMap<(Position, ExportAddress), ForkRequest>>,
    unopened: LazyBox<BTreeMap<(Position, ExportAddress), Fence>>,
}

impl Forks {
    pub fn is_empty(&self) -> bool {
        self.unconfirmed.is_empty() && self.unopened.is_empty()
    }

    pub fn has_confirmed(&self) -> bool {
        !self.unopened.is_empty()
    }

    pub fn has_unconfirmed(&self) -> bool {
        !self.unconfirmed.is_empty()
    }

    pub fn find_last_confirmed_fence(&self) -> Position {
        self.unopened.keys().next_back().map_or(Position(0), |&(fence, _)| fence)
    }

    /// Whether a fork waits for the call at `position`.
    pub fn waits_for(&self, position: Position) -> bool {
        self.find_last().is_some_and(|(fence, _)| position < fence)
    }

    pub fn remove(&mut self, key: (Position, ExportAddress)) {
        self.unopened.take_value(&key);
        self.unconfirmed.take_value(&key);
    }

    /// Refuses the forks whose fence is at least `start`.
    pub fn refuse_from(&mut self, outbox: &mut Outbox, start: Position, error: &ReferenceError) {
        while let Some(key) = self.find_last().filter(|&(fence, _)| start <= fence) {
            self.remove(key);
            outbox.refuse_fork(key.1, error.clone());
        }
    }

    /// Refuses the forks that require the calls before their fences, if the last of those is in `positions`.
    pub fn refuse_behind(&mut self, outbox: &mut Outbox, positions: Range<Position>, error: &ReferenceError) {
        let first = ExportAddress::create_lowest();
        let keys = (positions.start.next(), first)..(positions.end.next(), first);
        let unconfirmed = self.unconfirmed.range(keys.clone()).map(|(key, request)| (key, &request.fence));
        let dependents = unconfirmed.chain(self.unopened.range(keys)).filter(|(_, fence)| fence.is_conditional);
        for key in dependents.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.remove(key);
            outbox.refuse_fork(key.1, error.clone());
        }
    }

    /// Refuses the confirmed forks that require the call at `position`. Returns whether others remain behind it.
    pub fn refuse_dependents(
        &mut self,
        outbox: &mut Outbox,
        position: Position,
        dependency_release: DependencyRelease,
    ) -> bool {
        let later_forks = self.unopened.iter().rev().take_while(|(_, fence)| position < fence.end);
        let dependents = later_forks.filter(|(_, fence)| fence.requires_call(position, dependency_release));
        for key in dependents.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.remove(key);
            outbox.refuse_fork(key.1, ReferenceError::CallDropped);
        }
        position < self.find_last_confirmed_fence()
    }

    #[inline]
    fn find_last(&self) -> Option<(Position, ExportAddress)> {
        (!self.is_empty()).then(|| self.unconfirmed.keys().next_back().max(self.unopened.keys().next_back()))?.copied()
    }
}

impl Export {
    /// Whether a confirmed fork may belong to another session.
    pub fn has_foreign_fork(&self) -> bool {
        self.has_had_foreign_fork && self.forks.has_confirmed()
    }

    /// Only a holder that has accepted its confirmation can issue a certificate, except for a promise.
    pub fn record_redemption(&mut self) {
        self.redeemed_count += 1;
        self.accept();
    }

    pub fn add_fork(&mut self, context: &mut Context, request: ForkRequest) {
        if let Some(error) = self.truncation.as_deref().filter(|_| self.error().is_none())
            && request.fence.requires_call(self.queue.next_position, DependencyRelease::NONE)
        {
            context.tables.outbox.refuse_fork(request.fork.address, error.clone());
        } else if matches!(self.state, State::Confirmed | State::Open)
            && request.fence.end <= self.extend_past_truncation(self.queue.first_incomplete())
        {
            self.confirm_fork(context, request);
        } else {
            request.rights.class.inspect(|&class| self.lend_class(context, class, Some(request.fence.end)));
            self.forks.unconfirmed.insert((request.fence.end, request.fork.address), request);
        }
    }

    pub(super) fn advance_forks(&mut self, context: &mut Context) {
        if let State::Broken(error) = &self.state {
            return self.forks.refuse_from(&mut context.tables.outbox, Position(0), error);
        }
        let [finished_end, received_end] =
            [self.queue.first_unfinished(), self.queue.first_incomplete()].map(|end| self.extend_past_truncation(end));
        while matches!(self.state, State::Open)
            && let Some(((_, fork), _)) = self.forks.unopened.pop_first_if(|key| key.0 <= finished_end)
        {
            context.tables.outbox.post_to_export(fork, ExportMessage::Open);
        }
        while matches!(self.state, State::Confirmed | State::Open)
            && let Some(entry) = self.forks.unconfirmed.pop_first_if(|key| key.0 <= received_end)
        {
            self.confirm_fork(context, entry.1);
        }
        if self.release.is_some() && self.truncation.is_none() {
            let first_fence = self.queue.next_position.next();
            self.forks.refuse_from(&mut context.tables.outbox, first_fence, &ReferenceError::FenceNotReached);
        }
    }

    /// The forks that remain behind a truncation require none of the discarded calls, and so wait only for the others.
    fn extend_past_truncation(&self, end: Position) -> Position {
        if self.truncation.is_some() && end == self.queue.next_position { Position(u64::MAX) } else { end }
    }

    /// Returns what the confirmed `fork` waits for, unless this export at `address` has run the calls before `fence`.
    pub fn delay_fork(&mut self, address: ExportAddress, fork: ExportAddress, fence: Fence) -> Option<Box<Parent>> {
        let finished_end = self.extend_past_truncation(self.queue.first_unfinished());
        (!matches!(self.state, State::Open) || finished_end < fence.end).then(|| {
            self.has_had_foreign_fork = self.has_foreign_fork() || fork.session != address.session;
            self.forks.unopened.insert((fence.end, fork), fence);
            let next_method = self.queue.queued.front().map(|queued| &queued.call.method);
            let blocking_method = self.find_blocking_method().or(next_method).cloned();
            Box::new(Parent::new(address, fence.end, blocking_method))
        })
    }

    /// Closes a new local export until `parent` opens it.
    pub fn wait_for_parent(&mut self, parent: Box<Parent>) {
        (self.state, self.parent) = (State::Confirmed, Some(parent));
    }

    fn confirm_fork(&mut self, context: &mut Context, ForkRequest { fork, fence, mut rights }: ForkRequest) {
        let is_onward = ![context.peer.node_id, context.tables.node.id].contains(&fork.holder);
        // This node selects any class for its own references.
        let selected = rights.class.filter(|_| !context.is_loopback());
        if let Err(error) = self.rights.check_selection(&context.tables.node.classes, selected) {
            return context.tables.outbox.refuse_fork(fork.address, error);
        }
        let (address, outbox) = (context.create_export_address(self.number), &mut context.tables.outbox);
        let mut refuse = |error| outbox.refuse_fork(fork.address, error);
        let object = match &self.object {
            None => return refuse(ReferenceError::InvalidCertificate),
            _ if is_onward && !self.rights.allows_onward_gifts() => return refuse(ReferenceError::OnwardGiftForbidden),
            _ if self.drops.affects(fence) => return refuse(ReferenceError::CallDropped),
            Some(object) => object.clone(),
        };
        // A confirmed gift must not depend on its giver's `Decide`.
        if self.drops.first_stop().is_some() {
            self.drops.skip_drops_before(fence.end);
        }
        let parent = self.delay_fork(address, fork.address, fence);
        let lent_class = rights.class.filter(|_| parent.is_some());
        rights.restrict(&self.rights);
        outbox.post_to_export(fork.address, ExportMessage::Confirm(object, rights, parent));
        lent_class.inspect(|&class| self.lend_class(context, class, Some(fence.end)));
    }
}
