# An interactive upload lost its share while it had credit

**Found** with `scripts/measure-classes case=uploads batch_workers=400` on two cores (formerly K257).

**Symptom.** In some runs the interactive class got 1 to 13 MB/s of 119, in place of 102, and did not recover within 5 s.

**Cause.** A trace of the grants showed no fallback, and little lack of CPU time. The scheduler's rate was 140 to 470 MB/s on a link of 119. Each grant therefore
became a backlog at its sender. The interactive flow soon had up to 8 MB of credit and no request, so the batch class took every grant and opened further
connections, among which TCP divided the link. Why the controller leaves its rate that high is not established: such backlogs keep the queue
standing, which it may take for other traffic.

**Fix.** A flow with more than one paced grant in flight still competes for the link. While it delivers, and the link's queue is above its target, each lighter
class gets only its own part of the rate. A slow peer's backlog leaves that queue short, so its share still goes to the others.

Each row has ten runs of 2 s, with the host and all workers on two cores. The rows of one block ran at the same time.

| Rule | Interactive MB/s: worst, median, best |
|---|---|
| None | 3, 98, 103 |
| A class with a saturated first flow does not contend | 1, 35, 97 |
| One batch grant in flight while an interactive flow is late | 67, 82, 101 |
| | |
| None | 7, 79, 98 |
| Own share while the queue exceeds twice its target | 49, 98, 102 |
| **Own share while the queue exceeds its target** | 89, 99, 103 |
| Own share while it exceeds 0.4 of its target, also in the fallback | 87, 93, 103 |

With the script's default periods, 12 runs of each build at the same time gave 7, 65 and 104 without the rule, and 65, 98 and 103 with it.

**Cost.** If other traffic keeps the queue long, a slow peer of a heavier class limits the lighter ones to their shares. This was not measured.

**Test.** `keep_the_share_of_a_heavier_class_whose_backlog_waits_for_the_link`, for the rule. Only the script shows the symptom.
