# A stampede in both directions can leave the link idle too often (open)

**Found by** the simulator: of the stampede seeds 81000 to 81099, 81062 took 1.153 times what its link needs. The bound is 1.15, and the median of such seeds is 1.08. No transfer failed.

**Cause**, inferred. The target delay is about 1.1 ms, which is the resolution of the timers. With a queue in each direction, noise often exceeds it.

**Tried.** A target of a sixth of the queue's depth, not a ninth, lowered the longest of 33 such seeds to 1.122. It failed `calls_keep_their_priority_on_a_long_path` and
`compete_with_a_foreign_queue_and_drain_the_own_one_afterwards`, and was removed.

**Test.** `stampede_in_both_directions_keeps_the_link_busy` runs that seed. The reports of timings changed its packets and moved it below the bound. That is no fix, and no other seed has been searched for.
