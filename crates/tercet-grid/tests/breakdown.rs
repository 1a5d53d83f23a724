//! Delays one phase of real processes, and looks for the delay in the report.

use std::{fs, process::Command};

use serde_json::Value;

const SMOKE_WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
const TINY_GRID: [&str; 8] = [
    "scale.one_machine={ seed = 1, workers = 4, shards = 2, schedulers = 1, \
     handoffs_per_min = 1500, calls_per_s = 20, artifacts_per_s = 5 }",
    "duration_s=4",
    "drain_s=120",
    "jobs.fresh_object_share=0",
    "jobs.duration_s={ fixed = 0.5 }",
    "artifacts.bytes={ fixed = 300000 }",
    "fault=[]",
    "pass={}",
];

/// Runs the tiny grid, and returns the breakdown of `scope`.
fn run_grid(options: &[&str], scope: &str) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tercet-grid"));
    command.args(["run", SMOKE_WORKLOAD, "--output"]).arg(directory.path());
    let output = command.args(TINY_GRID.iter().flat_map(|entry| ["--set", entry])).args(options).output().unwrap();
    let report = fs::read(directory.path().join("report.json")).unwrap_or_else(|_| panic!("no report: {output:?}"));
    let report: Value = serde_json::from_slice(&report).unwrap();
    let markdown = fs::read_to_string(directory.path().join("report.md")).unwrap();
    assert!(markdown.contains(&format!("## Where the time goes: {scope}")), "{markdown}");
    report["breakdowns"].as_array().unwrap().iter().find(|breakdown| breakdown["scope"] == scope).unwrap().clone()
}

/// Returns the name and the mean milliseconds of each phase of `subject`.
fn list_phases<'a>(breakdown: &'a Value, subject: &str) -> Vec<(&'a str, f64)> {
    let rows = breakdown["phases"].as_array().unwrap().iter().filter(|row| row["subject"] == subject);
    rows.filter_map(|row| Some((row["phase"].as_str()?, row["mean_ms"].as_f64()?))).collect()
}

/// Asserts that `expected_phase` took at least `min_mean_ms`, and `other_phase` less than half as long.
///
/// A busy machine lengthens most phases, so `other_phase` is one that waits for no queue.
fn assert_phase_delayed(breakdown: &Value, subject: &str, [expected_phase, other_phase]: [&str; 2], min_mean_ms: f64) {
    let phases = list_phases(breakdown, subject);
    let get_mean_ms = |name| phases.iter().find(|(phase, _)| *phase == name).map_or(0.0, |&(_, mean_ms)| mean_ms);
    let delayed_ms = get_mean_ms(expected_phase);
    assert!(delayed_ms >= min_mean_ms && get_mean_ms(other_phase) < delayed_ms / 2.0, "{phases:?}");
}

#[test]
fn pause_of_a_role_appears_in_its_phase() {
    for (target, expected_phase) in [("schedulers", "lateness"), ("workers", "delivery")] {
        let fault = format!("fault=[{{ at_s = 1, kind = 'pause', target = '{target}', share = 1, length_s = 2.5 }}]");
        let breakdown = run_grid(&["--set", &fault], "affected");
        assert_phase_delayed(&breakdown, "job", [expected_phase, "preparation"], 400.0);
    }
}

#[test]
fn pause_of_the_hosts_appears_as_their_queue_and_not_as_a_fence() {
    // Only a datagram has a time of arrival, so no call may use TCP.
    let options = [
        "--set=fault=[{ at_s = 1, kind = 'pause', target = 'shards', length_s = 2.5 }]",
        "--set=scale.one_machine.artifacts_per_s=0",
        "--set=calls.request_bytes={ fixed = 50 }",
        "--set=calls.reply_bytes={ fixed = 50 }",
        "--set=jobs.giver_calls={ fixed = 0 }",
    ];
    assert_phase_delayed(&run_grid(&options, "affected"), "job", ["host_queue", "fence"], 200.0);
}

#[test]
fn slow_reader_appears_in_its_phase_and_not_as_the_source() {
    let recipients = "recipients=[{ share = 1, behavior = 'slow_reader', bytes_per_s = { fixed = 100000 } }]";
    // A download takes 3 s, and fails unless it ends within the load.
    let breakdown = run_grid(&["--set", recipients, "--set=duration_s=12"], "affected");
    assert_phase_delayed(&breakdown, "download", ["reader", "source"], 2000.0);
}

#[test]
fn baselines_report_their_phases_and_the_shares_of_time() {
    for baseline in ["--plain-sockets", "--grpc"] {
        let breakdown = run_grid(&[baseline], "base");
        for (subject, expected_phases) in [
            ("job", &["lateness", "delivery", "network", "handler", "reply"][..]),
            ("download", &["reader", "transfer"]),
            ("upload", &["source", "transfer"]),
        ] {
            let phases: Vec<_> = list_phases(&breakdown, subject).into_iter().map(|(phase, _)| phase).collect();
            assert!(expected_phases.iter().all(|phase| phases.contains(phase)), "{baseline} {subject}: {phases:?}");
        }
        let machine = breakdown["time_shares"].as_array().unwrap().last().unwrap();
        assert!(machine["group"] == "machines" && machine["used_cores"].as_f64() > Some(0.0), "{machine}");
    }
}
