//! Gifts, grants, revocation and explicit certificates.

use std::task::Poll;
use std::time::Duration;

use tercet_check::{CallId, Event, ReferenceId};
use tercet_proto::{ForeignGift, Gift, GiftClasses, Grant, OutgoingMessage, ReferenceError, RevokerId, fuzzing};

use super::CLASS_NAMES;
use super::call::METHODS;
use super::reference::Origin;
use super::{Application, Task};
use crate::ledger::{Detail, Operation, Restriction, StoredCertificate, to_gift_id};
use crate::simulation::World;

const MAX_CLOCK_ERROR: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Revoker {
    /// The reference through which the gifts were made.
    source: ReferenceId,
    gifts: Vec<ReferenceId>,
    is_revoked: bool,
}

/// A pending redemption by the wrong node, or of a certificate that was presented before.
#[derive(Debug)]
pub struct Presentation {
    id: tercet_proto::ReferenceId,
    name: ReferenceId,
}

impl Application {
    /// Prepares a gift of the reference at `index`, which its recipient will hold as `name`.
    pub(super) fn create_gift(&mut self, world: &mut World, index: usize, name: ReferenceId) -> Gift {
        let source = self.references[index];
        let recipient = world.ledger.find_node_name(self.node);
        world.record_event(self.node, Event::Give { gift: to_gift_id(name), reference: source.name, recipient });
        world.ledger.mark_incomplete(self.node, Detail::Recipient(name));
        world.ledger.gift_sources.insert(name, source.name);
        for call in (0..source.call_count).map(|position| CallId { reference: source.name, position }) {
            world.ledger.add_dependency(Operation::Handoff(name), Operation::Start(call));
        }
        if source.is_pending() {
            world.timeline.count_variant("gift", &format_args!("Unconfirmed"));
        }
        let mut gift = Gift::from(source.id);
        if world.random.draw_bool(world.scenario.program.grant) {
            gift.grant = self.draw_grant(world, name);
        }
        if world.random.draw_bool(world.scenario.program.revocation) {
            gift.revokers = self.attach_revokers(world, source.name, name);
        }
        // The name decides, so that classes take no random number from the rest of the program.
        if let Some(class) = CLASS_NAMES.get(name.0 as usize % 3).filter(|_| source.may_select_class()) {
            let mut classes = GiftClasses::default();
            classes.select_class(class);
            if self.endpoint.reference(source.id).check_classes(&classes).is_ok() {
                world.timeline.count_variant("gift", &format_args!("SelectedClass"));
                gift.classes = Some(classes.into());
            }
        }
        gift
    }

    pub(super) fn lend_gift(&mut self, world: &mut World) {
        let (index, name) = (self.prefer_confirmed_reference(world), ReferenceId(world.ledger.allocate_id()));
        let gift = self.create_gift(world, index, name);
        world.timeline.write_trace(self.node, format_args!("lends {}", to_gift_id(name)));
        let lent = self.lend_from_source(world, &gift, false).unwrap_or_else(|| self.endpoint.lend_gift(gift, None));
        self.shared.borrow_mut().lent_gifts.push((lent, name));
    }

    /// Appends a gift that any partition has lent, or else a new one. Returns its name at its recipient.
    pub(super) fn add_gift(&mut self, world: &mut World, message: &mut OutgoingMessage) -> ReferenceId {
        let index = message.count_gifts();
        if let Some((gift, name)) = self.shared.borrow_mut().lent_gifts.pop() {
            message.lent_gifts.push((index, gift));
            return name;
        }
        let source_index =
            if index > 1 { self.prefer_confirmed_reference(world) } else { self.choose_reference(world) };
        let name = ReferenceId(world.ledger.allocate_id());
        let gift = self.create_gift(world, source_index, name);
        match self.lend_from_source(world, &gift, true) {
            Some(lent) => message.lent_gifts.push((index, lent)),
            None => message.references.push(gift),
        }
        name
    }

    /// Only the gifts of confirmed references form groups or come from a source.
    fn prefer_confirmed_reference(&mut self, world: &mut World) -> usize {
        let indexes = Vec::from_iter((0..self.references.len()).filter(|&index| self.references[index].is_confirmed()));
        match world.random.draw_index(indexes.len()).filter(|_| world.random.draw_bool(0.75)) {
            Some(index) => indexes[index],
            None => self.choose_reference(world),
        }
    }

    fn lend_from_source(&mut self, world: &mut World, gift: &Gift, is_sent_locally: bool) -> Option<ForeignGift> {
        let lent = fuzzing::lend_from_source(&mut self.endpoint, gift, is_sent_locally)?;
        world.timeline.count_variant("gift", &format_args!("FromSource"));
        Some(lent)
    }

    /// Records the arrival of a gift, and usually uses it at once.
    pub(super) fn receive_gift(
        &mut self,
        world: &mut World,
        id: tercet_proto::ReferenceId,
        name: ReferenceId,
        returning_call: Option<CallId>,
    ) {
        set_recipient(world, name, self.node);
        let (gift, program) = (to_gift_id(name), world.scenario.program);
        // The checker applies inherited restrictions only after `Pipeline`, and the time bound only after `Receive`.
        let event = match returning_call.filter(|_| program.grant + program.revocation > 0.0) {
            Some(call) => Event::Pipeline { gift, reference: name, call },
            None => Event::Receive { gift, reference: name },
        };
        world.record_event(self.node, event);
        self.insert_reference(world, id, name, Origin::Gift);
        if !self.keeps_gifts {
            return self.release_reference(world, self.references.len() - 1);
        }
        for _ in 0..world.random.choose_item([0, 0, 1, 1, 1, 2]) {
            self.run_action(world);
        }
    }

    pub(super) fn issue_certificate(&mut self, world: &mut World) {
        let index = self.choose_reference(world);
        let recipient = world.random.draw_integer(0..=world.scenario.nodes.len() - 1);
        let reference = ReferenceId(world.ledger.allocate_id());
        let gift = self.create_gift(world, index, reference);
        set_recipient(world, reference, recipient);
        let recipient_id = world.scenario.nodes[recipient].key.id();
        if let Poll::Ready(Ok(certificate)) = self.endpoint.issue_certificate(&gift, recipient_id) {
            let issue_time = world.timeline.now;
            let stored = StoredCertificate { certificate, reference, recipient, issue_time, was_received: false };
            world.ledger.certificates.push(stored);
        }
    }

    pub(super) fn redeem_stored_certificates(&mut self, world: &mut World) {
        for index in 0..world.ledger.certificates.len() {
            let stored = &mut world.ledger.certificates[index];
            if stored.recipient == self.node && !stored.was_received && world.random.draw_bool(0.8) {
                stored.was_received = true;
                let StoredCertificate { certificate, reference, issue_time, .. } = stored.clone();
                if world.timeline.now > issue_time + certificate.ttl() * 3 / 4 {
                    world.ledger.permit_failure(Operation::Handoff(reference));
                }
                let id = self.endpoint.redeem(certificate);
                self.receive_gift(world, id, reference, None);
            }
        }
    }

    /// Presents a certificate that names another node or that was presented before.
    pub(super) fn present_certificate(&mut self, world: &mut World) {
        let Some(index) = world.random.draw_index(world.ledger.certificates.len()) else { return };
        let stored = world.ledger.certificates[index].clone();
        if stored.recipient == self.node {
            if !stored.was_received {
                return;
            }
            // This presentation may overtake the first one.
            world.ledger.permit_failure(Operation::Handoff(stored.reference));
        }
        self.presentations.push(Presentation { id: self.endpoint.redeem(stored.certificate), name: stored.reference });
        self.update_presentations(world);
    }

    pub(super) fn update_presentations(&mut self, world: &mut World) {
        self.presentations.retain(|&Presentation { id, name }| {
            let Poll::Ready(result) = self.endpoint.reference(id).poll_ready() else { return true };
            world.timeline.count_variant("improper presentation", &result);
            world.record_event(self.node, Event::Present { gift: to_gift_id(name), accepted: result.is_ok() });
            self.endpoint.reference(id).release();
            false
        });
    }

    /// Revokes the gifts of `revoker`, or sometimes gives up the right to do so.
    pub(super) fn revoke_gifts(&mut self, world: &mut World, revoker: RevokerId) {
        if world.random.draw_bool(0.7) {
            world.timeline.write_trace(self.node, format_args!("revokes {:?}", self.revokers[&revoker]));
            let Revoker { gifts, is_revoked, .. } = self.revokers.get_mut(&revoker).expect("it was not released");
            world
                .ledger
                .restrictions
                .extend(gifts.iter().map(|&gift| (gift, Restriction::Revocation(world.timeline.now))));
            *is_revoked = true;
            self.endpoint.revoke(revoker);
        } else {
            self.revokers.remove(&revoker);
            self.endpoint.release_revoker(revoker);
        }
    }

    pub(super) fn end_revocation(&mut self, world: &mut World, id: RevokerId, result: Result<(), ReferenceError>) {
        let revoker = self.revokers.remove(&id).expect("a revocation ends once");
        self.endpoint.release_revoker(id);
        if result.is_ok() {
            revoker
                .gifts
                .iter()
                .for_each(|&name| world.record_event(self.node, Event::Revoke { gift: to_gift_id(name) }));
        }
        self.record_outcome(world, Operation::Revocation(revoker.source), result);
    }

    fn draw_grant(&mut self, world: &mut World, name: ReferenceId) -> Grant {
        let mut grant = Grant::new();
        let mut methods = u64::MAX;
        let restriction = match world.random.draw_integer(0..=2) {
            0 => {
                methods = world.random.draw_integer(0..=(1 << METHODS.len()) - 1) as u64;
                let granted = METHODS.iter().enumerate().filter(|(index, _)| methods & (1 << index) != 0);
                grant = grant.methods(granted.map(|(_, method)| method));
                Restriction::Methods(methods)
            }
            1 => {
                let lifetime = world.random.draw_delay(Duration::from_secs(40));
                grant = grant.lifetime(lifetime);
                // The lifetime starts at a reading of the host's clock, which has crossed the network.
                let min_lifetime = world.scenario.scale_to_fastest_clock(lifetime).saturating_sub(MAX_CLOCK_ERROR);
                Restriction::Expiry(world.timeline.now + min_lifetime)
            }
            _ => {
                grant = grant.no_onward_gifts();
                Restriction::NoOnwardGifts
            }
        };
        let lifetime_ms = grant.max_lifetime().map(|lifetime| world.scenario.to_bound_ms(lifetime));
        let onward_gifts = grant.allows_onward_gifts();
        world.record_event(self.node, Event::Restrict { gift: to_gift_id(name), methods, lifetime_ms, onward_gifts });
        world.ledger.restrictions.push((name, restriction));
        grant
    }

    /// Returns some of the existing revokers of `source`, or a new one.
    fn attach_revokers(&mut self, world: &mut World, source: ReferenceId, name: ReferenceId) -> Vec<RevokerId> {
        let mut ids = Vec::new();
        for (&id, revoker) in self.revokers.iter_mut().filter(|(_, revoker)| revoker.source == source).take(3) {
            if world.random.draw_bool(0.5) {
                revoker.gifts.push(name);
                world
                    .ledger
                    .restrictions
                    .extend(revoker.is_revoked.then_some((name, Restriction::Revocation(Duration::ZERO))));
                ids.push(id);
            }
        }
        if ids.is_empty() {
            let id = self.endpoint.create_revoker();
            self.revokers.insert(id, Revoker { source, gifts: vec![name], is_revoked: false });
            let max_delay = world.random.choose_item([1, 1, 1, 10]) * world.scenario.program.max_burst_interval;
            self.schedule_task(world, max_delay, Task::RevokeGifts(id));
            ids.push(id);
        }
        world.ledger.restrictions.extend(ids.iter().map(|id| (name, Restriction::Revoker(self.revokers[id].gifts[0]))));
        ids
    }
}

/// Sets the recipient of the gift that creates `reference`, unless it has one. The checker reports any other.
pub fn set_recipient(world: &mut World, reference: ReferenceId, node: usize) {
    let name = world.ledger.find_node_name(node);
    if let Some(Event::Give { recipient, .. }) = world.ledger.complete_event(Detail::Recipient(reference)) {
        *recipient = name;
    }
}
