# On a link whose delay varies, outgoing transfers got less than before

**Found by** the simulator's test of a varying delay, which requires 8 Mbit/s of a link of 20, and got 7.2. Unscheduled TCP gets about 10.

**Cause.** Switching off each recent change of the scheduler showed that the [lower first rate](slow-session.md) cost most. The earlier overload had hidden a limit: in the
fallback, 512 KiB in flight let about three connections send, each of which is slow on a queue of 5 ms, and the rate followed their throughput.

**Fix.** A sender's limit covers one second of its throughput, up to 1 MiB. The limit of each flow is unchanged, so more connections send.

| Design, in 30 to 60 seeds | Outgoing Mbit/s: mean (lowest) | Failed gifts |
|---|---|---|
| Before | 8.5 (7.1) | None |
| The old first rate | 9.2 (7.9) | None, but it causes [timeouts on long paths](slow-session.md) |
| No fallback | 9.5 (8.4) | 6 |
| Leaving the fallback only after two calm intervals | 7.9 (6.0) | None |
| The larger limit in both directions | 9.0 (7.8) | 3 incoming |
| Also keeping the throughput's history during a probe | 9.2 (7.9) | 7 incoming |
| The larger limit for senders | 9.0 (7.7) | None outgoing |

**Cost.** The median gift on that link takes 1.6 s instead of 1.4 s.

**Tests.** `varying_delay_fails_no_gift_on_a_full_link` and `varying_delay_leaves_most_of_the_unscheduled_rate`.

**Ten seeds were too few.** The second test required a mean of 8.8 Mbit/s over ten seeds, and failed with 8.735 at one commit. The rate had not regressed:

| Commit, 400 seeds | Mean | Standard error | Standard deviation | Lowest | Seeds 0 to 9 | Seeds 0 to 99 |
|---|---|---|---|---|---|---|
| 78758e6c | 8.978 | 0.031 | 0.617 | 6.05 | 8.911 | 9.006 |
| 7c56425c | 8.982 | 0.028 | 0.560 | 6.95 | 9.077 | 8.957 |

The floor is one standard error of ten seeds below the mean, so about one change of the packets' timing in six failed the test. It now takes the mean of
100 seeds with the same floor, which is three standard errors below the mean. That takes 25 s of CPU time with optimization, and over ten times as much
without, so it runs with the optimized simulations of CI.
