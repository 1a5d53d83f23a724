# Real bytes, blobs and crashes on a fleet

**Conclusion.** With real bytes, a job's p99 is a fifth of gRPC's and 1.4 times that of plain sockets. References survive the full `crash.toml`. A blob reaches 5,000
workers in 2.1 times one copy's time, over links that carry 1.1 copies; their machines' cores are the limit. Both stampedes of transfers miss their limits.

## Questions that one machine cannot answer

1. Where does `gigabytes.toml` stand beside plain sockets and gRPC, when each machine has its own link and cores?
2. Does a blob reach 5,000 workers in about one copy's time, and does each machine's link carry about one copy?
3. Do references survive `crash.toml` where a dead shard's closed port is not reported for each datagram?
4. Does a shard still grow by 394 MiB in `stampede-download.toml` with a real round trip?

Each figure is one run of `workloads/fleet/main.runs`, on 112 virtual machines with 288 cores, an MTU of 60,000 and a round trip of 2.2 ms (p99 7 to 13 ms).
Their network is a tunnel, whose CPU time is about two thirds of what the machines spend in `gigabytes.toml`. Questions 1 to 3 were measured at 41238395, and the last section at 7c56425c
on other machines, with a round trip of 2.6 ms (p99 15 ms).

## `gigabytes.toml`

6,430 processes, 250,000 calls a second and 450 artifacts a second, behind 4 Gbit/s for each machine. Nothing failed.

| | Tercet | Plain sockets | gRPC | Limit |
|---|---|---|---|---|
| Job until ready: p50; p99, ms | 11.5; 88 | 10.1; 64 | 38; 422 | 4.5; 19.5, for two unloaded round trips |
| Call: p50; p99, ms | 5.4; 60 | 5.1; 48 | 9.1; 262 | |
| Artifact slowdown: p50; p99 | 2.8; 29 | 2.4; 22 | 3.0; 77 | 1 |
| The same for 100 MB and more | 4.1; 22 | 3.4; 11 | 5.1; 47 | |
| Cores of the shards' and workers' processes | 36.6 | 20.3 | 48.1 | |
| Largest shard, MiB; most connections | 44; 129 | 28; 800 | 294; 1,109 | |

No system meets the workload's latency limits on these machines.

| Tercet's phases, ms | p50 | p99 | Mean of the slowest 1% |
|---|---|---|---|
| Delivery of the assignment, and its reply | 2.7 | 36 | 35 |
| Handshake | 6.5 | 53 | 64 |
| Fence | 0 | 24 | 10 |
| Network | 0 | 18 | 10 |
| Host's queue and handler | 0.06 | 3 | 0.6 |

| Machines of | Computing | Kernel | Hypervisor | Idle | Time with a task waiting for a core | Link use, sent; received |
|---|---|---|---|---|---|---|
| Shards | 11% | 27% | 5% | 58% | 18% | 13%; 21% |
| Workers | 12% | 27% | 7% | 55% | 27% | 9%; 5% |

The slowest jobs were on slow machines: a quarter of the slow handshakes had one worker machine, from which the hypervisor withheld 48% of the time. Tasks wait for a core on
half-idle machines, so what Tercet can change is its CPU time, which is 1.8 times that of plain sockets.

## `crash.toml`

It passes: all 30 schedulers and then the 20 hottest shards were killed, and no reference broke. Of 2.1 million affected calls, 9,305 (0.45%) had an unknown outcome. All 2,544 affected
artifacts completed, and recovery took 1.4 s. Three of 216 affected jobs failed. The histories of 9.1 million calls and 29,951 gifts pass the check.

## `toolchain.toml`

| | 450 recipients, 100 MB at 100 Mbit/s | 5,000 recipients, 20 MB at 10 Mbit/s |
|---|---|---|
| One copy, s | 8 | 16 |
| Half; 90%; the last had finished, s | 13.4; 14.7; 15.6 | 28.8; 30.1; 34.1 |
| Copy ratio: p50; p99 (limits 1.25; 1.4) | 1.62; 1.88 | 1.77; 2.06 |
| Copies from the shard; into the busiest machine | 1.22; 1.04 | 1.97; 1.11 |
| Workers' machines: busy; with a task waiting for a core | 77%; 64% | 70%; 60% |
| Their links' use | 58% | 62% |
| CPU time of the workers' processes for a byte, ns | 21 | 26 |
| Residents' p99, ms | 47 | 266 |

Every recipient got the blob, which direct downloads from that shard would have sent in 60 and 133 minutes. The slowest were on machines with under 5% idle time.
Two cores serve 6 or 66 recipients here, so this measures the CPU time of a paced byte more than the mesh.

## Stampedes of transfers, and `peak.toml`

| | Tercet | Plain sockets | Limit |
|---|---|---|---|
| `stampede-download.toml`: half; 90%; the last had finished, s | 29; 44; 48 | 24; 27; two failed | 10 to 14 for one core |
| First result p99, ms | 590 | 2,982 | 92 |
| Residents' p99, ms: the whole run; the stampede's calls | 53; 182 | 1,278; 1,655 | 55 |
| The shard's memory, MiB; its connections | 341; 132 | 1,591; 5,184 | 96 |
| Its core up to the 90%: computing; kernel; waiting for it; idle | 36%; 42%; 19%; 0% | 10%; 61%; 18%; 11% | |
| `distant.toml`: half had finished, s | 30 | 13 | The last by 19.5 |
| Jobs of 120 that had not finished at the end | 23 | 1 | 0 |
| Residents' p99, ms | 58 | 3,244 | 55 |
| The shard's link, sent; received | 48%; 48% | Full; 84% | |
| Its core: running; withheld by the hypervisor; idle | 49%; 38%; 0% | 11%; 5%; 77% | |
| `peak.toml`: job p50; p99, ms | 10.1; 64 | 9.0; 65 | p99 36 |
| Call p99, ms | 42 | 51 | 19 |
| Cores of all processes | 24.2 | 17.7 | |

The answer to question 4 is yes: 339 MiB. So the lost priority of a partly written chunk was not the cause, or not the only one.

In `distant.toml` the hypervisor withheld much more from Tercet's run, so the two are not comparable in time. But Tercet's shard needed half a core for half of 600 Mbit/s in each
direction, about eight times plain TCP's CPU time for a byte. We did not profile it. The cost of small paced grants is the probable cause, as for blobs and K63.
