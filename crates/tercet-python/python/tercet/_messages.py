"""Streams of messages. Rust threads never run Python code, so a task or a thread iterates over each source."""

import asyncio
import logging
import threading
from collections import deque
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator
from typing import Any, Generic, Self, TypeVar

from tercet._errors import ApplicationError, StreamError
from tercet._native import ByteStream, MessageReader, MessageWriter, Operation

T = TypeVar("T")

# A source that never waits must not block its event loop.
_MESSAGES_PER_TURN = 256

_logger = logging.getLogger("tercet")
_tasks: set[asyncio.Task[None]] = set()


class MessageStream(Generic[T]):
    """A sequence of messages, as an argument or result of a call. It can be sent or read once.

    An asynchronous `source` runs on the current event loop, and any other in a thread. It runs only as fast as the
    receiver reads, and is closed when the receiver stops. It can raise `ApplicationError(value)` as a final error.

    Iterate over the stream with `async for` or `for`. That raises the source's `ApplicationError`, or `StreamError` if
    the stream is incomplete.
    """

    __module__ = "tercet"

    def __init__(self, source: AsyncIterable[T] | Iterable[T]) -> None:
        writer, frames = MessageWriter.pipe()
        self._set_frames(frames)
        if isinstance(source, AsyncIterable):
            task = asyncio.get_running_loop().create_task(_send_until_closed(aiter(source), writer))
            _tasks.add(task)
            task.add_done_callback(_tasks.discard)
        else:
            threading.Thread(
                target=_send_blocking, args=(iter(source), writer), name="tercet-source", daemon=True
            ).start()

    @classmethod
    def _from_frames(cls, frames: ByteStream) -> Self:
        stream = cls.__new__(cls)
        stream._set_frames(frames)
        return stream

    def _set_frames(self, frames: ByteStream) -> None:
        self._frames = frames
        self._reader: MessageReader | None = None
        # The read outlives a cancelled wait, which therefore loses no message.
        self._read: Operation[list[tuple[str, Any]]] | None = None
        self._items: deque[tuple[str, Any]] = deque()

    def close(self) -> None:
        """Discards the rest of the stream, which stops its source."""
        (self._reader or self._frames).close()
        self._read, self._items = None, deque([("end", None)])

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        while not self._items:
            read = self._start_read()
            self._finish_read(read, read.wait())
        return self._pop_message(StopIteration)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> T:
        if not self._items:
            await asyncio.sleep(0)  # Lets other tasks run even if the stream is never empty.
        while not self._items:
            read = self._start_read()
            self._finish_read(read, await read)
        return self._pop_message(StopAsyncIteration)

    def _start_read(self) -> Operation[list[tuple[str, Any]]]:
        self._reader = self._reader or MessageReader(self._frames)
        self._read = self._read or self._reader.read_items()
        return self._read

    def _finish_read(self, read: object, items: list[tuple[str, Any]]) -> None:
        if read is self._read:
            self._read = None
            self._items.extend(items)

    def _pop_message(self, end_type: type[Exception]) -> T:
        kind, value = self._items.popleft()
        if kind == "message":
            return value  # type: ignore[no-any-return]
        self.close()
        raise ApplicationError(value) if kind == "error" else StreamError(value) if kind == "failure" else end_type()


def _end_stream(writer: MessageWriter, error: Exception) -> None:
    if isinstance(error, ApplicationError):
        try:
            return writer.fail(error.value)
        except Exception as conversion_error:
            error = conversion_error
    _logger.error("the source of a MessageStream raised an exception", exc_info=error)
    writer.abort(f"{type(error).__name__}: {error}")


def _send_blocking(source: Iterator[object], writer: MessageWriter) -> None:
    try:
        if all(writer.send(message).wait() for message in source):
            writer.finish()
    except Exception as error:
        _end_stream(writer, error)
    finally:
        if hasattr(source, "close"):
            source.close()


async def _send_async(source: AsyncIterator[object], writer: MessageWriter) -> None:
    try:
        message_count = 0
        async for message in source:
            if not await writer.send(message):
                return
            if (message_count := message_count + 1) % _MESSAGES_PER_TURN == 0:
                await asyncio.sleep(0)
        writer.finish()
    except Exception as error:
        _end_stream(writer, error)


async def _send_until_closed(source: AsyncIterator[object], writer: MessageWriter) -> None:
    """Also ends a source that is waiting for its next message when the receiver stops."""
    tasks: list[asyncio.Task[Any]] = [
        asyncio.create_task(work) for work in (_send_async(source, writer), writer.closed())
    ]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        writer.abort("the source of the MessageStream was interrupted")
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        if hasattr(source, "aclose"):
            await source.aclose()
