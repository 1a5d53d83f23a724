"""The threads of `def` methods. `ThreadPoolExecutor` would join them at exit even after Ctrl-C."""

import atexit
import logging
import os
import queue
import sys
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import suppress

from tercet._job_queue import Admission, Job, JobQueue
from tercet._native import start_stall_detection

_CHECK_INTERVAL_SECONDS = 0.5

_logger = logging.getLogger("tercet")
# In a thread of a pool: its `scheduler`, and whether its job `is_stalled`.
_thread_state = threading.local()


class ThreadPool:
    """Runs jobs on up to `max_thread_count` daemon threads, which end when the pool is collected.

    With `replaces_stalled_threads`, a caller that has no thread can also get an additional one; see `JobQueue`.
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
        self._scheduler.add_job(caller, Job(job, is_delaying_gift, time.monotonic()), weighted_class)

    def shutdown(self, *, wait: bool) -> None:
        """Refuses later jobs and, if `wait` is true, waits for earlier ones."""
        _open_pools.discard(self)
        if wait:
            self.wait_until_idle(None)

    def delay_exit(self) -> None:
        """Makes the process wait for the unfinished jobs at its exit, also after Ctrl-C."""
        if not self.wait_until_idle(0):
            _logger.warning("a method has outlasted its node; the exit waits for it until the next Ctrl-C")
            _exit_delaying_pools.add(self)

    def wait_until_idle(self, timeout_seconds: float | None) -> bool:
        """Returns False if a job is still unfinished."""
        return self._scheduler.wait_until_idle(timeout_seconds)


class _Scheduler:
    """Runs the jobs that its queue admits. The threads refer only to this part of the pool."""

    def __init__(self, max_thread_count: int, replaces_stalled_threads: bool) -> None:
        self.admitted_jobs = queue.SimpleQueue[Admission | None]()
        self._max_thread_count = max_thread_count
        self._replaces_stalled_threads = replaces_stalled_threads
        self._condition = threading.Condition()
        self._queue = JobQueue(max_thread_count, replaces_stalled_threads)
        self._thread_count = 0
        self._is_watching_jobs = False

    def add_job(self, caller: str, job: Job, weighted_class: tuple[str, int] | None) -> None:
        with self._condition:
            if self._thread_count == 0:
                self._start_thread()
            self._queue.add_job(caller, job, weighted_class)
            self._admit_jobs()
            if self._queue.promote_last_job(caller, weighted_class):
                self._admit_jobs()
                self._start_watcher()

    def wait_until_idle(self, timeout_seconds: float | None) -> bool:
        with self._condition:
            return self._condition.wait_for(lambda: self._queue.admitted_count == 0, timeout_seconds)

    def record_stall(self) -> None:
        with self._condition:
            self._queue.stalled_count += 1
            self._admit_jobs()

    def _start_watcher(self) -> None:
        if not self._is_watching_jobs:
            with suppress(RuntimeError):  # The next job that has to wait tries again.
                threading.Thread(target=self._watch_jobs, name="tercet-gifts", daemon=True).start()
                self._is_watching_jobs = True

    def _watch_jobs(self) -> None:
        """Runs while jobs wait, since a gift can follow its job at any time, and a long wait can earn a thread."""
        while True:
            time.sleep(_CHECK_INTERVAL_SECONDS)
            with self._condition:
                self._queue.promote_jobs()
                self._admit_jobs()
                if not self._queue.has_waiting_jobs():
                    self._is_watching_jobs = False
                    return

    def _admit_jobs(self) -> None:
        while admission := self._queue.admit_job(time.monotonic()):
            self.admitted_jobs.put(admission)
            if self._thread_count < self._queue.admitted_count:
                with suppress(RuntimeError):  # The job waits for an existing thread.
                    self._start_thread()

    def _start_thread(self) -> None:
        threading.Thread(target=self._run_jobs, name="tercet-handler", daemon=True).start()
        self._thread_count += 1

    def _run_jobs(self) -> None:
        _thread_state.scheduler = self
        while admission := self.admitted_jobs.get():
            _thread_state.is_stalled = False
            if self._replaces_stalled_threads:
                start_stall_detection()
            start_time = time.monotonic()
            try:
                admission.run_job()
            except BaseException:
                with suppress(BaseException):  # A log handler may be what has failed.
                    _logger.exception("a handler thread could not report the outcome of a call")
            admission.job = None  # Releases the call's object.
            with self._condition:
                self._queue.stalled_count -= _thread_state.is_stalled
                self._queue.finish_job(admission, time.monotonic() - start_time)
                self._admit_jobs()
                self._condition.notify_all()
                if self._thread_count > max(self._max_thread_count, self._queue.admitted_count):
                    self._thread_count -= 1
                    return
        self.admitted_jobs.put(None)


def record_stall() -> None:
    """Called by `Operation.wait`, once for each job whose waits add up to 1 s."""
    _thread_state.is_stalled = True
    _thread_state.scheduler.record_stall()


_open_pools: weakref.WeakSet[ThreadPool] = weakref.WeakSet()
_exit_delaying_pools: weakref.WeakSet[ThreadPool] = weakref.WeakSet()
os.register_at_fork(after_in_child=_open_pools.clear)
os.register_at_fork(after_in_child=_exit_delaying_pools.clear)


@atexit.register
def _shut_down_pools() -> None:
    is_interrupted = isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
    for pool in list(_open_pools):
        pool.shutdown(wait=not is_interrupted)
    for pool in list(_exit_delaying_pools):
        pool.wait_until_idle(None)
