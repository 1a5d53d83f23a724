"""Runs incoming calls on hosted objects.

The Rust core decides when a call may start, so a dispatcher only has to start requests in the order of their arrival.
"""

import asyncio
import itertools
import logging
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager
from contextvars import copy_context
from functools import partial
from typing import Any

from tercet._interceptors import intercept_handler, trace_headers
from tercet._interface import Interface, get_interface
from tercet._native import NativeNode, Reference, Request, RequestQueue
from tercet._thread_pool import ThreadPool

_logger = logging.getLogger("tercet")


class Dispatcher:
    """Owns the objects that one node hosts on one event loop or, if `loop` is None, outside any."""

    def __init__(self, node: NativeNode, executor: ThreadPool, loop: asyncio.AbstractEventLoop | None) -> None:
        self._queue = RequestQueue(node)
        self._executor = executor
        self._loop = loop
        self._objects: dict[int, tuple[object, Interface]] = {}
        self._object_keys = itertools.count()
        self._tasks: set[asyncio.Task[None]] = set()
        if loop is None:
            threading.Thread(target=self._serve_in_thread, name="tercet-dispatcher", daemon=True).start()
        else:
            self._tasks.add(loop.create_task(self._serve_in_loop(), name="tercet-dispatcher"))

    def host_object(self, target: object) -> Reference:
        """Keeps `target` until the last reference to it is released."""
        interface = get_interface(type(target))
        if self._loop is None and any(method.is_async for method in interface.methods.values()):
            raise RuntimeError(f"{type(target).__qualname__} has async methods; host it from a running event loop")
        object_key = next(self._object_keys)
        self._objects[object_key] = (target, interface)
        return self._queue.create_object(object_key, interface.description)

    def _serve_in_thread(self) -> None:
        while self._handle_events(self._queue.receive_events().wait()):
            pass
        self._objects.clear()

    async def _serve_in_loop(self) -> None:
        trace_headers.set(None)  # A traced handler may have created this dispatcher.
        try:
            while self._handle_events(await self._queue.receive_events()):
                await asyncio.sleep(0)  # Lets the handlers run even if the queue is never empty.
        finally:
            self._queue.close()
            self._objects.clear()
            for task in self._tasks:
                task.cancel()

    def _handle_events(self, events: list[Request | int]) -> bool:
        """Starts requests and drops released objects. Returns False once the queue is closed."""
        for event in events:
            if isinstance(event, int):
                del self._objects[event]
            else:
                self._start_request(event)
        return bool(events)

    def _start_request(self, request: Request) -> None:
        target, interface = self._objects[request.object_key]
        method = interface.methods[request.method]
        try:
            keywords = method.bind_arguments(request.take_arguments(), request.context)
        except (TypeError, ValueError) as error:
            request.reject_arguments(str(error))
            return
        handler = partial(getattr(target, request.method), **keywords)
        interface_name = type(target).__name__
        if self._loop is None or not method.is_async:
            try:
                self._executor.submit(
                    partial(copy_context().run, _run_blocking_handler, interface_name, request, handler)
                )
            except RuntimeError as error:  # The interpreter is exiting, or the process has too many threads.
                request.send_failure(f"cannot start a handler thread: {error}")
            return
        task = self._loop.create_task(_run_async_handler(interface_name, request, handler, method.is_concurrent))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


def _enter_interceptors(interface_name: str, request: Request) -> AbstractContextManager[object] | None:
    """Returns None if an interceptor has refused the request."""
    try:
        return intercept_handler(interface_name, request.method, request.context)
    except Exception as error:
        request.refuse(f"{type(error).__name__}: {error}")
        return None


def _run_blocking_handler(interface_name: str, request: Request, handler: Callable[[], Any]) -> None:
    try:
        if request.try_start(is_concurrent=False) and (interceptors := _enter_interceptors(interface_name, request)):
            with interceptors:
                request.send_result(handler())
    except BaseException as error:  # `SystemExit` must not end a thread of the pool.
        _report_exception(request, error)


async def _run_async_handler(
    interface_name: str, request: Request, handler: Callable[[], Any], is_concurrent: bool
) -> None:
    try:
        if request.try_start(is_concurrent) and (interceptors := _enter_interceptors(interface_name, request)):
            with interceptors:
                request.send_result(await handler())
    except Exception as error:
        _report_exception(request, error)
    except asyncio.CancelledError:
        request.send_failure("the handler's task was cancelled")
        raise


def _report_exception(request: Request, error: BaseException) -> None:
    _logger.error("method %s raised an exception", request.method, exc_info=error)
    request.send_failure(f"{type(error).__name__}: {error}")
