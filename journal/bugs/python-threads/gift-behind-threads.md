# A gift waited for its giver's share of the Python handler threads

- **Found by:** a model that tested the clients.
- **Symptom:** A giver had 48 uploads to `def` methods, detached `reserve` and gave that reference away. The recipient's first call timed
  out after 30 s, while 16 threads were idle.
- **Cause:** The pool admitted a job only by its caller's count.
- **Fix:** A caller's jobs for which gifts wait count as those of a second caller, as the node lets them exceed
  `max_concurrent_calls_per_peer` twofold. A job is checked when it has to wait, and then every 0.5 s, since its gift can come later.
  On a full pool that left one thread for them, so they can replace up to 16 stalled ones.
- **Rejected:** No limit for such jobs, with which one giver and one recipient could take every thread.
- **Cost:** One more thread while jobs wait. Long calls ahead of gifts can fill the second share too.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_call_ahead_of_a_gift_does_not_wait_for_its_givers_threads`,
  `test_long_call_ahead_of_one_gift_does_not_block_another_on_a_full_pool`.
