"""Releases the sockets of a parent's nodes in a forked child, so that their ports close when the parent stops."""

import os
import stat
from contextlib import suppress

from tercet._logging import start_log_thread
from tercet._native import finish_fork_in_child, initialize_types


def register_fork_hooks() -> None:
    initialize_types()
    os.register_at_fork(after_in_child=_close_sockets)
    os.register_at_fork(after_in_child=start_log_thread.cache_clear)


def _close_sockets() -> None:
    """The sockets' owners are never dropped in the child, so no descriptor is closed twice."""
    for descriptor, inode in finish_fork_in_child().items():
        with suppress(OSError):
            status = os.fstat(descriptor)
            if stat.S_ISSOCK(status.st_mode) and status.st_ino == inode:
                os.close(descriptor)
