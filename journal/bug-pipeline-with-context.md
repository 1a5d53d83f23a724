# Pipelining under `with_context` always failed

- **Found by:** two models, which tested the order of calls and the client helpers.
- **Symptom:** `shard.with_context(&context).open().pipeline()` gave `PipelineFailed`.
- **Cause:** Dropping the temporary `Call` cancelled it.
- **Fix:** A pipelined call continues after its drop, and is cancelled with the handler's call.
- **Test:** `tests/api/deadlines.rs`: `nested_call_can_be_pipelined`, `cancellation_reaches_a_nested_call_that_was_pipelined`.
