"""Gives a task the outcome of a `save` that its cancellation can no longer stop, and then repeats the cancellation."""

import asyncio
import sys
import weakref
from collections.abc import Generator, Iterator, Mapping
from functools import partial
from typing import Any, cast

from tercet._native import Save

_WAIT_FOR_CODE = asyncio.tasks.wait_for.__code__

_CancellationCounts = Mapping[asyncio.Task[Any], int]
# Each entry lasts for one iteration of its loop.
_cached_counts = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _CancellationCounts]()


class _Cancellation:
    """The requests to cancel `task`, beyond the first `earlier_count`, which have not raised `CancelledError` in it."""

    def __init__(self, task: asyncio.Task[Any], message: object, earlier_count: int = sys.maxsize) -> None:
        self._task, self._message, self._earlier_count = task, message, min(earlier_count, task.cancelling() - 1)
        self._origins: list[_Cancellation] = []

    def record_origins(self) -> None:
        self._origins = _find_origins(self._task, self._message)

    def repeat_request(self, _: object = None) -> None:
        """An `asyncio.timeout` that has ended meanwhile has withdrawn its request."""
        if self._task.cancelling() <= self._earlier_count or self._task.cancelled():
            return
        if self._task.done():
            for origin in self._origins:
                self._task.get_loop().call_soon(origin.repeat_request)  # After its task has got the result.
        else:
            self._task.uncancel()
            self._task.cancel(self._message)


def _find_origins(task: asyncio.Task[Any], message: object) -> list[_Cancellation]:
    """Finds the tasks that await `task` and have passed a request on to it. It must run within their `cancel`."""
    origins = []
    for waiter in asyncio.all_tasks(task.get_loop()):
        if waiter.cancelling() and getattr(waiter, "_fut_waiter", None) is task:
            origins.append(_Cancellation(waiter, message))
            origins[-1].record_origins()
    return origins


def await_save(save: Save, awaiter: Iterator[asyncio.Future[None]]) -> Generator[Any, None, Any]:
    while True:
        try:
            wakeup = next(awaiter)
        except StopIteration as stop:
            return stop.value
        try:
            yield prepare_wakeup(save, wakeup)
        except BaseException:
            save._try_stop()
            raise


def prepare_wakeup(save: Save, wakeup: asyncio.Future[None]) -> asyncio.Future[None]:
    """Lets `save` decide on the cancellations of the current task while that waits for `wakeup`."""
    if task := asyncio.current_task():
        wakeup.cancel = partial(_cancel_wakeup, save, task, weakref.ref(wakeup))  # type: ignore[method-assign]
    return wakeup


def prepare_task(save: Save) -> None:
    """Keeps a cancellation from discarding the result of the current task, if `save` is its coroutine."""
    task = asyncio.current_task()
    if task is None or task.get_coro() is not cast(object, save) or isinstance(task.cancel, partial):
        return
    task.cancel = partial(_cancel_task, weakref.ref(task))  # type: ignore[method-assign]
    task.add_done_callback(_restore_cancel)
    if sys.version_info < (3, 12):  # `wait_for` runs `save` as a task, and keeps its result only if that is done.
        counts = _count_cancellations(task.get_loop())
        task.done = partial(_is_task_done, save, weakref.ref(task), counts)  # type: ignore[method-assign]


def _count_cancellations(loop: asyncio.AbstractEventLoop) -> _CancellationCounts:
    """Lists the tasks only once for all those that are ready to start, as in a `gather` of many saves."""
    if (counts := _cached_counts.get(loop)) is None:
        counts = _cached_counts[loop] = weakref.WeakKeyDictionary(
            {task: task.cancelling() for task in asyncio.all_tasks(loop) if task.cancelling()}
        )
        loop.call_soon(_cached_counts.pop, loop)
    return counts


def _restore_cancel(task: asyncio.Task[Any]) -> None:
    """Spares a later `cancel` the search for the tasks that await `task`, once those have got its result."""
    task.get_loop().call_soon(delattr, task, "cancel")


def _cancel_wakeup(
    save: Save, task: asyncio.Task[Any], wakeup_reference: weakref.ref[asyncio.Future[None]], msg: object = None
) -> bool:
    """Replaces `Future.cancel`, which `Task.cancel` calls."""
    wakeup = wakeup_reference()
    assert wakeup is not None
    if save._try_stop():
        return type(wakeup).cancel(wakeup, msg)
    cancellation = _Cancellation(task, msg)
    cancellation.record_origins()
    wakeup.add_done_callback(cancellation.repeat_request)  # It follows the callback that resumes the task.
    return True


def _cancel_task(task_reference: weakref.ref[asyncio.Task[Any]], msg: object = None) -> bool:
    """Replaces `Task.cancel`. A task that awaits this one would discard its result if that returned False."""
    task = task_reference()
    assert task is not None
    if not task.done() or task.cancelled():
        return type(task).cancel(task, msg)
    origins = _find_origins(task, msg)
    for origin in origins:
        task.get_loop().call_soon(origin.repeat_request)  # After its task has got the result.
    return bool(origins)


def _is_task_done(
    save: Save, task_reference: weakref.ref[asyncio.Task[Any]], earlier_counts: _CancellationCounts
) -> bool:
    """Replaces `Task.done`. For a cancelled `wait_for`, it stops `save`, or makes `Task.result` block for it.

    One `CancelledError` can stand for several requests, so `earlier_counts` has those from before the wait.
    """
    task, error = task_reference(), sys.exception()
    assert task is not None
    if isinstance(error, asyncio.CancelledError) and _is_handled_by_wait_for(error) and not save._try_stop():
        task.result = save.wait  # type: ignore[method-assign]
        if caller := asyncio.current_task():
            cancellation = _Cancellation(caller, next(iter(error.args), None), earlier_counts.get(caller, 0))
            caller.get_loop().call_soon(cancellation.repeat_request)
        return True
    return type(task).done(task)


def _is_handled_by_wait_for(error: BaseException) -> bool:
    return error.__traceback__ is not None and error.__traceback__.tb_frame.f_code is _WAIT_FOR_CODE
