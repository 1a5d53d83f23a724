//! No call runs behind a refused one whose `detach` succeeded, whenever the program detaches it.

use super::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

/// Two calls have reached the host, which refuses the first.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Reference {
    is_refused: bool,
    has_refusal_arrived: bool,
    is_detached: bool,
    has_detach_failed: bool,
    is_skip_sent: bool,
    has_second_call_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    HostSkipsByItself,
    HolderSkipsDetachedCall,
    DetachIgnoresRefusal,
}

impl Mechanism for Reference {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("host refuses the first call", |state, _| set_once(&mut state.is_refused, true)),
        ("program detaches it", |state, defect| {
            require_condition(!state.is_detached && !state.has_detach_failed)?;
            state.has_detach_failed = state.has_refusal_arrived && defect != Some(Defect::DetachIgnoresRefusal);
            state.is_detached = !state.has_detach_failed;
            Some(())
        }),
        ("holder decides", |state, defect| {
            set_once(&mut state.has_refusal_arrived, state.is_refused)?;
            state.is_skip_sent = !state.is_detached || defect == Some(Defect::HolderSkipsDetachedCall);
            Some(())
        }),
        ("host runs the second call", |state, defect| {
            let may_skip = state.is_skip_sent || defect == Some(Defect::HostSkipsByItself);
            set_once(&mut state.has_second_call_run, state.is_refused && may_skip)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        (self.has_second_call_run && self.is_detached).then_some(Invariant::ReferenceOrder)
    }

    fn is_goal(&self) -> bool {
        self.has_second_call_run && self.has_detach_failed
    }
}

#[test]
fn no_call_overtakes_a_refused_detached_call() {
    let defects = [Defect::HostSkipsByItself, Defect::HolderSkipsDetachedCall, Defect::DetachIgnoresRefusal];
    check_mechanism::<Reference>(&defects.map(|defect| (defect, Invariant::ReferenceOrder)));
}
