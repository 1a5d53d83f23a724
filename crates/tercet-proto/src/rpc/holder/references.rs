//! The references that a partition holds: their handles, their status and where their calls go.

use std::task::Poll;
use std::time::Duration;

use slotmap::SlotMap;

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

pub(in crate::rpc) struct Reference {
    /// The application's handles, the gifts that were not sent yet, and the call that will resolve it.
    handle_count: usize,
    /// The gifts among those handles.
    gift_count: u32,
    status: Status,
    target: Target,
    /// The session whose limit its new calls count against.
    peer: SessionKey,
    /// The session that delivered its certificate.
    giver: Option<SessionKey>,
    /// Present while the giver's `Resolve` is awaited.
    placeholder: Option<(SessionKey, PlaceholderNumber)>,
    speculation: Option<Box<Speculation>>,
    object: Option<ObjectId>,
    interface: Option<Box<str>>,
    deferred_gifts: Vec<DeferredGift>,
    /// It was called, passed on or awaited, so a lazy certificate is presented at once.
    is_used: bool,
    is_watched: bool,
    timer: Timer,
}

enum Status {
    /// The result of a call without a reply.
    Promised,
    /// Its certificate is presented at its first use.
    Lazy,
    Unconfirmed {
        deadline: Time,
    },
    /// The handoff cannot succeed, but is not reported as failed while the host may still start a call.
    Failing(Box<ReferenceError>),
    Confirmed,
    Failed(Box<ReferenceError>),
    Broken(Box<ReferenceError>),
}

enum Target {
    None,
    /// It waits for a session with its host.
    Capability(Capability),
    Import(Route),
    /// It can only be passed on, which the partition of the real reference does.
    Foreign(Box<ForeignGift>),
}

/// The state of a gift of a promise, whose calls go to the promise's callee before anyone knows that it is the host.
pub(in crate::rpc) enum Speculation {
    Undecided,
    /// The callee has proven that it runs no call. The giver's `Resolve` decides.
    Refused(ReferenceError),
    /// The giver has answered with this reference, whose only handle this is. It applies if the callee refuses.
    Fallback(ReferenceId),
}

impl Reference {
    pub fn poll_ready(&self) -> Poll<Result<(), ReferenceError>> {
        match &self.status {
            Status::Confirmed => Poll::Ready(Ok(())),
            Status::Failed(error) | Status::Broken(error) => Poll::Ready(Err((**error).clone())),
            _ => Poll::Pending,
        }
    }

    /// Returns why no further call can be sent.
    #[inline]
    pub fn error(&self) -> Option<&ReferenceError> {
        match &self.status {
            Status::Failing(error) | Status::Failed(error) | Status::Broken(error) => Some(error),
            _ => None,
        }
    }

    pub fn is_promise(&self) -> bool {
        matches!(self.status, Status::Promised)
    }

    pub fn is_speculative(&self) -> bool {
        self.speculation.is_some()
    }

    pub fn placeholder(&self) -> Option<(SessionKey, PlaceholderNumber)> {
        self.placeholder
    }

    pub fn is_unused(&self) -> bool {
        self.handle_count == 0
    }

    pub fn has_unsent_gifts(&self) -> bool {
        self.gift_count > 0
    }

    pub fn handoff_deadline(&self) -> Option<Time> {
        if let Status::Unconfirmed { deadline } = self.status { Some(deadline) } else { None }
    }

    #[inline]
    pub fn route(&self) -> Option<Route> {
        if let Target::Import(route) = self.target { Some(route) } else { None }
    }

    /// Returns the capability that is to be presented now.
    pub fn capability(&self) -> Option<&Capability> {
        match (&self.target, &self.status) {
            (Target::Capability(capability), Status::Unconfirmed { .. }) => Some(capability),
            _ => None,
        }
    }

    pub fn foreign_gift(&self) -> Option<&ForeignGift> {
        if let Target::Foreign(gift) = &self.target { Some(gift) } else { None }
    }

    pub fn peer(&self) -> SessionKey {
        self.peer
    }

    pub fn giver(&self) -> Option<SessionKey> {
        self.giver
    }

    pub fn object(&self) -> Option<ObjectId> {
        self.object
    }

    pub fn interface(&self) -> Option<&str> {
        self.interface.as_deref()
    }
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
            status: Status::Promised,
            target: Target::None,
            peer,
            giver: None,
            placeholder: None,
            speculation: None,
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
        self.entries[id].status = Status::Failed(Box::new(error));
        id
    }

    pub fn create_foreign(&mut self, gift: ForeignGift) -> ReferenceId {
        let id = self.create(SessionKey::LOOPBACK);
        self.entries[id].target = Target::Foreign(Box::new(gift));
        id
    }

    /// Creates the first reference to an object of this node.
    pub fn create_local(&mut self, object: Option<ObjectId>) -> ReferenceId {
        let id = self.create(SessionKey::LOOPBACK);
        (self.entries[id].status, self.entries[id].object) = (Status::Confirmed, object);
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
        self.stop_handoff(outbox, id);
        if let Some(Reference { target: Target::Foreign(gift), .. }) = self.entries.remove(id) {
            outbox.release_foreign_gift(*gift);
        }
    }

    /// Returns the state as far as it does not depend on the session, and requests an event for its next change.
    pub fn watch(&mut self, id: ReferenceId) -> ReferenceState {
        self.entries[id].is_watched = true;
        match &self.entries[id].status {
            Status::Confirmed => ReferenceState::Healthy,
            Status::Failed(error) => ReferenceState::Failed((**error).clone()),
            Status::Broken(error) => ReferenceState::Broken((**error).clone()),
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
        if matches!(reference.status, Status::Promised | Status::Lazy) {
            let deadline = outbox.now() + outbox.config().handoff_timeout;
            reference.status = Status::Unconfirmed { deadline };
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
        if matches!(reference.status, Status::Lazy) {
            self.start_handoff(outbox, id);
        }
    }

    pub fn set_capability(&mut self, outbox: &mut Outbox, id: ReferenceId, capability: Capability) {
        self.entries[id].target = Target::Capability(capability);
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
        (reference.giver, reference.target) = (giver, Target::Capability(Capability::Certificate(certificate)));
        if is_lazy && !reference.is_used {
            reference.status = Status::Lazy;
            outbox.timers().disarm(&mut reference.timer, HolderTimer::Reference(id));
            let due_at = outbox.now() + ttl / 2;
            outbox.timers().arm(&mut reference.timer, HolderTimer::Reference(id), due_at);
        } else {
            self.start_handoff(outbox, id);
        }
    }

    pub fn set_placeholder(&mut self, id: ReferenceId, placeholder: Option<(SessionKey, PlaceholderNumber)>) {
        self.entries[id].placeholder = placeholder;
    }

    pub fn set_speculation(&mut self, id: ReferenceId, speculation: Speculation) {
        self.entries[id].speculation = Some(Box::new(speculation));
    }

    #[must_use = "a fallback must be applied or released"]
    pub fn take_speculation(&mut self, id: ReferenceId) -> Option<Speculation> {
        self.entries[id].speculation.take().map(|speculation| *speculation)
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
        std::mem::swap(&mut reference.target, &mut fallback.target);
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
        self.entries[id].peer = route.session;
        match std::mem::replace(&mut self.entries[id].target, Target::Import(route)) {
            Target::Capability(capability) => Some(capability),
            _ => None,
        }
    }

    /// Leaves the reference without a route or a capability.
    pub fn clear_target(&mut self, id: ReferenceId) -> Option<Route> {
        let route = self.entries[id].route();
        self.entries[id].target = Target::None;
        route
    }

    pub fn confirm(&mut self, outbox: &mut Outbox, id: ReferenceId, interface: String) {
        self.entries[id].interface = (!interface.is_empty()).then(|| interface.into());
        self.settle(outbox, id, Status::Confirmed);
    }

    /// Breaks a reference for good. If it is unconfirmed, the host starts none of its calls from `last_start` on; `None`
    /// means that no such time is known.
    pub fn fail(&mut self, outbox: &mut Outbox, id: ReferenceId, error: ReferenceError, last_start: Option<Time>) {
        let error = Box::new(error);
        match (&self.entries[id].status, last_start) {
            (Status::Failed(_) | Status::Broken(_), _) | (Status::Failing(_), Some(_)) => {}
            (Status::Confirmed, _) | (_, None) => self.settle(outbox, id, Status::Broken(error)),
            (_, Some(time)) if time <= outbox.now() => self.settle(outbox, id, Status::Failed(error)),
            (_, Some(time)) => {
                self.settle(outbox, id, Status::Failing(error));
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
        if let Target::Foreign(gift) = &mut self.entries[id].target { gift.take_offer(recipient, now) } else { None }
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
        match reference.status {
            Status::Lazy => self.start_handoff(outbox, id),
            Status::Unconfirmed { deadline } if deadline <= outbox.now() => outbox.push(Task::ExpireHandoff(id)),
            Status::Unconfirmed { deadline } => {
                outbox.timers().arm(&mut reference.timer, HolderTimer::Reference(id), deadline);
                self.report_host_failure(outbox, id);
            }
            Status::Failing(ref error) => {
                let status = Status::Failed(error.clone());
                self.settle(outbox, id, status);
            }
            _ => {}
        }
    }

    fn settle(&mut self, outbox: &mut Outbox, id: ReferenceId, status: Status) {
        self.entries[id].status = status;
        self.stop_handoff(outbox, id);
        outbox.emit(Event::ReferenceChanged(id));
        outbox.schedule_reference(id);
    }

    fn stop_handoff(&mut self, outbox: &mut Outbox, id: ReferenceId) {
        self.end_speculation(outbox, id);
        let reference = &mut self.entries[id];
        if matches!(reference.target, Target::Capability(_)) {
            reference.target = Target::None;
        }
        outbox.timers().disarm(&mut reference.timer, HolderTimer::Reference(id));
        if let Some((giver, number)) = reference.placeholder.take() {
            outbox.post_local(giver, SessionMessage::RemovePlaceholder(number));
        }
    }
}
