# The recipient of a pipelined gift got `Ok` from the incomplete object of a cancelled handler

**Found by** a model that tested the fix of [waiting pipelines](../timeouts/pipeline-of-waiting-call.md).

**Symptom.** `open` was cancelled at its deadline, and returned what it had built. The giver's pipelined reference broke, but the
recipient of its gift was healthy, and read 19 of 50 entries.

**Cause.** Only the caller refused such a result. The host resolved the promise, and confirmed its gifts before the caller's release arrived.

**Fix.** The result of a handler that was cancelled or has passed its deadline resolves no promise at the host.

**Limit.** The rule spares calls that the end of a session has cancelled, but [their pipelines fail anyway](pipeline-of-ended-session.md).

**Test.** `confirm_no_gift_of_a_promise_with_the_result_of_a_handler_that_was_cancelled_or_overdue`
