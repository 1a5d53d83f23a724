//! Each artifact's duration beside the least that it could take alone.

use std::time::Duration;

use serde::Serialize;

use super::{
    Context,
    data::{BreakdownData, Measure},
};
use crate::{
    launch::CoreRate,
    plan::{NodeIndex, Plan},
    report::{
        histogram::{Histogram, Latency},
        number::Number,
        summary::Scope,
    },
};

const MIN_ROUND_TRIP: Duration = Duration::from_millis(1);
/// The name and the exclusive upper bound in bytes of each size class.
const SIZE_CLASSES: [(&str, u64); 5] = [
    ("under 100 kB", 100_000),
    ("100 kB to 1 MB", 1_000_000),
    ("1 to 10 MB", 10_000_000),
    ("10 to 100 MB", 100_000_000),
    ("100 MB and more", u64::MAX),
];

/// What the launcher of a worker's machine has measured.
#[derive(Clone, Copy, Default)]
pub struct Hardware {
    /// The median.
    pub round_trip: Duration,
    pub core_rate: Option<CoreRate>,
}

impl Hardware {
    /// Returns two round trips plus `byte_count` on the slower link of `nodes`, or on one core if they have no link.
    pub fn compute_artifact_limit(&self, plan: &Plan, nodes: [NodeIndex; 2], byte_count: u64) -> Option<Duration> {
        let delay_ms: f64 = nodes.iter().filter_map(|&node| plan.get_link(node)).map(|link| link.delay_ms).sum();
        let round_trip = if plan.is_fleet() { self.round_trip } else { Duration::from_secs_f64(2.0 * delay_ms / 1e3) };
        let core_bytes_per_s = self.core_rate.map(|rate| rate.send_bytes_per_s.min(rate.receive_bytes_per_s));
        let bytes_per_s = find_slower_rate(plan, nodes).or(core_bytes_per_s)?;
        Some(2 * round_trip.max(MIN_ROUND_TRIP) + Duration::try_from_secs_f64(byte_count as f64 / bytes_per_s).ok()?)
    }
}

/// Returns the bytes per second of the slower of the links of `nodes`, or `None` if neither has one.
pub fn find_slower_rate(plan: &Plan, nodes: [NodeIndex; 2]) -> Option<f64> {
    nodes.into_iter().filter_map(|node| plan.get_link(node)).map(|link| link.get_bytes_per_s()).reduce(f64::min)
}

/// The artifacts of one size class. A failed one is infinitely slow.
#[derive(Debug, Serialize)]
pub struct ArtifactRow {
    pub size: &'static str,
    pub count: u64,
    pub p50_ms: Number,
    pub p99_ms: Number,
    pub limit_p50_ms: Number,
    pub slowdown_p50: Number,
    pub slowdown_p99: Number,
}

impl BreakdownData {
    pub fn record_slowdown(&mut self, scope: Scope, byte_count: u64, latency: Latency, limit: Duration) {
        let class = SIZE_CLASSES.partition_point(|&(_, bound)| bound <= byte_count).min(SIZE_CLASSES.len() - 1);
        self.record_latency(scope, Measure::ArtifactDuration(class), latency);
        self.record_duration(scope, Measure::ArtifactLimit(class), limit);
        let slowdown = latency.map(|latency| latency.div_f64(limit.as_secs_f64()));
        self.record_latency(scope, Measure::ArtifactSlowdown(class), slowdown);
    }

    /// Returns the row of the artifacts of all sizes in `scope`.
    pub fn summarize_artifacts(&self, scope: Scope) -> ArtifactRow {
        self.create_artifact_row(scope, "all", 0..SIZE_CLASSES.len())
    }

    fn create_artifact_row(&self, scope: Scope, size: &'static str, classes: std::ops::Range<usize>) -> ArtifactRow {
        let measures = [Measure::ArtifactDuration, Measure::ArtifactLimit, Measure::ArtifactSlowdown];
        let [durations, limits, slowdowns] = measures.map(|select_class: fn(usize) -> Measure| {
            let mut histogram = Histogram::default();
            classes.clone().for_each(|class| histogram.merge(self.get_histogram(scope, select_class(class))));
            histogram
        });
        let [slowdown_p50, slowdown_p99] = [0.5, 0.99]
            .map(|quantile| Number(slowdowns.get_quantile_ms(quantile).map(|thousandths| thousandths / 1e3)));
        ArtifactRow {
            size,
            count: durations.count_operations(),
            p50_ms: Number(durations.get_quantile_ms(0.5)),
            p99_ms: Number(durations.get_quantile_ms(0.99)),
            limit_p50_ms: Number(limits.get_quantile_ms(0.5)),
            slowdown_p50,
            slowdown_p99,
        }
    }
}

impl Context<'_> {
    pub fn create_artifact_rows(&self) -> Vec<ArtifactRow> {
        let classes = SIZE_CLASSES.iter().enumerate();
        let rows = classes.map(|(class, &(size, _))| self.data.create_artifact_row(self.scope, size, class..class + 1));
        rows.chain([self.data.summarize_artifacts(self.scope)]).filter(|row| row.count > 0).collect()
    }

    /// Says how [`Hardware::compute_artifact_limit`] counts in this run.
    pub fn describe_artifact_limit(&self) -> String {
        let rates = self.data.core_rates.values().map(|rate| rate.send_bytes_per_s.min(rate.receive_bytes_per_s));
        let core_gb_per_s = Number(rates.reduce(f64::max).map(|bytes_per_s| bytes_per_s / 1e9));
        format!(
            "An artifact's limit is 2 round trips of at least 1 ms each, plus its bytes on the slower of its two links, \
             or without a link on one core (plain TCP, GB/s: up to {core_gb_per_s})."
        )
    }
}
