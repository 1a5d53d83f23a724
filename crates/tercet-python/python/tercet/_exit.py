"""Stops other threads at the boundary of the native module before the interpreter finalizes."""

import atexit

from tercet._messages import release_standard_input
from tercet._native import stop_other_threads


class _ExitHook:
    """Acts when `atexit` drops it, which is after every exit handler has run. Those may still need other threads."""

    _is_exiting = False

    def __call__(self) -> None:
        self._is_exiting = True

    def __del__(self) -> None:
        if self._is_exiting:  # `multiprocessing` drops the handlers of a child without running them.
            stop_other_threads()
            release_standard_input()


def register_exit_hook() -> None:
    atexit.register(_ExitHook())
