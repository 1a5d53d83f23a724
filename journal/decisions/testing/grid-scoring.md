# Scoring a grid run

**Conclusion.** Start and end records in a mapped log are scored after the run.

**Problem.** 6,430 processes make 250,000 calls a second. Any of them can be killed, a missing result must count as
infinitely slow, whether an operation is "affected" depends on faults that come after its start, and 1,000 machines must
hand in a few KiB each.

## What a node records

| Option | Verdict |
|---|---|
| Histograms in the process, flushed on a timer | Not built. A kill loses the tail, which is the interesting part; a hung call is never counted; and the node cannot know yet whether an operation is affected. |
| Derive latencies from the history | Not built. The history has no scheduled time, class or service time, and the checker should not know about workloads. |
| A start and an end record in a mapped log, scored after the run (chosen) | A burst shares one start record. In the profile at peak, the whole load driver, including both logs, takes about 6% of the CPU. |

Each machine scores its own logs into sparse histograms, which merge exactly. A fleet keeps its one-second histograms at
3 significant bits instead of 7, since they only feed charts.

## The headline across machines

`all_ready` starts on the scheduler's clock and ends on the worker's. Subtracting half of the assignment's round trip
would assume a symmetric path, which queueing breaks exactly in the tail. The scheduler therefore times the job until the
worker's reply arrives. That is an upper bound, half a round trip too high. On one machine the shared clock is exact.

## Mistakes

- The planned time of a `kill_giver` fault was taken as the time of death. The fault waits for the next gift, which for a
  worker can come much later or never, and `reclaim_s` showed a false 53.7 s. A machine now uses the logged kill for its
  own nodes; for other machines' nodes it still has only the plan.
- The sampler skips seconds on a saturated machine, and the charts showed memory and CPU dropping to zero. A sample now
  stands for every second since the previous one.
- A `lossy` fault on all nodes looked like a collapse of Tercet (stampede p99 3.3 s, unrelated calls 2.5 s). It measured
  the user-space forwarder: with the same 1% dropped by the kernel the figures were 227 ms and 22 ms.
