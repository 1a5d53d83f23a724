"""Runs test code in a process of its own."""

import subprocess
import sys
import textwrap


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
