# Nested `def` calls of one caller wait for each other while threads are free (open)

- **Found by:** a model that tested the clients.
- **Symptom:** 48 methods of one caller wait for callbacks, each of which calls the host again. Those calls time out beside 16 free
  threads. On a busy host fewer methods suffice.
- **Cause:** The outer calls hold the caller's share, and the pool cannot tell a nested call from one more outer call.
- **Considered, not built:** Not counting threads that wait for calls only moves the deadlock from 48 calls to 64, and lets one paused
  listener hold every thread. A further thread whenever all of a caller's are stalled goes to the next outer call, and lets a few
  stalled callers reach the limit of 1,024.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`:
  `test_nested_call_gets_a_thread_while_outer_calls_hold_its_callers_share` is expected to fail.
