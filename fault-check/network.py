"""A network namespace for each node, behind the router of `src/router.rs`."""

import select
import subprocess
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import IO

PROTOCOLS = ("udp", "tcp")
PROCESS_TIMEOUT_SECONDS = 40


def read_line(child: subprocess.Popen[str]) -> str:
    """Returns an empty string after an exit or a timeout."""
    assert child.stdout
    return child.stdout.readline() if select.select([child.stdout], [], [], PROCESS_TIMEOUT_SECONDS)[0] else ""


class Network:
    """Node `index` has the address 10.0.0.(index + 1)."""

    def __init__(self, binary: Path, node_count: int) -> None:
        self.lock = threading.Lock()
        self.children: list[subprocess.Popen[str]] = []
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self.namespaces = [self.start_process(command) for _ in range(node_count)]
        for namespace in self.namespaces:
            assert read_line(namespace) == "\n"
        self.router = self.start_process([str(binary), "router", *(str(owner.pid) for owner in self.namespaces)])
        assert read_line(self.router) == "ready\n"
        for index in range(node_count):
            script = (
                f"ip link set lo up; ip address add 10.0.0.{index + 1}/16 dev tun0;"
                "ip link set tun0 mtu 1500 txqueuelen 5000 up"
            )
            subprocess.run(self.wrap_command(index, ["sh", "-ec", script]), check=True)

    def start_process(self, command: list[str], stderr: IO[str] | None = None) -> subprocess.Popen[str]:
        pipe = subprocess.PIPE
        child = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=stderr, text=True, bufsize=1)
        self.children.append(child)
        return child

    def wrap_command(self, index: int, command: list[str]) -> list[str]:
        return ["nsenter", "--target", str(self.namespaces[index].pid), "--net", *command]

    def set_rule(
        self,
        source: int,
        destination: int,
        protocols: Sequence[str] = PROTOCOLS,
        loss: float = 0,
        duplication: float = 0,
        delay_ms: float = 0,
        jitter_ms: float = 0,
        replay: float = 0,
    ) -> None:
        with self.lock:
            for protocol in protocols:
                fields = [source, destination, protocol, loss, duplication, delay_ms, jitter_ms, replay]
                print(*fields, file=self.router.stdin)

    def close(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()
