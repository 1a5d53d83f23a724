# A lost refusal was reported as a violation of order

**Found by** a model that tested the operator's tools.

**Symptom.** A host's log was truncated before its first `refuse`, and the call that it had refused became `ReferenceOrder`.

**Cause.** Uncounted refusals were allowed only after a first count.

**Fix.** A truncated host may have refused any number of calls since its last count, or since its start. The holder's side had
the same mistake: a lost `end` can hide a refusal by the holder's own node, so its unfinished calls need no refusal.

**Test.** `lost_refusal_causes_no_violation`.
