# A method that had handled a `TaskGroup`'s error kept the state directory locked

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** After one such call, which succeeded, and a clean shutdown, the next `Node(...)` raised `BlockingIOError`.
- **Cause:** Before Python 3.13, a group can cancel its parent without withdrawing the request. The task then looked
  [cancelled](cancelled-method-overlap.md).
- **Fix:** A cancellation that the method has caught counts only while the loop's dispatcher is ending.
- **Test:** `crates/tercet-python/tests/test_persistence.py`: `test_method_that_handles_the_failure_of_a_task_group_releases_the_directory`.
