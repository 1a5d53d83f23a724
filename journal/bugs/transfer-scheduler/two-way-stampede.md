# A stampede in both directions can leave the link idle too often (open)

**Found by** the simulator: of the stampede seeds 81000 to 81099, 81062 took 1.153 times what its link needs. The bound is 1.15, and the median of such seeds is 1.08. No transfer failed.

**Cause**, inferred. The target delay is about 1.1 ms, which is the resolution of the timers. With a queue in each direction, noise often exceeds it.

**Tried.** A target of a sixth of the queue's depth, not a ninth, lowered the longest of 33 such seeds to 1.122. It failed `calls_keep_their_priority_on_a_long_path` and
`compete_with_a_foreign_queue_and_drain_the_own_one_afterwards`, and was removed.

**A pinned seed did not last.** Changes to the packets moved seeds 81062 and 81467 below the bound, which was no fix. After the scheduler's changes for 0.4.0,
the 100 seeds from 930000 passed, but only a third of those use both directions. Of 200 that do (every third from 940001), 940067 and 940361 took 1.17 and 1.15 times
what the link needs, both at 500 Mbit/s with a queue of 5 ms. The median was 1.08.

**Test.** `stampede_in_both_directions_fills_a_link_with_a_short_queue` is expected to fail. It has 100 workers, 1 s of transfers and a queue of 3 ms, with which
seeds 2, 5, 8 and 11 took 1.21 to 1.36 s. Its start-up counts more than in a long run: downloads alone took 1.10 times what the link needs, and uploads alone
1.17, so check both after a fix.
