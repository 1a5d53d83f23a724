//! Runs a workload on real processes and sockets. The caller must be in a network namespace of its own.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tercet::Node;
use tercet::platform::BoxFuture;
use tercet_check::{Event, NodeName, Recorder};

use crate::workload::{Action, Environment, Firewall, Observation, Plan, Recording, run_node, to_address};

/// Starts, pauses, isolates and kills the processes of `plan`. Each of them must call [`run_process`] with the arguments
/// of `create_command`.
pub fn supervise_processes(
    plan: &Plan,
    output_directory: &Path,
    create_command: impl Fn(NodeName, Duration) -> Command,
) -> io::Result<Recording> {
    configure_network(plan)?;
    let origin = read_clock();
    let mut children: Vec<Vec<ChildGuard>> = plan.nodes.iter().map(|_| Vec::new()).collect();
    for (time, node, action) in plan.list_actions() {
        std::thread::sleep((origin + time).saturating_sub(read_clock()));
        let send_signal =
            |signal| children[node].iter().try_for_each(|child| kill_process(Pid::from_child(&child.0), signal));
        match action {
            Action::Start { incarnation } => {
                let mut command = create_command(NodeName { identity: node as u32, incarnation }, origin);
                children[node].push(ChildGuard(command.spawn()?));
            }
            Action::Kill => {
                let mut statuses = children[node].drain(..).filter_map(|mut child| child.0.try_wait().transpose());
                if let Some(status) = statuses.find(|status| !status.as_ref().is_ok_and(ExitStatus::success)) {
                    return Err(io::Error::other(format!("the process of n{node} ended early: {}", status?)));
                }
            }
            Action::DiscardUnsyncedWrites => {}
            Action::Pause(_) => send_signal(Signal::STOP)?,
            Action::Resume => send_signal(Signal::CONT)?,
            Action::Isolate(duration) => {
                let (ip, timeout_ms) = (to_address(node).ip(), duration.as_millis());
                run_command("nft", &[&format!("add element ip faults isolated {{ {ip} timeout {timeout_ms}ms }}")])?;
            }
        }
    }
    read_recording(output_directory, origin)
}

/// Runs one node of `plan`, which started at `origin` on the monotonic clock, until it is killed or the plan has ended.
pub fn run_process(plan: Plan, output_directory: &Path, name: NodeName, origin: Duration) -> io::Result<()> {
    let settings = plan.nodes[name.identity as usize];
    let limit = Some(settings.descriptor_limit as u64);
    setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?;
    let observations =
        File::options().append(true).create_new(true).open(to_observation_path(output_directory, name))?;
    // A process can be killed in between, and each history needs its observations.
    let recorder = Recorder::create(output_directory, name).map_err(io::Error::other)?;
    let environment =
        Arc::new(RealEnvironment { origin, recorder, observations, output_directory: output_directory.into() });
    let mut builder = match settings.partition_count {
        1 => tokio::runtime::Builder::new_current_thread(),
        _ => tokio::runtime::Builder::new_multi_thread(),
    };
    let lifetime = plan.drain_end() + Duration::from_secs(10);
    let node = run_node(Arc::new(plan), name, Node::builder, environment);
    let runtime = builder.worker_threads(settings.partition_count).enable_all().build()?;
    runtime.block_on(async { Ok(tokio::time::timeout(lifetime, node).await?) })
}

struct RealEnvironment {
    origin: Duration,
    recorder: Recorder,
    observations: File,
    output_directory: PathBuf,
}

impl Environment for RealEnvironment {
    fn elapsed(&self) -> Duration {
        read_clock() - self.origin
    }

    fn spawn_task(&self, task: BoxFuture<()>) {
        tokio::spawn(task);
    }

    fn occupy_cpu(&self, duration: Duration) {
        let start = Instant::now();
        while start.elapsed() < duration {
            std::hint::spin_loop();
        }
    }

    fn record_event(&self, event: Event) {
        self.recorder.record(event);
    }

    fn record_observation(&self, observation: Observation) {
        let line = serde_json::to_string(&observation).expect("an observation has a JSON form") + "\n";
        (&self.observations).write_all(line.as_bytes()).expect("the output directory is writable");
    }

    fn prepare_directory(&self, name: &str, source: Option<&str>) -> PathBuf {
        let path = self.output_directory.join(name);
        if let Some(Ok(entries)) = source.map(|source| fs::read_dir(self.output_directory.join(source)))
            && fs::create_dir(&path).is_ok()
        {
            for entry in entries.flatten() {
                fs::copy(entry.path(), path.join(entry.file_name())).expect("the output directory is writable");
            }
        }
        path
    }

    /// Without a descriptor store, the successor must wait first. A later fault can kill it.
    fn prepare_restart(&self, node: &Node, has_record: bool) -> BoxFuture<()> {
        let (node, timeout) = (node.clone(), if has_record { Duration::from_secs(5) } else { Duration::ZERO });
        Box::pin(async move { _ = tokio::time::timeout(timeout, node.wait_for_successor()).await })
    }

    fn exit_process(&self) {
        std::process::exit(0);
    }

    fn may_hold_lock(&self) -> bool {
        true
    }
}

/// Kills the process on drop.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Applies the loss and the firewall of each node. Latency and MTU are those of the loopback interface.
fn configure_network(plan: &Plan) -> io::Result<()> {
    if plan.nodes.iter().any(|node| node.link.bottleneck.is_some()) {
        return Err(io::Error::other("the scenario needs a link with a rate; use `tercet-grid` with a [[link]] table"));
    }
    let mut rules = String::new();
    for side in ["saddr", "daddr"] {
        rules += &format!("ip {side} @isolated drop;");
        for (node, settings) in plan.nodes.iter().enumerate() {
            let action = match settings.link.firewall {
                Firewall::Open if settings.link.loss == 0.0 => continue,
                Firewall::Open => &format!("numgen random mod 1000 < {:.0} drop", 1000.0 * settings.link.loss),
                Firewall::DropsUdp => "drop",
                Firewall::RejectsUdp => "reject",
            };
            rules += &format!("ip {side} {} meta l4proto udp {action};", to_address(node).ip());
        }
    }
    run_command("ip", &["link", "set", "lo", "up"])?;
    let set = "set isolated { type ipv4_addr; flags timeout; }";
    run_command(
        "nft",
        &[&format!("table ip faults {{ {set}; chain input {{ type filter hook input priority 0; {rules} }}; }}")],
    )
}

fn read_recording(output_directory: &Path, origin: Duration) -> io::Result<Recording> {
    let mut recording = Recording::default();
    tercet_check::seal_directory(output_directory).map_err(io::Error::other)?;
    for path in tercet_check::list_logs(output_directory).map_err(io::Error::other)? {
        let mut history = tercet_check::read_log(&path).map_err(io::Error::other)?;
        history.records.iter_mut().for_each(|record| record.time_us -= origin.as_micros() as u64);
        for line in BufReader::new(File::open(to_observation_path(output_directory, history.node))?).lines() {
            recording.observations.push(serde_json::from_str(&line?)?);
        }
        recording.histories.push(history);
    }
    Ok(recording)
}

fn run_command(program: &str, arguments: &[&str]) -> io::Result<()> {
    match Command::new(program).args(arguments).status() {
        Ok(status) if status.success() => Ok(()),
        result => Err(io::Error::other(format!("cannot run {program} {arguments:?}: {result:?}"))),
    }
}

fn to_observation_path(output_directory: &Path, name: NodeName) -> PathBuf {
    output_directory.join(format!("{name}.jsonl"))
}

/// Reads the clock of [`Recorder`], which all processes share.
fn read_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().expect("the monotonic clock is not negative")
}
