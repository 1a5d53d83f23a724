# A caller with one open `def` call got no second thread on a busy host

- **Found by:** a model that tested the fix of `journal/bugs/python-threads/stalled-callers.md`, which caused it.
- **Symptom:** Beside 80 healthy uploaders, a short call of a caller with one open upload timed out after 30 s.
- **Cause:** The threads that replaced stalled ones counted against the pool. It was therefore never free, and admitted only callers
  without a thread.
- **Fix:** Those threads are counted apart, so callers take turns for the 64 as they would without them.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_additional_threads_do_not_keep_a_caller_from_its_second_one`.
