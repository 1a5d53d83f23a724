# A test of forked Python children timed out on an overloaded machine

- **Found by:** a run of CI at a load average of 300.
- **Symptom:** `test_children_exit_through_with_statements_while_the_parent_is_busy` exceeded its 30 s.
- **Cause:** The test, which in effect asserted a speed. After each of 10 forks it waited for 200 sequential calls, and each call wakes
  several threads. With 2, 20 and 40 busy processes on its 2 cores it took 7, 64 and 127 s. Every round finished, in about the same
  time, and 85% of that was spent after the child had exited.
- **Fix:** A thread keeps 200 calls in progress through all 10 forks, and checks every result. The test waits for them once.
- **Test:** The same one, in `crates/tercet-python/tests/test_fork.py`.
