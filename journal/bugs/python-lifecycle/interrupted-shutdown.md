# Ctrl-C during `shutdown` waited for the whole timeout

- **Found by:** a model that tested the Python package.
- **Symptom:** The process ended 9.6 s after SIGINT.
- **Cause:** A shutdown that has started keeps its timeout, and the `with` statement waited for it.
- **Fix:** After 0.3 s the statement ends that wait with `Node::interrupt_shutdown`.
- **Test:** `crates/tercet-python/tests/test_cancellation.py`: `test_interrupt_shortens_a_shutdown_that_has_started`.
