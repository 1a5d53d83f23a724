"""Runs one call: its interceptors, the last check, the method and the reply."""

import asyncio
import contextvars
import itertools
import logging
import traceback
import types
from collections.abc import Callable, Coroutine, Generator
from contextlib import AbstractContextManager
from functools import partial
from typing import Any

from tercet._errors import format_exception
from tercet._event_loop import is_task_interrupted
from tercet._interceptors import intercept_handler
from tercet._interface import get_interface
from tercet._native import Request
from tercet._thread_callbacks import get_thread_callbacks
from tercet._variables import set_variables

_logger = logging.getLogger("tercet")

# The variables with which the current handler began. An object that it hosts gets those, and none of its call's.
_object_variables: contextvars.ContextVar[contextvars.Context] = contextvars.ContextVar("tercet_object_variables")


class HostedObject:
    """An object, with the event loop and the context variables with which it was hosted."""

    def __init__(self, target: object) -> None:
        self.interface = get_interface(type(target))
        self.loop: asyncio.AbstractEventLoop | None = None
        try:
            self.loop = asyncio.get_running_loop()
        except RuntimeError:
            if any(method.is_async for method in self.interface.methods.values()):
                message = f"{type(target).__qualname__} has async methods; host it from a running event loop"
                raise RuntimeError(message) from None
        self.loop_callbacks = get_thread_callbacks() if self.loop else None
        self.loop_thread = self.loop_callbacks.thread if self.loop_callbacks else None
        self._target = target
        # Threads do not share their variables, whose values can be mutable, as `decimal`'s context is.
        self._variables = _object_variables.get(contextvars.copy_context() if self.loop else contextvars.Context())

    def run_blocking_method(self, request: Request) -> None:
        while operation := request.wait_for_result_memory():
            operation.wait()
        contextvars.Context().run(_call_blocking_method, request, self._enter_interceptors, self._start_method)

    async def run_async_method(self, request: Request, dispatcher_task: asyncio.Task[None]) -> None:
        """The task that runs the coroutine must have no context variables."""
        await _run_steps(
            self._call_async_method(request, dispatcher_task),
            request,
            self.interface.methods[request.method].is_concurrent,
        )

    async def _call_async_method(self, request: Request, dispatcher_task: asyncio.Task[None]) -> None:
        try:
            with self._enter_interceptors(request):
                request.record_result(await self._start_method(request))
        except (asyncio.CancelledError, GeneratorExit):
            request.record_failure("the handler's task was cancelled")
            raise
        except BaseException as error:
            _report_exception(request, error)
            if is_exit_request(error):
                raise
        finally:
            if request.has_started and is_task_interrupted(dispatcher_task):
                request.record_interruption()
            request.send_reply()

    def _enter_interceptors(self, request: Request) -> AbstractContextManager[object]:
        set_variables(self._variables)
        _object_variables.set(self._variables)
        return intercept_handler(type(self._target).__name__, request)

    def _start_method(self, request: Request) -> Any:
        try:
            keywords = self.interface.methods[request.method].bind_arguments(request.take_arguments(), request.context)
        except (TypeError, ValueError) as error:
            request.reject_arguments(str(error))
            raise
        handler = partial(getattr(self._target, request.method), **keywords)
        request.record_start()
        return handler()


def run_builtin_method(request: Request) -> None:
    """Runs `$describe`, or a method of the administration or of a blob, inside the interceptors."""
    enter_interceptors = partial(intercept_handler, str(request.builtin_interface))
    contextvars.Context().run(_call_blocking_method, request, enter_interceptors, _start_builtin_method)


def _start_builtin_method(request: Request) -> None:
    request.record_start()
    request.run_builtin_job()


def _call_blocking_method(
    request: Request,
    enter_interceptors: Callable[[Request], AbstractContextManager[object]],
    start_method: Callable[[Request], object],
) -> None:
    try:
        with enter_interceptors(request):
            request.record_result(start_method(request))
    except BaseException as error:  # `SystemExit` must not end a thread of the pool.
        _report_exception(request, error)
    finally:
        request.send_reply()


@types.coroutine
def _run_steps(
    coroutine: Coroutine[Any, Any, None], request: Request, is_concurrent: bool
) -> Generator[Any, Any, None]:
    """Awaits `coroutine`, and delays each step while there is no memory for its result.

    With `is_concurrent`, later calls can start after the first step.
    """
    future, is_first_step = None, True
    while True:
        try:
            if not is_first_step:
                yield future
            while operation := request.wait_for_result_memory():
                yield from operation.__await__()
            resume = partial(coroutine.send, None)
        except BaseException as error:
            resume = partial(coroutine.throw, error)
        try:
            future = resume()
        except StopIteration:
            return
        finally:
            del resume  # Its exception would form a reference cycle with this frame.
            if is_first_step and is_concurrent:
                request.unblock_queue()
            is_first_step = False


def is_exit_request(error: BaseException) -> bool:
    """Whether `error` must end the event loop. A `sys.exit` in code that a peer has started must not."""
    return isinstance(error, KeyboardInterrupt) or (isinstance(error, SystemExit) and _is_from_signal(error))


def _is_from_signal(error: BaseException) -> bool:
    """Whether a signal handler raised `error`. Such a handler has the frame that it interrupted as an argument."""
    for (caller, _), (frame, _) in itertools.pairwise(traceback.walk_tb(error.__traceback__)):
        for value in frame.f_locals.values():
            if value is caller or (type(value) is tuple and any(element is caller for element in value)):
                return True
    return False


def _report_exception(request: Request, error: BaseException) -> None:
    request.record_failure(format_exception(error))
    if request.has_started:
        _logger.error("method %s raised an exception", request.method, exc_info=error)
