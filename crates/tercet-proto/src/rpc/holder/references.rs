//! The references that a partition holds: their handles, their state and where their calls go.

use std::time::Duration;

use derive_more::{Index, IndexMut};
use slotmap::SlotMap;

use super::reference::{Reference, Speculation, State};
use super::{Capability, DeferredGift, Offer};
use crate::io::SessionKey;
use crate::rpc::ids::Route;
use crate::rpc::partition::{HolderTimer, Outbox, SessionMessage, Task};
use crate::time::Timer;
use crate::{Certificate, Event, NodeId, ReferenceError, ReferenceId, ReferenceState, Time};

/// A recipient that has waited this long for a confirmation tells the giver, which then probes the host.
const SILENT_HOST_DELAY: Duration = Duration::from_secs(1);

#[derive(Default, Index, IndexMut)]
pub(in crate::rpc) struct References {
    entries: SlotMap<ReferenceId, Reference>,
}

impl References {
    /// Creates a reference with one handle.
    pub fn create(&mut self, peer: SessionKey, state: State) -> ReferenceId {
        self.entries.insert(Reference { handle_count: 1, state, peer, ..Reference::default() })
    }

    #[inline]
    pub fn get(&self, id: ReferenceId) -> Option<&Reference> {
        self.entries.get(id)
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = ReferenceId> {
        self.entries.keys()
    }

    pub fn retain(&mut self, id: ReferenceId) {
        self.entries[id].handle_count += 1;
    }

    pub fn release(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        self.entries[id].handle_count -= 1;
        if self.entries[id].is_unused() {
            outbox.schedule_reference(id);
        }
    }

    pub fn retain_for_gift(&mut self, id: ReferenceId) {
        self.entries[id].gift_count += 1;
        self.retain(id);
    }

    pub fn release_for_gift(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        self.entries[id].gift_count -= 1;
        // A draining host may wait for the gift.
        outbox.schedule_session(self.entries[id].peer);
        self.release(outbox, id);
    }

    /// Removes a reference that has no handle, no call and no import.
    pub fn remove(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        self.replace_state(outbox, id, State::Promised);
        self.entries.remove(id);
    }

    /// Returns the state as far as it does not depend on the session, and requests an event for its next change.
    pub fn watch(&mut self, id: ReferenceId) -> ReferenceState {
        self.entries[id].is_watched = true;
        match &self.entries[id].state {
            State::Confirmed { .. } => ReferenceState::Healthy,
            State::Failed(error) => ReferenceState::Failed((**error).clone()),
            State::Broken(error) => ReferenceState::Broken((**error).clone()),
            _ => ReferenceState::Pending,
        }
    }

    pub fn notify_watcher(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        if std::mem::take(&mut self.entries[id].is_watched) {
            outbox.emit(Event::ReferenceChanged(id));
        }
    }

    /// Starts `handoff_timeout`, unless it is running or the handoff has ended.
    pub fn start_handoff(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        let reference = &mut self.entries[id];
        if matches!(reference.state, State::Promised | State::Lazy) {
            let deadline = outbox.now() + outbox.config().handoff_timeout;
            (reference.state, reference.handoff.deadline) = (State::Waiting, deadline);
            let due_at = deadline.min(outbox.now() + SILENT_HOST_DELAY);
            outbox.timers().arm(&mut reference.timer, HolderTimer::Reference(id), due_at);
        }
        outbox.schedule_reference(id);
    }

    /// Starts the handoff of a lazy reference.
    #[inline]
    pub fn activate(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        let reference = &mut self.entries[id];
        reference.is_used = true;
        if matches!(reference.state, State::Lazy) {
            self.start_handoff(outbox, id);
        }
    }

    pub fn set_capability(&mut self, outbox: &mut Outbox, id: ReferenceId, capability: Capability) {
        self.entries[id].handoff.capability = Some(capability);
        self.start_handoff(outbox, id);
    }

    pub fn set_certificate(
        &mut self,
        outbox: &mut Outbox,
        id: ReferenceId,
        certificate: Box<Certificate>,
        giver: Option<SessionKey>,
        is_lazy: bool,
    ) {
        let (reference, ttl) = (&mut self.entries[id], certificate.ttl().min(outbox.config().certificate_ttl));
        reference.object = Some(certificate.object_id()).filter(|_| !certificate.claims.names_promise());
        reference.giver = giver;
        let capability = Capability::Certificate(certificate);
        if is_lazy && !reference.is_used {
            (reference.state, reference.handoff.capability) = (State::Lazy, Some(capability));
            outbox.timers().disarm(&mut reference.timer, HolderTimer::Reference(id));
            let due_at = outbox.now() + ttl / 2;
            outbox.timers().arm(&mut reference.timer, HolderTimer::Reference(id), due_at);
        } else {
            self.set_capability(outbox, id, capability);
        }
    }

    /// Gives up the giver's answer, so that no call is sent a second time.
    pub fn end_speculation(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        if let Some(Speculation::Fallback(fallback)) = self.entries[id].handoff.speculation.take() {
            self.release(outbox, fallback);
        }
    }

    /// Moves the target or the error of `fallback` to `id`, unless that has ended, and releases `fallback`. Returns the
    /// route that has moved.
    pub fn apply_fallback(&mut self, outbox: &mut Outbox, id: ReferenceId, fallback: ReferenceId) -> Option<Route> {
        self.release(outbox, fallback);
        let [reference, fallback] = self
            .entries
            .get_disjoint_mut([id, fallback])
            .filter(|[reference, _]| matches!(reference.state, State::Waiting))?;
        if let Some(error) = fallback.error().cloned() {
            self.fail(outbox, id, error, Time::ZERO);
            return None;
        }
        reference.handoff.capability = fallback.handoff.capability.take();
        std::mem::swap(&mut reference.route, &mut fallback.route);
        (reference.peer, reference.object) = (fallback.peer, fallback.object);
        let route = reference.route;
        if let State::Confirmed { is_open } = fallback.state {
            self.confirm(outbox, id, is_open);
        }
        outbox.schedule_reference(id);
        route
    }

    /// Lets a handoff send calls, after which its capability must not be presented again.
    pub fn start_sending(&mut self, id: ReferenceId, last_start: Time) -> Option<Capability> {
        self.entries[id].state = State::Unconfirmed { last_start };
        self.entries[id].handoff.capability.take()
    }

    /// Leaves the reference without a route or a capability.
    pub fn clear_target(&mut self, id: ReferenceId) -> Option<Route> {
        let reference = &mut self.entries[id];
        if let State::Unconfirmed { .. } = reference.state {
            reference.state = State::Waiting;
        }
        reference.handoff.capability = None;
        reference.route.take()
    }

    pub fn confirm(&mut self, outbox: &mut Outbox, id: ReferenceId, is_open: bool) {
        match &mut self.entries[id].state {
            State::Confirmed { is_open: was_open } => *was_open |= is_open,
            _ => self.settle(outbox, id, State::Confirmed { is_open }),
        }
        outbox.schedule_reference(id);
    }

    /// Breaks a reference for good. If it is unconfirmed, the host starts none of its calls from `last_start` on, which is
    /// [`Time::MAX`] if no such time is known.
    pub fn fail(&mut self, outbox: &mut Outbox, id: ReferenceId, error: ReferenceError, last_start: Time) {
        let (state, error) = (&self.entries[id].state, Box::new(error));
        match state {
            State::Failed(_) | State::Broken(_) => {}
            _ if last_start == Time::MAX => self.settle(outbox, id, State::Broken(error)),
            State::Confirmed { .. } => self.settle(outbox, id, State::Broken(error)),
            State::Failing(_) => {}
            _ if last_start <= outbox.now() => self.settle(outbox, id, State::Failed(error)),
            _ => {
                self.settle(outbox, id, State::Failing(error));
                outbox.timers().arm(&mut self.entries[id].timer, HolderTimer::Reference(id), last_start);
            }
        }
    }

    /// Tells the giver, so that it stops giving out a host that has failed.
    pub fn report_host_failure(&self, outbox: &mut Outbox, id: ReferenceId) {
        if let Reference { giver: Some(giver), object: Some(object), .. } = self.entries[id] {
            outbox.post_local(giver, SessionMessage::ReportHostFailure(object.host));
        }
    }

    /// Returns the offer that another partition has prepared for the gift which `id` stands for.
    pub fn take_foreign_offer(&mut self, id: ReferenceId, recipient: NodeId, now: Time) -> Option<Offer> {
        if let State::Foreign(gift) = &mut self.entries[id].state { gift.take_offer(recipient, now) } else { None }
    }

    pub fn defer_gift(&mut self, outbox: &mut Outbox, deferred: DeferredGift) {
        outbox.schedule_reference(deferred.gift.gift.reference);
        self.entries[deferred.gift.gift.reference].deferred_gifts.push(deferred);
    }

    /// Returns the deferred gifts once the reference is confirmed or broken.
    #[inline]
    pub fn take_resolved_gifts(&mut self, id: ReferenceId) -> Option<Vec<DeferredGift>> {
        let reference = &mut self.entries[id];
        (!reference.deferred_gifts.is_empty() && (reference.error().is_some() || reference.is_confirmed()))
            .then(|| std::mem::take(&mut *reference.deferred_gifts))
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        let reference = &mut self.entries[id];
        reference.timer = Timer::default();
        match reference.state {
            State::Lazy => self.start_handoff(outbox, id),
            State::Waiting | State::Unconfirmed { .. } if reference.handoff.deadline <= outbox.now() => {
                outbox.push(Task::ExpireHandoff(id))
            }
            State::Waiting | State::Unconfirmed { .. } => {
                outbox.timers().arm(&mut reference.timer, HolderTimer::Reference(id), reference.handoff.deadline);
                self.report_host_failure(outbox, id);
            }
            State::Failing(ref error) => {
                let state = State::Failed(error.clone());
                self.settle(outbox, id, state);
            }
            _ => {}
        }
    }

    fn settle(&mut self, outbox: &mut Outbox, id: ReferenceId, state: State) {
        self.replace_state(outbox, id, state);
        outbox.emit(Event::ReferenceChanged(id));
        outbox.schedule_reference(id);
    }

    /// Releases what the previous state held.
    fn replace_state(&mut self, outbox: &mut Outbox, id: ReferenceId, state: State) {
        self.end_speculation(outbox, id);
        let reference = &mut self.entries[id];
        outbox.timers().disarm(&mut reference.timer, HolderTimer::Reference(id));
        if let Some((giver, number)) = std::mem::take(&mut reference.handoff).placeholder {
            outbox.post_local(giver, SessionMessage::RemovePlaceholder(number));
        }
        if let State::Foreign(gift) = std::mem::replace(&mut reference.state, state) {
            outbox.release_foreign_gift(*gift);
        }
    }
}
