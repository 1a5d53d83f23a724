//! One log entry, from its revocation or eviction to its purge, while the wall clock steps in both directions.
//!
//! Stamps order tokens and entries, and a purge raises a horizon below which every token is refused. So no clock decides
//! whether a token revives.

use crate::mechanisms::{Mechanism, Transition, check_mechanism, set_once};
use crate::state::{Invariant, require_condition};

const MAX_CLOCK: u8 = 3;
const TOKEN_LIFETIME: u8 = 2;
const LAST_GENERATION: u8 = 2;

/// A generation, and the number of entries that it had made.
type Stamp = (u8, u8);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Log {
    clock: u8,
    stamp: Stamp,
    is_eviction: bool,
    has_export: bool,
    /// The peer has obtained its reference again after the eviction.
    is_readmitted: bool,
    token: Option<Item>,
    memory: Contents,
    disk: Contents,
    is_confirmed: bool,
}

/// A token or an entry.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Item {
    stamp: Stamp,
    time: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Contents {
    entry: Option<Item>,
    horizon: Stamp,
    /// The wall clock at the latest purge.
    high_water_mark: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    PurgeRaisesOnlyHighWaterMark,
    OverflowKeepsHorizon,
    RevokedExportIsRenewed,
    EvictionComparesTimes,
    EvictionOmitsSecondEntry,
    EvictionRefusesLaterTokens,
    StampOmitsGeneration,
}

impl Log {
    fn create_item(&self) -> Option<Item> {
        Some(Item { stamp: self.stamp, time: self.clock })
    }

    fn open_export(&mut self) -> Option<()> {
        self.token = self.create_item();
        set_once(&mut self.has_export, true)
    }

    fn add_entry(&mut self) -> Option<()> {
        self.stamp.1 += 1;
        self.memory.entry = self.create_item();
        Some(())
    }

    fn has_expired(&self, item: Item) -> bool {
        item.time + TOKEN_LIFETIME <= self.clock.max(self.memory.high_water_mark)
    }

    fn purge_entry(&mut self, raises_horizon: bool) -> Option<()> {
        let (stamp, contents) = (self.memory.entry.take()?.stamp, &mut self.memory);
        contents.horizon = if raises_horizon { stamp } else { contents.horizon };
        contents.high_water_mark = contents.high_water_mark.max(self.clock);
        Some(())
    }
}

fn restore_reference(state: &mut Log, defect: Option<Defect>) -> Option<()> {
    let token = state.token.filter(|token| token.stamp.0 < state.stamp.0 && token.stamp >= state.memory.horizon)?;
    let is_ended = state.memory.entry.is_some_and(|entry| match defect {
        Some(Defect::EvictionComparesTimes) if state.is_eviction => token.time <= entry.time && !state.is_readmitted,
        Some(Defect::EvictionRefusesLaterTokens) => true,
        Some(Defect::StampOmitsGeneration) => token.stamp.1 < entry.stamp.1,
        _ => token.stamp < entry.stamp,
    });
    require_condition(!is_ended && !state.has_expired(token))?;
    state.open_export()
}

impl Mechanism for Log {
    type Defect = Defect;

    const TRANSITIONS: &[Transition<Self>] = &[
        ("host restores the reference", restore_reference),
        ("the log is written", |state, _| {
            require_condition(std::mem::replace(&mut state.disk, state.memory) != state.memory)
        }),
        ("the export's partition ends it", |state, _| {
            require_condition(state.stamp.1 == 1 && !state.is_confirmed && std::mem::take(&mut state.has_export))
        }),
        ("the eviction adds its second entry", |state, _| {
            require_condition(state.is_eviction && state.stamp.1 == 1 && !state.has_export && !state.is_confirmed)?;
            state.add_entry()
        }),
        ("host confirms", |state, defect| {
            let entry_count = 1 + u8::from(state.is_eviction && defect != Some(Defect::EvictionOmitsSecondEntry));
            let is_durable = state.stamp.1 >= entry_count && state.disk == state.memory;
            set_once(&mut state.is_confirmed, is_durable && !state.has_export)
        }),
    ];

    const OPTIONAL_TRANSITIONS: &[Transition<Self>] = &[
        ("the entry will be an eviction", |state, _| {
            let is_initial = *state == Self::default();
            set_once(&mut state.is_eviction, is_initial)
        }),
        ("the reference opens", |state, _| {
            require_condition(state.token.is_none() && state.stamp == (0, 0))?;
            state.open_export()
        }),
        ("the evicted peer obtains a new reference", |state, _| {
            set_once(&mut state.is_readmitted, state.is_eviction && state.is_confirmed)?;
            state.open_export()
        }),
        ("host renews the token", |state, defect| {
            let is_group_closed =
                !state.is_eviction && state.stamp.1 > 0 && defect != Some(Defect::RevokedExportIsRenewed);
            state.token = state.create_item();
            require_condition(state.has_export && !is_group_closed)
        }),
        ("the revocation or eviction starts", |state, _| {
            require_condition(state.stamp.1 == 0 && !state.is_confirmed)?;
            state.add_entry()
        }),
        ("the entry expires", |state, defect| {
            require_condition(state.has_expired(state.memory.entry?))?;
            state.purge_entry(defect != Some(Defect::PurgeRaisesOnlyHighWaterMark))
        }),
        ("the log overflows", |state, defect| state.purge_entry(defect != Some(Defect::OverflowKeepsHorizon))),
        ("the wall clock advances", |state, _| {
            state.clock += 1;
            require_condition(state.clock <= MAX_CLOCK)
        }),
        ("the wall clock steps back", |state, _| state.clock.checked_sub(1).map(|clock| state.clock = clock)),
        ("host crashes and restarts", |state, _| {
            (state.stamp, state.has_export, state.memory) = ((state.stamp.0 + 1, 0), false, state.disk);
            require_condition(state.stamp.0 <= LAST_GENERATION)
        }),
    ];

    fn find_violation(&self) -> Option<Invariant> {
        (self.is_confirmed && self.has_export && !self.is_readmitted).then_some(Invariant::Revocation)
    }

    fn is_goal(&self) -> bool {
        self.is_readmitted && self.has_export && self.stamp.0 == LAST_GENERATION && self.disk.horizon > (0, 0)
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
        (Defect::OverflowKeepsHorizon, Invariant::Revocation),
        (Defect::RevokedExportIsRenewed, Invariant::Revocation),
        (Defect::EvictionComparesTimes, Invariant::Revocation),
        (Defect::EvictionOmitsSecondEntry, Invariant::Revocation),
        (Defect::EvictionRefusesLaterTokens, Invariant::Progress),
        (Defect::StampOmitsGeneration, Invariant::Progress),
    ]);
}
