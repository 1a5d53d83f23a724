//! Exhaustive models of single mechanisms, in more detail than the state space of the whole handoff allows.

mod acceptance;
mod dropped_calls;
mod partitions;
mod promise_gifts;
mod skipped_calls;

use std::fmt::Debug;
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

    const TRANSITIONS: &[Transition<Self>];

    fn find_violation(&self) -> Option<Invariant>;

    /// Whether the mechanism has succeeded in its hardest case.
    fn is_goal(&self) -> bool;
}

struct MechanismModel<M: Mechanism>(Option<M::Defect>);

impl<M: Mechanism> Model for MechanismModel<M> {
    type State = M;
    type Action = &'static str;

    fn init_states(&self) -> Vec<M> {
        vec![M::default()]
    }

    fn actions(&self, _: &M, actions: &mut Vec<&'static str>) {
        actions.extend(M::TRANSITIONS.iter().map(|transition| transition.0));
    }

    fn next_state(&self, previous: &M, action: &'static str) -> Option<M> {
        let (mut state, (_, apply)) = (*previous, M::TRANSITIONS.iter().find(|transition| transition.0 == action)?);
        require_condition(previous.find_violation().is_none())?;
        apply(&mut state, self.0).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| state.find_violation().is_none()),
            Property::<Self>::sometimes("the goal is reached", |_, state| state.is_goal()),
        ]
    }
}

/// Checks that the mechanism is safe and reaches its goal, and that each defect violates its invariant.
fn check_mechanism<M: Mechanism>(defects: &[(M::Defect, Invariant)]) {
    let check =
        |defect| MechanismModel::<M>(defect).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let checker = check(None);
    println!("{} states for {}", checker.unique_state_count(), std::any::type_name::<M>());
    checker.assert_properties();
    for &(defect, expected) in defects {
        let path = check(Some(defect)).discovery(SAFETY).unwrap_or_else(|| panic!("no counterexample for {defect:?}"));
        assert_eq!(path.last_state().find_violation(), Some(expected), "{defect:?}: {:?}", path.clone().into_actions());
    }
}

/// Enables a step that happens once, when `condition` holds.
fn set_once(flag: &mut bool, condition: bool) -> Option<()> {
    require_condition(condition && !std::mem::replace(flag, true))
}
