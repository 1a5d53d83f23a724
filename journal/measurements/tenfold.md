# Ten times the grid, on a fleet

**Conclusion.** All 64,301 processes start, and the base load meets its limits at a twenty-fifth of the call rate. Its job p99 was 2.3 times plain sockets', and three quarters of the stampede failed on a shard with 1.15 cores.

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
