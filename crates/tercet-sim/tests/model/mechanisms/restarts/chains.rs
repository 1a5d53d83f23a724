//! A chain of two gifts while the host crashes. A gift travels as a placeholder until its giver can issue a certificate.

use crate::mechanisms::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

/// The number of calls of each holder.
const CALL_COUNTS: [usize; 3] = [2, 1, 1];

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Chain<const CRASH_COUNT: u8> {
    holders: [Holder; 3],
    queues: [Queue; 3],
    incarnation: u8,
    violation: Option<Invariant>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Holder {
    status: Status,
    /// The incarnation that the certificate names, or that has restored the reference.
    incarnation: u8,
    is_token_sent: bool,
    has_token: bool,
    has_failed: bool,
    /// A bit for each call of the giver that preceded the gift, and whose error its program had not read.
    dependencies: u8,
    /// The certificate's fence, which counts the calls of one session.
    fence: u8,
    calls: [Call; 2],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Status {
    #[default]
    Absent,
    Placeholder,
    Presenting,
    Confirmed,
    Restoring,
    Ended,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Call {
    stage: Stage,
    /// Bit sets of the incarnations that can receive the call, and of those that ran it.
    receivers: u8,
    runners: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Stage {
    #[default]
    Unmade,
    Queued,
    Transmitted,
    Answered,
    Unknown,
    /// The program has read the error.
    Reported,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Queue {
    #[default]
    Absent,
    Fenced,
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    TokenPrecedesOpening,
    TokenNamesNoHolder,
    LateTokenRevivesFailedHandoff,
    SuccessorAcceptsCertificate,
    GiftPassesUnknownCall,
    FenceOmitsQueuedCalls,
    FenceCountsEarlierSessions,
    WormholeIsNoTransmission,
}

impl<const CRASH_COUNT: u8> Default for Chain<CRASH_COUNT> {
    fn default() -> Self {
        let (mut holders, mut queues) = <([Holder; 3], [Queue; 3])>::default();
        (holders[0].status, holders[0].has_token, queues[0]) = (Status::Confirmed, true, Queue::Open);
        Self { holders, queues, incarnation: 0, violation: None }
    }
}

impl Holder {
    fn list_calls(&self, mask: u8) -> impl Iterator<Item = Call> {
        self.calls.into_iter().zip(0..).filter(move |(_, index)| mask & (1 << index) != 0).map(|(call, _)| call)
    }

    fn find_call(&mut self, stage: Stage) -> Option<&mut Call> {
        self.calls.iter_mut().find(|call| call.stage == stage)
    }
}

impl<const CRASH_COUNT: u8> Chain<CRASH_COUNT> {
    fn make_call<const INDEX: usize>(&mut self, _: Option<Defect>) -> Option<()> {
        let holder = &mut self.holders[INDEX];
        require_condition(!matches!(holder.status, Status::Absent | Status::Ended))?;
        holder.calls[..CALL_COUNTS[INDEX]].iter_mut().find(|call| call.stage == Stage::Unmade)?.stage = Stage::Queued;
        Some(())
    }

    fn transmit_call<const INDEX: usize>(&mut self, _: Option<Defect>) -> Option<()> {
        let holder = &mut self.holders[INDEX];
        require_condition(matches!(holder.status, Status::Presenting | Status::Confirmed))?;
        let (receiver, call) = (1 << holder.incarnation, holder.find_call(Stage::Queued)?);
        (call.stage, call.receivers) = (Stage::Transmitted, call.receivers | receiver);
        Some(())
    }

    fn receive_reply<const INDEX: usize>(&mut self, _: Option<Defect>) -> Option<()> {
        self.holders[INDEX].find_call(Stage::Transmitted).filter(|call| call.runners != 0)?.stage = Stage::Answered;
        Some(())
    }

    fn give_reference<const INDEX: usize>(&mut self, _: Option<Defect>) -> Option<()> {
        let [giver, holder] = self.holders.get_disjoint_mut([INDEX - 1, INDEX]).ok()?;
        require_condition(holder.status == Status::Absent && !matches!(giver.status, Status::Absent | Status::Ended))?;
        let is_dependency = |index: &usize| !matches!(giver.calls[*index].stage, Stage::Unmade | Stage::Reported);
        (holder.status, holder.dependencies) =
            (Status::Placeholder, (0..2).filter(is_dependency).map(|index| 1 << index).sum());
        Some(())
    }

    /// Queued calls below the fence travel in the wormhole.
    fn resolve_placeholder<const INDEX: usize>(&mut self, defect: Option<Defect>) -> Option<()> {
        let [giver, holder] = self.holders.get_disjoint_mut([INDEX - 1, INDEX]).ok()?;
        require_condition(holder.status == Status::Placeholder)?;
        let is_lost = |call: Call| matches!(call.stage, Stage::Unknown | Stage::Reported);
        let has_lost_call = giver.list_calls(holder.dependencies).any(is_lost);
        if giver.status == Status::Ended || has_lost_call && defect != Some(Defect::GiftPassesUnknownCall) {
            holder.status = Status::Ended;
            return Some(());
        }
        require_condition(giver.status == Status::Confirmed)?;
        let receiver = 1 << giver.incarnation;
        for call in giver.calls.iter_mut().take(8 - holder.dependencies.leading_zeros() as usize) {
            if call.stage == Stage::Queued && defect != Some(Defect::FenceOmitsQueuedCalls) {
                call.receivers |= receiver;
                if defect != Some(Defect::WormholeIsNoTransmission) {
                    call.stage = Stage::Transmitted;
                }
            }
            let is_counted = call.receivers & receiver != 0 || defect == Some(Defect::FenceCountsEarlierSessions);
            holder.fence += u8::from(is_counted);
        }
        (holder.status, holder.incarnation) = (Status::Presenting, giver.incarnation);
        Some(())
    }

    /// The host redeems the certificate, opens the queue, or restores the reference.
    fn admit_holder<const INDEX: usize>(&mut self, defect: Option<Defect>) -> Option<()> {
        let (parent, parent_queue) = (self.holders[INDEX.saturating_sub(1)], self.queues[INDEX.saturating_sub(1)]);
        let (holder, queue) = (&mut self.holders[INDEX], &mut self.queues[INDEX]);
        let run_count = parent.calls.iter().filter(|call| call.runners & (1 << self.incarnation) != 0).count();
        let is_valid = holder.incarnation == self.incarnation || defect == Some(Defect::SuccessorAcceptsCertificate);
        *queue = match (*queue, holder.status) {
            (Queue::Absent, Status::Restoring) => Queue::Open,
            (Queue::Absent, Status::Presenting) if is_valid => Queue::Fenced,
            (Queue::Fenced, _) if parent_queue == Queue::Open && run_count >= holder.fence.into() => Queue::Open,
            _ => return None,
        };
        holder.incarnation = self.incarnation;
        holder.is_token_sent |= *queue == Queue::Open || defect == Some(Defect::TokenPrecedesOpening);
        Some(())
    }

    /// The holder receives a confirmation or a token.
    fn receive_answer<const INDEX: usize>(&mut self, defect: Option<Defect>) -> Option<()> {
        let holder = &mut self.holders[INDEX];
        match holder.status {
            Status::Presenting | Status::Restoring if self.queues[INDEX] != Queue::Absent => {}
            Status::Confirmed => return set_once(&mut holder.has_token, holder.is_token_sent),
            Status::Ended if holder.is_token_sent && defect == Some(Defect::LateTokenRevivesFailedHandoff) => {}
            _ => return None,
        }
        holder.status = Status::Confirmed;
        Some(())
    }

    fn notice_restart<const INDEX: usize>(&mut self, _: Option<Defect>) -> Option<()> {
        let holder = &mut self.holders[INDEX];
        let is_connected = matches!(holder.status, Status::Presenting | Status::Confirmed);
        require_condition(is_connected && holder.incarnation != self.incarnation)?;
        while let Some(call) = holder.find_call(Stage::Transmitted) {
            call.stage = Stage::Unknown;
        }
        holder.status = if holder.has_token { Status::Restoring } else { Status::Ended };
        Some(())
    }

    fn run_call<const INDEX: usize>(&mut self, _: Option<Defect>) -> Option<()> {
        require_condition(self.queues[INDEX] == Queue::Open)?;
        let (holders, runner) = (self.holders, 1 << self.incarnation);
        let call = self.holders[INDEX].calls.iter_mut().find(|call| call.receivers & !call.runners & runner != 0)?;
        let is_early = |pair: &[Holder]| pair[0].list_calls(pair[1].dependencies).any(|call| call.runners == 0);
        self.violation = (call.runners != 0)
            .then_some(Invariant::AtMostOnce)
            .or(holders[..=INDEX].windows(2).any(is_early).then_some(Invariant::GiftOrder))
            .or(holders[INDEX].has_failed.then_some(Invariant::DefiniteHandoffError));
        call.runners |= runner;
        Some(())
    }
}

macro_rules! list_transitions {
    ($($step:ident: $($index:literal)*;)* @ $($other:expr,)*) => {
        &[$($((concat!(stringify!($step), " of holder ", $index), Self::$step::<$index>),)*)* $($other,)*]
    };
}

impl<const CRASH_COUNT: u8> Mechanism for Chain<CRASH_COUNT> {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = list_transitions! {
        transmit_call: 0 1 2; receive_reply: 0 1; resolve_placeholder: 1 2; admit_holder: 0 1 2; receive_answer: 0 1 2;
        notice_restart: 0 1 2; run_call: 0 1 2; @
    };

    const OPTIONAL_TRANSITIONS: &[Transition<Self>] = list_transitions! {
        make_call: 0 1 2; give_reference: 1 2; @
        ("first giver's program reads an error", |state, _| {
            state.holders[0].find_call(Stage::Unknown).map(|call| call.stage = Stage::Reported)
        }),
        ("last handoff times out before a call", |state, _| {
            let holder = &mut state.holders[2];
            set_once(&mut holder.has_failed, holder.status == Status::Presenting && holder.calls[0].receivers == 0)?;
            holder.status = Status::Ended;
            Some(())
        }),
        ("another node presents a token", |state, defect| {
            state.violation = Some(Invariant::NamedRecipient);
            require_condition(state.incarnation > 0 && defect == Some(Defect::TokenNamesNoHolder))
        }),
        ("host crashes and restarts", |state, _| {
            (state.incarnation, state.queues) = (state.incarnation + 1, Default::default());
            require_condition(state.incarnation <= CRASH_COUNT)
        }),
    };

    fn find_violation(&self) -> Option<Invariant> {
        self.violation
    }

    /// The chain is built behind a call that a crash has lost and one that it has not.
    fn is_goal(&self) -> bool {
        let [lost, continued] = self.holders[0].calls;
        let has_last_call_run = self.holders[2].calls[0].runners >> CRASH_COUNT == 1;
        lost.runners == 0 && continued.runners != 0 && self.holders[1].dependencies == 2 && has_last_call_run
    }

    /// A queue stays fenced only if its parent has been lost, and then its handoff times out.
    fn is_complete(&self) -> bool {
        (1..3).all(|index| self.queues[index] != Queue::Fenced || self.queues[index - 1] != Queue::Open)
            && self.holders.iter().all(|holder| holder.status != Status::Restoring)
    }
}

#[test]
fn gift_order_holds_across_a_crash() {
    check_mechanism::<Chain<1>>(&[
        (Defect::TokenPrecedesOpening, Invariant::GiftOrder),
        (Defect::TokenNamesNoHolder, Invariant::NamedRecipient),
        (Defect::LateTokenRevivesFailedHandoff, Invariant::DefiniteHandoffError),
        (Defect::SuccessorAcceptsCertificate, Invariant::GiftOrder),
        (Defect::GiftPassesUnknownCall, Invariant::GiftOrder),
        (Defect::FenceOmitsQueuedCalls, Invariant::GiftOrder),
        (Defect::FenceCountsEarlierSessions, Invariant::Progress),
        (Defect::WormholeIsNoTransmission, Invariant::AtMostOnce),
    ]);
}

#[test]
#[ignore = "explores millions of states; run with --release"]
fn gift_order_holds_across_two_crashes() {
    check_mechanism::<Chain<2>>(&[]);
}
