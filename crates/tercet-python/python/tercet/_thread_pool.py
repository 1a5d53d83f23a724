"""The threads of `def` methods. `ThreadPoolExecutor` would join them at exit even after Ctrl-C."""

import atexit
import logging
import os
import queue
import sys
import threading
import weakref
from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress

from tercet._native import start_stall_detection

_Job = Callable[[], object]

# A caller gets a thread only while it has fewer than this many for each free one: at most 3/4 of what others leave.
_THREADS_PER_FREE_THREAD = 3

_logger = logging.getLogger("tercet")
# In a thread of a pool: its `scheduler`, and whether its job `is_stalled`.
_thread_state = threading.local()


class ThreadPool:
    """Runs jobs on up to `max_thread_count` daemon threads, which end when the pool is collected.

    With `replaces_stalled_threads`, a caller that has no thread also gets one in place of a stalled job's.
    """

    def __init__(self, max_thread_count: int, *, replaces_stalled_threads: bool = False) -> None:
        if max_thread_count < 1:
            raise ValueError(f"max_handler_threads must be at least 1, not {max_thread_count}")
        self._scheduler = _Scheduler(max_thread_count, replaces_stalled_threads)
        weakref.finalize(self, self._scheduler.admitted_jobs.put, None).atexit = False
        _open_pools.add(self)

    def submit(self, caller: str, job: _Job) -> None:
        """Queues `job` behind the other jobs of `caller`. Raises `RuntimeError` if it will never run."""
        if self not in _open_pools:
            raise RuntimeError("the thread pool is shut down")
        self._scheduler.add_job(caller, job)

    def shutdown(self, *, wait: bool) -> None:
        """Refuses later jobs and, if `wait` is true, waits for earlier ones."""
        _open_pools.discard(self)
        if wait:
            self._scheduler.wait_until_idle()


class _Scheduler:
    """Admits the jobs of different callers in turn. The threads refer only to this part of the pool."""

    def __init__(self, max_thread_count: int, replaces_stalled_threads: bool) -> None:
        self.admitted_jobs = queue.SimpleQueue[tuple[str, _Job, bool] | None]()
        self._max_thread_count = max_thread_count
        self._replaces_stalled_threads = replaces_stalled_threads
        self._condition = threading.Condition()
        self._waiting_jobs = OrderedDict[str, deque[_Job]]()
        self._admitted_counts = Counter[str]()
        self._admitted_count = 0
        self._stalled_count = 0
        # Admitted jobs in place of stalled ones. They leave the turns for the other threads unchanged.
        self._replacement_count = 0
        self._thread_count = 0

    def add_job(self, caller: str, job: _Job) -> None:
        with self._condition:
            if self._thread_count == 0:
                self._start_thread()
            self._waiting_jobs.setdefault(caller, deque()).append(job)
            self._admit_jobs()

    def wait_until_idle(self) -> None:
        with self._condition:
            self._condition.wait_for(lambda: self._admitted_count == 0)

    def record_stall(self) -> None:
        with self._condition:
            self._stalled_count += 1
            self._admit_jobs()

    def _admit_jobs(self) -> None:
        while choice := self._choose_caller():
            caller, is_replacement = choice
            jobs = self._waiting_jobs.pop(caller)
            self.admitted_jobs.put((caller, jobs.popleft(), is_replacement))
            if jobs:
                self._waiting_jobs[caller] = jobs
            self._admitted_counts[caller] += 1
            self._admitted_count += 1
            self._replacement_count += is_replacement
            if self._thread_count < self._admitted_count:
                with suppress(RuntimeError):  # The job waits for an existing thread.
                    self._start_thread()

    def _choose_caller(self) -> tuple[str, bool] | None:
        """Returns the next caller, and whether its job replaces a stalled one."""
        if free_count := self._max_thread_count - self._admitted_count + self._replacement_count:
            max_count, is_replacement = _THREADS_PER_FREE_THREAD * free_count, False
        elif self._replacement_count < self._stalled_count:
            max_count, is_replacement = 1, True
        else:
            return None
        callers = (caller for caller in self._waiting_jobs if self._admitted_counts[caller] < max_count)
        return next(((caller, is_replacement) for caller in callers), None)

    def _start_thread(self) -> None:
        threading.Thread(target=self._run_jobs, name="tercet-handler", daemon=True).start()
        self._thread_count += 1

    def _run_jobs(self) -> None:
        _thread_state.scheduler = self
        while admitted := self.admitted_jobs.get():
            caller, job, is_replacement = admitted
            _thread_state.is_stalled = False
            if self._replaces_stalled_threads:
                start_stall_detection()
            try:
                job()
            except BaseException:
                with suppress(BaseException):  # A log handler may be what has failed.
                    _logger.exception("a handler thread could not report the outcome of a call")
            del admitted, job  # Releases the call's object.
            with self._condition:
                self._stalled_count -= _thread_state.is_stalled
                self._replacement_count -= is_replacement
                self._admitted_count -= 1
                self._admitted_counts[caller] -= 1
                if self._admitted_counts[caller] == 0:
                    del self._admitted_counts[caller]
                self._admit_jobs()
                self._condition.notify_all()
                if self._thread_count > max(self._max_thread_count, self._admitted_count):
                    self._thread_count -= 1
                    return
        self.admitted_jobs.put(None)


def record_stall() -> None:
    """Called by `Operation.wait`, once for each job whose waits add up to 1 s."""
    _thread_state.is_stalled = True
    _thread_state.scheduler.record_stall()


_open_pools: weakref.WeakSet[ThreadPool] = weakref.WeakSet()
os.register_at_fork(after_in_child=_open_pools.clear)


@atexit.register
def _shut_down_pools() -> None:
    is_interrupted = isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
    for pool in list(_open_pools):
        pool.shutdown(wait=not is_interrupted)
