//! A few seeds of each cluster scenario. `docs/testing.md` describes how to run more.

use std::sync::Arc;
use std::time::Duration;

use tercet_sim::{Bottleneck, Plan, Scale, Scenario};

fn generate_plan(scenario: Scenario, seed: u64, worker_count: usize, seconds: u64) -> Plan {
    Plan::generate(scenario, seed, Scale { worker_count, duration: Duration::from_secs(seconds), rate_factor: 1 })
}

#[track_caller]
fn assert_run_passes(plan: Plan, expected_counters: &[&str]) {
    let coverage = tercet_sim::run_cluster(plan).unwrap_or_else(|failure| panic!("{failure}"));
    for &name in expected_counters {
        assert!(coverage.get(name).is_some_and(|&count| count > 0), "the run did not reach {name:?}: {coverage:#?}");
    }
}

#[test]
fn slow_hung_greedy_and_dead_workers_do_not_delay_healthy_ones() {
    let plan = generate_plan(Scenario::Isolation, 1, 120, 6);
    assert_run_passes(plan, &["connections evicted", "Transfer: must succeed", "calls unknown"]);
}

#[test]
fn faults_affect_only_the_operations_of_their_nodes() {
    let plan = generate_plan(Scenario::Faults, 0, 200, 10);
    assert_run_passes(plan, &["fault: Kill", "fault: Pause", "gifts failed", "handshakes resumed", "order races"]);
}

#[test]
fn references_to_persistent_objects_survive_restarts() {
    let run_seed = |seed| tercet_sim::run_cluster(generate_plan(Scenario::Restarts, seed, 4, 10));
    let report = tercet_sim::run_seeds(0..3, 2, 1, run_seed);
    assert_eq!(report.failures, [].into());
    for name in ["references that must survive", "steps on restoring references", "revocations", "fault: PowerLoss"] {
        assert!(report.coverage.get(name).is_some_and(|&count| count > 0), "no seed reached {name:?}");
    }
}

/// These seeds have no other fault.
#[test]
fn planned_restarts_fail_no_operation() {
    let run_seed = |index| tercet_sim::run_cluster(generate_plan(Scenario::Restarts, [5, 25][index as usize], 4, 6));
    let report = tercet_sim::run_seeds(0..2, 2, 1, run_seed);
    assert_eq!(report.failures, [].into());
    for name in ["operations that no restart may fail", "planned restarts: records taken"] {
        assert!(report.coverage.get(name).is_some_and(|&count| count > 0), "no seed reached {name:?}");
    }
}

#[test]
fn overloaded_host_keeps_its_goodput() {
    assert_run_passes(generate_plan(Scenario::Overload, 1, 20, 4), &["calls not executed", "Call: must succeed"]);
}

/// Downloads, uploads and both, behind queues of 5 to 100 ms.
#[test]
fn stampede_fills_the_link_without_a_collapse() {
    std::thread::scope(|scope| {
        for seed in (0..12).chain([14]) {
            scope.spawn(move || {
                assert_run_passes(generate_plan(Scenario::Stampede, seed, 500, 4), &["link bytes sent"])
            });
        }
    });
}

/// This seed once showed K18 (`journal/bugs/transfer-scheduler/two-way-stampede.md`).
#[test]
fn stampede_in_both_directions_keeps_the_link_busy() {
    assert_run_passes(generate_plan(Scenario::Stampede, 81_467, 200, 20), &["link bytes sent"]);
}

/// K18. The queue is shorter than those of the scenario, so that the failure does not depend on the seed.
#[test]
#[should_panic(expected = "collapse: the transfers took")]
fn stampede_in_both_directions_fills_a_link_with_a_short_queue() {
    let bottleneck =
        Bottleneck { mbit_per_s: 500, max_wait: Duration::from_millis(3), foreign_delay: [Duration::ZERO; 2] };
    assert_run_passes(generate_plan(Scenario::Stampede, 2, 100, 1).with_bottleneck(bottleneck), &["link bytes sent"]);
}

#[test]
fn stampede_keeps_its_rate_under_a_delay_that_it_does_not_cause() {
    let foreign_delay = [1, 8].map(Duration::from_millis);
    let bottleneck = Bottleneck { mbit_per_s: 500, max_wait: Duration::from_millis(100), foreign_delay };
    for seed in 0..2 {
        let plan = generate_plan(Scenario::Stampede, seed, 300, 3).with_bottleneck(bottleneck);
        assert_run_passes(plan, &["link bytes sent"]);
    }
}

#[test]
fn seed_reproduces_its_recording() {
    let plan = Arc::new(generate_plan(Scenario::Faults, 1, 20, 10));
    assert!(tercet_sim::simulate_plan(&plan) == tercet_sim::simulate_plan(&plan), "two recordings differ");
}

/// A wormhole of another partition is queued while a paused host reads an older datagram.
#[test]
fn call_in_a_wormhole_keeps_its_deadline_at_a_paused_host() {
    assert_run_passes(generate_plan(Scenario::Faults, 151, 200, 20), &["fault: Pause"]);
}
