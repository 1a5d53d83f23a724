# A task lost a cancellation around `wait_for(save)` (K42), or the result of its save's task (K33)

- **Found by:** a model that tested the fixes of the Python package.
- **Symptom:** On Python 3.11, a cancellation that coincided with a timeout was lost. A task that was cancelled just after the task of its
  `save` had ended raised `CancelledError`, although the file was replaced.
- **Cause:** Only the last request was repeated, although one `CancelledError` can stand for several. `Task.cancel` of a finished task
  returns false, after which asyncio discards its result.
- **Fix:** The requests from before the wait are counted, and all later ones are repeated. A task that runs a `save` accepts a cancellation
  after its end, and returns it to the task that awaits it. K33 remains for `gather`, which raises whatever its children return, and for the
  tasks of the program's own coroutines.
- **Cost:** On 3.11, each iteration of the loop that starts the task of a `save` lists the loop's tasks once.
- **Test:** `crates/tercet-python/tests/test_save.py`: `test_cancellation_that_coincides_with_a_timeout_around_wait_for_is_repeated`,
  `test_task_that_is_cancelled_after_the_task_of_its_save_has_ended_gets_the_result`.
