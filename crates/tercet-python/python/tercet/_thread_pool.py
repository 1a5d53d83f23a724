"""The threads of `def` methods. `ThreadPoolExecutor` would join them at exit even after Ctrl-C."""

import atexit
import os
import queue
import sys
import threading
import weakref
from collections.abc import Callable

_JobQueue = queue.Queue[Callable[[], object] | None]


class ThreadPool:
    """Starts jobs in order on up to `max_thread_count` daemon threads, which end when the pool is collected."""

    def __init__(self, max_thread_count: int) -> None:
        if max_thread_count < 1:
            raise ValueError(f"max_handler_threads must be at least 1, not {max_thread_count}")
        self._jobs = _JobQueue()
        self._idle_threads = threading.Semaphore(0)
        self._unstarted_threads = threading.Semaphore(max_thread_count)
        weakref.finalize(self, self._jobs.put, None).atexit = False
        _open_pools.add(self)

    def submit(self, job: Callable[[], object]) -> None:
        """Queues `job`, which must not raise an exception."""
        if self not in _open_pools:
            raise RuntimeError("the thread pool is shut down")
        if not self._idle_threads.acquire(blocking=False) and self._unstarted_threads.acquire(blocking=False):
            arguments = (self._jobs, self._idle_threads)
            try:
                threading.Thread(target=_run_jobs, args=arguments, name="tercet-handler", daemon=True).start()
            except RuntimeError:
                self._unstarted_threads.release()
                raise
        self._jobs.put(job)

    def shutdown(self, *, wait: bool) -> None:
        """Refuses later jobs and, if `wait` is true, waits for earlier ones."""
        _open_pools.discard(self)
        if wait:
            self._jobs.join()


_open_pools: weakref.WeakSet[ThreadPool] = weakref.WeakSet()
os.register_at_fork(after_in_child=_open_pools.clear)


def _run_jobs(jobs: _JobQueue, idle_threads: threading.Semaphore) -> None:
    while job := jobs.get():
        job()
        del job  # Releases the call's arguments.
        idle_threads.release()
        jobs.task_done()
    jobs.put(None)


@atexit.register
def _shut_down_pools() -> None:
    is_interrupted = isinstance(getattr(sys, "last_value", None), KeyboardInterrupt)
    for pool in list(_open_pools):
        pool.shutdown(wait=not is_interrupted)
