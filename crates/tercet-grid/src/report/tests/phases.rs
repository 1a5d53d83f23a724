//! The phases of jobs, the slowest jobs, and the shares of time.

use super::*;
use crate::{
    launch::{MachineSample, Sample},
    measure::{Phase, Phases},
    report::breakdown::Breakdown,
};

const STEP: Duration = Duration::from_micros(100);
const DELAY: Duration = Duration::from_secs(2);
const CALL_PHASES: [Phase; 7] =
    [Phase::Worker, Phase::Handshake, Phase::Fence, Phase::Admission, Phase::Network, Phase::HostQueue, Phase::Handler];
const FLEET_HOSTS: &str = "127.1.0.1 role=scheduler\n127.2.0.1 role=shard\n127.3.0.1\n127.4.0.1";

/// A job in which each phase takes `STEP`, and `delayed_phase` also `DELAY`.
#[derive(Clone, Copy)]
struct Job {
    worker: NodeIndex,
    delayed_phase: Option<Phase>,
    /// By how much the worker's clock is ahead of the scheduler's.
    clock_offset: Duration,
}

fn create_phase_log(jobs: impl IntoIterator<Item = Job>) -> (NodeIndex, Vec<Record>) {
    let records = jobs.into_iter().zip(0..).flat_map(|(job, assignment)| {
        let get_duration = |phase| if job.delayed_phase == Some(phase) { STEP + DELAY } else { STEP };
        let phases: Phases = CALL_PHASES.into_iter().map(|phase| (phase, get_duration(phase))).collect();
        let scheduled = Duration::from_secs(2);
        let start_time = scheduled + get_duration(Phase::Lateness);
        let send_time = start_time + get_duration(Phase::Preparation);
        let ready_time = send_time + get_duration(Phase::Delivery) + phases.sum_durations();
        // The first calls have a service time of 1 s, which is no part of the job's latency.
        let reply_time = ready_time + Duration::from_secs(1);
        let [all_ready, replied] = [ready_time, reply_time].map(|time| time + job.clock_offset);
        let times = JobTimes { first_result: all_ready, all_ready, replied };
        let timing = JobTiming { times, slowest_host: Some(SHARD), phases: phases.into() };
        let start = AssignmentStart { class: Class::Base, scheduled, worker: job.worker, hosts: vec![SHARD] };
        let outcome = AssignmentOutcome::from_reply(send_time, Some(timing));
        let time = reply_time + get_duration(Phase::Reply);
        [Record::Assignment { start, time: start_time }, Record::AssignmentEnd { assignment, outcome, time }]
    });
    (SCHEDULER, records.collect())
}

/// Returns the phases, and `None` for the whole job, whose median is about `DELAY`. All others must be short.
fn list_delayed_phases(breakdown: &Breakdown) -> Vec<Option<Phase>> {
    let rows = breakdown.phases.iter().map(|row| (row.phase, row.p50_ms.0.unwrap()));
    let (delayed, others): (Vec<_>, Vec<_>) = rows.partition(|(_, ms)| (2000.0..2040.0).contains(ms));
    assert!(others.iter().all(|&(_, ms)| ms < 1.1), "{others:?}");
    delayed.into_iter().map(|(phase, _)| phase).collect()
}

#[test]
fn delay_appears_in_its_phase_and_in_no_other() {
    let one_machine = create_plan(&["fault=[]"]);
    let fleet = plan_fleet(FLEET_HOSTS, &LOW_RATES).unwrap();
    for phase in [Phase::Lateness, Phase::Preparation, Phase::Delivery, Phase::Reply].into_iter().chain(CALL_PHASES) {
        let job = Job { worker: WORKER, delayed_phase: Some(phase), clock_offset: Duration::ZERO };
        let report = judge_logs(&one_machine, vec![create_phase_log([job])]);
        let expected = if phase == Phase::Reply { vec![Some(phase)] } else { vec![None, Some(phase)] };
        assert_eq!(list_delayed_phases(&report.breakdowns[0]), expected);

        let report = judge_logs(&fleet, vec![create_phase_log([Job { clock_offset: Duration::from_secs(9), ..job }])]);
        let phase = if matches!(phase, Phase::Delivery | Phase::Reply) { Phase::DeliveryAndReply } else { phase };
        assert_eq!(list_delayed_phases(&report.breakdowns[0]), [None, Some(phase)]);
    }
}

#[test]
fn slowest_jobs_name_their_phase_and_their_node_or_machine() {
    let fleet = plan_fleet(FLEET_HOSTS, &LOW_RATES).unwrap();
    let machine_name = format!("machine {}", fleet.get_machine(WORKER + 3));
    for (plan, expected_location) in [(create_plan(&["fault=[]"]), "worker-9"), (fleet, &machine_name)] {
        let create_job = |worker, delayed_phase| Job { worker, delayed_phase, clock_offset: Duration::ZERO };
        let fast_jobs = plan.workers.clone().cycle().take(495).map(|worker| create_job(worker, None));
        let slow_jobs = [create_job(WORKER + 3, Some(Phase::Handshake)); 4];
        let logs = vec![
            create_phase_log(fast_jobs.chain([create_job(WORKER, Some(Phase::HostQueue))])),
            create_phase_log(slow_jobs),
        ];
        let rows = &judge_logs(&plan, logs).breakdowns[0].slowest;
        let phases: Vec<_> = rows.iter().map(|row| (row.phase, row.count)).collect();
        assert_eq!(phases, [(Phase::Handshake, 4), (Phase::HostQueue, 1)]);
        assert_eq!(
            (rows[0].locations[0].location.as_str(), rows[0].locations[0].share_of_slow),
            (expected_location, 1.0)
        );
    }
}

#[test]
fn shares_of_time_cover_the_scored_period() {
    let plan = create_plan(&["fault=[]"]);
    let job = Job { worker: WORKER, delayed_phase: None, clock_offset: Duration::ZERO };
    let mut summary = summarize_logs(&plan, vec![create_phase_log([job])]);
    // Nothing runs during the warmup and the drain.
    let times = [(0, 0), (1, 0), (61, 60), (70, 60)].map(|times| <[u64; 2]>::from(times).map(Duration::from_secs));
    let process_samples = times.map(|[time, elapsed]| Sample {
        node: SHARD,
        time,
        thread_count: 2,
        cpu_time: elapsed,
        kernel_time: elapsed / 5,
        core_wait_time: elapsed / 2,
        ..Sample::default()
    });
    let machine_samples = times.map(|[time, elapsed]| MachineSample {
        time,
        user_time: elapsed * 3 / 2,
        kernel_time: elapsed / 2,
        disk_time: elapsed / 5,
        steal_time: elapsed * 2 / 5,
        core_count: 4,
        ..MachineSample::default()
    });
    summary.breakdown.add_process_samples(&plan, &process_samples);
    summary.breakdown.add_machine_times(&plan, &machine_samples);
    let tables = breakdown::create_breakdowns(&plan, &summary)[0].create_tables();
    let table = tables.iter().find(|table| table.title == "Share of time, 0.0 to 60.0 s").unwrap();
    let expected = [
        ["shards", "1 of 2", "40.0%", "10.0%", "-", "25.0%", "10.0%", "15.0%", "-"],
        ["machines", "2 of 4", "37.5%", "12.5%", "5.0%", "0.0%", "10.0%", "35.0%", "-"],
    ];
    assert_eq!(table.rows, expected);
}
