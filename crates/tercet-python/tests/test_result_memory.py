"""Results that are copied when their methods return, and wait for their caller."""

import asyncio
import contextlib
import threading
from collections.abc import Iterator

import pytest

import tercet
from objects import wait_until
from scripts import run_script

CALL_COUNT = 100
CONFIG = {"max_buffered_bytes": 16 << 20, "max_buffered_bytes_per_peer": 4 << 20}
RESULTS = {"rows": [b"x" * 1000] * 1000, "buffer": bytearray(1 << 20)}


class Store:
    """Records how many earlier results wait for the node whenever a method returns one of 1 MiB."""

    def __init__(self, node: tercet.Node) -> None:
        self.node = node
        self.waiting_counts: list[int] = []
        self.barrier, self.may_return = asyncio.Barrier(CALL_COUNT), threading.Event()

    def take_result(self, name: str) -> object:
        unfinished_count = CALL_COUNT - len(self.waiting_counts)
        self.waiting_counts.append(self.node.get_statistics()["incoming_call_count"] - unfinished_count)
        return RESULTS[name]

    @tercet.method(concurrent=True)
    async def get_async(self, name: str) -> object:
        await self.barrier.wait()
        return self.take_result(name)

    @tercet.method
    def get_blocking(self, name: str) -> object:
        self.may_return.wait()
        return self.take_result(name)


@pytest.mark.parametrize("name", RESULTS)
@pytest.mark.parametrize("method", ["get_async", "get_blocking"])
async def test_containers_that_wait_for_their_caller_are_limited(client: tercet.Node, method: str, name: str) -> None:
    async with tercet.Node("127.0.0.1:0", config=CONFIG, max_handler_threads=1) as host:
        store = Store(host)
        uri = host.publish("store", host.host(store))
        calls = [(await client.connect(uri))[method](name=name) for _ in range(CALL_COUNT)]
        await wait_until(lambda: store.waiting_counts or host.get_statistics()["incoming_call_count"] == CALL_COUNT)
        store.may_return.set()
        for result in await asyncio.gather(*calls):
            assert result == RESULTS[name]
    assert max(store.waiting_counts) <= 16, "the results must fit `max_buffered_bytes`"


class ReservingStore:
    """Records the node's memory whenever a method has reserved its result."""

    def __init__(self, node: tercet.Node) -> None:
        self.node = node
        self.buffered_bytes: list[int] = []
        self.barrier = asyncio.Barrier(CALL_COUNT)

    @tercet.method(concurrent=True)
    async def get_async(self, context: tercet.Context, length: int) -> bytearray:
        await self.barrier.wait()
        await context.reserve_result(length)
        self.buffered_bytes.append(self.node.get_statistics()["buffered_bytes"])
        return bytearray(length)

    @tercet.method
    def get_blocking(self, context: tercet.Context, length: int) -> bytearray | str:
        try:
            context.reserve_result(length).wait()
        except MemoryError as error:
            return str(error)
        return bytearray(length)


async def test_reserved_results_stay_within_the_share_of_their_caller(client: tercet.Node) -> None:
    async with tercet.Node("127.0.0.1:0", config=CONFIG) as host:
        store = ReservingStore(host)
        reference = await client.connect(host.publish("store", host.host(store)))
        results = await asyncio.gather(*(reference.get_async(length=1 << 20) for _ in range(CALL_COUNT)))
        assert results == [bytes(1 << 20)] * CALL_COUNT
        assert 1 << 20 <= min(store.buffered_bytes) <= max(store.buffered_bytes) < 8 << 20
        assert await reference.get_blocking(length=100) == bytes(100)
        assert "max_message_bytes" in await reference.get_blocking(length=1 << 30)


class Holder(tercet.Interceptor):
    """Keeps the result of `get` from the node."""

    def __init__(self) -> None:
        self.is_holding, self.may_send = threading.Event(), threading.Event()

    @contextlib.contextmanager
    def around_handler(self, interface: str, method: str, context: tercet.Context) -> Iterator[None]:
        yield
        if method == "get":
            self.is_holding.set()
            self.may_send.wait()


class LargeStore:
    @tercet.method
    def get(self) -> bytearray:
        return bytearray(9 << 20)

    @tercet.method
    def get_length(self) -> int:
        return 9 << 20


async def test_small_call_passes_results_that_exceed_their_callers_share(client: tercet.Node) -> None:
    tercet.set_interceptors([holder := Holder()])
    async with tercet.Node("127.0.0.1:0", config={**CONFIG, "max_buffered_bytes": 64 << 20}) as host:
        try:
            uri = host.publish("store", host.host(LargeStore()))
            download = (await client.connect(uri)).get()
            await wait_until(holder.is_holding.is_set)
            length = await (await client.connect(uri)).get_length().timeout(10)
        finally:
            holder.may_send.set()
            tercet.set_interceptors([])
        assert len(await download) == length


async def test_call_ahead_of_a_gift_resumes_although_results_wait_for_its_caller(client: tercet.Node) -> None:
    holder, may_reserve, entries = Holder(), asyncio.Event(), []

    class Shard(LargeStore):
        @tercet.method
        async def reserve(self) -> None:
            entries.append("started")
            await may_reserve.wait()
            entries.append("reserved")

        @tercet.method
        async def list_entries(self) -> list[str]:
            return entries

    tercet.set_interceptors([holder])
    async with tercet.Node("127.0.0.1:0", config=CONFIG) as host, tercet.Node() as worker:
        try:
            uri = host.publish("shard", host.host(Shard()))
            given, other = await client.connect(uri), await client.connect(uri)
            reservation = given.reserve()
            await wait_until(lambda: entries)
            download = other.get()
            await wait_until(holder.is_holding.is_set)
            may_reserve.set()
            await asyncio.sleep(0.1)
            assert entries == ["started"]
            gift = worker.redeem(await given.issue_certificate(worker.id))
            assert await gift.list_entries().timeout(10) == ["started", "reserved"]
        finally:
            holder.may_send.set()
            tercet.set_interceptors([])
        await asyncio.gather(reservation, download, return_exceptions=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a caller may hold half of `max_buffered_bytes`")
def test_containers_that_wait_for_their_caller_stay_within_its_share() -> None:
    process = run_script("""
        class Store:
            start_count, result_count, may_return = 0, 0, asyncio.Event()

            @tercet.method(concurrent=True)
            async def get(self):
                Store.start_count += 1
                await self.may_return.wait()
                Store.result_count += 1
                return bytearray(2**20)

        async def main():
            store_uri = host.publish("store", host.host(Store()))
            if (child_id := os.fork()) == 0:
                store = tercet.Node().connect(store_uri).wait()
                calls = [store.get() for _ in range(200)]
                signal.alarm(30)
                signal.pause()
            while Store.start_count < 200:
                await asyncio.sleep(0.01)
            os.kill(child_id, signal.SIGSTOP)
            Store.may_return.set()
            for _ in range(250):  # A busy machine gets more time.
                if Store.result_count < 100:
                    await asyncio.sleep(0.01)
            print(Store.result_count)
            os.kill(child_id, signal.SIGKILL)

        asyncio.run(main())
    """)
    assert int(process.stdout) < 100, "the copies and the replies each have a share of 32 MiB"
