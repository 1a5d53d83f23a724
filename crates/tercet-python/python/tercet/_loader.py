"""Runs the application's function that loads persistent objects."""

import asyncio
import contextvars
import inspect
import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from tercet._errors import format_exception
from tercet._event_loop import is_task_interrupted
from tercet._handlers import is_exit_request
from tercet._native import LoadRequest, Reference
from tercet._variables import set_variables

_logger = logging.getLogger("tercet")


class ObjectLoader:
    """A loader, with the event loop and the context variables with which its node was created."""

    def __init__(self, load: Callable[[Any, str], Any], node: object, host: Callable[[object], Reference]) -> None:
        if not callable(load):
            raise TypeError(f"object_loader must be a function, not {type(load).__qualname__}")
        self.loop: asyncio.AbstractEventLoop | None = None
        if inspect.iscoroutinefunction(load) or inspect.iscoroutinefunction(type(load).__call__):
            try:
                self.loop = asyncio.get_running_loop()
            except RuntimeError:
                raise RuntimeError("object_loader is async; create the node in a running event loop") from None
        self._load = load
        self._node = node
        self._host = host
        self._variables = contextvars.copy_context() if self.loop else contextvars.Context()

    def run_blocking_load(self, request: LoadRequest) -> None:
        with _report_exception(request):
            self._send_object(request, contextvars.Context().run(self._load, self._node, request.key))

    async def run_async_load(self, request: LoadRequest, dispatcher_task: asyncio.Task[None]) -> None:
        """The task that runs the coroutine must have no context variables."""
        with _report_exception(request):
            set_variables(self._variables)
            try:
                target = await self._load(self._node, request.key)
            finally:
                if is_task_interrupted(dispatcher_task):
                    request.record_interruption()
            self._send_object(request, target)

    def _send_object(self, request: LoadRequest, target: object) -> None:
        if inspect.iscoroutine(target):
            target.close()
            raise TypeError("object_loader returned a coroutine; define it with `async def`, and await inside it")
        if target is None or isinstance(target, Reference):
            request.send_object(target)
            return
        with self._host(target) as reference:
            request.send_object(reference)


@contextmanager
def _report_exception(request: LoadRequest) -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        request.send_failure(format_exception(error))
        if isinstance(error, asyncio.CancelledError | GeneratorExit) or is_exit_request(error):
            raise
        _logger.error("object_loader raised an exception for the key %r", request.key, exc_info=error)
