//! Reduces one machine's logs to the small files that the report needs.

use std::{collections::BTreeSet, fs, path::Path, time::Duration};

use anyhow::{Context, Result};
use itertools::Itertools;
use rayon::prelude::*;

use super::{
    breakdown::Hardware,
    exposure::Exposure,
    failures::Failures,
    process::score_process,
    score::Scorer,
    summary::{Counter, Quantity, Scope, Summary},
};
use crate::{
    fault::{Cause, LinkCounters, read_fault_log},
    launch::{read_machine_record, read_machine_samples, read_samples},
    layout::{COMPACT_HISTORY_FILE, HISTORY_DIRECTORY, NODE_LOG_FILE, SUMMARY_DIRECTORY, SUMMARY_FILE},
    measure,
    plan::{Manifest, Plan},
};

/// The precision of a fleet's one-second histograms, which dominate the size of a summary: at most 25% too high.
const FLEET_CHART_BITS: u32 = 3;

/// Writes `summary/` in the output `directory` of this machine, from the logs in that directory. Returns the violations
/// that its measurements and its nodes' exits show.
pub fn summarize_machine(directory: &Path) -> Result<Vec<String>> {
    let plan = Plan::load(directory)?;
    let mut summary = create_summary(&plan, directory)?;
    let summary_directory = directory.join(SUMMARY_DIRECTORY);
    fs::create_dir_all(&summary_directory).with_context(|| format!("cannot create {summary_directory:?}"))?;
    if plan.is_fleet() {
        shrink_summary(&plan, &mut summary);
        if plan.has_nodes(plan.machine_index) {
            let compact_path = summary_directory.join(COMPACT_HISTORY_FILE);
            let options = create_check_options(&plan)?;
            tercet_check::compact_directory(&directory.join(HISTORY_DIRECTORY), &compact_path, &options)?;
        }
        if plan.machine_index == 0 {
            Manifest::load(directory)?.save(&summary_directory)?;
        }
    }
    summary.save(&summary_directory.join(SUMMARY_FILE), &plan)?;
    Ok(summary.violations)
}

pub fn create_check_options(plan: &Plan) -> Result<tercet_check::Options> {
    Ok(tercet_check::Options {
        handoff_timeout: plan.workload.override_config(tercet::Config::default())?.handoff_timeout,
        shared_clock: !plan.is_fleet(),
        // A fleet can suffer faults that the workload does not declare.
        fault_free: !plan.is_fleet() && plan.faults.is_empty() && plan.workload.recipients.is_empty(),
        ..tercet_check::Options::default()
    })
}

fn create_summary(plan: &Plan, directory: &Path) -> Result<Summary> {
    let (machine, faults) = (read_machine_record(directory)?, read_fault_log(directory)?);
    let median_us = machine.round_trips_us.iter().sorted().nth(machine.round_trips_us.len() / 2);
    let round_trip = median_us.map_or(Duration::ZERO, |&micros| Duration::from_micros(micros.into()));
    let hardware = Hardware { round_trip, core_rate: machine.core_rate };
    let mut summary = score_logs(&Exposure::new(plan, &faults)?, hardware, directory)?;
    summary.process_count = machine.process_count;
    let (process_samples, machine_samples) = (read_samples(directory)?, read_machine_samples(directory)?);
    summary.add_samples(plan, &process_samples);
    summary.breakdown.add_process_samples(plan, &process_samples);
    summary.breakdown.add_machine_times(plan, &machine_samples);
    summary.breakdown.add_link_samples(plan, &machine_samples);
    summary.breakdown.core_rates.extend(machine.core_rate.map(|rate| (plan.machine_index, rate)));
    for &duration_us in &machine.round_trips_us {
        let round_trip = Duration::from_micros(duration_us.into());
        summary.record_latency(Scope::Base, Quantity::RoundTrip, Some(round_trip));
    }
    for (&index, &count) in &machine.fault_effect_counts {
        summary.add_count(Counter::FaultEffects(index), count);
    }
    let LinkCounters { sent_bytes, sent_packets, dropped_packets, late_packets } = machine.link_counters;
    summary.add_count(Counter::LinkBytes, sent_bytes);
    summary.add_count(Counter::LinkPackets, sent_packets);
    summary.add_count(Counter::LinkDroppedPackets, dropped_packets);
    summary.add_count(Counter::LinkLatePackets, late_packets);
    summary.failures = Failures::read(plan, &directory.join(NODE_LOG_FILE), &machine.kernel_errors)?;
    if !machine.completed {
        summary.void_reasons.push(format!("machine {} stopped before the end of the run", plan.machine_index));
    }
    if let Some(path) = machine.find_truncated_log(directory) {
        summary.void_reasons.push(format!("{path:?} of machine {} has lost data since the run", plan.machine_index));
    }
    for fault in &faults {
        if let Cause::UnexpectedExit(description) = &fault.cause {
            summary.violations.push(format!("unexpected exit of nodes {:?}: {description}", fault.nodes));
        }
    }
    Ok(summary)
}

fn score_logs(exposure: &Exposure, hardware: Hardware, directory: &Path) -> Result<Summary> {
    let paths = measure::list_logs(directory)?;
    let score_log = |path: &Path| {
        let mut scorer = Scorer::new(exposure, hardware);
        let finished_node = score_process(&mut scorer, measure::read_log(path)?)?;
        anyhow::Ok((scorer.summary, BTreeSet::from_iter(finished_node)))
    };
    let (mut summary, finished_nodes) = paths
        .par_iter()
        .map(|path| score_log(path).with_context(|| format!("cannot score {path:?}")))
        .try_reduce(Default::default, |mut left, mut right| {
            left.1.append(&mut right.1);
            Ok((left.0.merge(right.0), left.1))
        })?;
    let mut incomplete_nodes = exposure.plan.get_local_nodes();
    incomplete_nodes.retain(|&node| !finished_nodes.contains(&node) && !exposure.is_down_at_end(node));
    if let Some(first_node) = incomplete_nodes.first() {
        let count = incomplete_nodes.len();
        summary
            .void_reasons
            .push(format!("the measurements of {count} nodes, such as node {first_node}, are incomplete"));
    }
    Ok(summary)
}

/// Removes detail that no limit or table needs.
fn shrink_summary(plan: &Plan, summary: &mut Summary) {
    if !plan.workload.pass.contains_key("reclaim_s") {
        summary.objects.clear();
    }
    summary.breakdown.shrink_slowest(plan);
    for ((scope, _), histogram) in &mut summary.histograms {
        if matches!(scope, Scope::Second(_)) {
            histogram.reduce_precision(FLEET_CHART_BITS);
        }
    }
}
