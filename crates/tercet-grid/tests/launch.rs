//! The launcher, through the command line: its input errors, its processes' lifetimes, and fleets on loopback.

use std::{
    fs,
    io::{self, BufRead, BufReader, Write},
    net::{Ipv4Addr, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const GRID: &str = env!("CARGO_BIN_EXE_tercet-grid");
const PROCESS_COUNT: usize = 7;

fn create_run_command(output_directory: &Path) -> Command {
    let mut command = Command::new(GRID);
    command
        .args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml"), "--output"])
        .arg(output_directory);
    let scale = "scale.one_machine={ seed = 1, workers = 4, shards = 2, schedulers = 1, \
                 handoffs_per_min = 3000, calls_per_s = 300, artifacts_per_s = 0 }";
    // A fleet always runs until the end of its drain. On a busy machine, the queued load needs it.
    let times = ["duration_s=4", "drain_s=15", "calls.deadline_s=120", "artifacts.stall_deadline_s=120"];
    for assignment in [scale, "jobs.objects_per_shard=10", "fault=[]", "pass={}"].into_iter().chain(times) {
        command.args(["--set", assignment]);
    }
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    command
}

/// Lists the processes that have `output_directory` as their second argument, as nodes do, with their node's index.
fn list_nodes(output_directory: &Path) -> Vec<(u64, Pid)> {
    let find_node = |path: PathBuf| {
        let line = fs::read_to_string(path.join("cmdline")).ok()?;
        let mut arguments = line.split('\0').skip(2);
        (arguments.next() == output_directory.to_str()).then_some(())?;
        Some((arguments.next()?.parse().ok()?, Pid::from_raw(path.file_name()?.to_str()?.parse().ok()?)?))
    };
    fs::read_dir("/proc").unwrap().filter_map(|entry| find_node(entry.ok()?.path())).collect()
}

fn count_nodes(output_directory: &Path) -> usize {
    list_nodes(output_directory).len()
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        thread::sleep(Duration::from_millis(20));
    }
}

fn wait_for_first_sample(output_directory: &Path) {
    wait_until(|| fs::metadata(output_directory.join("samples.jsonl")).is_ok_and(|metadata| metadata.len() > 0));
}

fn assert_exit(launcher: Child, expected_status: i32, expected_message: &str) {
    let output = launcher.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(expected_status) && message.contains(expected_message),
        "{}: {message}",
        output.status
    );
}

/// A busy machine makes the driver late, which voids the run's latencies but must not lose an operation.
fn assert_passed_or_late(report: &Value) {
    let mut void_reasons = report["void_reasons"].as_array().unwrap().iter();
    let is_at_most_late = void_reasons.all(|reason| reason.as_str().unwrap().contains("p99 lateness"));
    assert!(is_at_most_late && report["verdict"] != "fail", "{} {}", report["void_reasons"], report["violations"]);
}

/// Three machines on loopback addresses that no other test process uses.
struct Fleet {
    directory: TempDir,
    start_at: u64,
}

impl Fleet {
    fn new(fleet_index: u32) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let first_ip = Ipv4Addr::new(127, 64, 0, 1).to_bits() + ((std::process::id() & 0xffff) << 6) + 4 * fleet_index;
        let hosts: String = (0..3).map(|index| format!("{}\n", Ipv4Addr::from_bits(first_ip + index))).collect();
        fs::write(directory.path().join("hosts"), hosts).unwrap();
        Self { directory, start_at: UNIX_EPOCH.elapsed().unwrap().as_secs() + 10 }
    }

    fn get_output(&self, machine_index: usize) -> PathBuf {
        self.directory.path().join(machine_index.to_string())
    }

    fn start_machine(&self, machine_index: usize, options: &[&str]) -> Child {
        let mut command = create_run_command(&self.get_output(machine_index));
        command.arg("--hosts").arg(self.directory.path().join("hosts")).args(options);
        command
            .args([format!("--host-index={machine_index}"), format!("--start-at={}", self.start_at)])
            .spawn()
            .unwrap()
    }

    fn merge_outputs(&self, machine_indexes: &[usize]) -> Value {
        let mut command = Command::new(GRID);
        command.arg("report").args(machine_indexes.iter().map(|&index| self.get_output(index).join("summary")));
        let output = command.arg("--output").arg(self.directory.path()).output().unwrap();
        assert_ne!(output.status.code(), Some(2), "{output:?}");
        serde_json::from_slice(&fs::read(self.directory.path().join("report.json")).unwrap()).unwrap()
    }
}

#[test]
fn nodes_end_with_the_launcher_even_while_paused() {
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        let pause = "--set=fault=[{ at_s = 0, kind = 'pause', length_s = 60 }]";
        let mut command = create_run_command(directory.path());
        let mut launcher = command.args(["--set=warmup_s=0", "--set=duration_s=60", pause]).spawn().unwrap();
        wait_for_first_sample(directory.path());
        assert_eq!(count_nodes(directory.path()), PROCESS_COUNT);
        assert_exit(command.spawn().unwrap(), 2, "another run is using the output directory");

        kill_process(Pid::from_child(&launcher), signal).unwrap();
        assert_eq!(launcher.wait().unwrap().code(), (signal == Signal::INT).then_some(3));
        wait_until(|| count_nodes(directory.path()) == 0);
    }
}

#[test]
fn crash_during_a_rolling_restart_fails_the_run() {
    let directory = tempfile::tempdir().unwrap();
    // The pause keeps the shards in their drain until the test has killed them.
    let faults = "--set=fault=[{ at_s = 0, kind = 'pause', target = 'shards', length_s = 60 }, \
                  { at_s = 0.5, kind = 'rolling_restart', target = 'shards', length_s = 60, every_s = 60 }]";
    let mut command = create_run_command(directory.path());
    let mut launcher = command.args(["--set=warmup_s=0", "--set=duration_s=30", faults]).spawn().unwrap();
    let mut lines = BufReader::new(launcher.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("rolling_restart on")));
    let records = fs::read_to_string(directory.path().join("faults.jsonl")).unwrap();
    let record = records.lines().find(|line| line.contains("rolling_restart")).unwrap();
    let target = serde_json::from_str::<Value>(record).unwrap()["nodes"][0].as_u64().unwrap();
    let (_, pid) = list_nodes(directory.path()).into_iter().find(|&(node, _)| node == target).unwrap();
    kill_process(pid, Signal::KILL).unwrap();
    let is_reported = lines.any(|line| line.contains("ended with signal: 9"));
    kill_process(Pid::from_child(&launcher), Signal::INT).unwrap();
    launcher.wait().unwrap();
    assert!(is_reported);
}

#[test]
fn report_is_void_if_a_log_has_lost_its_end() {
    let directory = tempfile::tempdir().unwrap();
    let fault = "--set=fault=[{ at_s = 1, kind = 'kill_restart', target = 'workers', share = 1.0, length_s = 1 }]";
    create_run_command(directory.path()).arg(fault).output().unwrap();
    let get_void_reasons = || {
        fs::remove_dir_all(directory.path().join("summary")).unwrap();
        Command::new(GRID).arg("report").arg(directory.path()).arg("--output").arg(directory.path()).output().unwrap();
        let report: Value = serde_json::from_slice(&fs::read(directory.path().join("report.json")).unwrap()).unwrap();
        report["void_reasons"].to_string()
    };
    assert!(!get_void_reasons().contains("lost data"));
    for name in ["faults.jsonl", "samples.jsonl", "measurements/worker-3.0.log"] {
        let path = directory.path().join(name);
        let content = fs::read(&path).unwrap();
        let mut damaged = content.clone();
        damaged[content.iter().rposition(|&byte| byte != 0).unwrap()..].fill(0);
        fs::write(&path, damaged).unwrap();
        assert!(get_void_reasons().contains(name), "{name} is truncated");
        if name.ends_with(".log") {
            fs::remove_file(&path).unwrap();
            assert!(get_void_reasons().contains(name), "{name} is absent");
        }
        fs::write(&path, content).unwrap();
    }
}

#[test]
fn machine_of_a_fleet_fails_if_one_of_its_nodes_exits() {
    let fleet = Fleet::new(6);
    let [scheduler_launcher, shard_launcher, worker_launcher] = [0, 1, 2].map(|index| fleet.start_machine(index, &[]));
    wait_for_first_sample(&fleet.get_output(2));
    kill_process(list_nodes(&fleet.get_output(2))[0].1, Signal::KILL).unwrap();
    assert_exit(worker_launcher, 1, "ended with signal: 9");
    [scheduler_launcher, shard_launcher].into_iter().for_each(|launcher| assert_exit(launcher, 0, ""));
}

#[test]
fn baselines_carry_the_schedule() {
    for baseline in [
        &["--plain-sockets"][..],
        &["--grpc"],
        &["--grpc", "--grpc-pool=1", "--set=jobs.known_pair_share=1"],
        &["--harness-only"],
    ] {
        let directory = tempfile::tempdir().unwrap();
        let options = ["--set=scale.one_machine.artifacts_per_s=10", "--set=artifacts.bytes={ fixed = 300000 }"];
        let output = create_run_command(directory.path())
            .args(baseline)
            .args(options)
            .arg("--set=drain_s=240")
            .output()
            .unwrap();
        let report = fs::read(directory.path().join("report.json")).unwrap_or_else(|_| panic!("no report: {output:?}"));
        let report: Value = serde_json::from_slice(&report).unwrap();
        println!("baseline={baseline:?}");
        assert_passed_or_late(&report);
        assert_eq!([&report["metrics"]["call_success"], &report["metrics"]["artifact_success"]], [1.0; 2]);
    }
}

#[test]
fn fleet_passes_only_with_the_output_of_every_machine() {
    let fleet = Fleet::new(0);
    [0, 1, 2]
        .map(|index| fleet.start_machine(index, &[]))
        .into_iter()
        .for_each(|launcher| assert_exit(launcher, 0, ""));
    let report = fleet.merge_outputs(&[0, 1, 2]);
    assert_passed_or_late(&report);
    assert_eq!(report["process_count"], PROCESS_COUNT);
    assert!(report["checked"]["calls"].as_u64() > Some(500), "{report:#}");
    let report = fleet.merge_outputs(&[0, 2]);
    assert!(report["verdict"] == "void" && report["void_reasons"].to_string().contains("machines [1] are missing"));

    let manifest_path = fleet.get_output(0).join("summary/manifest.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&manifest_path).unwrap()).unwrap();
    manifest["workload"]["duration_s"] = 5.into();
    fs::write(manifest_path, manifest.to_string()).unwrap();
    let mut command = Command::new(GRID);
    command.arg("report").arg(fleet.get_output(0).join("summary")).arg("--output").arg(fleet.directory.path());
    assert_exit(command.stderr(Stdio::piped()).spawn().unwrap(), 2, "another run, workload");

    fs::write(fleet.get_output(0).join("summary/measurements.bin"), [2, 0xff]).unwrap();
    assert_exit(command.spawn().unwrap(), 2, "has format version 2");
}

#[test]
fn fleet_reports_when_the_transfers_of_a_stampede_end() {
    let stampede = "--set=stampede=[{ at_s = 0, shard = 'fresh:hot', recipients = 4, residents = 1, window_ms = 100, \
                    givers = 1, objects = 1, giver_calls = 1, read_bytes = { fixed = 100000 }, \
                    write_bytes = { fixed = 300000 }, hold_s = 1 }]";
    let short_load = ["--set=scale.one_machine.workers=5", "--set=warmup_s=0", "--set=duration_s=0.2"];
    let runs = [(&[][..], 3), (&["--grpc"], 4), (&["--plain-sockets"], 5)].map(|(system, fleet_index)| {
        let (fleet, options) = (Fleet::new(fleet_index), [system, &short_load, &[stampede]].concat());
        ([0, 1, 2].map(|index| fleet.start_machine(index, &options)), fleet, system)
    });
    for (launchers, fleet, system) in runs {
        launchers.into_iter().for_each(|launcher| assert_exit(launcher, 0, ""));
        let report = fleet.merge_outputs(&[0, 1, 2]);
        let find_row = |quantity: &str| {
            let mut rows = report["latencies"].as_array().unwrap().iter();
            rows.find(|row| row["scope"] == "stampede[0]" && row["quantity"] == quantity).unwrap()
        };
        let [first_results, artifacts, ends] = ["first_result", "artifact", "transfer_end"].map(find_row);
        assert_eq!([&artifacts["count"], &ends["count"], &ends["failed"]], [8, 4, 0], "{system:?}");
        for part in [first_results, artifacts] {
            assert!(ends["max_ms"].as_f64() >= part["max_ms"].as_f64(), "{system:?}: {ends} ends before {part}");
        }
    }
}

#[test]
fn run_list_is_queued_packed_and_merged_although_one_machine_has_no_node() {
    let fleet = Fleet::new(8);
    let [hosts, runs, archives] = ["hosts", "list.runs", "archives"].map(|name| fleet.directory.path().join(name));
    let ip: Ipv4Addr = fs::read_to_string(&hosts).unwrap().lines().next().unwrap().parse().unwrap();
    let roles = ["scheduler", "scheduler", "shard", "worker"].into_iter().zip(ip.to_bits()..);
    let lines: String = roles.map(|(role, ip)| format!("{} role={role}\n", Ipv4Addr::from_bits(ip))).collect();
    fs::write(&hosts, lines).unwrap();
    let template = create_run_command(Path::new(""));
    let arguments: Vec<_> = template.get_args().map(|argument| format!("'{}'", argument.display())).collect();
    let options = arguments[4..].join(" ");
    fs::write(&runs, format!("# A comment.\n\nfirst.run {} {options} --set warmup_s=0", arguments[1])).unwrap();
    let create_script_command = |name: &str| {
        let mut command = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/run-experiment.sh"));
        command.arg(name).env("TERCET_GRID", GRID).env("SETUP_S", "10").stdout(Stdio::null()).stderr(Stdio::piped());
        command
    };
    let begin = UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    let start_queue = |index| {
        let mut command = create_script_command("fleet-run");
        command.args([&runs, &hosts]).args([index as u64, begin].map(|number| number.to_string()));
        command.args([&fleet.get_output(index), &archives]).spawn().unwrap()
    };
    [0, 1, 2, 3].map(start_queue).into_iter().for_each(|queue| assert_exit(queue, 0, ""));
    let output = create_script_command("fleet-report").args([fleet.directory.path(), &archives]).output().unwrap();
    let report = fs::read(fleet.directory.path().join("first.run/report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_passed_or_late(&report);
    assert_eq!(output.status.code(), Some(if report["verdict"] == "pass" { 0 } else { 3 }), "{output:?}");
    assert_eq!(report["process_count"], PROCESS_COUNT);
}

#[test]
fn restarted_machine_rejoins_and_its_earlier_history_is_inconclusive() {
    let (fleet, options) = (Fleet::new(1), ["--set=duration_s=10"]);
    let [scheduler_launcher, mut shard_launcher, worker_launcher] =
        [0, 1, 2].map(|index| fleet.start_machine(index, &options));
    wait_for_first_sample(&fleet.get_output(1));
    thread::sleep(Duration::from_secs(1));
    shard_launcher.kill().unwrap();
    shard_launcher.wait().unwrap();
    wait_until(|| count_nodes(&fleet.get_output(1)) == 0);
    for launcher in [fleet.start_machine(1, &options), scheduler_launcher, worker_launcher] {
        assert_exit(launcher, 0, "");
    }
    let report = fleet.merge_outputs(&[0, 1, 2]);
    assert_eq!(report["verdict"], "void", "{report:#}");
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!([&report["checked"]["histories"], &report["checked"]["truncated_histories"]], [PROCESS_COUNT + 2, 2]);
}

#[test]
fn scheduler_that_connects_only_after_the_end_of_the_run_exits() {
    let mut fleet = Fleet::new(7);
    let options = ["--set=warmup_s=0", "--set=duration_s=0.1", "--set=drain_s=0"];
    let scheduler_launcher = fleet.start_machine(0, &options);
    wait_until(|| UNIX_EPOCH.elapsed().unwrap().as_secs() > fleet.start_at + 1);
    fleet.start_at += 3600;
    let other_launchers = [1, 2].map(|index| fleet.start_machine(index, &options));
    let output = scheduler_launcher.wait_with_output().unwrap();
    for mut launcher in other_launchers {
        launcher.kill().unwrap();
        launcher.wait().unwrap();
    }
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn fleet_refuses_what_it_cannot_do() {
    let mut fleet = Fleet::new(2);
    assert_exit(fleet.start_machine(3, &[]), 2, "--host-index is 3");
    assert_exit(
        fleet.start_machine(0, &["--set=fault=[{ at_s = 0, kind = 'cut', length_s = 1 }]"]),
        2,
        "cannot inject",
    );
    fleet.start_at = 1;
    assert_exit(fleet.start_machine(0, &[]), 2, "--start-at is 1");
}

#[test]
fn nodes_serve_metrics_and_health_with_monitoring() {
    let directory = tempfile::tempdir().unwrap();
    let launcher =
        create_run_command(directory.path()).args(["--set=monitoring=true", "--set=duration_s=60"]).spawn().unwrap();
    let target_path = directory.path().join("targets/0.json");
    wait_until(|| target_path.exists());
    let targets: Value = serde_json::from_slice(&fs::read(target_path).unwrap()).unwrap();
    for (path, expected_text) in [("/health", "serving"), ("/metrics", "tercet_sessions{node=")] {
        let mut stream = TcpStream::connect(targets[0]["targets"][0].as_str().unwrap()).unwrap();
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        let response = io::read_to_string(stream).unwrap();
        assert!(response.starts_with("HTTP/1.0 200") && response.contains(expected_text), "{response}");
    }
    kill_process(Pid::from_child(&launcher), Signal::INT).unwrap();
    assert_exit(launcher, 3, "the run was interrupted");
}
