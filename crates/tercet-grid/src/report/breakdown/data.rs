//! The part of a summary from which the breakdown is computed.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    links::LinkId,
    slowest::SlowOperations,
    time_shares::{ProcessGroup, Times},
    timeline::Timeline,
};
use crate::{
    launch::CoreRate,
    measure::Phase,
    plan::NodeIndex,
    report::{
        histogram::{Histogram, Latency},
        summary::{Scope, merge_maps},
    },
    workload::display_as_serialized,
};

/// An operation that has phases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    Job,
    Download,
    Upload,
}

impl Subject {
    pub const ALL: [Self; 3] = [Self::Job, Self::Download, Self::Upload];
}

display_as_serialized!(Subject);

/// What a histogram of the breakdown holds. An index is that of a size class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Measure {
    /// The duration of the successful operations.
    Total(Subject),
    /// The duration of a phase, in the operations in which it took time.
    Phase(Subject, Phase),
    /// From the start of a stampede until a job had finished this phase and the earlier ones.
    Completion(Phase),
    ArtifactDuration(usize),
    ArtifactLimit(usize),
    /// An artifact's duration over its limit, as seconds.
    ArtifactSlowdown(usize),
}

/// Merges like the summary that contains it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BreakdownData {
    pub histograms: BTreeMap<(Scope, Measure), Histogram>,
    pub slowest: BTreeMap<(Scope, Subject), SlowOperations>,
    /// Over the scored period.
    pub node_times: BTreeMap<NodeIndex, Times>,
    /// By machine index. Only a run with a stampede needs them.
    pub process_timelines: BTreeMap<(ProcessGroup, usize), Timeline<Times>>,
    pub machine_timelines: BTreeMap<usize, Timeline<Times>>,
    /// Bytes sent and received.
    pub link_timelines: BTreeMap<LinkId, Timeline<[u64; 2]>>,
    /// By machine index.
    pub core_rates: BTreeMap<usize, CoreRate>,
}

impl BreakdownData {
    pub fn record_latency(&mut self, scope: Scope, measure: Measure, latency: Latency) {
        self.histograms.entry((scope, measure)).or_default().record(latency);
    }

    pub fn record_duration(&mut self, scope: Scope, measure: Measure, duration: Duration) {
        self.record_latency(scope, measure, Some(duration));
    }

    pub fn get_histogram(&self, scope: Scope, measure: Measure) -> &Histogram {
        self.histograms.get(&(scope, measure)).unwrap_or(Histogram::EMPTY)
    }

    pub fn merge(&mut self, other: Self) {
        merge_maps(&mut self.histograms, other.histograms, |target, source| target.merge(&source));
        merge_maps(&mut self.slowest, other.slowest, SlowOperations::merge);
        self.node_times.extend(other.node_times);
        self.process_timelines.extend(other.process_timelines);
        self.machine_timelines.extend(other.machine_timelines);
        self.link_timelines.extend(other.link_timelines);
        self.core_rates.extend(other.core_rates);
    }
}
