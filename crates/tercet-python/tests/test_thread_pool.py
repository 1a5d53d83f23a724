"""Calls that wait for a thread, and the release of threads and descriptors."""

import asyncio
import concurrent.futures
import contextlib
import os
import sqlite3
import threading
import time
from collections.abc import AsyncIterator
from pathlib import Path

import pytest

import tercet
from objects import wait_until
from scripts import run_script
from tercet._thread_pool import ThreadPool


class Worker:
    def __init__(self):
        self.is_blocked, self.may_return = threading.Event(), threading.Event()
        self.values = []

    @tercet.method
    def block(self):
        self.is_blocked.set()
        self.may_return.wait(10)

    @tercet.method
    def append(self, value, duration=0):
        self.values.append(value)
        time.sleep(duration)


class LoopWorker(Worker):
    @tercet.method(concurrent=True)
    async def append_concurrently(self, value):
        self.values.append(value)


@pytest.fixture
async def pool_host():
    """An object on a node with one handler thread, and its URI."""
    async with tercet.Node("127.0.0.1:0", max_handler_threads=1) as node:
        worker = Worker()
        yield worker, node.publish("worker", node.host(worker))


async def occupy_thread(client, worker, uri):
    (await client.connect(uri)).block().detach()
    assert await asyncio.to_thread(worker.is_blocked.wait, 10)


async def test_waiting_call_does_not_start_after_its_deadline(pool_host, client):
    worker, uri = pool_host
    await occupy_thread(client, worker, uri)
    reference = await client.connect(uri)
    with pytest.raises(tercet.CallError):
        await reference.append(value="late").timeout(0.2)
    worker.may_return.set()
    await reference.append(value="next")
    assert worker.values == ["next"]


async def test_waiting_call_does_not_start_after_revocation(pool_host, client, host):
    worker, uri = pool_host
    await occupy_thread(client, worker, uri)
    revocable, revoker = (await client.connect(uri)).revocable()
    gift = host.redeem(await revocable.issue_certificate(host.id))
    await gift.ready()
    call = gift.append(value="revoked")
    await asyncio.sleep(0.2)
    await revoker.revoke()
    worker.may_return.set()
    with pytest.raises(tercet.NotExecutedError, match="revoked"):
        await call
    assert worker.values == []


async def test_concurrent_call_does_not_start_after_its_deadline(host, client):
    worker = LoopWorker()
    reference = await client.connect(host.publish("worker", host.host(worker)))
    with pytest.raises(tercet.CallError):
        reference.append_concurrently(value="late").timeout(0.2).wait()  # Blocks the host's event loop.
    await reference.append_concurrently(value="next")
    assert worker.values == ["next"]


async def test_thread_does_not_overtake_an_earlier_concurrent_call(host, client):
    worker = LoopWorker()
    reference = await client.connect(host.publish("worker", host.host(worker)))
    calls = [
        call
        for value in range(0, 100, 2)
        for call in (reference.append_concurrently(value=value), reference.append(value=value + 1))
    ]
    time.sleep(0.2)  # The calls arrive while the event loop is blocked.
    await asyncio.gather(*calls)
    assert worker.values == list(range(100))


class BatchWorker:
    """Blocks the event loop in the middle of a batch of concurrent calls."""

    def __init__(self, block_loop):
        self.block_loop = block_loop
        self.values = []

    @tercet.method(concurrent=True)
    async def append(self, value):
        self.values.append(value)
        if value == 20:
            self.block_loop()


async def test_call_in_a_batch_does_not_start_after_its_deadline(host, client):
    worker = BatchWorker(lambda: time.sleep(1.2))
    reference = await client.connect(host.publish("worker", host.host(worker)))
    calls = [reference.append(value=value).timeout(1 if value == 21 else 30) for value in range(40)]
    await asyncio.gather(*calls, return_exceptions=True)
    assert worker.values == [value for value in range(40) if value != 21]


async def test_detached_call_starts_after_waiting_for_a_thread(pool_host, client):
    worker, uri = pool_host
    await occupy_thread(client, worker, uri)
    reference = await client.connect(uri)
    reference.append(value="detached").timeout(0.1).detach()
    await asyncio.sleep(0.3)
    worker.may_return.set()
    await reference.append(value="next")
    assert worker.values == ["detached", "next"]


async def test_overloaded_host_keeps_its_goodput(pool_host, client):
    worker, uri = pool_host
    references = [await client.connect(uri) for _ in range(150)]
    calls = []
    for reference in references:  # Five times the capacity, for 3 s.
        calls.append(asyncio.create_task(reference.append(value=0, duration=0.1).timeout(0.6)))
        await asyncio.sleep(0.02)
    success_count = (await asyncio.gather(*calls, return_exceptions=True)).count(None)
    print(f"{success_count} of {len(worker.values)} started calls succeeded")
    assert success_count >= 24


def test_closed_event_loops_keep_no_descriptors():
    async def call_new_object(node):
        await node.host(Worker()).append(value=0)

    with tercet.Node() as node:
        asyncio.run(call_new_object(node))
        descriptor_count = len(os.listdir("/dev/fd"))
        for _ in range(20):
            asyncio.run(call_new_object(node))
        assert len(os.listdir("/dev/fd")) <= descriptor_count + 2


@pytest.mark.parametrize("statement", ["call.wait()", "with client: call.wait()", "asyncio.run(await_call())"])
def test_interrupt_does_not_wait_for_calls_or_handlers(statement):
    process = run_script(f"""
        import time
        class Sleeper:
            @tercet.method
            def sleep(self):
                time.sleep(0.5)
                print(time.time(), flush=True)
                os.kill(os.getpid(), signal.SIGINT)
                time.sleep(20)
        async def await_call():
            async with client:
                await call
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = tercet.Node()
        call = client.connect(host.publish("sleeper", host.host(Sleeper()))).wait().sleep()
        {statement}
    """)
    assert "KeyboardInterrupt" in process.stderr
    assert time.time() - float(process.stdout) < 4


async def test_first_call_on_a_gift_can_wait_beyond_its_start_window(
    pool_host: tuple[Worker, str], client: tercet.Node
) -> None:
    worker, uri = pool_host
    await occupy_thread(client, worker, uri)
    async with tercet.Node(config={"handoff_timeout": "8s"}) as recipient:
        gift = recipient.redeem(await (await client.connect(uri)).issue_certificate(recipient.id))
        call = gift.append(value="waited")
        await gift.ready()
        await asyncio.sleep(2.5)  # The start window is a quarter of `handoff_timeout`.
        worker.may_return.set()
        await call


class Store(Worker):
    def __init__(self) -> None:
        super().__init__()
        self.callers: list[str] = []

    @tercet.method
    def put(self, data: tercet.ByteStream, context: tercet.Context) -> int:
        self.callers.append(context.caller)
        return sum(map(len, data))


@contextlib.asynccontextmanager
async def stall_uploads(uri: str, upload_counts: list[int]) -> AsyncIterator[None]:
    """Starts uploads from one node for each count. They send nothing until the block ends, and must then succeed."""
    async with contextlib.AsyncExitStack() as stack:
        writers, uploads = [], []
        try:
            for upload_count in upload_counts:
                node = await stack.enter_async_context(tercet.Node())
                for _ in range(upload_count):
                    writer, stream = tercet.ByteStream.pipe()
                    writers.append(writer)
                    uploads.append((await node.connect(uri)).put(data=stream))
            yield
        finally:
            for writer in writers:
                await writer.finish()
        assert await asyncio.gather(*uploads) == len(uploads) * [0]


async def test_several_stalled_callers_do_not_take_every_thread(host: tercet.Node, client: tercet.Node) -> None:
    store = Store()
    uri = host.publish("store", host.host(store))
    async with stall_uploads(uri, 4 * [50] + 70 * [1]):
        await wait_until(lambda: len(set(store.callers)) == 74)
        await (await client.connect(uri)).append(value=0).timeout(10)
        assert len(store.callers) <= 64 + 74, "a caller gets at most one additional thread"


async def test_stalled_callers_do_not_exceed_an_explicit_thread_limit(client: tercet.Node) -> None:
    async with tercet.Node("127.0.0.1:0", max_handler_threads=2) as host:
        store = Store()
        async with stall_uploads(host.publish("store", host.host(store)), [1, 1, 1]):
            await wait_until(lambda: len(store.callers) == 2)
            await asyncio.sleep(2)
            assert len(store.callers) == 2


@pytest.mark.xfail(
    strict=True,
    raises=(tercet.NotExecutedError, tercet.OutcomeUnknownError),
    reason="an explicit `max_handler_threads` allows no additional thread",
)
async def test_stalled_callers_leave_a_thread_of_an_explicit_limit(client: tercet.Node) -> None:
    async with tercet.Node("127.0.0.1:0", max_handler_threads=2) as host:
        store = Store()
        uri = host.publish("store", host.host(store))
        async with stall_uploads(uri, [1, 1]):
            await wait_until(lambda: len(store.callers) == 2)
            await (await client.connect(uri)).append(value=0).timeout(3)


async def test_additional_threads_do_not_keep_a_caller_from_its_second_one(
    host: tercet.Node, client: tercet.Node
) -> None:
    store = Store()
    uri = host.publish("store", host.host(store))
    pipes = [tercet.ByteStream.pipe() for _ in range(2)]
    uploads = [(await client.connect(uri)).put(data=stream) for _, stream in pipes]
    await wait_until(lambda: len(store.callers) == 2)
    async with stall_uploads(uri, 70 * [1]):
        await wait_until(lambda: len(store.callers) == 72)
        await pipes[0][0].finish()
        try:
            await (await client.connect(uri)).append(value=0).timeout(10)
        finally:
            await pipes[1][0].finish()
    assert await asyncio.gather(*uploads) == [0, 0]


@pytest.mark.parametrize("other_caller_count", [0, 20])
async def test_call_ahead_of_a_gift_does_not_wait_for_its_givers_threads(
    host: tercet.Node, client: tercet.Node, other_caller_count: int
) -> None:
    store = Store()
    uri = host.publish("store", host.host(store))
    pipes = [tercet.ByteStream.pipe() for _ in range(60)]
    uploads = [(await client.connect(uri)).put(data=stream) for _, stream in pipes]
    await wait_until(lambda: len(store.callers) == 48)
    async with stall_uploads(uri, other_caller_count * [1]), tercet.Node() as worker:
        try:
            await wait_until(lambda: len(store.callers) == 48 + other_caller_count)
            given = await client.connect(uri)
            for value in range(100):
                given.append(value=value).detach()
            await asyncio.sleep(0.1)  # The first call waits before the gift exists.
            gift = worker.redeem(await given.issue_certificate(worker.id))
            await gift.append(value=100).timeout(20)
            assert (store.values, store.callers.count(client.id)) == (list(range(101)), 48)
        finally:
            for writer, _ in pipes:
                await writer.finish()
    assert await asyncio.gather(*uploads) == 60 * [0]


def test_additional_threads_are_limited() -> None:
    process = run_script("""
        import threading
        from tercet._thread_pool import record_stall
        starts, may_return = threading.Semaphore(0), threading.Event()

        def stall_job():
            record_stall()
            starts.release()
            may_return.wait()

        for caller in range(1100):
            host._executor.submit(str(caller), stall_job, lambda: False)
        for _ in range(1024):
            starts.acquire()
        print(sum(thread.name == "tercet-handler" for thread in threading.enumerate()))
        may_return.set()
        for _ in range(1024, 1100):
            starts.acquire()
    """)
    assert (process.stdout, process.stderr) == ("1024\n", "")


async def test_blocked_finalizers_delay_no_call_and_no_other_finalizer(host: tercet.Node, client: tercet.Node) -> None:
    pipes, finalized_indexes = [tercet.ByteStream.pipe() for _ in range(3)], []

    class Session(Worker):
        def __init__(self, index: int) -> None:
            self.index = index

        def __del__(self) -> None:
            finalized_indexes.append(self.index)
            pipes[self.index][1].read_all().wait()

    worker = await client.connect(host.publish("worker", host.host(Worker())))
    try:
        await asyncio.to_thread(lambda: [host.host(Session(index)).release() for index in range(3)])
        await wait_until(lambda: finalized_indexes)
        await worker.append(value=0).timeout(10)
        await wait_until(lambda: len(finalized_indexes) == 3)
    finally:
        for writer, _ in pipes:
            await writer.finish()


async def test_long_call_ahead_of_one_gift_does_not_block_another_on_a_full_pool(
    host: tercet.Node, client: tercet.Node
) -> None:
    store = Store()
    uri = host.publish("store", host.host(store))
    async with stall_uploads(uri, 64 * [1]), tercet.Node() as worker:
        await wait_until(lambda: len(store.callers) == 64)
        pipes, uploads, gifts = [tercet.ByteStream.pipe() for _ in range(2)], [], []
        try:
            for index in range(3):  # The first call takes the giver's own thread.
                given = await client.connect(uri)
                uploads.append(given.put(data=pipes[index][1]) if index < 2 else given.append(value=0))
                gifts.append(worker.redeem(await given.issue_certificate(worker.id)))
                await wait_until(lambda index=index: len(store.callers) == min(65 + index, 66))
            await gifts[2].append(value=1).timeout(10)
        finally:
            for writer, _ in pipes:
                await writer.finish()
        assert (await asyncio.gather(*uploads), store.values) == ([0, 0, None], [0, 1])


@pytest.mark.xfail(strict=True, raises=tercet.CallError, reason="the outer calls hold their caller's share of threads")
async def test_nested_call_gets_a_thread_while_outer_calls_hold_its_callers_share(
    host: tercet.Node, client: tercet.Node
) -> None:
    outer_count, may_return = 0, asyncio.Event()

    class Service(Worker):
        @tercet.method
        def call_back(self, listener: tercet.Reference) -> None:
            listener.notify().wait()

    class Listener:
        @tercet.method
        async def notify(self) -> None:
            nonlocal outer_count
            outer_count += 1
            await may_return.wait()

    uri = host.publish("service", host.host(Service()))
    calls = [(await client.connect(uri)).call_back(listener=client.host(Listener())) for _ in range(48)]
    await wait_until(lambda: outer_count == 48)
    try:
        await (await client.connect(uri)).append(value=0).timeout(3)  # A listener would make this call.
    finally:
        may_return.set()
        await asyncio.gather(*calls)


async def test_long_methods_of_two_givers_leave_a_thread(host: tercet.Node, client: tercet.Node) -> None:
    callers, may_return = [], threading.Event()

    class Service(Worker):
        @tercet.method
        def run_job(self, context: tercet.Context) -> None:
            callers.append(context.caller)
            may_return.wait()

    uri, calls, gifts = host.publish("service", host.host(Service())), [], []
    async with tercet.Node() as first_giver, tercet.Node() as second_giver, tercet.Node() as recipient:
        try:
            for giver, has_gifts, call_count in [
                (first_giver, False, 48),
                (first_giver, True, 12),
                (second_giver, False, 3),
                (second_giver, True, 1),
            ]:
                for _ in range(call_count):
                    given = await giver.connect(uri)
                    calls.append(given.run_job())
                    if has_gifts:
                        gifts.append(recipient.redeem(await given.issue_certificate(recipient.id)))
                await wait_until(lambda: len(callers) == len(calls))
            await (await client.connect(uri)).append(value=0).timeout(3)
        finally:
            may_return.set()
            await asyncio.gather(*calls)


def test_call_waits_once_for_the_finalizers_of_many_objects(monkeypatch: pytest.MonkeyPatch) -> None:
    timeouts, wait_until_idle = [], ThreadPool.wait_until_idle
    monkeypatch.setattr(
        ThreadPool,
        "wait_until_idle",
        lambda pool, timeout: (timeouts.append(timeout), wait_until_idle(pool, timeout))[1],
    )
    with tercet.Node() as node:
        worker = node.host(Worker())
        for _ in range(1000):
            node.host(Worker()).release()
        worker.append(value=0).wait()
    assert sum(map(bool, timeouts)) <= 1


def test_objects_of_a_closed_loop_are_dropped_in_its_thread() -> None:
    threads, references = [], []

    class Session(Worker):
        def __del__(self) -> None:
            threads.append(threading.current_thread())

    async def host_session(node: tercet.Node) -> None:
        references.append(node.host(Session()))

    with tercet.Node() as node:
        asyncio.run(host_session(node))
    assert threads == [threading.current_thread()]


@pytest.mark.parametrize("trigger", ["shutdown", "release_then_shutdown", "release"])
@pytest.mark.parametrize("is_main_thread", [True, False])
def test_finalizer_can_commit_to_sqlite_after_its_loop_has_closed(
    tmp_path: Path, trigger: str, is_main_thread: bool
) -> None:
    check_commit_of_finalizer(tmp_path, trigger, is_main_thread)


@pytest.mark.parametrize("is_main_thread", [True, False])
def test_finalizer_can_commit_to_sqlite_after_a_shutdown_in_another_thread(
    tmp_path_factory: pytest.TempPathFactory, is_main_thread: bool
) -> None:
    for _ in range(20):  # The loop's thread occasionally drops the object first.
        check_commit_of_finalizer(tmp_path_factory.mktemp("journal"), "shutdown_in_another_thread", is_main_thread)


def check_commit_of_finalizer(directory: Path, trigger: str, is_main_thread: bool) -> None:
    class Journal:
        def __init__(self) -> None:
            self.connection = sqlite3.connect(directory / "journal")
            self.connection.execute("CREATE TABLE entries (value)")

        @tercet.method
        async def append(self) -> None:
            self.connection.execute("INSERT INTO entries VALUES (7)")

        def __del__(self) -> None:
            self.connection.commit()
            self.connection.close()

    async def host_journal() -> None:
        references.append(node.host(Journal()))
        await references[0].append()

    def read_entries() -> list[tuple[int]]:
        with contextlib.closing(sqlite3.connect(directory / "journal")) as connection:
            return connection.execute("SELECT * FROM entries").fetchall()

    def run_program() -> None:
        asyncio.run(host_journal())
        if trigger.startswith("release"):
            references.clear()
        if trigger == "shutdown_in_another_thread":
            with concurrent.futures.ThreadPoolExecutor(1) as other_executor:
                other_executor.submit(lambda: node.shutdown().wait()).result()
            return
        deadline = time.monotonic() + 30
        while trigger == "release" and not read_entries():
            assert time.monotonic() < deadline
            if not is_main_thread:
                node.host(Worker())
        node.shutdown().wait()

    node, references = tercet.Node(), []
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        run_program() if is_main_thread else executor.submit(run_program).result()
    assert read_entries() == [(7,)]


@pytest.mark.parametrize("loop_state", ["none", "running", "stopping"])
def test_shutdown_waits_for_the_finalizers_of_its_objects(loop_state: str) -> None:
    finalized_indexes, references = [], []

    class Session(Worker):
        def __init__(self, index: int) -> None:
            self.index = index

        def __del__(self) -> None:
            time.sleep(0.1)
            finalized_indexes.append(self.index)

    async def host_sessions() -> None:
        references.extend(node.host(Session(index)) for index in range(4))

    def stop_loop() -> None:
        if threading.current_thread() is thread:  # The runner's `close` also runs the loop.
            loop.stop()

    with asyncio.Runner() as runner:
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            with tercet.Node(config={"shutdown_timeout": "100s"}) as node:
                if loop_state == "none":
                    references.extend(node.host(Session(index)) for index in range(4))
                else:
                    asyncio.run_coroutine_threadsafe(host_sessions(), loop).result()
                if loop_state == "stopping":
                    loop.call_soon_threadsafe(lambda: (time.sleep(0.3), stop_loop()))
                del references[:2]
            assert sorted(finalized_indexes) == [0, 1, 2, 3]
        finally:
            loop.call_soon_threadsafe(stop_loop)
            thread.join()


async def test_shutdown_does_not_wait_for_the_event_loop_that_it_blocks() -> None:
    with tercet.Node(config={"shutdown_timeout": "100s"}) as node:  # That exceeds the test's timeout.
        reference = node.host(Worker())
    assert reference.reference_state == "broken"
