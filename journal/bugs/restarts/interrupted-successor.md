# An interrupted successor still takes the node over, and exits

- **Found by:** models that tested restarts on real processes.
- **Symptom:** Under `asyncio.run`, Ctrl-C during `Node(...)` left no process serving. Reading the code showed the same for a dropped `start_on_thread`.
- **Cause:** The start ran on although nobody would use its node: asyncio's handler only cancels the blocked task, and the node's thread did not watch its caller.
- **Fix:** SIGINT and SIGTERM end Python's start whatever their handlers do, and the thread drops the start with its caller's future.
- **Test:** `test_ctrl_c_under_asyncio_ends_a_successor_before_the_handover`, `dropped_start_on_a_thread_withdraws_its_request`
