# Starting a node while another thread forked stopped the process

- **Found by:** a model that tested the Python package.
- **Symptom:** The process stopped within about 100 forks.
- **Cause:** The forking thread held the lock of the socket table across other modules' hooks, and lost the GIL there. `Node()`
  waited for that lock with the GIL.
- **Fix:** The table consists of atomics, and a fork holds nothing. The runtime and the log thread now belong to a fork generation
  instead of a process ID, which can be reused.
- **Test:** `crates/tercet-python/tests/test_fork.py`: `test_node_can_start_while_another_thread_forks`.
