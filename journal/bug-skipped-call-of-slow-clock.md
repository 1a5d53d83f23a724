# A paused host dropped a call before its deadline, and ran the next (open)

**Found by** the protocol simulator, with seed 7061126.

**Symptom.** The caller's clock ran at half speed, and the host was paused for 4.9 s with a lease of 2 s. The caller
reported `LeaseExpired` for an awaited call and for the detached one behind it. When the host resumed, 4.2 s after both
were sent, it dropped the first, whose deadline was at least 4.8 s, and ran the second.

**Cause.** Not diagnosed. The host may have overestimated the first call's age from the slow clock. The seed also fails
at fade5b4.

**Fix.** Not tried. It has not been reproduced on real processes.

**Tests.** `skip_no_call_before_its_deadline_at_a_paused_host` is expected to fail. An unrelated change to the packets
can make the seed pass, which is no fix.
