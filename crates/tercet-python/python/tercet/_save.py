"""Gives a task the outcome of a `save` that its cancellation can no longer stop."""

import asyncio
import sys
import weakref
from collections.abc import Generator
from functools import partial
from typing import Any, cast

from tercet._native import Save

_WAIT_FOR_CODE = asyncio.tasks.wait_for.__code__


def await_save(save: Save, awaiter: Generator[Any, None, int]) -> Generator[Any, None, int]:
    """Defers a cancellation that arrives after `save` has replaced its file until the task's next suspension."""
    task = asyncio.current_task()
    assert task is not None
    earlier_count, repeat_cancellation = task.cancelling(), None
    try:
        while True:
            try:
                return (yield from awaiter)
            except asyncio.CancelledError as error:
                if not save._is_replaced:
                    raise
                earlier_count = min(earlier_count, task.cancelling() - 1)
                repeat_cancellation = partial(_repeat_cancellation, task, earlier_count, *error.args[:1])
    finally:
        if repeat_cancellation and not task.get_loop().is_closed():
            task.get_loop().call_soon(repeat_cancellation)


def adapt_task_to_wait_for(save: Save) -> None:
    """Python 3.11 runs `wait_for(save)` as a task, whose result a cancellation discards unless the task is done."""
    task = asyncio.current_task()
    if task is not None and task.get_coro() is cast(object, save):
        task.done = partial(_is_task_done, weakref.ref(task), save)  # type: ignore[method-assign]


def _is_task_done(task_reference: weakref.ref[asyncio.Task[int]], save: Save) -> bool:
    """Replaces `Task.done`. For a cancelled `wait_for`, it stops `save`, or makes `Task.result` block for it."""
    task, error = task_reference(), sys.exception()
    assert task is not None
    if isinstance(error, asyncio.CancelledError) and _is_handled_by_wait_for(error) and not save._try_stop():
        task.result = save.wait  # type: ignore[method-assign]
        if caller := asyncio.current_task():
            caller.get_loop().call_soon(_repeat_cancellation, caller, caller.cancelling() - 1, *error.args[:1])
        return True
    return type(task).done(task)


def _is_handled_by_wait_for(error: BaseException) -> bool:
    return error.__traceback__ is not None and error.__traceback__.tb_frame.f_code is _WAIT_FOR_CODE


def _repeat_cancellation(task: asyncio.Task[Any], earlier_count: int, message: object = None) -> None:
    """An `asyncio.timeout` that has ended meanwhile has withdrawn its request."""
    if task.cancelling() > earlier_count and task.cancel(message):
        task.uncancel()
