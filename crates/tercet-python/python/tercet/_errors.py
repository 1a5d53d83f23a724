"""Exceptions: one class for each outcome."""

from typing import Any


class TercetError(Exception):
    """Base class of the exceptions in this package."""


class CallError(TercetError):
    """A call produced no result. The subclass tells whether the method can have run."""


class NotExecutedError(CallError):
    """The method did not run and never will. Repeating the call is safe."""


class OutcomeUnknownError(CallError):
    """The method ran at most once, and may still run. Repeat the call only if it is idempotent."""


class BrokenReferenceError(TercetError):
    """A connection attempt or a handoff failed, or a reference broke. The reference never works again."""


class StreamError(TercetError, OSError):
    """A byte stream or message stream failed before its end."""


class BlobError(TercetError):
    """A blob was refused or invalid, or its fetch was cancelled. The destination is unchanged."""


class BlobUnavailableError(BlobError):
    """A blob's host was lost or refused a call. The next `save` to the same path continues where this one stopped."""


class ForkedProcessError(TercetError, RuntimeError):
    """A forked child used a node, reference, call or stream of its parent."""


class ApplicationError(TercetError):
    """The `Err(value)` of a method that ran (see `unwrap_result`), or the final error of a `MessageStream`."""

    def __init__(self, value: Any) -> None:
        super().__init__(value)
        self.value = value


def unwrap_result(result: Any) -> Any:
    """Converts a Rust `Result`: returns `value` for `{"Ok": value}`, raises `ApplicationError` for `{"Err": value}`."""
    match result:
        case {"Ok": value} if len(result) == 1:
            return value
        case {"Err": value} if len(result) == 1:
            raise ApplicationError(value)
    raise TypeError(f"result must be {{'Ok': value}} or {{'Err': value}}, got a value of type {type(result).__name__}")


def format_exception(error: BaseException) -> str:
    """Returns the type and message of `error` as text that UTF-8 can encode. It raises no exception."""
    try:
        message = str(error)
    except Exception:
        message = "<str() failed>"
    return f"{type(error).__name__}: {message}".encode(errors="backslashreplace").decode()
