# The grid's table of where the time goes

**Conclusion.** A worker returns the phases of a job's slowest first call in its reply, so the scheduler's machine holds the
whole job and no clocks are compared. At 6,430 processes the recording is lost in the noise of a shared machine, and it adds
30 to 70 KB to a machine's summary.

## The problem

A report had one latency for a job and one for an artifact. The table of the last fleet run was put together by hand from
`/proc/stat`, had no phases, and could not name the machine behind the tail. A delay of 2 s in the handshake, the fence or the
host's queue gave the same report.

## Getting a job's phases to one place

| Option | Result |
|---|---|
| Each node logs its part, and the report joins them by job ID | Not built. A fleet's summaries would need a record for every job, twice: about 19,000 jobs for `peak`, and ten times that at ten times the size. One fetch allows each of 112 machines 585 KiB. |
| **The worker returns its phases in the assignment's result** | The result grows by a few bytes a phase. `scheduler_bytes_per_handoff` was 948 to 960 with empty phases and 952 to 1,119 with them; the high value is from a disturbed run. |

Between two machines only the sum of the delivery and the reply is known. Halving it would hide an overloaded worker behind
a made-up figure, so it is one phase, `delivery_and_reply`.

The three systems learn of a phase at different depths: gRPC in its connection pool, plain sockets when they dial, and all of
them in the generator and the verifier of an artifact. A parameter would have passed through `ObjectReference`, `Transport` and
both codecs. A task-local recorder, current only for first calls and artifacts, changed no signature.

## Choices in the tables

- **The slowest jobs** go to the phase with the greatest excess over its median, not the longest phase, which across a delayed
  link would always be the network.
- **The location** is the one with the most slow jobs beyond its share of all jobs. By count alone the hottest shard would
  always be named. A rule that picks one of a phase's two ends needs an arbitrary weight: in a stampede the shard has every
  job and no excess, yet is the cause. So both ends are shown.
- **A stampede's link use** must count transfers that are unfinished at the 90%. Without them, a fair link, on which all end
  together, reads 0.9 at best. Workers record when each eighth had moved, which bounds the error at 1.25% of the bytes.
- **The limit of a core** is measured by the launcher after the run: 2.5 to 3.7 GB/s for plain TCP on this shared machine.
  The shard's own CPU time would only restate the cost of the system under test.
- **Links** are read from `/proc/net/dev`. `tc` counts each segment's headers, but needs two processes for each sample.
- **Stolen time** exists only by core, so a process's share is an estimate. Disk delay by process needs a sysctl that is off
  by default; the machine's `iowait` is always there.

## Injected delays

A `delay` fault of 40 ms each way between two roles, with one reference a job. Medians in ms over 36 jobs; every phase that is
not listed stayed under 1.3 ms.

| Delay between | Tercet | Plain sockets | gRPC |
|---|---|---|---|
| Schedulers and workers | `delivery` 41, `reply` 40 | `delivery` 40, `reply` 40 | `delivery` 41, `reply` 40 |
| Workers and shards, first contact | `handshake` 82 | `network` 81 | `handshake` 162, `network` 82 |
| Workers and shards, with a session | `network` 81 | | |
| Schedulers and shards, a small giver's call | None | | `preparation` 81 |
| Schedulers and shards, a giver's call of 8,000 bytes | `fence` 40 | | |
| A service time of 40 ms, which is subtracted | None | | None |

The fourth row first looked like a missing fence. It is the wormhole: the gift carries a small call of the giver, so nothing
waits. On first contact the call travels with the handshake, so that round trip is all `handshake`.

`tests/breakdown.rs` pauses real schedulers and workers and slows a reader. `report/tests/phases.rs` delays each phase in
turn, with and without an offset between the clocks.

In `gigabytes` a download's `source` had a mean of 55 ms, although the bytes are generated. The guess was that a wait for the
link counted as the source's. It does not: downloads of 10 MB behind a full link at either end have a `source` of 5 to 6 ms in
380 to 440 ms. With a shard that was only 38% idle it rose to 18 ms. The hottest shard of `gigabytes` was 10% idle. The
library's driver delays a writer on a busy node after it has got capacity, and counted that as the source's time; it now counts as
`admission`. These figures are from before that change.

The sum of `/proc/stat` once gave 33 cores of 32, probably because idle time overlaps stolen time. A machine's total is now
its cores times the period, and idle is the rest.

## Cost

`peak` with all 6,430 processes and 40,000 handoffs a minute, but 40,000 calls/s and 50 artifacts/s of 100 KB, for 10 s on 18
cores. The machine was shared with compilers. The control is the same commit without the recorder, the library's timings and
the new samples. Four alternating runs each:

| | Control | With the table |
|---|---|---|
| Cores of all nodes | 3.35, 3.37, 2.98, 3.74 | 3.59, 3.15, 3.30, 3.48 |
| Job p50, ms | 1.6, 1.9, 1.3, 2.3 | 3.3, 1.4, 1.6, 1.9 |
| Job p99, ms | 7.7, 12, 4.0, 8.1 | 24, 5.1, 5.2, 12 |
| The sampler, µs a process | 19, 20, 17, 20 | 25, 20, 23, 25 |

The means of the cores are 3.36 and 3.38; these runs cannot show a cost under about 10%. The sampler's third file a process
costs a fifth more. It keeps its limit of 1% of the machine, and samples less often instead.

On plain sockets against 0.3.0, `*_cores` added up to 1.39 and 1.41 against 1.23 to 1.30. That was not traced. The metric can
miss the end of a short run in 0.3.0, whose sampler took no last sample: the first version of the table, which had none either,
saw only 3 s of a 4 s run. The comparison above therefore interpolates the raw samples over the same 7 s.

A rehearsal of 8 machines gave these sizes of `measurements.bin`. It was overloaded, which widens every histogram, and one
machine scheduled all 21,500 jobs.

| KB | 0.3.0 | Keeping the slowest 2,000 jobs | Keeping what the slowest 1% can need |
|---|---|---|---|
| The schedulers' machine | 27 | 162 | 94 |
| A workers' machine | 32 | 63 | 60 |

## What is missing

- The table names the phase of a slow job, but not the second in which it was slow. A machine's shares cover the whole period,
  so a stall of 100 ms does not show in them.
- A job's limit counts no CPU time, so on loopback it is 10 to 20 times below what any system reaches. Compare with plain sockets.
- A blob's download is all `transfer`, and a stampede's limit counts no recipient's core.
