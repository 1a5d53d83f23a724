# The regression cases of earlier releases, on 0.4.0

**Conclusion.** On the final code, 5fc6d769, all 209 cases held, two of them only after a failure of the harness, and so did `known/standing-queue`, whose [fix was removed afterwards](../bugs/transfer-scheduler/standing-queue.md#the-fix-overflowed-shorter-queues) (K296). One case of the build cluster had to be adapted to its two copies.
`known/stalled-gifts` (K23) still fails at times: in three of eight further runs, beside two of eight of 0.3.0.

The cases are directed reproductions of bugs that earlier releases fixed, on real processes. They are kept outside the project, and use only its public API and commands. All of them built unchanged.
The first run was of 0cace30c, on 16 cores of a machine with a load average of 200 to 700. The final one had a load average of 35 to 105, and four cases that starve their host ran on reserved cores.

| Section | Cases | Held at first | Held on the final code |
|---|---|---|---|
| 1. Lost data and wrong answers, with one simulator seed | 55 | 55 | 55 |
| 2. The build cluster, with Bazel 7 | 28 | 27 | 29, with `lost-shard` adapted and `lost-copy` added |
| 3. Crashes, hangs, leaks and security holes | 56 | 56 | 56 |
| 4. Healthy handoffs, calls and streams, with three simulator commands | 26 | 24 | 26 |
| 5. Other broken promises | 21 | 21 | 21 |
| The open bugs of 0.3.0 that this release fixes: 11 cases and their controls | 22 | 22 | 22 |

## Cases that failed at first

| Case | Result | Explanation |
|---|---|---|
| `known/session-lockout` | No handoff for 14 s; the limit is 10 | Load. The case gives its host 1.4% of a core, and other processes left it 0.4%. On a quiet core it held, with no lockout. |
| `known/stalled-gifts` | 33 of 200 gifts stalled, with 0.3% of a core | Mostly load. On a quiet core, 1, 0 and 0 gifts waited over 5 s, and the slowest took 8.1, 4.7 and 4.5 s. With 0.3.0 beside the last two runs, 2 and 0 did, and the slowest took 9.2 and 4.1 s. Three later runs of bab88dbe, whose driver and protocol are the same, had 1.2% to 1.3% of a core while the other cases ran: 32, 1 and 8 gifts stalled, and 3 handoffs of the first timed out. Release 0.3.0 was not run beside those, so a regression at that share is not excluded. This is K23. |
| `build/lost-shard` | `Execute` succeeded; the case expects `FAILED_PRECONDITION` | Deliberate: the inputs now have second copies. |

The controls of the first two held. A private copy of `lost-shard` also deletes the other copy of each input of the lost shard, and keeps the expectation. It got `FAILED_PRECONDITION` after 5 ms. A new case, `lost-copy`, keeps the original fault, and
requires the right bytes from a command that reads all inputs. Both held, as did their controls.

A model that did not write them compared both with the original. `lost-shard` has the same expectation and timeout, and fails unless it has deleted a copy. It removes those files under running shards, so only
`lost-copy` has the original fault. That one has the same timeout, and compares every byte. It does not assert that the lost shard had an input; in the final runs of `lost-shard`, that shard had 11 of the same 20.

## The final code

`python/start-after-failure` and `python/exit-abort` did not run at first. An edit of a test had changed the hash of the sources, so several cases reinstalled the package into one environment at once.
The first failed in `pip`, and the host of the second printed nothing. Each held in one more run. An earlier trial, of bab88dbe, had been stopped before its longest case (304 s) ended; of the 190 cases
that it had finished, only `known/stalled-gifts` failed.

These runs had the two releases side by side on reserved cores, at load averages of 10 to 40, with other work at idle priority. `stalled-gifts` swapped the cores after each run, and left the host 1.4% to 1.5% of one.

| Case | Figure | 5fc6d769 | 0.3.0 (746687a) |
|---|---|---|---|
| `known/stalled-gifts` | Runs with a stalled gift, of eight | 3 | 2 |
| | Most stalled gifts in a run, of 200 | 1 | 1 |
| | Failed gifts | 0 | 0 |
| | Slowest gift of each run, s | 4.0, 4.3, 4.7, 5.3, 6.0, 6.3, 8.0, 8.9 | 2.8, 3.4, 3.6, 4.3, 5.6, 6.2, 7.7, 7.9 |
| `known/standing-queue` | The light client's p50, ms | 6, 6, 6 | 18, 18, 18 |
| | Its p99, ms; the limit is 50 | 8, 10, 12 | 37, 48, 39 |

So `stalled-gifts` shows no regression at that share that eight runs can detect. The releases were not compared at 1.2% to 1.3%, where 32 gifts once stalled.

## Not run

- The leak workload, which is measured separately.
- The pause of all of a host's clocks, and transfers beside ten BBR flows, which have no case.
- The controls of the cases that held in sections 1 to 5.
