"""A Python worker in a Rust build cluster."""

import asyncio
import hashlib
import itertools
import os
import random
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

import tercet
from scripts import build_executable

PACKAGE_DIRECTORY = Path(__file__).parents[1]


@pytest.fixture(scope="session")
def executable() -> str:
    return build_executable("tercet-build")


@pytest.fixture
def cluster_uris(executable: str, tmp_path: Path) -> Iterator[list[str]]:
    """Starts two Rust shards, the Python worker and a Rust scheduler. Yields the scheduler's and the shards' URIs."""
    with ExitStack() as stack:

        def start_process(*command: str | Path) -> None:
            process = stack.enter_context(subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            assert process.stdout.readline().startswith("serving")

        shard_files = ["shard0/node.uri", "shard1/node.uri"]
        for file in shard_files:
            start_process(executable, "shard", Path(file).parent)
        start_process(sys.executable, PACKAGE_DIRECTORY / "examples/grid_worker.py", "worker.uri")
        start_process(executable, "scheduler", "scheduler", "--workers", "worker.uri", "--shards", *shard_files)
        yield [tercet.load_uri(tmp_path / file) for file in ["scheduler/node.uri", *shard_files]]


async def test_python_worker_runs_the_jobs_of_a_rust_scheduler(cluster_uris: list[str], client: tercet.Node) -> None:
    scheduler, *shards = [await client.connect(uri) for uri in cluster_uris]
    sources = {f"source{length}": random.Random(length).randbytes(length) for length in (100, 2_000_000)}
    inputs, shards_by_id = [], {}
    for shard, (path, source) in zip(shards, sources.items(), strict=True):
        digest = {"function": "sha256", "hash": hashlib.sha256(source).digest(), "size": len(source)}
        blob = tercet.unwrap_result(await shard.put(digest=digest, data=tercet.ByteStream(source)))
        inputs.append({"path": path, "kind": {"File": {"blob": blob, "is_executable": False}}})
        shards_by_id[blob["shard"]] = shard

    async def check_job(job_id: int, paths: tuple[str, ...]) -> None:
        job = {
            "arguments": ["sh", "-c", f"cat {' '.join(paths)} > out/joined"],
            "environment": [("PATH", os.defpath)],
            "working_directory": "",
            "inputs": inputs,
            "output_paths": ["out/joined"],
            "hash_function": "sha256",
            "timeout": {"secs": 30, "nanos": 0},
        }
        execution = tercet.unwrap_result(await scheduler.execute(job_id=job_id, job=job))
        blob = execution["result"]["outputs"][0]["kind"]["File"]["blob"]
        output = tercet.unwrap_result(await shards_by_id[blob["shard"]].get(digest=blob["digest"]))
        assert await output.read_all() == b"".join(sources[path] for path in paths)
        assert execution["attempt_count"] == 1

    await asyncio.gather(*itertools.starmap(check_job, enumerate(itertools.product(sources, repeat=2))))


async def test_python_worker_reports_a_timeout_with_its_logs(cluster_uris: list[str], client: tercet.Node) -> None:
    job = {
        "arguments": ["sh", "-c", "echo started; exec sleep 60"],
        "environment": [("PATH", os.defpath)],
        "working_directory": "",
        "inputs": [{"path": "", "kind": "Directory"}],
        "output_paths": [],
        "hash_function": "sha256",
        "timeout": {"secs": 2, "nanos": 0},
    }
    scheduler = await client.connect(cluster_uris[0])
    result = tercet.unwrap_result(await scheduler.execute(job_id=0, job=job))["result"]
    assert (result["has_timed_out"], result["stdout"]["digest"]["size"]) == (True, len("started\n"))
