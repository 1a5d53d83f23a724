# On Python 3.11, a cancelled `wait_for` reported a timeout for a `save` that had replaced its file

- **Found by:** a model that tested the fix of [cancelled-save-outcome](cancelled-save-outcome.md).
- **Symptom:** With `wait_for(stream.save(path), 60)` inside a shorter `asyncio.timeout`, 54 of 300 saves raised `TimeoutError` with
  the new file in place.
- **Cause:** In 3.11 `wait_for` runs the save as a task. When it is cancelled itself, it returns the task's result only if `done()` is
  true. Otherwise it cancels the task, discards its result and raises.
- **Fix:** On 3.11 the task of a save gets its own `done`. While `wait_for` handles a cancellation, that stops the save. If the file is
  already replaced, it returns true instead, `result` blocks until the save ends, and the cancellation is repeated at the next
  suspension. The case now has no mismatch in 600 saves.
- **Rejected:** Renaming in the task's last step, which blocks the event loop for every save. Making the operation a future, whose
  `done()` would still race with the rename.
- **Cost:** Such a cancellation blocks the event loop for the rest of one `fsync` of a directory. The fix depends on the code of
  `wait_for` in 3.11, which gets only security changes.
- **Limit:** If `wait_for` runs a coroutine of the program, that coroutine's `await` gets the true outcome. Asyncio can still discard
  what the coroutine returns, as a cancelled `gather` does, and the package cannot finish that coroutine on its behalf. Likewise, on any
  version, a task that is cancelled just after the task that it awaits has ended gets no result; none of the package's code runs then.
  `test_task_that_is_cancelled_after_the_task_of_its_save_has_ended_gets_the_result` is expected to fail.
- **Test:** `crates/tercet-python/tests/test_save.py`: `test_timeout_around_wait_for_matches_the_file`,
  and the last case of `test_cancellation_after_the_replacement_returns_to_the_task_that_passed_it_on`.
- **Open:** On 3.11, a `cancel` that coincides with a timeout around `wait_for` after the replacement is lost. `wait_for` gets one error
  for both, and the task's earlier count of requests is unknown; assuming zero would cancel the clean-up of cancelled tasks.
  `test_cancellation_that_coincides_with_a_timeout_around_wait_for_is_repeated` is expected to fail.
