//! Exhaustive models of single mechanisms, in more detail than the state space of the whole handoff allows.

mod acceptance;
mod dropped_calls;
mod partitions;
mod promise_gifts;
mod restarts;
mod skipped_calls;

use std::fmt::{self, Debug, Formatter};
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::SAFETY;
use crate::state::{Invariant, require_condition};

/// A named step, which is disabled if it returns `None`.
type Transition<M> = (&'static str, fn(&mut M, Option<<M as Mechanism>::Defect>) -> Option<()>);

/// The state of a mechanism.
trait Mechanism: Copy + Debug + Default + Hash + PartialEq + Send + Sync + 'static {
    /// A rule to remove, to show that the model depends on it.
    type Defect: Copy + Debug + Send + Sync;

    /// The steps that happen eventually if they stay enabled. They form no cycle if `is_complete` is defined.
    const TRANSITIONS: &[Transition<Self>];
    /// Faults, and the choices of programs.
    const OPTIONAL_TRANSITIONS: &[Transition<Self>] = &[];

    fn find_violation(&self) -> Option<Invariant>;

    /// Whether the mechanism has succeeded in its hardest case.
    fn is_goal(&self) -> bool;

    /// Must hold in each state in which only optional transitions are enabled.
    fn is_complete(&self) -> bool {
        true
    }
}

#[derive(Clone)]
struct Step<M: Mechanism>(&'static Transition<M>);

impl<M: Mechanism> Debug for Step<M> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.0.0)
    }
}

impl<M: Mechanism> PartialEq for Step<M> {
    fn eq(&self, other: &Self) -> bool {
        self.0.0 == other.0.0
    }
}

struct MechanismModel<M: Mechanism> {
    defect: Option<M::Defect>,
    /// The only violation to search for, since a defect can cause several.
    expected: Option<Invariant>,
}

impl<M: Mechanism> MechanismModel<M> {
    fn iter_transitions() -> impl Iterator<Item = &'static Transition<M>> {
        M::TRANSITIONS.iter().chain(M::OPTIONAL_TRANSITIONS)
    }

    fn find_violation(&self, state: &M) -> Option<Invariant> {
        let is_disabled = |(_, apply): &Transition<M>| apply(&mut state.clone(), self.defect).is_none();
        let is_stuck = || !state.is_complete() && M::TRANSITIONS.iter().all(is_disabled);
        state.find_violation().or_else(|| is_stuck().then_some(Invariant::Progress))
    }
}

impl<M: Mechanism> Model for MechanismModel<M> {
    type State = M;
    type Action = Step<M>;

    fn init_states(&self) -> Vec<M> {
        vec![M::default()]
    }

    fn actions(&self, _: &M, actions: &mut Vec<Step<M>>) {
        actions.extend(Self::iter_transitions().map(Step));
    }

    fn next_state(&self, previous: &M, Step((_, apply)): Step<M>) -> Option<M> {
        let mut state = *previous;
        require_condition(previous.find_violation().is_none())?;
        apply(&mut state, self.defect).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |model, state| {
                model
                    .find_violation(state)
                    .is_none_or(|violation| model.expected.is_some_and(|other| other != violation))
            }),
            Property::<Self>::sometimes("the goal is reached", |_, state| state.is_goal()),
        ]
    }
}

/// Checks that the mechanism is safe and reaches its goal, and that each defect violates its invariant.
fn check_mechanism<M: Mechanism>(defects: &[(M::Defect, Invariant)]) {
    let check = |defect, expected| {
        MechanismModel::<M> { defect, expected }.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
    };
    let checker = check(None, None);
    println!("{} states for {}", checker.unique_state_count(), std::any::type_name::<M>());
    checker.assert_properties();
    for &(defect, expected) in defects {
        let path = check(Some(defect), Some(expected))
            .discovery(SAFETY)
            .unwrap_or_else(|| panic!("no counterexample for {defect:?}"));
        println!("{defect:?} violates {expected:?}: {:?}", path.into_actions());
    }
}

/// Enables a step that happens once, when `condition` holds.
fn set_once(flag: &mut bool, condition: bool) -> Option<()> {
    require_condition(condition && !std::mem::replace(flag, true))
}
