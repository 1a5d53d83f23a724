# Deployments, classes and kernel pacing on a fleet

**Conclusion.** `deploy.toml` passes in both modes. A stampede of downloads still takes 347 MiB, and `gigabytes.toml` misses its limits, on a fleet whose hottest shard machine lacked CPU time.

## Questions

1. Does `deploy.toml` pass in both modes when the suspension needs real round trips?
2. Does a stampede of downloads still grow its shard by 339 MiB (K185), now that a pending chunk ranks by its length?
3. What do kernel pacing and classes change in `gigabytes.toml`, beside plain sockets?

One run each at 5d29edb4, with seed 731 and the lines of `workloads/fleet/main.runs`, on 112 machines with a round trip of 2 ms. The deployments were scored for 90 s, which covers all 400 restarts.

## Deployments

| | `take_over` | `restart`, with 1 s of downtime | Limit |
|---|---|---|---|
| Failed or unknown calls; broken references; reissued jobs | 0; 0; 0 | 0; 0; 0 | |
| Affected jobs' p99; affected calls', ms | 53; 22.5 | 1,040; 1,024 | |
| Other jobs: p50; p99, ms | 7.9; 40.4 | 7.9; 39.9 | Two round trips: 4.0; 18.9 |

In the first run, a job's median was 2.5 ms of delivery and reply, and 2.7 of handshakes. The slowest 1% spent 25 ms in handshakes and 18 at fences. Shard machines computed for 5% of their time, were in the
kernel for 12%, lost 7% to the hypervisor, and were idle for 76%. The machine behind about half of the slowest jobs lost 56%. In each run, two artifacts logged a stream that a restart had broken, and the scored ones all succeeded.

## A stampede of downloads

| | Tercet | Plain sockets | Limit |
|---|---|---|---|
| Half; 99%; the last transfer, s | 39; 64; 64 | 25; 39; one fails | 11 |
| First result p99; residents' p99, ms | 573; 31 | 1,622; 1,671 | |
| The shard's growth, MiB | 347 | 1,719 | 96 |
| Its core: computing; kernel; waiting for it; hypervisor | 37%; 35%; 20%; 8% | 11%; 57%; 20%; 2% | |

The core is the limit, and a download waits for admission for all but 0.1 s. The last transfer ended at 48 s on [an earlier fleet](fleet-with-bytes.md); single runs on different machines cannot tell whether that is a regression.
The rank of a pending chunk was not the cause of the memory. It is again about 70 KB for each session.

## `gigabytes.toml`

| | Tercet | Plain sockets |
|---|---|---|
| Job p50; p99, ms | 11.3; 168 | 11.3; over 1% fail |
| Artifact slowdown p50; p99 | 2.7; 138 | 2.4; 121 |
| The p99 of the interactive class | 45 | 145 |
| Cores of shards and workers | 32.7 | 22.2 |

Nearly all of the slowest jobs, and all failures of plain sockets, used one shard machine that lost a third to a half of its time to the hypervisor. The run therefore says little about pacing.
