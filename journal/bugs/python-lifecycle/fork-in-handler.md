# A child that a `def` method forked hung after it had waited 1 s

- **Found by:** a model that tested the fix of `journal/bugs/python-threads/stalled-callers.md`, which caused it.
- **Symptom:** 14 to 16 of 16 `multiprocessing` children never ended.
- **Cause:** The child inherited its thread's count of waits, and reported the stall to the parent's pool, whose lock was held at the
  fork.
- **Fix:** A forked child stops that count.
- **Test:** `crates/tercet-python/tests/test_fork.py`: `test_child_of_a_handler_thread_can_wait_without_its_parents_pool`.
