"""Runs native futures on asyncio event loops.

Rust threads never take the GIL. A waker appends a token to a list and makes a socket readable; the event loop then
polls the futures that the tokens name. One wake-up therefore serves any number of completed calls.
"""

import asyncio
import itertools
import weakref
from collections.abc import Generator
from typing import Any, TypeVar

from tercet._native import Notifier, Operation

T = TypeVar("T")


class _Driver:
    """The operations that one event loop is waiting for."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.notifier = Notifier()
        self.tokens = itertools.count()
        self.wakeups: dict[int, asyncio.Future[None]] = {}
        self.task_waits: dict[asyncio.Task[Any] | None, Generator[Any, None, Any]] = {}
        loop.add_reader(self.notifier.fileno(), self._wake_tasks)

    def _wake_tasks(self) -> None:
        for token in self.notifier.take_tokens():
            wakeup = self.wakeups.get(token)
            if wakeup is not None and not wakeup.done():
                wakeup.set_result(None)


_drivers: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _Driver] = weakref.WeakKeyDictionary()


def _get_driver(loop: asyncio.AbstractEventLoop) -> _Driver:
    driver = _drivers.get(loop)
    if driver is None:
        # A closed loop can stay reachable, and its driver has two descriptors.
        for reference in _drivers.keyrefs():
            if (other_loop := reference()) and other_loop.is_closed():
                _drivers.pop(other_loop, None)
        driver = _drivers[loop] = _Driver(loop)
    return driver


def await_operation(operation: Operation[T]) -> Generator[Any, None, T]:
    """Implements `Operation.__await__`."""
    if operation._has_result():
        return operation.wait()
    loop = asyncio.get_running_loop()
    driver = _get_driver(loop)
    token = next(driver.tokens)
    waiter = driver.notifier.create_waiter(operation, token)
    try:
        while not waiter.poll():
            wakeup = driver.wakeups[token] = loop.create_future()
            yield from wakeup
    finally:
        driver.wakeups.pop(token, None)
        del driver, waiter  # A traceback keeps this frame, and would keep their descriptors open.
    return operation.wait()


def resume_task(operation: Operation[Any], exception: tuple[Any, ...]) -> Any:
    """Implements `Operation.send` and `throw`. Several tasks can run one operation, so each has its own wait."""
    waits, task = _get_driver(asyncio.get_running_loop()).task_waits, asyncio.current_task()
    wait = waits.pop(task, None) or await_operation(operation)
    wakeup = wait.throw(*exception) if exception else next(wait)
    waits[task] = wait
    return wakeup
