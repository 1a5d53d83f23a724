# A handler that stops at its deadline can return its partial result as `Ok`

**Found by** a model that tested the latest fixes.

**Symptom.** A handler slept until `Context::deadline` and returned what it had. With a timeout of 20 ms on loopback,
over half of the calls returned `Ok`.

**Cause.** The reply precedes the timers of both nodes. A host checks the deadline at the reply only for a call that
returns a reference.

**Fix.** The check covers every result: `Overdue` precedes a reply that is sent at or after the deadline. The host's deadline is never
earlier than the caller's, so no result is lost that would have arrived in time.

**Test.** `report_no_result_of_a_handler_that_returns_at_its_deadline`.
