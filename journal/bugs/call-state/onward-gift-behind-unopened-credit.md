# An onward gift timed out behind 33 KB of calls, without a fault

**Symptom.** A holder's confirmed reference waited for a call of 12 s. The holder made a call of 33 KB on it and passed it on. That handoff timed out.

**Cause.** A reference that has not opened has a credit of 32 KiB, so the call stayed at the holder, and the onward gift's fence never arrived.

**Fix.** The small credit keeps calls that wait for a fence from starving that fence. A confirmed reference's fence has arrived. So while a gift
waits for its unsent calls, it has the credit of an open one, within the same half of the session's credit as before.

**Test.** `confirm_an_onward_gift_behind_large_calls_on_a_reference_that_has_not_opened`.

**Limit (K55).** An independent test showed the same timeout behind 12 MB, as on an open reference behind a slow call. A confirmed gift must not depend on its giver, so
the host must hold every earlier call. A larger credit moves that limit, and lets one blocked reference stop the others of its session.
