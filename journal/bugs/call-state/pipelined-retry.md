# `ReplicaSet::call` repeated calls that had run

- **Found by:** a model that tested the client helpers.
- **Symptom:** With `shard.open_upload().pipeline().put()` as the closure, `open_upload` ran three times and was reported as
  `NotExecuted`. After a kill of the host it ran twice, and the result was `Ok`.
- **Cause:** The decision looked only at the closure's error, which is that of its last call.
- **Fix:** Each attempt counts the calls that are not known to be `NotExecuted`: those of its task, and those on clones of its
  reference, also after their `Call` is dropped. With any such call, a refusal becomes `OutcomeUnknown(PartlyExecuted)`.
  `PipelineFailed` counts as a host's failure only if a call of the attempt ended in one.
- **Cost:** A look-up of a task-local value for each call, and three allocations for each attempt.
- **Test:** `tests/api/replicas.rs`: `closure_is_repeated_only_if_none_of_its_calls_can_have_run`,
  `pipeline_whose_first_call_is_unknown_is_repeated_only_if_it_is_idempotent`.
