# Release 0.4.0: figures and targets

**Conclusion.** On a fleet, a job's p99 is level with that of plain sockets and a third of gRPC's, at peak and with real bytes. Long transfers and stampedes are slower than on plain sockets, and on one machine
`peak` is 5 to 13% worse than with 0.3.0. Most targets for CPU time are missed.

Seeds are new, and controls alternate with Tercet unless noted. [The manual](../../docs/performance.md) has the medians and the method. Its rows for 50,000 workers on one core, returning workers and a giver's
cores were not repeated, and are from [known-causes](known-causes.md) and [pools-groups-and-connections](pools-groups-and-connections.md).

The runs at 00af54a5 and 5fc6d769 include [a fix that was then removed](../bugs/transfer-scheduler/standing-queue.md#the-fix-overflowed-shorter-queues). It changed only the grants of nodes with
several busy partitions at rates below 640 Mbit/s. All fleets but one had an MTU of 60,000, and the fleet's stampedes of downloads also ran at 00af54a5.

## Targets

A figure is the median of three runs unless noted. "Unproven" means that the run that would decide it was not made.

| Grid | Target | Figure | Result | What stands in the way |
|---|---|---|---|---|
| `gigabytes` on a fleet | Job p99 half of gRPC's, and 1.15x plain sockets' | 0.30x and 0.89x; an [earlier single run](fleet-with-bytes.md) had 0.21x and 1.38x | Met | |
| `gigabytes`, its limits on a fleet | Latencies, slowdown, and every artifact | No system meets the latencies. Up to 0.8% of Tercet's artifacts are unfinished. | Missed | The hypervisor withholds a fifth of the time, and long transfers [wait for admission](#the-fleet) (K346). |
| `gigabytes`, past capacity | 95% of plain TCP's bytes | Not run | Unproven | |
| `gigabytes`, its limits on one machine | Slowdown p99 5; interactive 3 | 7.6; 6.8. The other limits hold. | Missed | One wait in a full queue in each round trip exceeds the limit, and a shard's rate follows its slower peers ([few-transfers](../decisions/streams/few-transfers.md#what-stands-in-the-way), K125). Plain sockets have 12 and 16. |
| `stampede-download`, last transfer | 1.5x plain TCP | 2.6x (2.1–3.0) on one machine, where one run of three meets every limit. One run on a fleet has 1.1x, and 1.6x at p99. | Missed | The shard's core is full. A download takes 1.7 times the CPU time, no function has 1%, and waiting workers cost datagrams ([profile](cost-of-a-stampede.md#the-stampede), K185). |
| Its median transfer | 60% of the last | 59% (56–67); 65% on the fleet | Met | |
| With 100 KB on a fleet with an MTU of 1,500 | The same | The last ends after 3.9 s, in one run; 13% of those on plain sockets never did. The median is at 73% of the last. | Met, but for the median | Not traced. The assignments alone take a quarter of that time. |
| `distant` | Last transfer 19.5 s; 1% dropped; residents 55 ms | 22.0 and 21.8 s; 0.6%; 26 and 23 ms | Missed, one limit of three | A correct queue depth allows bursts of only 0.4 ms, and a late node makes up for at most 2 ms ([link-rate](../decisions/streams/link-rate.md), [runs](cost-of-a-stampede.md#other-missed-rows), K185). The last runs were not traced. |
| `toolchain` on a fleet | 5,000 workers, 1.5 copies on a machine's link | 1.11 copies, in one run with 20 MB at 10 Mbit/s | Met | |
| `toolchain`, its limits | Copy ratio p50 1.25, p99 1.4 | 1.56, 1.70 in one run. `toolchain-faults` passes. | Missed | Pieces of 128 KiB travel in grants of 9 KB, so 192 recipients fill 32 cores ([blob-cases](blob-cases.md#what-stands-in-the-way), K330). |
| `deploy` in both modes, `crash` | No failure; 1,100 ms with downtime | All pass, and 1,040 ms, in single runs on [two](fleet-with-deployments.md) [fleets](fleet-with-bytes.md) | Met | |
| `tenfold` on a fleet | Job p99 1.15x plain sockets | 94 ms at 500,000 calls/s, in one run; no higher rate was tried. Plain sockets failed 9% of their jobs, so there is no ratio. | Unproven | The tunnels of the control's shard machines ([tenfold](tenfold.md)) |
| `tenfold`, its limits | No failure | 83.5% of the fleet's stampede succeed. On one machine, 0.07% of calls fail. | Missed | Probably [a long network queue](../bugs/driver-starvation/stampede-behind-a-network-queue.md) (K315). One machine is [saturated](#ten-times-the-grid) (K345). |
| `peak`, one machine, known pairs | 2x, 2x and 1.2x plain sockets' p50, p99 and cores | 2.2x, 1.8x, 1.36x in [one run](write-through-and-pacing.md#where-the-time-goes) | Missed, but for the p99 | A flat profile, and every wake-up runs in a cold process ([cache misses](../decisions/scheduling/cache-misses-of-a-wide-job.md#what-stands-in-the-way)) |
| Without known pairs | A fifth below 0.3.0 | 11%, 13% and 5% above it | Missed | Handshakes are half of the median job, and 29 of the 30 slowest ([below](#peak)). The rise was not traced; this release's grid also records phases. |
| `peak` on a fleet, `stampede`, `wide`, `faults`, `leak` | No worse | `stampede` and `faults` pass. `wide` (34 ms) and `leak` (44 ms) miss their job p99. | Unproven | Release 0.3.0 did not run beside them. |

| Transfers | Target | Figure | Result | What stands in the way |
|---|---|---|---|---|
| Link use at 25 Gbit/s | 90% in every run | 76% (70–78) | Missed | The shard's threads: 90% would take 3.3 to 3.7 of its four cores ([trace](cost-of-a-stampede.md#other-missed-rows)) |
| 16 KB on four cores | 90% of TCP | Downloads 73%, uploads 66%; unknown lengths 65% in [one earlier run](../decisions/streams/slower-links.md#short-transfers) | Missed | As in the next row. This case was not profiled. |
| Shard µs for 16 KB; 100 KB | 32; 54, or 2.1x and 1.8x plain TCP | 60; 129, or 2.2x and 1.8x AES-GCM on TCP | Missed | Four in ten downloads need a second send, and the kernel has 55% of the core ([short downloads](cost-of-a-stampede.md#short-downloads)). |
| 1 MB beside 1,000 downloads | p99 100 ms | The slowest of 23 takes 107 ms (91–151). | Missed | Not traced. Its p90 is 91 ms. |
| Shard CPU s/GB there | 2x the control | 1.0x | Met | |
| Handoff p99 beside a full link | No worse than 7 ms | 6.2 ms, with those 1,000 downloads | Unproven | The target's case has 200 workers at 10 Gbit/s. In this one, 0.3.0 had [3.8 ms](known-causes.md). |
| Mesh makespan | 1.1x TCP | 1.36x (1.20–1.42) | Missed | Not traced. Shortest first may leave links half used at the end ([next-scheduler](../decisions/streams/next-scheduler.md), step 5). |
| Four streams | 80% of the control | 96% (83–107) | Met | |
| Upload of an immutable file | 90% of the control | 79% on [a shared machine](files.md) | Missed | Tokio wakes idle threads for each record ([cost-of-a-byte](../decisions/transport/cost-of-a-byte.md#what-stands-in-the-way)). |
| `save` | 1.4x the control | 1.02x (0.92–1.05) | Missed | Early writeback gains only the control's final `fsync`. On a slower disk it is [1.32 to 1.42x](cost-of-a-stampede.md#other-missed-rows). |

| Handoffs and calls | Target | Figure | Result | What stands in the way |
|---|---|---|---|---|
| 50,000 unknown workers, one core: failures | None | None | Met | |
| Their p99 | 7.5 s where X25519 takes 5.1 | 7.3 s where it takes 3.2 to 4.0 | Missed once scaled | The core is full: X25519 has 54%, the kernel 15%, the protocol 14% ([overloaded-host](../decisions/handoffs/overloaded-host.md#what-stands-in-the-way)). |
| Four cores: unknown; returning | 0.8; 0.1 s | 0.97; 0.13 s | Missed | Deferred peers take 11 datagrams instead of 4, and a returning peer's profile is flat ([cache misses](../decisions/scheduling/cache-misses-of-a-wide-job.md#what-stands-in-the-way)). |
| 50,000 assignments | 0.7 s, and no drop | 0.90 s; [no drop](../decisions/handoffs/overloaded-giver.md) | Missed | The kernel has 52% of the core, mostly to wake workers on loopback (the same entry). |
| A giver on four cores | 3x one core | 3.4x with one gift a job, 1.7x with 32 | Missed with 32 | The driver signs under its partition's lock, and tasks cannot follow their callee's thread ([cores-of-a-giver](../decisions/handoffs/cores-of-a-giver.md#what-stands-in-the-way)). |
| 60,000 pending assignments | A quarter of a core | 0.21 cores in [one run](../decisions/handoffs/overloaded-giver.md#pings), at the cost of K65 | Met | |
| 32 references: cold; warm | 4.8; 0.95 ms | 4.9; 1.57 | Missed | The worker's one thread is busy for two thirds to three quarters of a warm job, on cold caches; X25519 has 56% of a cold one ([timeline](../decisions/scheduling/cache-misses-of-a-wide-job.md), [profile](time-of-a-wide-job.md)). |
| 400 references | 52; 4.5 ms | 46; 9.9 | Cold met, without scaling; warm missed | The same |
| 4,000 references | 60; 13 ms | 66; 28 | Missed | The same |
| Instructions of a call; a handoff | 23,000; 70,000 | 56,900; 170,100 in the project's benchmark, where 0.3.0 has 59,900; 171,900 | Missed | Tables, frames and encoding alone take 20,000; the target needs a second path for a lone call ([path-of-a-packet](../decisions/scheduling/path-of-a-packet.md#what-stands-in-the-way)). |
| Host µs for a returning peer | 2x the floor | 3.2x, in two runs | Missed | The kernel has 31%, for five datagrams a session, and the rest is flat ([cache misses](../decisions/scheduling/cache-misses-of-a-wide-job.md#what-stands-in-the-way)). |
| Latency, all polling | 1.6x the floor | 1.8x | Missed | Presumably the instructions of a call, in three iterations of a driver. The latency itself was not profiled. |

## The fleet

`workloads/fleet/comparison.runs` at 00af54a5, on 112 virtual machines with 288 cores and 4 Gbit/s each. The round trip was 2.7 to 4.1 ms, and 16 to 23 at p99. The hypervisor withheld 17 to 25% of the time in the runs
below, against 5 to 7% on [an earlier fleet](fleet-with-bytes.md), so times are about twice that fleet's on every system. No history of Tercet has a violation. Times are in ms.

| Run | Seed | Job p50; p99 | Call p99 | Cores | Failed jobs; calls; artifacts |
|---|---|---|---|---|---|
| peak-tercet-1 | 4501 | 20.2; 141 | 65 | 26.3 | 0; 0; 1 |
| peak-grpc-1 | 4501 | 52; 365 | 176 | 39.2 | 0; 0; 1 |
| peak-plain-1 | 4501 | 16.1; 680 | 260 | 19.1 | 0; 0; 1 |
| peak-tercet-2 | 4502 | 20.0; 116 | 68 | 26.2 | 0; 0; 1 |
| peak-grpc-2 | 4502 | 48; 299 | 137 | 39.2 | 0; 0; 0 |
| peak-plain-2 | 4502 | 14.5; 122 | 81 | 19.2 | 0; 0; 0 |
| peak-tercet-3 | 4503 | 19.5; 114 | 67 | 24.9 | 0; 0; 0 |
| peak-grpc-3 | 4503 | 39.9; 406 | 166 | 35.4 | 0; 0; 1 |
| peak-plain-3 | 4503 | 12.3; 124 | 77 | 17.7 | 0; 0; 0 |

| Run | Seed | First result p50; p99; slowest | Residents' p99 | The shard's growth, MiB | Failed: stampede jobs; base calls; artifacts |
|---|---|---|---|---|---|
| stampede-tercet-1 | 4501 | 115; 199; 299 | 40 | 16.5 | 0; 0; 1 |
| stampede-grpc-1 | 4501 | 1,720; 2,920; 3,180 | 303 | 194 | 0; 0; 0 |
| stampede-plain-1 | 4501 | 17.9; 178; 438 | 43 | 0.4 | 0; 0; 1 |
| stampede-tercet-2 | 4502 | 105; 356; 885 | 190 | 16.5 | 0; 111; 2 |
| stampede-grpc-2 | 4502 | 1,540; 2,720; 3,700 | 406 | 192 | 0; 688; 2 |
| stampede-plain-2 | 4502 | 10.6; 91; 492 | 91 | 0.4 | 0; 0; 0 |
| stampede-tercet-3 | 4503 | 262; 582; 795 | 74 | 16.7 | 0; 0; 2 |
| stampede-grpc-3 | 4503 | 1,440; 2,520; 2,820 | 266 | 191 | 0; 0; 0 |
| stampede-plain-3 | 4503 | 9.9; 68; 205 | 41 | 0.4 | 0; 0; 1 |

A stampede takes 3.9 times plain sockets' p99, where [0.2.0](release-0-2.md#the-main-job) took 1.6 times on quieter machines. The shard's core is full, so a job waits for its handshake. Release 0.3.0 was not run beside it.
The 111 calls of the second run are not in its history as refused or unknown. The only logged error is from the worker machine that lost 69% of its time to the hypervisor, so they were probably not made in time.

| Run | Seed | Job p50; p99 | Call p99 | Slowdown p50; p99 | MiB/s | Cores | Failed jobs; calls; artifacts |
|---|---|---|---|---|---|---|---|
| gigabytes-tercet-1 | 4501 | 24.3; 162 | 103 | 3.8; 88 | 3,950 | 39.0 | 0; 0; 7 |
| gigabytes-grpc-1 | 4501 | 67; 573 | 467 | 3.4; 94 | 4,270 | 47 | 0; 0; 0 |
| gigabytes-plain-1 | 4501 | 18.9; 240 | 223 | 3.0; 48 | 4,500 | 21.8 | 0; 0; 0 |
| gigabytes-tercet-2 | 4502 | 24.6; 266 | 207 | 3.7; 136 | 3,990 | 39.1 | 0; 0; 26 |
| gigabytes-grpc-2 (void) | 4502 | 67; 754 | 1,110 | 3.3; 172 | 4,150 | 46 | 0; 0; 4 |
| gigabytes-plain-2 | 4502 | 21.5; failed | 11,400 | 3.2; 182 | 4,400 | 23.0 | 118; 68,453; 27 |
| gigabytes-tercet-3 | 4503 | 28.4; 225 | 150 | 4.3; 1,430 | 3,470 | 39.6 | 0; 0; 128 |
| gigabytes-grpc-3 | 4503 | 79; 1,080 | 532 | 3.7; 111 | 3,890 | 46 | 0; 0; 6 |
| gigabytes-plain-3 | 4503 | 22.3; 252 | 205 | 3.4; 51 | 4,380 | 21.9 | 0; 0; 2 |

**Tercet moves 79 to 91% of plain sockets' bytes here (K346).** Its failed artifacts had not ended after the shortened drain of 20 s. The slowest wait for admission, while the busiest link is 29% used.
Earlier fleets had a drain of 40 s and quieter machines, and the first had no such failure. Nodes have since begun to [schedule a few transfers once calls are delayed](../decisions/streams/few-transfers.md), and a
withheld core delays calls too. On another fleet, [that rule cost 6 to 14% of the bytes](../decisions/streams/few-transfers.md#on-a-fleet), and most of the tail remained without it.

`stampede-download.toml` ran once on the same machines, with seed 64 and no limit on the links' rate. Every transfer succeeded. Tercet misses only the limit of 100 ms for first results.

| | Tercet | Plain sockets |
|---|---|---|
| Half; 99%; the last transfer, s | 49; 75; 75 | 36; 48; 68 |
| First result p99; residents' p99, ms | 721; 57 | 1,688; 2,015 |
| The shard's growth, MiB; its connections | 84; 227 | 1,799; 5,201 |

The growth was 347 MiB before [chunks were bounded](../bugs/transfer-scheduler/held-chunks.md).

With 100 KB and an MTU of 1,500, each system ran once on another 112 machines, with seed 4701. Tercet again misses only the limit for first results.

| | Tercet | gRPC | Plain sockets |
|---|---|---|---|
| Half; the last transfer, s | 2.9; 3.9 | 13.2; 16.3 | 15.2; 631 fail or do not end |
| First result p99; residents' p99, ms | 369; 31 | 9,437; 8,651 | 7,995; 13,238 |
| The shard's growth, MiB; its connections | 37; 31 | 579; 5,056 | 506; 6,675 |

## Where the time goes on the fleet

Of three runs, this is the one with the median p99.

### `peak`, seed 4502

The machines are mostly idle, and the slowest jobs used those from which the hypervisor withheld a third to two thirds of the time.

#### Time and limit (ms)

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 20 | 6.53 | 3.06 |
| job until ready, p99 | 116 | 43 | 2.69 |

Limit of job until ready, p50: 6.53 ms for 2 round trips of 3.26 ms (unloaded p50).

Limit of job until ready, p99: 43 ms for 2 round trips of 21.5 ms (unloaded p99).

#### Phases (ms)

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 20 | 116 | 26.3 | 163 |
| job | lateness | 0.18 | 14.6 | 1.49 | 4.31 |
| job | preparation | 0.082 | 0.808 | 0.134 | 0.161 |
| job | delivery_and_reply | 6.08 | 49.2 | 9.59 | 42.4 |
| job | worker | 0.156 | 2.78 | 0.302 | 3.38 |
| job | handshake | 7.87 | 70.7 | 12.9 | 95.4 |
| job | fence | 0 | 23 | 0.991 | 5.7 |
| job | admission | 0 | 0.024 | 0.000986 | 0.000685 |
| job | network | 0 | 17.2 | 0.629 | 8.01 |
| job | host_queue | 0.056 | 3.01 | 0.196 | 2.66 |
| job | handler | 0.015 | 0.412 | 0.0497 | 1.15 |
| download | total | 7.81 | 410 | 32.7 | - |
| download | lateness | 0.122 | 14.6 | 0.997 | - |
| download | handshake | 0 | 0 | 0.0113 | - |
| download | admission | 0.032 | 105 | 9.6 | - |
| download | host_queue | 0.126 | 6.34 | 0.552 | - |
| download | source | 0 | 22.5 | 0.806 | - |
| download | reader | 0.162 | 30.5 | 1.46 | - |
| download | transfer | 6.4 | 227 | 19.3 | - |
| upload | total | 8.19 | 504 | 37.8 | - |
| upload | lateness | 0.122 | 14 | 0.913 | - |
| upload | handshake | 0 | 0 | 0.0147 | - |
| upload | fence | 0 | 0 | 0.0014 | - |
| upload | admission | 0 | 248 | 13.5 | - |
| upload | host_queue | 0.196 | 7.49 | 0.636 | - |
| upload | source | 0.022 | 47.1 | 1.82 | - |
| upload | reader | 0.138 | 21.5 | 1.04 | - |
| upload | transfer | 6.59 | 229 | 19.9 | - |

#### Share of time, 0.0 to 30.0 s

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.505 of 30 | 1.0% | 0.7% | - | 3.2% | 3.6% | 91.6% | scheduler-2, 78.2% idle |
| shards | 10.3 of 412 | 1.4% | 1.1% | - | 1.8% | 2.8% | 92.9% | shard-275, 45.6% idle |
| workers | 15.5 of 6000 | 0.2% | 0.1% | - | 0.5% | 0.2% | 99.0% | worker-1436, 47.1% idle |
| machines of schedulers | 1.1 of 8 | 4.1% | 9.6% | 0.0% | 15.4% | 25.2% | 61.0% | machine 2, 33.8% idle |
| machines of shards | 26.5 of 128 | 5.5% | 15.2% | 0.0% | 12.0% | 23.0% | 56.3% | machine 24, 27.3% idle |
| machines of workers | 35.4 of 152 | 7.6% | 15.6% | 0.0% | 17.2% | 17.5% | 59.2% | machine 54, 17.8% idle |

#### Link use, 0.0 to 30.0 s

| group | links | Mbit/s | sent, mean | sent, busiest | received, mean | received, busiest |
| --- | --: | --: | --: | --: | --: | --: |
| machines of schedulers | 4 | - | 2.26 Mbit/s | machine 3, 2.38 Mbit/s | 2.05 Mbit/s | machine 0, 2.14 Mbit/s |
| machines of shards | 32 | - | 81.4 Mbit/s | machine 5, 181 Mbit/s | 72.5 Mbit/s | machine 26, 364 Mbit/s |
| machines of workers | 76 | - | 30.5 Mbit/s | machine 101, 336 Mbit/s | 34.2 Mbit/s | machine 60, 98.4 Mbit/s |

#### The slowest 1%, by the phase that most exceeded its median

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | handshake | 40 | 116 | shard | machine 16 | 30.0% | 4.0% | 15.5% | 34.1% | 44.7% |
|  |  |  |  | worker | machine 52 | 15.0% | 1.4% | 49.3% | 62.8% | 18.1% |
| job | delivery_and_reply | 19 | 87.9 | worker | machine 74 | 21.1% | 1.4% | 47.0% | 60.6% | 19.1% |
|  |  |  |  | scheduler | machine 2 | 36.8% | 25.2% | 28.5% | 50.5% | 33.8% |
| job | network | 5 | 75.7 | worker | machine 52 | 40.0% | 1.4% | 49.3% | 62.8% | 18.1% |
|  |  |  |  | shard | machine 5 | 40.0% | 6.6% | 16.5% | 16.5% | 52.7% |
| job | fence | 4 | 98.2 | scheduler | machine 2 | 75.0% | 25.2% | 28.5% | 50.5% | 33.8% |
|  |  |  |  | shard | machine 5 | 50.0% | 6.6% | 16.5% | 16.5% | 52.7% |
| job | lateness | 1 | 78 | scheduler | machine 2 | 100.0% | 25.2% | 28.5% | 50.5% | 33.8% |
| job | handler | 1 | 58.9 | shard | machine 10 | 100.0% | 4.3% | 12.8% | 28.2% | 53.7% |

### `stampede`, seed 4502

The shard's core is never idle, and the median job waits 96 ms for its handshake. All of the slowest 1% ran on one worker machine.

#### Time and limit (ms)

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 105 | 6.98 | 15.1 |
| job until ready, p99 | 356 | 37.9 | 9.41 |
| whole stampede | 1425 | 1007 | 1.42 |

Limit of job until ready, p50: 6.98 ms for 2 round trips of 3.49 ms (unloaded p50).

Limit of job until ready, p99: 37.9 ms for 2 round trips of 18.9 ms (unloaded p99).

Limit of whole stampede: 1007 ms for the last assignment at 1000 ms, then 2 round trips of 3.49 ms (unloaded p50).

#### Finished, from the stampede's start (ms)

| step | half | 90% | last |
| --- | --: | --: | --: |
| lateness | 496 | 893 | 1008 |
| preparation | 496 | 893 | 1008 |
| delivery_and_reply | 504 | 909 | 1163 |
| worker | 504 | 909 | 1163 |
| handshake | 598 | 1065 | 1425 |
| fence | 598 | 1065 | 1425 |
| admission | 598 | 1065 | 1425 |
| network | 598 | 1065 | 1425 |
| host_queue | 598 | 1065 | 1425 |
| handler | 598 | 1065 | 1425 |
| whole job | 598 | 1065 | 1425 |

#### Phases (ms)

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 105 | 356 | 105 | 544 |
| job | lateness | 0.376 | 7.04 | 0.898 | 0.839 |
| job | preparation | 0.021 | 0.496 | 0.0451 | 0.0757 |
| job | delivery_and_reply | 5.57 | 124 | 9.6 | 223 |
| job | worker | 0.184 | 2.27 | 0.28 | 1.93 |
| job | handshake | 96.3 | 193 | 93.2 | 318 |
| job | fence | 0 | 0 | 0.00331 | 0 |
| job | admission | 0 | 0 | 0.00241 | 0 |
| job | network | 0 | 0.96 | 0.0956 | 0 |
| job | host_queue | 0.608 | 2 | 0.661 | 0.548 |
| job | handler | 0.004 | 8.7 | 0.177 | 0.129 |

#### Share of time, 2.0 to 3.1 s

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 1.33 of 30 | 3.1% | 1.4% | - | 7.8% | 2.9% | 84.9% | machine 3, 77.1% idle |
| shards | 9.15 of 409 | 1.3% | 1.0% | - | 1.1% | 2.2% | 94.4% | machine 4, 45.6% idle |
| workers | 18.6 of 5995 | 0.2% | 0.1% | - | 0.5% | 0.2% | 98.9% | machine 85, 89.8% idle |
| stampeded shard-6430 | 0.818 of 1 | 67.3% | 14.7% | - | 14.1% | 4.0% | 0.0% | - |
| machines of schedulers | 2.87 of 8 | 13.0% | 22.9% | 0.0% | 33.9% | 22.4% | 41.7% | machine 2, 23.2% idle |
| machines of shards | 23.9 of 124 | 5.2% | 14.1% | 0.0% | 9.7% | 18.3% | 62.4% | machine 8, 22.7% idle |
| machines of workers | 39.9 of 152 | 9.3% | 17.0% | 0.0% | 19.0% | 17.2% | 56.5% | machine 85, 11.3% idle |
| machines of stampeded shard-6430 | 1.77 of 4 | 19.4% | 24.9% | 0.0% | 26.8% | 18.9% | 36.9% | - |

#### Link use, 2.0 to 3.1 s

| group | links | Mbit/s | sent, mean | sent, busiest | received, mean | received, busiest |
| --- | --: | --: | --: | --: | --: | --: |
| machines of schedulers | 4 | - | 11.6 Mbit/s | machine 3, 21.6 Mbit/s | 10.1 Mbit/s | machine 3, 18.3 Mbit/s |
| machines of shards | 31 | - | 86.9 Mbit/s | machine 31, 411 Mbit/s | 64.9 Mbit/s | machine 7, 546 Mbit/s |
| machines of stampeded shard-6430 | 1 | - | 68.7 Mbit/s | - | 61.8 Mbit/s | - |
| machines of workers | 76 | - | 26.7 Mbit/s | machine 58, 305 Mbit/s | 35 Mbit/s | machine 92, 402 Mbit/s |

#### The slowest 1%, by the phase that most exceeded its median

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | handshake | 29 | 401 | worker | machine 85 | 100.0% | 1.3% | 62.9% | 69.3% | 11.3% |
|  |  |  |  | shard | machine 35 | 100.0% | 100.0% | 26.8% | 18.9% | 36.9% |
| job | delivery_and_reply | 21 | 301 | worker | machine 85 | 100.0% | 1.3% | 62.9% | 69.3% | 11.3% |
|  |  |  |  | scheduler | machine 3 | 52.4% | 50.0% | 53.1% | 12.4% | 26.2% |

### `gigabytes`, seed 4503

Four fifths of the slow handshakes were with one shard machine, which lost half of its time to the hypervisor. Long transfers wait for admission.

#### Time and limit (ms)

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 28.4 | 6.14 | 4.63 |
| job until ready, p99 | 225 | 41 | 5.5 |

Limit of job until ready, p50: 6.14 ms for 2 round trips of 3.07 ms (unloaded p50).

Limit of job until ready, p99: 41 ms for 2 round trips of 20.5 ms (unloaded p99).

#### Phases (ms)

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 28.4 | 225 | 41.3 | 325 |
| job | lateness | 0.212 | 14.8 | 1.48 | 1.71 |
| job | preparation | 0.086 | 0.928 | 0.142 | 0.199 |
| job | delivery_and_reply | 7.04 | 61.4 | 10.9 | 50.9 |
| job | worker | 0.172 | 5.82 | 0.468 | 2.44 |
| job | handshake | 13.1 | 186 | 24 | 256 |
| job | fence | 0 | 55.3 | 2.67 | 7.92 |
| job | admission | 0 | 0.025 | 0.0274 | 0 |
| job | network | 0 | 28.7 | 1.12 | 3.91 |
| job | host_queue | 0.055 | 7.87 | 0.363 | 2 |
| job | handler | 0.015 | 1.12 | 0.081 | 0.121 |
| download | total | 31.5 | 7930 | 394 | - |
| download | lateness | 0.206 | 26.4 | 1.87 | - |
| download | handshake | 0 | 0 | 0.0388 | - |
| download | fence | 0 | 0 | 0.00717 | - |
| download | admission | 0.08 | 6947 | 274 | - |
| download | host_queue | 0.24 | 18.2 | 1.55 | - |
| download | source | 0.019 | 250 | 11.1 | - |
| download | reader | 0.584 | 471 | 22.7 | - |
| download | transfer | 18.4 | 1180 | 83 | - |
| upload | total | 35.3 | 11141 | 552 | - |
| upload | lateness | 0.204 | 26.6 | 1.87 | - |
| upload | handshake | 0 | 0 | 0.0804 | - |
| upload | fence | 0 | 0 | 0.0124 | - |
| upload | admission | 0.013 | 10748 | 453 | - |
| upload | host_queue | 0.224 | 20.2 | 1.49 | - |
| upload | source | 0.046 | 582 | 26.7 | - |
| upload | reader | 0.348 | 116 | 6.18 | - |
| upload | transfer | 15.2 | 868 | 62.3 | - |

#### Share of time, 0.0 to 35.0 s

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.472 of 30 | 0.9% | 0.7% | - | 3.0% | 3.2% | 92.2% | scheduler-2, 78.5% idle |
| shards | 16.4 of 412 | 2.4% | 1.6% | - | 6.2% | 3.2% | 86.6% | shard-347, 16.8% idle |
| workers | 22.7 of 6000 | 0.2% | 0.1% | - | 1.3% | 0.2% | 98.1% | worker-449, 15.6% idle |
| machines of schedulers | 1.12 of 8 | 3.9% | 10.1% | 0.0% | 14.8% | 25.5% | 60.4% | machine 2, 35.5% idle |
| machines of shards | 41.8 of 128 | 9.1% | 23.6% | 0.0% | 25.0% | 24.3% | 43.0% | machine 29, 13.3% idle |
| machines of workers | 55.2 of 152 | 11.2% | 25.2% | 0.0% | 32.4% | 18.8% | 44.9% | machine 55, 5.3% idle |

#### Link use, 0.0 to 35.0 s

| group | links | Mbit/s | sent, mean | sent, busiest | received, mean | received, busiest |
| --- | --: | --: | --: | --: | --: | --: |
| machines of schedulers | 4 | 4000 | 0.0% | machine 2, 0.0% | 0.0% | machine 2, 0.0% |
| machines of shards | 32 | 4000 | 12.5% | machine 4, 26.9% | 16.0% | machine 9, 29.0% |
| machines of workers | 76 | 4000 | 6.8% | machine 48, 22.5% | 5.2% | machine 67, 15.3% |

#### The slowest 1%, by the phase that most exceeded its median

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | handshake | 51 | 276 | shard | machine 29 | 80.4% | 7.7% | 56.2% | 51.3% | 13.3% |
|  |  |  |  | worker | machine 55 | 15.7% | 1.2% | 74.6% | 68.7% | 5.3% |
| job | delivery_and_reply | 8 | 145 | worker | machine 55 | 62.5% | 1.2% | 74.6% | 68.7% | 5.3% |
|  |  |  |  | scheduler | machine 1 | 37.5% | 23.4% | 6.9% | 6.4% | 79.5% |
| job | network | 1 | 197 | worker | machine 55 | 100.0% | 1.2% | 74.6% | 68.7% | 5.3% |
|  |  |  |  | shard | machine 7 | 100.0% | 2.7% | 12.9% | 25.5% | 57.7% |

### `stampede-download`, seed 64

The shard's process is never idle, and has its core for 64% of the time. A download waits for its turn for all but 0.1 s.

#### Time and limit (ms)

| subject | took | limit | ratio |
| --- | --: | --: | --: |
| job until ready, p50 | 451 | 7.42 | 60.7 |
| job until ready, p99 | 721 | 39.9 | 18.1 |
| whole stampede | 76546 | 12077 | 6.34 |

Limit of job until ready, p50: 7.42 ms for 2 round trips of 3.71 ms (unloaded p50).

Limit of job until ready, p99: 39.9 ms for 2 round trips of 20 ms (unloaded p99).

Limit of whole stampede: the greatest of 12077 ms for 20000 MB on the shard's cores (1), at plain TCP's 1.66 GB/s a core; 1011 ms for the last assignment at 1000 ms, then 3 round trips of 3.71 ms (unloaded p50).

#### Finished, from the stampede's start (ms)

| step | half | 90% | last |
| --- | --: | --: | --: |
| lateness | 504 | 909 | 1008 |
| preparation | 504 | 909 | 1008 |
| delivery_and_reply | 524 | 926 | 1081 |
| worker | 524 | 926 | 1081 |
| handshake | 967 | 1573 | 1737 |
| fence | 967 | 1573 | 1737 |
| admission | 967 | 1573 | 1737 |
| network | 967 | 1573 | 1786 |
| host_queue | 967 | 1573 | 1786 |
| handler | 967 | 1573 | 1786 |
| download | 49283 | 72352 | 76546 |
| whole job | 49283 | 72352 | 76546 |

#### Phases (ms)

| subject | phase | p50 | p99 | mean | mean of slowest 1% |
| --- | --- | --: | --: | --: | --: |
| job | total | 451 | 721 | 411 | 745 |
| job | lateness | 1.18 | 23 | 3.2 | 4.1 |
| job | preparation | 0.013 | 0.316 | 0.0507 | 0.023 |
| job | delivery_and_reply | 10.5 | 50.2 | 13.4 | 41.1 |
| job | worker | 0.188 | 3.1 | 0.351 | 1.49 |
| job | handshake | 434 | 696 | 393 | 694 |
| job | fence | 0 | 0 | 0.00652 | 0 |
| job | admission | 0 | 0 | 0.0772 | 0 |
| job | network | 0 | 12 | 0.501 | 3.54 |
| job | host_queue | 0.752 | 7.55 | 1.14 | 1.22 |
| job | handler | 0.004 | 4.42 | 0.139 | 0.00698 |
| download | total | 48234 | 74449 | 46005 | 74435 |
| download | lateness | 0.001 | 0.003 | 0.00159 | 0.00106 |
| download | admission | 48234 | 74449 | 45871 | 74249 |
| download | host_queue | 5.89 | 21.2 | 6.59 | 4.2 |
| download | source | 34.3 | 82.9 | 35.6 | 20.5 |
| download | reader | 4.67 | 30 | 6.27 | 12.3 |
| download | transfer | 71.7 | 240 | 81 | 149 |

#### Share of time, 2.0 to 74.4 s

| group | cores used | computing | kernel | disk | waiting for a core | hypervisor | idle | busiest |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| schedulers | 0.218 of 30 | 0.4% | 0.3% | - | 1.2% | 1.1% | 97.0% | machine 3, 94.0% idle |
| shards | 1.92 of 409 | 0.3% | 0.2% | - | 0.3% | 0.6% | 98.7% | machine 4, 93.7% idle |
| workers | 6.18 of 6000 | 0.1% | 0.0% | - | 0.2% | 0.1% | 99.6% | machine 106, 97.9% idle |
| stampeded shard-6430 | 0.642 of 1 | 31.5% | 32.7% | - | 20.5% | 15.4% | 0.0% | - |
| machines of schedulers | 0.721 of 8 | 2.2% | 6.8% | 0.0% | 7.5% | 12.5% | 78.5% | machine 3, 61.7% idle |
| machines of shards | 7.45 of 124 | 1.2% | 4.8% | 0.0% | 2.7% | 7.8% | 86.2% | machine 19, 78.1% idle |
| machines of workers | 19.9 of 152 | 3.0% | 10.0% | 0.0% | 9.0% | 13.8% | 73.1% | machine 106, 21.7% idle |
| machines of stampeded shard-6430 | 1.69 of 4 | 11.4% | 30.8% | 0.0% | 31.7% | 18.1% | 39.7% | - |

#### Link use, 2.0 to 74.4 s

| group | links | Mbit/s | sent, mean | sent, busiest | received, mean | received, busiest |
| --- | --: | --: | --: | --: | --: | --: |
| machines of schedulers | 4 | - | 0.668 Mbit/s | machine 3, 0.909 Mbit/s | 0.621 Mbit/s | machine 3, 0.86 Mbit/s |
| machines of shards | 31 | - | 23.8 Mbit/s | machine 10, 194 Mbit/s | 19.4 Mbit/s | machine 10, 232 Mbit/s |
| machines of stampeded shard-6430 | 1 | - | 2061 Mbit/s | - | 7.97 Mbit/s | - |
| machines of workers | 76 | - | 8.12 Mbit/s | machine 106, 230 Mbit/s | 36.8 Mbit/s | machine 78, 212 Mbit/s |

#### The slowest 1%, by the phase that most exceeded its median

| subject | phase | count | its p50 ms | role | where | of these | of all | waiting for a core | hypervisor | idle |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| job | handshake | 50 | 695 | worker | machine 110 | 30.0% | 1.2% | 22.5% | 36.7% | 49.5% |
|  |  |  |  | shard | machine 35 | 100.0% | 100.0% | 31.7% | 18.1% | 39.7% |
| download | admission | 50 | 74304 | worker | machine 52 | 14.0% | 1.3% | 26.1% | 43.6% | 41.1% |
|  |  |  |  | shard | machine 35 | 100.0% | 100.0% | 31.7% | 18.1% | 39.7% |

## One machine

These ran on idle virtual machines with 32 AMD EPYC cores, and none violated a guarantee. A cell lists the runs in the order of their seeds.

### Peak

At 34edeb1e, with seeds 4401 to 4403, 10 s of warmup, 15 s scored and no probe. Each release ran its own grid, and nothing failed.

| | Job p50, ms | Job p99, ms | Call p99, ms | Cores |
|---|---|---|---|---|
| 0.4.0 | 2.34, 1.94, 2.02 | 8.45, 5.95, 5.44 | 3.30, 2.27, 2.27 | 20.6, 17.2, 17.9 |
| 0.3.0, 746687a | 1.82, 1.87, 1.76 | 5.25, 5.57, 4.99 | 2.27, 2.27, 2.08 | 17.1, 17.1, 16.3 |
| The baseline, c20b736 | 2.69, 2.21, 2.08 | 30.0, 9.47, 8.70 | 6.08, 2.72, 2.43 | 22.5, 22.8, 22.7 |
| Plain sockets | 0.75, 0.78, 0.77 | 2.40, 303, 2.62 | 2.11, 2.18, 2.08 | 12.9, 13.1, 13.0 |

### Gigabytes, and stampedes of transfers

At 5fc6d769. `gigabytes.toml` was scored for 40 s.

| `gigabytes`, seeds 4601 to 4603 | Tercet | Plain sockets, 4601 |
|---|---|---|
| Job p50; p99, ms | 1.90, 1.76, 1.78; 8.96, 7.68, 8.58 | 0.97; 11.8 |
| Call p99, ms | 7.87, 6.72, 7.42 | 10.4 |
| Slowdown p50; p99 | 1.03, 0.98, 1.01; 8.9, 7.1, 7.6 | 0.94; 12.1 |
| Its p99 in the interactive class | 10.6, 6.7, 6.75 | 15.7 |
| Cores; the largest shard, MiB | 8.8, 8.6, 8.5; 21, 29, 22 | 3.7; 21 |

| `stampede-download`, seeds 4611 to 4613 | Tercet | Plain sockets |
|---|---|---|
| Median; last transfer, s | 21.2, 13.9, 13.0; 31.5, 23.6, 23.1 | 10.35, 9.0, 10.75; 10.5, 9.2, 10.75 |
| First result p99, ms; its limit is 40 | 340, 56.8, 34.8 | 1.4, 1.3, 1.4 |
| Residents' p99, ms; the shard's growth, MiB | 11.3, 7.5, 7.5; 69, 62, 64 | 0.7; 51 |

`distant.toml`, with seeds 4621 and 4622, ended after 22.0 and 21.8 s, and dropped 0.59 and 0.66% of its packets. Residents had a p99 of 25.6 and 23.0 ms. At 0cace30c it took 24.1 s and dropped 3.0%.

### Where the time goes on one machine

These are the worst runs, with seeds 4401 and 4601.

| Phase, ms | `peak`: p50 | p99 | Mean of the slowest 1% | `gigabytes`: p50 | p99 |
|---|---|---|---|---|---|
| The job | 2.34 | 8.45 | 9.97 | 1.90 | 8.96 |
| Lateness | 0.14 | 0.73 | 0.21 | 0.11 | 0.87 |
| Preparation | 0.06 | 0.40 | 0.24 | 0.06 | 0.52 |
| Delivery | 0.51 | 2.0 | 1.61 | 0.37 | 3.1 |
| Worker | 0.23 | 1.01 | 0.78 | 0.08 | 0.63 |
| Handshake | 1.2 | 5.95 | 6.84 | 0 | 3.5 |
| Fence | 0 | 0 | 0 | 0 | 1.3 |
| Admission | 0 | 0 | 0 | 0.01 | 0.23 |
| Network | 0 | 0.5 | 0.21 | 0.23 | 4.7 |
| Host's queue | 0.04 | 0.29 | 0.06 | 0.15 | 2.4 |
| Handler | 0.02 | 0.21 | 0.02 | 0.01 | 0.67 |
| Reply | 0.20 | 0.95 | 0.30 | 0.19 | 3.3 |

| The machine | Computing | Kernel | Idle | The slowest |
|---|---|---|---|---|
| `peak` | 39% | 24% | 35% | 29 of 30 jobs waited for a handshake, on no particular node. |
| `gigabytes` | 15% | 13% | 72% | Two thirds of those that the network delayed were at the hottest shard. The slowest transfers waited for admission: 4.0 of a download's p99 of 4.4 s, and 6.2 of an upload's 6.4. |
| The shard's core in `stampede-download`, seed 4611 | 50% | 50% | 0 | Half, 90% and the last had their assignment after 0.50, 0.90 and 1.01 s, their handshake after 0.72, 1.23 and 1.34, and their download after 21.8, 30.1 and 32.5. |

### Transfers and handoffs

At 5fc6d769; the transfers have seeds 4631 to 4633.

| | Tercet | Control |
|---|---|---|
| Link use at 25 Gbit/s, % | 75.9, 78.0, 70.4 | TCP 94.7, 93.7, 94.4 |
| 16 KB on four cores at 10 Gbit/s, downloads; uploads, % | 69.3, 71.1, 60.7; 65.2, 62.2, 60.1 | TCP 95; 94 |
| Shard µs for 16 KB; 100 KB | 55.8, 60.1, 69.2; 130, 125, 129 | AES-GCM on TCP 33.0, 27.0, 31.5; 67, 73, 72 |
| 1,000 downloads at 1 Gbit/s: CPU s/GB | 2.55, 2.38, 2.86 | 2.59, 2.58, 3.11 |
| Handoff p99, ms | 6.2, 5.6, 7.6 | 50, 46, 79 |
| The probe's 1 MB: p90; the slowest of 23, ms | 77, 94, 91; 91, 151, 107 | 5,200 to 6,500, and some did not end |
| Mesh makespan, s | 9.18, 8.81, 9.36 | TCP 6.73, 7.36, 6.57 |
| Four streams, GB/s | 3.94, 3.97, 3.84 | AES-GCM on TCP 3.67, 4.15, 4.64 |
| `save`, GB/s | 1.11, 1.09, 1.04 | 1.09, 1.19, 0.99 |
| 32 references, cold; warm, ms | 5.28, 4.79, 4.93; 1.57, 1.57, 1.52 | |
| 400 | 46.9, 46.2, 44.8; 9.5, 10.6, 9.9 | |
| 4,000 | 72.8, 66.3, 64.6; 35.0, 27.5, 24.1 | |
| 50,000 unknown workers on four cores: p99, ms | 968, 978, 760 | |
| 50,000 assignments: reply p99, ms | 904, 876, 1,057 | |

### Other systems

`tercet-bench --quick --runs 3` and the Python benchmark ran at 7ef2e733. The manual's medians and ranges are all three runs of [the former](../../docs/performance.md#one-host-beside-other-systems) and
[the latter](../../docs/python.md#speed). Two results are unexplained: an upload reaches 64% of its floor, where [0.2.0](release-0-2.md#one-host) had 87%, and the `stampede` runs of s2n-quic-dc failed.
An idle session has grown from 3,215 to 3,850 bytes since then.

### Ten times the grid

`tenfold.toml` has 19,291 processes on one machine. Each row is one run; the limits are 16 and 103 ms, and no failure.

| Commit | The virtual CPUs waited for their host | Cores | Job p50; p99, ms | Failed calls | Stampede p99, ms |
|---|---|---|---|---|---|
| 0cace30c | 81 s | 27.9 | 53; failed | 7%, and 96 stalled gifts | 1,524 |
| 0cace30c with the change of 07a9315a | Little | 23.6 | 2.4; 1,278 | None | 1,130 |
| 5fc6d769 | 124 s, with the next row | 25.0 | 4.7; 7,799 | 0.07% | 1,409 |
| 0.3.0, on the same machine | | 22.9 | 2.1; 2,130 | Under 0.005% | 1,917 |

Both releases saturate the machine, and 0.4.0 needs 9% more CPU time (K345). In the second row, some process waited for a core for 53% of the time, and two thirds of the slowest 1% were handshakes with the hottest shard.

### Other workloads

Single runs at 0cace30c.

| Workload | Result |
|---|---|
| `crash` | Passes: no broken reference, and 99.6% of the affected calls succeed |
| `faults` | Passes, with a job p99 of 4.7 ms |
| `stampede` | Passes, with a first result p99 of 5.5 ms and 16 MiB |
| `wide`, 20 s | Job p50 5.9 ms and p99 33.8, above the limit of 20.3. Release 0.2.0 had 5.6 and 31.7. |
| `toolchain`, `toolchain-faults` | See [blob-cases](blob-cases.md). |
| `fleet/restarts`, while the virtual CPUs waited 176 s | 0.1% of the unrelated calls fail, and 8 gifts stall (K24). |
| `leak` for an hour, at a third of its size, seed 4107, on 8 cores with a load average of 10 | None of 25.7 million calls and 571,000 handoffs of healthy workers fails. Memory grows by a factor of 1.05 (limit 1.1), and is reclaimed in 90 s (95). The job p99 of 44 ms misses its limit of 10.3. |
