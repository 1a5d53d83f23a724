//! The time that jobs took, beside the least that the hardware needs.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::Serialize;

use super::{
    Context,
    data::{Measure, Subject},
};
use crate::{
    measure::Phase,
    plan::NodeIndex,
    report::{
        histogram::Histogram,
        number::Number,
        stampede::StampedeRun,
        summary::{Quantity, Scope},
    },
    workload::Link,
};

/// A duration and its lower bound.
#[derive(Debug, Serialize)]
pub struct LimitRow {
    pub subject: &'static str,
    pub actual_ms: Number,
    /// The greatest of `bounds`.
    pub limit_ms: Number,
    pub ratio: Number,
    pub bounds: Vec<Bound>,
}

/// The time that one resource needs.
#[derive(Debug, Serialize)]
pub struct Bound {
    pub ms: f64,
    pub method: String,
}

/// When the jobs of a stampede had finished a step, from its start.
#[derive(Debug, Serialize)]
pub struct CompletionRow {
    pub step: String,
    pub half_ms: Number,
    pub p90_ms: Number,
    pub last_ms: Number,
}

impl LimitRow {
    fn new(subject: &'static str, actual_ms: Option<f64>, bounds: impl IntoIterator<Item = Bound>) -> Option<Self> {
        let bounds: Vec<_> = bounds.into_iter().sorted_by(|left, right| right.ms.total_cmp(&left.ms)).collect();
        let (actual_ms, limit_ms) = (actual_ms?, bounds.first().map(|bound| bound.ms));
        let ratio = Number(limit_ms.map(|limit_ms| actual_ms / limit_ms));
        Some(Self { subject, actual_ms: Number(Some(actual_ms)), limit_ms: Number(limit_ms), ratio, bounds })
    }
}

impl Bound {
    fn from_rate(byte_count: u64, bytes_per_s: f64, link_name: &str) -> Self {
        let [megabytes, mbit_per_s] = [byte_count as f64 / 1e6, bytes_per_s * 8e-6].map(|value| Number(Some(value)));
        Self {
            ms: byte_count as f64 / bytes_per_s * 1e3,
            method: format!("{megabytes} MB on {link_name} of {mbit_per_s} Mbit/s"),
        }
    }
}

impl Context<'_> {
    pub fn create_limit_rows(&self) -> Vec<LimitRow> {
        let jobs = self.summary.get_histogram(self.scope, Quantity::AllReady);
        let mut rows = Vec::new();
        for (subject, quantile) in [("job until ready, p50", 0.5), ("job until ready, p99", 0.99)] {
            rows.extend(LimitRow::new(subject, jobs.get_quantile_ms(quantile), self.count_round_trips(quantile, 0.0)));
        }
        if let Some(stampede) = &self.stampede {
            let has_transfers = stampede.list_transfers().next().is_some();
            let last_start_ms = stampede.list_jobs().map(|(_, job)| job.offset.as_secs_f64() * 1e3).fold(0.0, f64::max);
            let round_trips = self.count_round_trips(0.5, if has_transfers { 1.0 } else { 0.0 }).map(|bound| Bound {
                ms: last_start_ms + bound.ms,
                method: format!("the last assignment at {} ms, then {}", Number(Some(last_start_ms)), bound.method),
            });
            let bounds = round_trips.into_iter().chain(self.list_transfer_bounds(stampede));
            rows.extend(LimitRow::new("whole stampede", stampede.collect_job_ends().get_quantile_ms(1.0), bounds));
        }
        rows
    }

    pub fn create_completion_rows(&self) -> Vec<CompletionRow> {
        let Some(stampede) = &self.stampede else { return Vec::new() };
        let create_row = |step: String, histogram: &Histogram| {
            let [half_ms, p90_ms, last_ms] =
                [0.5, 0.9, 1.0].map(|quantile| Number(histogram.get_quantile_ms(quantile)));
            CompletionRow { step, half_ms, p90_ms, last_ms }
        };
        let phases = self.list_phase_histograms(Subject::Job).into_iter().filter(|&(phase, _)| phase != Phase::Reply);
        let phases =
            phases.map(|(phase, _)| create_row(phase.to_string(), self.get_histogram(Measure::Completion(phase))));
        let transfers = [(Subject::Download, false), (Subject::Upload, true)]
            .map(|(subject, is_upload)| create_row(subject.to_string(), &stampede.collect_transfer_ends(is_upload)));
        let rows = phases.chain(transfers).chain([create_row("whole job".to_owned(), &stampede.collect_job_ends())]);
        rows.filter(|row| row.last_ms.0.is_some()).collect()
    }

    /// The assignment needs half a round trip, and a first call one. In a fleet a job is timed until its reply arrives.
    fn count_round_trips(&self, quantile: f64, extra_count: f64) -> Option<Bound> {
        let round_trip_ms = self.summary.get_histogram(Scope::Base, Quantity::RoundTrip).get_quantile_ms(quantile)?;
        let count = extra_count + if self.plan.is_fleet() { 2.0 } else { 1.5 };
        let method =
            format!("{count} round trips of {} ms (unloaded p{})", Number(Some(round_trip_ms)), quantile * 100.0);
        Some(Bound { ms: count * round_trip_ms, method })
    }

    fn list_transfer_bounds(&self, stampede: &StampedeRun) -> Vec<Bound> {
        let (plan, shard) = (self.plan, stampede.planned.shard);
        // Bytes downloaded and uploaded. Each link needs to carry only one copy of a blob.
        let add_job_bytes = |[downloaded, uploaded]: [u64; 2], [job_downloaded, job_uploaded]: [u64; 2]| {
            let downloaded =
                if stampede.is_blob() { downloaded.max(job_downloaded) } else { downloaded + job_downloaded };
            [downloaded, uploaded + job_uploaded]
        };
        let bound_link =
            |bytes: [u64; 2], link: &Link, name| Bound::from_rate(bytes[0].max(bytes[1]), link.get_bytes_per_s(), name);
        let (mut shard_bytes, mut rack_bytes, mut recipient_bounds) = ([0; 2], BTreeMap::new(), Vec::new());
        let mut machine_bytes = BTreeMap::new();
        for (worker, job) in stampede.list_jobs() {
            let bytes = job.count_bytes();
            shard_bytes = add_job_bytes(shard_bytes, bytes);
            if let Some(rack) = plan.get_rack(worker).filter(|&rack| plan.get_rack(shard) != Some(rack)) {
                let total = rack_bytes.entry(rack).or_default();
                *total = add_job_bytes(*total, bytes);
            }
            // The recipients of one machine share an external link.
            let link_bytes = if plan.is_fleet() {
                let total = machine_bytes.entry(plan.get_machine(worker)).or_default();
                *total = add_job_bytes(*total, bytes);
                *total
            } else {
                bytes
            };
            let link = plan.get_link(worker);
            recipient_bounds.extend(link.map(|link| bound_link(link_bytes, link, "a recipient's link")));
        }
        let rack_bounds =
            rack_bytes.into_iter().map(|(rack, bytes)| bound_link(bytes, &plan.racks[rack].uplink, "a rack's uplink"));
        let find_longest = |bounds: Vec<Bound>| bounds.into_iter().max_by(|left, right| left.ms.total_cmp(&right.ms));
        let bounds = [
            plan.get_link(shard).map(|link| bound_link(shard_bytes, link, "the shard's link")),
            find_longest(recipient_bounds),
            find_longest(rack_bounds.collect()),
            self.bound_shard_cores(shard, shard_bytes),
        ];
        bounds.into_iter().flatten().filter(|bound| bound.ms > 0.0).collect()
    }

    fn bound_shard_cores(&self, shard: NodeIndex, [sent, received]: [u64; 2]) -> Option<Bound> {
        let (rate, core_count) =
            (self.data.core_rates.get(&self.plan.get_machine(shard))?, self.count_shard_threads(shard)?);
        let cpu_s = sent as f64 / rate.send_bytes_per_s + received as f64 / rate.receive_bytes_per_s;
        let byte_count = (sent + received) as f64;
        let [megabytes, gb_per_s] = [byte_count / 1e6, byte_count / 1e9 / cpu_s].map(|value| Number(Some(value)));
        let method =
            format!("{megabytes} MB on the shard's cores ({core_count}), at plain TCP's {gb_per_s} GB/s a core");
        Some(Bound { ms: cpu_s / core_count * 1e3, method })
    }
}
