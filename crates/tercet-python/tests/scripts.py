"""Runs test code, or a Rust program, in a process of its own."""

import json
import subprocess
import sys
import textwrap
from pathlib import Path


def build_executable(package: str) -> str:
    """Builds a package of the Rust workspace, and returns the path of its executable."""
    command = ["cargo", "build", "--package", package, "--message-format", "json-render-diagnostics"]
    # In the workspace's own target directory, Cargo would replace the executable that concurrent Rust tests use.
    command += ["--target-dir", str(Path(__file__).parents[1] / "target")]
    messages = map(json.loads, subprocess.check_output(command, cwd=Path(__file__).parents[3]).splitlines())
    return next(message["executable"] for message in messages if message.get("executable"))


def run_script(body: str) -> subprocess.CompletedProcess[str]:
    """Runs `body` after a prelude that publishes an object of the node `host` at `uri`."""
    prelude = """
        import asyncio, os, signal, sys, tercet
        class Echo:
            @tercet.method
            def echo(self, value):
                return value
        host = tercet.Node("127.0.0.1:0")
        uri = host.publish("echo", host.host(Echo()))
    """
    script = textwrap.dedent(prelude) + textwrap.dedent(body)
    return subprocess.run(
        [sys.executable, "-W", "ignore::DeprecationWarning", "-c", script], capture_output=True, text=True, timeout=30
    )
