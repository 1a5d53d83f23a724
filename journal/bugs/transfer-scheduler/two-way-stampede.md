# A stampede in both directions can leave the link idle too often (open)

**Found by** the simulator: of the stampede seeds 81000 to 81099, 81062 took 1.153 times what its link needs. The bound is 1.15, and the median of such seeds is 1.08. No transfer failed.

**Cause**, inferred. The target delay is about 1.1 ms, which is the resolution of the timers. With a queue in each direction, noise often exceeds it.

**Tried.** A target of a sixth of the queue's depth, not a ninth, lowered the longest of 33 such seeds to 1.122. It failed `calls_keep_their_priority_on_a_long_path` and
`compete_with_a_foreign_queue_and_drain_the_own_one_afterwards`, and was removed.

**A pinned seed did not last.** Changes to the packets moved seeds 81062 and 81467 below the bound, which was no fix. After the scheduler's changes for 0.4.0,
the 100 seeds from 930000 passed, but only a third of those use both directions. Of 200 that do (every third from 940001), 940067 and 940361 took 1.17 and 1.15 times
what the link needs, both at 500 Mbit/s with a queue of 5 ms. The median was 1.08.

**Why seed 81467 stayed near its bound,** at 1.148. Headers and acknowledgements take about 0.06, and the first 600 ms another 0.06. New sessions report an empty queue, so the rate overshoots
and overflows it. The losses arrive after the queue has drained, and each period with one halved the estimated depth, from 8 ms to 1. A burst is a quarter of that depth, so with timers of 1 ms
the node used 60% of its rate for 250 ms. The depth now stays above half of the recent peak delay.

| Lower bound of the depth after a loss | Seed 81467 | Highest dropped share of seeds 0 to 14 (limit 0.02) |
|---|---|---|
| The period's highest delay | 1.148 | 0.019 |
| The recent peak | 1.115 | 0.026 |
| Half of it; kept | 1.128 | 0.018 |
| Half of a peak that decays a third as fast | 1.121 | 0.023 |

**Paced grants behind 5 ms at 100 Mbit/s.** That queue holds 62 KB, less than two grants, and the connections that they had opened kept losing bytes. Seed 131 took 1.18 times the link's time and
dropped 3 to 12%. Paced grants now need a queue of 64 KiB, and it takes 1.13. The standing delay counts up to 4 ms, so an unknown rate must exceed 130 Mbit/s.

Of 120 other seeds (from 940001, 4 s), two exceeded the bound before both changes, and none after. Their mean behind 5 ms fell by only 0.002 to 0.003.

**Test.** `stampede_in_both_directions_fills_a_link_with_a_short_queue` is expected to fail. It has 100 workers, 1 s of transfers and a queue of 3 ms, with which
seeds 2, 5, 8 and 11 took 1.21 to 1.36 s. Its start-up counts more than in a long run: downloads alone took 1.10 times what the link needs, and uploads alone
1.17, so check both after a fix.
