# What secondary connections, certificate groups and the smaller changes gained

**Conclusion.** Four streams of one session reach 89% of AES-GCM on TCP, from 23%. A giver with 32 gifts a job doubles its rate on four cores, and a job with 4,000 references takes a
quarter less. A stampede of downloads, a paced link, one stream and short downloads are unchanged.

Each table has medians and ranges of three alternating runs, on a virtual machine with 32 AMD EPYC cores that ran nothing else. "Before" is 78758e6c.

| 3901fddd | Before | After | Control | Target |
|---|---|---|---|---|
| Four streams, GB/s | 0.80 (0.79–0.87) | 3.10 (2.82–3.30) | 3.47 (3.06–3.53) | 80%: met |
| One stream | 0.81 (0.72–0.88) | 0.78 (0.77–0.85) | 1.55 (1.26–1.93) | |
| `save` | 0.69 (0.37–0.72) | 0.74 (0.72–0.76) | 0.90 (0.89–1.13) | 1.4 times the control |
| 32 references: cold; warm, ms | 5.7; 1.74 | 5.4; 1.57 (1.53–1.82) | Warm 0.56 | 4.8; 0.95 |
| 400 references | 60; 12.3 | 60; 12.2 (11.6–12.8) | 3.2 | 52; 4.5 |
| 4,000 references | 99; 47 (40–47) | 91; 36 (32–43) | 3.4 | 60; 13 |
| A giver's thousand handoffs/s with one gift: one core; four | 26; 81 | 26; 88 (85–89) | | Three times: met |
| With 32 gifts | 424; 376 (368–483) | 466; 783 (763–878) | | Three times |

| e28e2789 | Before | After | Control | Target |
|---|---|---|---|---|
| `stampede-download.toml`: last transfer, s | 23.6 (22.8–24.9) | 24.4 (23.9–26.0) | About 10, in other runs | 1.5 times the control |
| First result p99, ms | 24 (24–141) | 32 (31–50) | | 40; two runs of each pass |
| The shard's memory, MiB | 75 (71–78) | 63 (59–71) | | 96 |
| 1,000 downloads at 1 Gbit/s: CPU s/GB | 6.6 (6.3–7.0) | 6.7 (6.7–6.8) | | About 2.2 |
| Handoff p99 beside them, ms | 6.4 (5.6–8.3) | 8.7 (5.6–11.8) | | |
| Link use at 25 Gbit/s | 74% (72–76) | 73% (73–74) | | 90% |
| Link use of 16 KB downloads | 59% (59–63) | 60% (59–61) | | 90% of TCP's |
| Shard µs for a download of 16 KB | 71 (65–72) | 69 (58–73) | TCP 31 (27–36) | Twice the control |
| Of 100 KB | 144 (133–148) | 135 (130–150) | TCP 50 (44–52) | Twice the control |

The gain of [batches](../decisions/streams/datagram-batches.md) for 100 KB, 16% on a Xeon, is within the noise here.

## A disturbed comparison with 746687ab

In three alternating runs at 74d5aed6, the virtual CPUs waited up to 565 s for their host. That commit had long grants, which were removed afterwards. It ended `stampede-download.toml` at 24, 36 and 29 s, against 41,
120 and 63, and passed once. A download of 16 KB cost it 99 to 106 µs, against 95 to 100. The 0.3.0 column of docs/performance.md at 0cace30c had its wide jobs from these runs, and all else from
[known-causes](known-causes.md), as are the rows with 50,000 workers for both releases.
