# `gather` of many saves blocked the event loop

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** On Python 3.11, 4,000 saves took 23 s of the loop's CPU time instead of 0.4 s (debug builds).
- **Cause:** [Each save's task](save-with-two-cancellations.md) listed all tasks at its start, and again in a `cancel` after its end.
- **Fix:** The tasks that start in one iteration share a listing, and `cancel` is restored once the result is delivered.
- **Test:** `crates/tercet-python/tests/test_save.py`: `test_gathered_saves_do_not_each_list_all_tasks`.
