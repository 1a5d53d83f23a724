//! No call starts after its handoff was reported as failed. The nodes' clocks run at the same rate.

use super::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const HANDOFF_TIMEOUT: u8 = 8;
const MAX_CLOCK: u8 = HANDOFF_TIMEOUT + 2;

/// The recipient's timeout runs from time 0, and so before the issue of a certificate that follows a placeholder.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Handoff {
    clock: u8,
    issued_at: Option<u8>,
    /// When the recipient sent the certificate and a call, and the start window that it allowed.
    presentation: Option<(u8, u8)>,
    is_confirmation_sent: bool,
    is_confirmed: bool,
    is_accepted: bool,
    is_session_ended: bool,
    is_failed: bool,
    /// Whether the call started after the failure, once it has started.
    is_start_late: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    StartIgnoresWindow,
    WindowIgnoresElapsedTime,
    AcceptAfterFailure,
    SessionErrorReportedAtOnce,
}

impl Handoff {
    fn is_within_window(&self) -> Option<bool> {
        Some(self.clock < self.issued_at? + self.presentation?.1)
    }
}

impl Mechanism for Handoff {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("time passes", |state, _| require_condition(state.clock < MAX_CLOCK).map(|()| state.clock += 1)),
        ("giver issues", |state, _| require_condition(state.issued_at.replace(state.clock).is_none())),
        ("recipient presents", |state, defect| {
            let elapsed = if defect == Some(Defect::WindowIgnoresElapsedTime) { 0 } else { state.clock };
            let presentation = (state.clock, HANDOFF_TIMEOUT.saturating_sub(elapsed) / 4);
            require_condition(
                state.issued_at.is_some() && !state.is_failed && state.presentation.replace(presentation).is_none(),
            )
        }),
        ("host confirms", |state, _| set_once(&mut state.is_confirmation_sent, state.presentation.is_some())),
        ("recipient receives the confirmation", |state, _| {
            set_once(&mut state.is_confirmed, state.is_confirmation_sent && !state.is_failed && !state.is_session_ended)
        }),
        ("host receives the acceptance", |state, defect| {
            set_once(&mut state.is_accepted, state.is_confirmed || defect == Some(Defect::AcceptAfterFailure))
        }),
        ("recipient's session ends", |state, _| set_once(&mut state.is_session_ended, state.presentation.is_some())),
        ("recipient reports the timeout", |state, _| {
            set_once(&mut state.is_failed, !state.is_confirmed && state.clock >= HANDOFF_TIMEOUT)
        }),
        ("recipient reports the session's end", |state, defect| {
            let (sent_at, window) = state.presentation?;
            let is_due = state.clock >= sent_at + 2 * window || defect == Some(Defect::SessionErrorReportedAtOnce);
            set_once(&mut state.is_failed, !state.is_confirmed && state.is_session_ended && is_due)
        }),
        ("host starts the call", |state, defect| {
            let may_start =
                state.is_accepted || state.is_within_window()? || defect == Some(Defect::StartIgnoresWindow);
            require_condition(
                state.is_confirmation_sent && may_start && state.is_start_late.replace(state.is_failed).is_none(),
            )
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        (self.is_start_late == Some(true)).then_some(Invariant::DefiniteHandoffError)
    }

    fn is_goal(&self) -> bool {
        self.is_start_late.is_some() && !self.is_confirmed
    }
}

#[test]
fn no_call_starts_after_a_handoff_error() {
    use Defect::*;
    let defects = [StartIgnoresWindow, WindowIgnoresElapsedTime, AcceptAfterFailure, SessionErrorReportedAtOnce];
    check_mechanism::<Handoff>(&defects.map(|defect| (defect, Invariant::DefiniteHandoffError)));
}
