//! A gift never overtakes a dropped call that had no outcome when the gift was made.

use super::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const CALL_COUNT: usize = 3;

/// The giver has made all of its calls, and they have reached the host.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Reference {
    calls: [Call; CALL_COUNT],
    drop_count: u8,
    known_drop_count: u8,
    fence: Option<Fence>,
    is_gift_confirmed: bool,
    has_gift_run: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Call {
    has_started: bool,
    /// The value of `drop_count` after its drop.
    drop_number: Option<u8>,
    has_outcome: bool,
    was_pending_at_gift: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Fence {
    first_pending: usize,
    known_drop_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    ConfirmationIgnoresDrops,
    DropIgnoresConfirmedGift,
}

impl Call {
    fn is_queued(&self) -> bool {
        !self.has_started && self.drop_number.is_none()
    }
}

fn drop_call<const INDEX: usize>(state: &mut Reference, defect: Option<Defect>) -> Option<()> {
    require_condition(state.calls[INDEX].is_queued())?;
    require_condition(!state.is_gift_confirmed || defect == Some(Defect::DropIgnoresConfirmedGift))?;
    state.drop_count += 1;
    state.calls[INDEX].drop_number = Some(state.drop_count);
    Some(())
}

/// A timeout can give a call its outcome at any time.
fn end_call<const INDEX: usize>(state: &mut Reference, _: Option<Defect>) -> Option<()> {
    set_once(&mut state.calls[INDEX].has_outcome, true)
}

impl Mechanism for Reference {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("host starts a call", |state, _| {
            set_once(&mut state.calls.iter_mut().find(|call| call.is_queued())?.has_started, true)
        }),
        ("host drops call 0", drop_call::<0>),
        ("host drops call 1", drop_call::<1>),
        ("host drops call 2", drop_call::<2>),
        ("call 0 ends", end_call::<0>),
        ("call 1 ends", end_call::<1>),
        ("call 2 ends", end_call::<2>),
        ("giver learns of a drop", |state, _| {
            state.known_drop_count += 1;
            state.calls.iter_mut().find(|call| call.drop_number == Some(state.known_drop_count))?.has_outcome = true;
            Some(())
        }),
        ("giver makes the gift", |state, _| {
            let first_pending = state.calls.iter().take_while(|call| call.has_outcome).count();
            state.calls.iter_mut().for_each(|call| call.was_pending_at_gift = !call.has_outcome);
            require_condition(
                state.fence.replace(Fence { first_pending, known_drop_count: state.known_drop_count }).is_none(),
            )
        }),
        ("host confirms the gift", |state, defect| {
            let fence = state.fence?;
            let is_affected =
                state.calls[fence.first_pending..].iter().any(|call| call.drop_number > Some(fence.known_drop_count));
            set_once(&mut state.is_gift_confirmed, !is_affected || defect == Some(Defect::ConfirmationIgnoresDrops))
        }),
        ("host runs a call through the gift", |state, _| {
            set_once(&mut state.has_gift_run, state.is_gift_confirmed && !state.calls.iter().any(Call::is_queued))
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        let is_overtaken = self.calls.iter().any(|call| call.was_pending_at_gift && !call.has_started);
        (self.has_gift_run && is_overtaken).then_some(Invariant::GiftOrder)
    }

    /// A gift passes a known drop between two calls that have no outcome.
    fn is_goal(&self) -> bool {
        let [first, second, third] = self.calls;
        self.has_gift_run && first.was_pending_at_gift && second.drop_number.is_some() && third.was_pending_at_gift
    }
}

#[test]
fn no_gift_overtakes_a_dropped_call() {
    let defects = [Defect::ConfirmationIgnoresDrops, Defect::DropIgnoresConfirmedGift];
    check_mechanism::<Reference>(&defects.map(|defect| (defect, Invariant::GiftOrder)));
}
