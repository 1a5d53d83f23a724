"""Passes context variables to another thread."""

import contextvars
import decimal


def set_variables(variables: contextvars.Context) -> None:
    """Sets `variables` in the current context. `decimal`'s context is mutable and per thread, so it is copied."""
    for variable, value in variables.items():
        variable.set(value.copy() if isinstance(value, decimal.Context) else value)
