//! The holder's side of a reference: its status, its route and its release.

use std::collections::VecDeque;
use std::task::Poll;

use super::credit::CreditRank;
use super::gift::OwedGift;
use super::invitation::Invitation;
use crate::rpc::frame::{Frame, IssuedCertificates};
use crate::rpc::ids::ReferenceNumber;
use crate::rpc::{Endpoint, Phase, Task, TimerKey};
use crate::time::Timer;
use crate::{
    CallError, CallId, Event, ObjectId, ReferenceError, ReferenceId, RejectReason, SessionError, SessionId,
    UnknownReason,
};

#[derive(Default)]
pub(in crate::rpc) struct Reference {
    /// The application's handles, the gifts that were not sent yet, and the call that will resolve it.
    pub handle_count: usize,
    pub status: Status,
    pub route: Option<Route>,
    /// Present until a certificate is sent, or a lookup is confirmed. Calls wait meanwhile.
    pub invitation: Option<Box<Invitation>>,
    /// The giver's session and number, while its `Resolve` is awaited.
    pub placeholder: Option<(SessionId, u64)>,
    pub object: Option<ObjectId>,

    /// The number of calls made, which is the fence of a gift made now.
    pub call_count: u64,
    pub unsent_calls: VecDeque<CallId>,
    /// Calls without a reply, by position.
    pub sent_calls: VecDeque<(u64, CallId)>,
    pub unsent_bytes: usize,
    pub sent_bytes: usize,
    /// The offset in the message channel after the last call that was sent.
    pub sent_offset: u64,

    pub owed_gifts: Vec<OwedGift>,
    pub certificates: IssuedCertificates,
    /// Present while its next call waits for the session's credit.
    pub credit_rank: Option<CreditRank>,
    pub awaits_capacity: bool,
    /// It is part of its route's `unconfirmed_count`.
    awaits_confirmation: bool,
    is_blocked: bool,
    pub is_scheduled: bool,
    timer: Timer,
}

#[derive(Default, PartialEq, Eq)]
pub(in crate::rpc) enum Status {
    /// The result of a call without a reply. Its route leads to the callee, which may not be the host.
    Promised,
    #[default]
    Unconfirmed,
    /// The giver's earlier calls have reached the host.
    Confirmed,
    /// Those calls have also run.
    Open,
    Broken(Box<ReferenceError>),
}

#[derive(Clone, Copy)]
pub(in crate::rpc) struct Route {
    pub session: SessionId,
    pub number: ReferenceNumber,
}

/// What is known about the calls that were sent on a reference that breaks.
#[derive(Clone, Copy)]
pub(in crate::rpc) enum Evidence {
    /// Any of them may run.
    None,
    /// Only those in the session's first message may run, through another copy of it.
    OnlyFirstMessage,
    /// Calls at lower positions have started and will be answered; the others never run.
    StartedCount(u64),
}

impl Endpoint {
    /// Returns whether the host has confirmed the reference, or why it is broken.
    pub fn poll_reference(&self, id: ReferenceId) -> Poll<Result<(), ReferenceError>> {
        match &self.references[id].status {
            Status::Promised | Status::Unconfirmed => Poll::Pending,
            Status::Confirmed | Status::Open => Poll::Ready(Ok(())),
            Status::Broken(error) => Poll::Ready(Err((**error).clone())),
        }
    }

    /// Returns the object's identity, which a placeholder, a lookup or a promise learns only later.
    pub fn object_id(&self, id: ReferenceId) -> Option<ObjectId> {
        self.references[id].object
    }

    /// Gives up one handle. Calls that were made on the reference are still delivered.
    pub fn release_reference(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        reference.handle_count -= 1;
        if reference.handle_count == 0 {
            self.schedule_reference(id);
        }
    }

    /// Creates a reference on which every call fails with `error`.
    pub fn create_broken_reference(&mut self, error: ReferenceError) -> ReferenceId {
        let id = self.create_reference();
        self.references[id].status = Status::Broken(Box::new(error));
        id
    }

    pub(in crate::rpc) fn create_reference(&mut self) -> ReferenceId {
        self.references.insert(Reference { handle_count: 1, ..Reference::default() })
    }

    /// Starts `handoff_timeout`, unless it is already running.
    pub(super) fn start_handoff(&mut self, id: ReferenceId) {
        let (deadline, reference) = (self.now() + self.config.handoff_timeout, &mut self.references[id]);
        reference.status = Status::Unconfirmed;
        self.timers.arm(&mut reference.timer, TimerKey::Handoff(id), deadline);
        self.schedule_reference(id);
    }

    pub(in crate::rpc) fn handle_handoff_timeout(&mut self, id: ReferenceId) {
        let error = ReferenceError::HandoffTimeout { timeout: self.config.handoff_timeout };
        self.break_reference(id, error, Evidence::None);
    }

    /// Names the reference in `session`, with the host's `number` or a new one.
    pub(in crate::rpc) fn add_route(
        &mut self,
        id: ReferenceId,
        session: SessionId,
        number: Option<ReferenceNumber>,
    ) -> ReferenceNumber {
        let table = &mut self.peers[session].held;
        let number = number.unwrap_or_else(|| table.allocate_number());
        table.references.insert(number, id);
        table.unconfirmed_count += 1;
        self.transport.set_may_give(session, true);
        let reference = &mut self.references[id];
        (reference.route, reference.awaits_confirmation) = (Some(Route { session, number }), true);
        self.schedule_reference(id);
        self.schedule_peer(session);
        number
    }

    pub(super) fn remove_route(&mut self, id: ReferenceId) -> Option<Route> {
        self.stop_awaiting_confirmation(id);
        self.stop_awaiting_credit(id);
        let reference = &mut self.references[id];
        let route = reference.route.take()?;
        reference.sent_offset = 0;
        self.peers[route.session].held.references.remove(&route.number);
        self.schedule_peer(route.session);
        Some(route)
    }

    pub(in crate::rpc) fn set_object(&mut self, id: ReferenceId, session: SessionId, number: u64) {
        let (host, info) = (self.peers[session].node_id, self.peers[session].info.as_ref());
        self.references[id].object = info.map(|info| ObjectId { host, incarnation: info.incarnation, number });
    }

    pub(in crate::rpc) fn handle_confirm(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        object_number: u64,
        is_open: bool,
    ) {
        let Some(&id) = self.peers[session].held.references.get(&number) else { return };
        if matches!(self.references[id].status, Status::Unconfirmed | Status::Confirmed) {
            self.set_object(id, session, object_number);
            self.settle_reference(id, if is_open { Status::Open } else { Status::Confirmed });
        }
    }

    pub(in crate::rpc) fn handle_break(
        &mut self,
        session: SessionId,
        number: ReferenceNumber,
        error: ReferenceError,
        started_count: Option<u64>,
    ) {
        if let Some(&id) = self.peers[session].held.references.get(&number) {
            self.break_reference(id, error, started_count.map_or(Evidence::OnlyFirstMessage, Evidence::StartedCount));
        }
    }

    /// Breaks a reference for good. A call is `NotExecuted` only if it was not sent or `evidence` proves it.
    pub(in crate::rpc) fn break_reference(&mut self, id: ReferenceId, error: ReferenceError, evidence: Evidence) {
        let not_executed = CallError::NotExecuted(RejectReason::BrokenReference(error.clone()));
        let unknown = CallError::OutcomeUnknown(UnknownReason::BrokenReference(error.clone()));
        let started_count = if let Evidence::StartedCount(count) = evidence { count } else { 0 };
        let index = self.references[id].sent_calls.partition_point(|&(position, _)| position < started_count);
        for (_, call) in self.references[id].sent_calls.split_off(index) {
            let may_run = match evidence {
                Evidence::None => true,
                Evidence::OnlyFirstMessage => self.calls[call].is_replayable,
                Evidence::StartedCount(_) => false,
            };
            self.return_credit(call);
            self.end_call(call, Err(if may_run { &unknown } else { &not_executed }.clone()));
        }
        self.stop_awaiting_credit(id);
        while let Some(call) = self.pop_unsent_call(id) {
            self.end_call(call, Err(not_executed.clone()));
        }
        if !matches!(self.references[id].status, Status::Broken(_)) {
            self.settle_reference(id, Status::Broken(Box::new(error)));
        }
        self.schedule_reference(id);
    }

    fn settle_reference(&mut self, id: ReferenceId, status: Status) {
        self.references[id].status = status;
        self.stop_handoff(id);
        self.events.push_back(Event::ReferenceChanged(id));
        self.schedule_reference(id);
    }

    fn stop_awaiting_confirmation(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        if let (Some(route), true) = (reference.route, std::mem::take(&mut reference.awaits_confirmation)) {
            self.peers[route.session].held.unconfirmed_count -= 1;
        }
    }

    fn stop_handoff(&mut self, id: ReferenceId) {
        self.stop_awaiting_confirmation(id);
        let reference = &mut self.references[id];
        reference.invitation = None;
        self.timers.disarm(&mut reference.timer, TimerKey::Handoff(id));
        if let Some((session, number)) = reference.placeholder.take() {
            self.peers[session].held.placeholders.remove(&number);
            self.schedule_peer(session);
        }
    }

    /// Makes the reference wait for the next change of `session`.
    pub(super) fn block_reference(&mut self, id: ReferenceId, session: SessionId) {
        if !std::mem::replace(&mut self.references[id].is_blocked, true) {
            self.peers[session].held.blocked.push(id);
        }
    }

    pub(in crate::rpc) fn unblock_reference(&mut self, id: ReferenceId) {
        if let Some(reference) = self.references.get_mut(id) {
            reference.is_blocked = false;
            self.schedule_reference(id);
        }
    }

    pub(in crate::rpc) fn schedule_reference(&mut self, id: ReferenceId) {
        if !std::mem::replace(&mut self.references[id].is_scheduled, true) {
            self.tasks.push_back(Task::AdvanceReference(id));
        }
    }

    /// Sends whatever the reference's state now allows.
    pub(in crate::rpc) fn advance_reference(&mut self, id: ReferenceId) {
        let Some(reference) = self.references.get_mut(id) else { return };
        reference.is_scheduled = false;
        if self.phase == Phase::Closed && !matches!(reference.status, Status::Broken(_)) {
            return self.break_reference(id, ReferenceError::Session(SessionError::Shutdown), Evidence::None);
        }
        if reference.route.is_none() && (reference.handle_count > 0 || !reference.unsent_calls.is_empty()) {
            self.present_invitation(id);
        }
        self.send_calls(id);
        self.resolve_owed_gifts(id);
        if std::mem::take(&mut self.references[id].awaits_capacity) && self.poll_capacity(id).is_ready() {
            self.events.push_back(Event::ReferenceChanged(id));
        }

        let reference = &self.references[id];
        if !reference.unsent_calls.is_empty() || !reference.sent_calls.is_empty() {
            return;
        }
        let (is_unused, certificates) = (reference.handle_count == 0, reference.certificates);
        if (is_unused || matches!(reference.status, Status::Broken(_)))
            && let Some(route) = self.remove_route(id)
        {
            self.announce_revokers(route.session);
            self.send_frame(route.session, &Frame::Release { reference: route.number, certificates });
        }
        if is_unused {
            self.stop_handoff(id);
            self.references.remove(id);
        } else {
            // A giver holds many references that it rarely calls.
            self.spare_unsent_calls.reclaim(&mut self.references[id].unsent_calls);
            self.spare_sent_calls.reclaim(&mut self.references[id].sent_calls);
        }
    }
}
