# A call returned `Ok` although its pipeline had failed

**Found by** a model that tested the latest fixes, with a recorded history.

**Symptom.** A handler of 2 ms with a timeout of 2 ms returned a working reference in about half of the calls, and each
of those had lost the detached call on its pipelined reference.

**Cause.** [An earlier fix](../call-state/gift-of-cancelled-pipeline.md) discards the promise of an overdue handler, but told only
callers of detached calls. Another caller took the reply, if that preceded its own timer.

**Fix.** The host reports every such call as overdue before its reply, so the outcome is a timeout.

**Tests.** `report_no_result_of_an_overdue_handler_whose_pipeline_fails`.
