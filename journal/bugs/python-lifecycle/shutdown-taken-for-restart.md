# A plain shutdown passed for a planned restart, and the exit lost buffered writes

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** A handler of SIGTERM called `shutdown` while the program waited in `shutdown_for_successor`. The process exited during a long
  `def` method, with its object's file unflushed.
- **Cause:** That operation also completes when the node stops for another reason, and any completion let the exit
  [skip its wait](object-in-use-at-shutdown.md).
- **Fix:** Only a report of a restart that has suspended the holders does so.
- **Test:** `crates/tercet-python/tests/test_shutdown.py`: `test_shutdown_that_ends_the_wait_for_a_successor_is_no_restart`.
