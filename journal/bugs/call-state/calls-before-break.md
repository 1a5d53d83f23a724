# A break discarded the calls and gifts before it

Found by the models that tested ordering and dropped calls. A program dropped the `Call` of a refused call, and 24 of 31 earlier
calls whose `detach()` had returned `Ok` never ran. Earlier awaited calls became `OutcomeUnknown`, and earlier gifts that were
still at the giver failed. A later gift failed with `FenceNotReached` instead of `CallDropped`.

**Cause.** The holder had only one kind of break, which ended everything on the reference. The host knew positions, but forgot why
it had truncated a queue.

**Fix.** A reference can be *truncated* at a position. It refuses new calls and gifts, but keeps its state, so that its handoff
and its earlier calls and gifts complete. It breaks as a whole after the last of them. Once the earlier calls are sent, `Truncate`
lets the host discard the later ones that have not started, and fail the gifts that require them with the cause of the truncation.

The earlier calls keep their timeouts, and their handlers are not cancelled: their callers still wait for them. Cancelling them
would have ended long polls sooner, but would also have cancelled the nested calls of work that precedes the break.

Simulator seed 7303 found a fault in the first version: the gift of a promise lost a truncation that arrived together with its `Resolve`.
A model that reviewed a later change found that a second, lower truncation did not reach the host.

**Test.** `rpc/tests/breaks.rs`
