//! A gift never overtakes a dropped call that had no outcome when the gift was made, and fails for no other call.

use super::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const CALL_COUNT: usize = 3;

/// The giver has made all of its calls, and they have reached the host. Fences count the positions skipped since.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Reference {
    calls: [Call; CALL_COUNT],
    has_new_dependency_release: bool,
    last_fence: Option<u8>,
    gifts: [Gift; 2],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Call {
    has_started: bool,
    is_dropped: bool,
    /// The value of `last_fence` when the call got its outcome.
    dependency_release: Option<Option<u8>>,
    has_dependency_release_arrived: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Gift {
    fence: Option<u8>,
    /// The calls that had no outcome when the gift was made. The host learns only whether there was one.
    was_pending: [bool; CALL_COUNT],
    is_confirmed: bool,
    is_refused: bool,
    has_run: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    ConfirmationIgnoresDrops,
    DropIgnoresConfirmedGift,
    ReleaseCoversEarlierGifts,
    FenceSkipsNoPosition,
}

impl Call {
    fn is_queued(&self) -> bool {
        !self.has_started && !self.is_dropped
    }
}

fn drop_call<const INDEX: usize>(state: &mut Reference, defect: Option<Defect>) -> Option<()> {
    let is_allowed =
        !state.gifts.iter().any(|gift| gift.is_confirmed) || defect == Some(Defect::DropIgnoresConfirmedGift);
    require_condition(state.calls[INDEX].is_queued())?;
    set_once(&mut state.calls[INDEX].is_dropped, is_allowed)
}

/// A timeout, a cancellation or a `Dropped` frame can give a call its outcome at any time.
fn end_call<const INDEX: usize>(state: &mut Reference, defect: Option<Defect>) -> Option<()> {
    state.has_new_dependency_release = true;
    let last_fence = state.last_fence.filter(|_| defect != Some(Defect::ReleaseCoversEarlierGifts));
    require_condition(state.calls[INDEX].dependency_release.replace(last_fence).is_none())
}

fn deliver_dependency_release<const INDEX: usize>(state: &mut Reference, _: Option<Defect>) -> Option<()> {
    let call = &mut state.calls[INDEX];
    set_once(&mut call.has_dependency_release_arrived, call.dependency_release.is_some())
}

fn redeem_gift<const INDEX: usize>(state: &mut Reference, defect: Option<Defect>) -> Option<()> {
    let (calls, gift) = (state.calls, &mut state.gifts[INDEX]);
    require_condition(!gift.is_confirmed && !gift.is_refused)?;
    // The `Skip` frame of an unused position follows the earlier dependency releases.
    let have_dependency_releases_arrived =
        (0..CALL_COUNT).all(|index| gift.was_pending[index] || calls[index].has_dependency_release_arrived);
    require_condition(gift.fence? == 0 || have_dependency_releases_arrived)?;
    let is_required = |call: &Call| !call.has_dependency_release_arrived || Some(gift.fence) <= call.dependency_release;
    gift.is_refused = gift.was_pending.contains(&true)
        && calls.iter().any(|call| call.is_dropped && is_required(call))
        && defect != Some(Defect::ConfirmationIgnoresDrops);
    gift.is_confirmed = !gift.is_refused;
    Some(())
}

fn run_gift<const INDEX: usize>(state: &mut Reference, _: Option<Defect>) -> Option<()> {
    let gift = &mut state.gifts[INDEX];
    set_once(&mut gift.has_run, gift.is_confirmed && !state.calls.iter().any(Call::is_queued))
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
        ("dependency_release 0 arrives", deliver_dependency_release::<0>),
        ("dependency_release 1 arrives", deliver_dependency_release::<1>),
        ("dependency_release 2 arrives", deliver_dependency_release::<2>),
        ("giver makes a gift", |state, defect| {
            let gift = state.gifts.iter_mut().find(|gift| gift.fence.is_none())?;
            gift.was_pending = state.calls.map(|call| call.dependency_release.is_none());
            let skips_position = gift.was_pending.contains(&true)
                && std::mem::take(&mut state.has_new_dependency_release)
                && defect != Some(Defect::FenceSkipsNoPosition);
            gift.fence = Some(state.last_fence.unwrap_or(0) + u8::from(skips_position));
            state.last_fence = gift.fence;
            Some(())
        }),
        ("host judges gift 0", redeem_gift::<0>),
        ("host judges gift 1", redeem_gift::<1>),
        ("host runs a call through gift 0", run_gift::<0>),
        ("host runs a call through gift 1", run_gift::<1>),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        let is_misjudged = |gift: &Gift| {
            let required_calls =
                || (0..CALL_COUNT).filter(|&index| gift.was_pending[index]).map(|index| self.calls[index]);
            (gift.has_run && required_calls().any(|call| !call.has_started))
                || (gift.is_refused && !required_calls().any(|call| call.is_dropped))
        };
        self.gifts.iter().any(is_misjudged).then_some(Invariant::GiftOrder)
    }

    /// A gift passes a drop between two calls that have no outcome, although that drop has failed an earlier gift.
    fn is_goal(&self) -> bool {
        self.gifts[0].is_refused && self.gifts[1].has_run && self.gifts[1].was_pending == [true, false, true]
    }
}

#[test]
fn no_gift_overtakes_a_dropped_call() {
    use Defect::*;
    let defects = [ConfirmationIgnoresDrops, DropIgnoresConfirmedGift, ReleaseCoversEarlierGifts, FenceSkipsNoPosition];
    check_mechanism::<Reference>(&defects.map(|defect| (defect, Invariant::GiftOrder)));
}
