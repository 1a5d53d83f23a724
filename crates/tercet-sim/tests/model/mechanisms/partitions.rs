//! Redemption and revocation on a host that has each session in another partition. Messages between partitions are
//! delayed without limit.

use super::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::Invariant;

/// A revocable gift, a second presentation of its certificate, and an onward gift of the first.
const GIFT: usize = 0;
const COPY: usize = 1;
const ONWARD: usize = 2;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Host {
    exports: [Export; 3],
    is_serial_consumed: bool,
    /// The partitions share this, and each export's `is_member`.
    is_group_revoked: bool,
    is_revocation_confirmed: bool,
    has_late_start: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Export {
    is_confirmation_sent: bool,
    is_member: bool,
    is_open: bool,
    is_call_dispatched: bool,
    is_call_started: bool,
    is_revoke_sent: bool,
    is_broken: bool,
    is_acknowledged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    EachPartitionHasOwnSerials,
    /// This is also what a broadcast of the revocation to all partitions does.
    ConfirmationIgnoresRevokedGroup,
    AcknowledgeBeforeHandlerStarts,
}

/// The parent's partition handles `Redeem`.
fn redeem<const INDEX: usize>(state: &mut Host, defect: Option<Defect>) -> Option<()> {
    let is_valid = if INDEX == ONWARD {
        state.exports[GIFT].is_open && !state.exports[GIFT].is_broken
    } else {
        let was_consumed = std::mem::replace(&mut state.is_serial_consumed, true);
        !state.is_group_revoked && (!was_consumed || defect == Some(Defect::EachPartitionHasOwnSerials))
    };
    set_once(&mut state.exports[INDEX].is_confirmation_sent, is_valid)
}

/// The export's partition handles `Confirm`, dispatches a call, or starts its handler.
fn serve<const INDEX: usize>(state: &mut Host, defect: Option<Defect>) -> Option<()> {
    let export = &mut state.exports[INDEX];
    if !export.is_open {
        export.is_member = !state.is_group_revoked;
        let may_open = export.is_member || defect == Some(Defect::ConfirmationIgnoresRevokedGroup);
        set_once(&mut export.is_open, export.is_confirmation_sent && may_open)
    } else if !export.is_call_dispatched {
        set_once(&mut export.is_call_dispatched, !export.is_broken)
    } else {
        state.has_late_start = state.is_revocation_confirmed;
        set_once(&mut export.is_call_started, true)
    }
}

/// The export's partition handles `Revoke`, or acknowledges it.
fn revoke<const INDEX: usize>(state: &mut Host, defect: Option<Defect>) -> Option<()> {
    let export = &mut state.exports[INDEX];
    if !export.is_broken {
        return set_once(&mut export.is_broken, export.is_revoke_sent);
    }
    let is_starting = export.is_call_dispatched && !export.is_call_started;
    set_once(&mut export.is_acknowledged, !is_starting || defect == Some(Defect::AcknowledgeBeforeHandlerStarts))
}

impl Mechanism for Host {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("redeem the gift", redeem::<GIFT>),
        ("redeem the copy", redeem::<COPY>),
        ("redeem the onward gift", redeem::<ONWARD>),
        ("serve the gift", serve::<GIFT>),
        ("serve the copy", serve::<COPY>),
        ("serve the onward gift", serve::<ONWARD>),
        ("revoke the gift", revoke::<GIFT>),
        ("revoke the copy", revoke::<COPY>),
        ("revoke the onward gift", revoke::<ONWARD>),
        ("start the revocation", |state, _| {
            state.exports.iter_mut().for_each(|export| export.is_revoke_sent = export.is_member);
            set_once(&mut state.is_group_revoked, true)
        }),
        ("confirm the revocation", |state, _| {
            let is_acknowledged = state.exports.iter().all(|export| export.is_acknowledged == export.is_revoke_sent);
            set_once(&mut state.is_revocation_confirmed, state.is_group_revoked && is_acknowledged)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        let is_used_twice = self.exports[GIFT].is_open && self.exports[COPY].is_open;
        is_used_twice.then_some(Invariant::SingleUse).or(self.has_late_start.then_some(Invariant::Revocation))
    }

    fn is_goal(&self) -> bool {
        self.is_revocation_confirmed && self.exports[ONWARD].is_call_started
    }
}

#[test]
fn certificates_and_revocations_hold_across_partitions() {
    check_mechanism::<Host>(&[
        (Defect::EachPartitionHasOwnSerials, Invariant::SingleUse),
        (Defect::ConfirmationIgnoresRevokedGroup, Invariant::Revocation),
        (Defect::AcknowledgeBeforeHandlerStarts, Invariant::Revocation),
    ]);
}
