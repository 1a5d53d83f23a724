# Several stalled callers held every Python handler thread

- **Found by:** the model that limited one caller's share of the threads.
- **Symptom:** Four paused uploaders held 48, 12, 3 and 1 of the 64 threads, and every other caller's `def` methods timed out.
- **Cause:** A thread that waited for a peer counted like one that ran.
- **Fix:** A job is stalled once its waits for operations add up to 1 s. By default, a caller without a thread gets one in place of
  a stalled job's. That adds at most one thread for each caller, and it ends when the pool no longer needs it.
- **Limit:** An explicit `max_handler_threads` stays strict, since a program may rely on it for mutual exclusion. No scheduler can
  then isolate callers: N threads admit N callers with one call each, all of them can stall later, and a running handler is never
  aborted. `test_stalled_callers_leave_a_thread_of_an_explicit_limit` is expected to fail.
- **Rejected:** Failing the streams of the caller with the most threads, which ends healthy, quiet uploads. Reserving threads for
  first calls, which only raises the number of stalled callers from 4 to 17.
- **Cost:** More than 64 `def` methods can be in progress by default.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_several_stalled_callers_do_not_take_every_thread`,
  `test_stalled_callers_do_not_exceed_an_explicit_thread_limit`. An earlier form of the first one expected a fifth method to start
  with `max_handler_threads=4`, which contradicts that parameter.
