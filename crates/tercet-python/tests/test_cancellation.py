"""Waits that are cancelled, interrupted or ended by another task."""

import asyncio
import gc
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

import pytest

import tercet
from objects import Service, wait_until
from scripts import run_script


@pytest.fixture(autouse=True)
def disable_garbage_collection() -> Iterator[None]:
    """A collection would drop the operations that a cancellation leaves in a reference cycle."""
    gc.disable()
    yield
    gc.enable()


async def start_task(awaitable: Awaitable[object]) -> asyncio.Future[object]:
    """Returns a task that has begun to wait."""
    task = asyncio.ensure_future(awaitable)
    await asyncio.sleep(0.05)
    assert not task.done()
    return task


async def cancel_with_wait_for(call: tercet.Call) -> None:
    await asyncio.wait_for(call, 0.01)


async def cancel_with_timeout(call: tercet.Call) -> None:
    async with asyncio.timeout(0.01):
        await call


async def cancel_unstarted_task(call: tercet.Call) -> None:
    task = asyncio.create_task(call)
    task.cancel()
    await task


class Gate(Service):
    def __init__(self) -> None:
        super().__init__()
        self.is_open = asyncio.Event()

    @tercet.method
    async def wait_until_open(self) -> None:
        await self.is_open.wait()


@pytest.fixture
def server() -> Gate:
    return Gate()


@pytest.mark.parametrize("cancel_wait", [cancel_with_wait_for, cancel_with_timeout, cancel_unstarted_task])
async def test_call_whose_wait_was_cancelled_is_not_skipped(
    service: tercet.Reference, server: Gate, cancel_wait: Callable[[tercet.Call], Awaitable[None]]
) -> None:
    service.wait_until_open().detach()
    with pytest.raises((TimeoutError, asyncio.CancelledError)) as _traceback_with_call:
        await cancel_wait(service.append(entry="reserve").timeout(1))
    await asyncio.sleep(1.5)
    server.is_open.set()
    try:
        assert await service.append(entry="put") == ["reserve", "put"]
    except tercet.CallError:
        assert "put" not in server.entries


async def test_refusal_of_a_call_whose_wait_was_cancelled_stops_later_calls(
    service: tercet.Reference, server: Gate
) -> None:
    service.wait_until_open().detach()
    call = service.absent_method()
    with pytest.raises(TimeoutError):
        await cancel_with_wait_for(call)
    later_call = service.append(entry="later")
    await asyncio.sleep(0.1)
    server.is_open.set()
    with pytest.raises(tercet.NotExecutedError):
        await later_call
    assert server.entries == []


@pytest.mark.parametrize("method", ["append", "absent_method"])
@pytest.mark.parametrize("cancellation_delay", [0, 1.2])
async def test_call_that_is_cancelled_after_its_wait_can_be_skipped(
    service: tercet.Reference,
    recipient: tercet.Reference,
    client: tercet.Node,
    server: Gate,
    method: str,
    cancellation_delay: float,
) -> None:
    service.wait_until_open().detach()
    call = service[method](entry="cancelled").timeout(1 if method == "append" or cancellation_delay else 30)
    with pytest.raises(TimeoutError):
        await cancel_with_wait_for(call)
    await asyncio.sleep(cancellation_delay)
    call.cancel()
    await asyncio.sleep(1.5 - cancellation_delay)
    later_call = service.append(entry="later")
    # This call follows the cancellation on the session.
    await (await client.connect(server.node.publish("echo", server.node.host(Service())))).echo(value=None)
    server.is_open.set()
    assert await later_call == ["later"]
    await recipient.keep_reference(reference=service)


async def test_call_that_is_awaited_again_delivers_its_outcome(service: tercet.Reference, server: Gate) -> None:
    service.wait_until_open().detach()
    calls = [service.absent_method(), service.echo(value=bytes(2_000_000))]
    for call in calls:
        with pytest.raises(TimeoutError):
            await cancel_with_wait_for(call)
    refusal, result = [await start_task(call) for call in calls]
    server.is_open.set()
    with pytest.raises(tercet.NotExecutedError, match="no method"):
        await refusal
    assert await result == bytes(2_000_000)
    assert service.reference_state == "healthy"


async def test_cancelled_writable_does_not_block_later_ones(service: tercet.Reference, server: Gate) -> None:
    service.wait_until_open().detach()
    while True:
        writable = service.writable()
        try:
            await asyncio.wait_for(writable, 0.2)
        except TimeoutError:
            break
        service.echo(value=1, unknown_argument=bytes(500_000)).detach()
    server.is_open.set()
    await asyncio.wait_for(service.writable(), 20)
    await writable


async def test_detach_ends_a_wait(service: tercet.Reference, server: Gate) -> None:
    call = service.wait_until_open()
    task = await start_task(call)
    call.detach()
    server.is_open.set()
    with pytest.raises(ValueError, match="detached"):
        await asyncio.wait_for(task, 10)


async def test_abort_during_a_write_fails_the_stream() -> None:
    writer, stream = tercet.ByteStream.pipe()

    async def write_chunks() -> None:
        for _ in range(100):
            await writer.write(b"chunk")
        await writer.finish()

    task = await start_task(write_chunks())
    writer.abort()
    with pytest.raises(tercet.StreamError):
        await stream.read_all()
    with pytest.raises(ValueError, match="aborted"):
        await task


@pytest.mark.parametrize("method", ["read_chunk", "read_all", "save"])
async def test_close_ends_a_read_and_stops_the_sender(tmp_path: Path, method: str) -> None:
    writer, stream = tercet.ByteStream.pipe()
    task = await start_task(stream.save(tmp_path / "file") if method == "save" else getattr(stream, method)())
    stream.close()
    with pytest.raises((tercet.StreamError, ValueError), match="closed"):
        await asyncio.wait_for(task, 10)
    with pytest.raises(tercet.StreamError):
        await writer.write(b"late")
    await wait_until(lambda: not any(tmp_path.iterdir()))


async def test_dropped_read_all_stops_the_sender() -> None:
    writer, stream = tercet.ByteStream.pipe()
    stream.read_all()
    with pytest.raises(tercet.StreamError):
        await writer.write(b"late")


async def test_cancelled_save_does_not_replace_a_later_file(tmp_path: Path) -> None:
    path = tmp_path / "file"
    writer, stream = tercet.ByteStream.pipe()
    await writer.write(b"earlier")
    save = stream.save(path)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(save, 0.05)
    await tercet.ByteStream(b"later").save(path)
    with pytest.raises(tercet.StreamError):
        await writer.finish()
    with pytest.raises(tercet.StreamError, match="cancelled"):
        await save
    assert path.read_bytes() == b"later"


def test_reader_that_continues_after_interrupts_gets_every_message_and_the_error() -> None:
    # A profile function runs wherever the reader could run a signal handler, and raises at each such point in turn.
    process = run_script("""
        def generate_messages():
            yield from range(300)
            raise tercet.ApplicationError("final")

        def read_messages(interrupted_event):
            sys.setprofile(None)
            stream, items, event_count = tercet.MessageStream(generate_messages()), [], 0

            def raise_interrupt(frame, event, _):
                nonlocal event_count
                if "tercet" in frame.f_code.co_filename and event in ("call", "c_return"):
                    event_count += 1
                    if event_count == interrupted_event:
                        raise KeyboardInterrupt

            sys.setprofile(raise_interrupt)
            while True:
                try:
                    items.extend(stream)
                    return items
                except KeyboardInterrupt:
                    pass
                except tercet.ApplicationError as error:
                    return [*items, error.value]

        print(all(read_messages(event) == [*range(300), "final"] for event in range(1, 30)))
        sys.setprofile(None)
    """)
    assert (process.stdout, process.stderr) == ("True\n", "")


def test_interrupt_shortens_a_shutdown_that_has_started() -> None:
    process = run_script("""
        import math, threading
        class Sleeper:
            @tercet.method
            def sleep(self):
                threading.Event().wait()
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with tercet.Node(config={"shutdown_timeout": "1h"}) as client:
            call = client.connect(host.publish("sleeper", host.host(Sleeper()))).wait().sleep().timeout(math.inf)
            shutdown = client.shutdown()
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            shutdown.wait()
    """)
    assert "KeyboardInterrupt" in process.stderr


@pytest.mark.parametrize("form", ["threads", "async_with", "blocking_with", "shutdown_call"])
def test_interrupt_during_a_call_waits_for_the_finalizers(form: str) -> None:
    process = run_script(f"""
        import threading, time
        finalizations, has_started = [], threading.Event()
        class Log(Echo):
            def __del__(self):
                time.sleep(0.2)
                finalizations.append(threading.current_thread() is threading.main_thread())
        class Sleeper:
            @tercet.method
            def sleep(self):
                has_started.set()
                threading.Event().wait()
        sleeper, node = host.host(Sleeper()), tercet.Node()
        def start_work():
            global logs, call
            logs = [node.host(Log()) for _ in range(3)]
            if "{form}" != "shutdown_call":
                call = node.connect(host.publish("sleeper", sleeper)).wait().sleep()
                has_started.wait()
        def interrupt():
            raise KeyboardInterrupt
        def threads():
            with node:
                start_work()
                interrupt()
        async def blocking_with():
            threads()
        async def wait_for_interrupt():
            start_work()
            asyncio.get_running_loop().call_soon(interrupt)  # `asyncio.run` then cancels every task.
            await asyncio.Event().wait()
        async def async_with():
            async with node:
                await wait_for_interrupt()
        async def shutdown_call():
            try:
                await wait_for_interrupt()
            finally:
                await node.shutdown()
        try:
            asyncio.run({form}())
        except KeyboardInterrupt:
            print(finalizations, flush=True)
            os._exit(0)
    """)
    assert (process.stdout, "Traceback" in process.stderr) == (f"{3 * [form != 'threads']}\n", False)
