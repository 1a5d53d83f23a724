# Handlers were never cancelled, and a call outlasted its broken reference

Found by the models that tested ordering, histories and the client helpers. `cancelled()` never completed after the holder had
broken the reference, or after a gift had expired, and only after 70 s if the caller was cut off. Such handlers at last took all
of their session's limit. A call without a timeout stayed pending on an expired gift.

**Cause.** Only the caller's `Cancel` or `Expire`, or the end of the session, cancelled a handler. A holder waited for every call
that had started.

**Fix.** The host cancels a handler at its deadline, and when the holder releases the reference with calls unanswered. The holder
cancels a running call without a timeout when its reference breaks; one with a timeout still gets its result.

A model that reviewed the first version found two faults. The early result of a handler that the host had cancelled reached its
caller as `Ok`; `Overdue` now precedes it and ends the call. And a revocation cancelled every running handler, with its nested
calls, although their callers still waited.

The cost: if a partition delays a raised timeout beyond the earlier deadline, the call is now cancelled and `OutcomeUnknown`. The
host cannot tell that from a caller that has timed out.

**Test.** `rpc/tests/cancellation.rs`
