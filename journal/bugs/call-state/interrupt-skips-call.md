# Ctrl-C on a Python host skipped a detached call

- **Found by:** a model that tested the Python package.
- **Symptom:** Later calls and gifts succeeded although the `def` method before them never ran.
- **Cause:** A call that got no thread was reported as a failed handler, which lets later calls proceed.
- **Fix:** `Request` knows whether its method has started. Any earlier end, including its drop, is a refusal.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_no_call_passes_one_that_an_interrupted_host_cannot_start`.
