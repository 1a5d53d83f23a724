//! Runs the optional tables of a workload on a tiny grid, and looks for their effects in the history and the report.

use std::{collections::HashSet, fs, process::Command};

use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tercet-grid");
const SMOKE_WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
/// The load has a fixed schedule, so on a busy machine it queues. No timeout may end before those queues do.
const TINY_GRID: [&str; 13] = [
    "duration_s=4",
    "drain_s=240",
    "scale.one_machine.workers=6",
    "scale.one_machine.shards=2",
    "scale.one_machine.calls_per_s=100",
    "artifacts.bytes={ uniform = [0, 300000] }",
    "artifacts.stall_deadline_s=120",
    "calls.deadline_s=120",
    "node.call_timeout=120s",
    "node.handoff_timeout=60s",
    "node.certificate_ttl=120s",
    "fault=[]",
    "pass={}",
];
/// For runs that end only once the references of a dead process have expired.
const SHORT_LIFETIMES: [&str; 3] = ["node.handoff_timeout=15s", "node.certificate_ttl=16s", "node.lease_duration=20s"];

struct Run {
    report: Value,
    events: Vec<Value>,
}

impl Run {
    /// Runs the tiny grid with `overrides`, and asserts that every promise held and that no unaffected operation failed.
    fn execute(overrides: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["run", SMOKE_WORKLOAD, "--output"]).arg(directory.path());
        let output =
            command.args(TINY_GRID.iter().chain(overrides).flat_map(|entry| ["--set", entry])).output().unwrap();
        let report = fs::read(directory.path().join("report.json")).unwrap_or_else(|_| panic!("no report: {output:?}"));
        let report: Value = serde_json::from_slice(&report).unwrap();
        assert_eq!(report["violations"], Value::Array(Vec::new()));
        for metric in ["handoff_success", "call_success", "artifact_success"] {
            let log = fs::read_to_string(directory.path().join("nodes.log")).unwrap();
            assert_eq!(report["metrics"][metric], 1.0, "{metric}; the nodes logged:\n{log}");
        }
        let history = Command::new(PROGRAM).arg("export-history").arg(directory.path()).output().unwrap().stdout;
        Self {
            report,
            events: serde_json::Deserializer::from_slice(&history).into_iter().map(Result::unwrap).collect(),
        }
    }

    fn execute_with_short_lifetimes(overrides: &[&str]) -> Self {
        Self::execute(&[&SHORT_LIFETIMES, overrides].concat())
    }

    fn list_events(&self, kind: &str) -> impl Iterator<Item = &Value> {
        self.events.iter().filter(move |event| event["event"] == kind)
    }

    fn get_metric(&self, name: &str) -> f64 {
        self.report["metrics"][name].as_f64().unwrap_or_else(|| panic!("`{name}` was not measured"))
    }
}

#[test]
fn recipients_fetch_blobs_beside_corrupt_peers() {
    let stampede = "{ shard = 'fresh:hot', recipients = 6, residents = 1, window_ms = 1000, givers = 1, objects = 1, \
        giver_calls = 1, hold_s = 1, read_mode = 'blob', blob = 'compiler', read_bytes = { fixed = 3000001 }, at_s = ";
    let run = Run::execute(&[
        &format!("stampede=[{stampede}0 }}, {stampede}2 }}]"),
        "recipients=[{ behavior = 'corrupt_ranges', share = 0.3 }]",
    ]);
    assert_eq!(run.get_metric("stampede_success"), 1.0);
}

#[test]
fn jobs_succeed_between_known_pairs_and_with_declared_lengths() {
    let run =
        Run::execute(&["jobs.known_pair_share=1", "node.session_linger=200ms", "artifacts.known_length_share=0.5"]);
    assert!(run.list_events("give").count() > 0);
}

#[test]
fn jobs_of_a_traffic_class_succeed_and_are_scored_apart() {
    let run = Run::execute(&["class=[{ name = 'interactive', weight = 8, share = 0.5 }]"]);
    assert!(run.get_metric("class_all_ready_p99") > 0.0);
}

#[test]
fn misbehaving_workers_gain_no_reference_and_pin_no_object() {
    let behaviors = "slow_reader stop_reading delayed_redeem never_redeem crash pause replay wrong_recipient mutate \
                     half_open gift_flood ignore_replies";
    let parameters = "share = 0.05, delay_s = { fixed = 0.5 }, bytes_per_s = { fixed = 50000 }, rate_per_s = 10";
    let tables: Vec<_> = behaviors.split(' ').map(|name| format!("{{ behavior = '{name}', {parameters} }}")).collect();
    let recipients = format!("recipients=[{}]", tables.join(", "));
    let run = Run::execute_with_short_lifetimes(&["scale.one_machine.workers=20", &recipients]);

    let accepted: Vec<_> = run.list_events("present").map(|event| event["accepted"] == true).collect();
    assert!(accepted.len() >= 20 && !accepted.contains(&true), "{accepted:?}");
    // An abandoned certificate keeps its object until `certificate_ttl`.
    assert!((8.0..80.0).contains(&run.get_metric("reclaim_s")), "{}", run.get_metric("reclaim_s"));
}

#[test]
fn received_references_are_passed_on_to_workers_hosts_and_schedulers() {
    let run = Run::execute(&[concat!(
        "regift={ share = 0.5, hops = { uniform = [1, 3] }, wait_ms = { fixed = 0 }, calls_before = { fixed = 1 }, ",
        "large_predecessor_share = 0.1, large_predecessor_bytes = 100000, fork_share = 0.2, drop_after_share = 0.5, ",
        "next_holder = { other_worker = 1, existing_holder = 1, earlier_giver = 1, host = 1, self = 1 } }"
    )]);
    let mut receivers: Vec<_> = run.list_events("receive").map(|event| event["node"].to_string()).collect();
    receivers.sort();
    receivers.dedup();
    assert_eq!(run.report["process_count"], receivers.len());
    assert!(run.list_events("give").any(|event| event["node"] == event["recipient"]));
    assert_eq!(run.list_events("give").count(), run.list_events("settle").count());
}

#[test]
fn probes_measure_their_metrics() {
    let probes = ["volume_pair", "calls_beside_bulk"].map(|kind| {
        format!("{{ at_s = 1, kind = '{kind}', pairs = 1, call_gap_ms = 20, streams = 2, bytes = 2000000 }}")
    });
    let run = Run::execute(&[&format!("probe=[{}]", probes.join(", "))]);
    assert!(run.get_metric("scheduler_volume_extra_bytes") < 4096.0);
    assert!(run.get_metric("bulk_vs_plain_tcp") > 0.0 && run.get_metric("beside_bulk_call_p99") > 0.0);
}

#[test]
fn wide_jobs_arrive_whole() {
    let run = Run::execute(&["jobs.refs={ fixed = 50 }", "scale.one_machine.handoffs_per_min=10000"]);
    let gift_count = run.list_events("give").count();
    assert!(gift_count > 0 && gift_count.is_multiple_of(50), "gift_count={gift_count}");
    assert_eq!(run.list_events("settle").filter(|event| event["outcome"] == "confirmed").count(), gift_count);
}

#[test]
fn killed_shard_breaks_references_but_a_restarted_worker_does_not() {
    for (kind_and_target, has_broken_references) in [
        ("kind = 'kill_restart', target = 'shards'", true),
        ("kind = 'rolling_restart', target = 'workers', every_s = 0.1", false),
    ] {
        let fault = format!("fault=[{{ at_s = 1, {kind_and_target}, share = 0.5, length_s = 0.5 }}]");
        let run = Run::execute_with_short_lifetimes(&[&fault, "reissue={ attempts = 5, backoff_ms = 100 }"]);
        assert_eq!(run.get_metric("broken_references") > 0.0, has_broken_references, "{kind_and_target}");
        assert!(run.get_metric("reissued_jobs") > 0.0, "{kind_and_target}");
    }
}

#[test]
fn jobs_outlast_their_unknown_calls_only_on_persistent_objects() {
    let execute_crash = |share: &str| {
        Run::execute_with_short_lifetimes(&[
            share,
            "duration_s=6",
            "artifacts.resumable=true",
            "reissue={ attempts = 2, backoff_ms = 10 }",
            "jobs.duration_s={ fixed = 60 }",
            // No handoff is in progress at the kill, and the pause leaves calls unanswered.
            "step=[{ at_s = 0.5, handoff_factor = 0 }]",
            "fault=[{ at_s = 2, kind = 'pause', target = 'shards', length_s = 0.7 }, \
                    { at_s = 2.5, kind = 'kill_restart', target = 'shards', length_s = 0.5 }]",
        ])
    };
    let run = execute_crash("jobs.persistent_object_share=1");
    assert!(run.get_metric("min_unknown_calls") > 0.0);
    assert_eq!(["broken_references", "reissued_jobs"].map(|name| run.get_metric(name)), [0.0; 2]);
    let hosts: HashSet<_> = run.list_events("load").map(|event| &event["node"]).collect();
    assert_eq!(hosts.len(), 4, "expected two processes of each shard");

    let control = execute_crash("jobs.persistent_object_share=0");
    assert!(["broken_references", "reissued_jobs"].iter().all(|name| control.get_metric(name) > 0.0));
}
