# A stampede sometimes overflowed its link's queue (K352)

**Found by** CI: `workloads/stampede-link.toml` dropped over 2% of its packets in 1 of 34 runs.

**Wrong guesses.** The partitions' reservations, short grants and `lossy_session` were blamed. All need several partitions, and this workload's shard has one thread.

**Cause,** from a trace of each update of the rate in 96 runs on 32 idle cores, three at a time. The drops have two modes: 79 runs had 0.1 to 0.9%, and 17 had 1.3 to 4.5%. Each of the ten
runs of the second mode whose trace was read had entered the [fallback](short-pauses.md), and none of the four of the first mode:

1. The queue overflows briefly, as it does in most runs. The fallback lowers the rate to 70% for one interval of 200 ms, to test whether the congestion is foreign.
2. The node's own 25 ms of queue take over 100 ms to drain at that rate. Its losses are reported later still, since a flow that has lost its last datagrams learns of that only with its next grant.
3. Those losses exceed 2% of the test's bytes, although the queue is empty at the test's end. The fallback starts, and probes at 22 MB/s on a link of 12.5 for 200 ms, whatever is lost.

**Options,** 48 runs each, alternating, four at a time on 32 idle cores:

| Build | Runs that entered the fallback | Over 1% | Worst |
|---|---|---|---|
| Before | 8 | 9 | 1.98% |
| A second interval at the lower rate, which alone decides (chosen) | 0 | 1 | 1.24% |
| Each flow counts the bytes that it had in flight before the test, whose losses are left out | 0 | 0 | 0.97% |
| Both | 0 | 0 | 0.80% |

Before, those eight runs had 1.6 to 2.0%, and the others at most 1.1%. The chosen option is one more state, needs nothing for each flow, and also covers a queue that drains slowly.

**Result.** 100 runs each of the unchanged workload, in alternating batches, five at a time on 32 cores. The hypervisor withheld up to a tenth of the time, from both builds.

| Build | Over the limit of 2% | Worst |
|---|---|---|
| 8a2dc69c | 8 | 8.9% |
| a8fc3323 | 0 | 1.08% |

**Cost.** On a link whose congestion is foreign, the fallback starts one interval later, which is 0.2 to 0.6 s. The simulator's tests of such links pass unchanged.

Of 600 simulated stampedes (seeds 1,000 to 1,599), 5 missed a limit before and 4 with either option, three of them behind a queue of 5 ms. Any change to a packet selects other seeds, so one of CI's 60
can fail after an unrelated change. Seed 104 did at one commit, with 2.0% of drops and 1.17 times the link's time (K18), and passed at the next without reaching the fallback's test.

**Test.** `take_only_signs_that_outlast_the_nodes_own_overflow_for_foreign`. The fix made K296's one simulated case pass, so its expected failure now has five more numbers of peers.

**Not fixed.** The queue still swings between 0 and 20 ms in every run: the link's burst of 80 KB raises the estimate to 1.6 times the capacity. After a test, the rate jumps to
40 MB/s, because the empty queue of the lowered rate counts as room to grow. Together they cause the remaining 0.4%.
