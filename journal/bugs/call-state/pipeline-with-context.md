# Pipelining under `with_context` always failed

- **Found by:** two models, which tested the order of calls and the client helpers.
- **Symptom:** `shard.with_context(&context).open().pipeline()` gave `PipelineFailed`.
- **Cause:** Dropping the temporary `Call` cancelled it.
- **Fix:** A pipelined call continues after its drop, and is cancelled with the handler's call.
- **Failed attempt:** The drop first detached the call. It then ran after its deadline, or broke the reference that all handlers
  share, as a model that tested the fix found. It now stays an awaited call, whose error the node reads.
- **Test:** `tests/api/deadlines.rs`: `nested_call_can_be_pipelined`, `cancellation_reaches_a_nested_call_that_was_pipelined`,
  `pipelined_nested_call_that_expires_neither_runs_nor_breaks_its_reference`.
