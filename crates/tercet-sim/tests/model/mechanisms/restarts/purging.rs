//! One log entry, from its revocation or eviction to its purge, while the wall clock steps in both directions.
//!
//! Entries are numbered. A token carries the number of entries that were durable when its export was admitted, and a
//! purge refuses every token that precedes the entry. So no clock decides whether a token revives.

use crate::mechanisms::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const MAX_CLOCK: u8 = 4;
const TOKEN_LIFETIME: u8 = 2;
const LAST_INCARNATION: u8 = 2;

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Log {
    clock: u8,
    incarnation: u8,
    is_eviction: bool,
    has_export: bool,
    export_sequence: u8,
    /// The peer has obtained its reference again after the eviction.
    is_readmitted: bool,
    token: Option<Token>,
    entry: Option<Entry>,
    /// The lowest valid sequence number of a token.
    floor: u8,
    /// The wall clock's highest value at a purge.
    high_water_mark: u8,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Token {
    incarnation: u8,
    issue_time: u8,
    sequence: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Entry {
    time: u8,
    is_durable: bool,
    is_purged: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    PurgeRaisesOnlyHighWaterMark,
    OverflowKeepsFloor,
    EvictionComparesIssueTimes,
    RenewalTakesCurrentSequence,
    EvictionRefusesLaterTokens,
}

impl Log {
    fn count_durable_entries(&self) -> u8 {
        self.entry.is_some_and(|entry| entry.is_durable).into()
    }

    fn issue_token(&mut self, sequence: u8) {
        (self.has_export, self.export_sequence) = (true, sequence);
        self.token = Some(Token { incarnation: self.incarnation, issue_time: self.clock, sequence });
    }

    fn has_expired(&self, token: Token) -> bool {
        token.issue_time + TOKEN_LIFETIME <= self.clock.max(self.high_water_mark)
    }

    fn purge_entry(&mut self, raises_floor: bool) -> Option<()> {
        (self.floor, self.high_water_mark) = (raises_floor.into(), self.clock);
        let entry = self.entry.as_mut()?;
        set_once(&mut entry.is_purged, entry.is_durable)
    }
}

impl Mechanism for Log {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("host restores the reference", |state, defect| {
            let token = state.token.filter(|token| !state.has_export && token.incarnation != state.incarnation)?;
            let is_refused = state.entry.filter(|entry| !entry.is_purged).is_some_and(|entry| match defect {
                _ if !state.is_eviction => true,
                Some(Defect::EvictionComparesIssueTimes) => token.issue_time <= entry.time && !state.is_readmitted,
                Some(Defect::EvictionRefusesLaterTokens) => true,
                _ => token.sequence == 0,
            });
            require_condition(!is_refused && !state.has_expired(token) && token.sequence >= state.floor)?;
            state.issue_token(state.count_durable_entries());
            Some(())
        }),
        ("the entry is committed", |state, _| set_once(&mut state.entry.as_mut()?.is_durable, true)),
        ("the export's partition ends it", |state, _| {
            require_condition(state.entry.is_some() && !state.is_readmitted && std::mem::take(&mut state.has_export))
        }),
        ("host confirms", |state, _| set_once(&mut state.is_confirmed, state.entry?.is_durable && !state.has_export)),
    ];

    const OPTIONAL_TRANSITIONS: &[Transition<Self>] = &[
        ("the reference opens", |state, _| {
            state.is_readmitted = state.is_eviction && state.is_confirmed && !state.is_readmitted;
            require_condition(state.is_readmitted || state.token.is_none() && state.entry.is_none())?;
            state.issue_token(state.count_durable_entries());
            Some(())
        }),
        ("host renews the token", |state, defect| {
            let is_current = defect == Some(Defect::RenewalTakesCurrentSequence);
            require_condition(state.has_export)?;
            state.issue_token(if is_current { state.count_durable_entries() } else { state.export_sequence });
            Some(())
        }),
        ("the entry is an eviction", |state, _| set_once(&mut state.is_eviction, state.entry.is_none())),
        ("the entry is added in memory", |state, _| {
            let entry = Entry { time: state.clock, is_durable: false, is_purged: false };
            require_condition(state.entry.replace(entry).is_none())
        }),
        ("the entry expires", |state, defect| {
            require_condition(state.entry?.time + TOKEN_LIFETIME <= state.clock)?;
            state.purge_entry(defect != Some(Defect::PurgeRaisesOnlyHighWaterMark))
        }),
        ("the log overflows", |state, defect| state.purge_entry(defect != Some(Defect::OverflowKeepsFloor))),
        ("the wall clock advances", |state, _| {
            state.clock += 1;
            require_condition(state.clock <= MAX_CLOCK)
        }),
        ("the wall clock steps back", |state, _| state.clock.checked_sub(1).map(|clock| state.clock = clock)),
        ("host crashes and restarts", |state, _| {
            (state.incarnation, state.has_export) = (state.incarnation + 1, false);
            state.entry.take_if(|entry| !entry.is_durable);
            require_condition(state.incarnation <= LAST_INCARNATION)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        (self.is_confirmed && self.has_export && !self.is_readmitted).then_some(Invariant::Revocation)
    }

    fn is_goal(&self) -> bool {
        self.is_readmitted && self.has_export && self.incarnation == LAST_INCARNATION && self.floor == 1
    }

    /// An eviction does not affect what its peer obtains afterwards.
    fn is_complete(&self) -> bool {
        !self.is_readmitted || self.has_export || self.token.is_some_and(|token| self.has_expired(token))
    }
}

#[test]
fn no_step_of_the_wall_clock_revives_a_token() {
    check_mechanism::<Log>(&[
        (Defect::PurgeRaisesOnlyHighWaterMark, Invariant::Revocation),
        (Defect::OverflowKeepsFloor, Invariant::Revocation),
        (Defect::EvictionComparesIssueTimes, Invariant::Revocation),
        (Defect::RenewalTakesCurrentSequence, Invariant::Revocation),
        (Defect::EvictionRefusesLaterTokens, Invariant::Progress),
    ]);
}
