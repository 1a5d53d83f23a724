# What the fixes of the known causes gained on an idle machine

**Conclusion.** Stampedes no longer starve calls or drop a giver's replies, but a byte and a short stream still cost 2.3 to 2.6 times what they do on
plain TCP, and a paced link now costs more CPU time and handoff latency than in 0.3.0.

docs/performance.md had these figures at 2db4e1e0. They are medians and ranges of three alternating runs of
that commit and of 746687ab, on a virtual machine with 32 AMD EPYC cores that ran nothing else. All cases but the grid's use 16 of them. The decision
entries have better figures for several rows, from a shared Xeon machine on which a stream costs about half as much CPU time.

| Case | 0.4.0 | 0.3.0 | Control |
|---|---|---|---|
| `stampede-download.toml`: last transfer, s | 26 (23–29) | 35 (33–40) | Plain TCP 10.2 (10.0–11.4) |
| Residents' p99, ms | 7.5 (7.2–9.0) | 1,950 (918 to failed calls) | 0.7 |
| First result p99, ms | 32 (29–242) | 112 (35–150) | 1.3 (1.2–1.4) |
| The shard's memory, MiB | 70 (67–92) | 694 (686–778) | 51 |
| 30 workers with 1 Gbit/s at a shard with 25: link use | 67% (67–69) | 73% (29–77) | TCP 94% (91–95) |
| Downloads of 16 KB from four cores at 10 Gbit/s: link use | 53% (51–56) | 13% | TCP 95% |
| The same from one core: shard µs a download | 72 (68–75) | 98 (97–99) | TCP 31 (28–36) |
| 1 MB beside 1,000 long downloads at 1 Gbit/s: slowest, ms | 71 (69–101) | None ends in 7 s | |
| Shard CPU s/GB in that case | 7.3 (7.2–7.6) | 5.4 (5.2–5.5) | |
| Handoff p99 in that case, ms | 7.8 (7.1–8.6) | 3.8 (3.8–4.2) | |
| `save` of 2 GB, GB/s | 0.78 (0.73–0.82) | 0.71 (0.69–0.72) | AES-GCM on TCP 1.1 (1.0–1.1) |
| 50,000 unknown workers in 1 s, one core: p99, s | 7.3 (6.9–7.4) | 8.7 (8.0–9.3) | X25519 alone 3.2 to 4.0 |
| The same on four cores | 1.5 (1.5–1.8) | 2.0 (2.0–2.2) | |
| 50,000 returning workers, four cores | 0.13 (0.06–0.27) | 1.4 (1.3–1.6) | |
| One core sends 50,000 assignments in 1 s: reply p99, s | 1.2 (1.0–1.4) | 9.8 (8.0–10.8) | |
| A giver's handoffs/s with one gift a job, one core; four | 28,000; 84,000 (77,000–87,000) | 27,000; 67,000 (46,000–75,000) | |
| With 32 gifts a job | 444,000; 456,000 (397,000–494,000) | 447,000; 311,000 (161,000–352,000) | |

`stampede-download.toml` passed in two of the three runs. In the third, the machine's virtual CPUs waited 15 s for their host, against 2 s.

## An earlier commit

Three alternating runs of 4b15733e and 746687ab, on another such machine:

| Case | 4b15733e | 746687ab | Control or limit |
|---|---|---|---|
| `peak.toml`, 12 s: job p50; p99, ms | 1.95 (1.92–2.11); 5.8 (5.7–9.2) | 1.92 (1.87–2.05); 6.3 (5.6–9.0) | |
| Cores of all nodes | 18.1 (17.3–19.0) | 17.5 (17.3–18.1) | |
| Four streams between two nodes, GB/s | 0.95 (0.91–0.96) | 0.98 (0.93–0.99) | AES-GCM on TCP 4.1 (3.6–4.5) |
| `gigabytes.toml`, 20 s: artifact slowdown p99 | 15 (14–17) | Cannot run | 5 |
| Call p99, ms | 14 (13–15) | | 8.3 |
| `toolchain.toml`: copy ratio p50; p99 | 1.41 (1.39–1.43); 1.57 (1.54–1.61) | Cannot run | 1.25; 1.4 |

`toolchain.toml` kept that machine 91% busy, so the CPU time of a paced byte limits it too.

## Instructions

| Both nodes, or all three | 746687ab | Now |
|---|---|---|
| A call | 59,900 | 62,500 |
| A handoff | 171,900 | 179,200 |
| A first contact | 2,586,000 | 2,492,000 |

Timings account for about a third of the 4%. The rest was not attributed.

## What stands in the way

- **The CPU time of a paced byte.** It limits the stampede, the 25 Gbit/s link, short streams and blobs, and it rose by a third at 1 Gbit/s. We did not trace
  that rise, or the doubled handoff p99 beside it. [next-scheduler](../decisions/streams/next-scheduler.md) has the plan.
- **One connection for a session** limits four streams, and a single blob, to one core.
- **`save`** is at 0.7 times its control here, and at 1.0 to 1.4 times on the other machine's disk. The difference is not explained.
