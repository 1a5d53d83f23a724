# A handler saw an earlier deadline than its caller set

Found by a model that ran more seeds of the cluster simulator: `tercet-sim trace 151 --cluster faults`. A deadline was 0.6 s early
at a host that had been paused.

**Cause.** A wormhole from another partition was queued. The endpoint set the arrival time of the next, older datagram before it
ran that task, so the wormhole's call seemed to have arrived before it was made.

**Fix.** The arrival time applies only while its own datagram is handled.

**Test.** `call_in_a_wormhole_keeps_its_deadline_at_a_paused_host` runs that seed.
