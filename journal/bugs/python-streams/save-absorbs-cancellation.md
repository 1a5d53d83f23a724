# A task that awaited the task of a Python `save` could lose its cancellation

- **Found by:** a model that read the fix of [cancelled-save-outcome](cancelled-save-outcome.md), which caused it.
- **Symptom:** A task was cancelled in `await asyncio.create_task(stream.save(path))` just after the replacement. It got the result, and
  ran on for good.
- **Cause:** Asyncio passes a cancellation to the awaited task. The package repeated it only there, where the task had ended by then.
- **Fix:** The future on which a save's task waits gets its own `cancel`, which runs within the `cancel` of every task in the chain. It
  stops the save, or else records those tasks. A request that one of them can no longer receive is repeated in the next.
- **Rejected:** Looking for those tasks when `CancelledError` is thrown. By then a cancelled task may be in `task.cancel(); await task`
  for its clean-up, and would be cancelled a second time.
- **Cost:** It reads `Task._fut_waiter`, which is private. Without that attribute the earlier behavior returns.
- **Test:** `crates/tercet-python/tests/test_save.py`:
  `test_cancellation_after_the_replacement_returns_to_the_task_that_passed_it_on`,
  `test_cancelled_task_that_cancels_a_save_is_not_cancelled_again`.
