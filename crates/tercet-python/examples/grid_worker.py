"""A worker for a Rust `tercet-build` cluster. Usage: grid_worker.py URI_FILE

Unlike `crates/tercet-build/src/worker.rs`, it handles no symbolic links or output directories, and repeats no
transfer. Whoever has its URI can run commands on this machine.
"""

import asyncio
import hashlib
import signal
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import tercet

Struct = dict[str, Any]


class Worker:
    @tercet.method(concurrent=True)
    async def run(self, assignment: Struct) -> Struct:
        """Downloads the inputs of a job, runs its command, and uploads its outputs."""
        try:
            with TemporaryDirectory() as directory:
                return {"Ok": await run_job(assignment, Path(directory))}
        except tercet.ApplicationError as error:
            return {"Err": error.value}
        except tercet.TercetError as error:
            return {"Err": {"Unavailable": str(error)}}
        except (OSError, ValueError) as error:
            return {"Err": {"InvalidArgument": str(error)}}


async def run_job(assignment: Struct, directory: Path) -> Struct:
    job, output = assignment["job"], assignment["output"]["reference"]
    shards = {shard_id: gift["reference"] for shard_id, gift in assignment["inputs"]}
    await asyncio.gather(*(download_input(entry, shards, directory) for entry in job["inputs"]))
    try:
        process, has_timed_out = await asyncio.to_thread(run_command, job, directory), False
    except subprocess.TimeoutExpired as error:
        process = subprocess.CompletedProcess(error.cmd, -signal.SIGKILL, error.stdout or b"", error.stderr or b"")
        has_timed_out = True
    output_paths = [path for path in job["output_paths"] if (directory / path).exists() and not has_timed_out]

    async def upload_blob(content: bytes) -> Any:
        function = job["hash_function"]
        digest = {"function": function, "hash": hashlib.new(function, content).digest(), "size": len(content)}
        return tercet.unwrap_result(await output.put(digest=digest, data=tercet.ByteStream(content)))

    async def upload_file(path: str) -> Struct:
        blob, mode = await upload_blob((directory / path).read_bytes()), (directory / path).stat().st_mode
        return {"path": path, "kind": {"File": {"blob": blob, "is_executable": bool(mode & 0o100)}}}

    result = {
        "exit_code": process.returncode if process.returncode >= 0 else 128 - process.returncode,
        "has_timed_out": has_timed_out,
        "outputs": [await upload_file(path) for path in output_paths],
        "stdout": await upload_blob(process.stdout),
        "stderr": await upload_blob(process.stderr),
    }
    output.commit(result=result).detach()
    return result


async def download_input(entry: Struct, shards: dict[str, tercet.Reference], directory: Path) -> None:
    if entry["kind"] == "Directory":
        (directory / entry["path"]).mkdir(parents=True, exist_ok=True)
        return
    if "File" not in entry["kind"]:
        raise ValueError(f"the input {entry['path']!r} is a symbolic link")
    path, file = directory / entry["path"], entry["kind"]["File"]
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch(0o755 if file["is_executable"] else 0o644)
    if shard_id := file["blob"]["shard"]:
        stream = tercet.unwrap_result(await shards[shard_id].get(digest=file["blob"]["digest"]))
        await stream.save(path, sync=False)


def run_command(job: Struct, directory: Path) -> subprocess.CompletedProcess[bytes]:
    for path in job["output_paths"]:
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
    return subprocess.run(
        job["arguments"],
        cwd=directory / job["working_directory"],
        env=dict(job["environment"]),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        timeout=job["timeout"]["secs"] + job["timeout"]["nanos"] / 1e9,
    )


async def main() -> None:
    async with tercet.Node("127.0.0.1:0") as node:
        tercet.save_uri(node.publish("worker", node.host(Worker())), sys.argv[1])
        print(f"serving {sys.argv[1]!r}", flush=True)
        await asyncio.Event().wait()


asyncio.run(main())
