//! Times each stampede job from its assignment until its transfers have ended.
//!
//! The scheduler measures the time until the first result, and the worker the transfers that start at that result. The
//! two parts are added after the summaries are merged, so no clocks are compared and no message is added to the run.

use std::{iter, ops::Range, time::Duration};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{
    breakdown::find_slower_rate,
    histogram::{Histogram, Latency},
    summary::{Counter, Quantity, Scope, Summary},
};
use crate::{
    measure::PROGRESS_STEPS,
    plan::{NodeIndex, Plan, PlannedStampede},
    workload::ReadMode,
};

/// The share of jobs or transfers whose end ends the busy period of a stampede. The rest is its tail.
const BUSY_QUANTILE: f64 = 0.9;

/// The parts of one job that some processes measured.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StampedeJob {
    /// From the start of the stampede until the scheduled send of the assignment.
    pub offset: Duration,
    /// `None` until the scheduler's log is scored.
    pub first_result: Option<Latency>,
    pub transfers: Vec<StampedeTransfer>,
    pub is_affected: bool,
}

/// The download or the upload of a job.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StampedeTransfer {
    pub latency: Latency,
    pub byte_count: u64,
    /// `None` if the log does not say.
    pub is_upload: Option<bool>,
    /// See [`crate::measure::Recording::progress_ms`].
    pub progress_ms: Vec<u32>,
}

impl StampedeJob {
    pub fn merge(&mut self, other: Self) {
        self.offset = self.offset.max(other.offset);
        self.first_result = self.first_result.or(other.first_result);
        self.transfers.extend(other.transfers);
        self.is_affected |= other.is_affected;
    }

    /// Returns the bytes of its download and of its upload.
    pub fn count_bytes(&self) -> [u64; 2] {
        [false, true].map(|is_upload| self.list_transfers(is_upload).map(|transfer| transfer.byte_count).sum())
    }

    fn list_transfers(&self, is_upload: bool) -> impl Iterator<Item = &StampedeTransfer> {
        self.transfers.iter().filter(move |transfer| transfer.is_upload == Some(is_upload))
    }

    /// The download and the upload of a job run concurrently.
    fn measure_latency(&self) -> Latency {
        let longest_transfer =
            self.transfers.iter().try_fold(Duration::ZERO, |max, transfer| Some(max.max(transfer.latency?)));
        Some(self.first_result?? + longest_transfer?)
    }

    /// Returns the time from the start of the stampede until the start of this job's transfers.
    fn find_transfer_start(&self) -> Latency {
        Some(self.offset + self.first_result??)
    }

    fn find_transfer_end(&self, transfer: &StampedeTransfer) -> Latency {
        Some(self.find_transfer_start()? + transfer.latency?)
    }
}

impl StampedeTransfer {
    /// Returns the bytes that a successful transfer had moved `elapsed` after its start.
    fn interpolate_bytes(&self, elapsed: Duration) -> Option<f64> {
        let step_ends =
            self.progress_ms.iter().take(PROGRESS_STEPS as usize - 1).map(|&ms| Duration::from_millis(ms.into()));
        let times = iter::once(Duration::ZERO).chain(step_ends).chain([self.latency?]).collect_vec();
        let get_step_share = |(&start, &end): (&Duration, &Duration)| match elapsed >= end {
            true => 1.0,
            false => {
                elapsed.saturating_sub(start).div_duration_f64(end.saturating_sub(start).max(Duration::from_nanos(1)))
            }
        };
        let step_count: f64 = times.iter().tuple_windows().map(get_step_share).sum();
        Some(self.byte_count as f64 * step_count / (times.len() - 1) as f64)
    }
}

impl Summary {
    /// Records `part` of the job of `worker` in the stampede `index`, which assigns at most one job to each worker.
    pub fn record_stampede_job(&mut self, index: u32, worker: NodeIndex, part: StampedeJob) {
        self.stampede_jobs.entry((index as usize, worker)).or_default().merge(part);
    }

    /// Records [`Quantity::TransferEnd`] for each stampede that has transfers. Call it once, after the last merge.
    pub fn score_stampede_jobs(&mut self, plan: &Plan) {
        for index in 0..plan.stampedes.len() {
            let stampede = StampedeRun::new(plan, self, index);
            if stampede.list_transfers().next().is_some() {
                let latencies = stampede.list_jobs().map(|(_, job)| job.measure_latency()).collect();
                self.histograms.insert((Scope::Stampede(index), Quantity::TransferEnd), latencies);
            }
        }
    }
}

/// One stampede in the summary of a whole run. Its times count from its start.
pub struct StampedeRun<'a> {
    pub planned: &'a PlannedStampede,
    plan: &'a Plan,
    summary: &'a Summary,
    index: usize,
}

impl<'a> StampedeRun<'a> {
    pub fn new(plan: &'a Plan, summary: &'a Summary, index: usize) -> Self {
        Self { planned: &plan.stampedes[index], plan, summary, index }
    }

    pub fn is_blob(&self) -> bool {
        self.planned.spec.read_mode == ReadMode::Blob
    }

    /// Returns the unaffected jobs, each with its worker.
    pub fn list_jobs(&self) -> impl Iterator<Item = (NodeIndex, &'a StampedeJob)> + use<'a> {
        self.list_all_jobs().filter(|(_, job)| !job.is_affected)
    }

    /// Returns the transfers of all jobs, affected or not.
    pub fn list_transfers(&self) -> impl Iterator<Item = (&'a StampedeJob, &'a StampedeTransfer)> + use<'a> {
        self.list_all_jobs().flat_map(|(_, job)| job.transfers.iter().map(move |transfer| (job, transfer)))
    }

    pub fn collect_job_ends(&self) -> Histogram {
        self.list_jobs().map(|(_, job)| Some(job.offset + job.measure_latency()?)).collect()
    }

    pub fn collect_transfer_ends(&self, is_upload: bool) -> Histogram {
        let jobs = self.list_jobs().map(|(_, job)| job);
        jobs.flat_map(|job| job.list_transfers(is_upload).map(|transfer| job.find_transfer_end(transfer))).collect()
    }

    /// Returns the run times from the start until 90% of the jobs had ended, or the last successful one if that is sooner.
    pub fn find_busy_period(&self) -> Range<Duration> {
        let ends = self.collect_job_ends();
        let quantile = BUSY_QUANTILE.min(ends.get_success_share().unwrap_or(0.0) - 1e-9);
        let end_ms = ends.get_quantile_ms(quantile).filter(|ms| ms.is_finite()).unwrap_or(self.planned.spec.window_ms);
        self.planned.start..self.planned.start + Duration::from_secs_f64(end_ms / 1e3)
    }

    /// Returns the shard's payload over its link's rate, in the busier direction, until 90% of the transfers have ended.
    /// Returns `None` if the shard has no link, or if peers serve the bytes.
    pub fn measure_link_use(&self) -> Option<f64> {
        let bytes_per_s =
            self.plan.get_link(self.planned.shard).filter(|_| !self.has_peer_transfers())?.get_bytes_per_s();
        let start = self.list_all_jobs().map(|(_, job)| job.offset).min()?;
        let ends =
            self.list_transfers().map(|(job, transfer)| job.find_transfer_end(transfer).unwrap_or(Duration::MAX));
        let ends = ends.sorted().collect_vec();
        let end = *ends.get(((ends.len() as f64 * BUSY_QUANTILE).ceil() as usize).checked_sub(1)?)?;
        let count_bytes = |is_upload| -> f64 {
            let transfers = self.list_transfers().filter(|(_, transfer)| transfer.is_upload == Some(is_upload));
            transfers
                .filter_map(|(job, transfer)| transfer.interpolate_bytes(end.checked_sub(job.find_transfer_start()?)?))
                .sum()
        };
        Some(count_bytes(false).max(count_bytes(true)) / bytes_per_s / end.saturating_sub(start).as_secs_f64())
    }

    /// Returns each recipient's time over that of one copy of the blob, as seconds.
    pub fn collect_copy_ratios(&self) -> Option<Histogram> {
        let blob_bytes = self.get_blob_bytes()?;
        let measure_ratio = |(worker, job): (_, &StampedeJob)| {
            let copy_s = blob_bytes / find_slower_rate(self.plan, [worker, self.planned.shard])?;
            Some(job.measure_latency().map(|latency| latency.div_f64(copy_s)))
        };
        self.list_jobs().map(measure_ratio).collect()
    }

    /// Returns the copies of the blob that the shard sent.
    pub fn count_shard_copies(&self) -> Option<f64> {
        let byte_count = match self.has_peer_transfers() {
            true => *self.summary.counters.get(&Counter::BlobSentBytes(self.index, self.planned.shard))?,
            false => self.list_all_jobs().map(|(_, job)| job.count_bytes()[0]).sum(),
        };
        Some(byte_count as f64 / self.get_blob_bytes()?)
    }

    /// Returns the copies of the blob that the busiest rack, or machine of a fleet without racks, received from outside.
    pub fn count_uplink_copies(&self) -> Option<f64> {
        let find_group = |node| self.plan.list_location_components(node).next();
        let count_foreign_bytes = |node| match self.has_peer_transfers() {
            true => self.summary.get_count(Counter::BlobForeignRackBytes(self.index, node)),
            false if find_group(node) == find_group(self.planned.shard) => 0,
            false => self.summary.stampede_jobs.get(&(self.index, node)).map_or(0, |job| job.count_bytes()[0]),
        };
        let nodes = 0..self.plan.get_node_count();
        let byte_counts = nodes.filter_map(|node| Some((find_group(node)?, count_foreign_bytes(node))));
        Some(byte_counts.into_grouping_map().sum().into_values().max()? as f64 / self.get_blob_bytes()?)
    }

    /// A baseline downloads a blob directly.
    fn has_peer_transfers(&self) -> bool {
        self.is_blob() && self.plan.baseline.is_none()
    }

    fn get_blob_bytes(&self) -> Option<f64> {
        Some(self.planned.spec.read_bytes.get_integer_mean()).filter(|&byte_count| self.is_blob() && byte_count > 0.0)
    }

    fn list_all_jobs(&self) -> impl Iterator<Item = (NodeIndex, &'a StampedeJob)> + use<'a> {
        let jobs = self.summary.stampede_jobs.range((self.index, 0)..=(self.index, NodeIndex::MAX));
        jobs.map(|(&(_, worker), job)| (worker, job))
    }
}
