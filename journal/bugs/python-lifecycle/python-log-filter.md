# An exception in a log filter ended Python's log thread

- **Found by:** a model that read the Python package.
- **Symptom:** The process got no later line of the library.
- **Cause:** `logging` lets the exception of a filter reach its caller, which was the only thread that forwards lines.
- **Fix:** The thread discards that line and continues.
- **Test:** `crates/tercet-python/tests/test_node.py`: `test_exception_in_a_log_filter_loses_only_its_line`.
