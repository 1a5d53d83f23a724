//! The `Restarting` frame. If both holders answer it in time, a planned restart fails no call and no gift.

use crate::mechanisms::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const GIVER: usize = 0;
const RECIPIENT: usize = 1;
const CALL_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Suspension {
    holders: [Holder; 2],
    fence: Option<u8>,
    /// Whether the certificate names the successor.
    certificate: Option<bool>,
    is_redeemed: bool,
    is_open: bool,
    has_recipient_token: bool,
    is_announced: bool,
    /// The number of the giver's calls that the predecessor has finished.
    recorded_fence: Option<u8>,
    has_failure: bool,
}

/// Each count includes the next.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Holder {
    made_count: u8,
    transmitted_count: u8,
    run_count: u8,
    answered_count: u8,
    is_suspended: bool,
    is_with_successor: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    GiverStopsBelowFence,
    CertificateCoversWithheldCall,
    FirstMessageIsRefused,
    HostSkipsAnswers,
    HostSkipsReplies,
    HostSkipsTokens,
}

impl Suspension {
    fn has_session(&self, index: usize) -> bool {
        index == GIVER || self.is_redeemed
    }

    /// Returns whether the holder's session is with the process that serves now.
    fn is_connected(&self, index: usize) -> bool {
        self.has_session(index) && self.holders[index].is_with_successor == self.recorded_fence.is_some()
    }
}

fn transmit_call<const INDEX: usize>(state: &mut Suspension, _: Option<Defect>) -> Option<()> {
    let (has_session, holder) = (state.has_session(INDEX), &mut state.holders[INDEX]);
    holder.transmitted_count += 1;
    require_condition(has_session && !holder.is_suspended && holder.transmitted_count <= holder.made_count)
}

fn run_call<const INDEX: usize>(state: &mut Suspension, _: Option<Defect>) -> Option<()> {
    let (is_open, holder) = (state.is_connected(INDEX) && (INDEX == GIVER || state.is_open), &mut state.holders[INDEX]);
    holder.run_count += 1;
    require_condition(is_open && holder.run_count <= holder.transmitted_count)
}

fn receive_reply<const INDEX: usize>(state: &mut Suspension, _: Option<Defect>) -> Option<()> {
    let (is_connected, holder) = (state.is_connected(INDEX), &mut state.holders[INDEX]);
    holder.answered_count += 1;
    require_condition(is_connected && holder.answered_count <= holder.run_count)
}

fn answer_announcement<const INDEX: usize>(state: &mut Suspension, defect: Option<Defect>) -> Option<()> {
    let issued_fence = state.certificate.and(state.fence).filter(|_| INDEX == GIVER).unwrap_or(0);
    let has_frame = state.is_announced && state.recorded_fence.is_none() && state.has_session(INDEX);
    let holder = &mut state.holders[INDEX];
    let may_stop = holder.transmitted_count >= issued_fence || defect == Some(Defect::GiverStopsBelowFence);
    set_once(&mut holder.is_suspended, has_frame && may_stop)
}

fn restore_reference<const INDEX: usize>(state: &mut Suspension, _: Option<Defect>) -> Option<()> {
    require_condition(state.has_session(INDEX) && !state.is_connected(INDEX))?;
    let holder = &mut state.holders[INDEX];
    (holder.is_with_successor, holder.is_suspended) = (true, false);
    state.has_failure =
        holder.answered_count < holder.transmitted_count || INDEX == RECIPIENT && !state.has_recipient_token;
    Some(())
}

impl Mechanism for Suspension {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("giver transmits a call", transmit_call::<GIVER>),
        ("recipient transmits a call", transmit_call::<RECIPIENT>),
        ("giver's call runs", run_call::<GIVER>),
        ("recipient's call runs", run_call::<RECIPIENT>),
        ("giver acknowledges a reply", receive_reply::<GIVER>),
        ("recipient acknowledges a reply", receive_reply::<RECIPIENT>),
        ("giver answers Restarting", answer_announcement::<GIVER>),
        ("recipient answers Restarting", answer_announcement::<RECIPIENT>),
        ("giver restores its reference", restore_reference::<GIVER>),
        ("recipient restores its reference", restore_reference::<RECIPIENT>),
        ("giver issues the certificate", |state, defect| {
            let giver = state.holders[GIVER];
            let is_withheld = giver.is_suspended && giver.transmitted_count < state.fence?;
            require_condition(
                state.fence.is_some() && (!is_withheld || defect == Some(Defect::CertificateCoversWithheldCall)),
            )?;
            require_condition(state.certificate.replace(giver.is_with_successor).is_none())
        }),
        ("the first message arrives", |state, defect| {
            let is_inherited = !state.certificate?;
            let must_retry = state.is_announced && state.recorded_fence.is_none();
            require_condition(!must_retry || defect == Some(Defect::FirstMessageIsRefused))?;
            state.has_failure =
                must_retry || is_inherited && state.recorded_fence.is_some_and(|last| Some(last) < state.fence);
            state.holders[RECIPIENT].is_with_successor = state.recorded_fence.is_some();
            set_once(&mut state.is_redeemed, true)
        }),
        ("the gift opens", |state, _| {
            let is_reached = state.is_connected(RECIPIENT) && state.holders[GIVER].run_count >= state.fence?;
            set_once(&mut state.is_open, is_reached)
        }),
        ("recipient acknowledges its token", |state, _| {
            let has_frame = state.is_open && state.is_connected(RECIPIENT);
            set_once(&mut state.has_recipient_token, has_frame)
        }),
        ("host takes the record, and its successor starts", |state, defect| {
            let is_quiet = |index: usize| {
                let holder = state.holders[index];
                let count =
                    if defect == Some(Defect::HostSkipsReplies) { holder.run_count } else { holder.answered_count };
                (holder.is_suspended || defect == Some(Defect::HostSkipsAnswers)) && count == holder.transmitted_count
            };
            let has_token = state.has_recipient_token || defect == Some(Defect::HostSkipsTokens);
            require_condition(
                state.is_announced && is_quiet(GIVER) && (!state.is_redeemed || is_quiet(RECIPIENT) && has_token),
            )?;
            require_condition(state.recorded_fence.replace(state.holders[GIVER].run_count).is_none())
        }),
    ];

    const OPTIONAL_TRANSITIONS: &[Transition<Self>] = &[
        ("giver makes a call", |state, _| {
            state.holders[GIVER].made_count += 1;
            require_condition(state.holders[GIVER].made_count <= CALL_COUNT)
        }),
        ("recipient makes a call", |state, _| {
            state.holders[RECIPIENT].made_count += 1;
            require_condition(state.fence.is_some() && state.holders[RECIPIENT].made_count <= CALL_COUNT)
        }),
        ("giver makes the gift", |state, _| {
            require_condition(state.fence.replace(state.holders[GIVER].made_count).is_none())
        }),
        ("host sends Restarting", |state, _| set_once(&mut state.is_announced, true)),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        self.has_failure.then_some(Invariant::Progress)
    }

    /// The successor redeems a certificate of its predecessor.
    fn is_goal(&self) -> bool {
        let is_inherited = self.certificate == Some(false) && self.recorded_fence == Some(CALL_COUNT);
        is_inherited
            && self.holders[RECIPIENT].is_with_successor
            && self.holders[RECIPIENT].answered_count == CALL_COUNT
    }

    fn is_complete(&self) -> bool {
        let is_answered = self.holders.iter().all(|holder| holder.answered_count == holder.made_count);
        is_answered && self.is_open == self.fence.is_some() && self.is_announced == self.recorded_fence.is_some()
    }
}

#[test]
fn planned_restart_fails_no_call_and_no_gift() {
    let defects = [
        Defect::GiverStopsBelowFence,
        Defect::CertificateCoversWithheldCall,
        Defect::FirstMessageIsRefused,
        Defect::HostSkipsAnswers,
        Defect::HostSkipsReplies,
        Defect::HostSkipsTokens,
    ];
    check_mechanism::<Suspension>(&defects.map(|defect| (defect, Invariant::Progress)));
}
