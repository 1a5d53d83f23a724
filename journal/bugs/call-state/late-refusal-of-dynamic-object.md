# Calls and gifts ran without a call that was refused late

- **Found by:** a model that tested the order of calls and handoffs.
- **Symptom:** A concurrent method of a `DynamicObject` waited and then returned `InvalidArguments`. It was `NotExecuted`, but a
  gift and a later call had run.
- **Cause:** The queue moves on at the first wait, and the refusal was reported as if it had stopped there.
- **Fix:** A refusal is `NotExecuted` only while its call blocks the queue. After that the method has started, and the outcome is
  unknown. An object that must refuse after a wait sets `DEFERS_START`.
- **Test:** `tests/api/dynamic.rs`: `refusal_is_not_executed_only_while_later_calls_wait`.
