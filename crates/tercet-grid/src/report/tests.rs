//! Scores synthetic logs of the smoke workload: schedulers 0 and 1, shards 2 to 5, workers from 6. It is scored from
//! run time 1 s, and its fault lasts from 6 s to 8 s.

mod phases;
mod stored;
mod transfers;

use std::time::Duration;

use super::{exposure::Exposure, process::score_process, score::Scorer, *};
use crate::{
    fault::{Cause, FaultRecord},
    measure::{AssignmentOutcome, AssignmentStart, Class, JobTimes, JobTiming, ObjectEvent, Record, ReferenceStart},
    plan::{
        NodeIndex,
        tests::{plan_fleet, plan_smoke},
    },
};

const SCHEDULER: NodeIndex = 0;
const SHARD: NodeIndex = 2;
const WORKER: NodeIndex = 6;
/// Rates so low that a few records do not make a run void.
const LOW_RATES: [&str; 3] =
    ["scale.one_machine.handoffs_per_min=1", "scale.one_machine.calls_per_s=1", "duration_s=60"];

fn create_plan(overrides: &[&str]) -> Plan {
    plan_smoke(&[&LOW_RATES, overrides].concat())
}

fn summarize_logs(plan: &Plan, logs: Vec<(NodeIndex, Vec<Record>)>) -> Summary {
    let faults = Vec::from_iter(plan.faults.iter().enumerate().map(|(index, fault)| FaultRecord {
        cause: Cause::Fault(index),
        kind: fault.spec.kind,
        nodes: fault.targets.clone(),
        start: fault.start,
        end: fault.end,
    }));
    let exposure = Exposure::new(plan, &faults).unwrap();
    let summarize_log = |(node, records)| {
        let mut scorer = Scorer::new(&exposure, breakdown::Hardware::default());
        let (start, finish) = (Record::Start { node, time: Duration::ZERO }, Record::Finish { time: Duration::MAX });
        score_process(&mut scorer, [vec![start], records, vec![finish]].concat()).unwrap();
        scorer.summary
    };
    let mut summary = logs.into_iter().map(summarize_log).fold(Summary::default(), Summary::merge);
    summary.score_stampede_jobs(plan);
    summary
}

fn judge_logs(plan: &Plan, logs: Vec<(NodeIndex, Vec<Record>)>) -> Report {
    let check = tercet_check::Report { verdict: tercet_check::Verdict::Pass, ..Default::default() };
    Report::new(plan, &summarize_logs(plan, logs), check)
}

fn get_metric(report: &Report, name: &str) -> Option<f64> {
    report.metrics.get(name)?.0
}

/// Returns a worker's log with one gift, confirmed at run time 1 s, and a call for each `(second, outcome)`.
fn create_call_log(calls: &[(u64, Option<bool>)]) -> (NodeIndex, Vec<Record>) {
    let start = ReferenceStart { class: Class::Base, host: SHARD, givers: vec![SCHEDULER] };
    let time = Duration::from_secs(1);
    let mut records =
        vec![Record::Reference { start, time }, Record::Settle { reference: 0, is_confirmed: true, time }];
    for (&(second, outcome), burst) in calls.iter().zip(0..) {
        records.push(Record::Burst {
            reference: 0,
            call_count: 1,
            scheduled: Duration::from_secs(second),
            lateness_us: 0,
        });
        records.extend(outcome.map(|is_success| Record::CallEnd {
            burst,
            is_success,
            elapsed_us: 900,
            service_us: 800,
        }));
    }
    (WORKER, records)
}

/// Returns a scheduler's log with a job for each `(scheduled, outcome)`. Each reply arrives after 100 microseconds.
fn create_job_log(
    worker: NodeIndex,
    jobs: impl IntoIterator<Item = (Duration, AssignmentOutcome)>,
) -> (NodeIndex, Vec<Record>) {
    let records = jobs.into_iter().zip(0..).flat_map(|((scheduled, outcome), assignment)| {
        let start = AssignmentStart { class: Class::Base, scheduled, worker, hosts: vec![SHARD] };
        let time = scheduled + Duration::from_micros(100);
        [Record::Assignment { start, time: scheduled }, Record::AssignmentEnd { assignment, outcome, time }]
    });
    (SCHEDULER, records.collect())
}

fn create_ready_outcome(origin: Duration) -> AssignmentOutcome {
    let [first_result, all_ready, replied] = [40, 60, 70].map(|micros| origin + Duration::from_micros(micros));
    let times = JobTimes { first_result, all_ready, replied };
    AssignmentOutcome::from_reply(origin, Some(JobTiming { times, slowest_host: None, phases: Box::default() }))
}

#[test]
fn missing_result_is_infinitely_slow_and_warmup_is_not_scored() {
    let plan = create_plan(&["fault=[]", "pass={ call_p99 = 1 }"]);
    let report = judge_logs(&plan, vec![create_call_log(&[(0, None), (2, Some(true))])]);
    assert_eq!((report.verdict, get_metric(&report, "call_p99")), (Verdict::Pass, Some(0.1)));

    let report = judge_logs(&plan, vec![create_call_log(&[(2, Some(true)), (3, None)])]);
    assert_eq!((report.verdict, get_metric(&report, "call_success")), (Verdict::Fail, Some(0.5)));
    assert_eq!(serde_json::to_value(&report).unwrap()["metrics"]["call_p99"], f64::MAX);
}

#[test]
fn reissue_time_counts_from_the_fault_or_the_later_start_of_the_job() {
    let create_record = |(scheduled_s, ready_s)| Record::ReissueEnd {
        failed: AssignmentStart {
            class: Class::Base,
            scheduled: Duration::from_secs(scheduled_s),
            worker: WORKER,
            hosts: vec![SHARD],
        },
        failure_time: Duration::from_secs(8),
        is_ready: true,
        time: Duration::from_secs(ready_s),
    };
    let report = judge_logs(&create_plan(&[]), vec![(SCHEDULER, [(2, 10), (7, 9)].map(create_record).into())]);
    let [p50_s, p99_s] = [report.faults[0].reissue_ready_p50, report.faults[0].reissue_ready_p99]
        .map(|milliseconds| (milliseconds.0.unwrap() / 1e3).round());
    assert_eq!((p50_s, p99_s), (2.0, 4.0));
}

#[test]
fn unaffected_p99_of_a_fault_omits_the_jobs_of_its_targets() {
    let plan = create_plan(&["fault=[{ at_s = 5, kind = 'pause', target = 'workers', share = 0.5, length_s = 2 }]"]);
    let (targets, time) = (&plan.faults[0].targets, Duration::from_secs(7));
    let other_worker = (WORKER..).find(|worker| !targets.contains(worker)).unwrap();
    let logs = vec![
        create_job_log(targets[0], [(time, AssignmentOutcome::Unanswered)]),
        create_job_log(other_worker, [(time, create_ready_outcome(time))]),
    ];
    let fault = &judge_logs(&plan, logs).faults[0];
    assert_eq!((fault.all_ready_p99.0, fault.unaffected_p99.0), (Some(f64::INFINITY), Some(0.06)));
}

#[test]
fn unmeasured_metric_fails_its_limit() {
    let report = judge_logs(&create_plan(&["pass={ stampede_memory_mib = 32 }"]), Vec::new());
    assert_eq!(report.verdict, Verdict::Fail);
}

#[test]
fn run_that_offers_too_little_load_is_void_unless_an_answer_is_wrong() {
    let plan = plan_smoke(&["pass={}"]);
    assert_eq!(judge_logs(&plan, vec![create_call_log(&[(2, Some(true))])]).verdict, Verdict::Void);
    assert_eq!(judge_logs(&plan, vec![(WORKER, vec![Record::WrongAnswer("digest".into())])]).verdict, Verdict::Fail);
}

#[test]
fn giver_kill_excuses_no_call_from_the_survivor_metric() {
    let calls = [(2, Some(true)), (7, Some(true)), (9, Some(false)), (20, Some(false)), (21, Some(true))];
    let report = judge_logs(&create_plan(&[]), vec![create_call_log(&calls)]);
    assert_eq!(get_metric(&report, "survivor_call_success"), Some(0.5));
    assert_eq!(get_metric(&report, "call_affected_share"), Some(0.4));
    assert_eq!(get_metric(&report, "affected_call_success"), Some(0.5));
    assert_eq!(get_metric(&report, "call_success"), Some(2.0 / 3.0));
}

#[test]
fn host_kill_explains_a_later_failure_but_a_short_pause_does_not() {
    for (kind, expected_success) in [("fault.0.kind=kill_restart", 1.0), ("fault.0.kind=pause", 0.5)] {
        let plan = create_plan(&["fault.0.target=shards", kind]);
        let report = judge_logs(&plan, vec![create_call_log(&[(2, Some(true)), (30, Some(false))])]);
        assert_eq!(get_metric(&report, "call_success"), Some(expected_success), "{kind}");
    }
}

#[test]
fn job_latency_ignores_the_clock_offset_of_another_machine() {
    let scheduled = Duration::from_secs(2);
    let plan = plan_fleet("127.1.0.1\n127.2.0.1\n127.3.0.1", &LOW_RATES).unwrap();
    let worker = plan.workers.clone().find(|&node| plan.get_machine(node) != plan.get_machine(SCHEDULER)).unwrap();
    for worker_origin in [Duration::ZERO, Duration::from_secs(9)] {
        let report =
            judge_logs(&plan, vec![create_job_log(worker, [(scheduled, create_ready_outcome(worker_origin))])]);
        assert_eq!(get_metric(&report, "all_ready_p99"), Some(0.09));
    }
    let report =
        judge_logs(&create_plan(&[]), vec![create_job_log(WORKER, [(scheduled, create_ready_outcome(scheduled))])]);
    assert_eq!(["first_result_p99", "all_ready_p99"].map(|name| get_metric(&report, name)), [Some(0.04), Some(0.06)]);
}

#[test]
fn stampede_job_lasts_until_its_slower_transfer_has_ended() {
    let stampede = "stampede=[{ at_s = 1, shard = 'fresh:hot', recipients = 1, window_ms = 0, givers = 1, objects = 1, \
                    giver_calls = 0, read_bytes = { fixed = 1 }, write_bytes = { fixed = 1 }, hold_s = 1 }]";
    let plan = create_plan(&["fault=[]", "scale.one_machine.workers=60", stampede]);
    let (class, scheduled) = (Class::Stampede(0), Duration::from_secs(2));
    let start = AssignmentStart { class, scheduled, worker: WORKER, hosts: vec![SHARD] };
    let scheduler_log = vec![
        Record::Assignment { start, time: scheduled },
        Record::AssignmentEnd { assignment: 0, outcome: create_ready_outcome(scheduled), time: scheduled },
    ];
    for (is_success, expected_ms) in [(true, 0.09), (false, f64::INFINITY)] {
        // The worker's clock is 5 s ahead.
        let [time, download_end, upload_end] = [0, 20, 50].map(|micros| Duration::from_micros(7_000_000 + micros));
        let worker_log = vec![
            Record::Reference { start: ReferenceStart { class, host: SHARD, givers: vec![SCHEDULER] }, time },
            Record::Artifact { reference: 0, bytes: 1, scheduled: time },
            Record::Artifact { reference: 0, bytes: 1, scheduled: time },
            Record::ArtifactEnd { artifact: 0, is_success, time: download_end },
            Record::ArtifactEnd { artifact: 1, is_success: true, time: upload_end },
        ];
        let report = judge_logs(&plan, vec![(SCHEDULER, scheduler_log.clone()), (WORKER, worker_log)]);
        assert_eq!(get_metric(&report, "stampede_transfer_end_max"), Some(expected_ms));
    }
    assert_eq!(get_metric(&judge_logs(&plan, vec![(SCHEDULER, scheduler_log)]), "stampede_transfer_end_max"), None);
}

#[test]
fn recovery_ends_after_the_last_failed_job() {
    for (last_failure_ms, expected_s) in [(7_900, 0.0), (11_000, 3.001), (60_000, f64::INFINITY)] {
        let jobs = (6_000..60_000).step_by(100).map(|time_ms| {
            let scheduled = Duration::from_millis(time_ms);
            (
                scheduled,
                if time_ms <= last_failure_ms { AssignmentOutcome::Failed } else { create_ready_outcome(scheduled) },
            )
        });
        let report = judge_logs(&create_plan(&[]), vec![create_job_log(WORKER, jobs)]);
        assert_eq!(get_metric(&report, "recovery_s"), Some(expected_s));
    }
}

#[test]
fn reclaim_counts_from_the_last_release() {
    use ObjectEvent::*;
    let create_log = |node, events: &[(ObjectEvent, u64)]| {
        let create_record =
            |&(event, second)| Record::Object { object: 1, host: SHARD, event, time: Duration::from_secs(second) };
        (node, events.iter().map(create_record).collect())
    };
    let measure_reclaim = |host_events, holder_events| {
        let logs = vec![create_log(SHARD, host_events), create_log(WORKER, holder_events)];
        get_metric(&judge_logs(&create_plan(&[]), logs), "reclaim_s")
    };
    assert_eq!(measure_reclaim(&[(Created, 1), (Dropped, 9)], &[(Held, 2), (Released, 5)]), Some(4.0));
    assert_eq!(measure_reclaim(&[(Created, 1)], &[(Held, 2), (Released, 5)]), Some(f64::INFINITY));
    assert_eq!(measure_reclaim(&[(Created, 1)], &[(Held, 2)]), None);
}

#[test]
fn missing_machine_is_noted_and_a_repeated_one_is_refused() {
    let plan = plan_fleet("127.1.0.1\n127.2.0.1\n127.3.0.1", &LOW_RATES).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let summary = summarize_logs(&plan, vec![create_call_log(&[(2, Some(true))])]);
    summary.save(&directory.path().join(SUMMARY_FILE), &plan).unwrap();

    let (merged, _) = merge_summaries(&plan, &[directory.path()]).unwrap();
    assert_eq!(merged.histograms, summary.histograms);
    assert_eq!(merged.void_reasons, ["the outputs of machines [1, 2] are missing"]);
    assert!(merge_summaries(&plan, &[directory.path(); 2]).is_err());
    assert!(merge_summaries(&create_plan(&[]), &[directory.path()]).is_err());
}

#[test]
fn workload_text_is_escaped() {
    let plan = create_plan(&[r#"name="<script>\u001b[2J""#, "description=</p><script>"]);
    let report = judge_logs(&plan, Vec::new());
    let page = html::render_page(&plan, &Summary::default(), &report);
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script>"));
    assert!(markdown::render_document(&plan, &report).starts_with("# \\<script\\>\u{fffd}\\[2J on Tercet"));
    assert!(!report.to_string().contains('\u{1b}'));
}
