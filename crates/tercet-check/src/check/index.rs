//! Looks up references, gifts and objects across summaries.

use std::fmt::Display;
use std::hash::Hash;

use rustc_hash::FxHashMap;

use crate::report::add_violation;
use crate::summary::{Execution, GivenGift, HeldReference, HostedObject, Summary};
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

#[derive(Default)]
pub(super) struct Index<'a> {
    pub references: Vec<JoinedReference<'a>>,
    /// Indexes into `references`.
    pub reference_indexes: FxHashMap<ReferenceId, usize>,
    pub gifts: FxHashMap<GiftId, &'a GivenGift>,
    /// Each object with its host.
    pub objects: FxHashMap<ObjectId, (&'a Summary, &'a HostedObject)>,
}

impl<'a> Index<'a> {
    pub fn build(summaries: &'a [Summary], report: &mut Report) -> Self {
        let mut index = Self::default();
        for summary in summaries {
            for held in &summary.references {
                insert_unique(&mut index.reference_indexes, held.id, index.references.len(), report);
                index.references.push(JoinedReference { holder: summary, held, execution: None });
            }
            for gift in &summary.gifts {
                insert_unique(&mut index.gifts, gift.id, gift, report);
            }
            for object in &summary.objects {
                insert_unique(&mut index.objects, object.id, (summary, object), report);
            }
        }
        for execution in summaries.iter().flat_map(|summary| &summary.executions) {
            index.attach_execution(execution, report);
        }
        index
    }

    /// Returns the summary of the node that created `object`.
    pub fn get_host(&self, object: Option<ObjectId>) -> Option<&'a Summary> {
        self.objects.get(&object?).map(|&(host, _)| host)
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
