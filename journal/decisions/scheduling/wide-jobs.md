# Wide jobs in parts

**Conclusion.** The grid split wide jobs itself. Removed in grid-without-polling, because that is the library's job.

**Replaced** by [wide-messages](wide-messages.md). [grid-without-polling](../testing/grid-without-polling.md) removed the parts, because a wide message is the library's job.

With [offloading](offload.md), a job of 470 references still took 28 ms: 3.5 for the scheduler to prepare it, 8 to issue and
transfer 100 KB in slow start, and 17 at the worker. The profile of each stage was flat, so the stages had to overlap. The
library cannot do that, because the message does not exist until the application has built it.

The grid's scheduler now sorts the references by shard and sends them in several calls. Medians with all variants in one run:

| References a call | 12 | 32 | 64 | All |
|---|---|---|---|---|
| 470 references, ms | 18.0 | 20.4 | 22.4 | 25.7 |
| 28 references, ms | 4.6 | 4.7 | 4.8 | 4.6 |

A second run gave 20.3, 20.0, 19.0 and 21.2 ms for 8, 12, 16 and 32, so 16 was chosen. With 32, three alternating runs of
`wide` moved the p99 from 35.3 (31.5–45.6) to 27.6 ms (26.4–28.2).

The cost: a scheduler that dies between parts leaves a partial job. The worker releases it after `handoff_timeout`, and its
references get no scheduled work.

## Allocator

Within one run, mimalloc shortened the worker's part of a 470-reference job from 23.2 to 19.9 ms, and glibc with huge pages
lengthened it. But in three alternating runs of `wide`, the p99 stayed (23.6 and 24.6 ms) while each process's memory doubled.
mimalloc was added in 287cf56 and removed in 89170da.
