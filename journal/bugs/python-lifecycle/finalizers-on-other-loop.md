# Python's `shutdown` did not wait for the objects of an event loop in another thread

- **Found by:** a model that reviewed the fix of [objects-at-exit](objects-at-exit.md).
- **Symptom:** A daemon thread's loop hosted 20 objects that wrote their records in `__del__`. After a normal exit, 10 of 18 runs lacked some.
- **Cause:** The shutdown waited only for the dispatcher's thread, which leaves a running loop's objects to that loop.
- **Fix:** That thread waits until each such loop has dropped them, and drops them itself if the loop stops first. It does not wait for
  a loop from which `shutdown` was called, which that call may block.
- **Cost:** If a loop that hosts objects is blocked while another thread shuts the node down, the shutdown waits up to `shutdown_timeout`.
- **Test:** `crates/tercet-python/tests/test_thread_pool.py`: `test_shutdown_waits_for_the_finalizers_of_its_objects`,
  `test_shutdown_does_not_wait_for_the_event_loop_that_it_blocks`.
