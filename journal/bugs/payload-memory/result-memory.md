# Python results were copied beyond their session's share of memory

- **Found by:** a model that tested the Python package.
- **Symptom:** 1,000 concurrent calls that returned one shared `bytes` object of 2 MiB took 700 to 1,972 MiB.
- **Cause:** The node bounds replies by not polling for further results. Python handlers run on regardless, and each result was
  copied at once.
- **Fix:** A result refers to its `bytes` and `str` objects of 1 KiB or more, and they are copied when the node takes it.
  Containers, small elements and `bytearray`s can change, so they are still copied when the handler returns, like the value that a
  Rust handler clones. `journal/bugs/payload-memory/copied-containers.md` covers their memory.
- **Rejected:** Converting the whole result later, which would send the changes of later calls. Suspending the handlers, which may
  hold locks that other callers need.
- **Test:** `crates/tercet-python/tests/test_handlers.py`: `test_results_that_wait_for_their_caller_are_not_copied`.
