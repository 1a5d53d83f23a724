"""Byte streams."""

import asyncio
import contextlib
import hashlib
import random
import resource
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import tercet


@pytest.mark.parametrize("length", [0, 1, 5_000_001])
async def test_file_is_uploaded_and_downloaded(service, tmp_path, length):
    data = random.Random(length).randbytes(length)
    source, copy = tmp_path / "source", tmp_path / "copy"
    source.write_bytes(data)
    assert await service.hash_stream(data=tercet.ByteStream.from_file(source)) == {"Ok": hashlib.sha256(data).digest()}
    assert await (await service.open_file(path=str(source))).save(copy) == length
    assert copy.read_bytes() == data
    assert await (await service.open_file(path=str(source))).read_all() == data


class FileStore:
    @tercet.method
    async def open(self, context: tercet.Context, path: str, options: dict[str, int]) -> tercet.ByteStream:
        return await context.open_file(path, **options)

    @tercet.method
    async def measure(self, data: tercet.ByteStream) -> list[object]:
        return [data.length, await data.read_all()]


@pytest.mark.parametrize(
    ("options", "start", "end", "length"),
    [
        ({}, 0, None, None),
        ({"offset": 7}, 7, None, None),
        ({"offset": 7, "length": 300_000}, 7, 300_007, 300_000),
        ({"offset": 7, "immutable": True}, 7, None, 399_993),
        ({"length": 0}, 0, 0, 0),
    ],
)
async def test_range_of_a_file_arrives_with_its_declared_length(tmp_path, options, start, end, length):
    data, path = random.Random(1).randbytes(400_000), tmp_path / "source"
    path.write_bytes(data)
    async with tercet.Node() as node:
        store = node.host(FileStore())
        assert await store.measure(data=tercet.ByteStream.from_file(path, **options)) == [length, data[start:end]]
        stream = await store.open(path=str(path), options=options)
        assert (stream.length, await stream.read_all()) == (length, data[start:end])


def test_invalid_range_is_refused(tmp_path):
    with pytest.raises(OSError, match="is not within the file's"):
        tercet.ByteStream.from_file(__file__, offset=1, length=2**64 - 1)
    with pytest.raises(FileNotFoundError, match="absent"):
        tercet.ByteStream.from_file(tmp_path / "absent", immutable=True)


async def test_pipe_fails_unless_it_gets_its_declared_length(service):
    writer, stream = tercet.ByteStream.pipe(length=4)
    call = service.hash_stream(data=stream)
    await writer.write(b"abc")
    await writer.finish()
    assert "declared length is 4 bytes" in (await call)["Err"]


async def test_pipe_sends_generated_chunks(service):
    writer, stream = tercet.ByteStream.pipe()
    call = service.hash_stream(data=stream)
    chunks = [bytes([index]) * 50_000 for index in range(100)]
    for chunk in chunks:
        await writer.write(chunk)
    await writer.finish()
    assert await call == {"Ok": hashlib.sha256(b"".join(chunks)).digest()}


async def test_write_that_was_not_awaited_cannot_truncate_silently(service):
    writer, stream = tercet.ByteStream.pipe()
    call = service.hash_stream(data=stream)
    writer.write(b"not awaited")
    with pytest.raises(ValueError, match="not awaited"):
        writer.finish()
    assert "aborted" in (await call)["Err"]


async def test_failed_download_keeps_the_existing_file(service, tmp_path):
    path = tmp_path / "artifact"
    path.write_bytes(b"original")
    with pytest.raises(tercet.StreamError, match="aborted"):
        await (await service.open_truncated_stream()).save(path)
    assert list(tmp_path.iterdir()) == [path]
    assert path.read_bytes() == b"original"


async def test_stream_is_consumed_only_by_a_valid_call(service):
    stream = tercet.ByteStream(b"data")
    with pytest.raises(TypeError):
        service.hash_stream(data=stream, invalid={1})
    assert await service.hash_stream(data=stream) == {"Ok": hashlib.sha256(b"data").digest()}
    with pytest.raises(ValueError, match="already sent"):
        service.hash_stream(data=stream)


async def test_received_stream_is_not_relayed(service, recipient):
    with pytest.raises(ValueError, match="pass a reference"):
        recipient.hash_stream(data=await service.open_file(path=__file__))


def test_unreadable_path_is_named(tmp_path):
    with pytest.raises(FileNotFoundError, match="absent"):
        tercet.ByteStream.from_file(tmp_path / "absent")
    with pytest.raises(IsADirectoryError):
        tercet.ByteStream.from_file(tmp_path)


async def test_more_saves_than_blocking_threads_can_overlap(tmp_path: Path) -> None:
    pipes = [tercet.ByteStream.pipe() for _ in range(520)]
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, min(4096, hard_limit)), hard_limit))
    saves = [stream.save(tmp_path / str(index), sync=False) for index, (_, stream) in enumerate(pipes)]
    async with asyncio.timeout(30):
        for writer, _ in pipes:
            await writer.write(b"data")
        for writer, _ in pipes:
            await writer.finish()
        assert await asyncio.gather(*saves) == len(pipes) * [4]


async def test_anext_with_a_default_waits_for_a_chunk() -> None:
    writer, stream = tercet.ByteStream.pipe()
    read = asyncio.ensure_future(anext(stream, None))
    await asyncio.sleep(0.05)
    await writer.write(b"chunk")
    assert await asyncio.wait_for(read, 10) == b"chunk"
    await writer.finish()
    assert await anext(stream, None) is None


async def test_two_tasks_can_read_one_stream() -> None:
    writer, stream = tercet.ByteStream.pipe()
    reads = asyncio.gather(stream.read_chunk(), stream.read_chunk())
    await asyncio.sleep(0.05)
    await writer.write(b"chunk")
    await writer.finish()
    assert set(await asyncio.wait_for(reads, 10)) == {b"chunk", None}


async def test_stream_that_was_read_is_not_sent(service: tercet.Reference) -> None:
    stream = tercet.ByteStream(b"data")
    assert list(stream) == [b"data"]
    with pytest.raises(ValueError, match="already sent, read"):
        service.hash_stream(data=stream)


async def test_save_resolves_its_path_at_once_and_passes_on_no_special_mode(tmp_path: Path) -> None:
    path = tmp_path / "program"
    path.touch()
    path.chmod(0o4700)
    with contextlib.chdir(tmp_path):
        save = tercet.ByteStream(b"data").save("program")
    await save
    assert (path.read_bytes(), path.stat().st_mode & 0o7777) == (b"data", 0o700)


@pytest.mark.parametrize("name", ["read_chunk", "anext", "write", "message", "writable"])
async def test_loop_over_ready_operations_lets_other_tasks_run(service: tercet.Reference, name: str) -> None:
    pipes, messages = [tercet.ByteStream.pipe() for _ in range(10)], tercet.MessageStream(range(10))
    writers = (writer for writer, _ in pipes)
    start_operation = {
        "read_chunk": lambda: tercet.ByteStream(b"data").read_chunk(),
        "anext": lambda: anext(tercet.ByteStream(b"data")),
        "write": lambda: next(writers).write(b"data"),
        "message": lambda: anext(messages),
        "writable": service.writable,
    }[name]
    await asyncio.sleep(0.1)
    other_task = asyncio.create_task(asyncio.sleep(0))
    for _ in range(10):
        await start_operation()
        time.sleep(0.01)
    assert other_task.done()


async def test_slow_source_that_never_waits_lets_other_tasks_run() -> None:
    async def generate_messages() -> AsyncIterator[bool]:
        other_task = asyncio.create_task(asyncio.sleep(0))
        for _ in range(10):
            time.sleep(0.01)
            yield other_task.done()

    assert any([is_done async for is_done in tercet.MessageStream(generate_messages())])


async def test_write_that_raises_a_timeout_has_written_nothing() -> None:
    writer, stream = tercet.ByteStream.pipe()
    await asyncio.sleep(0)
    await anext(tercet.ByteStream(b"starts the time slice"))
    time.sleep(0.01)  # The write has to yield.
    write = writer.write(b"data")
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0):
            await write
    with pytest.raises(ValueError, match="not awaited"):
        writer.write(b"data")
    await write
    await writer.finish()
    assert await stream.read_all() == b"data"


async def test_poll_gets_a_chunk_that_is_ready() -> None:
    for _ in range(3):
        await asyncio.sleep(0.01)
        async with asyncio.timeout(0):
            assert await anext(tercet.ByteStream(b"data")) == b"data"


async def test_gathered_reads_of_ready_messages_keep_their_order() -> None:
    has_ended = asyncio.Event()

    async def generate_messages() -> AsyncIterator[int]:
        for index in range(20):
            yield index
        has_ended.set()

    stream = tercet.MessageStream(generate_messages())
    await has_ended.wait()
    reads = [anext(stream) for _ in range(10)]
    time.sleep(0.01)  # The next read has to yield.
    reads += [anext(stream) for _ in range(10)]
    assert await asyncio.gather(*reads) == list(range(20))


@pytest.mark.parametrize("has_messages", [False, True])
async def test_waiting_reads_get_items_in_the_order_of_their_waits(has_messages: bool) -> None:
    writer, chunks = tercet.ByteStream.pipe()
    stream = tercet.MessageStream(iter(chunks.__next__, None)) if has_messages else chunks
    first_read = asyncio.create_task(anext(stream))
    await asyncio.sleep(0.01)
    second_read = anext(stream)
    # Both items arrive before the event loop can resume the first read.
    for item in (b"first", b"second"):
        writer.write(item).wait()
    time.sleep(0.1)
    second_item = await second_read
    assert (await first_read, second_item) == (b"first", b"second")


async def test_read_that_is_not_being_waited_for_delays_no_other() -> None:
    writer, stream = tercet.ByteStream.pipe()
    unstarted_read, cancelled_read = anext(stream), anext(stream)
    tasks = [asyncio.create_task(cancelled_read), asyncio.create_task(anext(stream))]
    await asyncio.sleep(0.01)
    tasks[0].cancel()
    writer.write(b"0").wait()
    assert next(stream) == b"0"  # The tasks cannot run meanwhile.
    for index, read in enumerate([tasks[1], cancelled_read, unstarted_read], 1):
        await writer.write(b"%d" % index)
        assert await read == b"%d" % index


@pytest.mark.parametrize("is_blocking", [False, True])
def test_read_of_a_stopped_loop_delays_no_other(is_blocking: bool) -> None:
    writer, stream = tercet.ByteStream.pipe()
    with asyncio.Runner() as runner, ThreadPoolExecutor(1) as executor, contextlib.closing(stream):
        task = runner.get_loop().create_task(anext(stream))
        runner.run(asyncio.wait([task], timeout=0.01))
        writer.write(b"data").wait()
        if is_blocking:
            assert executor.submit(next, stream).result(10) == b"data"
        else:
            assert asyncio.run(asyncio.wait_for(anext(stream), 10)) == b"data"
