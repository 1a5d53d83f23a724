"""Times Tercet beside grpcio on loopback. Needs a release build, and `pip install grpcio trustme`.

Each run has a new server process and a new client process. Both systems encrypt and authenticate both sides.
"""

import argparse
import asyncio
import multiprocessing
import os
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import grpcio_system
import tercet_system

SYSTEMS = {"tercet": tercet_system, "grpcio": grpcio_system}
SMALL_PAYLOAD = bytes(range(64))
LARGE_PAYLOAD = SMALL_PAYLOAD * 16384
FILE_BYTES = 512 << 20


async def measure_rate(run_operation, seconds, task_count=1):
    """Returns the operations a second of `task_count` closed loops."""

    async def run_loop(deadline):
        operation_count = 0
        while time.perf_counter() < deadline:
            await run_operation()
            operation_count += 1
        return operation_count

    await run_loop(time.perf_counter() + seconds / 10)
    start = time.perf_counter()
    counts = await asyncio.gather(*(run_loop(start + seconds) for _ in range(task_count)))
    return sum(counts) / (time.perf_counter() - start)


async def measure_client(system, style, address, directory, seconds):
    client_class = system.AsyncClient if style == "asyncio" else system.BlockingClient
    client = await client_class.connect(address, directory)

    async def check_echo(payload=SMALL_PAYLOAD):
        assert await client.echo(payload) == payload

    async def check_upload():
        assert await client.upload_file(directory / "file") == FILE_BYTES

    results = {"64 B calls/s, 1 in flight": await measure_rate(check_echo, seconds)}
    if style == "asyncio":
        results["64 B calls/s, 64 in flight"] = await measure_rate(check_echo, seconds, task_count=64)
    results["1 MiB calls/s"] = await measure_rate(lambda: check_echo(LARGE_PAYLOAD), seconds)
    results["file upload MB/s"] = await measure_rate(check_upload, seconds) * FILE_BYTES / 1e6
    await client.close()
    return results


def run_client(name, *arguments):
    return asyncio.run(measure_client(SYSTEMS[name], *arguments))


def run_server(name, style, directory, addresses):
    if style == "asyncio":
        asyncio.run(SYSTEMS[name].serve_async(directory, addresses.put))
    else:
        SYSTEMS[name].serve_blocking(directory, addresses.put)


def measure_system(name, style, directory, seconds):
    context = multiprocessing.get_context("spawn")
    addresses = context.Queue()
    server = context.Process(target=run_server, args=(name, style, directory, addresses))
    server.start()
    try:
        with context.Pool(1) as pool:
            return pool.apply(run_client, (name, style, addresses.get(timeout=30), directory, seconds))
    finally:
        server.terminate()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=1, help="duration of each measurement")
    options = parser.parse_args()

    samples = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory() as path:
        directory = Path(path)
        grpcio_system.create_certificates(directory)
        (directory / "file").write_bytes(os.urandom(1 << 20) * (FILE_BYTES >> 20))
        for style in ["asyncio", "blocking"] * options.runs:
            for name in SYSTEMS:
                for metric, value in measure_system(name, style, directory, options.seconds).items():
                    samples[f"{style}: {metric}"][name].append(value)

    print(f"| Median (range) | {' | '.join(SYSTEMS)} |\n|---|---|---|")
    for metric, systems in samples.items():
        cells = [f"{statistics.median(runs):,.0f} ({min(runs):,.0f} to {max(runs):,.0f})" for runs in systems.values()]
        print(f"| {metric} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
