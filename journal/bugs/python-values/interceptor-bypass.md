# Python's interceptors did not see `$describe` or the administration

- **Found by:** a model that tested the Python package.
- **Symptom:** `evict` passed an interceptor that refused every call. `describe()` also skipped `before_call` and the reference's
  metadata.
- **Cause:** Interceptors ran only around Python methods, and the library answers these calls itself.
- **Fix:** While the process has interceptors, the library hands those handlers to the package (`BuiltinExecutor`), which runs
  them on a handler thread like a `def` method. `describe()` is an ordinary call.
- **Rejected:** A Rust `Interceptor`, which cannot wait for Python. A Python copy of the administration, which every health check
  would depend on.
- **Cost:** With interceptors, a health check needs the GIL and a handler thread.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_interceptors_see_the_calls_that_the_library_answers`.
