//! The changes of a held reference's state, from its creation through its handoff to its removal.

use std::sync::Arc;
use std::time::Duration;

use super::new_timers::compute_first_check;
use super::{Capability, HeldGroup, HolderTimer, Reference, Speculation, State};
use crate::io::SessionKey;
use crate::rpc::certificate::PROMISED_OBJECT_NUMBER;
use crate::rpc::ids::Route;
use crate::rpc::partition::{ImportMessage, SessionMessage, Tables, Task};
use crate::time::Timer;
use crate::{Certificate, Event, NodeId, Operation, ReferenceError, ReferenceId, Time};

impl Tables {
    /// Creates a reference with one handle.
    pub fn create_reference(&mut self, peer: SessionKey, state: State) -> ReferenceId {
        self.references.insert(Reference { handle_count: 1, state, peer, ..Reference::default() })
    }

    pub fn release_reference(&mut self, id: ReferenceId) {
        self.references[id].handle_count -= 1;
        if self.references[id].is_unused() {
            self.references[id].withdraw_gift_source();
            self.outbox.schedule_reference(id);
        }
    }

    /// Removes a reference that has no handle, no call and no route.
    #[inline]
    pub fn remove_if_unused(&mut self, id: ReferenceId) {
        let reference = &self.references[id];
        if reference.is_unused() && reference.route.is_none() && reference.calls.is_empty() {
            self.report_handoff_timings(id);
            self.replace_state(id, State::Promised);
            self.references.remove(id);
        }
    }

    /// Starts `handoff_timeout`, unless it is running or the handoff has ended.
    pub fn start_handoff(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        if matches!(reference.state, State::Promised | State::Lazy) {
            let deadline = self.now + self.config.handoff_timeout;
            (reference.state, reference.handoff.deadline) = (State::Waiting, deadline);
            reference.clock.record_start(self.now);
            self.holder_timers.disarm(&mut reference.timer, HolderTimer::Reference(id));
            self.start_timer(HolderTimer::Reference(id), compute_first_check(&self.config, deadline));
        }
        self.outbox.schedule_reference(id);
    }

    /// Starts the handoff of a lazy reference.
    pub fn activate_reference(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        reference.is_used = true;
        if matches!(reference.state, State::Lazy) {
            self.start_handoff(id);
        }
    }

    /// Like [`Self::set_member`], for a certificate without siblings.
    pub fn set_certificate(
        &mut self,
        id: ReferenceId,
        certificate: Certificate,
        giver_id: Option<NodeId>,
        lazy_age: Option<Duration>,
    ) {
        self.set_member(id, HeldGroup::from_certificate(certificate, giver_id), 0, lazy_age);
    }

    /// Starts the redemption of member `index`. A lazy one waits for its first use, or until its age is half of its TTL.
    pub fn set_member(&mut self, id: ReferenceId, group: Arc<HeldGroup>, index: u8, lazy_age: Option<Duration>) {
        let (reference, ttl) = (&mut self.references[id], group.first.ttl().min(self.config.certificate_ttl));
        reference.object = Some(group.get_object_id(index.into())).filter(|id| id.number != PROMISED_OBJECT_NUMBER);
        reference.handoff.capability = Some(Capability::Certificate(group, index));
        if let Some(age) = lazy_age.filter(|_| !reference.is_used) {
            reference.state = State::Lazy;
            self.holder_timers.disarm(&mut reference.timer, HolderTimer::Reference(id));
            self.holder_timers.arm(
                &mut reference.timer,
                HolderTimer::Reference(id),
                self.now + (ttl / 2).saturating_sub(age),
            );
        } else {
            self.start_handoff(id);
        }
    }

    /// Gives up the giver's answer, so that no call is sent a second time.
    pub fn end_speculation(&mut self, id: ReferenceId) {
        if let Some(Speculation::Fallback(fallback)) = self.references[id].handoff.speculation.take() {
            self.release_reference(fallback);
        }
    }

    /// Moves the target or the error of `fallback` to `id`, unless that has ended, and releases `fallback`. Returns the
    /// route that has moved.
    pub fn apply_fallback(&mut self, id: ReferenceId, fallback: ReferenceId) -> Option<Route> {
        self.release_reference(fallback);
        let pair = self.references.get_disjoint_mut([id, fallback]);
        let [reference, fallback] = pair.filter(|[reference, _]| matches!(reference.state, State::Waiting))?;
        if let Some(error) = fallback.find_refusal().cloned() {
            self.fail_unrouted(id, error);
            return None;
        }
        reference.handoff.capability = fallback.handoff.capability.take();
        reference.clock.apply_fallback(&fallback.clock);
        std::mem::swap(&mut reference.route, &mut fallback.route);
        std::mem::swap(&mut reference.import, &mut fallback.import);
        (reference.peer, reference.object) = (fallback.peer, fallback.object);
        let route = reference.route;
        if let State::Confirmed { is_open } = fallback.state {
            self.confirm_reference(id, is_open);
        }
        self.outbox.schedule_reference(id);
        route
    }

    pub fn confirm_reference(&mut self, id: ReferenceId, is_open: bool) {
        match &mut self.references[id].state {
            State::Confirmed { is_open: was_open } => *was_open |= is_open,
            _ => self.settle_reference(id, State::Confirmed { is_open }),
        }
        self.references[id].clock.record_confirmation(self.now);
        if is_open {
            self.record_handoff_end(id);
        }
        self.outbox.schedule_reference(id);
    }

    /// Breaks a reference for good. If it is unconfirmed, the host starts none of its calls from `last_start` on, which is
    /// [`Time::MAX`] if no such time is known.
    pub fn fail_reference(&mut self, id: ReferenceId, error: ReferenceError, last_start: Time) {
        let (state, error) = (&self.references[id].state, Box::new(error));
        match state {
            State::Failed(_) | State::Broken(_) => {}
            _ if last_start == Time::MAX => self.settle_reference(id, State::Broken(error)),
            State::Confirmed { .. } => self.settle_reference(id, State::Broken(error)),
            State::Failing(_) => {}
            _ if last_start <= self.now => self.settle_reference(id, State::Failed(error)),
            _ => {
                self.settle_reference(id, State::Failing(error));
                self.holder_timers.arm(&mut self.references[id].timer, HolderTimer::Reference(id), last_start);
            }
        }
    }

    /// Breaks a reference that has sent no call.
    pub fn fail_unrouted(&mut self, id: ReferenceId, error: ReferenceError) {
        self.fail_reference(id, error, Time::ZERO);
    }

    /// Handles the end of the session that was to resolve a placeholder.
    pub fn fail_placeholder(&mut self, id: ReferenceId, error: &ReferenceError) {
        let Some(reference) = self.references.get_mut(id) else { return };
        match reference.handoff.placeholder.take() {
            Some(_) if reference.route.is_some() || reference.capability().is_some() => {
                let fallback = self.create_reference(SessionKey::LOOPBACK, State::Failed(Box::new(error.clone())));
                self.references[id].handoff.speculation = Some(Speculation::Fallback(fallback));
            }
            Some(_) => self.fail_unrouted(id, error.clone()),
            None => {}
        }
    }

    /// Tells the giver, so that it stops giving out a host that has failed.
    pub fn report_host_failure(&mut self, id: ReferenceId) {
        if let Reference { giver: Some(giver), object: Some(object), .. } = self.references[id] {
            self.outbox.push(Task::Import(giver, ImportMessage::ReportHostFailure(object.host)));
        }
    }

    /// Tells the recipients of the reference's placeholders, so that all nodes of a chain look for a working path at the
    /// same time. Returns whether this is the first report.
    pub fn report_silent_host(&mut self, id: ReferenceId, host: NodeId) -> bool {
        let Some(reference) = self.references.get_mut(id).filter(|reference| reference.handoff.silent_host.is_none())
        else {
            return false;
        };
        reference.handoff.silent_host = Some(Box::new(host));
        for gift in reference.deferred_gifts.iter() {
            self.outbox.post(gift.recipient.session, SessionMessage::SilentHost(gift.placeholder, host));
        }
        true
    }

    pub fn handle_handoff_timeout(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        reference.timer = Timer::default();
        match reference.state {
            State::Lazy => self.start_handoff(id),
            State::Waiting | State::Unconfirmed { .. } if reference.handoff.deadline <= self.now => {
                self.outbox.push(Task::ExpireHandoff(id))
            }
            State::Waiting | State::Unconfirmed { .. } => {
                self.holder_timers.arm(&mut reference.timer, HolderTimer::Reference(id), reference.handoff.deadline);
                if let Some(object) = reference.object {
                    self.report_silent_host(id, object.host);
                }
                self.report_host_failure(id);
            }
            State::Failing(ref error) => {
                let state = State::Failed(error.clone());
                self.settle_reference(id, state);
            }
            _ => {}
        }
    }

    fn settle_reference(&mut self, id: ReferenceId, state: State) {
        if !matches!(state, State::Confirmed { .. }) {
            self.record_handoff_end(id);
        }
        self.replace_state(id, state);
        self.outbox.emit(Event::ReferenceChanged(id));
        self.outbox.schedule_reference(id);
    }

    fn record_handoff_end(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        if let Some(timings) = reference.clock.record_end(self.now) {
            self.timings.record(reference.peer, Operation::Handoff, &timings);
        }
        self.report_handoff_timings(id);
    }

    fn report_handoff_timings(&mut self, id: ReferenceId) {
        let reference = &mut self.references[id];
        if std::mem::take(&mut reference.is_timed) {
            self.outbox.emit(Event::HandoffEnded { reference: id, timings: reference.clock.compute_timings(self.now) });
        }
    }

    /// Releases what the previous state held.
    fn replace_state(&mut self, id: ReferenceId, state: State) {
        self.end_speculation(id);
        let reference = &mut self.references[id];
        self.restorations.reference_count -= usize::from(std::mem::take(&mut reference.is_restoring));
        self.holder_timers.disarm(&mut reference.timer, HolderTimer::Reference(id));
        if let Some((giver, number)) = std::mem::take(&mut reference.handoff).placeholder {
            self.outbox.push(Task::Import(giver, ImportMessage::RemovePlaceholder(number)));
        }
        reference.close_gift_source();
        reference.state = state;
    }
}
