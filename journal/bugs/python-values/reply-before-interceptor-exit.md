# A Python call was confirmed before its interceptors had exited

- **Found by:** a model that tested the clients.
- **Symptom:** With a transaction in `around_handler`, a read missed a confirmed write, and a failed commit was confirmed. An
  exception that an interceptor suppressed blocked its reference.
- **Cause:** The result was sent inside the `with` statement, and nothing was sent if that swallowed an exception.
- **Fix:** The outcome is recorded inside, replaced by any exception of the exit, and sent in a `finally`.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_failed_exit_of_an_interceptor_fails_the_call`,
  `test_next_call_starts_after_the_interceptors_have_exited`, `test_suppressed_exception_fails_its_call`.
