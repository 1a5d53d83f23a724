//! The metrics and limits of artifacts, stampedes' transfers and blobs.

use super::*;
use crate::{
    measure::{ArtifactDetails, Phase, Recording},
    workload::{Baseline, ReadMode},
};

/// Workers have 1 MB/s, and the stampeded shard 2 MB/s.
const LINKS: &str = "link=[{ target = 'workers', mbit_per_s = 8, queue_ms = 5 }, \
                     { target = 'workers', mbit_per_s = 80, queue_ms = 5, group_size = 5 }, \
                     { target = 'hot', mbit_per_s = 16, queue_ms = 5 }]";

const STAMPEDE: &str = "stampede=[{ at_s = 1, shard = 'fresh:hot', recipients = 10, window_ms = 0, givers = 1, \
                        objects = 1, giver_calls = 0, read_bytes = { fixed = 1000000 }, hold_s = 1 }]";

fn create_stampede_plan(read_mode: ReadMode) -> Plan {
    let mut plan = create_plan(&["fault=[]", "scale.one_machine.workers=60", STAMPEDE, LINKS]);
    plan.stampedes[0].spec.read_mode = read_mode;
    plan
}

/// Returns a worker's log with one download that starts at run time 2 s.
fn create_download_log(
    class: Class,
    host: NodeIndex,
    bytes: u64,
    duration_ms: u64,
    progress_ms: Vec<u32>,
) -> Vec<Record> {
    let time = Duration::from_secs(2);
    let details = ArtifactDetails { is_upload: false, recording: Recording { progress_ms, ..Recording::default() } };
    vec![
        Record::Reference { start: ReferenceStart { class, host, givers: Vec::new() }, time },
        Record::Artifact { reference: 0, bytes, scheduled: time },
        Record::ArtifactDetails { artifact: 0, details },
        Record::ArtifactEnd { artifact: 0, is_success: true, time: time + Duration::from_millis(duration_ms) },
    ]
}

/// Returns the logs of the stampede of `plan`. `get_times` gives the duration and the progress of each recipient's download.
fn create_stampede_logs(plan: &Plan, get_times: impl Fn(usize) -> (u64, Vec<u32>)) -> Vec<(NodeIndex, Vec<Record>)> {
    let (stampede, class) = (&plan.stampedes[0], Class::Stampede(0));
    let logs = stampede.recipients.iter().enumerate().flat_map(|(index, &worker)| {
        let (scheduled, (duration_ms, progress_ms)) = (stampede.start, get_times(index));
        let start = AssignmentStart { class, scheduled, worker, hosts: vec![stampede.shard] };
        let end = Record::AssignmentEnd { assignment: 0, outcome: create_ready_outcome(scheduled), time: scheduled };
        let download = create_download_log(class, stampede.shard, 1_000_000, duration_ms, progress_ms);
        [(SCHEDULER, vec![Record::Assignment { start, time: scheduled }, end]), (worker, download)]
    });
    logs.collect()
}

/// Allows for the precision of a histogram.
#[track_caller]
fn assert_close(actual: Option<f64>, expected: f64) {
    assert!(
        actual.is_some_and(|actual| (0.999..1.017).contains(&(actual / expected))),
        "{actual:?}; expected {expected}"
    );
}

#[test]
fn slowdown_counts_two_round_trips_and_the_slower_link() {
    let links = "link=[{ target = 'workers', mbit_per_s = 80, queue_ms = 5 }, \
                 { target = 'shards', mbit_per_s = 8, queue_ms = 5, delay_ms = 25 }]";
    let logs = [(100_000, 400), (100_000, 400), (1_900_000, 10_000)]
        .map(|(bytes, duration_ms)| (WORKER, create_download_log(Class::Base, SHARD, bytes, duration_ms, Vec::new())));
    let job_log = create_job_log(WORKER, [(Duration::from_secs(2), AssignmentOutcome::Failed)]);
    let report = judge_logs(&create_plan(&["fault=[]", links]), [&logs[..], &[job_log]].concat());
    assert_close(get_metric(&report, "artifact_slowdown_p50"), 2.0);
    assert_close(get_metric(&report, "artifact_slowdown_p99"), 5.0);
    let counts: Vec<_> = report.breakdowns[0].artifacts.iter().map(|row| (row.size, row.count)).collect();
    assert_eq!(counts, [("100 kB to 1 MB", 2), ("1 to 10 MB", 1), ("all", 3)]);
}

#[test]
fn link_use_counts_the_progress_of_unfinished_transfers() {
    let plan = create_stampede_plan(ReadMode::Direct);
    // The last download has half of its bytes when the others end, and then stalls.
    let last_times = (30_000, vec![1000, 2000, 3000, 5000, 29_000, 29_000, 29_000, 30_000]);
    let logs = create_stampede_logs(&plan, |index| if index < 9 { (5000, Vec::new()) } else { last_times.clone() });
    let report = judge_logs(&plan, logs);
    assert_close(get_metric(&report, "stampede_link_use"), 9.5 / 10.0);
    assert_eq!(get_metric(&report, "stampede_shard_copies"), None);

    let breakdown = &report.breakdowns[0];
    let limit = breakdown.limits.iter().find(|row| row.subject == "whole stampede").unwrap();
    assert_eq!(limit.bounds[0].method, "10 MB on the shard's link of 16 Mbit/s");
    assert_close(limit.ratio.0, 6.0);
    let (slowest, last_worker) = (breakdown.slowest.last().unwrap(), plan.stampedes[0].recipients[9]);
    assert_eq!((slowest.phase, &slowest.locations[0].location), (Phase::Transfer, &format!("worker-{last_worker}")));
    let downloads = breakdown.completions.iter().find(|row| row.step == "download").unwrap();
    assert_close(downloads.p90_ms.0, 5000.0);
    assert_close(downloads.last_ms.0, 30_000.0);
    assert_close(Some(breakdown.period_s[1] - breakdown.period_s[0]), 5.0);
}

#[test]
fn blob_is_compared_with_one_copy() {
    let mut plan = create_stampede_plan(ReadMode::Blob);
    let mut logs = create_stampede_logs(&plan, |index| (if index < 9 { 1200 } else { 3000 }, Vec::new()));
    let create_log = |node, sent_bytes, foreign_rack_bytes| {
        (node, vec![Record::BlobBytes { stampede: 0, sent_bytes, foreign_rack_bytes }])
    };
    let (shard, racks) = (plan.stampedes[0].shard, &plan.racks);
    logs.extend([create_log(shard, 2_000_000, 0), create_log(shard, 500_000, 0)]);
    logs.extend(
        [racks[0].nodes[0], racks[0].nodes[1], racks[1].nodes[0]].map(|node| create_log(node, 900_000, 700_000)),
    );
    let report = judge_logs(&plan, logs.clone());
    for (name, expected) in
        [("copy_ratio_p50", 1.2), ("copy_ratio_max", 3.0), ("shard_copies", 2.5), ("uplink_copies", 1.4)]
    {
        assert_close(get_metric(&report, &format!("stampede_{name}")), expected);
    }
    assert_close(report.breakdowns[0].limits.last().unwrap().limit_ms.0, 1000.0);

    plan.baseline = Some(Baseline::PlainSockets);
    assert_close(get_metric(&judge_logs(&plan, logs), "stampede_shard_copies"), 10.0);
}
