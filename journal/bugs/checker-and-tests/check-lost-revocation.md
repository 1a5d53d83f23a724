# A lost `revoke` was reported as `DropWhileHeld`

**Found by** a model that tested the operator's tools.

**Symptom.** A giver's log was truncated before it revoked, and the host's drop became a violation.

**Cause.** The absence of a revocation was taken as proof.

**Fix.** A truncated giver in the chain excuses an early drop.

**Tests.** `lost_revocation_may_explain_a_drop`.
