"""Drops released objects off the dispatcher's thread, because a `__del__` may block."""

import itertools
from collections import deque
from contextlib import suppress
from typing import Any

from tercet._thread_pool import ThreadPool

# How long a call waits for the finalizers of the objects that were released before it.
_TIMEOUT_SECONDS = 0.02


class FinalizerQueue:
    """One thread drops the objects in order. Another continues if a finalizer stalls."""

    def __init__(self) -> None:
        self.executor = ThreadPool(1, replaces_stalled_threads=True)
        self._objects = deque[object]()
        self._job_ids = itertools.count()
        self._has_recent_objects = False

    def take_objects(self, objects: list[Any]) -> None:
        """Empties `objects`, so that the calling thread never has the last reference."""
        while objects:
            self._objects.append(objects.pop(0))
        self._has_recent_objects |= self.executor.wait_until_idle(0)
        try:
            self._submit_job()
        except RuntimeError:  # The program is exiting, or the process has too many threads.
            self._objects.clear()

    def wait_for_finalizers(self) -> None:
        """Lets quick finalizers precede a call. It does not wait twice for one that blocks."""
        if self._has_recent_objects:
            self._has_recent_objects = False
            self.executor.wait_until_idle(_TIMEOUT_SECONDS)

    def _submit_job(self) -> None:
        self.executor.submit(str(next(self._job_ids)), self._drop_objects, lambda: False)

    def _drop_objects(self) -> None:
        if len(self._objects) > 1:
            with suppress(RuntimeError):
                self._submit_job()  # It starts when this one ends or stalls.
        with suppress(IndexError):
            while True:
                self._objects.popleft()
