"""Hooks around calls and handlers, and the propagation of trace headers."""

import logging
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from contextvars import ContextVar

from tercet._native import Context, Request, Timings, enable_call_interception, set_builtin_interception

_TRACE_KEYS = ("traceparent", "tracestate")

# The trace headers of the call that the current handler serves.
trace_headers: ContextVar[dict[str, str] | None] = ContextVar("tercet_trace_headers", default=None)
# The context of that call.
handler_context: ContextVar[Context | None] = ContextVar("tercet_handler_context", default=None)


class Interceptor:
    """Hooks around every call and handler of the process. Override any method, and see `set_interceptors`."""

    def before_call(self, method: str, metadata: dict[str, str]) -> None:
        """Runs in the calling task, and can change `metadata`. An exception reaches the caller; nothing is sent."""

    def after_call(self, method: str, timings: Timings) -> None:
        """Runs in the first task that gets the call's result or error. An exception is only logged."""

    def around_handler(self, interface: str, method: str, context: Context) -> AbstractContextManager[object]:
        """Returns a context manager in which the handler runs.

        An exception before the handler starts refuses the call: the caller gets `NotExecutedError` with its message.
        The reply is sent after the context manager has exited. An exception there gives `OutcomeUnknownError`.
        """
        return nullcontext()


_interceptors: tuple[Interceptor, ...] = ()


def set_interceptors(interceptors: Iterable[Interceptor]) -> None:
    """Replaces the interceptors of all nodes in this process. The first one runs first, and is outermost."""
    global _interceptors
    _interceptors = tuple(interceptors)
    set_builtin_interception(bool(_interceptors))
    enable_call_interception()


def intercept_call(method: str, metadata: dict[str, str]) -> dict[str, str]:
    """Returns the final metadata of an outgoing call."""
    if "traceparent" not in metadata:
        metadata.update(trace_headers.get() or {})
    for interceptor in _interceptors:
        interceptor.before_call(method, metadata)
    return metadata


def report_call(method: str, timings: Timings) -> None:
    """Passes the timings of a call that has ended to the interceptors, the innermost first."""
    for interceptor in reversed(_interceptors):
        try:
            interceptor.after_call(method, timings)
        except Exception:
            logging.getLogger("tercet").exception("after_call of %r failed", interceptor)


def intercept_handler(interface: str, request: Request) -> AbstractContextManager[object]:
    """Returns the context manager of all interceptors."""
    context = request.context
    handler_context.set(context)
    metadata = context.metadata
    if not _interceptors and "traceparent" not in metadata:
        return nullcontext()
    request.check_start()  # An overloaded host must not spend its time on calls that it will refuse.
    enable_call_interception()
    # A handler has a `contextvars.Context` of its own, so the variable needs no reset.
    trace_headers.set({key: metadata[key] for key in _TRACE_KEYS if key in metadata})
    return _nest_interceptors(_interceptors, interface, request.method, context)


@contextmanager
def _nest_interceptors(
    interceptors: tuple[Interceptor, ...], interface: str, method: str, context: Context
) -> Iterator[None]:
    """`ExitStack` would form a reference cycle with an interceptor's exception, and so keep the call's arguments."""
    if not interceptors:
        yield
        return
    with (
        interceptors[0].around_handler(interface, method, context),
        _nest_interceptors(interceptors[1:], interface, method, context),
    ):
        yield
