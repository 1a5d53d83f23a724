//! The recipient of a promise sends a call to its callee, which may turn out not to host the result. The giver may lie.

use super::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct PromiseGift {
    /// Whether the callee has resolved the promise in place, once its call has returned.
    is_resolved_in_place: Option<bool>,
    has_run_at_callee: bool,
    has_callee_crashed: bool,
    /// What the recipient has received.
    has_refusal: bool,
    resolution: Option<Resolution>,
    is_resent: bool,
    has_resent_call_run: bool,
    is_reported_not_executed: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Resolution {
    /// A certificate, a hosted reference or a second placeholder. A giver can produce each at any time.
    Reference { names_callee: bool },
    /// The giver's call can time out while the callee still runs it.
    Broken,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    CalleeRunsUnresolvedCall,
    ResendWithoutRefusal,
    ResendToThirdHostWithoutRefusal,
    FailWithoutRefusal,
    RestartCountsAsRefusal,
}

impl PromiseGift {
    fn resolve(&mut self, resolution: Resolution) -> Option<()> {
        require_condition(self.resolution.replace(resolution).is_none())
    }
}

impl Mechanism for PromiseGift {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("callee resolves the promise", |state, _| {
            require_condition(state.is_resolved_in_place.replace(true).is_none())
        }),
        ("callee discards the promise", |state, _| {
            require_condition(state.is_resolved_in_place.replace(false).is_none())
        }),
        ("callee runs the call", |state, defect| {
            let may_run = state.is_resolved_in_place? || defect == Some(Defect::CalleeRunsUnresolvedCall);
            set_once(&mut state.has_run_at_callee, may_run && !state.has_refusal && !state.has_callee_crashed)
        }),
        ("callee refuses the gift", |state, _| {
            let can_refuse = !state.has_run_at_callee || state.is_resolved_in_place == Some(false);
            set_once(&mut state.has_refusal, can_refuse && !state.has_callee_crashed)
        }),
        ("callee crashes, and its successor restores the result", |state, defect| {
            state.has_refusal |= defect == Some(Defect::RestartCountsAsRefusal);
            set_once(&mut state.has_callee_crashed, true)
        }),
        ("giver names a third host", |state, _| state.resolve(Resolution::Reference { names_callee: false })),
        ("giver names the callee again", |state, _| state.resolve(Resolution::Reference { names_callee: true })),
        ("giver reports an error", |state, _| state.resolve(Resolution::Broken)),
        ("recipient sends the call again", |state, defect| {
            let Resolution::Reference { names_callee } = state.resolution? else { return None };
            let trust =
                if names_callee { Defect::ResendWithoutRefusal } else { Defect::ResendToThirdHostWithoutRefusal };
            set_once(&mut state.is_resent, state.has_refusal || defect == Some(trust))
        }),
        ("recipient reports that the call was not executed", |state, defect| {
            let has_proof = state.has_refusal || defect == Some(Defect::FailWithoutRefusal);
            set_once(&mut state.is_reported_not_executed, state.resolution? == Resolution::Broken && has_proof)
        }),
        ("host runs the second copy", |state, _| set_once(&mut state.has_resent_call_run, state.is_resent)),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        require_condition(self.has_run_at_callee)?;
        let is_repeated = self.has_resent_call_run.then_some(Invariant::AtMostOnce);
        is_repeated.or(self.is_reported_not_executed.then_some(Invariant::HonestOutcome))
    }

    /// The gift works although the callee does not host the result.
    fn is_goal(&self) -> bool {
        self.has_resent_call_run && self.is_resolved_in_place == Some(false)
    }
}

#[test]
fn call_through_the_gift_of_a_promise_runs_at_most_once() {
    check_mechanism::<PromiseGift>(&[
        (Defect::CalleeRunsUnresolvedCall, Invariant::AtMostOnce),
        (Defect::ResendWithoutRefusal, Invariant::AtMostOnce),
        (Defect::ResendToThirdHostWithoutRefusal, Invariant::AtMostOnce),
        (Defect::FailWithoutRefusal, Invariant::HonestOutcome),
        (Defect::RestartCountsAsRefusal, Invariant::HonestOutcome),
    ]);
}
