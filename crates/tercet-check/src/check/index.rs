//! Looks up references, gifts and objects across summaries.

use std::fmt::Display;
use std::hash::Hash;

use rustc_hash::FxHashMap;

use super::restarts::{Host, PersistentObjects};
use crate::report::add_violation;
use crate::summary::{Execution, GivenGift, HeldReference, Summary};
use crate::{CallId, GiftId, ObjectId, ReferenceId, Report};

/// A reference as its holder and its host saw it.
pub(super) struct JoinedReference<'a> {
    pub holder: &'a Summary,
    pub held: &'a HeldReference,
    pub execution: Option<&'a Execution>,
}

impl JoinedReference<'_> {
    /// Returns whether either side shows that the host accepted the reference.
    pub fn has_worked(&self) -> bool {
        self.held.working_since_us.is_some() || self.execution.is_some()
    }

    pub fn has_run(&self, position: u32) -> bool {
        self.execution.is_some_and(|execution| execution.contains_position(position))
    }

    pub fn get_call(&self, position: u32) -> CallId {
        CallId { reference: self.held.id, position }
    }
}

pub(super) struct Index<'a> {
    pub references: Vec<JoinedReference<'a>>,
    /// Indexes into `references`.
    pub reference_indexes: FxHashMap<ReferenceId, usize>,
    pub gifts: FxHashMap<GiftId, &'a GivenGift>,
    creators: FxHashMap<ObjectId, Host<'a>>,
    persistent: &'a PersistentObjects<'a>,
}

impl<'a> Index<'a> {
    pub fn build(summaries: &'a [Summary], persistent: &'a PersistentObjects<'a>, report: &mut Report) -> Self {
        let mut index = Self {
            references: Vec::new(),
            reference_indexes: FxHashMap::default(),
            gifts: FxHashMap::default(),
            creators: FxHashMap::default(),
            persistent,
        };
        for summary in summaries {
            for held in &summary.references {
                insert_unique(&mut index.reference_indexes, held.id, index.references.len(), report);
                index.references.push(JoinedReference { holder: summary, held, execution: None });
            }
            for gift in &summary.gifts {
                insert_unique(&mut index.gifts, gift.id, gift, report);
            }
            for object in &summary.objects {
                insert_unique(&mut index.creators, object.id, Host::from_creator(summary, object.lifetime_us), report);
                if persistent.hosts.contains_key(&object.id) {
                    add_violation!(report, MalformedHistory, "{} was both created and loaded", object.id);
                }
            }
        }
        let list_unjoined = |summary: &'a Summary| {
            summary.executions.iter().filter(|execution| summary.find_load_time_us(execution.object).is_none())
        };
        for execution in summaries.iter().flat_map(list_unjoined).chain(persistent.executions.values()) {
            index.attach_execution(execution, report);
        }
        index
    }

    pub fn get_host(&self, object: Option<ObjectId>) -> Option<&Host<'a>> {
        let object = object?;
        self.creators.get(&object).or_else(|| self.persistent.hosts.get(&object))
    }

    fn attach_execution(&mut self, execution: &'a Execution, report: &mut Report) {
        let Some(&reference_index) = self.reference_indexes.get(&execution.reference) else {
            report.counts.inconclusive_calls += execution.iter_positions().count() as u64;
            return;
        };
        let reference = &mut self.references[reference_index];
        let Some(other) = reference.execution else {
            reference.execution = Some(execution);
            return;
        };
        let (id, objects) = (execution.reference, [other.object, execution.object]);
        add_violation!(report, WrongObject, "calls on {id} ran on both {} and {}", objects[0], objects[1]);
        for position in execution.iter_positions().filter(|&position| other.contains_position(position)) {
            add_violation!(report, DuplicateRun, "call {} ran on two objects", reference.get_call(position));
        }
    }
}

fn insert_unique<K: Copy + Display + Eq + Hash, V>(map: &mut FxHashMap<K, V>, id: K, value: V, report: &mut Report) {
    if map.insert(id, value).is_some() {
        add_violation!(report, MalformedHistory, "two histories define {id}");
    }
}
