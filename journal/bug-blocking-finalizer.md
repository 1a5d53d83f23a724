# A blocking `__del__` stopped the `def` methods of every caller

- **Found by:** a model that tested the clients.
- **Symptom:** A released object's `__del__` waited for a paused client, and another client's call timed out while all threads were free.
- **Cause:** The thread that passes calls to the pool also dropped the released objects.
- **Fix:** A pool of its own drops them, and replaces stalled threads like that of the handlers. If it was idle, later calls wait for it
  up to 20 ms, so a quick finalizer still precedes the call that follows a release.
- **Cost:** Two thread switches for each release. Slow finalizers can overlap. An object that was hosted on an event loop is still
  dropped there, where its finalizer must not block.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_blocked_finalizers_delay_no_call_and_no_other_finalizer`.
