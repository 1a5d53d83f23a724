"""Leaves work, such as the drop of an object, to one particular thread."""

import os
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from tercet._native import call_in_main_thread

_thread_state = threading.local()


class ThreadCallbacks:
    """The main thread runs its callbacks as soon as it runs Python code. Another does so on request, and at its end."""

    def __init__(self) -> None:
        self.thread = threading.current_thread()
        self._callbacks = deque[Callable[[], object]]()
        self._process_id = os.getpid()

    def add_callback(self, callback: Callable[[], object]) -> None:
        self._callbacks.append(callback)
        if self.thread is threading.main_thread():
            call_in_main_thread(self.run_callbacks)

    def run_callbacks(self) -> None:
        """Only `thread` may call it. It does nothing in a forked child."""
        while self._callbacks and os.getpid() == self._process_id:
            with suppress(IndexError):  # The main thread can enter this method again between two instructions.
                self._callbacks.popleft()()


class _ExitHook:
    """A thread drops its local data itself, when it ends."""

    def __init__(self) -> None:
        self.callbacks = ThreadCallbacks()
        self.process_id = os.getpid()

    def __del__(self) -> None:
        self.callbacks.run_callbacks()


def get_thread_callbacks() -> ThreadCallbacks:
    """Returns those of the current thread."""
    hook: _ExitHook | None = getattr(_thread_state, "hook", None)
    if hook is None or hook.process_id != os.getpid():
        hook = _thread_state.hook = _ExitHook()
    return hook.callbacks


def run_thread_callbacks() -> None:
    get_thread_callbacks().run_callbacks()
