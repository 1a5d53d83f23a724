//! The host's side of one reference: its rights, its calls and the gifts that wait for them.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use smart_default::SmartDefault;

use super::call_expiry::CallExpiry;
use super::call_queue::{CallQueue, IncomingCall, QueuedCall, Schedule};
use super::context::StreamOwner;
use super::drop_log::DropLog;
use super::forks::{Confirmation, ForkRequest, Forks, Parent};
use super::{Context, Usage};
use crate::lazy_box::LazyBox;
use crate::memory::{Permit, Quota};
use crate::rpc::frame::{CallFlags, CallUpdate, ImportFrame, IssuedCertificates};
use crate::rpc::ids::{CallName, Position, ReferenceNumber, SessionAddress, Waiver};
use crate::rpc::node::{Object, Rights};
use crate::rpc::partition::{ExportMessage, Phase, SessionMessage, TimerKey};
use crate::time::Timer;
use crate::{Event, MethodName, ReferenceError, RejectReason, Request, RequestError, RevokerId, StreamError, Time};

const ACCEPTED: Option<Time> = Some(Time::MAX);

#[derive(SmartDefault)]
pub(super) struct Export {
    number: ReferenceNumber,
    state: State,
    /// Present from the confirmation until the export is broken and has no running call.
    object: Option<Arc<Object>>,
    rights: Rights,
    source: Source,
    /// `None` for this node's own references, which have no limit.
    permit: Option<Permit>,
    parent: Option<Box<Parent>>,
    /// From this time on, the holder can report its handoff as failed. `None` while its `Accept` is awaited.
    #[default(ACCEPTED)]
    start_deadline: Option<Time>,

    pub queue: CallQueue,
    /// The reference is broken for its holder from the queue's next position on. Earlier calls and gifts proceed.
    is_truncated: bool,
    expiry: CallExpiry,
    /// Until this time, the queued calls waited for something other than the CPU.
    blocked_until: Time,
    is_blocker_reported: bool,
    drops: DropLog,
    /// Present until the export is known to have consumed its certificate. Another copy of a first message may have
    /// run its calls, so a refusal proves nothing meanwhile.
    withheld_drops: Option<LazyBox<Vec<ImportFrame<'static>>>>,
    pub forks: Forks,
    pub stream_count: usize,
    /// Revocations that wait for the start of a handler.
    revocations: LazyBox<Vec<(SessionAddress, RevokerId)>>,

    /// Present once the holder has released the reference or its session has ended.
    release: Option<IssuedCertificates>,
    redeemed_count: u64,
    timer: Timer,
}

#[derive(Default)]
enum State {
    /// Holds pipelined calls until the call that returns its object has finished.
    #[default]
    Promised,
    Unconfirmed {
        deadline: Time,
    },
    Confirmed,
    Open,
    Broken(Box<ReferenceError>),
}

/// How an export is requested.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Source {
    #[default]
    Promise,
    /// This node gives its own object.
    LocalGift,
    Lookup,
    Certificate,
}

impl Export {
    pub fn new(context: &Context<'_>, number: ReferenceNumber, source: Source, permit: Option<Permit>) -> Self {
        let mut export = Self { number, source, permit, ..Self::default() };
        if source != Source::Promise {
            export.resolve(context);
        }
        export
    }

    /// Calls start without an `Accept` until `start_deadline`.
    pub fn set_parent(&mut self, parent: Parent, start_deadline: Time) {
        (self.parent, self.start_deadline) = (Some(Box::new(parent)), Some(start_deadline));
        self.withheld_drops = Some(LazyBox::default());
    }

    pub fn rights(&self) -> &Rights {
        &self.rights
    }

    pub fn parent(&self) -> Option<&Parent> {
        self.parent.as_deref()
    }

    pub fn quota(&self) -> Option<&Quota> {
        self.permit.as_ref().map(Permit::quota)
    }

    pub fn error(&self) -> Option<&ReferenceError> {
        if let State::Broken(error) = &self.state { Some(error) } else { None }
    }

    pub fn is_promise(&self) -> bool {
        matches!(self.state, State::Promised)
    }

    pub fn accepts_calls(&self) -> bool {
        self.release.is_none() && self.error().is_none() && !self.is_truncated
    }

    pub fn serves_during_drain(&self) -> bool {
        self.object.as_ref().is_some_and(|object| object.options.serves_during_drain)
    }

    #[inline]
    pub fn is_ready(&self) -> bool {
        matches!(self.state, State::Open)
            && self.start_deadline.is_some()
            && !self.expiry.awaits_caller_time
            && self.queue.peek_startable().is_some()
            && self.drops.first_stop().is_none_or(|stop| self.queue.first_unstarted() < stop)
    }

    #[inline]
    pub fn usage(&self) -> Usage {
        Usage {
            charged_bytes: self.queue.charged_bytes(),
            missing_bytes: self.queue.missing_bytes(),
            queued_count: self.queue.queued().len(),
            running_count: self.queue.running().len(),
            undecided_count: self.drops.count_undecided(),
            unreleased_count: usize::from(self.release.is_none()),
            // A gift counts before its certificate is consumed, which can happen in another partition.
            gift_count: usize::from(
                (self.source == Source::Certificate || self.rights.has_certificate()) && self.accepts_calls(),
            ),
        }
    }

    /// Starts to wait for a confirmation. Returns whether the export was a promise.
    pub fn resolve(&mut self, context: &Context<'_>) -> bool {
        let is_promise = self.is_promise();
        if is_promise {
            self.state = State::Unconfirmed { deadline: context.now() + context.config().handoff_timeout };
        }
        is_promise
    }

    pub fn handle_message(&mut self, context: &mut Context<'_>, message: ExportMessage) {
        match message {
            ExportMessage::Confirm(confirmation) => self.confirm(context, confirmation),
            ExportMessage::Open if matches!(self.state, State::Confirmed) => {
                self.record_blocked_time(context.now());
                (self.state, self.parent, self.is_blocker_reported) = (State::Open, None, false);
                self.send_confirmation(context);
            }
            ExportMessage::Open => {}
            ExportMessage::Refuse { error, is_proof } => {
                if is_proof {
                    self.mark_unique(context);
                }
                self.fail(context, *error);
                // A replay sends no `Release`.
                if !is_proof {
                    self.discard(context);
                }
            }
            ExportMessage::Discard => self.discard(context),
            ExportMessage::RemoveFork { fence, fork } => {
                self.forks.remove((fence, fork));
                self.expiry.scan_at = Time::ZERO;
            }
            ExportMessage::Revoke { issuer, revoker } => {
                self.fail(context, ReferenceError::Revoked);
                self.revocations.push((issuer, revoker));
            }
        }
    }

    fn confirm(&mut self, context: &mut Context<'_>, Confirmation { object, rights, parent }: Confirmation) {
        self.record_blocked_time(context.now());
        self.mark_unique(context);
        (self.object, self.rights, self.parent) = (Some(object), rights, parent);
        if self.error().is_some() {
            return self.leave_parent(context);
        }
        if self.source == Source::Certificate {
            context.link.extend_allowance();
        }
        let is_exempt = matches!(self.source, Source::Promise | Source::LocalGift)
            || context.is_loopback()
            || self.serves_during_drain();
        let admission = context.tables.phase().admit_reference(self.source == Source::Lookup, is_exempt);
        match admission.and_then(|()| self.rights.register(context.create_export_address(self.number), context.now())) {
            Ok(()) => self.state = if self.parent.is_some() { State::Confirmed } else { State::Open },
            Err(error) => self.fail(context, error),
        }
        self.send_confirmation(context);
    }

    /// Does nothing during the handshake: the holder could issue a certificate that arrives before the key to verify it.
    pub fn send_confirmation(&self, context: &mut Context<'_>) {
        if let (State::Confirmed | State::Open, Some(object), Some(_)) =
            (&self.state, &self.object, context.peer.info())
        {
            let interface =
                if self.source == Source::Lookup { object.options.interface.to_string() } else { String::new() };
            let (object_number, is_open) = (object.number, matches!(self.state, State::Open));
            context.register_issuer();
            if context.tables.phase() != Phase::Running {
                context.send(&ImportFrame::Draining);
            }
            let (reference, has_imports) = (self.number, context.tables.node.has_imports());
            context.send(&ImportFrame::Confirm { reference, object_number, is_open, interface, has_imports });
        }
    }

    /// Opens the export of a new local object.
    pub fn set_object(&mut self, object: Arc<Object>) {
        (self.state, self.object) = (State::Open, Some(object));
    }

    pub fn accept(&mut self) {
        self.start_deadline = ACCEPTED;
    }

    /// Precedes a change that may let queued calls start, so that their wait is not taken for an overload. The round
    /// trips for a decision or the caller's time do not count, since an overload causes them.
    pub fn record_blocked_time(&mut self, now: Time) {
        if !self.is_ready() && self.drops.first_stop().is_none() && !self.expiry.awaits_caller_time {
            self.blocked_until = now;
        }
    }

    pub fn release(&mut self, context: &mut Context<'_>, certificates: IssuedCertificates) {
        match self.state {
            _ if self.release.is_some() => {}
            // The holder has given up on the handoff.
            State::Promised | State::Unconfirmed { .. } => self.discard(context),
            _ => self.mark_released(certificates),
        }
    }

    /// Handles the end of the holder's session. The calls that arrived whole and in order still run.
    pub fn abandon(&mut self, context: &mut Context<'_>, last_expiry: Time) {
        self.truncate_queue(context, self.queue.first_incomplete());
        self.queue.cancel_queued();
        for &IncomingCall { position, .. } in self.queue.running() {
            let id = context.create_request_id(CallName { reference: self.number, position });
            context.emit(Event::RequestCancelled(id));
        }
        self.mark_released(IssuedCertificates { count: u64::MAX, last_expiry });
    }

    /// Ends the export without telling the holder, which has released it or learns from a reply.
    pub fn discard(&mut self, context: &mut Context<'_>) {
        self.mark_released(IssuedCertificates::default());
        self.fail(context, ReferenceError::PipelineFailed);
    }

    /// Stops the export for good. Running handlers finish and reply; no other call starts.
    pub fn fail(&mut self, context: &mut Context<'_>, error: ReferenceError) {
        if matches!(error, ReferenceError::Revoked | ReferenceError::GiftExpired) {
            self.fail_streams(context, &error);
        }
        if self.error().is_some() {
            return;
        }
        // Another copy of a first message may also have resolved a promise, and run its calls.
        let is_proof = self.withheld_drops.is_none() && !self.is_promise();
        let previous_state = std::mem::replace(&mut self.state, State::Broken(Box::new(error.clone())));
        if self.release.is_none() {
            if matches!(
                (previous_state, self.source),
                (State::Unconfirmed { .. }, Source::Lookup | Source::Certificate)
            ) {
                log_refusal(context, &error);
            }
            let first_unstarted = is_proof.then(|| self.queue.first_unstarted());
            context.send(&ImportFrame::Break { reference: self.number, error, first_unstarted });
        }
        self.discard_calls(context, Position(0));
        self.leave_parent(context);
    }

    /// Breaks the reference in place of dropping the detached call at `position`, which no later call may overtake.
    pub fn fail_from(&mut self, context: &mut Context<'_>, position: Position, error: ReferenceError) {
        // The holder of an unconfirmed reference sees a failed handoff, of which no call may run.
        if !matches!(self.state, State::Confirmed | State::Open) {
            return self.fail(context, error);
        }
        self.truncate_queue(context, position);
        context.send(&ImportFrame::Break { reference: self.number, error, first_unstarted: Some(position) });
    }

    /// Discards the calls from `position` on, and accepts no more.
    fn truncate_queue(&mut self, context: &mut Context<'_>, position: Position) {
        self.discard_calls(context, position);
        self.queue.truncate(position);
        self.is_truncated = true;
    }

    /// Does whatever the export's state and the time now allow, except to start a call. Returns false once the export
    /// has ended and must be removed.
    #[inline]
    pub fn advance(&mut self, context: &mut Context<'_>) -> bool {
        let armed_deadline = self.timer.deadline().unwrap_or(Time::MAX);
        let is_steady = matches!(self.state, State::Open) && self.release.is_none() && self.forks.is_empty();
        if is_steady && self.queue.free_if_idle(context.tables.spare_queues()) {
            self.expiry.scan_at = Time::MAX;
        }
        (is_steady && context.now() < armed_deadline && armed_deadline <= self.next_deadline())
            || self.handle_changes(context)
    }

    #[inline(never)]
    fn handle_changes(&mut self, context: &mut Context<'_>) -> bool {
        let now = context.now();
        if self.next_deadline() <= now {
            self.handle_deadlines(context);
        }
        let retention = self.compute_retention(context);
        if self.release.is_some() && retention.is_none() && self.start_deadline != ACCEPTED {
            self.discard(context);
        }
        // No `Decide` follows a release.
        if let Some(position) = self.release.and(self.drops.first_stop())
            && self.queue.queued().back().is_some_and(|queued| position < queued.call.position)
        {
            self.truncate_queue(context, position);
        }
        if !self.forks.is_empty() {
            self.advance_forks(context);
        }
        if !self.revocations.is_empty() && !self.queue.is_starting() {
            for &(issuer, revoker) in std::mem::take(&mut self.revocations).iter() {
                context.post(issuer, SessionMessage::Revoked(revoker));
            }
        }
        let key = TimerKey::Export(context.link.key(), self.number);
        if self.queue.free_if_idle(context.tables.spare_queues()) {
            self.expiry.scan_at = Time::MAX;
            let is_unused = self.release.is_some() && retention.is_none() && self.forks.is_empty();
            if let Some(object) = self.object.take_if(|_| is_unused || matches!(self.state, State::Broken(_))) {
                context.tables.release_object(object);
            }
            if is_unused && self.stream_count == 0 {
                self.leave_parent(context);
                self.rights.unregister(context.create_export_address(self.number));
                context.tables.timers().disarm(&mut self.timer, key);
                return false;
            }
        }
        let deadline = self.next_deadline().min(retention.unwrap_or(Time::MAX));
        if deadline < Time::MAX {
            context.tables.timers().arm(&mut self.timer, key, deadline);
        }
        true
    }

    pub fn clear_timer(&mut self) {
        self.timer = Timer::default();
    }

    #[inline]
    fn next_deadline(&self) -> Time {
        match self.state {
            State::Promised => Time::MAX,
            State::Unconfirmed { deadline } => deadline,
            State::Broken(_) if self.stream_count == 0 => Time::MAX,
            State::Broken(_) => self.rights.expiry(),
            // The calls of a ready export are checked when they start.
            _ if self.is_ready() => self.rights.expiry(),
            _ => self.rights.expiry().min(self.expiry.scan_at),
        }
    }

    #[cold]
    fn handle_deadlines(&mut self, context: &mut Context<'_>) {
        match self.state {
            State::Unconfirmed { .. } => self.fail(context, ReferenceError::FenceNotReached),
            _ if self.rights.expiry() <= context.now() => self.fail(context, ReferenceError::GiftExpired),
            _ => self.expire_calls(context),
        }
    }

    /// Returns until when a released export waits for its certificates. A broken one tells them why.
    #[inline]
    fn compute_retention(&self, context: &Context<'_>) -> Option<Time> {
        let release = self.release.filter(|release| self.redeemed_count < release.count)?;
        Some(release.last_expiry).filter(|&expiry| context.now() < expiry && context.tables.phase() != Phase::Closed)
    }

    /// A holder that has not accepted may have reported a failure. Only its certificates can still prove otherwise.
    fn mark_released(&mut self, certificates: IssuedCertificates) {
        self.release.get_or_insert(certificates);
        if self.start_deadline != ACCEPTED {
            self.start_deadline = None;
        }
    }

    fn leave_parent(&mut self, context: &mut Context<'_>) {
        if let Some(parent) = self.parent.take() {
            let (fence, fork) = (parent.fence, context.create_export_address(self.number));
            context.tables.outbox.post_to_export(parent.address, ExportMessage::RemoveFork { fence, fork });
        }
    }
}

/// The forks that wait for this export.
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

    fn advance_forks(&mut self, context: &mut Context<'_>) {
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

/// The calls, from their arrival to their start or their drop.
impl Export {
    #[inline]
    pub fn enqueue(&mut self, context: &mut Context<'_>, queued: QueuedCall) {
        self.stream_count += queued.message.streams.len();
        self.expiry.scan_at = self.expiry.scan_at.min(queued.call.made_at + queued.call.timeout / 2);
        self.queue.push(context.tables.spare_queues(), queued);
    }

    /// A truncated queue must not move, or a fence would seem to have passed the calls that were discarded.
    pub fn skip_to(&mut self, position: Position) {
        if self.accepts_calls() {
            self.queue.skip_to(position);
        }
    }

    #[inline(never)]
    pub fn update_call(&mut self, context: &mut Context<'_>, position: Position, update: CallUpdate) {
        if let Some(queued) = self.queue.find_queued(position) {
            queued.call.apply_update(update);
            queued.is_expired |= matches!(update, CallUpdate::Expire);
            let scan_at = queued.deadline().min(queued.call.made_at + queued.call.timeout / 2);
            self.expiry.request_scan(&self.queue, context.now(), scan_at);
        } else if let Some(call) = self.queue.find_running(position) {
            let id = context.create_request_id(CallName { reference: self.number, position });
            let was_cancelled = call.flags.contains(CallFlags::CANCELLED);
            call.apply_update(update);
            match update {
                CallUpdate::SetTimeout(_) => context.emit(Event::RequestDeadlineChanged(id, call.deadline())),
                CallUpdate::Cancel | CallUpdate::Expire if !was_cancelled => context.emit(Event::RequestCancelled(id)),
                _ => {}
            }
        } else if self.drops.is_undecided(position) {
            if let CallUpdate::Waive(waiver) = update {
                self.drops.apply_waiver(position, waiver);
            } else if matches!(update, CallUpdate::RetractSkip) && self.accepts_calls() {
                // The calls that the holder has made since it detached this one follow the update.
                self.fail_from(context, self.queue.next_position(), ReferenceError::CallDropped);
            }
        }
    }

    pub fn complete_payload(&mut self, context: &Context<'_>, position: Position, payload: Vec<u8>) {
        self.record_blocked_time(context.now());
        self.queue.complete_payload(position, payload, context.now());
        self.expiry.request_scan(&self.queue, context.now(), Time::ZERO);
    }

    pub fn fail_payload(&mut self, context: &mut Context<'_>, position: Position, error: &StreamError) {
        let Some(queued) = self.queue.find_queued(position) else { return };
        let (timeout, is_detached) = (queued.call.timeout, queued.call.is_detached());
        // After a closed port, the holder aborts the payloads of a broken reference, whose calls have not expired.
        let is_port_closed =
            matches!(error, StreamError::Broken(ReferenceError::Session(crate::SessionError::PortClosed(_))));
        match *error {
            StreamError::Broken(ReferenceError::Limit(error)) if is_detached => {
                self.fail_from(context, position, error.into())
            }
            _ if is_detached || is_port_closed => self.fail_from(context, position, ReferenceError::IncompleteCall),
            StreamError::Broken(ReferenceError::Limit(error)) => self.drop_call(context, position, error.into()),
            _ => self.drop_call(context, position, RejectReason::Expired { timeout, blocked_by: None }),
        }
    }

    /// Starts the next call, unless it has expired or must wait. A request is large, so it is written to `output`.
    #[inline]
    pub fn start_call(&mut self, context: &mut Context<'_>, schedule: Schedule, output: &mut Option<Request>) {
        let Some((queued, object)) = self.queue.peek_startable().filter(|_| self.is_ready()).zip(self.object.as_ref())
        else {
            return;
        };
        let (now, deadline) = (context.now(), queued.deadline());
        let IncomingCall { position, timeout, flags, arrived_at, .. } = queued.call;
        let is_droppable = self.is_droppable(&queued.call);
        if is_droppable {
            let Poll::Ready(is_expired) = self.expiry.poll_expired(context, queued) else { return };
            if is_expired {
                return self.drop_call(context, position, RejectReason::Expired { timeout, blocked_by: None });
            }
        }
        if self.start_deadline.is_some_and(|deadline| deadline <= now) {
            self.start_deadline = None;
            context.send(&ImportFrame::RequestAccept(self.number));
            return;
        }
        // A call can arrive before its export's grant is known.
        if let Err(reason) = self.rights.check_method(&queued.call.method) {
            return self.drop_call(context, position, reason);
        }
        let (method, message, metadata) = self.queue.start_first(schedule);
        (self.expiry.busy_until, self.is_blocker_reported) = (now + timeout, false);
        context.link.counters().calls_handled += 1;
        *output = Some(Request {
            id: context.create_request_id(CallName { reference: self.number, position }),
            object: object.key,
            caller: context.peer.node_id(),
            method,
            message,
            deadline: Some(deadline).filter(|&time| time < Time::MAX),
            is_cancelled: flags.contains(CallFlags::CANCELLED),
            metadata,
            arrived_at: arrived_at.max(self.blocked_until),
            later_call_count: 0,
            is_refusable: is_droppable && !context.is_loopback() && !object.options.serves_during_drain,
        });
    }

    /// Tells the holder of a call that is no longer queued and will not run, and fails the gifts that depend on it.
    /// Only the holder knows whether anyone will read the error, so later calls wait for its decision.
    #[cold]
    pub fn report_drop(
        &mut self,
        context: &mut Context<'_>,
        position: Position,
        (flags, waiver): (CallFlags, Waiver),
        reason: RejectReason,
    ) {
        // The driver may refuse a call after gifts were confirmed behind it. Those that do not require the call prove
        // that the holder skips it, and must not depend on its `Decide`.
        let precedes_gift = self.forks.refuse_dependents(&mut context.tables.outbox, position, waiver);
        let is_skipped = flags.allows_skip() || waiver != Waiver::NONE || precedes_gift;
        let stops_queue = !is_skipped && self.queue.last_started() <= position;
        self.drops.record_drop(position, waiver, stops_queue);
        let call = CallName { reference: self.number, position };
        let frame = ImportFrame::Dropped { call, reason, stops_queue };
        match self.withheld_drops.as_mut() {
            Some(frames) => frames.push(frame),
            None => _ = context.send(&frame),
        }
    }

    /// Records that no other presentation of the certificate can run calls.
    fn mark_unique(&mut self, context: &mut Context<'_>) {
        self.withheld_drops.take().unwrap_or_default().iter().for_each(|frame| _ = context.send(frame));
    }

    /// Applies the holder's decision about the dropped call at `position`.
    pub fn apply_decision(&mut self, context: &mut Context<'_>, position: Position, is_skipped: bool, waiver: Waiver) {
        if self.drops.apply_decision(position, waiver) && !is_skipped {
            self.truncate_queue(context, position);
        }
    }

    /// See [`RequestHandle::check_start`](crate::RequestHandle::check_start).
    pub fn check_start(&self, position: Position, now: Time, is_late: bool) -> Result<(), RequestError> {
        if let Some(error @ (ReferenceError::Revoked | ReferenceError::GiftExpired)) = self.error() {
            return Err(RequestError::Refused(error.to_string()));
        }
        // Later calls and gifts may already have started behind a call that no longer blocks the queue.
        let Some(call) = self.queue.blocking_call().filter(|call| call.position == position) else { return Ok(()) };
        let is_window_closed = self.start_deadline.is_some_and(|deadline| deadline <= now);
        if self.is_droppable(call) && (is_late || is_window_closed || self.error().is_some()) {
            return Err(RequestError::Overloaded { delay: now - call.arrived_at });
        }
        Ok(())
    }

    /// Ends whatever the blocking handler may await from its caller, once that has been silent for `timeout`. Returns
    /// when to check again.
    pub fn interrupt_blocking_call(&mut self, context: &mut Context<'_>, timeout: Duration) -> Option<Time> {
        let call = self.queue.blocking_call()?;
        // The call may have come through a wormhole, long after the caller's last packet.
        let deadline = context.link.last_arrival().max(call.arrived_at) + timeout;
        if context.now() < deadline {
            return Some(deadline);
        }
        let (position, attachments) = (call.position, call.attachments.as_deref());
        for &stream in attachments.iter().flat_map(|attachments| &attachments.streams) {
            context.fail_stream(stream, StreamError::Timeout { timeout });
        }
        let callbacks = attachments.map_or(&[][..], |attachments| &attachments.references);
        callbacks.iter().for_each(|&callback| context.tables.expire_calls(callback, context.link.key(), timeout));
        // The handler may call back again.
        let next_check = (!callbacks.is_empty()).then(|| context.now() + timeout / 8);
        self.update_call(context, position, CallUpdate::Cancel);
        next_check
    }

    /// Drops the calls that have expired behind a blocking call, and names that call to a holder whose calls are delayed.
    fn expire_calls(&mut self, context: &mut Context<'_>) {
        let scan = match self.expiry.scan_calls(context, &self.queue, &self.forks, self.stream_count > 0) {
            Ok(scan) => scan,
            Err(position) => return self.fail_from(context, position, ReferenceError::CallDropped),
        };
        let method = self.find_blocking_method().cloned();
        for (position, timeout) in scan.expired {
            let blocked_by = method.as_ref().map(MethodName::to_string);
            self.drop_call(context, position, RejectReason::Expired { timeout, blocked_by });
        }
        if let Some(method) = method.filter(|_| scan.is_delayed && !self.is_blocker_reported) {
            self.is_blocker_reported = true;
            let call = CallName { reference: self.number, position: self.queue.first_unstarted() };
            context.send(&ImportFrame::Blocked { call, method });
        }
    }

    #[inline]
    fn is_droppable(&self, call: &IncomingCall) -> bool {
        !call.is_detached() && !self.forks.waits_for(call.position)
    }

    fn find_blocking_method(&self) -> Option<&MethodName> {
        let own_method = self.queue.blocking_call().map(|call| &call.method);
        own_method.or_else(|| self.parent.as_ref()?.blocking_method.as_ref())
    }

    #[cold]
    fn drop_call(&mut self, context: &mut Context<'_>, position: Position, reason: RejectReason) {
        self.record_blocked_time(context.now());
        let Some(queued) = self.queue.remove_queued(position) else { return };
        let counters = context.link.counters();
        match reason {
            RejectReason::Expired { .. } => counters.calls_expired += 1,
            RejectReason::NotGranted { .. } => {}
            _ => counters.calls_refused += 1,
        }
        context.tables.report_dropped_call(&queued.message.payload);
        let terms = (queued.call.flags, queued.call.waiver);
        discard_call(context, queued);
        self.report_drop(context, position, terms, reason);
    }

    /// Removes the queued calls from `start` on, without answering them.
    fn discard_calls(&mut self, context: &mut Context<'_>, start: Position) {
        while let Some(last) = self.queue.queued().back().filter(|last| start <= last.call.position)
            && let Some(queued) = self.queue.remove_queued(last.call.position)
        {
            discard_call(context, queued);
        }
    }

    fn fail_streams(&self, context: &mut Context<'_>, error: &ReferenceError) {
        let is_own = |owner: &StreamOwner| matches!(*owner, StreamOwner::Export(number) if number == self.number);
        let streams = context.streams.iter().filter(|(_, owner)| is_own(owner)).take(self.stream_count);
        for id in streams.map(|(id, _)| id).collect::<Vec<_>>() {
            context.fail_stream(id, StreamError::Broken(error.clone()));
        }
    }
}

fn discard_call(context: &mut Context<'_>, queued: QueuedCall) {
    if let Some(promise) = queued.call.promise {
        context.tables.outbox.post_to_export(context.create_export_address(promise), ExportMessage::Discard);
    }
    if let Some((stream, _)) = queued.missing_payload {
        context.fail_stream(stream, StreamError::Stopped);
    }
    context.tables.outbox.discard_message(queued.message);
}

/// Answers for an export that was not created. `is_proof`: no copy of the peer's calls on it has run or will run.
pub(super) fn refuse_reference(
    context: &mut Context<'_>,
    reference: ReferenceNumber,
    error: ReferenceError,
    is_proof: bool,
) {
    log_refusal(context, &error);
    context.send(&ImportFrame::Break { reference, error, first_unstarted: is_proof.then_some(Position(0)) });
}

fn log_refusal(context: &Context<'_>, error: &ReferenceError) {
    crate::log_limited!(INFO, peer = %context.peer.node_id(), %error, "refused a certificate or a lookup");
}
