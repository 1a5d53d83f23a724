"""A Python worker in the Rust build grid."""

import asyncio
import itertools
import json
import random
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

import tercet

PACKAGE_DIRECTORY = Path(__file__).parents[1]


@pytest.fixture(scope="session")
def grid_executable():
    command = ["cargo", "build", "--package", "tercet-grid", "--message-format", "json-render-diagnostics"]
    messages = map(json.loads, subprocess.check_output(command, cwd=PACKAGE_DIRECTORY.parents[1]).splitlines())
    return next(message["executable"] for message in messages if message.get("executable"))


@pytest.fixture
def grid_uris(grid_executable, tmp_path):
    """Starts two Rust shards, the Python worker and a Rust scheduler. Yields the scheduler's and the shards' URIs."""
    identities = itertools.count(1)
    with ExitStack() as stack:

        def start_process(command, service=None):
            name = {"identity": next(identities), "incarnation": 0}
            process = stack.enter_context(
                subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            )
            stack.callback(process.kill)
            print(json.dumps({"name": name, "service": service}), file=process.stdin, flush=True)
            return {"name": name, "uri": process.stdout.readline()}

        rust_node = [grid_executable, "demo-node", tmp_path]
        shards = [start_process(rust_node, "Shard") for _ in range(2)]
        worker = start_process([sys.executable, PACKAGE_DIRECTORY / "examples/grid_worker.py"])
        scheduler = start_process(rust_node, {"Scheduler": {"shards": shards, "workers": [worker]}})
        yield [contact["uri"] for contact in [scheduler, *shards]]


async def test_python_worker_runs_the_jobs_of_a_rust_scheduler(grid_uris, client):
    scheduler, *shards = [await client.connect(uri) for uri in grid_uris]
    call_ids = ({"reference": 0, "position": position} for position in itertools.count())
    sources = [random.Random(length).randbytes(length) for length in (100, 2_000_000)]
    artifacts = []
    for shard_index, (shard, source) in enumerate(zip(shards, sources, strict=True)):
        shard.reserve(call_id=next(call_ids), name="source").detach()
        result = await shard.put(call_id=next(call_ids), name="source", data=tercet.ByteStream(source))
        artifacts.append({"shard_index": shard_index, "digest": tercet.unwrap_result(result)})

    async def check_job(input_indexes):
        job = {
            "inputs": [artifacts[index] for index in input_indexes],
            "output_shard_index": 0,
            "output_name": str(input_indexes),
            "build_time": {"secs": 0, "nanos": 1_000_000},
            "timeout": {"secs": 30, "nanos": 0},
        }
        build = tercet.unwrap_result(await scheduler.build(job=job))
        output = tercet.unwrap_result(await shards[0].get(call_id=next(call_ids), digest=build["output"]))
        assert await output.read_all() == b"".join(sources[index] for index in input_indexes)
        assert build["attempt_count"] == 1

    await asyncio.gather(*map(check_job, itertools.product(range(2), repeat=2)))
