//! Summarizes a node as the host of objects.
//!
//! The host does not know where the fences are, yet cannot afford an execution index for each call. Gift order and
//! revocation only ever compare a call with the first or the last call of another reference. So each first and each
//! last call of a reference starts a new *epoch* of its object, and a call keeps only its epoch: it ran before
//! such a call exactly if its epoch is lower.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{BlockHash, Summary};
use crate::report::add_violation;
use crate::{CallId, Digest, Event, ObjectId, Record, ReferenceId, Report};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HostedObject {
    pub id: ObjectId,
    /// The times of the creation and of a drop before the node's exit.
    pub lifetime_us: Option<(u64, u64)>,
}

/// The time at which a process first loaded a persistent object.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FirstLoad {
    pub object: ObjectId,
    pub time_us: u64,
}

/// The number of calls that a host refused between two times.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RefusalPeriod {
    pub start_us: u64,
    pub end_us: u64,
    pub call_count: u64,
}

/// The calls of one reference that ran on one object.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Execution {
    pub reference: ReferenceId,
    pub object: ObjectId,
    pub first_run_us: u64,
    pub last_run_us: u64,
    /// Sorted by position.
    #[serde(with = "delta_encoding")]
    segments: Vec<Segment>,
    /// The hashes of each block in which a call ran.
    pub blocks: Vec<BlockHash>,
    /// The sorted positions of the calls with no reply digest.
    pub omitted_replies: Vec<u32>,
    /// The position and the time of each call whose predecessor did not run.
    pub runs_after_gaps: Vec<(u32, u64)>,
    /// Two processes ran calls out of order or twice, so `blocks` cannot be compared.
    #[serde(skip)]
    pub has_invalid_blocks: bool,
}

/// Calls with consecutive positions that ran in one epoch.
#[derive(Debug)]
struct Segment {
    positions: RangeInclusive<u32>,
    epoch: u32,
}

/// A call that ran. The order is that of epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExecutedCall {
    pub epoch: u32,
    pub id: CallId,
}

impl Execution {
    pub fn new(reference: ReferenceId, object: ObjectId, first_run_us: u64) -> Self {
        Self {
            reference,
            object,
            first_run_us,
            last_run_us: first_run_us,
            segments: Vec::new(),
            blocks: Vec::new(),
            omitted_replies: Vec::new(),
            runs_after_gaps: Vec::new(),
            has_invalid_blocks: false,
        }
    }

    /// Appends the calls that ran in a `later` process, whose epochs start at `epoch_offset`.
    pub fn append_execution(&mut self, later: &Self, epoch_offset: u32, block_size: u32, report: &mut Report) {
        let shift_epoch = |segment: &Segment| Segment {
            positions: segment.positions.clone(),
            epoch: segment.epoch.saturating_add(epoch_offset),
        };
        let (mut segments, mut blocks): (Vec<_>, _) =
            (later.segments.iter().map(shift_epoch).collect(), &*later.blocks);
        if let Some((last, first)) = self.find_call_up_to(u32::MAX).zip(later.find_call_from(0)) {
            if first.id <= last.id {
                self.has_invalid_blocks = true;
                segments = self.remove_duplicates(segments, last.id, report);
            } else if last.id.position / block_size == first.id.position / block_size
                && let (Some(block), Some(&hash)) = (self.blocks.last_mut(), blocks.split_off_first())
            {
                block.add_hash(hash);
            }
        }
        self.last_run_us = later.last_run_us;
        self.segments.extend(segments);
        self.blocks.extend(blocks);
        self.omitted_replies.extend(&later.omitted_replies);
        self.runs_after_gaps.extend(&later.runs_after_gaps);
        if self.has_invalid_blocks {
            self.segments.sort_unstable_by_key(|segment| *segment.positions.start());
            self.runs_after_gaps.sort_unstable();
        }
    }

    /// Reports each call of `segments` that does not follow `last`, and returns those that had not run before.
    fn remove_duplicates(&self, segments: Vec<Segment>, last: CallId, report: &mut Report) -> Vec<Segment> {
        let mut kept = Vec::new();
        for Segment { positions, epoch } in segments {
            for call in positions.map(|position| CallId { position, ..last }) {
                if self.contains_position(call.position) {
                    add_violation!(report, DuplicateRun, "call {call} ran again after a restart");
                    continue;
                }
                if call < last {
                    add_violation!(report, ReferenceOrder, "call {last} ran before {call}, which followed a restart");
                }
                kept.push(Segment { positions: call.position..=call.position, epoch });
            }
        }
        kept
    }

    /// Iterates over the positions that ran, in ascending order.
    pub fn iter_positions(&self) -> impl Iterator<Item = u32> {
        self.segments.iter().flat_map(|segment| segment.positions.clone())
    }

    /// Returns the call with the lowest position at or above `position`.
    pub fn find_call_from(&self, position: u32) -> Option<ExecutedCall> {
        let index = self.segments.partition_point(|segment| *segment.positions.end() < position);
        Some(self.get_nearest_call(self.segments.get(index)?, position))
    }

    /// Returns the call with the highest position at or below `position`.
    pub fn find_call_up_to(&self, position: u32) -> Option<ExecutedCall> {
        let count = self.segments.partition_point(|segment| *segment.positions.start() <= position);
        Some(self.get_nearest_call(self.segments[..count].last()?, position))
    }

    pub fn contains_position(&self, position: u32) -> bool {
        self.find_call_from(position).is_some_and(|call| call.id.position == position)
    }

    fn get_nearest_call(&self, segment: &Segment, position: u32) -> ExecutedCall {
        let position = position.max(*segment.positions.start()).min(*segment.positions.end());
        ExecutedCall { epoch: segment.epoch, id: CallId { reference: self.reference, position } }
    }

    /// Appends a run whose position is above all earlier ones.
    fn append_run(&mut self, run: &Run, epoch: u32, block_size: u32) {
        let previous_position = self.segments.last().map(|segment| *segment.positions.end());
        if previous_position != run.position.checked_sub(1) {
            self.runs_after_gaps.push((run.position, run.time_us));
        }
        match self.segments.last_mut() {
            Some(segment) if segment.epoch == epoch && segment.positions.end() + 1 == run.position => {
                segment.positions = *segment.positions.start()..=run.position;
            }
            _ => self.segments.push(Segment { positions: run.position..=run.position, epoch }),
        }
        if previous_position.is_none_or(|previous| previous / block_size != run.position / block_size) {
            self.blocks.push(BlockHash::default());
        }
        let block = self.blocks.last_mut().expect("the first run starts a block");
        block.add_call(run.position, run.digest, run.reply_digest);
        self.omitted_replies.extend(run.reply_digest.is_none().then_some(run.position));
    }
}

/// Stores each segment as differences from the previous one, which mostly fit one byte each.
mod delta_encoding {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::Segment;

    pub fn serialize<S: Serializer>(segments: &[Segment], serializer: S) -> Result<S::Ok, S::Error> {
        let (mut position, mut epoch) = (0, 0);
        let encode = |previous: &mut u32, value: u32| value.wrapping_sub(std::mem::replace(previous, value));
        serializer.collect_seq(segments.iter().map(|segment| {
            let gap = encode(&mut position, *segment.positions.start());
            [gap, encode(&mut position, *segment.positions.end()), encode(&mut epoch, segment.epoch)]
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Segment>, D::Error> {
        let (mut position, mut epoch) = (0, 0);
        let decode = |previous: &mut u32, difference: u32| {
            *previous = previous.wrapping_add(difference);
            *previous
        };
        let decode_segment = |[gap, length, epochs]: [u32; 3]| Segment {
            positions: decode(&mut position, gap)..=decode(&mut position, length),
            epoch: decode(&mut epoch, epochs),
        };
        Ok(Vec::deserialize(deserializer)?.into_iter().map(decode_segment).collect())
    }
}

struct Run {
    /// The number of earlier runs on this node.
    index: u64,
    time_us: u64,
    position: u32,
    digest: Digest,
    reply_digest: Option<Digest>,
}

struct ObjectState {
    hosted: HostedObject,
    created_us: u64,
    /// The number of instances that have not been dropped.
    instance_count: u32,
    is_persistent: bool,
}

impl ObjectState {
    fn new(id: ObjectId, created_us: u64, is_persistent: bool) -> Self {
        let instance_count = u32::from(!is_persistent);
        Self { hosted: HostedObject { id, lifetime_us: None }, created_us, instance_count, is_persistent }
    }
}

#[derive(Default)]
pub(super) struct HostSummarizer {
    has_exited: bool,
    run_count: u64,
    refusals: Vec<RefusalPeriod>,
    /// The time of the latest [`Event::Refuse`].
    counted_until_us: Option<u64>,
    refused_call_count: u64,
    objects: FxHashMap<ObjectId, ObjectState>,
    /// Each execution, still without its calls, and its runs in execution order.
    executions: FxHashMap<(ObjectId, ReferenceId), (Execution, Vec<Run>)>,
}

impl HostSummarizer {
    pub fn add_record(&mut self, Record { time_us, event }: Record, report: &mut Report) {
        match event {
            Event::Run { call, object, digest, reply_digest } => {
                self.check_object(call, object, report);
                let run = Run { index: self.run_count, time_us, position: call.position, digest, reply_digest };
                self.add_run(call.reference, object, run);
            }
            Event::Create { object } => {
                let state = ObjectState::new(object, time_us, false);
                if self.objects.insert(object, state).is_some() {
                    add_violation!(report, MalformedHistory, "{object} was created twice");
                }
            }
            Event::Load { object } => {
                let state = self.objects.entry(object).or_insert(ObjectState::new(object, time_us, true));
                state.instance_count += 1;
                if !state.is_persistent {
                    add_violation!(report, MalformedHistory, "{object} was both created and loaded");
                } else if state.instance_count > 1 {
                    add_violation!(report, ConcurrentInstances, "{object} was loaded before its last instance's drop");
                }
            }
            Event::Drop { object } => match self.objects.get_mut(&object) {
                Some(state) if state.instance_count > 0 => {
                    state.instance_count -= 1;
                    state.hosted.lifetime_us = (!self.has_exited).then_some((state.created_us, time_us));
                }
                _ => add_violation!(report, MalformedHistory, "{object} was dropped but did not exist"),
            },
            Event::Refuse { call_count } => {
                let start_us = self.counted_until_us.replace(time_us).unwrap_or(0);
                let call_count = call_count.saturating_sub(std::mem::replace(&mut self.refused_call_count, call_count));
                self.refusals.extend((call_count > 0).then_some(RefusalPeriod {
                    start_us,
                    end_us: time_us,
                    call_count,
                }));
            }
            Event::Exit => self.has_exited = true,
            _ => {}
        }
    }

    fn check_object(&self, call: CallId, object: ObjectId, report: &mut Report) {
        match self.objects.get(&object).map(|state| state.instance_count == 0) {
            None => add_violation!(report, WrongObject, "call {call} ran on {object}, which this node did not create"),
            Some(true) => add_violation!(report, RunAfterDrop, "call {call} ran on {object} after its drop"),
            Some(false) => {}
        }
    }

    fn add_run(&mut self, reference: ReferenceId, object: ObjectId, run: Run) {
        let time_us = run.time_us;
        let create_entry = || (Execution::new(reference, object, time_us), Vec::new());
        let (execution, runs) = self.executions.entry((object, reference)).or_insert_with(create_entry);
        execution.last_run_us = time_us;
        runs.push(run);
        self.run_count += 1;
    }

    pub fn finish(self, summary: &mut Summary) {
        summary.refusals = self.refusals;
        // A host that was killed has not counted its last refusals, and a truncated log may lack every count.
        let lost_since_us = summary.truncated.then_some(self.counted_until_us.unwrap_or(0));
        if let Some(start_us) = lost_since_us.or(self.counted_until_us.filter(|_| !self.has_exited)) {
            summary.refusals.push(RefusalPeriod { start_us, end_us: u64::MAX, call_count: u64::MAX });
        }
        let mut objects: Vec<_> = self.objects.into_values().collect();
        objects.sort_unstable_by_key(|state| state.hosted.id);
        for ObjectState { hosted, created_us, is_persistent, .. } in objects {
            match is_persistent {
                true => summary.loads.push(FirstLoad { object: hosted.id, time_us: created_us }),
                false => summary.objects.push(hosted),
            }
        }

        let mut executions: Vec<_> = self.executions.into_values().collect();
        executions.sort_unstable_by_key(|(execution, _)| (execution.object, execution.reference));
        for object_executions in executions.chunk_by_mut(|(left, _), (right, _)| left.object == right.object) {
            let mut epoch_starts: Vec<u64> =
                object_executions.iter().flat_map(|(_, runs)| [runs[0].index, runs[runs.len() - 1].index]).collect();
            epoch_starts.sort_unstable();
            for (execution, runs) in object_executions {
                sort_runs(execution.reference, runs, &mut summary.report);
                for run in std::mem::take(runs) {
                    let epoch = epoch_starts.partition_point(|&start| start <= run.index);
                    execution.append_run(&run, epoch as u32, summary.block_size);
                }
            }
        }
        summary.executions = executions.into_iter().map(|(execution, _)| execution).collect();
    }
}

/// Sorts `runs` by position and removes duplicates. Each is a violation if it changes anything.
fn sort_runs(reference: ReferenceId, runs: &mut Vec<Run>, report: &mut Report) {
    let get_call = |run: &Run| CallId { reference, position: run.position };
    runs.sort_by_key(|run| run.position);
    runs.dedup_by(|next, previous| {
        let (earlier_call, later_call) = (get_call(previous), get_call(next));
        if earlier_call == later_call {
            add_violation!(report, DuplicateRun, "call {later_call} ran again");
        } else if next.index < previous.index {
            add_violation!(report, ReferenceOrder, "call {later_call} ran before {earlier_call}");
        }
        earlier_call == later_call
    });
}
