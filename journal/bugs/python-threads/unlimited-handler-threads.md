# The threads that replace stalled Python handlers had no limit

- **Found by:** a model that read the fix of [stalled-callers](stalled-callers.md).
- **Symptom:** 1,100 stalled callers got 1,100 threads. Only `max_sessions` bounded them, so peers could use up the process's threads.
- **Cause:** Each caller without a thread got one for each stalled job, and its job could stall in turn.
- **Fix:** The default pool grows to at most 1,024 threads.
- **Cost:** With 1,024 stalled callers, other `def` calls wait until one of those ends or times out.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_additional_threads_are_limited`.
