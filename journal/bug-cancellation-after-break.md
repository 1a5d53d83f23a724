# Handlers were never cancelled, and a call outlasted its broken reference

Found by the models that tested ordering, histories and the client helpers. `cancelled()` never completed after the holder had
broken the reference, or after a gift had expired, and only after 70 s if the caller was cut off. Such handlers at last took all
of their session's limit. A call without a timeout stayed pending on an expired gift.

**Cause.** Only the caller's `Cancel` or `Expire`, or the end of the session, cancelled a handler. A holder waited for every call
that had started.

**Fix.** The host cancels a handler at its deadline, when its reference fails, and when the holder releases the reference with
calls unanswered. The holder ends a running call without a timeout when its reference breaks; one with a timeout still gets its
result. An export grows to 232 bytes, with its truncation.

The host's timer at first let the cancelled handler's reply overtake the caller's own timer, so a call returned `Ok` at its deadline.
`Overdue` now precedes that reply.

**Test.** `rpc/tests/cancellation.rs`
