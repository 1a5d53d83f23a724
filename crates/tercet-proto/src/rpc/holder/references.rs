//! The references that a partition holds: their handles, their state and where their calls go.

use std::time::Duration;

use slotmap::SlotMap;

use super::reference::{Handoff, Reference, Speculation, State};
use super::{Capability, DeferredGift, Offer};
use crate::rpc::ids::{PlaceholderNumber, Route};
use crate::rpc::partition::{HolderTimer, Outbox, SessionMessage, Task};
use crate::time::Timer;
use crate::transport::SessionKey;
use crate::{Certificate, Event, ForeignGift, NodeId, ObjectId, ReferenceError, ReferenceId, ReferenceState, Time};

/// A recipient that has waited this long for a confirmation tells the giver, which then probes the host.
const SILENT_HOST_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::rpc) struct References {
    entries: SlotMap<ReferenceId, Reference>,
}

impl std::ops::Index<ReferenceId> for References {
    type Output = Reference;

    #[inline]
    fn index(&self, id: ReferenceId) -> &Reference {
        &self.entries[id]
    }
}

impl References {
    /// Creates an unresolved reference with one handle.
    pub fn create(&mut self, peer: SessionKey) -> ReferenceId {
        self.entries.insert(Reference {
            handle_count: 1,
            gift_count: 0,
            state: State::Promised,
            route: None,
            peer,
            giver: None,
            object: None,
            interface: None,
            deferred_gifts: Vec::new(),
            is_used: false,
            is_watched: false,
            timer: Timer::default(),
        })
    }

    pub fn create_failed(&mut self, error: ReferenceError) -> ReferenceId {
        let id = self.create(SessionKey::LOOPBACK);
        self.entries[id].state = State::Failed(Box::new(error));
        id
    }

    pub fn create_foreign(&mut self, gift: ForeignGift) -> ReferenceId {
        let id = self.create(SessionKey::LOOPBACK);
        self.entries[id].state = State::Foreign(Box::new(gift));
        id
    }

    /// Creates the first reference to an object of this node.
    pub fn create_local(&mut self, object: Option<ObjectId>) -> ReferenceId {
        let id = self.create(SessionKey::LOOPBACK);
        (self.entries[id].state, self.entries[id].object) = (State::Confirmed, object);
        id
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
            State::Confirmed => ReferenceState::Healthy,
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
        if matches!(reference.state, State::Promised | State::Lazy(_)) {
            let deadline = outbox.now() + outbox.config().handoff_timeout;
            let capability = reference.take_capability();
            reference.state =
                State::Unconfirmed(Handoff { deadline, capability, placeholder: None, speculation: None });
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
        if matches!(reference.state, State::Lazy(_)) {
            self.start_handoff(outbox, id);
        }
    }

    pub fn set_capability(&mut self, outbox: &mut Outbox, id: ReferenceId, capability: Capability) {
        self.entries[id].route = None;
        self.start_handoff(outbox, id);
        self.update_handoff(id, |handoff| handoff.capability = Some(capability));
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
            reference.state = State::Lazy(capability);
            outbox.timers().disarm(&mut reference.timer, HolderTimer::Reference(id));
            let due_at = outbox.now() + ttl / 2;
            outbox.timers().arm(&mut reference.timer, HolderTimer::Reference(id), due_at);
        } else {
            self.set_capability(outbox, id, capability);
        }
    }

    pub fn set_placeholder(&mut self, id: ReferenceId, placeholder: Option<(SessionKey, PlaceholderNumber)>) {
        self.update_handoff(id, |handoff| handoff.placeholder = placeholder);
    }

    pub fn set_speculation(&mut self, id: ReferenceId, speculation: Speculation) {
        self.update_handoff(id, |handoff| handoff.speculation = Some(Box::new(speculation)));
    }

    #[must_use = "a fallback must be applied or released"]
    pub fn take_speculation(&mut self, id: ReferenceId) -> Option<Speculation> {
        self.entries[id].handoff_mut()?.speculation.take().map(|speculation| *speculation)
    }

    /// Gives up the giver's answer, so that no call is sent a second time.
    pub fn end_speculation(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        if let Some(Speculation::Fallback(fallback)) = self.take_speculation(id) {
            self.release(outbox, fallback);
        }
    }

    /// Moves the target or the error of `fallback` to `id`, unless that has ended, and releases `fallback`. Returns the
    /// route that has moved.
    pub fn apply_fallback(&mut self, outbox: &mut Outbox, id: ReferenceId, fallback: ReferenceId) -> Option<Route> {
        self.release(outbox, fallback);
        let [reference, fallback] = self.entries.get_disjoint_mut([id, fallback])?;
        reference.handoff_deadline()?;
        if let Some(error) = fallback.error().cloned() {
            self.fail(outbox, id, error, Some(Time::ZERO));
            return None;
        }
        reference.handoff_mut()?.capability = fallback.take_capability();
        std::mem::swap(&mut reference.route, &mut fallback.route);
        (reference.peer, reference.object) = (fallback.peer, fallback.object);
        let route = reference.route();
        if fallback.poll_ready().is_ready() {
            self.confirm(outbox, id, String::new());
        }
        outbox.schedule_reference(id);
        route
    }

    pub fn set_object(&mut self, id: ReferenceId, object: Option<ObjectId>) {
        self.entries[id].object = object;
    }

    /// Returns the capability that the route replaces.
    pub fn set_route(&mut self, id: ReferenceId, route: Route) -> Option<Capability> {
        let reference = &mut self.entries[id];
        (reference.peer, reference.route) = (route.session, Some(route));
        reference.handoff_mut()?.capability.take()
    }

    /// Leaves the reference without a route or a capability.
    pub fn clear_target(&mut self, id: ReferenceId) -> Option<Route> {
        self.update_handoff(id, |handoff| handoff.capability = None);
        self.entries[id].route.take()
    }

    pub fn confirm(&mut self, outbox: &mut Outbox, id: ReferenceId, interface: String) {
        self.entries[id].interface = (!interface.is_empty()).then(|| interface.into());
        self.settle(outbox, id, State::Confirmed);
    }

    /// Breaks a reference for good. If it is unconfirmed, the host starts none of its calls from `last_start` on; `None`
    /// means that no such time is known.
    pub fn fail(&mut self, outbox: &mut Outbox, id: ReferenceId, error: ReferenceError, last_start: Option<Time>) {
        let error = Box::new(error);
        match (&self.entries[id].state, last_start) {
            (State::Failed(_) | State::Broken(_), _) | (State::Failing(_), Some(_)) => {}
            (State::Confirmed, _) | (_, None) => self.settle(outbox, id, State::Broken(error)),
            (_, Some(time)) if time <= outbox.now() => self.settle(outbox, id, State::Failed(error)),
            (_, Some(time)) => {
                self.settle(outbox, id, State::Failing(error));
                outbox.timers().arm(&mut self.entries[id].timer, HolderTimer::Reference(id), time);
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
        (!reference.deferred_gifts.is_empty() && (reference.error().is_some() || reference.poll_ready().is_ready()))
            .then(|| std::mem::take(&mut reference.deferred_gifts))
    }

    pub fn handle_timeout(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        let reference = &mut self.entries[id];
        reference.timer = Timer::default();
        match reference.state {
            State::Lazy(_) => self.start_handoff(outbox, id),
            State::Unconfirmed(Handoff { deadline, .. }) if deadline <= outbox.now() => {
                outbox.push(Task::ExpireHandoff(id))
            }
            State::Unconfirmed(Handoff { deadline, .. }) => {
                outbox.timers().arm(&mut reference.timer, HolderTimer::Reference(id), deadline);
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
        match std::mem::replace(&mut reference.state, state) {
            State::Unconfirmed(Handoff { placeholder: Some((giver, number)), .. }) => {
                outbox.post_local(giver, SessionMessage::RemovePlaceholder(number));
            }
            State::Foreign(gift) => outbox.release_foreign_gift(*gift),
            _ => {}
        }
    }

    /// Does nothing once the handoff has ended.
    fn update_handoff(&mut self, id: ReferenceId, change: impl FnOnce(&mut Handoff)) {
        self.entries[id].handoff_mut().map(change);
    }
}
