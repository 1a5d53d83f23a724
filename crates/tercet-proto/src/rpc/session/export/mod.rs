//! The host's side of one reference: its state and rights, from its request to its removal.

mod calls;
mod class;
mod expiry;
mod forks;
mod recall;
mod retention;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use smart_default::SmartDefault;

pub(in crate::rpc) use self::forks::{ForkRequest, Forks};
use super::Context;
use super::drop_log::DropLog;
use super::issuing::{announce_giver, register_issuer};
use super::peer::TokenIssuer;
use super::usage::Usage;
use crate::lazy_box::{Empty, LazyBox};
use crate::memory::{Permit, Quota};
use crate::rpc::call_queue::CallQueue;
use crate::rpc::event::RestoreRequest;
use crate::rpc::fork::Parent;
use crate::rpc::frame::{ImportFrame, IssuedCertificates};
use crate::rpc::ids::{CallName, Position, ReferenceNumber};
use crate::rpc::lifecycle::Phase;
use crate::rpc::node::Object;
use crate::rpc::persistence::{TokenClaims, TokenClasses};
use crate::rpc::rights::{Revocation, Rights};
use crate::rpc::tables::{ExportMessage, TimerKey};
use crate::time::Timer;
use crate::{ClassId, ClassSet, Event, Features, ObjectKey, ReferenceError, SessionError, StreamId, Time};

const ACCEPTED: Option<Time> = Some(Time::MAX);

#[derive(SmartDefault)]
pub(in crate::rpc) struct Export {
    number: ReferenceNumber,
    state: State,
    /// Present from the confirmation until the export is broken and has no running call.
    pub object: Option<Arc<Object>>,
    pub rights: Rights,
    source: Source,
    /// `None` for this node's own references, which have no limit.
    permit: Option<Permit>,
    pub parent: Option<Box<Parent>>,
    /// From this time on, the holder can report its handoff as failed. `None` while its `Accept` is awaited.
    #[default(ACCEPTED)]
    start_deadline: Option<Time>,

    pub queue: CallQueue,
    /// The reference is broken for its holder from the queue's next position on. Earlier calls and gifts proceed.
    truncation: Option<Box<ReferenceError>>,
    /// No queued call needs attention before this time.
    #[default(Time::MAX)]
    scan_at: Time,
    /// No call starts before `scan_at`.
    awaits_caller_time: bool,
    /// From when the timeout of the latest call that started counts, for the detached calls behind it.
    busy_since: Time,
    /// Until this time, the queued calls waited for something other than the CPU.
    blocked_until: Time,
    is_blocker_reported: bool,
    pub drops: LazyBox<DropLog>,
    request: PendingRequest,
    /// True until the holder of a certificate has been told whether this node hosts its object.
    withholds_drops: bool,
    pub forks: Forks,
    /// Another session has had a confirmed fork since none waited.
    has_had_foreign_fork: bool,
    /// The open streams of its calls and results.
    pub streams: LazyBox<BTreeSet<StreamId>>,
    waits: LazyBox<Waits>,

    /// Present once the holder has released the reference or its session has ended.
    release: Option<IssuedCertificates>,
    redeemed_count: u64,
    pub timer: Timer,
    pub is_listed_as_ready: bool,
    pub is_abandoned: bool,
}

/// What an export has asked for, until the `Confirm` or `Refuse` that answers it.
#[derive(Clone, Copy, Default, PartialEq)]
enum PendingRequest {
    #[default]
    None,
    /// To consume its certificate. Another copy of a first message may have run its calls, so a refusal proves nothing.
    Redemption,
    /// For its persistent object. The export remains meanwhile, so that the request counts against the limits.
    Load { is_urgent: bool },
}

/// What rarely waits for an export's calls.
#[derive(Default)]
struct Waits {
    /// Revocations that wait for the start of a handler.
    revocations: Vec<Arc<Revocation>>,
    class_loans: Vec<class::ClassLoan>,
    /// The heaviest class of those loans.
    borrowed_class: Option<ClassId>,
    /// The calls continue a transfer, so a shutdown accepts them.
    is_transfer: bool,
    /// Present for a promise that has a detached call, or whose result another node hosts.
    recall: Option<recall::Recall>,
    /// The recalled promises of this export's calls, each behind the first position that waits for it.
    recall_stops: BTreeSet<(Position, ReferenceNumber)>,
}

impl Empty for Waits {
    const EMPTY: &'static Self = &Self {
        revocations: Vec::new(),
        class_loans: Vec::new(),
        borrowed_class: None,
        is_transfer: false,
        recall: None,
        recall_stops: BTreeSet::new(),
    };
}

#[derive(SmartDefault)]
enum State {
    /// Holds pipelined calls until the call that returns its object has finished.
    #[default]
    Promised {
        caller: ReferenceNumber,
        /// The traffic classes that gifts have lent to `caller`.
        lent_classes: ClassSet,
    },
    Unconfirmed {
        deadline: Time,
    },
    Confirmed,
    Open,
    Broken(Box<ReferenceError>),
}

/// How an export is requested.
#[derive(Clone, Copy, Default, PartialEq)]
pub(in crate::rpc) enum Source {
    #[default]
    Promise,
    /// This node gives its own object.
    LocalGift,
    Lookup,
    Certificate,
    Restoration,
}

impl Export {
    pub fn new(context: &Context, number: ReferenceNumber, source: Source, permit: Option<Permit>) -> Self {
        let mut export = Self { number, source, permit, ..Self::default() };
        // A gift counts before its certificate is consumed, which can happen in another partition.
        export.rights.has_certificate = source == Source::Certificate;
        if source != Source::Promise {
            export.resolve(context);
        }
        export
    }

    /// Calls start without an `Accept` until `start_deadline`.
    pub fn set_parent(&mut self, parent: Parent, start_deadline: Time) {
        (self.parent, self.start_deadline) = (Some(Box::new(parent)), Some(start_deadline));
        (self.request, self.withholds_drops) = (PendingRequest::Redemption, true);
    }

    /// Like [`Self::set_parent`], for a certificate of an earlier incarnation, whose serial is consumed already.
    pub fn set_inherited(&mut self, start_deadline: Time) {
        (self.start_deadline, self.withholds_drops) = (Some(start_deadline), true);
    }

    /// Asks the driver for the object, whose `Confirm` or `Refuse` follows.
    pub fn request_object(&mut self, context: &mut Context, object_key: ObjectKey, rights: Rights) {
        // A handoff has a timeout.
        let is_urgent = self.source == Source::Certificate;
        self.request = PendingRequest::Load { is_urgent };
        let request = RestoreRequest { object_key, is_urgent, fork: context.create_fork(self.number), rights };
        context.tables.outbox.emit(Event::RestoreRequested(Box::new(request)));
    }

    /// Returns whether its object is requested, and was not urgent yet.
    pub fn expedite_load(&mut self) -> bool {
        let is_first = self.request == PendingRequest::Load { is_urgent: false };
        if is_first {
            self.request = PendingRequest::Load { is_urgent: true };
        }
        is_first
    }

    pub fn quota(&self) -> Option<&Quota> {
        self.permit.as_ref().map(Permit::quota)
    }

    pub fn error(&self) -> Option<&ReferenceError> {
        if let State::Broken(error) = &self.state { Some(error) } else { None }
    }

    pub fn is_promise(&self) -> bool {
        matches!(self.state, State::Promised { .. })
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open)
    }

    pub fn accepts_calls(&self) -> bool {
        self.release.is_none() && self.error().is_none() && self.truncation.is_none()
    }

    pub fn mark_as_transfer(&mut self) {
        self.waits.is_transfer = true;
    }

    /// Whether a shutdown that is no restart waits for its further calls.
    pub fn continues_transfer(&self, context: &Context) -> bool {
        self.waits.is_transfer && context.tables.phase == Phase::ShuttingDown && !context.is_draining_for_restart()
    }

    pub fn serves_during_drain(&self) -> bool {
        self.object.as_ref().is_some_and(|object| object.options.serves_during_drain)
    }

    #[inline]
    pub fn is_ready(&self) -> bool {
        matches!(self.state, State::Open)
            && self.start_deadline.is_some()
            && !self.awaits_caller_time
            && self.queue.peek_startable().is_some()
            && self.drops.first_stop().is_none_or(|stop| self.queue.first_unstarted() < stop)
            && !self.awaits_recall()
    }

    pub fn usage(&self) -> Usage {
        Usage {
            charged_bytes: self.queue.charged_bytes,
            missing_bytes: self.queue.missing_bytes,
            queued_count: self.queue.queued.len() as u32,
            running_count: self.queue.running.len() as u32,
            drop_count: self.drops.len() as u32,
            unreleased_count: u32::from(self.release.is_none()),
            gift_count: u32::from(self.rights.has_certificate && self.accepts_calls()),
            retained_count: u32::from(
                self.release.is_some_and(|release| self.redeemed_count < release.count) && self.error().is_none(),
            ),
        }
    }

    /// Starts to wait for a confirmation. Returns whether the export was a promise.
    pub fn resolve(&mut self, context: &Context) -> bool {
        let is_promise = self.is_promise();
        if is_promise {
            // A restoration waits for its turn at the loader, which has a timeout of its own.
            let timeout =
                if self.source == Source::Restoration { Duration::MAX } else { context.config().handoff_timeout };
            self.state = State::Unconfirmed { deadline: context.now() + timeout };
        }
        is_promise
    }

    pub fn handle_message(&mut self, context: &mut Context, message: ExportMessage) {
        match message {
            ExportMessage::Confirm(object, rights, parent) => self.confirm(context, object, rights, parent),
            ExportMessage::Open if matches!(self.state, State::Confirmed) => {
                self.record_blocked_time(context.now());
                (self.state, self.parent, self.is_blocker_reported) = (State::Open, None, false);
                self.queue.record_opening(context.now());
                self.send_confirmation(context, Duration::ZERO);
            }
            ExportMessage::Open => {}
            ExportMessage::Refuse { error, is_proof } => {
                if is_proof || self.request != PendingRequest::Redemption {
                    self.request = PendingRequest::None;
                }
                self.fail(context, *error);
                // A replay sends no `Release`.
                if !is_proof {
                    self.discard(context);
                }
            }
            ExportMessage::Discard => self.discard(context),
            ExportMessage::EndRecall { promise, position, is_lost } => {
                self.end_recall(context, (position, promise), is_lost)
            }
            ExportMessage::RemoveFork(fence, fork) => {
                self.forks.remove((fence, fork));
                self.request_scan(context.now(), Time::ZERO);
            }
            ExportMessage::QueryBusy(fork) => {
                context.tables.outbox.post_to_export(fork, ExportMessage::Busy(self.create_busy_report(context.now())));
                self.query_parent(context);
            }
            ExportMessage::Busy(report) => self.parent.iter_mut().for_each(|parent| parent.report = report),
            ExportMessage::LendClass(class, end) => self.lend_class(context, class, end),
            ExportMessage::Revoke(revocation) => {
                self.fail(context, ReferenceError::Revoked);
                self.waits.revocations.push(revocation);
            }
        }
    }

    fn confirm(&mut self, context: &mut Context, object: Arc<Object>, rights: Rights, parent: Option<Box<Parent>>) {
        self.record_blocked_time(context.now());
        self.request = PendingRequest::None;
        (self.object, self.rights, self.parent) = (Some(object), rights, parent);
        if self.rights.class.is_some() {
            self.move_channels(context);
        }
        if self.error().is_some() {
            return self.leave_parent(context);
        }
        if self.source == Source::Certificate {
            context.link.extend_allowance();
        }
        let admission = match (context.tables.phase, self.source) {
            (Phase::Closed, _) => Err(ReferenceError::Session(SessionError::Shutdown)),
            (Phase::Draining | Phase::ShuttingDown, Source::Lookup) | (Phase::ShuttingDown, Source::Certificate)
                if !context.is_loopback() && !self.serves_during_drain() =>
            {
                Err(ReferenceError::Session(SessionError::Draining))
            }
            _ => self.rights.register(context.create_export_address(self.number), context.now()),
        };
        let wait = match self.state {
            State::Unconfirmed { deadline } => (context.now() + context.config().handoff_timeout) - deadline,
            _ => Duration::ZERO,
        };
        self.queue.record_opening(context.now());
        match admission {
            Ok(()) => self.state = if self.parent.is_some() { State::Confirmed } else { State::Open },
            Err(error) => self.fail(context, error),
        }
        self.send_confirmation(context, wait);
    }

    /// Does nothing during the handshake: the holder could issue a certificate that arrives before the key to verify it.
    /// `wait` is how long the export was unconfirmed.
    pub fn send_confirmation(&mut self, context: &mut Context, wait: Duration) {
        let object = self.object.as_ref().filter(|_| context.peer.info().is_some());
        if let (State::Confirmed | State::Open, Some(object)) = (&self.state, object) {
            let interface =
                if self.source == Source::Lookup { object.options.interface.to_string() } else { String::new() };
            let (object_number, is_open) = (object.get_number(), matches!(self.state, State::Open));
            register_issuer(context);
            if self.rights.class.is_some() || !self.rights.selectable_classes.is_empty() {
                self.announce_classes(context);
            }
            if object.get_object_key().is_some() {
                send_token(context, self, self.number);
            }
            if context.tables.phase != Phase::Running || context.is_draining_for_restart() {
                context.send(&ImportFrame::Draining);
            }
            let (reference, has_imports) = (self.number, context.tables.node.has_imports());
            let wait = context.link.get_features().contains(Features::TIMINGS).then_some(wait);
            context.send_answer(&ImportFrame::Confirm {
                reference,
                object_number,
                is_open,
                interface,
                has_imports,
                wait,
            });
            // The check of a deferred start cannot wait for a round trip.
            if object.options.defers_start && self.start_deadline != ACCEPTED {
                context.send(&ImportFrame::RequestAccept(reference));
            }
            self.send_withheld_drops(context);
        }
    }

    /// Opens the export of a new local object, or a dormant one.
    pub fn set_object(&mut self, object: Arc<Object>) {
        (self.state, self.object) = (State::Open, Some(object));
    }

    pub fn accept(&mut self) {
        self.start_deadline = ACCEPTED;
    }

    /// Precedes a change that may let queued calls start, so that their wait is not taken for an overload. The round
    /// trips for a decision or the caller's time do not count, since an overload causes them.
    pub fn record_blocked_time(&mut self, now: Time) {
        if !self.is_ready() && self.drops.first_stop().is_none() && !self.awaits_caller_time {
            self.blocked_until = now;
        }
    }

    pub fn release(&mut self, context: &mut Context, certificates: IssuedCertificates) {
        let last_expiry = certificates.last_expiry.min(context.now() + context.config().certificate_ttl);
        if self.release.is_some() {
            return;
        }
        // A holder releases a reference with unanswered calls only after a break has ended them.
        self.cancel_calls(context, &[]);
        match self.state {
            // The holder has given up on the handoff.
            State::Promised { .. } | State::Unconfirmed { .. } => self.discard(context),
            _ => self.mark_released(IssuedCertificates { last_expiry, ..certificates }),
        }
    }

    /// Handles the end of the holder's session. The calls that arrived whole and in order still run. Those in
    /// `pipelined_calls` are not cancelled, since other calls need their complete results.
    pub fn abandon(&mut self, context: &mut Context, last_expiry: Time, pipelined_calls: &[Position]) {
        if std::mem::replace(&mut self.is_abandoned, true) {
            return;
        }
        self.truncate_queue(context, self.queue.first_incomplete(), ReferenceError::FenceNotReached);
        self.cancel_calls(context, pipelined_calls);
        self.mark_released(IssuedCertificates { count: u64::MAX, last_expiry });
    }

    /// Ends the export without telling the holder, which has released it or learns from a reply.
    pub fn discard(&mut self, context: &mut Context) {
        self.mark_released(IssuedCertificates::default());
        self.fail(context, ReferenceError::PipelineFailed);
    }

    /// Stops the export for good. Running handlers finish and reply; no other call starts.
    pub fn fail(&mut self, context: &mut Context, error: ReferenceError) {
        if matches!(error, ReferenceError::Revoked | ReferenceError::GiftExpired) {
            self.fail_streams(context, &error);
        }
        if self.error().is_some() {
            return;
        }
        // Another copy of a first message may also have resolved a promise, and run its calls.
        let is_proof = self.request != PendingRequest::Redemption && !self.is_promise();
        let first_unstarted = if let State::Open = self.state { self.queue.first_unstarted() } else { Position(0) };
        let was_unconfirmed = matches!(self.state, State::Unconfirmed { .. });
        self.state = State::Broken(Box::new(error.clone()));
        if self.release.is_none() {
            if was_unconfirmed && matches!(self.source, Source::Lookup | Source::Certificate | Source::Restoration) {
                log_refusal(context, &error);
            }
            let first_unstarted = is_proof.then_some(first_unstarted);
            context.send_answer(&ImportFrame::Break { reference: self.number, error, first_unstarted });
        }
        if is_proof {
            self.send_withheld_drops(context);
        }
        self.discard_calls(context, Position(0));
        self.leave_parent(context);
    }

    /// Breaks the reference in place of dropping the detached call at `position`, which no later call may overtake.
    pub fn fail_from(&mut self, context: &mut Context, position: Position, error: ReferenceError) {
        // The holder of an unconfirmed reference sees a failed handoff, of which no call may run.
        if !matches!(self.state, State::Confirmed | State::Open) {
            return self.fail(context, error);
        }
        self.truncate_queue(context, position, error.clone());
        context.send_answer(&ImportFrame::Break { reference: self.number, error, first_unstarted: Some(position) });
    }

    /// Discards the calls from `position` on, and accepts no more. The gifts that require one of them fail with `error`.
    pub fn truncate_queue(&mut self, context: &mut Context, position: Position, error: ReferenceError) {
        self.discard_calls(context, position);
        // An earlier truncation has already visited the forks behind it.
        let end = if self.truncation.is_some() { self.queue.next_position } else { Position(u64::MAX) };
        self.queue.next_position = self.queue.next_position.min(position);
        self.forks.refuse_behind(&mut context.tables.outbox, self.queue.next_position..end, &error);
        self.truncation.get_or_insert_with(|| Box::new(error));
    }

    /// Does whatever the export's state and the time now allow, except to start a call. Returns false once the export
    /// has ended and must be removed.
    #[inline]
    pub fn advance(&mut self, context: &mut Context) -> bool {
        if self.waits.is_allocated() {
            if !self.waits.class_loans.is_empty() {
                self.update_loans(context);
            }
            self.advance_recall(context);
        }
        let armed_deadline = self.timer.deadline().unwrap_or(Time::MAX);
        let is_steady = matches!(self.state, State::Open) && self.release.is_none() && self.forks.is_empty();
        if is_steady && self.queue.free_if_idle(&mut context.tables.spare_queues) {
            self.scan_at = Time::MAX;
        }
        (is_steady
            && context.now() < armed_deadline
            && armed_deadline <= self.next_deadline().min(self.queue.cancel_at).min(self.drops.next_expiry()))
            || self.handle_changes(context)
    }

    #[inline(never)]
    fn handle_changes(&mut self, context: &mut Context) -> bool {
        let now = context.now();
        match self.state {
            _ if now < self.next_deadline() => {}
            State::Unconfirmed { .. } => self.fail(context, ReferenceError::FenceNotReached),
            _ if self.rights.expiry <= now => self.fail(context, ReferenceError::GiftExpired),
            _ => self.expire_calls(context),
        }
        if self.queue.cancel_at <= now {
            self.cancel_expired_handlers(context);
        }
        let retention = self.compute_retention(context);
        if retention.is_none() {
            self.release = self.release.and(Some(IssuedCertificates::default()));
        }
        let has_waiters = !self.queue.queued.is_empty() || !self.forks.is_empty();
        if self.release.is_some() && retention.is_none() && self.start_deadline != ACCEPTED && has_waiters {
            self.discard(context);
        }
        // No `Decide` follows a release.
        if let Some(position) = self.release.and(self.drops.first_stop())
            && self.queue.queued.back().is_some_and(|queued| position < queued.call.position)
        {
            self.truncate_queue(context, position, ReferenceError::CallDropped);
        }
        self.advance_recall(context);
        if !self.forks.is_empty() {
            self.advance_forks(context);
        }
        if !self.waits.revocations.is_empty() && !self.queue.is_starting && self.queue.start_grace_end <= now {
            for revocation in self.waits.revocations.drain(..) {
                context.tables.outbox.acknowledge_revocation(revocation);
            }
        }
        let key = TimerKey::Export(context.link.key(), self.number);
        if self.queue.free_if_idle(&mut context.tables.spare_queues) {
            self.scan_at = Time::MAX;
            let is_unused = self.release.is_some() && retention.is_none() && self.forks.is_empty();
            if let Some(object) = self.object.take_if(|_| is_unused || matches!(self.state, State::Broken(_))) {
                context.tables.release_object(object);
            }
            let awaits_load =
                matches!(self.request, PendingRequest::Load { .. }) && context.tables.phase != Phase::Closed;
            if is_unused && self.streams.is_empty() && !awaits_load {
                self.leave_parent(context);
                self.rights.unregister(context.create_export_address(self.number));
                context.tables.timers.disarm(&mut self.timer, key);
                return false;
            }
        }
        let mut deadline = self.next_deadline().min(self.queue.cancel_at).min(retention.unwrap_or(Time::MAX));
        if !self.waits.revocations.is_empty() && now < self.queue.start_grace_end {
            deadline = deadline.min(self.queue.start_grace_end);
        }
        if self.drops.len() > 0 && !self.forks.has_unconfirmed() {
            self.drops.remove_expired(now);
            deadline = deadline.min(self.drops.next_expiry());
        }
        context.tables.timers.arm(&mut self.timer, key, deadline);
        true
    }

    #[inline]
    fn next_deadline(&self) -> Time {
        match self.state {
            State::Promised { .. } => Time::MAX,
            State::Unconfirmed { deadline } => deadline,
            State::Broken(_) if self.streams.is_empty() => Time::MAX,
            State::Broken(_) => self.rights.expiry,
            // The calls of a ready export are checked when they start.
            _ if self.is_ready() => self.rights.expiry,
            _ => self.rights.expiry.min(self.scan_at),
        }
    }

    /// Returns until when a released export waits for its certificates. A broken one tells them why.
    fn compute_retention(&self, context: &Context) -> Option<Time> {
        let release = self.release.filter(|release| self.redeemed_count < release.count)?;
        Some(release.last_expiry).filter(|&expiry| context.now() < expiry && context.tables.phase != Phase::Closed)
    }

    /// A holder that has not accepted may have reported a failure. Only its certificates can still prove otherwise.
    fn mark_released(&mut self, certificates: IssuedCertificates) {
        self.release.get_or_insert(certificates);
        if self.start_deadline != ACCEPTED {
            self.start_deadline = None;
        }
    }

    fn leave_parent(&mut self, context: &mut Context) {
        if let Some(parent) = self.parent.take() {
            let (fence, fork) = (parent.fence, context.create_export_address(self.number));
            context.tables.outbox.post_to_export(parent.address, ExportMessage::RemoveFork(fence, fork));
        }
    }
}

/// Answers for an export that was not created. `is_proof`: no copy of the peer's calls on it has run or will run.
pub(super) fn refuse_reference(
    context: &mut Context,
    reference: ReferenceNumber,
    error: ReferenceError,
    is_proof: bool,
) {
    log_refusal(context, &error);
    context.send_answer(&ImportFrame::Break { reference, error, first_unstarted: is_proof.then_some(Position(0)) });
}

fn log_refusal(context: &Context, error: &ReferenceError) {
    // The gift of a promise is refused whenever it loses a race or its result is hosted elsewhere, and then continues.
    if *error != ReferenceError::PipelineFailed {
        crate::log_limited!(INFO, peer = %context.peer.node_id, %error, "refused a certificate, a lookup or a restore token");
    }
}

/// Sends the token of an open export of a persistent object, unless a later incarnation could not enforce its rights.
pub(super) fn send_token(context: &mut Context, export: &Export, reference: ReferenceNumber) {
    if let Some(token) = create_token(context, export) {
        export.quota().and_then(|quota| announce_giver(context, quota));
        context.send(&ImportFrame::RestoreToken { reference, token: &token });
    }
}

fn create_token(context: &Context, export: &Export) -> Option<Vec<u8>> {
    let object_key = export.object.as_ref()?.get_object_key().filter(|_| export.is_open() && export.accepts_calls())?;
    let &TokenIssuer { period, clocks, .. } = context.peer.extras.token_issuer.as_deref()?;
    let (state, rights, holder) = (context.tables.node.stored_state.get()?, &export.rights, context.peer.node_id);
    let claims = TokenClaims {
        period,
        object_key: object_key.clone(),
        grant: rights.get_grant(),
        gift_expiry: None,
        has_certificate: rights.has_certificate,
        // A revocation after this check has a later stamp than `period`.
        revokers: rights.list_open_revokers()?,
        quota: export.quota()?.get_giver_path(holder),
        classes: TokenClasses(rights.save_classes(&context.tables.node.classes)),
    };
    Some(state.keys.issue_token((holder, context.link.id()), claims, clocks, rights.expiry))
}
