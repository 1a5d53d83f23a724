//! Exhaustive model of handoff and ordering for four nodes: a host and a chain of three holders.
//!
//! A sent message stays deliverable indefinitely and need never be delivered, which covers loss, duplication,
//! reordering, replay and partition. Every action is optional, which covers pauses and crashes.

mod holder;
mod host;
mod mechanisms;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::state::*;

impl Model for HandoffModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.holders[GIVER].status = ReferenceStatus::Confirmed;
        state.host.queues[GIVER] = Queue { status: QueueStatus::Open, has_session: true, ..Queue::default() };
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend(host::HOST_ACTIONS.map(Action::Host));
        for index in 0..HOLDER_COUNT {
            actions.extend(holder::HOLDER_ACTIONS.map(|action| Action::Holder(index, action)));
            actions.extend(host::QUEUE_ACTIONS.map(|action| Action::Queue(index, action)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        require_condition(previous.violation.is_none())?;
        let mut state = *previous;
        match action {
            Action::Holder(index, action) => self.apply_holder_action(&mut state, index, action)?,
            Action::Queue(index, action) => self.apply_queue_action(&mut state, index, action)?,
            Action::Host(action) => self.apply_host_action(&mut state, action)?,
        }
        for index in 0..HOLDER_COUNT {
            let is_misreported = state.holders[index].is_not_executed && state.has_run(index, 0);
            state.check_invariant(Invariant::HonestOutcome, !is_misreported);
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(SAFETY, |_, state| state.violation.is_none()),
            Property::<Self>::sometimes("a call of every holder runs", |_, state| {
                (0..HOLDER_COUNT).all(|index| state.has_run(index, 0))
            }),
            Property::<Self>::sometimes("a transmitted call is proven not executed", |_, state| {
                let holder = state.holders[RECIPIENT];
                holder.transmitted_count > 0 && holder.is_not_executed
            }),
        ];
        if self.has_wormhole {
            properties.push(Property::<Self>::sometimes("the fence arrives only through the wormhole", |_, state| {
                state.holders[GIVER].transmitted_count == 0 && state.has_run(GIVER, 1) && state.has_run(RECIPIENT, 0)
            }));
        }
        if self.has_revocation {
            properties.push(Property::<Self>::sometimes("a gift is revoked after onward use", |_, state| {
                state.is_revoked && state.has_run(RECIPIENT + 1, 0)
            }));
        }
        if self.has_pipelining {
            properties.push(Property::<Self>::sometimes("a pipelined call precedes an onward gift", |_, state| {
                let is_fenced = state.holders[RECIPIENT + 1].fence == Some(2);
                state.holders[RECIPIENT].is_pipelined && is_fenced && state.has_run(RECIPIENT + 1, 0)
            }));
        }
        properties
    }
}

const SAFETY: &str = "no invariant is violated";

const BASE: HandoffModel = HandoffModel {
    has_certificate_faults: false,
    has_wormhole: false,
    has_revocation: false,
    has_pipelining: false,
    defect: None,
};
const CERTIFICATES: HandoffModel = HandoffModel { has_certificate_faults: true, ..BASE };
const WORMHOLE: HandoffModel = HandoffModel { has_wormhole: true, ..BASE };
const REVOCATION: HandoffModel = HandoffModel { has_revocation: true, ..BASE };
const PIPELINING: HandoffModel = HandoffModel { has_pipelining: true, ..BASE };

fn assert_model_is_safe(model: HandoffModel) {
    let checker = model.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states for {model:?}", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn invariants_hold_with_certificate_faults() {
    assert_model_is_safe(CERTIFICATES);
}

#[test]
fn invariants_hold_with_wormhole() {
    assert_model_is_safe(WORMHOLE);
}

#[test]
fn invariants_hold_with_revocation() {
    assert_model_is_safe(REVOCATION);
}

#[test]
fn invariants_hold_with_pipelining() {
    assert_model_is_safe(PIPELINING);
}

#[test]
#[ignore = "explores 7 million states; run with --release"]
fn invariants_hold_with_all_mechanisms() {
    assert_model_is_safe(HandoffModel {
        has_wormhole: true,
        has_revocation: true,
        has_pipelining: true,
        ..CERTIFICATES
    });
}

#[test]
fn each_defect_violates_its_invariant() {
    for (model, defect, expected) in [
        (BASE, Defect::NoFence, Invariant::GiftOrder),
        (BASE, Defect::FenceIgnoresUnopenedParent, Invariant::GiftOrder),
        (BASE, Defect::NoSerialRecord, Invariant::SingleUse),
        (BASE, Defect::AnyRefusalIsProof, Invariant::HonestOutcome),
        (BASE, Defect::FenceTimeoutRestoresSerial, Invariant::HonestOutcome),
        (CERTIFICATES, Defect::NoRecipientCheck, Invariant::NamedRecipient),
        (CERTIFICATES, Defect::NoIncarnationCheck, Invariant::IntendedObject),
        (CERTIFICATES, Defect::ExpiryCheckedBeforeAdmission, Invariant::SingleUse),
        (WORMHOLE, Defect::WormholeIgnoresOffset, Invariant::AtMostOnce),
        (WORMHOLE, Defect::WormholeNotCountedAsTransmitted, Invariant::HonestOutcome),
        (REVOCATION, Defect::RevocationIgnoresUnredeemed, Invariant::Revocation),
        (REVOCATION, Defect::RevocationIgnoresDescendants, Invariant::Revocation),
        (PIPELINING, Defect::CalleeForwardsPipelinedCall, Invariant::HonestOutcome),
        (PIPELINING, Defect::PipelinedCallResentLast, Invariant::ReferenceOrder),
    ] {
        // One thread and breadth-first search give the shortest counterexample.
        let model = HandoffModel { defect: Some(defect), ..model };
        let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = checker.discovery(SAFETY).unwrap_or_else(|| panic!("no counterexample for {defect:?}"));
        let violation = path.last_state().violation;
        println!("{defect:?} violates {violation:?}: {:?}", path.into_actions());
        assert_eq!(violation, Some(expected), "counterexample for {defect:?}");
    }
}
