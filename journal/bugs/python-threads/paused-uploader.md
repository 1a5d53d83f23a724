# One paused uploader held every handler thread

- **Found by:** a model that tested the Python package.
- **Symptom:** With 64 stalled uploads, another client's `ping` timed out.
- **Cause:** The pool had one queue, and no share for a caller.
- **Fix:** Each caller has a queue. They are served in turn, and a caller gets at most 3/4 of the threads that the others leave.
- **Rejected:** Extra threads for other callers, because programs rely on `max_handler_threads` as a limit.
- **Cost:** A single caller runs 48 `def` methods at once instead of 64.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_one_caller_does_not_take_every_thread`.
  `journal/bugs/python-threads/stalled-callers.md` covers several callers.
