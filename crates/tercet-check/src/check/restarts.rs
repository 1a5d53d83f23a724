//! Joins the starts of a host, so that the other checks see one execution order for each persistent object.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::report::add_violation;
use crate::summary::{Execution, Summary};
use crate::{ObjectId, Options, ReferenceId, Report};

/// The processes that may have hosted one object, in order: its creator, or every start of a persistent object's node.
pub(super) struct Host<'a> {
    incarnations: Vec<Incarnation<'a>>,
    pub is_persistent: bool,
    /// Further starts may have run before, between or after `incarnations`.
    may_lack_starts: bool,
    /// The times of the creation and of a drop before the node's exit.
    pub lifetime_us: Option<(u64, u64)>,
}

struct Incarnation<'a> {
    summary: &'a Summary,
    /// The time at which this process first loaded the object.
    loaded_us: Option<u64>,
    /// Added to this process's epochs of the object.
    epoch_offset: u32,
}

/// What the restarts between two runs explain about a call between them that no history shows.
pub(super) enum Gap {
    /// The call may have run, and its event was lost.
    Truncated,
    /// The call may have been lost in a restart, which was over at this time.
    Restart { loaded_us: u64 },
}

impl<'a> Host<'a> {
    pub fn from_creator(summary: &'a Summary, lifetime_us: Option<(u64, u64)>) -> Self {
        let incarnations = vec![Incarnation { summary, loaded_us: Some(0), epoch_offset: 0 }];
        Self { incarnations, is_persistent: false, may_lack_starts: false, lifetime_us }
    }

    pub fn get_first_summary(&self) -> &'a Summary {
        self.incarnations[0].summary
    }

    pub fn has_restarted(&self) -> bool {
        self.incarnations.len() > 1
    }

    pub fn is_truncated(&self) -> bool {
        self.may_lack_starts || self.incarnations.iter().any(|incarnation| incarnation.summary.truncated)
    }

    pub fn is_same_node(&self, other: &Self) -> bool {
        let (left, right) = (self.get_first_summary().node, other.get_first_summary().node);
        left == right || left.identity == right.identity && (self.is_persistent || other.is_persistent)
    }

    /// Returns the last process that had loaded the object by `time_us`, on a shared clock.
    pub fn find_summary_at(&self, time_us: u64) -> Option<&'a Summary> {
        let has_loaded = |incarnation: &&Incarnation<'_>| incarnation.loaded_us.is_some_and(|since| since <= time_us);
        self.incarnations.iter().rfind(has_loaded).map(|incarnation| incarnation.summary)
    }

    /// Examines the restarts between two epochs. `None` stands for the start or the end of the histories.
    pub fn explain_gap(&self, earlier_epoch: Option<u32>, later_epoch: Option<u32>) -> Option<Gap> {
        let find_index = |epoch| self.incarnations.partition_point(|other| other.epoch_offset <= epoch) - 1;
        let first_index = earlier_epoch.map_or(0, find_index);
        let last_index = later_epoch.map_or(self.incarnations.len() - 1, find_index);
        let incarnations = self.incarnations.get(first_index..=last_index)?;
        let is_within_one_start = earlier_epoch.and(later_epoch).is_some() && first_index == last_index;
        if (self.may_lack_starts && !is_within_one_start)
            || incarnations.split_last()?.1.iter().any(|incarnation| incarnation.summary.truncated)
        {
            return Some(Gap::Truncated);
        }
        let loaded_us = incarnations.iter().filter_map(|incarnation| incarnation.loaded_us).nth(1)?;
        Some(Gap::Restart { loaded_us })
    }
}

/// The persistent objects of a run.
#[derive(Default)]
pub(super) struct PersistentObjects<'a> {
    pub hosts: FxHashMap<ObjectId, Host<'a>>,
    /// One for each reference and object, with epochs that continue across restarts.
    pub executions: BTreeMap<(ObjectId, ReferenceId), Execution>,
}

impl<'a> PersistentObjects<'a> {
    pub fn join(summaries: &'a [Summary], options: &Options, report: &mut Report) -> Self {
        let mut sorted: Vec<_> = summaries.iter().collect();
        sorted.sort_unstable_by_key(|summary| summary.node);
        let mut objects = Self::default();
        for starts in sorted.chunk_by(|left, right| left.node.identity == right.node.identity) {
            let mut ids: Vec<_> = starts.iter().flat_map(|summary| &summary.loads).map(|load| load.object).collect();
            ids.sort_unstable();
            ids.dedup();
            for id in ids {
                if objects.hosts.contains_key(&id) {
                    add_violation!(report, WrongObject, "nodes with different keys loaded {id}");
                } else {
                    objects.join_object(id, starts, options, report);
                }
            }
        }
        objects
    }

    fn join_object(&mut self, id: ObjectId, starts: &[&'a Summary], options: &Options, report: &mut Report) {
        let (mut incarnations, mut epoch_offset, mut last_run) = (Vec::new(), 0, None);
        for &summary in starts {
            let loaded_us = summary.find_load_time_us(id);
            if let Some(((run_us, other), loaded_us)) = last_run.zip(loaded_us).filter(|_| options.shared_clock)
                && loaded_us < run_us
            {
                let node = summary.node;
                add_violation!(report, ConcurrentInstances, "{other} started a call on {id} after {node} loaded it");
            }
            let executions = if loaded_us.is_some() { summary.list_executions(id) } else { &[] };
            for execution in executions {
                last_run = last_run.max(Some((execution.last_run_us, summary.node)));
                let joined = self.executions.entry((id, execution.reference));
                let joined = joined.or_insert_with(|| Execution::new(execution.reference, id, execution.first_run_us));
                joined.append_execution(execution, epoch_offset, summary.block_size, report);
            }
            incarnations.push(Incarnation { summary, loaded_us, epoch_offset });
            // The first and the last call of each reference start an epoch.
            epoch_offset += 2 * executions.len() as u32 + 1;
        }
        let may_lack_starts = options.missing_histories;
        self.hosts.insert(id, Host { incarnations, is_persistent: true, may_lack_starts, lifetime_us: None });
    }
}
