# A call whose result waited behind another from a dead host timed out late

**Found by** the protocol simulator.

**Symptom.** In seed 11844574 a host loses power while it sends results of 98 and 76 KB to a caller with
`max_buffered_bytes_per_peer` of 128 KiB. The second call ends after 60 s, although its timeout is 30 s.

**Cause.** Inferred from the code: the second result gets its memory when the first has timed out, and that grant
restarts its timeout. The lease bounds the delay.

**Fix.** Not attempted; it was found too late to be tested.

**Tests.** `time_out_a_result_that_waits_behind_another_from_a_dead_host` is expected to fail.
It first pinned that seed, and is now a directed test.

**Later.** [Memory pools](../../decisions/streams/memory-pools.md) replaced this mechanism, and closed what was open between nodes of the new release.
