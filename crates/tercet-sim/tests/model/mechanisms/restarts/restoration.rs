//! One reference with three calls, across the processes of its host. A `Restore` message can be replayed to any of them.

use crate::mechanisms::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const CALL_COUNT: usize = 3;
const LAST_INCARNATION: u8 = 2;
/// One session for each process, and one that the holder gives up wrongly.
const SESSION_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Restoration {
    status: Status,
    session: u8,
    /// The incarnation that answered `session`, and the one that issued the token.
    peer_incarnation: u8,
    token_incarnation: u8,
    has_abandoned_session: bool,
    is_first_call_detached: bool,
    calls: [Call; CALL_COUNT],
    /// A bit for each incarnation that has confirmed `session`.
    confirmations: u8,
    incarnation: u8,
    is_stopped: bool,
    /// The token that each session's `Restore` carries, and whether this process has accepted it.
    tokens: [u8; SESSION_COUNT],
    is_restored: [bool; SESSION_COUNT],
    violation: Option<Invariant>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Status {
    #[default]
    Connected,
    Restoring,
    Broken,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Call {
    /// The session, and the incarnation that can decrypt it. Any incarnation can decrypt a first message.
    route: Option<(u8, Option<u8>)>,
    has_ended: bool,
    /// The incarnation that started it.
    runner: Option<u8>,
    is_running: bool,
    has_reply: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    HostAcceptsOwnToken,
    HolderKeepsOldToken,
    CallTravelsWithRestore,
    UnknownCallIsSentAgain,
    DetachedCallIsSkipped,
    LockIsReleasedBeforeHandlersReturn,
    ClosedPortBreaksReference,
}

impl Restoration {
    fn lose_session(&mut self, defect: Option<Defect>) -> Option<()> {
        require_condition(self.status == Status::Connected)?;
        let first = self.calls[0];
        let must_break = self.is_first_call_detached && first.route.is_some() && !first.has_ended;
        for call in self.calls.iter_mut().filter(|call| call.route.is_some() && !call.has_ended) {
            match defect {
                Some(Defect::UnknownCallIsSentAgain) => call.route = None,
                _ => call.has_ended = true,
            }
        }
        let is_broken = must_break && defect != Some(Defect::DetachedCallIsSkipped)
            || self.is_stopped && defect == Some(Defect::ClosedPortBreaksReference);
        self.status = if is_broken { Status::Broken } else { Status::Restoring };
        (self.session, self.confirmations) = (self.session + 1, 0);
        self.tokens[usize::from(self.session)] = self.token_incarnation;
        Some(())
    }
}

fn transmit_call(state: &mut Restoration, defect: Option<Defect>) -> Option<()> {
    let incarnation = match state.status {
        Status::Connected => Some(state.peer_incarnation),
        Status::Restoring if defect == Some(Defect::CallTravelsWithRestore) => None,
        _ => return None,
    };
    state.calls.iter_mut().find(|call| call.route.is_none())?.route = Some((state.session, incarnation));
    Some(())
}

fn accept_token<const SESSION: usize>(state: &mut Restoration, defect: Option<Defect>) -> Option<()> {
    let is_valid = state.tokens[SESSION] != state.incarnation || defect == Some(Defect::HostAcceptsOwnToken);
    set_once(&mut state.is_restored[SESSION], !state.is_stopped && is_valid && SESSION <= usize::from(state.session))?;
    state.confirmations |= u8::from(SESSION == usize::from(state.session)) << state.incarnation;
    Some(())
}

fn receive_confirmation<const INCARNATION: u8>(state: &mut Restoration, defect: Option<Defect>) -> Option<()> {
    require_condition(state.status == Status::Restoring && state.confirmations & (1 << INCARNATION) != 0)?;
    (state.status, state.peer_incarnation) = (Status::Connected, INCARNATION);
    if defect != Some(Defect::HolderKeepsOldToken) {
        state.token_incarnation = INCARNATION;
    }
    Some(())
}

/// The host starts the call or finishes it, or the holder receives its reply.
fn advance_call<const INDEX: usize>(state: &mut Restoration, _: Option<Defect>) -> Option<()> {
    let (call, calls) = (state.calls[INDEX], state.calls);
    let (session, incarnation) = call.route?;
    if call.is_running {
        state.calls[INDEX] = Call { is_running: false, has_reply: true, ..call };
        return Some(());
    }
    if call.has_reply && session == state.session && state.status == Status::Connected && call.runner == incarnation {
        return set_once(&mut state.calls[INDEX].has_ended, true);
    }
    let has_export = state.is_restored[usize::from(session)] || (session, state.incarnation) == (0, 0);
    let is_readable = incarnation.is_none_or(|incarnation| incarnation == state.incarnation);
    let is_finished_here = |call: &Call| call.runner == Some(state.incarnation) && !call.is_running;
    let is_next = calls[..INDEX].iter().filter(|other| other.route.unzip().0 == Some(session)).all(is_finished_here);
    require_condition(!state.is_stopped && has_export && is_readable && is_next && !is_finished_here(&call))?;
    let is_overtaken = calls[INDEX + 1..].iter().any(|later| later.runner.is_some());
    let skips_detached_call = INDEX > 0 && state.is_first_call_detached && calls[0].runner.is_none();
    let is_unordered = is_overtaken || skips_detached_call || calls.iter().any(|other| other.is_running);
    state.violation = call.runner.map(|_| Invariant::AtMostOnce).or(is_unordered.then_some(Invariant::ReferenceOrder));
    state.calls[INDEX] = Call { runner: Some(state.incarnation), is_running: true, ..call };
    Some(())
}

impl Mechanism for Restoration {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("holder transmits a call", transmit_call),
        ("holder notices the restart", |state, defect| {
            require_condition(state.is_stopped || state.peer_incarnation != state.incarnation)?;
            state.lose_session(defect)
        }),
        ("host accepts the token of session 1", accept_token::<1>),
        ("host accepts the token of session 2", accept_token::<2>),
        ("host accepts the token of session 3", accept_token::<3>),
        ("holder receives the confirmation of incarnation 0", receive_confirmation::<0>),
        ("holder receives the confirmation of incarnation 1", receive_confirmation::<1>),
        ("holder receives the confirmation of incarnation 2", receive_confirmation::<2>),
        ("call 0 advances", advance_call::<0>),
        ("call 1 advances", advance_call::<1>),
        ("call 2 advances", advance_call::<2>),
        ("successor takes the lock", |state, defect| {
            let is_locked = state.calls.iter().any(|call| call.is_running);
            require_condition(!is_locked || defect == Some(Defect::LockIsReleasedBeforeHandlersReturn))?;
            (state.incarnation, state.is_restored) = (state.incarnation + 1, Default::default());
            require_condition(std::mem::take(&mut state.is_stopped))
        }),
    ];

    const OPTIONAL_TRANSITIONS: &[Transition<Self>] = &[
        ("program detaches call 0", |state, _| {
            set_once(&mut state.is_first_call_detached, state.calls[0].route.is_none())
        }),
        ("holder gives up a live session", |state, defect| {
            set_once(&mut state.has_abandoned_session, true)?;
            state.lose_session(defect)
        }),
        ("host shuts down", |state, _| set_once(&mut state.is_stopped, state.incarnation < LAST_INCARNATION)),
        ("host crashes", |state, _| {
            state.calls.iter_mut().for_each(|call| call.is_running = false);
            state.is_stopped = true;
            require_condition(state.incarnation < LAST_INCARNATION)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        self.violation
    }

    fn is_goal(&self) -> bool {
        self.calls.map(|call| call.runner) == [Some(0), Some(1), Some(2)]
    }

    fn is_complete(&self) -> bool {
        let may_break = self.has_abandoned_session || self.is_first_call_detached;
        self.calls.iter().all(|call| call.has_ended) || may_break && self.status != Status::Connected
    }
}

#[test]
fn restored_reference_runs_its_calls_once_and_in_order() {
    check_mechanism::<Restoration>(&[
        (Defect::HostAcceptsOwnToken, Invariant::ReferenceOrder),
        (Defect::HolderKeepsOldToken, Invariant::ReferenceOrder),
        (Defect::CallTravelsWithRestore, Invariant::AtMostOnce),
        (Defect::UnknownCallIsSentAgain, Invariant::AtMostOnce),
        (Defect::DetachedCallIsSkipped, Invariant::ReferenceOrder),
        (Defect::LockIsReleasedBeforeHandlersReturn, Invariant::ReferenceOrder),
        (Defect::ClosedPortBreaksReference, Invariant::Progress),
    ]);
}
