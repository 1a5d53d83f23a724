"""Forwards the Rust library's log events to the logger "tercet"."""

import logging
import socket
import threading
from contextlib import suppress
from functools import cache

from tercet._native import open_log_socket

_LEVELS = {"ERROR": logging.ERROR, "WARN": logging.WARNING, "INFO": logging.INFO}
_MAX_LINE_BYTES = 8192


@cache
def start_log_thread() -> None:
    """Starts the process's thread, once. A forked child does not inherit it, and so clears the cache."""
    receiver = socket.socket(fileno=open_log_socket())
    receiver.setblocking(True)  # Overrides `socket.setdefaulttimeout`.
    threading.Thread(target=_forward_events, args=(receiver,), name="tercet-log", daemon=True).start()


def _forward_events(receiver: socket.socket) -> None:
    logger = logging.getLogger("tercet")
    while line := receiver.recv(_MAX_LINE_BYTES):
        level, _, message = line.decode(errors="replace").partition(" ")
        with suppress(Exception):  # From a filter or handler. Later lines must still arrive.
            logger.log(_LEVELS[level], "%s", message)
