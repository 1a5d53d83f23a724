"""Message streams."""

import asyncio
import contextlib
import contextvars
import decimal
import io
import itertools
import sys
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import tercet
from objects import wait_until
from scripts import run_script

ReceiveStream = Callable[[object], tercet.Call]


class Relay:
    """Returns the stream that a test has set, and collects those that it receives."""

    @tercet.method
    async def get_stream(self) -> tercet.MessageStream[int]:
        return self.stream

    @tercet.method
    async def collect(self, messages):
        return [message async for message in messages]

    @tercet.method
    def double(self, messages):
        return {"Ok": tercet.MessageStream(2 * message for message in messages)}


@pytest.fixture
def relay_object():
    return Relay()


@pytest.fixture
async def relay(host, client, relay_object):
    return await client.connect(host.publish("relay", host.host(relay_object)))


@pytest.fixture
def receive(relay, relay_object):
    """Returns the receiving end of a stream with a given source."""

    def receive_stream(source):
        relay_object.stream = tercet.MessageStream(source)
        return relay.get_stream()

    return receive_stream


async def generate_messages(messages, error=None):
    for message in messages:
        yield message
    if error:
        raise error


async def test_messages_are_arguments_and_results(relay, receive):
    expected = [None, b"\x00", {"$messages": 1}, "x" * 200_000, *range(3000)]
    assert await relay.collect(messages=tercet.MessageStream(generate_messages(expected))) == expected
    assert [message async for message in await receive(expected)] == expected
    assert await relay.collect(messages=tercet.MessageStream([])) == []
    doubled = tercet.unwrap_result(await relay.double(messages=tercet.MessageStream(range(1000))))
    assert await asyncio.to_thread(list, doubled) == list(range(0, 2000, 2))


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize(
    ("error", "expected_type", "expected_text"),
    [
        (tercet.ApplicationError({"Rotated": 3}), tercet.ApplicationError, "{'Rotated': 3}"),
        (tercet.ApplicationError(object()), tercet.StreamError, "cannot send a value of type object"),
        (KeyError("log"), tercet.StreamError, "KeyError: 'log'"),
    ],
)
async def test_error_of_the_source_ends_the_stream(receive, is_async, error, expected_type, expected_text):
    def generate_blocking():
        yield 7
        raise error

    stream, messages = await receive(generate_messages([7], error) if is_async else generate_blocking()), []
    with pytest.raises(expected_type, match=expected_text):
        async for message in stream:
            messages.append(message)
    # A failed byte stream discards what its receiver has not read.
    assert messages == [7] or (messages == [] and expected_type is tercet.StreamError)
    with pytest.raises(tercet.StreamError):
        await anext(stream, "end")


async def test_cancelled_source_does_not_look_complete(receive):
    stream = await receive(generate_messages([], asyncio.CancelledError()))
    with pytest.raises(tercet.StreamError, match="interrupted"):
        await asyncio.wait_for(anext(stream), 10)


async def test_reference_in_a_message_is_an_error(host, receive):
    with pytest.raises(tercet.StreamError, match="cannot contain a reference"):
        await anext(await receive([host.host(Relay())]))


async def test_stalled_reader_stops_the_source_and_closing_it_closes_the_source(receive):
    counter, is_closed = itertools.count(), threading.Event()
    produced_count = 0

    def generate_lines():
        nonlocal produced_count
        try:
            for produced_count in counter:  # noqa: B007
                yield "x" * 1000
        finally:
            is_closed.set()

    stream = await receive(generate_lines())
    await anext(stream)
    previous_count = None
    while previous_count != produced_count:
        previous_count = produced_count
        assert previous_count < 20_000
        await asyncio.sleep(0.3)
    assert not is_closed.is_set()
    stream.close()
    assert await asyncio.to_thread(is_closed.wait, 10)


async def test_cancelled_read_loses_nothing_and_closing_the_stream_cancels_a_quiet_source(receive):
    lines, is_closed = asyncio.Queue(), asyncio.Event()

    async def generate_lines():
        try:
            while True:
                yield await lines.get()
        finally:
            is_closed.set()

    stream = await receive(generate_lines())
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(stream), 0.05)
    lines.put_nowait("first")
    assert await anext(stream) == "first"
    waiting_read = asyncio.ensure_future(anext(stream, "end"))
    await asyncio.sleep(0.05)
    stream.close()
    assert await asyncio.wait_for(waiting_read, 10) == "end"
    await asyncio.wait_for(is_closed.wait(), 10)


async def test_stream_is_sent_once(relay, receive):
    stream = tercet.MessageStream([1])
    await relay.collect(messages=stream)
    with pytest.raises(ValueError, match="already sent"):
        relay.collect(messages=stream)
    with pytest.raises(ValueError, match="cannot be passed on"):
        relay.collect(messages=await receive([1]))


async def test_description_names_the_stream_type(relay):
    return_types = {method["name"]: method["return_type"] for method in (await relay.describe())["methods"]}
    assert return_types["get_stream"] == "tercet.MessageStream[int]"


async def test_closing_the_stream_closes_a_blocking_source_that_waits(receive: ReceiveStream) -> None:
    is_closed = threading.Event()

    class Subscription(Iterator[str]):
        def __next__(self) -> str:
            is_closed.wait(30)
            raise StopIteration

        def close(self) -> None:
            is_closed.set()

    (await receive(Subscription())).close()
    assert await asyncio.to_thread(is_closed.wait, 10)


def test_source_that_the_event_loop_closes_does_not_look_complete() -> None:
    async def read_stream() -> None:
        stream = tercet.MessageStream(generate_messages(range(1000)))
        await asyncio.sleep(0.05)
        await asyncio.get_running_loop().shutdown_asyncgens()
        with pytest.raises(tercet.StreamError, match="interrupted"):
            while await anext(stream, None) is not None:
                pass

    asyncio.run(read_stream())


def test_threads_that_share_a_stream_get_each_message_once() -> None:
    stream, interval = tercet.MessageStream(range(50_000)), sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    try:
        with ThreadPoolExecutor(4) as executor:
            parts = list(executor.map(list, 4 * [stream]))
    finally:
        sys.setswitchinterval(interval)
    assert sorted(itertools.chain(*parts)) == list(range(50_000))


async def test_each_message_that_is_read_restarts_the_timeout(receive: ReceiveStream) -> None:
    stream = await receive(30_000 * [bytes(100)]).timeout(2)
    await asyncio.sleep(0.5)
    for _ in range(30):
        await anext(stream)
        await asyncio.sleep(0.1)
    assert sum([1 async for _ in stream]) == 30_000 - 30


async def test_reader_that_never_waits_lets_other_tasks_run(receive: ReceiveStream) -> None:
    stream = await receive(range(1000))
    await asyncio.sleep(0.5)
    other_task = asyncio.create_task(asyncio.sleep(0))
    assert any([other_task.done() async for _ in stream])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python cannot close a running generator")
async def test_closing_the_stream_closes_a_generator_that_waits(receive: ReceiveStream) -> None:
    has_message, is_closed = threading.Event(), threading.Event()

    def generate_blocking() -> Iterator[bool]:
        try:
            yield has_message.wait()
        finally:
            is_closed.set()

    (await receive(generate_blocking())).close()
    try:
        assert await asyncio.to_thread(is_closed.wait, 1)
    finally:
        has_message.set()


@pytest.mark.parametrize("is_async", [False, True])
async def test_generator_is_the_source_of_one_stream(is_async: bool) -> None:
    generator = generate_messages(range(1000)) if is_async else (index for index in range(1000))
    stream = tercet.MessageStream(generator)
    with pytest.raises(ValueError, match="source of another"):
        tercet.MessageStream(generator)
    assert [message async for message in stream] == list(range(1000))


async def test_stream_is_the_source_of_one_relay(receive: ReceiveStream) -> None:
    upstream = await receive(range(1000))
    relayed = tercet.MessageStream(upstream)
    with pytest.raises(ValueError, match="source of another"):
        tercet.MessageStream(upstream)
    assert [message async for message in relayed] == list(range(1000))


async def test_generator_that_is_closed_before_its_first_message_does_not_look_complete() -> None:
    async with contextlib.aclosing(generate_messages(range(1000))) as generator:
        stream = tercet.MessageStream(generator)
    with pytest.raises(tercet.StreamError, match="interrupted"):
        await anext(stream, None)


def test_blocking_generator_that_is_closed_before_its_first_message_does_not_look_complete(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    threads: list[threading.Thread] = []
    with monkeypatch.context() as patch, contextlib.closing(index for index in range(1000)) as generator:
        patch.setattr(threading.Thread, "start", lambda thread: threads.append(thread))
        stream = tercet.MessageStream(generator)
    for thread in threads:
        thread.start()
    with pytest.raises(tercet.StreamError, match="interrupted"):
        next(stream, None)


def test_generator_that_is_closed_before_its_stream_exists_does_not_look_complete() -> None:
    generator = (index for index in range(1000))
    generator.close()
    with pytest.raises((tercet.StreamError, ValueError)):
        next(tercet.MessageStream(generator), None)


async def test_generator_without_messages_is_an_empty_source_unless_it_has_already_ended() -> None:
    for source in ((index for index in range(0)), generate_messages([])):
        assert [message async for message in tercet.MessageStream(source)] == []
    generator, async_generator = (index for index in range(0)), generate_messages([])
    assert (next(generator, None), await anext(async_generator, None)) == (None, None)
    for source in (generator, async_generator):
        with pytest.raises(ValueError, match="already closed or exhausted"):
            tercet.MessageStream(source)


@pytest.mark.parametrize("read_count", [0, 1])
async def test_relay_of_a_closed_stream_does_not_look_complete(receive: ReceiveStream, read_count: int) -> None:
    upstream = await receive(itertools.count())
    relayed = tercet.MessageStream(upstream)
    for _ in range(read_count):
        await anext(relayed)
    upstream.close()
    with pytest.raises(tercet.StreamError, match="interrupted"):
        async for _ in relayed:
            pass


def test_threads_of_an_unread_source_do_not_wake_up() -> None:
    def count_context_switches() -> list[list[str]]:
        statuses = [Path(f"/proc/self/task/{thread.native_id}/status").read_text() for thread in threads]
        return [[line for line in status.splitlines() if "ctxt_switches" in line] for status in statuses]

    earlier_threads = set(threading.enumerate())
    with contextlib.closing(tercet.MessageStream(io.BytesIO(1000 * b"line\n"))):
        threads = [thread for thread in set(threading.enumerate()) - earlier_threads if thread.name == "tercet-source"]
        assert len(threads) == 2
        for _ in range(20):
            counts = count_context_switches()
            time.sleep(0.5)
            if count_context_switches() == counts:
                return
        pytest.fail("the threads ran in each interval of 0.5 s")


async def test_source_is_closed_in_the_context_in_which_it_ran() -> None:
    variable, values = contextvars.ContextVar("variable", default="default"), []

    async def generate_values() -> AsyncIterator[str]:
        token = variable.set("source")
        try:
            while True:
                yield variable.get()
        finally:
            variable.reset(token)
            values.append(variable.get())

    stream = tercet.MessageStream(generate_values())
    assert await anext(stream) == "source"
    stream.close()
    await wait_until(lambda: values == ["default"])


def test_blocking_source_has_the_context_variables_of_its_creator() -> None:
    variable = contextvars.ContextVar("variable", default="default")
    variable.set("creator")
    assert list(tercet.MessageStream(variable.get() for _ in range(1))) == ["creator"]


def test_blocking_source_has_a_decimal_context_of_its_own() -> None:
    def generate_precisions() -> Iterator[int]:
        yield decimal.getcontext().prec
        decimal.getcontext().prec = 3

    with decimal.localcontext(prec=20):
        assert (list(tercet.MessageStream(generate_precisions())), decimal.getcontext().prec) == ([20], 20)


@pytest.mark.parametrize(
    ("source", "last_statement"),
    [
        *itertools.product(
            ["sys.stdin.buffer", "sys.stdin"], ["stream.close()\n        while not source.closed: pass", ""]
        ),
        ("(line for line in sys.stdin)", ""),
    ],
)
def test_buffered_file_of_a_quiet_pipe_can_be_closed(source: str, last_statement: str) -> None:
    process = run_script(f"""
        import resource, select, time
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        reader, writer = os.pipe()
        os.dup2(reader, 0)
        os.write(writer, b"incomplete line")
        source = {source}
        stream = tercet.MessageStream(source)
        while select.select([reader], [], [], 0)[0]:
            time.sleep(0.01)
        {last_statement}
    """)
    assert process.returncode == 0, process.stderr


@pytest.mark.parametrize("error", [OSError("disk failure"), tercet.ApplicationError("final")])
async def test_no_read_of_a_failed_stream_sees_its_end(receive: ReceiveStream, error: Exception) -> None:
    async def raise_error() -> AsyncIterator[int]:
        raise error
        yield 0

    stream = await receive(raise_error())
    outcomes = await asyncio.gather(*(anext(stream) for _ in range(3)), return_exceptions=True)
    assert [type(outcome) for outcome in outcomes[1:]] == 2 * [tercet.StreamError]


@pytest.mark.parametrize("is_closed", [False, True])
async def test_stream_that_has_ended_is_not_a_source(receive: ReceiveStream, is_closed: bool) -> None:
    stream = await receive(range(3))
    if is_closed:
        stream.close()
    assert [message async for message in stream] == ([] if is_closed else [0, 1, 2])
    with pytest.raises(ValueError, match="closed or exhausted"):
        tercet.MessageStream(stream)


async def test_closing_a_relay_closes_the_stream_that_is_its_source() -> None:
    is_closed = asyncio.Event()

    async def generate_forever() -> AsyncIterator[int]:
        try:
            while True:
                yield 0
        finally:
            is_closed.set()

    source = tercet.MessageStream(generate_forever())
    relay = tercet.MessageStream(source)
    await anext(relay)
    relay.close()
    await asyncio.wait_for(is_closed.wait(), 10)


def test_source_that_returns_at_the_end_of_its_loop_fails_its_stream() -> None:
    async def absorb_cancellation() -> AsyncIterator[int]:
        with contextlib.suppress(asyncio.CancelledError):
            yield 0
            await asyncio.sleep(10)

    async def open_streams() -> list[tercet.MessageStream[int]]:
        streams = [tercet.MessageStream(absorb_cancellation()) for _ in range(30)]  # Tasks are cancelled in any order.
        await asyncio.gather(*map(anext, streams))
        await asyncio.sleep(0.01)
        return streams

    for stream in asyncio.run(open_streams()):
        with pytest.raises(tercet.StreamError, match="interrupted"):
            next(stream)
