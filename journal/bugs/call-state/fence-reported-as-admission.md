# A large call's wait for a fence was reported as admission

**Symptom.** A call of 1 MB on a gift waited 500 ms for the giver's earlier call. Its timings showed `admission 500.66ms`, which points
to a full link. A small call in the same position showed `fence 503.61ms`.

**Cause.** A reference has 32 KiB of credit until it opens, so a larger call waits at its caller, and the host reports no fence for it.
The caller counted all time before the transmission as admission.

**Fix.** The time for which a call is unsent on a confirmed reference that has not opened counts as `fence`.

**Test.** `attribute_the_wait_of_a_large_call_for_an_unopened_gift_to_the_fence`.

**Also found.** A host that was paused for 500 ms showed `queue 502.66ms`, where the manual said `network`. The host dates a call by the
kernel's timestamp of its datagram. That phase names the right node, so the manual was corrected.
