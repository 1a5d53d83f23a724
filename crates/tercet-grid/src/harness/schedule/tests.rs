use std::{collections::HashSet, ops::Range};

use super::*;
use crate::plan::{Plan, tests::plan_smoke};

fn draw_all_assignments(plan: &Plan) -> Vec<Assignment> {
    plan.schedulers.clone().flat_map(|scheduler| draw_assignments(plan, scheduler)).collect()
}

/// Returns the handoffs, calls and artifacts a second that the schedule offers during `period_s` of run time.
fn measure_rates(plan: &Plan, period_s: Range<f64>) -> [f64; 3] {
    let (rates, mut totals) = (WorkRates::compute(plan), [0.0; 3]);
    let mut add_count = |index: usize, time: Duration, count: f64| {
        if period_s.contains(&time.as_secs_f64()) {
            totals[index] += count;
        }
    };
    for assignment in draw_all_assignments(plan) {
        let start = assignment.job.start();
        add_count(0, start, assignment.handoffs.len() as f64);
        for work in rates.draw_work(&plan.workload, assignment.job, assignment.count_used_references()) {
            match work.operation {
                Operation::Burst { call_count } => add_count(1, start + work.offset, call_count.into()),
                Operation::Transfer(_) => add_count(2, start + work.offset, 1.0),
            }
        }
    }
    totals.map(|total| total / (period_s.end - period_s.start))
}

fn assert_rates(actual: [f64; 3], expected: [f64; 3]) {
    let is_close = actual.iter().zip(expected).all(|(actual, expected)| (actual / expected - 1.0).abs() < 0.07);
    assert!(is_close, "the rates are {actual:?}; expected {expected:?}");
}

#[test]
fn the_schedule_offers_the_base_rates_and_then_those_of_a_step() {
    let plan = plan_smoke(&[
        "duration_s=100",
        "scale.one_machine.handoffs_per_min=30000",
        "scale.one_machine.artifacts_per_s=100",
        "step=[{ at_s = 50, handoff_factor = 2, call_factor = 3 }]",
    ]);
    assert_rates(measure_rates(&plan, 1.0..51.0), [500.0, 2000.0, 100.0]);
    assert_rates(measure_rates(&plan, 51.0..101.0), [1000.0, 6000.0, 100.0]);
}

#[test]
fn bursts_multiply_the_rates() {
    let plan = plan_smoke(&[
        "duration_s=100",
        "scale.one_machine.artifacts_per_s=100",
        "bursts={ mean_gap_s = 0.01, length_s = { fixed = 20 }, handoff_factor = { fixed = 4 }, call_factor = { fixed = 2 } }",
    ]);
    assert_rates(measure_rates(&plan, 1.0..101.0), [200.0, 4000.0, 100.0]);
}

#[test]
fn assignments_follow_from_the_seed() {
    let assignments = draw_all_assignments(&plan_smoke(&[]));
    assert_eq!(assignments, draw_all_assignments(&plan_smoke(&[])));
    assert_ne!(assignments, draw_all_assignments(&plan_smoke(&["scale.one_machine.seed=2"])));
}

#[test]
fn a_job_uploads_only_to_its_outputs() {
    let plan = plan_smoke(&["scale.one_machine.artifacts_per_s=50"]);
    let (rates, mut output_count) = (WorkRates::compute(&plan), 0);
    for assignment in draw_all_assignments(&plan) {
        let (job, reference_count) = (assignment.job, assignment.count_used_references());
        let mut expected = vec![false; reference_count];
        for work in rates.draw_work(&plan.workload, job, reference_count) {
            if let Operation::Transfer(Transfer { is_upload: true, .. }) = work.operation {
                expected[work.reference_index] = true;
                output_count += 1;
            }
        }
        assert_eq!(rates.find_outputs(&plan.workload, job, reference_count), expected);
    }
    assert!(output_count > 100, "only {output_count} uploads were checked");
}

#[test]
fn a_stampede_reaches_each_recipient_once_within_its_window() {
    let plan = plan_smoke(&[concat!(
        "stampede=[{ at_s = 2, shard = 'fresh:hot', recipients = 20, window_ms = 100, givers = 2, objects = 1, ",
        "giver_calls = 1, read_bytes = { fixed = 0 }, hold_s = 1 }]"
    )]);
    let mut gifts = draw_all_assignments(&plan);
    gifts.retain(|assignment| assignment.job.class == Class::Stampede(0));
    assert_eq!((gifts.len(), gifts.iter().map(|gift| gift.worker).collect::<HashSet<_>>().len()), (20, 20));
    assert!(gifts.iter().all(|gift| (3_000_000..3_100_000).contains(&gift.job.start_us)));
    assert!(draw_assignments(&plan, 0).is_sorted_by_key(|assignment| assignment.job.start_us));
}

#[test]
fn a_stampede_job_has_a_transfer_for_each_nonzero_size() {
    for (sizes, expected) in [
        ("read_bytes = { fixed = 0 }", vec![]),
        ("read_bytes = { fixed = 0 }, write_bytes = { fixed = 7 }", vec![(true, 7)]),
        ("read_bytes = { fixed = 5 }, write_bytes = { fixed = 7 }", vec![(false, 5), (true, 7)]),
    ] {
        let plan = plan_smoke(&[&format!(
            "stampede=[{{ at_s = 2, shard = 'fresh:hot', recipients = 1, window_ms = 1, givers = 1, objects = 1, \
             giver_calls = 0, hold_s = 1, {sizes} }}]"
        )]);
        let assignments = draw_all_assignments(&plan);
        let job = assignments.iter().find(|assignment| assignment.job.class == Class::Stampede(0)).unwrap().job;
        let transfers = job.activity.list_transfers().map(|transfer| (transfer.is_upload, transfer.byte_count));
        assert_eq!(transfers.collect::<Vec<_>>(), expected);
    }
}
