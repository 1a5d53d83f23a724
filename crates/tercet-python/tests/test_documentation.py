"""Runs the examples of `docs/python.md` and `docs/command-line.md`."""

import ast
import asyncio
import contextlib
import hashlib
import inspect
import math
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

import tercet
from scripts import build_executable

DOCS_DIRECTORY = Path(__file__).parents[3] / "docs"


def list_examples(page: str, languages: str) -> list[str]:
    return re.findall(rf"^```(?:{languages})\n(.*?)^```", (DOCS_DIRECTORY / page).read_text(), re.DOTALL | re.MULTILINE)


class Service:
    """The shard, the store, the log and the worker of the examples."""

    def __init__(self, node: tercet.Node) -> None:
        self.node, self.calls = node, []

    @tercet.method
    def reserve(self, job_id: int) -> None:
        pass

    @tercet.method
    def put(self, job_id: int = 0, data: Any = None, name: str = "", artifact: Any = None) -> dict[str, int]:
        return {"Ok": len((data or self.node.fetch_blob(artifact)).read_all().wait())}

    @tercet.method
    def get(self, job_id: int = 0, name: str = "") -> object:
        return self.node.host_blob(b"image").wait() if name else {"Ok": tercet.ByteStream(b"artifact")}

    @tercet.method
    def tail(self) -> tercet.MessageStream[dict[str, str]]:
        return tercet.MessageStream([{"text": "first line"}])

    @tercet.method
    def open(self, name: str) -> dict[str, tercet.Reference]:
        return {"Ok": self.node.host(self)}

    @tercet.method
    def append(self, line: str) -> None:
        self.calls.append(line)

    @tercet.method
    def install(self, toolchain: tercet.Reference) -> None:
        self.node.fetch_blob(toolchain).read_all().wait()


@pytest.fixture
def working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.chdir(tmp_path)
    for name in ("main.o", "toolchain.tar"):
        Path(name).write_bytes(bytes(300_000))
    return tmp_path


# The first example is a whole program, which `test_node.py` runs.
@pytest.mark.parametrize("example", list_examples("python.md", "python")[1:], ids=lambda text: text.splitlines()[0])
async def test_python_example_runs(
    example: str, host: tercet.Node, client: tercet.Node, fixed_address: str, working_directory: Path
) -> None:
    uri = host.publish("service", host.host(Service(host)))
    service, blob = await client.connect(uri), await client.connect(host.publish("blob", await host.host_blob(b"blob")))
    names: dict[str, Any] = dict.fromkeys(["shard", "log", "worker"], service)
    names |= {"tercet": tercet, "contextlib": contextlib, "math": math, "Iterator": Iterator, "uri": uri, "blob": blob}
    names |= {"node": client, "shard_node": client, "worker_node": client, "root": working_directory, "Output": Service}
    for placeholder, value in [("0.0.0.0:7400", fixed_address), ("/srv/shard/tercet", "state")]:
        example = example.replace(placeholder, value)
    try:
        result = eval(compile(example, "python.md", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), names)
        if inspect.iscoroutine(result):
            await result
    finally:
        tercet.set_interceptors([])
        await names["node"].shutdown()


@pytest.fixture(scope="module")
def command_directory() -> Path:
    return Path(build_executable("tercet-cli")).parent


async def test_command_line_examples_run(
    host: tercet.Node, fixed_address: str, working_directory: Path, command_directory: Path
) -> None:
    service = Service(host)
    for name in ("shard", "store", "log"):
        tercet.save_uri(host.publish(name, host.host(service)), f"{name}.uri")
    Path("fleet/shard").mkdir(parents=True)
    for path in ("scheduler.uri", "fleet/shard/administration.uri"):
        tercet.save_uri(host.publish_administration(path), path)
    lines = [line for text in list_examples("command-line.md", "sh") for line in text.splitlines()]
    lines += re.findall(r"^\$ (.*)", "".join(list_examples("command-line.md", "console")), re.MULTILINE)
    script = "\n".join(line for line in lines if not line.startswith("cargo install"))
    script = script.replace("0.0.0.0:7400", fixed_address).replace(
        "# runs until SIGINT or SIGTERM", "> /dev/null 2>&1 & until [ -e toolchain.uri ]; do sleep 0.01; done"
    )
    environment = os.environ | {"HOME": str(working_directory), "PATH": f"{command_directory}:{os.environ['PATH']}"}
    command = ["bash", "-euxo", "pipefail", "-c", script]
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True, process_group=0) as process:
        try:
            output, _ = await asyncio.to_thread(process.communicate)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert (process.returncode, service.calls) == (0, ["hello", "hello"])
    assert "first line\n" in output
    assert hashlib.sha256(b"artifact").hexdigest() in output
