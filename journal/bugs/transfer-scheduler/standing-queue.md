# Stampedes delayed a light client, or overflowed a short queue

**Found by** the simulator, once its stampede ran more seeds than its test. A model that reproduced known bugs showed the standing queue on real processes.

**Symptom.** 13 of the seeds 100 to 159 failed, mostly with a light client's p99 of 53 to 219 ms against a limit of 50. Seed 14 with 500 workers dropped 3.4%
against a limit of 2%.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Each partition guessed its own base delay, perhaps behind the queue. | [A new session subtracts what all partitions measure](near-peer.md). |
| The first two to four transfers wrote 512 KiB each before the schedule started. | Three new sessions within 20 ms start it. Five within 30 ms was too late: three of five tried seeds still failed. |
| A long queue lengthened the rounds, so the gain never fell below 0.6, and bursts of acknowledgements raised the estimate meanwhile. | Only 40% of a long delay counts in the correction, and the estimate does not rise behind a standing queue. |
| Credits that pass a varying queue arrive together, and their bursts overflowed 5 ms. | A grant has three datagrams instead of eight while the queue is known to be short. Seed 14 fell from 3.3 to 1.6% by a similar change alone. |

The first gain is 1.25 instead of 2. Seeds 2, 5, 14, 104, 116, 131 and those that failed chose these values, so they are no independent evidence.
A smaller limit on bytes in flight and a higher penalty for loss did not help. A faster correction with a lower target failed the test with a foreign delay.

**Tests.** Seed 14 is in `stampede_fills_the_link_without_a_collapse`, and CI runs `tercet-sim run 60 --first-seed 100 --cluster stampede`.

## Many partitions made the rate oscillate (K296, open)

**Symptom.** On real processes (16 threads, 200 workers, 100 Mbit/s, a queue of 100 ms), the light client's p99 was 52 to 106 ms against a limit of 50. Release 0.3 had 37, 48 and 51 ms.
With one thread or four it was 17.

**Cause,** from a trace of each update of the rate. No commit between the releases was measured.

1. Each partition reserves its next grant in advance. Sixteen grants of 9 KB take 12 to 18 ms, so a new rate applied three to four rounds late. The queue swung between 0 and 30 ms
   about four times a second, and the estimate between 11 and 17 MB/s. Release 0.3 has the same reservations.
2. New in 0.4: a swing above 16.4 MB/s made the queue count as deep enough for paced grants. Sixteen of 32 KiB raised the lag to 28 to 145 ms, the queue overflowed, and the
   node stayed in the fallback.

**Fix, [since removed](#the-fix-overflowed-shorter-queues).** The node counts the partitions with queued flows. A grant has three datagrams instead of eight if the others' reservations would outlast 4 ms, and paced grants need 5 MB/s
for each partition. Nothing changes for one partition.

| Real processes, 3 to 5 rounds each, two runs at a time on eight cores | p50, ms | p99, ms |
|---|---|---|
| Before | 14, 19 | 78, 105 |
| No correction of guessed base delays (a wrong guess) | 10 | 105 |
| No false pauses (below) | 14 | 89 |
| 5 MB/s for each partition | 14 | 84 |
| The same without false pauses | 18, 15 | 48, 49 |
| 5 MB/s for each partition, and short grants (chosen) | 8, 7 | 15, 11 |
| The same without false pauses | 7 | 10 |

Those runs chose short grants by the wait for a reservation, which would also have changed nodes with one partition. With five runs at a time on cores that compilers shared,
every variant had a p99 of 73 to 112 ms, the chosen one 80. The final code had a p99 of 20 and 21 ms, beside 68 for the earlier one, and 80 in one run without a control
at a load average of about 1,000.

That threshold is now 8 ms. With 4 ms, seed 14 of `stampede_fills_the_link_without_a_collapse` dropped 2.0%, against a limit of 2% and 1.81% before
this fix; with 8 ms it drops 1.78%. The seed chose the value, so it is no independent evidence. The table above was measured with 4 ms.
With 8 ms, three runs on real processes had a p99 of 8, 10 and 12 ms, beside 37, 48 and 39 for release 0.3 ([runs](../../measurements/regression-cases.md)).

**Cost.** Short grants take more CPU time, and so do small ones where paced ones were used: below 160 Mbit/s with four busy partitions, and 640 with 16.

**Tests.** `uploads_to_many_partitions_keep_the_queue_short` (a median call of 94 ms before, and 6 now) and `allow_paced_grants_only_if_each_partition_has_the_minimum_rate`.

## Open: slower links (K350)

The same simulation with 40, 50, 72 and 90 peers, for 4 s. The table has the runs, of four, whose p99 exceeded 50 ms: before, and with the fix and without false pauses.

| Mbit/s | 4 partitions | 8 | 16 |
|---|---|---|---|
| 20 | 4, 4 | 4, 4 | 4, 4 |
| 40 | 1, 0 | 2, 2 | 4, 2 |
| 60 | 0, 0 | 1, 0 | 1, 1 |

The first estimate is 100 Mbit/s, so these start with a full queue. The cause was not traced.

## Open: false pauses (K351)

A partition at the node's limit on bytes in flight has no deadline. Once other partitions' bytes have arrived, its next grant is due since time zero, which `detect_pause` takes for a
missed timer: 1,125 times in three rounds. Ignoring deadlines before the partition's previous run left 4. But `varying_delay_fails_no_gift_on_a_full_link` then got 7.3 Mbit/s
instead of at least 8, and its mean over many seeds was not measured, so the change stayed out.

## The fix overflowed shorter queues

After the fix, `workloads/stampede-link.toml` missed its limit of 2% dropped packets in one run of CI. The table has single runs on eight cores each, three or four at a time.

| Build | Runs | Over 1% | Over 2% | Worst |
|---|---|---|---|---|
| With the fix | 33 | 6 | 2 | 5.0% |
| The same, without the schedule for a few transfers | 10 | 2 | 1 | 5.0% |
| The same, without the bound on held chunks | 10 | 4 | 2 | 6.9% |
| Only short grants | 11 | 2 | 1 | 6.4% |
| Only 5 MB/s for each partition | 11 | 1 | 0 | 1.4% |
| Neither half: the fix reverted or switched off, or 0cace30c | 27 | 2 | 0 | 1.7% |

So 6 of 64 runs exceed the limit with short grants, and none of 38 without. The mechanism was not traced.

Commit 9a828d81 kept the fix, and stopped checking that limit in CI. A reviewer objected: the check had found a real regression, and the simulator's stampedes do not replace it.
So the check is back, and the fix of 3104d265 and 1563ee38 is removed. Its other half gained nothing alone. K296 is open again, with its simulated test as an expected failure.

**What stands in the way.** Short grants give a light client a p99 of 8 to 12 ms instead of 52 to 106 behind a queue of 100 ms, but sometimes overflow one of 20 ms. One reservation
for the whole node, in place of one for each partition, would remove the lag without them. It was not built.

## Occasional overflows (K352)

The removal did not end the tail. On 32 cores, two or four runs at a time, bac5d0fc exceeded 1% in 7 of 34 runs and 2% in one, with 2.6%. Beside it, 0cace30c exceeded 1% in 3 of 20, with at most
1.8%. So short grants are not the only cause, and their part in it is less certain than the runs on eight cores suggest.

They had no part: that workload's shard has one thread. [The cause](false-fallback.md) was a false result of the fallback's test.
