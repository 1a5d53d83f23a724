# A paused host dropped a call before its deadline, and ran the next

**Found by** the protocol simulator, with seed 7061126.

**Symptom.** The caller's clock ran at half speed, and the host was paused for 4.9 s with a lease of 2 s. The caller
reported `LeaseExpired` for an awaited call and for the detached one behind it. When the host resumed, 4.2 s after both
were sent, it dropped the first, whose deadline was at least 4.8 s, and ran the second.

**Cause.** A host estimates a call's age as if the caller's clock ran as fast as its own, and asks the caller before it drops
the call for that reason. The session was reset before the answer, so the host trusted the estimate. The call was flagged
as awaited, which let the next one pass. A caller whose clock stops during the host's pause causes the same.

**Fix.** The host still drops that call, since it may have expired. It ignores the flag, so the calls behind it are discarded, as they
are behind any drop that an ended session cannot decide. They still run if the caller has reported the timeout or
cancelled the call, or if the timeout has passed since the call's arrival.

**Cost.** Those calls are also discarded if the first had really expired and its caller could not say so. Their outcome is unknown to it.

**Tests.** `skip_no_call_of_an_ended_session_by_an_estimate_of_its_callers_clock`, and the seed in
`skip_no_call_before_its_deadline_at_a_paused_host`.
