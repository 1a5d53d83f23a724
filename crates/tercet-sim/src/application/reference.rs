//! Acquiring, observing and releasing references.

use std::task::Poll;

use tercet_check::{Event, ObjectId};
use tercet_proto::{Gift, GiftClasses, ReferenceError, ReferenceId, ReferenceState, SessionError, Uri};

use super::Application;
use super::CLASS_NAMES;
use crate::ledger::{Detail, Operation, to_gift_id};
use crate::simulation::World;

const PUBLISHED_NAME: &str = "root";

#[derive(Clone, Copy, Debug)]
pub struct HeldReference {
    pub id: ReferenceId,
    pub name: tercet_check::ReferenceId,
    pub call_count: u32,
    origin: Origin,
    state: State,
}

impl HeldReference {
    pub fn is_pending(&self) -> bool {
        self.state == State::Pending
    }

    /// Whether the host allows its holder to select any class that it has.
    pub fn may_select_class(&self) -> bool {
        self.is_confirmed() && matches!(self.origin, Origin::LocalObject | Origin::Uri)
    }

    pub fn is_confirmed(&self) -> bool {
        self.state == State::Confirmed
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    LocalObject,
    Uri,
    Gift,
    Promise,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Pending,
    Confirmed,
    Broken,
}

impl Application {
    pub fn publish_object(&mut self, world: &mut World) {
        let (index, object) = self.create_object(world);
        let id = self.references[index].id;
        let mut classes = GiftClasses::default();
        classes.allow_classes(CLASS_NAMES.map(str::to_owned).into());
        let classes = self.endpoint.get_classes().is_enabled().then(|| classes.into());
        self.endpoint.publish(PUBLISHED_NAME, Gift { classes, ..id.into() }).expect("a local object can be published");
        world
            .ledger
            .published_objects
            .insert(self.endpoint.reference(id).object_id().expect("the object is local"), object);
        self.release_reference(world, index);
    }

    pub fn choose_confirmed_reference(&self, world: &mut World) -> Option<ReferenceId> {
        let reference = self.references[world.random.draw_index(self.references.len())?];
        reference.is_confirmed().then_some(reference.id)
    }

    pub fn connect_node(&mut self, world: &mut World, host: usize) {
        let uri = Uri::new(&world.scenario.nodes[host].key, PUBLISHED_NAME, world.list_addresses(host));
        let reference = tercet_check::ReferenceId(world.ledger.allocate_id());
        world.timeline.write_trace(self.node, format_args!("{reference} connects to n{host}"));
        // The object depends on the incarnation of the host that answers.
        world.record_event(self.node, Event::Acquire { reference, object: ObjectId(0) });
        world.ledger.mark_incomplete(self.node, Detail::Object(reference));
        let id = self.endpoint.connect(&uri);
        self.insert_reference(world, id, reference, Origin::Uri);
    }

    pub fn release_all(&mut self, world: &mut World) {
        self.keeps_gifts = false;
        self.shared.borrow_mut().lent_gifts.drain(..).for_each(|(gift, _)| self.endpoint.release_gift(gift));
        self.endpoint.unpublish(PUBLISHED_NAME);
        while let Some(index) = world.random.draw_index(self.references.len()) {
            self.release_reference(world, index);
        }
    }

    /// Returns the index of the reference to the new object, and the name of the object.
    pub(super) fn create_object(&mut self, world: &mut World) -> (usize, ObjectId) {
        let number = world.ledger.allocate_id();
        let (object, reference) = (ObjectId(number), tercet_check::ReferenceId(number));
        world.record_event(self.node, Event::Create { object });
        world.record_event(self.node, Event::Acquire { reference, object });
        if !world.scenario.nodes[self.node].is_dialable {
            world.ledger.permit_failure(Operation::Handoff(reference));
        }
        let (key, id) = self.endpoint.create_object(Default::default());
        self.shared.borrow_mut().objects.insert(key, object);
        self.insert_reference(world, id, reference, Origin::LocalObject);
        (self.references.len() - 1, object)
    }

    pub(super) fn insert_reference(
        &mut self,
        world: &mut World,
        id: ReferenceId,
        name: tercet_check::ReferenceId,
        origin: Origin,
    ) {
        self.references.push(HeldReference { id, name, call_count: 0, origin, state: State::Pending });
        self.recent_reference = Some(name);
        self.update_reference(world, id);
    }

    /// Returns the index of a reference. At least one must be held.
    pub(super) fn choose_reference(&mut self, world: &mut World) -> usize {
        let recent_index = self.references.iter().position(|held| Some(held.name) == self.recent_reference);
        let random_index = world.random.draw_integer(0..=self.references.len() - 1);
        recent_index.filter(|_| world.random.draw_bool(0.6)).unwrap_or(random_index)
    }

    pub(super) fn release_reference(&mut self, world: &mut World, index: usize) {
        let reference = self.references.swap_remove(index);
        self.floods.remove(&reference.id);
        world.record_event(self.node, Event::Release { reference: reference.name });
        if reference.is_pending() && reference.origin == Origin::Gift {
            world.record_event(self.node, Event::Settle { gift: to_gift_id(reference.name), confirmed: false });
            world.ledger.mark_incomplete(self.node, Detail::Confirmation(reference.name));
        }
        self.endpoint.reference(reference.id).release();
    }

    pub(super) fn find_host(&mut self, world: &World, id: ReferenceId) -> Option<usize> {
        world.scenario.find_node(self.endpoint.reference(id).object_id()?.host())
    }

    /// Records the confirmation or the failure of the reference `id`.
    pub(super) fn update_reference(&mut self, world: &mut World, id: ReferenceId) {
        let Some(reference) = self.references.iter_mut().find(|reference| reference.id == id) else { return };
        let HeldReference { name, origin, state: previous, .. } = *reference;
        let Poll::Ready(result) = self.endpoint.reference(id).poll_ready() else {
            return assert_eq!(previous, State::Pending, "reference {name} became pending again");
        };
        reference.state = if result.is_ok() { State::Confirmed } else { State::Broken };
        match (previous, reference.state) {
            (State::Pending, _) => {
                let confirmed = !self.endpoint.reference(id).has_failed_handoff();
                if let ReferenceState::Failed(_) = self.endpoint.reference(id).watch_state() {
                    world.ledger.failed_references.insert(name);
                }
                // A promise whose call has an unknown outcome is broken, but neither confirmed nor definitely failed.
                // So is a handoff that the holder's shutdown interrupts.
                let may_be_indefinite =
                    origin == Origin::Promise || result == Err(ReferenceError::Session(SessionError::LocalShutdown));
                if matches!(origin, Origin::Gift | Origin::Promise)
                    && !(may_be_indefinite && confirmed && result.is_err())
                {
                    world.record_event(self.node, Event::Settle { gift: to_gift_id(name), confirmed });
                } else if origin == Origin::Uri && result.is_ok() {
                    let object_id =
                        self.endpoint.reference(id).object_id().expect("a confirmed reference has an object ID");
                    bind_uri_reference(world, name, world.ledger.published_objects[&object_id]);
                }
                if result.is_ok() {
                    world.ledger.confirmation_times.insert(name, world.timeline.now);
                }
                self.record_outcome(world, Operation::Handoff(name), result);
            }
            (State::Confirmed, State::Broken) => {
                if self.find_host(world, id).is_some_and(|host| world.ledger.terminated_nodes.contains(&host)) {
                    world.ledger.permit_failure(Operation::Hold(name));
                }
                self.record_outcome(world, Operation::Hold(name), result);
            }
            (previous, current) => assert_eq!(previous, current, "broken reference {name} recovered"),
        }
    }
}

/// Sets the object of the URI lookup from which `reference` derives, once. The checker reports any other object.
pub fn bind_uri_reference(world: &mut World, mut reference: tercet_check::ReferenceId, observed: ObjectId) {
    while let Some(&source) = world.ledger.gift_sources.get(&reference) {
        reference = source;
    }
    if world.ledger.published_objects.values().any(|published| *published == observed)
        && let Some(Event::Acquire { object, .. }) = world.ledger.complete_event(Detail::Object(reference))
    {
        *object = observed;
    }
}
