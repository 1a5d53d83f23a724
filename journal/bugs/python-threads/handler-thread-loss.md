# An exception with a lone surrogate ended a handler thread

- **Found by:** a model that tested the Python package.
- **Symptom:** After one the process hung at exit, and after 64 no `def` method ran.
- **Cause:** Reporting the exception raised `UnicodeEncodeError`, which ended the thread without returning its permit.
- **Fix:** `format_exception` escapes the text and survives a failing `__str__`. The reply is sent in a `finally`, and a thread
  survives any exception of its job.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_any_exception_fails_only_its_call`,
  `test_refusal_with_a_surrogate_is_not_executed`.
