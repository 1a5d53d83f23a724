//! A certificate of the first process, presented to any process across planned restarts and crashes. Its fence covers one
//! call of the giver, and its first message carries one of the recipient. No holder obeys `Restarting`.

use crate::mechanisms::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const LAST_INCARNATION: u8 = 2;
const GIVER: usize = 0;
const RECIPIENT: usize = 1;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Handover {
    incarnation: u8,
    process: Process,
    /// The record that the next process can receive.
    offered: Option<Record>,
    giver_call: GiverCall,
    has_recipient_call_run: bool,
    redemption_count: u8,
    /// Whether each holder has received `NotExecuted`.
    is_not_executed: [bool; 2],
    /// The start window of the recipient's call has ended.
    has_handoff_failed: bool,
    /// The certificate's revoker has been confirmed, or its giver evicted.
    is_logged: bool,
    has_transient_revoker: bool,
    violation: Option<Invariant>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Process {
    phase: Phase,
    /// Whether the partition of each holder has stopped reading packets and starting calls.
    is_frozen: [bool; 2],
    inherited: Option<Record>,
    is_redeem_queued: bool,
    is_consumed: bool,
    has_export: bool,
    /// The start window has ended on this process's clock.
    is_late: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    #[default]
    Serving,
    Recorded,
    Starting,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Record {
    has_giver_call_started: bool,
    is_fence_reached: bool,
    is_consumed: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum GiverCall {
    #[default]
    Transmitted,
    Dropped,
    Running,
    Finished,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    RecordPrecedesFreeze,
    MailboxOutlivesRecord,
    RecordIsReusable,
    RecordOmitsSerials,
    RecordCountsDroppedCall,
    RecordCountsRunningCall,
    RunningCallCountsAsUnstarted,
    FenceIsUnchecked,
    ClockRestarts,
    PredecessorAnswersShutdown,
    SuccessorReadsBeforeRecord,
    SuccessorRunsWormhole,
    LogSparesInheritedCertificates,
    TransientRevokerIsInherited,
    RecordOmitsInheritedEntries,
}

impl Handover {
    fn can_read(&self, partition: usize, defect: Option<Defect>) -> bool {
        let is_early = self.process.phase == Phase::Starting && defect != Some(Defect::SuccessorReadsBeforeRecord);
        !self.process.is_frozen[partition] && !is_early
    }

    fn start_successor(&mut self) -> Option<()> {
        self.incarnation += 1;
        self.process = Process { phase: Phase::Starting, ..Process::default() };
        require_condition(self.incarnation <= LAST_INCARNATION)
    }

    fn check_invariant(&mut self, invariant: Invariant, holds: bool) {
        self.violation = self.violation.or((!holds).then_some(invariant));
    }
}

/// The giver's partition handles `Redeem`. A refusal after it has consumed the serial proves that no call runs.
fn redeem_certificate(state: &mut Handover, defect: Option<Defect>) -> Option<()> {
    let process = &mut state.process;
    require_condition(std::mem::take(&mut process.is_redeem_queued))?;
    let is_known = state.incarnation == 0 || process.inherited.is_some() || process.phase == Phase::Starting;
    if !is_known || std::mem::replace(&mut process.is_consumed, true) {
        return Some(());
    }
    let is_inherited = state.incarnation > 0;
    let is_revoked = state.is_logged && !(is_inherited && defect == Some(Defect::LogSparesInheritedCertificates));
    let is_irrevocable = is_inherited && state.has_transient_revoker;
    let is_reachable = !is_inherited || process.inherited.is_some_and(|record| record.is_fence_reached);
    let has_wormhole = is_inherited && defect == Some(Defect::SuccessorRunsWormhole);
    process.has_export = !is_revoked
        && (!is_irrevocable || defect == Some(Defect::TransientRevokerIsInherited))
        && (is_reachable || has_wormhole || defect == Some(Defect::FenceIsUnchecked));
    state.is_not_executed[RECIPIENT] |= !process.has_export;
    state.redemption_count += u8::from(process.has_export);
    if has_wormhole && process.has_export {
        let previous = std::mem::replace(&mut state.giver_call, GiverCall::Finished);
        state.check_invariant(Invariant::AtMostOnce, previous != GiverCall::Finished);
    }
    Some(())
}

fn run_recipient_call(state: &mut Handover, defect: Option<Defect>) -> Option<()> {
    let is_open = state.process.has_export && (state.incarnation > 0 || state.giver_call == GiverCall::Finished);
    require_condition(is_open && state.can_read(RECIPIENT, defect) && !state.process.is_late)?;
    set_once(&mut state.has_recipient_call_run, true)?;
    state.check_invariant(Invariant::GiftOrder, state.giver_call == GiverCall::Finished);
    state.check_invariant(Invariant::DefiniteHandoffError, !state.has_handoff_failed);
    state.check_invariant(
        Invariant::Revocation,
        !(state.is_logged || state.has_transient_revoker && state.incarnation > 0),
    );
    Some(())
}

fn take_record(state: &mut Handover, defect: Option<Defect>) -> Option<()> {
    let (process, call) = (&mut state.process, state.giver_call);
    let is_frozen =
        process.is_frozen[GIVER] && process.is_frozen[RECIPIENT] || defect == Some(Defect::RecordPrecedesFreeze);
    let is_empty = !process.is_redeem_queued || defect == Some(Defect::MailboxOutlivesRecord);
    require_condition(
        process.phase == Phase::Serving && is_frozen && is_empty && state.incarnation < LAST_INCARNATION,
    )?;
    let own = Record {
        has_giver_call_started: call == GiverCall::Finished
            || call == GiverCall::Running && defect != Some(Defect::RunningCallCountsAsUnstarted),
        is_fence_reached: matches!(
            (call, defect),
            (GiverCall::Finished, _)
                | (GiverCall::Dropped, Some(Defect::RecordCountsDroppedCall))
                | (GiverCall::Running, Some(Defect::RecordCountsRunningCall))
        ),
        ..Record::default()
    };
    let inherited = process.inherited.filter(|_| defect != Some(Defect::RecordOmitsInheritedEntries));
    let is_consumed = process.is_consumed && defect != Some(Defect::RecordOmitsSerials);
    let record = if state.incarnation == 0 { Some(own) } else { inherited };
    state.offered = record.map(|record| Record { is_consumed, ..record });
    process.phase = Phase::Recorded;
    state.check_invariant(Invariant::Progress, state.offered.is_some() || state.process.inherited.is_none());
    Some(())
}

impl Mechanism for Handover {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("giver's call starts or finishes", |state, defect| {
            state.giver_call = match state.giver_call {
                GiverCall::Transmitted if state.can_read(GIVER, defect) => GiverCall::Running,
                GiverCall::Running => GiverCall::Finished,
                _ => return None,
            };
            require_condition(state.incarnation == 0)
        }),
        ("giver's call is dropped", |state, defect| {
            let previous = std::mem::replace(&mut state.giver_call, GiverCall::Dropped);
            require_condition(
                previous == GiverCall::Transmitted && state.incarnation == 0 && state.can_read(GIVER, defect),
            )
        }),
        ("the first message arrives", |state, defect| {
            let can_read = state.can_read(RECIPIENT, defect);
            set_once(&mut state.process.is_redeem_queued, can_read)
        }),
        ("the giver's partition handles Redeem", redeem_certificate),
        ("recipient's call runs", run_recipient_call),
        ("the giver's partition freezes", |state, _| set_once(&mut state.process.is_frozen[GIVER], true)),
        ("the recipient's partition freezes", |state, _| set_once(&mut state.process.is_frozen[RECIPIENT], true)),
        ("host takes the record", take_record),
        ("predecessor refuses the first message", |state, defect| {
            let is_unknown = state.process.phase == Phase::Recorded && !state.process.is_consumed;
            set_once(
                &mut state.is_not_executed[RECIPIENT],
                is_unknown && defect == Some(Defect::PredecessorAnswersShutdown),
            )
        }),
        ("host exits or crashes, and a successor starts", |state, _| state.start_successor()),
        ("successor receives the record", |state, defect| {
            let process = &mut state.process;
            require_condition(std::mem::take(&mut process.phase) == Phase::Starting)?;
            process.inherited = state.offered;
            state.offered.take_if(|_| defect != Some(Defect::RecordIsReusable));
            let record = process.inherited.unwrap_or_default();
            process.is_consumed |= record.is_consumed;
            process.is_late = state.has_handoff_failed && defect != Some(Defect::ClockRestarts);
            Some(())
        }),
        ("giver learns that its call had not started", |state, _| {
            set_once(&mut state.is_not_executed[GIVER], !state.process.inherited?.has_giver_call_started)
        }),
        ("the start window ends, and the handoff fails", |state, _| {
            state.process.is_late = true;
            set_once(&mut state.has_handoff_failed, true)
        }),
        ("the revocation or eviction is logged", |state, _| {
            state.process.has_export = false;
            set_once(&mut state.is_logged, state.process.phase == Phase::Serving)
        }),
        ("the certificate has a transient revoker", |state, _| {
            let is_initial = *state == Self::default();
            set_once(&mut state.has_transient_revoker, is_initial)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        let has_run =
            [matches!(self.giver_call, GiverCall::Running | GiverCall::Finished), self.has_recipient_call_run];
        let is_misreported = [GIVER, RECIPIENT].iter().any(|&index| has_run[index] && self.is_not_executed[index]);
        let single_use = (self.redemption_count > 1).then_some(Invariant::SingleUse);
        self.violation.or(single_use).or(is_misreported.then_some(Invariant::HonestOutcome))
    }

    /// The third process redeems the certificate of the first.
    fn is_goal(&self) -> bool {
        self.incarnation == LAST_INCARNATION && self.process.has_export && self.has_recipient_call_run
    }
}

#[test]
fn inherited_certificate_works_once_and_in_order() {
    check_mechanism::<Handover>(&[
        (Defect::RecordPrecedesFreeze, Invariant::HonestOutcome),
        (Defect::MailboxOutlivesRecord, Invariant::SingleUse),
        (Defect::RecordIsReusable, Invariant::SingleUse),
        (Defect::RecordOmitsSerials, Invariant::SingleUse),
        (Defect::RecordCountsDroppedCall, Invariant::GiftOrder),
        (Defect::RecordCountsRunningCall, Invariant::GiftOrder),
        (Defect::RunningCallCountsAsUnstarted, Invariant::HonestOutcome),
        (Defect::FenceIsUnchecked, Invariant::GiftOrder),
        (Defect::ClockRestarts, Invariant::DefiniteHandoffError),
        (Defect::PredecessorAnswersShutdown, Invariant::HonestOutcome),
        (Defect::SuccessorReadsBeforeRecord, Invariant::HonestOutcome),
        (Defect::SuccessorRunsWormhole, Invariant::AtMostOnce),
        (Defect::LogSparesInheritedCertificates, Invariant::Revocation),
        (Defect::TransientRevokerIsInherited, Invariant::Revocation),
        (Defect::RecordOmitsInheritedEntries, Invariant::Progress),
    ]);
}
