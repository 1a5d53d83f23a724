"""Persistent objects, with Python as their host and as their holder."""

import asyncio
import contextlib
import gc
import shutil
import signal
import subprocess
import sys
import threading
import time
import weakref
from pathlib import Path

import pytest

import tercet
from objects import wait_until
from scripts import run_script


class HostProcess:
    def __init__(self, directory, loader_kind, address):
        self.directory, self.loader_kind, self.address = directory, loader_kind, address
        self.start()

    def start(self):
        script = Path(__file__).with_name("persistent_host.py")
        command = [sys.executable, script, self.directory, self.address, self.loader_kind]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        (self.uri,) = self.process.stdout.readline().split()

    def kill(self):
        with self.process:
            self.process.kill()

    def restart(self):
        self.kill()
        self.start()


class Value:
    @tercet.method
    def read(self):
        return 7


@pytest.fixture(params=["async", "blocking"])
def process(request, tmp_path, fixed_address):
    process = HostProcess(tmp_path, request.param, fixed_address)
    yield process
    process.kill()


@pytest.fixture
async def store(process, client):
    return await client.connect(process.uri)


async def test_gift_survives_a_kill_of_its_host_without_its_giver(process, client):
    async with tercet.Node() as giver:
        counter = await (await giver.connect(process.uri)).create(key="größe")
        gift = client.redeem(await counter.issue_certificate(client.id))
        assert await gift.add(amount=1) == 1
    object_id = gift.object_id
    lost_call = gift.add(amount=10, delay=60)
    while (process.directory / "größe").read_text() != "11":
        await asyncio.sleep(0.01)
    process.kill()
    assert await gift.wait_for_reference_state("restoring") == "restoring"
    queued_calls = [gift.add(amount=100), gift.add(amount=1000)]
    process.start()
    with pytest.raises(tercet.OutcomeUnknownError):
        await lost_call
    assert [await call for call in queued_calls] == [111, 1111]
    assert (gift.reference_state, gift.object_id) == ("healthy", object_id)


@pytest.mark.parametrize("takes_over", [True, False])
async def test_planned_restarts_fail_no_call(process, store, takes_over):
    counter, total = await store.create(key="counter"), 0

    def replace_process():
        predecessor = process.process
        if takes_over:
            process.start()
        else:
            predecessor.terminate()
        with predecessor:
            assert (predecessor.stdout.read(), predecessor.wait()) == (f"{takes_over} 0\n", 0)
        if not takes_over:
            process.start()

    for _ in range(2):
        replacement = asyncio.create_task(asyncio.to_thread(replace_process))
        while not replacement.done():
            calls = [counter.add(amount=1, delay=0.002) for _ in range(4)]
            assert [await call for call in calls] == [total + 1, total + 2, total + 3, total + 4]
            total += 4
        await replacement
    assert await counter.add(amount=1) == total + 1


async def test_cancelled_wait_for_a_successor_hands_nothing_over(tmp_path):
    options = {"key": tercet.NodeKey.load_or_generate(tmp_path / "key"), "state_directory": tmp_path / "tercet"}
    async with tercet.Node("127.0.0.1:0", **options) as node:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(node.shutdown_for_successor(0), 0.01)
        with pytest.raises(BlockingIOError, match="does not hand the node over"):
            tercet.Node("127.0.0.1:0", config={"shutdown_timeout": "100ms"}, **options)
        with pytest.raises(ValueError, match="grace_period"):
            node.shutdown_for_restart(-1)
        start = asyncio.create_task(asyncio.to_thread(tercet.Node, "127.0.0.1:0", **options))
        assert await node.wait_for_successor()
        assert (await node.shutdown_for_restart(0))["is_handed_over"]
        assert not await node.wait_for_successor()
    async with await start as successor:
        assert successor.addresses == node.addresses


async def test_ctrl_c_under_asyncio_ends_a_successor_before_the_handover(tmp_path, fixed_address):
    key = tercet.NodeKey.load_or_generate(tmp_path / "host.key")
    async with tercet.Node(fixed_address, key=key, state_directory=tmp_path / "tercet") as node:
        command = [sys.executable, Path(__file__).with_name("persistent_host.py"), tmp_path, fixed_address, "async"]
        # A shell's background job inherits an ignored SIGINT.
        with subprocess.Popen(
            ["env", "--default-signal=INT", *command], stderr=subprocess.PIPE, text=True
        ) as successor:
            try:
                assert await node.wait_for_successor()
                successor.send_signal(signal.SIGINT)
                assert successor.communicate(timeout=20)[1].endswith("KeyboardInterrupt\n")
            finally:
                successor.kill()


async def test_revocation_and_eviction_survive_a_restart(process, store):
    counter = await store.create(key="counter")
    revocable, revoker = counter.revocable()
    async with tercet.Node() as revoked_node, tercet.Node() as evicted_node:
        revoked = revoked_node.redeem(await revocable.issue_certificate(revoked_node.id))
        evicted = evicted_node.redeem(await counter.issue_certificate(evicted_node.id))
        assert [await revoked.add(amount=1), await evicted.add(amount=1)] == [1, 2]
        assert await store.evict(node_id=evicted_node.id) == 1
        process.restart()
        await revoker.revoke()
        process.restart()
        for reference in [revoked, evicted]:
            with pytest.raises(tercet.CallError):
                await reference.add(amount=1)
            assert await reference.wait_for_reference_state() == "broken"
        assert (process.directory / "counter").read_text() == "2"


async def test_reference_to_a_deleted_object_breaks_and_a_failed_load_is_repeated(process, store):
    deleted, damaged, intact = [await store.create(key=key) for key in ["deleted", "damaged", "intact"]]
    assert [await counter.add(amount=1) for counter in [deleted, damaged, intact]] == [1, 1, 1]
    process.kill()
    (process.directory / "deleted").unlink()
    (process.directory / "damaged").write_text("?")
    process.start()
    with pytest.raises(tercet.CallError):
        await store.create(key="other")
    assert "no longer exists" in str(await deleted.closed())
    assert await intact.add(amount=1) == 2
    with pytest.raises(tercet.NotExecutedError):
        await damaged.add(amount=1).timeout(0.2)
    assert damaged.reference_state == "restoring"
    (process.directory / "damaged").write_text("1")
    assert await damaged.add(amount=1) == 2


async def test_empty_directory_restores_nothing(process, store):
    counter = await store.create(key="counter")
    await counter.add(amount=1)
    process.kill()
    shutil.rmtree(process.directory / "tercet")
    process.start()
    with pytest.raises(tercet.CallError):
        await counter.add(amount=1)
    assert "state directory" in str(await counter.closed())


async def test_blob_survives_a_restart(tmp_path, client, fixed_address):
    async def load_blob(node, key):
        return await node.host_blob(key.encode())

    options = {"key": tercet.NodeKey.generate(), "state_directory": tmp_path, "object_loader": load_blob}
    async with tercet.Node(fixed_address, **options) as node:
        blob = await client.connect(node.publish("blob", node.host_persistent("abc", await node.host_blob(b"abc"))))
    async with tercet.Node(node.addresses[0], **options):
        await blob.wait_for_reference_state("healthy")
        assert await client.fetch_blob(blob).read_all() == b"abc"


def test_key_has_one_instance_until_it_is_released(tmp_path):
    instances = []

    def load_value(node, key):
        instances.append(weakref.ref(value := Value()))
        return value

    with tercet.Node(key=tercet.NodeKey.generate(), state_directory=tmp_path, object_loader=load_value) as node:
        with node.load_persistent("a").wait() as first, node.host_persistent("a", Value()) as second:
            assert (first.object_id, second.read().wait(), len(instances)) == (second.object_id, 7, 1)
        while instances[0]():
            time.sleep(0.01)
        assert (node.load_persistent("a").wait().read().wait(), len(instances)) == (7, 2)


def test_successor_waits_for_a_running_handler_without_the_gil(tmp_path):
    key, started, events = tercet.NodeKey.generate(), threading.Event(), []

    class Slow:
        @tercet.method
        def run(self):
            started.set()
            time.sleep(0.5)
            events.append("handler returned")

    predecessor = tercet.Node(key=key, state_directory=tmp_path, config={"shutdown_timeout": "10ms"})
    predecessor.host_persistent("slow", Slow()).run().detach()
    started.wait()
    shutdown = predecessor.shutdown()
    with tercet.Node(key=key, state_directory=tmp_path):
        events.append("successor started")
    shutdown.wait()
    assert events == ["handler returned", "successor started"]


def test_bad_input_is_refused_with_its_cause(tmp_path):
    key = tercet.NodeKey.generate()

    async def load_async(node, key):
        return Value()

    with pytest.raises(ValueError, match="stored `key`"):
        tercet.Node(state_directory=tmp_path)
    with pytest.raises(ValueError, match="state_directory"):
        tercet.Node(key=key, object_loader=lambda node, key: None)
    with pytest.raises(RuntimeError, match="running event loop"):
        tercet.Node(key=key, state_directory=tmp_path, object_loader=load_async)
    with tercet.Node() as node, pytest.raises(ValueError, match="state_directory"):
        node.host_persistent("a", Value())
    with tercet.Node(key=key, state_directory=tmp_path, object_loader=lambda *args: load_async(*args)) as node:
        for object_key in ["", "x" * 256]:
            with pytest.raises(ValueError, match="255"):
                node.host_persistent(object_key, Value())
        with pytest.raises(tercet.BrokenReferenceError, match="async def"):
            node.load_persistent("a").wait()
        with pytest.raises(BlockingIOError, match="locked"):
            tercet.Node(key=key, state_directory=tmp_path, config={"shutdown_timeout": "10ms"})
    (tmp_path / "state").write_text("other")
    with pytest.raises(OSError, match="damaged"):
        tercet.Node(key=key, state_directory=tmp_path)


def test_node_with_a_loader_is_collected_after_its_shutdown(tmp_path):
    with tercet.Node(key=tercet.NodeKey.generate(), state_directory=tmp_path, object_loader=lambda *_: Value()) as node:
        node.load_persistent("a").wait()
    reference = weakref.ref(node)
    del node
    while reference():
        gc.collect()


@pytest.mark.parametrize("task_kind", ["method", "loader", "catching_method", "finished_method"])
async def test_cancelled_task_keeps_the_directory_from_a_successor(tmp_path, task_kind):
    has_started, may_return = threading.Event(), threading.Event()

    async def write_in_thread(*_):
        await asyncio.to_thread(lambda: (has_started.set(), may_return.wait()))

    class Register:
        @tercet.method
        async def write(self):
            with contextlib.suppress(asyncio.CancelledError if task_kind == "catching_method" else ()):
                await write_in_thread()

    options = {"key": tercet.NodeKey.generate(), "state_directory": tmp_path, "config": {"shutdown_timeout": "10ms"}}
    try:
        async with tercet.Node(object_loader=write_in_thread, **options) as node:
            work = node.load_persistent("a") if task_kind == "loader" else node.host_persistent("a", Register()).write()
            await asyncio.to_thread(has_started.wait)
            if task_kind == "finished_method":
                may_return.set()
                await work
        with contextlib.nullcontext() if task_kind == "finished_method" else pytest.raises(BlockingIOError):
            await (await asyncio.to_thread(tercet.Node, **options)).shutdown()
    finally:
        may_return.set()


@pytest.mark.parametrize("is_async", [False, True])
async def test_loader_that_outlasts_its_timeout_is_the_only_one_of_its_key(tmp_path, is_async):
    keys, may_return = [], threading.Event()

    def load(node, key):
        keys.append(key)
        may_return.wait()
        return Value()

    async def load_async(node, key):
        return await asyncio.to_thread(load, node, key)

    options = {"key": tercet.NodeKey.generate(), "state_directory": tmp_path, "config": {"call_timeout": "200ms"}}
    async with tercet.Node(object_loader=load_async if is_async else load, **options) as node:
        try:
            for _ in range(3):
                with pytest.raises(tercet.BrokenReferenceError, match="call_timeout"):
                    await node.load_persistent("a")
            await wait_until(lambda: keys)
            assert keys == ["a"]
        finally:
            may_return.set()


def test_exit_in_an_async_loader_fails_only_its_load(tmp_path):
    process = run_script(f"""
        async def exit_process(node, key):
            sys.exit(3)

        async def load_object():
            key = tercet.NodeKey.generate()
            async with tercet.Node(key=key, state_directory="{tmp_path}", object_loader=exit_process) as node:
                print(*await asyncio.gather(node.load_persistent("a"), return_exceptions=True))
        asyncio.run(load_object())
    """)
    assert (process.returncode, "SystemExit" in process.stdout) == (0, True)


async def test_method_that_handles_the_failure_of_a_task_group_releases_the_directory(tmp_path):
    async def raise_error():
        raise ValueError

    class Service:
        @tercet.method
        async def run_tasks(self):
            with contextlib.suppress(ExceptionGroup):
                async with asyncio.TaskGroup() as group:
                    group.create_task(raise_error())

    options = {"key": tercet.NodeKey.generate(), "state_directory": tmp_path}
    async with tercet.Node(**options) as node:
        await node.host(Service()).run_tasks()
    await tercet.Node(**options).shutdown()
