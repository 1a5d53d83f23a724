# A shutdown in another thread finalized a closed loop's objects there (K196)

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** A `__del__` that commits to SQLite failed, and its writes were lost.
- **Cause:** Only a released object was left to its loop's thread.
- **Fix:** A shutdown leaves such objects to that thread too, unless it is a daemon. The main thread drops them in a pending call, and
  another at its next use of a node or, through its thread-local data, at its end.
- **Cost:** The shutdown does not wait for those finalizers. K431 remains for a daemon thread, which may never run again.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_finalizer_can_commit_to_sqlite_after_a_shutdown_in_another_thread`.
