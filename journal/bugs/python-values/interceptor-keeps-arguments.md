# A Python interceptor that converted an exception kept the call's gifts

- **Found by:** a model that tested the clients.
- **Symptom:** The references among the arguments were released only by the next garbage collection.
- **Cause:** `ExitStack.__exit__` raises the new exception from a frame that holds it. That cycle kept the handler's frames.
- **Fix:** The interceptors are entered by nested `with` statements.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_interceptor_that_converts_an_exception_keeps_no_argument`.
