"""Releases the sockets of a parent's nodes in a forked child, so that their ports close when the parent stops."""

import os
import stat
from contextlib import suppress

from tercet._native import finish_fork_in_child, finish_fork_in_parent, prepare_fork


def register_fork_hooks() -> None:
    os.register_at_fork(before=prepare_fork, after_in_parent=finish_fork_in_parent, after_in_child=_close_sockets)


def _close_sockets() -> None:
    """The sockets' owners are never dropped in the child, so no descriptor is closed twice."""
    for descriptor, inode in finish_fork_in_child().items():
        with suppress(OSError):
            status = os.fstat(descriptor)
            if stat.S_ISSOCK(status.st_mode) and status.st_ino == inode:
                os.close(descriptor)
