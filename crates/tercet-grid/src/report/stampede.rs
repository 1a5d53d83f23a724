//! Times each stampede job from its assignment until its transfers have ended.
//!
//! The scheduler measures the time until the first result, and the worker the transfers that start at that result. The
//! two parts are added after the summaries are merged, so no clocks are compared and no message is added to the run.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    histogram::Latency,
    summary::{Quantity, Scope, Summary},
};
use crate::{measure::Class, plan::NodeIndex};

/// The parts of one job that some processes measured.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StampedeJob {
    /// `None` until the scheduler's log is scored.
    pub first_result: Option<Latency>,
    pub transfers: Vec<Latency>,
    pub is_affected: bool,
}

impl StampedeJob {
    pub fn merge(&mut self, other: Self) {
        self.first_result = self.first_result.or(other.first_result);
        self.transfers.extend(other.transfers);
        self.is_affected |= other.is_affected;
    }

    /// The download and the upload of a job run concurrently.
    fn measure_latency(&self) -> Latency {
        let longest_transfer = self.transfers.iter().try_fold(Duration::ZERO, |max, &time| Some(max.max(time?)));
        Some(self.first_result?? + longest_transfer?)
    }
}

impl Summary {
    /// Records `part` if `class` is a stampede, which assigns at most one job to each `worker`.
    pub fn record_stampede_job(&mut self, class: Class, worker: NodeIndex, part: StampedeJob) {
        if let Class::Stampede(index) = class {
            self.stampede_jobs.entry((index as usize, worker)).or_default().merge(part);
        }
    }

    /// Records [`Quantity::TransferEnd`] for each stampede that has transfers. Call it once, after the last merge.
    pub fn score_stampede_jobs(&mut self) {
        let jobs = std::mem::take(&mut self.stampede_jobs);
        let jobs_with_transfers = jobs.iter().filter(|(_, job)| !job.transfers.is_empty());
        let scored_indexes = BTreeSet::from_iter(jobs_with_transfers.map(|(&(index, _), _)| index));
        for ((index, _), job) in jobs {
            if scored_indexes.contains(&index) && !job.is_affected {
                self.record_latency(Scope::Stampede(index), Quantity::TransferEnd, job.measure_latency());
            }
        }
    }
}
