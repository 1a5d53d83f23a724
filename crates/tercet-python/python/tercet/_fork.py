"""Closes the sockets and directory locks of a parent's nodes in a forked child, so that they end with the parent."""

import os
from contextlib import suppress

from tercet._logging import start_log_thread
from tercet._native import finish_fork_in_child, initialize_types


def register_fork_hooks() -> None:
    initialize_types()
    os.register_at_fork(after_in_child=_close_sockets)
    os.register_at_fork(after_in_child=start_log_thread.cache_clear)


def _close_sockets() -> None:
    """The sockets' owners are never dropped in the child, so no descriptor is closed twice."""
    for descriptor, file_id in finish_fork_in_child().items():
        with suppress(OSError):
            status = os.fstat(descriptor)
            if status.st_ino ^ (status.st_dev << 32) % 2**64 == file_id:
                os.close(descriptor)
