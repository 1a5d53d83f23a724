"""A host whose counters are files. Usage: persistent_host.py DIRECTORY ADDRESS {async,blocking}."""

import asyncio
import os
import signal
import sys
import time
from pathlib import Path

import tercet

directory, address, loader_kind = Path(sys.argv[1]), sys.argv[2], sys.argv[3]


class Counter:
    def __init__(self, path):
        self.path = path

    @tercet.method
    def add(self, amount, delay=0):
        total = int(self.path.read_text()) + amount
        self.path.write_text(str(total))
        time.sleep(delay)
        return total


class Store:
    def __init__(self, node):
        self.node = node

    @tercet.method
    def create(self, key):
        (directory / key).write_text("0")
        return self.node.host_persistent(key, Counter(directory / key))

    @tercet.method
    async def evict(self, node_id):
        return await self.node.evict(node_id)


def load_counter(node, key):
    path = directory / key
    if path.exists() and not path.read_text().isdigit():
        raise ValueError(f"{key} is damaged")
    return Counter(path) if path.exists() else None


async def load_counter_async(node, key):
    return await asyncio.to_thread(load_counter, node, key)


async def main():
    key = tercet.NodeKey.load_or_generate(directory / "host.key")
    loader = load_counter_async if loader_kind == "async" else load_counter
    async with tercet.Node(address, key=key, state_directory=directory / "tercet", object_loader=loader) as node:
        print(node.publish("store", node.host(Store(node))), flush=True)
        asyncio.get_running_loop().add_reader(sys.stdin, os._exit, 1)
        termination = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, termination.set)
        takeover = asyncio.create_task(node.shutdown_for_successor(1))
        await asyncio.wait([takeover, asyncio.create_task(termination.wait())], return_when=asyncio.FIRST_COMPLETED)
        report = takeover.result() if takeover.done() else await node.shutdown_for_restart(1)
        print(report["is_handed_over"], sum(report["interrupted"].values()), flush=True)


asyncio.run(main())
