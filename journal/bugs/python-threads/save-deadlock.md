# More than 512 concurrent Python `save` calls stopped the process

- **Found by:** a model that tested the Python package.
- **Symptom:** No node of the process answered again.
- **Cause:** Each `save` held a blocking thread while it waited for the network, and the last left none for tokio's worker.
- **Fix:** The package calls the library's `save`, which takes a thread only for a system call.
- **Test:** `crates/tercet-python/tests/test_streams.py`: `test_more_saves_than_blocking_threads_can_overlap`.
