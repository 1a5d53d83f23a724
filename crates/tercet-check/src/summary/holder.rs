//! Summarizes a node as a caller, giver and recipient.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::timing::{Operation, Start, TimingChecker};
use super::waits::Waits;
use super::{BlockHash, Summary};
use crate::report::add_violation;
use crate::{CallId, Counts, Digest, Event, GiftId, ObjectId, Options, Outcome, Record, ReferenceId, Report};

/// A reference and its calls, as its holder saw them.
///
/// A call that is in neither `not_executed` nor `listed_calls` is *ordinary*: it has no stream and returned a result.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HeldReference {
    pub id: ReferenceId,
    pub origin: Origin,
    /// The time of the confirmation or of the first result.
    pub working_since_us: Option<u64>,
    /// The time of the release, or of the end of the history.
    pub held_until_us: u64,
    /// When the holder learned that the handoff had failed, unless it had released the reference.
    pub failed_us: Option<u64>,
    /// The start of the first period after the confirmation in which calls waited for longer than `max_gift_delay`.
    pub stalled_since_us: Option<u64>,
    pub call_count: u32,
    /// The bit set of the methods of the ordinary calls.
    pub methods: u64,
    /// The hashes of the ordinary calls, for every block of positions.
    pub blocks: Vec<BlockHash>,
    /// Sorted positions.
    pub not_executed: Vec<Range<u32>>,
    /// Sorted by position.
    pub listed_calls: Vec<ListedCall>,
    /// Sorted by position.
    pub unanswered_calls: Vec<UnansweredCall>,
    /// From the start to the end of each call that ended as overloaded. Stored in [`super::Supplement`].
    #[serde(skip)]
    pub overloaded_calls: Vec<Range<u64>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Origin {
    Acquired(ObjectId),
    Gift(GiftId),
    Pipelined(GiftId, CallId),
}

/// A call that is streaming, unfinished or of unknown outcome, so that the caller cannot tell what the host recorded.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ListedCall {
    pub position: u32,
    pub method: u8,
    #[serde(with = "postcard::fixint::le")]
    pub digest: Digest,
    /// Present if the call returned a result.
    pub reply_digest: Option<Digest>,
}

/// A call without a result. If it never ran, it restricts what may run behind it. A refused call is omitted unless it was
/// detached or preceded a gift.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UnansweredCall {
    pub position: u32,
    pub method: u8,
    /// The earliest time at which the call may be dropped.
    pub expiry_us: u64,
    /// Whether a later call on the reference returned a result before `expiry_us`.
    pub precedes_early_result: bool,
    /// The number of gifts that the node had made when the program received the error.
    pub gift_count: u32,
    /// Stored in [`super::Supplement`].
    #[serde(skip)]
    pub details: CallDetails,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CallDetails {
    pub send_us: u64,
    /// For a detached call, the position from which no call may run without it.
    pub first_dependent: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct GivenGift {
    pub id: GiftId,
    /// The number of earlier gifts of the node.
    pub index: u32,
    pub reference: ReferenceId,
    /// The number of calls that had been made on `reference`.
    pub fence: u32,
    pub recipient_identity: u32,
    pub grant: Option<Grant>,
    pub revocation: Option<Revocation>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub methods: u64,
    pub lifetime_ms: Option<u32>,
    pub onward_gifts: bool,
}

impl Default for Grant {
    fn default() -> Self {
        Self { methods: u64::MAX, lifetime_ms: None, onward_gifts: true }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Revocation {
    pub time_us: u64,
    /// The position of the giver's first call after the revocation, on the reference that it gave.
    pub next_position: u32,
}

struct ReferenceState {
    held: HeldReference,
    pending_count: u32,
    is_released: bool,
    /// The fence of the latest gift.
    last_fence: u32,
    /// The position and the time of each result that had the highest position so far.
    results: Vec<(u32, u64)>,
    waits: Waits,
}

impl ReferenceState {
    fn record_wait(&mut self, period_us: Range<u64>, was_refused: bool, options: &Options) {
        let (Some(confirmed_us), Some(bound)) = (self.held.working_since_us, options.max_gift_delay) else { return };
        let max_wait_us = bound.saturating_add(options.slack).as_micros().try_into().unwrap_or(u64::MAX);
        let since_us = self.waits.add_wait(period_us.start.max(confirmed_us)..period_us.end, was_refused, max_wait_us);
        self.held.stalled_since_us = self.held.stalled_since_us.into_iter().chain(since_us).min();
    }
}

struct PendingCall {
    start: Start,
    method: u8,
    digest: Digest,
    /// `None` for a streaming call.
    deadline: Option<Duration>,
    expiry_us: u64,
    first_dependent: Option<u32>,
}

impl PendingCall {
    fn to_unanswered(&self, position: u32, gift_count: u32) -> UnansweredCall {
        let Self { start, method, expiry_us, first_dependent, .. } = *self;
        // The program never receives the error of a detached call.
        let gift_count = if first_dependent.is_some() { u32::MAX } else { gift_count };
        let details = CallDetails { send_us: start.time_us, first_dependent };
        UnansweredCall { position, method, expiry_us, precedes_early_result: false, gift_count, details }
    }
}

struct Handoff {
    reference: ReferenceId,
    /// `None` for a pipelined reference, which may wait for as long as its call.
    start: Option<Start>,
    confirmed: Option<bool>,
}

/// The error is the recording rule that an event breaks.
type RuleResult<T = ()> = Result<T, &'static str>;

pub(super) struct HolderSummarizer<'a> {
    block_size: u32,
    options: &'a Options,
    timing: TimingChecker<'a>,
    references: FxHashMap<ReferenceId, ReferenceState>,
    pending_calls: FxHashMap<CallId, PendingCall>,
    handoffs: FxHashMap<GiftId, Handoff>,
    gifts: FxHashMap<GiftId, GivenGift>,
    grants: FxHashMap<GiftId, Grant>,
}

impl<'a> HolderSummarizer<'a> {
    pub fn new(block_size: u32, options: &'a Options) -> Self {
        Self {
            block_size,
            options,
            timing: TimingChecker::new(options),
            references: FxHashMap::default(),
            pending_calls: FxHashMap::default(),
            handoffs: FxHashMap::default(),
            gifts: FxHashMap::default(),
            grants: FxHashMap::default(),
        }
    }

    pub fn add_record(&mut self, record: Record, report: &mut Report) {
        self.timing.add_record(record);
        if let Err(rule) = self.apply_record(record, report) {
            add_violation!(report, MalformedHistory, "{rule}: {:?}", record.event);
        }
    }

    fn apply_record(&mut self, Record { time_us, event }: Record, report: &mut Report) -> RuleResult {
        let counts = &mut report.counts;
        match event {
            Event::Send { call, method, digest, deadline_ms, streaming } => {
                counts.calls += 1;
                let deadline = (!streaming).then(|| Duration::from_millis(deadline_ms.into()));
                let (start, expiry_us) =
                    (self.timing.start_operation(), time_us.saturating_add(u64::from(deadline_ms) * 1000));
                self.send_call(call, PendingCall { start, method, digest, deadline, expiry_us, first_dependent: None })
            }
            Event::Shorten { call, remaining_us } => {
                let pending = self.pending_calls.get_mut(&call).ok_or("the call is not pending")?;
                pending.expiry_us = pending.expiry_us.min(time_us.saturating_add(remaining_us));
                Ok(())
            }
            Event::Detach { call } | Event::Abandon { call } => {
                let pending = self.pending_calls.get_mut(&call).ok_or("the call is not pending")?;
                let call_count = self.references[&call.reference].held.call_count;
                let is_unpolled = matches!(event, Event::Detach { .. });
                pending.first_dependent.get_or_insert(if is_unpolled { call.position + 1 } else { call_count });
                Ok(())
            }
            Event::End { call, outcome } => self.end_call(call, outcome, time_us, report),
            Event::Acquire { reference, object } => self.add_reference(reference, Origin::Acquired(object)),
            Event::Receive { gift, reference } => {
                self.add_reference(reference, Origin::Gift(gift))?;
                let start = Some(self.timing.start_operation());
                insert_new(&mut self.handoffs, gift, Handoff { reference, start, confirmed: None })
            }
            Event::Pipeline { gift, reference, call } => {
                self.add_reference(reference, Origin::Pipelined(gift, call))?;
                insert_new(&mut self.handoffs, gift, Handoff { reference, start: None, confirmed: None })
            }
            Event::Settle { gift, confirmed } => self.settle_handoff(gift, confirmed, time_us, counts),
            Event::Give { gift, reference, recipient } => self.add_gift(gift, reference, recipient.identity, counts),
            Event::Restrict { gift, methods, lifetime_ms, onward_gifts } => {
                insert_new(&mut self.grants, gift, Grant { methods, lifetime_ms, onward_gifts })
            }
            Event::Revoke { gift } => {
                counts.revocations += 1;
                let gift = self.gifts.get_mut(&gift).ok_or("this node did not make the gift")?;
                let next_position = self.references[&gift.reference].held.call_count;
                gift.revocation.get_or_insert(Revocation { time_us, next_position });
                Ok(())
            }
            Event::Release { reference } => {
                let held_until_us = self.timing.get_last_active_us();
                let state = self.get_held_reference(reference)?;
                (state.is_released, state.held.held_until_us) = (true, held_until_us);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn add_reference(&mut self, id: ReferenceId, origin: Origin) -> RuleResult {
        let held = HeldReference {
            id,
            origin,
            working_since_us: None,
            held_until_us: 0,
            failed_us: None,
            stalled_since_us: None,
            call_count: 0,
            methods: 0,
            blocks: Vec::new(),
            not_executed: Vec::new(),
            listed_calls: Vec::new(),
            unanswered_calls: Vec::new(),
            overloaded_calls: Vec::new(),
        };
        let state = ReferenceState {
            held,
            pending_count: 0,
            is_released: false,
            last_fence: 0,
            results: Vec::new(),
            waits: Waits::default(),
        };
        insert_new(&mut self.references, id, state)
    }

    fn get_held_reference(&mut self, id: ReferenceId) -> RuleResult<&mut ReferenceState> {
        self.references.get_mut(&id).filter(|state| !state.is_released).ok_or("this node does not hold the reference")
    }

    fn send_call(&mut self, call: CallId, pending: PendingCall) -> RuleResult {
        let starts_block = call.position.is_multiple_of(self.block_size);
        let state = self.get_held_reference(call.reference)?;
        if call.position != state.held.call_count {
            return Err("position is not the number of earlier calls on the reference");
        }
        if u32::from(pending.method) >= u64::BITS {
            return Err("method is not below 64");
        }
        state.held.blocks.extend(starts_block.then(BlockHash::default));
        state.held.call_count += 1;
        state.pending_count += 1;
        self.pending_calls.insert(call, pending);
        Ok(())
    }

    fn end_call(&mut self, call: CallId, outcome: Outcome, time_us: u64, report: &mut Report) -> RuleResult {
        let pending = self.pending_calls.remove(&call).ok_or("the call is not pending")?;
        let PendingCall { start, method, digest, deadline, expiry_us, .. } = pending;
        if outcome == Outcome::Expired && time_us < expiry_us {
            add_violation!(report, EarlyExpiry, "call {call} expired {} us before its deadline", expiry_us - time_us);
        }
        self.timing.end_operation(Operation::Call { call, deadline }, start);
        let state = self.references.get_mut(&call.reference).expect("a pending call has a reference");
        state.pending_count -= 1;
        let was_refused = matches!(outcome, Outcome::NotExecuted | Outcome::Overloaded);
        state.record_wait(start.time_us..time_us, was_refused, self.options);
        let (held, position, counts) = (&mut state.held, call.position, &mut report.counts);
        let unanswered = pending.to_unanswered(position, self.gifts.len() as u32);
        held.unanswered_calls.extend(match outcome {
            Outcome::Result(_) => None,
            Outcome::Unknown | Outcome::Expired => Some(unanswered),
            Outcome::NotExecuted | Outcome::Overloaded => (position < state.last_fence
                || pending.first_dependent.is_some())
            .then_some(UnansweredCall { expiry_us: 0, ..unanswered }),
        });
        match outcome {
            Outcome::Result(reply_digest) => {
                counts.results += 1;
                if state.results.last().is_none_or(|&(highest, _)| highest < position) {
                    state.results.push((position, time_us));
                }
                held.working_since_us.get_or_insert(time_us);
                if deadline.is_some() {
                    held.methods |= 1 << method;
                    held.blocks[(position / self.block_size) as usize].add_call(position, digest, Some(reply_digest));
                } else {
                    held.listed_calls.push(ListedCall { position, method, digest, reply_digest: Some(reply_digest) });
                }
            }
            Outcome::NotExecuted | Outcome::Expired | Outcome::Overloaded => {
                held.overloaded_calls.extend((outcome == Outcome::Overloaded).then_some(start.time_us..time_us));
                counts.expired_calls += u64::from(outcome == Outcome::Expired);
                counts.not_executed_calls += 1;
                held.not_executed.push(position..position + 1);
            }
            Outcome::Unknown => {
                counts.unknown_calls += 1;
                held.listed_calls.push(ListedCall { position, method, digest, reply_digest: None });
            }
        }
        Ok(())
    }

    fn add_gift(
        &mut self,
        id: GiftId,
        reference: ReferenceId,
        recipient_identity: u32,
        counts: &mut Counts,
    ) -> RuleResult {
        let state = self.get_held_reference(reference)?;
        counts.gifts += 1;
        counts.order_races += u64::from(state.pending_count > 0);
        let fence = state.held.call_count;
        state.last_fence = fence;
        let index = self.gifts.len() as u32;
        let gift = GivenGift { id, index, reference, fence, recipient_identity, grant: None, revocation: None };
        insert_new(&mut self.gifts, id, gift)
    }

    fn settle_handoff(&mut self, gift: GiftId, confirmed: bool, time_us: u64, counts: &mut Counts) -> RuleResult {
        let handoff = self.handoffs.get_mut(&gift).filter(|handoff| handoff.confirmed.is_none());
        let handoff = handoff.ok_or("the handoff is not pending")?;
        handoff.confirmed = Some(confirmed);
        if let Some(start) = handoff.start.take() {
            self.timing.end_operation(Operation::Handoff(gift), start);
        }
        let state = self.references.get_mut(&handoff.reference).expect("a handoff has a reference");
        let observed_us = (!state.is_released).then_some(time_us);
        if confirmed {
            counts.confirmed_gifts += 1;
            state.held.working_since_us = state.held.working_since_us.or(observed_us);
        } else {
            counts.failed_gifts += 1;
            state.held.failed_us = observed_us;
        }
        Ok(())
    }

    pub fn finish(mut self, summary: &mut Summary) {
        self.abandon_operations(&mut summary.report);
        for ReferenceState { mut held, is_released, results, .. } in self.references.into_values() {
            if !is_released {
                held.held_until_us = self.timing.get_last_active_us();
            }
            held.listed_calls.sort_unstable_by_key(|call| call.position);
            held.unanswered_calls.sort_unstable_by_key(|call| call.position);
            for call in &mut held.unanswered_calls {
                let next_result = results.get(results.partition_point(|&(position, _)| position < call.position));
                call.precedes_early_result = next_result.is_some_and(|&(_, time_us)| time_us < call.expiry_us);
            }
            merge_ranges(&mut held.not_executed);
            summary.references.push(held);
        }
        summary.references.sort_unstable_by_key(|held| held.id);
        let attach_grant = |gift: GivenGift| GivenGift { grant: self.grants.get(&gift.id).copied(), ..gift };
        summary.gifts = self.gifts.into_values().map(attach_grant).collect();
        summary.gifts.sort_unstable_by_key(|gift| gift.id);
        self.timing.finish(summary);
    }

    fn abandon_operations(&mut self, report: &mut Report) {
        for (call, pending) in self.pending_calls.drain() {
            let PendingCall { start, method, digest, deadline, .. } = pending;
            report.counts.unfinished_calls += 1;
            let state = self.references.get_mut(&call.reference).expect("a pending call has a reference");
            if pending.first_dependent.is_none() {
                self.timing.abandon_operation(Operation::Call { call, deadline }, start, report);
                state.record_wait(start.time_us..self.timing.get_last_active_us(), false, self.options);
            }
            state.held.unanswered_calls.push(pending.to_unanswered(call.position, u32::MAX));
            state.held.listed_calls.push(ListedCall { position: call.position, method, digest, reply_digest: None });
        }
        for (gift, Handoff { reference, start, confirmed }) in self.handoffs.drain() {
            if let Some(start) = start {
                self.timing.abandon_operation(Operation::Handoff(gift), start, report);
            }
            if confirmed == Some(false) && !self.references[&reference].results.is_empty() {
                add_violation!(report, ResultAfterFailedHandoff, "{gift} failed, but {reference} returned a result");
            }
        }
    }
}

fn insert_new<K: Eq + Hash, V>(map: &mut FxHashMap<K, V>, key: K, value: V) -> RuleResult {
    let Entry::Vacant(entry) = map.entry(key) else { return Err("the ID is already in use") };
    entry.insert(value);
    Ok(())
}

/// Sorts disjoint ranges and joins adjacent ones.
fn merge_ranges(ranges: &mut Vec<Range<u32>>) {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_adjacent = previous.end == next.start;
        if is_adjacent {
            previous.end = next.end;
        }
        is_adjacent
    });
}
