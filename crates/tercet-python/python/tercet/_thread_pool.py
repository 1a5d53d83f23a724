"""The threads of `def` methods. `ThreadPoolExecutor` would join them at exit even after Ctrl-C."""

import atexit
import logging
import os
import queue
import sys
import threading
import time
import weakref
from collections import Counter, OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

from tercet._native import start_stall_detection

# A caller gets a thread only while it has fewer than this many for each free one: at most 3/4 of what others leave.
_THREADS_PER_FREE_THREAD = 3
# Replacements of stalled threads let a pool grow to this size.
_MAX_TOTAL_THREAD_COUNT = 1024
# A caller's jobs for which gifts wait count as those of another caller, whose name has this suffix.
_GIFT_SUFFIX = "/gifts"
# Each of those jobs delays a recipient, so they can replace more than one stalled thread.
_MAX_GIFT_REPLACEMENT_COUNT = 16
_GIFT_CHECK_INTERVAL_SECONDS = 0.5
# One job that waits for long must not starve its traffic class afterwards.
_MAX_CHARGE_SECONDS = 0.25

_logger = logging.getLogger("tercet")
# In a thread of a pool: its `scheduler`, and whether its job `is_stalled`.
_thread_state = threading.local()


class _Job(NamedTuple):
    run: Callable[[], object]
    is_delaying_gift: Callable[[], bool]
    # The name and the weight of its traffic class, if the node has any.
    weighted_class: tuple[str, int] | None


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

    def submit(
        self,
        caller: str,
        job: Callable[[], object],
        is_delaying_gift: Callable[[], bool],
        weighted_class: tuple[str, int] | None = None,
    ) -> None:
        """Queues `job` behind the other jobs of `caller`. Raises `RuntimeError` if it will never run."""
        if self not in _open_pools:
            raise RuntimeError("the thread pool is shut down")
        key = f"{weighted_class[0]}:{caller}" if weighted_class else caller
        self._scheduler.add_job(key, _Job(job, is_delaying_gift, weighted_class))

    def shutdown(self, *, wait: bool) -> None:
        """Refuses later jobs and, if `wait` is true, waits for earlier ones."""
        _open_pools.discard(self)
        if wait:
            self.wait_until_idle(None)

    def wait_until_idle(self, timeout_seconds: float | None) -> bool:
        """Returns False if a job is still unfinished."""
        return self._scheduler.wait_until_idle(timeout_seconds)


class _Scheduler:
    """Admits the jobs of traffic classes by weight, and those of a class's callers in turn.

    The threads refer only to this part of the pool.
    """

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
        self._is_watching_gifts = False
        # The thread time that each traffic class has used, over its weight, and the least that a waiting class has.
        self._virtual_times: dict[tuple[str, int] | None, float] = {}
        self._clock = 0.0

    def add_job(self, caller: str, job: _Job) -> None:
        with self._condition:
            if self._thread_count == 0:
                self._start_thread()
            self._virtual_times[job.weighted_class] = max(self._virtual_times.get(job.weighted_class, 0), self._clock)
            jobs = self._waiting_jobs.setdefault(caller, deque())
            jobs.append(job)
            self._admit_jobs()
            if jobs:
                self._promote_jobs(caller, 1)
                self._admit_jobs()
                self._start_gift_watcher()

    def wait_until_idle(self, timeout_seconds: float | None) -> bool:
        with self._condition:
            return self._condition.wait_for(lambda: self._admitted_count == 0, timeout_seconds)

    def record_stall(self) -> None:
        with self._condition:
            self._stalled_count += 1
            self._admit_jobs()

    def _promote_jobs(self, caller: str, job_count: int) -> None:
        """Gives a second share to those of the last `job_count` waiting jobs of `caller` for which a gift waits."""
        jobs = self._waiting_jobs[caller]
        for job in reversed([jobs.pop() for _ in range(job_count)]):
            key = caller + _GIFT_SUFFIX if job.is_delaying_gift() else caller
            self._waiting_jobs.setdefault(key, deque()).append(job)
        if not jobs:
            del self._waiting_jobs[caller]

    def _start_gift_watcher(self) -> None:
        if not self._is_watching_gifts:
            with suppress(RuntimeError):  # The next job that has to wait tries again.
                threading.Thread(target=self._watch_gifts, name="tercet-gifts", daemon=True).start()
                self._is_watching_gifts = True

    def _watch_gifts(self) -> None:
        """Runs while jobs wait, since a gift can follow its job at any time."""
        while True:
            time.sleep(_GIFT_CHECK_INTERVAL_SECONDS)
            with self._condition:
                for caller in [caller for caller in self._waiting_jobs if not caller.endswith(_GIFT_SUFFIX)]:
                    self._promote_jobs(caller, len(self._waiting_jobs[caller]))
                self._admit_jobs()
                if not self._waiting_jobs:
                    self._is_watching_gifts = False
                    return

    def _admit_jobs(self) -> None:
        while choice := self._choose_caller():
            caller, is_replacement = choice
            self._clock = max(self._clock, self._get_virtual_time(caller))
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
            has_classes = len(self._virtual_times) > 1
            for caller in sorted(self._waiting_jobs, key=self._get_virtual_time) if has_classes else self._waiting_jobs:
                if self._admitted_counts[caller] < _THREADS_PER_FREE_THREAD * free_count:
                    return caller, False
        if self._replacement_count < min(self._stalled_count, _MAX_TOTAL_THREAD_COUNT - self._max_thread_count):
            for caller in self._waiting_jobs:
                if self._admitted_counts[caller] < (
                    _MAX_GIFT_REPLACEMENT_COUNT if caller.endswith(_GIFT_SUFFIX) else 1
                ):
                    return caller, True
        return None

    def _get_virtual_time(self, caller: str) -> float:
        return self._virtual_times[self._waiting_jobs[caller][0].weighted_class]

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
            weighted_class, start_time = job.weighted_class, time.monotonic()
            try:
                job.run()
            except BaseException:
                with suppress(BaseException):  # A log handler may be what has failed.
                    _logger.exception("a handler thread could not report the outcome of a call")
            del admitted, job  # Releases the call's object.
            with self._condition:
                if weighted_class:
                    duration = min(time.monotonic() - start_time, _MAX_CHARGE_SECONDS)
                    self._virtual_times[weighted_class] += duration / weighted_class[1]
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
