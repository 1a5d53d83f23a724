//! Computes the named metrics from the summary of a whole run.

use std::{collections::BTreeMap, time::Duration};

use super::{
    histogram::Histogram,
    reclaim::measure_reclaim,
    recovery::{Disturbance, JobLimits, measure_recoveries},
    stampede::StampedeRun,
    summary::{Counter, Quantity, Scope, Summary},
    usage::MIB,
};
use crate::{
    measure::Probe,
    plan::{Plan, Role},
    workload::{Limit, ProbeKind},
};

/// The metrics of a run.
pub struct Metrics<'a> {
    plan: &'a Plan,
    summary: &'a Summary,
    /// By name. A metric that was not measured is absent.
    pub values: BTreeMap<String, f64>,
    /// In seconds.
    pub recoveries: BTreeMap<Disturbance, f64>,
}

impl<'a> Metrics<'a> {
    pub fn compute(plan: &'a Plan, summary: &'a Summary, counts: &tercet_check::Counts) -> Self {
        let mut metrics = Self { plan, summary, values: BTreeMap::new(), recoveries: BTreeMap::new() };
        metrics.add_base_metrics();
        metrics.add_rates();
        metrics.add_stampede_metrics();
        metrics.add_transfer_metrics();
        metrics.add_class_metrics();
        metrics.add_link_metrics();
        metrics.add_probe_metrics();
        metrics.add_fault_metrics();
        metrics.add_usage_metrics();
        metrics.set_value("reclaim_s", measure_reclaim(summary));
        metrics.set_value("min_order_races", counts.order_races as f64);
        metrics.set_value("min_unknown_calls", counts.unknown_calls as f64);
        metrics
    }

    pub fn get_value(&self, name: &str) -> Option<f64> {
        self.values.get(name).copied()
    }

    /// Returns the bound that `[pass]` sets on a metric, or `None` if it sets none or needs an unmeasured round trip.
    pub fn get_limit(&self, name: &str) -> Option<f64> {
        match *self.plan.workload.pass.get(name)? {
            Limit::Value(value) | Limit::Latency { ms: value, rtts: 0.0 } => Some(value),
            Limit::Latency { ms, rtts } => Some(ms + rtts * self.get_value("round_trip_p99")?),
        }
    }

    fn add_base_metrics(&mut self) {
        for (name, quantity) in [
            ("all_ready", Quantity::AllReady),
            ("first_result", Quantity::FirstResult),
            ("call", Quantity::Call),
            ("lateness", Quantity::Lateness),
            ("round_trip", Quantity::RoundTrip),
        ] {
            let histogram = self.summary.get_histogram(Scope::Base, quantity);
            self.set_value(format!("{name}_p50"), histogram.get_quantile_ms(0.5));
            self.set_value(format!("{name}_p99"), get_p99_ms(histogram));
        }
        for (name, quantity) in
            [("handoff", Quantity::Handoff), ("call", Quantity::Call), ("artifact", Quantity::Artifact)]
        {
            let [scored, affected] =
                [Scope::Base, Scope::Affected].map(|scope| self.summary.get_histogram(scope, quantity));
            let [scored_count, affected_count] =
                [scored, affected].map(|histogram| histogram.count_operations() as f64);
            self.set_value(format!("{name}_success"), scored.get_success_share());
            self.set_value(format!("affected_{name}_success"), affected.get_success_share());
            self.set_value(format!("{name}_affected_share"), divide(affected_count, scored_count + affected_count));
        }
        self.set_value("all_ready_p99_rtts", divide(self.get_value("all_ready_p99"), self.get_value("round_trip_p99")));
    }

    fn add_rates(&mut self) {
        let (summary, workload) = (self.summary, &self.plan.workload);
        let get_rate = |counter| summary.get_count(counter) as f64 / workload.duration_s;
        self.set_value("calls_per_s", get_rate(Counter::Calls));
        self.set_value("handoffs_per_min", get_rate(Counter::Handoffs) * 60.0);
        self.set_value("artifact_mib_per_s", get_rate(Counter::ArtifactBytes) / MIB);
        let handoff_count = summary.get_count(Counter::SchedulerHandoffs) as f64;
        let overhead_bytes = summary.get_count(Counter::SchedulerBytes) as f64;
        let cpu_us = summary.sum_usage(Role::Scheduler, &workload.get_scored_range()).cpu_us as f64;
        self.set_value("scheduler_bytes_per_handoff", divide(overhead_bytes, handoff_count));
        self.set_value("scheduler_cpu_us_per_handoff", divide(cpu_us, handoff_count));
    }

    fn add_stampede_metrics(&mut self) {
        let (summary, count) = (self.summary, self.plan.stampedes.len());
        let jobs = (0..count).map(|index| summary.get_histogram(Scope::Stampede(index), Quantity::FirstResult));
        let calls = (0..count).map(|index| summary.get_histogram(Scope::ResidentsInStampede(index), Quantity::Call));
        let success_shares = (0..count).filter_map(|index| {
            let get_share = |quantity| summary.get_histogram(Scope::Stampede(index), quantity).get_success_share();
            Some(get_share(Quantity::FirstResult)? * get_share(Quantity::Artifact).unwrap_or(1.0))
        });
        let growths_mib = summary.stampede_growth_bytes.iter().map(|&bytes| bytes as f64 / MIB);
        self.set_value("stampede_first_result_p99", find_worst(jobs.filter_map(get_p99_ms), count, f64::max));
        for (suffix, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            let ends = (0..count).map(|index| summary.get_histogram(Scope::Stampede(index), Quantity::TransferEnd));
            let worst_ms = ends.filter_map(|histogram| histogram.get_quantile_ms(quantile)).reduce(f64::max);
            self.set_value(format!("stampede_transfer_end_{suffix}"), worst_ms);
        }
        self.set_value("stampede_success", find_worst(success_shares, count, f64::min));
        self.set_value("stampede_memory_mib", find_worst(growths_mib, count, f64::max));
        self.set_value("resident_call_p99", get_p99_ms(summary.get_histogram(Scope::Residents, Quantity::Call)));
        self.set_value("resident_call_in_stampede_p99", find_worst(calls.filter_map(get_p99_ms), count, f64::max));
    }

    fn add_class_metrics(&mut self) {
        let (classes, summary) = (self.plan.workload.classes.iter().enumerate(), self.summary);
        let Some((index, _)) = classes.max_by_key(|(_, class)| class.weight) else { return };
        let scope = Scope::Class(index);
        self.set_value("class_all_ready_p99", get_p99_ms(summary.get_histogram(scope, Quantity::AllReady)));
        self.set_value("class_artifact_slowdown_p99", summary.breakdown.summarize_artifacts(scope).slowdown_p99.0);
    }

    fn add_transfer_metrics(&mut self) {
        let (plan, summary) = (self.plan, self.summary);
        let artifacts = summary.breakdown.summarize_artifacts(Scope::Base);
        self.set_value("artifact_slowdown_p50", artifacts.slowdown_p50.0);
        self.set_value("artifact_slowdown_p99", artifacts.slowdown_p99.0);
        let stampedes = (0..plan.stampedes.len()).map(|index| StampedeRun::new(plan, summary, index));
        let find_highest =
            |get_value: &dyn Fn(StampedeRun) -> Option<f64>| stampedes.clone().filter_map(get_value).reduce(f64::max);
        for (suffix, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
            let ratio =
                find_highest(&|stampede| Some(stampede.collect_copy_ratios()?.get_quantile_ms(quantile)? / 1e3));
            self.set_value(format!("stampede_copy_ratio_{suffix}"), ratio);
        }
        self.set_value("stampede_shard_copies", find_highest(&|stampede| stampede.count_shard_copies()));
        self.set_value("stampede_uplink_copies", find_highest(&|stampede| stampede.count_uplink_copies()));
        self.set_value(
            "stampede_link_use",
            stampedes.filter_map(|stampede| stampede.measure_link_use()).reduce(f64::min),
        );
    }

    fn add_link_metrics(&mut self) {
        let counters =
            [Counter::LinkBytes, Counter::LinkPackets, Counter::LinkDroppedPackets, Counter::LinkLatePackets];
        let [bytes, sent, dropped, late] = counters.map(|counter| self.summary.get_count(counter) as f64);
        self.set_value("link_mib", (sent > 0.0).then_some(bytes / MIB));
        self.set_value("link_drop_share", divide(dropped, sent + dropped));
        self.set_value("link_late_share", divide(late, sent));
    }

    fn add_probe_metrics(&mut self) {
        let (mut goodput_ratios, mut extra_bytes) = (Vec::new(), Vec::new());
        for probe in &self.summary.probes {
            match *probe {
                Probe::Goodput { tercet_bytes_per_s, plain_tcp_bytes_per_s } => {
                    goodput_ratios.extend(divide(tercet_bytes_per_s, plain_tcp_bytes_per_s));
                }
                Probe::Volume { small_job_bytes, large_job_bytes } => {
                    extra_bytes.push(large_job_bytes as f64 - small_job_bytes as f64);
                }
            }
        }
        let [bulk_count, volume_count] = [ProbeKind::CallsBesideBulk, ProbeKind::VolumePair]
            .map(|kind| self.plan.probes.iter().filter(|probe| probe.spec.kind == kind).count());
        self.set_value("bulk_vs_plain_tcp", find_worst(goodput_ratios, bulk_count, f64::min));
        self.set_value("scheduler_volume_extra_bytes", find_worst(extra_bytes, volume_count, f64::max));
        self.set_value("beside_bulk_call_p99", get_p99_ms(self.summary.get_histogram(Scope::Probe, Quantity::Call)));
    }

    fn add_fault_metrics(&mut self) {
        let [before, after] = [Scope::BeforeGiverKill, Scope::AfterGiverKill]
            .map(|scope| self.summary.get_histogram(scope, Quantity::Call));
        self.set_value("survivor_call_success", after.get_success_share());
        self.set_value("survivor_latency_ratio", divide(after.get_quantile_ms(0.5), before.get_quantile_ms(0.5)));
        let failed_job_count = self.summary.get_count(Counter::FailedJobs) as f64;
        self.set_value("failed_jobs", self.plan.workload.reissue.as_ref().map(|_| failed_job_count));
        self.set_value("reissued_jobs", self.summary.get_count(Counter::ReissuedJobs) as f64);
        let resumed_count = self.summary.get_count(Counter::ResumedArtifacts) as f64;
        self.set_value("min_resumed_artifacts", self.plan.workload.artifacts.resumable.then_some(resumed_count));
        self.set_value("broken_references", self.summary.get_count(Counter::BrokenReferences) as f64);
        for (name, quantity) in [("affected_all_ready_p99", Quantity::AllReady), ("affected_call_p99", Quantity::Call)]
        {
            self.set_value(name, get_p99_ms(self.summary.get_histogram(Scope::Affected, quantity)));
        }
        let limits = JobLimits {
            all_ready_p99_ms: self.get_limit("all_ready_p99").unwrap_or(f64::INFINITY),
            success_share: self.get_limit("handoff_success").unwrap_or(1.0),
        };
        self.recoveries = measure_recoveries(self.plan, self.summary, limits);
        self.set_value("recovery_s", self.recoveries.values().copied().reduce(f64::max));
    }

    fn add_usage_metrics(&mut self) {
        let (plan, summary) = (self.plan, self.summary);
        let (workload, whole_run) = (&plan.workload, Duration::ZERO..plan.workload.get_end_time());
        let get_peak_mib = |role, period: &_| {
            Some(summary.sum_usage(role, period).max_memory_bytes as f64 / MIB).filter(|&mib| mib > 0.0)
        };
        let get_quarter = |index: f64| {
            let [start, end] =
                [index, index + 1.0].map(|index| workload.to_run_time(workload.duration_s * index / 4.0));
            start..end
        };
        for role in Role::ALL {
            let cpu_s = summary.sum_usage(role, &workload.get_scored_range()).cpu_us as f64 / 1e6;
            let total = summary.sum_usage(role, &whole_run);
            self.set_value(format!("{role}_cores"), cpu_s / workload.duration_s);
            self.set_value(format!("{role}_memory_mib"), get_peak_mib(role, &whole_run));
            self.set_value(format!("{role}_resident_mib"), total.max_resident_bytes as f64 / MIB);
            self.set_value(format!("{role}_dropped_datagrams"), total.dropped_datagrams as f64);
        }
        let measure_growth =
            |role| divide(get_peak_mib(role, &get_quarter(3.0)), get_peak_mib(role, &get_quarter(1.0)));
        let growth_ratios = Role::ALL.into_iter().filter_map(measure_growth);
        self.set_value("memory_growth_ratio", find_worst(growth_ratios, Role::ALL.len(), f64::max));
        let peer_counts = summary.list_usage(Role::Worker, &whole_run).map(|(_, usage)| usage.peer_count as f64);
        let worker_count = count_nodes(plan, Role::Worker);
        self.set_value("worker_connections_mean", divide(peer_counts.reduce(f64::max), worker_count));
    }

    fn set_value(&mut self, name: impl Into<String>, value: impl Into<Option<f64>>) {
        self.values.extend(value.into().map(|value| (name.into(), value)));
    }
}

/// Returns the number of nodes that have `role`, extra nodes included.
pub fn count_nodes(plan: &Plan, role: Role) -> f64 {
    (0..plan.get_node_count()).filter(|&node| plan.get_role(node) == role).count() as f64
}

fn get_p99_ms(histogram: &Histogram) -> Option<f64> {
    histogram.get_quantile_ms(0.99)
}

/// Returns the worst of `values`, or `None` if there are fewer than `expected_count`.
fn find_worst(
    values: impl IntoIterator<Item = f64>,
    expected_count: usize,
    select_worse: fn(f64, f64) -> f64,
) -> Option<f64> {
    let values = Vec::from_iter(values);
    values.iter().copied().reduce(select_worse).filter(|_| values.len() >= expected_count)
}

fn divide(dividend: impl Into<Option<f64>>, divisor: impl Into<Option<f64>>) -> Option<f64> {
    Some(dividend.into()? / divisor.into().filter(|&divisor| divisor > 0.0 && divisor.is_finite())?)
}
