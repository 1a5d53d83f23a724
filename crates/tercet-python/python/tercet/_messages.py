"""Streams of messages. Rust threads never run Python code, so a task or a thread iterates over each source."""

import asyncio
import inspect
import io
import logging
import os
import stat
import sys
import threading
import time
import weakref
from collections.abc import AsyncIterable, AsyncIterator, Iterable, Iterator
from contextlib import suppress
from contextvars import Context, ContextVar, copy_context
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from tercet._errors import ApplicationError, ForkedProcessError, format_exception
from tercet._event_loop import get_driver
from tercet._native import (
    InterruptWatch,
    MessageReader,
    MessageWriter,
    Operation,
    disable_signal_checks,
    is_network_socket,
)
from tercet._variables import set_variables

T = TypeVar("T")

# After this time, another thread closes a source that still waits for its next message.
_CLOSE_DELAY_SECONDS = 0.5
# How long a shutdown waits for the sources of the streams that it has ended.
_SHUTDOWN_TIMEOUT_SECONDS = 1
_INTERRUPTED_MESSAGE = "the source of the MessageStream was interrupted"
_END = object()

_logger = logging.getLogger("tercet")
_source_tasks: set["_SourceTask"] = set()
# By the thread of their blocking source.
_source_writers = weakref.WeakKeyDictionary[threading.Thread, MessageWriter]()
# A source that stays blocked delays only one shutdown.
_awaited_threads = weakref.WeakSet[threading.Thread]()
_used_sources = weakref.WeakSet[object]()
# The native module keeps here the received streams that a task or thread has read last.
_latest_read: ContextVar[object] = ContextVar("tercet_latest_read", default=None)
_get_latest_read, _set_latest_read = _latest_read.get, _latest_read.set


class MessageStream(MessageReader, Generic[T]):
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
        if _has_ended(source) or (isinstance(source, MessageStream) and source._has_ended):
            _claim_source(source)
            raise ValueError(
                f"{source!r} was already closed or exhausted; use [] as the source of an empty MessageStream"
            )
        if isinstance(source, AsyncIterable):
            get_driver()  # Without an event loop, `source` stays unused.
            _SourceTask(_claim_source(aiter(source)), writer)
        else:
            _BlockingSource(_claim_source(iter(source)), writer).start_threads()

    if TYPE_CHECKING:

        def __next__(self) -> T: ...
        def __anext__(self) -> Operation[T]: ...


def _claim_source(source: T) -> T:
    """A stream reads ahead even if its call is not executed, so a second one would lack the first messages."""
    if inspect.isgenerator(source) or inspect.isasyncgen(source) or isinstance(source, MessageStream):
        if source in _used_sources:
            raise ValueError(f"{source!r} is already the source of another MessageStream; create a new source")
        _used_sources.add(source)
    return source


def _finish_stream(writer: MessageWriter, watch: InterruptWatch | None) -> None:
    if watch and (reason := watch.find_error()):
        writer.abort(reason)
    else:
        writer.finish()


def _end_stream(writer: MessageWriter, error: Exception) -> None:
    if isinstance(error, ApplicationError):
        try:
            return writer.fail(error.value)
        except Exception as conversion_error:
            error = conversion_error
    _logger.error("the source of a MessageStream raised an exception", exc_info=error)
    writer.abort(format_exception(error))


def _has_ended(source: object) -> bool:
    """Whether `source` is a generator that is exhausted or closed. Python cannot tell which."""
    return (inspect.isgenerator(source) and source.gi_frame is None) or (
        inspect.isasyncgen(source) and source.ag_frame is None
    )


def _is_pipe(source: object) -> bool:
    """A file object without a descriptor may wrap a pipe, unless it can seek. A Unix socket counts as a pipe."""
    if isinstance(source, asyncio.StreamReader):
        transport = getattr(source, "_transport", None)
        return transport is not None and not isinstance(transport.get_extra_info("sockname"), tuple)
    if not isinstance(source, io.IOBase):
        return False
    with suppress(Exception):
        return not (stat.S_ISREG(os.fstat(source.fileno()).st_mode) or is_network_socket(source.fileno()))
    with suppress(Exception):
        return not source.seekable()
    return True


def _unwrap_buffers(source: object) -> object:
    """Returns the raw file below a reader, whose `close` does not wait for the lock that a blocked read holds."""
    with suppress(ValueError):  # It is detached.
        buffer = source.buffer if type(source) is io.TextIOWrapper else source
        if type(buffer) is io.BufferedReader:
            return buffer.raw
    return source


def _list_running_sources() -> list[tuple[threading.Thread, MessageWriter]]:
    threads = [reference() for reference in _source_writers.keyrefs()]
    return [(thread, _source_writers[thread]) for thread in threads if thread and thread.is_alive()]


def wait_for_closed_sources() -> None:
    """Lets the sources whose streams have ended release their objects. One that stays blocked is left behind."""
    deadline = time.monotonic() + _SHUTDOWN_TIMEOUT_SECONDS
    for thread, writer in _list_running_sources():
        with suppress(ForkedProcessError):
            if writer.is_closed and thread not in _awaited_threads:
                thread.join(deadline - time.monotonic())
                _awaited_threads.add(thread)


def release_standard_input() -> None:
    """The interpreter aborts if a source's read holds the lock of this file when the finalization closes it."""
    if _list_running_sources():
        for file in (sys.stdin, sys.__stdin__):
            if isinstance(raw_file := _unwrap_buffers(file), io.FileIO):
                raw_file.close()


class _BlockingSource:
    """Sends the messages of an iterator from a thread, and closes the iterator once."""

    def __init__(self, source: Iterator[object], writer: MessageWriter) -> None:
        self._source, self._writer = source, writer
        self._close_permit = threading.Lock()
        self._interrupt_watch = InterruptWatch() if _is_pipe(source) else None

    def start_threads(self) -> None:
        context = Context()
        context.run(set_variables, copy_context())
        sender = threading.Thread(target=context.run, args=(self._send_messages,), name="tercet-source", daemon=True)
        _source_writers[sender] = self._writer
        sender.start()
        if hasattr(self._source, "close") and not inspect.isgenerator(self._source):  # A running one refuses `close`.
            arguments = (self._writer.closed(), sender)
            threading.Thread(target=self._close_if_blocked, args=arguments, name="tercet-source", daemon=True).start()

    def _send_messages(self) -> None:
        disable_signal_checks()
        generator = self._source if inspect.isgenerator(self._source) else None
        try:
            while True:
                # A closed generator would look complete. The GIL is not released between this check and `next`.
                if generator is not None and generator.gi_frame is None:
                    return
                if (message := next(self._source, _END)) is _END:
                    return _finish_stream(self._writer, self._interrupt_watch)
                if not self._writer.send(message).wait():
                    return
        except Exception as error:
            if not self._close_permit.locked():
                _end_stream(self._writer, error)
        finally:
            self._writer.abort(_INTERRUPTED_MESSAGE)
            self._close_source(self._source)

    def _close_if_blocked(self, closed: Operation[None], sender: threading.Thread) -> None:
        disable_signal_checks()
        closed.wait()
        sender.join(_CLOSE_DELAY_SECONDS)
        self._close_source(_unwrap_buffers(self._source))

    def _close_source(self, source: object) -> None:
        if hasattr(source, "close") and self._close_permit.acquire(blocking=False):
            source.close()


class _SourceTask:
    """Keeps the task of an asynchronous source, and fails its stream if the event loop is closed first."""

    def __init__(self, source: AsyncIterator[object], writer: MessageWriter) -> None:
        get_driver().close_listeners.add(self)
        watch = InterruptWatch() if _is_pipe(source) else None
        self._writer, self._task = writer, asyncio.create_task(_send_until_closed(source, writer, watch))
        _source_tasks.add(self)
        self._task.add_done_callback(lambda _: _source_tasks.discard(self))

    def handle_loop_close(self) -> None:
        with suppress(ForkedProcessError):
            self._writer.abort(_INTERRUPTED_MESSAGE)


async def _send_async(
    source: AsyncIterator[object], writer: MessageWriter, watch: InterruptWatch | None, parent: asyncio.Task[Any]
) -> None:
    try:
        # Other code, such as `shutdown_asyncgens`, can close a source at any suspension. That would look like its end.
        while not _has_ended(source):
            try:
                message = await anext(source)
            except StopAsyncIteration:
                # The end of an event loop cancels both tasks, and a source can catch that and return.
                if not parent.cancelling() and (not isinstance(source, MessageStream) or source._is_complete):
                    _finish_stream(writer, watch)
                return
            if not await writer.send(message):
                return
    except Exception as error:
        _end_stream(writer, error)


async def _send_until_closed(
    source: AsyncIterator[object], writer: MessageWriter, watch: InterruptWatch | None
) -> None:
    """Also ends a source that is waiting for its next message when the receiver stops."""
    parent = asyncio.current_task()
    assert parent is not None
    context = copy_context()  # The source's clean-up may reset the variables that it has set.
    tasks: list[asyncio.Task[Any]] = [
        asyncio.create_task(work, context=context)
        for work in (_send_async(source, writer, watch, parent), writer.closed())
    ]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        writer.abort(_INTERRUPTED_MESSAGE)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        await asyncio.create_task(_close_async(source), context=context)


async def _close_async(source: AsyncIterator[object]) -> None:
    if hasattr(source, "aclose"):
        await source.aclose()
    elif isinstance(source, MessageStream):
        source.close()
