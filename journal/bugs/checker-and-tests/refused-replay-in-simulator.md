# The simulator took the refusal of a replayed call for its outcome

**Found by** the protocol simulator.

**Symptom.** Seed 11891856 fails with `NotExecutedRan`.

**Cause.** The simulator, not the protocol. A call in a first message is queued, its caller crashes, and the host begins
to shut down. The host then refuses a replay of that message, and later runs the original once. No caller receives an
outcome: `insert_unseen_refusals` adds `NotExecuted` to the history, because it recognizes a copy only after the
original has run.

**Fix.** None. The check is unchanged, and the seed still fails.

**Tests.** None.
