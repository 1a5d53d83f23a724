//! The revocation of a gift and of its onward gift, each in a partition of its own, across kills and power losses.

use crate::mechanisms::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const GIFT: usize = 0;
const ONWARD: usize = 1;
const LAST_INCARNATION: u8 = 3;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Host {
    incarnation: u8,
    process: Process,
    /// The revoker is of an older release or in the host itself, so it reaches only the first process.
    is_revoker_transient: bool,
    tokens: [Option<Token>; 2],
    has_onward_gift: bool,
    /// The entry in the original directory.
    entry: Entry,
    has_torn_tail: bool,
    is_entry_unreadable: bool,
    is_confirmed: bool,
    has_late_start: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Process {
    /// The directory is empty, or a copy from before the revocation.
    has_other_directory: bool,
    exports: [Export; 2],
    request_count: u8,
    is_revoked: bool,
    must_commit: bool,
    has_failed_append: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Token {
    incarnation: u8,
    names_revoker: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Export {
    stage: Stage,
    is_member: bool,
    is_revoke_queued: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Absent,
    Loading,
    Open,
    Broken,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Entry {
    #[default]
    Absent,
    InPageCache,
    Durable,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    LogsOnlyGroupsWithMembers,
    ConfirmsBeforeCommit,
    ConfirmsRepeatedRequestAtOnce,
    ConfirmsAfterFailedAppend,
    ConfirmsInOtherDirectory,
    CopyKeepsStateId,
    JoinsAfterLoad,
    OnwardTokenOmitsRevoker,
    RestoredTokenOmitsRevoker,
    TransientRevokerGetsToken,
    OpensLogWithoutSync,
    AppendsBehindTornTail,
}

impl Host {
    fn start_process(&mut self, has_other_directory: bool, defect: Option<Defect>) -> Option<()> {
        self.incarnation += 1;
        self.process = Process { has_other_directory, ..Process::default() };
        if !has_other_directory {
            self.process.is_revoked = self.entry != Entry::Absent && !self.is_entry_unreadable;
            self.has_torn_tail &= defect == Some(Defect::AppendsBehindTornTail);
            if self.entry == Entry::InPageCache && defect != Some(Defect::OpensLogWithoutSync) {
                self.entry = Entry::Durable;
            }
        }
        require_condition(self.incarnation <= LAST_INCARNATION)
    }

    fn open_export(&mut self, index: usize, is_member: bool, names_revoker: bool, defect: Option<Defect>) {
        let export = &mut self.process.exports[index];
        (export.stage, export.is_member) = (Stage::Open, is_member);
        if !self.is_revoker_transient || defect == Some(Defect::TransientRevokerGetsToken) {
            self.tokens[index] = Some(Token { incarnation: self.incarnation, names_revoker });
        }
    }
}

/// The export's partition accepts the token, finishes the load, or handles `Revoke`.
fn advance_export<const INDEX: usize>(state: &mut Host, defect: Option<Defect>) -> Option<()> {
    let (process, token) = (&mut state.process, state.tokens[INDEX]);
    let export = &mut process.exports[INDEX];
    if std::mem::take(&mut export.is_revoke_queued) {
        export.stage = Stage::Broken;
        return Some(());
    }
    let Token { incarnation, names_revoker } = token?;
    match export.stage {
        Stage::Absent => {
            let has_key = !process.has_other_directory || defect == Some(Defect::CopyKeepsStateId);
            (export.stage, export.is_member) =
                (Stage::Loading, names_revoker && defect != Some(Defect::JoinsAfterLoad));
            require_condition(has_key && incarnation != state.incarnation && !(names_revoker && process.is_revoked))
        }
        Stage::Loading => {
            let keeps_revoker = names_revoker && defect != Some(Defect::RestoredTokenOmitsRevoker);
            state.open_export(INDEX, names_revoker, keeps_revoker, defect);
            Some(())
        }
        Stage::Open | Stage::Broken => None,
    }
}

fn receive_request(state: &mut Host, defect: Option<Defect>) -> Option<()> {
    let process = &mut state.process;
    let is_reachable = !state.is_revoker_transient || state.incarnation == 0;
    let is_known = !process.has_other_directory || defect == Some(Defect::ConfirmsInOtherDirectory);
    require_condition(is_reachable && is_known && !state.is_confirmed && process.request_count < 2)?;
    process.request_count += 1;
    if std::mem::replace(&mut process.is_revoked, true) {
        state.is_confirmed = defect == Some(Defect::ConfirmsRepeatedRequestAtOnce);
        return Some(());
    }
    process.exports.iter_mut().for_each(|export| export.is_revoke_queued = export.is_member);
    let has_members = process.exports.iter().any(|export| export.is_member);
    process.must_commit = has_members || defect != Some(Defect::LogsOnlyGroupsWithMembers);
    Some(())
}

impl Mechanism for Host {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("the gift's export advances", advance_export::<GIFT>),
        ("the onward gift's export advances", advance_export::<ONWARD>),
        ("Revoke arrives", receive_request),
        ("the log appends or syncs", |state, _| {
            require_condition(state.process.must_commit)?;
            if state.process.has_other_directory || state.entry == Entry::Durable {
                state.process.must_commit = false;
            } else {
                state.entry = if state.entry == Entry::Absent { Entry::InPageCache } else { Entry::Durable };
                state.is_entry_unreadable = state.has_torn_tail;
            }
            Some(())
        }),
        ("host confirms", |Host { process, is_confirmed, .. }, defect| {
            let is_acknowledged = process.exports.iter().all(|export| !export.is_revoke_queued);
            let is_committed = !process.must_commit || defect == Some(Defect::ConfirmsBeforeCommit);
            set_once(is_confirmed, process.request_count > 0 && is_acknowledged && is_committed)
        }),
    ];

    const OPTIONAL_TRANSITIONS: &[Transition<Self>] = &[
        ("the revoker is transient", |state, _| {
            let is_initial = *state == Self::default();
            set_once(&mut state.is_revoker_transient, is_initial)
        }),
        ("the gift opens", |state, defect| {
            let is_valid = state.incarnation == 0 && !state.process.is_revoked;
            require_condition(is_valid && state.process.exports[GIFT].stage == Stage::Absent)?;
            state.open_export(GIFT, true, true, defect);
            Some(())
        }),
        ("the onward gift opens", |state, defect| {
            let Export { stage, is_member, .. } = state.process.exports[GIFT];
            set_once(&mut state.has_onward_gift, stage == Stage::Open && !(is_member && state.process.is_revoked))?;
            state.open_export(ONWARD, is_member, is_member && defect != Some(Defect::OnwardTokenOmitsRevoker), defect);
            Some(())
        }),
        ("a call starts after the confirmation", |state, _| {
            let is_open = state.process.exports.iter().any(|export| export.stage == Stage::Open);
            set_once(&mut state.has_late_start, is_open && state.is_confirmed)
        }),
        ("an append fails", |Host { process, .. }, defect| {
            set_once(&mut process.has_failed_append, process.must_commit)?;
            process.must_commit = defect != Some(Defect::ConfirmsAfterFailedAppend);
            Some(())
        }),
        ("host is killed and restarts", |state, defect| state.start_process(false, defect)),
        ("host restarts with another directory", |state, defect| state.start_process(true, defect)),
        ("host loses power and restarts", |state, defect| {
            require_condition(state.entry == Entry::InPageCache)?;
            (state.entry, state.has_torn_tail) = (Entry::Absent, true);
            state.start_process(false, defect)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        self.has_late_start.then_some(Invariant::Revocation)
    }

    /// The revocation ends an onward gift that has been restored.
    fn is_goal(&self) -> bool {
        let is_restored = self.tokens[ONWARD].is_some_and(|token| token.incarnation == LAST_INCARNATION);
        self.is_confirmed && is_restored && self.process.exports[GIFT].stage == Stage::Absent
    }

    /// No gift outlives the reach of its revoker.
    fn is_complete(&self) -> bool {
        let has_open_export = self.process.exports.iter().any(|export| export.stage == Stage::Open);
        self.is_confirmed || !has_open_export || self.process.has_other_directory
    }
}

#[test]
fn confirmed_revocation_holds_across_restarts() {
    let defects = [
        Defect::LogsOnlyGroupsWithMembers,
        Defect::ConfirmsBeforeCommit,
        Defect::ConfirmsRepeatedRequestAtOnce,
        Defect::ConfirmsAfterFailedAppend,
        Defect::ConfirmsInOtherDirectory,
        Defect::CopyKeepsStateId,
        Defect::JoinsAfterLoad,
        Defect::OnwardTokenOmitsRevoker,
        Defect::RestoredTokenOmitsRevoker,
        Defect::OpensLogWithoutSync,
        Defect::AppendsBehindTornTail,
    ];
    let mut defects = defects.map(|defect| (defect, Invariant::Revocation)).to_vec();
    defects.push((Defect::TransientRevokerGetsToken, Invariant::Progress));
    check_mechanism::<Host>(&defects);
}
