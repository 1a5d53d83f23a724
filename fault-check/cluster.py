"""Runs the nodes of one scenario, injects its faults, and writes `run.json` beside the processes' logs."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from network import PROCESS_TIMEOUT_SECONDS, Network, read_line

DEFAULT_TIMEOUTS = dict(call_timeout=30, handoff_timeout=10, certificate_ttl=30, lease_duration=60, session_linger=10)
SHORT_TIMEOUTS = dict(call_timeout=4, handoff_timeout=2, certificate_ttl=4, lease_duration=8, session_linger=1)
NETWORK_FAULTS = ["cut", "one_way", "udp", "tcp", "loss", "jitter", "delay", "replay"]
TAKEOVER_FAULTS = ["takeover", "kill_predecessor", "kill_successor", "pause_predecessor", "pause_successor"]
STATE_FAULTS = ["empty_state", "copied_state", "overwritten_state"]
RESTART_FAULTS = ["kill", "cut_and_kill", "restart", "drain", "shutdown", "change_release", *STATE_FAULTS]
# The statistics that do not return to zero on an idle node.
RETAINED_STATISTICS = ("counters", "classes", "logged_revocation_count")
THREAD_COUNTS = (3, 1, 2)


@dataclasses.dataclass(frozen=True)
class Scenario:
    faults: list[str]
    # The probabilities and sizes that the node program reads.
    mix: dict[str, float]
    timeouts: dict[str, int]
    seconds: int = 40
    node_count: int = 6
    # The nodes that get faults, and those that start with the previous release.
    faulty_nodes: tuple[int, ...] = (0, 1, 3)
    previous_nodes: tuple[int, ...] = ()
    fault_interval_seconds: float = 2
    max_fault_seconds: float = 3


@dataclasses.dataclass
class Process:
    number: int
    child: subprocess.Popen[str]
    is_current: bool

    def send_command(self, command: str) -> None:
        with contextlib.suppress(BrokenPipeError):
            print(command, file=self.child.stdin)


def read_clock() -> int:
    return time.monotonic_ns() // 1000


class Cluster:
    def __init__(self, binary_directory: Path, directory: Path, scenario: Scenario, seed: int) -> None:
        self.binary_directory, self.directory, self.scenario, self.seed = binary_directory, directory, scenario, seed
        self.network = Network(binary_directory / "current", scenario.node_count)
        self.process_numbers = itertools.count(1)
        self.processes: dict[int, Process] = {}
        self.faults: list[dict[str, Any]] = []
        self.crashes: list[str] = []
        self.kill_times: dict[int, int] = {}

    def spawn_node(self, index: int, is_current: bool = True) -> Process:
        number = next(self.process_numbers)
        settings = dict(
            index=index,
            process=number,
            node_count=self.scenario.node_count,
            threads=THREAD_COUNTS[number % len(THREAD_COUNTS)],
            config="\n".join(f'{key} = "{seconds}s"' for key, seconds in self.scenario.timeouts.items()),
            mix=dict(self.scenario.mix, host_count=self.scenario.node_count),
            log_path=str(self.directory / f"{number}.log"),
            directory=str(self.directory / f"node-{index}"),
        )
        binary = self.binary_directory / ("current" if is_current else "previous")
        command = self.network.wrap_command(index, [str(binary), "node", json.dumps(settings)])
        with open(self.directory / f"{number}.stderr", "w") as stderr:
            return Process(number, self.network.start_process(command, stderr), is_current)

    def start_node(self, index: int, is_current: bool = True) -> None:
        process = self.processes[index] = self.spawn_node(index, is_current)
        if read_line(process.child) != "started\n":
            self.crashes.append(f"process {process.number} did not start")

    def kill_process(self, process: Process) -> None:
        self.kill_times[process.number] = read_clock()
        process.child.kill()
        process.child.wait()

    def wait_for_exit(self, process: Process) -> None:
        try:
            status = process.child.wait(PROCESS_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            self.crashes.append(f"process {process.number} did not exit")
            return self.kill_process(process)
        if status != 0 and process.number not in self.kill_times:
            self.crashes.append(f"process {process.number} exited with status {status}")

    def take_over(self, index: int, kind: str, seconds: float, generator: random.Random) -> None:
        """Each kind other than `takeover` disturbs a first takeover at a random step, and then makes a second one."""
        predecessors = [self.processes[index]]
        if kind != "takeover":
            predecessors.append(self.spawn_node(index))
            time.sleep(0.02 + 0.35 * generator.random())
            target = predecessors[kind.endswith("successor")]
            if kind.startswith("kill"):
                self.kill_process(target)
            elif kind.startswith("pause"):
                target.child.send_signal(signal.SIGSTOP)
                time.sleep(seconds)
                target.child.send_signal(signal.SIGCONT)
            # Of several successors, any can be the last.
            read_line(predecessors[1].child)
        self.start_node(index)
        for process in predecessors:
            self.wait_for_exit(process)

    def restart_node(self, index: int, kind: str, seconds: float, generator: random.Random) -> None:
        process, state = self.processes[index], self.directory / f"node-{index}/state"
        backup = state.with_name("backup")
        if kind in ("copied_state", "overwritten_state") and state.exists():
            shutil.rmtree(backup, ignore_errors=True)
            # The running node renames files, and its socket cannot be copied.
            with contextlib.suppress(shutil.Error):
                shutil.copytree(state, backup)
        # These peers miss the revocations before the restart, and so present their tokens after it.
        others = [other for other in range(self.scenario.node_count) if other != index]
        isolated_peers = generator.sample(others, 2) if kind in ("cut_and_kill", *STATE_FAULTS) else []
        for peer in isolated_peers:
            self.network.set_rule(index, peer, loss=1)
        time.sleep(bool(isolated_peers) * (1 + seconds / 4))
        stop = generator.choice(["kill", "restart", "drain"]) if kind == "change_release" else kind
        if stop in ("restart", "drain", "shutdown"):
            process.send_command(stop)
        elif process.child.poll() is None:
            self.kill_process(process)
        self.wait_for_exit(process)
        for peer in isolated_peers:
            self.network.set_rule(index, peer)
        if kind in ("empty_state", "copied_state"):
            shutil.rmtree(state, ignore_errors=True)
        if kind in ("copied_state", "overwritten_state") and backup.exists():
            shutil.copytree(backup, state, dirs_exist_ok=True)
        time.sleep(seconds * generator.random() * (kind != "restart"))
        self.start_node(index, process.is_current != (kind == "change_release"))

    def disturb_links(self, index: int, peers: list[int], kind: str, seconds: float, generator: random.Random) -> None:
        outgoing, incoming = [(index, peer) for peer in peers], [(peer, index) for peer in peers]
        links = generator.choice([outgoing, incoming]) if kind in ("one_way", "delay") else outgoing + incoming
        rules: dict[str, dict[str, Any]] = dict(
            cut=dict(loss=1),
            one_way=dict(loss=1),
            udp=dict(loss=1, protocols=["udp"]),
            tcp=dict(loss=1, protocols=["tcp"]),
            loss=dict(loss=generator.uniform(0.02, 0.4)),
            jitter=dict(delay_ms=generator.uniform(0, 200), jitter_ms=generator.uniform(0, 100), duplication=0.1),
            delay=dict(delay_ms=1000 * seconds * generator.random()),
            replay=dict(replay=0.3, duplication=0.3),
        )
        for link in links:
            self.network.set_rule(*link, **rules[kind])
        time.sleep(seconds)
        for link in links:
            self.network.set_rule(*link)

    def inject_fault(self, index: int, kind: str, seconds: float, generator: random.Random) -> None:
        process, start = self.processes[index], read_clock()
        others = [other for other in range(self.scenario.node_count) if other != index]
        peers = others if generator.random() < 0.5 else generator.sample(others, generator.randint(1, 2))
        if kind in TAKEOVER_FAULTS and not process.is_current:
            kind = "restart"
        if kind in TAKEOVER_FAULTS:
            self.take_over(index, kind, seconds, generator)
        elif kind in RESTART_FAULTS:
            self.restart_node(index, kind, seconds, generator)
        elif kind == "evict":
            process.send_command(f"evict {generator.choice(others)}")
        elif kind == "pause":
            process.child.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            process.child.send_signal(signal.SIGCONT)
        else:
            self.disturb_links(index, peers, kind, seconds, generator)
        end = read_clock() + (kind == "delay") * int(seconds * 1e6)
        self.faults.append(dict(node=index, kind=kind, start=start, end=end, peers=peers))

    def inject_faults(self, index: int, kinds: list[str], end: float) -> None:
        generator = random.Random(f"{self.seed} {index} {kinds}")
        while kinds:
            time.sleep(generator.uniform(0.1, 2) * self.scenario.fault_interval_seconds)
            if time.monotonic() > end - 1:
                return
            seconds = min(self.scenario.max_fault_seconds * generator.random() ** 2, end - time.monotonic())
            self.inject_fault(index, generator.choice(kinds), seconds, generator)

    def collect_leftovers(self) -> dict[int, Any]:
        """Returns each node's table sizes that are not zero."""
        leftovers = {}
        for index, process in self.processes.items():
            process.send_command("statistics")
            if line := read_line(process.child):
                task_count, instance_count, statistics, audit_error = json.loads(line)
                gauges = dict(statistics, tasks=task_count, instances=instance_count, audit_error=audit_error)
                leftovers[index] = {
                    key: value for key, value in gauges.items() if value and key not in RETAINED_STATISTICS
                }
        return {index: gauges for index, gauges in leftovers.items() if gauges}

    def run_scenario(self) -> None:
        scenario, timeouts = self.scenario, self.scenario.timeouts
        try:
            for index in range(scenario.node_count):
                self.start_node(index, index not in scenario.previous_nodes)
            end = time.monotonic() + scenario.seconds
            # A node's process faults overlap with its network faults.
            groups = [[kind for kind in scenario.faults if (kind in NETWORK_FAULTS) == flag] for flag in (False, True)]
            jobs = list(itertools.product(scenario.faulty_nodes, groups))
            with concurrent.futures.ThreadPoolExecutor(len(jobs)) as executor:
                list(executor.map(lambda job: self.inject_faults(job[0], job[1], end), jobs))
            time.sleep(max(0.5, end - time.monotonic()))
            for process in self.processes.values():
                process.send_command("stop")
            settling_seconds = (
                2 * timeouts["call_timeout"] + 3 * timeouts["lease_duration"] + 2 * timeouts["certificate_ttl"]
            )
            deadline = time.monotonic() + settling_seconds
            while (leftovers := self.collect_leftovers()) and time.monotonic() < deadline:
                time.sleep(0.5)
            for process in self.processes.values():
                if process.child.poll() is not None:
                    self.crashes.append(f"process {process.number} exited with status {process.child.returncode}")
            summary = dict(
                timeouts=timeouts,
                faults=self.faults,
                crashes=self.crashes,
                kill_times=self.kill_times,
                survivors=[process.number for process in self.processes.values()],
                leftovers=leftovers,
                end=read_clock(),
            )
            (self.directory / "run.json").write_text(json.dumps(summary))
        finally:
            self.network.close()
