"""Runs native futures on asyncio event loops.

Rust threads never take the GIL. A waker appends a token to a list and makes a socket readable; the event loop then
resumes the tasks that the tokens name. One wake-up therefore serves any number of completed calls.
"""

import asyncio
import sys
import weakref
from typing import Protocol

from tercet._native import Notifier


class CloseListener(Protocol):
    def handle_loop_close(self) -> None: ...


class _Reader:
    """The callback of a driver's socket. A loop has no hook for `close`, but it then drops its callbacks."""

    def __init__(self, driver: "_Driver") -> None:
        self._driver = driver

    def __call__(self) -> None:
        self._driver._wake_tasks()

    def __del__(self) -> None:
        for listener in list(self._driver.close_listeners):
            listener.handle_loop_close()


class _Driver:
    """The tasks of one event loop that wait for operations."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.notifier = Notifier()
        self._waits: dict[int, tuple[asyncio.Future[None], object]] = {}
        self.close_listeners = weakref.WeakSet[CloseListener]()
        loop.add_reader(self.notifier.fileno(), _Reader(self))

    def suspend_task(self, token: int, waiter: object) -> object:
        """Returns what the current task must yield. Keeps `waiter` until the task is woken or cancelled."""
        wakeup = asyncio.get_running_loop().create_future()
        self._waits[token] = (wakeup, waiter)
        wakeup.add_done_callback(lambda _: self._waits.pop(token))
        return next(wakeup.__await__())

    def _wake_tasks(self) -> None:
        for token in self.notifier.take_tokens():
            if (wait := self._waits.get(token)) and not wait[0].done():
                wait[0].set_result(None)


_drivers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Driver] = weakref.WeakKeyDictionary()


def get_driver() -> _Driver:
    """Returns the driver of the running event loop."""
    loop = asyncio.get_running_loop()
    driver = _drivers.get(loop)
    if driver is None:
        # A closed loop can stay reachable, and its driver has two descriptors.
        for reference in _drivers.keyrefs():
            if (other_loop := reference()) and other_loop.is_closed():
                _drivers.pop(other_loop, None)
        driver = _drivers[loop] = _Driver(loop)
    return driver


def is_task_interrupted(dispatcher_task: asyncio.Task[None]) -> bool:
    """Whether the current task was cancelled, or its event loop was closed. Call it in a `finally` clause.

    A cancellation that was caught counts only if `dispatcher_task` is ending too: before Python 3.13, a `TaskGroup`
    whose child fails can cancel its parent without withdrawing that request.
    """
    try:
        task = asyncio.current_task()
    except RuntimeError:
        return True
    if task is None or isinstance(error := sys.exception(), GeneratorExit):
        return True
    is_ending = dispatcher_task.done() or dispatcher_task.cancelling() > 0
    return task.cancelling() > 0 and (is_ending or isinstance(error, asyncio.CancelledError))
