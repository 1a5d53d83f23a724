# The regression cases of earlier releases, on 0.4.0

**Conclusion.** No case shows a clear regression. One case of the build cluster had to be adapted to its two copies, and `known/stalled-gifts` failed in four of six runs of 0.4.0 on reserved cores, and in one of two of 0.3.0.

The cases are directed reproductions of bugs that earlier releases fixed, on real processes. They are kept outside the project, and use only its public API and commands. All of them built unchanged.
The first run was of 0cace30c, on 16 cores of a machine with a load average of 200 to 700.

| Section | Cases | Held at first |
|---|---|---|
| 1. Lost data and wrong answers, with one simulator seed | 55 | 55 |
| 2. The build cluster, with Bazel 7 | 28 | 27 |
| 3. Crashes, hangs, leaks and security holes | 56 | 56 |
| 4. Healthy handoffs, calls and streams, with three simulator commands | 26 | 24 |
| 5. Other broken promises | 21 | 21 |
| The open bugs of 0.3.0 that this release fixes: 11 cases and their controls | 22 | 22 |

## Cases that failed at first

| Case | Result | Explanation |
|---|---|---|
| `known/session-lockout` | No handoff for 14 s; the limit is 10 | Load. The case gives its host 1.4% of a core, and other processes left it 0.4%. On a quiet core it held, with no lockout. |
| `known/stalled-gifts` | 33 of 200 gifts stalled, with 0.3% of a core | Mostly load. On a quiet core, 1, 0 and 0 gifts waited over 5 s, and the slowest took 8.1, 4.7 and 4.5 s. With 0.3.0 beside the last two runs, 2 and 0 did, and the slowest took 9.2 and 4.1 s. Three later runs of bab88dbe, whose driver and protocol are the same, had 1.2% to 1.3% of a core while the other cases ran: 32, 1 and 8 gifts stalled, and 3 handoffs of the first timed out. Release 0.3.0 was not run beside those, so a regression at that share is not excluded. This is K23. |
| `build/lost-shard` | `Execute` succeeded; the case expects `FAILED_PRECONDITION` | Deliberate: the inputs now have second copies. |

The controls of the first two held. A private copy of `lost-shard` also deletes the other copy of each input of the lost shard, and keeps the expectation. It got `FAILED_PRECONDITION` after 5 ms. A new case, `lost-copy`, keeps the original fault, and
requires the right bytes from a command that reads all inputs. Both held, as did their controls.

## Not run

- `known/standing-queue` (K296) and the leak workload, which are measured separately.
- The pause of all of a host's clocks, and transfers beside ten BBR flows, which have no case.
- The controls of the cases that held in sections 1 to 5.
