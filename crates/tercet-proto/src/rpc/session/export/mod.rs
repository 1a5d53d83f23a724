//! The host's side of one reference: its rights, its calls and the gifts that wait for them.

mod calls;
mod expiry;
mod gifts;

use std::sync::Arc;

use self::expiry::SCAN_INTERVAL_PER_CALL;
use super::call_queue::CallQueue;
use super::drop_log::DropLog;
use super::forks::{Confirmation, Forks, Parent};
use super::{Context, Usage};
use crate::lazy_box::LazyBox;
use crate::memory::{Permit, Quota};
use crate::rpc::frame::{ImportFrame, IssuedCertificates};
use crate::rpc::ids::{Position, ReferenceNumber, SessionAddress};
use crate::rpc::node::{Object, Rights};
use crate::rpc::partition::{ExportMessage, Phase, SessionMessage, TimerKey};
use crate::time::Timer;
use crate::{ReferenceError, RevokerId, Time};

pub(super) struct Export {
    number: ReferenceNumber,
    state: State,
    /// Present from the confirmation until the export is broken and has no running call.
    object: Option<Arc<Object>>,
    rights: Rights,
    kind: Kind,
    /// `None` for this node's own references, which have no limit.
    permit: Option<Permit>,
    parent: Option<Box<Parent>>,
    acceptance: Acceptance,

    queue: CallQueue,
    /// The reference is broken for its holder from the queue's next position on. Earlier calls and gifts proceed.
    is_truncated: bool,
    /// No queued call needs attention before this time.
    scan_at: Time,
    /// The deadline of the latest call that started.
    busy_until: Time,
    /// Until this time, the queued calls waited for something other than the CPU.
    blocked_until: Time,
    is_blocker_reported: bool,
    /// No call starts before `scan_at`.
    awaits_caller_time: bool,
    drops: DropLog,
    forks: Forks,
    stream_count: usize,
    /// Revocations that wait for the start of a handler.
    revocations: LazyBox<Vec<(SessionAddress, RevokerId)>>,

    /// Present once the holder has released the reference or its session has ended.
    release: Option<IssuedCertificates>,
    redeemed_count: u64,
    timer: Timer,
}

enum State {
    /// Holds pipelined calls until the call that returns its object has finished.
    Promised,
    Unconfirmed {
        deadline: Time,
    },
    Confirmed,
    Open,
    Broken(Box<ReferenceError>),
}

/// Whether the holder can still report its handoff as failed, after which no call may start.
#[derive(Clone, Copy, PartialEq)]
enum Acceptance {
    /// Not before this time.
    AssumedUntil(Time),
    Awaited,
    Accepted,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Lookup,
    Certificate,
    LocalGift,
}

/// How an export is requested.
pub(super) enum Source {
    Promise,
    Lookup,
    /// This node gives its own object.
    LocalGift,
    Certificate {
        parent: Parent,
        start_deadline: Time,
    },
}

impl Export {
    pub fn new(context: &Context<'_>, number: ReferenceNumber, source: Source, permit: Option<Permit>) -> Self {
        let mut export = Self {
            number,
            state: State::Promised,
            object: None,
            rights: Rights::default(),
            kind: match source {
                Source::Lookup => Kind::Lookup,
                Source::Certificate { .. } => Kind::Certificate,
                Source::Promise | Source::LocalGift => Kind::LocalGift,
            },
            permit,
            parent: None,
            acceptance: Acceptance::Accepted,
            queue: CallQueue::default(),
            is_truncated: false,
            scan_at: Time::MAX,
            busy_until: Time::ZERO,
            blocked_until: Time::ZERO,
            is_blocker_reported: false,
            awaits_caller_time: false,
            drops: DropLog::default(),
            forks: Forks::default(),
            stream_count: 0,
            revocations: LazyBox::default(),
            release: None,
            redeemed_count: 0,
            timer: Timer::default(),
        };
        if !matches!(source, Source::Promise) {
            export.resolve(context);
        }
        if let Source::Certificate { parent, start_deadline } = source {
            (export.parent, export.acceptance) = (Some(Box::new(parent)), Acceptance::AssumedUntil(start_deadline));
        }
        export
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

    pub fn queue(&self) -> &CallQueue {
        &self.queue
    }

    pub fn queue_mut(&mut self) -> &mut CallQueue {
        &mut self.queue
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
            && self.acceptance != Acceptance::Awaited
            && !self.awaits_caller_time
            && self.queue.peek_startable().is_some()
            && self.drops.first_stop().is_none_or(|stop| self.queue.first_unstarted() < stop)
    }

    #[inline]
    pub fn is_delaying_gift(&self) -> bool {
        self.forks.has_confirmed()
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
                (self.kind == Kind::Certificate || self.rights.has_certificate()) && self.accepts_calls(),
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

    pub fn confirm(&mut self, context: &mut Context<'_>, Confirmation { object, rights, parent }: Confirmation) {
        self.record_blocked_time(context.now());
        (self.object, self.rights, self.parent) = (Some(object), rights, parent);
        if self.error().is_some() {
            return self.leave_parent(context);
        }
        if self.kind == Kind::Certificate {
            context.link.extend_allowance();
            context.peer.record_redemption();
        }
        let is_exempt = self.kind == Kind::LocalGift || context.is_loopback() || self.serves_during_drain();
        let admission = context.tables.phase().admit_reference(self.kind == Kind::Lookup, is_exempt);
        match admission.and_then(|()| self.rights.register(context.create_export_address(self.number), context.now())) {
            Ok(()) => self.state = if self.parent.is_some() { State::Confirmed } else { State::Open },
            Err(error) => self.fail(context, error),
        }
        self.send_confirmation(context);
    }

    pub fn open(&mut self, context: &mut Context<'_>) {
        self.record_blocked_time(context.now());
        if matches!(self.state, State::Confirmed) {
            (self.state, self.parent, self.is_blocker_reported) = (State::Open, None, false);
            self.send_confirmation(context);
        }
    }

    /// Does nothing during the handshake: the holder could issue a certificate that arrives before the key to verify it.
    pub fn send_confirmation(&self, context: &mut Context<'_>) {
        if let (State::Confirmed | State::Open, Some(object), Some(_)) =
            (&self.state, &self.object, context.peer.info())
        {
            let interface =
                if self.kind == Kind::Lookup { object.options.interface.to_string() } else { String::new() };
            let (object_number, is_open) = (object.number, matches!(self.state, State::Open));
            context.register_issuer();
            if context.tables.phase() != Phase::Running {
                context.send(&ImportFrame::Draining);
            }
            let has_imports = context.tables.node.has_imports();
            context.send(&ImportFrame::Confirm {
                reference: self.number,
                object_number,
                is_open,
                interface,
                has_imports,
            });
        }
    }

    /// Opens the export of a new local object.
    pub fn set_object(&mut self, object: Arc<Object>) {
        (self.state, self.object) = (State::Open, Some(object));
    }

    pub fn accept(&mut self) {
        self.acceptance = Acceptance::Accepted;
    }

    /// Precedes a change that may let queued calls start, so that their wait is not taken for an overload. The round
    /// trips for a decision or the caller's time do not count, since an overload causes them.
    pub fn record_blocked_time(&mut self, now: Time) {
        if !self.is_ready() && self.drops.first_stop().is_none() && !self.awaits_caller_time {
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
        let end = self.queue.first_incomplete();
        self.discard_calls(context, end);
        self.queue.truncate(end);
        self.queue.cancel_queued();
        self.queue.running().iter().for_each(|call| self.cancel_request(context, call.position));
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
        let previous_state = std::mem::replace(&mut self.state, State::Broken(Box::new(error.clone())));
        if self.release.is_none() {
            if matches!(previous_state, State::Unconfirmed { .. }) && self.kind != Kind::LocalGift {
                log_refusal(context, &error);
            }
            let first_unstarted = Some(self.queue.first_unstarted());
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
        self.queue.truncate(position.min(self.queue.next_position()));
        (self.is_truncated, self.scan_at) = (true, context.now() + SCAN_INTERVAL_PER_CALL);
    }

    /// `issuer` gets an acknowledgement once no handler can start any more.
    pub fn revoke(&mut self, context: &mut Context<'_>, issuer: SessionAddress, revoker: RevokerId) {
        self.fail(context, ReferenceError::Revoked);
        self.revocations.push((issuer, revoker));
    }

    /// Does whatever the export's state and the time now allow, except to start a call. Returns false once the export
    /// has ended and must be removed.
    #[inline]
    pub fn advance(&mut self, context: &mut Context<'_>) -> bool {
        let armed_deadline = self.timer.deadline().unwrap_or(Time::MAX);
        let is_steady = matches!(self.state, State::Open) && self.release.is_none() && self.forks.is_empty();
        if is_steady && self.queue.free_if_idle(context.tables.spare_queues()) {
            self.scan_at = Time::MAX;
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
        if self.release.is_some() && retention.is_none() && self.acceptance != Acceptance::Accepted {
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
            self.scan_at = Time::MAX;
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
            _ => self.rights.expiry().min(self.scan_at),
        }
    }

    #[cold]
    fn handle_deadlines(&mut self, context: &mut Context<'_>) {
        match self.state {
            State::Unconfirmed { .. } => self.fail(context, ReferenceError::FenceNotReached),
            _ if self.rights.expiry() <= context.now() => self.fail(context, ReferenceError::GiftExpired),
            _ => self.scan_calls(context),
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
        if self.acceptance != Acceptance::Accepted {
            self.acceptance = Acceptance::Awaited;
        }
    }

    fn leave_parent(&mut self, context: &mut Context<'_>) {
        if let Some(parent) = self.parent.take() {
            let fork = context.create_export_address(self.number);
            context
                .tables
                .outbox
                .post_to_export(parent.address, ExportMessage::RemoveFork { fence: parent.fence, fork });
        }
    }
}

pub(super) fn log_refusal(context: &Context<'_>, error: &ReferenceError) {
    crate::log_limited!(INFO, peer = %context.peer.node_id(), %error, "refused a certificate or a lookup");
}
