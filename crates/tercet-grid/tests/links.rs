//! Runs stampedes of plain TCP downloads through `[[link]]` tables, and compares their times with the links' rates.
//!
//! The assertions are lower bounds on time and exact bounds on bytes, so a busy machine cannot fail them.

use std::{fs, process::Command};

use serde_json::Value;

const SMOKE_WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
/// Four workers each download 1 MB.
const SMALL_STAMPEDE: [&str; 10] = [
    "warmup_s=0",
    "duration_s=1",
    "drain_s=60",
    "scale.one_machine.workers=4",
    "scale.one_machine.calls_per_s=0",
    "scale.one_machine.artifacts_per_s=0",
    "scale.one_machine.handoffs_per_min=0",
    "stampede=[{ at_s = 0, shard = 'fresh:hot', recipients = 4, residents = 1, window_ms = 0, givers = 1, \
     objects = 1, giver_calls = 0, read_bytes = { fixed = 1000000 }, hold_s = 0 }]",
    "fault=[]",
    "pass={}",
];

/// Returns a function that looks up the metrics of the stampede with the `[[link]]` tables `links`.
fn run_stampede(links: &str) -> impl Fn(&str) -> f64 {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tercet-grid"));
    command.args(["run", SMOKE_WORKLOAD, "--plain-sockets", "--output"]).arg(directory.path());
    command.args(SMALL_STAMPEDE.iter().flat_map(|entry| ["--set", entry])).arg(format!("--set=link=[{links}]"));
    let output = command.output().unwrap();
    let report = fs::read(directory.path().join("report.json")).unwrap_or_else(|_| panic!("no report: {output:?}"));
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["metrics"]["stampede_success"], 1.0, "{output:?}");
    move |name| report["metrics"][name].as_f64().unwrap_or_else(|| panic!("`{name}` was not measured"))
}

#[test]
#[ignore = "needs a network namespace"]
fn link_limits_the_sender() {
    let get_metric = run_stampede("{ target = 'hot', mbit_per_s = 16, queue_ms = 50 }");
    assert!(get_metric("stampede_transfer_end_max") > 2000.0);
    assert!(get_metric("link_mib") > 3.8);
}

#[test]
#[ignore = "needs a network namespace"]
fn link_limits_the_receiver_and_drops_what_exceeds_its_queue() {
    let get_metric = run_stampede("{ target = 'workers', mbit_per_s = 8, queue_ms = 5 }");
    assert!(get_metric("stampede_transfer_end_p50") > 1000.0);
    assert!(get_metric("link_drop_share") > 0.0);
}

#[test]
#[ignore = "needs a network namespace"]
fn rack_shares_its_uplink() {
    let get_metric = run_stampede("{ target = 'workers', group_size = 100, mbit_per_s = 16, queue_ms = 50 }");
    assert!(get_metric("stampede_transfer_end_max") > 2000.0);
}

#[test]
#[ignore = "needs a network namespace"]
fn traffic_within_a_rack_bypasses_its_uplink() {
    let get_metric =
        run_stampede("{ target = 'any', group_size = 100, mbit_per_s = 0.001, queue_ms = 1, delay_ms = 1e5 }");
    assert!(get_metric("round_trip_p99") < 1e5);
}

#[test]
#[ignore = "needs a network namespace and /dev/net/tun"]
fn round_trip_includes_the_delays_of_both_links_and_the_uplink() {
    let get_metric = run_stampede(
        "{ target = 'any', mbit_per_s = 1000, queue_ms = 50, delay_ms = 5 }, \
         { target = 'workers', group_size = 2, mbit_per_s = 1000, queue_ms = 50, delay_ms = 10 }",
    );
    assert!(get_metric("round_trip_p99") >= 40.0);
    assert!(get_metric("stampede_first_result_p99") >= 60.0);
}
