# A call started after `Failed` if the host's clock had stopped

Known from the documents. If a pause stopped a host's clock for 14 s, a call started 4 s after its reference was `Failed`. After
50 s, handoffs failed as `InvalidCertificate` until the giver's next round trip.

**Cause.** A host starts the first calls of a handoff without an `Accept` while its own clock is within the start window, and the
recipient trusted that. The host also refused certificates that were dated too far ahead.

**Fix.** `Failed` is reported only if no call was sent, or the host's answer proves that none starts. Otherwise the state is
`Broken`, at the same moment as before. Waiting for `Accept` would have cost every handoff a round trip.
`Remote::has_failed_handoff` has the earlier meaning, so that histories still check the rule for running clocks; the simulator
also asserts that nothing starts after `Failed`, under any clock.

A certificate may be dated ahead by as long as a session survives. A hostile giver can therefore keep a record for 108 s instead
of 68 s.

**Test.** `report_no_failed_handoff_whose_call_a_stopped_clock_lets_start` and
`accept_a_certificate_whose_giver_has_not_noticed_that_the_hosts_clock_was_stopped`
