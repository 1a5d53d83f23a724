# A blocking `__del__` stopped the `def` methods of every caller

- **Found by:** a model that tested the clients.
- **Symptom:** A released object's `__del__` waited for a paused client, and another client's call timed out while all threads were free.
- **Cause:** The thread that passes calls to the pool also dropped the released objects.
- **Fix:** Another thread drops them in order, and is replaced if it stalls. If it was idle, the next call waits for it up to 20 ms,
  so a quick finalizer still precedes the call that follows a release.
- **Failed attempt:** A job and a wait for each object. Beside one busy thread, each wait cost the GIL's switch interval, so 2,000
  releases delayed every call by 5 s, as a model that tested the fix found.
- **Cost:** Each finalizer that waits for a peer delays later ones by 1 s. An object that was hosted on an event loop is still
  dropped there, where its finalizer must not block.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_blocked_finalizers_delay_no_call_and_no_other_finalizer`,
  `test_call_waits_once_for_the_finalizers_of_many_objects`.
