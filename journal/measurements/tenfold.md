# Ten times the grid, on a fleet

**Conclusion.** All 64,301 processes start, and no base job fails at 500,000 calls/s, a fifth of the workload's rate. The stampede of 50,000 fails: after two fixes 83.5% succeed, and the rest probably wait in the network's queue to the host.

## Question

One machine holds 19,291 of the 64,301 processes of `tenfold.toml`. Does the full size start, pass its stampede of 50,000, and stay within 1.15 times
the job p99 of plain sockets? Which role limits the call rate?

## First run: 296 cores

At 37435fa3, one run each. Schedulers had 8 machines of 4 cores, shards 22 of 4, and workers 88 of 2. The rates were 400,000 handoffs a minute, 100,000 calls and 300 artifacts a second.
The stampeded shard had a machine to itself. The limit is two unloaded round trips.

| | Tercet | Plain sockets | Limit |
|---|---|---|---|
| Base job p50; p99, ms | 8.45; 111 | 5.89; 47.6 | 4.4; 32 |
| Its handshake, p50; p99 | 3.74; 62 | | |
| Failed base jobs, of 69,163 | 0 | 0 | |
| Stampede: failed, of 50,000 | 37,087 | 196 | |
| Half; 90%; the last handshake that completed, s | 3.8; 8.3; 11.3 | Job p50 1.3, p99 6.9 | 1.0 |

| Machines, share of their time | Computing | Kernel | Hypervisor | Idle |
|---|---|---|---|---|
| Schedulers | 10% | 23% | 6% | 61% |
| Shards | 13% | 24% | 4% | 59% |
| Workers | 9% | 27% | 7% | 57% |
| The stampeded shard, during the stampede | 19% | 31% | 42% | 8% |

A fifth of the slowest 1% of jobs ran on each of two worker machines that lost over half of their time to the hypervisor. The stampeded shard's process got 1.15 of its 4 cores, so it could not have served
50,000 handshakes in 10 s. But it served fewer than it could, because [silence added load](../decisions/handoffs/overloaded-host.md#a-host-with-a-quarter-of-the-cpu-time-that-it-needs).

## Second run: 1,152 cores

At 5a925162, with that fix and seed 761, one run each. Schedulers had 16 machines of 4 cores, shards 40 of 8, and workers 96 of 8. The rates were 500,000 calls and 600 artifacts a second.

| | Tercet | Plain sockets | Limit |
|---|---|---|---|
| Base job p50; p99, ms | 9.9; 145 | 13.3; infinite | 4.7; 32 |
| Failed base jobs, of 69,541 | 0 | 9,727 | |
| Stampede: failed, of 50,000 | 26,788 | 0 | |
| Half; 90%; the last handshake, s | 2.1; 4.9; 11.0 | Whole jobs: 0.8; 2.4; 4.7 | 1.0 |
| Half; 90%; the last start of a handler, s | 3.1; 14.9; 16.0 | | |
| Datagrams that the shard's socket dropped; connections that its listener dropped | 1,815; 0 | | |

| Machines, share of their time | Computing | Kernel | Hypervisor | Idle |
|---|---|---|---|---|
| Schedulers | 6% | 14% | 13% | 67% |
| Shards | 7% | 13% | 10% | 70% |
| Workers | 5% | 12% | 11% | 73% |
| The stampeded shard, during the stampede | 22% | 37% | 18% | 23% |

The base p99 misses its limit of 144 ms by 1 ms. One scheduler machine, which lost 57% of its time to the hypervisor, delayed two thirds of the slowest 1%. The plain run lost its jobs on three shard machines,
whose tunnels were reported as unresponsive at its end. So it gives no ratio, and no higher rate was tried.

**The bottleneck of the stampede has moved.** Only 2,585 handoffs failed, but 24,053 calls timed out, as did residents' calls. The p99 of the host's queue was 11.8 s, and that of a handler, which takes 10 µs, 524 ms.
The first run had 5.5 s and 1.9 s. All calls reach one object from eight threads that often lack a core, so its lock may form a convoy, and blocked drivers then start no calls. That is a guess (K315).
On one machine, 11,000 workers in 0.3 s on eight free cores all succeeded, with a p99 of 2 ms in the host's queue.

## Third run: without false replacements of drivers

The guess was half right: the watchdog counted drivers that only waited as blocked. This run had [that fix](../bugs/driver-starvation/replaced-busy-drivers.md) on top of 9b9e1c2f, seed 4301,
and the sizes and rates of the second, on other machines.

| | Tercet | Plain sockets | Limit |
|---|---|---|---|
| Base job p50; p99, ms | 8.0; 94 | 5.8; infinite | 4.5; 23 |
| Its handshake, p50; p99 | 4.1; 73 | | |
| Failed base jobs, of 69,652 | 0 | 6,052 | |
| Stampede: failed, of 50,000 | 8,264 | 0 | |
| Half; 90%; the last handshake, s | 1.9; 3.7; 10.5 | Whole jobs: 0.85; 2.4; 4.3 | 1.0 |
| Half; 90%; the last start of a handler, s | 2.2; 7.5; 16.0 | | |
| Failed calls of residents, of 40,000 | 12,268 | 0 | |

| Machines, share of their time | Computing | Kernel | Hypervisor | Idle |
|---|---|---|---|---|
| Schedulers | 6% | 13% | 3% | 78% |
| Shards | 6% | 14% | 9% | 71% |
| Workers | 4% | 12% | 7% | 77% |
| The stampeded shard, during the stampede | 24% | 39% | 2% | 35% |

The base jobs meet their limit of 107 ms. Plain sockets again lost jobs, on two shard machines, so there is still no ratio, and no higher rate was tried.

**What stands in the way.** A handler's p99 fell from 524 to 33 ms, but 8,214 calls still timed out while the shard was 40% idle. First calls stopped in all partitions at 3.1 s, when certificates passed
the start window, and residents' calls then ran 6 to 15 s after they were sent. A lossless queue into a shard gives the same picture on one machine and in the simulator (K315). The fleet's queue itself was not measured.
